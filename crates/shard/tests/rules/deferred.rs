//! A revoked key's approval counts only at the deadline, while the others could approve without it.

use crate::reports::{DELAY_MS, locked, pardon, revoking, suspects};
use crate::shard::*;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;

/// `a` has opened a decision, and `revoked` have then been revoked.
fn after_a_theft(level: u8, members: &str, threshold: Weight, revoked: &str) -> (Shard, Item) {
    let mut shard = Shard::of_format(level, Limits::default(), config(members, threshold));
    let item = shard.open('a').unwrap();
    let mut next = config(&members.replace(|it| revoked.contains(it), ""), 1);
    revoked.chars().for_each(|who| next.revoke(key(who).public_key()));
    shard.rotate(next);
    (shard, item)
}

fn is_deferred(shard: &mut Shard, item: &Item, by: char) -> bool {
    let answer = shard.run_unchecked(&item.vote(by, Choice::Approve)).expect("it is answered");
    matches!(answer, Err(Failure::Unknown(Unknown::Unsettled { .. })))
}

/// Its certificate must verify, and give the clearance that the shard does.
fn approvers(shard: &mut Shard, item: &Item) -> (String, Clearance) {
    let certificate = shard.certificate(item);
    certificate.verify(&shard.trust(), &item.epoch, &VERIFIER).unwrap();
    let clearance = shard.tally(item).clearance.unwrap();
    assert_eq!(certificate.clearance(&shard.live()), Some(clearance));
    let who = |by: &Endorsement| ('a'..='z').find(|it| key(*it).public_key() == by.key).unwrap();
    (certificate.approvals.iter().map(who).collect(), clearance)
}

#[test]
fn honest_members_approve_without_it_whenever_it_came() {
    for (before, after) in [("", "ab"), ("a", "b")] {
        let (mut shard, item) = after_a_theft(8, "abc", 2, "c");
        shard.approve(&item, before);
        assert!(is_deferred(&mut shard, &item, 'c') && is_deferred(&mut shard, &item, 'c'));
        assert_eq!(shard.approve(&item, after), Outcome::Approved);
        shard.wait(LIFE_MS);
        assert_eq!(approvers(&mut shard, &item), ("ab".into(), Clearance::Clear));
        let late = shard.vote(&item, 'c', Choice::Approve);
        assert!(matches!(late, Err(Refusal::DecisionEnded { .. })), "{late:?}");
    }
}

#[test]
fn if_they_do_not_it_counts_at_the_deadline_also_after_a_restart() {
    let (mut shard, item) = after_a_theft(8, "abcdef", 3, "def");
    assert!("efd".chars().all(|by| is_deferred(&mut shard, &item, by)));
    shard.approve(&item, "a");
    shard.restart();
    assert_eq!(shard.tally(&item).approvals, 1);
    shard.wait(LIFE_MS);
    assert_eq!(approvers(&mut shard, &item), ("aef".into(), Clearance::Revoked));
    assert_eq!(shard.vote(&item, 'e', Choice::Approve), Ok(Outcome::Approved));
}

#[test]
fn a_decision_that_is_short_with_it_too_expires() {
    let (mut shard, item) = after_a_theft(8, "abc", 2, "c");
    let approval = item.vote('c', Choice::Approve);
    shard.log_in_flight(&[approval.clone(), approval]);
    shard.wait(LIFE_MS);
    let tally = shard.tally(&item);
    assert_eq!((tally.outcome, tally.approvals), (Outcome::Expired, 1));
}

#[test]
fn a_key_that_has_since_rejected_does_not_also_approve() {
    let (mut shard, item) = after_a_theft(8, "abc", 2, "c");
    shard.approve(&item, "a");
    assert!(is_deferred(&mut shard, &item, 'c'));
    assert_eq!(shard.vote(&item, 'c', Choice::Reject), Ok(Outcome::Open));
    shard.wait(LIFE_MS);
    assert_eq!(shard.outcome(&item), Outcome::Expired);
}

#[test]
fn it_counts_at_once_where_waiting_could_save_nothing_and_at_level_7() {
    for (level, revoked, rejecters, thief) in
        [(7, "c", "", 'c'), (8, "a", "", 'a'), (8, "bc", "", 'c'), (8, "c", "b", 'c')]
    {
        let (mut shard, item) = after_a_theft(level, "abc", 2, revoked);
        rejecters.chars().for_each(|by| _ = shard.vote(&item, by, Choice::Reject).unwrap());
        shard.approve(&item, &thief.to_string());
        assert_eq!(shard.tally(&item).approvals, 1);
    }
}

/// `a` has opened and approved a decision that outlives the lock, and the revocation of `c` then waits.
fn in_a_time_lock() -> (Shard, Item, Item) {
    let mut shard = Shard::of_format(8, Limits::default(), locked(config("abc", 2)));
    let mut open = shard.opening('a').body;
    open.terms.deadline_ms += 6 * DELAY_MS;
    let item = shard.submit_open(&open.sign(key('a'))).unwrap();
    shard.approve(&item, "a");
    let revocation = shard.propose('a', revoking("c", locked(config("ab", 2)))).unwrap();
    assert_eq!(shard.approve(&revocation, "ab"), Outcome::Open);
    (shard, item, revocation)
}

#[test]
fn it_also_waits_while_its_revocation_does() {
    let (mut shard, item, revocation) = in_a_time_lock();
    let later = shard.open('a').unwrap();
    shard.approve(&later, "a");
    for it in [&item, &later] {
        assert!(is_deferred(&mut shard, it, 'c'));
        assert_eq!(shard.approve(it, "b"), Outcome::Approved);
    }
    shard.serve(2 * DELAY_MS);
    assert_eq!(shard.outcome(&revocation), Outcome::Executed);
    assert_eq!(approvers(&mut shard, &item), ("ab".into(), Clearance::Clear));
}

/// The thief may be one of those who veto, so only the pardon clears the key.
#[test]
fn it_waits_past_a_veto_and_after_a_pardon_counts_when_it_is_sent_again_or_at_the_deadline() {
    for is_sent_again in [true, false] {
        let (mut shard, item, revocation) = in_a_time_lock();
        "bc".chars().for_each(|by| _ = shard.vote(&revocation, by, Choice::Veto).unwrap());
        assert_eq!(shard.outcome(&revocation), Outcome::Vetoed);
        assert!(is_deferred(&mut shard, &item, 'c'));
        let pardon = pardon(&mut shard, suspects("c"), locked(config("abc", 2))).unwrap();
        shard.approve(&pardon, "ab");
        shard.serve(2 * DELAY_MS);
        assert_eq!(
            (shard.outcome(&pardon), shard.outcome(&item)),
            (Outcome::Executed, Outcome::Open)
        );
        match is_sent_again {
            true => assert_eq!(shard.approve(&item, "c"), Outcome::Approved),
            false => shard.wait(6 * DELAY_MS),
        }
        assert_eq!(approvers(&mut shard, &item), ("ac".into(), Clearance::Clear));
    }
}
