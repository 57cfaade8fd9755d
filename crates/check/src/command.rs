//! `quorate check`.

use crate::file::{Replayed, replay};
use crate::judge;
use anyhow::{Context, bail};
use std::io::{BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{fs::File, io, thread};

/// Check recorded histories against the promises; exits 1 if one is broken
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Files written by `quorate bench --history`; several are judged as one
    #[arg(required = true, value_name = "HISTORY")]
    histories: Vec<PathBuf>,
    /// The most by which the clocks of the recording machines differ
    #[arg(long, default_value_t = 100, value_name = "MS")]
    skew_ms: u32,
    /// Print the verdict as JSON
    #[arg(long)]
    json: bool,
}

/// Runs `quorate check`. A broken promise gives a failing exit code, and a bad file an error.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (mut lanes, mut cut_short) = (Vec::new(), None);
    for batch in args.histories.chunks(thread::available_parallelism()?.get()) {
        let replays: Vec<_> = thread::scope(|scope| {
            let threads: Vec<_> = batch.iter().map(|path| scope.spawn(|| read(path))).collect();
            threads.into_iter().map(|each| each.join().expect("a replay does not panic")).collect()
        });
        for (path, replayed) in batch.iter().zip(replays) {
            let replayed = replayed.with_context(|| format!("cannot check {}", path.display()))?;
            lanes.extend(replayed.lanes);
            cut_short = cut_short.or((!replayed.complete).then_some(path));
        }
    }
    let verdict = judge(lanes, u64::from(args.skew_ms) * 1000);
    if let Some(path) = cut_short.filter(|_| verdict.violations == 0) {
        bail!("{} is cut short; as far as it goes there is {verdict}", path.display());
    }
    let text = if args.json { serde_json::to_string(&verdict)? } else { verdict.to_string() };
    writeln!(io::stdout(), "{text}")?;
    Ok(ExitCode::from(u8::from(verdict.violations > 0)))
}

fn read(path: &Path) -> anyhow::Result<Replayed> {
    Ok(replay(BufReader::new(File::open(path)?))?)
}
