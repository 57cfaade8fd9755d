//! What happens once, at a log's first entry of each format.
//!
//! Every replica gets there at the same index, from an old checkpoint or by replay, so all do the same.
//! Until then the fields that a format adds keep their defaults, since no earlier checkpoint holds them.

use super::FORMAT;
use crate::state::{Batch, ShardState};
use quorate_protocol::fleet::{Level, TRIAL_LEVEL, since};
use quorate_protocol::reply::Gap;
use quorate_protocol::stored::Unreadable;
use quorate_protocol::{Epoch, Millis};

/// The oldest layout in which an entry can be written. A restore appends in it to an older backup's log.
const OLDEST_ENTRY_FORMAT: Level = 6;

impl ShardState {
    /// No later entry of its log may have a lower one.
    pub fn level(&self) -> Level {
        self.saved.format.of_checkpoints().max(OLDEST_ENTRY_FORMAT)
    }

    pub(in crate::state) fn check_format(&self, format: u8) -> Result<(), Unreadable> {
        (format <= self.newest_level).then_some(()).ok_or(Unreadable::Newer(format))
    }

    /// Call this before a `batch` of `format` is applied.
    pub(in crate::state) fn enter_format_of_batch(&mut self, format: u8, batch: &Batch) {
        if format == TRIAL_LEVEL {
            *self.saved.format.trial_opens.get_or_insert(0) += batch.opens.len() as u64;
        }
        self.enter_format(format.min(FORMAT));
        if !self.rules().has_entered(2) {
            self.leave_first_release();
        }
    }

    /// An election has no format, but only a leader at level 7 or later logs one that follows a loss.
    pub(in crate::state) fn enter_format_of_lost_logs(&mut self) {
        self.enter_format(7);
    }

    /// Only a leader that has last resorts logs an election that follows a give-up.
    pub(in crate::state) fn enter_format_of_given_up_log(&mut self) {
        self.enter_format(since::LAST_RESORTS);
    }

    /// A salvage may take holds from the ledger, which no earlier checkpoint could keep.
    pub(in crate::state) fn enter_format_of_recorded_holds(&mut self) {
        self.enter_format(since::RECORDED_HOLDS);
    }

    fn enter_format(&mut self, format: Level) {
        let before = self.saved.format.newest;
        let enters = |step| before < step && step <= format;
        if enters(5) {
            self.hold_for_earlier_losses();
            // A replica that began at an older checkpoint lacks them, and all save the same.
            self.events.clear();
        }
        // Each later step runs by the rules of its own format, and of no newer one.
        if enters(6) {
            self.saved.format.newest = 6;
            self.name_origin();
            self.name_elders();
        }
        if enters(7) {
            self.saved.format.newest = 7;
            self.saved.legacy_ledger_length = self.saved.ledger.head().length;
            self.doubt_revocations(&Default::default());
        }
        if enters(8) {
            self.saved.format.newest = 8;
            self.doubt_legacy_dates();
            self.begin_recording();
            self.plan_search();
            self.saved.event_hashes.begin(self.saved.events);
        }
        self.saved.format.newest = before.max(format);
    }

    /// Whether the log began before level 7, the lowest at which a node runs. Its early entries may be of
    /// another log, and its early history has no holds.
    pub fn has_legacy_history(&self) -> bool {
        self.saved.legacy_ledger_length > 0
    }

    /// Whether `live` was activated before level 7. A salvage forgets that, which does no harm, since
    /// requests that were signed before a salvage are refused.
    pub(in crate::state) fn is_legacy_epoch(&self, live: &Epoch) -> bool {
        let position = |slot| self.committee(slot).live().ledger_position;
        let is_old = |slot| position(slot) <= self.saved.legacy_ledger_length;
        !self.rules().has_entered(7) || self.slot_of(live.committee()).is_ok_and(is_old)
    }

    /// Format 4 notes where a salvage was, for [`Self::hold_for_earlier_losses`].
    pub(in crate::state) fn note_salvage_for_upgrade(&mut self, position: u64) {
        if self.rules().has_entered(4) {
            self.saved.salvaged_at = Some(position);
        }
    }

    /// Carries on the hold of version 4. Earlier ones held nothing, and did not store where a loss was.
    ///
    /// A salvage began this generation or an earlier one. After a restore even a later epoch may be one
    /// that was proved, and so be older than the loss.
    fn hold_for_earlier_losses(&mut self) {
        let (saved, continuity) = (&self.saved, &self.saved.recovery.continuity);
        // Only version 4 lists a generation as spent, and its restores waited for the fleet committee.
        let was_restored = continuity.follows_restore() && !saved.rules().has_entered(4)
            || continuity.restores().any(|it| !saved.spent_generations.contains(&it));
        let position = match saved.salvaged_at {
            None if !self.has_lost_some() => return,
            None if was_restored => u64::MAX,
            None if continuity.has_salvaged() => saved.recovery.position,
            None => return,
            Some(position) => position,
        };
        let first_proposal = saved.reconciling.first_proposal;
        self.hold_references(position);
        // No proposal has outlived those losses.
        self.saved.reconciling.first_proposal = first_proposal;
        self.saved.reconciling.holds_proved = position == u64::MAX;
    }

    /// Rows of dates that merged below level 7 kept no peak. A log that began at level 7 has forgotten nothing.
    fn doubt_legacy_dates(&mut self) {
        if self.has_legacy_history() {
            let saved = &mut self.saved;
            // The log's time falls only when it is set back, and that leaves a gap up to the time that it had.
            // The oldest gaps can merge into one with no end, but what opened that long ago is archived.
            let ends = saved.recovery.gaps.iter().map(|gap| gap.until_ms);
            let greatest_ms = ends
                .filter(|end_ms| *end_ms < Gap::END_UNKNOWN_MS)
                .fold(saved.time_ms.max(saved.retention.released.opened_ms), Millis::max);
            saved.dates.doubt_if_full(&mut saved.merged_dates, greatest_ms);
        }
    }
}
