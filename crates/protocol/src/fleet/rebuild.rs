//! The orders that rebuild a lost shard and that revive nodes, as the fleet's status suggests them.

use super::{Node, Order};
use crate::reply::{FleetView, NetworkView, NodeReport};
use crate::{NodeId, ShardId};

impl NodeReport {
    /// Whether its replica of `shard` may hold any of the log.
    pub fn holds_log_of(&self, shard: ShardId) -> bool {
        self.replicas.iter().any(|it| it.shard == shard && it.term > 0)
    }
}

impl FleetView {
    /// The nodes that hold what is left of a lost shard, its last voters first. A rebuild must name
    /// as many of them as it has room for.
    pub fn survivors(&self, shard: ShardId) -> Vec<NodeId> {
        let holders = self.reports.iter().filter(|it| it.holds_log_of(shard)).map(|it| it.node);
        let mut nodes = Vec::from_iter(holders.filter(|it| !self.network.written_off.contains(it)));
        nodes.sort_by_key(|it| !self.network.shards[shard as usize].replicas.contains(it));
        nodes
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
