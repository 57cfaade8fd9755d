//! The machine alone, in a world that one seed chooses: a service, a disk, a program and an operator.
//!
//! A run has three parts. In the *storm* anything may happen. In the *calm* the troubles stay, and a
//! sound committee must be paid as if they were not there. Then all is *mended*, and every approval
//! must be accounted for. `EXECUTOR_SEEDS=0..10000` runs more than the usual share.

mod checks;
mod plot;
mod service;
mod world;

use quorate_executor::machine::{Answer, Effect, Machine, PATIENCE, Rules};
use quorate_executor::record::{Approval, Backlog, Key, Record};
use quorate_protocol::stream::Bookmark;
use service::{Service, Temper};
use std::collections::BTreeSet;
use std::panic::catch_unwind;
use std::{env, ops::Range, thread};
use world::{Kind, World};

/// What some seed of any hundred must have come to.
const MARKS: [&str; 15] = [
    "a crash cut a payment",
    "a gap stopped it",
    "a gap was passed",
    "a line's permit lapsed",
    "a probe was answered",
    "a release was paid",
    "a run with --once ended",
    "a skip ended a payment",
    "a skip found it unstarted",
    "a stop was clean",
    "an approval was gone",
    "an approval was held",
    "the feed waited for room",
    "the feed was read again",
    "the live epoch came too late",
];

fn seeds() -> Range<u64> {
    let Ok(text) = env::var("EXECUTOR_SEEDS") else { return 0..300 };
    let (first, end) = text.split_once("..").expect("EXECUTOR_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

/// What the runs have come to, unless they are too few to come to everything.
fn play_all(restores: bool) -> Option<BTreeSet<&'static str>> {
    const THREADS: usize = 4;
    let share = |nth| {
        let play = |seed| (seed, catch_unwind(|| plot::play(seed, restores)));
        Vec::from_iter(seeds().skip(nth).step_by(THREADS).map(play))
    };
    let runs = thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS).map(|nth| scope.spawn(move || share(nth))));
        Vec::from_iter(threads.into_iter().flat_map(|it| it.join().unwrap()))
    });
    let failed = Vec::from_iter(runs.iter().filter(|it| it.1.is_err()).map(|it| it.0));
    assert!(failed.is_empty(), "{} seeds failed: {failed:?}", failed.len());
    (runs.len() >= 100).then(|| runs.into_iter().flat_map(|it| it.1.unwrap()).collect())
}

#[test]
fn no_seed_breaks_a_promise() {
    if let Some(marks) = play_all(false) {
        assert_eq!(Vec::from_iter(marks), MARKS);
    }
}

/// In the first, a skip cuts other first payments. In the second, committees that were prompt have turned slow.
#[test]
fn a_first_payment_does_not_wait_in_the_seeds_that_once_made_it() {
    for seed in [44_660, 66_707] {
        plot::play(seed, false);
    }
}

#[test]
fn no_release_excuses_a_key_that_is_revoked_after_a_restore() {
    if let Some(marks) = play_all(true) {
        assert!(marks.contains("a release without keys outlived its epoch"));
        assert!(marks.contains("a postdated release outlived its epoch"));
    }
}

/// In the world's time, and in records written. `measure/executor.py` has the real time.
#[test]
fn a_committee_pays_no_more_beside_20_000_holds_and_500_hung_committees() {
    for (kind, rules) in [
        (Kind::PerPayment, Rules::per_payment(8)),
        (Kind::Threaded, Rules::long_lived()),
        (Kind::Batches, Rules::batches()),
    ] {
        let cost = |holds: usize, hung: usize| {
            let mut world = World::new(0, 2, kind, rules);
            let (sound, robbed) =
                (world.service.found(Temper::Sound), world.service.found(Temper::Sound));
            (0..holds).for_each(|_| world.approve(robbed, 0));
            world.service.revoke(robbed, 0, world.now);
            world.start();
            world.run_for(20_000);
            for _ in 0..hung {
                let committee = world.service.found(Temper::Hangs);
                (0..20).for_each(|_| world.approve(committee, 0));
            }
            // Most of them have yet to be tried, unless the program is long-lived.
            world.run_for(10_000);
            let (began, written) = (world.now, world.records_written);
            (0..300).for_each(|_| world.approve(sound, 0));
            while world.unpaid(sound) > 0 {
                world.run_for(1);
            }
            (world.now - began, world.records_written - written)
        };
        let (alone, beside) = (cost(0, 0), cost(20_000, 500));
        assert!(
            2 * beside.0 <= 3 * alone.0 && 2 * beside.1 <= 3 * alone.1,
            "{kind:?}: {alone:?} {beside:?}"
        );
    }
}

/// Each committee of the silent shard would hold a place for as long as its read may take.
#[test]
fn a_silent_shard_keeps_the_places_from_another_only_once() {
    let mut world = World::new(0, 2, Kind::PerPayment, Rules::per_payment(2));
    let committees = Vec::from_iter((0..100).map(|_| world.service.found(Temper::Sound)));
    let (heard, silent): (Vec<_>, Vec<_>) =
        committees.into_iter().partition(|it| world.service.shard_of(*it) == 0);
    for committee in &silent {
        (0..100).for_each(|_| world.approve(*committee, 0));
    }
    world.start();
    world.run_for(1000);
    assert!(silent.iter().all(|it| world.unpaid(*it) > 0));
    world.service.shards[1].away_until = world.now + 1000 * PATIENCE;
    (0..20).for_each(|_| world.approve(heard[0], 0));
    world.run_for(3 * PATIENCE);
    assert_eq!(world.unpaid(heard[0]), 0);
}

/// In the world's time. A sound payment takes up to 4 ms there, and a fickle one up to 1.5 s.
#[test]
fn a_distant_long_lived_program_has_many_lines_in_a_round_trip_and_a_slow_one_wastes_few_reads() {
    const LAG: u64 = 100;
    let pay = |kind, temper| {
        let mut world = World::new(0, 2, kind, Rules::long_lived());
        let committees = Vec::from_iter((0..40).map(|_| world.service.found(temper)));
        committees.iter().cycle().take(400).for_each(|it| world.approve(*it, 0));
        world.lag = LAG;
        world.start();
        while committees.iter().any(|it| world.unpaid(*it) > 0) {
            world.run_for(10);
        }
        (world.now / LAG, world.reads)
    };
    for kind in [Kind::Sequential, Kind::Threaded] {
        let (round_trips, reads) = pay(kind, Temper::Sound);
        assert!(round_trips < 80 && reads < 600, "{kind:?}: {round_trips} trips, {reads} reads");
    }
    // A third of its tries fail, and each of those costs a look and another read.
    let (_, reads) = pay(Kind::Sequential, Temper::Fickle);
    assert!(reads < 2000, "{reads} reads");
}

/// Chance seldom draws this: the program pauses just when many reads are on their way.
#[test]
fn a_read_that_was_made_ahead_does_not_wait_through_a_pause_of_the_program() {
    let mut world = World::new(0, 2, Kind::Threaded, Rules::long_lived());
    let committees = Vec::from_iter((0..40).map(|_| world.service.found(Temper::Sound)));
    committees.iter().cycle().take(400).for_each(|it| world.approve(*it, 0));
    world.lag = 100;
    world.start();
    while world.account.started.len() < 100 {
        world.run_for(1);
    }
    assert!(world.account.asked_at.len() > 1, "no read is ahead");
    world.life.as_mut().unwrap().reads_from = world.now + 500;
    committees.iter().for_each(|it| world.service.set_frozen(*it, true, world.now));
    world.run_for(5000);
    assert_eq!(world.account.started.len(), 100);
}

#[test]
fn a_leave_to_pass_gaps_does_not_cover_one_that_opens_during_the_run() {
    for lose in [Service::drop_oldest, Service::lose_newest] {
        let mut service = Service { shards: vec![Default::default()], ..Service::default() };
        let committee = service.found(Temper::Sound);
        let mut machine = Machine::new(Rules { allow_gaps: true, ..Rules::per_payment(1) });
        machine.start(0);
        let mut meets_gap = |service: &Service| {
            let page = service.page(0, None, machine.bookmarks().get(&0).copied(), 10);
            assert!(page.gap.is_some());
            machine.handle_page(page, |_| true);
            machine.gap().is_some()
        };
        (0..3).for_each(|_| service.approve(committee, 0));
        service.drop_oldest(0, 2);
        assert!(!meets_gap(&service));
        (0..3).for_each(|_| service.approve(committee, 0));
        lose(&mut service, 0, 2);
        assert!(meets_gap(&service));
    }
}

/// A single run reads no more pages once it has caught up, so only a missing proof tells of a later loss.
#[test]
fn a_leave_to_pass_gaps_covers_a_queued_approval_only_if_it_was_lost_before_the_feed_was_read() {
    for is_lost_later in [false, true] {
        let mut service = Service { shards: vec![Default::default()], ..Service::default() };
        let committee = service.found(Temper::Sound);
        service.approve(committee, 0);
        let id = service.committees[&committee].approvals[0];
        let rules = Rules { once: true, allow_gaps: true, ..Rules::per_payment(1) };
        let mut machine = Machine::new(rules);
        let queued =
            Approval { number: 0, committee, id, may_have_started: false, reference: None };
        machine.load(Record::Waiting(queued));
        machine.start(0);
        let after = Some(service.page(0, None, None, 10).bookmark);
        let early = is_lost_later.then(|| service.page(0, None, after, 10));
        service.lose_newest(0, 1);
        machine.handle_page(early.unwrap_or_else(|| service.page(0, None, after, 10)), |_| true);
        machine.close();
        let proofs = service.prove(service.word(committee).unwrap(), &[(id, false)]);
        machine.handle_proofs(committee, Ok(proofs));
        assert_eq!(machine.gap().is_some(), is_lost_later);
        assert_eq!(machine.census().queued, usize::from(is_lost_later));
    }
}

/// Chance seldom draws this: a committee's own page is read before a rollback, and comes after it.
#[test]
fn a_page_from_before_a_rollback_does_not_pass_for_what_came_after() {
    let mut service = Service { shards: vec![Default::default()], ..Service::default() };
    let committee = service.found(Temper::Sound);
    let mut machine = Machine::new(Rules { allow_gaps: true, ..Rules::per_payment(1) });
    let behind = Backlog { more_after: Some(Bookmark::default()), obstacle: None };
    machine.load(Record::Backlog(committee, behind.clone().into()));
    machine.start(0);
    service.end(committee, None);
    let late = service.page(0, Some(committee), None, 10);

    service.lose_newest(0, 1);
    service.approve(committee, 0);
    machine.handle_page(service.page(0, None, None, 10), |_| true);
    machine.handle_reread(committee, Ok(late));
    let stored = machine.take_changes().into_iter().rfind(|it| it.0 == Key::Backlog(committee));
    let is_behind =
        |it: Record| matches!(it, Record::Backlog(_, it) if it.more_after == behind.more_after);
    assert!(
        stored.is_none_or(|(_, it)| it.is_some_and(is_behind)),
        "the new approval is passed over"
    );
}

/// The rollback keeps the approval and repeats the generation's number. It may have taken a freeze.
#[test]
fn no_payment_starts_on_a_read_from_beyond_a_loss_that_the_feed_has_not_told() {
    for is_rolled_back in [false, true] {
        let mut service = Service { shards: vec![Default::default()], ..Service::default() };
        let committee = service.found(Temper::Sound);
        service.approve(committee, 0);
        let claims = [(service.committees[&committee].approvals[0], true)];
        let mut machine = Machine::new(Rules::per_payment(1));
        machine.start(0);
        machine.handle_page(service.page(0, None, None, 10), |_| true);
        if is_rolled_back {
            service.lose_newest(0, 0);
        }
        let (word, mut has_started) = (service.word(committee).unwrap(), false);
        while let Some(effect) = machine.poll_effect() {
            match effect {
                Effect::Save(_) => machine.handle_saved(Vec::new()),
                Effect::Ask(_) => machine.handle_word(committee, Ok(word)),
                Effect::Prove(..) => {
                    machine.handle_proofs(committee, Ok(service.prove(word, &claims)))
                }
                other => has_started |= matches!(other, Effect::Start(..)),
            }
        }
        assert_eq!(has_started, !is_rolled_back);
    }
}

#[test]
fn no_payment_starts_on_a_read_that_has_outlasted_its_permit() {
    for (delay, may_start) in [(PATIENCE - 1, true), (PATIENCE + 1, false)] {
        let mut service = Service { shards: vec![Default::default()], ..Service::default() };
        let committee = service.found(Temper::Sound);
        service.approve(committee, 0);
        let claims = [(service.committees[&committee].approvals[0], true)];
        let mut machine = Machine::new(Rules::per_payment(1));
        machine.start(0);
        machine.handle_page(service.page(0, None, None, 10), |_| true);
        let (word, mut now, mut has_started) = (service.word(committee).unwrap(), 0, false);
        while let Some(effect) = machine.poll_effect() {
            match effect {
                Effect::Save(_) => machine.handle_saved(Vec::new()),
                Effect::Ask(_) if now < 10 * PATIENCE => {
                    now += delay;
                    machine.handle_time(now);
                    machine.handle_word(committee, Ok(word));
                }
                Effect::Prove(..) => {
                    machine.handle_proofs(committee, Ok(service.prove(word, &claims)))
                }
                other => has_started |= matches!(other, Effect::Start(..)),
            }
        }
        assert_eq!(has_started, may_start);
    }
}

/// Otherwise `executor skip` would warn that it may already be paid.
#[test]
fn a_line_that_was_never_sent_is_stored_as_unstarted_after_a_freeze_or_a_stop() {
    for is_stopped in [false, true] {
        let mut service = Service { shards: vec![Default::default()], ..Service::default() };
        let committee = service.found(Temper::Sound);
        service.approve(committee, 0);
        let claims = [(service.committees[&committee].approvals[0], true)];
        let (mut machine, mut saved) = (Machine::new(Rules::per_payment(1)), Vec::new());
        machine.start(0);
        machine.handle_page(service.page(0, None, None, 10), |_| true);
        while let Some(effect) = machine.poll_effect() {
            let word = service.word(committee).unwrap();
            match effect {
                Effect::Save(changes) => {
                    saved.extend(changes);
                    machine.handle_saved(Vec::new());
                }
                Effect::Ask(_) => machine.handle_word(committee, Ok(word)),
                Effect::Prove(..) => {
                    machine.handle_proofs(committee, Ok(service.prove(word, &claims)))
                }
                Effect::Start(_, mut lines) => {
                    assert!(!word.is_frozen, "it starts again without a read");
                    service.set_frozen(committee, true, 0);
                    if is_stopped {
                        machine.stop();
                    }
                    let (id, line) = lines.remove(0);
                    machine.handle_answer(committee, id, Answer::Unsent(line));
                }
                _ => {}
            }
        }
        saved.extend(machine.take_changes());
        let marks = saved.into_iter().filter_map(|(_, record)| match record? {
            Record::Waiting(it) => Some(it.may_have_started),
            _ => None,
        });
        assert_eq!(Vec::from_iter(marks), [false, true, false], "{is_stopped}");
    }
}
