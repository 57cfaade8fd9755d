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
        assert_eq!(outcome, Ok(Outcome::Approved), "{after_ms} ms after the election");
    }
}

#[test]
fn nor_does_one_from_after_a_long_run_of_links() {
    let mut script = Script::new(Scenario::calm(7, 3, 1));
    let (key, member) = operator(1);
    for at in 0..1100 {
        let (name, config) =
            (format!("n{at}").parse().unwrap(), Config::new(vec![member.clone()], 1));
        let epoch = Epoch::first(script.world.charter.network(), name, config).unwrap();
        script.insist(0, Request::Found(Link::found(epoch, [key]).into())).unwrap();
    }
    assert_eq!(outcome_beside_an_old_disk(&mut script, 0), Ok(Outcome::Approved));
}
