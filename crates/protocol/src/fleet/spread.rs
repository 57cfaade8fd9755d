//! Keeps most of a shard off any one machine, since its loss would take the shard's decisions.
//!
//! A plan keeps its cells as the fleet changes, and a new cell takes whatever nodes are left. Plans
//! are stored and replayed, so a crowded one is put right here, each time that it is read.

use super::Node;
use crate::NodeId;
use std::collections::BTreeMap;

/// Whether `node` would give its machine more than half of a shard of `replicas` that has `others`.
pub fn crowds<'a>(node: &Node, others: impl Iterator<Item = &'a Node>, replicas: usize) -> bool {
    others.filter(|it| it.machine() == node.machine()).count() >= replicas / 2
}

/// Whether these nodes keep a majority without any one machine, and so could each shard.
pub fn outlive_any_machine<'a>(nodes: impl Iterator<Item = &'a Node>, replicas: usize) -> bool {
    let sizes = machine_sizes(nodes);
    let all: usize = sizes.iter().sum();
    can_spread(&sizes, replicas) && sizes.iter().all(|size| 2 * size < all)
}

/// The same shards, where each replica that crowds its machine has gone to a node elsewhere.
pub(super) fn spread(shards: &[Vec<NodeId>], nodes: &[Node]) -> Vec<Vec<NodeId>> {
    let replicas = shards.first().map_or(0, Vec::len);
    if !can_spread(&machine_sizes(nodes.iter()), replicas) {
        return shards.to_vec();
    }
    let by_id = BTreeMap::from_iter(nodes.iter().map(|node| (node.id, node)));
    let spread_one = |(shard, planned): (u64, &Vec<NodeId>)| {
        let mut kept: Vec<&Node> = Vec::new();
        let fits = |node: &Node, kept: &[&Node]| {
            kept.iter().all(|it| it.id != node.id) && !crowds(node, kept.iter().copied(), replicas)
        };
        for node in planned.iter().map(|id| by_id[id]) {
            if fits(node, &kept) {
                kept.push(node);
            }
        }
        while kept.len() < replicas {
            // The last key lets shards differ, and keeps a shard's choice as other nodes come and go.
            let rank = |node: &&Node| {
                let machines = kept.iter().filter(|it| it.machine() == node.machine()).count();
                let zones = kept.iter().filter(|it| it.zone == node.zone).count();
                (machines, zones, (shard << 32 | u64::from(node.id)).wrapping_mul(GOLDEN_RATIO))
            };
            let best = nodes.iter().filter(|node| fits(node, &kept)).min_by_key(rank);
            kept.push(best.expect("the machines have room"));
        }
        kept.into_iter().map(|node| node.id).collect()
    };
    (0..).zip(shards).map(spread_one).collect()
}

/// The multiplier of Fibonacci hashing.
const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

fn machine_sizes<'a>(nodes: impl Iterator<Item = &'a Node>) -> Vec<usize> {
    let mut sizes = BTreeMap::<_, usize>::new();
    nodes.for_each(|node| *sizes.entry(node.machine()).or_default() += 1);
    sizes.into_values().collect()
}

fn can_spread(sizes: &[usize], replicas: usize) -> bool {
    sizes.iter().map(|size| (replicas / 2).min(*size)).sum::<usize>() >= replicas
}
