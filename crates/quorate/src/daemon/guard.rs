//! The processes by which a daemon leaves none of its programs behind. Each is this binary, run again.

use anyhow::{Result, bail};
use quorate_programs::{Command, Guard, init, stand_guard};
use std::os::unix::process::CommandExt;
use std::{env, process};

const OWN_BINARY: &str = "/proc/self/exe";

/// Under a name of its own, so that a `killall quorate` leaves it to do its work.
pub fn command() -> Command {
    Command::of_file(OWN_BINARY.as_ref(), &["guard".into(), "guard".into()])
}

/// A supervisor may signal every process of the service, and this one must be the last to go.
pub async fn stand() -> Result<()> {
    let mut guard = tokio::task::spawn_blocking(stand_guard);
    while !guard.is_finished() {
        super::until_stopped(async { Ok((&mut guard).await?) }).await?;
    }
    Ok(())
}

/// Runs `work` for as long as its guard lives.
pub async fn over(work: impl AsyncFnOnce(Guard) -> Result<()>) -> Result<()> {
    let (guard, mut process) = Guard::start(command(), None)?;
    tokio::select! {
        ended = work(guard) => ended,
        _ = process.wait() => bail!("the programs' guard has gone"),
    }
}

/// Runs the same command line as a child of process 1, and exits as that does.
pub async fn as_process_one() -> Result<()> {
    let (mut daemon, mut arguments) = (process::Command::new(env::current_exe()?), env::args_os());
    daemon.arg0(arguments.next().unwrap_or_default()).args(arguments);
    process::exit(init::serve(daemon).await?.into())
}
