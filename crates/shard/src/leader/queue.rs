//! The requests that wait to be sealed.

use crate::{Context, Output, Pending};
use quorate_protocol::fleet::Order;
use quorate_protocol::{Request, Unknown};
use std::collections::VecDeque;

/// Past this, only governance is taken.
const MAX_QUEUED: usize = 50_000;
/// An entry is closed at about this size.
const FULL_ENTRY_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Queue(VecDeque<Pending>);

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, pending: Pending, out: &mut Output) {
        if self.0.len() < MAX_QUEUED {
            self.0.push_back(pending);
        } else if pending.request.is_governance() && self.0.len() < 2 * MAX_QUEUED {
            self.0.push_front(pending);
        } else {
            out.give_up(pending.caller, Unknown::Busy);
        }
    }

    /// Takes back a request that was sealed and did not run.
    pub fn push_again(&mut self, pending: Pending) {
        self.0.push_back(pending);
    }

    /// The requests for the next entry.
    pub fn next_batch(&self) -> impl ExactSizeIterator<Item = &Request> + Clone {
        let mut bytes = 0;
        let fits = |it: &&Pending| {
            let has_room = bytes < FULL_ENTRY_BYTES;
            bytes += logged_bytes(&it.request);
            has_room
        };
        self.0.range(..self.0.iter().take_while(fits).count()).map(|it| &*it.request)
    }

    pub fn take(&mut self, count: usize) -> impl Iterator<Item = Pending> {
        self.0.drain(..count)
    }

    pub fn drain(&mut self) -> impl Iterator<Item = Pending> {
        self.0.drain(..)
    }

    pub fn refuse(&mut self, why: &Unknown, unwanted: impl Fn(&Pending) -> bool, out: &mut Output) {
        self.0.retain(|pending| {
            let refused = unwanted(pending);
            if refused {
                out.give_up(pending.caller, why.clone());
            }
            !refused
        });
    }

    pub fn expire(&mut self, cx: &Context<'_>, out: &mut Output) {
        self.refuse(&why_late(cx), |pending| pending.caller.until <= cx.clock(), out);
    }
}

pub(super) fn why_late(cx: &Context<'_>) -> Unknown {
    if cx.disk_is_low { Unknown::DiskFull { node: cx.id() } } else { Unknown::TimedOut }
}

/// Roughly what a request adds to an entry. A read is counted too, to bound the work of one barrier.
fn logged_bytes(request: &Request) -> usize {
    const SEAT_BYTES: usize = 220;
    const NODE_BYTES: usize = 200;
    match request {
        Request::Open(open) => 128 + open.body.payload.0.len(),
        Request::Propose(proposal) => SEAT_BYTES * proposal.body.next.members().len(),
        Request::Found(link) => SEAT_BYTES * link.epoch().members().len(),
        Request::Prove(chain) => {
            SEAT_BYTES * chain.links.iter().map(|it| it.epoch().members().len()).max().unwrap_or(0)
        }
        Request::Order(signed) => match &signed.order {
            Order::ChangeRoster { put, .. } => NODE_BYTES * (put.len() + signed.approvals.len()),
            _ => 0,
        },
        _ => 70,
    }
}
