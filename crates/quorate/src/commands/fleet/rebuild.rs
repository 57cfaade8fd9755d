//! Chooses the nodes on which lost shards start again.

use crate::exit::{failure, usage};
use anyhow::Result;
use quorate_protocol::fleet::{Node, Order};
use quorate_protocol::reply::FleetView;
use quorate_protocol::{NodeId, Refusal, ShardId, Unknown};
use std::collections::{BTreeMap, BTreeSet};

/// Orders for `shards`, or for every lost shard if none is named.
pub fn plan(fleet: &FleetView, shards: &[ShardId]) -> Result<Vec<Order>> {
    let network = &fleet.network;
    let gone: BTreeSet<_> = network.written_off.iter().collect();
    let lost = |shard: &ShardId| network.shards[*shard as usize].lost;
    let all = 0..network.shards.len() as ShardId;
    if let Some(shard) = shards.iter().find(|shard| !all.contains(shard)) {
        return Err(usage(format!("there is no shard {shard}; the network has {}", all.end)));
    }
    if let Some(shard) = shards.iter().find(|shard| !lost(shard)) {
        let why =
            format!("shard {shard} is not lost: a majority of its replicas are not written off");
        return Err(failure(Refusal::order(why)));
    }
    // Only its witnesses can find a shard lost, and too few of them may answer.
    let is_in_doubt = |shard: &ShardId| {
        let placed = &network.shards[*shard as usize].replicas;
        let mut replicas = fleet.reports.iter().flat_map(|it| &it.replicas);
        2 * placed.iter().filter(|it| gone.contains(it)).count() > placed.len()
            && !replicas.any(|it| it.shard == *shard && it.serving)
    };
    if let Some(shard) = all.clone().find(is_in_doubt)
        && network.shards.iter().all(|it| !it.lost)
    {
        let why = format!("shard {shard} may be lost; see `quorate fleet status`");
        return Err(failure(Unknown::WaitingForWitnesses { shard }).context(why));
    }
    let mut load: BTreeMap<NodeId, usize> = (fleet.reports.iter())
        .filter(|report| !report.disk_low && !gone.contains(&report.node))
        .map(|report| (report.node, report.replicas.len()))
        .collect();
    let left = network.nodes.iter().filter(|node| !gone.contains(&node.id)).count();
    let order = |shard: ShardId| {
        let old = &network.shards[shard as usize];
        let mut chosen: Vec<&Node> = Vec::new();
        while chosen.len() < left.min(network.replicas as usize) {
            let crowding = |node: &&Node| {
                let machines =
                    chosen.iter().filter(|other| other.machine() == node.machine()).count();
                (
                    machines,
                    chosen.iter().filter(|other| other.zone == node.zone).count(),
                    load[&node.id],
                )
            };
            let free = |node: &&Node| load.contains_key(&node.id) && !chosen.contains(node);
            let best = network.nodes.iter().filter(free).min_by_key(crowding).ok_or_else(|| {
                failure(Refusal::order(format!(
                    "only {} nodes are up with room on their disks",
                    load.len()
                )))
            })?;
            load.entry(best.id).and_modify(|replicas| *replicas += 1);
            chosen.push(best);
        }
        let replicas = chosen.iter().map(|node| node.id).collect();
        Ok(Order::Rebuild { shard, lineage: old.lineage + 1, replicas })
    };
    all.filter(|shard| if shards.is_empty() { lost(shard) } else { shards.contains(shard) })
        .map(order)
        .collect()
}
