//! Runs one lane on the calling thread, and its client on a second one.
//!
//! With both on one thread, a lane that falls behind starves the sockets, and the client then takes
//! healthy nodes for stalled ones and sends everything again.

use crate::MILLISECOND;
use crate::clock::Clock;
use crate::lane::{Lane, Plan};
use anyhow::Result;
use quorate_client::{Client, ClusterFile, Options};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::{pin::pin, time::Duration};

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// Returns when the lane is done, or the run is aborted.
pub fn drive(lane: &mut Lane, plan: &Plan, file: &ClusterFile, clock: &Clock) -> Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let _inside = runtime.enter();
    let options = Options {
        // The lane would only send the request again, behind the copy that is still queued.
        deadline: Duration::from_micros(plan.patience),
        // The lane bounds what is in flight.
        max_pending: usize::MAX,
        retry_busy_opens: !plan.shed,
        spread_above_per_s: plan.spread_above_per_s,
        ..Options::default()
    };
    let (requests, mut answers) = Client::new(file, options)?.bulk();
    let waker = Waker::from(Arc::new(Unpark(thread::current())));
    let mut next_tick = 0;
    while !lane.is_done() && !plan.cues.abort.load(Relaxed) {
        // Tokio's timers are a millisecond coarse, so this thread waits by itself.
        let mut receive = pin!(answers.recv());
        let finished = loop {
            let polled = receive.as_mut().poll(&mut Context::from_waker(&waker));
            match (polled, next_tick - clock.now().min(next_tick)) {
                (Poll::Ready(finished), _) => break finished,
                (Poll::Pending, 0) => break Vec::new(),
                (Poll::Pending, left) => thread::park_timeout(Duration::from_micros(left)),
            }
        };
        let now = clock.now();
        lane.set_time(now);
        lane.handle_answers(finished)?;
        // Answers are timed as they come, but requests leave once a tick, in one batch.
        if now >= next_tick {
            lane.advance()?;
            requests.submit(lane.take_submissions());
            lane.note_departure(clock.now());
            next_tick = (now + 1).next_multiple_of(MILLISECOND);
        }
    }
    Ok(())
}
