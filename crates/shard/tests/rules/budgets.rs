//! What is taken without asking for room stays within a shard's memory.

use crate::enactments::{approved, enact};
use crate::reports::{DELAY_MS, frozen, locked, public, report, revoking};
use crate::shard::{LIFE_MS, Shard, config};
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_shard::state::Room;

const MEMORY: u64 = 512 << 10;
const TWENTY: &str = "abcdefghijklmnopqrst";

fn room() -> Room {
    Room { share_bytes: MEMORY, witnessed_bytes: MEMORY, ..Room::default() }
}

/// Founds as many as fit, and then takes each step in all of them. Returns what the shard then holds.
fn held_after(first: Config, steps: &[fn(&mut Shard)]) -> u64 {
    held_at(quorate_shard::state::FORMAT, first, steps)
}

fn held_at(format: u8, first: Config, steps: &[fn(&mut Shard)]) -> u64 {
    let (mut shard, mut names) =
        (Shard::of_format(format, Limits::default(), config("ab", 2)), Vec::new());
    shard.state.set_room(room());
    let refusal = (0..1000).find_map(|number| {
        shard.name = format!("vault-{number}").parse().unwrap();
        shard.run(shard.founding(first.clone())).map(|_| names.push(shard.name)).err()
    });
    assert!(matches!(refusal, Some(Refusal::LimitReached { .. })) && names.len() > 5);
    for step in steps {
        for name in &names {
            shard.name = *name;
            step(&mut shard);
        }
        shard.restart();
        shard.state.set_room(room());
    }
    shard.state.bytes()
}

fn begin_two_waits(shard: &mut Shard) {
    for threshold in [1, 3] {
        let (whole, _) = approved(shard, "abc", config("abc", threshold));
        assert_eq!(enact(shard, &whole), Ok(Outcome::Open));
    }
}

fn make_first_reports(shard: &mut Shard, members: &str) {
    for by in members.chars() {
        report(shard, &by.to_string(), by);
        report(shard, &by.to_string(), 'z');
    }
}

#[test]
fn those_that_wait_stay_within_the_memory() {
    let held = held_after(locked(config("abc", 2)), &[begin_two_waits]);
    assert!(held < MEMORY, "waiting proposals bring the shard to {held} bytes");
}

#[test]
fn every_members_first_reports_are_taken_and_stay_within_the_memory() {
    let held = held_after(frozen(config(TWENTY, 11)), &[|shard| make_first_reports(shard, TWENTY)]);
    assert!(held < MEMORY, "reports bring the shard to {held} bytes");
}

#[test]
fn nobody_gets_round_that_by_founding_small_committees_and_each_can_still_replace_a_stolen_key() {
    let grow = |shard: &mut Shard| {
        let (growth, _) = approved(shard, &TWENTY[..10], frozen(config(&TWENTY[..10], 2)));
        match enact(shard, &growth) {
            Ok(_) => make_first_reports(shard, &TWENTY[..10]),
            Err(_) => shard.rotate(frozen(revoking("b", config("ac", 2)))),
        }
    };
    let held = held_after(frozen(config("ab", 2)), &[grow]);
    assert!(held < MEMORY, "reports bring the shard to {held} bytes");
}

#[test]
fn so_do_waits_in_committees_that_have_revoked_many_keys() {
    let mark = |shard: &mut Shard| {
        let marked = revoking(&String::from_iter('!'..='Z'), locked(config("abc", 2)));
        let (whole, _) = approved(shard, "abc", marked);
        _ = enact(shard, &whole);
        shard.serve(2 * DELAY_MS);
    };
    assert!(held_after(locked(config("abc", 2)), &[mark]) < MEMORY);
    let held = held_after(locked(config("abc", 2)), &[mark, begin_two_waits]);
    assert!(held < MEMORY, "waiting proposals bring the shard to {held} bytes");
}

/// The marks come before the lock, so that they need no wait and fill all the room that marks have.
#[test]
fn so_do_waits_in_committees_that_have_revoked_all_that_they_may() {
    let mark = |shard: &mut Shard| {
        for marks in Vec::from_iter('!'..='Z').chunks(8) {
            let marked = revoking(&String::from_iter(marks), guarded(config("abc", 2)));
            let (whole, _) = approved(shard, "abc", marked);
            _ = enact(shard, &whole);
        }
    };
    let recover = |shard: &mut Shard| {
        for threshold in [1, 3] {
            let (whole, _) = approved(shard, "gxyz", revoking("abc", config("xyz", threshold)));
            let has_no_room_for_marks = |it: Refusal| it.to_string().contains("committee_bytes");
            if enact(shard, &whole).map_err(has_no_room_for_marks) == Err(true) {
                let (whole, _) = approved(shard, "gxyz", config("xyz", threshold));
                enact(shard, &whole).unwrap();
            }
        }
        assert_eq!(
            shard.state.alarms().filter(|it| *it == (AlarmCause::Waiting, shard.name)).count(),
            2
        );
    };
    let marked = held_after(guarded(config("abc", 2)), &[mark]);
    let held = held_after(guarded(config("abc", 2)), &[mark, recover]);
    assert!(marked > MEMORY / 3 && held - marked < MEMORY / 3, "from {marked} to {held} bytes");
}

fn guarded(config: Config) -> Config {
    let guardians = vec![Guardian { name: "g".parse().unwrap(), key: public('g') }];
    let recovery = Some(RecoveryQuorum { guardians, threshold: 1, delay_ms: DELAY_MS });
    let safeguards = Safeguards { rotation_delay_ms: 0, veto_threshold: 2, recovery };
    Config { safeguards: Some(safeguards), ..config }
}

fn pass_the_seat_on(
    shard: &mut Shard,
    rotate: fn(&mut Shard, &str, Config) -> Result<Outcome, Refusal>,
) {
    for [by, next] in Vec::from_iter(TWENTY.chars().map(String::from)).array_windows() {
        match rotate(shard, &format!("{by}{next}"), frozen(revoking(by, config(next, 1)))) {
            Ok(Outcome::Executed) => make_first_reports(shard, next),
            Err(Refusal::LimitReached { name, .. }) if name == "report_bytes" => break,
            other => panic!("{other:?}"),
        }
    }
    shard.restart();
    shard.state.set_room(room());
}

#[test]
fn so_do_the_first_reports_of_members_who_have_left() {
    let by_enactments = |shard: &mut Shard| {
        pass_the_seat_on(shard, |shard, by, next| {
            let (whole, _) = approved(shard, by, next);
            enact(shard, &whole)
        })
    };
    let held = held_after(frozen(config("a", 1)), &[by_enactments]);
    assert!(held < MEMORY, "reports bring the shard to {held} bytes");
}

#[test]
fn so_do_those_of_members_who_were_voted_out() {
    let by_votes = |shard: &mut Shard| {
        pass_the_seat_on(shard, |shard, by, next| {
            let item = shard.propose(by.chars().next().unwrap(), next)?;
            Ok(shard.approve(&item, by))
        })
    };
    let held = held_after(frozen(config("a", 1)), &[by_votes]);
    assert!(held < MEMORY, "reports bring the shard to {held} bytes");
}

#[test]
fn a_committee_with_no_room_for_its_leavers_reports_can_remove_a_key_or_pardon_and_seat_one() {
    let mut shard = Shard::with(Limits::default(), frozen(config("abmn", 2)));
    shard.state.set_room(Room { share_bytes: 16 << 10, ..Room::default() });
    "bmn".chars().for_each(|by| _ = report(&mut shard, &by.to_string(), 'z'));
    shard.rotate(frozen(revoking("m", config("abcn", 2))));
    let (replacement, _) = approved(&mut shard, "abcd", frozen(revoking("n", config("abcd", 2))));
    assert!(enact(&mut shard, &replacement).unwrap_err().to_string().contains("pardon"));
    let (removal, _) = approved(&mut shard, "abc", frozen(revoking("n", config("abc", 2))));
    assert_eq!(enact(&mut shard, &removal), Ok(Outcome::Executed));
    let (thaw, _) = approved(&mut shard, "abcd", revoking("z", config("abcd", 2)));
    assert_eq!(enact(&mut shard, &thaw), Ok(Outcome::Executed));
}

#[test]
fn so_do_the_first_reports_of_members_who_came_with_a_revocation() {
    let grow = |shard: &mut Shard| {
        let (whole, _) =
            approved(shard, "abcdefghij", frozen(revoking("b", config("acdefghij", 2))));
        if enact(shard, &whole).is_ok() {
            make_first_reports(shard, "acdefghij");
        }
    };
    let held = held_after(frozen(config("ab", 2)), &[grow]);
    assert!(held < MEMORY, "reports bring the shard to {held} bytes");
}

#[test]
fn so_do_the_reports_that_waiting_enactments_imply() {
    let revoke_strangers = |shard: &mut Shard| {
        for strangers in ["ABCDEFGH", "IJKLMNOP"] {
            let (whole, _) = approved(shard, "abc", revoking(strangers, config("abc", 2)));
            _ = enact(shard, &whole);
        }
    };
    let held = held_after(locked(config("abc", 2)), &[revoke_strangers]);
    assert!(held < MEMORY, "reports bring the shard to {held} bytes");
}

#[test]
fn so_do_those_that_all_members_imply_of_each_other_and_none_is_refused() {
    let revoke_and_veto = |shard: &mut Shard| {
        for first in (0..20).step_by(4) {
            let order = [&TWENTY[first..], &TWENTY[..first]].concat();
            let (whole, item) =
                approved(shard, &order, revoking(&order[4..], config(&order[..4], 2)));
            assert_eq!(enact(shard, &whole), Ok(Outcome::Open));
            "ab".chars().for_each(|by| _ = shard.vote(&item, by, Choice::Veto).unwrap());
            shard.wait(LIFE_MS);
            shard.restart();
            shard.state.set_room(room());
        }
    };
    let held = held_after(locked(config(TWENTY, 11)), &[revoke_and_veto]);
    assert!(held < MEMORY / 2, "reports bring the shard to {held} bytes");
}

/// Every seat proposes a removal, and approves as many others as it may.
fn fill_places(shard: &mut Shard) {
    let next = Config { frozen: shard.live().config().frozen, ..config(&TWENTY[1..], 19) };
    let items = Vec::from_iter(TWENTY.chars().map(|by| shard.propose(by, next.clone()).unwrap()));
    for (seat, by) in TWENTY.chars().enumerate() {
        let others = items.iter().cycle().skip(seat).take(18);
        others.for_each(|item| _ = shard.vote(item, by, Choice::Approve));
    }
}

#[test]
fn so_does_a_removal_by_every_member() {
    let held = held_after(config(TWENTY, 11), &[fill_places]);
    assert!(held < MEMORY, "removals bring the shard to {held} bytes");
}

#[test]
#[should_panic(expected = "open bug H14: ")]
fn so_do_first_reports_and_proposals_together() {
    let report = |shard: &mut Shard| make_first_reports(shard, TWENTY);
    // Level 8 refuses these removals, since the committee is frozen. Its pools overlap all the same.
    let held = held_at(7, frozen(config(TWENTY, 11)), &[report, fill_places]);
    assert!(held < 2 * MEMORY);
    assert!(held < MEMORY, "open bug H14: they bring the shard to {held} bytes");
}
