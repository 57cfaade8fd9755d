//! What a store's work costs at two ages, one ten times the other. These count reads and bytes, and time nothing.

use crate::{DIR, files_ending};
use quorate_store::{Disk, File, IndexWish, Leeway, Name, Options, Run, SimDisk, Store, key};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use xxhash_rust::xxh3::xxh3_128;

#[derive(Clone, Debug, Default)]
struct Cost {
    reads: u64,
    /// Reads that no prefetch had announced. On a cold disk each is a wait.
    waits: u64,
    read_bytes: u64,
    written_bytes: u64,
    listings: u64,
    announced: Vec<(String, Range<u64>)>,
}

/// A disk that counts what is asked of it.
#[derive(Clone)]
struct Meter(SimDisk, Arc<Mutex<Cost>>);

struct Metered(Arc<dyn File>, String, Arc<Mutex<Cost>>);

impl Meter {
    fn new() -> Self {
        Self(SimDisk::new(1), Arc::default())
    }

    fn cost_of<T>(&self, work: impl FnOnce() -> T) -> Cost {
        *self.1.lock().unwrap() = Cost::default();
        work();
        self.1.lock().unwrap().clone()
    }

    fn open_store(&self, options: Options) -> Store {
        let mut store = Store::open(Arc::new(self.clone()), DIR, options).unwrap().0;
        store.write_summaries();
        store
    }

    fn metered(&self, path: &str, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Metered(file, path.into(), self.1.clone()))
    }
}

impl Disk for Meter {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.metered(path, self.0.create(path)?))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.metered(path, self.0.open(path)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.0.remove(path)
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.1.lock().unwrap().listings += 1;
        self.0.list(dir)
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.0.sync_dir(dir)
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.link(from, to)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}

impl File for Metered {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (mut cost, end) = (self.2.lock().unwrap(), offset + buffer.len() as u64);
        let covers = |(path, it): &(String, Range<u64>)| {
            *path == self.1 && it.start <= offset && end <= it.end
        };
        cost.waits += u64::from(!cost.announced.iter().any(covers));
        cost.reads += 1;
        cost.read_bytes += end - offset;
        self.0.read_at(offset, buffer)
    }

    fn prefetch(&self, offset: u64, len: u64) {
        self.2.lock().unwrap().announced.push((self.1.clone(), offset..offset + len));
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.2.lock().unwrap().written_bytes += bytes.len() as u64;
        self.0.write_at(offset, bytes)
    }

    fn append(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.2.lock().unwrap().written_bytes += bytes.len() as u64;
        self.0.append(offset, bytes)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.truncate(size)
    }

    fn evict(&self) -> io::Result<()> {
        self.0.evict()
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

fn assert_no_dearer(what: &str, [young, old]: [u64; 2]) {
    println!("{what}: {young} when young, and {old} when old");
    assert!(2 * old <= 3 * young, "{what}: {young} when young, and {old} when old");
}

const BUSY: u32 = 1;
const QUIET: u32 = 2;

/// Adds a run for each index up to `last`. The quiet committee has a record in the first run of each volume.
fn archive(store: &mut Store, last: u64) {
    for index in store.last_index(1) + 1..=last {
        let mut run = Run::new();
        (0..8).for_each(|nth| run.push(&key(BUSY, 100 * index + 10 * nth, &[1; 32]), b"record"));
        (index % 256 == 1).then(|| run.push(&key(QUIET, 100 * index, &[1; 32]), b"record"));
        store.append(1, index, b"entry");
        store.checkpoint(1, index, 0, index, "state", run);
        store.flush().unwrap();
    }
}

#[test]
fn a_page_and_a_lookup_read_no_more_of_an_old_archive() {
    let disk = Meter::new();
    let mut store = disk.open_store(Options::default());
    let costs = [5, 50].map(|volumes| {
        archive(&mut store, 256 * volumes);
        let archive = store.snapshot(1);
        let page = |committee| {
            disk.cost_of(|| archive.page(&key(committee, 0, &[0; 32]), 20, 4).unwrap()).reads
        };
        let all_of_quiet = disk.cost_of(|| {
            assert_eq!(crate::pages::all_pages(&archive, QUIET, 1000, 256).len() as u64, volumes);
        });
        assert!(all_of_quiet.reads <= 12 * volumes, "it read runs of others: {all_of_quiet:?}");
        let lookup = disk.cost_of(|| archive.get(&key(BUSY, 50_000, &[1; 32])).unwrap().unwrap());
        [page(BUSY), page(QUIET), page(QUIET + 1), lookup.reads]
    });
    for (nth, what) in
        ["a busy page", "a quiet page", "an empty page", "a lookup"].iter().enumerate()
    {
        assert_no_dearer(what, costs.map(|it| it[nth]));
    }
}

/// Group 2 logs in every other segment, so each of those adds a span to the catalog.
#[test]
fn an_old_store_writes_no_more_for_an_entry_and_starts_with_no_more_reads() {
    let (disk, options) =
        (Meter::new(), Options { segment_entries: 1, opening: 1, ..Options::default() });
    let mut store = disk.open_store(options.clone());
    let live = |store: &mut Store, last, entry: &[u8]| {
        for index in store.last_index(1) + 1..=last {
            store.append(1, index, entry);
            (index % 2 == 0).then(|| store.append(2, index / 2, b"entry"));
            store.flush().unwrap();
        }
    };
    let costs = [200, 2000].map(|segments| {
        live(&mut store, segments, b"entry");
        let written = disk.cost_of(|| live(&mut store, segments + 100, &[7; 10_000])).written_bytes;
        let start = disk.cost_of(|| store = disk.open_store(options.clone()));
        assert_eq!(disk.cost_of(|| store.withhold().unwrap()).listings + start.listings, 1);
        [written, start.reads]
    });
    assert_no_dearer("the bytes written", costs.map(|it| it[0]));
    assert_no_dearer("the reads of a start", costs.map(|it| it[1]));
}

#[test]
fn searches_that_were_prefetched_hardly_wait_however_many_tables_there_are() {
    fn name(key: &quorate_store::Key) -> Name {
        xxh3_128(key).to_le_bytes()
    }
    let disk = Meter::new();
    let mut store = disk.open_store(Options::default());
    let namings: &[quorate_store::Naming] = &[|key, _| Some((name(key), 0)), |_, _| None];
    store.want_index(1, IndexWish { namings, after: 0, table_bytes: 5000, takes_as_whole: false });
    let mut now_ms = 0;
    for runs in [100, 1000] {
        archive(&mut store, runs);
        while let Some((job, _)) = {
            now_ms += 100;
            store.take_indexing(Leeway { now_ms, may_write: true, may_merge: true })
        } {
            store.finish(job.run()).unwrap();
        }
        let (index, names) =
            (store.index(1).unwrap(), (0..100).map(|it| name(&key(9, it, &[0; 32]))));
        let cost = disk.cost_of(|| {
            names.clone().for_each(|name| index.prefetch(&name));
            assert!(names.clone().all(|name| index.find(&name).unwrap().is_none()));
        });
        assert!(
            cost.reads >= 100 && 20 * cost.waits <= cost.reads,
            "{} of {}",
            cost.waits,
            cost.reads
        );
        let unused = index.of_naming(1);
        let cost =
            disk.cost_of(|| assert!(names.clone().all(|it| unused.find(&it).unwrap().is_none())));
        assert_eq!(cost.reads, 0, "no record has a name of that kind");
    }
}

fn shared_by_four(disk: &SimDisk) -> Store {
    let options = Options { segment_bytes: 100_000, ..Options::default() };
    let mut store = Store::open(Arc::new(disk.clone()), DIR, options).unwrap().0;
    for index in store.last_index(0) + 1..=70 {
        (0..4).for_each(|group| store.append(group, index, &[index as u8; 1000]));
        store.flush().unwrap();
    }
    store
}

/// Long enough for two passes of the scrubber, and the rewrites that they call for.
fn idle(store: &mut Store, from_ms: u64) -> Result<(), quorate_store::Error> {
    (from_ms..from_ms + 40_000).step_by(100).try_for_each(|now_ms| {
        store.tick(now_ms);
        store.flush()
    })
}

fn assert_has_the_rest(store: &Store) {
    for group in 0..2 {
        let entries = store.read(group, 1, usize::MAX).unwrap();
        assert!(entries.into_iter().eq((1..=70).map(|index| vec![index; 1000])), "group {group}");
    }
}

#[test]
fn a_store_that_loses_half_its_groups_gives_back_their_room_even_after_a_crash() {
    let disk = SimDisk::new(1);
    let mut store = shared_by_four(&disk);
    let (before, segments) = (disk.used_bytes(), files_ending(&disk, ".log").len());
    assert_eq!(segments, 3);
    (2..4).for_each(|group| store.drop_group(group));
    store.flush().unwrap();
    let image = disk.snapshot();
    for writes in 0.. {
        disk.restore(&image);
        let mut store = shared_by_four(&disk);
        disk.crash_after(writes);
        let has_finished = idle(&mut store, 0).is_ok();
        disk.power_loss();
        let mut store = shared_by_four(&disk);
        assert_has_the_rest(&store);
        idle(&mut store, 0).unwrap();
        assert_has_the_rest(&store);
        assert_eq!(store.health().damaged, 0);
        let after = disk.used_bytes();
        assert!(10 * after <= 6 * before, "{after} of {before} bytes stay, after {writes} writes");
        if has_finished {
            break;
        }
    }
}

#[test]
fn a_group_that_comes_back_while_its_old_entries_are_removed_keeps_its_new_ones() {
    for steps in 0..40 {
        let disk = SimDisk::new(1);
        let mut store = shared_by_four(&disk);
        store.drop_group(3);
        for now_ms in (0..steps).map(|step| 4 * step) {
            store.tick(now_ms);
            let job = store.take_write().or_else(|| store.take_background());
            job.into_iter().for_each(|job| store.finish(job.run()).unwrap());
        }
        store.append(3, 1, b"back");
        idle(&mut store, 1000).unwrap();
        disk.power_loss();
        let store = shared_by_four(&disk);
        assert_has_the_rest(&store);
        assert_eq!(store.read(3, 1, usize::MAX).unwrap(), [&b"back"[..]]);
    }
}

#[test]
fn the_scrubber_hurries_only_while_it_finds_much_room_to_give_back() {
    let mut store = Store::open(Arc::new(SimDisk::new(1)), DIR, Options::default()).unwrap().0;
    store.append(0, 1, b"entry");
    (1..=20).for_each(|index| store.append(1, index, &vec![7; 1 << 20]));
    store.flush().unwrap();
    store.drop_group(1);
    let rates = Vec::from_iter((0..1000).map(|tick| {
        store.tick(100 * tick);
        store.flush().unwrap();
        store.wanted_scrub_rate()
    }));
    assert!(rates[0] < 1000 && rates.contains(&u64::MAX) && rates[999] < 1000);
}
