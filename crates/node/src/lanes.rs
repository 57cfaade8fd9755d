//! The threads that wait for the disk, so that the core thread does not.

use crate::inbox::{Inbox, Input};
use quorate_core::{Job, Lane};
use quorate_server::Waits;
use std::io;
use std::sync::{Arc, mpsc};
use std::thread::{Builder, JoinHandle};
use std::time::Instant;

const LANES: [(Lane, &str); 4] = [
    (Lane::Log, "disk-log"),
    (Lane::Witness, "disk-witness"),
    (Lane::Background, "disk-background"),
    (Lane::Reader, "disk-reader"),
];

/// Dropping this waits until every job has run.
pub struct Lanes {
    queues: Vec<(Lane, mpsc::Sender<Job>)>,
    threads: Vec<JoinHandle<()>>,
}

impl Lanes {
    pub fn start(inbox: &Arc<Inbox>, waits: &Waits) -> io::Result<Self> {
        let mut lanes = Self { queues: Vec::new(), threads: Vec::new() };
        for (lane, name) in LANES {
            let (queue, jobs) = mpsc::channel::<Job>();
            let (inbox, waits) = (inbox.clone(), waits.clone());
            let work = move || {
                for job in jobs {
                    let began = Instant::now();
                    inbox.push(Input::Done(job.run()));
                    waits.record(name, began.elapsed());
                }
            };
            lanes.threads.push(Builder::new().name(name.into()).spawn(work)?);
            lanes.queues.push((lane, queue));
        }
        Ok(lanes)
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
