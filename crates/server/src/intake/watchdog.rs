//! Sends clients elsewhere while the backend stands still.
//!
//! The fronts answer probes and keep streams alive by themselves. So to a client that only waits for
//! news, a node whose loop has stopped would look like one that has no news.

use super::Intake;
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Looks are counted, and not time, so that a pause of the whole process is not taken for this.
const MOST_LOOKS_IN_VAIN: u32 = 5;

impl Intake {
    pub async fn watch_backend(&self) -> Infallible {
        let (mut last, mut looks_in_vain) = (None, 0u32);
        loop {
            sleep(LOOK_EVERY).await;
            let steps = self.backend.steps();
            let is_same = steps.is_some() && steps == std::mem::replace(&mut last, steps);
            looks_in_vain = if is_same { looks_in_vain.saturating_add(1) } else { 0 };
            let has_stopped = looks_in_vain >= MOST_LOOKS_IN_VAIN;
            if !self.has_stopped.swap(has_stopped, Relaxed) && has_stopped {
                tracing::error!("the loop stands still; clients are sent to other nodes");
                self.responder.abandon();
            }
        }
    }
}
