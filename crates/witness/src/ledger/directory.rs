//! The part of a ledger that is kept in memory: where things are, but no links.

use std::collections::BTreeMap;
use std::ops::Bound::{self, Unbounded};
use std::ops::RangeBounds;
use std::sync::OnceLock;

use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::ledger::{Placement, Record};
use quorate_protocol::{EpochNumber, Name, ShardId};
use quorate_store::Store;
use serde::{Deserialize, Serialize};

use super::format::{Earlier, Header, Stored, skip_from};
use crate::Error;

/// Half of a key's hash, which is too long to collide and halves the index.
type KeyTag = [u8; 16];

/// A key on more of a shard's committees than this is found sooner by walking the names.
const FEW_COMMITTEES: usize = 64;

/// One link of a committee, and its position in the ledger.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Place {
    pub number: EpochNumber,
    pub position: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Chain {
    founded_at: u64,
    newest: Place,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Directory {
    chains: BTreeMap<Name, Chain>,
    /// For a key and the genesis position of a committee: the first link that enrolled it there.
    enrolments: BTreeMap<(KeyTag, u64), u64>,
    /// The records other than links and marks, by position: one for each recovery or operator's act.
    landmarks: Vec<(u64, Record)>,
    /// By the position of their genesis. It is derived when someone first lists by key.
    #[serde(skip)]
    names: OnceLock<BTreeMap<u64, Name>>,
}

impl Directory {
    /// The back pointers for a record that is about to be appended.
    pub fn earlier(
        &self,
        store: &Store,
        shard: ShardId,
        record: &Record,
    ) -> Result<Earlier, Error> {
        let Record::Link(link) = record else { return Ok(Earlier::default()) };
        let epoch = link.epoch();
        let Some(chain) = self.chains.get(&epoch.committee()) else {
            return Ok(Earlier::default());
        };
        let target = skip_from(epoch.number());
        let skip = match target {
            0 => None,
            _ => chain.newest.back_to(store, shard, |place| place.number > target, target)?,
        };
        Ok(Earlier { parent: chain.newest.position, skip: skip.map_or(0, |place| place.position) })
    }

    pub fn add(&mut self, position: u64, record: &Record) {
        let link = match record {
            Record::Link(link) => link,
            // A mark does its work by being in the digest.
            Record::Mark(_) => return,
            _ => return self.landmarks.push((position, record.clone())),
        };
        let epoch = link.epoch();
        let newest = Place { number: epoch.number(), position };
        let chain = self.chains.entry(epoch.committee());
        let chain = chain.or_insert(Chain { founded_at: position, newest });
        chain.newest = newest;
        if let Some(names) = self.names.get_mut() {
            names.insert(chain.founded_at, epoch.committee());
        }
        for key in epoch.keys() {
            self.enrolments.entry((tag(key), chain.founded_at)).or_insert(position);
        }
    }

    /// Forgets the records after the first `length`, which must still be in the store.
    /// If a read fails, nothing is forgotten.
    pub fn truncate(&mut self, store: &Store, shard: ShardId, length: u64) -> Result<(), Error> {
        let shorten = |(name, chain): (&Name, &Chain)| {
            let newest = chain.newest.within(store, shard, length)?.unwrap_or(chain.newest);
            Ok((*name, Chain { newest, ..*chain }))
        };
        let founded = self.chains.iter().filter(|(_, chain)| chain.founded_at <= length);
        self.chains = founded.map(shorten).collect::<Result<_, Error>>()?;
        self.names.take();
        self.landmarks.retain(|&(position, _)| position <= length);
        self.enrolments.retain(|_, position| *position <= length);
        Ok(())
    }

    pub fn entries(&self) -> u64 {
        (self.chains.len() + self.enrolments.len() + self.landmarks.len()) as u64
    }

    /// A committee's last link in the whole copy.
    pub fn newest(&self, committee: &Name) -> Option<Place> {
        self.chains.get(committee).map(|chain| chain.newest)
    }

    /// The committees founded in the first `length` records, in order of name.
    pub fn committees(&self, length: u64) -> impl Iterator<Item = Name> {
        self.chains
            .iter()
            .filter(move |(_, chain)| chain.founded_at <= length)
            .map(|(name, _)| *name)
    }

    /// In order, the committees of the first `length` records from `start` on, or those of them
    /// that have ever held `key`.
    pub fn names_from(
        &self,
        key: Option<&PublicKey>,
        start: Bound<Name>,
        length: u64,
    ) -> Box<dyn Iterator<Item = Name> + '_> {
        let (tag, wanted) = (key.map(tag), (start, Unbounded));
        if let Some(tag) = tag
            && let enrolments = self.enrolments.range((tag, 0)..=(tag, u64::MAX))
            && enrolments.clone().nth(FEW_COMMITTEES).is_none()
        {
            let names = self.names.get_or_init(|| {
                self.chains.iter().map(|(name, it)| (it.founded_at, *name)).collect()
            });
            let held = enrolments
                .filter(|(_, at)| **at <= length)
                .map(|((_, founded_at), _)| names[founded_at]);
            let mut held = Vec::from_iter(held.filter(|name| wanted.contains(name)));
            held.sort_unstable();
            return Box::new(held.into_iter());
        }
        let since = move |chain: &Chain| match tag {
            Some(tag) => self.enrolments.get(&(tag, chain.founded_at)).copied(),
            None => Some(chain.founded_at),
        };
        let held = self
            .chains
            .range(wanted)
            .filter(move |(_, it)| since(it).is_some_and(|at| at <= length));
        Box::new(held.map(|(name, _)| *name))
    }

    /// The records other than links and marks at positions `after + 1..=until`.
    pub fn landmarks(&self, after: u64, until: u64) -> impl DoubleEndedIterator<Item = &Record> {
        let index = |length| self.landmarks.partition_point(|&(position, _)| position <= length);
        self.landmarks[index(after.min(until))..index(until)].iter().map(|(_, record)| record)
    }

    /// The placements among the first `length` records, the newest first.
    pub fn placements(&self, length: u64) -> impl Iterator<Item = &Placement> {
        self.landmarks(0, length).rev().filter_map(|record| match record {
            Record::Placement(placement) => Some(placement),
            _ => None,
        })
    }

    /// The version of the roster that witnesses the record after the first `length`.
    pub fn witnesses(&self, length: u64) -> u64 {
        self.landmarks(0, length).rev().find_map(witnesses_named).unwrap_or(0)
    }
}

pub(super) fn witnesses_named(record: &Record) -> Option<u64> {
    match record {
        Record::Witnesses(version) => Some(*version),
        _ => None,
    }
}

impl Place {
    /// The newest link of this chain, up to this one, among the first `length` records.
    pub fn within(
        self,
        store: &impl Stored,
        shard: ShardId,
        length: u64,
    ) -> Result<Option<Self>, Error> {
        self.back_to(store, shard, |place| place.position > length, 0)
    }

    /// The link of this chain with a given number, no higher than this one's.
    pub fn numbered(
        self,
        store: &impl Stored,
        shard: ShardId,
        number: EpochNumber,
    ) -> Result<Option<Self>, Error> {
        self.back_to(store, shard, |place| place.number > number, number)
    }

    /// Walks back to the newest link that is not `too_new`, in O(log² n) reads.
    fn back_to(
        mut self,
        store: &impl Stored,
        shard: ShardId,
        too_new: impl Fn(Self) -> bool,
        wanted: EpochNumber,
    ) -> Result<Option<Self>, Error> {
        while self.position > 0 && too_new(self) {
            let Earlier { parent, skip } = Header::read(store, shard, self.position)?.earlier;
            let far = Self { number: skip_from(self.number), position: skip };
            let may_skip = skip > 0 && (too_new(far) || far.number == wanted);
            self = if may_skip { far } else { Self { number: self.number - 1, position: parent } };
        }
        Ok((self.position > 0).then_some(self))
    }
}

fn tag(key: &PublicKey) -> KeyTag {
    let Hash(hash) = Hash::of(key.as_bytes());
    std::array::from_fn(|at| hash[at])
}
