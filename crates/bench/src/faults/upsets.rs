//! Which nodes the faults have weakened, and so which shards are upset.
//!
//! A node that was stopped counts as restarted, and one whose disk was replaced as lost, until it has
//! started again and reports itself sure. Where such nodes are half of a shard, the checker is told.

use super::clocks;
use super::scout::{Scout, Sighting};
use crate::announcements::Announcements;
use quorate_observer::Upset;
use quorate_protocol::reply::NetworkView;
use quorate_protocol::{NodeId, ShardId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// For a leader to hear its peers' clocks again.
const CLOCKS_HEARD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Upsets {
    /// Each restarted node, and when it was last started.
    restarted: BTreeMap<NodeId, Option<Instant>>,
    lost: BTreeSet<NodeId>,
    /// Each node whose clock may be wrong, and since when it has been set right.
    skewed: BTreeMap<NodeId, Option<Instant>>,
    /// What has been announced, and when its cause last held.
    in_force: Vec<(ShardId, Upset, Instant)>,
}

/// Of whom the lost nodes must stay a minority.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bound {
    EveryShard,
    TheFleet,
}

impl Upsets {
    pub fn note_stop(&mut self, node: NodeId) {
        self.restarted.insert(node, None);
    }

    pub fn note_start(&mut self, node: NodeId) {
        self.restarted.insert(node, Some(Instant::now()));
    }

    pub fn note_clock(&mut self, node: NodeId, is_wrong: bool) {
        self.skewed.insert(node, (!is_wrong).then(Instant::now));
    }

    pub fn wrong_clocks(&self) -> BTreeSet<NodeId> {
        self.skewed.iter().filter(|(_, right)| right.is_none()).map(|(node, _)| *node).collect()
    }

    /// Counts `nodes` as lost, unless that would be too many.
    pub fn admit_loss(&mut self, nodes: &[NodeId], bound: Bound, network: &NetworkView) -> bool {
        let is_lost = |id: &NodeId| nodes.contains(id) || self.is_hit(*id, Upset::Loss, network);
        let fleet: Vec<_> = network.nodes.iter().map(|node| node.id).collect();
        let mut shards = network.shards.iter().filter(|_| bound == Bound::EveryShard);
        let admitted =
            !is_half(&fleet, is_lost) && !shards.any(|it| is_half(&it.replicas, is_lost));
        if admitted {
            self.lost.extend(nodes);
            nodes.iter().for_each(|&node| self.note_stop(node));
        }
        admitted
    }

    fn is_hit(&self, node: NodeId, kind: Upset, network: &NetworkView) -> bool {
        match kind {
            Upset::Clocks | Upset::SplitClocks => self.skewed.contains_key(&node),
            _ if network.written_off.contains(&node) => true,
            Upset::Restart => self.restarted.contains_key(&node),
            Upset::Loss | Upset::FleetLoss => self.lost.contains(&node),
        }
    }

    pub fn are_over(&self) -> bool {
        self.in_force.is_empty()
    }

    /// Announces what has begun or is over. Call it between noting a fault and causing it.
    pub fn review(&mut self, scout: &Scout, announcements: &Announcements) {
        let sighting = scout.latest();
        let network = &sighting.fleet.network;
        self.restarted.retain(|&node, started| {
            !(started.is_some_and(|started| started < sighting.asked) && sighting.is_sure(node))
        });
        self.lost.retain(|node| self.restarted.contains_key(node));
        self.skewed
            .retain(|_, right| right.is_none_or(|since| since.elapsed() < 2 * clocks::CACHE));

        for (shard, view) in (0..).zip(&network.shards) {
            for kind in [Upset::Restart, Upset::Loss, Upset::Clocks] {
                let has_cause = is_half(&view.replicas, |&node| self.is_hit(node, kind, network));
                let place = self.in_force.iter().position(|it| (it.0, it.1) == (shard, kind));
                match place {
                    None if has_cause => {
                        announcements.make(Some(shard), kind, false);
                        self.in_force.push((shard, kind, Instant::now()));
                    }
                    Some(place) if has_cause => self.in_force[place].2 = Instant::now(),
                    Some(place) if has_recovered(self.in_force[place], &sighting, scout) => {
                        announcements.make(Some(shard), kind, true);
                        self.in_force.swap_remove(place);
                    }
                    _ => {}
                }
            }
        }
    }
}

fn is_half(group: &[NodeId], is_hit: impl Fn(&NodeId) -> bool) -> bool {
    2 * group.iter().filter(|node| is_hit(node)).count() >= group.len()
}

fn has_recovered(
    (shard, kind, since): (ShardId, Upset, Instant),
    sighting: &Sighting,
    scout: &Scout,
) -> bool {
    match kind {
        Upset::Clocks => scout.was_on_time_after(shard, since + CLOCKS_HEARD),
        _ => sighting.asked > since && sighting.is_serving(shard),
    }
}
