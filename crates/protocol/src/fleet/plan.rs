//! Where shards belong. No node decides this: each computes it from the roster.
//!
//! Nodes are grouped into *cells* of one to two shards' worth of replicas, spread over zones and
//! machines, and a shard lives within a cell. So a node has a few steady peers at any fleet size.
//! A new plan starts from the last one and moves as little as it can.

use super::leading::{gather, rank_of_zone};
use super::spread::spread;
use super::{Chooser, Node};
use crate::NodeId;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::OnceLock;

/// How far down the list of free nodes a cell looks for another machine and zone.
const LOOKAHEAD: usize = 64;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Plan {
    pub cells: Vec<Vec<NodeId>>,
    pub shards: Vec<Vec<NodeId>>,
    pub derived: Derived,
}

/// What follows from the charter and the orders, and so is neither stored nor compared.
#[derive(Debug, Default, Eq)]
pub(crate) struct Derived {
    homes: OnceLock<Homes>,
}

/// By shard.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Homes {
    pub replicas: Vec<Vec<NodeId>>,
    pub leaders: Vec<NodeId>,
}

impl Clone for Derived {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl PartialEq for Derived {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Plan {
    pub fn empty(shards: u32) -> Self {
        Self {
            cells: Vec::new(),
            shards: vec![Vec::new(); shards as usize],
            derived: Derived::default(),
        }
    }

    pub(super) fn homes(&self, nodes: &[Node], leading: &[String]) -> &Homes {
        self.derived.homes.get_or_init(|| {
            let replicas = gather(spread(&self.shards, nodes), nodes, leading);
            Homes { leaders: leaders(&replicas, nodes, leading), replicas }
        })
    }

    /// The plan for `nodes`, of which there are at least `replicas`.
    pub fn adapt(&self, nodes: &[Node], replicas: usize) -> Self {
        let nodes: BTreeMap<_, _> = nodes.iter().map(|node| (node.id, node)).collect();
        let cells = self.regroup(&nodes, replicas);
        let mut shards = vec![Vec::new(); self.shards.len()];
        for (cell, homed) in cells.iter().zip(self.rehome(&cells)) {
            // Turning the cell by one for each shard spreads its spare nodes.
            for (turn, shard) in homed.into_iter().enumerate() {
                let mut free =
                    cell.iter().cycle().skip(turn).take(cell.len()).map(|id| nodes[id]).collect();
                fill(&mut shards[shard], replicas, &mut free, &nodes);
            }
        }
        Self { cells, shards, derived: Derived::default() }
    }

    /// Keeps the fullest old cells, fills them up, and makes new cells of the nodes left over.
    fn regroup(&self, nodes: &BTreeMap<NodeId, &Node>, replicas: usize) -> Vec<Vec<NodeId>> {
        let count = nodes.len() / replicas;
        let survivors = |cell: &Vec<NodeId>| {
            cell.iter().copied().filter(|id| nodes.contains_key(id)).take(replicas).collect()
        };
        let mut cells: Vec<Vec<_>> = self.cells.iter().map(survivors).collect();
        cells.sort_by_key(|cell| std::cmp::Reverse(cell.len()));
        cells.resize(count, Vec::new());
        let taken: BTreeSet<_> = cells.iter().flatten().copied().collect();
        let mut free = interleave(nodes.values().copied().filter(|node| !taken.contains(&node.id)));
        for cell in &mut cells {
            fill(cell, replicas, &mut free, nodes);
        }
        for (at, spare) in free.into_iter().enumerate() {
            cells[at % count].push(spare.id);
        }
        cells
    }

    /// The shards of each cell, evenly many, leaving a shard with its old replicas where there is room.
    fn rehome(&self, cells: &[Vec<NodeId>]) -> Vec<Vec<usize>> {
        let cell_of: BTreeMap<_, _> = cells
            .iter()
            .enumerate()
            .flat_map(|(at, cell)| cell.iter().map(move |id| (*id, at)))
            .collect();
        let (each, extra) = (self.shards.len() / cells.len(), self.shards.len() % cells.len());
        let room = |cell: usize| each + usize::from(cell < extra);
        let mut homed = vec![Vec::new(); cells.len()];
        let mut homeless = Vec::new();
        for (shard, old) in self.shards.iter().enumerate() {
            match old
                .iter()
                .filter_map(|id| cell_of.get(id))
                .find(|cell| homed[**cell].len() < room(**cell))
            {
                Some(cell) => homed[*cell].push(shard),
                None => homeless.push(shard),
            }
        }
        let mut homeless = homeless.into_iter();
        for (cell, shards) in homed.iter_mut().enumerate() {
            shards.extend(homeless.by_ref().take(room(cell) - shards.len()));
        }
        homed
    }
}

/// A leader works several times as hard as a follower. So within its best zone, each shard takes the replica
/// whose machine leads least for its number of nodes, and then the one that itself leads least.
fn leaders(shards: &[Vec<NodeId>], nodes: &[Node], leading: &[String]) -> Vec<NodeId> {
    let nodes: BTreeMap<_, _> = nodes.iter().map(|node| (node.id, node)).collect();
    let mut sizes = BTreeMap::<_, u64>::new();
    nodes.values().for_each(|node| *sizes.entry(node.machine()).or_default() += 1);
    let (mut by_machine, mut by_node) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, u64>::new());
    let mut leaders = BTreeMap::<_, NodeId>::new();
    // Leading zones leave a shard few to choose from, so early choices are made again once the later are known.
    let rounds = if leading.is_empty() { 1 } else { 4 };
    for (shard, replicas) in (0..rounds).flat_map(|_| shards.iter().enumerate()) {
        if let Some(former) = leaders.get(&shard) {
            by_machine.entry(nodes[former].machine()).and_modify(|led| *led -= 1);
            by_node.entry(*former).and_modify(|led| *led -= 1);
        }
        let burden = |id: &&NodeId| {
            let machine = nodes[id].machine();
            let led = by_machine.get(machine).map_or(0, |led| (led << 32) / sizes[machine]);
            let own = by_node.get(*id).copied().unwrap_or(0);
            // Machines that must stay level would leave the few nodes of a leading zone uneven.
            (
                rank_of_zone(leading, nodes[id]),
                if leading.is_empty() { [led, own] } else { [own, led] },
            )
        };
        // Equals take turns, or the first zone would lead every cell.
        let turn = if shards.len() < nodes.len() { shard } else { 0 };
        let in_turn = replicas.iter().cycle().skip(turn % replicas.len()).take(replicas.len());
        let leader = *in_turn.min_by_key(burden).expect("a shard has replicas");
        *by_machine.entry(nodes[&leader].machine()).or_default() += 1;
        *by_node.entry(leader).or_default() += 1;
        leaders.insert(shard, leader);
    }
    leaders.into_values().collect()
}

/// Orders nodes so that neighbours differ in zone, and then in machine.
fn interleave<'a>(nodes: impl Iterator<Item = &'a Node>) -> VecDeque<&'a Node> {
    deal(deal(nodes, Node::machine).into_iter(), |node| &node.zone).into()
}

/// Lets the piles take turns, each in its own order.
pub(super) fn deal<'a>(
    nodes: impl Iterator<Item = &'a Node>,
    pile: impl Fn(&'a Node) -> &'a str,
) -> Vec<&'a Node> {
    let mut heights = BTreeMap::new();
    let mut dealt: Vec<_> = nodes
        .map(|node| {
            (*heights.entry(pile(node)).and_modify(|height| *height += 1).or_insert(0), node)
        })
        .collect();
    dealt.sort_by_key(|(height, _)| *height);
    dealt.into_iter().map(|(_, node)| node).collect()
}

/// Grows `group` to `size` from the front of `free`.
fn fill<'a>(
    group: &mut Vec<NodeId>,
    size: usize,
    free: &mut VecDeque<&'a Node>,
    nodes: &BTreeMap<NodeId, &'a Node>,
) {
    let mut chooser = Chooser::new(size, []);
    chooser.keep(group.iter().map(|id| nodes[id]));
    while let Some((at, best)) = chooser.take_best(free.iter().copied().take(LOOKAHEAD), |_| ()) {
        free.remove(at);
        group.push(best.id);
    }
}
