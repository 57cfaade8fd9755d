//! A quick, fixed share of the seeds. The `seeds` example runs any number.

use quorate_sim::simulate;

fn run(seeds: std::ops::Range<u64>) {
    let mut rotations = 0;
    for seed in seeds {
        eprintln!("seed {seed}");
        rotations += simulate(seed).rotations;
    }
    assert!(rotations > 100, "the runs did almost nothing");
}

#[test]
fn seeds_from_0() {
    run(0..75);
}

#[test]
fn seeds_from_75() {
    run(75..150);
}

#[test]
fn seeds_from_150() {
    run(150..225);
}

#[test]
fn seeds_from_225() {
    run(225..300);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        assert_eq!(simulate(seed), simulate(seed));
    }
}
