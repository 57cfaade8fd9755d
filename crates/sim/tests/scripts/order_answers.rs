//! A change of the roster sets off moves of the fleet committee's own shard. Its answer waits for none of them.

use crate::script::Script;
use quorate_protocol::fleet::Order;
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario};

/// The slowest witnesses take this long over a write, and so does a wave.
const WAVE_MS: u64 = 700;
const ORDERED: Answer = Ok(Reply::Ordered { roster_version: 1 });

struct Removal {
    script: Script,
    /// The replicas of the fleet committee's shard, the leader first.
    shard: Vec<NodeId>,
    /// It removes both followers.
    order: Request,
}

impl Removal {
    fn new(seed: u64) -> Self {
        let scenario = Scenario { has_one_zone: true, ..Scenario::calm(7, 3, 4) };
        let mut script = Script::seeded(scenario, seed);
        let shard = script.replicas(0);
        for id in script.world.ids() {
            let write_ms = if shard.contains(&id) { WAVE_MS / 4 } else { WAVE_MS };
            script.world.machine(id).slow_lanes_ms.insert(Lane::Witness, write_ms);
        }
        let (put, remove) = (Vec::new(), shard[1..].to_vec());
        let order = script.sign_order(Order::ChangeRoster { from_version: 0, put, remove });
        Self { script, shard, order }
    }

    fn send(&mut self) -> Answer {
        self.script.world.call(self.shard[0], self.order.clone())
    }

    fn assert_is_answered_within(&mut self, limit_ms: u64) {
        let began = self.script.world.now();
        assert_eq!(self.send(), ORDERED);
        let waited_ms = self.script.world.now() - began;
        assert!(waited_ms < limit_ms, "it waited for {waited_ms} ms");
    }
}

/// A joint membership would join the second wave, which would then need the slow newcomers too.
#[test]
fn an_order_is_answered_after_its_own_two_waves() {
    (0..8).for_each(|seed| Removal::new(seed).assert_is_answered_within(5 * WAVE_MS / 2));
}

#[test]
fn a_retried_order_does_not_wait_for_the_records_of_its_moves() {
    for seed in 0..8 {
        let mut it = Removal::new(seed);
        assert_eq!(it.send(), ORDERED);
        for _ in 0..10 {
            it.assert_is_answered_within(WAVE_MS / 4);
            it.script.world.sleep(WAVE_MS / 10);
        }
    }
}

/// The shard is cut off before the first wave, or between the two.
#[test]
fn a_retried_order_still_waits_for_its_own_record() {
    for (seed, cut_after_ms) in (0..4).flat_map(|seed| [(seed, 100), (seed, WAVE_MS + 100)]) {
        let mut it = Removal::new(seed);
        it.script.world.submit(it.shard[0], 0, it.order.clone());
        it.script.world.sleep(cut_after_ms);
        it.script.world.isolate(&it.shard);
        for _ in 0..3 {
            let answer = it.send();
            assert!(matches!(answer, Err(Failure::Unknown(_))), "seed {seed}: {answer:?}");
        }
        it.script.world.cuts.clear();
        assert_eq!(it.script.insist(it.shard[0], it.order).map_err(Into::into), ORDERED);
    }
}

/// The move waits for the second wave, so that must come though no answer waits for it.
#[test]
fn the_shard_moves_though_its_leader_restarts_between_the_waves_and_nobody_retries() {
    for seed in 0..8 {
        let Removal { mut script, shard, order } = Removal::new(seed);
        script.world.submit(shard[0], 0, order);
        script.world.sleep(WAVE_MS + 100);
        script.restart(&shard[..1]);
        let asked = script.others(&shard)[0];
        let has_left =
            |it: &mut Script| it.replicas(asked).iter().all(|id| !shard[1..].contains(id));
        script.await_that("the shard has moved", has_left);
    }
}
