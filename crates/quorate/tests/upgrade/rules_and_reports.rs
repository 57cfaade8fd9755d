//! What version 6 was the first to store: rules, passkeys, wallets, signatures from batches, the times of
//! votes, reports and pardons. Version 8 added stops. One committee of each kind is in the archive, and one only in the log.

use super::{Fleet, OpenItems, assert_says, key_of, list, parse};
use quorate_crypto::Algorithm;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{
    Choice, Config, Failure, Open, Pardon, Proposal, Refusal, Reply, Request, Subject, Vote,
};
use serde_json::json;

impl Fleet {
    pub(super) fn check_rules_and_reports(&mut self) {
        let recorded = self.recorded.clone();
        for recorded in recorded.ruled.iter().chain(&recorded.reporting).chain(&recorded.paying) {
            let committee = parse(&recorded["name"]);
            self.check_committee(recorded, OpenItems::Untouched);
            let Reply::Reports(reports) = self.ask(Request::Reports { committee }) else {
                panic!()
            };
            assert_says(json!(reports), &recorded["reports"]);
            for (view, timed) in list(recorded, "decisions").iter().zip(list(recorded, "timed")) {
                let id = parse(&view["id"]);
                let read = Request::Certificate { committee, id, generation_id: None, times: true };
                let Reply::Certificate(certificate) = self.ask(read) else { panic!() };
                assert_says(json!(certificate), timed);
            }
        }
    }
}

#[test]
fn the_votes_of_a_passkey_and_a_wallet_still_count_for_their_clause() {
    [6, 7, 8, 9].map(Fleet::unpack).into_iter().for_each(check_clauses);
}

fn check_clauses(mut fleet: Fleet) {
    fleet.restart_all();
    assert_eq!(fleet.recorded.ruled.len(), 2);
    for recorded in &fleet.recorded.clone().ruled {
        let open = list(recorded, "decisions").iter().find(|it| it["reference"] == "open").unwrap();
        let (epoch, id) = (fleet.live(parse(&recorded["name"])).epoch, parse(&open["id"]));
        assert_eq!(fleet.certificate(&epoch, id).outcome, Outcome::Open);
        let alice = key_of("alice", Algorithm::Ed25519);
        fleet.ask(Request::Vote(Vote::sign(
            Subject::Decision,
            &epoch,
            id,
            Choice::Approve,
            &alice,
        )));
        assert_eq!(fleet.certificate(&epoch, id).outcome, Outcome::Approved);
    }
}

#[test]
fn a_thaw_must_still_settle_each_report() {
    [6, 7, 8, 9].map(Fleet::unpack).into_iter().for_each(check_thaws);
}

fn check_thaws(mut fleet: Fleet) {
    fleet.restart_all();
    assert_eq!(fleet.recorded.reporting.len(), 2);
    for recorded in &fleet.recorded.clone().reporting {
        let (open, epoch) = fleet.opening(parse(&recorded["name"]));
        let alice = key_of("alice", Algorithm::Ed25519);
        let reported = [key_of("bob", Algorithm::Ed25519), key_of("carol", Algorithm::P256)];
        let [of_bob, of_both] = [&reported[..1], &reported].map(|pardoned| {
            let thawed = Config { frozen: false, ..epoch.config().clone() };
            let keys = pardoned.iter().map(|it| it.public_key().into());
            let next = epoch.settling(thawed, Pardon::after(&epoch, keys, open.terms.nonce));
            let (next, proposer) = (next.unwrap().into(), alice.public_key());
            let thaw = Proposal { next, proposer, terms: open.terms }.sign(&alice);
            fleet.answer(&Request::Propose(thaw.into()))
        });
        assert!(matches!(of_bob, Err(Failure::Refused(Refusal::Reported { .. }))), "{of_bob:?}");
        of_both.unwrap();
    }
}

#[test]
fn a_stopped_decision_still_keeps_its_reference_and_a_rejected_one_frees_it() {
    check_references(8, &[("stopped", true), ("rejected", false)]);
    check_references(9, &[("stopped", true), ("rejected", false), ("withdrawn", true)]);
}

/// Each first decision had its reference as its payload.
fn check_references(version: u32, references: &[(&str, bool)]) {
    let mut fleet = Fleet::unpack(version);
    fleet.restart_all();
    assert_eq!(fleet.recorded.paying.len(), 2);
    for recorded in &fleet.recorded.clone().paying {
        for &(reference, is_kept) in references {
            let (open, _) = fleet.opening(parse(&recorded["name"]));
            let payload = quorate_protocol::Payload(reference.to_owned().into());
            let open = Open { reference: reference.parse().ok(), payload, ..open };
            let (id, committee, reference) =
                (open.id(), open.committee, reference.parse().unwrap());
            let alice = key_of("alice", Algorithm::Ed25519);
            drop(fleet.answer(&Request::Open(open.sign(&alice).into())));
            let found = fleet.ask(Request::Referenced { committee, reference });
            let Reply::Decision(found) = found else { panic!() };
            assert_eq!(found.id != id, is_kept);
        }
    }
}
