//! How far the retention has dropped a history.
//!
//! The log does not always know. A replica trims as soon as it applies the entry that allows it. If most disks
//! are then rolled back, a leader whose log lacks that entry can overwrite it. So the store is asked too, by
//! index: whatever a checkpoint archived before the store's archive begins is gone.

use super::retention::Recall;
use super::{ArchiveReader, LogIndex, OutcomeNumber, ShardState};
use quorate_protocol::{Failure, Millis};
use serde::{Deserialize, Serialize};

/// A checkpoint up to which a store's archive has nothing. There may have been nothing.
#[derive(Debug, Clone, Copy)]
pub struct Trimmed {
    /// The checkpoint's entry.
    pub index: LogIndex,
    /// See [`ShardState::forgotten_before`].
    pub stamp: u64,
}

/// What the log knows of the checkpoints that have archived anything. Its fields are a stored layout.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(super) struct Trims {
    /// One for each cohort that has archived anything, and one for what is in no cohort yet.
    kept: Vec<Archiving>,
    /// The last that has passed the retention.
    forgotten: Option<Archiving>,
}

/// Some checkpoints that have each archived something. All fields but the first are the last one's.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Archiving {
    first: LogIndex,
    stamp: u64,
    uptime_ms: Millis,
    date_ms: Millis,
}

/// The end of what is dropped.
#[derive(Clone, Copy)]
pub(super) struct Dropped {
    /// A reader has missed none of it, if every date since its place is later than this.
    pub date_ms: Millis,
    /// The uptime at that end, or `None` if an earlier format archived all that is dropped.
    pub uptime_ms: Option<Millis>,
}

/// What memory knows of that.
pub(super) struct KnownTrims {
    trims: Trims,
    /// The stamp and the latest date of each cohort that an earlier format archived. It noted no index.
    /// A cohort that has archived nothing looks the same, so this is absent if there was no such format.
    earlier: Option<Vec<(u64, Millis)>>,
}

impl Trims {
    /// The log has dropped nothing that was archived after this uptime.
    pub fn kept_from_ms(&self) -> Millis {
        self.forgotten.map_or(0, |it| it.uptime_ms)
    }

    /// A date from before the time was set back must not seem to be after every later reader's place.
    pub fn set_back_to(&mut self, time_ms: Millis) {
        let all = self.kept.iter_mut().chain(&mut self.forgotten);
        all.for_each(|it| it.date_ms = it.date_ms.min(time_ms));
    }

    /// Joins the neighbours whose stamps have the same `key`.
    fn join(&mut self, key: impl Fn(u64) -> u64) {
        self.kept.dedup_by(|later, earlier| {
            let is_same = key(later.stamp) == key(earlier.stamp);
            if is_same {
                *earlier = Archiving { first: earlier.first, ..*later };
            }
            is_same
        });
    }
}

impl ShardState {
    /// The checkpoint of this entry archives something. Earlier ones have the outcomes up to `before`.
    pub(super) fn note_archiving(&mut self, before: OutcomeNumber) {
        let rules = self.rules();
        if rules.counts_uptime() {
            let (first, uptime_ms) = (self.progress().index, self.uptime_ms());
            let (retention, trims) = (&self.saved.retention, &mut self.saved.trims);
            let date_ms = retention.released.opened_ms.min(self.saved.time_ms);
            trims.kept.push(Archiving { first, stamp: retention.age_ms, uptime_ms, date_ms });
            trims.join(|stamp| stamp);
            if rules.numbers_cohorts() && trims.kept.last().is_some_and(|it| it.first == first) {
                self.saved.archived_before.insert(first, before);
            }
        }
    }

    /// Call this once the cohorts have changed.
    pub(super) fn follow_cohorts(&mut self) {
        let (retention, trims) = (&self.saved.retention, &mut self.saved.trims);
        let past = trims.kept.partition_point(|it| it.stamp < retention.forgotten_before);
        trims.forgotten = trims.kept.drain(..past).next_back().or(trims.forgotten);
        trims.join(|stamp| retention.cohorts.partition_point(|it| it.stamp < stamp) as u64);
        let is_kept = |first: LogIndex| trims.kept.iter().any(|it| it.first == first);
        self.saved.archived_before.retain(|first, _| is_kept(*first));
    }

    pub(super) fn known_trims(&self) -> KnownTrims {
        let trims = self.saved.trims.clone();
        let first_stamp = trims.kept.first().map_or(u64::MAX, |it| it.stamp);
        let earlier = self.saved.retention.cohorts.iter().take_while(|it| it.stamp < first_stamp);
        let earlier = earlier.map(|it| (it.stamp, it.horizon.opened_ms));
        KnownTrims { earlier: self.has_uncounted_past().then(|| earlier.collect()), trims }
    }
}

impl KnownTrims {
    pub fn dropped(
        &self,
        recall: &Recall,
        archive: &impl ArchiveReader,
    ) -> Result<Option<Dropped>, Failure> {
        let cut = archive.trimmed();
        let through = cut.map_or(0, |cut| cut.index);
        let mut gone = self.trims.kept.iter().rfind(|it| it.first <= through);
        // After a refill, one lender's volume may reach across another's checkpoint. Only the disk tells.
        if gone.is_some() {
            let first_part = archive.first_part()?;
            gone = self.trims.kept.iter().rfind(|it| it.first <= through && it.first < first_part);
        }
        if let Some(Archiving { uptime_ms, date_ms, .. }) = gone.copied().or(self.trims.forgotten) {
            return Ok(Some(Dropped { date_ms, uptime_ms: Some(uptime_ms) }));
        }
        let Some(earlier) = &self.earlier else { return Ok(None) };
        let gone = earlier.iter().filter(|(stamp, _)| cut.is_some_and(|cut| *stamp <= cut.stamp));
        let known_ms = recall.horizon(recall.is_whole_in(archive)?).opened_ms;
        let date_ms = gone.map(|(_, date_ms)| *date_ms).fold(known_ms, Millis::max);
        Ok((date_ms > 0).then_some(Dropped { date_ms, uptime_ms: None }))
    }
}
