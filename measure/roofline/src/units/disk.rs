//! Synced writes past the page cache. The CPU time is the process's: it leaves out the kernel's own threads.

use crate::race::{Spread, nap, process_cpu, row, wall};
use quorate_roofline::{map, scratch_file};
use rustix::fs::FallocateFlags;
use std::{fs::File, os::unix::fs::FileExt, path::Path};

pub struct Disk {
    /// Of a beat's write into an allocated file, as is the time.
    pub cpu: f64,
    pub time: Spread,
    /// The time of the same write over blocks that were written before, which changes no metadata.
    pub overwrite: f64,
    /// One synced write after another, of 1 MiB each.
    pub bytes_per_us: f64,
}

/// What a node logs in a beat of 2 ms at the peak.
const BEAT: usize = 116 << 10;
const ROUNDS: usize = 200;

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Append,
    OneCall,
    Overwrite,
}

struct Writer {
    file: File,
    way: Way,
    size: usize,
    at: usize,
    cpu: Vec<f64>,
    time: Vec<f64>,
}

impl Writer {
    fn new(dir: &Path, way: Way, size: usize, bytes: &[u8]) -> Self {
        let (flags, mode) = match way {
            Way::Append => (0, FallocateFlags::KEEP_SIZE),
            Way::OneCall | Way::Overwrite => (libc::O_DSYNC, FallocateFlags::empty()),
        };
        let file = scratch_file(dir, flags, mode, (size * ROUNDS) as u64);
        if way == Way::Overwrite {
            (0..size * ROUNDS)
                .step_by(bytes.len())
                .for_each(|at| file.write_all_at(bytes, at as u64).unwrap());
        }
        Self { file, way, size, at: 0, cpu: vec![], time: vec![] }
    }

    fn write(&mut self, bytes: &[u8]) {
        let (cpu, began) = (process_cpu(), wall());
        self.file.write_all_at(&bytes[..self.size], self.at as u64).unwrap();
        if self.way == Way::Append {
            self.file.sync_data().unwrap()
        }
        self.time.push(wall() - began);
        self.cpu.push(process_cpu() - cpu);
        self.at += self.size;
    }
}

pub fn measure(dir: &Path) -> Disk {
    let [huge, small] = [true, false].map(|huge| {
        let bytes = map(1 << 20, huge);
        bytes.fill(1);
        &*bytes
    });
    let kinds = [
        ("116 KiB appended from small pages, then fdatasync", Way::Append, BEAT, small),
        ("116 KiB from a huge page into an allocated file, O_DSYNC", Way::OneCall, BEAT, huge),
        ("  over blocks that were written before", Way::Overwrite, BEAT, huge),
        ("4 KiB into an allocated file", Way::OneCall, 4096, huge),
        ("1 MiB into an allocated file", Way::OneCall, 1 << 20, huge),
    ];
    let mut writers = kinds.map(|(_, way, size, _)| Writer::new(dir, way, size, huge));
    for _ in 0..ROUNDS {
        for (writer, kind) in writers.iter_mut().zip(kinds) {
            nap(500);
            writer.write(kind.3);
        }
    }
    println!("\nDisk");
    let results = writers.map(|it| (Spread::of(it.cpu), Spread::of(it.time)));
    for (kind, (cpu, time)) in kinds.iter().zip(results) {
        row(kind.0, cpu, &format!("µs; by the wall {time}, p99 {:.0}", time.p99));
    }
    let [_, (cpu, time), (_, overwrite), _, (_, large)] = results;
    let bytes_per_us = f64::from(1 << 20) / large.median;
    Disk { cpu: cpu.median, overwrite: overwrite.median, time, bytes_per_us }
}
