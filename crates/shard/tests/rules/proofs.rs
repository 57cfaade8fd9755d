//! What an auditor's verifier accepts.

use crate::shard::{Shard, VERIFIER, config, key};
use quorate_protocol::proof::{Certificate, Chain, ProofError, Receipt};
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use std::sync::Arc;

fn four_epochs() -> (Shard, Chain) {
    let mut shard = Shard::new("abc", 2);
    ["abd", "ade", "def"].into_iter().for_each(|members| shard.rotate(config(members, 2)));
    let chain = shard.chain();
    (shard, chain)
}

/// tough CVE-2025-2885.
#[test]
fn a_chain_with_a_gap_a_repeat_or_a_swap_fails() {
    let (shard, chain) = four_epochs();
    let verify = |order: &[usize]| {
        let links = order.iter().map(|at| chain.links[*at].clone()).collect();
        Chain { links, ..chain.clone() }
            .verify_any_genesis(&shard.trust())
            .map(|last| last.number())
    };
    assert_eq!(verify(&[0, 1, 2, 3]), Ok(4));
    for order in [&[0, 2, 3][..], &[0, 1, 1, 2, 3], &[0, 2, 1, 3], &[1, 2, 3]] {
        assert!(matches!(verify(order), Err(ProofError::Link(_, LinkError::NotNext))), "{order:?}");
    }
    assert_eq!(verify(&[0, 1, 2]), Err(ProofError::Receipt));
    assert_eq!(verify(&[]), Err(ProofError::Empty));
}

#[test]
fn a_chain_must_reach_the_epoch_that_is_already_trusted() {
    let (mut shard, old) = four_epochs();
    shard.rotate(config("de", 2));
    let (trust, live) = (shard.trust(), shard.live());
    assert_eq!(old.verify_after(&trust, &live), Err(ProofError::MissesTrusted(5)));
    let mut rest = shard.chain();
    rest.links.drain(..4);
    assert_eq!(rest.verify_after(&trust, old.links[3].epoch()), Ok(live));
}

#[test]
fn one_approval_listed_twice_is_not_two() {
    let (shard, mut chain) = four_epochs();
    let Link::Rotation { approvals, .. } = Arc::make_mut(&mut chain.links[1]) else {
        panic!("not a rotation")
    };
    (approvals[1], approvals[2]) = (approvals[0].clone(), approvals[0].clone());
    assert_eq!(
        chain.verify_any_genesis(&shard.trust()),
        Err(ProofError::Link(2, LinkError::NotApproved))
    );
}

#[test]
fn a_fully_signed_stale_proposal_is_not_a_chain() {
    let (mut shard, mut chain) = four_epochs();
    let first = chain.links[0].epoch().clone();
    let (Request::Propose(proposal), item) = shard.proposing(&first, 'b', config("bc", 2)) else {
        unreachable!()
    };
    let message = Vote::message_for(Subject::Proposal, &first.hash(), &item.id, Choice::Approve);
    let approvals = "bc".chars().map(|by| Endorsement::new(key(by), &message)).collect();
    let fork = Link::rotation(*proposal, approvals);
    assert_eq!(fork.check(Some(&first), &VERIFIER), Ok(()));
    chain.receipt = Receipt::new(key('b'), &Chain::receipt_message(fork.epoch()));
    chain.links.splice(1.., [Arc::new(fork)]);
    assert_eq!(chain.verify_any_genesis(&shard.trust()), Err(ProofError::Receipt));
}

#[test]
fn a_tampered_certificate_fails_and_a_true_one_survives_the_archive() {
    let mut shard = Shard::new("abc", 2);
    let decision = shard.open('a').unwrap();
    shard.vote(&decision, 'c', Choice::Reject).unwrap();
    shard.approve(&decision, "ab");
    let fresh = shard.certificate(&decision);
    shard.rotate(config("xy", 1));
    shard.wait(60_000);
    shard.restart();
    assert_eq!(shard.state.resident_items(), 0);
    assert_eq!(shard.certificate(&decision), fresh);

    let live = shard.live();
    let verify = |change: fn(&mut Certificate)| {
        let mut certificate = fresh.clone();
        change(&mut certificate);
        let (trust, epoch) = (shard.trust(), &*decision.epoch);
        let alone = certificate.verify(&trust, epoch, &VERIFIER);
        // Among others, each gets its own verdict.
        let (sound, stray) = ((&fresh, &trust, epoch), (&fresh, &trust, &*live));
        let all = [sound, stray, (&certificate, &trust, epoch), sound];
        let approved = Ok(Outcome::Approved);
        let expected = [approved.clone(), Err(ProofError::OtherEpoch), alone.clone(), approved];
        assert_eq!(Certificate::verify_all(&all, &VERIFIER), expected);
        alone
    };
    assert_eq!(verify(|_| {}), Ok(Outcome::Approved));
    assert!(matches!(
        verify(|it| it.open.body.payload = Payload::default()),
        Err(ProofError::BadSignature(_))
    ));
    assert!(matches!(
        verify(|it| it.approvals[1] = it.rejections[0].clone()),
        Err(ProofError::BadSignature(_))
    ));
    assert_eq!(
        verify(|it| it.approvals[1] = it.approvals[0].clone()),
        Err(ProofError::Unsupported(Outcome::Approved))
    );
    assert_eq!(
        verify(|it| it.outcome = Outcome::Expired),
        Err(ProofError::Unsupported(Outcome::Expired))
    );
    assert_eq!(verify(|it| it.opened_ms += 1), Err(ProofError::Receipt));
}

#[test]
fn a_retired_quorum_cannot_certify_a_decision_of_its_own() {
    let mut shard = Shard::new("abc", 2);
    let retired = shard.live();
    shard.rotate(config("xy", 2));
    let open = shard.opening('a');
    let message =
        Vote::message_for(Subject::Decision, &retired.hash(), &open.body.id(), Choice::Approve);
    let receipt = Certificate::receipt_message(&open.body, &retired, 0, Outcome::Approved);
    let forged = Certificate {
        open,
        epoch: retired.clone(),
        opened_ms: 0,
        outcome: Outcome::Approved,
        approvals: "abc".chars().map(|by| Endorsement::new(key(by), &message)).collect(),
        rejections: Vec::new(),
        withdrawal: None,
        receipt: Receipt::new(key('a'), &receipt),
        voted_ms: Vec::new(),
    };
    assert_eq!(forged.verify(&shard.trust(), &retired, &VERIFIER), Err(ProofError::Receipt));
}

#[test]
fn a_certificate_says_when_each_vote_was_logged_under_its_receipt() {
    let mut shard = Shard::new("abcd", 3);
    let (item, mut due) = (shard.open('a').unwrap(), Vec::new());
    for (by, choice) in [
        ('b', Choice::Reject),
        ('c', Choice::Approve),
        ('d', Choice::Approve),
        ('a', Choice::Withdraw),
    ] {
        shard.wait(1000);
        shard.vote(&item, by, choice).unwrap();
        due.push(shard.state.time_ms());
    }
    assert_eq!(shard.certificate(&item).voted_ms, [0; 0]);
    let (committee, id) = (shard.name, item.id);
    let read = shard.run(Request::Certificate { committee, id, generation_id: None, times: true });
    let Ok(Reply::Certificate(dated)) = read else { panic!("{read:?}") };
    assert_eq!(dated.voted_ms, [due[1], due[2], due[0], due[3]]);
    let verifies = |change: fn(&mut Certificate)| {
        let mut changed = dated.clone();
        change(&mut changed);
        changed.verify(&shard.trust(), &dated.epoch, &Default::default()).is_ok()
    };
    assert!(verifies(|_| {}));
    assert!(!verifies(|it| it.voted_ms[0] += 1) && !verifies(|it| it.voted_ms.clear()));
    assert!(!verifies(|it| it.approvals.swap(0, 1)));
}

#[test]
fn the_chain_of_a_namesake_does_not_verify_under_the_real_genesis() {
    let [mut real, mut namesake] = ["ab", "m"].map(|members| Shard::new(members, 1));
    let (genesis, trust) = (real.live().genesis(), real.trust());
    assert_eq!(real.chain().verify(&trust, genesis), Ok(real.live()));
    assert_eq!(namesake.chain().verify_any_genesis(&trust), Ok(namesake.live()));
    assert_eq!(namesake.chain().verify(&trust, genesis), Err(ProofError::OtherGenesis));
}
