//! How a shard's dates relate to the true time.
//!
//! A date is a label, since the clocks that gave it may have been wrong. So each entry of a shard's log also
//! carries its *uptime*, which never rises faster than the true time. Whatever happened at an uptime that
//! is an hour lower than the present one happened at least an hour ago. Only the present must be dated rightly.

use crate::Millis;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// See the [module's documentation](self).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Dating {
    /// The time of day.
    pub now_ms: Millis,
    /// The shard's uptime then.
    pub uptime_ms: Millis,
    /// Oldest first. Each holds up to the uptime of the next.
    pub offsets: Vec<DateOffset>,
    /// Releases before 0.8.0 counted no uptime. Their dates, which end here, are taken on trust. It is 0 if there are none.
    pub trusted_until_ms: Millis,
}

/// From `uptime_ms` on, each date was at least the uptime plus `offset_ms`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[allow(missing_docs, reason = "the comment above says it")]
pub struct DateOffset {
    pub uptime_ms: Millis,
    pub offset_ms: i64,
}

impl Dating {
    /// The count may be this far behind when an entry is made, and catch up afterwards.
    pub const SLACK_MS: Millis = 2000;

    /// A true time by which all that has this uptime had happened.
    pub fn latest_time_ms(&self, uptime_ms: Millis) -> Millis {
        let ago_ms = self.uptime_ms.saturating_sub(uptime_ms);
        self.now_ms.saturating_add(Self::SLACK_MS).saturating_sub(ago_ms)
    }

    /// The least date of anything that may have happened at the true time `time_ms` or later.
    pub fn earliest_date_ms(&self, time_ms: Millis) -> Millis {
        let ago_ms = self.now_ms.saturating_add(Self::SLACK_MS).saturating_sub(time_ms);
        let to_come_ms = time_ms.saturating_sub(self.now_ms.saturating_add(Self::SLACK_MS));
        let uptime_ms = self.uptime_ms.saturating_sub(ago_ms).saturating_add(to_come_ms);
        let first = self.offsets.partition_point(|it| it.uptime_ms < uptime_ms).saturating_sub(1);
        let date =
            |it: &DateOffset| it.uptime_ms.max(uptime_ms).saturating_add_signed(it.offset_ms);
        self.offsets[first..].iter().map(date).fold(time_ms, Millis::min)
    }

    /// Whether that rests on dates which are taken on trust.
    pub fn trusts_dates_at(&self, time_ms: Millis) -> bool {
        let upgraded = self.offsets.first().filter(|_| self.trusted_until_ms > 0);
        upgraded.is_some_and(|it| time_ms <= self.latest_time_ms(it.uptime_ms))
    }
}

#[test]
fn the_earliest_date_allows_for_a_standstill_and_for_a_later_time_set_back() {
    // It began at 1,000 s. At 100 s its date was 50 s behind, and at 200 s it was right again.
    let mut offsets = vec![(0, 1_000_000), (100_000, 950_000), (200_000, 1_000_000)];
    let earliest = |offsets: &[(Millis, i64)], time_ms| {
        let offsets =
            offsets.iter().map(|&(uptime_ms, offset_ms)| DateOffset { uptime_ms, offset_ms });
        let (now_ms, uptime_ms) = (1_400_000 - Dating::SLACK_MS, 400_000);
        Dating { now_ms, uptime_ms, offsets: offsets.collect(), trusted_until_ms: 0 }
            .earliest_date_ms(time_ms)
    };
    let times = [5, 1_020_000, 1_090_000, 1_150_000, 1_200_000, 1_200_001, 9_000_000];
    let dates = [5, 1_020_000, 1_050_000, 1_100_000, 1_150_000, 1_200_001, 9_000_000];
    assert_eq!(times.map(|at| earliest(&offsets, at)), dates);
    offsets.push((300_000, -400_000));
    assert_eq!(earliest(&offsets, 1_250_000), 0);
}
