//! What nodes tell their operator, in states that real processes are hard to hold in.

#[path = "scripts/script.rs"]
mod script;

use quorate_protocol::fleet::Order;
use quorate_protocol::{Reply, Request};
use quorate_sim::{Lane, Scenario};
use script::Script;

/// The shard enters a move that the fleet never witnesses, and then loses most of its new voters.
/// By the fleet's record it has lost only one of three.
fn lose_the_new_voters_unheard(remove_a_survivor: bool) {
    let mut scenario = Scenario::calm(9, 3, 1);
    scenario.tuning.heal_after_ms = 2000;
    let mut script = Script::new(scenario);
    let old = script.replicas(0);
    let (leader, follower, silent) = (old[0], old[1], old[2]);
    let others = script.others(&old);
    let down = [&others[..4], &[silent]].concat();
    if remove_a_survivor {
        let order = Order::ChangeRoster { from_version: 0, put: Vec::new(), remove: vec![silent] };
        script.order(leader, order).unwrap();
    }
    script.cut_power(&down);
    script.world.sleep(15_000);

    let reports = script.fleet(leader).reports;
    let stand_in = reports.iter().find(|it| !old.contains(&it.node) && !it.replicas.is_empty());
    let mut gone = vec![follower, stand_in.expect("the shard has begun to heal").node];
    gone.sort_unstable();
    script.cut_power(&gone);
    script.world.sleep(3000);
    script.start(&down);
    script.world.sleep(3000);
    script.order(leader, Order::WriteOff { nodes: gone.clone() }).unwrap();
    script.world.sleep(3000);

    assert!(!script.fleet(leader).network.shards[0].lost);
    script.decide(leader);
}

#[test]
fn a_healing_that_loses_its_new_voters_is_no_loss() {
    [false, true].into_iter().for_each(lose_the_new_voters_unheard);
}

/// What becomes of the old voter that misses the joint step.
#[derive(PartialEq)]
enum Laggard {
    Stays,
    IsRemoved,
    Dies,
}

/// The joint step reaches one witness. Then most old voters die, and the newcomers lose their disks.
/// By the fleet's record the new voters stand.
fn lose_a_shard_in_mid_move(fate: Laggard, seed: u64) {
    let mut script = Script::seeded(Scenario::calm(11, 3, 1), seed);
    let old = script.replicas(0);
    let (leader, laggard) = (old[0], old[2]);
    let asked = *script.others(&old).last().unwrap();
    let remove = if fate == Laggard::IsRemoved { old.clone() } else { old[..2].to_vec() };
    script.world.machine(laggard).slow_lanes_ms.insert(Lane::Log, 60_000);
    script.order(leader, Order::ChangeRoster { from_version: 0, put: Vec::new(), remove }).unwrap();
    let joint = loop {
        assert!(script.world.now() < 60_000, "the shard never moved");
        let rafts = script.world.core(leader).unwrap().replicas();
        let membership = rafts.filter_map(|(_, it)| it.membership().cloned()).last();
        if let Some(it) = membership.filter(|it| it.is_joint()) {
            break it;
        }
        script.world.sleep(1);
    };
    for id in script.others(&[asked]) {
        script.world.machine(id).slow_lanes_ms.insert(Lane::Witness, 60_000);
    }
    script.world.sleep(2000);
    script.cut_power(&script.others(&[]));
    script.world.machines.iter_mut().for_each(|it| it.slow_lanes_ms.clear());
    (&joint.voters - &joint.outgoing).iter().for_each(|id| script.world.machine(*id).disk.wipe());
    let gone = if fate == Laggard::Dies { old.clone() } else { old[..2].to_vec() };
    script.start(&script.others(&gone));
    script.world.sleep(10_000);
    assert_eq!(script.replicas(asked).len(), joint.members().count());
    script.order(asked, Order::WriteOff { nodes: gone }).unwrap();
    script.world.sleep(3000);

    let lost_by_status_and_map = |script: &mut Script| {
        let status = script.fleet(asked).network.shards.remove(0);
        let Ok(Reply::Network(map)) = script.insist(asked, Request::Network) else { panic!() };
        (status.lost, map.shards[0].lost)
    };
    assert_eq!(lost_by_status_and_map(&mut script), (true, true));

    let rebuild = script.rebuild(asked, &script.others(&old));
    script.order(asked, rebuild).unwrap();
    script.world.sleep(3000);
    assert_eq!(lost_by_status_and_map(&mut script), (false, false));
}

#[test]
fn a_loss_that_only_a_survey_can_find_shows_in_the_map_until_the_rebuild() {
    lose_a_shard_in_mid_move(Laggard::Stays, 1);
}

#[test]
fn a_survivor_that_has_left_the_roster_does_not_hide_a_loss() {
    lose_a_shard_in_mid_move(Laggard::IsRemoved, 1);
}

#[test]
fn a_move_of_which_no_survivor_has_a_log_is_a_loss() {
    // In a few of these, no late frame makes a newcomer start an empty replica.
    (1..=20).for_each(|seed| lose_a_shard_in_mid_move(Laggard::Dies, seed));
}

#[test]
fn a_replica_that_is_sure_but_far_behind_is_not_ready_and_the_status_says_so() {
    let mut scenario = Scenario::calm(3, 3, 1);
    (scenario.tuning.spare_log_bytes, scenario.tuning.consensus.tail_bytes) = (0, 0);
    let mut script = Script::new(scenario);
    let replicas = script.replicas(0);
    let (leader, away) = (replicas[0], replicas[1]);
    let standing = |script: &mut Script| {
        let report = script.fleet(leader).reports.remove(away as usize);
        (script.world.metrics(away).unwrap().unready, report.lacks, report.replicas[0].sure)
    };
    script.world.isolate(&[away]);
    (0..10).for_each(|_| script.decide(leader));
    script.world.sleep(5000);
    // What it missed is slow to come.
    script.world.machine(leader).slow_lanes_ms.insert(Lane::Reader, 10_000);
    script.world.cuts.clear();
    script.world.sleep(1000);
    assert_eq!(standing(&mut script), (Some("replicas_unsure"), vec![0], false));

    script.world.machine(leader).slow_lanes_ms.clear();
    script.world.sleep(12_000);
    assert_eq!(standing(&mut script), (None, vec![], true));
}

#[test]
fn a_replica_whose_disk_hangs_is_not_ready_and_the_status_says_so() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let replicas = script.replicas(0);
    let (leader, slow) = (replicas[0], replicas[1]);
    let standing = |script: &mut Script| {
        let lacks = script.fleet(leader).reports.remove(slow as usize).lacks;
        (script.world.metrics(slow).unwrap().unready, lacks)
    };
    assert_eq!(standing(&mut script), (None, vec![]));

    script.world.machine(slow).slow_disk_ms = 20_000;
    script.decide(leader);
    script.world.sleep(6000);
    assert_eq!(standing(&mut script), (Some("disk_stalled"), vec![0]));

    script.world.machine(slow).slow_disk_ms = 0;
    script.world.sleep(20_000);
    assert_eq!(standing(&mut script), (None, vec![]));
}
