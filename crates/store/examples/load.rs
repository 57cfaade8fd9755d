//! Five stores on one disk, each fed as a replica at a steady rate. Prints what a decision costs.
//!
//! usage: load index|copy|fjall|none buffered|direct|evict DECISIONS_PER_S BATCHES_PER_S SECONDS

use quorate_store::{Disk, File, Job, Options, RealDisk, Run, Store, key};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustix::time::{ClockId, clock_gettime};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

const NODES: u64 = 5;
const GROUPS: u64 = 20;
const LOG_BYTES: u64 = 1300;
const INDEX_BYTES: usize = 100;
const SIGNATURE_BYTES: usize = 1200;
const RUNS_PER_S: u64 = 3;
const BLOCK: usize = 4096;

/// Writes segments past the page cache, keeping the last partial block to write it again.
struct DirectDisk(RealDisk, PathBuf);
struct DirectFile(Arc<dyn File>, std::fs::File, Mutex<Vec<u8>>);

impl Disk for DirectDisk {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let file = self.0.create(path)?;
        if !path.ends_with(".draft") {
            return Ok(file);
        }
        let flags = (rustix::fs::OFlags::DIRECT | rustix::fs::OFlags::DSYNC).bits() as i32;
        let direct =
            std::fs::File::options().write(true).custom_flags(flags).open(self.1.join(path))?;
        Ok(Arc::new(DirectFile(file, direct, Mutex::new(vec![0; 32 << 20]))))
    }
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.0.open(path)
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
    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.0.sync_dir(dir)
    }
    fn replace_dir(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.replace_dir(from, to)
    }
    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}

impl File for DirectFile {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }
    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.truncate(size)
    }
    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut buffer = self.2.lock().unwrap();
        let aligned = buffer.as_ptr().align_offset(BLOCK);
        let (buffer, carried) = (&mut buffer[aligned..], offset as usize % BLOCK);
        let end = carried + bytes.len();
        buffer[carried..end].copy_from_slice(bytes);
        buffer[end..end.next_multiple_of(BLOCK)].fill(0);
        self.1.write_all_at(&buffer[..end.next_multiple_of(BLOCK)], offset - carried as u64)?;
        buffer.copy_within(end - end % BLOCK..end, 0);
        Ok(())
    }
}

#[derive(Clone)]
struct Plan {
    archive: String,
    direct: bool,
    evict: bool,
    decisions_per_s: u64,
    batches_per_s: u64,
    seconds: u64,
}

/// Returns how long each batch took to become durable, and how long reads of recent entries took.
fn node(root: &Path, plan: &Plan) -> (Vec<Duration>, Vec<Duration>) {
    let real = RealDisk::open(root).unwrap();
    let disk: Arc<dyn Disk> =
        if plan.direct { Arc::new(DirectDisk(real, root.into())) } else { Arc::new(real) };
    let options =
        Options { segment_bytes: u64::MAX, segment_entries: usize::MAX, retention_ms: None };
    let (mut store, _) = Store::open(disk, "log", options).unwrap();
    let fjall = (plan.archive == "fjall").then(|| {
        let db = fjall::Database::builder(root.join("fjall")).worker_threads(1).open().unwrap();
        let index = db.keyspace("index", fjall::KeyspaceCreateOptions::default).unwrap();
        (db, index)
    });
    let (to_background, jobs) = mpsc::channel::<(Job, Run)>();
    let (to_core, finished) = mpsc::channel();
    let background = std::thread::spawn(move || {
        for (job, run) in jobs {
            if let Some((db, index)) = fjall.as_ref().filter(|_| !run.is_empty()) {
                let mut batch = db.batch().durability(Some(fjall::PersistMode::SyncData));
                run.records().for_each(|(key, value)| batch.insert(index, &key[..], value));
                batch.commit().unwrap();
            }
            to_core.send(job.run()).unwrap();
        }
    });

    let mut rng = SmallRng::seed_from_u64(1);
    let noise: Vec<u8> = (0..1 << 20).map(|_| rng.random()).collect();
    let per_batch = plan.decisions_per_s / plan.batches_per_s;
    let value_bytes = INDEX_BYTES + if plan.archive == "copy" { SIGNATURE_BYTES } else { 0 };
    let (mut run, mut for_fjall) = (Run::new(), Run::new());
    let (started, mut writes, mut reads) = (Instant::now(), Vec::new(), Vec::new());
    for batch in 1..=plan.batches_per_s * plan.seconds {
        let due = started + Duration::from_micros(batch * 1_000_000 / plan.batches_per_s);
        std::thread::sleep(due.duration_since(Instant::now()));
        for group in 0..GROUPS {
            store.append(group, batch, &noise[..(per_batch * LOG_BYTES / GROUPS) as usize]);
        }
        for _ in 0..if plan.archive == "none" { 0 } else { per_batch } {
            let key =
                key(rng.random_range(0..200), batch + rng.random_range(0..1000), &rng.random());
            let run = if plan.archive == "fjall" { &mut for_fjall } else { &mut run };
            run.push(&key, &noise[rng.random_range(0..1 << 19)..][..value_bytes]);
        }
        if batch % (plan.batches_per_s / RUNS_PER_S) == 0 {
            store.checkpoint(batch % GROUPS, batch, 0, 0, vec![0; 100], std::mem::take(&mut run));
        }
        let job = store.take_write().unwrap();
        store.finish(job.run()).unwrap();
        writes.push(due.elapsed());
        if plan.evict && batch % (plan.batches_per_s / 5) == 0 {
            let file = std::fs::File::open(root.join("log/000000000000.log")).unwrap();
            let old = file.metadata().unwrap().len().saturating_sub(64 << 20).try_into();
            if let Ok(old) = old {
                rustix::fs::fadvise(&file, 0, Some(old), rustix::fs::Advice::DontNeed).unwrap();
            }
        }
        if batch % (plan.batches_per_s / 10) == 0 {
            let before = Instant::now();
            store.entry(0, batch - rng.random_range(0..batch.min(plan.batches_per_s))).unwrap();
            reads.push(before.elapsed());
        }
        finished.try_iter().for_each(|done| store.finish(done).unwrap());
        if let Some(job) = store.take_background() {
            to_background.send((job, std::mem::take(&mut for_fjall))).unwrap();
        }
    }
    drop(to_background);
    background.join().unwrap();
    (writes, reads)
}

fn proc_number(file: &str, label: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    let line = text.lines().find_map(|line| line.strip_prefix(label)).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let number = |n: usize| args[n].parse().unwrap();
    let plan = Plan {
        archive: args[0].clone(),
        direct: args[1] == "direct",
        evict: args[1] == "evict",
        decisions_per_s: number(2),
        batches_per_s: number(3),
        seconds: number(4),
    };
    let root = tempfile::tempdir().unwrap();
    let spawn = |n: u64| {
        let (root, plan) = (root.path().join(n.to_string()), plan.clone());
        std::thread::spawn(move || node(&root, &plan))
    };
    let nodes: Vec<_> = (0..NODES).map(spawn).collect();
    let (writes, reads): (Vec<_>, Vec<_>) = nodes.into_iter().map(|n| n.join().unwrap()).unzip();
    let cpu: Duration = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap();
    let (mut writes, mut reads) = (writes.concat(), reads.concat());
    writes.sort();
    reads.sort();
    let decisions = plan.decisions_per_s * plan.seconds;
    println!(
        "{}: {:.1} us CPU a decision (all nodes), {} B a decision a node, {} MiB a node, write p50 {:.1?} p99 {:.1?}, read p50 {:.1?} p99 {:.1?}",
        args.join(" "),
        cpu.as_secs_f64() * 1e6 / decisions as f64,
        proc_number("io", "write_bytes:") / decisions / NODES,
        proc_number("status", "VmHWM:") / 1024 / NODES,
        writes[writes.len() / 2],
        writes[writes.len() * 99 / 100],
        reads[reads.len() / 2],
        reads[reads.len() * 99 / 100],
    );
}
