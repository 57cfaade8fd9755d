//! The `quorate` binary.

use clap::{CommandFactory, Parser, Subcommand};
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Signing committees that replace their members and change their thresholds by vote
#[derive(Parser)]
#[command(name = "quorate", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Found, start, stop and grow clusters
    Cluster(quorate_cluster::Args),
    /// Run a node
    Node(quorate_node::Args),
    /// Play a workload against a cluster and check every answer
    Bench(Box<quorate_bench::Args>),
    /// Check recorded histories against the promises
    Check(quorate_check::Args),
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
}

fn main() -> anyhow::Result<ExitCode> {
    match Cli::parse().command {
        Command::Cluster(args) => quorate_cluster::run(args)?,
        Command::Node(args) => quorate_node::run(args)?,
        Command::Bench(args) => return quorate_bench::run(*args),
        Command::Check(args) => return quorate_check::run(args),
        Command::Completions { shell } => {
            clap_complete::generate(shell, &mut Cli::command(), "quorate", &mut std::io::stdout());
        }
    }
    Ok(ExitCode::SUCCESS)
}
