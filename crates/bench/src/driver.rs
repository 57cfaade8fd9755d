//! Runs one lane on its own thread, with its own connections.

use crate::lane::Lane;
use crate::session::Clock;
use anyhow::Result;
use quorate_client::{Client, ClusterFile, Options};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{MissedTickBehavior, interval_at};

const TICK: Duration = Duration::from_millis(1);

/// Returns when the lane is done, or the run is aborted.
pub fn drive(lane: &mut Lane, file: &ClusterFile, clock: &Clock, abort: &AtomicBool) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        // The lane bounds what is in flight.
        let client = Client::new(file, Options { max_pending: usize::MAX, ..Options::default() })?;
        let (requests, mut answers) = client.bulk();
        let mut ticks = interval_at(clock.origin.into(), TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        while !lane.is_done() && !abort.load(Relaxed) {
            // Answers are timed as they come, but requests leave once a tick, in one batch.
            tokio::select! {
                biased;
                _ = ticks.tick() => {
                    let finished = answers.try_recv();
                    lane.set_time(clock.now());
                    finished.into_iter().try_for_each(|it| lane.handle_answer(it.tag, it.answer))?;
                    lane.advance()?;
                    requests.submit(lane.take_submissions());
                    // A lane that is behind always finds a tick ready; the sockets need a turn too.
                    tokio::task::yield_now().await;
                }
                finished = answers.recv() => {
                    lane.set_time(clock.now());
                    finished.into_iter().try_for_each(|it| lane.handle_answer(it.tag, it.answer))?;
                }
            }
        }
        Ok(())
    })
}
