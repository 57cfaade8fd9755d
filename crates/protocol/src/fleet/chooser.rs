//! Picks the replicas of one shard. It knows nothing but the nodes that it is offered.

use super::plan::deal;
use super::{Domain, Node, half_or_more};
use crate::NodeId;

/// The replicas chosen so far, in the order of their choice.
#[derive(Clone)]
pub struct Chooser<'a> {
    replicas: usize,
    /// No one place of these kinds gets most of the shard, even if it must stay short of replicas.
    guarded: Vec<Domain>,
    chosen: Vec<&'a Node>,
}

impl<'a> Chooser<'a> {
    /// For a shard of so many replicas, of which no place in `guarded` may get most.
    pub fn new(replicas: usize, guarded: impl IntoIterator<Item = Domain>) -> Self {
        Self { replicas, guarded: guarded.into_iter().collect(), chosen: Vec::new() }
    }

    /// For a shard that must outlive any machine, and any zone, if it would on `planned`.
    pub fn as_safe_as(planned: &[&Node]) -> Self {
        let is_outlived = |by: &Domain| half_or_more(planned.iter().map(|it| by(it))).is_none();
        Self::new(planned.len(), [Node::machine, Node::zone].into_iter().filter(is_outlived))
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
                self.chosen.push(node);
            }
        }
    }

    /// Takes the best of `nodes` for as long as one has room: those on the machine with the fewest
    /// replicas, then in the zone with the fewest, then of the least `rank`.
    pub fn fill<K: Ord>(
        &mut self,
        nodes: impl Iterator<Item = &'a Node> + Clone,
        rank: impl Fn(&Node) -> K,
    ) {
        while let Some(best) = (nodes.clone().filter(|node| self.has_room_for(node)))
            .min_by_key(|node| (self.crowding(node), rank(node)))
        {
            self.chosen.push(best);
        }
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

    fn beside(&self, domain: Domain, node: &Node) -> usize {
        self.chosen.iter().filter(|it| domain(it) == domain(node)).count()
    }

    fn crowding(&self, node: &Node) -> [usize; 2] {
        [Node::machine, Node::zone].map(|domain| self.beside(domain, node))
    }

    fn has_room_for(&self, node: &Node) -> bool {
        !self.is_full()
            && self.chosen.iter().all(|it| it.id != node.id)
            && self.guarded.iter().all(|domain| self.beside(*domain, node) < self.replicas / 2)
    }
}
