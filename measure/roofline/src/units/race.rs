//! Timing. A shared machine changes speed by the second, so things to compare take turns.

use rustix::time::ClockId;
use std::fmt;

fn read(clock: ClockId) -> f64 {
    quorate_roofline::nanoseconds(clock) as f64 / 1e3
}

/// In µs, as is every time in this program.
pub fn wall() -> f64 {
    read(ClockId::Monotonic)
}

pub fn thread_cpu() -> f64 {
    read(ClockId::ThreadCPUTime)
}

pub fn process_cpu() -> f64 {
    read(ClockId::ProcessCPUTime)
}

pub fn cpu_of(work: impl FnOnce()) -> f64 {
    let began = thread_cpu();
    work();
    thread_cpu() - began
}

pub fn nap(us: u64) {
    std::thread::sleep(std::time::Duration::from_micros(us))
}

#[derive(Clone, Copy)]
pub struct Spread {
    pub best: f64,
    pub median: f64,
    pub p99: f64,
}

impl Spread {
    pub fn of(mut samples: Vec<f64>) -> Self {
        samples.sort_by(f64::total_cmp);
        let [best, median, p99] =
            [0.05, 0.5, 0.99].map(|q| samples[(samples.len() as f64 * q) as usize]);
        Self { best, median, p99 }
    }

    pub fn map(self, to: impl Fn(f64) -> f64) -> Self {
        Self { best: to(self.best), median: to(self.median), p99: to(self.p99) }
    }

    pub fn ns(self) -> Self {
        self.map(|us| us * 1e3)
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let digits = if self.median < 10.0 { 2 } else { usize::from(self.median < 100.0) };
        write!(f, "{:.digits$} / {:.digits$}", self.best, self.median)
    }
}

/// Each entrant gives one sample a round. A first tenth of the rounds is thrown away.
pub fn race<const N: usize>(
    rounds: usize,
    mut entrants: [&mut dyn FnMut() -> f64; N],
) -> [Spread; N] {
    let mut samples = [const { Vec::new() }; N];
    for round in 0..rounds + rounds / 10 {
        for (entrant, samples) in entrants.iter_mut().zip(&mut samples) {
            samples.extend(Some(entrant()).filter(|_| round >= rounds / 10));
        }
    }
    samples.map(Spread::of)
}

pub fn row(what: &str, figure: impl fmt::Display, unit: &str) {
    println!("  {what:<70}{:>18} {unit}", figure.to_string())
}
