//! What the retention may have dropped by entries that the log has since lost.
//!
//! A replica trims as soon as the log allows it, or its leader does. If most of the shard then loses
//! that entry, the archive lacks items that the state takes to be kept. They were past the retention,
//! but a history must still say that it leaves them out.

use super::ShardState;
use super::retention::{PARTS_OF_RETENTION, Retention};
use quorate_protocol::Millis;
use quorate_protocol::reply::{Gap, GapCause};

/// How far a store has been trimmed, by the [stamps](ShardState::forgotten_before) of its checkpoints.
#[derive(Debug, Default, Clone, Copy)]
pub struct Trimmed {
    /// Its log begins after this one, which only a trim brings about. An open decision holds that back.
    pub log_through: Option<u64>,
    /// Its archive has nothing up to this one. There may have been nothing.
    pub archive_through: Option<u64>,
    /// The roster's.
    pub retention_ms: Option<Millis>,
}

pub(super) struct LostTrims {
    retention: Retention,
    recoveries: Vec<Gap>,
    now_ms: Millis,
}

impl ShardState {
    pub(super) fn lost_trims(&self) -> LostTrims {
        LostTrims {
            retention: self.saved.retention.clone(),
            recoveries: self.saved.recovery.gaps.clone(),
            now_ms: self.saved.time_ms,
        }
    }
}

impl LostTrims {
    /// Extends the retention's gap that the state `knows` of.
    pub fn widen(&self, knows: Option<Gap>, trimmed: Trimmed) -> Option<Gap> {
        let lost = self.recoveries.iter().map(|recovery| self.opened_by_ms(recovery, trimmed));
        let until_ms = lost.chain(knows.map(|gap| gap.until_ms)).max().filter(|it| *it > 0)?;
        Some(Gap { from_ms: 0, until_ms, cause: GapCause::Retention })
    }

    /// Bounds what a trim before this `recovery` may have taken, short of what that gap covers itself.
    fn opened_by_ms(&self, recovery: &Gap, trimmed: Trimmed) -> Millis {
        // Release 0.1.0 trimmed by no entry, and has a gap of its own.
        let base = trimmed.log_through.filter(|it| *it > self.retention.inherited.opened_ms);
        let surely = base.and_then(|stamp| self.cohorts_through(stamp, recovery).max());
        let perhaps =
            trimmed.archive_through.zip(trimmed.retention_ms).and_then(|(stamp, kept_ms)| {
                let old_by_ms = recovery.until_ms.min(self.now_ms).saturating_sub(kept_ms);
                // The checkpoint at the cut may since have made way for a later one, and its cohort have grown.
                let part_ms = kept_ms / PARTS_OF_RETENTION;
                let cohorts = self.cohorts_through(stamp.saturating_add(part_ms), recovery);
                let old = cohorts.filter(|opened_ms| *opened_ms <= old_by_ms + 2 * part_ms);
                Some(old.max()?.min(old_by_ms))
            });
        surely.max(perhaps).unwrap_or(0)
    }

    /// For each cohort that the state keeps up to `stamp`, when its last item before `recovery` opened.
    fn cohorts_through(&self, stamp: u64, recovery: &Gap) -> impl Iterator<Item = Millis> {
        let Retention { forgotten_before, released, ref cohorts, .. } = self.retention;
        let earlier = cohorts.partition_point(|cohort| cohort.stamp < stamp);
        let count = if stamp < forgotten_before { 0 } else { earlier + 1 };
        let horizons = cohorts.iter().map(|cohort| cohort.horizon).chain([released]);
        horizons.take(count).map(|it| it.opened_ms.min(recovery.from_ms))
    }
}
