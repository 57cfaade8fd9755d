//! What the commands that run for ever share.

pub mod guard;
pub mod monitor;

use anyhow::Result;
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};

pub const FIRST_PAUSE: Duration = Duration::from_millis(500);
pub const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// Runs `work` until it ends, or the process is told to stop. SIGHUP does nothing: each new
/// connection reads the token and the authorities afresh.
pub async fn until_stopped(work: impl Future<Output = Result<()>>) -> Result<()> {
    let _ignored = signal(SignalKind::hangup())?;
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tokio::select! {
        ended = work => ended,
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}

/// Between the tries of something that keeps failing.
pub fn pauses() -> impl Iterator<Item = Duration> {
    std::iter::successors(Some(FIRST_PAUSE), |pause| Some(LONGEST_PAUSE.min(*pause * 2)))
}
