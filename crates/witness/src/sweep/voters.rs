//! Keeps a shard from going on without disks that are only unmounted.
//!
//! A shard whose voters are mostly blank begins a new life, which outranks their old disks for good. That is
//! right if those are lost. But a node can know better: its disk's mount is missing, or it has just got its
//! disk back. It says so in each answer until it has caught up, and a sweep that hears this has two more rules.
//!
//! - **It does not end while half of its voters are blank or written off.** A fleet that is half blank starts
//!   only once some node stops being blank, and that node has to answer. So no order of mounting escapes this.
//! - **It ends only if it heard the same starts before the election.** Otherwise A wins with the votes of blank
//!   B and C, B gets its disk back, and A drops the last entries, which only B's disk proves to be committed.

use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::NodeId;
use quorate_protocol::ledger::Placement;

use crate::tally::{DISKS_MAY_RETURN, Tally};

pub(crate) type Starts = BTreeMap<NodeId, u64>;

/// What a sweep has heard of its shard's voters, under all its ballots.
#[derive(Default)]
pub(crate) struct Voters {
    /// It does not end before these have answered.
    pub awaited: BTreeSet<NodeId>,
    /// What this node's sweep before it heard, if that asked for a recount.
    pub earlier: Option<Starts>,
    pub starts: Starts,
    blank: BTreeSet<NodeId>,
    disks_may_return: bool,
}

impl Voters {
    pub fn hear(&mut self, placement: &Placement, tally: &Tally) {
        self.disks_may_return |= tally.blank.contains(&DISKS_MAY_RETURN);
        for node in placement.nodes() {
            let Some(&start) = tally.starts.get(&node) else { continue };
            self.starts.insert(node, start);
            match tally.blank.contains(&node) {
                true => self.blank.insert(node),
                false => self.blank.remove(&node),
            };
        }
    }

    pub fn unheard(&self, gone: &BTreeSet<NodeId>) -> impl Iterator<Item = NodeId> {
        self.awaited
            .iter()
            .copied()
            .filter(|node| !gone.contains(node) && !self.starts.contains_key(node))
    }

    /// The blank voters without whose disks the shard must not go on.
    pub fn unmounted(&self, placement: &Placement, gone: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let is_lost = |node: &&NodeId| self.blank.contains(node) || gone.contains(node);
        let sets = [&placement.voters, &placement.outgoing].into_iter();
        let short = sets.filter(|voters| 2 * voters.iter().filter(is_lost).count() >= voters.len());
        let is_needed = |node: &NodeId| self.blank.contains(node) && !gone.contains(node);
        short.flatten().copied().filter(|node| self.disks_may_return && is_needed(node)).collect()
    }

    pub fn need_a_recount(&self) -> bool {
        let has_all = |earlier: &Starts| {
            self.starts.iter().all(|(node, start)| earlier.get(node) == Some(start))
        };
        self.disks_may_return && !self.earlier.as_ref().is_some_and(has_all)
    }
}
