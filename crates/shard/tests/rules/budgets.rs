//! What is taken without asking for room stays within a shard's memory.

use crate::enactments::{approved, enact};
use crate::reports::{DELAY_MS, frozen, locked, report, revoking};
use crate::shard::{Shard, config};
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
    let (mut shard, mut names) = (Shard::new("ab", 2), Vec::new());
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
#[should_panic(expected = "open bug H14: ")]
fn so_do_waits_in_committees_that_have_revoked_many_keys() {
    let mark = |shard: &mut Shard| {
        let marked = revoking(&String::from_iter('!'..='Z'), locked(config("abc", 2)));
        let (whole, _) = approved(shard, "abc", marked);
        _ = enact(shard, &whole);
        shard.serve(2 * DELAY_MS);
    };
    assert!(held_after(locked(config("abc", 2)), &[mark]) < MEMORY);
    let held = held_after(locked(config("abc", 2)), &[mark, begin_two_waits]);
    assert!(held < MEMORY, "open bug H14: waiting proposals bring the shard to {held} bytes");
}

#[test]
fn so_do_the_first_reports_of_members_who_have_left() {
    let pass_the_seat_on = |shard: &mut Shard| {
        for [by, next] in Vec::from_iter(TWENTY.chars().map(String::from)).array_windows() {
            let (whole, _) = approved(shard, &format!("{by}{next}"), frozen(config(next, 1)));
            match enact(shard, &whole) {
                Ok(_) => make_first_reports(shard, next),
                Err(Refusal::LimitReached { name, .. }) if name == "report_bytes" => break,
                Err(other) => panic!("{other}"),
            }
        }
        shard.restart();
        shard.state.set_room(room());
    };
    let held = held_after(frozen(config("a", 1)), &[pass_the_seat_on]);
    assert!(held < MEMORY, "reports bring the shard to {held} bytes");
}

#[test]
fn a_committee_with_no_room_for_its_leavers_reports_can_remove_a_key_or_pardon_and_seat_one() {
    let mut shard = Shard::with(Limits::default(), frozen(config("abmn", 2)));
    shard.state.set_room(Room { share_bytes: 16 << 10, ..Room::default() });
    "bmn".chars().for_each(|by| _ = report(&mut shard, &by.to_string(), 'z'));
    shard.rotate(frozen(config("abcn", 2)));
    let (replacement, _) = approved(&mut shard, "abcd", frozen(config("abcd", 2)));
    assert!(enact(&mut shard, &replacement).unwrap_err().to_string().contains("pardon"));
    let (removal, _) = approved(&mut shard, "abc", frozen(config("abc", 2)));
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
#[should_panic(expected = "open bug E41: ")]
fn so_do_the_reports_that_waiting_enactments_imply() {
    let revoke_strangers = |shard: &mut Shard| {
        for strangers in ["ABCDEFGH", "IJKLMNOP"] {
            let (whole, _) = approved(shard, "abc", revoking(strangers, config("abc", 2)));
            _ = enact(shard, &whole);
        }
    };
    let held = held_after(locked(config("abc", 2)), &[revoke_strangers]);
    assert!(held < MEMORY, "open bug E41: reports bring the shard to {held} bytes");
}
