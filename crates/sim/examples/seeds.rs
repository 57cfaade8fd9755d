//! Runs a range of seeds on several threads, and prints those that fail.

use clap::Parser;
use quorate_sim::{Theme, simulate_all, theme_of};
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 0)]
    first: u64,
    #[arg(long, default_value_t = 1000)]
    count: usize,
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Count only the seeds that end in this plot, such as Timelines or Restore.
    #[arg(long)]
    theme: Option<Theme>,
    /// Print faults and elections. Given twice, print every answer too.
    #[arg(long, action = clap::ArgAction::Count)]
    trace: u8,
}

fn main() -> ExitCode {
    let Args { first, count, threads, theme, trace } = Args::parse();
    if trace > 0 {
        let level = if trace > 1 { tracing::Level::TRACE } else { tracing::Level::DEBUG };
        tracing_subscriber::fmt()
            .with_max_level(level)
            .without_time()
            .with_target(false)
            .with_ansi(false)
            .init();
    }
    let seeds = (first..).filter(|seed| theme.is_none() || theme_of(*seed) == theme);
    let (total, failed) = simulate_all(seeds.take(count), threads);
    println!("{total}{} of {count} seeds passed", count - failed.len());
    if failed.is_empty() {
        return ExitCode::SUCCESS;
    }
    println!("failed: {failed:?}");
    ExitCode::FAILURE
}
