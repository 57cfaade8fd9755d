//! Latency, and what a line costs when many are asked for at once.

use crate::race::{cpu_of, race, row};
use quorate_roofline::{map, prefetch};
use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};
use std::hint::black_box;

pub struct Memory {
    /// A random line of a large table, fetched ahead of its use.
    pub line: f64,
}

/// Cache lines in one random cycle, each naming the next.
pub struct Maze {
    lines: &'static [[u8; 64]],
    at: usize,
}

impl Maze {
    pub fn new(bytes: usize, huge: bool) -> Self {
        let lines = map(bytes, huge).as_chunks_mut::<64>().0;
        let mut order = Vec::from_iter(0..lines.len());
        order.shuffle(&mut SmallRng::seed_from_u64(1));
        for (from, to) in order.iter().zip(order.iter().cycle().skip(1)) {
            lines[*from][..8].copy_from_slice(&to.to_le_bytes());
        }
        Self { lines, at: 0 }
    }

    /// The time of a step.
    pub fn walk(&mut self, steps: usize) -> f64 {
        let step = |at: usize, _| usize::from_le_bytes(*self.lines[at].first_chunk().unwrap());
        cpu_of(|| self.at = black_box((0..steps).fold(self.at, step))) / steps as f64
    }

    fn gather(&mut self, count: usize) -> f64 {
        let next = |state: &mut usize| {
            *state = state.wrapping_mul(6364136223846793005).wrapping_add(1);
            &self.lines[*state >> 32 & (self.lines.len() - 1)]
        };
        let (mut state, mut ahead, mut sum) = (self.at, self.at, 0);
        (0..32).for_each(|_| _ = next(&mut ahead));
        let time = cpu_of(|| {
            for _ in 0..count {
                prefetch(next(&mut ahead));
                sum ^= next(&mut state)[0];
            }
        });
        self.at = black_box(state ^ usize::from(sum));
        time / count as f64
    }
}

pub fn measure() -> Memory {
    println!("\nMemory");
    for (name, bytes, huge) in [
        ("256 KiB", 256 << 10, true),
        ("8 MiB", 8 << 20, true),
        ("128 MiB", 128 << 20, true),
        ("128 MiB of small pages", 128 << 20, false),
    ] {
        let mut maze = Maze::new(bytes, huge);
        row(
            &format!("a dependent load within {name}"),
            race(100, [&mut || maze.walk(20_000)])[0].ns(),
            "ns",
        );
    }
    let [mut huge, mut small] = [true, false].map(|huge| Maze::new(128 << 20, huge));
    let (mut parts, mut fresh) =
        (huge.lines.chunks(1 << 16).cycle(), map(64 << 20, false).chunks_mut(512 << 10));
    let [line, small_line, read, fault] = race(
        100,
        [
            &mut || huge.gather(20_000),
            &mut || small.gather(20_000),
            &mut || {
                cpu_of(|| {
                    _ = black_box(parts.next().unwrap().iter().fold(0, |sum, line| sum ^ line[0]))
                }) / f64::from(64 << 16)
            },
            &mut || {
                cpu_of(|| {
                    black_box(fresh.next().unwrap()).iter_mut().step_by(4096).for_each(|it| *it = 1)
                }) / 128.0
            },
        ],
    );
    row("a random line of 128 MiB, fetched ahead", line.ns(), "ns");
    row("the same in small pages", small_line.ns(), "ns");
    row("reading in order, on one core", read.map(|us| 1e-3 / us), "GB/s");
    row("the first touch of a page", fault, "µs");
    Memory { line: line.median }
}
