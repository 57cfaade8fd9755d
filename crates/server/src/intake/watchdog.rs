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

impl Intake {
    pub async fn watch_backend(&self) -> Infallible {
        let (mut last, mut since) = (None, Instant::now());
        loop {
            // An idle node pays for each look, so there is none until the patience is nearly over.
            let is_watched = last.is_some();
            let quiet_until = if is_watched { since + PATIENCE - LOOK_GAP } else { since };
            let due = quiet_until.max(Instant::now() + LOOK_GAP);
            sleep_until(due).await;
            let (step, now) = (self.backend.last_step(), Instant::now());
            let is_same = std::mem::replace(&mut last, step) == step && is_watched;
            let was_paused = now >= due + LOOK_GAP;
            since = if was_paused { now } else { since.max(step.map_or(now, Instant::from_std)) };
            let has_stopped =
                is_same && (now >= since + PATIENCE || self.has_stopped.load(Relaxed));
            if !self.has_stopped.swap(has_stopped, Relaxed) && has_stopped {
                tracing::error!("the loop stands still; clients are sent to other nodes");
                self.responder.abandon();
            }
        }
    }
}
