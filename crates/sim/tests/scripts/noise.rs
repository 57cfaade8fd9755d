//! Machines whose hosts steal their time. All times are simulated.

use crate::script::Script;
use quorate_core::Load;
use quorate_protocol::*;
use quorate_sim::Scenario;
use rand::Rng;
use std::ops::{RangeFrom, RangeInclusive};

const STEP_MS: u64 = 200;

/// Three busy shards on fifteen nodes.
struct Fleet {
    script: Script,
    reads: Vec<Request>,
    tickets: RangeFrom<u64>,
}

impl Fleet {
    fn new() -> Self {
        let mut script = Script::new(Scenario::calm(15, 5, 3));
        let reads = Vec::from_iter((0..3).map(|shard| {
            script.turn_to(shard);
            script.reading()
        }));
        Self { script, reads, tickets: 0.. }
    }

    fn leads(&self, node: NodeId) -> bool {
        self.script.world.metrics(node).unwrap().leading > 0
    }

    /// At each step, every node's waiting is drawn anew from its range, and all of it is stolen.
    fn elections_in(
        &mut self,
        span_ms: u64,
        running: u8,
        waiting: impl Fn(NodeId) -> RangeInclusive<u8>,
    ) -> u64 {
        let Self { script: Script { world, .. }, reads, tickets } = self;
        let won = |world: &quorate_sim::World| -> u64 {
            world.ids().map(|id| world.metrics(id).unwrap().elections_won).sum()
        };
        let before = won(world);
        for _ in 0..span_ms / STEP_MS {
            for id in world.ids() {
                let waiting = world.rng.random_range(waiting(id));
                world.set_load(id, Load { running, waiting, stolen: waiting });
            }
            for (delay_ms, read) in (0..STEP_MS).step_by(2).zip(reads.iter().cycle()) {
                world.submit_after(delay_ms, 0, tickets.next().unwrap(), read.clone());
            }
            world.sleep(STEP_MS);
        }
        won(world) - before
    }
}

#[test]
fn no_leader_hands_over_where_all_machines_fare_alike() {
    assert_eq!(Fleet::new().elections_in(15_000, 8, |_| 40..=40), 0);
    assert_eq!(Fleet::new().elections_in(15_000, 8, |_| 10..=70), 0);
    assert_eq!(Fleet::new().elections_in(15_000, 20, |_| 0..=80), 0);
}

#[test]
fn a_light_or_heavy_shard_soon_leaves_a_machine_that_loses_half_its_time_and_stays_away() {
    for running in [8, 15] {
        let mut fleet = Fleet::new();
        let robbed = fleet.script.replicas(0)[0];
        let waiting = |id| if id == robbed { 45..=60 } else { 0..=12 };
        assert_eq!(fleet.elections_in(5000, running, |_| 0..=12), 0);
        assert_eq!(fleet.elections_in(5000, running, waiting), 1, "{running}");
        assert_eq!(fleet.elections_in(15_000, running, waiting), 0);
        assert!(!fleet.leads(robbed));
    }
}

#[test]
fn a_spell_moves_no_leader_of_a_noisy_fleet_but_a_lasting_starvation_does() {
    let mut fleet = Fleet::new();
    let [leader, heir, ..] = fleet.script.replicas(0)[..] else { panic!("five replicas") };
    let usual = |id| if id == heir { 40..=60 } else { 0..=30 };
    let starving = |id| if id == leader { 95..=95 } else { usual(id) };
    for _ in 0..3 {
        assert_eq!(fleet.elections_in(5000, 5, usual) + fleet.elections_in(600, 5, starving), 0);
    }
    assert_eq!(fleet.elections_in(5000, 5, usual) + fleet.elections_in(3000, 5, starving), 1);
    assert!(!fleet.leads(leader) && !fleet.leads(heir));
}

#[test]
fn a_starved_node_passes_over_an_heir_that_is_pressed_and_serves_again_once_it_is_fed() {
    let mut fleet = Fleet::new();
    let [leader, heir, ..] = fleet.script.replicas(0)[..] else { panic!("five replicas") };
    let usual = |id| if id == heir { 35..=35 } else { 0..=0 };
    let starving = |id| if id == leader { 95..=95 } else { usual(id) };
    assert_eq!(fleet.elections_in(2000, 45, usual) + fleet.elections_in(400, 5, starving), 1);
    assert!(!fleet.leads(heir) && fleet.script.world.metrics(leader).unwrap().starved);
    fleet.elections_in(1000, 5, usual);
    let metrics = fleet.script.world.metrics(leader).unwrap();
    assert!(metrics.slow && !metrics.starved);
}

/// Thirty nodes that share four cores stall each other like this whenever they all have work at once.
#[test]
fn a_leader_with_little_to_do_sits_out_a_stall_on_a_quiet_fleet_but_not_a_starvation() {
    let mut fleet = Fleet::new();
    let leader = fleet.script.replicas(0)[0];
    let starving = |id| if id == leader { 90..=90 } else { 0..=5 };
    assert_eq!(fleet.elections_in(3000, 10, |_| 0..=5) + fleet.elections_in(400, 10, starving), 0);
    assert_eq!(fleet.elections_in(3000, 10, |_| 0..=5), 0);
    assert_eq!(fleet.elections_in(3000, 10, starving), 1);
}

/// Every host steals as much, but a loop notices that only while it is awake, and a leader's is so more often.
#[test]
#[should_panic(expected = "open bug Z81: ")]
fn no_leader_hands_over_for_theft_that_its_followers_only_sleep_through() {
    let (mut fleet, mut elections) = (Fleet::new(), 0);
    for _ in 0..15_000 / STEP_MS {
        let leaders = Vec::from_iter(fleet.script.world.ids().filter(|id| fleet.leads(*id)));
        let waiting = |id| if leaders.contains(&id) { 30..=60 } else { 5..=20 };
        elections += fleet.elections_in(STEP_MS, 8, waiting);
    }
    assert!(elections == 0, "open bug Z81: {elections} elections in 15 s");
}
