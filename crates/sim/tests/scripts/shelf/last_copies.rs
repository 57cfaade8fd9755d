//! Damage costs only what is damaged, and no copy goes before the others have been seen.

use super::{SHELVED_MS, WINDOW_MS, ordered, shelved};
use crate::items::Item;
use crate::lost_entries::spoil_approval;
use crate::script::Script;
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario, Stores, operator};
use quorate_store::{Disk, Options, Scrub, SimDisk, Store};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use std::collections::BTreeSet;
use std::sync::Arc;

const LONG_WINDOW_MS: u64 = 86_400_000;

impl Script {
    /// The node's log, as it would open now.
    pub(super) fn stored(&mut self, node: NodeId) -> Store {
        let copy = SimDisk::new(0);
        copy.restore(&self.world.machine(node).disk.snapshot());
        Store::open(Arc::new(copy), "log", Options::default()).unwrap().0
    }

    fn smash_base(&mut self, node: NodeId) {
        let state = self.stored(node).checkpoint_up_to(0, 0).unwrap().unwrap().bytes;
        let disk = self.world.machine(node).disk.clone();
        let holds_it = |(path, size): &(String, u64)| {
            let mut bytes = vec![0; *size as usize];
            disk.open(path).unwrap().read_at(0, &mut bytes).unwrap();
            path.ends_with(".checkpoint") && bytes.windows(state.len()).any(|it| it == state)
        };
        let file = disk.open(&disk.files().into_iter().find(holds_it).unwrap().0).unwrap();
        file.write_at(40, b"smashed").and_then(|()| file.sync()).unwrap();
    }

    pub(super) fn last_packed(&self) -> u64 {
        let cores = self.world.ids().filter_map(|id| self.world.core(id));
        cores.flat_map(|it| it.shelves_led()).map(|(_, it)| it.list.last()).max().unwrap()
    }

    /// Has the stopped node move its base on, so that it keeps other checkpoints than its peers.
    fn shelve_by_hand(&mut self, node: NodeId, packed: u64) {
        let disk = Arc::new(self.world.machine(node).disk.clone());
        let mut store = Store::open(disk, "log", Options::default()).unwrap().0;
        let first = store.first_index(0);
        store.shelve(0, 1..packed + 1, u64::MAX, false).unwrap();
        assert!(store.first_index(0) > first);
        store.flush().unwrap();
    }

    fn last_applied(&mut self) -> u64 {
        self.fleet(0).reports.iter().flat_map(|it| &it.replicas).map(|it| it.applied).max().unwrap()
    }

    pub(super) fn has_history_at_risk(&mut self) -> bool {
        self.fleet(0).reports.iter().any(|it| it.has_history_at_risk())
    }

    fn await_the_scrubber(&mut self) {
        self.world.sleep(Scrub::default().every_ms + 10_000);
    }

    fn damaged(&self, node: NodeId) -> u32 {
        self.world.metrics(node).unwrap().health.damaged
    }
}

#[test]
fn two_damaged_bases_and_a_lost_disk_cost_no_outcome() {
    let (mut script, old) = shelved(3);
    script.add_history(0, 3);
    script.order(0, Stores::order(1, LONG_WINDOW_MS)).unwrap();
    script.world.sleep(2000);
    let packed = script.last_packed();
    script.cut_power(&[0, 1, 2]);
    script.shelve_by_hand(2, packed);
    let first = [0, 1].map(|node| script.stored(node).first_index(0));
    [0, 1].into_iter().for_each(|node| script.smash_base(node));
    script.start(&[0, 1, 2]);
    script.await_that("the damage is found", |it| it.damaged(0) > 0 || it.damaged(1) > 0);
    script.await_that("the damage is dealt with", |it| it.damaged(0) + it.damaged(1) == 0);
    script.replace_disk(2);
    script.await_standing(2, None);
    assert_eq!([0, 1].map(|node| script.stored(node).first_index(0)), first);
    for node in [0, 1] {
        assert_eq!(script.certify(2, &old), Ok(Outcome::Approved));
        script.replace_disk(node);
        script.await_standing(node, None);
    }
    assert_eq!(script.proofs_in_feed(), (4, Some(GapCause::Restart)));
}

#[test]
fn an_entry_that_is_damaged_on_every_node_is_repaired_from_its_pack() {
    for nodes in [1, 3] {
        let mut script = ordered(nodes, None);
        let item = script.approved(0);
        script.world.sleep(WINDOW_MS / 2);
        script.order(0, Stores::order(1, LONG_WINDOW_MS)).unwrap();
        script.world.sleep(SHELVED_MS);
        script.set_stores_down([true, true]);
        (0..nodes).for_each(|node| spoil_approval(&mut script, node, &item));
        script.restart_in_turn();
        script.await_the_scrubber();
        assert_eq!(script.certify_once(&item), Err(Unknown::Busy.into()));
        assert!((0..nodes).all(|node| script.world.metrics(node).unwrap().ready));

        script.set_stores_down([true, false]);
        assert_eq!(script.certify(0, &item), Ok(Outcome::Approved));
        script.await_that("it is repaired", |it| (0..nodes).all(|node| it.damaged(node) == 0));
        script.set_stores_down([true, true]);
        script.restart_in_turn();
        assert_eq!(script.certify(0, &item), Ok(Outcome::Approved));
    }
}

#[test]
fn a_damaged_entry_that_the_peers_have_shelved_costs_no_other_record() {
    let mut script = ordered(3, None);
    let item = script.approved(0);
    script.world.sleep(WINDOW_MS * 3 / 4);
    let packed = script.last_packed();
    script.order(0, Stores::order(1, LONG_WINDOW_MS)).unwrap();
    script.world.sleep(SHELVED_MS);
    script.cut_power(&[0, 1, 2]);
    [1, 2].into_iter().for_each(|node| script.shelve_by_hand(node, packed));
    spoil_approval(&mut script, 0, &item);
    let first = script.stored(0).first_index(0);
    script.set_stores_down([true, true]);
    script.start(&[0, 1, 2]);
    script.await_the_scrubber();
    assert_eq!((script.damaged(0), script.stored(0).first_index(0)), (1, first));
    script.set_stores_down([false, false]);
    script.await_that("it is repaired", |it| it.damaged(0) == 0);
}

#[test]
fn packs_that_both_stores_lose_within_the_window_are_made_again_before_the_nodes_drop_them() {
    let mut script = ordered(3, None);
    // The scrubber then takes minutes over a pass.
    script.add_history(0, 30);
    script.world.sleep(SHELVED_MS);
    script.order(0, Stores::order(1, 40_000)).unwrap();
    script.world.sleep(60_000);
    let mut items = Vec::new();
    while items.len() < 5 {
        let item = script.approved(0);
        let (applied, before) = (script.last_applied(), script.last_packed());
        script.await_that("it is packed", |it| it.last_packed() >= applied);
        let lost = script.world.stores.lose_leaves(&script.world, 0, before + 1);
        items.extend((lost > 0).then_some(item));
    }
    script.world.sleep(100_000);
    script.restart_in_turn();
    assert!(script.stored(0).first_index(0) > script.last_packed() / 2);
    assert!(items.iter().all(|it| script.certify(0, it) == Ok(Outcome::Approved)));
}

#[test]
fn entries_stay_on_the_nodes_while_their_lost_pack_cannot_be_made_again() {
    let (mut script, old) = shelved(3);
    script.order(0, Stores::order(1, LONG_WINDOW_MS)).unwrap();
    let recent = script.approved(0);
    script.add_history(0, 9);
    script.world.sleep(SHELVED_MS);
    let saved = script.world.stores.both.clone().map(|it| it.objects().clone());
    script.cut_power(&[0, 1, 2]);
    script.world.stores.both.iter().for_each(|it| it.lose_packs());
    script.start(&[0, 1, 2]);
    script.order(0, Stores::order(2, WINDOW_MS)).unwrap();
    script.world.sleep(2 * SHELVED_MS);
    assert_eq!(script.certify(0, &old), Err(Refusal::Interrupted));
    assert_eq!(script.certify(0, &recent), Ok(Outcome::Approved));
    script.restart_in_turn();
    script.world.sleep(SHELVED_MS);
    for _ in 0..100 {
        assert!(script.has_history_at_risk());
        script.world.sleep(1000);
    }

    let [objects, _] = saved;
    script.world.stores.both[0].objects().extend(objects);
    script.await_that("the stores are mended", |it| !it.has_history_at_risk());
    assert_eq!(script.certify(0, &old), Ok(Outcome::Approved));
}

/// Each vote shares its block with 100 kB of other entries, and the cache has 1 MiB.
#[test]
fn a_certificate_is_given_though_its_votes_lie_in_more_of_the_shelf_than_the_cache_holds() {
    let mut script = ordered(3, None);
    let (keys, members): (Vec<_>, Vec<_>) = (1..=24).map(operator).unzip();
    let (committee, config) = ("many".parse().unwrap(), Config::new(members, 24));
    let epoch = script.first_epoch(0, committee, config);
    script.insist(0, Request::Found(Link::found(epoch.clone(), keys.clone()).into())).unwrap();
    let Request::Open(like) = script.sign_open(0, 100_000).request else { unreachable!() };
    let open = Open { committee, genesis: epoch.genesis(), ..like.body };
    let id = open.id();
    script.insist(0, Request::Open(open.sign(keys[0]).into())).unwrap();
    for key in keys {
        let vote = Vote::sign(Subject::Decision, &epoch, id, Choice::Approve, key);
        script.insist(0, Request::Vote(vote)).unwrap();
        script.add_history(0, 1);
    }
    let request = |times| Request::Certificate { committee, id, generation_id: None, times };
    let fresh = [false, true].map(|times| script.insist(0, request(times)).unwrap());
    script.world.sleep(4 * SHELVED_MS);
    // All the fetches then take far longer than one request lasts.
    for node in 0..3 {
        script.world.machine(node).slow_lanes_ms.insert(Lane::ShelfRead, 300);
    }
    for (times, fresh) in [false, true].into_iter().zip(fresh) {
        let given = (0..20).find_map(|_| script.world.call(0, request(times)).ok());
        let (Some(Reply::Certificate(given)), Reply::Certificate(fresh)) = (given, fresh) else {
            panic!("it is never given")
        };
        assert_eq!((&given.approvals, &given.voted_ms), (&fresh.approvals, &fresh.voted_ms));
    }
    assert!(script.world.ids().any(|id| script.world.metrics(id).unwrap().shelf_fetches >= 24));
}

/// How many of so many certificates are given in 10 s, if all are asked for at once. Each has 100 kB, and the cache 1 MiB.
fn certificates_given_at_once(count: usize) -> usize {
    let mut script = ordered(3, None);
    let requests = Vec::from_iter((0..count).map(|_| {
        let item = script.sign_open_of(0, 2000, Payload(vec![7; 100_000].into()));
        script.send(0, item.request.clone()).unwrap();
        script.send(0, item.vote(Choice::Approve)).unwrap();
        Request::Certificate {
            committee: script.name,
            id: item.id,
            generation_id: None,
            times: false,
        }
    }));
    script.world.sleep(4 * SHELVED_MS);
    (0..3).for_each(|id| _ = script.world.machine(id).slow_lanes_ms.insert(Lane::Lookup, 5));
    (0..).zip(&requests).for_each(|(ticket, it)| script.world.submit(0, ticket, it.clone()));
    let (until, mut given) = (script.world.now() + 10_000, 0);
    while script.world.now() < until && given < count {
        for (ticket, answer) in script.world.advance(until) {
            match answer {
                Ok(_) => given += 1,
                Err(_) => script.world.submit(0, ticket, requests[ticket as usize].clone()),
            }
        }
    }
    given
}

#[test]
fn certificates_that_fit_the_cache_together_are_all_given() {
    assert_eq!(certificates_given_at_once(8), 8);
}

#[test]
#[should_panic(expected = "open bug Y463")]
fn certificates_that_do_not_fit_the_cache_together_are_given_too() {
    assert_eq!(certificates_given_at_once(40), 40, "open bug Y463");
}

/// The replica cannot start, so it has no list of packs, and its checkpoint is from before that pack anyway.
#[test]
fn a_replica_that_was_down_gets_a_damaged_entry_that_its_peers_have_shelved() {
    for loses_a_disk in [false, true] {
        let mut script = ordered(3, None);
        let item = script.approved(0);
        script.world.sleep(50);
        script.cut_power(&[2]);
        let last = script.stored(2).last_index(0);
        script.world.sleep(2 * SHELVED_MS);
        assert!([0, 1].iter().all(|node| script.stored(*node).first_index(0) > last));
        spoil_approval(&mut script, 2, &item);
        if loses_a_disk {
            script.replace_disk(1);
        }
        script.set_stores_down([true, true]);
        script.restart(&[0]);
        script.start(&[2]);
        script.world.sleep(10_000);
        assert!(script.damaged(2) > 0 && !script.world.metrics(2).unwrap().ready);

        script.set_stores_down([false, false]);
        script.await_that("it is repaired", |it| it.damaged(2) == 0);
        (0..3).for_each(|node| _ = script.await_standing(node, None));
        assert_eq!(script.certify(2, &item), Ok(Outcome::Approved));
        assert!(!script.gaps(0).iter().any(|it| it.cause == GapCause::Loss));
    }
}

/// A node is down for a while, and loses these files of a sealed segment that lies after its checkpoint.
fn return_without(extensions: &[&str], down_ms: u64) -> Script {
    let mut script = ordered(3, None);
    script.world.sleep(2000);
    script.add_history(0, 6);
    script.cut_power(&[2]);
    script.world.sleep(down_ms);
    let disk = script.world.machine(2).disk.clone();
    let paths = disk.files().into_iter().map(|(path, _)| path).filter(|it| it.starts_with("log/"));
    let stems =
        BTreeSet::from_iter(paths.filter_map(|it| it.strip_suffix(".log").map(String::from)));
    let sealed = stems.iter().nth_back(1).unwrap();
    extensions.iter().for_each(|it| disk.remove(&format!("{sealed}.{it}")).unwrap());
    disk.sync_dir("log").unwrap();
    script.start(&[2]);
    script.world.sleep(40_000);
    script
}

impl Script {
    fn is_mended(&self, node: NodeId) -> bool {
        self.damaged(node) == 0 && self.world.metrics(node).unwrap().ready
    }
}

#[test]
fn so_does_one_that_has_lost_a_whole_segment() {
    assert!(return_without(&["log"], 2 * SHELVED_MS).is_mended(2));
}

#[test]
fn so_does_one_that_has_lost_the_checksums_too() {
    assert!(return_without(&["log", "twin"], 0).is_mended(2));
    assert!(return_without(&["log", "twin"], 2 * SHELVED_MS).is_mended(2));
}

/// Node 2 is down for so long, and loses every checkpoint. Its peers keep none of those any more.
fn return_without_checkpoints(down_ms: u64) -> (Script, Item) {
    let (mut script, old) = shelved(3);
    script.add_history(0, 3);
    script.world.sleep(2000);
    script.cut_power(&[2]);
    script.add_history(0, 3);
    script.world.sleep(down_ms);
    smash_checkpoints(&mut script, 2);
    (script, old)
}

fn smash_checkpoints(script: &mut Script, node: NodeId) {
    let disk = script.world.machine(node).disk.clone();
    let is_checkpoint = |path: &str| path.starts_with("log/") && path.ends_with(".checkpoint");
    for (path, size) in disk.files().into_iter().filter(|(path, _)| is_checkpoint(path)) {
        let file = disk.open(&path).unwrap();
        file.write_at(size / 2, b"smashed").and_then(|()| file.sync()).unwrap();
    }
}

#[test]
#[should_panic(expected = "open bug Y330")]
fn a_replica_whose_checkpoints_are_all_damaged_is_copied_anew_once_its_shard_has_gone_on() {
    for (down_ms, cuts_power) in [(WINDOW_MS, false), (SHELVED_MS, false), (SHELVED_MS, true)] {
        let (mut script, old) = return_without_checkpoints(down_ms);
        if cuts_power {
            script.restart(&[0, 1]);
        }
        script.start(&[2]);
        script
            .await_that("open bug Y330: it is mended", |it| (0..3).all(|node| it.is_mended(node)));
        for node in [0, 1] {
            script.replace_disk(node);
            script.await_standing(node, None);
        }
        assert_eq!(script.certify(2, &old), Ok(Outcome::Approved));
        assert!(!script.gaps(0).iter().any(|it| it.cause == GapCause::Loss));
    }
}

/// Its archive may be the only good one.
#[test]
fn it_keeps_its_log_while_no_peer_has_a_whole_history() {
    let (mut script, _) = return_without_checkpoints(SHELVED_MS);
    let last = script.stored(2).last_index(0);
    script.cut_power(&[0, 1]);
    script.set_stores_down([true, true]);
    for node in [0, 1] {
        let disk = script.world.machine(node).disk.clone();
        let archive = disk.files().into_iter().filter(|(path, _)| path.ends_with(".archive"));
        archive.for_each(|(path, _)| disk.remove(&path).unwrap());
        disk.sync_dir("log").unwrap();
    }
    script.start(&[0, 1, 2]);
    script.world.sleep(60_000);
    assert_eq!(script.stored(2).last_index(0), last);
}

/// A minority goes down in turn, and loses its checkpoints or its disks. The power may then fail.
#[test]
#[should_panic(expected = "open bug Y330")]
fn nothing_is_lost_however_many_replicas_lose_their_checkpoints() {
    for seed in 0..24 {
        let (mut rng, count) = (SmallRng::seed_from_u64(seed), [3, 5, 5][seed as usize % 3]);
        let mut scenario = Scenario::calm(count, count, 1);
        (scenario.tuning.checkpoint_ms, scenario.tuning.segment_bytes) = (1000, 64 << 10);
        let mut script = Script::seeded(scenario, seed);
        script.order(0, Stores::order(0, WINDOW_MS)).unwrap();
        let mut all = script.others(&[]);
        all.shuffle(&mut rng);
        let (struck, sound) = all.split_at(count as usize / 2);
        let mut items = vec![script.approved(sound[0])];
        script.world.sleep(SHELVED_MS);
        for (nth, &node) in struck.iter().enumerate() {
            items.push(script.approved(sound[0]));
            script.cut_power(&[node]);
            match nth > 0 && rng.random_bool(0.3) {
                true => script.world.machine(node).disk.wipe(),
                false => smash_checkpoints(&mut script, node),
            }
            items.push(script.approved(sound[0]));
            script.world.sleep(rng.random_range(0..SHELVED_MS));
        }
        script.start(struck);
        if rng.random_bool(0.5) {
            script.world.sleep(rng.random_range(0..4000));
            script.restart(&all);
        }
        script.world.sleep(60_000);
        assert!(all.iter().all(|node| script.is_mended(*node)), "open bug Y330: seed {seed}");
        for item in &items {
            assert_eq!(script.certify(struck[0], item), Ok(Outcome::Approved), "seed {seed}");
        }
    }
}
