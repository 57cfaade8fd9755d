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
    /// A date exceeds what its offset says by no more than this.
    pub const SPREAD_MS: Millis = 2000;
    /// The count may be this far behind when an entry is made, and catch up afterwards.
    pub const SLACK_MS: Millis = 2000;
    /// A shard's table has at most this many rows. It then merges neighbours, and keeps the lower offset.
    pub const MAX_ROWS: usize = 128;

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

    /// The greatest date of anything that may have happened before the true time `time_ms`, as far as
    /// the shard's dates have since fallen behind the uptime. `now_ms` is the reader's time.
    ///
    /// Only such a fall shows that dates were ahead. It does not show by how much, since an outage hides
    /// part of it, and an earlier rise may have been a first step of the error. So such dates are judged
    /// by the lowest offset before them that has not fallen. If there is none, they all count.
    ///
    /// A merged row shows its highest offset only once the shard's own clocks have fallen below that. So a
    /// full table bounds no date while those clocks are ahead of the reader's.
    pub fn latest_date_ms(&self, time_ms: Millis, now_ms: Millis) -> Millis {
        let is_ahead = self.now_ms > now_ms.saturating_add(Self::SPREAD_MS / 2);
        if is_ahead && self.offsets.len() >= Self::MAX_ROWS {
            return Millis::MAX;
        }
        let offset_now = self.now_ms.min(now_ms) as i64 - self.uptime_ms as i64;
        let mut lowest_after = Vec::from_iter(self.offsets.iter().skip(1).map(|it| it.offset_ms));
        lowest_after.push(offset_now);
        for at in (1..lowest_after.len()).rev() {
            lowest_after[at - 1] = lowest_after[at - 1].min(lowest_after[at]);
        }
        let (mut latest_ms, mut true_offset) = (time_ms, None::<i64>);
        for ((row, end_ms), lowest) in self.rows().zip(lowest_after) {
            if row.offset_ms <= lowest.saturating_add_unsigned(Self::SLACK_MS + Self::SPREAD_MS) {
                true_offset = Some(true_offset.map_or(row.offset_ms, |it| it.min(row.offset_ms)));
                continue;
            }
            let reached_ms = true_offset
                .map_or(end_ms, |it| time_ms.saturating_sub_signed(it.min(lowest)).min(end_ms));
            if reached_ms >= row.uptime_ms {
                let date_ms = reached_ms.saturating_add_signed(row.offset_ms);
                latest_ms = latest_ms.max(date_ms.saturating_add(Self::SPREAD_MS));
            }
        }
        latest_ms
    }

    /// A true time by which all that has this date or an earlier one had happened, if any of it has an uptime.
    pub fn latest_time_dated_ms(&self, date_ms: Millis) -> Option<Millis> {
        let last_uptime = |(row, end_ms): (&DateOffset, Millis)| {
            let reached_ms = date_ms.checked_sub_signed(row.offset_ms)?;
            (reached_ms >= row.uptime_ms).then_some(reached_ms.min(end_ms))
        };
        self.rows().filter_map(last_uptime).max().map(|it| self.latest_time_ms(it))
    }

    /// Each offset, and the uptime up to which it holds.
    fn rows(&self) -> impl Iterator<Item = (&DateOffset, Millis)> {
        let ends = self.offsets.iter().skip(1).map(|it| it.uptime_ms).chain([self.uptime_ms]);
        self.offsets.iter().zip(ends)
    }

    /// Whether [`Self::earliest_date_ms`] rests on dates which are taken on trust.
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

#[test]
fn the_latest_date_allows_for_a_spell_that_was_dated_ahead() {
    // It began at 1,000 s. From 100 s to 200 s its dates were an hour ahead, and it was then off for 500 s.
    let offsets = [(0, 1_000_000), (100_000, 4_600_000), (200_000, 1_500_000)];
    let offsets = offsets.map(|(uptime_ms, offset_ms)| DateOffset { uptime_ms, offset_ms }).into();
    let dating = Dating { now_ms: 1_900_000, uptime_ms: 400_000, offsets, trusted_until_ms: 0 };
    let times = [1_050_000, 1_150_000, 1_800_000, 9_000_000, Millis::MAX];
    let dates = [1_050_000, 4_752_000, 4_802_000, 9_000_000, Millis::MAX];
    assert_eq!(times.map(|at| dating.latest_date_ms(at, dating.now_ms)), dates);

    // Only the reader's clock shows a spell that still lasts.
    let offsets = dating.offsets[..2].into();
    let dating = Dating { now_ms: 4_750_000, uptime_ms: 150_000, offsets, ..dating };
    assert_eq!(dating.latest_date_ms(1_140_000, 1_150_000), 4_742_000);
}

#[test]
fn the_latest_date_allows_for_an_outage_that_hides_part_of_the_fall() {
    // It began at 1,000 s. Its dates were an hour ahead until 200 s, and it was then off for 25 s.
    let in_two_steps = [(0, 1_000_000), (50_000, 1_020_000), (100_000, 4_600_000)];
    for spell in [&in_two_steps[..], &[(0, 4_600_000)]] {
        let rows = spell.iter().chain(&[(200_000, 1_025_000)]);
        let offsets =
            rows.map(|&(uptime_ms, offset_ms)| DateOffset { uptime_ms, offset_ms }).collect();
        let dating = Dating { now_ms: 1_425_000, uptime_ms: 400_000, offsets, trusted_until_ms: 0 };
        assert!(dating.latest_date_ms(1_110_000, dating.now_ms) >= 4_710_000, "{spell:?}");
    }
}
