//! Fleets that stall, or that work for nothing. All times are simulated.

use crate::script::Script;
use quorate_core::Load;
use quorate_protocol::*;
use quorate_sim::Scenario;
use rand::Rng;

/// Each shard has an expiry every two seconds, as at the peak. The writes are those of a node with no replica.
#[test]
#[should_panic(expected = "open bug Z80: ")]
fn a_witness_syncs_less_often_than_decisions_expire() {
    const SHARDS: u32 = 40;
    const EXPIRIES_PER_SHARD: u64 = 5;
    let mut script = Script::new(Scenario::calm(SHARDS + 1, 1, SHARDS));
    let is_idle = |id: &NodeId| script.world.metrics(*id).unwrap().shards == 0;
    let witness = script.world.ids().find(is_idle).unwrap();
    let first_at = script.world.now() + 60_000;
    for shard in 0..SHARDS {
        script.turn_to(shard);
        for nth in 0..EXPIRIES_PER_SHARD {
            let at = first_at + 2000 * nth + u64::from(2000 * shard / SHARDS);
            script.open(0, at - script.world.now());
        }
    }
    script.world.sleep(first_at - script.world.now());
    let before = script.world.machine(witness).disk.writes();
    script.world.sleep(2000 * EXPIRIES_PER_SHARD);
    // The disk counts each sync as a write, and so too what is written before it.
    let writes = script.world.machine(witness).disk.writes() - before;
    let expiries = u64::from(SHARDS) * EXPIRIES_PER_SHARD;
    assert!(writes < 2 * expiries, "open bug Z80: {writes} writes for {expiries} expiries");
}

/// Every 200 ms, each node's waiting for a core is drawn anew from the same range.
fn elections_in_15_s(waiting: std::ops::RangeInclusive<u8>) -> u64 {
    let mut script = Script::new(Scenario::calm(15, 5, 3));
    let reads = Vec::from_iter((0..3).map(|shard| {
        script.turn_to(shard);
        script.reading()
    }));
    let elections = |script: &Script| -> u64 {
        script.world.ids().map(|id| script.world.metrics(id).unwrap().elections_won).sum()
    };
    let (before, mut tickets) = (elections(&script), 0..);
    for _ in 0..75 {
        for id in script.world.ids() {
            let waiting = script.world.rng.random_range(waiting.clone());
            script.world.set_load(id, Load { running: 8, waiting });
        }
        for (delay_ms, read) in (0..200).step_by(2).zip(reads.iter().cycle()) {
            script.world.submit_after(delay_ms, 0, tickets.next().unwrap(), read.clone());
        }
        script.world.sleep(200);
    }
    elections(&script) - before
}

#[test]
#[should_panic(expected = "open bug Z81: ")]
fn no_leader_hands_over_where_all_machines_fare_alike() {
    assert_eq!(elections_in_15_s(40..=40), 0);
    let count = elections_in_15_s(10..=70);
    assert!(count < 3, "open bug Z81: three shards had {count} elections");
}
