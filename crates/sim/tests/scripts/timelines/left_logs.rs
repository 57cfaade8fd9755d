//! The kept timeline has moved the shard off every node that has a log in the abandoned one.

use super::random::play_each;
use crate::items::Item;
use crate::script::Script;
use quorate_core::timeline;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::{Scenario, pick};
use quorate_store::SimImage;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::sync::Arc;

struct Left {
    script: Script,
    rng: SmallRng,
    /// The shard's replicas in the abandoned timeline, and in the kept one.
    old: Vec<NodeId>,
    voters: Vec<NodeId>,
    /// A node that is neither, and that keeps its disk.
    kept: NodeId,
    past: Vec<Item>,
    abandoned: Item,
    /// Each node's disk in the abandoned timeline, and before `past`.
    disks: Vec<(NodeId, SimImage)>,
    early_disks: Vec<(NodeId, SimImage)>,
}

impl Left {
    /// The kept timeline is running, and the old replicas are down.
    fn new(seed: u64, nodes: u32) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut scenario = Scenario { has_one_zone: true, ..Scenario::calm(nodes, 3, 1) };
        scenario.tuning.heal_after_ms = 3000;
        scenario.tuning.checkpoint_ms = pick(&mut rng, &[1000, 3_600_000]);
        let mut script = Script::seeded(scenario, seed);
        let (all, old) = (script.others(&[]), script.replicas(0));
        let asked = script.others(&old)[0];
        let early_disks = script.back_up(&all);
        let past = script.go_on((pick(&mut rng, &[1, 20]), 0));
        script.world.sleep(pick(&mut rng, &[1100, 61_000]));
        let (first, memories) = (script.back_up(&all), script.snapshots());
        let first_epoch = script.epoch.clone();

        // A quiet abandoned time leaves no record, so only the operator's word hides its approval.
        let abandoned = script.approved(0);
        if rng.random() {
            script.rotate_apart(0, 2);
            script.go_on((0, rng.random_range(0..2)));
        }
        script.world.sleep(3000);
        let disks = script.back_up(&all);

        script.world.drop_frames();
        if rng.random() {
            script.resume_all(&memories)
        } else {
            script.restore(&first)
        }
        script.epoch = first_epoch;
        script.world.sleep(61_000);
        for &id in &old {
            script.cut_power(&[id]);
            script.await_that("it was replaced", |it| !it.replicas(asked).contains(&id));
            script.world.sleep(3000);
        }
        let voters = script.replicas(asked);
        let kept = script.others(&[voters.clone(), old.clone()].concat())[0];
        Self { script, rng, old, voters, kept, past, abandoned, disks, early_disks }
    }

    /// Stops these nodes, and leaves each with its abandoned disk, which is given up.
    fn give_up(&mut self, nodes: &[NodeId]) {
        self.script.cut_power(nodes);
        self.script.world.drop_frames();
        for (id, image) in self.disks.iter().filter(|(id, _)| nodes.contains(id)) {
            let disk = self.script.world.machine(*id).disk.clone();
            disk.restore(image);
            timeline::give_up(Arc::new(disk), &[0], 1).unwrap();
        }
    }

    /// Only one witness has the kept timeline. Every node is down afterwards.
    fn give_up_all_others(&mut self) {
        self.script.cut_power(&[self.kept]);
        self.give_up(&self.script.others(&[self.kept]));
    }

    /// The others may have elected one of their own by the time that the `late` nodes start.
    fn start_with_late(&mut self, late: &[NodeId]) {
        self.script.start(&self.script.others(late));
        self.script.world.sleep(pick(&mut self.rng, &[0, 10_000]));
        self.script.start(late);
    }

    fn assert_keeps_the_past(self) {
        let Self { mut script, kept, past, abandoned, .. } = self;
        let all = script.others(&[]);
        for _and_after_a_restart in 0..2 {
            past.iter().for_each(|it| assert_eq!(script.certify(kept, it), Ok(Outcome::Approved)));
            assert_eq!(script.outcome(kept, &abandoned), Err(Refusal::Interrupted));
            script.approved(kept);
            script.world.sleep(60_000);
            assert!(all.iter().all(|id| script.world.metrics(*id).unwrap().ready));
            script.restart(&all);
        }
    }
}

#[test]
fn a_log_on_a_node_that_the_shard_has_left_keeps_the_past_too() {
    play_each("0..20", |seed| {
        let mut left = Left::new(seed, 9);
        left.give_up_all_others();
        left.start_with_late(&left.old.clone());
        left.assert_keeps_the_past();
    });
}

#[test]
fn a_shorter_log_makes_way_for_the_longest() {
    play_each("0..8", |seed| {
        let mut left = Left::new(seed, 9);
        let longest = pick(&mut left.rng, &left.old);
        for id in left.old.iter().filter(|id| **id != longest) {
            left.disks[*id as usize] = left.early_disks[*id as usize].clone();
        }
        left.give_up_all_others();
        left.start_with_late(&[longest]);
        left.assert_keeps_the_past();
    });
}

#[test]
fn a_kept_majority_that_never_stopped_waits_for_the_log() {
    play_each("0..6", |seed| {
        let mut left = Left::new(seed, 13);
        left.give_up(&[left.old.clone(), left.voters.clone()].concat());
        left.start_with_late(&left.old.clone());
        left.assert_keeps_the_past();
    });
}

/// The power goes at some moment between the first entries that a voter gets and the salvage.
fn kill_the_winner(seed: u64) {
    let mut left = Left::new(seed, 9);
    left.give_up_all_others();
    left.start_with_late(&left.old.clone());
    let Left { script, rng, voters, old, .. } = &mut left;
    let has_entries =
        |it: &Script, id| it.world.replica(id, 0).is_some_and(|it| it.last_index() > 0);
    let deadline = script.world.now() + 60_000;
    while !voters.iter().any(|id| has_entries(script, *id)) {
        assert!(script.world.now() < deadline, "no log has won");
        script.world.sleep(1);
    }
    script.world.sleep(rng.random_range(0..12));
    let dead = if rng.random() { old.clone() } else { script.others(&[]) };
    script.cut_power(&dead);
    script.world.sleep(pick(rng, &[0, 2000]));
    script.start(&dead);
    left.assert_keeps_the_past();
}

#[test]
fn the_winner_may_die_before_its_salvage() {
    play_each("0..16", kill_the_winner);
}

/// One voter is sure, wins an election by all, and drops the dead winner's first entry.
#[test]
fn its_successor_says_again_that_the_log_was_given_up() {
    kill_the_winner(106);
}

/// The winner's entries reach a voter that has restarted since the poll.
#[test]
fn a_restarted_voter_learns_that_it_copies_an_abandoned_log() {
    [425, 430].into_iter().for_each(kill_the_winner);
}

#[test]
fn an_outsider_leaves_a_shard_with_live_logs_alone() {
    play_each("0..6", |seed| {
        let mut left = Left::new(seed, 9);
        left.past.push(left.script.approved(left.kept));
        left.give_up(&left.old.clone());
        let Left { mut script, mut rng, old, voters, kept, past, abandoned, .. } = left;
        let before = script.read(kept);
        script.start(&old);
        if rng.random() {
            // With no leader in its way, it may even win.
            script.restart(&voters);
        } else {
            script.world.sleep(30_000);
            assert_eq!(script.read(kept), before, "it has forced an election by every replica");
        }
        past.iter().for_each(|it| assert_eq!(script.certify(kept, it), Ok(Outcome::Approved)));
        assert_ne!(script.outcome(kept, &abandoned), Ok(Outcome::Approved));
        script.world.sleep(120_000);
        assert!(script.world.ids().all(|id| script.world.metrics(id).unwrap().ready));
    });
}
