//! Reading one prefix of a ledger.

use std::collections::BinaryHeap;
use std::ops::Bound;
use std::sync::Arc;

use quorate_crypto::PublicKey;
use quorate_protocol::ledger::{Head, Placement, Record};
use quorate_protocol::{Birth, Epoch, EpochNumber, Generation, GenerationId, Link, Name, ShardId};
use quorate_store::Snapshot;

use super::directory::{Directory, Place};
use super::format::{Entry, Stored};
use super::metered::Metered;
use super::prefix::Prefix;
use crate::Error;

/// A shard's ledger as of one head. It reveals nothing that came later.
///
/// Methods that return a `Result` block on a few small reads.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub(super) store: &'a Metered,
    pub(super) directory: &'a Directory,
    pub(super) shard: ShardId,
    pub(super) prefix: Prefix,
}

impl<'a> View<'a> {
    /// The end of what it shows.
    pub fn head(&self) -> Head {
        self.prefix.head
    }

    /// The records that follow the first `after`: about `max_bytes` of them, and at least one
    /// unless there are none. A run of ticks is one.
    pub fn records(&self, after: u64, max_bytes: usize) -> Result<Vec<Record>, Error> {
        if after >= self.head().length {
            return Ok(Vec::new());
        }
        self.records_after(Prefix::find(self.store, self.shard, &[self.prefix], after)?, max_bytes)
    }

    pub(super) fn records_after(
        &self,
        mut base: Prefix,
        max_bytes: usize,
    ) -> Result<Vec<Record>, Error> {
        let run = |from, to| (from < to).then(|| Record::Ticks(to - from));
        let (mut records, indexes) = (Vec::new(), base.entries() + 1..=self.entries());
        if !indexes.is_empty() {
            let entries = self.store.read(self.shard.into(), *indexes.start(), max_bytes)?;
            for (index, bytes) in indexes.zip(entries) {
                let Entry { header, record } = Entry::decode(&bytes)?;
                records.extend(run(base.ticks.all, header.ticks.all).into_iter().chain([record]));
                base = header.prefix(index);
            }
        }
        if base.entries() == self.entries() {
            records.extend(run(base.ticks.all, self.prefix.ticks.all));
        }
        Ok(records)
    }

    pub(super) fn entries(&self) -> u64 {
        self.prefix.entries()
    }

    /// The shard's committees, in order of name.
    pub fn committees(&self) -> impl Iterator<Item = Name> + 'a {
        self.directory.committees(self.entries())
    }

    /// The committees from `start` on that may hold `key`, in order of name. This reads no disk.
    pub fn names_from(
        &self,
        key: Option<&PublicKey>,
        start: Bound<Name>,
    ) -> impl Iterator<Item = Name> + use<'a> {
        self.directory.names_from(key, start, self.entries())
    }

    /// The number of a committee's newest epoch. This seldom reads the disk.
    pub fn epoch_number(&self, committee: &Name) -> Result<Option<EpochNumber>, Error> {
        Ok(self.newest(committee)?.map(|place| place.number))
    }

    /// A committee's newest epoch.
    pub fn epoch(&self, committee: &Name) -> Result<Option<Arc<Epoch>>, Error> {
        let Some(place) = self.newest(committee)? else { return Ok(None) };
        Ok(Some(Entry::read_link(self.store, self.shard, place.index)?.0.epoch().clone()))
    }

    /// The newest epochs of the last `count` committees to change, the latest first. It walks them all.
    pub fn latest_epochs(&self, count: usize) -> Result<Vec<Arc<Epoch>>, Error> {
        let within = self.directory.newest_links().filter(|at| *at <= self.entries());
        let mut indexes = BinaryHeap::from_iter(within);
        let read = |at| Ok(Entry::read_link(self.store, self.shard, at)?.0.epoch().clone());
        std::iter::from_fn(|| indexes.pop()).take(count).map(read).collect()
    }

    /// The prefix up to its last generation, or else up to its first record.
    pub fn beginning(&self) -> Result<Head, Error> {
        let index = self.directory.last_generation(self.entries()).unwrap_or(self.entries().min(1));
        Ok(Prefix::up_to_entry(self.store, self.shard, index)?.head)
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
        let losses = self.directory.births(self.entries()).filter(|(_, it)| it.cause.is_loss());
        Chain {
            stored: self.store.snapshot(self.shard.into()),
            shard: self.shard,
            length: self.entries(),
            newest: self.directory.newest(committee),
            newest_report: self.directory.reports.newest(committee),
            last_generation: self.directory.last_generation(self.entries()).unwrap_or(0),
            last_loss: losses.last().map_or(0, |(index, _)| index),
        }
    }

    /// The records that are not links, in order.
    pub fn landmarks(&self) -> impl Iterator<Item = &'a Record> + 'a {
        self.directory.landmarks(0, self.entries())
    }

    /// The newest placement, or `None` while the charter's plan holds.
    pub fn placement(&self) -> Option<&'a Placement> {
        self.directory.placements(self.entries()).next()
    }

    /// The shard's latest generation, as far as the view reaches.
    pub fn generation(&self) -> Generation {
        self.generations().next_back().unwrap_or(0)
    }

    /// The id of the latest generation, unless an older release began it.
    pub fn generation_id(&self) -> Option<GenerationId> {
        self.directory.landmarks(0, self.entries()).rev().find_map(|record| match record {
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
        self.directory.landmarks(0, self.entries()).filter_map(generation)
    }

    /// The version of the roster that witnesses the shard.
    pub fn witnesses(&self) -> u64 {
        self.directory.witnesses(self.entries())
    }

    fn newest(&self, committee: &Name) -> Result<Option<Place>, Error> {
        match self.directory.newest(committee) {
            Some(newest) => newest.within(self.store, self.shard, self.entries()),
            None => Ok(None),
        }
    }
}

/// The links and reports that one committee had in a [`View`]. Like any [`Snapshot`], it should not live long.
#[derive(Clone)]
pub struct Chain {
    pub(super) stored: Snapshot,
    pub(super) shard: ShardId,
    pub(super) length: u64,
    /// The committee's newest link. This and `newest_report` may lie past the view's head.
    pub(super) newest: Option<Place>,
    pub(super) newest_report: u64,
    /// The index of the record that began the shard's generation.
    pub(super) last_generation: u64,
    /// The index of the record that began the last generation to follow a loss of data.
    pub(super) last_loss: u64,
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
    let mut index = end.index;
    for _ in first.max(1)..=end.number {
        let (link, earlier) = Entry::read_link(stored, shard, index)?;
        links.push(link);
        index = earlier.parent;
    }
    links.reverse();
    Ok(links)
}
