//! Z74. A fleet more than doubles, on disks that do not say that they are new.

use crate::script::Script;
use quorate_core::Data;
use quorate_protocol::fleet::{Node, Order};
use quorate_protocol::{Name, NodeId, ShardId};
use quorate_sim::{Scenario, node};
use quorate_store::SimDisk;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;

const SHARDS: ShardId = 3;

/// The growth has just been ordered, and the newcomers have yet to start.
fn growing(founders: NodeId, newcomers: NodeId, seed: u64) -> (Script, Vec<NodeId>) {
    let mut script = Script::seeded(Scenario::calm(founders, founders.min(3), SHARDS), seed);
    script.rotate(0);
    let new = add_blank(&mut script, newcomers);
    (script, new)
}

fn add_blank(script: &mut Script, count: NodeId) -> Vec<NodeId> {
    let founders = script.others(&[]);
    let new = Vec::from_iter((0..count).map(|_| script.world.add_machine(founders.clone())));
    script.cut_power(&new);
    new.iter().for_each(|id| script.world.machine(*id).data = Data::Blank);
    let put = new.iter().copied().map(node).collect();
    script.order(0, Order::ChangeRoster { from_version: 0, put, remove: Vec::new() }).unwrap();
    new
}

fn restart_all_but(script: &mut Script, dead: &[NodeId]) {
    script.cut_power(&script.others(&[]));
    script.world.drop_frames();
    script.start(&script.others(dead));
    script.world.sleep(10_000);
}

fn assert_grown(script: &mut Script, what: &str) {
    script.world.sleep(10_000);
    let reports = script.fleet(0).reports;
    let serving = reports.iter().flat_map(|it| &it.replicas).filter(|it| it.serving);
    assert_eq!(serving.filter(|it| it.roster_version > 0).count(), SHARDS as usize, "{what}");
    assert!(reports.iter().all(|it| !it.blank), "{what}");
    assert_eq!(script.read(0).0, script.epoch.number(), "{what}");
    script.rotate(0);
}

#[test]
fn a_growth_ends_although_the_power_fails_at_any_moment() {
    for seed in 0..60 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (founders, newcomers) = [(3, 4), (3, 6), (1, 4), (4, 4), (5, 6)][seed as usize % 5];
        let (mut script, new) = growing(founders, newcomers, seed);
        for id in &new[..rng.random_range(0..=new.len() + 2).min(new.len())] {
            script.world.sleep(rng.random_range(0..200));
            script.start(&[*id]);
        }
        script.world.sleep(rng.random_range(0..1500) >> rng.random_range(0..6));
        restart_all_but(&mut script, &[]);
        assert_grown(&mut script, &format!("seed {seed}"));
    }
}

#[test]
fn a_founder_that_dies_in_that_power_cut_can_be_written_off_or_revived() {
    for is_revived in [false, true] {
        let (mut script, _) = growing(3, 4, 1);
        script.world.sleep(1000);
        restart_all_but(&mut script, &[2]);
        if is_revived {
            let [revive, listing] = script.revival(0, &[2]);
            script.order(0, revive).unwrap();
            script.start(&[2]);
            script.order(0, listing).unwrap();
        } else {
            script.order(0, Order::WriteOff { nodes: vec![2] }).unwrap();
        }
        assert_grown(&mut script, &format!("revived: {is_revived}"));
    }
}

/// The founders are most of the new roster, so the shards take it up before any newcomer counts.
#[test]
#[should_panic(expected = "open bug Z74: ")]
fn so_can_one_after_a_growth_by_less_than_double() {
    let (mut script, _) = growing(3, 2, 1);
    script.world.sleep(3000);
    restart_all_but(&mut script, &[2]);
    assert!(script.fleet(0).order_epoch.is_some(), "open bug Z74: no order can be signed");
    script.order(0, Order::WriteOff { nodes: vec![2] }).unwrap();
}

#[test]
fn a_growth_ends_although_a_newcomer_is_wiped_in_that_power_cut() {
    for ms in (0..2000).step_by(200) {
        let (mut script, new) = growing(3, 6, ms);
        script.start(&new);
        script.world.sleep(ms);
        wipe(&mut script, new[0]);
        restart_all_but(&mut script, &[]);
        assert_grown(&mut script, &format!("after {ms} ms"));
    }
}

/// The two orders are sent again and again, at any nodes, while the newcomers start, are wiped and are taken up.
#[test]
fn of_two_rival_orders_only_one_holds_whenever_the_new_roster_is_taken_up() {
    let mut winners = BTreeSet::new();
    for seed in 0..400 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mut script, mut waiting) = growing(5, 6, seed);
        let (new, dead) = (waiting.clone(), 4);
        script.cut_power(&[dead]);
        script.world.sleep(4000);
        let key = script.world.replace_machine(dead);
        let (nodes, replaces) = (vec![Node { key, ..node(dead) }], vec![node(dead).key]);
        let rivals = [Order::WriteOff { nodes: vec![dead] }, Order::Revive { nodes, replaces }];
        let living = script.others(&[dead]);
        for ticket in 0..60 {
            match rng.random_range(0..12) {
                0..3 => script.start(waiting.pop().as_slice()),
                3 => script.world.cuts.clear(),
                4 => {
                    script.world.cuts.clear();
                    let side = living.iter().copied().filter(|_| rng.random_bool(0.3));
                    script.world.isolate(&Vec::from_iter(side));
                }
                5 if !waiting.contains(&new[5]) => {
                    wipe(&mut script, new[5]);
                    script.start(&[new[5]]);
                }
                _ => {
                    let order = script.sign_order(rivals[rng.random_range(0..2)].clone());
                    script.world.submit(living[rng.random_range(0..living.len())], ticket, order);
                }
            }
            script.world.sleep(rng.random_range(0..300));
        }
        script.world.cuts.clear();
        script.start(&waiting);
        script.world.sleep(15_000);
        let holds = |order: &Order| {
            let mut cores = living.iter().filter_map(|id| script.world.core(*id));
            cores.any(|core| core.witness().orders().any(|it| it.order == *order))
        };
        let held = rivals.each_ref().map(holds);
        assert_ne!(held, [true; 2], "seed {seed}");
        winners.insert(held);
    }
    assert!(winners.contains(&[true, false]) && winners.contains(&[false, true]));
}

/// K111. No node catches up while a shard is lost, so the founders alone must do for its rebuild.
#[test]
fn a_lost_shard_is_rebuilt_although_blank_newcomers_have_joined_meanwhile() {
    let (mut script, lost) = with_a_lost_shard();
    let new = add_blank(&mut script, 5);
    script.start(&new);
    script.world.sleep(20_000);
    let rebuild = script.rebuild(0, &script.others(&lost));
    script.order(0, rebuild).unwrap();
    script.rotate(0);
}

/// Two of seven nodes are written off. They held most of the committee's shard, and none of the fleet committee's.
fn with_a_lost_shard() -> (Script, Vec<NodeId>) {
    let mut script = Script::new(Scenario::calm(7, 3, 2));
    let kept = script.replicas(0);
    script.turn_to(1 - Name::fleet().shard(2));
    let spares = |it: &NodeId| *it != 0 && !kept.contains(it);
    let lost = Vec::from_iter(script.replicas(0).into_iter().filter(spares).take(2));
    script.cut_power(&lost);
    script.world.sleep(3000);
    script.order(0, Order::WriteOff { nodes: lost.clone() }).unwrap();
    (script, lost)
}

pub fn wipe(script: &mut Script, id: NodeId) {
    script.cut_power(&[id]);
    let machine = script.world.machine(id);
    (machine.disk, machine.data) = (SimDisk::new(id.into()), Data::Blank);
}

/// K111. Each wiped node has long had all that the others hold before the next is wiped.
#[test]
fn a_lost_shard_is_rebuilt_although_witnesses_were_wiped_meanwhile() {
    let (mut script, lost) = with_a_lost_shard();
    let survivors = script.replicas(0);
    for id in script.others(&survivors).into_iter().rev().take(2) {
        wipe(&mut script, id);
        script.start(&[id]);
        script.world.sleep(30_000);
    }
    let rebuild = script.rebuild(0, &script.others(&lost));
    script.order(0, rebuild).unwrap();
    script.rotate(0);
}

#[test]
fn newcomers_that_have_witnessed_are_waited_for_if_their_disks_are_empty() {
    let (mut script, new) = growing(5, 6, 1);
    script.world.sleep(1000);
    script.start(&new);
    script.world.sleep(20_000);
    script.rotate(0);
    script.cut_power(&script.others(&[]));
    new.into_iter().for_each(|id| wipe(&mut script, id));
    restart_all_but(&mut script, &[]);
    let reports = script.fleet(0).reports;
    assert!(!reports.iter().flat_map(|it| &it.replicas).any(|it| it.serving));
}
