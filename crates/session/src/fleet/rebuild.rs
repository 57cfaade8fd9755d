//! Chooses the nodes on which lost shards start again.

use crate::error::{Stop, failure, usage};
use anyhow::{Result, ensure};
use quorate_client::words::numbered;
use quorate_protocol::fleet::{Chooser, Order};
use quorate_protocol::majority::is_majority;
use quorate_protocol::reply::FleetView;
use quorate_protocol::{NodeId, Refusal, ShardId, Unknown};
use std::collections::{BTreeMap, BTreeSet};

/// Shards that may be lost. Only its witnesses can find a shard so, and too few of them may answer.
fn in_doubt(fleet: &FleetView) -> impl Iterator<Item = ShardId> {
    (0..).zip(&fleet.network.shards).filter_map(|(shard, view)| {
        let gone = view.replicas.iter().filter(|it| fleet.network.written_off.contains(it));
        let mut replicas = fleet.reports.iter().flat_map(|it| &it.replicas);
        let may_be_lost = !view.lost
            && is_majority(gone.count(), view.replicas.len())
            && !replicas.any(|it| it.shard == shard && it.serving);
        may_be_lost.then_some(shard)
    })
}

fn cannot_tell(shard: ShardId) -> anyhow::Error {
    let why = format!("shard {shard} may be lost; see `quorate fleet status`");
    failure(Unknown::WaitingForWitnesses { shard }).context(why)
}

/// Fails if a plan for every lost shard may have missed some.
pub fn check_none_left_out(fleet: &FleetView) -> Result<()> {
    let left_out = Vec::from_iter(in_doubt(fleet));

    let summary = format!(
        "this leaves out {}, which may be lost too; see `quorate fleet status`",
        numbered("shard", &left_out)
    );
    ensure!(left_out.is_empty(), Stop::Incomplete(summary));
    Ok(())
}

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
        if in_doubt(fleet).any(|it| it == *shard) {
            return Err(cannot_tell(*shard));
        }
        let why =
            format!("shard {shard} is not lost: a majority of its replicas are not written off");
        return Err(failure(Refusal::order(why)));
    }
    if let Some(shard) = in_doubt(fleet).next()
        && network.shards.iter().all(|it| !it.lost)
    {
        return Err(cannot_tell(shard));
    }
    let mut load: BTreeMap<NodeId, usize> = (fleet.reports.iter())
        .filter(|report| !report.disk_low && !gone.contains(&report.node))
        .map(|report| (report.node, report.replicas.len()))
        .collect();
    let left = network.nodes.iter().filter(|node| !gone.contains(&node.id)).count();
    let order = |shard: ShardId| {
        let (wanted, mut replicas) = (left.min(network.replicas as usize), fleet.survivors(shard));
        replicas.truncate(wanted);
        // A survivor that was removed is in no zone that the map knows.
        let listed = Vec::from_iter(network.nodes.iter().filter(|it| replicas.contains(&it.id)));
        let mut chooser = Chooser::new(wanted - replicas.len() + listed.len(), []);
        chooser.keep(listed.iter().copied());
        chooser
            .fill(network.nodes.iter().filter(|it| load.contains_key(&it.id)), |it| load[&it.id]);
        if !chooser.is_full() {
            let why = format!("only {} nodes are up with room on their disks", load.len());
            return Err(failure(Refusal::order(why)));
        }
        for newcomer in chooser.ids().split_off(listed.len()) {
            load.entry(newcomer).and_modify(|replicas| *replicas += 1);
            replicas.push(newcomer);
        }
        Ok(fleet.rebuild(shard, replicas))
    };
    all.filter(|shard| if shards.is_empty() { lost(shard) } else { shards.contains(shard) })
        .map(order)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_protocol::reply::{NetworkView, ShardView};

    #[test]
    fn a_shard_in_doubt_beside_a_lost_one_is_neither_denied_nor_passed_over() {
        let shard = |lost, replicas: [NodeId; 3]| ShardView {
            lineage: 0,
            log: 0,
            lost,
            replicas: replicas.into(),
        };
        let network = NetworkView {
            network: quorate_crypto::Hash::ZERO,
            limits: Default::default(),
            retention_ms: None,
            replicas: 3,
            roster_version: 1,
            next_node: 5,
            nodes: Vec::new(),
            written_off: vec![0, 1],
            shards: vec![shard(true, [0, 1, 2]), shard(false, [2, 3, 4]), shard(false, [0, 1, 3])],
        };
        let (reports, down, older_rosters) = Default::default();
        let mut fleet = FleetView {
            network,
            reports,
            down,
            order_epoch: None,
            older_rosters,
            drained: Vec::new(),
            on_hold: false,
            unvouched: Vec::new(),
            excused: Vec::new(),
            regions: None,
        };
        let code_for = |shard| {
            plan(&fleet, &[shard])
                .err()
                .map(|it| quorate_api::exit_code(it.downcast_ref().unwrap()))
        };
        assert_eq!([0, 1, 2].map(code_for), [None, Some(3), Some(6)]);
        assert!(matches!(
            check_none_left_out(&fleet).unwrap_err().downcast(),
            Ok(Stop::Incomplete(_))
        ));
        fleet.network.shards.pop();
        check_none_left_out(&fleet).unwrap();
    }
}
