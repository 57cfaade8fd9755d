//! The log's uptime, and the table that ties its dates to that. See [`quorate_protocol::dating`].

use super::recovery::Times;
use super::{Clocks, ShardState};
use quorate_protocol::Millis;
use quorate_protocol::dating::{DateOffset, Dating};
use serde::{Deserialize, Serialize};

/// The table gains a row whenever the date less the uptime has moved by more than this.
const STEP_MS: i64 = 1000;
/// Past this many, the two neighbours that differ least become one, with the lower offset.
const MAX_ROWS: usize = 128;

/// Version 6 stores it as it is.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(super) struct Dates {
    uptime_ms: Millis,
    /// Each is an uptime, and the date then less that uptime.
    rows: Vec<(Millis, i64)>,
    trusted_until_ms: Millis,
}

impl Dates {
    fn note(&mut self, date_ms: Millis) {
        let rows = &mut self.rows;
        let offset_ms = date_ms.checked_signed_diff(self.uptime_ms).unwrap_or(i64::MAX);
        if rows.last().is_none_or(|(_, last)| last.abs_diff(offset_ms) > STEP_MS as u64) {
            rows.push((self.uptime_ms, offset_ms));
        }
        if rows.len() > MAX_ROWS {
            let closest = (1..MAX_ROWS).min_by_key(|at| rows[*at].1.abs_diff(rows[at - 1].1));
            let at = closest.expect("it has many rows");
            rows[at - 1].1 = rows[at - 1].1.min(rows.remove(at).1);
        }
    }
}

impl ShardState {
    /// That of the last entry.
    pub fn uptime_ms(&self) -> Millis {
        self.saved.v6.dates.uptime_ms
    }

    /// Entries of earlier formats, and those that carry no time, have 0.
    pub(super) fn advance_uptime(&mut self, uptime_ms: Millis) {
        self.saved.v6.dates.uptime_ms = self.uptime_ms().max(uptime_ms);
    }

    /// Call this after an entry's commands, since one may set the time back.
    pub(super) fn note_date(&mut self, Times { before_ms, clocks, .. }: Times) {
        let dates = &mut self.saved.v6.dates;
        if self.saved.has_v6_entry && clocks.likely_ms > 0 {
            if dates.rows.is_empty() {
                dates.trusted_until_ms = before_ms;
            }
            dates.note(self.saved.time_ms);
        }
    }

    /// As of the moment at which the clocks were `now`.
    pub fn dating(&self, now: Clocks) -> Dating {
        let Dates { ref rows, trusted_until_ms, .. } = self.saved.v6.dates;
        let least = |&(uptime_ms, offset_ms): &(_, i64)| DateOffset {
            uptime_ms,
            offset_ms: offset_ms - STEP_MS,
        };
        let offsets = rows.iter().map(least).collect();
        Dating { now_ms: now.likely_ms, uptime_ms: now.uptime_ms, offsets, trusted_until_ms }
    }
}
