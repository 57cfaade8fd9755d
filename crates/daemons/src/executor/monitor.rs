//! The executor's health and metrics.

use crate::monitor::{Monitored, Sample};
use quorate_executor::{Progress, machine::Census};
use quorate_protocol::{Millis, ShardId};
use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A quiet shard answers every 20 s.
const STALE: Duration = Duration::from_secs(30);
const SLOW_PROGRAM: Millis = 60_000;
/// What an executor that [lacks every genesis](super::Left::lacks_every_genesis) says of its health.
pub const NO_GENESIS: &str = "approvals wait, and it has the genesis of no committee, so it pays nothing; \
    get each from a member, and run `quorate committee show NAME --genesis HASH`";

#[derive(Default)]
pub struct Monitor(Mutex<Readings>);

#[derive(Default)]
struct Readings {
    census: Census,
    is_caught_up: bool,
    lacks_every_genesis: bool,
    heard: HashMap<ShardId, Instant>,
}

impl Monitor {
    fn readings(&self) -> MutexGuard<'_, Readings> {
        self.0.lock().expect("no holder of this lock panics")
    }

    pub fn set_lacks_every_genesis(&self, is_so: bool) {
        self.readings().lacks_every_genesis = is_so;
    }

    pub fn record(&self, progress: Progress) {
        let mut readings = self.readings();
        match progress {
            Progress::Heard(shard) => drop(readings.heard.insert(shard, Instant::now())),
            Progress::CaughtUp => readings.is_caught_up = true,
            Progress::Counted(census) => readings.census = census,
        }
    }
}

impl Monitored for Monitor {
    const DAEMON: &str = "executor";

    /// Holding approvals is its job, so that is for an alert on the metrics.
    fn trouble(&self) -> Option<&'static str> {
        let it = self.readings();
        let troubles = [
            (it.heard.values().any(|at| at.elapsed() > STALE), "it is not reading a shard's feed"),
            (!it.is_caught_up, "it has yet to catch up"),
            (it.lacks_every_genesis, NO_GENESIS),
            (it.census.failing > 0, "a committee's next payment is failing"),
            (
                it.census.longest_wait > SLOW_PROGRAM,
                "the program has kept a payment waiting for over a minute",
            ),
        ];
        troubles.into_iter().find_map(|(is_so, trouble)| is_so.then_some(trouble))
    }

    fn samples(&self) -> Vec<Sample> {
        let Census { done, failures, queued, held, unpinned, frozen, failing, longest_wait } =
            self.readings().census;
        vec![
            ("done_total", "Approvals that the program has finished", done),
            ("failures_total", "Tries that failed, in the program or the proof", failures),
            ("queued", "Approvals that were read and wait for their turn", queued as u64),
            ("held", "Approvals that wait for an operator to release or skip them", held as u64),
            ("frozen_committees", "Committees whose approvals wait for a thaw", frozen as u64),
            ("failing_committees", "Committees whose next approval keeps failing", failing as u64),
            ("unpinned_committees", "Committees whose approvals are left alone", unpinned as u64),
            (
                "program_wait_seconds",
                "The longest that the program has kept a payment waiting",
                longest_wait / 1000,
            ),
        ]
    }
}
