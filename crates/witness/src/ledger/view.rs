//! Reading one prefix of a ledger.

use std::collections::BinaryHeap;
use std::ops::Bound;
use std::sync::Arc;

use quorate_crypto::PublicKey;
use quorate_protocol::ledger::{Head, Placement, Record};
use quorate_protocol::{Birth, Epoch, EpochNumber, Generation, GenerationId, Link, Name, ShardId};
use quorate_store::{Snapshot, Store};

use super::directory::{Directory, Place};
use super::format::{Entry, Header, Stored, decode};
use crate::Error;

/// A shard's ledger as of one head. It reveals nothing that came later.
///
/// Methods that return a `Result` block on a few small reads.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub(super) store: &'a Store,
    pub(super) directory: &'a Directory,
    pub(super) shard: ShardId,
    pub(super) head: Head,
}

impl<'a> View<'a> {
    /// The end of what it shows.
    pub fn head(&self) -> Head {
        self.head
    }

    /// The records that follow the first `after`: about `max_bytes` of them, and at least one
    /// unless there are none.
    pub fn records(&self, after: u64, max_bytes: usize) -> Result<Vec<Record>, Error> {
        if after >= self.head.length {
            return Ok(Vec::new());
        }
        let entries = self.store.read(self.shard.into(), after + 1, max_bytes)?;
        let within = entries.iter().take((self.head.length - after) as usize);
        within.map(|bytes| Ok(decode::<Entry>(bytes)?.record)).collect()
    }

    /// The shard's committees, in order of name.
    pub fn committees(&self) -> impl Iterator<Item = Name> + 'a {
        self.directory.committees(self.head.length)
    }

    /// Those from `start` on that may hold `key`, in order of name. This reads no disk.
    pub fn names_from(
        &self,
        key: Option<&PublicKey>,
        start: Bound<Name>,
    ) -> impl Iterator<Item = Name> + use<'a> {
        self.directory.names_from(key, start, self.head.length)
    }

    /// The number of a committee's newest epoch. This seldom reads the disk.
    pub fn epoch_number(&self, committee: &Name) -> Result<Option<EpochNumber>, Error> {
        Ok(self.newest(committee)?.map(|place| place.number))
    }

    /// A committee's newest epoch.
    pub fn epoch(&self, committee: &Name) -> Result<Option<Arc<Epoch>>, Error> {
        let Some(place) = self.newest(committee)? else { return Ok(None) };
        Ok(Some(Entry::read_link(self.store, self.shard, place.position)?.0.epoch().clone()))
    }

    /// The newest epochs of the last `count` committees to change, the latest first. It walks them all.
    pub fn latest_epochs(&self, count: usize) -> Result<Vec<Arc<Epoch>>, Error> {
        let within = self.directory.newest_links().filter(|at| *at <= self.head.length);
        let mut positions = BinaryHeap::from_iter(within);
        let read = |at| Ok(Entry::read_link(self.store, self.shard, at)?.0.epoch().clone());
        std::iter::from_fn(|| positions.pop()).take(count).map(read).collect()
    }

    /// The prefix up to its last generation, or else up to its first record.
    pub fn beginning(&self) -> Result<Head, Error> {
        match self.directory.last_generation(self.head.length).unwrap_or(self.head.length.min(1)) {
            0 => Ok(Head::EMPTY),
            length => {
                Ok(Head { length, digest: Header::read(self.store, self.shard, length)?.digest })
            }
        }
    }

    /// The link that made this epoch, if the view reaches it.
    pub fn link(&self, committee: &Name, number: EpochNumber) -> Result<Option<Arc<Link>>, Error> {
        Ok(self.links(committee, number, number)?.pop())
    }

    /// Those of a committee's links `first..=last` that exist, in order.
    pub fn links(
        &self,
        committee: &Name,
        first: EpochNumber,
        last: EpochNumber,
    ) -> Result<Vec<Arc<Link>>, Error> {
        links(self.store, self.shard, self.newest(committee)?, first, last)
    }

    /// One committee's chain, for another thread to read. This reads nothing itself.
    pub fn chain(&self, committee: &Name) -> Chain {
        Chain {
            stored: self.store.snapshot(self.shard.into()),
            shard: self.shard,
            length: self.head.length,
            newest: self.directory.newest(committee),
        }
    }

    /// The records that are not links, in order.
    pub fn landmarks(&self) -> impl Iterator<Item = &'a Record> + 'a {
        self.directory.landmarks(0, self.head.length)
    }

    /// The newest placement, or `None` while the charter's plan holds.
    pub fn placement(&self) -> Option<&'a Placement> {
        self.directory.placements(self.head.length).next()
    }

    /// The shard's latest, as far as the view reaches.
    pub fn generation(&self) -> Generation {
        self.generations().next_back().unwrap_or(0)
    }

    /// The id of that generation, unless an older release began it.
    pub fn generation_id(&self) -> Option<GenerationId> {
        self.directory.landmarks(0, self.head.length).rev().find_map(|record| match record {
            Record::Birth(birth) => Some(birth.id()),
            _ => None,
        })
    }

    /// Every birth that it records, in order.
    pub fn births(&self) -> Vec<Birth> {
        self.landmarks().filter_map(Record::birth).collect()
    }

    /// Every generation after the first, in order.
    pub fn generations(&self) -> impl DoubleEndedIterator<Item = Generation> + 'a {
        let generation = |record: &Record| match record {
            Record::Generation(generation) => Some(*generation),
            _ => None,
        };
        self.directory.landmarks(0, self.head.length).filter_map(generation)
    }

    /// The version of the roster that witnesses the shard.
    pub fn witnesses(&self) -> u64 {
        self.directory.witnesses(self.head.length)
    }

    fn newest(&self, committee: &Name) -> Result<Option<Place>, Error> {
        match self.directory.newest(committee) {
            Some(newest) => newest.within(self.store, self.shard, self.head.length),
            None => Ok(None),
        }
    }
}

/// The links that one committee had in a [`View`]. Like any [`Snapshot`], it should not live long.
#[derive(Clone)]
pub struct Chain {
    stored: Snapshot,
    shard: ShardId,
    length: u64,
    /// It may lie past the view's head.
    newest: Option<Place>,
}

impl Chain {
    /// Like [`View::links`].
    pub fn links(&self, first: EpochNumber, last: EpochNumber) -> Result<Vec<Arc<Link>>, Error> {
        let Some(newest) = self.newest else { return Ok(Vec::new()) };
        let newest = newest.within(&self.stored, self.shard, self.length)?;
        links(&self.stored, self.shard, newest, first, last)
    }
}

fn links(
    stored: &impl Stored,
    shard: ShardId,
    newest: Option<Place>,
    first: EpochNumber,
    last: EpochNumber,
) -> Result<Vec<Arc<Link>>, Error> {
    let mut links = Vec::new();
    let Some(newest) = newest else { return Ok(links) };
    let Some(end) = newest.numbered(stored, shard, last)? else { return Ok(links) };
    let mut position = end.position;
    for _ in first.max(1)..=end.number {
        let (link, earlier) = Entry::read_link(stored, shard, position)?;
        links.push(link);
        position = earlier.parent;
    }
    links.reverse();
    Ok(links)
}
