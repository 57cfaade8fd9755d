//! What the commands that run for ever share.

pub mod guard;

use crate::terminal;
use anyhow::Result;
use quorate_daemons::monitor::{Monitored, serve};
use std::net::SocketAddr;
use std::sync::Arc;
use tokio::signal::unix::{SignalKind, signal};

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

/// Serves its health and metrics, if an address was given.
pub async fn listen(readings: Arc<impl Monitored>, address: Option<SocketAddr>) -> Result<()> {
    if let Some(address) = address {
        let address = serve(readings, address).await?;
        terminal::note(format!("health and metrics are at http://{address}"));
    }
    Ok(())
}
