//! Which packs a shard has.
//!
//! The list is in every checkpoint, so it must not grow with the shard's age. The packs therefore form
//! trees, and the list has only their roots. It works like a counter: when the list ends in 63 packs of one
//! height, the next pack takes them into its own table as its *children*, and stands one higher. A million
//! packs then need at most 252 places, and an entry is at most four tables away.

use quorate_crypto::Hash;
use serde::{Deserialize, Serialize};

/// What is needed to find a pack and check it. Level 8 stores it as it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackRef {
    /// Its first entry.
    pub first: u64,
    /// Its last entry.
    pub last: u64,
    /// The first entry of it or of any pack below it.
    pub reaches_from: u64,
    /// Zero if it has no children.
    pub height: u8,
    /// The bytes of its sealed table, with which the object begins.
    pub table_bytes: u64,
    /// The bytes of the whole object.
    pub size: u64,
    /// The hash of its sealed table.
    pub hash: Hash,
}

impl PackRef {
    /// What its loss costs beside its own entries, as the end of a sentence. It is empty if it has no children.
    pub fn words_for_children(&self) -> String {
        match self.height {
            0 => String::new(),
            _ => format!(
                ", which also lists the packs of entries {} to {}",
                self.reaches_from,
                self.first - 1
            ),
        }
    }
}

/// The packs that are no other's children, oldest first. Level 8 stores it as it is.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct List {
    roots: Vec<PackRef>,
    unbroken_from: u64,
    packs: u64,
    bytes: u64,
}

impl List {
    /// The last entry that is in any pack, or zero.
    pub fn last(&self) -> u64 {
        self.newest().map_or(0, |it| it.last)
    }

    /// The pack that was added last.
    pub fn newest(&self) -> Option<&PackRef> {
        self.roots.last()
    }

    /// The entries from the last hole on. All of them are in packs.
    pub fn unbroken(&self) -> std::ops::Range<u64> {
        self.unbroken_from..self.newest().map_or(0, |it| it.last + 1)
    }

    /// How many packs were ever added.
    pub fn packs(&self) -> u64 {
        self.packs
    }

    /// Their size in one store.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Adds a pack that was made for this list, and drops its children.
    pub fn push(&mut self, pack: PackRef) {
        if self.roots.is_empty() || pack.first != self.last() + 1 {
            self.unbroken_from = pack.first;
        }
        self.roots.retain(|it| it.last < pack.reaches_from);
        self.roots.push(pack);
        (self.packs, self.bytes) = (self.packs + 1, self.bytes.saturating_add(pack.size));
    }

    pub(crate) fn roots(&self) -> &[PackRef] {
        &self.roots
    }

    /// The children and the height of the next pack.
    pub(crate) fn next_children(&self, fan_out: usize) -> (&[PackRef], u8) {
        let (mut kept, mut height) = (self.roots.len(), 0);
        while let Some(from) = kept.checked_sub(fan_out.max(2) - 1)
            && self.roots[from..kept].iter().all(|it| it.height == height)
        {
            (kept, height) = (from, height + 1);
        }
        (&self.roots[kept..], height)
    }
}

/// The first of these siblings that ends at `index` or later.
pub(crate) fn reaching(siblings: &[PackRef], index: u64) -> Option<PackRef> {
    siblings.get(siblings.partition_point(|it| it.last < index)).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_loss_of_a_pack_names_those_that_it_lists() {
        let (first, last, hash) = (70, 79, Hash::ZERO);
        let pack =
            PackRef { first, last, reaches_from: 5, height: 1, table_bytes: 0, size: 1, hash };
        assert!(crate::Error::Lost(pack).to_string().ends_with("packs of entries 5 to 69"));
    }

    #[test]
    fn a_million_packs_leave_a_short_list() {
        let (mut list, mut longest, mut highest) = (List::default(), 0, 0);
        for first in 1..=1_000_000 {
            let (children, height) = list.next_children(64);
            let reaches_from = children.first().map_or(first, |it| it.reaches_from);
            let (last, hash) = (first, Hash::ZERO);
            list.push(PackRef { first, last, reaches_from, height, table_bytes: 0, size: 1, hash });
            (longest, highest) = (longest.max(list.roots.len()), highest.max(height));
        }
        assert_eq!((longest, highest, list.unbroken()), (191, 3, 1..1_000_001));
    }
}
