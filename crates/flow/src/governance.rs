//! Gives governance the time that everyone else leaves.
//!
//! A storm of proposals can ask for more than the loops have. It is the storm that must then wait, and
//! not the decisions beside it. To hold back only the proposals comes too late, since their votes follow
//! seconds later. So the votes are metered too.
//!
//! The rate depends on nothing but the present delay. It learns nothing, so it cannot learn from a time in
//! which it was shut out, and it is back in full as soon as the queues are short.

use crate::Delay;
use std::time::{Duration, Instant};

/// With less delay than this, nothing waits.
const CALM: Duration = Duration::from_micros(500);
/// In votes a second, with no delay at all. No loop could apply as many.
const MOST_PER_S: f32 = 256_000.0;
/// Each so much delay halves that. It is steep, so on any machine a storm settles at about the same delay,
/// which is well under the one at which opens are turned away.
const HALVING: Duration = Duration::from_millis(2);
/// A rotation may be what ends an overload. This lets one of 1,000 members through in a second.
const LEAST_PER_S: f32 = 2000.0;
/// What it can save up: so much time's worth, since a front may read only once in a beat,
const SAVED: Duration = Duration::from_millis(8);
/// or else all the votes of a few ordinary rotations.
const LEAST_SAVED: f32 = 256.0;

/// Meters one queue's proposals, their votes, and orders.
pub struct Governance {
    /// In votes. It goes below zero by the last piece of work that was let in.
    allowance: f32,
    advanced_at: Option<Instant>,
}

impl Default for Governance {
    fn default() -> Self {
        Self { allowance: LEAST_SAVED, advanced_at: None }
    }
}

impl Governance {
    /// The votes a second that it allows at this delay.
    pub fn rate_per_s(delay: Delay) -> f32 {
        LEAST_PER_S.max(MOST_PER_S * 0.5f32.powf(delay.longest().div_duration_f32(HALVING)))
    }

    /// Call this before each piece of work, and every millisecond or so while any waits.
    pub fn advance(&mut self, now: Instant, delay: Delay) {
        let (rate, since) = (Self::rate_per_s(delay), self.advanced_at.replace(now));
        let earned = rate * (now - since.unwrap_or(now)).as_secs_f32();
        let most = LEAST_SAVED.max(rate * SAVED.as_secs_f32());
        let is_calm = delay.longest() < CALM;
        self.allowance = if is_calm { most } else { most.min(self.allowance + earned) };
    }

    /// Whether the next piece of work must wait.
    pub fn is_spent(&self) -> bool {
        self.allowance <= 0.0
    }

    /// Counts work that costs as much as so many votes.
    pub fn spend(&mut self, votes: usize) {
        self.allowance -= votes as f32;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A loop applies `capacity` votes a millisecond, of which bystanders bring half. For five seconds a
    /// storm brings as many as the whole. The loop's delay shows 10 ms late. Gives the worst delay,
    /// and when the last of the storm was let in.
    fn storm(capacity: f32) -> (Duration, usize) {
        let (mut meter, start) = (Governance::default(), Instant::now());
        let (mut held, mut queued, mut last_ms) = (0.0, 0.0, 0);
        let mut delays = vec![Duration::ZERO; 10];
        for ms in 0..20_000 {
            let delay = Delay { behind: delays[ms], ..Delay::default() };
            meter.advance(start + Duration::from_millis(ms as u64), delay);
            held += if ms < 5000 { capacity } else { 0.0 };
            while held > 0.0 && !meter.is_spent() {
                meter.spend(16);
                (held, queued, last_ms) = (held - 16.0, queued + 16.0, ms);
            }
            queued = (queued - capacity / 2.0).max(0.0);
            delays.push(Duration::from_secs_f32(queued / capacity / 1000.0));
        }
        (delays.into_iter().max().unwrap(), last_ms)
    }

    #[test]
    fn a_storm_takes_the_time_that_is_left_and_keeps_nobody_else_waiting() {
        for capacity in [20.0, 60.0, 200.0] {
            let (worst, last_ms) = storm(capacity);
            assert!(worst.as_millis() < 25 && last_ms < 11_000, "{capacity}: {worst:?}, {last_ms}");
        }
    }

    #[test]
    fn no_delay_stops_a_rotation() {
        let hour = Duration::from_secs(3600);
        assert_eq!(Governance::rate_per_s(Delay { here: hour, behind: hour }), LEAST_PER_S);
    }
}
