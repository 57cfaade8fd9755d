//! Fallback reads of a ledger whose last active mark has reached only some witnesses.
//!
//! The world itself fails a test when a read misses a link that was shown. One node reads for all, and a read
//! has several steps, so each schedule is played with several holders and at each moment.

use quorate_protocol::ledger::{Head, Record};
use quorate_protocol::{NodeId, ShardId};

use crate::world::{Traffic, World};

const LEADER: NodeId = 0;

/// Only the leader and `holders` know that the last link is active.
fn marked_at(nodes: u32, holders: &[NodeId]) -> (World, ShardId, Head) {
    let mut world = World::founded(1, nodes, 2);
    let shard = 1 - world.fleet_shard();
    world.elect(shard, LEADER);
    world.shards[shard as usize].holds_seals = true;
    let head = world.seal(shard);
    world.run(1000);
    world.isolate([&[LEADER], holders].concat());
    world.activate(shard);
    world.run(60_000);
    (world, shard, head)
}

/// Begins a read, and pauses `slow` after a while. The read must still succeed.
fn read_while_they_pause(world: &mut World, shard: ShardId, slow: &[NodeId], after_ms: u64) {
    let asker = (1..5).find(|it| !slow.contains(it)).unwrap();
    world.start_refresh(asker, &[shard]);
    world.run(after_ms);
    slow.iter().for_each(|it| world.hosts[*it as usize].paused_until = world.now + 500);
    world.expect_within(10_000, "the read", |it| !it.is_refreshing());
}

#[test]
fn a_read_that_meets_the_only_holder_of_a_mark_passes_it_on() {
    for holder in 1..5 {
        let (mut world, shard, head) = marked_at(5, &[holder]);
        world.stop(LEADER);
        world.drop_packets_in_flight();
        let others = Vec::from_iter((1..5).filter(|it| *it != holder));
        for away in [others[0], holder] {
            world.isolate([away]);
            world.run(5000);
            assert_eq!(world.refresh(others[1], shard), Some(head));
        }
    }
}

#[test]
fn a_witness_that_has_forgotten_its_mark_does_not_count() {
    for (slow, forgetful) in [(1, 2), (2, 1), (3, 4)] {
        for after_ms in 0..20 {
            let (mut world, shard, _) = marked_at(5, &[slow, forgetful]);
            [LEADER, forgetful].into_iter().for_each(|it| world.stop(it));
            world.heal();
            world.start(forgetful);
            world.run(5000);
            read_while_they_pause(&mut world, shard, &[slow], after_ms);
        }
    }
}

/// The new roster keeps two holders of the mark among its five, and the leader dies before the change has passed.
#[test]
fn a_majority_of_the_next_roster_knows_the_mark() {
    for holders in [[1, 2, 3], [3, 2, 1], [4, 5, 6]] {
        for after_ms in 0..30 {
            let (mut world, shard, _) = marked_at(7, &holders);
            world.heal();
            world.elect(world.fleet_shard(), holders[1]);
            world.order_roster(&[], &[LEADER, holders[0]]);
            world.run(5000);
            world.append(shard, Record::Witnesses(1));
            world.run(1);
            world.stop(LEADER);
            world.run(5000);
            read_while_they_pause(&mut world, shard, &holders, after_ms);
        }
    }
}

/// A fleet whose one shard has sealed before, and whose gossip has nothing left to say.
fn sealing(nodes: u32, sync_ms: fn(&mut rand::rngs::SmallRng) -> u64) -> World {
    let mut world = World::founded(1, nodes, 1);
    world.seal(0);
    world.run(10_000);
    (world.sync_ms, world.traffic) = (sync_ms, Traffic::default());
    world
}

fn await_showing(world: &mut World, head: Head) -> u64 {
    world.expect_within(2000, "the rotation", |it| it.shards[0].shown == head)
}

#[test]
fn a_calm_rotation_takes_two_waves_with_a_seal_or_without() {
    for rotate in [World::rotate, World::seal] {
        let mut world = sealing(5, |_| 2);
        let head = rotate(&mut world, 0);
        assert_eq!(await_showing(&mut world, head), 2 * (1 + 2 + 1));
        assert_eq!(world.traffic.messages, 2 * (4 + 4));
    }
}

/// The record that begins sealing is a change too, and is active before the link is.
#[test]
fn the_first_seal_of_a_ledger_has_no_wave_for_its_mark_either() {
    let mut world = World::founded(1, 5, 1);
    world.rotate_and_wait(0);
    world.run(10_000);
    world.bytes_per_ms = Some(u64::MAX);
    let head = world.seal(0);
    await_showing(&mut world, head);
    assert!(world.sent.contains_key("wave-announce") && !world.sent.contains_key("wave-mark"));
}

#[test]
fn a_seal_is_activated_before_its_announcement_only_on_quick_disks() {
    let disks: [fn(&mut _) -> u64; 2] = [|_| 50, |_| 200];
    let waits = disks.map(|sync_ms| {
        let mut world = sealing(5, sync_ms);
        let head = world.seal(0);
        world.expect_within(2000, "the activation", |it| it.shards[0].active() == head);
        await_showing(&mut world, head)
    });
    assert_eq!(waits, [1 + 50 + 1, 1 + 1]);
}

/// The host is late with the activation, so the mark goes by itself, and is back before the announcement.
#[test]
fn a_seal_that_is_marked_still_waits_for_its_announcement() {
    let mut world = sealing(5, |_| 50);
    world.shards[0].holds_seals = true;
    let head = world.seal(0);
    world.run(60);
    world.activate(0);
    assert_eq!(world.shards[0].active(), head);
    assert!(60 + await_showing(&mut world, head) >= 2 * (1 + 50 + 1));
}

#[test]
fn the_mark_that_an_announcement_has_carried_outlasts_the_leader() {
    let mut world = sealing(5, |_| 2);
    let head = world.seal(0);
    await_showing(&mut world, head);
    let leader = world.shards[0].leader.unwrap();
    world.stop(leader);
    assert_eq!(world.refresh((leader + 1) % 5, 0), Some(head));
}
