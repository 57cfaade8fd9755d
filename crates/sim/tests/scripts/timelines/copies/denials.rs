//! Every ledger of the copy merely extends the original's. Only that most of the fleet has never had those records
//! shows where its disk is from (Y205, K2).

use crate::items::Item;
use crate::script::Script;
use quorate_core::{Data, Stop, timeline};
use quorate_protocol::fleet::Order;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::{Scenario, pick};
use quorate_store::SimImage;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::sync::Arc;

impl Script {
    /// Copies every machine, and returns the disks of these nodes once the copy has done something. The original goes on.
    fn drill(
        &mut self,
        nodes: &[NodeId],
        has_memory: bool,
        deed: impl FnOnce(&mut Self),
    ) -> Vec<(NodeId, SimImage)> {
        self.world.sleep(3000);
        let (all, turn) = (self.others(&[]), (self.name, self.epoch.clone()));
        let (disks, memories) = (self.back_up(&all), self.snapshots());
        if !has_memory {
            self.world.drop_frames();
            self.restore(&disks);
        }
        deed(self);
        self.world.sleep(10_000);
        self.cut_power(&all);
        let foreign = self.back_up(nodes);
        self.world.drop_frames();
        self.resume_all(&memories);
        (self.name, self.epoch) = turn;
        foreign
    }

    fn is_contradicted(&mut self, node: NodeId) -> bool {
        matches!(self.world.machine(node).stopped, Some(Stop::Contradicted { .. }))
    }

    fn give_up_shards(&mut self, node: NodeId, shards: &[ShardId]) {
        self.cut_power(&[node]);
        let disk = Arc::new(self.world.machine(node).disk.clone());
        timeline::give_up(disk, shards, self.world.scenario.shards).unwrap();
        self.start(&[node]);
    }

    fn assert_has_kept(&mut self, payment: &Item) {
        self.world.sleep(20_000);
        for id in self.others(&[]) {
            assert_eq!(self.view(id).epoch, self.epoch, "node {id}");
        }
        assert_eq!(self.outcome(0, payment), Ok(Outcome::Approved));
    }
}

#[test]
fn no_copy_wins_over_an_original_that_runs() {
    super::super::random::play_each("0..40", |seed| {
        let rng = &mut SmallRng::seed_from_u64(!seed);
        let (nodes, replicas) = pick(rng, &[(3, 3), (5, 5), (7, 5), (9, 5)]);
        let mut script = Script::seeded(Scenario::calm(nodes, replicas, 2), seed);
        let [other, payer] = [0, 1].map(|shard| {
            script.turn_to(shard);
            (script.name, script.epoch.clone())
        });
        let mut foreign = script.others(&[0]);
        foreign.shuffle(rng);
        foreign.truncate(rng.random_range(1..=replicas as usize / 2));
        let disks = script.drill(&foreign, rng.random(), |it| it.rotate_apart(0, 2));
        if rng.random() {
            (script.name, script.epoch) = other;
            script.rotate(0);
            (script.name, script.epoch) = payer;
        }
        let payment = script.approved(0);
        script.restore(&disks);
        script.world.sleep(15_000);
        assert_eq!(script.view(0).epoch, script.epoch, "the copy on {foreign:?} has won");
        assert!(foreign.iter().all(|id| script.is_contradicted(*id)), "{foreign:?}");
        foreign.iter().for_each(|id| script.give_up_shards(*id, &[0, 1]));
        script.assert_has_kept(&payment);
    });
}

#[test]
fn a_disk_that_gives_up_one_shard_wins_no_other() {
    for seed in 0..8 {
        let mut script = Script::seeded(Scenario::calm(5, 5, 2), seed);
        let [other, payer] = [0, 1].map(|shard| {
            script.turn_to(shard);
            (script.name, script.epoch.clone())
        });
        let disks = script.drill(&[4], false, |it| it.rotate_apart(0, 2));
        (script.name, script.epoch) = other;
        script.rotate(0);
        (script.name, script.epoch) = payer;
        let payment = script.approved(0);
        script.cut_power(&script.others(&[]));
        script.restore(&disks);
        script.start(&script.others(&[4]));
        script.world.sleep(10_000);
        script.give_up_shards(4, &[0]);
        script.world.sleep(20_000);
        assert!(script.is_contradicted(4), "seed {seed}");
        script.give_up_shards(4, &[0, 1]);
        script.assert_has_kept(&payment);
    }
}

/// The copy's disk, an empty one and one that lags are a majority, and the empty node needs the roster.
#[test]
fn a_node_that_lacks_the_roster_does_not_get_it_with_a_copys_records() {
    for seed in 0..8 {
        let mut script = Script::seeded(Scenario::calm(5, 5, 1), seed);
        let (all, [foreign, empty, lagging]) = (script.others(&[]), [4, 3, 2]);
        let retention = Order::SetRetention { from_version: 0, retention_ms: Some(1 << 35) };
        script.order(0, retention).unwrap();
        script.world.sleep(5000);
        let disks = script.drill(&[foreign], false, |it| it.rotate_apart(0, 2));
        script.cut_power(&[lagging]);
        script.rotate(0);
        script.cut_power(&all);
        script.world.machine(empty).disk.wipe();
        script.world.machine(empty).data = Data::Blank;
        script.restore(&disks);
        script.start(&[empty, lagging]);
        script.world.sleep(30_000);
        let held = |id| script.world.core(id).unwrap().witness().accepted(0).head();
        assert_eq!(held(empty), held(lagging), "seed {seed}");
    }
}

/// All the original's nodes are unsure, and may have been rolled back.
fn after_a_power_cut(has_memory: bool) -> Result<Outcome, Refusal> {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let disks = script.drill(&[4], has_memory, |it| it.rotate_apart(0, 2));
    let payment = script.approved(0);
    script.cut_power(&script.others(&[]));
    script.restore(&disks);
    script.start(&script.others(&[4]));
    script.world.sleep(15_000);
    script.give_up_shards(4, &[0]);
    script.outcome(0, &payment)
}

#[test]
#[should_panic(expected = "open bug K2: ")]
fn nor_does_a_copy_win_over_an_original_that_has_stopped_within_a_minute() {
    assert_eq!(after_a_power_cut(false), Ok(Outcome::Approved), "open bug K2: the copy has won");
}

#[test]
#[should_panic(expected = "open bug Y205: ")]
fn nor_does_one_that_was_resumed_with_its_memory() {
    assert_eq!(after_a_power_cut(true), Ok(Outcome::Approved), "open bug Y205: the copy has won");
}
