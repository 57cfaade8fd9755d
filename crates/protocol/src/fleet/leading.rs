//! Leading zones keep a fleet that spans regions near its clients.
//!
//! The fleet committee lists some zones, the best first. Each gets as many replicas of every shard as a
//! zone may have, and the first leads. With two of five in each of two near zones, a shard has a
//! near majority even after one death.

use super::spread::lot;
use super::{Chooser, FleetError, Node, Roster};
use crate::{NodeId, ShardId};
use std::collections::{BTreeMap, BTreeSet};

/// A shard has at most five replicas, so a later zone could hold none.
const MOST_LEADING_ZONES: usize = 5;

impl Roster {
    /// The zones in which shards should be led, the best first. With none, all zones lead alike.
    pub fn leading_zones(&self) -> &[String] {
        &self.ordered.leading_zones
    }

    /// The place of a node's zone among the leading ones, where less is better. All other zones come last.
    pub fn rank_of_zone(&self, node: NodeId) -> usize {
        let zones = self.leading_zones();
        self.node(node).map_or(zones.len(), |node| rank_of_zone(zones, node))
    }
}

pub(super) fn rank_of_zone(leading: &[String], node: &Node) -> usize {
    leading.iter().position(|zone| *zone == node.zone).unwrap_or(leading.len())
}

pub(super) fn check_list(zones: &[String]) -> Result<(), FleetError> {
    let is_sound =
        zones.len() <= MOST_LEADING_ZONES && BTreeSet::from_iter(zones).len() == zones.len();
    is_sound.then_some(()).ok_or(FleetError::LeadingZones { most: MOST_LEADING_ZONES })
}

/// Whether these zones can be told to lead among `nodes`. One may lose its nodes later, and is then passed over.
pub fn check_leading_zones(zones: &[String], nodes: &[Node]) -> Result<(), FleetError> {
    check_list(zones)?;
    let known = BTreeSet::from_iter(nodes.iter().map(Node::zone));
    zones.iter().find(|zone| !known.contains(zone.as_str())).map_or(Ok(()), |zone| {
        let known = Vec::from_iter(known.iter().copied()).join(", ");
        Err(FleetError::UnknownZone { zone: zone.clone(), known })
    })
}

/// The same shards, with as many replicas in each leading zone as it may have.
///
/// A shard keeps what it can of its nodes, and outlives every machine and zone that it did before.
pub(super) fn gather(
    shards: Vec<Vec<NodeId>>,
    nodes: &[Node],
    leading: &[String],
) -> Vec<Vec<NodeId>> {
    if leading.is_empty() {
        return shards;
    }
    let by_id = BTreeMap::from_iter(nodes.iter().map(|node| (node.id, node)));
    let members = |zone| (zone, Vec::from_iter(nodes.iter().filter(|it| it.zone() == zone)));
    let zones = Vec::from_iter(leading.iter().map(String::as_str).map(members));
    let gather_one = |(shard, planned): (ShardId, Vec<NodeId>)| {
        let present = Vec::from_iter(planned.iter().map(|id| by_id[id]));
        let mut choice = Chooser::as_safe_as(&present);
        for (zone, members) in &zones {
            let own = present.iter().filter(|it| it.zone() == *zone);
            for _ in 0..(planned.len() / 2).max(1) {
                if choice.take_best(own.clone().copied(), |_| ()).is_none() {
                    choice.take_best(members.iter().copied(), |it| lot(shard, it));
                }
            }
        }
        choice.keep(present.iter().copied());
        if choice.is_full() { choice.ids() } else { planned }
    };
    (0..).zip(shards).map(gather_one).collect()
}
