//! Every ledger of the copy merely extends the original's. Only that most of the fleet has never had those records
//! shows where its disk is from (Y205, K2).

use crate::items::Item;
use crate::script::Script;
use quorate_core::{Data, Stop, timeline};
use quorate_protocol::fleet::Order;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario, pick};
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

    /// Of seven nodes: three replicas, a fourth, and the rest.
    fn sides(&mut self) -> (Vec<NodeId>, NodeId, Vec<NodeId>) {
        let replicas = self.replicas(0);
        (replicas[..3].into(), replicas[3], self.others(&replicas[..4]))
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

/// The operator keeps node 4's ledger of shard 1 alone. Two nodes deny it and then give theirs up, and a third starts late.
fn keep_one_shard_of_a_suspect(restarts_it: bool) {
    let mut script = Script::seeded(Scenario::calm(5, 5, 2), 0);
    let [other, _] = [0, 1].map(|shard| {
        script.turn_to(shard);
        (script.name, script.epoch.clone())
    });
    let disks = script.drill(&[4], false, |it| it.rotate_apart(0, 2));
    (script.name, script.epoch) = other;
    script.rotate(0);
    script.cut_power(&script.others(&[]));
    script.restore(&disks);
    script.give_up_shards(4, &[0]);
    script.start(&[0, 1]);
    script.world.sleep(10_000);
    [0, 1].into_iter().for_each(|id| script.give_up_shards(id, &[1]));
    if restarts_it {
        script.restart(&[4]);
    }
    script.world.sleep(10_000);
    assert!(!script.is_contradicted(4));
    script.start(&[2]);
    script.world.sleep(20_000);
    assert!(!script.is_contradicted(4), "open bug Y461");
}

#[test]
fn one_denial_does_not_stop_a_suspect() {
    keep_one_shard_of_a_suspect(true);
}

#[test]
#[should_panic(expected = "open bug Y461")]
fn a_denial_ends_once_its_node_has_given_up_that_ledger() {
    keep_one_shard_of_a_suspect(false);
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
        assert_ne!(held(empty), held(foreign), "seed {seed}");
    }
}

/// All the original's nodes are unsure, so only the census says that none of them has merely lagged.
#[test]
fn after_a_power_cut_a_copy_that_was_counted_shows_as_a_fork_and_either_side_can_be_kept() {
    super::super::random::play_each("0..40", |seed| {
        let rng = &mut SmallRng::seed_from_u64(!seed);
        let (nodes, replicas) = pick(rng, &[(3, 3), (5, 5), (7, 5), (9, 5)]);
        let mut script = Script::seeded(Scenario::calm(nodes, replicas, 2), seed);
        script.turn_to(rng.random_range(0..2));
        let mut foreign = script.others(&[0]);
        foreign.shuffle(rng);
        foreign.truncate(rng.random_range(1..=replicas as usize / 2));
        let (has_memory, mut drilled) = (rng.random(), script.epoch.clone());
        let disks = script.drill(&foreign, has_memory, |it| {
            it.rotate_apart(0, 2);
            it.world.sleep(if has_memory { 70_000 } else { 10_000 });
            drilled = it.epoch.clone();
        });
        let (payment, originals) = (script.approved(0), script.others(&foreign));
        script.cut_power(&script.others(&[]));
        script.restore(&disks);
        script.start(&originals);
        script.world.sleep(15_000);
        assert!(
            script.world.ids().all(|id| !script.world.core(id).unwrap().branches().is_empty()),
            "the copy on {foreign:?} has won"
        );
        assert!(script.world.call(0, script.reading()).is_err());

        let given_up = if rng.random_bool(0.7) { &foreign } else { &originals };
        script.cut_power(given_up);
        given_up.iter().for_each(|id| script.give_up_shards(*id, &[0, 1]));
        if *given_up == foreign {
            script.assert_has_kept(&payment);
        } else {
            assert_eq!(script.view(0).epoch, drilled);
            assert_eq!(script.outcome(0, &payment), Err(Refusal::Interrupted));
        }
    });
}

/// Y266. The copy's disk has replaced one that had the removal, and meets only the sure nodes that lack it.
#[test]
fn a_copy_and_the_nodes_that_were_cut_off_undo_no_epoch() {
    for seed in 0..8 {
        let mut script = Script::seeded(Scenario::calm(7, 5, 1), seed);
        let (knowing, foreign, lagging) = script.sides();
        let disks = script.drill(&[foreign], false, |it| drop(it.view(0)));
        script.world.isolate(&lagging);
        script.rotate(knowing[0]);
        let payment = script.approved(knowing[0]);
        script.cut_power(&[foreign]);
        script.world.cuts.clear();
        script.world.isolate(&knowing);
        script.restore(&disks);
        script.world.sleep(15_000);
        script.world.cuts.clear();
        script.world.sleep(15_000);
        assert_eq!(script.view(lagging[0]).epoch, script.epoch, "seed {seed}");
        script.give_up_shards(foreign, &[0]);
        script.assert_has_kept(&payment);
    }
}

/// What a copy does besides a rotation.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Deed {
    Nothing,
    Move,
    /// It was resumed with its memory, and stops before its next census.
    UncountedMove,
    RotateTheFleetCommittee,
}

/// The nodes that know better are down. Says whether a status has a node that lags take the copy's records.
fn a_status_releases(seed: u64, deed: Deed) -> bool {
    let mut scenario = Scenario::calm(7, 5, 1);
    let has_moved_the_shard = matches!(deed, Deed::Move | Deed::UncountedMove);
    if has_moved_the_shard {
        (scenario.has_one_zone, scenario.tuning.heal_after_ms) = (true, 3000);
    }
    let mut script = Script::seeded(scenario, seed);
    let (knowing, foreign, lagging) = script.sides();
    let has_memory = deed == Deed::UncountedMove;
    script.world.sleep(if has_memory { 10_000 } else { 0 });
    let disks = script.drill(&[foreign], has_memory, |it| {
        it.rotate_apart(0, 2);
        if deed == Deed::RotateTheFleetCommittee {
            it.name = Name::fleet();
            it.epoch = it.view(0).epoch;
            it.rotate(0);
        }
        if has_moved_the_shard {
            it.cut_power(&knowing[..1]);
            it.await_that("it was replaced", |it| !it.replicas(foreign).contains(&knowing[0]));
        }
    });
    script.cut_power(&lagging);
    script.rotate(knowing[0]);
    script.cut_power(&knowing);
    script.restore(&disks);
    script.start(&lagging);
    script.world.sleep(5000);
    let held = |it: &Script| it.world.core(lagging[0]).unwrap().witness().accepted(0).head();
    let before = held(&script);
    for asked in [foreign, lagging[0]] {
        // A node that lags knows that another remembers a later epoch.
        let is_in_doubt = deed == Deed::RotateTheFleetCommittee && asked != foreign;
        assert!(script.fleet(asked).order_epoch.is_some() || is_in_doubt, "seed {seed}");
        script.world.sleep(10_000);
    }
    held(&script) != before
}

/// Y267.
#[test]
fn a_status_releases_nothing_of_a_copy_and_still_gives_the_epoch_for_an_order() {
    (0..8).for_each(|seed| assert!(!a_status_releases(seed, Deed::Nothing), "seed {seed}"));
}

#[test]
fn nor_does_it_if_the_copy_has_moved_a_shard() {
    (0..8).for_each(|seed| assert!(!a_status_releases(seed, Deed::Move), "seed {seed}"));
}

#[test]
fn nor_if_it_has_rotated_the_fleet_committee() {
    for seed in 0..8 {
        assert!(!a_status_releases(seed, Deed::RotateTheFleetCommittee), "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "open bug Y267: ")]
fn nor_if_it_has_moved_a_shard_and_taken_no_census() {
    let has_spread = a_status_releases(0, Deed::UncountedMove);
    assert!(!has_spread, "open bug Y267: the copy's records have spread");
}

/// Y268.
#[test]
fn a_write_off_can_be_given_to_the_only_node_that_has_the_last_records() {
    for seed in 0..8 {
        let mut script = Script::seeded(Scenario::calm(5, 5, 1), seed);
        script.world.sleep(3000);
        let disks = script.back_up(&[2]);
        script.cut_power(&[3, 4]);
        script.rotate(0);
        script.cut_power(&[0, 1]);
        script.restore(&disks);
        script.start(&[0, 3, 4]);
        script.world.sleep(5000);
        script.order(0, Order::WriteOff { nodes: vec![1] }).unwrap();
        assert_eq!(script.view(3).epoch, script.epoch, "seed {seed}");
    }
}

/// Y462. The power fails while only a removed leader has stored the last record, and another node stays dead.
#[test]
fn a_write_off_reaches_a_removed_node_that_alone_has_the_last_record() {
    for seed in 0..8 {
        let mut script = Script::seeded(Scenario::calm(7, 3, 1), seed);
        script.world.sleep(3000);
        let (all, replicas) = (script.others(&[]), script.replicas(0));
        let (removed, witnesses) = (replicas[0], script.others(&replicas));
        let removal = Order::ChangeRoster { from_version: 0, put: vec![], remove: vec![removed] };
        script.order(removed, removal).unwrap();
        let others = script.others(&[removed]);
        let length =
            |it: &Script, id| it.world.core(id).unwrap().witness().accepted(0).head().length;
        let before = length(&script, removed);
        for &id in &others {
            script.world.machine(id).slow_lanes_ms.insert(Lane::Witness, 60_000);
        }
        script.world.sleep(2000);
        script.cut_power(&all);
        script.world.drop_frames();
        script.world.machines.iter_mut().for_each(|it| it.slow_lanes_ms.clear());
        script.start(&script.others(&witnesses[..1]));
        script.world.sleep(5000);
        assert!(
            length(&script, removed) > before.max(length(&script, witnesses[1])),
            "seed {seed}"
        );
        script.order(witnesses[1], Order::WriteOff { nodes: witnesses[..1].into() }).unwrap();
        assert_eq!(script.view(witnesses[1]).epoch, script.epoch, "seed {seed}");
    }
}

/// Two nodes were down, so they were not counted. Two of the others then go back unnoticed.
#[test]
fn nodes_that_lagged_and_a_minority_that_has_gone_back_make_no_fork() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    script.world.sleep(10_000);
    let disks = script.back_up(&[1, 2]);
    script.cut_power(&[3, 4]);
    script.rotate(0);
    script.world.sleep(80_000);
    script.cut_power(&[0]);
    script.restore(&disks);
    script.start(&[0, 3, 4]);
    assert_eq!(script.view(3).epoch, script.epoch);
}

impl Script {
    fn knows_no_fork(&self) -> bool {
        self.world.ids().filter_map(|id| self.world.core(id)).all(|it| it.branches().is_empty())
    }

    fn empty(&mut self, nodes: &[NodeId], data: Data) {
        for &id in nodes {
            self.world.machine(id).disk.wipe();
            self.world.machine(id).data = data;
        }
    }
}

/// Y360.
#[test]
fn most_disks_that_are_accepted_as_empty_make_no_fork() {
    for seed in 0..8 {
        let mut script = Script::seeded(Scenario::calm(5, 5, 2), seed);
        script.rotate(0);
        script.world.sleep(80_000);
        let all = script.others(&[]);
        script.cut_power(&all);
        script.empty(&[2, 3, 4], Data::Lost);
        script.start(&all);
        script.world.sleep(15_000);
        assert!(script.knows_no_fork(), "seed {seed}");
        assert_eq!(script.view(2).epoch, script.epoch, "seed {seed}");
    }
}

/// Y361. Two of the three founders go back unnoticed, before the grown fleet has been counted.
#[test]
fn a_census_from_before_a_growth_makes_no_fork() {
    for seed in 0..8 {
        let mut script = Script::seeded(Scenario::calm(3, 3, 1), seed);
        let founders = script.others(&[]);
        let disks = script.back_up(&[0, 1]);
        script.rotate(0);
        script.world.sleep(10_000);
        let new = Vec::from_iter((0..4).map(|_| script.world.add_machine(founders.clone())));
        let put = new.iter().copied().map(quorate_sim::node).collect();
        script.order(0, Order::ChangeRoster { from_version: 0, put, remove: Vec::new() }).unwrap();
        script.world.sleep(10_000);
        script.cut_power(&script.others(&[]));
        script.restore(&disks);
        script.start(&script.others(&[0, 1, 6]));
        script.world.sleep(15_000);
        assert!(script.knows_no_fork(), "seed {seed}");
    }
}

/// Y391's twin. While most newcomers are down, these are the disks of a copy that has grown.
#[test]
fn a_fork_that_rests_on_silent_newcomers_ends_when_they_answer() {
    for seed in 0..8 {
        let mut script = Script::seeded(Scenario::calm(3, 3, 1), seed);
        script.world.sleep(3000);
        let disks = script.back_up(&[0, 1]);
        script.rotate(0);
        script.world.sleep(if seed % 2 == 0 { 10_000 } else { 70_000 });
        script.change_size(3, 7);
        script.world.sleep(10_000);
        script.cut_power(&script.others(&[]));
        script.restore(&disks);
        script.start(if seed % 4 < 2 { &[2] } else { &[2, 3] });
        script.world.sleep(30_000);
        script.start(if seed % 4 < 2 { &[3, 4, 5] } else { &[4, 5] });
        script.world.sleep(15_000);
        assert!(script.knows_no_fork(), "seed {seed}");
        script.order(2, Order::WriteOff { nodes: vec![6] }).unwrap();
        assert_eq!(script.view(0).epoch, script.epoch, "seed {seed}");
    }
}

impl Script {
    /// Adds nodes to the founders, or removes the last of them.
    fn change_size(&mut self, from: NodeId, to: NodeId) {
        let new = Vec::from_iter((from..to).map(|_| self.world.add_machine((0..from).collect())));
        let (put, remove) =
            (new.into_iter().map(quorate_sim::node).collect(), (to..from).collect());
        self.order(0, Order::ChangeRoster { from_version: 0, put, remove }).unwrap();
    }

    /// The original pays and loses its power. It starts with these disks of a copy that has changed its size.
    fn mix_with_a_resized_copy(&mut self, foreign: &[NodeId], to: NodeId, runs_ms: u64) -> Item {
        let from = self.world.ids().end;
        let disks = self.drill(foreign, false, |it| {
            it.world.sleep(10_000);
            it.change_size(from, to);
            it.rotate_apart(0, 2);
            it.world.sleep(runs_ms);
        });
        self.cut_power(&Vec::from_iter(from..to));
        let payment = self.approved(0);
        self.cut_power(&self.others(&[]));
        // The list that a machine keeps apart from its data is not in a snapshot.
        let originals = Vec::from_iter((0..from).filter(|id| !foreign.contains(id)));
        originals.iter().for_each(|id| _ = self.world.forget_admitted(*id));
        self.restore(&disks);
        self.start(&originals);
        self.world.sleep(20_000);
        payment
    }
}

/// Y390 and Y391. The only shard is the fleet committee's.
#[test]
fn a_copy_that_has_shrunk_or_grown_shows_as_a_fork_and_no_write_off_lets_it_win() {
    super::super::random::play_each("0..40", |seed| {
        let rng = &mut SmallRng::seed_from_u64(!seed);
        let (from, to) =
            pick(rng, &[(5, 4), (5, 3), (7, 5), (3, 4), (3, 5), (3, 7), (5, 6), (5, 9)]);
        let mut script =
            Script::seeded(Scenario::calm(from, if from.min(to) < 5 { 3 } else { 5 }, 1), seed);
        let kept = Vec::from_iter(0..from.min(to));
        let foreign = &kept[1..=rng.random_range(1..=(kept.len() - 1) / 2)];
        let payment = script.mix_with_a_resized_copy(foreign, to, pick(rng, &[0, 70_000]));
        let core = |it: &Script, id| it.world.core(id).unwrap().branches();
        assert!(kept.iter().all(|id| !core(&script, *id).is_empty()), "{from} to {to}: no fork");
        for asked in [0, 1].into_iter().filter(|_| to > from) {
            let epoch = script.fleet(asked).order_epoch;
            assert!(epoch.is_none_or(|it| it.number() == 1));
            let order = script.sign_order(Order::WriteOff { nodes: (from..to).collect() });
            assert!(script.world.call(asked, order).is_err(), "{from} to {to}: written off");
        }
        script.world.sleep(10_000);

        script.cut_power(foreign);
        for id in foreign {
            // This stands for `--roster-from`.
            script.world.forget_admitted(*id);
            script.give_up_shards(*id, &[0]);
        }
        script.world.sleep(20_000);
        (0..from).for_each(|id| assert_eq!(script.view(id).epoch, script.epoch, "node {id}"));
        assert_eq!(script.outcome(0, &payment), Ok(Outcome::Approved), "{from} to {to}");
    });
}

/// The other nodes lack the copy's roster, so only a guest's answer tells that they no longer object.
#[test]
fn a_copy_that_has_changed_its_size_can_be_kept_too() {
    for seed in 0..8 {
        let (from, to) = [(5, 4), (3, 4)][seed as usize % 2];
        let mut script = Script::seeded(Scenario::calm(from, 3, 1), seed);
        script.mix_with_a_resized_copy(&[0], to, 70_000);
        let originals = Vec::from_iter(1..from);
        script.cut_power(&originals);
        originals.iter().take(to as usize - 1).for_each(|id| script.give_up_shards(*id, &[0]));
        if to > from {
            script.world.sleep(15_000);
            script.order(0, Order::WriteOff { nodes: vec![3] }).unwrap();
        }
        assert_eq!(script.view(0).epoch.number(), script.epoch.number() + 1, "seed {seed}");
    }
}

/// Two disks of five are most of the copy's three nodes, and nobody waits for a node that was removed.
#[test]
#[should_panic(expected = "open bug Y390: ")]
fn nor_does_a_copy_win_that_has_most_of_the_nodes_that_it_kept() {
    let mut script = Script::new(Scenario::calm(5, 3, 1));
    script.mix_with_a_resized_copy(&[1, 2], 3, 70_000);
    assert!(!script.knows_no_fork(), "open bug Y390: the copy has won");
}

/// A copy of five nodes adds two, and removes these. Says whether any node shows a fork once its disk is on node 0.
fn shows_the_fork_of_a_copy_that_removes(remove: &[NodeId]) -> bool {
    let mut script = Script::new(Scenario::calm(5, 3, 1));
    let (founders, originals) = (script.others(&[]), script.others(&[0]));
    let disks = script.drill(&[0], false, |it| {
        it.world.sleep(10_000);
        let put =
            (0..2).map(|_| quorate_sim::node(it.world.add_machine(founders.clone()))).collect();
        it.order(0, Order::ChangeRoster { from_version: 0, put, remove: remove.into() }).unwrap();
        it.rotate_apart(0, 2);
        it.world.sleep(70_000);
    });
    script.cut_power(&[5, 6]);
    let payment = script.approved(0);
    script.cut_power(&founders);
    originals.iter().for_each(|id| _ = script.world.forget_admitted(*id));
    script.restore(&disks);
    script.start(&originals);
    script.world.sleep(60_000);
    assert!(script.world.call(1, script.reading()).is_err(), "the fleet does not wait");
    let is_shown = !script.knows_no_fork();

    script.cut_power(&[0]);
    script.world.forget_admitted(0);
    script.give_up_shards(0, &[0]);
    script.world.sleep(20_000);
    assert_eq!(script.outcome(1, &payment), Ok(Outcome::Approved));
    is_shown
}

/// The copy's disk refuses the nodes that it has removed, so those cannot object.
#[test]
#[should_panic(expected = "open bug Y449: ")]
fn a_copy_that_has_replaced_nodes_shows_as_a_fork_too() {
    assert!(shows_the_fork_of_a_copy_that_removes(&[]));
    assert!(
        shows_the_fork_of_a_copy_that_removes(&[3, 4]),
        "open bug Y449: no node says why it waits"
    );
}

/// Y363. The copy neither moves a shard nor rotates the fleet committee, but the fleet did so before it was copied.
#[test]
fn a_status_releases_nothing_of_a_copy_beside_an_empty_disk() {
    for seed in 0..8 {
        let mut scenario = Scenario::calm(7, 5, 1);
        let has_moved = seed % 2 == 0;
        if has_moved {
            (scenario.has_one_zone, scenario.tuning.heal_after_ms) = (true, 3000);
        }
        let mut script = Script::seeded(scenario, seed);
        if has_moved {
            let gone = *script.replicas(0).iter().max().unwrap();
            script.cut_power(&[gone]);
            script.await_that("it was replaced", |it| !it.replicas(0).contains(&gone));
            script.start(&[gone]);
            script.world.sleep(30_000);
        } else {
            let turn = (script.name, script.epoch.clone());
            script.name = Name::fleet();
            script.epoch = script.view(0).epoch;
            script.rotate(0);
            (script.name, script.epoch) = turn;
        }
        let (knowing, foreign, lagging) = script.sides();
        let disks = script.drill(&[foreign], false, |it| it.rotate_apart(0, 2));
        script.cut_power(&lagging);
        script.rotate(knowing[0]);
        script.cut_power(&knowing);
        script.empty(&lagging[2..], if seed % 4 < 2 { Data::Blank } else { Data::Lost });
        script.restore(&disks);
        script.start(&lagging);
        script.world.sleep(5000);
        let held = |it: &Script| it.world.core(lagging[0]).unwrap().witness().accepted(0).head();
        let before = held(&script);
        for asked in [foreign, lagging[0], lagging[2]] {
            script.fleet(asked);
            script.world.sleep(10_000);
        }
        assert_eq!(held(&script), before, "seed {seed}");
    }
}

/// Y362. The copy's last census has a bare majority, of which only two can object.
#[test]
fn a_census_keeps_what_it_knew_of_the_nodes_that_it_misses() {
    for seed in 0..8 {
        let mut script = Script::seeded(Scenario::calm(5, 5, 1), seed);
        let disks = script.drill(&[4], false, |it| {
            it.world.sleep(20_000);
            // They stop together, or a census apart.
            for stopped in [1, 2] {
                it.cut_power(&[stopped]);
                if stopped == 2 || seed % 2 == 0 {
                    it.rotate(0);
                    it.world.sleep(80_000);
                }
            }
        });
        let payment = script.approved(0);
        script.cut_power(&script.others(&[]));
        script.restore(&disks);
        script.start(&script.others(&[4]));
        script.world.sleep(15_000);
        assert!(script.shows_a_fork(), "seed {seed}");
        script.give_up_shards(4, &[0]);
        script.assert_has_kept(&payment);
    }
}

/// The operator gives the copy up as soon as the fleet has had time to show the fork.
fn after_a_power_cut(has_memory: bool, foreign: &[NodeId]) -> Result<Outcome, Refusal> {
    after_a_drill(has_memory, foreign, |it| it.world.sleep(if has_memory { 0 } else { 70_000 }))
}

/// The copy does `then` once it has rotated.
fn after_a_drill(
    has_memory: bool,
    foreign: &[NodeId],
    then: impl FnOnce(&mut Script),
) -> Result<Outcome, Refusal> {
    let mut script = Script::new(Scenario::calm(7, 5, 1));
    script.world.sleep(10_000);
    let disks = script.drill(foreign, has_memory, |it| {
        it.rotate_apart(0, 2);
        then(it);
    });
    let payment = script.approved(0);
    script.cut_power(&script.others(&[]));
    script.restore(&disks);
    script.start(&script.others(foreign));
    script.world.sleep(15_000);
    script.cut_power(foreign);
    foreign.iter().for_each(|id| script.give_up_shards(*id, &[0]));
    script.outcome(0, &payment)
}

#[test]
#[should_panic(expected = "open bug K2: ")]
fn nor_does_a_copy_win_that_has_most_of_the_disks() {
    assert_eq!(after_a_power_cut(false, &[4, 5, 6]), Ok(Outcome::Approved));
    let outcome = after_a_power_cut(false, &[3, 4, 5, 6]);
    assert_eq!(outcome, Ok(Outcome::Approved), "open bug K2: the copy has won");
}

#[test]
#[should_panic(expected = "open bug Y205: ")]
fn nor_does_one_that_was_resumed_with_its_memory_and_stopped_before_its_census() {
    let outcome = after_a_power_cut(true, &[6]);
    assert_eq!(outcome, Ok(Outcome::Approved), "open bug Y205: the copy has won");
}

#[test]
#[should_panic(expected = "open bug Y502: ")]
fn nor_does_the_disk_of_a_node_that_the_copy_stopped_before_its_census() {
    let stopped_after = |ms| {
        after_a_drill(false, &[6], |it| {
            it.world.sleep(ms);
            it.cut_power(&[6]);
            it.world.sleep(70_000);
        })
    };
    assert_eq!(stopped_after(20_000), Ok(Outcome::Approved));
    assert_eq!(stopped_after(0), Ok(Outcome::Approved), "open bug Y502: the copy has won");
}
