//! What a history lacks: all before its last loss, and what the retention has dropped.
//!
//! Neither is told by its dates, which wrong clocks may have put anywhere. Each ends at an uptime, and has
//! no start, since nothing says what dates a lost part of the log gave out.

use super::retention::Recall;
use super::trims::{Dropped, KnownTrims};
use super::{ArchiveReader, Clocks, ShardState};
use quorate_protocol::dating::Dating;
use quorate_protocol::reply::{Gap, GapCause};
use quorate_protocol::{Failure, Millis};

/// What memory knows of a history's gaps.
pub(super) struct KnownGaps {
    pub dating: Dating,
    trims: KnownTrims,
    loss: Option<Loss>,
    restarts: Vec<Gap>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Loss {
    Ended {
        uptime_ms: Millis,
    },
    /// The fleet was restored, and the one that its backup came from may still run.
    OnHold,
}

impl ShardState {
    /// What has happened up to this entry may be missing.
    pub(super) fn note_end_of_loss(&mut self) {
        self.saved.loss_uptime_ms = self.uptime_ms();
    }

    /// Each loss and hold, with the dates that it had.
    fn dated_losses(&self) -> impl Iterator<Item = &Gap> {
        let logged = self.saved.recovery.gaps.iter().chain(&self.saved.times_on_hold);
        logged.filter(|it| it.cause == GapCause::Loss)
    }

    /// The last loss, if there was any. One that an earlier format logged has the uptime 0, and so ends at the upgrade.
    fn last_loss(&self) -> Option<Loss> {
        let ended = Loss::Ended { uptime_ms: self.saved.loss_uptime_ms };
        self.dated_losses().next().map(|_| if self.has_open_hold() { Loss::OnHold } else { ended })
    }

    /// Whether the log knows that it has lost decisions that it would still keep.
    pub(super) fn has_lost_some(&self) -> bool {
        if !self.rules().counts_uptime() {
            let kept_from_ms = self.saved.retention.forgotten.opened_ms;
            return self.dated_losses().any(|it| it.until_ms >= kept_from_ms);
        }
        self.last_loss() >= Some(Loss::Ended { uptime_ms: self.saved.trims.kept_from_ms() })
    }

    /// Whether it has had a loss at any time, even before all that the retention has kept.
    pub(super) fn has_ever_lost_some(&self) -> bool {
        self.last_loss().is_some()
    }

    pub(super) fn known_gaps(&self, now: Clocks) -> KnownGaps {
        let restarts = self.saved.recovery.gaps.iter().filter(|it| it.cause == GapCause::Restart);
        KnownGaps {
            dating: self.dating(now),
            trims: self.known_trims(),
            loss: self.last_loss(),
            restarts: restarts.copied().collect(),
        }
    }
}

impl KnownGaps {
    /// Adds what only the disk knows.
    pub fn finish(
        &self,
        recall: &Recall,
        archive: &impl ArchiveReader,
    ) -> Result<Vec<Gap>, Failure> {
        let latest_ms = |uptime_ms| self.dating.latest_time_ms(uptime_ms);
        let dropped_ms =
            self.trims.dropped(recall, archive)?.map(|Dropped { date_ms, uptime_ms }| {
                uptime_ms.map_or(date_ms.min(latest_ms(0)), latest_ms)
            });
        let history = archive.lost().map(|it| Loss::Ended { uptime_ms: it.uptime_ms });
        let lost_ms = self.loss.max(history).map(|loss| match loss {
            Loss::Ended { uptime_ms } => latest_ms(uptime_ms),
            Loss::OnHold => Gap::END_UNKNOWN_MS,
        });
        let ends = [(dropped_ms, GapCause::Retention), (lost_ms, GapCause::Loss)].into_iter();
        let certain =
            ends.filter_map(|(end, cause)| Some(Gap { from_ms: 0, until_ms: end?, cause }));
        Ok(certain.chain(self.restarts.iter().map(|it| self.by_true_time(*it))).collect())
    }

    /// Slow clocks date a restart early, and what it may have lost would then lie after its gap.
    fn by_true_time(&self, restart: Gap) -> Gap {
        let latest_ms = self.dating.latest_time_dated_ms(restart.until_ms).unwrap_or(0);
        Gap { until_ms: restart.until_ms.max(latest_ms), ..restart }
    }
}
