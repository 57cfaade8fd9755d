//! What a witness writes to its store. Every value begins with a format byte.

use bytes::Bytes;
use quorate_crypto::Hash;
use quorate_protocol::ledger::{Ballot, Head, Record};
use quorate_protocol::{Link, ShardId};
use quorate_store::{Snapshot, Store};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Stamp;
use super::prefix::{Prefix, Ticks};
use crate::{Error, STORE_DIR};

const FORMAT: u8 = 1;
/// The format of a value that follows a count of ticks. A value that has none is never written so, since peers lend
/// entries by their checksums.
const WITH_TICKS: u8 = 2;

/// The state of a shard's group.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct State {
    pub promised: Ballot,
    pub accepted: Stamp,
    pub witnessed: Stamp,
    /// The ticks in the accepted prefix, and in the witnessed one.
    #[serde(skip)]
    pub ticks: [Ticks; 2],
    /// See [`Ledger::is_given_up`](super::Ledger::is_given_up). It trails the rest, where 0.9.0 does not look.
    #[serde(skip)]
    pub is_given_up: bool,
}

impl State {
    pub fn read(store: &Store, shard: ShardId) -> Result<Self, Error> {
        match store.state(shard.into()) {
            [] => Ok(Self::default()),
            bytes => {
                let (ticks, (rest, is_given_up)) = decode_with_ticks(bytes).or_else(|_| {
                    decode_with_ticks(bytes).map(|(ticks, rest)| (ticks, (rest, false)))
                })?;
                Ok(Self { ticks, is_given_up, ..rest })
            }
        }
    }

    pub fn write(&self, store: &mut Store, shard: ShardId) {
        let mut bytes = encode_with_ticks(self.ticks, self);
        bytes.extend(self.is_given_up.then_some(1));
        store.set_state(shard.into(), &bytes);
    }

    /// The accepted prefix, and the witnessed one.
    pub fn prefixes(&self) -> [Prefix; 2] {
        let heads = [self.accepted.head, self.witnessed.head];
        [0, 1].map(|at| Prefix { head: heads[at], ticks: self.ticks[at] })
    }
}

/// One entry of a shard's group: a record of its ledger, other than a tick.
#[derive(Serialize, Deserialize)]
pub(super) struct Entry {
    pub header: Header,
    pub record: Record,
}

/// The start of an entry. It can be read alone, since decoding a link checks and hashes its epoch.
#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    /// The digest of the prefix that ends here.
    pub digest: Hash,
    pub earlier: Earlier,
    /// The ticks before the record.
    #[serde(skip)]
    pub ticks: Ticks,
}

/// Where a committee's earlier links are, or 0. They make each chain a skip list on disk, so that
/// memory needs to hold only its end.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Earlier {
    pub parent: u64,
    /// The link whose number is [`skip_from`] this one's.
    pub skip: u64,
}

pub(super) fn skip_from(number: u64) -> u64 {
    number & number.saturating_sub(1)
}

/// Where entries are read: the store itself, or a snapshot of one ledger on another thread.
pub(super) trait Stored {
    fn bytes(&self, shard: ShardId, index: u64) -> Result<Bytes, Error>;
}

impl Stored for Store {
    fn bytes(&self, shard: ShardId, index: u64) -> Result<Bytes, Error> {
        self.entry(shard.into(), index)
    }
}

impl Stored for Snapshot {
    fn bytes(&self, _: ShardId, index: u64) -> Result<Bytes, Error> {
        self.entry(index)
    }
}

impl Header {
    pub fn read(store: &impl Stored, shard: ShardId, index: u64) -> Result<Self, Error> {
        decode_with_ticks(&store.bytes(shard, index)?).map(|(ticks, rest)| Self { ticks, ..rest })
    }

    /// The prefix that ends in this entry.
    pub fn prefix(&self, index: u64) -> Prefix {
        Prefix::ending_in_entry(Head { length: index + self.ticks.all, digest: self.digest }, index)
    }
}

impl Entry {
    pub fn encode(&self) -> Vec<u8> {
        encode_with_ticks(self.header.ticks, self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let (ticks, Self { header, record }) = decode_with_ticks(bytes)?;
        Ok(Self { header: Header { ticks, ..header }, record })
    }

    pub fn read(store: &impl Stored, shard: ShardId, index: u64) -> Result<Self, Error> {
        Self::decode(&store.bytes(shard, index)?)
    }

    pub fn read_link(
        store: &impl Stored,
        shard: ShardId,
        index: u64,
    ) -> Result<(std::sync::Arc<Link>, Earlier), Error> {
        match Self::read(store, shard, index)? {
            Self { header, record: Record::Link(link) } => Ok((link, header.earlier)),
            _ => Err(unreadable(format!("record {index} of shard {shard} should be a link"))),
        }
    }
}

fn encode_with_ticks<T: Serialize + Default + PartialEq>(
    ticks: T,
    value: &impl Serialize,
) -> Vec<u8> {
    if ticks == T::default() { encode(value) } else { encode_as(WITH_TICKS, &(ticks, value)) }
}

fn decode_with_ticks<T: DeserializeOwned + Default, V: DeserializeOwned>(
    bytes: &[u8],
) -> Result<(T, V), Error> {
    match bytes {
        [WITH_TICKS, body @ ..] => postcard::from_bytes(body).map_err(unreadable),
        _ => Ok((T::default(), decode(bytes)?)),
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_as(FORMAT, value)
}

fn encode_as(format: u8, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(Record::USUAL_BYTES);
    bytes.push(format);
    quorate_protocol::stored::append(value, &mut bytes);
    bytes
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    match bytes {
        [FORMAT, body @ ..] => postcard::from_bytes(body).map_err(unreadable),
        [found, ..] if *found > WITH_TICKS => Err(Error::NewerFormat {
            path: STORE_DIR.into(),
            found: (*found).into(),
            supported: WITH_TICKS.into(),
        }),
        _ => Err(unreadable("a value has no format")),
    }
}

pub(crate) fn unreadable(problem: impl ToString) -> Error {
    Error::Unreadable { path: STORE_DIR.into(), problem: problem.to_string() }
}
