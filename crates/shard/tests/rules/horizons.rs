//! What is lost or past the retention may have been dated by wrong clocks, and so may all the rest.

use crate::shard::*;
use quorate_protocol::dating::Dating;
use quorate_protocol::reply::{GapCause, Items, Outcome};
use quorate_protocol::*;
use quorate_shard::state::{Clocks, Command, Draft, FORMAT};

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

fn history(shard: &mut Shard) -> Box<Items> {
    let history = Request::History { committee: shard.name, after: None, limit: 10 };
    let Ok(Reply::Items(page)) = shard.run(history) else { panic!("no page") };
    page
}

fn end_of(shard: &mut Shard, cause: GapCause) -> Millis {
    history(shard).gaps.iter().find(|it| it.cause == cause).unwrap().until_ms
}

#[test]
fn a_history_owns_up_to_what_was_dropped_under_a_false_date() {
    let (mut shard, opened_ms) = after_fast_clocks(400 * DAY_MS);
    assert!(end_of(&mut shard, GapCause::Retention) >= opened_ms);
}

#[test]
fn a_history_does_not_say_that_the_present_is_past_the_retention() {
    let (mut shard, opened_ms) = after_fast_clocks(400 * DAY_MS);
    shard.restart();
    age(&mut shard, LIFE_MS, 90 * DAY_MS);
    let settled_ms = shard.now;
    for _ in 0..3 {
        let until_ms = end_of(&mut shard, GapCause::Retention);
        assert!((opened_ms..=settled_ms).contains(&until_ms), "until {until_ms}");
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
    shard.wait(LIFE_MS);
    shard.command(Command::CloseProving);
    let closed_ms = shard.now;
    shard.wait(DAY_MS);
    let until_ms = end_of(shard, GapCause::Loss);
    assert!(until_ms >= closed_ms, "the old fleet may have run until then");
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
fn no_loss_reaches_into_the_future_after_a_restore_under_fast_clocks() {
    let mut shard = Shard::new("ab", 2);
    let taken_ms = shard.now;
    shard.now += 400 * DAY_MS;
    restore_now(&mut shard, taken_ms);
    shard.command(Command::Hold { closed_by_ms: None });
    shard.now -= 400 * DAY_MS;
    let until_ms = end_of_loss_once_corrected(&mut shard);
    assert!(until_ms <= shard.now, "the loss ends at a false date");
}

#[test]
fn a_loss_that_slow_clocks_dated_lasts_until_it_truly_ended() {
    let mut shard = Shard::new("ab", 2);
    let taken_ms = shard.now;
    restore_now(&mut shard, taken_ms);
    shard.now += DAY_MS;
    let ended_ms = shard.now;
    shard.wait(LIFE_MS);
    assert_eq!(end_of(&mut shard, GapCause::Loss), ended_ms + Dating::SLACK_MS);
}

#[test]
fn a_loss_of_an_earlier_format_ends_at_the_upgrade_and_what_it_dropped_keeps_its_date() {
    let mut shard = Shard::of_format(5, Limits::default(), config("ab", 2));
    let (opened_ms, item) = (shard.now, shard.open('a').unwrap());
    shard.approve(&item, "ab");
    shard.restart();
    (0..4).for_each(|_| age(&mut shard, LIFE_MS, LIFE_MS));
    let taken_ms = shard.now;
    restore_now(&mut shard, taken_ms);
    shard.wait(DAY_MS);
    let upgraded_ms = shard.now;
    shard.format = FORMAT;
    shard.lose_power();
    shard.wait(DAY_MS);
    assert_eq!(end_of(&mut shard, GapCause::Loss), upgraded_ms + Dating::SLACK_MS);
    assert!((opened_ms..taken_ms).contains(&end_of(&mut shard, GapCause::Retention)));
    let dating = history(&mut shard).dating.unwrap();
    assert_eq!(
        [upgraded_ms, upgraded_ms + LIFE_MS].map(|at| dating.trusts_dates_at(at)),
        [true, false]
    );
}

/// Each outage adds a row to the table of dates, which is full at 128.
#[test]
fn at_level_8_a_table_of_dates_that_may_have_merged_at_level_6_cuts_off_nothing_before_then() {
    for (first_format, outages, is_doubted) in [(6, 140, true), (6, 100, false), (7, 140, false)] {
        let mut shard = Shard::of_format(first_format, Limits::default(), config("ab", 2));
        let early_ms = shard.now + LIFE_MS;
        for _ in 0..outages {
            shard.wait(LIFE_MS);
            shard.now += LIFE_MS;
            shard.settle_time();
        }
        let upgraded_ms = shard.now;
        shard.format = 8;
        shard.wait(DAY_MS);
        shard.restart();
        let (dating, now_ms) = (history(&mut shard).dating.unwrap(), shard.now);
        assert_eq!(dating.latest_date_ms(early_ms, now_ms) >= upgraded_ms, is_doubted);
        assert_eq!(dating.latest_date_ms(now_ms - LIFE_MS, now_ms), now_ms - LIFE_MS);
    }
}

/// M91. The spell is the smallest step in a full table, so it is merged away.
#[test]
fn an_export_misses_no_spell_of_level_6_whose_dates_lie_beyond_the_upgrade() {
    let mut shard = Shard::of_format(6, Limits::default(), config("ab", 2));
    for _ in 0..140 {
        shard.wait(1000);
        shard.now += 2 * DAY_MS;
        shard.settle_time();
    }
    let true_ms = shard.now;
    shard.now += DAY_MS;
    shard.wait(1000);
    let dated_ms = shard.state.time_ms();
    shard.now -= DAY_MS;
    shard.command(Command::SetTimeBack);
    shard.wait(LIFE_MS);
    shard.format = 8;
    shard.wait(LIFE_MS);
    shard.restart();
    let dating = history(&mut shard).dating.unwrap();
    assert!(shard.now < dated_ms);
    for until_ms in [true_ms + 2000, shard.now] {
        assert!(dating.latest_date_ms(until_ms, shard.now) >= dated_ms);
    }
}

/// M91. The step to the false time is the smallest in the table, so a short outage merges it away.
#[test]
fn nor_does_it_miss_one_that_still_lasts() {
    let mut shard = Shard::new("ab", 2);
    for _ in 0..140 {
        shard.wait(LIFE_MS);
        shard.now += 600_000;
        shard.settle_time();
    }
    shard.wait(DAY_MS);
    let dating = history(&mut shard).dating.unwrap();
    assert_eq!(dating.latest_date_ms(shard.now - LIFE_MS, shard.now), shard.now - LIFE_MS);

    let (true_ms, ahead_ms) = (shard.now, 60_000);
    shard.now += ahead_ms;
    shard.wait(1000);
    let dated_ms = shard.state.time_ms();
    shard.wait(7 * DAY_MS);
    shard.now += 10_000;
    shard.wait(1000);
    let dating = history(&mut shard).dating.unwrap();
    assert!(dating.latest_date_ms(true_ms + 2000, shard.now - ahead_ms) >= dated_ms);
}

#[test]
fn no_date_is_before_the_earliest_of_its_true_time_however_often_the_clocks_are_set() {
    use rand::{Rng, SeedableRng};
    let (mut shard, mut rng) = (Shard::new("ab", 2), rand::rngs::SmallRng::seed_from_u64(1));
    let (mut true_ms, mut dated) = (shard.now, Vec::new());
    for _ in 0..1000 {
        let most_ms = [500, 5000, 500_000, true_ms as i64 - 1][rng.random_range(0..301usize) / 100];
        shard.now = true_ms.saturating_add_signed(rng.random_range(-most_ms..most_ms));
        shard.command(Command::SetTimeBack);
        for _ in 0..3 {
            let span_ms = rng.random_range(0..20_000);
            shard.wait(span_ms);
            true_ms += span_ms;
            dated.push((true_ms, shard.state.time_ms()));
        }
    }
    shard.now = true_ms;
    shard.restart();
    let dating = history(&mut shard).dating.unwrap();
    // A merged row may follow one of no length, which has its peak.
    let rows = Vec::from_iter(dating.offsets.chunk_by(|a, b| a.uptime_ms == b.uptime_ms));
    assert_eq!((rows.len(), rows.iter().map(|it| it.len()).max()), (128, Some(2)));
    // This uptime is exact, so it needs no slack.
    for (at_ms, date_ms) in dated {
        assert!(dating.earliest_date_ms(at_ms + Dating::SLACK_MS) <= date_ms);
    }
}

#[test]
fn a_reader_is_not_told_of_what_was_dropped_before_its_place_under_a_false_date() {
    let (mut shard, _) = after_fast_clocks(400 * DAY_MS);
    let (topic, bookmark) = (Topic::Committee(shard.name), shard.state.bookmark().into());
    let located = shard.run(Request::Locate { topic, bookmark });
    assert!(matches!(&located, Ok(Reply::Located(it)) if it.gap.is_none()), "{located:?}");
}

/// A retention of 2 s drops a decision that was in time for another hour, and is then raised. Returns the answer to
/// a vote on a later open, which never ran and has been too late for a second.
fn late_vote_after_a_raise(format: u8, retention_ms: Millis) -> Result<Outcome, Refusal> {
    let mut shard = Shard::of_format(format, Limits::default(), config("ab", 2));
    let mut early = shard.opening('a').body;
    early.terms.submit_by_ms = shard.now + 3_600_000;
    early.terms.deadline_ms = early.terms.submit_by_ms;
    let item = shard.submit_open(&early.sign(key('a'))).unwrap();
    shard.approve(&item, "ab");
    shard.restart();
    (0..4).for_each(|_| age(&mut shard, 2000, 2000));
    assert!(shard.state.forgotten_before() > 0);

    (0..2).for_each(|_| age(&mut shard, 2000, retention_ms));
    shard.restart();
    let mut late = shard.opening('a').body;
    late.terms.submit_by_ms = shard.now;
    shard.wait(1000);
    shard.command(Command::Tick);
    shard.vote(&Item { id: late.id(), ..item }, 'a', Choice::Approve)
}

/// Y320.
#[test]
fn a_fresh_request_is_not_past_the_retention_once_a_short_one_is_raised() {
    let unraised = late_vote_after_a_raise(FORMAT, 2000);
    assert_ne!(unraised, Err(Refusal::PastRetention));
    for retention_ms in [DAY_MS, Millis::MAX] {
        assert_eq!(late_vote_after_a_raise(FORMAT, retention_ms), unraised);
        // An older log replays as it did.
        assert_eq!(late_vote_after_a_raise(8, retention_ms), Err(Refusal::PastRetention));
    }
}
