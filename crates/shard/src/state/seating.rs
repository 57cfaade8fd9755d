//! Which committees hold a key, as member or guardian, so that its inbox need not visit them all. Only a leader keeps this.

use super::Slot;
use super::committee::Committee;
use foldhash::HashMap;
use quorate_crypto::PublicKey;
use quorate_protocol::Epoch;
use std::hash::BuildHasher;

/// The committees of each key. It may name some that a key has left, so the caller looks at their epochs.
#[derive(Default)]
pub(super) struct Seating {
    /// The committees' slots, by a secret hash of the key.
    slots: Option<HashMap<u64, Vec<Slot>>>,
    /// Entries since it was built, and then.
    len: usize,
    built_len: usize,
}

impl Seating {
    pub fn of_all(committees: &[Committee]) -> Self {
        let mut seating = Self { slots: Some(HashMap::default()), ..Self::default() };
        for (slot, committee) in (0..).map(Slot).zip(committees) {
            committee.epochs().for_each(|epoch| seating.add(slot, epoch));
        }
        Self { built_len: seating.len, ..seating }
    }

    pub fn add(&mut self, slot: Slot, epoch: &Epoch) {
        let Some(slots) = &mut self.slots else { return };
        for key in epoch.keys() {
            let own = slots.entry(slots.hasher().hash_one(key)).or_default();
            if let Err(place) = own.binary_search(&slot) {
                own.insert(place, slot);
                self.len += 1;
            }
        }
    }

    /// Whether it has doubled since it was built, and so may be mostly keys that have left.
    pub fn is_stale(&self) -> bool {
        self.len > 2 * self.built_len + 1000
    }

    pub fn of(&self, key: &PublicKey) -> impl Iterator<Item = Slot> {
        let slots = self.slots.as_ref().expect("only a leader is asked");
        slots.get(&slots.hasher().hash_one(key)).into_iter().flatten().copied()
    }
}
