//! Fleets that stall, or that work for nothing. All times are simulated.

use crate::script::Script;
use quorate_protocol::*;
use quorate_sim::Scenario;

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
