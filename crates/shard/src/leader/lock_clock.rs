//! Measures the time that a leader serves while a proposal waits, for [`Command::Served`].
//!
//! It measures in short *slices*, each of which is a probe. A slice ends only once a read made at its
//! start could have been answered: the log is applied, and the ledger witnessed, as far as they then
//! reached. An outage of any length, of the shard or of the fleet, is thus one slice, and no slice
//! counts for more than a second.
//!
//! The slices are logged in *steps*. A leader that falls loses the step under way, so a step is a
//! small part of the time for which it has led.

use super::gate::Gate;
use crate::Context;
use crate::clocks::Span;
use crate::replicated::Replicated;
use crate::state::Command;
use quorate_consensus::Index;
use quorate_protocol::Millis;

/// A service that takes longer than this to answer is not counted as up.
const LONGEST_SLICE_MS: u64 = 1000;
const SLICE_MS: u64 = LONGEST_SLICE_MS / 2;
/// Comparing clocks loses a little of each slice, so a neighbour must not make them tiny.
const SHORTEST_STEP_MS: u64 = 50;
/// A change of leader loses at most one part in this many.
const STEPS_IN_A_TENURE: u64 = 16;

#[derive(Default)]
pub(super) struct LockClock {
    /// By the monotonic clock, as are the other times here.
    serving_since: Option<u64>,
    /// Present while any proposal waits.
    step: Option<Step>,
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
    fn may_end(&self, cx: &Context<'_>, shard: &Replicated, gate: &Gate) -> bool {
        shard.applied >= self.last_index
            && gate.witnessed().length >= self.ledger_length
            && Span::can_begin(cx, shard)
    }

    fn served_ms(&self, cx: &Context<'_>, shard: &Replicated) -> Millis {
        self.span.length_ms(cx, shard).min(LONGEST_SLICE_MS)
    }
}

impl Step {
    fn begin(cx: &Context<'_>, shard: &Replicated) -> Self {
        Self { began_at: cx.clock(), served_ms: 0, slice: Slice::begin(cx, shard) }
    }
}

impl LockClock {
    /// The step that is due, if one is. It stays due until it is [logged](Self::logged).
    pub fn advance(
        &mut self,
        cx: &Context<'_>,
        shard: &Replicated,
        gate: &Gate,
    ) -> Option<Command> {
        self.serving_since.get_or_insert(cx.clock());
        self.step = shard
            .state
            .next_step_ms()
            .map(|_| self.step.take().unwrap_or_else(|| Step::begin(cx, shard)));
        let is_due = self.step_due_at(shard)? <= cx.clock();
        let step = self.step.as_mut().filter(|step| step.slice.may_end(cx, shard, gate))?;
        if is_due {
            let span_ms = step.served_ms + step.slice.served_ms(cx, shard);
            return Some(Command::Served { span_ms });
        }
        if cx.clock() >= step.slice.span.began_at + SLICE_MS {
            step.served_ms += step.slice.served_ms(cx, shard);
            step.slice = Slice::begin(cx, shard);
        }
        None
    }

    /// The next step begins as the last is sealed, so no time is counted twice, and none is dropped.
    pub fn logged(&mut self, cx: &Context<'_>, shard: &Replicated) {
        self.step = Some(Step::begin(cx, shard));
    }

    pub fn next_deadline(&self, shard: &Replicated) -> Option<u64> {
        let slice_ends_at = self.step.as_ref()?.slice.span.began_at + SLICE_MS;
        Some(self.step_due_at(shard)?.min(slice_ends_at))
    }

    fn step_due_at(&self, shard: &Replicated) -> Option<u64> {
        let began_at = self.step.as_ref()?.began_at;
        let longest_ms = (began_at - self.serving_since?) / STEPS_IN_A_TENURE;
        Some(began_at + shard.state.next_step_ms()?.min(longest_ms).max(SHORTEST_STEP_MS))
    }
}
