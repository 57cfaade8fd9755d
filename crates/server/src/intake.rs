//! The one path from a decoded request to the backend: shed, verify, submit.
//!
//! Signatures are checked on the tokio workers, from one queue for the whole node. So a single
//! stream can use every worker, lone HTTP requests share a call to the bulk verifier, governance
//! overtakes a backlog, and the backlog is here, where it can be measured, not in socket buffers.

use crate::limits::{Class, effort, weight};
use crate::pace::Pace;
use crate::responder::Session;
use crate::{Backend, Options, Responder, ServerLimits, Ticket};
use quorate_crypto::BulkVerifier;
use quorate_protocol::{Failure, NodeId, Refusal, Request, Response, Unknown, admit};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{collections::VecDeque, future::poll_fn, ops::Range};

/// About a millisecond of work, after which a worker turns to its sockets again.
const SLICE_EFFORT: usize = 256;

/// A request as a client sent it, or why it could not be read.
pub(crate) type Decoded = Result<Request, Refusal>;

pub(crate) struct Intake {
    pub backend: Arc<dyn Backend>,
    pub responder: Responder,
    pub limits: ServerLimits,
    pub counters: Counters,
    node: NodeId,
    verifier: Arc<BulkVerifier>,
    queue: Mutex<Queue>,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub received: AtomicU64,
    pub invalid: AtomicU64,
    /// By `Class`.
    pub shed: [AtomicU64; Class::ALL.len()],
}

#[derive(Default)]
struct Queue {
    governance: VecDeque<Slice>,
    others: VecDeque<Slice>,
    /// Tasks that are draining the queue.
    checkers: usize,
    pace: Pace,
}

/// Requests that are verified together.
struct Slice {
    tickets: Vec<Ticket>,
    requests: Vec<Request>,
    effort: usize,
    since: Instant,
}

impl Queue {
    /// `more` is how many requests may follow this one.
    fn push(&mut self, class: Class, ticket: Ticket, request: Request, now: Instant, more: usize) {
        let lane = if class == Class::Governance { &mut self.governance } else { &mut self.others };
        if lane.back().is_none_or(|last| last.effort >= SLICE_EFFORT) {
            let room = if class == Class::Governance { 1 } else { SLICE_EFFORT.min(more + 1) };
            let (tickets, requests) = (Vec::with_capacity(room), Vec::with_capacity(room));
            lane.push_back(Slice { tickets, requests, effort: 0, since: now });
        }
        let slice = lane.back_mut().expect("there is a slice with room");
        slice.effort += effort(&request);
        slice.tickets.push(ticket);
        slice.requests.push(request);
    }

    fn delay(&self, now: Instant) -> Duration {
        self.others.front().map_or(Duration::ZERO, |oldest| now.duration_since(oldest.since))
    }

    fn len(&self) -> usize {
        self.governance.len() + self.others.len()
    }

    /// The lanes take turns, so that a flood of proposals cannot stop every vote.
    fn pop(&mut self, governance_first: bool) -> Option<Slice> {
        let mut lanes = [&mut self.others, &mut self.governance];
        lanes.rotate_left(usize::from(governance_first));
        lanes.into_iter().find_map(VecDeque::pop_front)
    }
}

impl Intake {
    pub fn new(options: &Options, backend: Arc<dyn Backend>) -> Self {
        options.responder.limit_unread(options.limits.reply_bytes as usize);
        Self {
            backend,
            responder: options.responder.clone(),
            limits: options.limits,
            counters: Counters::default(),
            node: options.node,
            verifier: options.verifier.clone(),
            queue: Mutex::default(),
        }
    }

    pub fn is_ready(&self) -> bool {
        self.backend.is_ready() && !self.responder.is_stopping()
    }

    pub fn delay(&self) -> Duration {
        self.queue().delay(Instant::now())
    }

    /// Each request's response comes to the session's mailbox, unless the session ends first.
    pub fn enter(self: &Arc<Self>, session: &Session, batch: Vec<(u32, Decoded)>) {
        self.counters.received.fetch_add(batch.len() as u64, Relaxed);
        let now = Instant::now();
        let mut queue = self.queue();
        let delay = queue.delay(now);
        queue.pace.advance(now);
        session.with_desk(|desk| {
            for (more, (tag, decoded)) in (0..batch.len()).rev().zip(batch) {
                let request = match decoded {
                    Ok(request) => request,
                    Err(refusal) => {
                        desk.answer(tag, self.refuse(refusal));
                        continue;
                    }
                };
                let class = Class::of(&request);
                let fits = class.fits(desk.load(delay), &self.limits);
                let taken = if class == Class::NewWork { queue.pace.admit(fits) } else { fits };
                if taken {
                    let ticket = desk.issue(tag, weight(&request), class == Class::Waiting);
                    queue.push(class, ticket, request, now, more);
                } else {
                    self.counters.shed[class as usize].fetch_add(1, Relaxed);
                    desk.answer(tag, self.fail(Unknown::Busy));
                }
            }
        });
        let runtime = tokio::runtime::Handle::current();
        // A second checker wakes a second thread, which pays only if there is a full slice for it.
        let wanted = queue.len().div_ceil(2).min(runtime.metrics().num_workers());
        let missing = wanted.saturating_sub(queue.checkers);
        queue.checkers += missing;
        drop(queue);
        for _ in 0..missing {
            runtime.spawn(self.clone().check_until_empty());
        }
    }

    /// Returns once every request has its response.
    pub async fn call_many(self: &Arc<Self>, requests: Vec<Decoded>) -> InOrder {
        let (session, tags) = (self.responder.open_session(), 0..requests.len() as u32);
        if let Some(session) = &session {
            self.enter(session, tags.clone().zip(requests).collect());
            poll_fn(|cx| session.poll_sorted(cx)).await;
        }
        InOrder { node: self.node, session, tags }
    }

    pub async fn call(self: &Arc<Self>, request: Decoded) -> Response {
        self.call_many(vec![request]).await.next().expect("one response for each request")
    }

    async fn check_until_empty(self: Arc<Self>) {
        let mut governance_first = true;
        while let Some(slice) = self.next_slice(governance_first) {
            self.check(slice);
            governance_first = !governance_first;
            tokio::task::yield_now().await;
        }
    }

    fn next_slice(&self, governance_first: bool) -> Option<Slice> {
        let mut queue = self.queue();
        let slice = queue.pop(governance_first);
        queue.checkers -= usize::from(slice.is_none());
        slice
    }

    fn check(&self, Slice { tickets, requests, .. }: Slice) {
        let (mut verified, mut refused) = (Vec::with_capacity(tickets.len()), Vec::new());
        for (ticket, verdict) in tickets.into_iter().zip(admit(requests, &self.verifier)) {
            match verdict {
                Ok(request) => verified.push((ticket, request)),
                Err(refusal) => refused.push((ticket, self.refuse(refusal))),
            }
        }
        self.responder.respond(refused);
        if !verified.is_empty() {
            self.backend.submit(verified);
        }
    }

    fn refuse(&self, refusal: Refusal) -> Response {
        self.counters.invalid.fetch_add(1, Relaxed);
        self.fail(refusal)
    }

    fn fail(&self, failure: impl Into<Failure>) -> Response {
        Response { answer: Err(failure.into()), served_by: self.node }
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no holder of this lock panics")
    }
}

/// The responses of one call. They stay in its mailbox, where they are counted, until they are taken.
pub(crate) struct InOrder {
    node: NodeId,
    /// `None` if the node had no session to spare.
    session: Option<Session>,
    tags: Range<u32>,
}

impl Iterator for InOrder {
    type Item = Response;

    fn next(&mut self) -> Option<Response> {
        let tag = self.tags.next()?;
        let why = match self.session.as_ref().map(|session| session.take(tag)) {
            Some(Ok(response)) => return Some(response),
            Some(Err(ended)) => Unknown::Disconnected { reason: ended.to_string() },
            None => Unknown::Busy,
        };
        Some(Response { answer: Err(why.into()), served_by: self.node })
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.tags.size_hint()
    }
}

impl ExactSizeIterator for InOrder {}
