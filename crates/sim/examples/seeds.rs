//! Runs a range of seeds on several threads, and prints those that fail.

use clap::Parser;
use quorate_sim::simulate_all;
use std::process::ExitCode;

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
    let (total, failed) = simulate_all(first..first + count, threads);
    println!("{total}{} of {count} seeds passed", count - failed.len() as u64);
    if failed.is_empty() {
        return ExitCode::SUCCESS;
    }
    println!("failed: {failed:?}");
    ExitCode::FAILURE
}
