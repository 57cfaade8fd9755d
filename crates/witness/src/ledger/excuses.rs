//! Which nodes a ledger has excused, so that a long-dead one stops no sweep.
//!
//! After a power cut a sweep must hear everyone, since any node may be the last intact holder of a record. An
//! excuse makes that untrue of one node. From the excuse on, a record needs a majority of the whole roster
//! *without* that node. The roster stays as it is, so a minority of the disks means what it meant.
//!
//! | Rule | Otherwise, among A to E |
//! |---|---|
//! | The excuse and its end both pass without the node | E's return passes on A, B and E. A and B go back to old disks, and a sweep skips E |
//! | A sweep trusts only an excuse that it knows to be witnessed | An orphaned excuse is on one disk. A later ballot's epoch passes on A, B and E, and A and B go back |
//! | A sweep's promises do without the node too | A, B and E promise a ballot, and E stores its records. A and B go back, and a lower ballot reports an epoch, which E then outranks |
//! | A change of roster ends every excuse | A roster of A and E could never pass the record that names it |
//!
//! So take the first gate that passed anything beyond the best that a sweep has found. It covered some record from
//! the sweep's witnessed one to that best. If E is excused at all of those, that gate had an intact holder beside E.

use std::collections::{BTreeMap, BTreeSet};

use quorate_planted::planted;
use quorate_protocol::NodeId;
use quorate_protocol::ledger::{Placement, Record};

use super::directory::{Directory, witnesses_named};
use super::{Ledger, View};

static NOBODY: BTreeSet<NodeId> = BTreeSet::new();

/// Who is excused from this record on, if it changes that.
fn excused_by(record: &Record) -> Option<&BTreeSet<NodeId>> {
    match record {
        Record::Excused(nodes) => Some(nodes),
        Record::Witnesses(_) => Some(&NOBODY),
        _ => None,
    }
}

impl Directory {
    fn excused(&self, length: u64) -> &BTreeSet<NodeId> {
        self.landmarks(0, length).rev().find_map(excused_by).unwrap_or(&NOBODY)
    }
}

impl Ledger {
    /// The roster and its excused nodes as of the witnessed prefix, and after each later change up to `length`.
    fn excuses_up_to(&self, length: u64) -> impl Iterator<Item = (u64, &BTreeSet<NodeId>)> {
        let first = (self.witnesses(), self.directory.excused(self.entries_within(0)));
        let mut roster = first.0;
        let later = self.landmarks_up_to(length).filter_map(move |record| {
            roster = witnesses_named(record).unwrap_or(roster);
            Some((roster, excused_by(record)?))
        });
        std::iter::once(first).chain(later)
    }

    /// For each roster that has any, the nodes that a gate or a sweep for the first `length` records must do without.
    pub fn uncounted_up_to(&self, length: u64) -> BTreeMap<u64, BTreeSet<NodeId>> {
        let mut uncounted = BTreeMap::<_, BTreeSet<_>>::new();
        for (roster, nodes) in self.excuses_up_to(length) {
            if planted!("excused-node-passes-its-own-return") {
                uncounted.clear();
            }
            if !nodes.is_empty() && !planted!("excused-node-counts-at-the-gate") {
                uncounted.entry(roster).or_default().extend(nodes);
            }
        }
        uncounted
    }

    /// The nodes that are excused from the witnessed prefix to the end of the accepted one.
    pub fn excused_throughout(&self) -> BTreeSet<NodeId> {
        let sets = self.excuses_up_to(self.accepted.head.length).map(|(_, nodes)| nodes.clone());
        if planted!("excuse-counts-before-it-is-witnessed") {
            return sets.last().unwrap_or_default();
        }
        sets.reduce(|all, next| &all & &next).unwrap_or_default()
    }

    /// The accepted placements that are not known to have passed the gate.
    pub fn unwitnessed_placements(&self) -> impl Iterator<Item = &Placement> {
        self.landmarks_up_to(self.accepted.head.length).filter_map(|record| match record {
            Record::Placement(placement) => Some(placement),
            _ => None,
        })
    }
}

/// These are right only from the witnessed prefix on, since a copy forgets the excuses before its last.
impl<'a> View<'a> {
    /// The nodes that are excused at its end.
    pub fn excused(&self) -> &'a BTreeSet<NodeId> {
        self.directory.excused(self.entries())
    }

    /// The nodes that its last excuse names, even if a change of roster has ended that. None has been taken back.
    pub fn absentees(&self) -> &'a BTreeSet<NodeId> {
        let named = self.directory.landmarks(0, self.entries()).rev().find_map(|it| match it {
            Record::Excused(nodes) => Some(nodes),
            _ => None,
        });
        named.unwrap_or(&NOBODY)
    }
}
