//! A fleet that was stopped under each version of the formats carries on under today's code.
//!
//! The four nodes of each hold sealed segments, a full archive file, a trimmed log, two rebuilt shards,
//! and a roster that grew, shrank and was rekeyed. Items of every outcome lie in the archive, in the last
//! checkpoint and in the log after it. Version 2 adds time locks, recoveries, the feed and the new orders,
//! version 3 references, version 4 the hold on them, and version 5 the last events. In version 6 the
//! rebuilds kept a survivor's log, a node was drained and revived, and committees have rules and reports.
//! Version 7 adds unfinished revocations. Version 8 adds seals, holds as records, policies, stoppers, reasons,
//! and a time with leading zones and an excused node. Version 9 adds leases ahead, and retries that met a withdrawal.
//!
//! `examples/fleet_fixture.rs` made versions 2 to 5 on releases 0.2.0 to 0.5.0, and 6 to 9 on 0.8.0 to 0.11.0.
//! Version 1 is by the same program as it stood at commit 573e66b, in `fixtures/v1-fleet/made-by.rs`, on release 0.1.0.

mod fleet;
mod foreign_segments;
mod rules_and_reports;

use fleet::{Fleet, key_of};
use quorate_crypto::{Algorithm, BulkVerifier, SecretKey};
use quorate_protocol::proof::{Certificate, Chain, Trust};
use quorate_protocol::reply::{
    Cast, CommitteeView, DecisionView, Outcome, ProposalView, Revocation,
};
use quorate_protocol::stream::{FeedQuery, Selection};
use quorate_protocol::{
    Choice, Epoch, Failure, Id, Member, Name, Nonce, Open, Payload, Refusal, Reply, Request,
    Subject, Terms, Vote,
};
use quorate_store::Disk;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use std::sync::Arc;

const VERSIONS: [u32; 9] = [1, 2, 3, 4, 5, 6, 7, 8, 9];

/// What has become of the items that were open when the fixture was made.
#[derive(Clone, Copy, PartialEq)]
enum OpenItems {
    Untouched,
    Finished,
}

fn parse<T: DeserializeOwned>(json: &Value) -> T {
    T::deserialize(json).unwrap()
}

/// Whether `actual` says all that `recorded` does. Later versions may add fields, and any node may
/// sign a receipt.
fn says(actual: &Value, recorded: &Value) -> bool {
    match (actual, recorded) {
        (Value::Object(_), Value::Object(fields)) => {
            fields.iter().all(|(name, value)| name == "receipt" || says(&actual[name], value))
        }
        (Value::Array(actual), Value::Array(recorded)) => {
            actual.len() == recorded.len() && actual.iter().zip(recorded).all(|(a, b)| says(a, b))
        }
        _ => actual == recorded,
    }
}

#[track_caller]
fn assert_says(actual: Value, recorded: &Value) {
    assert!(says(&actual, recorded), "read {actual}\nand recorded {recorded}");
}

fn list<'a>(committee: &'a Value, field: &str) -> &'a [Value] {
    committee[field].as_array().unwrap()
}

fn secret(member: &Member) -> SecretKey {
    key_of(member.name.as_str(), member.key.algorithm())
}

impl Fleet {
    fn trust(&self) -> Trust {
        let mut trust = self.charter.trust();
        let owners = self.recorded.key_owners.values();
        trust.nodes.extend(owners.map(|owner| key_of(owner, Algorithm::Ed25519).public_key()));
        trust
    }

    fn live(&mut self, committee: Name) -> CommitteeView {
        let Reply::Committee(view) = self.ask(Request::Committee { committee }) else { panic!() };
        view
    }

    fn chain(&mut self, committee: Name, limit: u32) -> Chain {
        let reply = self.ask(Request::Chain { committee, from: 1, limit, times: true });
        let Reply::Chain(chain) = reply else { panic!() };
        chain.verify_page(&self.trust(), None, &BulkVerifier::default()).unwrap();
        *chain
    }

    fn certificate(&mut self, captured: &Epoch, id: Id) -> Certificate {
        let reply = self.ask(Request::Certificate {
            committee: captured.committee(),
            id,
            generation_id: None,
            times: false,
        });
        let Reply::Certificate(certificate) = reply else { panic!() };
        certificate.verify(&self.trust(), captured, &BulkVerifier::default()).unwrap();
        *certificate
    }

    fn history(&mut self, committee: Name) -> (Vec<DecisionView>, Vec<ProposalView>) {
        let (mut decisions, mut proposals, mut after) = (Vec::new(), Vec::new(), None);
        loop {
            let reply = self.ask(Request::History { committee, after, limit: 100 });
            let Reply::Items(page) = reply else { panic!() };
            decisions.extend(page.decisions);
            proposals.extend(page.proposals);
            after = page.next;
            if after.is_none() {
                return (decisions, proposals);
            }
        }
    }

    fn check_everything(&mut self, open_items: OpenItems) {
        let recorded = self.recorded.clone();
        let Reply::Network(mut view) = self.ask(Request::Network) else { panic!() };
        let mut expected = recorded.network.clone();
        view.shards.iter_mut().for_each(|shard| shard.replicas.sort_unstable());
        for shard in expected["shards"].as_array_mut().unwrap() {
            shard["replicas"].as_array_mut().unwrap().sort_by_key(Value::as_u64);
        }
        assert_says(json!(view), &expected);
        for committee in &recorded.committees {
            self.check_committee(committee, open_items);
            self.check_unlisted(committee);
        }
        self.check_rules_and_reports();
        recorded.revoking.iter().for_each(|it| self.check_hold(it));
        (0..).zip(&recorded.feeds).for_each(|(shard, feed)| self.check_numbers(shard, feed));
    }

    /// No epoch shows why its one approval is held.
    fn check_hold(&mut self, recorded: &Value) {
        let committee = parse(&recorded["name"]);
        assert_eq!(self.live(committee).revocation, Some(Revocation::Unfinished));
        let (decisions, proposals) = self.history(committee);
        assert_says(json!(decisions), &recorded["decisions"]);
        assert_says(json!(proposals), &recorded["proposals"]);
        assert!(decisions[0].tally.outcome == Outcome::Approved && !decisions[0].tally.may_act());
    }

    /// Each outcome must keep its number, since executors have saved bookmarks.
    fn check_numbers(&mut self, shard: u32, recorded: &[Value]) {
        let (mut endings, mut query) = (Vec::new(), FeedQuery { shard, ..FeedQuery::default() });
        loop {
            let Reply::Outcomes(page) = self.ask(Request::Outcomes(query.clone().into())) else {
                panic!()
            };
            endings.extend_from_slice(&page.endings);
            if page.is_caught_up() {
                break;
            }
            query.after = Some(page.bookmark);
        }
        for ending in recorded {
            assert_says(json!(endings.iter().find(|it| ending["number"] == it.number)), ending);
        }
    }

    /// Returns the most that one committee's feed inherited.
    fn check_feeds(&mut self) -> usize {
        let recorded = self.recorded.clone();
        let inherited = recorded.committees.iter().map(|it| self.check_feed(parse(&it["name"])));
        inherited.max().unwrap()
    }

    /// The feed gives every decision that has ended, once. Returns how many were archived before the upgrade.
    fn check_feed(&mut self, committee: Name) -> usize {
        let (decisions, _) = self.history(committee);
        let ended = decisions.iter().filter(|it| it.tally.outcome != Outcome::Open);
        let mut due = std::collections::BTreeMap::from_iter(ended.map(|it| (it.id, it.tally)));
        let selection =
            Selection { committee: Some(committee), prefix: None, proofs: true, times: false };
        let (mut query, mut inherited) = (FeedQuery { selection, ..FeedQuery::default() }, 0);
        for _ in 0..1000 {
            let Reply::Outcomes(page) = self.ask(Request::Outcomes(query.clone().into())) else {
                panic!()
            };
            // Taking three at a time resumes from within a page too.
            for ending in page.endings.iter().take(3) {
                assert_eq!(due.remove(&ending.id), Some(ending.tally));
                assert_eq!(ending.proof.as_ref().map(|it| it.open.body.id()), Some(ending.id));
                inherited += usize::from(ending.number == 0);
            }
            let bookmark = page.endings.get(2).map_or(page.bookmark, |it| page.bookmark.after(it));
            query.after = Some(bookmark.to_string().parse().unwrap());
            if bookmark.has_passed(page.newest) {
                assert_eq!(due, [].into());
                return inherited;
            }
        }
        panic!("the feed has no end");
    }

    fn check_committee(&mut self, recorded: &Value, open_items: OpenItems) {
        let committee = parse(&recorded["name"]);
        let links = &recorded["chain"]["links"];
        let length = links.as_array().unwrap().len();
        let chain = self.chain(committee, length as u32);
        assert_says(json!(chain.links), links);
        let is_finished = |outcome: &Value| open_items == OpenItems::Finished && outcome == "open";
        let waits = |view: &Value| view["outcome"] == "open" && !view["lock"].is_null();
        let rotated =
            list(recorded, "proposals").iter().any(|it| is_finished(&it["outcome"]) && !waits(it));
        assert_eq!(self.live(committee).epoch.number(), length as u64 + u64::from(rotated));

        let (decisions, proposals) = self.history(committee);
        for (view, certificate) in
            list(recorded, "decisions").iter().zip(list(recorded, "certificates"))
        {
            let id = parse(&view["id"]);
            let listed = decisions.iter().find(|it| it.id == id).expect("a decision is missing");
            let read = self.certificate(chain.links[listed.tally.epoch as usize - 1].epoch(), id);
            if is_finished(&certificate["outcome"]) {
                assert_eq!(
                    (listed.tally.outcome, read.outcome),
                    (Outcome::Approved, Outcome::Approved)
                );
                assert_says(json!(read.epoch), &certificate["epoch"]);
            } else {
                assert_says(json!(listed), view);
                assert_says(json!(read), certificate);
            }
            assert_eq!(
                listed.tally.may_act(),
                read.outcome == Outcome::Approved,
                "no key is revoked"
            );
            if let Some(reference) = listed.reference.clone() {
                let found = self.ask(Request::Referenced { committee, reference });
                assert_eq!(found, Reply::Decision(listed.clone().into()));
            }
        }
        for view in list(recorded, "proposals") {
            let id = parse(&view["id"]);
            let listed = proposals.iter().find(|it| it.id == id).expect("a proposal is missing");
            if waits(view) {
                assert_eq!(listed.outcome, Outcome::Interrupted, "the whole shard has restarted");
                assert_says(json!(listed.lock), &view["lock"]);
            } else if is_finished(&view["outcome"]) {
                assert_eq!(listed.outcome, Outcome::Executed);
            } else {
                assert_says(json!(listed), view);
            }
        }
    }

    /// The items that a rebuild lost, or that the retention dropped.
    fn check_unlisted(&mut self, recorded: &Value) {
        let committee = parse(&recorded["name"]);
        for item in list(recorded, "unlisted") {
            let (subject, id) = (parse(&item["subject"]), parse(&item["id"]));
            let (label, then) = (item["label"].as_str().unwrap(), &item["answer"]);
            let was_trimmed = label.starts_with("trimmed");
            let outcome = match self.answer(&Request::Item {
                committee,
                subject,
                id,
                wait_ms: 0,
                generation_id: None,
            }) {
                Ok(Reply::Decision(view)) => view.tally.outcome,
                Ok(Reply::Proposal(view)) => view.outcome,
                Err(Failure::Refused(Refusal::PastRetention)) if was_trimmed => continue,
                Err(Failure::Refused(Refusal::Interrupted)) if then == "interrupted" => continue,
                other => panic!("{item} reads {other:?}"),
            };
            // A chain names its winners, and a refilled replica replays a little that was trimmed.
            assert!(label.ends_with(&format!(" {outcome}")), "{item} is now {outcome}");
        }
    }

    /// Those who have not voted approve, one by one. The votes cast before the upgrade must count.
    fn approve(
        &mut self,
        (subject, id): (Subject, Id),
        epoch: &Epoch,
        voters: &[Member],
        cast: &[Cast],
    ) -> usize {
        let has_yet_to_vote =
            |it: &&Member| it.weight > 0 && cast.iter().all(|by| by.key != it.key);
        let ends = |voter: &Member| {
            let vote = Vote::sign(subject, epoch, id, Choice::Approve, &secret(voter));
            match self.ask(Request::Vote(vote)) {
                Reply::Voted(tally) => tally.outcome != Outcome::Open,
                Reply::Proposal(view) => view.outcome != Outcome::Open,
                other => panic!("{other:?}"),
            }
        };
        1 + voters.iter().filter(has_yet_to_vote).position(ends).expect("the item passes")
    }

    fn finish_open_items(&mut self) {
        let mut finished = 0;
        for committee in &self.recorded.clone().committees {
            let views: Vec<DecisionView> = parse(&committee["decisions"]);
            for (view, certificate) in views.iter().zip(list(committee, "certificates")) {
                if view.tally.outcome == Outcome::Open {
                    let epoch: Epoch = parse(&certificate["epoch"]);
                    let item = (Subject::Decision, view.id);
                    assert_eq!(self.approve(item, &epoch, epoch.members(), &view.votes), 1);
                    finished += 1;
                }
            }
            let views: Vec<ProposalView> = parse(&committee["proposals"]);
            for view in views.iter().filter(|it| it.outcome == Outcome::Open && it.lock.is_none()) {
                let next = &view.proposal.body.next;
                let live = self.live(next.committee()).epoch;
                let item = (Subject::Proposal, view.id);
                assert_eq!(self.approve(item, &live, next.members(), &view.votes), 2);
                finished += 1;
            }
        }
        // Each rebuilt shard of version 6 has kept an open decision.
        assert_eq!(finished, if self.version < 6 { 16 } else { 18 });
    }

    /// The committees that take no new reference.
    fn holding_references(&mut self, committees: &[Name]) -> Vec<Name> {
        let is_held = |committee: &Name| {
            let (open, epoch) = self.opening(*committee);
            let open = Open { reference: "new".parse().ok(), ..open };
            match self.answer(&Request::Open(open.sign(&secret(&epoch.members()[0])).into())) {
                Ok(_) => false,
                Err(Failure::Refused(Refusal::OnHold { .. })) => true,
                Err(other) => panic!("{committee}: {other}"),
            }
        };
        committees.iter().copied().filter(is_held).collect()
    }

    /// An open by the first member of the live epoch.
    fn opening(&mut self, committee: Name) -> (Open, Arc<Epoch>) {
        let CommitteeView { epoch, generation, generation_id, .. } = self.live(committee);
        let now_ms = self.now().wall_ms;
        let open = Open {
            committee,
            genesis: epoch.genesis(),
            opener: epoch.members()[0].key,
            terms: Terms {
                generation,
                generation_id,
                nonce: Nonce::ZERO,
                submit_by_ms: now_ms + 2000,
                deadline_ms: now_ms + 60_000,
            },
            payload: Payload("after the upgrade".into()),
            reference: None,
            rule: None,
        };
        (open, epoch)
    }

    /// Has every committee approve a new decision, and runs on until each shard has checkpointed.
    fn decide_anew(&mut self) {
        for committee in &self.recorded.clone().committees {
            let (open, epoch) = self.opening(parse(&committee["name"]));
            let id = open.id();
            self.ask(Request::Open(open.sign(&secret(&epoch.members()[0])).into()));
            self.approve((Subject::Decision, id), &epoch, epoch.members(), &[]);
            assert_eq!(self.certificate(&epoch, id).outcome, Outcome::Approved);
        }
        self.run(4000);
    }

    fn restart_all(&mut self) {
        self.ids().into_iter().for_each(|id| self.cut_power(id));
        self.start_all();
        self.settle();
    }
}

#[test]
fn the_fleet_answers_as_before_and_finishes_what_was_open() {
    for version in VERSIONS {
        let mut fleet = Fleet::unpack(version);
        let check_feeds = |fleet: &mut Fleet| {
            let inherited = fleet.check_feeds();
            assert!(if version == 1 { inherited > 3 } else { inherited == 0 }, "{inherited}");
        };
        fleet.restart_all();
        assert_eq!(fleet.scrub(), 0, "an old file was taken for a damaged one");
        fleet.check_everything(OpenItems::Untouched);
        check_feeds(&mut fleet);
        fleet.finish_open_items();
        fleet.decide_anew();
        fleet.check_everything(OpenItems::Finished);
        fleet.restart_all();
        fleet.check_everything(OpenItems::Finished);
        check_feeds(&mut fleet);
    }
}

/// A refilled replica replays the old entries, where its peers loaded an old checkpoint. A replica
/// whose state then differs stops.
#[test]
fn every_disk_in_turn_is_wiped_and_refilled_from_the_others() {
    for mut fleet in VERSIONS.map(Fleet::unpack) {
        fleet.restart_all();
        for id in fleet.ids() {
            fleet.cut_power(id);
            fleet.disks[&id].wipe();
            fleet.start(id);
            fleet.settle();
            fleet.decide_anew();
        }
        fleet.check_everything(OpenItems::Untouched);
        fleet.finish_open_items();
        fleet.restart_all();
        fleet.check_everything(OpenItems::Finished);
    }
}

/// The others on the rebuilt shards have rotated or were founded since, some before the last restart.
#[test]
fn references_stay_held_for_just_those_committees_that_were_held() {
    for mut fleet in [4, 5, 6, 7, 8, 9].map(Fleet::unpack) {
        let held = fleet.recorded.held.clone();
        let others = fleet.recorded.committees.iter().map(|it| parse(&it["name"]));
        let all = Vec::from_iter(others.chain(held.clone()));
        assert_eq!(held.len(), 2);
        for _ in 0..2 {
            fleet.restart_all();
            assert_eq!(fleet.holding_references(&all), held);
            fleet.decide_anew();
        }
    }
}

/// That start is the upgrade. Each test takes every fourth write, so that they can run side by side.
mod the_power_may_fail_at_any_write_of_the_first_start {
    macro_rules! quarters {
        ($($name:ident: $version:literal, $first:literal;)*) => {$(
            #[test]
            fn $name() {
                super::cut_the_power_at_every_fourth_write(super::Fleet::unpack($version), $first);
            }
        )*};
    }

    quarters! {
        version_1_from_write_0: 1, 0;
        version_1_from_write_1: 1, 1;
        version_1_from_write_2: 1, 2;
        version_1_from_write_3: 1, 3;
        version_3_from_write_0: 3, 0;
        version_3_from_write_1: 3, 1;
        version_3_from_write_2: 3, 2;
        version_3_from_write_3: 3, 3;
    }
}

fn cut_the_power_at_every_fourth_write(mut fleet: Fleet, first: u64) {
    let images: Vec<_> = fleet.disks.values().map(|disk| disk.snapshot()).collect();
    for writes in (first..).step_by(4) {
        for (id, image) in fleet.ids().into_iter().zip(&images) {
            fleet.cut_power(id);
            fleet.disks[&id].restore(image);
            fleet.disks[&id].crash_after(writes);
        }
        fleet.start_all();
        fleet.run(2000);
        if fleet.crashed.is_empty() {
            assert!(writes > 10, "a start takes more than {writes} writes");
            break;
        }
        fleet.restart_all();
        fleet.check_everything(OpenItems::Untouched);
    }
}

#[test]
fn a_flipped_bit_in_every_file_of_every_node_is_repaired() {
    for mut fleet in VERSIONS.map(Fleet::unpack) {
        fleet.is_damaged = true;
        for (id, disk) in &fleet.disks {
            for (path, size) in disk.files() {
                // At a different place on each node, and short of the last batch, which may be torn.
                disk.flip_bit(&path, size * (1 + u64::from(*id))).unwrap();
            }
        }
        fleet.restart_all();
        assert!(fleet.scrub() > 0);
        fleet.check_everything(OpenItems::Untouched);
        fleet.finish_open_items();
        fleet.restart_all();
        fleet.check_everything(OpenItems::Finished);
    }
}

/// No node has a good copy, so each replays the old entries, and must archive what was archived then.
#[test]
fn old_archives_that_every_node_has_lost_are_computed_again() {
    for mut fleet in VERSIONS.map(Fleet::unpack) {
        for disk in fleet.disks.values() {
            for (path, _) in disk.files().into_iter().filter(|(path, _)| path.ends_with(".archive"))
            {
                disk.remove(&path).unwrap();
            }
            disk.sync_dir("log").unwrap();
        }
        fleet.restart_all();
        fleet.check_everything(OpenItems::Untouched);
    }
}
