//! What the index costs as it grows: `index MILLIONS [GROUPS]`, in a directory under `TMPDIR`.
//!
//! Every record has a new name, and is searched for before it is archived, as a leader does.

use quorate_store::{IndexWish, Key, Leeway, Name, Options, RealDisk, Run, Store, key};
use rustix::time::{ClockId, clock_gettime};
use std::sync::Arc;
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::xxh3_128;

/// What a shard archives at each checkpoint, at the peak.
const PER_RUN: u64 = 20_000;

fn name(number: u64) -> Name {
    xxh3_128(&number.to_le_bytes()).to_le_bytes()
}

fn naming(_: &Key, value: &[u8]) -> Option<(Name, u64)> {
    let number = u64::from_le_bytes(*value.first_chunk()?);
    Some((name(number), number))
}

fn cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn resident() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    line.unwrap_or("unknown").trim().into()
}

fn main() {
    let mut numbers = std::env::args().skip(1).map(|it| it.parse::<u64>().expect("a number"));
    let (millions, groups) = (numbers.next().unwrap_or(20), numbers.next().unwrap_or(1));
    let dir = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(dir.path()).unwrap());
    let mut store = Store::open(disk, "log", Options::default()).unwrap().0;
    let wish =
        IndexWish { namings: &[naming], after: 0, table_bytes: 2 << 20, takes_as_whole: false };
    let (mut upkeep, mut merged, mut misses) = (Duration::ZERO, 0, Vec::new());
    println!("millions  miss p50  miss p99  upkeep of each  merged for each  files  memory");
    for nth in 0..millions * 1_000_000 / PER_RUN {
        let (group, index) = (nth % groups, nth / groups + 1);
        let (mut run, so_far) = (Run::new(), store.index(group).unwrap_or_default());
        for number in nth * PER_RUN..(nth + 1) * PER_RUN {
            let began = Instant::now();
            assert!(so_far.find(&name(number)).unwrap().is_none());
            misses.extend(number.is_multiple_of(100).then(|| began.elapsed()));
            run.push(&key(0, number, &[0; 32]), [number.to_le_bytes(); 10].as_flattened());
        }
        store.append(group, index, b"entry");
        store.checkpoint(group, index, index, index + 1, &b"state"[..], run);
        store.want_index(group, wish);
        store.flush().unwrap();
        let (began, leeway) =
            (cpu(), Leeway { now_ms: 100 * nth, may_write: true, may_merge: true });
        while let Some((job, bytes)) = store.take_indexing(leeway) {
            store.finish(job.run()).unwrap();
            merged += bytes;
        }
        upkeep += cpu() - began;
        let count = (nth + 1) * PER_RUN;
        if count.is_multiple_of(1_000_000) {
            misses.sort();
            let [p50, p99] = [50, 99].map(|percent| misses[misses.len() * percent / 100]);
            let files = std::fs::read_dir(dir.path().join("log.index")).unwrap().count();
            let (each, merged) = (upkeep.div_f64(count as f64), merged / count);
            println!(
                "{:8}  {p50:8.1?}  {p99:8.1?}  {each:14.0?}  {merged:9} bytes  {files:5}  {}",
                count / 1_000_000,
                resident()
            );
            misses.clear();
        }
    }
}
