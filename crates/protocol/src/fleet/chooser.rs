//! Picks the replicas of one shard. It knows nothing but the nodes that it is offered.

use super::plan::deal;
use super::{Domain, Node, half_or_more};
use crate::NodeId;
use quorate_planted::planted;

/// The replicas chosen so far, in the order of their choice.
#[derive(Clone)]
pub struct Chooser<'a> {
    replicas: usize,
    /// No one place of these kinds gets most of the shard, even if it must stay short of replicas.
    guarded: Vec<Domain>,
    chosen: Vec<&'a Node>,
    /// The machine and the zone of each. A large fleet's plan compares them a million times.
    places: Vec<[&'a str; 2]>,
}

impl<'a> Chooser<'a> {
    /// For a shard of so many replicas, of which no place in `guarded` may get most.
    pub fn new(replicas: usize, guarded: impl IntoIterator<Item = Domain>) -> Self {
        Self {
            replicas,
            guarded: guarded.into_iter().collect(),
            chosen: Vec::new(),
            places: Vec::new(),
        }
    }

    /// For a shard that must outlive any machine, and any zone, if it would on `planned`.
    pub fn as_safe_as(planned: &[&Node]) -> Self {
        let is_outlived = |by: &Domain| half_or_more(planned.iter().map(|it| by(it))).is_none();
        let domains = [Node::machine, Node::zone]
            .into_iter()
            .take(if planted!("stand-ins-ignore-zones") { 1 } else { 2 });
        Self::new(planned.len(), domains.filter(is_outlived))
    }

    /// Whether the shard has all its replicas.
    pub fn is_full(&self) -> bool {
        self.chosen.len() >= self.replicas
    }

    /// The nodes that it has chosen.
    pub fn ids(&self) -> Vec<NodeId> {
        self.chosen.iter().map(|node| node.id).collect()
    }

    /// Takes each of `nodes` in turn, if there is room for it.
    pub fn keep(&mut self, nodes: impl IntoIterator<Item = &'a Node>) {
        for node in nodes {
            if self.has_room_for(node) {
                self.take(node);
            }
        }
    }

    /// Takes the best of `nodes` for as long as one has room.
    pub fn fill<K: Ord>(
        &mut self,
        nodes: impl Iterator<Item = &'a Node> + Clone,
        rank: impl Fn(&Node) -> K,
    ) {
        while !self.is_full() && self.take_best(nodes.clone(), &rank).is_some() {}
    }

    /// Takes one of `nodes`, and returns it with its position: on the machine with the fewest replicas,
    /// then in the zone with the fewest, then of the least `rank`, and then the first.
    ///
    /// Stored plans are replayed with this, so that order must never change.
    pub fn take_best<K: Ord>(
        &mut self,
        nodes: impl Iterator<Item = &'a Node>,
        rank: impl Fn(&Node) -> K,
    ) -> Option<(usize, &'a Node)> {
        let offered = nodes.enumerate().filter(|(_, node)| self.has_room_for(node));
        let best = offered.min_by_key(|(_, node)| (self.crowding(node), rank(node)))?;
        self.take(best.1);
        Some(best)
    }

    /// Those of `nodes` that have room, in the order in which to find out if they are up. The zones take
    /// turns, since the best zone is often the one that is down.
    pub fn shortlist<K: Ord>(
        &self,
        nodes: impl Iterator<Item = &'a Node>,
        rank: impl Fn(&Node) -> K,
    ) -> Vec<&'a Node> {
        let mut nodes = Vec::from_iter(nodes.filter(|node| self.has_room_for(node)));
        nodes.sort_by_cached_key(|node| (self.crowding(node), rank(node)));
        deal(nodes.into_iter(), Node::zone)
    }

    fn take(&mut self, node: &'a Node) {
        self.chosen.push(node);
        self.places.push([node.machine(), node.zone()]);
    }

    fn beside(&self, domain: Domain, node: &Node) -> usize {
        self.chosen.iter().filter(|it| domain(it) == domain(node)).count()
    }

    fn crowding(&self, node: &Node) -> [usize; 2] {
        let own = [node.machine(), node.zone()];
        [0, 1].map(|at| self.places.iter().filter(|it| it[at] == own[at]).count())
    }

    fn has_room_for(&self, node: &Node) -> bool {
        !self.is_full()
            && self.chosen.iter().all(|it| it.id != node.id)
            && self.guarded.iter().all(|domain| self.beside(*domain, node) < self.replicas / 2)
    }
}
