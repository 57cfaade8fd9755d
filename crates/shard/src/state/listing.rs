//! The decisions of one committee, for its lists.
//!
//! Nearly every committee has few, which are only appended to a vector and are sorted when someone
//! asks. Past [`MOST_UNSORTED`] the older ones move to a tree, so a page never scans more than that.

use super::Serial;
use quorate_crypto::Hash;
use quorate_protocol::Id;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

pub(super) const MOST_UNSORTED: usize = if cfg!(test) { 64 } else { 8192 };

/// An item's place in a list.
pub(super) fn order(id: &Id) -> (u64, Hash) {
    (id.stamp(), id.hash())
}

#[derive(Default)]
pub(super) struct Listing {
    /// A serial that has left stays until the vector is full.
    unsorted: Vec<Serial>,
    sorted: BTreeMap<(u64, Hash), Serial>,
    /// Every sorted serial is before this.
    sorted_before: Serial,
}

impl Listing {
    /// `id_of` says which are still there.
    pub fn push<'a>(&mut self, serial: Serial, id_of: impl Fn(Serial) -> Option<&'a Id>) {
        if self.unsorted.len() == self.unsorted.capacity() {
            self.unsorted.retain(|serial| id_of(*serial).is_some());
            let surplus = self.unsorted.len().saturating_sub(MOST_UNSORTED);
            for old in self.unsorted.drain(..surplus) {
                self.sorted.extend(id_of(old).map(|id| (order(id), old)));
                self.sorted_before = self.sorted_before.max(Serial(old.0 + 1));
            }
            self.unsorted.reserve_exact(self.unsorted.len().max(4));
        }
        self.unsorted.push(serial);
    }

    pub fn remove(&mut self, serial: Serial, id: &Id) {
        if serial < self.sorted_before {
            self.sorted.remove(&order(id));
        }
    }

    pub fn unsorted(&self) -> &[Serial] {
        &self.unsorted
    }

    pub fn sorted_after(&self, after: Option<&Id>) -> impl Iterator<Item = Serial> + use<'_> {
        let start = after.map_or(Unbounded, |id| Excluded(order(id)));
        self.sorted.range((start, Unbounded)).map(|(_, serial)| *serial)
    }
}
