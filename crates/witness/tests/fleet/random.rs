//! One seed picks a fleet and its faults. Safety is checked throughout, and then it must recover.
//!
//! `WITNESS_SEEDS=1000..2000` runs other seeds.

use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::fleet::most_excused;
use quorate_protocol::ledger::Record;
use quorate_protocol::{NodeId, ShardId};
use quorate_store::SimImage;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::world::{Link, World};

const STEPS: usize = 150;

#[test]
fn fleets_stay_safe_and_recover() {
    for_each_seed("0..150", |seed| Run::new(seed).play(Run::step));
}

/// Any nodes are excused, also living ones and replicas, among all the other faults.
#[test]
fn fleets_that_excuse_nodes_stay_safe_and_recover() {
    for_each_seed("0..70", |seed| Run::new(seed).play(Run::step_with_excuses));
}

/// Most rotations are sealed, and their leaders may be slow to activate them.
#[test]
fn fleets_that_seal_rotations_stay_safe_and_recover() {
    for_each_seed("0..120", |seed| Run::new(seed).play(Run::step_with_seals));
}

/// The waves of so large a fleet leave some nodes in reserve.
#[test]
fn fleets_of_three_levels_stay_safe_and_recover() {
    for_each_seed("0..7", |seed| {
        Run::among(65 + 5 * (seed % 7) as u32, seed).play(Run::step_with_seals)
    });
}

fn for_each_seed(usual: &str, play: fn(u64)) {
    let seeds = std::env::var("WITNESS_SEEDS").unwrap_or(usual.into());
    let (first, end) = seeds.split_once("..").expect("WITNESS_SEEDS is FIRST..END");
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        let outcome = std::panic::catch_unwind(|| play(seed));
        assert!(outcome.is_ok(), "seed {seed} failed");
    }
}

struct Run {
    world: World,
    backups: BTreeMap<NodeId, SimImage>,
    /// Nodes that have lost data, and have not caught up since.
    lost: BTreeSet<NodeId>,
    /// The members of every roster that was ever ordered.
    rosters: Vec<BTreeSet<NodeId>>,
}

impl Run {
    fn new(seed: u64) -> Self {
        Self::among([5, 5, 6, 7, 9, 15, 20][seed as usize % 7], seed)
    }

    fn among(nodes: u32, seed: u64) -> Self {
        let mut world = World::new(seed, nodes, 1 + (seed % 3) as u32);
        world.always_storms = seed % 4 == 3;
        if seed % 5 == 4 {
            world.level = quorate_protocol::fleet::OLDEST_LEVEL;
        }
        let mut world = world.found();
        world.noise = *[0.0, 0.01, 0.1].choose(&mut world.rng).unwrap();
        let rosters = vec![world.nodes().collect()];
        Self { world, backups: BTreeMap::new(), lost: BTreeSet::new(), rosters }
    }

    fn play(mut self, step: fn(&mut Self)) {
        for _ in 0..STEPS {
            step(&mut self);
            let pause = *[0, 1, 3, 10, 30, 100, 1_000].choose(&mut self.world.rng).unwrap();
            self.world.run(pause);
        }
        self.recover();
    }

    fn step(&mut self) {
        let world = &mut self.world;
        let node = world.rng.random_range(world.nodes());
        let shard = world.rng.random_range(0..world.shards.len() as ShardId);
        let is_serving = world.shards[shard as usize].is_serving();
        match world.rng.random_range(0..100) {
            0..25 if is_serving => {
                world.rotate(shard);
                (0..world.now % 4).for_each(|_| _ = world.append(shard, Record::Ticks(1)));
            }
            0..25 if world.shards[shard as usize].leader.is_none() => self.elect(shard),
            25..35 if world.is_up(node) => _ = world.start_refresh(node, &[shard]),
            35..39 => self.elect(shard),
            39..44 => {
                let length = world.shards[shard as usize].head().length;
                let kept = length.saturating_sub(world.rng.random_range(0..4));
                world.lose_records(shard, kept);
                self.elect(shard);
            }
            // A provisional leader that has not heard that it was deposed.
            44 if world.is_up(node) && world.shards[shard as usize].leader != Some(node) => {
                let (now, placement) = (world.now, world.shards[shard as usize].placement.clone());
                world.call(node).sweep(now, shard, placement, 0);
            }
            45..50 => drop(self.backups.insert(node, world.hosts[node as usize].disk.snapshot())),
            50..60 => self.crash(node),
            60..72 => self.start_stopped(2),
            72..77 => {
                let side: Vec<_> = world.nodes().filter(|_| world.rng.random_bool(0.4)).collect();
                world.isolate(side);
            }
            77..80 => {
                let salt: u32 = world.rng.random();
                let links = [Link::Open, Link::Open, Link::Open, Link::Held, Link::Cut];
                world.set_links(move |a, b| {
                    links[((a * 31 + b * 17) ^ salt) as usize % links.len()]
                });
            }
            80..89 => world.heal(),
            89..92 => {
                world.hosts[node as usize].paused_until =
                    world.now + world.rng.random_range(0..3_000)
            }
            92 => self.cut_power(),
            93..95 => self.change_roster(),
            95.. if is_serving => self.adopt_roster(shard),
            _ => {}
        }
    }

    fn step_with_seals(&mut self) {
        let world = &mut self.world;
        let shard = world.rng.random_range(0..world.shards.len() as ShardId);
        let has_seals = world.level > quorate_protocol::fleet::OLDEST_LEVEL;
        let is_serving = world.shards[shard as usize].is_serving() && has_seals;
        match world.rng.random_range(0..100) {
            0..12 if is_serving => {
                world.shards[shard as usize].holds_seals = world.rng.random();
                world.seal(shard);
            }
            12..20 if is_serving => world.activate(shard),
            20..28 if is_serving => self.lose_a_mark(shard),
            28..40 => self.read(shard),
            _ => self.step(),
        }
    }

    fn read(&mut self, shard: ShardId) {
        let node = self.world.rng.random_range(self.world.nodes());
        if self.world.is_up(node) {
            self.world.start_refresh(node, &[shard]);
        }
    }

    /// A mark reaches only some witnesses. Others then restart or join, while ever other majorities are read.
    fn lose_a_mark(&mut self, shard: ShardId) {
        self.world.heal();
        self.world.shards[shard as usize].holds_seals = true;
        self.world.seal(shard);
        self.world.run(200);
        for round in 0..4 {
            let world = &mut self.world;
            let mut side = Vec::from_iter(world.nodes());
            side.shuffle(&mut world.rng);
            side.truncate(side.len() / 2);
            world.isolate(side);
            match world.rng.random_range(0..4) {
                _ if !world.shards[shard as usize].is_serving() => {}
                _ if round == 0 => world.activate(shard),
                0 => self.adopt_roster(shard),
                1 => (0..2).for_each(|_| {
                    let node = self.world.rng.random_range(self.world.nodes());
                    if self.world.shards.iter().all(|it| it.leader != Some(node)) {
                        self.world.stop(node);
                        self.world.start(node);
                    }
                }),
                _ => {}
            }
            (0..3).for_each(|_| self.read(shard));
            self.world.run(1000);
        }
    }

    fn step_with_excuses(&mut self) {
        let world = &mut self.world;
        let shard = world.rng.random_range(0..world.shards.len() as ShardId);
        match world.rng.random_range(0..100) {
            0..8 if world.shards[shard as usize].is_at_rest() => _ = self.excuse(shard),
            8..14 => self.lose_a_bare_majority(shard),
            _ => self.step(),
        }
    }

    fn excuse(&mut self, shard: ShardId) -> BTreeSet<NodeId> {
        let world = &mut self.world;
        let witness = world.witness(world.shards[shard as usize].leader.unwrap());
        let roster = witness.roster_at(witness.accepted(shard).witnesses()).unwrap();
        let count = world.rng.random_range(0..=most_excused(roster.nodes(), 1));
        let nodes = roster.nodes().choose_multiple(&mut world.rng, count).map(|it| it.id);
        let nodes = BTreeSet::from_iter(nodes);
        world.append(shard, Record::Excused(nodes.clone()));
        nodes
    }

    /// The leader alone stores an excuse, and stops. Another goes on without it, under a new ballot.
    fn orphan_an_excuse(&mut self, shard: ShardId, leader: NodeId) -> BTreeSet<NodeId> {
        let length = self.world.shards[shard as usize].head().length;
        self.world.isolate([leader]);
        let nodes = self.excuse(shard);
        self.world.run(100);
        self.world.stop(leader);
        self.world.lose_records(shard, length);
        nodes
    }

    /// A record reaches a bare majority that includes the excused. Then the power fails, as many of those
    /// disks go back as may, and the excused stay down.
    fn lose_a_bare_majority(&mut self, shard: ShardId) {
        self.world.heal();
        self.start_stopped(self.world.hosts.len());
        self.elect(shard);
        self.world.run(3000);
        let it = &self.world.shards[shard as usize];
        let Some(mut leader) = it.leader.filter(|_| it.is_at_rest()) else { return };
        let mut excused = self.world.witness(leader).accepted(shard).absentees().clone();
        let mut side =
            Vec::from_iter(self.world.witness(leader).roster().nodes().iter().map(|it| it.id));
        let most = side.len() / 2 + 1;
        self.backups.extend(
            self.world.nodes().map(|it| (it, self.world.hosts[it as usize].disk.snapshot())),
        );
        if self.world.rng.random_bool(0.3) {
            excused = self.orphan_an_excuse(shard, leader);
            let voters = &self.world.shards[shard as usize].placement.voters;
            side.retain(|it| *it != leader);
            leader = *voters.iter().find(|it| **it != leader).unwrap();
        }
        let world = &mut self.world;
        side.shuffle(&mut world.rng);
        side.sort_by_key(|it| (*it != leader, !excused.contains(it)));
        side.truncate(most);
        world.isolate(side.clone());
        world.elect(shard, leader);
        world.run(2000);
        if world.shards[shard as usize].is_serving() {
            if world.rng.random() {
                world.append(shard, Record::Excused(BTreeSet::new()));
            }
            world.rotate(shard);
            world.run(2000);
        }

        side.retain(|it| !excused.contains(it));
        while !side.is_empty() && !self.is_within_bounds(&side) {
            side.pop();
        }
        let world = &mut self.world;
        world.nodes().for_each(|node| world.stop(node));
        side.iter().for_each(|it| world.hosts[*it as usize].disk.restore(&self.backups[it]));
        self.lost.extend(side);
        (0..world.shards.len()).for_each(|it| world.lose_records(it as ShardId, 0));
        world.drop_packets_in_flight();
        world.heal();
        world.nodes().filter(|it| !excused.contains(it)).for_each(|node| world.start(node));
        self.elect(shard);
        self.world.run(2000);
    }

    fn elect(&mut self, shard: ShardId) {
        let voters = self.world.shards[shard as usize].placement.voters.iter().copied();
        let running: Vec<_> = voters.filter(|&node| self.world.is_up(node)).collect();
        if let Some(&leader) = running.choose(&mut self.world.rng) {
            self.world.elect(shard, leader);
        }
    }

    fn crash(&mut self, node: NodeId) {
        let loses_data = self.world.rng.random_bool(0.7);
        if loses_data && !self.is_within_bounds(&[node]) {
            return;
        }
        self.world.stop(node);
        if loses_data {
            self.lost.insert(node);
            let disk = &self.world.hosts[node as usize].disk;
            match self.backups.get(&node) {
                Some(backup) => disk.restore(backup),
                None => disk.wipe(),
            }
        }
        if self.world.rng.random() {
            self.world.start(node);
        }
    }

    fn cut_power(&mut self) {
        self.world.nodes().for_each(|node| self.world.stop(node));
        for shard in 0..self.world.shards.len() {
            self.world.lose_records(shard as ShardId, u64::MAX);
        }
        self.start_stopped(self.world.hosts.len() - 1);
    }

    fn start_stopped(&mut self, most: usize) {
        let stopped: Vec<_> = self.world.nodes().filter(|&node| !self.world.is_up(node)).collect();
        let chosen: Vec<_> = stopped.choose_multiple(&mut self.world.rng, most).collect();
        chosen.into_iter().for_each(|&node| self.world.start(node));
    }

    /// Whether the lost disks, with those of `losing`, are a minority of every roster.
    fn is_within_bounds(&mut self, losing: &[NodeId]) -> bool {
        let world = &self.world;
        let is_sure = |node| {
            world.is_up(node)
                && (0..world.shards.len()).all(|at| world.witness(node).is_sure(at as u32))
        };
        self.lost.retain(|&node| !is_sure(node));
        let is_lost = |node: &&NodeId| self.lost.contains(node) || losing.contains(node);
        self.rosters.iter().all(|roster| 2 * roster.iter().filter(is_lost).count() < roster.len())
    }

    /// Admits a few nodes and removes a few. Removed nodes keep running, as replicas if they are.
    fn change_roster(&mut self) {
        let fleet = &self.world.shards[self.world.fleet_shard() as usize];
        if !fleet.is_serving() || self.world.hosts.len() > 30 {
            return;
        }
        let orders = fleet.records().filter_map(|record| match record {
            Record::Roster(signed) => Some(&signed.order),
            _ => None,
        });
        let founding = (*self.world.founding).clone();
        let current = orders.fold(founding, |roster, order| roster.apply(order).unwrap());
        let mut members: BTreeSet<_> = current.nodes().iter().map(|node| node.id).collect();
        let count = self.world.rng.random_range(1..6);
        let remove: Vec<_> =
            members.iter().copied().take(self.world.rng.random_range(0..=count)).collect();
        let put: Vec<_> = (0..count).map(|_| self.world.add_host()).collect();
        members.retain(|node| !remove.contains(node));
        members.extend(&put);
        put.iter().for_each(|&node| self.world.start(node));
        self.rosters.push(members);
        if self.is_within_bounds(&[]) {
            self.world.order_roster(&put, &remove);
        } else {
            self.rosters.pop();
        }
    }

    fn adopt_roster(&mut self, id: ShardId) {
        let shard = &self.world.shards[id as usize];
        let version = self.world.witness(shard.leader.unwrap()).roster().version();
        let is_known = |record: &Record| matches!(record, Record::Witnesses(v) if *v >= version);
        if version > 0 && !shard.records().any(is_known) {
            self.world.append(id, Record::Witnesses(version));
        }
    }

    fn recover(&mut self) {
        self.world.noise = 0.0;
        self.world.heal();
        self.start_stopped(self.world.hosts.len());
        let shards: Vec<_> = (0..self.world.shards.len() as ShardId).collect();
        for &shard in &shards {
            if self.world.shards[shard as usize].leader.is_none() {
                self.elect(shard);
            }
            self.world.shards[shard as usize].holds_seals = false;
            self.world.activate(shard);
            let leader = self.world.shards[shard as usize].leader.unwrap();
            for node in self.world.nodes().filter(|&node| node != leader) {
                self.world.call(node).stop_leading(shard);
            }
        }
        self.world.expect_within(60_000, "recovery", World::has_converged);
        for &shard in &shards {
            self.world.rotate(shard);
        }
        self.world.expect_within(60_000, "a rotation after recovery", World::has_converged);
        for shard in shards {
            let node = self.world.rng.random_range(self.world.nodes());
            assert_eq!(
                self.world.refresh(node, shard),
                Some(self.world.shards[shard as usize].head())
            );
        }
    }
}
