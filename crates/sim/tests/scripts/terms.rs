//! Entries are matched by term and index, so no two lives of a log may share a term.

use crate::script::Script;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::{Scenario, operator};

#[test]
fn a_shard_that_lost_every_disk_goes_on_in_a_later_term() {
    let mut script = Script::new(Scenario::calm(7, 3, 1));
    let (shard, mut terms) = (script.replicas(0), Vec::new());
    for _ in 0..3 {
        script.decide(shard[0]);
        // A bookmark does not show the first term of a log.
        script.restart(&shard);
        script.decide(shard[0]);
        let feed = Request::Outcomes(Box::default());
        let Ok(Reply::Outcomes(page)) = script.insist(shard[0], feed) else { panic!("no feed") };
        terms.push(page.bookmark.term);
        script.world.sleep(5000);
        script.cut_power(&shard);
        shard.iter().for_each(|id| script.world.machine(*id).disk.wipe());
        script.start(&shard);
    }
    assert!(terms.is_sorted_by(|earlier, later| earlier < later), "{terms:?}");
}

/// The shard loses every disk and begins again by slow clocks. Much later one old disk comes back, in
/// a power cut. Returns what has become of an approval from in between.
fn outcome_beside_an_old_disk(script: &mut Script, shard: ShardId) -> Result<Outcome, Refusal> {
    let replicas = script.fleet(0).network.shards[shard as usize].replicas.clone();
    let old = script.back_up(&replicas[1..2]);
    script.wipe_disks(&replicas);
    script.skew(&replicas, -3_600_000);
    script.start(&replicas);
    script.world.sleep(10_000);
    script.skew(&replicas, 0);
    script.world.sleep(5000);
    script.turn_to(shard);
    let item = script.approved(replicas[0]);
    script.world.sleep(5000);
    script.cut_power(&replicas);
    script.restore(&old);
    script.start(&[replicas[0], replicas[2]]);
    script.outcome(replicas[0], &item)
}

#[test]
fn one_old_disk_does_not_outrank_a_shard_that_began_again_by_slow_clocks() {
    for seed in 0..5 {
        let mut script = Script::seeded(Scenario::calm(7, 3, 1), seed);
        assert_eq!(outcome_beside_an_old_disk(&mut script, 0), Ok(Outcome::Approved));
    }
}

#[test]
fn nor_does_one_from_before_its_shard_had_a_committee() {
    let mut script = Script::new(Scenario::calm(7, 3, 2));
    let outcome = outcome_beside_an_old_disk(&mut script, 1 - Name::fleet().shard(2));
    assert_eq!(outcome, Ok(Outcome::Approved));
}

/// The disk is copied, and the shard lost, at each moment from an election to its first mark.
#[test]
#[should_panic(expected = "open bug C14")]
fn nor_does_one_whose_term_no_mark_shows() {
    for after_ms in 0..30 {
        let mut script = Script::new(Scenario::calm(7, 3, 1));
        let replicas = script.replicas(0);
        script.restart(&replicas);
        while replicas.iter().all(|id| script.world.metrics(*id).unwrap().elections_won == 0) {
            script.world.sleep(1);
        }
        script.world.sleep(after_ms);
        let outcome = outcome_beside_an_old_disk(&mut script, 0);
        assert_eq!(
            outcome,
            Ok(Outcome::Approved),
            "open bug C14: {after_ms} ms after the election"
        );
    }
}

fn found_committees(script: &mut Script, count: u32) {
    let (key, member) = operator(1);
    for at in 0..count {
        let (name, config) =
            (format!("n{at}").parse().unwrap(), Config::new(vec![member.clone()], 1));
        let epoch = Epoch::first(script.world.charter.network(), name, config).unwrap();
        script.insist(0, Request::Found(Link::found(epoch, [key]).into())).unwrap();
    }
}

#[test]
#[should_panic(expected = "open bug C14")]
fn nor_does_one_from_after_a_long_run_of_links() {
    let mut script = Script::new(Scenario::calm(7, 3, 1));
    found_committees(&mut script, 1100);
    assert_eq!(outcome_beside_an_old_disk(&mut script, 0), Ok(Outcome::Approved), "open bug C14");
}

/// A replica with a fast clock and a hung disk leaps for a campaign that it cannot send. The others
/// elect without it, and later take up its term in an ordinary election, which no sweep follows.
fn after_a_leap_without_a_sweep() -> Script {
    let leap = |seed| {
        let mut script = Script::seeded(Scenario::calm(7, 3, 1), seed);
        let [a, b, c] = script.replicas(0)[..] else { panic!("three replicas") };
        let generation = script.read(a).1;
        script.cut_power(&[c]);
        script.world.cuts.extend([(a, b), (b, a)]);
        script.world.isolate(&[c]);
        script.skew(&[c], 3_600_000);
        script.start(&[c]);
        script.world.sleep(4000);
        script.world.machine(c).slow_disk_ms = 15_000;
        script.world.cuts.retain(|(from, to)| *from != c && *to != c);
        script.world.sleep(8000);
        script.world.machine(c).slow_disk_ms = 0;
        script.world.cuts.clear();
        script.skew(&[c], 0);
        script.world.sleep(30_000);
        script.decide(a);
        let feed = Request::Outcomes(Box::default());
        let Ok(Reply::Outcomes(page)) = script.insist(a, feed) else { panic!("no feed") };
        let has_leapt = page.bookmark.term >> 10 > script.world.time_of_day() + 600_000;
        (has_leapt && script.read(a).1 == generation).then_some(script)
    };
    (0..40).find_map(leap).expect("some seed gives such a leap")
}

#[test]
fn nor_does_one_from_after_a_leap_that_only_a_mark_shows() {
    let mut script = after_a_leap_without_a_sweep();
    found_committees(&mut script, 1);
    script.world.sleep(1000);
    assert_eq!(outcome_beside_an_old_disk(&mut script, 0), Ok(Outcome::Approved));
}

#[test]
#[should_panic(expected = "open bug C14")]
fn nor_does_one_from_after_such_a_leap_and_no_link() {
    let outcome = outcome_beside_an_old_disk(&mut after_a_leap_without_a_sweep(), 0);
    assert_eq!(outcome, Ok(Outcome::Approved), "open bug C14");
}

#[test]
#[should_panic(expected = "open bug L6")]
fn one_disk_from_an_abandoned_time_with_more_sweeps_stops_no_other_node() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let all = script.others(&[]);
    let first = script.back_up(&all);
    for _ in 0..6 {
        script.restart(&all);
        script.decide(0);
    }
    script.world.sleep(2000);
    let abandoned = script.back_up(&[0]);
    script.restore(&first);
    script.rotate(0);
    script.world.sleep(2000);
    script.restore(&abandoned);
    script.world.sleep(10_000);
    assert!((1..5).all(|id| script.world.machine(id).stopped.is_none()), "open bug L6");
}
