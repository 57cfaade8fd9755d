//! Measures the time that a leader serves. Time locks and the retention each run by one such clock.
//!
//! It measures in short *slices*, each of which is a probe. A slice ends only once a read made at its
//! start could have been answered: the log is applied, and the ledger witnessed, as far as they then
//! reached, and a majority of the fleet has answered a read that began since.
//!
//! A slice that takes too long has met an outage, and counts for nothing. That outage began at some time
//! in the slice before, which is therefore taken back. So outages do not add up, however many there are.
//!
//! The slices are logged in *steps*. A leader that falls loses the step under way, so a step is a
//! small part of the time for which it has led.

use super::gate::Gate;
use crate::Context;
use crate::clocks::Span;
use crate::replicated::{Barrier, Replicated};
use quorate_planted::planted;
use quorate_protocol::{Millis, ShardId};
use std::ops::RangeInclusive;

/// A service that takes longer than this to answer is not counted as up. It is half of a request's
/// patience, since a probe that starts just as a sync ends takes about half as long as the unluckiest request.
const LONGEST_SLICE_MS: u64 = 1000;
const SLICE_MS: u64 = LONGEST_SLICE_MS / 2;
/// A change of leader loses at most one part in this many.
const STEPS_IN_A_TENURE: u64 = 16;

#[derive(Default)]
pub(super) struct ServiceClock {
    /// Since when the leader has served, by the monotonic clock, as are the other times here.
    serving_since: Option<u64>,
    /// The step under way, while the clock runs.
    step: Option<Step>,
    step_due_at: Option<u64>,
    /// Whether the last advance gave a step.
    is_due: bool,
}

/// What a clock's probes ask.
#[derive(Clone, Copy)]
pub(super) struct Probe {
    /// The shard whose ledger is read from the fleet.
    pub ledger: ShardId,
    /// Whether a quorum must answer a round too, which costs a frame to each follower.
    pub takes_round: bool,
}

struct Step {
    probe: Probe,
    /// When the step began. Each outage moves this on by its length.
    began_at: u64,
    /// The sum of its slices, but for the last. It is below zero if one that was logged is taken back.
    served_ms: i64,
    slice: Slice,
    /// What the slice before that one counted for.
    last_ms: Millis,
}

struct Slice {
    span: Span,
    /// What the slice waits for, or `None` if consensus would not begin a round.
    barrier: Option<Barrier>,
    ledger_length: u64,
}

impl Slice {
    fn begin(cx: &Context<'_>, shard: &mut Replicated, probe: Probe) -> Self {
        let barrier = match probe.takes_round {
            true => shard.begin_round(),
            false => Some(Barrier::Entry(shard.raft.last_index())),
        };
        let ledger_length = shard.state.ledger().head().length;
        Self { span: Span::begin(cx, shard), barrier, ledger_length }
    }

    /// The next needs fresh readings of a quorum's clocks to start from.
    fn may_end(&self, cx: &Context<'_>, shard: &Replicated, gate: &Gate, read: ShardId) -> bool {
        self.barrier.is_none_or(|barrier| shard.has_passed(barrier))
            && gate.witnessed().length >= self.ledger_length
            && (cx.has_read_since(read, self.span.began_at) || planted!("lock-runs-while-cut-off"))
            && shard.knows_the_time(cx)
            && !self.awaits_clocks(cx, shard)
    }

    /// In a doze each follower is heard only once in a slice. If the slice ended on the answers of another
    /// quorum than the one it began with, it would compare a reading with itself, and count for nothing.
    fn awaits_clocks(&self, cx: &Context<'_>, shard: &Replicated) -> bool {
        shard.raft.is_dozing() && !self.span.is_up_to_date(cx, shard) && !self.has_met_outage(cx)
    }

    fn has_met_outage(&self, cx: &Context<'_>) -> bool {
        self.barrier.is_none() || cx.clock() > self.span.began_at + LONGEST_SLICE_MS
    }
}

impl Step {
    fn begin(cx: &Context<'_>, shard: &mut Replicated, probe: Probe) -> Self {
        let slice = Slice::begin(cx, shard, probe);
        Self { probe, began_at: cx.clock(), served_ms: 0, slice, last_ms: 0 }
    }
}

impl ServiceClock {
    /// The time served in the step that is due, if one is. It stays due until it is [logged](Self::logged).
    /// The clock runs only while it is given the lengths that a step may have.
    pub fn advance(
        &mut self,
        cx: &Context<'_>,
        shard: &mut Replicated,
        gate: &Gate,
        probe: Probe,
        lengths_ms: Option<RangeInclusive<Millis>>,
    ) -> Option<Millis> {
        let serving_since = *self.serving_since.get_or_insert(cx.clock());
        let under_way = self.step.take();
        (self.step_due_at, self.is_due) = (None, false);
        let (shortest_ms, longest_ms) = lengths_ms?.into_inner();
        let step = self.step.insert(under_way.unwrap_or_else(|| Step::begin(cx, shard, probe)));
        let share_ms = (step.began_at - serving_since) / STEPS_IN_A_TENURE;
        let due_at = step.began_at + share_ms.min(longest_ms).max(shortest_ms);
        self.step_due_at = Some(due_at);
        let (is_due, slice_ms) = (due_at <= cx.clock(), cx.clock() - step.slice.span.began_at);
        if !is_due && slice_ms < SLICE_MS || !step.slice.may_end(cx, shard, gate, probe.ledger) {
            return None;
        }
        if step.slice.has_met_outage(cx) {
            let doubted_ms = std::mem::take(&mut step.last_ms);
            step.served_ms -= doubted_ms as i64;
            // An entry at once would be as slow as the last, and leave no time in which to answer.
            step.began_at += doubted_ms + slice_ms;
        } else {
            let length_ms = step.slice.span.length_ms(cx, shard);
            let served_ms = step.served_ms + length_ms as i64;
            self.is_due = is_due && served_ms >= 0;
            if self.is_due {
                return Some(served_ms as Millis);
            }
            (step.served_ms, step.last_ms) = (served_ms, length_ms);
        }
        step.slice = Slice::begin(cx, shard, probe);
        None
    }

    /// Drops the step that is under way.
    pub fn stop(&mut self, cx: &Context<'_>) {
        *self = Self { serving_since: self.serving_since.or(Some(cx.clock())), ..Self::default() };
    }

    /// The next step begins as the last is sealed, so no time is counted twice, and none is dropped.
    pub fn logged(&mut self, cx: &Context<'_>, shard: &mut Replicated) {
        if std::mem::take(&mut self.is_due)
            && let Some(step) = &mut self.step
        {
            let last_ms = step.slice.span.length_ms(cx, shard).min(LONGEST_SLICE_MS);
            *step = Step { last_ms, ..Step::begin(cx, shard, step.probe) };
            self.step_due_at = None;
        }
    }

    /// When the slice began that is under way.
    pub fn probes_since(&self) -> Option<u64> {
        Some(self.step.as_ref()?.slice.span.began_at)
    }

    pub fn next_deadline(&self) -> Option<u64> {
        Some(self.step_due_at?.min(self.probes_since()? + SLICE_MS))
    }
}
