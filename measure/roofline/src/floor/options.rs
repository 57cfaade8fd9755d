//! The command line.

use clap::{Parser, ValueEnum, value_parser};
use std::{ops::Range, path::PathBuf, sync::LazyLock};

pub const NODES: usize = 5;
pub static OPTIONS: LazyLock<Options> = LazyLock::new(Options::parse);

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Role {
    /// Five nodes and their generators, in this process
    All,
    /// One node, which reports in JSON
    Node,
    /// One generator, which reports in JSON
    Load,
}

/// Run a model of Quorate's data path. Give all processes of a run the same options, but for --role and --me
#[derive(Parser)]
pub struct Options {
    #[arg(long, default_value = "all", requires_ifs = [("node", "start"), ("load", "start")])]
    pub role: Role,
    /// The number of this node or generator, from 0
    #[arg(long, default_value_t = 0)]
    pub me: usize,
    /// The five nodes
    #[arg(long, num_args = NODES, default_values = ["127.0.0.1"; NODES])]
    pub hosts: Vec<String>,
    /// Node N listens on this plus N
    #[arg(long, default_value_t = 7300)]
    pub port: u16,
    /// When the load starts. Allow six seconds for making keys and tables
    #[arg(long, value_name = "UNIX_SECONDS")]
    pub start: Option<u32>,
    /// Seconds of load that are not measured
    #[arg(long, default_value_t = 6)]
    warmup: u16,
    /// Seconds that are measured, after those
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u16).range(1..))]
    pub measure: u16,
    /// A directory on the disk to measure
    #[arg(long, default_value = ".")]
    pub dir: PathBuf,
    /// How many generators play
    #[arg(long, default_value_t = 3)]
    pub clients: usize,
    /// The threads of each generator. Every thread has a connection to every node
    #[arg(long, default_value_t = 4)]
    pub lanes: usize,
    /// Decisions a second, from all generators together
    #[arg(long, default_value_t = 50_000.0)]
    pub rate: f64,
    /// Play one committee of 31, in place of the peak's 4,000
    #[arg(long)]
    pub hot: bool,
    /// Each makes an entry in every beat. Shard N is led by node N % 5
    #[arg(long, default_value_t = 20)]
    pub shards: usize,
    /// How often a node reads its clients
    #[arg(long, default_value_t = 2000, value_name = "MICROSECONDS", value_parser = value_parser!(i64).range(1..))]
    pub beat: i64,
    /// Wake once a beat, and let acknowledgements ride on the entries [default: wake for every peer's packet and finished write]
    // It saves about a sixth of the CPU. It is off because the median wait grows by a quarter. Turn it on to
    // measure that trade. See `journal/speed/roofline.md`.
    #[arg(long, conflicts_with = "fronts")]
    pub wake_once: bool,
    /// Threads for a node's clients. With none, its loop does that work
    #[arg(long, default_value_t = 0)]
    pub fronts: usize,
}

impl Options {
    /// What is measured, in µs after the start.
    pub fn window(&self) -> Range<i64> {
        let start = i64::from(self.warmup);
        start * 1_000_000..(start + i64::from(self.measure)) * 1_000_000
    }

    pub fn seconds(&self) -> f64 {
        self.measure.into()
    }
}
