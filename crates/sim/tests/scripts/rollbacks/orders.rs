//! A disk can hold an order of an abandoned time, and no record of a ledger that tells of that time.

use crate::script::Script;
use quorate_core::{Data, Stop, timeline};
use quorate_protocol::NodeId;
use quorate_protocol::fleet::Order;
use quorate_protocol::reply::Outcome;
use quorate_sim::Scenario;
use std::sync::Arc;

/// The only shard's three nodes, of nine, are down. Returns those and the others.
fn with_the_shard_down(seed: u64) -> (Script, Vec<NodeId>, Vec<NodeId>) {
    let mut script = Script::seeded(Scenario::calm(9, 3, 1), seed);
    let shard = script.replicas(0);
    script.cut_power(&shard);
    script.world.sleep(4000);
    let others = script.others(&shard);
    (script, shard, others)
}

#[test]
fn an_abandoned_write_off_stops_only_the_nodes_that_hold_it() {
    for (seed, disks, cuts_power) in (0..8).map(|it| (it, 1 + it as usize % 2, it % 4 >= 2)) {
        let (mut script, shard, others) = with_the_shard_down(seed);
        let (all, late) = (script.others(&[]), &others[..disks]);
        let copies = script.back_up(&all);
        script.order(others[0], Order::WriteOff { nodes: shard.clone() }).unwrap();
        script.world.sleep(3000);
        let abandoned = script.back_up(late);
        script.world.drop_frames();
        script.restore(&copies);
        script.rotate(shard[0]);
        let item = script.approved(shard[0]);
        script.world.sleep(3000);

        if cuts_power {
            script.restart(&all);
        }
        script.restore(&abandoned);
        // As a supervisor would, it is started again.
        for _ in 0..2 {
            script.world.sleep(10_000);
            for &id in late {
                let stopped = script.world.machine(id).stopped.take();
                assert!(
                    matches!(stopped, Some(Stop::Contradicted { .. })),
                    "seed {seed}: {stopped:?}"
                );
            }
            script.restart(late);
        }
        script.cut_power(late);
        for &id in late {
            timeline::give_up(Arc::new(script.world.machine(id).disk.clone()), &[0], 1).unwrap();
        }
        script.start(late);
        script.world.sleep(10_000);
        assert!(all.iter().all(|id| script.world.metrics(*id).is_some_and(|it| it.ready)));
        assert_eq!(script.outcome(shard[0], &item), Ok(Outcome::Approved));
    }
}

/// The two start together, and meet nobody else for some seconds. The rest may have had a power cut. A disk from
/// before the order knows as little as an empty one, and needs no record first.
#[test]
fn an_abandoned_write_off_does_not_enter_the_fleet_through_an_empty_disk() {
    for seed in 0..16 {
        let (mut script, shard, others) = with_the_shard_down(seed);
        let (all, pair @ [late, empty]) = (script.others(&[]), [others[4], others[5]]);
        let copies = script.back_up(&all);
        script.order(others[0], Order::WriteOff { nodes: shard.clone() }).unwrap();
        script.world.sleep(3000);
        let abandoned = script.back_up(&[late]);
        script.world.drop_frames();
        script.restore(&copies);
        let item = script.approved(shard[0]);
        script.world.sleep(3000);

        script.cut_power(if seed % 2 == 0 { &all } else { &pair });
        script.world.isolate(&pair);
        if seed % 4 < 2 {
            script.world.machine(empty).disk.wipe();
            script.world.machine(empty).data = Data::Blank;
        } else {
            script.restore(&copies[empty as usize..][..1]);
        }
        script.restore(&abandoned);
        script.start(&[empty]);
        script.world.sleep(10_000);
        script.world.cuts.clear();
        script.start(&script.others(&pair));
        script.world.sleep(20_000);
        let stopped = Vec::from_iter(all.iter().copied().filter(|id| !script.world.is_up(*id)));
        assert_eq!(stopped, [late], "seed {seed}");

        timeline::give_up(Arc::new(script.world.machine(late).disk.clone()), &[0], 1).unwrap();
        script.world.machine(late).stopped.take();
        script.start(&[late]);
        script.world.sleep(10_000);
        assert_eq!(script.outcome(shard[0], &item), Ok(Outcome::Approved), "seed {seed}");
    }
}

/// One node slept through the sweep, another through the order, and they are the first to meet.
#[test]
fn a_true_write_off_stops_no_node_that_slept_through_a_later_sweep() {
    for seed in 0..8 {
        let mut script = Script::seeded(Scenario::calm(13, 3, 1), seed);
        let shard = script.replicas(0);
        let [dead, unaware, sleeper, ..] = script.others(&shard)[..] else { unreachable!() };
        script.cut_power(&[dead, unaware]);
        script.world.sleep(4000);
        script.order(shard[0], Order::WriteOff { nodes: vec![dead] }).unwrap();
        script.world.sleep(3000);
        script.cut_power(&[sleeper]);
        script.restart(&shard);
        script.start(&[unaware]);
        script.approved(shard[0]);
        script.world.isolate(&[unaware, sleeper]);
        script.start(&[sleeper]);
        script.world.sleep(10_000);
        script.world.cuts.clear();
        script.world.sleep(10_000);
        for id in script.others(&[dead]) {
            assert!(script.world.metrics(id).is_some_and(|it| it.ready), "seed {seed}, node {id}");
            assert!(script.world.core(id).unwrap().written_off().contains(&dead));
        }
    }
}
