//! Feeds five stores on one disk as five replicas would, and prints what a decision costs.
//!
//! usage: load DECISIONS_PER_S BATCHES_PER_S SECONDS

use quorate_store::{Job, Key, Options, RealDisk, Run, Store, key};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustix::time::{ClockId, clock_gettime};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{path::Path, thread};

const NODES: usize = 5;
const GROUPS: u64 = 20;
const LOG_BYTES_PER_DECISION: u64 = 1300;
const RECORD_BYTES: usize = 100;
const RUNS_PER_S: u64 = 3;

#[derive(Clone, Copy)]
struct Plan {
    decisions_per_s: u64,
    batches_per_s: u64,
    seconds: u64,
}

#[derive(Default)]
struct Samples {
    writes: Vec<Duration>,
    reads: Vec<Duration>,
    archived: Vec<(u64, Key)>,
}

fn open(root: &Path) -> Store {
    Store::open(Arc::new(RealDisk::open(root).unwrap()), "log", Options::default()).unwrap().0
}

fn timed<T>(work: impl FnOnce() -> T) -> Duration {
    let started = Instant::now();
    work();
    started.elapsed()
}

fn feed(root: &Path, plan: Plan) -> Samples {
    let (mut store, mut rng) = (open(root), SmallRng::seed_from_u64(1));
    let (to_background, jobs) = mpsc::channel::<Job>();
    let (to_core, finished) = mpsc::channel();
    thread::spawn(move || jobs.iter().try_for_each(|job| to_core.send(job.run())));

    let decisions = plan.decisions_per_s / plan.batches_per_s;
    let entry = vec![7; (decisions * LOG_BYTES_PER_DECISION / GROUPS) as usize];
    let (started, mut samples, mut run) = (Instant::now(), Samples::default(), Run::new());
    for batch in 1..=plan.batches_per_s * plan.seconds {
        let due = started + Duration::from_micros(batch * 1_000_000 / plan.batches_per_s);
        thread::sleep(due.duration_since(Instant::now()));
        (0..GROUPS).for_each(|group| store.append(group, batch, &entry));
        for _ in 0..decisions {
            let stamp = batch + rng.random_range(0..1000);
            run.push(&key(rng.random_range(0..200), stamp, &rng.random()), &[7; RECORD_BYTES]);
        }
        if batch % (plan.batches_per_s / RUNS_PER_S) == 0 {
            let group = rng.random_range(0..GROUPS);
            samples.archived.extend(run.records().next().map(|(key, _)| (group, *key)));
            store.checkpoint(group, batch, 0, 0, vec![0; 100], std::mem::take(&mut run));
        }
        let job = store.take_write().unwrap();
        store.finish(job.run()).unwrap();
        samples.writes.push(due.elapsed());
        if batch % (plan.batches_per_s / 10) == 0 {
            let index = batch - rng.random_range(0..batch.min(plan.batches_per_s));
            samples.reads.push(timed(|| store.entry(0, index).unwrap()));
        }
        finished.try_iter().for_each(|done| store.finish(done).unwrap());
        if let Some(job) = store.take_background() {
            to_background.send(job).unwrap();
        }
    }
    drop(to_background);
    finished.iter().for_each(|done| store.finish(done).unwrap());
    store.flush().unwrap();
    samples
}

fn report(what: &str, times: impl IntoIterator<Item = Duration>) {
    let mut times: Vec<_> = times.into_iter().collect();
    times.sort();
    println!(
        "{what}: p50 {:.1?}, p99 {:.1?}",
        times[times.len() / 2],
        times[times.len() * 99 / 100]
    );
}

fn main() {
    let numbers: Vec<u64> = std::env::args().skip(1).filter_map(|arg| arg.parse().ok()).collect();
    let [decisions_per_s, batches_per_s @ (10..), seconds @ (1..)] = numbers[..] else {
        return eprintln!("usage: load DECISIONS_PER_S BATCHES_PER_S SECONDS");
    };
    let plan = Plan { decisions_per_s, batches_per_s, seconds };
    let roots: [_; NODES] = std::array::from_fn(|_| tempfile::tempdir().unwrap());
    let nodes = thread::scope(|scope| {
        let threads = roots.each_ref().map(|root| scope.spawn(move || feed(root.path(), plan)));
        threads.map(|thread| thread.join().unwrap())
    });
    let cpu: Duration = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap();
    println!(
        "CPU per decision, all nodes: {:.1?}",
        cpu.div_f64((decisions_per_s * seconds) as f64)
    );
    report("batch durable", nodes.iter().flat_map(|node| node.writes.clone()));
    report("read of a recent entry", nodes.iter().flat_map(|node| node.reads.clone()));
    report("restart", roots.iter().map(|root| timed(|| open(root.path()))));
    let store = open(roots[0].path());
    let get = |(group, key): &(u64, Key)| timed(|| store.get(*group, key).unwrap().unwrap());
    report("archive lookup", nodes[0].archived.iter().map(get));
}
