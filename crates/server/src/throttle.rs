//! Holds back a credential's costly requests, so that they leave the loops free for other credentials.
//!
//! Turns and windows order such requests, but do not bound their share of a loop: a client that sends
//! the next as soon as one is answered keeps every loop busy, and everyone else's votes wait behind
//! that work at each hop. So where a node has several tenants, each gets a fixed rate of it. Nothing is
//! refused for that. Votes, small opens, plain reads and governance are never held.

use crate::Ticket;
use crate::credential::Grant;
use foldhash::HashMap;
use quorate_protocol::{Name, Request};
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// How often held requests are looked at.
pub(crate) const TICK: Duration = Duration::from_millis(1);
/// The costly requests that enter at one node get one part in this many of a loop.
const PARTS: u32 = 5;
const FREE_PAYLOAD_BYTES: usize = 2048;
const FREE_REPLY_BYTES: usize = 4096;

/// Roughly the time that a request takes of loops, those of five replicas together. None if it is
/// never held. The reply to a read adds [`cost_of_reply`].
pub(crate) fn cost(request: &Request) -> Option<Duration> {
    let micros = match request {
        Request::Open(open) if open.body.payload.0.len() > FREE_PAYLOAD_BYTES => {
            open.body.payload.0.len() / 128
        }
        Request::Found(link) => 200 + 6 * link.epoch().members().len(),
        Request::Item { wait_ms: 1.., .. } => 10,
        Request::Chain { .. }
        | Request::Pending { .. }
        | Request::History { .. }
        | Request::Events { .. }
        | Request::Outcomes(_)
        | Request::Committees { .. } => 100,
        _ => return None,
    };
    Some(PARTS * Duration::from_micros(micros as u64))
}

pub(crate) fn cost_of_reply(footprint: usize) -> Duration {
    PARTS * Duration::from_micros(footprint.saturating_sub(FREE_REPLY_BYTES) as u64 / 256)
}

pub(crate) struct Held {
    pub ticket: Ticket,
    pub request: Request,
    pub grant: Arc<Grant>,
}

#[derive(Default)]
pub(crate) struct Throttle {
    /// None is empty.
    queues: HashMap<Name, VecDeque<Held>>,
}

impl Throttle {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Whether a request may go on at once. If so, it has been charged.
    pub fn lets_pass(&self, grant: &Grant, request: &Request) -> bool {
        let account = &grant.account;
        cost(request)
            .filter(|_| account.has_neighbours())
            .is_none_or(|cost| !self.queues.contains_key(&account.name) && account.try_work(cost))
    }

    pub fn hold(&mut self, held: Held) {
        self.queues.entry(held.grant.account.name).or_default().push_back(held);
    }

    /// Takes out those whose time has come. Credentials that are all held back share one rate.
    pub fn release(&mut self) -> Vec<Held> {
        let (mut due, sharers) = (Vec::new(), self.queues.len() as u32);
        self.queues.retain(|_, queue| {
            let is_due = |it: &mut Held| {
                it.grant.account.try_work(sharers * cost(&it.request).unwrap_or_default())
            };
            due.extend(std::iter::from_fn(|| queue.pop_front_if(is_due)));
            !queue.is_empty()
        });
        due
    }
}
