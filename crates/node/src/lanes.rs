//! The threads that wait for the disk, so that the core thread does not.

use crate::inbox::{Inbox, Input};
use quorate_replica::{Job, Lane};
use std::io;
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

const LANES: [(Lane, &str); 3] = [
    (Lane::Log, "disk-log"),
    (Lane::Witness, "disk-witness"),
    (Lane::Background, "disk-background"),
];

/// Dropping this waits until every job has run.
pub struct Lanes {
    queues: Vec<(Lane, mpsc::Sender<Job>)>,
    threads: Vec<JoinHandle<()>>,
    /// When each lane that acknowledgements wait for began its present job.
    writing_since: Vec<Arc<Mutex<Option<Instant>>>>,
}

impl Lanes {
    pub fn start(inbox: &Arc<Inbox>) -> io::Result<Self> {
        let mut lanes = Self { queues: Vec::new(), threads: Vec::new(), writing_since: Vec::new() };
        for (lane, name) in LANES {
            let (queue, jobs) = mpsc::channel::<Job>();
            let inbox = inbox.clone();
            let busy_since = Arc::<Mutex<_>>::default();
            lanes.writing_since.extend((lane != Lane::Background).then(|| busy_since.clone()));
            let work = move || {
                let note = |since| *busy_since.lock().expect("no holder panics") = since;
                for job in jobs {
                    note(Some(Instant::now()));
                    let done = job.run();
                    note(None);
                    inbox.push(Input::Done(done));
                }
            };
            lanes.threads.push(Builder::new().name(name.into()).spawn(work)?);
            lanes.queues.push((lane, queue));
        }
        Ok(lanes)
    }

    /// How long the slowest write in progress has taken.
    pub fn writing_for(&self) -> Duration {
        let since =
            self.writing_since.iter().filter_map(|it| *it.lock().expect("no holder panics"));
        since.min().map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub fn run(&self, job: Job) {
        let queue = self.queues.iter().find(|(lane, _)| *lane == job.lane());
        queue.expect("every lane has a thread").1.send(job).expect("the lane is running");
    }
}

impl Drop for Lanes {
    fn drop(&mut self) {
        self.queues.clear();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
