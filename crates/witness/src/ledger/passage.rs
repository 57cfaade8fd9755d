//! Keeps on disk the news that a prefix has passed the gate.
//!
//! A record that a witness has merely accepted may be an orphan, so a higher ballot replaces it without a word. A
//! copy of the fleet that has run apart has such a ballot. The only thing that protects a record from it is the
//! stored fact that the record is witnessed.
//!
//! So a *change*, such as an epoch or a report, is revealed only once a majority has stored that fact. The
//! [gate](crate::gate) sees to that. Marks and hashes of outcomes are too frequent for a second round, so a witness
//! stores their passage with its next write, or by itself if none follows for some seconds.

use quorate_planted::planted;
use quorate_protocol::ShardId;
use quorate_protocol::ledger::Record;

use super::{Ledger, Ledgers, Stamp};
use crate::Error;

/// The longest between two looks for news. News that two looks have found is saved.
const SAVE_NEWS_MS: u64 = 3000;
/// A look comes up to this much sooner if there is something to write anyway, as there is at each lease.
const SHARE_A_WRITE_MS: u64 = 1000;

/// How far the news of one ledger's passage has come.
#[derive(Default)]
pub(super) struct Passage {
    /// No stored change lies past this position.
    pub last_change: u64,
    /// The witnessed length in the state that was last written.
    pub saved: u64,
    /// The last look for unsaved news found some, and nothing has been written since.
    pub is_overdue: bool,
    /// A majority has stored that this is witnessed, as a gate on this node has seen.
    pub announced: Stamp,
}

/// Whether an answer can show this record's content.
pub(crate) fn is_change(record: &Record) -> bool {
    !matches!(record, Record::Mark(_) | Record::Ticks(_) | Record::Outcomes(_))
}

impl Ledger {
    pub fn announced(&self) -> Stamp {
        self.passage.announced
    }

    /// The witnessed length in the state that was last written.
    pub fn saved_length(&self) -> u64 {
        self.passage.saved
    }

    /// Whether the first `length` records may have a change whose passage no majority is known to have stored.
    pub fn has_unannounced_change(&self, length: u64) -> bool {
        self.passage.announced.head.length < self.passage.last_change.min(length)
    }
}

impl Ledgers {
    pub fn note_announced(&mut self, shard: ShardId, stamp: Stamp) {
        let announced = &mut self.get_mut(shard).passage.announced;
        *announced = stamp.max(*announced);
    }

    /// Writes that the changes up to `stamp` are witnessed, unless that is written already.
    /// Returns false if this copy does not hold that prefix.
    pub fn save_passage(&mut self, shard: ShardId, stamp: Stamp) -> Result<bool, Error> {
        self.mark_witnessed(shard, stamp)?;
        let Ledger { witnessed, passage, .. } = self.get(shard);
        let is_known = *witnessed >= stamp;
        if is_known && passage.saved < passage.last_change.min(stamp.head.length) {
            self.save(shard);
        }
        Ok(is_known)
    }

    /// Writes the news that has waited since the last call that was due. All shards share one write.
    pub fn save_old_news(&mut self, now: u64) {
        let staged = self.store.staged();
        let is_writing = std::mem::replace(&mut self.last_staged, staged) != staged;
        let due_by = now + if is_writing { SHARE_A_WRITE_MS } else { 0 };
        if due_by < self.saves_news_at || planted!("timelines-never-save-a-mark") {
            return;
        }
        self.saves_news_at = now + SAVE_NEWS_MS;
        for shard in self.shards() {
            let Ledger { witnessed, passage, .. } = &mut self.ledgers[shard as usize];
            if passage.saved < witnessed.head.length
                && std::mem::replace(&mut passage.is_overdue, true)
            {
                self.save(shard);
            }
        }
    }
}
