//! The arguments of `quorate disk`.

use crate::inspect;
use anyhow::Result;
use std::path::PathBuf;

/// The arguments of `quorate disk`.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Say whether a node's data directory counts as its disk, why, and what to do next
    ///
    /// It writes nothing, and the node may be running. It exits with 1 if the directory does not count.
    Inspect {
        /// The node's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Judge this directory in place of the node's, such as a disk that is mounted elsewhere
        #[arg(long, value_name = "DIR")]
        data_dir: Option<PathBuf>,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
}

/// Runs `quorate disk`.
pub fn run(args: Args) -> Result<()> {
    match args.command {
        Command::Inspect { config, data_dir, json } => inspect::run(&config, data_dir, json),
    }
}
