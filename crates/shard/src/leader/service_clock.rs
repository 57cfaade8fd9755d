//! Measures the time that a leader serves. Time locks and the retention each run by one such clock.
//!
//! It measures in short *slices*, each of which is a probe. A slice ends only once a read made at its
//! start could have been answered: the log is applied, and the ledger witnessed, as far as they then
//! reached, and a majority of the fleet has answered a read that began since. An outage of any length,
//! of the shard, of the fleet or of the links between them, is thus the rest of one slice and one
//! more, which count for a second together.
//!
//! The slices are logged in *steps*. A leader that falls loses the step under way, so a step is a
//! small part of the time for which it has led.

use super::gate::Gate;
use crate::Context;
use crate::clocks::Span;
use crate::replicated::Replicated;
use quorate_consensus::Index;
use quorate_protocol::{Millis, ShardId};
use std::ops::RangeInclusive;

/// A service that takes longer than this to answer is not counted as up.
const LONGEST_SLICE_MS: u64 = 1000;
const SLICE_MS: u64 = LONGEST_SLICE_MS / 2;
/// A change of leader loses at most one part in this many.
const STEPS_IN_A_TENURE: u64 = 16;

#[derive(Default)]
pub(super) struct ServiceClock {
    /// By the monotonic clock, as are the other times here.
    serving_since: Option<u64>,
    /// Present while it runs.
    step: Option<Step>,
    step_due_at: Option<u64>,
    /// Whether the last advance gave a step.
    is_due: bool,
}

struct Step {
    began_at: u64,
    /// The sum of its slices, but for the last.
    served_ms: Millis,
    slice: Slice,
}

struct Slice {
    span: Span,
    last_index: Index,
    ledger_length: u64,
}

impl Slice {
    fn begin(cx: &Context<'_>, shard: &Replicated) -> Self {
        let (last_index, ledger) = (shard.raft.last_index(), shard.state.ledger());
        Self { span: Span::begin(cx, shard), last_index, ledger_length: ledger.head().length }
    }

    /// The next needs fresh readings of a quorum's clocks to start from.
    fn may_end(&self, cx: &Context<'_>, shard: &Replicated, gate: &Gate, read: ShardId) -> bool {
        shard.applied >= self.last_index
            && gate.witnessed().length >= self.ledger_length
            && cx.has_read_since(read, self.span.began_at)
            && shard.knows_the_time(cx)
    }

    fn served_ms(&self, cx: &Context<'_>, shard: &Replicated) -> Millis {
        let has_met_outage = cx.clock() > self.span.began_at + LONGEST_SLICE_MS;
        self.span.length_ms(cx, shard).min(if has_met_outage { SLICE_MS } else { Millis::MAX })
    }
}

impl Step {
    fn begin(cx: &Context<'_>, shard: &Replicated) -> Self {
        Self { began_at: cx.clock(), served_ms: 0, slice: Slice::begin(cx, shard) }
    }
}

impl ServiceClock {
    /// The time served in the step that is due, if one is. It stays due until it is [logged](Self::logged).
    /// The clock runs only while it is given the lengths that a step may have. Its probes read the
    /// ledger of the shard `read`.
    pub fn advance(
        &mut self,
        cx: &Context<'_>,
        shard: &Replicated,
        gate: &Gate,
        read: ShardId,
        lengths_ms: Option<RangeInclusive<Millis>>,
    ) -> Option<Millis> {
        let serving_since = *self.serving_since.get_or_insert(cx.clock());
        let under_way = self.step.take();
        (self.step_due_at, self.is_due) = (None, false);
        let (shortest_ms, longest_ms) = lengths_ms?.into_inner();
        let step = self.step.insert(under_way.unwrap_or_else(|| Step::begin(cx, shard)));
        let share_ms = (step.began_at - serving_since) / STEPS_IN_A_TENURE;
        let due_at = step.began_at + share_ms.min(longest_ms).max(shortest_ms);
        self.step_due_at = Some(due_at);
        let is_due = due_at <= cx.clock();
        if !is_due && cx.clock() < step.slice.span.began_at + SLICE_MS
            || !step.slice.may_end(cx, shard, gate, read)
        {
            return None;
        }
        let served_ms = step.served_ms + step.slice.served_ms(cx, shard);
        self.is_due = is_due;
        if !is_due {
            (step.served_ms, step.slice) = (served_ms, Slice::begin(cx, shard));
        }
        is_due.then_some(served_ms)
    }

    /// Drops the step that is under way.
    pub fn stop(&mut self, cx: &Context<'_>) {
        *self = Self { serving_since: self.serving_since.or(Some(cx.clock())), ..Self::default() };
    }

    /// The next step begins as the last is sealed, so no time is counted twice, and none is dropped.
    pub fn logged(&mut self, cx: &Context<'_>, shard: &Replicated) {
        if std::mem::take(&mut self.is_due) {
            (self.step, self.step_due_at) = (Some(Step::begin(cx, shard)), None);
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
