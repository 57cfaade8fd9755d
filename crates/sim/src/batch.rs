//! Many seeds at once.

use crate::{Scenario, Summary, Theme, simulate};
use rand::{SeedableRng, rngs::SmallRng};
use std::sync::Mutex;
use std::thread;

/// The theme of the plot that a seed ends in.
pub fn theme_of(seed: u64) -> Option<Theme> {
    scenario_of(seed).theme
}

/// What a seed draws, but for a shelf.
pub fn scenario_of(seed: u64) -> Scenario {
    Scenario::draw(&mut SmallRng::seed_from_u64(seed))
}

/// Returns what the seeds that passed got through, and the seeds that failed. Each failure is printed.
pub fn simulate_all(
    seeds: impl Iterator<Item = u64> + Send,
    threads: usize,
) -> (Summary, Vec<u64>) {
    const UNPOISONED: &str = "no thread panics with the lock";
    let (seeds, results) = (Mutex::new(seeds), Mutex::new((Summary::default(), Vec::new())));
    let next_seed = || seeds.lock().expect(UNPOISONED).next();
    let work = || {
        while let Some(seed) = next_seed() {
            // The panic message names its thread, and so its seed.
            let run = thread::Builder::new().name(format!("seed {seed}"));
            let result = run.spawn(move || simulate(seed)).expect("a thread starts").join();
            let (total, failed) = &mut *results.lock().expect(UNPOISONED);
            result.map_or_else(|_| failed.push(seed), |summary| total.merge(summary));
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    results.into_inner().expect(UNPOISONED)
}
