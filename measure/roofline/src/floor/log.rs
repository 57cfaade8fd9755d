//! One file for all of a node's shards, written past the page cache by a thread of its own.

use crate::options::OPTIONS;
use crate::system::{Bell, now, poll_until, readable, thread_cpu};
use quorate_roofline::{map, scratch_file};
use rustix::fs::FallocateFlags;
use std::{mem, os::unix::fs::FileExt, sync::mpsc};

const BLOCK: usize = 4096;
/// Address space, of which only what a write needs is ever touched.
const BUFFER: usize = 1 << 30;
const LARGEST_FILE: u64 = 3 << 30;

type Buffer = &'static mut [u8];

pub struct Log {
    /// A buffer, and how many of its bytes to write.
    jobs: mpsc::Sender<(Buffer, usize)>,
    /// The buffer comes back once it is synced, with all the CPU time that the writer has used.
    done: mpsc::Receiver<(Buffer, i64)>,
    /// Rings when a write has finished.
    pub bell: Bell,
    filling: Buffer,
    staged: usize,
    /// None while it is being written.
    spare: Option<Buffer>,
    began: i64,
    pub written: i64,
    pub writer_cpu: i64,
    pub times: Vec<u32>,
}

/// In huge pages, which makes pinning it for a write nearly free.
fn buffer() -> Buffer {
    let buffer = map(BUFFER, true);
    buffer[..4 << 20].fill(1);
    buffer
}

impl Log {
    pub fn new() -> Self {
        let decision = if OPTIONS.hot { 1900.0 } else { 1300.0 };
        let each_us = OPTIONS.rate * decision / 1e6 + BLOCK as f64 / OPTIONS.beat as f64;
        let size = ((each_us * OPTIONS.window().end as f64) as u64).min(LARGEST_FILE);
        let file = scratch_file(&OPTIONS.dir, libc::O_DSYNC, FallocateFlags::empty(), size);
        let (jobs, queue) = mpsc::channel::<(Buffer, usize)>();
        let ((finished, done), bell) = (mpsc::channel(), Bell::new());
        std::thread::spawn(move || {
            let mut at = 0;
            for (buffer, length) in queue {
                // A run that outgrows its file starts again at the front.
                if at + length as u64 > size {
                    at = 0
                }
                file.write_all_at(&buffer[..length], at).unwrap();
                at += length as u64;
                _ = finished.send((buffer, thread_cpu()));
                bell.ring();
            }
        });
        Self {
            jobs,
            done,
            bell,
            filling: buffer(),
            staged: 0,
            spare: Some(buffer()),
            began: 0,
            written: 0,
            writer_cpu: 0,
            times: vec![],
        }
    }

    pub fn append(&mut self, bytes: &[u8]) {
        self.filling[self.staged..][..bytes.len()].copy_from_slice(bytes);
        self.staged += bytes.len();
    }

    pub fn is_writing(&self) -> bool {
        self.spare.is_none()
    }

    pub fn start_write(&mut self) {
        let checksum = xxhash_rust::xxh3::xxh3_64(&self.filling[..self.staged]);
        self.append(&checksum.to_le_bytes());
        let length = mem::take(&mut self.staged).next_multiple_of(BLOCK);
        let spare = self.spare.take().expect("one write at a time");
        self.began = now();
        self.written += length as i64;
        self.jobs.send((mem::replace(&mut self.filling, spare), length)).unwrap();
    }

    /// True once for each write.
    pub fn finishes_by(&mut self, moment: i64) -> bool {
        while self.is_writing() {
            if let Ok((buffer, cpu)) = self.done.try_recv() {
                (self.spare, self.writer_cpu) = (Some(buffer), cpu);
                let counts = OPTIONS.window().contains(&self.began);
                self.times.extend(counts.then(|| (now() - self.began) as u32));
                return true;
            }
            if now() >= moment {
                break;
            }
            poll_until(&mut [readable(&self.bell.0)], moment);
            self.bell.silence();
        }
        false
    }
}
