//! Only its revocation or its pardon ends the hold for a key that a quorum has accused.

use crate::enactments::{approved, enact};
use crate::reports::*;
use crate::shard::{Shard, config};
use quorate_protocol::reply::Outcome;
use quorate_protocol::reply::Revocation::Unfinished;
use quorate_protocol::*;

fn pardon_all_that_is_listed(shard: &mut Shard, by: &str) {
    let (keys, same) = (standing(shard).keys, shard.live().config().clone());
    let item = pardon(shard, keys.iter().map(|it| it.key).collect(), same).unwrap();
    shard.approve(&item, by);
    shard.serve(2 * DELAY_MS);
    assert_eq!(shard.outcome(&item), Outcome::Executed);
}

/// The guardian `g` can recover it alone, and its members rotate at once.
fn guarded(config: Config) -> Config {
    let guardians = vec![Guardian { name: "g".parse().unwrap(), key: public('g') }];
    let recovery = Some(RecoveryQuorum { guardians, threshold: 1, delay_ms: DELAY_MS });
    let safeguards = Some(Safeguards { rotation_delay_ms: 0, veto_threshold: 2, recovery });
    Config { safeguards, ..config }
}

fn with_a_recovery_to(next: Config) -> Shard {
    let mut shard = Shard::with(Limits::default(), guarded(config("abc", 2)));
    let recovery = shard.propose('g', guarded(next)).unwrap();
    shard.approve(&recovery, "g");
    assert_eq!(revocation(&mut shard), Some(Unfinished));
    shard
}

#[test]
fn a_hold_outlasts_a_power_cut_or_a_veto_though_its_signers_had_no_place_for_a_report() {
    for is_vetoed in [false, true] {
        let mut shard = Shard::with(Limits::default(), locked(config("abc", 2)));
        let earlier = shard.propose('a', revoking("ABCDEFGHIJKLMNOP", locked(config("abc", 2))));
        shard.vote(&earlier.unwrap(), 'a', Choice::Withdraw).unwrap();
        shard.propose('b', revoking("ABCDEFGHIJKLMNOP", locked(config("abc", 2)))).unwrap();
        assert_eq!(revocation(&mut shard), None);
        let (whole, item) = approved(&mut shard, "ab", revoking("k", locked(config("abc", 2))));
        enact(&mut shard, &whole).unwrap();
        match is_vetoed {
            true => "bc".chars().for_each(|by| _ = shard.vote(&item, by, Choice::Veto).unwrap()),
            false => shard.lose_power(),
        }
        assert_ne!(shard.outcome(&item), Outcome::Open);
        assert_eq!(revocation(&mut shard), Some(Unfinished));
        if is_vetoed {
            pardon_all_that_is_listed(&mut shard, "ab");
            assert_eq!(revocation(&mut shard), None);
        }
    }
}

#[test]
fn a_hold_outlasts_the_revocation_of_those_who_approved() {
    for pardoned in ["", "z"] {
        let mut shard = with_a_recovery_to(revoking("k", config("abc", 2)));
        let rival =
            pardon(&mut shard, suspects(pardoned), revoking("g", config("abc", 2))).unwrap();
        assert_eq!(shard.approve(&rival, "ab"), Outcome::Executed);
        shard.restart();
        assert_eq!(revocation(&mut shard), Some(Unfinished));
        assert!(standing(&mut shard).keys.iter().map(|it| it.key).eq(suspects("k")));
        pardon_all_that_is_listed(&mut shard, "ab");
        assert_eq!(revocation(&mut shard), None);
    }
}

#[test]
fn a_quorum_for_a_revocation_bars_a_waiting_pardon_though_its_reports_had_stood() {
    let first = locked(config("abcde", 3));
    let mut shard = Shard::with(Limits::default(), frozen(first.clone()));
    report(&mut shard, "abc", 'e');
    let waiting = pardon(&mut shard, suspects("e"), first).unwrap();
    shard.approve(&waiting, "ade");
    let (whole, _) = approved(&mut shard, "abc", frozen(revoking("e", locked(config("abcd", 3)))));
    enact(&mut shard, &whole).unwrap();
    assert_eq!(shard.outcome(&waiting), Outcome::Barred);
}

#[test]
fn but_not_a_pardon_that_revokes_its_accuser() {
    let mut first = guarded(config("abc", 2));
    first.safeguards.as_mut().unwrap().rotation_delay_ms = DELAY_MS;
    let mut shard = Shard::with(Limits::default(), first);
    let accuse = |shard: &mut Shard| {
        let recovery = shard.propose('g', guarded(revoking("c", config("ab", 2)))).unwrap();
        shard.approve(&recovery, "g");
        "ab".chars().for_each(|by| _ = shard.vote(&recovery, by, Choice::Veto).unwrap());
        assert_eq!(revocation(shard), Some(Unfinished));
    };
    accuse(&mut shard);
    let answer = pardon(&mut shard, suspects("c"), revoking("g", config("abc", 2))).unwrap();
    assert_eq!(shard.approve(&answer, "ab"), Outcome::Open);
    accuse(&mut shard);
    shard.serve(2 * DELAY_MS);
    assert_eq!((shard.outcome(&answer), revocation(&mut shard)), (Outcome::Executed, None));
}

#[test]
fn unless_the_others_who_approved_are_a_quorum() {
    for (approvers, expected) in
        [("gt", Outcome::Open), ("gth", Outcome::Barred), ("ght", Outcome::Barred)]
    {
        for is_enacted in [false, true] {
            let (mut shard, answer) = (guarded_by_three(), revoking("t", config("abc", 2)));
            report(&mut shard, "ght", 'k');
            let waiting = pardon(&mut shard, suspects("k"), answer).unwrap();
            assert_eq!(shard.approve(&waiting, "ab"), Outcome::Open);
            let (by, next) = ([approvers, "ab"].concat(), frozen(revoking("k", config("abc", 2))));
            if is_enacted {
                let (whole, _) = approved(&mut shard, &by, next);
                enact(&mut shard, &whole).unwrap();
            } else {
                let recovery = shard.propose('g', next).unwrap();
                shard.approve(&recovery, &by);
            }
            assert_eq!(shard.outcome(&waiting), expected, "{approvers} {is_enacted}");
        }
    }
}

#[test]
fn a_further_approval_bars_no_pardon_that_came_after_the_quorum() {
    let mut shard = guarded_by_three();
    report(&mut shard, "ght", 'k');
    let recovery = shard.propose('g', revoking("k", config("abc", 2))).unwrap();
    shard.approve(&recovery, "gh");
    let answer = pardon(&mut shard, suspects("k"), config("abc", 2)).unwrap();
    shard.approve(&recovery, "t");
    assert_eq!(shard.outcome(&answer), Outcome::Open);
}

/// Two of `g`, `h` and `t` can recover it, and its members have a time lock. Two of those have reported `k`.
fn guarded_by_three() -> Shard {
    let guardian =
        |who: char| Guardian { name: who.to_string().parse().unwrap(), key: public(who) };
    let guardians = "ght".chars().map(guardian).collect();
    let recovery = Some(RecoveryQuorum { guardians, threshold: 2, delay_ms: DELAY_MS });
    let safeguards = Some(Safeguards { rotation_delay_ms: DELAY_MS, veto_threshold: 2, recovery });
    let mut shard =
        Shard::with(Limits::default(), Config { safeguards, ..frozen(config("abc", 2)) });
    report(&mut shard, "ab", 'k');
    shard
}

/// Past the bounds. In one execution a thief has `a` and `b`, and the guardian is honest. In the other a thief
/// has the guardian's key, and `a` and `b` are honest. The recovery and the pardon are the same, and the second must end the hold.
#[test]
fn a_quorums_pardon_ends_a_hold_whether_a_thief_or_the_members_have_signed_it() {
    let play = |payload: &'static str| {
        let mut shard = with_a_recovery_to(revoking("ab", config("cde", 2)));
        let open = Open { payload: Payload(payload.into()), ..shard.opening('a').body };
        let decision = shard.submit_open(&open.sign(crate::shard::key('a'))).unwrap();
        shard.approve(&decision, "ab");
        assert_eq!(shard.tally(&decision).clearance, Some(Clearance::Frozen));
        pardon_all_that_is_listed(&mut shard, "ab");
        (shard.tally(&decision).clearance, shard.live().pardoned().cloned())
    };
    let (by_the_thief, by_the_members) = (play("loot"), play("rent"));
    assert_eq!(
        by_the_members.0,
        Some(Clearance::Clear),
        "a guardian's thief stops payments for good"
    );
    assert_eq!(by_the_thief, by_the_members);
}

#[test]
fn from_level_8_no_member_loses_a_power_in_a_freeze_unless_that_key_is_revoked() {
    let changed = |edit: fn(&mut Member)| {
        let mut next = config("abc", 2);
        edit(&mut next.members[2]);
        Config::new(next.members, 2)
    };
    let demotions =
        [config("ab", 2), changed(|it| it.weight = 0), changed(|it| it.may_open = false)];
    for (was_frozen, is_frozen) in [(false, true), (true, true), (true, false), (false, false)] {
        for format in [7, 8] {
            let first = Config { frozen: was_frozen, ..config("abc", 2) };
            let mut shard = Shard::of_format(format, Limits::default(), first);
            for next in demotions.clone() {
                let refusal = shard.propose('a', Config { frozen: is_frozen, ..next }).err();
                let is_refused =
                    refusal.is_some_and(|it| it.to_string().contains("c would lose a seat"));
                assert_eq!(is_refused, format == 8 && (was_frozen || is_frozen));
            }
            shard.rotate(Config { frozen: is_frozen, ..revoking("c", config("ab", 2)) });
        }
    }
}
