//! A fleet goes back again and again to one copy of its disks, or to one backup, and its clocks go back too.
//! So it soon draws a lost generation's number, and is then shown all that clients kept of that one.
//!
//! `REPEAT_SEEDS=0..10000` runs more than the usual share.

use crate::items::outcome_of;
use crate::script::{Script, signer};
use quorate_protocol::reply::{Events, GapCause, Outcome};
use quorate_protocol::*;
use quorate_sim::{Backup, Scenario};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeMap;
use std::panic::catch_unwind;

/// A restore's number changes every 250 ms, and a rollback's every millisecond.
const MOST_RESTORES: usize = 16;
const MOST_ROLLBACKS: usize = 400;

/// What clients have kept of one generation.
struct Kept {
    submissions: Vec<Request>,
    votes: Vec<Request>,
    pages: Vec<Events>,
}

fn events(script: &Script, after: Option<Cursor>) -> Request {
    Request::Events { topic: Topic::Committee(script.name), after, wait_ms: 0 }
}

fn page(script: &mut Script, after: Option<Cursor>) -> Events {
    let Ok(Reply::Events(page)) = script.insist(0, events(script, after)) else {
        panic!("a cursor of the present generation has expired")
    };
    assert!(after.is_none_or(|it| !page.is_past(it)) && page.cursor.sequence <= MAX_EXACT_NUMBER);
    *page
}

fn serve(script: &mut Script, rng: &mut SmallRng) -> Kept {
    let (mut submissions, mut votes, mut pages) = (vec![], vec![], vec![page(script, None)]);
    for nth in 0..rng.random_range(1..4) {
        let (submission, vote) = match nth == 0 && rng.random() {
            true => script.prepare_rotation(0),
            false => script.decision(0),
        };
        assert_eq!(script.send(0, submission.clone()), Ok(Outcome::Open));
        if matches!(submission, Request::Open(_)) && rng.random() {
            assert_eq!(script.send(0, vote.clone()), Ok(Outcome::Approved));
        }
        submissions.push(submission);
        votes.push(vote);
        pages.push(page(script, pages.last().map(|it| it.cursor)));
    }
    Kept { submissions, votes, pages }
}

fn is_unsettled(answer: &Answer) -> bool {
    matches!(answer, Err(Failure::Unknown(Unknown::Unsettled { .. })))
}

/// The shard's own word, which a change of its leader only delays.
fn ask(script: &mut Script, request: &Request) -> Answer {
    let mut answers = (0..100).map(|_| {
        script.world.sleep(50);
        script.world.call(0, request.clone())
    });
    answers.find(|it| is_unsettled(it) || !matches!(it, Err(Failure::Unknown(_)))).unwrap()
}

fn judge(script: &mut Script, lost: Kept) {
    let (view, now) = (script.view(0), page(script, None));
    assert!(now.bookmark.is_in(view.generation, view.generation_id));
    for Events { cursor, bookmark, .. } in lost.pages {
        assert_eq!(script.insist(0, events(script, Some(cursor))), Err(Refusal::CursorExpired));
        assert!(now.is_past(cursor) && !bookmark.is_in(view.generation, view.generation_id));
        let (topic, bookmark) = (Topic::Committee(script.name), bookmark.into());
        let located = script.insist(0, Request::Locate { topic, bookmark });
        assert!(matches!(located, Ok(Reply::Located(it)) if it.gap == Some(GapCause::Loss)));
    }
    for submission in lost.submissions {
        assert_eq!(script.send(0, submission), Err(Refusal::Interrupted));
    }
    let (open, early) = script.decision(0);
    for vote in lost.votes.iter().chain([&early]) {
        let answer = ask(script, vote);
        assert!(is_unsettled(&answer), "{answer:?}");
    }
    script.send(0, open).unwrap();
    assert_eq!(ask(script, &early).map(outcome_of), Ok(Outcome::Approved));
    script.world.sleep(130_000);
    for vote in &lost.votes {
        assert_eq!(ask(script, vote), Err(Refusal::Interrupted.into()));
    }
}

fn play(seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let (nodes, replicas) = *[(1, 1), (3, 3), (5, 3), (5, 5)].choose(&mut rng).unwrap();
    let mut scenario = Scenario::calm(nodes, replicas, 1);
    scenario.tuning.checkpoint_ms = *[1000, 600_000].choose(&mut rng).unwrap();
    let (mut script, all) = (Script::seeded(scenario, seed), Vec::from_iter(0..nodes));
    for _ in 0..rng.random_range(0..3) {
        script.restart(&all);
        script.decide(0);
    }
    script.world.sleep(5000);
    let is_restored = seed.is_multiple_of(2);
    let backups = (0..MOST_RESTORES).filter(|_| is_restored);
    let mut backups = Vec::from_iter(backups.map(|_| Backup::take(&mut script.world, 0).unwrap()));
    let disks = script.back_up(&all);
    let starts_at = script.world.now() + rng.random_range(0..100_000);
    let mut drawn = BTreeMap::new();
    for _ in 0..if is_restored { MOST_RESTORES } else { MOST_ROLLBACKS } {
        script.cut_power(&all);
        script.world.drop_frames();
        script.skew(&all, starts_at as i64 - script.world.now() as i64);
        if let Some(backup) = backups.pop() {
            all.iter().for_each(|id| script.world.machine(*id).disk.wipe());
            backup.restore(&mut script.world, &[]);
            script.start(&all);
        } else {
            script.restore(&disks);
        }
        let (number, kept) = (script.read(0).1, serve(&mut script, &mut rng));
        if let Some(lost) = drawn.insert(number, kept) {
            return judge(&mut script, lost);
        }
    }
    panic!("no number was drawn twice");
}

#[test]
fn a_generation_that_repeats_a_number_passes_for_the_lost_one_in_no_answer() {
    let seeds = std::env::var("REPEAT_SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").expect("REPEAT_SEEDS is FIRST..END");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let failed = Vec::from_iter(seeds.filter(|seed| catch_unwind(|| play(*seed)).is_err()));
    assert!(failed.is_empty(), "{} seeds failed: {failed:?}", failed.len());
}

fn open_without_id(script: &mut Script, window_ms: Millis) -> Request {
    let Request::Open(mut open) = script.sign_open(0, window_ms).request else { unreachable!() };
    open.body.terms.generation_id = None;
    Request::Open(open.body.sign(signer(&script.epoch)).into())
}

#[test]
fn a_request_without_an_id_is_refused_and_one_that_ran_before_the_migration_is_still_answered() {
    let first_level = quorate_sim::LEVEL_OF_OLD_DATA;
    let mut script = Script::new(Scenario { first_level, ..Scenario::calm(3, 3, 1) });
    let early = open_without_id(&mut script, 600_000);
    assert_eq!(script.send(0, early.clone()), Ok(Outcome::Open));
    script.world.sleep(3000);
    script.world.migrate();
    assert_eq!(script.send(0, early), Ok(Outcome::Open));
    let late = open_without_id(&mut script, 600_000);
    let refusal = script.send(0, late.clone()).unwrap_err();
    assert!(!refusal.can_clear(&late) && refusal.to_string().contains("Upgrade"), "{refusal}");
}

/// Every machine is set up again from an image of before its first start, and the committee is founded again.
#[test]
fn a_second_first_start_passes_for_the_first_in_no_answer() {
    let [mut first, mut second] = [1, 1].map(|seed| Script::seeded(Scenario::calm(3, 3, 1), seed));
    let lost = serve(&mut first, &mut SmallRng::seed_from_u64(0));
    second.cut_power(&[0, 1, 2]);
    second.world.drop_frames();
    (0..3).for_each(|id| second.world.machine(id).disk.wipe());
    second.start(&[0, 1, 2]);
    second.turn_to(0);
    assert_eq!(second.read(0).1, 0);
    (0..5).for_each(|_| second.decide(0));
    let from_founding = page(&mut second, Some(Cursor::FOUNDING));
    assert_eq!(from_founding.events[0].change, reply::Change::EpochActivated);
    judge(&mut second, lost);
}
