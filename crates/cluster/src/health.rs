//! Reading the fleet's reports: what still keeps a cluster from serving, or from having moved.

use quorate_rules::reply::{FleetView, ReplicaReport};
use quorate_rules::{NodeId, ShardId};
use std::collections::BTreeMap;

/// `Ok` once every shard has a serving leader, and each of `running` is sure of all it holds.
pub fn serving(fleet: &FleetView, running: &[NodeId]) -> Result<(), String> {
    if let Some(node) = running.iter().find(|node| **node >= fleet.network.next_node) {
        return Err(format!("node {node} has not been voted in"));
    }
    if let Some(node) = running.iter().find(|node| fleet.down.contains(node)) {
        return Err(format!("node {node} does not report"));
    }
    let mut shards: BTreeMap<ShardId, Vec<&ReplicaReport>> = BTreeMap::new();
    for replica in fleet.reports.iter().flat_map(|report| &report.replicas) {
        shards.entry(replica.shard).or_default().push(replica);
    }
    for shard in 0..fleet.network.shards.len() as ShardId {
        let replicas = shards.remove(&shard).unwrap_or_default();
        if !replicas.iter().any(|replica| replica.leads && replica.serving) {
            return Err(match replicas.iter().find(|replica| !replica.waiting_for.is_empty()) {
                Some(replica) => format!("shard {shard} waits for nodes {:?}", replica.waiting_for),
                None => format!("shard {shard} has no serving leader"),
            });
        }
    }
    for report in fleet.reports.iter().filter(|report| running.contains(&report.node)) {
        if let Some(replica) = report.replicas.iter().find(|replica| !replica.sure) {
            return Err(format!("node {} is catching up on shard {}", report.node, replica.shard));
        }
    }
    Ok(())
}

/// `Ok` once every shard is witnessed by roster `version`, and lives where that roster plans.
pub fn moved(fleet: &FleetView, version: u64) -> Result<(), String> {
    let replicas = fleet.reports.iter().flat_map(|report| &report.replicas);
    let mut leaders = replicas.filter(|replica| replica.leads);
    match leaders.find(|leader| leader.moving || leader.roster_version < version) {
        Some(leader) => Err(format!("shard {} is still moving", leader.shard)),
        None => Ok(()),
    }
}
