//! The fleet committee. It changes the roster and the retention, often with two rival orders at once.

use crate::client::Client;
use crate::scenario::{RETENTIONS_MS, node};
use crate::{World, operator, pick};
use quorate_protocol::fleet::{Order, Roster, SignedOrder};
use quorate_protocol::{Answer, Endorsement, Failure, MAX_EXACT_NUMBER, NodeId, Reply, Request};
use rand::Rng;
use rand::seq::IteratorRandom;
use std::sync::Arc;

const MOST_VERSIONS: u64 = 3;

pub(crate) struct Orders {
    /// As the answers so far have made it.
    pub roster: Roster,
    /// Each with the version of the roster that it would make.
    given: Vec<(u64, Order)>,
    refused: Vec<Order>,
}

pub(crate) fn sign(world: &World, order: Order) -> Request {
    let epoch_hash = world.charter.fleet_genesis().hash();
    let mut signed =
        SignedOrder { order, epoch_hash, deadline_ms: MAX_EXACT_NUMBER, approvals: Vec::new() };
    signed.approvals.push(Endorsement::new(operator(0).0, &signed.message()));
    Request::Order(Arc::new(signed))
}

impl Orders {
    pub fn new(world: &World) -> Self {
        Self { roster: world.charter.roster(), given: Vec::new(), refused: Vec::new() }
    }

    /// Whether one of the orders for each version has been reported as done.
    pub fn are_settled(&self) -> bool {
        self.given.iter().all(|(version, _)| *version <= self.roster.version())
    }

    /// Gives an old order again, and the next one if it is due.
    pub fn give(&mut self, world: &mut World, client: &mut Client) {
        let mut orders = Vec::from_iter(self.given.iter().choose(&mut world.rng).cloned());
        let from_version = self.roster.version();
        if self.are_settled() && from_version < MOST_VERSIONS {
            let put =
                if world.scenario.changes_roster { self.add_machines(world) } else { Vec::new() };
            client.trust_every_machine(world);
            for _ in 0..world.rng.random_range(1..=2) {
                let order = if put.is_empty() {
                    let retention_ms = pick(&mut world.rng, RETENTIONS_MS);
                    client.has_retention |= retention_ms.is_some();
                    Order::SetRetention { from_version, retention_ms }
                } else {
                    let count = world.rng.random_range(0..=put.len());
                    let ids = self.roster.nodes().iter().map(|it| it.id);
                    let put = put.iter().copied().map(node).collect();
                    Order::ChangeRoster {
                        from_version,
                        put,
                        remove: ids.choose_multiple(&mut world.rng, count),
                    }
                };
                self.given.push((from_version + 1, order.clone()));
                orders.push((from_version + 1, order));
            }
        }
        for (_, order) in orders {
            tracing::debug!(now = world.now(), ?order, "order");
            client.send(world, 5, sign(world, order));
        }
    }

    fn add_machines(&self, world: &mut World) -> Vec<NodeId> {
        let count = pick(&mut world.rng, &[0, 1, 1, 2, 3]);
        let contacts: Vec<_> = (0..self.roster.next_id() + count).collect();
        (0..count).map(|_| world.add_machine(contacts.clone())).collect()
    }

    /// Of rival orders exactly one is done, and it says so every time.
    pub fn handle_answer(&mut self, client: &mut Client, order: &Order, answer: &Answer) {
        let Some(&(version, _)) = self.given.iter().find(|(_, given)| given == order) else {
            return;
        };
        match answer {
            Ok(reply) => {
                assert_eq!(*reply, Reply::Ordered { roster_version: version }, "{order:?}");
                if version > self.roster.version() {
                    self.roster = self.roster.apply(order).expect("a valid order");
                    client.summary.note("orders", order);
                }
                assert!(
                    self.roster.version_made_by(order).is_some(),
                    "{order:?} and its rival are done"
                );
                if let Order::ChangeRoster { remove, .. } = order {
                    client.removed.extend(remove);
                }
            }
            Err(Failure::Refused(_)) => self.refused.push(order.clone()),
            Err(Failure::Unknown(_)) => {}
        }
        let done = self.refused.iter().find(|it| self.roster.version_made_by(it).is_some());
        assert_eq!(done, None, "an order is both refused and done");
    }
}
