//! What the shards would lose with the disks that an order gives up.

use quorate_protocol::majority::{is_majority, least_majority};
use quorate_protocol::reply::NetworkView;
use quorate_protocol::{NodeId, ShardId};
use std::collections::BTreeSet;

/// The shards that a write-off would harm.
#[derive(Debug)]
pub struct WriteOffCost {
    /// These lose their majority, so that only a rebuild helps.
    pub lost: Vec<ShardId>,
    /// These may lose it in the middle of a move.
    pub moving: Vec<ShardId>,
    /// These are left with a bare majority.
    pub bare: Vec<ShardId>,
}

impl WriteOffCost {
    /// That of `nodes`, on top of those that are written off already.
    pub fn of(network: &NetworkView, nodes: &[NodeId]) -> Self {
        let gone: BTreeSet<_> = network.written_off.iter().chain(nodes).collect();
        let (mut lost, mut moving, mut bare) = (Vec::new(), Vec::new(), Vec::new());
        let usual = network.replicas as usize;
        for (shard, view) in (0..).zip(&network.shards) {
            let left = view.replicas.iter().filter(|node| !gone.contains(node)).count();
            if !view.replicas.iter().any(|node| nodes.contains(node)) {
                continue;
            } else if view.replicas.len() > usual && is_majority(view.replicas.len() - left, usual)
            {
                // These are the old voters and the new together.
                moving.push(shard);
            } else if are_most(&view.replicas, |node| gone.contains(node)) {
                lost.push(shard);
            } else if left == least_majority(view.replicas.len()) {
                bare.push(shard);
            }
        }
        Self { lost, moving, bare }
    }
}

/// The shards of which a revival of `nodes` gives up most disks.
pub fn lost_by_revival(network: &NetworkView, nodes: &[NodeId]) -> Vec<ShardId> {
    let is_lost = |node: &NodeId| nodes.contains(node) || network.written_off.contains(node);
    let shards = (0..).zip(&network.shards).filter(|(_, it)| are_most(&it.replicas, is_lost));
    shards.map(|(shard, _)| shard).collect()
}

fn are_most(replicas: &[NodeId], counts: impl Fn(&NodeId) -> bool) -> bool {
    is_majority(replicas.iter().filter(|node| counts(node)).count(), replicas.len())
}
