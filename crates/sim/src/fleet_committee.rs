//! The fleet committee's own rotations, and the orders that its epochs sign.

use crate::client::Client;
use crate::keys::secret;
use crate::{World, operator};
use quorate_protocol::fleet::{Order, SignedOrder};
use quorate_protocol::{
    Answer, Choice, Config, Endorsement, Epoch, MAX_EXACT_NUMBER, Name, NodeId, Nonce, Proposal,
    Reply, Request, Subject, Terms, Vote,
};
use rand::Rng;
use std::sync::Arc;

const MOST_EPOCHS: usize = 4;
/// Of each try at a rotation.
const LIFE_MS: u64 = 2000;

/// Each epoch has one member, and another than the last.
pub(crate) struct FleetCommittee {
    /// Those that have been read.
    epochs: Vec<Arc<Epoch>>,
    /// The epoch that it is trying to make, and that may be live already.
    next: Option<Arc<Epoch>>,
}

pub(crate) fn signed_by(world: &World, epoch: &Epoch, order: Order) -> Request {
    let (epoch_hash, deadline_ms) = (epoch.hash(), MAX_EXACT_NUMBER);
    let mut signed = SignedOrder::unsigned(order, epoch_hash, deadline_ms);
    signed.restore = world.stand_ins.restore;
    signed.approvals.push(Endorsement::new(secret(&epoch.members()[0].key), &signed.message()));
    Request::Order(Arc::new(signed))
}

impl FleetCommittee {
    pub fn new(world: &World) -> Self {
        Self { epochs: vec![Arc::new(world.charter.fleet_genesis())], next: None }
    }

    fn live(&self) -> &Arc<Epoch> {
        self.epochs.last().expect("it has a genesis")
    }

    pub fn is_rotating(&self) -> bool {
        self.next.is_some()
    }

    /// Sends an order, signed by each epoch that may be live.
    pub fn send(&self, world: &mut World, client: &mut Client, within_ms: u64, order: &Order) {
        tracing::debug!(now = world.now(), ?order, "order");
        for epoch in [self.live()].into_iter().chain(&self.next) {
            let signed = signed_by(world, epoch, order.clone());
            client.send(world, within_ms, signed);
        }
    }

    pub fn sign(&self, world: &World, order: Order) -> Request {
        signed_by(world, self.live(), order)
    }

    /// Sends an order once, whatever comes of it.
    pub fn offer(&self, world: &mut World, client: &mut Client, order: Order) {
        let (signed, asked) = (signed_by(world, self.live(), order), client.any_node(world));
        client.probe(world, asked, signed);
    }

    /// Begins a rotation, unless it would make an order stale that is on its way.
    pub fn rotate(&mut self, world: &mut World, client: &mut Client) {
        let is_ordering = client.awaits(|request| matches!(request, Request::Order(_)));
        if !self.is_rotating() && !is_ordering && self.epochs.len() < MOST_EPOCHS {
            let config = Config::new(vec![operator(self.epochs.len()).1], 1);
            self.next = Some(Arc::new(self.live().successor(config).expect("a valid epoch")));
            client.send(world, 0, Request::Committee { committee: Name::fleet() });
        }
    }

    /// Has a retired epoch try to write off a node. If that is taken, the node stops without cause.
    pub fn forge(&self, world: &mut World, client: &mut Client, victim: NodeId) {
        let Some(retired) = self.epochs.iter().rev().nth(1) else { return };
        let asked = world.rng.random_range(world.ids());
        client.summary.add("runs", "retired_orders", 1);
        let signed = signed_by(world, retired, Order::WriteOff { nodes: vec![victim] });
        client.probe(world, asked, signed);
    }

    /// Reads, proposes and votes in turn, until a read shows the next epoch.
    pub fn handle_answer(
        &mut self,
        world: &mut World,
        client: &mut Client,
        request: &Request,
        answer: Answer,
    ) {
        let Some(next) = self.next.clone() else { return };
        let live = self.live().clone();
        match (request, answer) {
            (Request::Committee { .. }, Ok(Reply::Committee(view))) if view.epoch == next => {
                client.summary.add("runs", "fleet_rotations", 1);
                self.epochs.extend(self.next.take());
            }
            (Request::Committee { .. }, Ok(Reply::Committee(view))) => {
                let (at, proposer) = (world.time_of_day() + LIFE_MS, live.members()[0].key);
                let (generation, nonce) = (view.generation, Nonce(world.rng.random()));
                let terms = Terms {
                    generation,
                    generation_id: view.generation_id,
                    nonce,
                    submit_by_ms: at,
                    deadline_ms: at,
                };
                let proposal = Proposal { next, proposer, terms }.sign(secret(&proposer));
                client.send(world, 0, Request::Propose(Box::new(proposal)));
            }
            (Request::Vote(_), _) => {}
            (_, answer) => {
                if let Ok(Reply::Proposal(view)) = answer {
                    for key in live.keys().chain(next.keys()).map(secret) {
                        let vote =
                            Vote::sign(Subject::Proposal, &live, view.id, Choice::Approve, key);
                        client.send(world, 0, Request::Vote(vote));
                    }
                }
                client.send(world, 1000, Request::Committee { committee: Name::fleet() });
            }
        }
    }
}
