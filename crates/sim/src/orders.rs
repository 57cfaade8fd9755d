//! The fleet committee. It changes the roster and the retention, often with two rival orders at once.

use crate::client::Client;
use crate::fleet_committee::FleetCommittee;
use crate::scenario::{RETENTIONS_MS, draw_leading_zones, node};
use crate::{World, pick};
use quorate_protocol::fleet::{Order, Roster};
use quorate_protocol::{Answer, Failure, NodeId, Reply, ShardId};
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
    /// Changes that were refused for a fatal zone, and that the committee has then said it intends.
    intended: Vec<Order>,
}

impl Orders {
    pub fn new(world: &World) -> Self {
        let (roster, committee) = (world.charter.roster(), FleetCommittee::new(world));
        Self { roster, committee, given: Vec::new(), refused: Vec::new(), intended: Vec::new() }
    }

    /// Whether one of the orders for each version has been reported as done.
    pub fn are_settled(&self) -> bool {
        self.given.iter().all(|(version, _)| *version <= self.roster.version())
    }

    /// Gives an old order again, and the next one if it is due.
    pub fn give(&mut self, world: &mut World, client: &mut Client) {
        if self.committee.is_rotating() {
            return;
        }
        let mut orders = Vec::from_iter(self.given.iter().choose(&mut world.rng).cloned());
        let from_version = self.roster.version();
        if self.are_settled() && from_version < MOST_VERSIONS {
            let count =
                pick(&mut world.rng, &[0, 1, 1, 2, 3]) * u32::from(world.scenario.changes_roster);
            let put = self.add_machines(world, client, count);
            for _ in 0..world.rng.random_range(1..=2) {
                let is_led = !world.scenario.leading_zones.is_empty();
                let order = if put.is_empty() && is_led && world.rng.random() {
                    let mut zones = draw_leading_zones(&mut world.rng);
                    zones.retain(|zone| self.roster.nodes().iter().any(|it| it.zone == *zone));
                    Order::SetLeadingZones { from_version, zones }
                } else if put.is_empty() {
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
        self.give_alone(world, client, order);
        true
    }

    /// Gives the next change of the roster, which has no rival.
    pub fn give_alone(&mut self, world: &mut World, client: &mut Client, order: Order) {
        self.committee.send(world, client, 0, &order);
        self.given.push((self.roster.version() + 1, order));
    }

    fn add_machines(&self, world: &mut World, client: &mut Client, count: u32) -> Vec<NodeId> {
        let contacts: Vec<_> = (0..self.roster.next_id() + count).collect();
        let added = (0..count).map(|_| world.add_machine(contacts.clone())).collect();
        client.trust_every_machine(world);
        added
    }

    /// Whether the order makes a zone fatal in a fleet that had none, or only adds nodes and crowds a further shard.
    fn needs_leave(&self, world: &World, order: &Order) -> bool {
        let Ok(new) = self.roster.apply(order) else { return false };
        let (were, are) = (crowds(world, &self.roster), crowds(world, &new));
        let is_further =
            |(shard, _): &Crowd| shard.is_some() && were.iter().all(|it| it.0 != *shard);
        let is_growth = matches!(order, Order::ChangeRoster { remove, .. } if remove.is_empty());
        were.is_empty() && !are.is_empty() || is_growth && are.iter().any(is_further)
    }

    /// Whether the order gives no zone half of anything of which it had less.
    fn spares_the_zones(&self, world: &World, order: &Order) -> bool {
        let were = crowds(world, &self.roster);
        self.roster.apply(order).is_ok_and(|new| crowds(world, &new).is_subset(&were))
    }

    /// Of rival orders exactly one is done, and it says so every time.
    pub fn handle_answer(
        &mut self,
        world: &mut World,
        client: &mut Client,
        order: &Order,
        answer: &Answer,
    ) {
        let is_allowed = |it: &&Order| it.allowing_a_fatal_zone().as_ref() == Some(order);
        if let Some(change) = self.intended.iter().find(is_allowed).filter(|_| answer.is_ok()) {
            self.committee.send(world, client, 0, change);
        }
        let Some(&(version, _)) = self.given.iter().find(|(_, given)| given == order) else {
            return;
        };
        match answer {
            Ok(reply) => {
                assert_eq!(*reply, Reply::Ordered { roster_version: version }, "{order:?}");
                if version > self.roster.version() {
                    assert!(
                        is_mending(world)
                            || self.intended.contains(order)
                            || !self.needs_leave(world, order),
                        "{order:?} makes a zone fatal"
                    );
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
            // While another copy is on its way, that refusal is reported as unsettled.
            Err(why) if why.to_string().contains("--allow-fatal-zone") => {
                assert!(
                    is_mending(world) || !self.spares_the_zones(world, order),
                    "{order:?} crowds no zone: {why}"
                );
                client.summary.add("runs", "fatal_zones", 1);
                self.intended.push(order.clone());
                let leave = order.allowing_a_fatal_zone().expect("it changes the roster");
                self.committee.send(world, client, 0, &leave);
            }
            Err(Failure::Refused(_)) => self.refused.push(order.clone()),
            Err(Failure::Unknown(_)) => {}
        }
        let done = self.refused.iter().find(|it| self.roster.version_made_by(it).is_some());
        assert_eq!(done, None, "an order is both refused and done");
    }
}

fn is_mending(world: &World) -> bool {
    world.ids().filter_map(|id| world.core(id)).any(|it| !it.written_off().is_empty())
}

/// A zone that has half or more of a shard, or with no shard, of the nodes.
type Crowd = (Option<ShardId>, String);

fn crowds(world: &World, roster: &Roster) -> BTreeSet<Crowd> {
    let all = Vec::from_iter(roster.nodes().iter().map(|it| it.id));
    let shards = (0..world.scenario.shards).map(|shard| (Some(shard), roster.planned(shard)));
    let zone = |id: &NodeId| &roster.node(*id).expect("a node of the roster").zone;
    let mut crowds = BTreeSet::new();
    for (shard, nodes) in shards.chain([(None, &all[..])]) {
        let has_half =
            |own: &_| 2 * nodes.iter().filter(|id| zone(id) == *own).count() >= nodes.len();
        crowds.extend(nodes.iter().map(zone).filter(has_half).map(|it| (shard, it.to_string())));
    }
    crowds
}
