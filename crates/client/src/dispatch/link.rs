//! The jobs that are out on one stream, and whether its node is getting anywhere with them.
//!
//! Time here is counted in ticks, so a client that was itself stalled blames no node for it.

use super::dialer::{Dialer, News};
use super::{Job, TICK};
use bytes::Bytes;
use quorate_api::pb::{RequestBatch, TaggedRequest};
use quorate_protocol::NodeId;
use slab::Slab;
use std::mem;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::{task::AbortHandle, time::Instant};

/// A batch leaves as soon as it has this many bytes or requests.
const BATCH_BYTES: usize = 256 << 10;
const BATCH_REQUESTS: usize = 2048;
/// Silent ticks after which a node with unanswered requests is asked for a sign of life.
const PROBE_TICKS: u32 = 4;
/// Ticks after which a stream with nothing to do is closed. A node would close it after 60 s.
const IDLE_TICKS: u32 = (30_000 / TICK.as_millis()) as u32;
/// Times that a job leaves a node that is alive but makes no progress. After that it stays for the
/// node's own answer, which says what is wrong.
const MAX_MOVES: u32 = 2;

pub(super) struct Link {
    pub serial: u64,
    batches: UnboundedSender<RequestBatch>,
    task: AbortHandle,
    /// By tag. A job that left early keeps its tag taken until the node answers it.
    jobs: Slab<Option<Job>>,
    /// No job's deadline is before this.
    first_deadline: Option<Instant>,
    prompt_jobs: usize,
    unsent: Vec<TaggedRequest>,
    unsent_bytes: usize,
    heard: bool,
    /// Ticks, with requests unanswered, since the node sent anything.
    silent: u32,
    /// Ticks, with prompt jobs out, since the node got an answer from any shard.
    fruitless: u32,
    idle: u32,
}

pub(super) enum Condition {
    Fine,
    /// Paused, or cut off from this client.
    Silent,
    /// Alive, but perhaps cut off from its peers.
    Fruitless,
    Idle,
}

impl Link {
    pub fn open(
        dialer: &Dialer,
        (node, serial): (NodeId, u64),
        address: &str,
        news: &UnboundedSender<News>,
    ) -> Self {
        let (batches, outgoing) = unbounded_channel();
        let task = dialer.clone().run((node, serial), address.into(), outgoing, news.clone());
        let link = Self {
            serial,
            batches,
            task: tokio::spawn(task).abort_handle(),
            jobs: Slab::new(),
            first_deadline: None,
            prompt_jobs: 0,
            unsent: Vec::new(),
            unsent_bytes: 0,
            heard: false,
            silent: 0,
            fruitless: 0,
            idle: 0,
        };
        link.send(Vec::new());
        link
    }

    /// Tags in use.
    pub fn len(&self) -> usize {
        self.jobs.len()
    }

    pub fn has_jobs(&self) -> bool {
        self.jobs.iter().any(|(_, job)| job.is_some())
    }

    /// Returns whether this job starts a batch, which the caller must then flush.
    pub fn push(&mut self, job: Job, request: Bytes) -> bool {
        self.first_deadline =
            Some(self.first_deadline.map_or(job.deadline, |it| it.min(job.deadline)));
        self.prompt_jobs += usize::from(job.is_prompt());
        self.idle = 0;
        self.unsent_bytes += request.len();
        self.unsent.push(TaggedRequest { tag: self.jobs.insert(Some(job)) as u32, request });
        if self.unsent_bytes >= BATCH_BYTES || self.unsent.len() >= BATCH_REQUESTS {
            self.flush();
        }
        self.unsent.len() == 1
    }

    pub fn flush(&mut self) {
        if !self.unsent.is_empty() {
            let room = Vec::with_capacity(self.unsent.len());
            let batch = mem::replace(&mut self.unsent, room);
            self.unsent_bytes = 0;
            self.send(batch);
        }
    }

    fn send(&self, requests: Vec<TaggedRequest>) {
        // If the stream has broken, that news is on its way and will bring the jobs back.
        let _ = self.batches.send(RequestBatch { requests });
    }

    pub fn note_heard(&mut self) {
        (self.heard, self.silent) = (true, 0);
    }

    pub fn note_progress(&mut self) {
        self.fruitless = 0;
    }

    /// The job that `tag` answers, unless it has left.
    pub fn take(&mut self, tag: u32) -> Option<Job> {
        let job = self.jobs.try_remove(tag as usize)??;
        self.prompt_jobs -= usize::from(job.is_prompt());
        Some(job)
    }

    pub fn take_expired(&mut self, now: Instant) -> Vec<Job> {
        let due = self.first_deadline.is_some_and(|first| first <= now);
        if due { self.take_if(|job| job.deadline <= now) } else { Vec::new() }
    }

    pub fn take_movable(&mut self) -> Vec<Job> {
        self.fruitless = 0;
        self.take_if(|job| job.shard.is_some() && job.stalls < MAX_MOVES)
    }

    pub fn take_if(&mut self, leaves: impl Fn(&Job) -> bool) -> Vec<Job> {
        let left: Vec<_> =
            self.jobs.iter_mut().filter_map(|(_, slot)| slot.take_if(|job| leaves(job))).collect();
        self.prompt_jobs -= left.iter().filter(|job| job.is_prompt()).count();
        self.first_deadline = self.staying().map(|job| job.deadline).min();
        left
    }

    fn staying(&self) -> impl Iterator<Item = &Job> {
        self.jobs.iter().filter_map(|(_, job)| job.as_ref())
    }

    /// `patience` is in ticks.
    pub fn tick(&mut self, patience: u32) -> Condition {
        let count = |ticks: u32, running: bool| if running { ticks.saturating_add(1) } else { 0 };
        self.silent = count(self.silent, !self.jobs.is_empty() || !self.heard);
        self.fruitless = count(self.fruitless, self.prompt_jobs > 0);
        self.idle = count(self.idle, self.jobs.is_empty());
        if self.silent == PROBE_TICKS.min(patience / 2).max(1) {
            self.send(Vec::new());
        }
        if self.silent > patience && self.silent > patience.saturating_mul(self.allowance()) {
            Condition::Silent
        } else if self.fruitless > patience {
            Condition::Fruitless
        } else if self.idle > IDLE_TICKS {
            Condition::Idle
        } else {
            Condition::Fine
        }
    }

    /// Jobs that stall wherever they go may be large, or the network slow. They get ever longer.
    fn allowance(&self) -> u32 {
        const MOST_DOUBLINGS: u32 = 4;
        let stalls = self.staying().map(|job| job.stalls).min().unwrap_or(MOST_DOUBLINGS);
        1 << stalls.saturating_sub(1).min(MOST_DOUBLINGS)
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}
