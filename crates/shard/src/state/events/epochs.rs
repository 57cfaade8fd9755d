//! The memory of the epochs that events hold. Each counts once, however many events share it.

use crate::state::usage::epoch_bytes;
use foldhash::HashMap;
use quorate_crypto::PublicKey;
use quorate_protocol::Epoch;
use std::collections::hash_map::Entry;
use std::sync::Arc;

/// An epoch, or the keys that stand for one.
pub(super) struct Held {
    address: usize,
    pub bytes: u64,
}

impl Held {
    pub fn epoch(epoch: &Arc<Epoch>) -> Self {
        Self { address: Arc::as_ptr(epoch).addr(), bytes: epoch_bytes(epoch) }
    }

    pub fn keys(keys: &Arc<[PublicKey]>) -> Self {
        Self { address: Arc::as_ptr(keys).addr(), bytes: size_of_val(&**keys) as u64 }
    }
}

#[derive(Default)]
pub(super) struct HeldEpochs {
    /// How many events hold each epoch, by its address, since equal epochs of rival proposals are copies.
    holders: HashMap<usize, u32>,
    bytes: u64,
}

impl HeldEpochs {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn add(&mut self, Held { address, bytes }: Held) {
        let holders = self.holders.entry(address).or_default();
        if *holders == 0 {
            self.bytes += bytes;
        }
        *holders += 1;
    }

    pub fn remove(&mut self, Held { address, bytes }: Held) {
        let Entry::Occupied(mut holders) = self.holders.entry(address) else {
            unreachable!("it was added with its event");
        };
        *holders.get_mut() -= 1;
        if *holders.get() == 0 {
            holders.remove();
            self.bytes -= bytes;
        }
    }
}
