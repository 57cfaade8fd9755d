//! The witness's store, with a count of what has been read from it. A reader is charged by that count, since
//! neither its request nor its answer tells how large the records were.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use quorate_protocol::ShardId;
use quorate_store::Store;

use super::format::Stored;
use crate::Error;

/// Finding a record costs as much as decoding this many bytes does.
const BYTES_PER_READ: u64 = 1024;

pub(crate) struct Metered {
    store: Store,
    read_cost: AtomicU64,
}

impl Metered {
    pub fn new(store: Store) -> Self {
        Self { store, read_cost: 0.into() }
    }

    pub fn read_cost(&self) -> u64 {
        self.read_cost.load(Relaxed)
    }
}

impl Stored for Metered {
    fn bytes(&self, shard: ShardId, index: u64) -> Result<Bytes, Error> {
        let bytes = self.store.bytes(shard, index)?;
        self.read_cost.fetch_add(BYTES_PER_READ + bytes.len() as u64, Relaxed);
        Ok(bytes)
    }
}

impl Deref for Metered {
    type Target = Store;
    fn deref(&self) -> &Store {
        &self.store
    }
}

impl DerefMut for Metered {
    fn deref_mut(&mut self) -> &mut Store {
        &mut self.store
    }
}
