//! Measures ways to make a batch durable: five paced writers, CPU and latency per batch. Linux only.

use rustix::fs::{FallocateFlags, OFlags, fallocate};
use rustix::time::{ClockId, clock_gettime};
use std::fs::OpenOptions;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

const WRITERS: usize = 5;
const BATCHES: usize = 1000;
const PERIOD: Duration = Duration::from_micros(1500);

fn cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn writer(path: &Path, size: usize, mode: &str, space: &str) -> (Duration, Vec<Duration>) {
    let (flags, size) = match mode {
        "buffered" => (OFlags::empty(), size),
        "dsync" => (OFlags::DSYNC, size),
        _ => (OFlags::DIRECT | OFlags::DSYNC, size.next_multiple_of(4096)),
    };
    if space == "recycled" {
        let file = std::fs::File::create(path).unwrap();
        (0..BATCHES).for_each(|n| file.write_all_at(&vec![1; size], (n * size) as u64).unwrap());
        file.sync_all().unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(true).custom_flags(flags.bits() as i32);
    let file = options.open(path).unwrap();
    let buffer = vec![7u8; size + 4096];
    let bytes = &buffer[buffer.as_ptr().align_offset(4096)..][..size];
    let (started, cpu_before) = (Instant::now(), cpu());
    if space == "fallocate" {
        fallocate(&file, FallocateFlags::empty(), 0, (BATCHES * size) as u64).unwrap();
    }
    let mut latencies = Vec::new();
    for batch in 0..BATCHES {
        std::thread::sleep((started + PERIOD * batch as u32).duration_since(Instant::now()));
        let before = Instant::now();
        file.write_all_at(bytes, (batch * size) as u64).unwrap();
        if mode == "buffered" {
            file.sync_data().unwrap();
        }
        latencies.push(before.elapsed());
    }
    (cpu() - cpu_before, latencies)
}

fn main() {
    for size in [6_000, 40_000] {
        for mode in ["buffered", "dsync", "direct"] {
            for space in ["growing", "fallocate", "recycled"] {
                let dir = tempfile::tempdir().unwrap();
                let spawn = |n: usize| {
                    let path = dir.path().join(n.to_string());
                    std::thread::spawn(move || writer(&path, size, mode, space))
                };
                let writers: Vec<_> = (0..WRITERS).map(spawn).collect();
                let (cpus, latencies): (Vec<_>, Vec<_>) =
                    writers.into_iter().map(|writer| writer.join().unwrap()).unzip();
                let mut latencies = latencies.concat();
                latencies.sort();
                let count = latencies.len();
                println!(
                    "{size:>6} B {mode:<8} {space:<9} cpu {:>3} us  p50 {:>4} us  p99 {:>5} us",
                    (cpus.iter().sum::<Duration>() / count as u32).as_micros(),
                    latencies[count / 2].as_micros(),
                    latencies[count * 99 / 100].as_micros(),
                );
            }
        }
    }
}
