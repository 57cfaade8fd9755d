//! Ages a store, and measures at each age what might depend on it.
//!
//! ```sh
//! cargo run --release -p quorate-store --example years -- /dev/shm/years 5 52
//! ```
//!
//! The arguments are a directory, and ages in weeks. A later run goes on with the store that it finds there.
//! The store gets as many segments and archive files as a node with 20 shards has after so long at 500
//! decisions a second, and one shard gets as many runs and tables too. The files are nearly empty and
//! nothing is synced, so a year takes minutes. It needs 24 GB.
//!
//! Each age gives a line of JSON. The times are with a warm cache, and the counts of reads show what a cold
//! one would cost. With `--old-layout` first, the store writes what release 0.9.0 does.

use quorate_store::{Disk, File, IndexWish, Key, Leeway, Name, Options, RealDisk, Run, Store, key};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;
use xxhash_rust::xxh3::xxh3_128;

const SHARDS: u64 = 20;
const WEEK_S: u64 = 7 * 24 * 60 * 60;
/// A segment ends at 32,768 entries, which 5,800 decisions make in 11.6 s.
const SEGMENTS_PER_WEEK: u64 = WEEK_S * 10 / 116;
const DECISIONS_PER_SEGMENT: u64 = 5800;
/// Each shard has a checkpoint every 30 s.
const RUNS_PER_WEEK: u64 = WEEK_S / 30;
const RUNS_PER_VOLUME: u64 = 256;
/// The index writes a table for each 23 runs, and here a run has about 100 bytes.
const TABLE_BYTES: usize = 23 * 100;
const BUSY: u32 = 1;
const QUIET: u32 = 2;

static READS: AtomicU64 = AtomicU64::new(0);
static WRITTEN_BYTES: AtomicU64 = AtomicU64::new(0);

/// A disk or a file that counts, goes through the page cache, and never syncs.
struct Hasty<T>(T);

impl Disk for Hasty<RealDisk> {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Hasty(self.0.create(path)?)))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Hasty(self.0.open_cached(path)?)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.0.remove(path)
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.0.list(dir)
    }

    fn sync_dir(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.link(from, to)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}

impl File for Hasty<Arc<dyn File>> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        READS.fetch_add(1, Relaxed);
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        WRITTEN_BYTES.fetch_add(bytes.len() as u64, Relaxed);
        self.0.write_at(offset, bytes)
    }

    fn append(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_at(offset, bytes)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.truncate(size)
    }

    fn evict(&self) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

fn name(key: &Key) -> Name {
    xxh3_128(key).to_le_bytes()
}

/// The stamp of a shard's run, as the shard would date it.
fn stamp(run: u64) -> u64 {
    (1_800_000_000_000 + 30_000 * run) << 16
}

/// How many archive files a shard has at this age.
fn volumes_at(weeks: u64) -> u64 {
    weeks * RUNS_PER_WEEK / RUNS_PER_VOLUME
}

/// A store that is being aged.
struct Aging {
    disk: Arc<dyn Disk>,
    is_old_layout: bool,
    weeks: u64,
    now_ms: u64,
}

impl Aging {
    fn open(&self, segment_entries: usize, volume_runs: u64) -> Store {
        let volume_runs = volume_runs as u32;
        let options = Options { segment_entries, volume_runs, opening: 1, ..Options::default() };
        let mut store = Store::open(self.disk.clone(), "log", options).unwrap().0;
        if !self.is_old_layout {
            store.write_summaries();
        }
        store.withhold().unwrap();
        let namings: &[quorate_store::Naming] = &[|key, _| Some((name(key), 0))];
        let table_bytes = TABLE_BYTES;
        store.want_index(0, IndexWish { namings, after: 0, table_bytes, takes_as_whole: false });
        store
    }

    fn append_to_each(store: &mut Store) {
        (0..SHARDS).for_each(|shard| store.append(shard, store.last_index(shard) + 1, b"entry"));
    }

    fn archive(store: &mut Store, shard: u64, keys: impl Iterator<Item = Key>) {
        let (mut run, index) = (Run::new(), store.last_index(shard) + 1);
        keys.for_each(|key| run.push(&key, b"record"));
        store.append(shard, index, b"entry");
        store.checkpoint(shard, index, 0, index, "state", run);
        store.flush().unwrap();
    }

    /// A volume of one run, whose stamps take as much room in the catalog as those of a full one.
    fn add_volume(store: &mut Store, shard: u64, nth: u64) {
        let runs = (0..8).map(|eighth| nth * RUNS_PER_VOLUME + 32 * eighth);
        Self::archive(store, shard, runs.map(|run| key(BUSY, stamp(run), &[0; 32])));
    }

    fn index(&mut self, store: &mut Store) {
        while let Some((job, _)) = {
            self.now_ms += 100;
            store.take_indexing(Leeway { now_ms: self.now_ms, may_write: true, may_merge: true })
        } {
            store.finish(job.run()).unwrap();
        }
    }

    /// The segments come first, since in the old layout each repeats the list of all volumes.
    fn grow_to(&mut self, weeks: u64) {
        let (mut store, from) = (self.open(1, RUNS_PER_VOLUME), self.weeks);
        for _ in from * SEGMENTS_PER_WEEK..weeks * SEGMENTS_PER_WEEK {
            Self::append_to_each(&mut store);
            store.flush().unwrap();
        }
        store = self.open(usize::MAX, RUNS_PER_VOLUME);
        for run in from * RUNS_PER_WEEK..weeks * RUNS_PER_WEEK {
            // The quiet committee has one decision a day.
            let committees = [BUSY, if run % (RUNS_PER_WEEK / 7) == 0 { QUIET } else { 3 }];
            Self::archive(
                &mut store,
                0,
                committees.into_iter().map(|it| key(it, stamp(run), &[1; 32])),
            );
            (run % 64 == 0).then(|| self.index(&mut store));
        }
        store = self.open(usize::MAX, 1);
        for nth in volumes_at(from)..volumes_at(weeks) {
            (1..SHARDS).for_each(|shard| Self::add_volume(&mut store, shard, nth));
        }
        self.weeks = weeks;
    }

    /// What heads, twins, seals and rolls add to a decision, while volumes come at their real rate.
    fn framing_per_decision(&mut self) -> f64 {
        let (mut store, count) = (self.open(1, 1), if self.is_old_layout { 31 } else { 3100 });
        let written = |store: &mut Store, is_with_volume: bool, nth: u64| {
            let before = WRITTEN_BYTES.load(Relaxed);
            Self::append_to_each(store);
            match is_with_volume {
                true => {
                    Self::add_volume(store, 1 + nth % (SHARDS - 1), volumes_at(self.weeks) + nth)
                }
                false => store.flush().unwrap(),
            }
            WRITTEN_BYTES.load(Relaxed) - before
        };
        // The first segment ends the long one in which the archive was built.
        written(&mut store, false, 0);
        let bytes: u64 = (0..count).map(|nth| written(&mut store, nth % 31 == 30, nth / 31)).sum();
        bytes as f64 / (count * DECISIONS_PER_SEGMENT) as f64
    }
}

/// Prints what `work` costs, as the mean of `times` calls.
fn measure<T>(what: &str, times: u32, mut work: impl FnMut(u64) -> T) {
    let (began, reads) = (Instant::now(), READS.load(Relaxed));
    (0..times).for_each(|nth| drop(work(nth.into())));
    let ms = began.elapsed().as_secs_f64() * 1000.0 / f64::from(times);
    let reads = (READS.load(Relaxed) - reads) as f64 / f64::from(times);
    print!(r#", "{what}": {{"ms": {ms:.3}, "reads": {reads:.1}}}"#);
}

fn main() {
    let mut arguments = std::env::args().skip(1).peekable();
    let is_old_layout = arguments.next_if_eq("--old-layout").is_some();
    let dir = PathBuf::from(arguments.next().expect("name a directory, and then ages in weeks"));
    let (disk, age_file) = (Arc::new(Hasty(RealDisk::open(&dir).unwrap())), dir.join("weeks"));
    let weeks = std::fs::read_to_string(&age_file).map_or(0, |it| it.parse().unwrap());
    let mut aging = Aging { disk, is_old_layout, weeks, now_ms: 0 };
    for weeks in arguments.map(|it| it.parse::<u64>().expect("an age is a number of weeks")) {
        let began = Instant::now();
        assert!(weeks >= aging.weeks.max(1), "a store only grows older");
        if weeks > aging.weeks {
            aging.grow_to(weeks);
            std::fs::write(&age_file, weeks.to_string()).unwrap();
        }
        let (built_s, framing) = (began.elapsed().as_secs(), aging.framing_per_decision());
        let [files, tables] = ["log", "log.index"].map(|it| aging.disk.list(it).unwrap().len());
        print!(r#"{{"weeks": {weeks}, "built_s": {built_s}, "files": {files}, "tables": {tables}"#);
        print!(r#", "framing_bytes_per_decision": {framing:.1}"#);

        let mut opened = None;
        measure("start", 1, |_| opened = Some(aging.open(1, RUNS_PER_VOLUME)));
        let mut store = opened.unwrap();
        aging.index(&mut store);
        let (archive, index) = (store.snapshot(0), store.index(0).unwrap());
        let spread = |nth: u64, over: u64| (xxh3_128(&nth.to_le_bytes()) % u128::from(over)) as u64;
        let record = |nth| key(BUSY, stamp(spread(nth, weeks * RUNS_PER_WEEK)), &[1; 32]);
        measure("free_reference", 1000, |nth| index.find(&name(&key(9, nth, &[0; 32]))).unwrap());
        measure("lookup", 1000, |nth| archive.get(&record(nth)).unwrap().unwrap());
        measure("entry", 1000, |nth| {
            archive.entry(1 + spread(nth, weeks * SEGMENTS_PER_WEEK)).unwrap()
        });
        for (what, committee) in [("busy_page", BUSY), ("quiet_page", QUIET), ("empty_page", 9)] {
            let start = key(committee, 0, &[0; 32]);
            measure(what, 3, |_| archive.page(&start, 100, RUNS_PER_VOLUME as usize).unwrap());
        }
        measure("rollover", 10, |_| {
            Aging::append_to_each(&mut store);
            store.flush().unwrap();
        });
        println!("}}");
    }
}
