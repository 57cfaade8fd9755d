//! Several disks have a write-off that was undone (Y104).

use crate::script::Script;
use quorate_core::Stop;
use quorate_protocol::fleet::Order;
use quorate_protocol::*;
use quorate_sim::Scenario;
use quorate_store::SimImage;

/// Seven nodes whose shard's replicas were written off, which was undone by putting every disk back.
struct Undone {
    script: Script,
    replicas: Vec<NodeId>,
    /// The disks of the four other nodes, with that order.
    abandoned: Vec<(NodeId, SimImage)>,
}

fn undo_a_write_off(seed: u64) -> Undone {
    let mut script = Script::seeded(Scenario::calm(7, 3, 1), seed);
    let replicas = script.replicas(0);
    let (others, before) = (script.others(&replicas), script.back_up(&script.others(&[])));
    script.cut_power(&replicas);
    script.world.sleep(4000);
    script.order(others[0], Order::WriteOff { nodes: replicas.clone() }).unwrap();
    script.world.sleep(3000);
    let abandoned = script.back_up(&others);
    script.world.drop_frames();
    script.restore(&before);
    script.rotate(replicas[0]);
    script.approved(replicas[0]);
    script.world.sleep(3000);
    script.cut_power(&script.others(&[]));
    script.world.drop_frames();
    Undone { script, replicas, abandoned }
}

/// Whether a node stops for the other timeline, or the status shows it.
fn abandoned_disks_are_noticed(count: usize) -> bool {
    let Undone { mut script, replicas, abandoned } = undo_a_write_off(1);
    let disks = &abandoned[4 - count..];
    script.restore(disks);
    script.start(&script.others(&[]));
    script.world.sleep(60_000);
    let has_stopped = |(id, _): &(NodeId, _)| {
        matches!(script.world.machine(*id).stopped, Some(Stop::Contradicted { .. }))
    };
    disks.iter().any(has_stopped)
        || script.fleet(replicas[0]).reports.iter().any(|it| !it.branches.is_empty())
}

#[test]
fn several_disks_with_an_abandoned_write_off_are_noticed() {
    assert!(abandoned_disks_are_noticed(1));
    assert!(abandoned_disks_are_noticed(2));
    assert!(abandoned_disks_are_noticed(3), "no node stops, and none shows a fork");
}
