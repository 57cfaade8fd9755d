//! Whether some nodes may be stopped now, or even lose their disks.

use super::{Health, ShardHealth, ShardState};
use quorate_protocol::majority::greatest_minority;
use quorate_protocol::{NodeId, ShardId};
use serde::Serialize;
use std::collections::BTreeSet;

/// Why they may not.
#[derive(Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case", tag = "obstacle")]
#[allow(missing_docs, reason = "each names its shard")]
pub enum Obstacle {
    /// Rotations would stop, for want of a majority of sure witnesses in a roster that still has a say.
    FewWitnesses,
    /// No node would be left whose certificate clients accept.
    NoCertificate,
    /// It was removed, but some shard has yet to leave it, and would wait for it after a power cut.
    StillNeeded,
    /// The shard does not serve as it is.
    NotServing { shard: ShardId },
    /// It might be left without a majority of sure replicas.
    FewVoters { shard: ShardId },
    /// No running replica would have its history. If disks are to go: no majority would.
    FewCopies { shard: ShardId },
    /// It would refuse new decisions, for want of a majority of replicas with room on their disks.
    FewWithRoom { shard: ShardId },
}

impl Health {
    /// A node that does not report is taken to be down, and its disk to be lost. So is one that is stopping.
    pub fn obstacles_to_stopping(&self, nodes: &[NodeId], loses_disks: bool) -> Vec<Obstacle> {
        let going = &[nodes, &self.stopping].concat();
        // Such a node may reach the others only through one of those that are to stop.
        let unheard = self.shards.iter().flat_map(|it| &it.unheard).chain(&self.unreached);
        let unheard = BTreeSet::from_iter(unheard);
        let stays = |node: NodeId| {
            !nodes.contains(&node) && !self.witnesses.is_stopping(node) && !unheard.contains(&node)
        };
        let is_touched = |roster: &BTreeSet<NodeId>| nodes.iter().any(|node| roster.contains(node));
        let are_few = self.witnesses.short_rosters(stays).any(is_touched)
            || self.may_relapse && nodes.iter().any(|node| self.is_removed(*node));
        let is_refused = |node: &NodeId| self.bad_certificate.contains(node);
        let mut left = self.roster.iter().filter(|it| self.witnesses.counts(**it) && stays(**it));
        let shuts_out = !nodes.iter().all(is_refused) && left.all(is_refused);
        let witnessing = self.still_witnessing.iter().filter(|_| !self.healthy);
        let mut needed = self.shards.iter().flat_map(|it| &it.leaving).chain(witnessing);
        let fleet = are_few
            .then_some(Obstacle::FewWitnesses)
            .or(needed.any(|it| nodes.contains(it)).then_some(Obstacle::StillNeeded))
            .or(shuts_out.then_some(Obstacle::NoCertificate));
        let holds =
            |it: &&ShardHealth| it.replicas.iter().chain(&it.unplaced).any(|it| nodes.contains(it));
        let touched = self.shards.iter().filter(holds);
        fleet
            .into_iter()
            .chain(touched.filter_map(|it| self.obstacle(it, going, loses_disks)))
            .collect()
    }

    fn obstacle(&self, it: &ShardHealth, nodes: &[NodeId], loses_disks: bool) -> Option<Obstacle> {
        let ShardHealth { shard, ref replicas, .. } = *it;
        // Halfway through a move it has more replicas, and needs a majority of the old and of the new.
        let minority = greatest_minority(replicas.len().min(self.replicas as usize));
        let among = |nodes: &[NodeId]| replicas.iter().filter(|node| nodes.contains(node)).count();
        let voteless = [nodes, &it.missing, &it.leaving, &it.unsure, &it.unheard].concat();
        // A replaced disk counts as lost until its node has caught up with every shard.
        let lost = if loses_disks { &self.blank[..] } else { &[] };
        let copyless = among(&[&voteless[..], &it.copying, &self.damaged, lost].concat());
        if it.state != ShardState::Serving {
            Some(Obstacle::NotServing { shard })
        } else if among(&voteless) > minority || it.unplaced.iter().any(|it| nodes.contains(it)) {
            Some(Obstacle::FewVoters { shard })
        } else if copyless == replicas.len() || loses_disks && copyless > minority {
            Some(Obstacle::FewCopies { shard })
        } else {
            let with_low = |nodes: &[NodeId]| among(&[nodes, &self.disk_low].concat());
            let takes_room = with_low(nodes) > with_low(&[]);
            (takes_room && with_low(&voteless) > minority)
                .then_some(Obstacle::FewWithRoom { shard })
        }
    }
}
