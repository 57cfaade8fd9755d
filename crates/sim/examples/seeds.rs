//! Runs a range of seeds on several threads, and prints those that fail.

use clap::Parser;
use quorate_sim::{Summary, simulate};
use std::process::ExitCode;
use std::sync::Mutex;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 0)]
    first: u64,
    #[arg(long, default_value_t = 1000)]
    count: u64,
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Print faults and elections. Given twice, print every answer too.
    #[arg(long, action = clap::ArgAction::Count)]
    trace: u8,
}

fn main() -> ExitCode {
    let Args { first, count, threads, trace } = Args::parse();
    if trace > 0 {
        let level = if trace > 1 { tracing::Level::TRACE } else { tracing::Level::DEBUG };
        tracing_subscriber::fmt()
            .with_max_level(level)
            .without_time()
            .with_target(false)
            .with_ansi(false)
            .init();
    }
    let (seeds, passed) = (Mutex::new(first..first + count), Mutex::new(Vec::new()));
    let next_seed = || seeds.lock().expect("no thread panics with the lock").next();
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next_seed() {
                    // The panic message names its thread, and so its seed.
                    let run = std::thread::Builder::new()
                        .name(format!("seed {seed}"))
                        .spawn(move || simulate(seed));
                    let summary = run.expect("a thread starts").join();
                    passed.lock().expect("no thread panics with the lock").extend(summary);
                }
            });
        }
    });
    let passed = passed.into_inner().expect("no thread panics with the lock");
    let mut total = Summary::default();
    passed.iter().for_each(|summary| total.merge(summary.clone()));
    println!("{total}{} of {count} seeds passed", passed.len());
    if passed.len() as u64 == count { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
