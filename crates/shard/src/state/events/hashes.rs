//! A running hash of a shard's events, by which a cursor of another timeline is known to have expired.
//!
//! It is the sum of a few bits from each event and its number. That costs a vote almost nothing, since ids
//! and epochs are hashes already. A sum can also be undone, so a checkpoint stores only the latest one.
//! It guards against machines that resume from snapshots, and not against anyone who lies.

use super::{EventRecord, Governance};
use quorate_protocol::reply::Change;
use serde::{Deserialize, Serialize};

/// The running hash of a shard's events. Its fields are a stored layout.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(in crate::state) struct EventHashes {
    /// The number of the last event that has no hash, once hashing has begun.
    after: Option<u64>,
    sum: u32,
}

impl EventHashes {
    pub(in crate::state) fn begin(&mut self, events: u64) {
        self.after = Some(events);
    }

    /// The hash of all events so far, which is 0 until the first is hashed.
    pub(super) fn latest(&self) -> u32 {
        self.sum
    }

    /// Takes the next event, and returns the hash of all before it.
    pub(super) fn add(&mut self, number: u64, record: &EventRecord) -> u32 {
        let before = self.sum;
        self.sum = before.wrapping_add(self.term(number, record));
        before
    }

    /// For each of these `records`, the hash of all before it. The last has the number `newest`.
    pub(super) fn before_each(&self, newest: u64, records: &[EventRecord]) -> Vec<u32> {
        let undo = |sum: &mut u32, (record, number)| {
            *sum = sum.wrapping_sub(self.term(number, record));
            Some(*sum)
        };
        let latest_first = records.iter().rev().zip((0..=newest).rev());
        let mut hashes = Vec::from_iter(latest_first.scan(self.sum, undo));
        hashes.reverse();
        hashes
    }

    /// Replicas compare their sums, so this may change only with a new level.
    fn term(&self, number: u64, record: &EventRecord) -> u32 {
        if self.after.is_none_or(|after| number <= after) {
            return 0;
        }
        let start =
            |bytes: &[u8]| u64::from_le_bytes(*bytes.first_chunk().expect("a hash or a key"));
        let words = match record {
            EventRecord::Decision { epoch, id, outcome, .. } => {
                [start(&id.0), *outcome as u64, *epoch]
            }
            EventRecord::Governance(event) => {
                let Governance { epoch, change, alarm, .. } = &**event;
                let [what, how] = match change {
                    Change::Item { id, outcome, .. } => {
                        let alarm = alarm.map_or(0, |it| 1 + it.cause as u64);
                        [start(&id.0), *outcome as u64 | alarm << 8]
                    }
                    Change::Reported { stolen, reporter } => {
                        [start(stolen.as_bytes()), start(reporter.as_bytes())]
                    }
                    Change::EpochActivated | Change::Unrecognized => [0, 0],
                };
                [what, how, start(&epoch.hash().0)]
            }
        };
        // The multiplier is 2⁶⁴ over the golden ratio, which carries every bit into the upper half.
        let mix =
            |sum: u64, word: u64| (sum.rotate_left(32) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (words.into_iter().fold(mix(0, number), mix) >> 32) as u32
    }
}
