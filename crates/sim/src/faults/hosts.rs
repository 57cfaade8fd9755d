//! Whose restarts and losses count against a shard that may be on the move.

use crate::World;
use quorate_protocol::{NodeId, ShardId};
use std::collections::BTreeSet;

/// By shard: every node that has been a member since the shard last rested on ready nodes.
pub(crate) struct Hosts(Vec<BTreeSet<NodeId>>);

impl Hosts {
    pub fn new(world: &World) -> Self {
        let planned = |shard| world.first_roster.founding_replicas(shard).iter().copied().collect();
        Self((0..world.scenario.shards).map(planned).collect())
    }

    pub fn of(&self, shard: ShardId) -> &BTreeSet<NodeId> {
        &self.0[shard as usize]
    }

    /// A node is let go only once all who stay hold the whole history, and agree that they are all.
    pub fn update(&mut self, world: &World, is_well: impl Fn(NodeId) -> bool) {
        for (shard, hosts) in (0..).zip(&mut self.0) {
            let membership = |id| world.replica(id, shard)?.membership();
            hosts.extend(world.ids().filter_map(membership).flat_map(|it| it.members()));
            let mut at_rest = None;
            for own in world.ids().filter_map(membership) {
                let agrees = |id| membership(id) == Some(own) && is_well(id);
                if hosts.len() > own.voters.len() && !own.is_joint() && own.members().all(agrees) {
                    at_rest = Some(own);
                }
            }
            if let Some(membership) = at_rest {
                *hosts = membership.members().collect();
            }
        }
    }
}
