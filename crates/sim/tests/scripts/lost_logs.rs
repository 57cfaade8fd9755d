//! When most replicas know that they have lost their logs, the shard admits a loss, though the witnesses prove none.

use crate::items::Item;
use crate::lost_entries::spoil_approval;
use crate::script::Script;
use quorate_core::give_up;
use quorate_protocol::fleet::Node;
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::FeedQuery;
use quorate_protocol::{Choice, NodeId, Refusal, Reply, Request};
use quorate_sim::{Scenario, node};
use std::sync::Arc;

/// It holds no replica.
const ASKED: NodeId = 6;

fn seven(seed: u64) -> (Script, Vec<NodeId>) {
    let mut script = Script::seeded(Scenario::calm(7, 3, 1), seed);
    script.approved(ASKED);
    script.world.sleep(3000);
    let replicas = script.replicas(ASKED);
    (script, replicas)
}

/// The first two replicas approve an invoice without the third, and then all three stop.
fn approved_by_two(seed: u64) -> (Script, Vec<NodeId>, Item) {
    let (mut script, replicas) = seven(seed);
    script.cut_power(&replicas[2..]);
    let item = script.ended(ASKED, "invoice", Choice::Approve);
    script.cut_power(&replicas[..2]);
    (script, replicas, item)
}

#[track_caller]
fn assert_admits_losing(script: &mut Script, item: &Item) {
    assert_eq!(script.outcome(ASKED, item), Err(Refusal::Interrupted));
    let again = script.refer(ASKED, "invoice", "pay");
    let given = script.given(ASKED, &again);
    assert!(matches!(given, Err(Refusal::OnHold { .. })), "{given:?}");
    assert!(script.gaps(ASKED).iter().any(|it| it.cause == GapCause::Loss));
    let from_the_start = Request::Outcomes(FeedQuery::default().into());
    let Ok(Reply::Outcomes(first)) = script.insist(ASKED, from_the_start) else { panic!() };
    let rest = FeedQuery { after: Some(first.bookmark), ..FeedQuery::default() };
    let Ok(Reply::Outcomes(next)) = script.insist(ASKED, Request::Outcomes(rest.into())) else {
        panic!()
    };
    assert!([first.gap, next.gap].contains(&Some(GapCause::Loss)), "{first:?} {next:?}");
}

#[test]
fn a_revival_of_most_replicas_is_a_loss() {
    let (mut script, replicas, item) = approved_by_two(0);
    script.start(&replicas[2..]);
    let new = |&id| Node { key: script.world.replace_machine(id), ..node(id) };
    let nodes = Vec::from_iter(replicas[..2].iter().map(new));
    for order in script.fleet(ASKED).network.revive(&nodes) {
        script.order(ASKED, order).unwrap();
    }
    assert_admits_losing(&mut script, &item);
    script.assert_held_until_it_rotates("invoice", &replicas);
}

/// The power fails at each moment of the recovery, so the empty disks may hold some of the log by then.
#[test]
fn no_restart_makes_a_shard_forget_that_most_disks_were_empty() {
    for (seed, after_ms) in (0..).zip((0..900).step_by(6)) {
        println!("seed {seed}");
        let (mut script, replicas, item) = approved_by_two(seed);
        script.wipe_disks(&replicas[..2]);
        script.start(&replicas);
        script.world.sleep(after_ms);
        script.cut_power(&replicas);
        script.start(&replicas);
        assert_admits_losing(&mut script, &item);
    }
}

#[test]
fn giving_up_the_end_of_every_log_is_a_loss() {
    let (mut script, replicas) = seven(0);
    let damaged = script.approved(ASKED);
    let item = script.ended(ASKED, "invoice", Choice::Approve);
    script.world.sleep(300);
    script.cut_power(&replicas);
    for &id in &replicas {
        spoil_approval(&mut script, id, &damaged);
        let disk = Arc::new(script.world.machine(id).disk.clone());
        assert!(give_up::log(disk, 0).unwrap() > Some(0));
    }
    script.start(&replicas);
    assert_admits_losing(&mut script, &item);
}

#[test]
fn disks_that_are_lost_in_turn_are_no_loss() {
    for seed in 0..10 {
        let (mut script, replicas) = seven(seed);
        let item = script.ended(ASKED, "invoice", Choice::Approve);
        for &id in &replicas {
            script.cut_power(&replicas);
            script.wipe_disks(&[id]);
            script.start(&replicas);
            while !script.world.metrics(id).is_some_and(|it| it.ready) {
                script.world.sleep(1);
            }
        }
        assert_eq!(script.outcome(ASKED, &item), Ok(Outcome::Approved));
        assert!(script.gaps(ASKED).iter().all(|it| it.cause == GapCause::Restart), "seed {seed}");
        script.ended(ASKED, "another", Choice::Approve);
    }
}

/// Y323. A wiped replica counts once it holds a winner's first entry, but says that it has lost its log until it
/// knows of that entry's commit. A second replica restarts at each moment of its catch-up.
#[test]
fn a_second_disk_that_is_lost_as_soon_as_the_first_node_is_ready_is_no_loss() {
    for (seed, after_ms) in (0..).zip((0..600).step_by(4)) {
        let scenario = Scenario { latency_ms: 40, sync_ms: 10, ..Scenario::calm(7, 3, 1) };
        let mut script = Script::seeded(scenario, seed);
        script.world.sleep(1000);
        let replicas = script.replicas(ASKED);
        let [restarted, second, wiped] = replicas[..] else { panic!() };
        script.cut_power(&[wiped]);
        script.wipe_disks(&[wiped]);
        script.start(&[wiped]);
        script.world.sleep(after_ms);
        script.cut_power(&[restarted]);
        script.world.sleep(1000);
        script.start(&[restarted]);
        let began_at = script.world.now();
        while !script.world.metrics(wiped).is_some_and(|it| it.ready) {
            assert!(script.world.now() < began_at + 30_000, "seed {seed}: it is never ready");
            script.world.sleep(1);
        }
        script.cut_power(&replicas);
        script.wipe_disks(&[second]);
        script.start(&replicas);
        let gaps = script.gaps(ASKED);
        assert!(gaps.iter().all(|it| it.cause != GapCause::Loss), "seed {seed}: {gaps:?}");
    }
}
