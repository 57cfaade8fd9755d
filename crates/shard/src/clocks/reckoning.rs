//! Keeps a shard's time going while every quorum that runs has a slow clock in it.
//!
//! Two replicas of five are down, and a third is an hour slow. By its reading the time would stand still,
//! and all that happens would be dated too early. The median will not do, since one right clock and two
//! fast ones look the same. But the slow clock still counts the seconds. So the time goes on from one that
//! a quorum did reach, by as much as a quorum's clocks and the monotonic one have each advanced since.
//!
//! It never goes on from a time that clocks leapt to, or one that stayed fast would keep that alive.

use super::leaps::SteadyClock;
use super::{clock_of, is_current, is_far_ahead};
use crate::Context;
use crate::peers::FRESH_MS;
use quorate_consensus::Membership;
use quorate_protocol::{Millis, NodeId};
use std::collections::BTreeMap;

/// A clock that has moved further than this from the time was set, and is counted from its new reading.
const LEAST_STEP_MS: Millis = 1000;

#[derive(Default)]
pub(crate) struct Reckoning {
    /// The time at the last update, without leaps.
    last_ms: Millis,
    /// A time, and the monotonic clock then.
    origin: (Millis, u64),
    /// How far each clock is behind the time.
    lags_ms: BTreeMap<NodeId, Millis>,
    steady: BTreeMap<NodeId, SteadyClock>,
}

fn fresh_clock_of(cx: &Context<'_>, node: NodeId) -> Option<Millis> {
    clock_of(cx, node).filter(|_| is_current(cx, node, FRESH_MS))
}

fn shown_ms(cx: &Context<'_>, voters: &Membership) -> Millis {
    voters.reached_by_quorum(|node| clock_of(cx, node).unwrap_or(0))
}

impl Reckoning {
    pub fn time_ms(&self, cx: &Context<'_>, voters: &Membership) -> Millis {
        shown_ms(cx, voters).max(self.counted_ms(cx, voters).unwrap_or(0))
    }

    pub fn update(&mut self, cx: &Context<'_>, voters: &Membership) {
        let steady_ms = self.follow_steady_clocks(cx, voters);
        let time_ms = steady_ms.max(self.counted_ms(cx, voters).unwrap_or(0));
        let is_shown = time_ms == steady_ms;
        // To count anew at every update would lose a little each time.
        let counts_anew = |told_ms: Millis| is_shown || told_ms.abs_diff(time_ms) > LEAST_STEP_MS;
        self.last_ms = time_ms;
        if counts_anew(self.by_monotonic_clock(cx)) {
            self.origin = (time_ms, cx.clock());
        }
        for node in voters.members() {
            let Some(clock) = fresh_clock_of(cx, node) else { continue };
            if counts_anew(self.corrected(node, clock)) {
                self.lags_ms.insert(node, time_ms.saturating_sub(clock));
            }
        }
    }

    /// Returns what a quorum would show, had no clock leapt ahead.
    fn follow_steady_clocks(&mut self, cx: &Context<'_>, voters: &Membership) -> Millis {
        let now = cx.clock();
        for node in voters.members() {
            let Some(clock) = fresh_clock_of(cx, node) else { continue };
            self.steady.entry(node).or_insert(SteadyClock::new(clock, now)).note(clock, now);
        }
        let steady = |node| Some(self.steady.get(&node)?.without_leaps(clock_of(cx, node)?, now));
        voters.reached_by_quorum(|node| steady(node).unwrap_or(0))
    }

    /// It is never past what a quorum could show, were the silent clocks heard. So it adds nothing while
    /// all are. If a quorum is far behind it, then most clocks had been fast, and it is given up.
    fn counted_ms(&self, cx: &Context<'_>, voters: &Membership) -> Option<Millis> {
        let corrected = |node| clock_of(cx, node).map_or(0, |clock| self.corrected(node, clock));
        let counted_ms =
            voters.reached_by_quorum(corrected).min(self.by_monotonic_clock(cx)).max(self.last_ms);
        let latest_ms =
            voters.reached_by_quorum(|node| fresh_clock_of(cx, node).unwrap_or(Millis::MAX));
        (!is_far_ahead(cx, voters, self.last_ms)).then_some(counted_ms.min(latest_ms))
    }

    /// A small lag may be that of a slow link, and would put the clock ahead once that recovers.
    fn corrected(&self, node: NodeId, clock: Millis) -> Millis {
        let lag_ms = self.lags_ms.get(&node).copied().filter(|lag_ms| *lag_ms > LEAST_STEP_MS);
        clock.saturating_add(lag_ms.unwrap_or(0))
    }

    fn by_monotonic_clock(&self, cx: &Context<'_>) -> Millis {
        let (time_ms, at) = self.origin;
        time_ms.saturating_add(cx.clock().saturating_sub(at))
    }
}
