//! Counts the *uptime*: time that has surely passed. See [`quorate_protocol::dating`] for its use.
//!
//! The count rises by no more than this node has [lived](crate::Peers::lived_ms), and by no more than each of a
//! quorum's clocks has advanced. So it may lose time, as in an outage, but one machine cannot make it gain any.
//!
//! Every replica counts, since any may come to lead. It counts on from the last entry, never from a
//! higher count of its own: the difference would look like time that has passed since that entry.
//!
//! The count also carries the shard's time on where one slow clock in a bare majority would stop it. It does so
//! only as far as most running clocks agree: of two, the faster may be one that stayed wrong when both had been.

use super::{Span, clock_of};
use crate::Context;
use crate::replicated::Replicated;
use quorate_protocol::Millis;
use quorate_protocol::dating::Dating;

/// An idle shard logs its count this often. A restart of all its replicas loses what is not logged.
const TICK_MS: Millis = 60_000;
/// A replica counts this often, and a leader also for each entry and each round.
const COUNT_EVERY_MS: u64 = 1000;
/// Each span loses the jitter of the links, so they are long.
const LONGEST_SPAN_MS: Millis = 60_000;
/// A span ends once the count is this far behind a clock. Another could otherwise race to catch up.
const LONGEST_LAG_MS: Millis = Dating::SLACK_MS / 2;

pub(crate) struct Uptime {
    count_ms: Millis,
    /// What the node had lived at that count.
    lived_ms: Millis,
    span: Span,
    /// The count when the span began.
    began_ms: Millis,
    /// A time that a quorum's clocks had reached, and the count then.
    anchor: (Millis, Millis),
    /// What most running clocks had reached at the last count.
    median_ms: Millis,
}

impl Uptime {
    /// Begins to count, from the uptime of the last entry.
    fn new(cx: &Context<'_>, shard: &Replicated) -> Self {
        let (lived_ms, span) = (cx.peers.lived_ms(), Span::begin(cx, shard));
        let count_ms = shard.state.uptime_ms();
        let anchor = (shard.state.time_ms(), count_ms);
        Self { count_ms, lived_ms, span, began_ms: count_ms, anchor, median_ms: 0 }
    }

    /// A time that both the count and most running clocks say has come.
    pub fn carried_ms(&self) -> Millis {
        self.counted_time_ms().saturating_sub(Dating::SLACK_MS).min(self.median_ms)
    }

    fn counted_time_ms(&self) -> Millis {
        self.anchor.0.saturating_add(self.count_ms - self.anchor.1)
    }

    /// Where most running clocks agree with the quorum, whatever the count made of the time is forgotten.
    fn note_clocks(&mut self, reached_ms: Millis, median_ms: Millis) {
        self.median_ms = median_ms;
        if reached_ms >= self.counted_time_ms().min(median_ms.saturating_sub(LONGEST_LAG_MS)) {
            self.anchor = (reached_ms, self.count_ms);
        }
    }

    fn advanced(self, cx: &Context<'_>, shard: &Replicated) -> Self {
        let (lived_ms, lengths_ms) = (cx.peers.lived_ms(), self.span.lengths_ms(cx, shard));
        let most_ms = self.count_ms + lived_ms - self.lived_ms;
        let count_ms = (self.began_ms + lengths_ms.start()).clamp(self.count_ms, most_ms);
        let lag_ms = lengths_ms.end().saturating_sub(count_ms - self.began_ms);
        match lag_ms > LONGEST_LAG_MS || *lengths_ms.end() > LONGEST_SPAN_MS {
            true => Self {
                count_ms,
                lived_ms,
                span: Span::begin(cx, shard),
                began_ms: count_ms,
                ..self
            },
            false => Self { count_ms, lived_ms, ..self },
        }
    }
}

impl Replicated {
    /// Brings the uptime up to date, and returns it. The shard must [know the time](Self::knows_the_time).
    pub(super) fn count_uptime(&mut self, cx: &Context<'_>) -> Millis {
        let mut uptime = match self.uptime.take() {
            Some(uptime) => uptime.advanced(cx, self),
            None => Uptime::new(cx, self),
        };
        let current = self.readings(|node| clock_of(cx, node));
        let reached_ms = self.reached_by_quorum(cx);
        uptime.note_clocks(reached_ms, current[(current.len() - 1) / 2]);
        self.uptime.insert(uptime).count_ms
    }

    pub(crate) fn tick_uptime(&mut self, cx: &Context<'_>) {
        let is_due = |it: &Uptime| it.lived_ms + COUNT_EVERY_MS <= cx.peers.lived_ms();
        if self.uptime.as_ref().is_none_or(is_due) && self.knows_the_time(cx) {
            self.count_uptime(cx);
        }
    }

    /// Whether the count is so far ahead of the log that it needs an entry of its own.
    pub(crate) fn owes_tick(&self) -> bool {
        self.uptime.as_ref().is_some_and(|it| it.count_ms >= self.state.uptime_ms() + TICK_MS)
    }
}
