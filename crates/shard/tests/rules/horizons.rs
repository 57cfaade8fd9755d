//! What the retention has dropped may have been dated by clocks that ran ahead.

use crate::shard::*;
use quorate_protocol::reply::GapCause;
use quorate_protocol::*;
use quorate_shard::state::{Clocks, Command, Draft, Room};

const DAY_MS: Millis = 86_400_000;

fn age(shard: &mut Shard, lived_ms: Millis, retention_ms: Millis) {
    shard.wait(lived_ms);
    shard.command(Command::Age { lived_ms, retention_ms });
}

/// A decision is made while the clocks are `ahead_ms` fast. They are corrected, and it is dropped.
/// Also returns when it really opened.
fn after_fast_clocks(ahead_ms: Millis) -> (Shard, Millis) {
    let mut shard = Shard::new("ab", 2);
    let opened_ms = shard.now;
    shard.now += ahead_ms;
    let item = shard.open('a').unwrap();
    shard.approve(&item, "ab");
    shard.restart();
    shard.now -= ahead_ms;
    shard.command(Command::SetTimeBack);
    (0..4).for_each(|_| age(&mut shard, LIFE_MS, LIFE_MS));
    assert!(shard.state.forgotten_before() > 0);
    (shard, opened_ms)
}

fn dropped_until_ms(shard: &mut Shard) -> Millis {
    let history = Request::History { committee: shard.name, after: None, limit: 10 };
    let Ok(Reply::Items(page)) = shard.run(history) else { panic!("no page") };
    page.gaps.iter().find(|it| it.cause == GapCause::Retention).unwrap().until_ms
}

#[test]
fn a_history_owns_up_to_what_was_dropped_under_a_false_date() {
    let (mut shard, opened_ms) = after_fast_clocks(400 * DAY_MS);
    assert!(dropped_until_ms(&mut shard) >= opened_ms + 400 * DAY_MS);
}

#[test]
#[should_panic(expected = "open bug C10")]
fn a_history_does_not_say_that_the_present_is_past_the_retention() {
    let (mut shard, opened_ms) = after_fast_clocks(400 * DAY_MS);
    shard.restart();
    age(&mut shard, LIFE_MS, 90 * DAY_MS);
    let settled_ms = shard.now;
    for _ in 0..3 {
        let until_ms = dropped_until_ms(&mut shard);
        assert!((opened_ms..=settled_ms).contains(&until_ms), "open bug C10: until {until_ms}");
        age(&mut shard, DAY_MS, 90 * DAY_MS);
    }
}

#[test]
fn a_reference_is_not_denied_after_a_loss_that_fast_clocks_have_put_past_the_retention() {
    for ahead_ms in [0, DAY_MS, 400 * DAY_MS] {
        let (mut shard, _) = after_fast_clocks(ahead_ms);
        let read =
            Request::Referenced { committee: shard.name, reference: "w-17".parse().unwrap() };
        assert_eq!(shard.run(read.clone()), Err(Refusal::NoSuchItem));
        let restored = Command::Restored { taken_ms: shard.now, until_ms: shard.now + 1000 };
        shard.log(Draft::new(Clocks::default(), vec![restored]));
        shard.now += 1000;
        shard.lose_power();
        for _ in 0..2 {
            assert_eq!(shard.run(read.clone()), Err(Refusal::Interrupted), "{ahead_ms}");
            age(&mut shard, 2 * DAY_MS, 90 * DAY_MS);
        }
    }
}

fn restore_now(shard: &mut Shard, taken_ms: Millis) {
    let restored = Command::Restored { taken_ms, until_ms: shard.now + 1000 };
    shard.log(Draft::new(Clocks::default(), vec![restored]));
    shard.now += 1000;
    shard.lose_power();
}

#[test]
fn a_reference_is_not_denied_after_fast_clocks_were_corrected_in_two_steps() {
    let mut shard = Shard::new("ab", 2);
    shard.now += 400 * DAY_MS;
    let item = shard.open('a').unwrap();
    shard.approve(&item, "ab");
    shard.restart();
    for back_ms in [399 * DAY_MS, DAY_MS] {
        shard.now -= back_ms;
        shard.command(Command::SetTimeBack);
    }
    (0..4).for_each(|_| age(&mut shard, LIFE_MS, LIFE_MS));
    let now = shard.now;
    restore_now(&mut shard, now);
    let read = Request::Referenced { committee: shard.name, reference: "w-17".parse().unwrap() };
    assert_eq!(shard.run(read), Err(Refusal::Interrupted), "a loss is overlooked");
}

fn end_of_loss_once_corrected(shard: &mut Shard) -> Millis {
    shard.command(Command::SetTimeBack);
    shard.command(Command::CloseProving);
    shard.state.set_room(Room { closed_by_ms: Some(shard.now), ..Room::default() });
    shard.wait(DAY_MS);
    let history = Request::History { committee: shard.name, after: None, limit: 10 };
    let Ok(Reply::Items(page)) = shard.run(history) else { panic!("no page") };
    let losses = page.gaps.iter().filter(|it| it.cause == GapCause::Loss);
    let until_ms = losses.map(|it| it.until_ms).max().unwrap();
    assert!(until_ms < reply::Gap::END_UNKNOWN_MS);
    until_ms
}

#[test]
fn no_loss_reaches_into_the_future_after_a_backup_under_fast_clocks() {
    let mut shard = Shard::new("ab", 2);
    shard.now += 400 * DAY_MS;
    shard.open('a').unwrap();
    let taken_ms = shard.now;
    shard.now -= 400 * DAY_MS;
    restore_now(&mut shard, taken_ms);
    shard.command(Command::Hold { closed_by_ms: None });
    let until_ms = end_of_loss_once_corrected(&mut shard);
    assert!(until_ms <= shard.now, "the loss ends at a false date");
}

#[test]
#[should_panic(expected = "open bug C13: ")]
fn no_loss_reaches_into_the_future_after_a_restore_under_fast_clocks() {
    let mut shard = Shard::new("ab", 2);
    let taken_ms = shard.now;
    shard.now += 400 * DAY_MS;
    restore_now(&mut shard, taken_ms);
    shard.command(Command::Hold { closed_by_ms: None });
    shard.now -= 400 * DAY_MS;
    let until_ms = end_of_loss_once_corrected(&mut shard);
    assert!(until_ms <= shard.now, "open bug C13: the loss ends at a false date");
}
