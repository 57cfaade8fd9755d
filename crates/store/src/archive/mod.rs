//! The archive: each checkpoint adds one sorted *run* of records to the end of a *volume* file.
//!
//! Runs are never merged. Keys carry a stamp that roughly follows time, so a search skips every
//! volume and run whose stamps it cannot want. Memory holds one summary per volume. A reader who wants the
//! records in the order of their checkpoints takes [`Part`]s, which a repair or a copy keeps true.

mod block;
mod committees;
mod page;
mod part;
mod rebuild;
mod run;
mod stamps;
mod volume;

pub use page::{Page, read_page};
pub use part::Part;
pub use rebuild::{Gap, Rebuild};
pub use run::Run;
pub use stamps::Stamps;
pub use volume::{Volume, append_run, close_volume, is_another_volume, search_volume};

use std::collections::BTreeMap;

/// The length of a [`Key`].
pub const KEY_BYTES: usize = 44;

/// An archive key: a committee number, a stamp and a hash. Keys sort as bytes. See [`key`].
pub type Key = [u8; KEY_BYTES];

/// Builds a key that sorts by committee, then stamp, then hash.
pub fn key(committee: u32, stamp: u64, hash: &[u8; 32]) -> Key {
    let mut key = [0; KEY_BYTES];
    key[..4].copy_from_slice(&committee.to_be_bytes());
    key[4..12].copy_from_slice(&stamp.to_be_bytes());
    key[12..].copy_from_slice(hash);
    key
}

pub fn stamp(key: &Key) -> u64 {
    u64::from_be_bytes(key[4..12].try_into().expect("eight bytes"))
}

fn committee(key: &Key) -> u32 {
    u32::from_be_bytes(*key.first_chunk().expect("a key is longer"))
}

/// Collects the least `limit` records with keys in `low..=high`, from runs offered oldest first.
pub struct Search {
    low: Key,
    high: Key,
    limit: usize,
    stamps: Option<Stamps>,
    /// Where the run that is being offered lies in the archive. Of two records with one key, the earlier counts.
    place: Place,
    found: BTreeMap<Key, (Place, Vec<u8>)>,
}

/// The position of a volume, and of a run in it.
type Place = (usize, usize);

impl Search {
    pub fn new(low: Key, high: Key, limit: usize) -> Self {
        Self { low, high, limit, stamps: None, place: (0, 0), found: BTreeMap::new() }
    }

    /// Takes only records with these stamps.
    pub fn among(self, stamps: Stamps) -> Self {
        Self { stamps: Some(stamps), ..self }
    }

    pub fn into_records(self) -> Vec<(Key, Vec<u8>)> {
        self.found.into_iter().map(|(key, (_, value))| (key, value)).collect()
    }

    pub fn offer_run(&mut self, run: &Run) {
        run.records().for_each(|(key, value)| self.offer(key, value));
    }

    fn offer(&mut self, key: &Key, value: &[u8]) {
        let is_among = self.stamps.as_ref().is_none_or(|it| it.overlap(stamp(key), stamp(key)));
        if *key < self.low || *key > self.high || !is_among {
            return;
        }
        if self.found.get(key).is_none_or(|(place, _)| self.place < *place) {
            self.found.insert(*key, (self.place, value.to_vec()));
        }
        if self.found.len() > self.limit {
            self.found.pop_last();
        }
        // With a full page in hand only smaller keys matter, which rules out most later runs.
        if self.found.len() == self.limit {
            self.high = self.found.last_key_value().map_or(self.low, |(key, _)| *key);
        }
    }

    /// Whether records with these stamps could change the result.
    pub fn may_want(&self, stamps: &Stamps) -> bool {
        let settled = self.low == self.high && self.found.len() == self.limit;
        let one_committee = self.low[..4] == self.high[..4];
        !settled
            && self.stamps.as_ref().is_none_or(|wanted| wanted.meet(stamps))
            && (!one_committee || stamps.overlap(stamp(&self.low), stamp(&self.high)))
    }
}
