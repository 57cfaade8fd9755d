//! The executor's health and metrics.

use super::state::Census;
use crate::daemon::monitor::{Monitored, Sample};
use crate::terminal;
use quorate_protocol::{Name, ShardId};
use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A quiet shard answers every 20 s.
const STALE: Duration = Duration::from_secs(30);
const SLOW_PROGRAM: Duration = Duration::from_secs(60);
/// Strangers can found more committees than a log should name.
const STRANGERS_NAMED: u64 = 20;

#[derive(Default)]
pub struct Monitor(Mutex<Readings>);

#[derive(Default)]
struct Readings {
    done: u64,
    failures: u64,
    strangers: u64,
    census: Census,
    is_caught_up: bool,
    heard: HashMap<ShardId, Instant>,
    /// Since when the program has owed each of these an answer.
    owed: HashMap<Name, Instant>,
}

/// The program is at work for a committee, until this is dropped.
pub struct Busy<'a>(&'a Monitor, Name);

impl Monitor {
    fn readings(&self) -> MutexGuard<'_, Readings> {
        self.0.lock().expect("no holder of this lock panics")
    }

    pub fn count(&self, census: Census) {
        self.readings().census = census;
    }

    pub fn census(&self) -> Census {
        self.readings().census
    }

    pub fn hear(&self, shard: ShardId) {
        self.readings().heard.insert(shard, Instant::now());
    }

    pub fn catch_up(&self) {
        self.readings().is_caught_up = true;
    }

    pub fn fail(&self) {
        self.readings().failures += 1;
    }

    pub fn meet_stranger(&self, committee: Name) {
        let mut readings = self.readings();
        readings.strangers += 1;
        if readings.strangers <= STRANGERS_NAMED {
            terminal::note(format!("{committee} is not pinned, so its approvals are left alone"));
        }
    }

    pub fn await_program(&self, committee: Name) -> Busy<'_> {
        self.readings().owed.insert(committee, Instant::now());
        Busy(self, committee)
    }
}

impl Busy<'_> {
    pub fn finish_one(&mut self) {
        let mut readings = self.0.readings();
        readings.done += 1;
        readings.owed.insert(self.1, Instant::now());
    }
}

impl Drop for Busy<'_> {
    fn drop(&mut self) {
        self.0.readings().owed.remove(&self.1);
    }
}

impl Readings {
    fn longest_wait(&self) -> Duration {
        self.owed.values().map(Instant::elapsed).max().unwrap_or_default()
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
            (it.census.failing > 0, "a committee's next payment is failing"),
            (it.longest_wait() > SLOW_PROGRAM, "the program has owed an answer for over a minute"),
        ];
        troubles.into_iter().find_map(|(is_so, trouble)| is_so.then_some(trouble))
    }

    fn samples(&self) -> Vec<Sample> {
        let it = self.readings();
        let Census { queued, held, unpinned, frozen, failing } = it.census;
        vec![
            ("done_total", "Approvals that the program has finished", it.done),
            ("failures_total", "Tries that failed, in the program or the proof", it.failures),
            ("queued", "Approvals that were read and wait for their turn", queued as u64),
            ("held", "Approvals that wait for an operator to release or skip them", held as u64),
            ("frozen_committees", "Committees whose approvals wait for a thaw", frozen as u64),
            ("failing_committees", "Committees whose next approval keeps failing", failing as u64),
            ("unpinned_committees", "Committees whose approvals are left alone", unpinned as u64),
            (
                "program_wait_seconds",
                "The longest that the program has owed an answer",
                it.longest_wait().as_secs(),
            ),
        ]
    }
}
