//! The fleet committee. It changes the roster and the retention, often with two rival orders at once.

use crate::client::Client;
use crate::fleet_committee::FleetCommittee;
use crate::scenario::{RETENTIONS_MS, node};
use crate::{World, pick};
use quorate_protocol::fleet::{Order, Roster};
use quorate_protocol::{Answer, Failure, NodeId, Reply};
use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::BTreeSet;

const MOST_VERSIONS: u64 = 3;

pub(crate) struct Orders {
    /// As the answers so far have made it.
    pub roster: Roster,
    pub committee: FleetCommittee,
    /// Each with the version of the roster that it would make.
    given: Vec<(u64, Order)>,
    refused: Vec<Order>,
    /// Growths that would crowd a zone, and were refused for it. They are not sent again, and clients
    /// avoid their nodes as they do removed ones.
    barred: Vec<Order>,
}

impl Orders {
    pub fn new(world: &World) -> Self {
        let (roster, committee) = (world.charter.roster(), FleetCommittee::new(world));
        Self { roster, committee, given: Vec::new(), refused: Vec::new(), barred: Vec::new() }
    }

    /// Whether one of the orders for each version has been reported as done, or all had to be refused.
    pub fn are_settled(&self) -> bool {
        self.standing().all(|(version, _)| *version <= self.roster.version())
    }

    fn standing(&self) -> impl Iterator<Item = &(u64, Order)> {
        self.given.iter().filter(|(_, order)| !self.barred.contains(order))
    }

    /// Gives an old order again, and the next one if it is due.
    pub fn give(&mut self, world: &mut World, client: &mut Client) {
        if self.committee.is_rotating() {
            return;
        }
        let standing = Vec::from_iter(self.standing());
        let mut orders = Vec::from_iter(standing.into_iter().choose(&mut world.rng).cloned());
        let from_version = self.roster.version();
        if self.are_settled() && from_version < MOST_VERSIONS {
            let count =
                pick(&mut world.rng, &[0, 1, 1, 2, 3]) * u32::from(world.scenario.changes_roster);
            let put = self.add_machines(world, client, count);
            for _ in 0..world.rng.random_range(1..=2) {
                let order = if put.is_empty() {
                    let retention_ms = pick(&mut world.rng, RETENTIONS_MS);
                    client.retention_ms = client.retention_ms.into_iter().chain(retention_ms).min();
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
            self.committee.send(world, client, 5, &order);
        }
    }

    /// Says whether it could give the order, which has no rival.
    pub fn change_roster(
        &mut self,
        world: &mut World,
        client: &mut Client,
        added: u32,
        removed: &[NodeId],
    ) -> bool {
        if self.committee.is_rotating() || !self.are_settled() {
            return false;
        }
        let put = self.add_machines(world, client, added).into_iter().map(node).collect();
        let from_version = self.roster.version();
        let order = Order::ChangeRoster { from_version, put, remove: removed.to_vec() };
        self.committee.send(world, client, 0, &order);
        self.given.push((from_version + 1, order));
        true
    }

    /// Returns them, after those that a barred growth has left waiting.
    fn add_machines(&self, world: &mut World, client: &mut Client, count: u32) -> Vec<NodeId> {
        let next_id = self.roster.next_id();
        let waiting = self.barred.iter().flat_map(newcomers);
        let mut added = BTreeSet::from_iter(waiting.filter(|id| count > 0 && *id >= next_id));
        let contacts: Vec<_> = (0..next_id + added.len() as u32 + count).collect();
        added.extend((0..count).map(|_| world.add_machine(contacts.clone())));
        client.trust_every_machine(world);
        added.into_iter().collect()
    }

    /// Whether the order only adds nodes, and would give a zone half of a shard of which none has half.
    fn crowds_a_zone(&self, world: &World, order: &Order) -> bool {
        let is_crowded = |roster: &Roster, shard| {
            let planned = roster.planned(shard);
            let zone = |id| roster.node(id).map(|it| &it.zone);
            let beside = |id| planned.iter().filter(|it| zone(**it) == zone(id)).count();
            planned.iter().any(|id| 2 * beside(*id) >= planned.len())
        };
        let newly = |new: Roster| {
            (0..world.scenario.shards)
                .any(|it| is_crowded(&new, it) && !is_crowded(&self.roster, it))
        };
        matches!(order, Order::ChangeRoster { remove, .. } if remove.is_empty())
            && self.roster.apply(order).is_ok_and(newly)
    }

    /// Of rival orders exactly one is done, and it says so every time.
    pub fn handle_answer(
        &mut self,
        world: &World,
        client: &mut Client,
        order: &Order,
        answer: &Answer,
    ) {
        let Some(&(version, _)) = self.given.iter().find(|(_, given)| given == order) else {
            return;
        };
        match answer {
            Ok(reply) => {
                assert_eq!(*reply, Reply::Ordered { roster_version: version }, "{order:?}");
                if version > self.roster.version() {
                    let mut cores = world.ids().filter_map(|id| world.core(id));
                    let is_mending = cores.any(|it| !it.written_off().is_empty());
                    assert!(
                        is_mending || !self.crowds_a_zone(world, order),
                        "{order:?} crowds a zone"
                    );
                    self.roster = self.roster.apply(order).expect("a valid order");
                    client.summary.note("orders", order);
                    newcomers(order).for_each(|id| _ = client.removed.remove(&id));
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
        // While another copy is on its way, that refusal is reported as unsettled.
        let is_for_a_zone =
            |it: &Failure| it.to_string().contains("add nodes to the smaller zones");
        if answer.as_ref().is_err_and(is_for_a_zone) && self.crowds_a_zone(world, order) {
            client.summary.add("runs", "barred_growths", 1);
            client.removed.extend(newcomers(order));
            self.barred.push(order.clone());
        }
        let done = self.refused.iter().find(|it| self.roster.version_made_by(it).is_some());
        assert_eq!(done, None, "an order is both refused and done");
    }
}

fn newcomers(order: &Order) -> impl Iterator<Item = NodeId> {
    let put = if let Order::ChangeRoster { put, .. } = order { &put[..] } else { &[] };
    put.iter().map(|it| it.id)
}
