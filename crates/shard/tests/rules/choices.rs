//! Open bugs whose cure would cost more than they do. `journal/rules/choices-past-the-bounds.md` weighs each.

use crate::reports::{report, revocation, revoking};
use crate::shard::*;
use quorate_protocol::*;

/// The thief votes before anyone knows of the theft, and `a` and `b` would have approved by themselves.
#[test]
#[should_panic(expected = "open bug K47")]
fn a_vote_from_before_its_keys_revocation_spoils_no_honest_decision() {
    let mut shard = Shard::new("abc", 2);
    let item = shard.open('a').unwrap();
    shard.approve(&item, "c");
    shard.rotate(revoking("c", config("ab", 2)));
    "ab".chars().for_each(|by| _ = shard.vote(&item, by, Choice::Approve));
    let clearance = shard.tally(&item).clearance;
    assert!(clearance == Some(Clearance::Clear), "open bug K47: it is {clearance:?}");
}

/// The power cut may have been a rollback that took this founding, and the revocation of its key.
#[test]
#[should_panic(expected = "open bug K23")]
fn a_founding_with_no_stamp_lapses_with_its_generation_at_level_7_too() {
    let mut shard = Shard::of_format(7, Limits::default(), config("a", 1));
    let epoch = Epoch::first(shard.charter.network(), "vault".parse().unwrap(), config("a", 1));
    let old = Request::Found(Link::found(epoch.unwrap(), [key('a')]).into());
    shard.lose_power();
    assert!(shard.run(old).is_err(), "open bug K23: the committee is founded again");
}

/// Payers and the gate hold this approval by themselves. Those of earlier releases go by the service.
#[test]
#[should_panic(expected = "open bug K33")]
fn the_service_holds_an_approval_by_a_key_that_was_reported_after_it_left() {
    let mut shard = Shard::new("abcd", 2);
    let item = shard.open('a').unwrap();
    shard.approve(&item, "ad");
    shard.rotate(config("abc", 2));
    assert!(!report(&mut shard, "a", 'd'), "one report does not freeze");
    let is_held =
        revocation(&mut shard).is_some() || shard.tally(&item).clearance != Some(Clearance::Clear);
    assert!(is_held, "open bug K33: the service calls it clear");
}

/// The witnesses have the hold that comes just before a removal's link, and the shard is lost with that link.
#[test]
#[should_panic(expected = "open bug K15")]
fn a_removal_that_never_took_effect_holds_nothing() {
    let live = Shard::new("abc", 2).live();
    let (subject, cause) = (key('c').public_key().into(), ledger::Cause::Removal);
    let hold = ledger::Hold { committee: live.committee(), epoch: live.number(), subject, cause };
    let mut holds = vec![hold];
    ledger::Hold::keep_standing(&mut holds, &live);
    assert!(holds.is_empty(), "open bug K15: the committee is held for a key that never left");
}
