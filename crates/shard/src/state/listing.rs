//! The decisions of one committee, for its lists.
//!
//! Nearly every committee has few, which are only appended to a vector and are sorted when someone
//! asks. Past [`MOST_UNSORTED`] the older ones move to a tree, so a page never scans more than that.
//! So does any that outlasts [`SORTED_AFTER`] later ones of its shard, which bounds the scan of a key
//! that has many committees.

use super::Serial;
use quorate_crypto::Hash;
use quorate_protocol::Id;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

pub(super) const MOST_UNSORTED: usize = if cfg!(test) { 64 } else { 8192 };
pub(super) const SORTED_AFTER: u64 = 4 * MOST_UNSORTED as u64;

/// An item's place in a list.
pub(super) fn order(id: &Id) -> (u64, Hash) {
    (id.stamp(), id.hash())
}

#[derive(Default)]
pub(super) struct Listing {
    /// Ascending. A serial that has left or been sorted stays until the vector is full.
    unsorted: Vec<Serial>,
    sorted: BTreeMap<(u64, Hash), Serial>,
    /// The serials in `sorted`, in the order in which they opened.
    old: BTreeSet<Serial>,
    /// Every sorted serial is before this.
    sorted_before: Serial,
}

impl Listing {
    /// Adds a decision. `id_of` says which are still there.
    pub fn push<'a>(&mut self, serial: Serial, id_of: impl Fn(Serial) -> Option<&'a Id>) {
        if self.unsorted.len() == self.unsorted.capacity() {
            self.unsorted
                .retain(|serial| *serial >= self.sorted_before && id_of(*serial).is_some());
            let surplus = self.unsorted.len().saturating_sub(MOST_UNSORTED);
            for old in self.unsorted.drain(..surplus) {
                self.sorted.extend(id_of(old).map(|id| (order(id), old)));
                self.old.insert(old);
                self.sorted_before = self.sorted_before.max(Serial(old.0 + 1));
            }
            self.unsorted.reserve_exact(self.unsorted.len().max(4));
        }
        self.unsorted.push(serial);
    }

    /// Every earlier one must have been sorted, or have left.
    pub fn sort(&mut self, serial: Serial, id: &Id) {
        if serial >= self.sorted_before {
            self.sorted.insert(order(id), serial);
            self.old.insert(serial);
            self.sorted_before = Serial(serial.0 + 1);
        }
    }

    pub fn remove(&mut self, serial: Serial, id: &Id) {
        if serial < self.sorted_before {
            self.sorted.remove(&order(id));
            self.old.remove(&serial);
        }
    }

    pub fn unsorted(&self) -> &[Serial] {
        &self.unsorted[self.unsorted.partition_point(|serial| *serial < self.sorted_before)..]
    }

    /// Ascending. Some may have left.
    pub fn serials_from(&self, first: Serial) -> impl Iterator<Item = Serial> {
        let unsorted = self.unsorted();
        let unsorted = &unsorted[unsorted.partition_point(|serial| *serial < first)..];
        self.old.range(first..).chain(unsorted).copied()
    }

    pub fn sorted_after(&self, after: Option<&Id>) -> impl Iterator<Item = Serial> + use<'_> {
        let start = after.map_or(Unbounded, |id| Excluded(order(id)));
        self.sorted.range((start, Unbounded)).map(|(_, serial)| *serial)
    }
}
