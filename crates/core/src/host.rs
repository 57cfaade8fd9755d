//! What all the shards of a node share.

use crate::disk::LogDisk;
use crate::frame::{Call, Message, Vitals};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Now, Settings, Ticket};
use quorate_crypto::{BulkVerifier, Hash};
use quorate_protocol::fleet::Roster;
use quorate_protocol::proof::Receipt;
use quorate_protocol::{Answer, NodeId, Response, Verified};
use quorate_store::Health;
use quorate_witness::Witness;
use rand::rngs::SmallRng;
use std::sync::Arc;

/// How long a request may take, beyond any wait that it asked for.
const PATIENCE_MS: u64 = 2000;
/// Up to this many nodes, each may connect to all. Beyond it, calls to strangers follow the relay.
const FULL_MESH_NODES: usize = 64;
const MAX_HOPS: u8 = 12;

pub(crate) struct Host {
    pub settings: Settings,
    pub network: Hash,
    pub first_roster: Arc<Roster>,
    pub verifier: Arc<BulkVerifier>,
    pub now: Now,
    pub rng: SmallRng,
    pub disk: LogDisk,
    pub witness: Witness,
    pub peers: Peers,
    pub outbox: Outbox,
    /// Requests that a shard gave back because it stopped leading. The router finds them a new way.
    pub returned: Vec<Pending>,
    /// What is left of this step's allowance for answers that scan or read the disk.
    pub effort_left: u32,
    pub elections_won: u64,
    /// Set before a planned stop.
    pub handing_over: bool,
    /// Set while a base is damaged that no peer has. Only another leader can refill a follower then.
    pub lacks_a_base: bool,
}

/// Who waits for an answer, and until when.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Caller {
    pub origin: Origin,
    pub until: u64,
    /// A copy of the request may still be on its way, or in the tail of a deposed leader's log.
    pub in_doubt: bool,
}

#[derive(Debug, Clone, Copy)]
pub(crate) enum Origin {
    Client(Ticket),
    Peer { node: NodeId, id: u64 },
}

pub(crate) struct Pending {
    pub caller: Caller,
    pub request: Verified,
}

impl Caller {
    /// The end of the wait that the request asked for.
    pub fn waits_until(&self) -> u64 {
        self.until.saturating_sub(PATIENCE_MS)
    }
}

impl Pending {
    pub fn new(now: u64, origin: Origin, request: Verified) -> Self {
        // A leader gives up a little before the node that forwarded, so that its reason gets through.
        let head_start = if matches!(origin, Origin::Peer { .. }) { PATIENCE_MS / 8 } else { 0 };
        let until = now + u64::from(request.wait_ms()) + PATIENCE_MS - head_start;
        Self { caller: Caller { origin, until, in_doubt: false }, request }
    }

    /// What the caller may be told of `answer`, which is about one copy of the request.
    pub fn settle(&self, answer: Answer) -> Answer {
        match answer {
            Err(failure) if self.caller.in_doubt => Err(failure.with_copy_in_flight(&self.request)),
            answer => answer,
        }
    }
}

impl Host {
    pub fn id(&self) -> NodeId {
        self.settings.id
    }

    /// The monotonic clock.
    pub fn clock(&self) -> u64 {
        self.now.monotonic_ms
    }

    pub fn reply(&mut self, caller: Caller, answer: Answer) {
        self.pass_on(caller, answer, self.id());
    }

    pub fn pass_on(&mut self, caller: Caller, answer: Answer, served_by: NodeId) {
        match caller.origin {
            Origin::Client(ticket) => {
                self.outbox.output.responses.push((ticket, Response { answer, served_by }))
            }
            Origin::Peer { node, id } => self.call(node, id, Call::Answer(answer)),
        }
    }

    pub fn call(&mut self, to: NodeId, id: u64, call: Call) {
        self.relay(self.id(), to, 0, id, call);
    }

    /// Sends a call on its next hop. A node's connections must not grow with the fleet.
    pub fn relay(&mut self, from: NodeId, to: NodeId, hops: u8, id: u64, call: Call) {
        let now = self.clock();
        let is_near = self.witness.roster().nodes().len() <= FULL_MESH_NODES
            || self.peers.heard_within(now, to, 500);
        let hop = if is_near { to } else { self.witness.next_hop(now, to) };
        if !is_near {
            self.witness.expect(now, hop);
        }
        if hops < MAX_HOPS {
            self.outbox.send(hop, Message::Call { from, to, hops: hops + 1, id, call });
        }
    }

    pub fn witness_is_sure(&self) -> bool {
        (0..self.settings.charter.shards).all(|shard| self.witness.is_sure(shard))
    }

    /// Damage, repairs and the scrubber's progress, in both stores.
    pub fn health(&self) -> Health {
        self.disk.store.health().and(self.witness.store().health())
    }

    pub fn vitals(&self) -> Vitals {
        Vitals {
            wall_ms: self.now.wall_ms,
            disk_low: self.disk.is_low,
            stopping: self.handing_over || self.lacks_a_base,
        }
    }

    pub fn receipt(&self, message: &[u8]) -> Receipt {
        Receipt::new(&self.settings.key, message)
    }

    pub fn disk_is_low(&self, node: NodeId) -> bool {
        if node == self.id() { self.disk.is_low } else { self.peers.disk_is_low(node) }
    }
}
