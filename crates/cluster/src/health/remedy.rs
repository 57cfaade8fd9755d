//! The one thing to do next for a fleet that ails. `quorate fleet recover` does it, or says how.

use super::{Health, ShardState};
use quorate_protocol::majority::is_majority;
use quorate_protocol::{NodeId, ShardId};
use serde::Serialize;
use std::collections::BTreeSet;

/// The next step towards a fleet in which every shard serves and rotates, and no written-off node is left.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[serde(rename_all = "snake_case", tag = "step")]
#[allow(missing_docs, reason = "each variant explains its field")]
pub enum Remedy {
    /// No step is left. The fleet may still be short of nodes.
    Nothing,
    /// Some shard does not serve or rotate yet, and needs nobody's help.
    Wait,
    /// Two timelines have met.
    ChooseTimeline,
    /// These nodes have empty disks, which must be mounted or accepted.
    MountDisks { nodes: Vec<NodeId> },
    /// These nodes run, and do not answer a shard that waits for them.
    MendNodes { nodes: Vec<NodeId> },
    /// These nodes are down, and no order can do without them.
    StartNodes { nodes: Vec<NodeId> },
    /// Shards or their rotations wait for these nodes, and one order can give them up.
    WriteOff { nodes: Vec<NodeId> },
    /// These shards have lost most of their replicas.
    Rebuild { shards: Vec<ShardId> },
    /// So many nodes must join before those that are written off can leave.
    AddNodes { count: usize },
    /// These nodes are written off, and still count against every majority.
    Remove { nodes: Vec<NodeId> },
}

impl Health {
    /// Steps that lose nothing come before those that give something up.
    pub fn remedy(&self) -> Remedy {
        let those = |state| self.shards.iter().filter(move |it| it.state == state);
        let (awaited, lost) = (Vec::from_iter(self.awaited()), those(ShardState::Lost));
        let (lost, left) =
            (Vec::from_iter(lost.map(|it| it.shard)), self.nodes - self.written_off.len());
        if those(ShardState::Forked).next().is_some() {
            Remedy::ChooseTimeline
        } else if self.lacks_disks {
            Remedy::MountDisks { nodes: self.blank.clone() }
        } else if !self.mute.is_empty() {
            Remedy::MendNodes { nodes: self.mute.clone() }
        } else if !self.later.is_empty() {
            Remedy::StartNodes { nodes: self.later.clone() }
        } else if !awaited.is_empty() && self.takes_orders {
            let nodes = BTreeSet::from_iter(self.left_out_by(&awaited).into_iter().chain(awaited));
            Remedy::WriteOff { nodes: nodes.into_iter().collect() }
        } else if !self.missing_witnesses.is_empty() {
            Remedy::StartNodes { nodes: self.missing_witnesses.clone() }
        } else if !awaited.is_empty()
            || !is_majority(left.saturating_sub(self.down.len()), self.nodes)
        {
            let nodes = BTreeSet::from_iter(self.down.iter().copied().chain(awaited));
            Remedy::StartNodes { nodes: nodes.into_iter().collect() }
        } else if !lost.is_empty() {
            Remedy::Rebuild { shards: lost }
        } else if !self.serving || self.few_witnesses {
            Remedy::Wait
        } else if self.written_off.is_empty() {
            Remedy::Nothing
        } else if left < self.replicas as usize {
            Remedy::AddNodes { count: self.replicas as usize - left }
        } else {
            Remedy::Remove { nodes: self.written_off.clone() }
        }
    }
}
