//! Damaged files on many nodes at once, with the shipped replica and its shipped scrubber.

#[path = "repair/failed_reads.rs"]
mod failed_reads;
#[path = "repair/lost_seals.rs"]
mod lost_seals;
#[path = "repair/needless.rs"]
mod needless;
#[path = "scripts/script.rs"]
mod script;
#[path = "repair/sound_fleets.rs"]
mod sound_fleets;
#[path = "repair/vetting.rs"]
mod vetting;

use quorate_core::{Stop, give_up};
use quorate_protocol::fleet::Order;
use quorate_protocol::{Id, NodeId, Refusal, Reply, Request};
use quorate_sim::Scenario;
use quorate_store::{Disk, Options, Scrub, SimDisk, Store};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use script::Script;
use std::sync::Arc;

const ALL: [NodeId; 5] = [0, 1, 2, 3, 4];

/// Five nodes with one shard, whose history fills sealed segments, a checkpoint and an archive.
struct Aged {
    script: Script,
    approved: Vec<Id>,
}

impl Aged {
    fn new(seed: u64) -> Self {
        Self::of(Scenario::calm(5, 5, 1), seed)
    }

    fn of(mut scenario: Scenario, seed: u64) -> Self {
        scenario.tuning.segment_bytes = 16 << 10;
        scenario.tuning.checkpoint_bytes = 4 << 10;
        scenario.tuning.consensus.tail_bytes = 0;
        let mut this = Self { script: Script::seeded(scenario, seed), approved: Vec::new() };
        for _ in 0..6 {
            this.script.rotate(0);
            (0..30).for_each(|_| this.decide());
        }
        this.script.world.sleep(200_000);
        this
    }

    fn decide(&mut self) {
        let (open, vote) = self.script.decision(0);
        let Request::Open(signed) = &open else { panic!("not an open") };
        self.approved.push(signed.body.id());
        self.script.insist(0, open).unwrap();
        self.script.insist(0, vote).unwrap();
    }

    fn disk(&mut self, node: NodeId) -> SimDisk {
        self.script.world.machine(node).disk.clone()
    }

    fn files(&mut self, node: NodeId, dir: &str, ending: &str) -> Vec<(String, u64)> {
        let is_wanted = |path: &str| path.starts_with(&format!("{dir}/")) && path.ends_with(ending);
        self.disk(node).files().into_iter().filter(|(path, _)| is_wanted(path)).collect()
    }

    fn contents(&mut self, node: NodeId, path: &str) -> Vec<u8> {
        let file = self.disk(node).open(path).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        bytes
    }

    /// Too much to be corrected without another copy.
    fn smash(&mut self, node: NodeId, path: &str, offset: u64) {
        let file = self.disk(node).open(path).unwrap();
        file.write_at(offset, b"smashed").unwrap();
        file.sync().unwrap();
    }

    /// Flips a bit in the last entry of a store that holds these bytes.
    fn spoil(&mut self, node: NodeId, dir: &str, bytes: &[u8]) {
        let place = self.files(node, dir, ".log").into_iter().rev().find_map(|(path, _)| {
            let at = self.contents(node, &path).windows(bytes.len()).rposition(|it| it == bytes)?;
            Some((path, at as u64))
        });
        let (path, at) = place.expect("the log holds those bytes");
        self.disk(node).flip_bit(&path, at * 8).unwrap();
    }

    fn restart_all(&mut self) {
        self.script.cut_power(&ALL);
        self.script.start(&ALL);
    }

    fn certificate(&self, id: Id) -> Request {
        Request::Certificate { committee: self.script.name, id, generation_id: None, times: false }
    }

    fn damaged(&mut self) -> [u32; 5] {
        ALL.map(|node| match self.script.world.metrics(node) {
            Some(metrics) => metrics.health.damaged,
            None => panic!("node {node} stopped: {:?}", self.script.world.machine(node).stopped),
        })
    }

    fn copies_aside(&mut self) -> Vec<NodeId> {
        let has_one = |disk: SimDisk| disk.files().iter().any(|(path, _)| path.contains(".aside"));
        ALL.into_iter().filter(|node| has_one(self.disk(*node))).collect()
    }

    fn give_up_log(&mut self, node: NodeId) {
        self.script.world.kill(node);
        assert!(give_up::log(Arc::new(self.disk(node)), 0).unwrap().is_some());
        assert_eq!(give_up::log(Arc::new(self.disk(node)), 0).unwrap(), None);
        self.script.start(&[node]);
    }

    fn wait_for_the_scrubber(&mut self) {
        self.script.world.sleep(Scrub::default().every_ms + 10_000);
    }

    fn assert_all_reads(&mut self) {
        for id in self.approved.clone() {
            let reply = self.script.insist(0, self.certificate(id));
            let has_aged = reply == Err(Refusal::PastRetention)
                && self.script.world.scenario.retention_ms.is_some();
            assert!(has_aged || matches!(reply, Ok(Reply::Certificate(_))), "{id}: {reply:?}");
        }
        let chain =
            Request::Chain { committee: self.script.name, from: 1, limit: 100, times: false };
        let Ok(Reply::Chain(chain)) = self.script.insist(0, chain) else { panic!("no chain") };
        assert_eq!(chain.links.len() as u64, self.script.epoch.number());
    }

    /// Everything reads, and then no disk has any damage left or has set anything aside.
    fn assert_heals(&mut self) {
        self.assert_all_reads();
        self.wait_for_the_scrubber();
        assert_eq!((self.damaged(), self.copies_aside()), ([0; 5], vec![]));
        self.assert_disks_are_sound();
        self.script.rotate(0);
        self.decide();
    }

    fn assert_disks_are_sound(&mut self) {
        for (node, dir) in ALL.into_iter().flat_map(|node| [(node, "log"), (node, "witness")]) {
            let mut store = open_copy(&self.disk(node), dir);
            for now in (0..10_000).step_by(100) {
                store.tick(now);
                store.flush().unwrap();
            }
            let health = store.health();
            let found = (health.scrub_passes, health.damaged, health.repaired);
            assert_eq!(found, (1, 0, 0), "`{dir}` of node {node}");
        }
    }
}

/// The end of the first shard's log, in a copy of the store.
fn last_index(disk: &SimDisk, dir: &str) -> u64 {
    open_copy(disk, dir).last_index(0)
}

fn open_copy(disk: &SimDisk, dir: &str) -> Store {
    let copy = SimDisk::new(0);
    copy.restore(&disk.snapshot());
    Store::open(Arc::new(copy), dir, Options::default()).unwrap().0
}

/// A refill reads every entry, so each leader in turn meets its own damage.
#[test]
fn one_old_flipped_bit_on_each_replica_loses_nothing() {
    let mut aged = Aged::new(1);
    for node in 0..4 {
        let (path, _) = &aged.files(node, "log", ".log")[1 + node as usize];
        aged.disk(node).flip_bit(path, 8 * 4000).unwrap();
    }
    aged.script.world.kill(4);
    aged.disk(4).wipe();
    aged.script.start(&[4]);
    aged.script.world.sleep(3000);
    assert!(aged.script.world.metrics(4).unwrap().ready, "the refill waited for the scrubber");
    aged.assert_heals();
}

#[test]
fn the_scrubber_restores_every_old_file_of_every_node_under_load() {
    let (mut aged, mut rng) = (Aged::new(1), SmallRng::seed_from_u64(1));
    let mut originals = Vec::new();
    for node in ALL {
        let mut old = aged.files(node, "log", ".log");
        old.pop();
        old.extend(aged.files(node, "log", ".archive"));
        old.extend(aged.files(node, "witness", ".log"));
        for (path, size) in old {
            // The start of a file stays as it is while the file grows.
            let start = aged.contents(node, &path)[..size as usize / 2].to_vec();
            aged.disk(node).flip_bit(&path, rng.random_range(0..start.len() as u64 * 8)).unwrap();
            originals.push((node, path, start));
        }
    }
    let until = aged.script.world.now() + Scrub::default().every_ms + 2000;
    while aged.script.world.now() < until {
        aged.decide();
        aged.script.world.sleep(200);
        assert!(ALL.iter().all(|it| aged.script.world.metrics(*it).unwrap().unsure == 0));
    }
    for (node, path, start) in originals {
        assert!(aged.contents(node, &path).starts_with(&start), "{path} of node {node}");
    }
    aged.assert_heals();
}

/// Each batch ends in a frame, whose first four bytes give its length less a header of twelve.
fn frames_of_changes(segment: &[u8]) -> Vec<std::ops::Range<u64>> {
    let starts =
        Vec::from_iter((0..segment.len()).filter(|at| segment[*at..].starts_with(b"QRTB")));
    let length = |at: usize| u32::from_le_bytes(*segment[at..].first_chunk().unwrap()) as usize;
    let frame = |batch: &[usize]| {
        let start = (batch[0] + 16..batch[1]).find(|at| at + 12 + length(*at) == batch[1]);
        start.expect("it has a frame") as u64..batch[1] as u64
    };
    starts.windows(2).map(frame).collect()
}

#[test]
fn flipped_bits_in_the_open_segments_of_every_node_survive_a_restart() {
    for seed in 0..8 {
        let (mut aged, mut rng) = (Aged::new(seed), SmallRng::seed_from_u64(seed));
        aged.script.rotate(0);
        (0..5).for_each(|_| aged.decide());
        aged.script.world.sleep(1000);
        aged.script.cut_power(&ALL);
        for (node, dir) in ALL.into_iter().flat_map(|node| [(node, "log"), (node, "witness")]) {
            let (path, size) = aged.files(node, dir, ".log").pop().unwrap();
            for bit in [(); 2].map(|()| rng.random_range(0..size * 8)) {
                aged.disk(node).flip_bit(&path, bit).unwrap();
            }
        }
        aged.script.start(&ALL);
        aged.assert_heals();
    }
}

/// Each node loses an early part of its open segments, and so of the changes that no peer has.
#[test]
fn a_lost_block_in_the_open_segments_of_every_node_costs_nothing_that_follows_it() {
    for is_unreadable in [false, true] {
        let scenario = Scenario::calm(5, 5, 1);
        let mut aged = Aged { script: Script::new(scenario), approved: Vec::new() };
        for _ in 0..80 {
            aged.script.rotate(0);
            aged.decide();
        }
        aged.script.cut_power(&ALL);
        for (node, dir) in ALL.into_iter().flat_map(|node| [(node, "log"), (node, "witness")]) {
            let (path, size) = aged.files(node, dir, ".log").pop().unwrap();
            let at = 4096 * u64::from(node);
            assert!(size > 2 * at);
            aged.disk(node).lose_block(&path, at).unwrap();
            if !is_unreadable {
                aged.disk(node).open(&path).unwrap().write_at(at, &[0; 4096]).unwrap();
            }
        }
        aged.script.start(&ALL);
        aged.assert_heals();
    }
}

#[test]
fn every_node_may_lose_other_files() {
    for restarts in [false, true] {
        let mut aged = Aged::new(1);
        for node in ALL {
            let mut sealed = aged.files(node, "log", ".log");
            sealed.pop();
            let mut lost = Vec::from_iter(sealed.into_iter().skip(node as usize).step_by(5));
            let ending = [".checkpoint", ".archive"][node as usize % 2];
            lost.extend(aged.files(node, "log", ending));
            lost.iter().for_each(|(path, _)| aged.disk(node).remove(path).unwrap());
            aged.disk(node).sync_dir("log").unwrap();
        }
        if restarts {
            aged.restart_all();
        }
        aged.assert_heals();
    }
}

#[test]
fn a_checkpoint_and_an_archive_with_no_good_copy_are_computed_again() {
    for restarts in [false, true] {
        let mut aged = Aged::new(1);
        let (path, _) = aged.files(0, "log", ".checkpoint").pop().unwrap();
        let state = aged.contents(0, &path)[28..].to_vec();
        for (node, ending) in ALL.into_iter().flat_map(|it| [(it, ".checkpoint"), (it, ".archive")])
        {
            let (path, _) = aged.files(node, "log", ending).pop().unwrap();
            aged.smash(node, &path, if ending == ".archive" { 1000 } else { 40 });
        }
        if restarts {
            aged.restart_all();
        }
        aged.assert_all_reads();
        if !restarts {
            aged.wait_for_the_scrubber();
            let (path, _) = aged.files(0, "log", ".checkpoint").pop().unwrap();
            assert_eq!(aged.contents(0, &path)[28..], state);
        }
        aged.assert_heals();
    }
}

#[test]
fn a_wrecked_ledger_is_copied_from_other_witnesses() {
    let mut aged = Aged::new(1);
    for node in ALL {
        let (path, size) = aged.files(node, "witness", ".log").pop().unwrap();
        let part = size / 5;
        let file = aged.disk(node).open(&path).unwrap();
        file.write_at(u64::from(node) * part, &vec![0; part as usize / 2]).unwrap();
    }
    aged.assert_heals();
    aged.restart_all();
    aged.assert_heals();
}

#[test]
fn an_entry_with_no_good_copy_costs_only_its_own_certificate() {
    let mut aged = Aged::new(1);
    let (open, vote) = aged.script.decision(0);
    let (Request::Open(signed), Request::Vote(cast)) = (&open, &vote) else { panic!() };
    let (lost, signature) = (signed.body.id(), cast.signature.clone());
    [open, vote].into_iter().for_each(|request| drop(aged.script.insist(0, request).unwrap()));
    aged.script.world.sleep(200_000);
    ALL.into_iter().for_each(|node| aged.spoil(node, "log", signature.bare()));
    aged.wait_for_the_scrubber();
    aged.restart_all();
    aged.wait_for_the_scrubber();

    aged.assert_all_reads();
    assert_eq!(aged.script.insist(0, aged.certificate(lost)), Err(Refusal::Interrupted));
    assert_eq!((aged.damaged(), aged.copies_aside()), ([1; 5], vec![]));

    // Each disk is replaced in turn, so what is older than the entry must be copied past it.
    for node in ALL {
        aged.script.world.kill(node);
        aged.disk(node).wipe();
        aged.script.start(&[node]);
        aged.wait_for_the_scrubber();
        assert!(ALL.iter().all(|id| aged.script.world.metrics(*id).unwrap().ready), "{node}");
    }
    aged.assert_all_reads();
    assert_eq!(aged.script.insist(0, aged.certificate(lost)), Err(Refusal::Interrupted));
    assert_eq!(aged.damaged(), [1; 5]);
}

/// So many in one segment are asked for in bulk.
#[test]
fn hundreds_of_entries_with_no_good_copy_cost_only_their_own_certificates() {
    let mut scenario = Scenario::calm(5, 5, 1);
    (scenario.tuning.segment_bytes, scenario.tuning.checkpoint_bytes) = (16 << 20, 4 << 10);
    scenario.tuning.consensus.tail_bytes = 0;
    let mut aged = Aged { script: Script::new(scenario), approved: Vec::new() };
    let (mut lost, mut signatures) = (Vec::new(), Vec::new());
    for _ in 0..150 {
        let (open, vote) = aged.script.decision(0);
        let (Request::Open(signed), Request::Vote(cast)) = (&open, &vote) else { panic!() };
        lost.push(signed.body.id());
        signatures.extend([signed.signature.clone(), cast.signature.clone()]);
        [open, vote].into_iter().for_each(|request| drop(aged.script.insist(0, request).unwrap()));
    }
    aged.decide();
    aged.script.world.sleep(200_000);
    for node in ALL {
        assert_eq!(aged.files(node, "log", ".log").len(), 1);
        signatures.iter().for_each(|it| aged.spoil(node, "log", it.bare()));
    }
    aged.restart_all();
    aged.wait_for_the_scrubber();

    assert_eq!(ALL.map(|node| aged.script.world.metrics(node).unwrap().unready), [None; 5]);
    assert_eq!((aged.damaged(), aged.copies_aside()), ([300; 5], vec![]));
    for id in lost {
        assert_eq!(aged.script.insist(0, aged.certificate(id)), Err(Refusal::Interrupted));
    }
    aged.assert_all_reads();
}

/// Returns the decision whose vote is then spoilt on each of `holders`, which alone have heard of it.
fn spoil_a_vote_on(aged: &mut Aged, holders: &[NodeId], settle_ms: u64) -> Id {
    let (open, vote) = aged.script.decision(holders[0]);
    let (Request::Open(signed), Request::Vote(cast)) = (&open, &vote) else { panic!() };
    let (id, signature) = (signed.body.id(), cast.signature.clone());
    [open, vote].into_iter().for_each(|it| drop(aged.script.insist(holders[0], it).unwrap()));
    aged.script.world.sleep(settle_ms);
    holders.iter().for_each(|node| aged.spoil(*node, "log", signature.bare()));
    id
}

#[test]
fn a_replica_that_was_away_gets_past_an_entry_with_no_good_copy() {
    let mut scenario = Scenario::calm(5, 5, 1);
    scenario.tuning.spare_log_bytes = 0;
    let mut aged = Aged::of(scenario, 1);
    aged.script.world.kill(4);
    let lost = spoil_a_vote_on(&mut aged, &[0, 1, 2, 3], 200_000);
    aged.script.start(&[4]);
    aged.wait_for_the_scrubber();
    aged.wait_for_the_scrubber();
    assert_eq!(aged.script.world.metrics(4).unwrap().unready, None);
    assert_eq!(aged.script.insist(0, aged.certificate(lost)), Err(Refusal::Interrupted));
    aged.assert_all_reads();
}

/// The leader logs an open that nobody else hears of, and that entry then rots. Returns that node, which is
/// still cut off.
fn spoil_an_entry_that_was_never_committed(aged: &mut Aged) -> NodeId {
    let leader = aged.script.replicas(0)[0];
    let (open, _) = aged.script.decision(leader);
    let Request::Open(signed) = open.clone() else { panic!() };
    aged.script.send_to_be_logged(leader, &[open], 0);
    aged.script.world.isolate(&[leader]);
    aged.script.next_answer().unwrap_err();
    aged.script.cut_power(&[leader]);
    aged.spoil(leader, "log", signed.signature.bare());
    aged.script.start(&[leader]);
    aged.script.world.sleep(20_000);
    assert_eq!((aged.damaged()[leader as usize], aged.copies_aside()), (1, vec![]));
    leader
}

#[test]
fn a_damaged_entry_is_dropped_once_a_voter_has_committed_another_in_its_place() {
    let mut aged = Aged::new(1);
    let leader = spoil_an_entry_that_was_never_committed(&mut aged);
    aged.script.world.cuts.clear();
    aged.script.world.sleep(10_000);
    assert!(aged.script.world.metrics(leader).unwrap().ready);
    assert_eq!((aged.damaged(), aged.copies_aside()), ([0; 5], vec![leader]));
    aged.assert_all_reads();
}

/// After a power cut no voter is sure of its log until this replica has answered, which is closed.
#[test]
fn a_damaged_entry_that_was_never_committed_is_dropped_after_a_power_cut_too() {
    let mut aged = Aged::new(1);
    let leader = spoil_an_entry_that_was_never_committed(&mut aged);
    aged.script.cut_power(&[0, 1, 2, 3, 4]);
    aged.script.world.cuts.clear();
    aged.script.start(&[0, 1, 2, 3, 4]);
    aged.script.world.sleep(60_000);
    assert!(aged.script.world.metrics(leader).unwrap().ready, "the shard waits for an operator");
    assert_eq!((aged.damaged(), aged.copies_aside()), ([0; 5], vec![leader]));
    aged.assert_all_reads();
}

/// The next leader's log stays shorter than the dead one's, since nobody asks it for anything.
#[test]
fn a_damaged_entry_past_the_end_of_a_quiet_shards_log_is_dropped() {
    for has_power_cut in [false, true] {
        let mut aged = Aged::new(1);
        let leader = aged.script.replicas(0)[0];
        let opens = Vec::from_iter((0..8).map(|_| aged.script.decision(leader).0));
        let Some(Request::Open(last)) = opens.last().cloned() else { panic!() };
        aged.script.send_to_be_logged(leader, &opens, 15);
        aged.script.world.isolate(&[leader]);
        aged.script.world.sleep(5000);
        aged.script.world.advance(0);
        let ends = ALL.map(|id| {
            aged.script.world.core(id).unwrap().replicas().next().unwrap().1.last_index()
        });
        aged.script.cut_power(&[leader]);
        aged.spoil(leader, "log", last.signature.bare());
        assert!(
            ALL.iter().all(|id| *id == leader || ends[*id as usize] < ends[leader as usize]),
            "{ends:?}"
        );
        if has_power_cut {
            aged.script.cut_power(&aged.script.others(&[leader]));
        }
        aged.script.world.cuts.clear();
        aged.script.start(&ALL);
        aged.script.world.sleep(60_000);
        assert!(aged.script.world.metrics(leader).unwrap().ready, "power cut: {has_power_cut}");
        assert_eq!((aged.damaged(), aged.copies_aside()), ([0; 5], vec![leader]));
        aged.assert_all_reads();
    }
}

/// The abandoned disks have higher terms, and have recorded the commit of another entry in its place.
#[test]
fn disks_of_another_life_have_no_damaged_entry_dropped() {
    let mut aged = Aged::new(1);
    let fork = ALL.map(|node| aged.disk(node).snapshot());
    for _ in 0..4 {
        aged.restart_all();
        (0..10).for_each(|_| aged.decide());
    }
    let abandoned = ALL.map(|node| aged.disk(node).snapshot());
    aged.script.cut_power(&ALL);
    ALL.into_iter().for_each(|node| aged.disk(node).restore(&fork[node as usize]));
    aged.script.start(&ALL);
    aged.decide();
    aged.script.world.sleep(10_000);
    let leader = spoil_an_entry_that_was_never_committed(&mut aged);

    aged.script.cut_power(&ALL);
    aged.script.world.cuts.clear();
    for node in aged.script.others(&[leader]) {
        aged.disk(node).restore(&abandoned[node as usize]);
    }
    aged.script.start(&ALL);
    aged.script.world.sleep(60_000);
    assert_eq!(aged.copies_aside(), [0; 0]);
    assert_eq!(aged.script.world.metrics(leader).unwrap().health.damaged, 1);
}

#[test]
fn a_record_that_is_intact_but_does_not_decode_stops_the_node_and_is_kept() {
    for dir in ["log", "witness"] {
        let mut aged = Aged::new(1);
        aged.script.world.kill(0);
        let disk = aged.disk(0);
        let open = || Store::open(Arc::new(disk.clone()), dir, Options::default()).unwrap().0;
        let (mut store, index) = (open(), open().last_index(0) + 1);
        store.append(0, index, &[1, 0xff]);
        store.flush().unwrap();

        for _ in 0..2 {
            aged.script.start(&[0]);
            let stop = aged.script.world.machine(0).stopped.take();
            assert!(
                matches!(stop, Some(Stop::Unreadable { store, .. }) if store == dir),
                "{stop:?}"
            );
        }
        assert_eq!((open().last_index(0), aged.copies_aside()), (index, vec![]));
    }
}

/// Two nodes at a time meet any kind of damage, while decisions go on and nodes restart.
#[test]
fn random_damage_under_load_loses_nothing() {
    for seed in 0..6 {
        println!("seed {seed}");
        let mut rng = SmallRng::seed_from_u64(seed);
        let shards = rng.random_range(1..=3);
        let retention_ms = [None, Some(60_000)][seed as usize % 2];
        let scenario =
            Scenario { retention_ms, loss: 0.01, latency_ms: 4, ..Scenario::calm(5, 5, shards) };
        let mut aged = Aged::of(scenario, seed);
        for _ in 0..3 {
            let victims = Vec::from_iter(ALL.choose_multiple(&mut rng, 2).copied());
            for _ in 0..12 {
                let node = *victims.choose(&mut rng).unwrap();
                let mut files = aged.files(node, "log", "");
                files.extend(aged.files(node, "witness", ""));
                let Some((path, size @ 1..)) = files.choose(&mut rng).cloned() else { continue };
                let (disk, at) = (aged.disk(node), rng.random_range(0..size));
                match rng.random_range(0..8) {
                    0 => disk.remove(&path).unwrap(),
                    1 => disk.open(&path).unwrap().truncate(at).unwrap(),
                    2 | 3 => aged.smash(node, &path, at),
                    _ => disk.flip_bit(&path, at * 8).unwrap(),
                }
                if rng.random_ratio(1, 4) {
                    aged.script.cut_power(&[node]);
                    aged.script.start(&[node]);
                }
                aged.script.world.sleep(rng.random_range(0..3000));
                aged.decide();
            }
            aged.script.rotate(0);
            aged.assert_all_reads();
            aged.wait_for_the_scrubber();
            assert_eq!(aged.damaged(), [0; 5]);
        }
        aged.assert_disks_are_sound();
    }
}

#[test]
fn a_damaged_write_off_is_written_anew() {
    let mut aged = Aged::of(Scenario::calm(6, 5, 1), 1);
    aged.script.world.kill(5);
    aged.script.order(0, Order::WriteOff { nodes: vec![5] }).unwrap();
    let signed = aged.script.world.charter.fleet_genesis().hash();
    aged.script.world.sleep(5000);
    ALL.into_iter().for_each(|node| aged.spoil(node, "witness", &signed.0));
    aged.wait_for_the_scrubber();
    aged.script.cut_power(&ALL);
    aged.spoil(0, "witness", &signed.0);
    aged.script.start(&ALL);
    aged.script.world.sleep(5000);
    for node in ALL {
        assert_eq!(aged.script.fleet(node).network.written_off, [5]);
    }
    assert_eq!(aged.damaged(), [0; 5]);
}

/// The others lose their disks and go on without the end of the history. Then node 4's returns.
#[test]
fn a_replica_that_the_shard_contradicts_keeps_its_history_aside() {
    let mut aged = Aged::new(1);
    let old = ALL.map(|node| aged.disk(node).snapshot());
    (0..60).for_each(|_| aged.decide());
    aged.script.world.sleep(1000);
    let (newest, end) = (aged.disk(4).snapshot(), last_index(&aged.disk(4), "log"));
    aged.script.cut_power(&ALL);
    ALL.into_iter().for_each(|node| aged.disk(node).restore(&old[node as usize]));
    aged.script.start(&ALL);
    aged.script.world.sleep(10_000);
    (0..60).for_each(|_| aged.decide());

    aged.script.cut_power(&[4]);
    aged.disk(4).restore(&newest);
    aged.script.start(&[4]);
    aged.script.world.sleep(10_000);
    assert!(aged.script.world.metrics(4).unwrap().ready);
    assert_eq!(last_index(&aged.disk(4), "log.aside-1"), end);
}

/// The leader's base is the only one at its index, so no peer can repair it. A refill does not need it.
#[test]
fn a_leader_whose_base_is_past_repair_still_refills_a_follower() {
    let mut aged = Aged::new(1);
    let shard = aged.script.replicas(0);
    let (leader, wiped) = (shard[0], shard[4]);
    aged.script.cut_power(&[leader]);
    let mut store = Store::open(Arc::new(aged.disk(leader)), "log", Options::default()).unwrap().0;
    store.trim(0, u64::MAX).unwrap();
    store.flush().unwrap();
    assert!(store.base(0).is_some());
    let trimmed = std::mem::take(&mut aged.approved);
    aged.script.start(&[leader]);
    aged.script.world.sleep(10_000);
    (0..60).for_each(|_| aged.decide());
    assert_eq!(aged.script.replicas(0)[0], leader);

    let (base, _) = aged.files(leader, "log", ".checkpoint").remove(0);
    aged.smash(leader, &base, 40);
    aged.script.cut_power(&[wiped]);
    aged.disk(wiped).wipe();
    aged.script.start(&[wiped]);
    aged.script.world.sleep(10_000);
    assert!(aged.script.world.metrics(wiped).unwrap().ready);
    // Only the scrubber reads it now.
    aged.script.world.sleep(30_000);
    assert_eq!((aged.damaged()[leader as usize], aged.copies_aside()), (0, vec![]));
    aged.assert_all_reads();

    // What was trimmed by hand is never denied, and the nodes that were left alone still give all of it.
    for &id in &trimmed {
        let reply = aged.script.insist(leader, aged.certificate(id));
        assert!(
            matches!(
                reply,
                Ok(Reply::Certificate(_)) | Err(Refusal::Interrupted | Refusal::PastRetention)
            ),
            "{id}: {reply:?}"
        );
    }
    aged.script.cut_power(&[leader, wiped]);
    for id in trimmed {
        let reply = aged.script.insist(shard[1], aged.certificate(id));
        assert!(matches!(reply, Ok(Reply::Certificate(_))), "{id}: {reply:?}");
    }
}

/// The restarted two wait for markers, which only a majority with the refilling one can commit.
#[test]
fn two_plain_restarts_do_not_stall_a_shard_for_a_whole_refill() {
    // A narrow window and a slow disk stand for a long history.
    let mut scenario = Scenario::calm(5, 5, 1);
    scenario.tuning.consensus.append_bytes = 1 << 10;
    scenario.tuning.consensus.in_flight_bytes = 2 << 10;
    let mut script = Script::new(scenario);
    let shard = script.replicas(0);
    (0..2000).for_each(|_| script.decide(shard[0]));
    let (open, vote) = script.decision(shard[1]);
    script.insist(shard[1], open).unwrap();
    script.cut_power(&shard[4..]);
    script.world.machine(shard[4]).disk.wipe();
    script.world.machine(shard[4]).slow_disk_ms = 30;
    script.start(&shard[4..]);
    script.world.sleep(500);

    script.cut_power(&shard[2..4]);
    script.start(&shard[2..4]);
    let start = script.world.now();
    script.world.sleep(100);
    script.insist(shard[1], vote).unwrap();
    let wait = script.world.now() - start;
    assert!(wait < 3000, "the shard stalled for {wait} ms");
    assert_eq!(script.world.metrics(shard[4]).unwrap().unsure, 1, "the refill is still under way");
}

/// The same entry rots only after its node has started, and then makes that node's log the longest.
/// Its election drops it, unless it was committed with two disks that have since been wiped.
#[test]
fn a_damaged_entry_that_a_leader_alone_has_logged_waits_only_if_it_was_committed() {
    for was_committed in [false, true] {
        let mut aged = Aged::new(1);
        let leader = aged.script.replicas(0)[0];
        let (open, _) = aged.script.decision(leader);
        let Request::Open(signed) = open.clone() else { panic!() };
        let others = aged.script.others(&[leader]);
        let helpers = &others[..if was_committed { 2 } else { 0 }];
        aged.script.send_to_be_logged(leader, &[open], 0);
        aged.script.cut_power(&others[helpers.len()..]);
        assert_eq!(aged.script.next_answer().is_ok(), was_committed);
        aged.script.cut_power(&[&[leader], helpers].concat());
        helpers.iter().for_each(|id| aged.script.world.machine(*id).disk.wipe());
        aged.script.start(&[leader]);
        aged.spoil(leader, "log", signed.signature.bare());
        aged.script.start(&others);
        aged.script.world.sleep(20_000);
        if was_committed {
            assert!(aged.copies_aside().is_empty(), "it is the last copy, damaged as it is");
            aged.give_up_log(leader);
            aged.script.world.sleep(20_000);
        }
        aged.decide();
        let set_aside = Vec::from_iter(was_committed.then_some(leader));
        assert_eq!((aged.damaged(), aged.copies_aside()), ([0; 5], set_aside));
        aged.assert_all_reads();
    }
}

/// The leader stands for a replica that kept no checkpoint to trim to before the retention was lifted.
#[test]
fn a_damaged_entry_that_the_others_have_trimmed_is_given_up() {
    let mut aged = Aged::new(1);
    let (open, vote) = aged.script.decision(0);
    let (Request::Open(signed), Request::Vote(cast)) = (&open, &vote) else { panic!() };
    let (old, signature) = (signed.body.id(), cast.signature.clone());
    [open, vote].into_iter().for_each(|request| drop(aged.script.insist(0, request).unwrap()));
    aged.script.world.sleep(200_000);
    let leader = aged.script.replicas(0)[0];
    for node in aged.script.others(&[leader]) {
        aged.script.cut_power(&[node]);
        let mut store =
            Store::open(Arc::new(aged.disk(node)), "log", Options::default()).unwrap().0;
        store.trim(0, u64::MAX).unwrap();
        store.flush().unwrap();
        aged.script.start(&[node]);
        aged.script.world.sleep(3000);
    }
    aged.approved.clear();
    (0..60).for_each(|_| aged.decide());
    aged.script.world.sleep(200_000);
    aged.spoil(leader, "log", signature.bare());
    aged.wait_for_the_scrubber();

    assert_eq!((aged.damaged(), aged.copies_aside()), ([0; 5], vec![leader]));
    assert!(aged.script.world.metrics(leader).unwrap().ready);
    assert_eq!(aged.script.replicas(0)[0], leader);
    assert!(aged.script.insist(leader, aged.certificate(old)).is_err());
    aged.assert_all_reads();
    aged.assert_disks_are_sound();
    aged.restart_all();
    aged.assert_all_reads();
}

/// Each survivor has a damaged link in its ledger and damage in its log, at a place of its own.
#[test]
fn damage_is_repaired_after_a_power_cut_beside_a_lost_disk() {
    for seed in 0..3 {
        let mut aged = Aged::of(Scenario::calm(7, 5, 1), seed);
        let nodes = aged.script.replicas(0);
        let (lost, all) = (nodes[seed as usize % 5], aged.script.others(&[]));
        let asked = aged.script.others(&[lost])[0];
        if seed % 3 == 2 {
            let remove = vec![*nodes.iter().find(|id| ![lost, asked].contains(id)).unwrap()];
            aged.script
                .order(asked, Order::ChangeRoster { from_version: 0, put: vec![], remove })
                .unwrap();
            aged.script.world.sleep(seed * 30);
        }
        aged.script.rotate(asked);
        aged.script.cut_power(&all);
        for node in aged.script.others(&[lost]) {
            aged.spoil(
                node,
                "witness",
                quorate_sim::operator(1 + node as usize).0.public_key().as_bytes(),
            );
            if nodes.contains(&node) {
                let segments = aged.files(node, "log", ".log");
                let (path, _) = &segments[(1 + node as usize % 5).min(segments.len() - 1)];
                aged.smash(node, path, 4000 + 500 * u64::from(node));
            }
        }
        aged.disk(lost).wipe();
        aged.script.start(&aged.script.others(&[lost]));
        match seed % 3 {
            0 => drop(aged.script.order(asked, Order::WriteOff { nodes: vec![lost] }).unwrap()),
            _ => aged.script.start(&[lost]),
        }
        aged.script.world.sleep(20_000);
        assert_eq!(aged.script.read(asked).0, aged.script.epoch.number(), "seed {seed}");
        for id in aged.approved.clone() {
            let reply = aged.script.insist(asked, aged.certificate(id));
            assert!(matches!(reply, Ok(Reply::Certificate(_))), "seed {seed}: {reply:?}");
        }
        aged.script.rotate(asked);
    }
}

/// Two disks of five are lost, so one witness alone has the last link. The link before it is damaged there.
#[test]
fn the_last_holder_of_a_link_borrows_the_record_before_it() {
    for (seed, rests_ms) in [(1, 0), (2, 0), (1, 3000), (2, 3000)] {
        let mut aged = Aged::of(Scenario::calm(5, 3, 1), seed);
        let nodes = aged.script.replicas(0);
        let (holder, lost) = (nodes[1], [nodes[0], aged.script.others(&nodes)[0]]);
        let (path, _) = aged.files(holder, "witness", ".log").pop().unwrap();
        let end = |aged: &mut Aged| {
            aged.contents(holder, &path).iter().rposition(|it| *it != 0).unwrap() as u64
        };
        let from = end(&mut aged);
        aged.script.rotate(holder);
        aged.script.world.sleep(100);
        aged.script.world.isolate(&[holder, lost[0], lost[1]]);
        aged.script.world.sleep(3000);
        let until = end(&mut aged);
        aged.script.rotate(holder);
        aged.script.world.sleep(rests_ms);
        aged.script.cut_power(&ALL);
        aged.script.world.drop_frames();
        aged.script.world.cuts.clear();
        let changes = frames_of_changes(&aged.contents(holder, &path));
        let last = changes.iter().find(|it| it.start > from && it.start < until).unwrap().start;
        let first = changes.iter().rfind(|it| it.end < last).unwrap().end;
        (first + 16..last - 7).step_by(7).for_each(|at| aged.smash(holder, &path, at));
        lost.iter().for_each(|id| aged.disk(*id).wipe());
        aged.script.start(&ALL);
        aged.script.world.sleep(20_000);
        assert_eq!(aged.script.read(holder).0, aged.script.epoch.number(), "seed {seed}");
        aged.assert_all_reads();
    }
}

#[test]
fn a_peers_file_in_place_of_a_nodes_own_is_repaired() {
    let kinds = [".log", ".twin", ".checkpoint", ".archive"].map(|ending| ("log", ending));
    for (dir, ending) in kinds.into_iter().chain([("witness", ".log"), ("witness", ".twin")]) {
        let mut aged = Aged::new(1);
        aged.script.cut_power(&ALL);
        let [own, foreign] = [0, 1].map(|node| aged.files(node, dir, ending).remove(0).0);
        assert_ne!(own, foreign, "their numbers seed their checksums");
        let bytes = aged.contents(1, &foreign);
        aged.disk(0).open(&own).unwrap().write_at(0, &bytes).unwrap();
        aged.script.start(&ALL);
        aged.assert_heals();
    }
}

/// Each replica trims by itself, and once the retention is lifted it keeps no other old checkpoint.
#[test]
fn a_damaged_base_that_no_peer_keeps_costs_no_entry() {
    let mut scenario = Scenario { retention_ms: Some(16_000), ..Scenario::calm(5, 5, 1) };
    (scenario.tuning.checkpoint_ms, scenario.tuning.checkpoint_bytes) = (100, 200);
    let mut aged = Aged { script: Script::new(scenario), approved: Vec::new() };
    let keeps = |aged: &mut Aged, node, index| {
        let kept = open_copy(&aged.disk(node), "log").checkpoint_up_to(0, index).unwrap();
        kept.is_some_and(|it| it.index == index)
    };
    for _ in 0..150 {
        aged.script.decide(0);
        aged.script.world.sleep(130);
    }
    // A base that is behind theirs would go with the next trim, damaged or not.
    aged.script.cut_power(&[4]);
    let mut store = Store::open(Arc::new(aged.disk(4)), "log", Options::default()).unwrap().0;
    store.trim(0, u64::MAX).unwrap();
    store.flush().unwrap();
    drop(store);
    aged.script.order(0, Order::SetRetention { from_version: 0, retention_ms: None }).unwrap();
    aged.script.start(&[4]);
    for _ in 0..10 {
        aged.decide();
        aged.script.world.sleep(500);
    }
    aged.script.world.kill(4);
    let base = open_copy(&aged.disk(4), "log").base(0).unwrap().index;
    assert!(!(0..4).any(|node| keeps(&mut aged, node, base)));
    let state = open_copy(&aged.disk(4), "log").checkpoint_up_to(0, base).unwrap().unwrap().bytes;
    for (path, _) in aged.files(4, "log", ".checkpoint") {
        if aged.contents(4, &path)[28..].starts_with(&state) {
            aged.smash(4, &path, 40);
        }
    }
    aged.script.start(&[4]);
    aged.wait_for_the_scrubber();
    assert!(aged.script.world.metrics(4).unwrap().ready);
    assert_eq!((aged.damaged(), aged.copies_aside()), ([0; 5], vec![]));
    let store = open_copy(&aged.disk(4), "log");
    assert_eq!(store.first_index(0), base + 1);
    assert!((base + 1..=store.last_index(0)).all(|index| store.entry(0, index).is_ok()));
    aged.assert_all_reads();
    aged.assert_disks_are_sound();
}

/// No replica can replay its oldest entries then, and one has dropped more of them than the others.
#[test]
fn an_archive_is_repaired_although_every_base_is_hollow() {
    for ahead in [false, true] {
        let mut scenario = Scenario { retention_ms: Some(16_000), ..Scenario::calm(5, 5, 1) };
        (scenario.tuning.checkpoint_ms, scenario.tuning.checkpoint_bytes) = (100, 200);
        let mut aged = Aged { script: Script::new(scenario), approved: Vec::new() };
        for _ in 0..150 {
            aged.script.decide(0);
            aged.script.world.sleep(130);
        }
        let order = Order::SetRetention { from_version: 0, retention_ms: None };
        aged.script.cut_power(&ALL);
        for node in ALL {
            let disk = Arc::new(aged.disk(node));
            let mut store = Store::open(disk, "log", Options::default()).unwrap().0;
            let through = store.first_index(0) + 40 + 2 * u64::from(node != 0 && ahead);
            assert!(store.drop_through(0, through, true).unwrap());
            store.flush().unwrap();
        }
        aged.script.start(&ALL);
        aged.script.order(0, order).unwrap();
        aged.decide();
        aged.script.world.sleep(5000);
        let bases = ALL.map(|node| open_copy(&aged.disk(node), "log").base(0).unwrap());
        assert!(bases.iter().all(|it| it.size == 0));
        let (oldest, size) = aged.files(0, "log", ".archive").remove(0);
        for at in [100, size / 2] {
            aged.smash(0, &oldest, at);
        }
        aged.wait_for_the_scrubber();
        assert_eq!(aged.damaged(), [0; 5], "{bases:?}");
        aged.assert_all_reads();
    }
}

/// Counts the errors that advise giving up a log, for each test's thread.
struct Advice;

thread_local!(static ADVICE: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });

impl std::io::Write for Advice {
    fn write(&mut self, line: &[u8]) -> std::io::Result<usize> {
        ADVICE.set(ADVICE.get() + String::from_utf8_lossy(line).matches("--give-up-log").count());
        Ok(line.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_node_advises_giving_up_only_what_it_cannot_compute_again() {
    tracing_subscriber::fmt().with_max_level(tracing::Level::ERROR).with_writer(|| Advice).init();
    for has_its_log in [true, false] {
        let mut aged = Aged::new(1);
        // Another test may have reached that message while no subscriber was set.
        tracing::callsite::rebuild_interest_cache();
        aged.script.cut_power(&ALL);
        for node in ALL {
            let (newest, _) = aged.files(node, "log", ".checkpoint").pop().unwrap();
            aged.smash(node, &newest, 40);
            if !has_its_log {
                aged.spoil(node, "log", script::signer(&aged.script.epoch).public_key().as_bytes());
            }
        }
        aged.script.start(&ALL);
        aged.script.world.sleep(20_000);
        assert_eq!(ADVICE.take(), if has_its_log { 0 } else { ALL.len() });
        if has_its_log {
            aged.assert_heals();
        }
    }
}
