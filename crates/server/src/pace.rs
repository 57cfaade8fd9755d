//! Evens out new work under lasting overload.
//!
//! An open costs little until its votes come, seconds later. So a node that only looks at its
//! backlog takes every open for a second, drowns in their votes, refuses all, and then stands idle.
//! Once it has been full for a while, it therefore takes at most half as much again as its recent
//! average. That average settles at what the node can carry, and grows when it can carry more.

use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_millis(100);
/// The share of the average that one period makes up.
const SMOOTHING: f32 = 1.0 / 40.0;
const HEADROOM: f32 = 1.5;
/// What a period always allows.
const LEAST: f32 = 50.0;
/// Strain rises by this in a period in which the node was full, and falls by one in any other.
const STRAIN_STEP: u32 = 6;
/// Reached after 0.8 s of being full, so a failover or a burst does not start the pacing.
const STRAINED: u32 = 8 * STRAIN_STEP;
/// Pacing ends at most 6 s after the node was last full.
const MOST_STRAIN: u32 = STRAINED + 60;

#[derive(Default)]
pub(crate) struct Pace {
    period_start: Option<Instant>,
    admitted: f32,
    was_full: bool,
    average: f32,
    strain: u32,
}

impl Pace {
    pub fn advance(&mut self, now: Instant) {
        let start = *self.period_start.get_or_insert(now);
        let periods = (now - start).div_duration_f32(PERIOD) as u32;
        if periods > 0 {
            self.average += SMOOTHING * (self.admitted - self.average);
            let strain = self.strain + if self.was_full { STRAIN_STEP + 1 } else { 0 };
            self.strain = strain.saturating_sub(periods).min(MOST_STRAIN);
            (self.period_start, self.admitted, self.was_full) = (Some(now), 0.0, false);
        }
    }

    /// Whether to take one more piece of new work, given whether there is room for it.
    pub fn admit(&mut self, has_room: bool) -> bool {
        self.was_full |= !has_room;
        let paced = self.strain >= STRAINED && self.admitted >= LEAST.max(HEADROOM * self.average);
        let admitted = has_room && !paced;
        self.admitted += f32::from(admitted);
        admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 1,000 in each period, and returns how many the last one took.
    fn offer(pace: &mut Pace, now: &mut Instant, periods: u32, has_room: bool) -> usize {
        let period = |_| {
            *now += PERIOD.mul_f32(1.01);
            pace.advance(*now);
            (0..1000).filter(|_| pace.admit(has_room)).count()
        };
        (0..periods).map(period).fold(0, |_, last| last)
    }

    #[test]
    fn only_lasting_overload_is_paced_and_only_while_it_lasts() {
        let (pace, now) = (&mut Pace::default(), &mut Instant::now());
        assert_eq!(offer(pace, now, 10, true), 1000);
        assert_eq!(offer(pace, now, 5, false), 0);
        assert_eq!(offer(pace, now, 1, true), 1000);
        assert_eq!(offer(pace, now, 20, false), 0);
        assert!((100..400).contains(&offer(pace, now, 1, true)));
        assert_eq!(offer(pace, now, 61, true), 1000);
    }
}
