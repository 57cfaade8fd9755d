//! Names a consensus group, and turns its membership into the fleet's terms and back.

use quorate_consensus::Membership;
use quorate_protocol::ledger::Placement;
use quorate_protocol::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A consensus group. A shard gets a new one if it is rebuilt with no replica left.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Group {
    /// The shard that it serves.
    pub shard: ShardId,
    /// How many times that shard had been rebuilt when the group began.
    pub lineage: u32,
}

impl Group {
    /// One number for both fields. Later lineages have higher ones.
    pub fn id(self) -> u64 {
        u64::from(self.lineage) << 32 | u64::from(self.shard)
    }

    /// Undoes [`Group::id`].
    pub fn from_id(id: u64) -> Self {
        Self { shard: id as ShardId, lineage: (id >> 32) as u32 }
    }

    /// Whether a later order, or a rival one, has given its shard another log.
    pub fn is_superseded_by(self, placement: &Placement) -> bool {
        self.lineage <= placement.lineage && self.lineage != placement.log()
    }

    /// A node's rank as a stand-in for a dead replica. Every leader of the shard prefers the lowest.
    pub fn rank_as_stand_in(self, node: NodeId) -> u64 {
        xxh3_64_with_seed(&node.to_le_bytes(), self.shard.into())
    }

    /// One of its memberships, in the fleet's terms.
    pub fn placement(self, membership: &Membership) -> Placement {
        let list = |nodes: &BTreeSet<NodeId>| nodes.iter().copied().collect();
        let Membership { version, voters, outgoing, .. } = membership;
        Placement {
            lineage: self.lineage.saturating_add(Placement::resumptions(*version)),
            version: *version,
            voters: list(voters),
            outgoing: list(outgoing),
        }
    }

    /// The membership that a placement stands for, if it is one of this group.
    pub(crate) fn membership(self, placement: &Placement) -> Option<Membership> {
        let set = |nodes: &[NodeId]| nodes.iter().copied().collect();
        let Placement { version, voters, outgoing, .. } = placement;
        let membership = Membership {
            version: *version,
            voters: set(voters),
            outgoing: set(outgoing),
            learners: set(&[]),
        };
        (placement.log() == self.lineage && membership.is_valid()).then_some(membership)
    }
}
