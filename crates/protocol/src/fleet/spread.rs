//! Keeps most of a shard off any one machine or zone, since its loss would take the shard's decisions.
//!
//! A plan keeps its cells as the fleet changes, and a new cell takes whatever nodes are left. Plans
//! are stored and replayed, so a crowded one is put right here, each time that it is read.

use super::{Chooser, Node, Roster};
use crate::majority::is_half_or_more;
use crate::{NodeId, ShardId};
use std::collections::BTreeMap;

/// Names the place with which a node fails: its machine, or its zone.
pub type Domain = fn(&Node) -> &str;

impl Roster {
    /// A shard that the plan crowds, the place that has most of it, and how many replicas that is.
    /// `serving` are the roster's nodes where they really are, which differs after a restore.
    pub fn crowded<'a>(
        &self,
        serving: &'a [Node],
        domain: Domain,
    ) -> Option<(ShardId, &'a str, usize)> {
        self.all_crowded(serving, domain).next()
    }

    /// The same for each such shard.
    pub fn all_crowded<'a>(
        &self,
        serving: &'a [Node],
        domain: Domain,
    ) -> impl Iterator<Item = (ShardId, &'a str, usize)> {
        let place_of = BTreeMap::from_iter(serving.iter().map(|node| (node.id, domain(node))));
        (0..self.plan.shards.len() as ShardId).filter_map(move |shard| {
            let (place, held) = half_or_more(self.planned(shard).iter().map(|id| place_of[id]))?;
            Some((shard, place, held))
        })
    }
}

/// The place, if there is one, without which these have no majority, and how many it holds.
pub fn half_or_more<'a>(
    places: impl ExactSizeIterator<Item = &'a str>,
) -> Option<(&'a str, usize)> {
    let (all, mut held) = (places.len(), BTreeMap::new());
    places.for_each(|place| *held.entry(place).or_default() += 1);
    held.into_iter().find(|(_, held)| is_half_or_more(*held, all))
}

/// Whether these nodes keep a majority without any one machine, and so could each shard.
pub fn outlive_any_machine<'a>(nodes: impl Iterator<Item = &'a Node>, replicas: usize) -> bool {
    let sizes = sizes(nodes, Node::machine);
    let all: usize = sizes.iter().sum();
    can_spread(&sizes, replicas) && sizes.iter().all(|size| !is_half_or_more(*size, all))
}

/// The same shards, where each replica that crowds its machine or zone has gone to a node elsewhere.
pub(super) fn spread(shards: &[Vec<NodeId>], nodes: &[Node]) -> Vec<Vec<NodeId>> {
    let replicas = shards.first().map_or(0, Vec::len);
    let machines = can_spread(&sizes(nodes.iter(), Node::machine), replicas)
        .then_some(Node::machine as Domain);
    let zones =
        can_bear(&sizes(nodes.iter(), Node::zone), replicas).then_some(Node::zone as Domain);
    let by_id = BTreeMap::from_iter(nodes.iter().map(|node| (node.id, node)));
    let spread_one = |shard: ShardId, planned: &[NodeId], domains: [Option<Domain>; 2]| {
        let mut choice = Chooser::new(replicas, domains.into_iter().flatten());
        choice.keep(planned.iter().map(|id| by_id[id]));
        choice.fill(nodes.iter(), |node| lot(shard, node));
        choice.is_full().then(|| choice.ids())
    };
    let spread_best = |(shard, planned): (ShardId, &Vec<NodeId>)| {
        let choices = [[machines, zones], [machines, None]];
        choices
            .into_iter()
            .find_map(|it| spread_one(shard, planned, it))
            .expect("the machines have room")
    };
    (0..).zip(shards).map(spread_best).collect()
}

/// Ranks nodes so that shards differ, and a shard keeps its choice as other nodes come and go.
pub(super) fn lot(shard: ShardId, node: &Node) -> u64 {
    (u64::from(shard) << 32 | u64::from(node.id)).wrapping_mul(GOLDEN_RATIO)
}

/// The multiplier of Fibonacci hashing.
const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

fn sizes<'a>(nodes: impl Iterator<Item = &'a Node>, domain: Domain) -> Vec<usize> {
    let mut sizes = BTreeMap::<_, usize>::new();
    nodes.for_each(|node| *sizes.entry(domain(node)).or_default() += 1);
    sizes.into_values().collect()
}

fn can_spread(sizes: &[usize], replicas: usize) -> bool {
    sizes.iter().map(|size| (replicas / 2).min(*size)).sum::<usize>() >= replicas
}

/// The same, with no place holding over twice its share. Else a new zone of one node could get every shard.
fn can_bear(sizes: &[usize], replicas: usize) -> bool {
    let all: usize = sizes.iter().sum();
    let most = |size: &usize| (replicas / 2 * all).min(2 * size * replicas);
    can_spread(sizes, replicas) && sizes.iter().map(most).sum::<usize>() >= replicas * all
}
