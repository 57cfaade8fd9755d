//! Drops old entries that the caller has kept elsewhere, and keeps the archive that refers to them.
//!
//! A [trim](Store::trim) drops runs and entries together, so a group usually has no run from before its base.
//! A group that has been *shelved* does, and the catalog says so. A copy of its history must bring those runs
//! along, and no replay of its log can make them again.

use super::Store;
use crate::catalog::Change;
use crate::{Error, GroupId};
use quorate_planted::planted;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// How far back the archive of a shelved group reaches.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shelved {
    /// No run has ever been trimmed.
    pub has_every_run: bool,
    /// See [`Store::archive_empty_through`]. That checkpoint itself may be gone.
    pub empty_through: Option<(u64, u64)>,
}

impl Store {
    /// How far back the group's archive reaches, if that may be before its base.
    pub fn shelved(&self, id: GroupId) -> Option<Shelved> {
        self.group(id)?.shelved
    }

    /// While the disk is tight, [`Store::shelve`] also drops entries to which the checkpoints still refer.
    pub fn set_tight(&mut self, is_tight: bool) {
        self.is_tight = is_tight;
    }

    /// The last entry that [`Store::shelve`] would drop if all up to `end` were elsewhere.
    pub fn shelvable_through(&self, id: GroupId, end: u64, before_time_ms: u64) -> Option<u64> {
        let group = self.group(id).filter(|_| self.is_whole(id) && !self.withholds(id))?;
        let cut = group.checkpoints.iter().rfind(|it| it.time_ms < before_time_ms)?;
        let is_elsewhere = |index| index < end || planted!("shelving-outruns-the-packs");
        // Once the oldest needed entry has gone, keeping the later ones would only fill the disk again.
        let has_given_way = (1..group.first_index()).contains(&cut.oldest_needed_index);
        let gives_way =
            (self.is_tight || has_given_way) && !planted!("open-decision-fills-the-disk");
        let is_spare = |index| index <= cut.index && (gives_way || index < cut.oldest_needed_index);
        let may_go = |index| is_elsewhere(index) && is_spare(index);
        group.checkpoints.iter().map(|it| it.index).rfind(|index| may_go(*index))
    }

    /// The time between the first and the last checkpoint that the group keeps after its base.
    pub fn span_of_log_ms(&self, id: GroupId) -> u64 {
        let kept = self.group(id).into_iter().flat_map(|it| &it.checkpoints);
        let mut times = kept.filter(|it| it.is_dated()).map(|it| it.time_ms);
        times.next().zip(times.next_back()).map_or(0, |(first, last)| last.saturating_sub(first))
    }

    /// Stages the removal of entries that are among `elsewhere`, and that no checkpoint from
    /// `before_time_ms` on needs. `was_trimmed` says whether a trim may ever have dropped a run. If so,
    /// the entries before `elsewhere` have expired.
    ///
    /// It does nothing while the group lacks some history, or a checkpoint of it is being written.
    pub fn shelve(
        &mut self,
        id: GroupId,
        elsewhere: Range<u64>,
        before_time_ms: u64,
        was_trimmed: bool,
    ) -> Result<(), Error> {
        let group = self.group_to_trim(id).filter(|_| self.is_whole(id) && !self.withholds(id));
        let has_expired = was_trimmed && !planted!("expired-entries-hold-up-the-shelf");
        let Some(group) = group.filter(|it| has_expired || elsewhere.start <= it.first_index())
        else {
            return Ok(());
        };
        let through = self.shelvable_through(id, elsewhere.end, before_time_ms);
        if let Some(base) = self.new_base(id, |index| Some(index) <= through)? {
            let is_untouched = group.base.is_none() && !was_trimmed;
            let has_every_run = group.shelved.map_or(is_untouched, |it| it.has_every_run);
            let empty_through = self.archive_empty_through(id);
            self.stage(id, Change::Shelve(Shelved { has_every_run, empty_through }));
            self.stage(id, Change::Trim { runs_through: 0, base: Some(base) });
        }
        if self.shelved(id).is_some() {
            self.compactions.note_trim(id, &self.log.catalog.groups[&id], before_time_ms);
        }
        self.thin_crowded_checkpoints(id, before_time_ms);
        Ok(())
    }

    /// Stages the removal of a shelved group's runs up to a checkpoint that it may no longer keep.
    pub fn trim_shelved_runs(&mut self, id: GroupId, index: u64, time_ms: u64) {
        let group = self.group_to_trim(id).filter(|it| it.shelved.is_some());
        if group.and_then(|it| it.volumes.first()).is_some_and(|it| it.last_index <= index) {
            self.note_trim_of_runs(id, index, time_ms);
            self.stage(id, Change::Trim { runs_through: index, base: None });
        }
    }

    pub(super) fn note_trim_of_runs(&mut self, id: GroupId, index: u64, time_ms: u64) {
        if let Some(Shelved { empty_through, .. }) = self.shelved(id) {
            let empty_through = empty_through.max(Some((index, time_ms)));
            self.stage(id, Change::Shelve(Shelved { has_every_run: false, empty_through }));
        }
    }

    /// The index, the time and the oldest needed index of the newest kept checkpoint at or before `index`.
    pub fn dated_checkpoint_up_to(&self, id: GroupId, index: u64) -> Option<(u64, u64, u64)> {
        let mut dated = self.group(id)?.checkpoints.iter().filter(|it| it.is_dated());
        dated.rfind(|it| it.index <= index).map(|it| (it.index, it.time_ms, it.oldest_needed_index))
    }
}
