//! The log's uptime, and the table that ties its dates to that. See [`quorate_protocol::dating`].

use super::recovery::Times;
use super::{Clocks, ShardState};
use quorate_protocol::Millis;
use quorate_protocol::dating::{DateOffset, Dating};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The table gains a row whenever the date less the uptime has moved by more than this.
const STEP_MS: i64 = 1000;
/// Past this many, the two neighbours that differ least become one, with the lower offset.
const MAX_ROWS: usize = Dating::MAX_ROWS;

/// The log's uptime, and the table that ties its dates to that. Its fields are a stored layout.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(super) struct Dates {
    uptime_ms: Millis,
    /// Each row is an uptime, and the date then less that uptime.
    rows: Vec<(Millis, i64)>,
    trusted_until_ms: Millis,
}

/// What rows have lost by merging, by the uptime at which each begins.
pub(super) type Merged = BTreeMap<Millis, Peak>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Peak {
    /// The highest offset of the rows that became one.
    offset_ms: i64,
    /// Whether the offset fell among those rows.
    has_fallen: bool,
}

/// Whether the offset has fallen by more than the count's own noise.
fn is_fall(from_ms: i64, to_ms: i64) -> bool {
    from_ms > to_ms.saturating_add_unsigned(Dating::SLACK_MS + Dating::SPREAD_MS)
}

impl Dates {
    fn note(&mut self, date_ms: Millis, merged: Option<&mut Merged>) {
        let rows = &mut self.rows;
        let offset_ms = date_ms.checked_signed_diff(self.uptime_ms).unwrap_or(i64::MAX);
        if rows.last().is_none_or(|(_, last)| last.abs_diff(offset_ms) > STEP_MS as u64) {
            rows.push((self.uptime_ms, offset_ms));
        }
        if rows.len() > MAX_ROWS {
            let closest = (1..MAX_ROWS).min_by_key(|at| rows[*at].1.abs_diff(rows[at - 1].1));
            let at = closest.expect("it has many rows");
            let (first, second) = (rows[at - 1], rows.remove(at));
            rows[at - 1].1 = first.1.min(second.1);
            let Some(merged) = merged else { return };
            let [one, other] = [first, second].map(|(uptime_ms, offset_ms)| {
                let peak = merged.get(&uptime_ms).copied();
                let peak = peak.unwrap_or(Peak { offset_ms, has_fallen: false });
                Peak { offset_ms: peak.offset_ms.max(offset_ms), ..peak }
            });
            let has_fallen = one.has_fallen || other.has_fallen || is_fall(one.offset_ms, second.1);
            merged.insert(
                first.0,
                Peak { offset_ms: one.offset_ms.max(other.offset_ms), has_fallen },
            );
            // Several rows can begin at one uptime.
            if rows.iter().all(|row| row.0 != second.0) {
                merged.remove(&second.0);
            }
        }
    }

    /// Rows that merged under older rules kept no peak, so any of them may hide a spell of fast clocks. This
    /// gives the first row a peak that reaches `greatest_ms`, which no date so far exceeds. A reader who asks
    /// for what happened before some earlier time is then given all that is dated up to `greatest_ms`.
    pub fn doubt_if_full(&self, merged: &mut Merged, greatest_ms: Millis) {
        if self.rows.len() == MAX_ROWS {
            let [(uptime_ms, _), (end_ms, _)] = [self.rows[0], self.rows[1]];
            let reaching = greatest_ms.checked_signed_diff(end_ms).unwrap_or(i64::MAX);
            let offset_ms =
                merged.get(&uptime_ms).map_or(reaching, |it| it.offset_ms.max(reaching));
            merged.insert(uptime_ms, Peak { offset_ms, has_fallen: true });
        }
    }

    /// A merged row hides that some of its dates were ahead. So if they have fallen, a row of no length
    /// comes before it, with the greatest date that it can have had.
    fn offsets(&self, merged: &Merged, now_ms: Millis, uptime_ms: Millis) -> Vec<DateOffset> {
        let mut offsets = Vec::new();
        let mut end_ms = uptime_ms.max(self.uptime_ms);
        let mut lowest_ms = now_ms.checked_signed_diff(uptime_ms).unwrap_or(i64::MAX);
        for &(uptime_ms, offset_ms) in self.rows.iter().rev() {
            offsets.push(DateOffset { uptime_ms, offset_ms: offset_ms - STEP_MS });
            if let Some(peak) = merged.get(&uptime_ms)
                && (peak.has_fallen || is_fall(peak.offset_ms, lowest_ms))
            {
                let offset_ms = peak.offset_ms.saturating_add_unsigned(end_ms - uptime_ms);
                offsets.push(DateOffset { uptime_ms, offset_ms });
            }
            (end_ms, lowest_ms) = (uptime_ms, lowest_ms.min(offset_ms));
        }
        offsets.reverse();
        offsets
    }
}

impl ShardState {
    /// The uptime of the last entry.
    pub fn uptime_ms(&self) -> Millis {
        self.saved.dates.uptime_ms
    }

    /// Entries of earlier formats, and those that carry no time, have 0.
    pub(super) fn advance_uptime(&mut self, uptime_ms: Millis) {
        self.saved.dates.uptime_ms = self.uptime_ms().max(uptime_ms);
    }

    /// Call this after an entry's commands, since one may set the time back.
    pub(super) fn note_date(&mut self, Times { before_ms, clocks, .. }: Times) {
        let rules = self.rules();
        let dates = &mut self.saved.dates;
        if rules.counts_uptime() && clocks.likely_ms > 0 {
            if dates.rows.is_empty() {
                dates.trusted_until_ms = before_ms;
            }
            let merged = rules.keeps_peaks_of_dates().then_some(&mut self.saved.merged_dates);
            dates.note(self.saved.time_ms, merged);
        }
    }

    /// Whether some of its log was made under a format that counted no uptime.
    pub(super) fn has_uncounted_past(&self) -> bool {
        !self.rules().counts_uptime() || self.saved.dates.trusted_until_ms > 0
    }

    /// The table of dates, as of the moment at which the clocks were `now`.
    pub fn dating(&self, now: Clocks) -> Dating {
        let dates = &self.saved.dates;
        let (offsets, trusted_until_ms) = (
            dates.offsets(&self.saved.merged_dates, now.likely_ms, now.uptime_ms),
            dates.trusted_until_ms,
        );
        Dating { now_ms: now.likely_ms, uptime_ms: now.uptime_ms, offsets, trusted_until_ms }
    }
}

/// Each hour of uptime ends in an outage of ten minutes. In one of them the clocks are a minute fast.
/// Returns the true times of the entries that `--until` omits. Rows keep their peaks from minute `upgrade`.
#[cfg(test)]
fn omitted_by_a_full_table(upgrade: u64) -> Vec<Millis> {
    const HOUR_MS: Millis = 3_600_000;
    let (mut dates, mut merged, mut time_ms) = (Dates::default(), Merged::new(), 1000 * HOUR_MS);
    let mut entries = Vec::new();
    for minute in 0..300 * 60 {
        let error_ms = if (610..620).contains(&minute) { 60_000 } else { 0 };
        if minute == upgrade {
            dates.doubt_if_full(&mut merged, time_ms);
        }
        dates.uptime_ms += 60_000;
        time_ms += if minute % 60 == 0 { 660_000 + minute } else { 60_000 };
        dates.note(time_ms + error_ms, (minute >= upgrade).then_some(&mut merged));
        entries.push((time_ms, time_ms + error_ms));
    }
    let (uptime_ms, offsets) = (dates.uptime_ms, dates.offsets(&merged, time_ms, dates.uptime_ms));
    assert!(merged.len() <= MAX_ROWS);
    let dating = Dating { now_ms: time_ms, uptime_ms, offsets, trusted_until_ms: 0 };
    for &(true_ms, date_ms) in &entries {
        assert!(dating.earliest_date_ms(true_ms) <= date_ms, "`--since` omits {true_ms}");
    }
    assert_eq!(dating.latest_date_ms(time_ms - HOUR_MS, time_ms), time_ms - HOUR_MS);
    entries.retain(|&(true_ms, date_ms)| dating.latest_date_ms(true_ms, time_ms) < date_ms);
    entries.into_iter().map(|(true_ms, _)| true_ms).collect()
}

#[test]
fn a_full_table_forgets_no_spell_of_fast_clocks_and_invents_none() {
    assert_eq!(omitted_by_a_full_table(0).first(), None);
}

#[test]
fn nor_does_one_that_filled_before_the_upgrade() {
    assert_eq!(omitted_by_a_full_table(299 * 60).first(), None);
}
