//! Which of the shard's old entries are on the shelf, and which of those the retention has passed.
//!
//! The list of packs is here and nowhere else. So after any rollback or salvage it still fits the log and the
//! archive, which go back with it.
//!
//! A store usually finds what has expired by the dates of its old checkpoints. Under a shelf those go with the
//! entries, long before the retention ends. So each pack brings a [`Mark`] of one, and a few are kept here.

use super::{LogIndex, ShardState};
use quorate_planted::planted;
use quorate_protocol::Millis;
use quorate_shelf::{List, PackRef};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A pack that most replicas have found in every store. Its fields are a stored layout.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Shelved {
    /// The last entry of the list for which it was made.
    pub after: LogIndex,
    /// Where it is.
    pub pack: PackRef,
    /// The leader's newest checkpoint up to its end.
    pub mark: Option<Mark>,
}

/// What is remembered of a checkpoint. Its fields are a stored layout.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    /// The checkpoint's entry.
    pub index: LogIndex,
    /// See [`ShardState::forgotten_before`].
    pub stamp: u64,
    /// Nothing that was archived after the checkpoint refers to an earlier entry than this.
    pub oldest_needed: LogIndex,
}

/// What the shard has on the shelf, and how much of that is still needed. Its fields are a stored layout.
#[derive(Default, Clone, Serialize, Deserialize)]
pub struct Shelving {
    /// The packs.
    pub list: Arc<List>,
    /// The log's time when the last pack was added.
    pub added_ms: Millis,
    /// The last checkpoint of each cohort of the retention, oldest first.
    marks: Vec<Mark>,
    /// The newest mark that is past the retention. What was archived up to there may go.
    pub expired: Option<Mark>,
    /// No earlier entry is needed any more. It trails `expired` by one mark, since an archive file that
    /// reaches across a mark stays until the next.
    pub kept_from: LogIndex,
}

impl Shelving {
    /// The entries that are in packs, and that the retention has not passed.
    pub fn needed(&self) -> std::ops::Range<LogIndex> {
        let packed = self.list.unbroken();
        packed.start.max(self.kept_from).min(packed.end)..packed.end
    }

    /// The entries before this one have expired, if a whole log begins at `first`. It has shelved the others.
    pub fn expired_before(&self, first: LogIndex) -> LogIndex {
        let needed = self.needed();
        let may_be_shelved = first <= needed.end && !planted!("shelved-passes-for-expired");
        if may_be_shelved { first.min(needed.start) } else { first }
    }
}

impl ShardState {
    /// What it has on the shelf.
    pub fn shelving(&self) -> &Shelving {
        &self.saved.shelving
    }

    pub(super) fn apply_shelved(&mut self, Shelved { after, pack, mark }: Shelved) {
        let rules = self.rules();
        let shelving = &mut self.saved.shelving;
        if after == shelving.list.last() && after < pack.first && rules.can_shelve() {
            Arc::make_mut(&mut shelving.list).push(pack);
            shelving.added_ms = self.saved.time_ms;
            let newest = shelving.marks.last().or(shelving.expired.as_ref()).map(|it| it.index);
            shelving.marks.extend(mark.filter(|it| Some(it.index) > newest));
            self.follow_marks();
        }
    }

    /// Call this once the cohorts or the marks have changed.
    pub(super) fn follow_marks(&mut self) {
        let (retention, shelving) = (&self.saved.retention, &mut self.saved.shelving);
        let past = shelving.marks.partition_point(|it| it.stamp < retention.forgotten_before);
        for mark in shelving.marks.drain(..past) {
            shelving.kept_from = shelving.expired.replace(mark).map_or(0, |it| it.oldest_needed);
        }
        let cohort = |mark: &Mark| retention.cohorts.partition_point(|it| it.stamp < mark.stamp);
        shelving.marks.dedup_by(|later, earlier| {
            let is_same = cohort(later) == cohort(earlier);
            if is_same {
                *earlier = *later;
            }
            is_same
        });
    }
}
