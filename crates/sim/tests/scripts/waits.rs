//! A minority's troubles cost the rest a moment, however long they last. All times are simulated.

use crate::script::Script;
use quorate_protocol::*;
use quorate_sim::Scenario;

impl Script {
    /// Sends the requests through `node`, one every `gap_ms`, and gives the wait of each.
    fn waits_for(&mut self, node: NodeId, requests: Vec<Request>, gap_ms: u64) -> Vec<u64> {
        let (start, count) = (self.world.now(), requests.len());
        for (nth, request) in (0..).zip(requests) {
            self.world.submit_after(nth * gap_ms, node, nth, request);
        }
        let mut waits = vec![None; count];
        while waits.contains(&None) {
            for (nth, answer) in self.world.advance(u64::MAX) {
                answer.unwrap_or_else(|why| panic!("request {nth}: {why}"));
                waits[nth as usize] = Some(self.world.now() - start - nth * gap_ms);
            }
        }
        waits.into_iter().flatten().collect()
    }

    fn opens(&mut self, node: NodeId, count: usize) -> Vec<Request> {
        (0..count).map(|_| self.decision(node).0).collect()
    }
}

fn worst(waits: &[u64]) -> u64 {
    *waits.iter().max().unwrap()
}

#[test]
fn a_zone_that_returns_brings_no_second_wave_of_waits() {
    for (seed, heal_after_ms) in [(1, 60_000), (2, 60_000), (3, 2000), (4, 2000)] {
        let mut scenario = Scenario { refusals: false, ..Scenario::calm(15, 5, 20) };
        scenario.tuning.heal_after_ms = heal_after_ms;
        let mut script = Script::seeded(scenario, seed);
        let mut by_shard = Vec::from_iter((0..20).map(|shard| {
            script.turn_to(shard);
            script.opens(0, 120)
        }));
        let mut opens = |rounds: usize| {
            Vec::from_iter((0..rounds * 20).map(|nth| by_shard[nth % 20].remove(0)))
        };
        let zone = Vec::from_iter(script.world.ids().filter(|id| id % 3 == 1));
        script.world.isolate(&zone);
        script.waits_for(0, opens(20), 40);
        script.world.cuts.clear();
        let wait = worst(&script.waits_for(0, opens(100), 6));
        assert!(wait <= 100, "an open waited {wait} ms, with seed {seed}");
        let unready = |id: &NodeId| !script.world.metrics(*id).unwrap().ready;
        assert_eq!(script.world.ids().find(unready), None, "seed {seed}");
    }
}

#[test]
fn two_plain_restarts_do_not_stall_a_shard_for_a_whole_refill() {
    // A narrow window and a slow disk stand for a long history.
    let mut scenario = Scenario::calm(5, 5, 1);
    scenario.tuning.consensus.append_bytes = 1 << 10;
    scenario.tuning.consensus.in_flight_bytes = 2 << 10;
    let mut script = Script::new(scenario);
    let shard = script.replicas(0);
    (0..2000).for_each(|_| script.decide(shard[0]));
    script.cut_power(&shard[4..]);
    script.world.machine(shard[4]).disk.wipe();
    script.world.machine(shard[4]).slow_disk_ms = 30;
    script.start(&shard[4..]);
    script.world.sleep(500);

    script.restart(&shard[2..4]);
    let start = script.world.now();
    // Three of five have restarted, so the first open may be signed for the old generation.
    let first = script.decision(shard[1]).0;
    assert!(matches!(script.insist(shard[1], first), Ok(_) | Err(Refusal::Interrupted)));
    script.decide(shard[1]);
    let wait = script.world.now() - start;
    assert!(wait < 3000, "{wait} ms");
}
