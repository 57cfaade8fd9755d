//! Measures the time that a leader serves. Time locks and the retention each run by one such clock.
//!
//! It measures in short *slices*, each of which is a probe. A slice ends only once a read made at its
//! start could have been answered: the log is applied, and the ledger witnessed, as far as they then
//! reached, and a majority of the fleet has answered a sounding that began since.
//!
//! The shard and the fleet are judged apart. A veto waits for the shard, so that must pass each *barrier* within a second.
//! A slice that waits for the fleet sets one barrier after another, and begins a sounding with each.
//!
//! A veto does not wait for the fleet, and only needs a way in from there. Across regions, other committees' epochs make
//! the gate take seconds, with no fault at all. So it is enough that the fleet is *heard* in every second, which is when
//! the gate opens further or a sounding ends. Below level 9 a fallback read takes the place of each sounding.
//!
//! Shorter cuts can delay a veto for seconds too, if they keep coming: TCP waits about as long again as a connection has
//! been cut. That matters only as a lock ends. Its soundings are then *dense*, and the time for which they are missed
//! is taken off twice. So a lost packet costs a moment, and links that are down for most of the time stop the lock.
//!
//! One node on the soundings' way can cause such silences too, which keeps no veto out. So a leader that loses time takes
//! another way. Its own pauses cost time as well, since a cut could hide in each. A leader that *stutters* so makes way.
//!
//! A slice with a late barrier or a long silence has met an outage, and counts for nothing. That outage began at some time
//! in the slice before, which is therefore taken back. So outages do not add up, however many there are.
//!
//! The slices are logged in *steps*. A leader that falls loses the step under way, so a step is a
//! small part of the time for which it has led.

use super::gate::Gate;
use crate::clocks::Span;
use crate::replicated::{Barrier, Replicated};
use crate::{Context, Effect};
use quorate_planted::planted;
use quorate_protocol::fleet::since;
use quorate_protocol::{Millis, ShardId};
use std::ops::RangeInclusive;

/// A service that takes longer than this to answer is not counted as up. It is half of a request's
/// patience, since a probe that starts just as a sync ends takes about half as long as the unluckiest request.
const LONGEST_WAIT_MS: u64 = 1000;
const SLICE_MS: u64 = LONGEST_WAIT_MS / 2;
/// The time between two dense soundings. They count as missed from twice this on.
const DENSE_MS: u64 = 125;
/// How long a gate that is behind may stand while soundings end. This covers its waves among thousands of distant nodes.
const LONGEST_GATE_MS: u64 = 4000;
/// A way is not judged at first, since its answers may take longer than those of the last.
const NEW_WAY_MS: u64 = 1500;
/// A way or a leader is given up once it has missed soundings for this long, beyond one part in [`TOLERATED_SHARE`] of the time.
const MOST_MISSED_MS: u64 = 500;
const TOLERATED_SHARE: u64 = 16;
/// After this long a leader goes back to the first way, where all shards share their waves.
const DETOUR_MS: u64 = 120_000;
/// A change of leader loses at most one part in this many.
const STEPS_IN_A_TENURE: u64 = 16;

#[derive(Default)]
pub(super) struct ServiceClock {
    /// Since when the leader has served, by the monotonic clock, as are the other times here.
    serving_since: Option<u64>,
    /// The step under way, while the clock runs.
    step: Option<Step>,
    step_due_at: Option<u64>,
    /// When the last advance was, if it gave a step.
    gave_step_at: Option<u64>,
    way: Way,
    /// What the leader's own pauses have missed.
    pauses: Misses,
}

/// The way by which the soundings go. It decides only how often the fleet is heard, and never what counts.
#[derive(Clone, Copy, Default)]
struct Way {
    detours: u32,
    taken_at: u64,
    judged_from: u64,
    misses: Misses,
}

impl Way {
    fn after(detours: u32, now: u64) -> Self {
        Self { detours, taken_at: now, judged_from: now + NEW_WAY_MS, misses: Misses::default() }
    }

    fn judge(&mut self, now: u64, missed_ms: u64, is_silent: bool) {
        if now < self.judged_from {
            return;
        }
        self.misses.add(now, missed_ms);
        if is_silent || self.misses.are_too_many(now) {
            *self = Self::after(self.detours.wrapping_add(1), now);
        } else if self.detours > 0 && now >= self.taken_at + DETOUR_MS {
            *self = Self::after(0, now);
        }
    }
}

/// Soundings that were missed.
#[derive(Clone, Copy, Default)]
struct Misses {
    /// When they will have been made up for.
    forgiven_at: u64,
}

impl Misses {
    fn add(&mut self, now: u64, missed_ms: u64) {
        self.forgiven_at = self.forgiven_at.max(now) + missed_ms * TOLERATED_SHARE;
    }

    fn are_too_many(self, now: u64) -> bool {
        self.forgiven_at > now + MOST_MISSED_MS * TOLERATED_SHARE
    }
}

/// What a clock's probes ask.
#[derive(Clone, Copy)]
pub(super) struct Probe {
    /// The shard whose witnesses are asked.
    pub ledger: ShardId,
    /// Whether a quorum must answer a round too, which costs a frame to each follower.
    pub takes_round: bool,
    /// Whether soundings are [`DENSE_MS`] apart, each of which costs the fleet a wave.
    pub is_dense: bool,
}

struct Step {
    probe: Probe,
    /// When the step began. Each outage moves this on by its length.
    began_at: u64,
    /// The sum of its slices, but for the last. It is below zero if one that was logged is taken back.
    served_ms: i64,
    slice: Slice,
    /// What an outage in that one would take back.
    last_ms: Millis,
}

struct Slice {
    span: Span,
    /// What the slice waits for, or `None` if consensus would not begin a round.
    barrier: Option<Barrier>,
    barrier_set_at: u64,
    ledger_length: u64,
    /// When the slice began, or the gate last opened further.
    gate_moved_at: u64,
    heard: Heard,
    had_long_silence: bool,
    listened_at: u64,
    /// For how long dense soundings were overdue.
    missed_ms: u64,
}

/// When the fleet was last heard, how far the gate was open then, and when the last finished sounding had begun.
#[derive(Clone, Copy)]
struct Heard {
    at: u64,
    witnessed: u64,
    read_at: Option<u64>,
}

impl Heard {
    fn now(cx: &Context<'_>, gate: &Gate, probe: Probe) -> Self {
        let read_at = cx.fleet_heard_at.get(&probe.ledger).copied();
        Self { at: cx.clock(), witnessed: gate.witnessed().length, read_at }
    }
}

impl Probe {
    fn barrier(self, shard: &mut Replicated) -> Option<Barrier> {
        match self.takes_round {
            true => shard.begin_round(),
            false => Some(Barrier::Entry(shard.raft.last_index())),
        }
    }
}

impl Slice {
    fn begin(cx: &Context<'_>, shard: &mut Replicated, probe: Probe, heard: Heard) -> Self {
        Self {
            barrier: probe.barrier(shard),
            barrier_set_at: cx.clock(),
            span: Span::begin(cx, shard),
            ledger_length: shard.state.ledger().head().length,
            gate_moved_at: cx.clock(),
            heard,
            had_long_silence: false,
            listened_at: cx.clock(),
            missed_ms: 0,
        }
    }

    /// Notes what the fleet has done since the last call.
    fn listen(
        &mut self,
        cx: &Context<'_>,
        gate: &Gate,
        probe: Probe,
        way: &mut Way,
        pauses: &mut Misses,
    ) {
        let (now, news) = (cx.clock(), Heard::now(cx, gate, probe));
        let is_gate_behind = self.heard.witnessed < self.ledger_length;
        let longest_ms =
            if planted!("lock-counts-a-short-cut") { LONGEST_GATE_MS } else { LONGEST_WAIT_MS };
        self.had_long_silence |= now > self.heard.at + longest_ms
            || is_gate_behind && now > self.gate_moved_at + LONGEST_GATE_MS;
        let mut missed_ms = 0;
        if probe.is_dense
            && !planted!("lock-counts-a-short-cut")
            && !planted!("lock-runs-while-cut-off")
        {
            missed_ms = now.saturating_sub(self.listened_at.max(self.heard.at + 2 * DENSE_MS));
        }
        self.missed_ms += missed_ms;
        if now > self.listened_at + 2 * DENSE_MS && probe.is_dense {
            // One pause, however long, is no stutter.
            pauses.add(now, missed_ms.min(MOST_MISSED_MS / 2));
        } else {
            way.judge(now, missed_ms, now > self.heard.at + LONGEST_WAIT_MS);
        }
        self.listened_at = now;
        if news.witnessed != self.heard.witnessed {
            self.gate_moved_at = now;
        }
        if (news.witnessed, news.read_at) != (self.heard.witnessed, self.heard.read_at) {
            self.heard = news;
        }
    }

    /// While the slice waits for the fleet, it keeps probing the shard.
    fn renew_barrier(&mut self, cx: &Context<'_>, shard: &mut Replicated, probe: Probe) {
        let now = cx.clock();
        if now >= self.barrier_set_at + SLICE_MS
            && !self.has_fleet_answered()
            && self.has_shard_answered(cx, shard)
            && !self.has_met_outage(cx)
        {
            (self.barrier, self.barrier_set_at) = (probe.barrier(shard), now);
        }
    }

    fn has_fleet_answered(&self) -> bool {
        self.heard.witnessed >= self.ledger_length
            && (self.heard.read_at >= Some(self.span.began_at)
                || planted!("lock-runs-while-cut-off"))
    }

    /// The next slice needs fresh readings of a quorum's clocks to start from.
    fn has_shard_answered(&self, cx: &Context<'_>, shard: &Replicated) -> bool {
        self.barrier.is_none_or(|barrier| shard.has_passed(barrier)) && shard.knows_the_time(cx)
    }

    fn may_end(&self, cx: &Context<'_>, shard: &Replicated) -> bool {
        self.has_fleet_answered()
            && self.has_shard_answered(cx, shard)
            && !self.awaits_clocks(cx, shard)
    }

    /// In a doze each follower is heard only once in a slice. If the slice ended on the answers of another
    /// quorum than the one it began with, it would compare a reading with itself, and count for nothing.
    fn awaits_clocks(&self, cx: &Context<'_>, shard: &Replicated) -> bool {
        shard.raft.is_dozing() && !self.span.is_up_to_date(cx, shard) && !self.has_met_outage(cx)
    }

    fn has_met_outage(&self, cx: &Context<'_>) -> bool {
        self.barrier.is_none()
            || cx.clock() > self.barrier_set_at + LONGEST_WAIT_MS
            || 2 * self.missed_ms > cx.clock() - self.span.began_at
            || self.had_long_silence && !planted!("lock-runs-while-cut-off")
    }

    fn served_ms(&self, cx: &Context<'_>, shard: &Replicated) -> Millis {
        self.span.length_ms(cx, shard).saturating_sub(2 * self.missed_ms)
    }
}

impl Step {
    fn begin(cx: &Context<'_>, shard: &mut Replicated, probe: Probe, heard: Heard) -> Self {
        let slice = Slice::begin(cx, shard, probe, heard);
        Self { probe, began_at: cx.clock(), served_ms: 0, slice, last_ms: 0 }
    }
}

impl ServiceClock {
    /// Notes what the fleet has done. This must come before each [advance](Self::advance), and goes on between them.
    pub fn listen(&mut self, cx: &Context<'_>, gate: &Gate) {
        if let Some(step) = &mut self.step {
            step.slice.listen(cx, gate, step.probe, &mut self.way, &mut self.pauses);
        }
    }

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
        (self.step_due_at, self.gave_step_at) = (None, None);
        let (shortest_ms, longest_ms) = lengths_ms?.into_inner();
        let afresh = Heard::now(cx, gate, probe);
        if under_way.is_none() {
            self.way.judged_from = cx.clock() + NEW_WAY_MS;
        }
        let step =
            self.step.insert(under_way.unwrap_or_else(|| Step::begin(cx, shard, probe, afresh)));
        step.probe = probe;
        step.slice.renew_barrier(cx, shard, probe);
        let share_ms = (step.began_at - serving_since) / STEPS_IN_A_TENURE;
        let due_at = step.began_at + share_ms.min(longest_ms).max(shortest_ms);
        self.step_due_at = Some(due_at);
        let (is_due, slice_ms) = (due_at <= cx.clock(), cx.clock() - step.slice.span.began_at);
        if !is_due && slice_ms < SLICE_MS || !step.slice.may_end(cx, shard) {
            return None;
        }
        if step.slice.has_met_outage(cx) {
            let doubted_ms = std::mem::take(&mut step.last_ms);
            step.served_ms -= doubted_ms as i64;
            // An entry at once would be as slow as the last, and leave no time in which to answer.
            step.began_at += doubted_ms + slice_ms;
            step.slice.heard = afresh;
        } else {
            let length_ms = step.slice.served_ms(cx, shard);
            let served_ms = step.served_ms + length_ms as i64;
            if is_due && served_ms >= 0 {
                self.gave_step_at = Some(cx.clock());
                return Some(served_ms as Millis);
            }
            (step.served_ms, step.last_ms) = (served_ms, length_ms.min(LONGEST_WAIT_MS));
        }
        step.slice = Slice::begin(cx, shard, probe, step.slice.heard);
        None
    }

    /// Drops the step that is under way.
    pub fn stop(&mut self, cx: &Context<'_>) {
        let serving_since = self.serving_since.or(Some(cx.clock()));
        *self = Self { serving_since, way: self.way, ..Self::default() };
    }

    /// The next step begins as the last is sealed, so no time is counted twice, and none is dropped.
    pub fn logged(&mut self, cx: &Context<'_>, shard: &mut Replicated) {
        if let Some(gave_step_at) = self.gave_step_at.take()
            && let Some(step) = &mut self.step
        {
            let last_ms = step.slice.served_ms(cx, shard).min(LONGEST_WAIT_MS);
            // The time since then is in no step, so it is no silence either.
            let at = step.slice.heard.at + (cx.clock() - gave_step_at);
            let heard = Heard { at, ..step.slice.heard };
            *step = Step { last_ms, ..Step::begin(cx, shard, step.probe, heard) };
            self.step_due_at = None;
        }
    }

    pub fn is_running(&self) -> bool {
        self.step.is_some()
    }

    /// Whether the leader's own pauses hold the clock up.
    pub fn stutters(&self, cx: &Context<'_>) -> bool {
        self.pauses.are_too_many(cx.clock())
    }

    /// What it waits to hear from the fleet. Each barrier comes with such a question.
    pub fn question(&self, cx: &Context<'_>) -> Option<Effect> {
        let Step { probe, slice, .. } = self.step.as_ref()?;
        let dense_at = if probe.is_dense { cx.clock() - cx.clock() % DENSE_MS } else { 0 };
        let (shard, since) = (probe.ledger, slice.barrier_set_at.max(dense_at));
        (cx.fleet_heard_at.get(&shard) < Some(&since)).then_some(if cx.level >= since::SOUNDINGS {
            Effect::SoundFleet { shard, since, detours: self.way.detours }
        } else {
            Effect::ReadFleet { shard, since }
        })
    }

    pub fn next_deadline(&self, now: u64) -> Option<u64> {
        let Step { probe, slice, .. } = self.step.as_ref()?;
        let dense_at = probe.is_dense.then_some(now - now % DENSE_MS + DENSE_MS);
        let due = self.step_due_at.map(|at| [at, slice.barrier_set_at + SLICE_MS]);
        due.into_iter().flatten().chain(dense_at).filter(|at| *at > now).min()
    }
}
