//! Waiting out a credential's limits.

use crate::Client;
use quorate_protocol::{Answer, Failure, Refusal, Request, Response};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// A request is given up once nothing in its line has got through for so long.
const PATIENCE: Duration = Duration::from_secs(60);
/// For a limit that is no rate.
const PAUSE: Duration = Duration::from_millis(100);

/// Governance has a rate of its own, and so a line.
#[derive(Default)]
pub(crate) struct Lines([Mutex<Line>; 2]);

/// Refused requests are sent again in turn, or they would starve one another.
#[derive(Default)]
struct Line {
    last_turn: Option<Instant>,
    last_through: Option<Instant>,
}

impl Lines {
    fn of(&self, request: &Request) -> MutexGuard<'_, Line> {
        self.0[usize::from(request.is_governance())].lock().expect("no holder of this lock panics")
    }
}

impl Line {
    fn next_turn(&mut self, gap: Duration, waiting_since: Instant) -> Option<Instant> {
        let now = Instant::now();
        let is_moving =
            now < self.last_through.unwrap_or(waiting_since).max(waiting_since) + PATIENCE;
        is_moving.then(|| *self.last_turn.insert(self.last_turn.unwrap_or(now).max(now) + gap))
    }
}

/// The time between two turns, if `answer` is a limit that is worth waiting out.
fn gap(request: &Request, answer: &Answer) -> Option<Duration> {
    let Err(Failure::Refused(Refusal::LimitReached { name, limit, .. })) = answer else {
        return None;
    };
    match name.as_str() {
        // Half of the rate is left for first tries. A payer's last look at a committee, and a
        // signer's vote after its own, are of no use once they have waited.
        "requests_per_s" => Some(Duration::from_secs_f64(2.0 / (*limit).max(1) as f64)),
        // A write can meet its committee's limits too, which no short wait lifts.
        _ => (!request.is_write()).then_some(PAUSE),
    }
}

impl Client {
    /// [`Client::call`], which sends it now, and not when the future is first polled.
    pub(crate) fn start_call(&self, request: Request) -> impl Future<Output = Response> + use<> {
        let again = self.outlasts_limits.then(|| Box::new((self.clone(), request.clone())));
        let first = self.start(request);
        async move {
            let mut response = first.await;
            let Some((client, request)) = again.as_deref() else { return response };
            let since = Instant::now();
            let mut gap_now = gap(request, &response.answer);
            while let Some(turn) =
                gap_now.and_then(|gap| client.lines.of(request).next_turn(gap, since))
            {
                sleep_until(turn).await;
                response = client.start(request.clone()).await;
                gap_now = gap(request, &response.answer);
                if gap_now.is_none() {
                    client.lines.of(request).last_through = Some(Instant::now());
                }
            }
            response
        }
    }
}
