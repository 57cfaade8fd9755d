//! How long a policy takes for a line that has next to no queue before it.

use super::{Case, Policy};
use anyhow::Result;
use quorate_protocol::Choice;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::Instant;

pub struct Timed<P> {
    policy: P,
    /// Each line that is with the policy has a clone.
    lines: Arc<()>,
    /// Only a line that is among the first so many is timed.
    few: usize,
    latency: Mutex<Option<Duration>>,
}

impl<P> Timed<P> {
    pub fn new(policy: P, few: usize) -> Self {
        Self { policy, lines: Arc::default(), few, latency: Mutex::default() }
    }

    /// A moving average.
    pub fn latency(&self) -> Duration {
        self.latency.lock().expect("no holder panics").unwrap_or_default()
    }
}

impl<P: Policy> Policy for Timed<P> {
    async fn ask(&self, case: Case<'_>) -> Result<Option<Choice>> {
        let began = (Arc::strong_count(&self.lines) <= self.few).then(Instant::now);
        let _line = self.lines.clone();
        let answer = self.policy.ask(case).await?;
        if let Some(took) = began.map(|it| it.elapsed()) {
            let mut latency = self.latency.lock().expect("no holder panics");
            *latency = Some(latency.map_or(took, |it| (3 * it + took) / 4));
        }
        Ok(answer)
    }

    fn takes_invitations(&self) -> bool {
        self.policy.takes_invitations()
    }

    fn has_taken_all(&self) -> bool {
        self.policy.has_taken_all()
    }
}
