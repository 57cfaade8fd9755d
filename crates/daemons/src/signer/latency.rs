//! How long a policy takes for a line that has next to no queue before it.
//!
//! Under a backlog no line is timed again, so one pause, such as a slow start, would count for good. The line
//! that is given next after each timed answer checks that. It may have a queue, so it is only a bound.

use super::{Answer, Case, Policy};
use anyhow::Result;
use quorate_protocol::Choice;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::time::Instant;

pub struct Timed<P> {
    policy: P,
    /// Each line that is with the policy has a clone.
    lines: Arc<()>,
    /// Only a line that is among the first so many is timed.
    few: usize,
    times: Mutex<Times>,
}

/// Moving averages.
#[derive(Default)]
struct Times {
    timed: Option<Duration>,
    checked: Option<Duration>,
    is_check_due: bool,
}

fn include(average: &mut Option<Duration>, took: Duration) {
    *average = Some(average.map_or(took, |it| (3 * it + took) / 4));
}

impl<P> Timed<P> {
    pub fn new(policy: P, few: usize) -> Self {
        Self { policy, lines: Arc::default(), few, times: Mutex::default() }
    }

    fn times(&self) -> MutexGuard<'_, Times> {
        self.times.lock().expect("no holder panics")
    }

    pub fn latency(&self) -> Duration {
        let Times { timed, checked, .. } = *self.times();
        // Lines differ, so a check counts only if it is far quicker.
        timed.unwrap_or_default().min(checked.map_or(Duration::MAX, |it| 2 * it))
    }
}

impl<P: Policy> Policy for Timed<P> {
    async fn ask(&self, case: Case<'_>) -> Result<Option<Choice>> {
        Ok(self.answer(case).await?.map(|it| it.choice()))
    }

    async fn answer(&self, case: Case<'_>) -> Result<Option<Answer>> {
        let (began, is_timed) = (Instant::now(), Arc::strong_count(&self.lines) <= self.few);
        let is_check = std::mem::take(&mut self.times().is_check_due);
        let _line = self.lines.clone();
        let answer = self.policy.answer(case).await?;
        let mut times = self.times();
        if is_timed {
            include(&mut times.timed, began.elapsed());
            times.is_check_due = true;
        }
        if is_check {
            include(&mut times.checked, began.elapsed());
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
