//! The original rotates on shard 0, and the copy on shard 1. The copy's ledger of shard 1 then merely extends the
//! original's, and only its other ledger shows where it is from.

use crate::script::Script;
use quorate_core::{Data, timeline};
use quorate_protocol::fleet::Order;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::{Scenario, pick};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::sync::Arc;

/// Who could pass the copy's records on, since it has nothing that contradicts them.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Neighbour {
    Sound,
    Empty,
    /// It was down while the original rotated.
    Lagging,
}

#[derive(Debug, Clone, Copy)]
struct Drill {
    seed: u64,
    nodes: u32,
    replicas: u32,
    /// Otherwise the original's log of shard 1 is a prefix of the copy's too.
    pays: bool,
    /// Otherwise the original runs on while the copy's disk comes in.
    cuts_power: bool,
    neighbour: Neighbour,
}

impl Drill {
    fn run(self) {
        let rng = &mut SmallRng::seed_from_u64(self.seed);
        let mut script = Script::seeded(Scenario::calm(self.nodes, self.replicas, 2), self.seed);
        let all = script.others(&[]);
        let [other, payer] = [0, 1].map(|shard| {
            script.turn_to(shard);
            (script.name, script.epoch.clone())
        });
        let mut drawn = all[1..].to_vec();
        drawn.shuffle(rng);
        let (foreign, neighbour) = (drawn[0], drawn[1]);
        script.world.sleep(3000);
        let (disks, first_memories) = (script.back_up(&all), script.snapshots());

        // The drill comes first, so that the original can run on afterwards.
        script.world.drop_frames();
        script.restore(&disks);
        let drill = script.propose(0, |it| it.max_life_ms -= 1);
        script.execute(0, drill.vote(Choice::Approve));
        script.world.sleep(3000);
        script.cut_power(&all);
        let foreign_disk = script.back_up(&[foreign]);
        script.world.drop_frames();
        script.resume_all(&first_memories);

        if self.neighbour == Neighbour::Lagging {
            script.cut_power(&[neighbour]);
        }
        (script.name, script.epoch) = other;
        script.rotate(0);
        (script.name, script.epoch) = payer.clone();
        let payment = self.pays.then(|| script.approved(0));
        script.world.sleep(1000);

        let is_apart = |id: &NodeId| *id == neighbour && self.neighbour != Neighbour::Sound;
        let down = Vec::from_iter(all.iter().copied().filter(|it| self.cuts_power || is_apart(it)));
        script.cut_power(&down);
        if self.neighbour == Neighbour::Empty {
            script.world.machine(neighbour).disk.wipe();
            script.world.machine(neighbour).data = Data::Blank;
        }
        // The two meet first.
        script.world.isolate(&[foreign, neighbour]);
        script.restore(&foreign_disk);
        script.start(&[neighbour]);
        script.world.sleep(5000);
        script.world.cuts.clear();
        script.start(&script.others(&[foreign]));
        script.world.sleep(15_000);
        for &id in &all {
            if let Ok(Reply::Committee(view)) = script.world.call(id, script.reading()) {
                assert_eq!(view.epoch, payer.1, "{self:?}: the copy on {foreign} has won");
            }
        }

        let shows_a_fork = script.world.core(foreign).is_some_and(|it| !it.branches().is_empty());
        assert!(shows_a_fork || !script.world.is_up(foreign), "{self:?}: nothing names the disk");
        script.cut_power(&[foreign]);
        let disk = Arc::new(script.world.machine(foreign).disk.clone());
        timeline::give_up(disk, &[0, 1], 2).unwrap();
        script.start(&[foreign]);
        script.world.sleep(20_000);
        for &id in &all {
            assert!(script.world.metrics(id).is_some_and(|it| it.ready), "{self:?}: node {id}");
            assert_eq!(script.view(id).epoch, payer.1, "{self:?}");
        }
        if let Some(payment) = payment {
            assert_eq!(script.outcome(0, &payment), Ok(Outcome::Approved), "{self:?}");
        }
    }
}

#[test]
fn a_copy_wins_no_shard_once_the_original_has_rotated_on_any() {
    super::super::random::play_each("0..40", |seed| {
        let rng = &mut SmallRng::seed_from_u64(!seed);
        let (nodes, replicas) = pick(rng, &[(5, 5), (7, 5), (9, 5)]);
        let neighbour = pick(rng, &[Neighbour::Sound, Neighbour::Empty, Neighbour::Lagging]);
        let (pays, cuts_power) = (rng.random(), rng.random());
        Drill { seed, nodes, replicas, pays, cuts_power, neighbour }.run()
    });
}

/// The comparisons wait for the dead node. Yet the empty node must learn the roster to show in the status, and the
/// lagging one must get the fleet committee's ledger to take the order.
#[test]
fn a_dead_node_can_be_written_off_beside_nodes_that_wait_for_a_comparison() {
    for seed in 0..8 {
        let mut script = Script::seeded(Scenario::calm(9, 5, 2), seed);
        let (all, [dead, empty, lagging]) = (script.others(&[]), [8, 7, 6]);
        let retention = Order::SetRetention { from_version: 0, retention_ms: Some(1 << 35) };
        script.order(0, retention).unwrap();
        script.world.sleep(5000);
        script.cut_power(&[lagging]);
        for shard in [0, 1] {
            script.turn_to(shard);
            script.rotate(0);
        }
        script.cut_power(&all);
        script.world.machine(empty).disk.wipe();
        script.world.machine(empty).data = Data::Blank;
        script.start(&script.others(&[dead]));
        script.world.sleep(10_000);
        assert_eq!(script.fleet(0).down, [dead], "seed {seed}");
        script.order(lagging, Order::WriteOff { nodes: vec![dead] }).unwrap();
        assert_eq!(script.view(empty).epoch, script.epoch, "seed {seed}");
    }
}
