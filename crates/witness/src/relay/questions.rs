//! Questions: many nodes want the same fresh fact, and the fleet pays for it once.
//!
//! A question travels along the overlay towards the one node that can find the answer. Each node on
//! the way keeps a single question in flight per topic, on behalf of everyone waiting behind it.
//!
//! An answer must be *fresh*: found after the asker asked. A node therefore gives an answer only to
//! those who were already waiting when it sent the question being answered, and later arrivals wait
//! for the next round. Tickets name the start that issued them, so an answer to an earlier life of
//! a node is ignored.

use std::collections::BTreeMap;

use quorate_rules::NodeId;

use super::peers::{Changes, Peers};
use crate::ledger::Stamp;
use crate::message::{Body, Ticket, Topic};

/// A waiter is forgotten once it has missed this many of its slowest retries.
const MISSED_RETRIES: u64 = 2;

/// Where a topic is sent.
pub(crate) enum Route {
    /// These nodes are asked about this topic.
    Peers(Vec<NodeId>, Topic),
    /// This node has to find the answer itself.
    Here,
}

struct Waiter {
    node: NodeId,
    ticket: Ticket,
    /// Only questions with a later serial can satisfy this waiter.
    since: u64,
    expires: u64,
}

#[derive(Default)]
struct Open {
    waiters: Vec<Waiter>,
    /// When this node last wanted the answer for itself.
    own_since: Option<u64>,
    round: Option<Round>,
    retries: u32,
}

struct Round {
    serial: u64,
    asked: Vec<NodeId>,
    /// Whether the question stopped here, so that a peer coming back may change its route.
    is_last_hop: bool,
    retry_at: u64,
}

#[derive(Default)]
pub(crate) struct Questions {
    open: BTreeMap<Topic, Open>,
}

impl Questions {
    /// Asks on this node's own behalf, until answered or withdrawn.
    pub fn ask(&mut self, topic: Topic, since: u64) {
        self.open.entry(topic).or_default().own_since = Some(since);
    }

    pub fn withdraw(&mut self, topic: Topic) {
        if let Some(open) = self.open.get_mut(&topic) {
            open.own_since = None;
        }
    }

    pub fn is_open(&self, topic: Topic) -> bool {
        self.open.contains_key(&topic)
    }

    /// Puts an open question again without waiting for its retry.
    pub fn hurry(&mut self, topic: Topic) {
        if let Some(open) = self.open.get_mut(&topic) {
            open.round = None;
        }
    }

    pub fn handle_question(
        &mut self,
        now: u64,
        peers: &mut Peers,
        node: NodeId,
        ticket: Ticket,
        topics: Vec<Topic>,
    ) {
        let since = peers.issue_ticket().serial;
        let expires = now + MISSED_RETRIES * peers.backoff(u32::MAX);
        for topic in topics {
            let waiters = &mut self.open.entry(topic).or_default().waiters;
            // A peer's oldest question is answered soonest and its newest covers the most.
            let mut earlier = (0..waiters.len()).filter(|&at| waiters[at].node == node);
            if let Some(middle) = earlier.nth(1) {
                waiters.remove(middle);
            }
            waiters.push(Waiter { node, ticket, since, expires });
        }
    }

    /// Passes on the answer to this node's question number `serial`.
    pub fn resolve(&mut self, peers: &mut Peers, topic: Topic, serial: u64, stamp: Stamp) {
        let Some(open) = self.open.get_mut(&topic) else { return };
        for waiter in open.waiters.extract_if(.., |waiter| waiter.since < serial) {
            peers.send(waiter.node, Body::Answer { ticket: waiter.ticket, topic, stamp });
        }
        open.own_since.take_if(|since| *since < serial);
        if open.round.take_if(|round| round.serial <= serial).is_some() {
            open.retries = 0;
        }
    }

    /// Sends the questions that are due, one message per peer. Returns the serial of this round and
    /// the topics that this node must now look into itself.
    pub fn advance(
        &mut self,
        now: u64,
        peers: &mut Peers,
        changes: &Changes,
        mut route: impl FnMut(&mut Peers, Topic) -> Route,
    ) -> (u64, Vec<Topic>) {
        let ticket = peers.issue_ticket();
        let mut batches: BTreeMap<NodeId, Vec<Topic>> = BTreeMap::new();
        let mut here = Vec::new();
        self.open.retain(|&topic, open| {
            open.waiters.retain(|waiter| now < waiter.expires);
            if open.waiters.is_empty() && open.own_since.is_none() {
                return false;
            }
            let is_due = open.round.as_ref().is_none_or(|round| {
                now >= round.retry_at || round.asked.iter().any(|node| changes.lost.contains(node))
            });
            let may_move = changes.look_again && open.round.as_ref().is_some_and(|r| r.is_last_hop);
            if !is_due && !may_move {
                return true;
            }
            let (asked, sent_as) = match route(peers, topic) {
                Route::Peers(nodes, sent_as) => (nodes, Some(sent_as)),
                Route::Here => (Vec::new(), None),
            };
            if !is_due && open.round.as_ref().is_some_and(|round| round.asked == asked) {
                return true;
            }
            match sent_as {
                Some(topic) => {
                    asked.iter().for_each(|&to| batches.entry(to).or_default().push(topic))
                }
                None => here.push(topic),
            }
            open.retries += u32::from(open.round.as_ref().is_some_and(|r| now >= r.retry_at));
            let wait = match topic {
                // Asking the host costs no packet.
                Topic::Leader(_) => peers.patience(),
                // A client is waiting, and will soon give up.
                Topic::Read(_) => peers.backoff(0),
                Topic::Head(_) => peers.backoff(open.retries),
            };
            let is_last_hop = sent_as != Some(topic);
            open.round =
                Some(Round { serial: ticket.serial, asked, is_last_hop, retry_at: now + wait });
            true
        });
        for (to, topics) in batches {
            peers.request(now, to, Body::Question { ticket, topics });
        }
        (ticket.serial, here)
    }

    pub fn next_deadline(&self) -> Option<u64> {
        self.open.values().filter_map(|open| Some(open.round.as_ref()?.retry_at)).min()
    }
}
