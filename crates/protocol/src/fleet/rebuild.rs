//! The orders that rebuild a lost shard and that revive nodes, as the fleet's status suggests them.

use super::{Node, Order};
use crate::reply::{FleetView, NetworkView, NodeReport};
use crate::{NodeId, ShardId};
use std::cmp::Reverse;

impl NodeReport {
    /// Whether its replica of `shard` may hold any of the log.
    pub fn holds_log_of(&self, shard: ShardId) -> bool {
        self.replicas.iter().any(|it| it.shard == shard && it.term > 0)
    }

    /// How good its copy of `shard` is: by how far it has come, and by that if it has the history too.
    /// A rebuild must keep a best copy by each measure, as far as it has places.
    pub fn worth_of(&self, shard: ShardId) -> [u64; 2] {
        let replica = self.replicas.iter().find(|it| it.shard == shard);
        replica
            .map_or([0; 2], |it| [it.applied, if it.entries_to_copy == 0 { it.applied } else { 0 }])
    }
}

impl FleetView {
    /// The nodes that hold what is left of a lost shard: its last voters, and then those that have
    /// applied most. A rebuild must name as many of them as it has room for. If that is not all, the
    /// [best copies](NodeReport::worth_of) come first.
    pub fn survivors(&self, shard: ShardId) -> Vec<NodeId> {
        let (voters, gone) =
            (&self.network.shards[shard as usize].replicas, &self.network.written_off);
        let holders = self.reports.iter().filter(|it| it.holds_log_of(shard));
        let mut holders = Vec::from_iter(holders.filter(|it| !gone.contains(&it.node)));
        holders.sort_by_key(|report| {
            let replicas = report.replicas.iter().filter(|it| it.shard == shard);
            (!voters.contains(&report.node), Reverse(replicas.map(|it| it.applied).max()))
        });
        let left = self.network.nodes.iter().filter(|it| !gone.contains(&it.id)).count();
        if holders.len() > left.min(self.network.replicas as usize) {
            for measure in [1, 0] {
                let best = (0..holders.len())
                    .min_by_key(|at| Reverse(holders[*at].worth_of(shard)[measure]));
                holders[..=best.expect("there is a holder")].rotate_right(1);
            }
        }
        holders.iter().map(|it| it.node).collect()
    }

    /// The order that rebuilds `shard` on `replicas`.
    pub fn rebuild(&self, shard: ShardId, replicas: Vec<NodeId>) -> Order {
        let old = &self.network.shards[shard as usize];
        match self.survivors(shard).is_empty() {
            true => Order::Rebuild { shard, lineage: old.lineage + 1, replicas },
            false => Order::Resume { shard, lineage: old.lineage + 1, replicas, log: old.log },
        }
    }
}

impl NetworkView {
    /// The orders that give `nodes` the places of those with their numbers. The first lets them in,
    /// unless that was done before. The last lists them, once the fleet committee's shard serves.
    pub fn revive(&self, nodes: &[Node]) -> Vec<Order> {
        let with_old_key = |new: &Node| {
            let old = self.nodes.iter().find(|old| old.id == new.id && *old != new)?;
            Some((new.clone(), old.key))
        };
        let (from_version, put, remove) = (self.roster_version, nodes.to_vec(), Vec::new());
        let (nodes, replaces): (Vec<_>, _) = nodes.iter().filter_map(with_old_key).unzip();
        let revival = (!nodes.is_empty()).then_some(Order::Revive { nodes, replaces });
        revival.into_iter().chain([Order::ChangeRoster { from_version, put, remove }]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reply::{ReplicaReport, ShardView};

    #[test]
    fn a_full_learner_comes_before_empty_ones_so_that_a_rebuild_has_room_for_it() {
        let report = |(node, applied)| {
            let replicas = vec![ReplicaReport { term: 1, applied, ..Default::default() }];
            NodeReport { node, replicas, ..Default::default() }
        };
        let fleet = FleetView {
            network: NetworkView {
                network: quorate_crypto::Hash::ZERO,
                limits: Default::default(),
                retention_ms: None,
                replicas: 3,
                roster_version: 1,
                next_node: 6,
                nodes: Vec::new(),
                written_off: vec![0, 1],
                shards: vec![ShardView { lineage: 0, log: 0, lost: true, replicas: vec![0, 1, 2] }],
            },
            reports: [(2, 0), (3, 0), (4, 0), (5, 90)].map(report).into(),
            down: Vec::new(),
            order_epoch: None,
            older_rosters: Vec::new(),
            drained: Vec::new(),
            on_hold: false,
            unvouched: Vec::new(),
            excused: Vec::new(),
            regions: None,
        };
        assert_eq!(fleet.survivors(0), [5, 2, 3, 4]);
    }
}
