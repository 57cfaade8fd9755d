//! The memory of the epochs that events hold. Each counts once, however many events share it.

use crate::state::usage::epoch_bytes;
use foldhash::HashMap;
use quorate_protocol::Epoch;
use std::collections::hash_map::Entry;
use std::sync::Arc;

#[derive(Default)]
pub(super) struct HeldEpochs {
    /// By address, since equal epochs of rival proposals are copies.
    holders: HashMap<usize, u32>,
    bytes: u64,
}

impl HeldEpochs {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn add(&mut self, epoch: &Arc<Epoch>) {
        let holders = self.holders.entry(Arc::as_ptr(epoch).addr()).or_default();
        if *holders == 0 {
            self.bytes += epoch_bytes(epoch);
        }
        *holders += 1;
    }

    pub fn remove(&mut self, epoch: &Arc<Epoch>) {
        let Entry::Occupied(mut holders) = self.holders.entry(Arc::as_ptr(epoch).addr()) else {
            unreachable!("it was added with its event");
        };
        *holders.get_mut() -= 1;
        if *holders.get() == 0 {
            holders.remove();
            self.bytes -= epoch_bytes(epoch);
        }
    }
}
