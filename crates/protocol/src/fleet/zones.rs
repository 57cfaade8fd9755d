//! Promise Z: which zones a fleet cannot lose. Orders, the status and the metrics all ask here.

use super::{Node, Roster, half_or_more};
use crate::majority::{greatest_minority, is_majority};
use crate::{NodeId, ShardId};
use std::collections::{BTreeMap, BTreeSet};

/// Of two zones, one always has half.
pub const LEAST_ZONES: usize = 3;

/// Whether the promise applies to a fleet of these nodes, with so many replicas of each shard.
pub fn has_enough_zones(nodes: &[Node], replicas: u32) -> bool {
    replicas > 1 && BTreeSet::from_iter(nodes.iter().map(Node::zone)).len() >= LEAST_ZONES
}

/// The zones without which no majority is left of the roster's `nodes`, or of the replicas of one of
/// the `shards`. Nodes that are written off count against the roster's majority.
pub fn fatal_zones<'a, 's>(
    nodes: &'a [Node],
    is_written_off: impl Fn(NodeId) -> bool,
    shards: impl Iterator<Item = &'s [NodeId]>,
) -> BTreeSet<&'a str> {
    let mut standing = BTreeMap::<_, usize>::new();
    for node in nodes.iter().filter(|node| !is_written_off(node.id)) {
        *standing.entry(node.zone()).or_default() += 1;
    }
    let all: usize = standing.values().sum();
    let of_the_roster =
        standing.into_iter().filter(|(_, own)| !is_majority(all - own, nodes.len()));
    let zone_of = BTreeMap::from_iter(nodes.iter().map(|node| (node.id, node.zone())));
    // A shard that is still on removed nodes is about to be elsewhere.
    let of_a_shard = shards.filter_map(|replicas| {
        let zones: Option<Vec<_>> = replicas.iter().map(|id| zone_of.get(id).copied()).collect();
        half_or_more(zones?.into_iter())
    });
    of_the_roster.chain(of_a_shard).map(|(zone, _)| zone).collect()
}

/// How many of a roster's `nodes` may be [excused](crate::ledger::Record::Excused) at once.
///
/// One that returns does not count until it is taken back. So the rest must keep a majority through the loss of
/// any zone. Below three zones, they keep half of the failures that the fleet could bear.
pub fn most_excused(nodes: &[Node], replicas: u32) -> usize {
    let spare = greatest_minority(nodes.len());
    if !has_enough_zones(nodes, replicas) {
        return spare / 2;
    }
    let mut sizes = BTreeMap::<_, usize>::new();
    nodes.iter().for_each(|node| *sizes.entry(node.zone()).or_default() += 1);
    spare.saturating_sub(sizes.into_values().max().unwrap_or(0))
}

impl Roster {
    /// Its [`fatal_zones`] once every shard is where it is planned. `serving` are its nodes where they
    /// really are, which differs after a restore.
    pub fn fatal_zones<'a>(
        &self,
        serving: &'a [Node],
        is_written_off: impl Fn(NodeId) -> bool,
    ) -> BTreeSet<&'a str> {
        let shards = (0..self.plan.shards.len() as ShardId).map(|shard| self.planned(shard));
        fatal_zones(serving, is_written_off, shards)
    }
}
