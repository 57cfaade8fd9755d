//! M86: a closed replica drops a damaged entry on its members' claims, and never one that was stable.

use crate::script::Script;
use crate::{ALL, Aged, last_index, open_copy};
use quorate_protocol::{NodeId, Request};
use quorate_sim::{Lane, Scenario};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};

impl Aged {
    fn is_ready(&self, node: NodeId) -> bool {
        self.script.world.metrics(node).unwrap().ready
    }
}

/// The power has failed just after the leader alone logged an open. Returns that node and the open's signature.
fn cut_power_after_a_lone_entry(aged: &mut Aged) -> (NodeId, Vec<u8>) {
    let leader = aged.script.replicas(0)[0];
    let (open, _) = aged.script.decision(leader);
    let Request::Open(signed) = open.clone() else { panic!() };
    aged.script.send_to_be_logged(leader, &[open], 0);
    aged.script.world.isolate(&[leader]);
    aged.script.world.sleep(100);
    aged.script.cut_power(&aged.script.others(&[]));
    aged.script.world.cuts.clear();
    (leader, signed.signature.bare().into())
}

fn young(nodes: NodeId, seed: u64) -> Aged {
    let script = Script::seeded(Scenario::calm(nodes as _, nodes as _, 1), seed);
    let mut aged = Aged { script, approved: Vec::new() };
    (0..3).for_each(|_| aged.decide());
    aged
}

/// The others have committed nothing in its place, and cannot until this replica has voted.
#[test]
fn a_damaged_entry_that_the_power_cut_itself_left_uncommitted_is_dropped() {
    let mut aged = Aged::new(1);
    let (leader, signature) = cut_power_after_a_lone_entry(&mut aged);
    aged.spoil(leader, "log", &signature);
    aged.script.start(&ALL);
    aged.script.world.sleep(60_000);
    assert!(aged.is_ready(leader), "the shard waits for an operator");
    assert_eq!((aged.damaged(), aged.copies_aside()), ([0; 5], vec![leader]));
    aged.assert_all_reads();
}

/// That member may have the only good copy. Once it is back, the power fails again at each moment of the cut.
#[test]
fn it_is_kept_while_a_member_is_silent_and_a_power_cut_may_come_at_any_moment() {
    for delay_ms in (0..2500).step_by(50) {
        let mut aged = young(5, delay_ms);
        let (leader, signature) = cut_power_after_a_lone_entry(&mut aged);
        aged.spoil(leader, "log", &signature);
        let silent = aged.script.others(&[leader])[0];
        aged.script.start(&aged.script.others(&[silent]));
        aged.script.world.sleep(10_000);
        assert!(aged.copies_aside().is_empty());
        aged.script.start(&[silent]);
        while aged.script.world.replica(leader, 0).is_none() && delay_ms % 100 == 0 {
            aged.script.world.sleep(1);
        }
        aged.script.world.sleep(if delay_ms % 100 == 0 { delay_ms / 500 } else { delay_ms });
        aged.restart_all();
        aged.script.world.sleep(20_000);
        assert!(aged.is_ready(leader), "{delay_ms}");
        aged.assert_all_reads();
    }
}

#[test]
fn a_lone_replica_has_nobody_to_ask() {
    let mut aged = young(1, 1);
    let (open, _) = aged.script.decision(0);
    let Request::Open(signed) = open.clone() else { panic!() };
    aged.script.insist(0, open).unwrap();
    aged.script.cut_power(&[0]);
    aged.spoil(0, "log", signed.signature.bare());
    aged.script.start(&[0]);
    aged.script.world.sleep(20_000);
    assert!(!aged.is_ready(0) && aged.script.world.replica(0, 0).is_none());
}

/// A vote is on its way when the power fails. It is then damaged on some or all of the nodes that have it, and a
/// minority of the disks is wiped. A vote that was acknowledged must never be dropped.
#[test]
fn no_acknowledged_entry_is_dropped_however_many_replicas_are_closed() {
    let (mut dropped, mut kept) = (0, 0);
    for seed in 0..120 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let count = [3, 5][seed as usize % 2];
        let mut aged = young(count, seed);
        let (leader, mut all) = (aged.script.replicas(0)[0], aged.script.others(&[]));
        let (open, vote) = aged.script.decision(leader);
        let (Request::Open(signed), Request::Vote(cast)) = (&open, &vote) else { panic!() };
        let (id, signature) = (signed.body.id(), cast.signature.bare().to_vec());
        aged.script.insist(leader, open).unwrap();
        aged.script.send_to_be_logged(leader, &[vote], 0);
        all.shuffle(&mut rng);
        let cut_off = rng.random_range(0..count as usize);
        let followers = all.iter().copied().filter(|it| *it != leader);
        aged.script.cut_power(&Vec::from_iter(followers.take(cut_off)));
        let until = aged.script.world.now() + [2, 5, 20, 200][rng.random_range(0..4)];
        let is_acknowledged = aged.script.world.advance(until).iter().any(|it| it.1.is_ok());
        aged.script.cut_power(&all);
        aged.script.world.drop_frames();

        all.shuffle(&mut rng);
        let (wiped, rest) = all.split_at(rng.random_range(0..=count as usize / 2));
        wiped.iter().for_each(|node| aged.disk(*node).wipe());
        for &node in rest {
            let paths = aged.files(node, "log", ".log");
            let has_it = |it: &(String, u64)| {
                aged.contents(node, &it.0).windows(64).any(|it| it == signature)
            };
            if paths.iter().any(has_it) && rng.random_bool(0.8) {
                aged.spoil(node, "log", &signature);
            }
        }
        aged.script.start(&all);
        aged.script.world.sleep(20_000);
        let serves = all.iter().all(|node| aged.is_ready(*node));
        if is_acknowledged {
            assert!(!has_copy_aside(&mut aged, &all), "seed {seed}");
            kept += usize::from(!serves);
            aged.approved.push(id);
        }
        if serves {
            dropped += usize::from(has_copy_aside(&mut aged, &all));
            aged.assert_all_reads();
        }
    }
    assert!(dropped > 0 && kept > 0, "{dropped} were dropped, and {kept} kept");
}

fn has_copy_aside(aged: &mut Aged, nodes: &[NodeId]) -> bool {
    nodes.iter().any(|it| aged.disk(*it).files().iter().any(|(path, _)| path.contains(".aside")))
}

/// The election would drop it, but each has the other's claim against it.
#[test]
#[should_panic(expected = "open bug M86: ")]
fn an_entry_that_two_of_five_alone_have_logged_is_dropped_if_both_copies_are_damaged() {
    let mut aged = young(5, 1);
    let pair = aged.script.replicas(0)[..2].to_vec();
    let (open, _) = aged.script.decision(pair[0]);
    let Request::Open(signed) = open.clone() else { panic!() };
    aged.script.send_to_be_logged(pair[0], &[open], 0);
    aged.script.world.isolate(&pair);
    aged.script.world.sleep(100);
    aged.script.cut_power(&ALL);
    aged.script.world.cuts.clear();
    pair.iter().for_each(|node| aged.spoil(*node, "log", signed.signature.bare()));
    aged.script.start(&ALL);
    aged.script.world.sleep(30_000);
    let is_mended = aged.is_ready(pair[0]);
    pair.iter().filter(|_| !is_mended).for_each(|node| aged.give_up_log(*node));
    aged.assert_all_reads();
    assert!(is_mended, "open bug M86: the shard waited for an operator");
}

/// The power fails just after a step of a move, which the leader may be alone in having logged. Its last entry is
/// then damaged, and its disk may be nearly full.
#[test]
fn so_is_a_step_of_a_move() {
    let mut dropped = [0; 3];
    for seed in 0..60 {
        let scenario = Scenario { has_one_zone: true, ..Scenario::calm(4, 3, 1) };
        let mut aged = Aged { script: Script::seeded(scenario, seed), approved: Vec::new() };
        aged.decide();
        let (replicas, all) = (aged.script.replicas(0), aged.script.others(&[]));
        let (leader, step) = (replicas[0], seed as usize % 3);
        let version = |aged: &Aged| {
            aged.script.world.replica(leader, 0).unwrap().membership().unwrap().version
        };
        let (goal, deadline) =
            (version(&aged) + 1 + step as u64, aged.script.world.now() + 120_000);
        aged.script.cut_power(&replicas[2..]);
        while version(&aged) < goal {
            assert!(aged.script.world.now() < deadline, "seed {seed}: the shard never moved");
            aged.script.world.sleep(1);
        }
        if seed % 4 > 0 {
            aged.script.cut_power(&aged.script.others(&[leader, replicas[2]]));
        }
        aged.script.world.sleep(20);
        aged.script.cut_power(&all);
        aged.script.world.drop_frames();
        let store = open_copy(&aged.disk(leader), "log");
        aged.spoil(leader, "log", &store.entry(0, store.last_index(0)).unwrap());
        if seed % 5 == 0 {
            let disk = aged.disk(leader);
            disk.set_capacity(disk.used_bytes() + (64 << 10));
        }
        aged.script.start(&all);
        aged.script.world.sleep(30_000);
        assert!(aged.script.world.replica(leader, 0).is_some(), "seed {seed}");
        dropped[step] += usize::from(has_copy_aside(&mut aged, &[leader]));
        aged.disk(leader).set_capacity(u64::MAX);
        aged.assert_all_reads();
        aged.decide();
    }
    assert!(dropped.iter().all(|it| *it > 0), "{dropped:?}");
}

#[test]
fn a_damaged_entry_that_has_expired_while_its_replica_was_down_is_dropped() {
    let mut scenario = Scenario { retention_ms: Some(10_000), ..Scenario::calm(5, 5, 1) };
    scenario.tuning.checkpoint_ms = 1000;
    let mut aged = Aged { script: Script::new(scenario), approved: Vec::new() };
    aged.script.world.machine(4).slow_lanes_ms.insert(Lane::Background, 60_000);
    aged.decide();
    aged.script.world.sleep(100);
    let store = open_copy(&aged.disk(4), "log");
    aged.script.world.sleep(3000);
    aged.script.cut_power(&[4]);
    aged.script.world.machine(4).slow_lanes_ms.clear();
    aged.spoil(4, "log", &store.entry(0, store.last_index(0)).unwrap());
    aged.script.world.sleep(60_000);
    aged.decide();
    aged.script.start(&[4]);
    aged.script.world.sleep(20_000);
    assert!(aged.is_ready(4) && has_copy_aside(&mut aged, &[4]));
    aged.assert_all_reads();
}

/// Its checkpoints were behind, so the others still keep the end of its log, and it may count for those entries.
#[test]
fn a_replica_drops_entries_that_are_still_kept_only_if_a_quorum_without_it_has_them() {
    let mut scenario = Scenario { retention_ms: Some(20_000), ..Scenario::calm(5, 5, 1) };
    scenario.tuning.checkpoint_ms = 1000;
    let mut aged = Aged { script: Script::new(scenario), approved: Vec::new() };
    aged.script.world.machine(4).slow_lanes_ms.insert(Lane::Background, 600_000);
    aged.decide();
    let store = open_copy(&aged.disk(4), "log");
    aged.script.world.sleep(40_000);
    aged.decide();
    aged.script.cut_power(&[4]);
    aged.script.world.machine(4).slow_lanes_ms.clear();
    let end = last_index(&aged.disk(4), "log");
    aged.spoil(4, "log", &store.entry(0, store.last_index(0) - 1).unwrap());
    aged.decide();
    aged.script.world.sleep(1000);
    let until = aged.script.world.now() + 8000;
    aged.script.world.stalls.extend([2, 3].map(|node| ((node, 4), until)));
    aged.script.start(&[4]);
    aged.script.world.sleep(8000);
    assert!(!has_copy_aside(&mut aged, &[4]));
    aged.script.world.sleep(8000);
    assert!(open_copy(&aged.disk(0), "log").first_index(0) < end);
    assert!(has_copy_aside(&mut aged, &[4]));
    aged.script.world.sleep(10_000);
    assert!(aged.is_ready(4));
    aged.assert_all_reads();
}
