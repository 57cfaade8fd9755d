//! The order that rebuilds a lost shard, as the fleet's status suggests it.

use super::Order;
use crate::reply::{FleetView, NodeReport};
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
