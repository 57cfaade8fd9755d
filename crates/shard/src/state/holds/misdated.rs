//! The gaps of a history, where a loss goes back to a log whose time may have been ahead.
//!
//! A loss is stored as beginning at that log's time. But the lost part may have set the time back, and
//! dated its items anywhere before. And a gap that ends at a false date would bar every export until then.
//! A replay must go on storing the same, so only answers allow for this.

use super::ShardState;
use crate::state::recovery::MAX_TIME_AHEAD_MS;
use quorate_protocol::Millis;
use quorate_protocol::reply::{Gap, GapCause};

/// Not 0, by which readers know a shard that has lost its disks, and whose chain is whole.
const START_UNKNOWN_MS: Millis = 1;

impl ShardState {
    pub(in crate::state) fn gaps_as_told(&self) -> Vec<Gap> {
        let mut told = Vec::new();
        let has_lost_generation = self.has_lost_generation();
        for gap in self.gaps() {
            if let Some(at) = self.found_ahead_in(&gap) {
                told.push(Gap {
                    from_ms: gap.from_ms.min(START_UNKNOWN_MS),
                    until_ms: self.true_end_ms(&gap, at).unwrap_or(Millis::MAX).min(gap.until_ms),
                    ..gap
                });
                // The clocks may have been slow instead. So its own dates count too, once they have come.
                let backup_ms = self.is_held(&gap).then(|| self.saved.recovery.gaps[at].from_ms);
                let from_ms = backup_ms.unwrap_or(gap.from_ms);
                let has_come = from_ms <= self.saved.time_ms.max(self.room.time_of_day_ms);
                told.extend(has_come.then_some(Gap { from_ms, ..gap }));
            } else if has_lost_generation && self.may_be_salvage(&gap) {
                told.push(Gap { from_ms: gap.from_ms.min(START_UNKNOWN_MS), ..gap });
            } else {
                told.push(gap);
            }
        }
        // A restore and its hold come to the same.
        let firsts = told.iter().enumerate().filter(|(at, gap)| !told[..*at].contains(gap));
        firsts.map(|(_, gap)| *gap).collect()
    }

    /// How far a lost fleet may have set its time back, after a backup whose log had this time.
    pub(in crate::state) fn earliest_after_backup(&self, time_ms: Millis) -> Millis {
        let gaps = &self.saved.recovery.gaps;
        let ahead =
            Gap { from_ms: time_ms, until_ms: Gap::END_UNKNOWN_MS, cause: GapCause::Restart };
        if gaps.contains(&ahead) {
            // What an earlier restore lost stays lost, once its proving is closed.
            let earlier = self.saved.holds.iter().take_while(|hold| hold.from_ms < time_ms);
            let ends = earlier.map(|hold| hold.until_ms).filter(|it| *it < Gap::END_UNKNOWN_MS);
            return ends.max().unwrap_or(0);
        }
        let is_own =
            |it: &&Gap| it.cause == GapCause::Loss && (it.from_ms..=it.until_ms).contains(&time_ms);
        gaps.iter().rfind(is_own).map_or(time_ms, |gap| gap.from_ms)
    }

    /// If the recovery from this loss found the clocks behind the log, the place of the gap that says so.
    fn found_ahead_in(&self, gap: &Gap) -> Option<usize> {
        if gap.cause != GapCause::Loss || gap.until_ms == Gap::END_UNKNOWN_MS {
            return None;
        }
        let gaps = &self.saved.recovery.gaps;
        // A hold begins where the loss of its restore ends.
        let is_hold = gap.from_ms == gap.until_ms && self.saved.holds.contains(gap);
        let is_own = |it: &Gap| it == gap || is_hold && it.until_ms == gap.until_ms;
        (gaps.iter().position(is_own)?..gaps.len()).find(|at| {
            let Gap { from_ms, until_ms, cause } = gaps[*at];
            (cause, until_ms) == (GapCause::Restart, Gap::END_UNKNOWN_MS)
                && (gap.from_ms..=gap.until_ms).contains(&from_ms)
        })
    }

    fn is_held(&self, loss: &Gap) -> bool {
        self.saved.holds.iter().any(|hold| hold.from_ms == loss.until_ms)
    }

    /// By the corrected clocks. `at` is from [`Self::found_ahead_in`].
    fn true_end_ms(&self, loss: &Gap, at: usize) -> Option<Millis> {
        let recovery = &self.saved.recovery;
        let false_ms = recovery.gaps[at].from_ms;
        let set_back = recovery
            .gaps
            .get(at + 1)
            .filter(|it| (it.cause, it.until_ms) == (GapCause::Restart, false_ms));
        let closed_ms = match self.is_held(loss) {
            true => self.room.closed_by_ms.filter(|_| !self.has_open_hold())?,
            false => 0,
        };
        Some(set_back?.from_ms.max(closed_ms))
    }

    /// Whether the witnesses told a salvage of a generation that this log never had. Nothing says
    /// whether it began by setting the time back. Those from before a rebuild look the same, and count too.
    fn has_lost_generation(&self) -> bool {
        let recovery = &self.saved.recovery;
        let is_lost = |it| it != 0 && recovery.continuity.successions().all(|(own, _)| own != it);
        recovery.continuity.has_salvaged() && recovery.used.iter().copied().any(is_lost)
    }

    fn may_be_salvage(&self, gap: &Gap) -> bool {
        let at = self.saved.recovery.gaps.iter().position(|it| it == gap);
        gap.cause == GapCause::Loss
            && !self.is_held(gap)
            && at.is_some_and(|at| !self.is_loss_of_restore(at))
    }

    /// A restore logs one loss, or two of which the second begins well before. Its first start follows.
    fn is_loss_of_restore(&self, at: usize) -> bool {
        match &self.saved.recovery.gaps[at..] {
            [first, second, next, ..] if second.cause == GapCause::Loss => {
                second.from_ms < first.from_ms
                    && second.from_ms.saturating_add(MAX_TIME_AHEAD_MS) <= first.until_ms
                    && self.is_start_after_restore(next)
            }
            [_, next, ..] => self.is_start_after_restore(next),
            _ => false,
        }
    }

    /// Such a gap ends with the backup's generation, by the clocks or by the log's time.
    fn is_start_after_restore(&self, gap: &Gap) -> bool {
        let continuity = &self.saved.recovery.continuity;
        gap.cause == GapCause::Restart
            && continuity.restores().any(|(generation, until_ms)| {
                until_ms == gap.until_ms
                    || continuity.successions().any(|it| it == (generation, gap.until_ms))
            })
    }
}
