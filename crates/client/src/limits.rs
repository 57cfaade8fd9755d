//! Waiting out a credential's limits.

use crate::rest::Rest;
use crate::{Client, Permit};
use futures_util::future::{Either, FutureExt, OptionFuture};
use quorate_protocol::{Failure, Refusal, Request, Response};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// A request is given up once nothing in its line has got through for so long.
const PATIENCE: Duration = Duration::from_secs(60);
/// For a limit that is no rate.
const PAUSE: Duration = Duration::from_millis(100);

/// Governance has a rate of its own, and so a line.
#[derive(Default)]
pub(crate) struct Lines([Arc<Line>; 2]);

/// Refused requests are sent again in turn, or they would starve one another.
///
/// A feed has a read that asks to wait for each of its shards. Those get only every second turn while others
/// wait, since each kind has a queue of which only the first holds a turn.
#[derive(Default)]
struct Line {
    queues: [tokio::sync::Mutex<()>; 2],
    times: Mutex<Times>,
}

#[derive(Default)]
struct Times {
    last_turn: Option<Instant>,
    last_gap: Duration,
    last_through: Option<Instant>,
}

impl Lines {
    fn of(&self, request: &Request) -> &Arc<Line> {
        &self.0[usize::from(request.is_governance())]
    }
}

impl Line {
    fn times(&self) -> MutexGuard<'_, Times> {
        self.times.lock().expect("no holder of this lock panics")
    }

    /// A task does the waiting, so that a caller who is slow to poll holds up nobody.
    fn turn(self: &Arc<Self>, is_poll: bool, gap: Duration) -> impl Future<Output = ()> + use<> {
        let (line, came) = (self.clone(), Instant::now());
        let wait = async move {
            let _first = line.queues[usize::from(is_poll)].lock().await;
            let turn = {
                let last = &mut line.times().last_turn;
                *last.insert(last.unwrap_or(came).max(came) + gap)
            };
            sleep_until(turn).await;
        };
        tokio::spawn(wait).map(drop)
    }

    /// Returns false at once if the line has stood still for too long.
    async fn await_turn(
        self: &Arc<Self>,
        request: &Request,
        gap: Duration,
        since: Instant,
    ) -> bool {
        self.times().last_gap = gap;
        let last_through = self.times().last_through.unwrap_or(since).max(since);
        let is_moving = Instant::now() < last_through + PATIENCE;
        OptionFuture::from(is_moving.then(|| self.turn(request.wait_ms() > 0, gap))).await.is_some()
    }

    /// Nothing unless others wait.
    fn turn_behind_others(self: &Arc<Self>) -> Option<impl Future<Output = ()> + use<>> {
        let others_wait = self.queues.iter().any(|it| it.try_lock().is_err());
        let gap = self.times().last_gap;
        others_wait.then(|| self.turn(true, gap))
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
    /// Whether a request has lately had to wait for a limit. Two that are sent at once may then both be refused.
    pub fn has_met_a_limit(&self) -> bool {
        self.lines.0[0].times().last_turn.is_some_and(|it| Instant::now() < it + PATIENCE)
    }

    /// For a refused `request` that must follow a read at once: waits for a turn that has room for both.
    /// Returns false if `failure` is no limit that is worth waiting out.
    pub async fn await_room_for_two(&self, request: &Request, failure: &Failure) -> bool {
        // Two turns, since the one before may be followed by first tries that take all that is left.
        let Some(gap) = gap(request, Some(failure)) else { return false };
        self.lines.of(request).await_turn(request, 2 * gap, Instant::now()).await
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
                Either::Right(Box::pin(turn.then(move |()| client.start(request))))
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
            while let Some(each) = gap_now
                && Box::pin(client.lines.of(request).await_turn(request, each, since)).await
            {
                permit = Permit::begin();
                response = client.start(request.clone()).await;
                gap_now = gap(request, response.answer.as_ref().err());
                if gap_now.is_none() {
                    client.lines.of(request).times().last_through = Some(Instant::now());
                }
            }
            (response, permit)
        }
    }
}

/// At one request a second, beside a feed's idle poll of each of 64 shards.
#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_refused_read_does_not_wait_behind_idle_polls() {
    use futures_util::future::join_all;
    let (line, gap, began) = (Arc::<Line>::default(), Duration::from_secs(2), Instant::now());
    let gaps = move |()| began.elapsed().as_secs() / 2;
    let polls = tokio::spawn(join_all((0..64).map(|_| line.turn(true, gap).map(gaps))));
    tokio::time::sleep(gap / 2).await;
    assert_eq!(line.turn(false, gap).map(gaps).await, 2);

    // Nor do the polls starve behind a backlog, and together they keep to the rate.
    let reads = join_all((0..100).map(|_| line.turn(false, gap).map(gaps))).await;
    let polls = polls.await.unwrap();
    assert!(polls.iter().all(|it| *it < 2 * 64));
    let mut all = [polls, reads, vec![2]].concat();
    all.sort();
    assert_eq!(all, Vec::from_iter(1..=165));
}
