//! When archived items are dropped, and what is then unknown.
//!
//! The time of day cannot be trusted with this: a minute in which most clocks are a year ahead
//! would erase a year. So history grows old by the shard's *age*, which the log raises by time that
//! a leader has really lived through, and never faster than the clocks. Downtime does not count.
//!
//! Each checkpoint is stamped with the age. The log says which stamps are past the retention, so
//! all replicas drop the same history, and all know which ids they can no longer speak for.

use super::{ArchiveReader, ShardState};
use quorate_protocol::Millis;
use quorate_protocol::reply::{Gap, GapCause};
use std::collections::VecDeque;

/// History is dropped in about this many parts of the retention.
pub const PARTS_OF_RETENTION: u64 = 16;

#[derive(Default)]
pub(super) struct Retention {
    pub age_ms: Millis,
    /// The log's time when the age last rose.
    pub aged_at_ms: Millis,
    /// What has been archived since then, if there was a checkpoint.
    pub fresh: Option<Horizon>,
    /// Oldest first.
    pub cohorts: VecDeque<Cohort>,
    /// Checkpoints with lower stamps are past the retention.
    pub forgotten_before: u64,
    pub forgotten: Horizon,
    /// What release 0.1.0 had archived. There, each node dropped history by itself.
    pub inherited: Horizon,
}

/// Checkpoints that pass the retention together.
pub(super) struct Cohort {
    /// The age when its first checkpoint was counted.
    pub began_ms: Millis,
    /// The stamp of its last checkpoint.
    pub stamp: u64,
    /// An age that the shard reached only after that checkpoint.
    pub since_ms: Millis,
    pub horizon: Horizon,
}

/// The latest times among some archived items.
#[derive(Default, Clone, Copy)]
pub(super) struct Horizon {
    pub submit_by_ms: Millis,
    pub opened_ms: Millis,
}

impl Horizon {
    pub fn include(&mut self, other: Self) {
        self.submit_by_ms = self.submit_by_ms.max(other.submit_by_ms);
        self.opened_ms = self.opened_ms.max(other.opened_ms);
    }
}

impl Retention {
    /// For a shard that leaves version 1 at `time_ms`, under which stamps were times of day.
    pub fn inheriting(time_ms: Millis) -> Self {
        let inherited = Horizon { submit_by_ms: time_ms, opened_ms: time_ms };
        let fresh = Some(inherited);
        Self { age_ms: time_ms, aged_at_ms: time_ms, fresh, inherited, ..Self::default() }
    }

    pub fn grow_older(&mut self, now: Millis, lived_ms: Millis, retention_ms: Millis) {
        let by_the_clocks = now.saturating_sub(std::mem::replace(&mut self.aged_at_ms, now));
        let stamp = self.age_ms;
        // By one at least, so that later checkpoints have a later stamp.
        self.age_ms += lived_ms.min(by_the_clocks).max(1);
        let age_ms = self.age_ms;
        if let Some(mut horizon) = self.fresh.take() {
            let has_room =
                |last: &mut Cohort| age_ms < last.began_ms + retention_ms / PARTS_OF_RETENTION;
            let last = self.cohorts.pop_back_if(has_room);
            last.iter().for_each(|last| horizon.include(last.horizon));
            let began_ms = last.map_or(age_ms, |last| last.began_ms);
            self.cohorts.push_back(Cohort { began_ms, stamp, since_ms: age_ms, horizon });
        }
        while let Some(old) = self.cohorts.pop_front_if(|it| it.since_ms + retention_ms <= age_ms) {
            self.forgotten_before = old.stamp + 1;
            self.forgotten.include(old.horizon);
        }
    }
}

impl ShardState {
    pub fn age_ms(&self) -> Millis {
        self.saved.retention.age_ms
    }

    /// What the checkpoints with lower stamps archived may be dropped, and the log that only it needs.
    pub fn forgotten_before(&self) -> u64 {
        self.saved.retention.forgotten_before
    }

    /// Items up to here may have been dropped.
    pub(super) fn horizon(&self, past: &impl ArchiveReader) -> Horizon {
        let mut horizon = self.saved.retention.forgotten;
        if !past.is_whole() {
            horizon.include(self.saved.retention.inherited);
        }
        horizon
    }

    /// When items may have opened that a history lacks.
    pub(super) fn gaps(&self, past: &impl ArchiveReader) -> Vec<Gap> {
        let until_ms = self.horizon(past).opened_ms;
        let dropped = Gap { from_ms: 0, until_ms, cause: GapCause::Retention };
        let recoveries = self.saved.recovery.gaps.iter().copied();
        (until_ms > 0).then_some(dropped).into_iter().chain(recoveries).collect()
    }
}
