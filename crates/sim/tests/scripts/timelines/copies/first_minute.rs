//! A copy of a running fleet wins over an original that has had nothing witnessed since (V31). An execution
//! that loses only a minority of the fleet's disks leaves the very same files, on replicas and on witnesses.

use crate::items::Item;
use crate::script::Script;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::Scenario;
use quorate_store::{Disk, SimImage};
use rand::SeedableRng;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Story {
    /// Every machine is copied, the copy runs apart, and the disks are mixed. The original ought to win.
    Drill,
    /// There is only one fleet. The shard's disks are rolled back, and later put back to what they had before that.
    /// P1 and F hold under this, so the fleet must show its newest epoch and go on.
    TwoRollbacks,
}

/// A fleet that has lost its power.
struct Mix {
    script: Script,
    /// The disks from the end of the first timeline, which are about to be put in.
    originals: Vec<(NodeId, SimImage)>,
    /// Only that timeline has it.
    approval: Item,
}

impl Script {
    fn put_in(&mut self, disks: &[(NodeId, SimImage)]) {
        disks.iter().for_each(|(id, image)| self.world.machine(*id).disk.restore(image));
    }

    fn black_out(&mut self) {
        self.cut_power(&self.others(&[]));
        self.world.cuts.clear();
        self.world.drop_frames();
    }

    fn files(&mut self, node: NodeId) -> Vec<(String, Vec<u8>)> {
        let disk = &self.world.machine(node).disk;
        Vec::from_iter(disk.files().into_iter().map(|(path, size)| {
            let mut bytes = vec![0; size as usize];
            disk.open(&path).unwrap().read_at(0, &mut bytes).unwrap();
            (path, bytes)
        }))
    }
}

/// An idle fleet, the replicas of its shard, and the other nodes.
fn fleet(nodes: u32, record_outcomes_ms: u64) -> (Script, Vec<NodeId>, Vec<NodeId>) {
    let mut scenario = Scenario { refusals: false, ..Scenario::calm(nodes, 3, 1) };
    scenario.tuning.record_outcomes_ms = record_outcomes_ms;
    scenario.tuning.heal_after_ms = 3_600_000;
    let mut script = Script::new(scenario);
    let shard = script.replicas(0);
    let witnesses = script.others(&shard);
    script.world.sleep(20_000);
    (script, shard, witnesses)
}

/// Both stories must leave the same bytes on every disk. The fleet then does what the second demands.
fn assert_is_one_state(tell: impl Fn(Story) -> Mix) {
    let [drill, twin] = [Story::Drill, Story::TwoRollbacks].map(|story| {
        let Mix { mut script, originals, approval } = tell(story);
        script.put_in(&originals);
        let all = script.others(&[]);
        let disks = Vec::from_iter(all.iter().map(|id| script.files(*id)));
        script.start(&all);
        assert_eq!(script.view(0).epoch, script.epoch, "{story:?}");
        assert_eq!(script.outcome(0, &approval), Err(Refusal::Interrupted), "{story:?}");
        let next = script.approved(0);
        assert_eq!(script.certify(0, &next), Ok(Outcome::Approved), "{story:?}");
        disks
    });
    for (node, (drill, twin)) in drill.iter().zip(&twin).enumerate() {
        assert!(!drill.is_empty() && drill == twin, "the disks of node {node} differ");
    }
}

/// The original approves a decision and runs on for a while. It has three disks of seven in the mix.
fn after_a_copy_of_disks(record_outcomes_ms: u64, runs_on_ms: u64, is_cut_off: bool) {
    assert_is_one_state(|story| {
        let (mut script, shard, witnesses) = fleet(7, record_outcomes_ms);
        let all = script.others(&[]);
        let copies = script.back_up(if story == Story::Drill { &all } else { &shard });
        if is_cut_off {
            script.world.isolate(&shard);
        }
        let approval = script.approved(shard[0]);
        script.world.sleep(runs_on_ms);
        script.black_out();
        let originals = script.back_up(&shard);

        script.put_in(&copies);
        script.start(&all);
        script.rotate(witnesses[0]);
        script.world.sleep(10_000);
        script.black_out();
        Mix { script, originals, approval }
    });
}

#[test]
fn a_copy_that_wins_leaves_the_disks_of_a_shard_that_was_rolled_back_twice() {
    for runs_on_ms in [0, 30_000] {
        after_a_copy_of_disks(60_000, runs_on_ms, false);
    }
}

/// Votes must go on in a shard that is cut off, so no design could have any other node store a trace of them.
#[test]
fn no_shorter_wait_for_the_record_tells_them_apart() {
    for (record_outcomes_ms, runs_on_ms) in [(100, 0), (100, 600_000), (60_000, 600_000)] {
        after_a_copy_of_disks(record_outcomes_ms, runs_on_ms, true);
    }
}

/// The copy has four disks of nine. In the twin one node was down all along, and four are rolled back.
#[test]
fn nor_does_it_help_that_the_copy_has_only_a_minority_of_the_disks() {
    assert_is_one_state(|story| {
        let (mut script, shard, witnesses) = fleet(9, 60_000);
        let (memories, copies) = (script.snapshots(), script.back_up(&shard));
        let (down, suspended) = witnesses.split_at(1);
        script.cut_power(down);
        script.world.drop_frames();
        script.world.isolate(&shard);
        suspended.iter().for_each(|id| script.world.machine(*id).paused_until = u64::MAX);
        let began = script.world.now();
        let approval = script.approved(shard[0]);
        script.cut_power(&shard);
        let originals = script.back_up(&[&shard, down, &suspended[..1]].concat());

        let suspended_ms = (script.world.now() - began) as i64;
        for &id in suspended {
            if story == Story::Drill {
                script.world.restore(id, &memories[id as usize]);
            } else {
                let machine = script.world.machine(id);
                machine.paused_until = 0;
                machine.monotonic_error_ms -= suspended_ms;
            }
        }
        script.world.cuts.clear();
        script.world.drop_frames();
        // Both executions have the same luck from here on.
        script.world.rng = SeedableRng::seed_from_u64(0);
        script.restore(&copies);
        script.rotate(suspended[1]);
        script.world.sleep(10_000);
        script.black_out();
        Mix { script, originals, approval }
    });
}
