//! Every reader of the archive and the log finds the same after repairs, refills and restores.

use crate::pages::all_pages;
use crate::repair::mend;
use crate::{DIR, entry, fill, remove_durably, tiny};
use quorate_store::{
    Disk, IndexWish, KEY_BYTES, Key, Leeway, Name, Options, Run, SimDisk, Store, key,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_128;

const GROUP: u64 = 1;

/// Each record, with the index of the checkpoint that archived it.
type Archived = BTreeMap<Key, (u64, Vec<u8>)>;

fn name_of(key: &Key) -> Name {
    xxh3_128(key).to_le_bytes()
}

fn open(disk: &SimDisk, opening: u64, retention_ms: Option<u64>) -> Store {
    let options = Options { opening, retention_ms, ..tiny() };
    let mut store = Store::open(Arc::new(disk.clone()), DIR, options).unwrap().0;
    (opening % 2 == 1).then(|| store.write_summaries());
    let namings: &[quorate_store::Naming] = &[|key, _| Some((name_of(key), 0))];
    store.want_index(
        GROUP,
        IndexWish { namings, after: 0, table_bytes: 3000, takes_as_whole: false },
    );
    store
}

/// Holds every way of reading to what was archived. Returns the number of parts and of their strays.
fn assert_reads(
    store: &mut Store,
    archived: &Archived,
    now_ms: &mut u64,
    what: &str,
) -> (usize, usize) {
    while let Some((job, _)) = {
        *now_ms += 100;
        store.flush().unwrap();
        store.take_indexing(Leeway { now_ms: *now_ms, may_write: true, may_merge: true })
    } {
        store.finish(job.run()).unwrap();
    }
    let (snapshot, index) = (store.snapshot(GROUP), store.index(GROUP).expect("it is complete"));
    let last = snapshot.last_index();
    let entries = snapshot.read(1, usize::MAX).unwrap();
    assert!(entries.into_iter().eq((1..=last).map(entry)), "{what}: the log");
    assert!(snapshot.checkpoint().unwrap().is_some_and(|it| it.bytes == "state"), "{what}");

    let records = archived.iter().map(|(key, (_, value))| (*key, value.clone()));
    let scanned = snapshot.scan(&[0; KEY_BYTES], &[u8::MAX; KEY_BYTES], usize::MAX).unwrap();
    assert!(records.clone().eq(scanned), "{what}: a scan");
    let committees = BTreeSet::from_iter(archived.keys().map(|key| *key.first_chunk().unwrap()));
    let paged =
        committees.into_iter().flat_map(|it| all_pages(&snapshot, u32::from_be_bytes(it), 50, 2));
    assert!(records.clone().eq(paged), "{what}: the pages");
    for (key, value) in records {
        assert_eq!(snapshot.get(&key).unwrap().as_ref(), Some(&value), "{what}: a lookup");
        let hit =
            index.find(&name_of(&key)).unwrap().unwrap_or_else(|| panic!("{what}: the index"));
        let committee = u32::from_be_bytes(*key.first_chunk().unwrap());
        assert!(hit.read(committee, &snapshot).unwrap().contains(&(key, value)), "{what}: a hit");
    }

    let (mut after, mut strays, mut holders) = (0, 0, BTreeMap::new());
    for part in snapshot.parts_after(0).map(Result::unwrap) {
        assert!(part.index > after, "{what}: part {} follows {after}", part.index);
        for from in after..part.index {
            let next = snapshot.parts_after(from).next().unwrap().unwrap();
            assert_eq!(next.index, part.index, "{what}: the part after {from}");
        }
        let own =
            archived.iter().filter(|(_, (index, _))| (after + 1..=part.index).contains(index));
        let mut unseen = BTreeSet::from_iter(own.map(|(key, _)| *key));
        let visit = |key: &Key, value: &[u8]| {
            assert_eq!(value, archived[key].1, "{what}");
            strays += usize::from(!unseen.remove(key));
            holders.insert(*key, part.index);
        };
        part.read(visit).unwrap();
        assert!(unseen.is_empty(), "{what}: part {} lacks {} records", part.index, unseen.len());
        after = part.index;
    }
    for (key, (index, _)) in archived {
        assert!(*index <= after, "{what}: no part has checkpoint {index}");
        assert_eq!(snapshot.last_part_with(key).unwrap(), holders[key], "{what}");
    }
    (snapshot.parts_after(0).count(), strays)
}

fn refill(store: &mut Store, lenders: &[&Store], rng: &mut SmallRng) {
    while let Some(want) = store.want_of_history(GROUP) {
        let loan = lenders.choose(rng).unwrap().lend(GROUP, &want.within(u64::MAX).unwrap());
        store.supply(GROUP, &want, loan.run());
        store.flush().unwrap();
    }
}

/// Three stores of one group, which cut their volumes at different checkpoints.
struct Fleet {
    rng: SmallRng,
    nodes: Vec<(SimDisk, Store)>,
    archived: Archived,
    now_ms: u64,
}

impl Fleet {
    fn new(seed: u64) -> Self {
        let (rng, archived) = (SmallRng::seed_from_u64(seed), Archived::new());
        let mut fleet = Self { rng, nodes: Vec::new(), archived, now_ms: 0 };
        fleet.nodes = Vec::from_iter((0..3).map(|_| fleet.start(SimDisk::new(seed))));
        fleet.live(8);
        fleet
    }

    fn start(&mut self, disk: SimDisk) -> (SimDisk, Store) {
        let retention_ms = *[None, Some(48), Some(112)].choose(&mut self.rng).unwrap();
        let store = open(&disk, self.rng.random(), retention_ms);
        (disk, store)
    }

    /// Each entry asks for a checkpoint. Their stamps overlap, and some fill several blocks.
    fn live(&mut self, checkpoints: usize) {
        for _ in 0..checkpoints {
            let (index, mut run) = (self.nodes[0].1.last_index(GROUP) + 1, Run::new());
            let (count, bytes) =
                *[(0, 0), (3, 9), (12, 9), (9, 5000)].choose(&mut self.rng).unwrap();
            for _ in 0..count {
                let stamp = index + self.rng.random_range(0..5);
                let key = key(self.rng.random_range(0..3), stamp, &self.rng.random());
                let value = vec![self.rng.random(); bytes];
                run.push(&key, &value);
                self.archived.insert(key, (index, value));
            }
            for (_, store) in &mut self.nodes {
                fill(store, GROUP, index);
                store.checkpoint(GROUP, index, index, 1, "state", run.clone());
                store.flush().unwrap();
            }
        }
    }

    /// Damages a volume or a sealed segment, and repairs it from the next node.
    fn damage(&mut self, node: usize) {
        let [(disk, store), (_, peer)] =
            self.nodes.get_disjoint_mut([node, (node + 1) % 3]).unwrap();
        let (mut files, tail) = (disk.files(), store.file_set().tail.unwrap().0);
        let ending = if self.rng.random_ratio(1, 4) { ".log" } else { ".archive" };
        files.retain(|(path, _)| path.ends_with(ending) && *path != tail);
        let Some((path, size)) = files.choose(&mut self.rng) else { return };
        let within = if self.rng.random() { 300.min(*size) } else { *size };
        let (file, at) = (disk.open(path).unwrap(), self.rng.random_range(0..within - 7));
        match self.rng.random_range(0..6) {
            0 => remove_durably(disk, path),
            1 => file.truncate(at).unwrap(),
            _ => file.write_at(at, b"smashed").unwrap(),
        }
        store.suspect(path);
        mend(store, peer).unwrap();
        assert_eq!(store.health().damaged, 0);
    }

    /// The lenders go on, and are repaired, between its checkpoint and its copy of their files.
    fn refill(&mut self, node: usize) {
        let base = self.nodes[node].1.last_index(GROUP);
        self.nodes[node] = self.start(SimDisk::new(0));
        self.nodes[node].1.install_base(GROUP, base, "state");
        self.live(3);
        self.damage((node + 1) % 3);
        let others = [node, (node + 1) % 3, (node + 2) % 3];
        let [(_, store), (_, one), (_, other)] = self.nodes.get_disjoint_mut(others).unwrap();
        refill(store, &[one, other], &mut self.rng);
    }

    /// Starts from a backup of another node.
    fn restore(&mut self, node: usize) {
        let (disk, store) = &self.nodes[(node + 1) % 3];
        let (set, copy) = (store.file_set(), SimDisk::new(0));
        for (path, limit) in
            set.others().iter().map(|it| (it.clone(), u64::MAX)).chain(set.tail.clone())
        {
            let file = disk.open(&path).unwrap();
            let mut bytes = vec![0; file.size().unwrap().min(limit) as usize];
            file.read_at(0, &mut bytes).unwrap();
            copy.create(&path).unwrap().write_at(0, &bytes).unwrap();
        }
        copy.sync_dir(DIR).unwrap();
        self.nodes[node] = self.start(copy);
    }

    fn assert_reads(&mut self, node: usize, what: &str) -> (usize, usize) {
        assert_reads(&mut self.nodes[node].1, &self.archived, &mut self.now_ms, what)
    }
}

#[test]
fn every_reader_finds_the_same_after_any_repairs_refills_and_restores() {
    let mut strays = 0;
    for seed in 0..40 {
        let mut fleet = Fleet::new(seed);
        for round in 0..10 {
            let node = fleet.rng.random_range(0..3);
            match fleet.rng.random_range(0..5) {
                0 => fleet.restore(node),
                1 => fleet.refill(node),
                _ => fleet.damage(node),
            }
            fleet.live(round % 3);
            strays += fleet.assert_reads(node, &format!("seed {seed}, round {round}")).1;
        }
    }
    assert!(strays > 0, "no part had another's records");
}

#[test]
fn the_repair_of_a_block_leaves_every_part_as_it_was() {
    for seed in 0..40 {
        let mut fleet = Fleet::new(seed);
        let before = fleet.assert_reads(0, "before");
        let [(disk, store), (_, peer)] = fleet.nodes.get_disjoint_mut([0, 1]).unwrap();
        let (_, value) = fleet.archived.values().max_by_key(|(_, value)| value.len()).unwrap();
        let mut places = crate::files_ending(disk, ".archive")
            .into_iter()
            .filter_map(|path| Some((crate::damage::offset_of(disk, &path, value)?, path)));
        let (at, path) = places.next().unwrap();
        disk.open(&path).unwrap().write_at(at, b"smashed").unwrap();
        mend(store, peer).unwrap();
        assert_eq!(store.health().repaired, 1);
        assert_eq!(fleet.assert_reads(0, "after"), before, "seed {seed}");
    }
}

/// Release 0.3.0 made these. In `repaired` it rewrote a lost volume, and two with a bad block, and gave
/// each run its volume's last index. `refilled` copied one of those, to a base in the middle of it.
#[test]
fn what_an_earlier_release_repaired_or_copied_reads_whole_and_can_be_copied_again() {
    let records = (1..=20u8).flat_map(|index| (0..3u8).map(move |nth| (index, nth)));
    let archived = Archived::from_iter(records.map(|(index, nth)| {
        (key(nth.into(), (index + 2 * nth).into(), &[index; 32]), (index.into(), vec![index, nth]))
    }));
    for name in ["repaired", "refilled"] {
        let disk = SimDisk::new(0);
        let dir = format!("{}/tests/repaired-by-0.3.0/{name}", env!("CARGO_MANIFEST_DIR"));
        for file in std::fs::read_dir(dir).unwrap().map(Result::unwrap) {
            let copy = disk.create(&format!("{DIR}/{}", file.file_name().display())).unwrap();
            copy.write_at(0, &std::fs::read(file.path()).unwrap()).unwrap();
        }
        disk.sync_dir(DIR).unwrap();
        let mut store = open(&disk, 1, None);
        assert!(assert_reads(&mut store, &archived, &mut 0, name).1 > 0);
        for base in 1..=20 {
            let mut copy = open(&SimDisk::new(0), 2, None);
            copy.install_base(GROUP, base, "state");
            refill(&mut copy, &[&store], &mut SmallRng::seed_from_u64(0));
            for index in base + 1..=20 {
                let mut run = Run::new();
                let own = archived.iter().filter(|(_, it)| it.0 == index);
                own.for_each(|(key, (_, value))| run.push(key, value));
                fill(&mut copy, GROUP, index);
                copy.checkpoint(GROUP, index, index, 1, "state", run);
            }
            assert_reads(&mut copy, &archived, &mut 0, &format!("{name}, copied at {base}"));
        }
    }
}
