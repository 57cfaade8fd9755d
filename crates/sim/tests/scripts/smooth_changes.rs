//! How long requests wait while the fleet grows, shrinks and loses a zone. Node N lies in zone N % 3.

use crate::script::Script;
use crate::zones::seeds;
use quorate_protocol::fleet::Order;
use quorate_protocol::{NodeId, Request, Topic};
use quorate_sim::{Scenario, node, operator};
use std::collections::BTreeMap;

const SHARDS: u32 = 6;
/// A client that is turned away sooner than this has time to ask another node.
const LONGEST_WAIT_MS: u64 = 900;
/// These neither join nor leave, so they turn nobody away.
const STAYING: std::ops::Range<NodeId> = 0..5;

fn fleet(nodes: u32, seed: u64) -> Script {
    let (latency_ms, sync_ms) = [(1, 1), (5, 20)][seed as usize % 2];
    let scenario = Scenario {
        latency_ms,
        sync_ms,
        refusals: seed % 4 < 2,
        ..Scenario::calm(nodes, 5, SHARDS)
    };
    let mut script = Script::seeded(scenario, seed);
    script.world.keep_frames_in_order();
    script.world.sleep(3000);
    script
}

impl Script {
    /// Asks every shard by way of every running node, ten times a second. Returns the late answers.
    fn late_answers(&mut self, span_ms: u64) -> Vec<String> {
        let (world, mut asked, mut late) = (&mut self.world, BTreeMap::new(), Vec::new());
        let (began, mut tickets) = (world.now(), 0..);
        while world.now() < began + span_ms || !asked.is_empty() {
            let (now, running) = (world.now(), world.ids().filter(|id| world.is_up(*id)));
            for via in Vec::from_iter(running.filter(|_| now < began + span_ms)) {
                for (shard, ticket) in (0..SHARDS).zip(&mut tickets) {
                    let topic = Topic::Inbox { key: operator(1).1.key, shard };
                    world.submit(via, ticket, Request::Pending { topic, after: None, limit: 1 });
                    asked.insert(ticket, (now, via, shard));
                }
            }
            while world.now() < now + 100 {
                for (ticket, answer) in world.advance(now + 100) {
                    let (at, via, shard) = asked.remove(&ticket).unwrap();
                    let (waited, at, failure) = (world.now() - at, at - began, answer.err());
                    if waited > LONGEST_WAIT_MS || failure.is_some() && STAYING.contains(&via) {
                        late.push(format!(
                            "{waited} ms from {at}, shard {shard} by node {via}: {failure:?}"
                        ));
                    }
                }
            }
        }
        late
    }
}

fn assert_smooth(story: impl Fn(u64) -> Vec<String>) {
    let late = seeds("SMOOTH_SEEDS", 4).map(|seed| (seed, story(seed)));
    let late = late.filter_map(|(seed, all)| {
        Some((seed, all.len(), all.first()?.clone(), all.last()?.clone()))
    });
    let late = Vec::from_iter(late.map(|it| format!("{it:?}")));
    assert!(late.is_empty(), "{}", late.join("\n"));
}

#[test]
fn no_request_waits_a_second_while_the_fleet_grows() {
    assert_smooth(|seed| {
        let mut script = fleet(9, seed);
        let put =
            Vec::from_iter((9..18).map(|_| node(script.world.add_machine((0..18).collect()))));
        script.order(0, Order::ChangeRoster { from_version: 0, put, remove: Vec::new() }).unwrap();
        script.late_answers(15_000)
    });
}

#[test]
fn no_request_waits_a_second_while_the_fleet_shrinks() {
    assert_smooth(|seed| {
        let (mut script, remove) = (fleet(15, seed), (5..15).collect());
        script.order(0, Order::ChangeRoster { from_version: 0, put: Vec::new(), remove }).unwrap();
        script.late_answers(15_000)
    });
}

#[test]
fn no_request_waits_a_second_when_a_zone_is_lost() {
    assert_smooth(|seed| {
        let mut script = fleet(15, seed);
        let before = script.late_answers(1000);
        script.cut_power(&Vec::from_iter((0..15).filter(|id| id % 3 == seed as NodeId % 3)));
        [before, script.late_answers(5000)].concat()
    });
}
