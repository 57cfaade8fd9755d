//! A node dies. Nodes begin to write it off or revive it, and are cut off at any step. Others lose their
//! power or their disks, and the operator orders another revival. Whatever is accepted must stand.

use super::{PATIENCE_MS, Run};
use crate::{World, pick};
use quorate_core::Data;
use quorate_crypto::SecretKey;
use quorate_protocol::fleet::{Node, Order, since};
use quorate_protocol::{Answer, Failure, NodeId, Request};
use rand::Rng;
use rand::seq::SliceRandom;

/// Long enough for any order that can be taken without the nodes that are cut off.
const CUT_MS: u64 = 30_000;

impl Run {
    pub(super) fn prove_late_orders(&mut self) {
        let fleet = self.await_health();
        let (world, committee) = (&mut self.world, &self.load.orders.committee);
        let mut nodes = fleet.network.nodes.clone();
        nodes.retain(|it| !fleet.network.written_off.contains(&it.id));
        let spare = nodes.len().saturating_sub(fleet.network.nodes.len() / 2 + 1);
        let takes_turns =
            |it: &Node| world.machines[it.id as usize].level >= since::AGREED_GIVE_UPS;
        if spare < 2 || !fleet.older_rosters.is_empty() || !nodes.iter().all(takes_turns) {
            return;
        }
        nodes.shuffle(&mut world.rng);
        let dead = nodes.pop().expect("some are spare");
        let ids = Vec::from_iter(nodes.iter().map(|it| it.id));
        let (late, others) = ids.split_at(world.rng.random_range(1..spare.min(3)));
        tracing::debug!(now = world.now(), dead = dead.id, ?late, "late orders");
        world.kill(dead.id);
        world.sleep(10_000);

        let revival = |world: &mut World| {
            let key = SecretKey::from_seed(world.rng.random()).public_key();
            Order::Revive { nodes: vec![Node { key, ..dead.clone() }], replaces: vec![dead.key] }
        };
        for &id in late {
            let order = match world.rng.random() {
                true => revival(world),
                false => Order::WriteOffByKey { nodes: vec![dead.id], keys: vec![dead.key] },
            };
            let request = committee.sign(world, order);
            cut_off_in_a_turn(world, id, request);
        }
        let (unlucky, rest_ms) = (pick(&mut world.rng, others), world.rng.random_range(0..6000));
        match world.rng.random_range(0..4) {
            0 => others.iter().for_each(|id| cut_power(world, *id)),
            1 => cut_power(world, unlucky),
            2 if spare > late.len() + 1 && world.scenario.replicas > 4 => {
                world.kill(unlucky);
                world.machine(unlucky).disk.wipe();
                world.machine(unlucky).data = Data::Blank;
            }
            _ => {}
        }
        others.iter().for_each(|id| world.start(*id));
        world.sleep(rest_ms);

        let order = revival(world);
        let request = committee.sign(world, order.clone());
        let answer = insist(world, others, &request);
        world.cuts.clear();
        world.sleep(CUT_MS);
        for id in ids {
            let Some(core) = world.core(id) else { continue };
            let held = core.witness().orders().map(|it| &it.order);
            let is_of_this_machine = |it: &&Order| match it {
                Order::Revive { replaces, .. } => replaces.contains(&dead.key),
                _ => it.gives_up().contains(&dead.id),
            };
            let in_force = Vec::from_iter(held.filter(is_of_this_machine));
            assert!(
                in_force.len() == 1 && answer.is_ok() == (*in_force[0] == order),
                "node {id} obeys {in_force:?}, and the last revival got {answer:?}"
            );
        }
        let outcome = if answer.is_ok() { "void" } else { "finished" };
        self.load.client.summary.add("late_orders", outcome, 1);
    }
}

/// The node tells nobody of the last thing that it stores, unless the cut comes a little later.
fn cut_off_in_a_turn(world: &mut World, id: NodeId, request: Request) {
    let count = |world: &World| world.core(id).map_or(0, |it| it.witness().orders().count());
    let (goal, deadline) = (count(world) + world.rng.random_range(1..=3), world.now() + CUT_MS);
    world.machine(id).slow_link_ms = 5;
    world.submit(id, u64::MAX / 2 + u64::from(id), request);
    while count(world) < goal && world.now() < deadline {
        world.sleep(1);
    }
    let delay_ms = pick(&mut world.rng, &[0, 0, 0, 6, 12]);
    world.sleep(delay_ms);
    world.isolate(&[id]);
    world.drop_frames();
}

fn cut_power(world: &mut World, id: NodeId) {
    world.kill(id);
    world.machine(id).disk.power_loss();
}

/// After a power cut an order needs the nodes that are cut off, so the cuts end in time.
fn insist(world: &mut World, nodes: &[NodeId], request: &Request) -> Answer {
    let began = world.now();
    loop {
        let via = pick(&mut world.rng, nodes);
        match world.call(via, request.clone()) {
            Err(Failure::Unknown(why)) => assert!(world.now() < began + PATIENCE_MS, "{why}"),
            answer => return answer,
        }
        if world.now() > began + CUT_MS {
            world.cuts.clear();
        }
        world.sleep(100);
    }
}
