//! Sends clients elsewhere while the backend stands still.
//!
//! The fronts answer probes and keep streams alive by themselves. So to a client that only waits for
//! news, a node whose loop has stopped would look like one that has no news.

use super::Intake;
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

const PATIENCE: Duration = Duration::from_millis(2500);
/// Looks lie at least this far apart. One that is this late shows that the whole process was paused.
const LOOK_GAP: Duration = Duration::from_millis(500);

struct Watch {
    last_step: Option<Instant>,
    /// The backend is not blamed for any time before this.
    since: Instant,
    /// When to look next.
    due: Instant,
    has_stopped: bool,
}

impl Watch {
    fn begin(now: Instant) -> Self {
        Self { last_step: None, since: now, due: now + LOOK_GAP, has_stopped: false }
    }

    fn look(&mut self, now: Instant, step: Option<Instant>) {
        let is_same = std::mem::replace(&mut self.last_step, step) == step && step.is_some();
        let was_paused = now >= self.due + LOOK_GAP;
        self.since = step.filter(|_| !was_paused).map_or(now, |at| at.max(self.since));
        self.has_stopped = is_same && (self.has_stopped || now >= self.since + PATIENCE);
        // An idle node pays for each look, so there is none until the patience is nearly over.
        let quiet_until = step.map_or(now, |_| self.since + PATIENCE - LOOK_GAP);
        self.due = if self.has_stopped { now + LOOK_GAP } else { quiet_until.max(now + LOOK_GAP) };
    }
}

impl Intake {
    pub async fn watch_backend(&self) -> Infallible {
        let mut watch = Watch::begin(Instant::now());
        loop {
            sleep_until(watch.due).await;
            watch.look(Instant::now(), self.backend.last_step().map(Instant::from_std));
            if !self.has_stopped.swap(watch.has_stopped, Relaxed) && watch.has_stopped {
                tracing::error!("the loop stands still; clients are sent to other nodes");
                self.responder.abandon();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;

    /// Watches for a minute a backend that steps twice a second, except while it `stands`. The watch itself is
    /// `paused` for a while. Gives the looks, and when the backend was first taken for stopped.
    fn watch(stands: Range<u64>, paused: Range<u64>) -> (u32, Option<u64>) {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let (mut watch, mut step, mut looks, mut stopped_at) =
            (Watch::begin(start), start, 0, None);
        for now in 0..60_000 {
            if now >= (watch.due - start).as_millis() as u64 && !paused.contains(&now) {
                watch.look(start + ms(now), Some(step));
                looks += 1;
                stopped_at = stopped_at.or(watch.has_stopped.then_some(now));
            }
            if (now % 500 == 0 || now == stands.end) && !stands.contains(&now) {
                step = start + ms(now);
            }
        }
        assert!(!watch.has_stopped);
        (looks, stopped_at)
    }

    #[test]
    fn a_sound_backend_is_seldom_looked_at_and_one_that_stands_is_found_in_three_seconds() {
        assert_eq!(watch(0..0, 0..0), (40, None));
        for last_step in (10_000..14_000).step_by(500) {
            let found = watch(last_step + 1..30_000, 0..0).1.unwrap();
            assert!((2500..=3000).contains(&(found - last_step)), "{found}");
        }
    }

    #[test]
    fn a_pause_of_the_whole_process_is_not_taken_for_it() {
        for (from, length) in
            (10_001..12_000).step_by(170).flat_map(|at| (1..60).map(move |it| (at, 100 * it)))
        {
            assert_eq!(
                watch(from..from + length + 400, from..from + length).1,
                None,
                "{from}, {length}"
            );
        }
    }
}
