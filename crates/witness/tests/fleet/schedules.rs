//! Schedules that break simpler designs. Each was written to fail with its guard removed.
//!
//! The world itself fails a test when a reported record is lost or the ledger forks.

use quorate_protocol::NodeId;
use quorate_protocol::fleet::Order;
use quorate_protocol::ledger::{Placement, Record};
use quorate_witness::Event;

use crate::world::shard::Phase;
use crate::world::{Link, World, fixtures};

/// Five nodes and one shard, led by node 0, with one link that everyone knows to be witnessed.
fn five_nodes() -> World {
    let mut world = World::founded(1, 5, 1);
    world.elect(0, 0);
    world.rotate(0);
    world.expect_within(10_000, "gossip", World::has_converged);
    world
}

/// The five nodes, beginning with the one through which catch-up questions go.
fn relay_first(world: &World) -> [NodeId; 5] {
    let mut nodes = [0, 1, 2, 3, 4];
    nodes.sort_by_key(|&node| node != world.founding.planned(0)[0]);
    nodes
}

fn order(world: &mut World, node: NodeId, order: Order) {
    let now = world.now;
    world.call(node).add_order(now, fixtures::signed(order));
}

/// Node 0 is cut off, nodes 1 and 2 are wiped, and the shard loses its log.
fn lose_all_but_node_0(world: &mut World) {
    world.isolate([0]);
    (1..5).for_each(|node| world.stop(node));
    (1..3).for_each(|node| world.hosts[node].disk.wipe());
    (1..5).for_each(|node| world.start(node));
    world.lose_records(0, 0);
    world.elect_unanimously(0, 3);
}

fn superseded_by(world: &World, node: NodeId) -> Option<&Placement> {
    world.events.iter().find_map(|(at, event)| match event {
        Event::Superseded { placement, .. } if *at == node => Some(placement),
        _ => None,
    })
}

/// N is still in the relay when its shard loses it, and the sweep sees N-1. Then N lands everywhere.
/// If that counted, N would be reported while the shard went on from N-1.
#[test]
fn a_link_that_lands_after_the_sweep_is_never_reported() {
    let mut world = five_nodes();
    let parent = world.shards[0].head();
    world.set_links(|from, to| if from == 0 || to == 0 { Link::Held } else { Link::Open });
    world.rotate(0);
    world.run(10);

    // Node 1 sweeps a majority. It is cut off at the moment it would publish.
    world.lose_records(0, parent.length);
    world.elect_unanimously(0, 1);
    world.expect_within(100, "the sweep", |world| world.shards[0].phase == Phase::Adopting);
    world.drop_packets_in_flight();
    world.isolate([1]);
    world.run(1_000);
    assert_eq!(world.refresh(2, 0), None);
    assert_eq!(world.shards[0].reported, parent);

    world.heal();
    world.expect_within(10_000, "recovery", World::has_converged);
    assert_eq!(world.refresh(2, 0), Some(parent));
}

/// A witness acknowledges N and loses its disk. Its old acknowledgement later completes the gate.
/// If it caught up only to what had passed the gate, a majority without N would be sure.
#[test]
fn catch_up_includes_links_still_at_the_gate() {
    let mut world = five_nodes();
    let [relay, leader, witness, ..] = relay_first(&world);
    world.elect(0, leader);
    world.isolate([leader, witness]);
    let head = world.rotate(0);
    world.run(10);

    // It can reach the leader only through a node that does not have N either.
    world.set_links(
        move |from, to| if from == relay || to == relay { Link::Open } else { Link::Cut },
    );
    world.restart_wiped(witness);
    world.expect_within(5_000, "catch-up", |world| world.witness(witness).is_sure(0));
    assert!(world.witness(witness).view(0, head).unwrap().is_some());
}

/// The same, but the wiped witness can reach only witnesses that never had N.
#[test]
fn other_witnesses_cannot_make_a_witness_sure() {
    let mut world = five_nodes();
    world.isolate([0, 1, 2]);
    let head = world.rotate_and_wait(0);
    world.isolate([0, 2]);
    world.restart_wiped(1);
    world.run(5_000);
    assert_eq!(world.refresh(3, 0), None);

    world.isolate([0]);
    world.run(2_000);
    world.isolate([]);
    world.expect_within(5_000, "catch-up", World::is_settled);
    assert_eq!(world.refresh(3, 0), Some(head));
}

/// N is on nodes 0, 1 and 2. Then 3 and 4, which never had it, restart, and 2 is rolled back. Those
/// three are a majority, and all that they know is N-1.
#[test]
fn a_sweep_does_not_settle_for_half_the_roster() {
    let mut world = five_nodes();
    let backup = world.hosts[2].disk.snapshot();
    world.isolate([0, 1, 2]);
    let head = world.rotate_and_wait(0);

    world.isolate([0, 1]);
    (2..5).for_each(|node| world.stop(node));
    world.hosts[2].disk.restore(&backup);
    (2..5).for_each(|node| world.start(node));
    world.lose_records(0, head.length - 1);
    world.elect_unanimously(0, 3);
    world.run(5_000);
    assert_eq!(world.shards[0].phase, Phase::Sweeping);

    world.isolate([0]);
    world.run(5_000);
    assert_eq!(world.shards[0].phase, Phase::Sweeping);
    assert_eq!(world.witness(3).unheard(0), [0].into());

    order(&mut world, 3, Order::WriteOff { nodes: vec![0] });
    world.expect_within(5_000, "the sweep", |world| world.shards[0].is_serving());
    assert_eq!(world.shards[0].head(), head);
}

/// N is on nodes 0, 1 and 2. Everyone restarts, 1 and 2 with empty disks, and 0 is heard last.
#[test]
fn after_a_power_cut_a_sweep_waits_for_the_last_node() {
    let mut world = five_nodes();
    world.isolate([0, 1, 2]);
    let head = world.rotate_and_wait(0);
    lose_all_but_node_0(&mut world);
    world.run(20_000);
    assert_eq!(world.shards[0].phase, Phase::Sweeping);

    world.heal();
    world.expect_within(10_000, "the sweep", World::is_settled);
    assert_eq!(world.shards[0].head(), head);
}

/// A sure majority can lack what a log has marked as witnessed only past the bounds. It is not believed.
#[test]
fn below_its_floor_a_sweep_waits_for_everyone() {
    let mut world = five_nodes();
    let (now, shard) = (world.now, &mut world.shards[0]);
    let (placement, floor) = (shard.placement.clone(), shard.head().length + 1);
    shard.phase = Phase::Sweeping;
    world.isolate([4]);
    world.call(0).sweep(now, 0, placement, floor);
    world.run(5_000);
    assert_eq!(world.shards[0].phase, Phase::Sweeping);
    world.heal();
    world.expect_within(10_000, "the sweep", World::is_settled);
}

/// Three nodes hold N. Each in turn is wiped, answers with nothing, and catches up. So everyone has
/// answered without N, though no two disks were ever lost at once. It is a sweep, or a poll for an order.
#[test]
fn witnesses_that_are_wiped_in_turn_are_not_everyone() {
    for is_sweep in [false, true] {
        let mut world = five_nodes();
        let [relay, second, third, asker, _] = relay_first(&world);
        let holders = [relay, second, third];
        world.elect(0, relay);
        world.isolate(holders);
        let head = world.rotate_and_wait(0);
        let side =
            move |moved: Option<NodeId>, node| holders.contains(&node) && Some(node) != moved;
        let part = |world: &mut World, moved| {
            let link = move |a, b| side(moved, a) == side(moved, b);
            world.set_links(move |a, b| if link(a, b) { Link::Open } else { Link::Held });
        };
        part(&mut world, None);
        let (now, placement) = (world.now, world.shards[0].placement.clone());
        match is_sweep {
            true => world.call(asker).sweep(now, 0, placement, 0),
            false => drop(world.call(asker).poll(now, vec![(0, [].into())])),
        }
        for (wiped, leader) in [(second, relay), (third, relay), (relay, second)] {
            world.elect(0, leader);
            world.run(10);
            world.restart_wiped(wiped);
            part(&mut world, Some(wiped));
            world.run(10);
            part(&mut world, None);
            world.expect_within(50, "catch-up", |world| world.witness(wiped).is_restored(0));
        }
        world.run(2_000);
        assert!(world.witness(asker).accepted(0).head().length < head.length);
        if is_sweep {
            assert_eq!(world.witness(asker).unheard(0), [second, third].into());
        } else {
            let is_empty =
                |it: &Event| matches!(it, Event::Polled { ceilings, .. } if ceilings == &[None]);
            assert!(world.events.iter().any(|(_, event)| is_empty(event)), "{:?}", world.events);
        }
    }
}

/// One holder of N is wiped, answers with nothing, and catches up. Only then are the other two written off.
#[test]
fn a_write_off_does_not_complete_the_answers_from_before_it() {
    let mut world = five_nodes();
    let [relay, wiped, third, asker, other] = relay_first(&world);
    world.elect(0, relay);
    world.isolate([relay, wiped, third]);
    world.rotate_and_wait(0);
    world.isolate([wiped, asker, other]);
    world.restart_wiped(wiped);
    // The first sweep makes its start known.
    for _ in 0..2 {
        let (now, placement) = (world.now, world.shards[0].placement.clone());
        world.call(asker).sweep(now, 0, placement, 0);
        world.run(1_000);
    }
    world.isolate([asker, other]);
    world.expect_within(5_000, "catch-up", |world| world.witness(wiped).is_restored(0));
    order(&mut world, asker, Order::WriteOff { nodes: vec![relay, third] });
    world.run(5_000);
    assert_eq!(world.witness(asker).unheard(0), [wiped].into());
}

/// Here 7 of 15 lose their disks, and the one other node that has N is cut off.
#[test]
fn fourteen_of_fifteen_are_no_substitute_for_a_sure_majority() {
    let mut world = World::founded(1, 15, 1);
    let voters = world.shards[0].placement.voters.clone();
    let others = world.nodes().filter(|node| !voters.contains(node));
    let holders: Vec<_> = voters.iter().copied().chain(others).take(8).collect();
    world.isolate(holders.clone());
    let head = world.rotate_and_wait(0);

    holders[..7].iter().for_each(|&node| world.restart_wiped(node));
    world.isolate([holders[7]]);
    world.lose_records(0, 0);
    world.elect_unanimously(0, voters[0]);
    world.run(5_000);
    assert_eq!(world.shards[0].phase, Phase::Sweeping);

    world.heal();
    world.expect_within(5_000, "the sweep", World::is_settled);
    assert_eq!(world.shards[0].head(), head);
}

/// A shard that was only cut off is written off and rebuilt. Nothing here can stop its old replicas
/// from deciding among themselves, which is why write-offs must be true. But they never count as
/// witnesses again, and the old lineage can neither extend the ledger nor take it back.
#[test]
fn written_off_replicas_neither_witness_nor_return() {
    let mut world = five_nodes();
    let old = world.shards[0].placement.clone();
    world.isolate([0, 1]);
    world.rotate(0);

    order(&mut world, 2, Order::WriteOff { nodes: vec![0, 1] });
    order(&mut world, 2, Order::Rebuild { shard: 0, lineage: 1, replicas: vec![2, 3, 4] });
    world.lose_records(0, 0);
    world.shards[0].placement = world.witness(2).placement(0);
    world.elect_unanimously(0, 2);
    world.expect_within(5_000, "the rebuild", |world| world.shards[0].is_serving());
    let head = world.rotate_and_wait(0);

    // The written-off nodes come back and node 4 is cut off: four answer, but only two count.
    world.isolate([4]);
    world.rotate(0);
    world.run(5_000);
    assert_eq!(world.shards[0].reported, head);

    let now = world.now;
    world.call(0).sweep(now, 0, old, 0);
    world.heal();
    world.expect_within(10_000, "recovery", World::has_converged);
    assert_eq!(superseded_by(&world, 0).map(|placement| placement.lineage), Some(1));
}

/// The shard moves to a new roster while its old leader and most old witnesses are cut off. If the
/// move counted in the new roster alone, the old one would go on as a second majority.
#[test]
fn a_new_roster_needs_a_majority_of_the_old() {
    let mut world = five_nodes();
    let newcomers: Vec<_> = (0..5).map(|_| world.add_host()).collect();
    newcomers.iter().for_each(|&node| world.start(node));
    world.order_roster(&newcomers, &[1, 2, 3, 4]);
    world.expect_within(10_000, "admission", World::has_converged);
    let before = world.shards[0].head();

    world.isolate([1, 2, 3, 4]);
    world.append(0, Record::Witnesses(1));
    let head = world.rotate(0);
    world.run(5_000);
    assert_eq!(world.shards[0].reported, before);

    world.heal();
    world.expect_within(10_000, "the change", World::has_converged);
    (0..5).for_each(|node| world.stop(node));
    assert_eq!(world.refresh(5, 0), Some(head));
}

/// Node 4 missed N, and the answers reach it before N does. A ceiling from its own copy would hide N.
#[test]
fn a_ceiling_has_all_that_any_answer_spoke_of() {
    let mut world = five_nodes();
    world.isolate([4]);
    let head = world.rotate_and_wait(0);
    world.drop_packets_in_flight();
    world.heal();
    let now = world.now;
    world.call(4).poll(now, vec![(0, Default::default())]);
    world.run(5_000);
    let ceiling = world.events.iter().find_map(|(_, event)| match event {
        Event::Polled { ceilings, .. } => ceilings[0].as_ref(),
        _ => None,
    });
    assert_eq!(ceiling.map(|it| it.head), Some(head));
}

/// A reader that knows only the old roster must follow the ledger to the new one.
#[test]
fn a_sweep_of_the_old_roster_goes_on_to_the_new() {
    let mut world = five_nodes();
    let newcomers: Vec<_> = (0..5).map(|_| world.add_host()).collect();
    newcomers.iter().for_each(|&node| world.start(node));
    world.order_roster(&newcomers, &[1, 2, 3, 4]);
    world.expect_within(10_000, "admission", World::has_converged);

    // The old witnesses acknowledge the change, but never hear that it passed.
    world.append(0, Record::Witnesses(1));
    world.run(2);
    world.set_links(|from, to| {
        if from > 4 && to > 0 && to < 5 || from == 0 && to < 5 { Link::Cut } else { Link::Open }
    });
    let head = world.rotate_and_wait(0);

    world.isolate([1, 2, 3, 4]);
    world.lose_records(0, 0);
    world.elect_unanimously(0, 1);
    world.run(5_000);
    assert_eq!(world.shards[0].phase, Phase::Sweeping);

    world.heal();
    world.expect_within(10_000, "the sweep", World::has_converged);
    assert_eq!(world.shards[0].head(), head);
}

/// The founders are a minority by now, and all of the only roster that their ledger names. Their disks
/// are empty, or from just after the others were admitted.
#[test]
fn a_sweep_by_founders_that_lost_their_disks_waits_for_the_nodes_that_joined_later() {
    for is_wiped in [true, false] {
        let mut world = five_nodes();
        let newcomers: Vec<_> = (0..6).map(|_| world.add_host()).collect();
        newcomers.iter().for_each(|&node| world.start(node));
        world.order_roster(&newcomers, &[]);
        world.expect_within(10_000, "admission", World::has_converged);
        let backups = Vec::from_iter(world.hosts[..5].iter().map(|host| host.disk.snapshot()));
        world.append(0, Record::Witnesses(1));
        let head = world.rotate_and_wait(0);
        world.expect_within(10_000, "gossip", World::has_converged);

        world.isolate(0..5);
        (0..5).for_each(|node| world.stop(node));
        for (host, backup) in world.hosts.iter().zip(&backups) {
            if is_wiped { host.disk.wipe() } else { host.disk.restore(backup) }
        }
        (0..5).for_each(|node| world.start(node));
        world.lose_records(0, 0);
        world.elect_unanimously(0, 0);
        world.run(10_000);
        assert_eq!(world.shards[0].phase, Phase::Sweeping);
        assert_eq!(world.witness(0).unheard(0), newcomers.iter().copied().collect());

        world.heal();
        world.expect_within(20_000, "the sweep", World::is_settled);
        assert_eq!(world.shards[0].head(), head);
    }
}

/// The blank ones have lost what they recall too, so they cannot say that the fleet never grew.
#[test]
fn a_sweep_that_has_heard_everyone_waits_unless_most_are_not_blank() {
    for (nodes, blank) in [(3, 1), (3, 2), (3, 3), (4, 1), (4, 2), (5, 2), (5, 3), (6, 3)] {
        let mut world = World::founded(1, nodes, 1);
        let head = world.rotate_and_wait(0);
        world.expect_within(10_000, "gossip", World::has_converged);
        world.nodes().for_each(|node| world.stop(node));
        for node in 0..blank {
            world.restart_wiped(node);
            world.call(node).admit_blankness();
        }
        (blank..nodes).for_each(|node| world.start(node));
        world.lose_records(0, 0);
        let leader = world.founding.planned(0)[0];
        world.elect_unanimously(0, leader);
        world.run(10_000);
        if 2 * blank < nodes {
            assert!(world.is_settled() && world.shards[0].head() == head, "{blank} of {nodes}");
        } else {
            assert_eq!(world.shards[0].phase, Phase::Sweeping, "{blank} of {nodes}");
            assert_eq!(world.witness(leader).unheard(0), (0..blank).collect());
        }
    }
}

/// Three founders of five may alone have held a record, though they are a minority of today's eleven.
#[test]
fn nor_may_most_of_an_older_roster_be_blank_while_it_witnesses_the_shard() {
    let mut world = five_nodes();
    let newcomers: Vec<_> = (0..6).map(|_| world.add_host()).collect();
    newcomers.iter().for_each(|&node| world.start(node));
    world.order_roster(&newcomers, &[]);
    world.expect_within(10_000, "admission", World::has_converged);
    world.isolate(0..3);
    world.rotate_and_wait(0);
    world.nodes().for_each(|node| world.stop(node));
    world.heal();
    for node in 0..3 {
        world.restart_wiped(node);
        world.call(node).admit_blankness();
    }
    (3..11).for_each(|node| world.start(node));
    world.lose_records(0, 0);
    world.elect_unanimously(0, 3);
    world.run(10_000);
    assert_eq!(world.shards[0].phase, Phase::Sweeping);
    assert_eq!(world.witness(3).unheard(0), (0..3).collect());
}

/// Two founders missed the growth. The other three are rolled back to just after it, so they know the
/// new roster and recall nobody beyond it. The ledger that is swept does not name that roster yet.
#[test]
fn a_sweep_waits_for_a_roster_that_an_answer_names() {
    for sweeper in [0, 1] {
        let mut world = World::founded(1, 5, 2);
        let (fleet, shard) = (world.fleet_shard(), 1 - world.fleet_shard());
        [fleet, shard].into_iter().for_each(|id| world.elect(id, 2));
        let newcomers: Vec<_> = (0..6).map(|_| world.add_host()).collect();
        world.isolate([0, 1]);
        newcomers.iter().for_each(|&node| world.start(node));
        world.order_roster(&newcomers, &[]);
        world.run(10_000);
        let backups = Vec::from_iter(world.hosts[2..5].iter().map(|host| host.disk.snapshot()));
        world.append(shard, Record::Witnesses(1));
        let head = world.rotate_and_wait(shard);

        (2..5).for_each(|node| world.stop(node));
        world.hosts[2..5].iter().zip(&backups).for_each(|(host, it)| host.disk.restore(it));
        world.drop_packets_in_flight();
        world.isolate(0..5);
        (2..5).for_each(|node| world.start(node));
        world.lose_records(shard, 0);
        world.elect_unanimously(shard, sweeper);
        world.run(10_000);
        assert_eq!(world.shards[shard as usize].phase, Phase::Sweeping);

        world.heal();
        world.expect_within(20_000, "the sweep", |it| it.shards[shard as usize].is_serving());
        assert_eq!(world.shards[shard as usize].head(), head);
    }
}

/// The fleet committee's own shard is lost with 7 of 15 nodes. The orders that repair it cannot go
/// through that shard, so they spread and are kept without it.
#[test]
fn the_fleet_shard_is_rebuilt_by_detached_orders() {
    let mut world = World::founded(1, 15, 1);
    let head = world.rotate_and_wait(0);
    let voters = world.shards[0].placement.voters.clone();
    let mut survivors: Vec<_> = world.nodes().filter(|node| !voters.contains(node)).collect();
    let dead: Vec<_> = voters.into_iter().chain(survivors.drain(..2)).collect();
    dead.iter().for_each(|&node| world.stop(node));
    world.lose_records(0, 0);

    let replicas = survivors[..5].to_vec();
    order(&mut world, survivors[7], Order::WriteOff { nodes: dead });
    order(
        &mut world,
        survivors[7],
        Order::Rebuild { shard: 0, lineage: 1, replicas: replicas.clone() },
    );
    let knows = |world: &World, node| {
        world.witness(node).written_off().len() == 7
            && world.witness(node).placement(0).voters == replicas
    };
    world
        .expect_within(100, "the orders", |world| survivors.iter().all(|&node| knows(world, node)));

    world.shards[0].placement = world.witness(replicas[0]).placement(0);
    world.elect_unanimously(0, replicas[0]);
    world.expect_within(5_000, "the rebuild", World::is_settled);
    assert_eq!(world.shards[0].head(), head);
    world.rotate_and_wait(0);

    world.restart(survivors[6]);
    assert!(knows(&world, survivors[6]), "orders are on disk");
    world.restart_wiped(survivors[7]);
    world.expect_within(5_000, "relearning", |world| knows(world, survivors[7]));
}

/// Replicas that a move retired are rolled back and elect each other. They are shown the newer
/// placement, and the true leader keeps its ballot.
#[test]
fn retired_replicas_are_superseded_without_disturbing_the_leader() {
    let mut world = five_nodes();
    let old = world.shards[0].placement.clone();
    let new = Placement { version: 1, voters: vec![0, 1, 2], ..Placement::default() };
    world.shards[0].placement = new.clone();
    world.append(0, Record::Placement(new.clone()));
    world.run(100);

    world.restart_wiped(4);
    let now = world.now;
    world.call(4).sweep(now, 0, old, 0);
    world.expect_within(1_000, "the sweep", |world| superseded_by(world, 4) == Some(&new));
    world.isolate([3, 4]);
    world.rotate(0);
    let disturbed = world.run_until(1_000, |world| world.shards[0].phase != Phase::Serving);
    assert!(disturbed.is_none() && world.shards[0].is_at_rest());
}

/// Only one node has N, from a leader that died. A read that sees N there must leave it on a majority,
/// or the next read could go back to N-1.
#[test]
fn a_fallback_read_writes_back_before_it_answers() {
    // A question that passes through the others leaves N with them anyway, so each node has its turn.
    for (holder, absent) in (1..5).flat_map(|a| (1..5).map(move |b| (a, b))).filter(|(a, b)| a != b)
    {
        let mut world = five_nodes();
        world.isolate([0, holder]);
        let head = world.rotate(0);
        world.run(10);
        world.stop(0);
        world.isolate([0, absent]);
        assert_eq!(world.refresh(holder, 0), Some(head));
        let holders = (1..5).filter(|&node| world.witness(node).view(0, head).unwrap().is_some());
        assert_eq!(holders.count(), 3, "node {holder} without node {absent}");
    }
}

/// The wiped node has copied the ledger, but its disk has no room for it.
#[test]
fn a_witness_is_restored_only_once_it_has_synced_what_it_copied() {
    let mut world = five_nodes();
    world.isolate([4]);
    world.restart_wiped(4);
    world.run(100);
    world.hosts[4].disk.set_capacity(0);
    world.heal();
    world.expect_within(10_000, "catching up", |world| world.witness(4).is_sure(0));
    world.run(1_000);
    assert!(!world.witness(4).is_restored(0));
    world.hosts[4].disk.set_capacity(u64::MAX);
    world.expect_within(10_000, "the sync", |world| world.witness(4).is_restored(0));
}

/// A reported link survives a power cut of the whole fleet at the moment it is reported.
#[test]
fn an_acknowledgement_waits_for_the_disk() {
    // A quick disk would finish its sync during the second round in any case.
    let disks: [fn(&mut _) -> u64; 2] = [|_| 2, |_| 200];
    for sync_ms in disks {
        let mut world = five_nodes();
        world.sync_ms = sync_ms;
        let head = world.rotate_and_wait(0);
        (0..5).for_each(|node| world.restart(node));
        world.lose_records(0, 0);
        world.restart_wiped(0);
        world.elect_unanimously(0, 1);
        world.expect_within(5_000, "the sweep", World::is_settled);
        assert_eq!(world.shards[0].head(), head);
    }
}

/// A leader's confirmation is delayed past a rotation and a restart of the witness that asked.
#[test]
fn an_answer_to_an_earlier_start_makes_nobody_sure() {
    let mut world = five_nodes();
    let node = relay_first(&world)[4];
    world.set_links(move |_, to| if to == node { Link::Held } else { Link::Open });
    world.restart(node);
    world.run(50);

    world.stop(node);
    world.start(node);
    world.set_links(move |from, _| if from == node { Link::Cut } else { Link::Open });
    world.run(200);
    assert!(!world.witness(node).is_sure(0));
}

/// A relay already has a question with the leader, whose answer is on its way. A witness that
/// restarts after that must wait for the next round.
#[test]
fn a_question_that_arrives_late_is_not_given_the_earlier_answer() {
    let mut world = five_nodes();
    let [relay, leader, early, late, _] = relay_first(&world);
    world.elect(0, leader);
    world.set_links(
        move |from, to| if (from, to) == (leader, relay) { Link::Held } else { Link::Open },
    );
    world.restart(early);
    world.run(20);

    let head = world.rotate(0);
    world.run(20);
    world.restart_wiped(late);
    world.run(20);
    world.set_links(
        move |from, to| if (from, to) == (relay, leader) { Link::Cut } else { Link::Open },
    );
    world.run(50);
    assert_eq!(world.shards[0].reported, head);
    assert!(world.witness(early).is_sure(0) && !world.witness(late).is_sure(0));
}

/// A witness may have made a promise to the sweep and lost it. Until the shard has the sweep's
/// ballot, there is nothing for it to catch up to that would restore the promise.
#[test]
fn a_witness_does_not_catch_up_during_a_sweep() {
    let mut world = five_nodes();
    world.isolate([0, 1]);
    world.elect_unanimously(0, 0);
    world.run(10);
    world.publish(0);
    world.restart_wiped(1);
    // It meets enough of the fleet, and the sweep has neither a sure majority nor everyone.
    world.restart(2);
    world.isolate([4]);
    world.run(5_000);
    assert!(!world.witness(1).is_sure(0));
}

/// Past the bound: N's only surviving copy is written off while everyone else restarts.
/// N is lost. The node that had it must not serve a chain of its own, nor drop what may be the last copy.
#[test]
fn past_the_bound_a_witness_keeps_its_history_and_asks_to_be_stopped() {
    let mut world = five_nodes();
    let parent = world.shards[0].head();
    world.isolate([0, 1, 2]);
    let lost = world.rotate_and_wait(0);

    world.shards[0].reported = parent;
    lose_all_but_node_0(&mut world);
    order(&mut world, 3, Order::WriteOff { nodes: vec![0] });
    world.expect_within(5_000, "the sweep", World::is_settled);
    world.rotate_and_wait(0);

    world.heal();
    let is_told = |world: &World| world.events.contains(&(0, Event::Contradicted { shard: 0 }));
    world.expect_within(10_000, "gossip", is_told);
    assert!(world.witness(0).view(0, lost).unwrap().is_some());
    assert!(world.witness(0).view(0, world.shards[0].head()).unwrap().is_none());
}

/// The founders have forgotten the growth altogether, and begun again under higher ballots.
#[test]
fn founders_that_went_back_are_stopped_and_the_later_nodes_go_on() {
    let mut world = five_nodes();
    let newcomers: Vec<_> = (0..6).map(|_| world.add_host()).collect();
    newcomers.iter().for_each(|&node| world.start(node));
    world.order_roster(&newcomers, &[]);
    world.expect_within(10_000, "admission", World::has_converged);
    world.append(0, Record::Witnesses(1));
    let head = world.rotate_and_wait(0);
    world.expect_within(10_000, "gossip", World::has_converged);

    let mut again = five_nodes();
    (0..3).for_each(|_| {
        again.elect_unanimously(0, 0);
        again.expect_within(10_000, "a sweep", World::has_converged);
    });
    for node in 0..5 {
        world.stop(node);
        again.stop(node);
        world.hosts[node as usize].disk.restore(&again.hosts[node as usize].disk.snapshot());
    }
    (0..5).for_each(|node| world.start(node));
    world.run(20_000);
    let told = world.events.iter().filter(|(_, it)| matches!(it, Event::Contradicted { .. }));
    let told = std::collections::BTreeSet::from_iter(told.map(|(node, _)| *node));
    assert_eq!(told, (0..5).collect());
    assert!(newcomers.iter().all(|node| world.witness(*node).witnessed(0).head() == head));
}

#[test]
fn of_two_rebuilds_for_one_lineage_every_node_keeps_the_same() {
    let mut world = five_nodes();
    order(&mut world, 0, Order::Rebuild { shard: 0, lineage: 1, replicas: vec![0, 1, 2] });
    order(&mut world, 4, Order::Rebuild { shard: 0, lineage: 1, replicas: vec![2, 3, 4] });
    let (now, loser) = (world.now, world.witness(0).placement(0));
    world.call(0).sweep(now, 0, loser, 0);
    world.run(1_000);
    assert!(world.nodes().all(|node| world.witness(node).placement(0).voters == [2, 3, 4]));
    assert_eq!(superseded_by(&world, 0), Some(&world.witness(4).placement(0)));
}
