//! The program that acts on approvals, started for each or once for all.

use crate::coprocess::Coprocess;
use anyhow::{Context, Result, ensure};
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use quorate_protocol::Id;
use std::{ffi::OsString, process::Stdio};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::sync::{Semaphore, SemaphorePermit};

/// What a long-lived program is given of one committee, before it has answered.
const LINES_AHEAD: usize = 1024;

#[derive(Clone, clap::Args)]
#[group(skip)]
pub struct Args {
    /// Start the program once. It reads a line for each decision, and prints the id when that is done
    #[arg(long)]
    long_lived: bool,
    /// Programs run at once, each for another committee
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..), conflicts_with = "long_lived")]
    jobs: u16,
    /// Reads a decision as JSON, and exits 0 when that is done
    #[arg(last = true, required = true, value_name = "PROGRAM")]
    program: Vec<OsString>,
}

impl Args {
    fn command(&self) -> Command {
        let mut command = Command::new(&self.program[0]);
        command.args(&self.program[1..]).kill_on_drop(true);
        command
    }
}

pub struct Program {
    args: Args,
    coprocess: Option<Coprocess>,
    jobs: Semaphore,
    /// Half as many, so that payments which fail slowly leave room for the others.
    retries: Semaphore,
}

impl Program {
    pub fn start(args: Args) -> Result<Self> {
        let own = args.clone();
        let coprocess = args.long_lived.then(|| Coprocess::new(move || own.command()));
        coprocess.iter().try_for_each(Coprocess::start)?;
        let jobs = if args.long_lived { Semaphore::MAX_PERMITS } else { args.jobs.into() };
        let (jobs, retries) = (Semaphore::new(jobs), Semaphore::new(jobs.div_ceil(2)));
        Ok(Self { args, coprocess, jobs, retries })
    }

    pub fn is_long_lived(&self) -> bool {
        self.args.long_lived
    }

    /// How many of one committee's lines it takes at a time.
    pub fn appetite(&self) -> usize {
        if self.args.long_lived { LINES_AHEAD } else { 1 }
    }

    /// The job is free again when the result is dropped.
    pub async fn await_job(&self, is_retry: bool) -> Result<[Option<SemaphorePermit<'_>>; 2]> {
        let retry = if is_retry { Some(self.retries.acquire().await?) } else { None };
        Ok([retry, Some(self.jobs.acquire().await?)])
    }

    /// Gives it the lines, and returns for each a future of whether that is done.
    pub fn give(&self, lines: Vec<(Id, String)>) -> Result<Vec<LocalBoxFuture<'_, Result<()>>>> {
        // Only once: a second start could give it a line whose predecessor has died with the first.
        self.coprocess.iter().try_for_each(Coprocess::start)?;
        let give = |(id, line)| match &self.coprocess {
            None => self.run(line).boxed_local(),
            Some(coprocess) => {
                let judge = |answer: Result<String>| {
                    let answer = answer?;
                    ensure!(answer.is_empty(), "the program printed {answer:?} after the id");
                    Ok(())
                };
                coprocess.ask(id, line).map(judge).boxed_local()
            }
        };
        Ok(lines.into_iter().map(give).collect())
    }

    async fn run(&self, line: String) -> Result<()> {
        let child = self.args.command().stdin(Stdio::piped()).spawn();
        let mut child =
            child.with_context(|| format!("cannot run {}", self.args.program[0].display()))?;
        let mut input = child.stdin.take().expect("it is piped");
        // A program may act without reading, so only its status is judged.
        let feed = async move { input.write_all(format!("{line}\n").as_bytes()).await };
        let status = tokio::join!(feed, child.wait()).1?;
        ensure!(status.success(), "the program failed ({status})");
        Ok(())
    }
}
