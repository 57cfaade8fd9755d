//! Waiting out a credential's limits.

use crate::rest::Rest;
use crate::{Client, Permit};
use futures_util::future::{Either, FutureExt, OptionFuture};
use quorate_protocol::{Failure, Refusal, Request, Response};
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
    last_gap: Duration,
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
        self.last_gap = gap;
        let is_moving =
            now < self.last_through.unwrap_or(waiting_since).max(waiting_since) + PATIENCE;
        is_moving.then(|| *self.last_turn.insert(self.last_turn.unwrap_or(now).max(now) + gap))
    }

    /// Nothing unless others wait.
    fn turn_behind_others(&mut self) -> Option<Instant> {
        let last = self.last_turn.filter(|it| *it > Instant::now())?;
        Some(*self.last_turn.insert(last + self.last_gap))
    }
}

/// What the credential's rate allows, if that is why a request was refused.
pub(crate) fn time_per_request(failure: &Failure) -> Option<Duration> {
    let Failure::Refused(Refusal::LimitReached { name, limit, .. }) = failure else { return None };
    (name == "requests_per_s").then(|| Duration::from_secs_f64(1.0 / (*limit).max(1) as f64))
}

/// The time between two turns, if `failure` is a limit that is worth waiting out.
fn gap(request: &Request, failure: Option<&Failure>) -> Option<Duration> {
    let failure =
        failure.filter(|it| matches!(it, Failure::Refused(Refusal::LimitReached { .. })))?;
    match time_per_request(failure) {
        // Half of the rate is left for first tries. A payer's last look at a committee, and a
        // signer's vote after its own, are of no use once they have waited.
        Some(each) => Some(2 * each),
        // A write can meet its committee's limits too, which no short wait lifts.
        None => (!request.is_write()).then_some(PAUSE),
    }
}

impl Client {
    /// For a refused `request` that must follow a read at once: waits for a turn that has room for both.
    /// Returns false if `failure` is no limit that is worth waiting out.
    pub async fn await_room_for_two(&self, request: &Request, failure: &Failure) -> bool {
        // Two turns, since the one before may be followed by first tries that take all that is left.
        let turn = gap(request, Some(failure))
            .and_then(|gap| self.lines.of(request).next_turn(2 * gap, Instant::now()));
        OptionFuture::from(turn.map(sleep_until)).await.is_some()
    }

    /// [`Client::call`], which sends it now, and not when the future is first polled, unless it must queue.
    pub(crate) fn start_call(&self, request: Request) -> impl Future<Output = Response> + use<> {
        self.start_timed(request).map(|(response, _)| response)
    }

    /// The same, with a permit that begins after any wait for a limit.
    pub(crate) fn start_timed(
        &self,
        request: Request,
    ) -> impl Future<Output = (Response, Permit)> + use<> {
        let mut permit = Permit::begin();
        let again = self.outlasts_limits.then(|| Box::new((self.clone(), request.clone())));
        // A read that asks to wait is in no hurry. Those of a feed's many shards would leave no first try for a payer.
        let turn = (request.wait_ms() > 0).then(|| self.lines.of(&request).turn_behind_others());
        let rest = Rest::after(&request);
        let first = match turn.flatten() {
            None => Either::Left(self.start(request)),
            Some(turn) => {
                let client = self.clone();
                Either::Right(Box::pin(sleep_until(turn).then(move |()| client.start(request))))
            }
        };
        async move {
            let mut response = first.await;
            if let Some(until) = rest.and_then(|it| it.until(&response)) {
                Box::pin(sleep_until(until)).await;
            }
            let Some((client, request)) = again.as_deref() else { return (response, permit) };
            let since = Instant::now();
            let mut gap_now = gap(request, response.answer.as_ref().err());
            while let Some(turn) =
                gap_now.and_then(|gap| client.lines.of(request).next_turn(gap, since))
            {
                sleep_until(turn).await;
                permit = Permit::begin();
                response = client.start(request.clone()).await;
                gap_now = gap(request, response.answer.as_ref().err());
                if gap_now.is_none() {
                    client.lines.of(request).last_through = Some(Instant::now());
                }
            }
            (response, permit)
        }
    }
}

/// At one request a second, beside a feed's idle poll of each of 64 shards.
#[test]
#[should_panic(expected = "open bug U3: ")]
fn a_refused_read_does_not_wait_behind_idle_polls() {
    let (mut line, gap) = (Line::default(), Duration::from_secs(2));
    // The line is not empty, however slowly this test runs.
    let first = *line.last_turn.insert(Instant::now() + Duration::from_secs(3600));
    line.last_gap = gap;
    (0..64).for_each(|_| assert!(line.turn_behind_others().is_some()));
    let wait = line.next_turn(gap, Instant::now()).unwrap() - first;
    assert!(wait <= 2 * gap, "open bug U3: it waits {wait:?}");
}
