//! What goes wrong, within the bounds under which the promises hold.

use crate::{Losses, World};
use quorate_replica::Stop;
use quorate_rules::{NodeId, ShardId};
use quorate_store::SimImage;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Clone, Copy)]
enum Fault {
    Kill,
    PowerCut,
    PowerCutOfAll,
    CrashInAWrite,
    FailedSync,
    PlannedStop,
    Pause,
    Partition,
    OneWayPartition,
    Heal,
    ClockJump,
    FullDisk,
    Backup,
    Rollback,
    Wipe,
    FlippedBit,
    Destroy,
    /// As many disks as may be lost, all at once, starting with one shard's.
    Disaster,
    /// A shard is cut off from the fleet, goes on for a while, and then meets a disaster.
    Siege,
    /// A pause from which the node wakes cut off, so that nobody tells it what it missed.
    Coma,
}

use Fault::*;
const FAULTS: &[Fault] = &[
    Kill,
    PowerCut,
    PowerCutOfAll,
    CrashInAWrite,
    FailedSync,
    PlannedStop,
    Pause,
    Partition,
    OneWayPartition,
    Heal,
    ClockJump,
    FullDisk,
    Backup,
    Rollback,
    Wipe,
    FlippedBit,
    Destroy,
    Disaster,
    Siege,
    Coma,
];

pub(crate) struct Faults {
    /// Each run leaves some kinds out, so that the others meet more often.
    kinds: Vec<Fault>,
    backups: BTreeMap<NodeId, SimImage>,
    /// Nodes that count against the minority until they have caught up.
    weakened: BTreeSet<NodeId>,
    /// Nodes whose damage may show at any later time.
    rotting: BTreeSet<NodeId>,
    /// Nodes whose disk was told to fail, so that stopping is right.
    doomed: BTreeSet<NodeId>,
    pub destroyed: BTreeSet<NodeId>,
    siege: Option<(ShardId, u64)>,
    stop_at: BTreeMap<NodeId, u64>,
    start_at: BTreeMap<NodeId, u64>,
    pub count: usize,
}

impl Faults {
    pub fn new(world: &mut World) -> Self {
        let kinds = FAULTS.iter().copied().filter(|_| world.rng.random_bool(0.6));
        Self {
            kinds: kinds.chain([Heal, Backup]).collect(),
            backups: BTreeMap::new(),
            // At its first start a node is as unsure as after any other.
            weakened: world.ids().filter(|_| world.scenario.losses == Losses::OfTheFleet).collect(),
            rotting: BTreeSet::new(),
            doomed: BTreeSet::new(),
            destroyed: BTreeSet::new(),
            siege: None,
            stop_at: BTreeMap::new(),
            start_at: BTreeMap::new(),
            count: 0,
        }
    }

    pub fn inject(&mut self, world: &mut World) {
        let fault = *self.kinds.choose(&mut world.rng).expect("there are kinds");
        let standing: Vec<_> = world.ids().filter(|id| !self.destroyed.contains(id)).collect();
        let leads = |id: &NodeId| world.metrics(*id).is_some_and(|metrics| metrics.leading > 0);
        let leaders: Vec<_> = standing.iter().copied().filter(leads).collect();
        let among = if world.rng.random() && !leaders.is_empty() { &leaders } else { &standing };
        let id = *among.choose(&mut world.rng).expect("some node stands");
        self.strike(world, fault, id);
    }

    fn strike(&mut self, world: &mut World, fault: Fault, id: NodeId) {
        let loses_disk = matches!(fault, Rollback | Wipe | FlippedBit | Destroy);
        let crashes = matches!(fault, Kill | PowerCut | CrashInAWrite | FailedSync | PlannedStop);
        let weakens = loses_disk || crashes && world.scenario.losses == Losses::OfTheFleet;
        if self.destroyed.contains(&id) || weakens && !self.weaken(world, id) {
            return;
        }
        tracing::debug!(now = world.now(), ?fault, id, "fault");
        self.count += 1;
        let (now, disk) = (world.now(), world.machine(id).disk.clone());
        if matches!(fault, Kill | PowerCut | Rollback | Wipe | Destroy) {
            world.kill(id);
        }
        match fault {
            Kill => {}
            PowerCut => disk.power_loss(),
            PowerCutOfAll => world.ids().for_each(|id| self.strike(world, PowerCut, id)),
            CrashInAWrite | FailedSync => {
                self.doomed.insert(id);
                if matches!(fault, FailedSync) {
                    disk.fail_next_sync()
                } else {
                    disk.crash_after(world.rng.random_range(0..6))
                }
            }
            PlannedStop => {
                world.hand_over(id);
                self.stop_at.insert(id, now + world.rng.random_range(0..500));
            }
            Pause => world.machine(id).paused_until = now + world.rng.random_range(50..3000),
            Partition => {
                let size = world.rng.random_range(0..world.machines.len() / 2);
                let side = [vec![id], world.ids().choose_multiple(&mut world.rng, size)].concat();
                world.cuts.clear();
                world.isolate(&side);
            }
            OneWayPartition => {
                let (deaf, count) =
                    (world.rng.random(), world.rng.random_range(1..=world.machines.len()));
                let others = world.ids().choose_multiple(&mut world.rng, count);
                world.cuts.extend(
                    others.into_iter().map(|other| if deaf { (other, id) } else { (id, other) }),
                );
            }
            Heal => {
                world.cuts.clear();
                world.machines.iter().for_each(|machine| machine.disk.set_capacity(u64::MAX));
            }
            // Always the same node: a leader goes by its peers' clocks as it last heard them.
            ClockJump => {
                world.machine(1).clock_error_ms = world.rng.random_range(-3_600_000..3_600_000)
            }
            FullDisk => disk.set_capacity(disk.used_bytes() + world.rng.random_range(0..40_000)),
            Backup => self.backups.extend(
                (0..).zip(&world.machines).map(|(id, machine)| (id, machine.disk.snapshot())),
            ),
            Rollback => {
                self.backups.get(&id).map_or_else(|| disk.wipe(), |image| disk.restore(image))
            }
            Wipe => disk.wipe(),
            FlippedBit => {
                self.rotting.insert(id);
                disk.flip_random_bit();
            }
            Destroy => drop(self.destroyed.insert(id)),
            Coma => {
                world.machine(id).paused_until = now + world.rng.random_range(1000..4000);
                world.cuts.clear();
                world.isolate(&[id]);
            }
            Siege => {
                let shard = world.rng.random_range(0..world.scenario.shards);
                self.siege = Some((shard, now + world.rng.random_range(300..2000)));
                world.cuts.clear();
                world.isolate(world.charter.roster().planned(shard));
            }
            Disaster => {
                let shard = self.siege.take().map_or_else(
                    || world.rng.random_range(0..world.scenario.shards),
                    |(shard, _)| shard,
                );
                let fate =
                    *[Rollback, Wipe, Destroy].choose(&mut world.rng).expect("there are fates");
                let victims = world.charter.roster().planned(shard).to_vec();
                victims.into_iter().chain(world.ids()).for_each(|id| self.strike(world, fate, id));
            }
        }
    }

    /// Counts a node against the minority, unless that is used up.
    fn weaken(&mut self, world: &World, id: NodeId) -> bool {
        let group = match world.scenario.losses {
            Losses::OfAShard => world.scenario.replicas,
            Losses::OfTheFleet => world.scenario.nodes,
        };
        let fits =
            self.weakened.iter().filter(|other| **other != id).count() < (group as usize - 1) / 2;
        self.weakened.extend(fits.then_some(id));
        fits
    }

    /// Restarts what has stopped, and notes who has caught up.
    pub fn tend(&mut self, world: &mut World) {
        let now = world.now();
        if self.siege.is_some_and(|(_, until)| now >= until) {
            let standing = world.ids().find(|id| !self.destroyed.contains(id));
            self.strike(world, Disaster, standing.expect("some node stands"));
            world.cuts.clear();
        }
        for id in world.ids().filter(|id| !self.destroyed.contains(id)) {
            match world.machine(id).stopped.take() {
                Some(Stop::Disk(_)) if self.doomed.remove(&id) => {
                    let disk = world.machine(id).disk.clone();
                    if world.rng.random() { disk.power_loss() } else { disk.clear_faults() }
                }
                Some(Stop::Damaged { .. }) if self.rotting.contains(&id) => {}
                Some(stop) => panic!("node {id} stopped without cause: {stop}"),
                None => {}
            }
            if self.stop_at.get(&id).is_some_and(|at| now >= *at) {
                self.stop_at.remove(&id);
                world.kill(id);
            }
            if !world.is_up(id)
                && now
                    >= *self
                        .start_at
                        .entry(id)
                        .or_insert_with(|| now + world.rng.random_range(0..2500))
            {
                self.start_at.remove(&id);
                world.start(id);
            }
            let is_safe = !self.rotting.contains(&id)
                && !self.doomed.contains(&id)
                && !self.stop_at.contains_key(&id);
            if is_safe
                && self.weakened.contains(&id)
                && world.metrics(id).is_some_and(|it| it.ready && it.witness_sure)
            {
                self.weakened.remove(&id);
            }
        }
    }

    /// Ends every fault that can end.
    pub fn heal(&mut self, world: &mut World) {
        tracing::debug!(now = world.now(), "healing");
        world.cuts.clear();
        world.scenario.loss = 0.0;
        self.siege = None;
        world.machines.iter().for_each(|machine| machine.disk.set_capacity(u64::MAX));
    }
}
