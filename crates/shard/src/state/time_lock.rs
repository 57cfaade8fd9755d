//! The wait of an approved rotation or recovery, and the alarms that tell of it.
//!
//! The time of day is not enough to end it. Three clocks of five that jump a week ahead would open
//! every lock at once, and a shard that comes back from a week's outage would open them before anyone
//! could send a veto. So a wait also needs its length in time that leaders have served, which they
//! log in steps.

use super::{Serial, ShardState};
use quorate_planted::planted;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Alarm, AlarmCause, Millis, Name};
use std::sync::Arc;

/// A delay is logged in at least this many steps.
const STEPS: u64 = 16;
const SHORTEST_STEP_MS: Millis = 20;
const LONGEST_STEP_MS: Millis = 60_000;
/// A leader that reports this much more than a step was paused or cut off, and took no vetoes. A step ends only once
/// the fleet has answered, which takes seconds across regions.
const LATE_BY_MS: Millis = 10_000;
/// The same below level 9.
const FORMER_LATE_BY_MS: Millis = 250;
/// A wait is ending from the first step that leaves at most this, so for its last minute at least.
const ENDING_MS: Millis = 2 * LONGEST_STEP_MS;

#[derive(Clone, Copy)]
pub(super) struct Timer {
    pub approved_ms: Millis,
    /// The time of the first step. That of the approval rests on clocks as heard before it came.
    pub counted_from_ms: Millis,
    /// How much of the wait has been served. It is `None` until the first step after the approval, since part of that
    /// step came before it.
    pub served_ms: Option<Millis>,
}

impl Timer {
    pub fn new(approved_ms: Millis) -> Self {
        Self { approved_ms, counted_from_ms: approved_ms, served_ms: None }
    }

    /// Counts a step, and returns how much of the delay is left.
    fn advance(&mut self, delay_ms: Millis, span_ms: Millis, now: Millis) -> Millis {
        if self.served_ms.is_none() {
            self.counted_from_ms = self.counted_from_ms.max(now);
        }
        let served_ms = *self.served_ms.insert(self.served_ms.map_or(0, |it| it + span_ms));
        let by_the_clocks = if planted!("lock-trusts-one-clock") {
            served_ms
        } else {
            now.saturating_sub(self.counted_from_ms)
        };
        delay_ms.saturating_sub(served_ms.min(by_the_clocks))
    }
}

fn step_ms(delay_ms: Millis) -> Millis {
    (delay_ms / STEPS).clamp(SHORTEST_STEP_MS, LONGEST_STEP_MS)
}

impl ShardState {
    /// The longest that the next [`Command::Served`](super::Command::Served) should take, if any waits.
    pub fn next_step_ms(&self) -> Option<Millis> {
        self.next_step_ms
    }

    /// Whether any wait is so near its end that a veto could lose by a few seconds of delay.
    pub(crate) fn is_wait_ending(&self) -> bool {
        self.is_wait_ending
    }

    pub(super) fn begin_wait(&mut self, serial: Serial) {
        let timer = Timer::new(self.saved.time_ms);
        self.proposal_mut(serial).timer = Some(timer);
        self.next_step_ms = Some(0);
        if !planted!("wait-raises-no-alarm") {
            self.raise_alarm(serial, AlarmCause::Waiting);
        }
    }

    /// Older entries raise none, or a replica that replays them would number its events otherwise
    /// than one that has their checkpoint.
    pub(super) fn raise_alarm(&mut self, serial: Serial, cause: AlarmCause) {
        let state = &self.saved.proposals[&serial];
        let Some(lock) = state.lock().filter(|_| self.rules().raises_alarms()) else { return };
        self.announce_proposal(serial, Some(Alarm { cause, lock }));
    }

    /// The alarms of open proposals, each with its committee.
    pub fn alarms(&self) -> impl Iterator<Item = (AlarmCause, Name)> {
        let delayed = self.totals.delayed.iter().filter_map(|it| self.saved.proposals.get(it));
        delayed.flat_map(|proposal| {
            proposal.alarms().map(|alarm| (alarm.cause, proposal.parent.committee()))
        })
    }

    /// Advances every time lock by this span. Of rivals that are due together, the one that was proposed first
    /// executes.
    pub(super) fn apply_served(&mut self, span_ms: Millis) {
        let now = self.saved.time_ms;
        let late_by_ms =
            if self.rules().counts_slow_steps() { LATE_BY_MS } else { FORMER_LATE_BY_MS };
        self.is_wait_ending = false;
        let (mut due, mut next_step_ms) = (Vec::new(), None::<Millis>);
        for (serial, proposal) in self.saved.proposals.iter_mut().filter(|(_, it)| it.is_waiting())
        {
            let proposal = Arc::make_mut(proposal);
            let (Some(delay_ms), Some(timer)) = (proposal.delay_ms, &mut proposal.timer) else {
                unreachable!("what waits has a delay")
            };
            let longest_ms = if planted!("lock-counts-a-pause") {
                span_ms
            } else {
                step_ms(delay_ms) + late_by_ms
            };
            match timer.advance(delay_ms, span_ms.min(longest_ms), now) {
                0 => due.push(*serial),
                left_ms => {
                    self.is_wait_ending |= left_ms <= ENDING_MS;
                    let own = left_ms.clamp(SHORTEST_STEP_MS, step_ms(delay_ms));
                    next_step_ms = Some(next_step_ms.map_or(own, |least| least.min(own)));
                }
            }
        }
        self.next_step_ms = next_step_ms;
        for serial in due {
            if self.saved.proposals[&serial].is_waiting() {
                self.execute(serial);
            }
        }
    }

    /// A wait that began while the time was a year ahead must not last that year.
    pub(super) fn set_waits_back(&mut self) {
        let waiting = self.saved.proposals.values_mut().filter(|it| it.is_waiting());
        for timer in waiting.filter_map(|it| Arc::make_mut(it).timer.as_mut()) {
            timer.approved_ms = timer.approved_ms.min(self.saved.time_ms);
            timer.counted_from_ms = timer.counted_from_ms.min(self.saved.time_ms);
        }
    }

    /// A restart of most of the shard may have been a rollback. Back up a waiting takeover, veto it,
    /// and restore: it would execute with no further signature. Nor is one that lacks approvals safe,
    /// since they may have come in the lost part and can be sent again.
    pub(super) fn interrupt_vetoable(&mut self) {
        let open = self.saved.proposals.iter().filter(|(_, it)| it.outcome == Outcome::Open);
        let vetoable = open.filter(|(_, it)| it.delay_ms.is_some()).map(|(serial, _)| *serial);
        for serial in Vec::from_iter(vetoable) {
            self.end_proposal(serial, Outcome::Interrupted);
        }
    }
}
