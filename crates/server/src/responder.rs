//! The mailboxes of all sessions, and the count of what they wait for.
//!
//! One lock covers both, and is taken once for each batch. A request is counted until the backend
//! answers it, even if its client has gone, so reconnecting wins a client no room.

use crate::Ticket;
use crate::limits::Load;
use crate::ticket::{SESSION_IDS, Stub};
use foldhash::HashMap;
use quorate_rules::Response;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::{collections::hash_map::Entry, mem, time::Duration};

/// Takes a backend's responses to their clients. It may be used from any thread.
#[derive(Clone, Default)]
pub struct Responder(Arc<Mutex<Mailboxes>>);

#[derive(Default)]
struct Mailboxes {
    by_session: HashMap<u32, Mailbox>,
    last_session: u32,
    owed: Owed,
    stopping: bool,
}

/// The weight of unanswered requests.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Owed {
    pub in_flight: u32,
    pub waiting: u32,
}

#[derive(Default)]
struct Mailbox {
    responses: Vec<(u32, Response)>,
    owed: Owed,
    waker: Option<Waker>,
    state: State,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum State {
    #[default]
    Open,
    /// The client has gone. The mailbox keeps its number taken until nothing is owed to it.
    Left,
    /// The backend has forgotten its requests.
    Abandoned,
}

impl Owed {
    fn of(&mut self, stub: Stub) -> &mut u32 {
        if stub.waits { &mut self.waiting } else { &mut self.in_flight }
    }
}

impl Responder {
    /// Never waits for a client.
    pub fn respond(&self, responses: Vec<(Ticket, Response)>) {
        if responses.is_empty() {
            return;
        }
        let mut wakers = Vec::new();
        let mut guard = self.lock();
        let all = &mut *guard;
        for (ticket, response) in responses {
            let stub = Stub::from(ticket);
            let Entry::Occupied(mut entry) = all.by_session.entry(stub.session) else { continue };
            let mailbox = entry.get_mut();
            // After `abandon`, a request that was still on its way to the backend is owed nothing.
            let Some(rest) = mailbox.owed.of(stub).checked_sub(stub.weight) else { continue };
            *mailbox.owed.of(stub) = rest;
            *all.owed.of(stub) -= stub.weight;
            if mailbox.state == State::Open {
                mailbox.responses.push((stub.tag, response));
                wakers.extend(mailbox.waker.take());
            } else if mailbox.owed == Owed::default() {
                entry.remove();
            }
        }
        drop(guard);
        wakers.into_iter().for_each(Waker::wake);
    }

    /// Says that the backend has dropped its unanswered requests. Their clients are told to retry.
    pub fn abandon(&self) {
        let mut all = self.lock();
        all.owed = Owed::default();
        all.by_session.retain(|_, mailbox| mailbox.state != State::Left);
        for mailbox in all.by_session.values_mut() {
            mailbox.owed = Owed::default();
            mailbox.state = State::Abandoned;
            mailbox.waker.take().into_iter().for_each(Waker::wake);
        }
    }

    /// Ends each session once it is owed nothing but waiting reads.
    pub(crate) fn stop(&self) {
        let mut all = self.lock();
        all.stopping = true;
        all.by_session.values_mut().filter_map(|each| each.waker.take()).for_each(Waker::wake);
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.lock().stopping
    }

    pub(crate) fn owed(&self) -> Owed {
        self.lock().owed
    }

    /// `None` if every session number is taken.
    pub(crate) fn open_session(&self) -> Option<Session> {
        let mut all = self.lock();
        if all.by_session.len() >= SESSION_IDS as usize / 2 {
            return None;
        }
        loop {
            let id = (all.last_session + 1) % SESSION_IDS;
            all.last_session = id;
            if let Entry::Vacant(free) = all.by_session.entry(id) {
                free.insert(Mailbox::default());
                return Some(Session { id, responder: self.clone() });
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Mailboxes> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

/// A gRPC stream's or an HTTP request's hold on its mailbox.
pub(crate) struct Session {
    id: u32,
    responder: Responder,
}

/// The node will not answer what this session still waits for.
pub(crate) struct Ended;

/// A session's view of the books while it enters a batch.
pub(crate) struct Desk<'a> {
    session: u32,
    mailbox: &'a mut Mailbox,
    node: &'a mut Owed,
}

impl Session {
    /// Runs `enter` under the lock, unless the session is ending. The caller polls afterwards.
    pub fn with_desk(&self, enter: impl FnOnce(&mut Desk<'_>)) {
        let all = &mut *self.responder.lock();
        let mailbox = all.by_session.get_mut(&self.id).expect("a session keeps its mailbox");
        if mailbox.state == State::Open && !all.stopping {
            enter(&mut Desk { session: self.id, mailbox, node: &mut all.owed });
        }
    }

    /// Takes every response that has arrived, with its tag.
    pub fn poll_responses(&self, cx: &Context<'_>) -> Poll<Result<Vec<(u32, Response)>, Ended>> {
        let all = &mut *self.responder.lock();
        let mailbox = all.by_session.get_mut(&self.id).expect("a session keeps its mailbox");
        if !mailbox.responses.is_empty() {
            return Poll::Ready(Ok(mem::take(&mut mailbox.responses)));
        }
        if mailbox.state == State::Abandoned || all.stopping && mailbox.owed.in_flight == 0 {
            return Poll::Ready(Err(Ended));
        }
        mailbox.waker = Some(cx.waker().clone());
        Poll::Pending
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.responder.lock().by_session.entry(self.id) {
            match entry.get().owed {
                Owed { in_flight: 0, waiting: 0 } => drop(entry.remove()),
                owed => {
                    *entry.get_mut() = Mailbox { owed, state: State::Left, ..Mailbox::default() }
                }
            }
        }
    }
}

impl Desk<'_> {
    pub fn load(&self, delay: Duration) -> Load {
        let Owed { in_flight, waiting } = *self.node;
        Load { in_flight, waiting, in_session: self.mailbox.owed.in_flight, delay }
    }

    /// Counts a request as owed until its ticket comes back.
    pub fn issue(&mut self, tag: u32, weight: u32, waits: bool) -> Ticket {
        let stub = Stub { session: self.session, tag, weight, waits };
        *self.mailbox.owed.of(stub) += weight;
        *self.node.of(stub) += weight;
        stub.into()
    }

    pub fn answer(&mut self, tag: u32, response: Response) {
        self.mailbox.responses.push((tag, response));
    }
}

impl Ended {
    pub const REASON: &str = "the node is stopping or restarting";
}
