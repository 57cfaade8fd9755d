//! `signed-reads.json`: attestations, and the signed lists of exports.

use super::{OPENED_MS, check, epochs, key, name, node, trust};
use quorate_client::completeness::{Completeness, Section};
use quorate_client::{Challenge, Fleet, Moment, Roster};
use quorate_crypto::Hash;
use quorate_protocol::attestation::{
    Attestation, AttestedCommittee, AttestedDecision, AttestedDecisions,
};
use quorate_protocol::listing::{ListedDecision, Listing, ListingScope};
use quorate_protocol::proof::Trust;
use quorate_protocol::reply::{CommitteeView, Gap, GapCause, Outcome, Revocation};
use quorate_protocol::{Endorsement, Fingerprint, GenerationId, Id, Nonce, Suspect};
use serde_json::{Value, json};
use std::collections::{BTreeMap, HashMap};

const NONCE: Nonce = Nonce(*b"drawn just now..");

/// It has a retired key too.
fn wider_trust() -> Trust {
    Trust { nodes: vec![node().key, key("retired").public_key()], ..trust() }
}

fn attested(revocation: Option<Revocation>) -> AttestedCommittee {
    let (epoch, generation_id) = (epochs()[2].clone().into(), Some(GenerationId([5; 16])));
    (&CommitteeView { epoch, generation: 2, generation_id, revocation }).into()
}

/// What each shows, and whether it counts.
fn attestations(nonce: Nonce) -> Vec<(&'static str, bool, Attestation)> {
    let (network, clear) = (trust().network, attested(None));
    let signed = |by: &str, fleet, nonce, all: &[AttestedCommittee]| {
        Attestation::new(fleet, nonce, 0, all.into(), None, |it| Endorsement::new(&key(by), it))
    };
    let true_one = |all: &[AttestedCommittee]| signed("node", network, nonce, all);
    let held = true_one(&[attested(Some(Revocation::Unfinished))]);
    let other = AttestedCommittee { committee: name("vault"), generation_id: None, ..clear };
    let old = signed("node", network, Nonce([1; 16]), &[clear]);
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|it| key(it).public_key());
    let with = |approvals: &[_], rejections: &[_]| {
        let stopped = AttestedDecision {
            id: id(1),
            epoch_hash: clear.hash,
            opened_ms: OPENED_MS,
            outcome: Outcome::Withdrawn,
            approvals: approvals.into(),
            rejections: rejections.into(),
            withdrawal: Some(carol),
        };
        let open = AttestedDecision {
            id: id(2),
            outcome: Outcome::Open,
            withdrawal: None,
            ..stopped.clone()
        };
        let reported = vec![Suspect::Fingerprint(Fingerprint([7; 8])), carol.into()];
        Some(AttestedDecisions { now_ms: OPENED_MS + 9, each: vec![stopped, open], reported })
    };
    let by_node = |it: &[u8]| Endorsement::new(&key("node"), it);
    let full = Attestation::new(network, nonce, 0, vec![clear], with(&[alice], &[bob]), by_node);
    let unreported = with(&[alice], &[bob]).map(|it| AttestedDecisions { reported: vec![], ..it });
    vec![
        ("nothing is held", true, true_one(&[clear])),
        ("two committees, one with no generation id", true, true_one(&[clear, other])),
        ("an unfinished revocation", true, held.clone()),
        ("the node cannot tell", true, true_one(&[attested(Some(Revocation::Unknown))])),
        ("after a restore", true, true_one(&[attested(Some(Revocation::Lost))])),
        ("a hold of a later release", true, true_one(&[AttestedCommittee { hold: 99, ..clear }])),
        ("the hold was taken out", false, Attestation { committees: vec![clear], ..held }),
        (
            "the roster's version was changed",
            false,
            Attestation { roster_version: 1, ..true_one(&[clear]) },
        ),
        ("an earlier answer", false, old.clone()),
        ("an earlier answer with this nonce put in", false, Attestation { nonce, ..old }),
        ("by a restored fleet", false, signed("node", Hash([3; 32]), nonce, &[clear])),
        ("by a retired key", false, signed("retired", network, nonce, &[clear])),
        ("by a stranger", false, signed("mallory", network, nonce, &[clear])),
        ("with two decisions", true, full.clone()),
        (
            "a rejection is shown as an approval",
            false,
            Attestation { decisions: with(&[alice, bob], &[]), ..full.clone() },
        ),
        (
            "the reports were taken out",
            false,
            Attestation { decisions: unreported, ..full.clone() },
        ),
        ("the decisions were taken out", false, Attestation { decisions: None, ..full }),
    ]
}

fn attestation_cases() -> Vec<Value> {
    let retired = vec![key("retired").public_key()];
    let fleet = Fleet { id: trust().network, nodes: vec![(0, node().key)], retired };
    let known = Roster::new(wider_trust(), fleet).learned();
    let case = |(nth, (what, valid, published)): (usize, (&str, bool, Attestation))| {
        // The real check takes no nonce but its own, so the case is made again for that.
        let challenge = Challenge::new(Moment::now());
        let (.., fresh) = attestations(challenge.nonce()).remove(nth);
        let read = challenge.check(fresh, &known, &Default::default()).ok();
        let live = read.map(|it| it.of(name("treasury")).unwrap());
        let is_clear = valid && published.committees[0].hold == 0;
        assert_eq!(live.map(|it| it.revocation.is_none()), valid.then_some(is_clear), "{what}");
        let message = hex::encode(published.message());
        json!({"what": what, "valid": valid, "clear": is_clear, "message": message, "attestation": published})
    };
    attestations(NONCE).into_iter().enumerate().map(case).collect()
}

fn id(nth: u64) -> Id {
    Id::from_parts(Hash([nth as u8; 32]), (OPENED_MS + 60_000 + nth) << 16)
}

/// The page that holds the approval with this number. The second is the last.
fn page(nth: u64, edit: impl FnOnce(&mut Listing)) -> Listing {
    let after = (nth > 1).then(|| id(nth - 1));
    let (opened_ms, outcome) = (OPENED_MS + nth, Outcome::Approved);
    let mut listing = Listing {
        scope: ListingScope {
            committee: name("treasury"),
            from_ms: OPENED_MS,
            until_ms: None,
            after,
        },
        next: (nth < 2).then(|| id(nth)),
        now_ms: OPENED_MS + 100,
        gaps: vec![Gap { from_ms: 7, until_ms: 8, cause: GapCause::Restart }],
        decisions: vec![ListedDecision { id: id(nth), opened_ms, epoch: 3, outcome }],
        receipt: Endorsement::new(&key("node"), b""),
    };
    edit(&mut listing);
    listing.receipt = Endorsement::new(&key("node"), &listing.message(&trust().network));
    listing
}

/// What it shows, its pages, its certificates' outcomes, the end of its claim, and the verdict. A verdict
/// of `Ok` holds the start of the period that is verified, if any is.
type Case<'a> = (&'a str, Vec<Listing>, &'a [Option<Outcome>], u64, Result<Option<u64>, ()>);

fn export_cases() -> Vec<Value> {
    use Outcome::{Approved, Open};
    let ([first, second], end_ms) = ([1, 2].map(|nth| page(nth, |_| ())), OPENED_MS + 100);
    let whole = || vec![first.clone(), second.clone()];
    let with = |edit: fn(&mut Listing)| vec![first.clone(), page(2, edit)];
    let emptied = vec![first.clone(), Listing { decisions: Vec::new(), ..second.clone() }];
    let dropped = |it: &mut Listing| {
        it.gaps.push(Gap { from_ms: 0, until_ms: OPENED_MS + 2, cause: GapCause::Retention })
    };
    let (both, one) = ([Some(Approved); 2], [Some(Approved)]);
    let cases: [Case; 14] = [
        ("two pages, and both certificates", whole(), &both, end_ms, Ok(Some(OPENED_MS))),
        ("a certificate was cut out", whole(), &one, end_ms, Err(())),
        (
            "a certificate from before the approval",
            whole(),
            &[Some(Approved), Some(Open)],
            end_ms,
            Err(()),
        ),
        ("a decision without its certificate", whole(), &[Some(Approved), None], end_ms, Ok(None)),
        (
            "it was approved after it was listed",
            with(|it| it.decisions[0].outcome = Open),
            &both,
            end_ms,
            Ok(Some(OPENED_MS)),
        ),
        ("it was cut out of its page too", emptied, &one, end_ms, Err(())),
        ("the last page was cut out", vec![first.clone()], &one, end_ms, Err(())),
        ("the first page was cut out", vec![second.clone()], &both, end_ms, Err(())),
        (
            "a page of another period",
            with(|it| it.scope.until_ms = Some(OPENED_MS + 2)),
            &both,
            end_ms,
            Err(()),
        ),
        ("it claims a time after the list was read", whole(), &both, end_ms + 1, Err(())),
        ("the retention has dropped it", with(dropped), &one, end_ms, Ok(Some(OPENED_MS + 3))),
        (
            "it is of a later epoch, and the claim ends before it",
            with(|it| it.decisions[0].epoch = 4),
            &one,
            OPENED_MS + 2,
            Ok(Some(OPENED_MS)),
        ),
        (
            "it is of a later epoch, and the claim covers it",
            with(|it| it.decisions[0].epoch = 4),
            &one,
            end_ms,
            Err(()),
        ),
        ("no list at all", Vec::new(), &one, end_ms, Ok(None)),
    ];
    let case = |(what, listings, outcomes, until_ms, expected): Case| {
        let decisions = HashMap::from_iter((1..).map(id).zip(outcomes.iter().copied()));
        let (last, claimed) = (&epochs()[2], Some(OPENED_MS..until_ms));
        let found =
            Section { last, listings: &listings, decisions: &decisions, claimed }.check(&trust());
        let start =
            |it| if let Completeness::Verified { from_ms, .. } = it { Some(from_ms) } else { None };
        assert_eq!(found.map(start).map_err(drop), expected, "{what}");
        json!({
            "what": what,
            "valid": expected.is_ok(),
            "complete_from_ms": expected.ok(),
            "claimed": [OPENED_MS, until_ms],
            "decisions": BTreeMap::from_iter(decisions),
            "messages": Vec::from_iter(listings.iter().map(|it| hex::encode(it.message(&trust().network)))),
            "listings": listings,
        })
    };
    cases.map(case).into()
}

#[test]
fn signed_reads() {
    let vectors = json!({
        "trust": wider_trust(),
        "retired": [key("retired").public_key()],
        "nonce": NONCE,
        "live": epochs()[2],
        "attestations": attestation_cases(),
        "exports": export_cases(),
    });
    check("signed-reads.json", vectors);
}
