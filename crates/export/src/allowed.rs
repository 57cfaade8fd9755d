//! Which gaps a reader has accepted.
//!
//! A loss has no start, so every question about an earlier time meets it, for ever. A script that
//! accepted all gaps for that reason would never tell of the next loss.

use crate::dates::{self, exact_time};
use quorate_protocol::Millis;
use quorate_protocol::reply::{Gap, GapCause};

/// A loss's end moves by whatever time the shard fails to count before the next try.
const MARGIN_MS: Millis = 60_000;

/// What `--allow-gaps` says. The default accepts no gap.
#[derive(Clone, Copy, Default)]
pub struct AllowedGaps {
    losses_until_ms: Option<Millis>,
}

impl AllowedGaps {
    /// Every gap, whenever it came.
    pub const ALL: Self = Self { losses_until_ms: Some(Millis::MAX) };

    /// `all`, or a time. That accepts the retention, and each loss that had ended by then.
    pub fn parse(text: &str) -> Result<Self, &'static str> {
        match text {
            "all" => Ok(Self::ALL),
            time => Ok(Self { losses_until_ms: Some(dates::parse(time)?) }),
        }
    }

    /// The option that accepts a gap with this end, and as little else as it can.
    pub fn option_for(until_ms: Millis) -> String {
        match until_ms {
            Gap::END_UNKNOWN_MS.. => "--allow-gaps".into(),
            _ => format!("--allow-gaps={}", exact_time(until_ms + MARGIN_MS)),
        }
    }

    pub(crate) fn covers(self, gap: &Gap) -> bool {
        self.covers_loss_at(if gap.cause == GapCause::Retention { 0 } else { gap.until_ms })
    }

    pub(crate) fn covers_loss_at(self, time_ms: Millis) -> bool {
        self.losses_until_ms >= Some(time_ms)
    }
}
