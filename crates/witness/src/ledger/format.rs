//! What a witness writes to its store. Every value begins with a format byte.

use quorate_crypto::Hash;
use quorate_protocol::ledger::{Ballot, Record};
use quorate_protocol::{Link, ShardId};
use quorate_store::{Snapshot, Store};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Stamp;
use crate::{Error, STORE_DIR};

const FORMAT: u8 = 1;

/// The state of a shard's group.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct State {
    pub promised: Ballot,
    pub accepted: Stamp,
    pub witnessed: Stamp,
}

impl State {
    pub fn read(store: &Store, shard: ShardId) -> Result<Self, Error> {
        match store.state(shard.into()) {
            [] => Ok(Self::default()),
            bytes => decode(bytes),
        }
    }
}

/// One entry of a shard's group: the record at that position of its ledger.
#[derive(Serialize, Deserialize)]
pub(super) struct Entry {
    pub header: Header,
    pub record: Record,
}

/// The start of an entry. It can be read alone, since decoding a link checks and hashes its epoch.
#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    /// Of the prefix that ends here.
    pub digest: Hash,
    pub earlier: Earlier,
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
    fn decode<T: DeserializeOwned>(&self, shard: ShardId, position: u64) -> Result<T, Error>;
}

impl Stored for Store {
    fn decode<T: DeserializeOwned>(&self, shard: ShardId, position: u64) -> Result<T, Error> {
        decode(&self.entry(shard.into(), position)?)
    }
}

impl Stored for Snapshot {
    fn decode<T: DeserializeOwned>(&self, _: ShardId, position: u64) -> Result<T, Error> {
        decode(&self.entry(position)?)
    }
}

impl Header {
    pub fn read(store: &impl Stored, shard: ShardId, position: u64) -> Result<Self, Error> {
        store.decode(shard, position)
    }
}

impl Entry {
    pub fn read(store: &impl Stored, shard: ShardId, position: u64) -> Result<Self, Error> {
        store.decode(shard, position)
    }

    pub fn read_link(
        store: &impl Stored,
        shard: ShardId,
        position: u64,
    ) -> Result<(std::sync::Arc<Link>, Earlier), Error> {
        match Self::read(store, shard, position)? {
            Self { header, record: Record::Link(link) } => Ok((link, header.earlier)),
            _ => Err(unreadable(format!("record {position} of shard {shard} should be a link"))),
        }
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(Record::USUAL_BYTES);
    bytes.push(FORMAT);
    quorate_protocol::stored::append(value, &mut bytes);
    bytes
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    match bytes {
        [FORMAT, body @ ..] => postcard::from_bytes(body).map_err(unreadable),
        [found, ..] if *found > FORMAT => Err(Error::NewerFormat {
            path: STORE_DIR.into(),
            found: (*found).into(),
            supported: FORMAT.into(),
        }),
        _ => Err(unreadable("a value has no format")),
    }
}

pub(crate) fn unreadable(problem: impl ToString) -> Error {
    Error::Unreadable { path: STORE_DIR.into(), problem: problem.to_string() }
}
