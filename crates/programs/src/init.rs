//! The duties of process 1, which a daemon has in a container that runs nothing else.
//!
//! Every process that loses its parent becomes a child of process 1, and takes up a process id until
//! it is waited for. Waiting for any child would take the exit codes of the programs too. So process 1
//! does nothing else, and the daemon runs as its child.

use rustix::process::{Pid, Signal, WaitOptions, getpid, kill_process, wait};
use std::{io, process::Command};
use tokio::signal::unix::{SignalKind, signal};

const PASSED_ON: [Signal; 4] = [Signal::TERM, Signal::INT, Signal::HUP, Signal::QUIT];

/// Whether this is process 1.
pub fn is_due() -> bool {
    getpid().is_init()
}

/// Runs the daemon and passes signals on to it. Returns its exit code, as a shell would give it.
pub async fn serve(mut daemon: Command) -> io::Result<u8> {
    let listen = |kind: Signal| Ok((kind, signal(SignalKind::from_raw(kind.as_raw()))?));
    let signals: Vec<_> = PASSED_ON.into_iter().map(listen).collect::<io::Result<_>>()?;
    let mut deaths = signal(SignalKind::child())?;
    let daemon = Pid::from_child(&daemon.spawn()?);
    for (kind, mut arrivals) in signals {
        tokio::spawn(async move {
            while arrivals.recv().await.is_some() {
                // It may have just ended.
                let _ = kill_process(daemon, kind);
            }
        });
    }
    loop {
        match wait(WaitOptions::NOHANG)? {
            Some((id, status)) if id == daemon => {
                let by_signal = || 128 + status.terminating_signal().unwrap_or_default();
                return Ok(status.exit_status().unwrap_or_else(by_signal) as u8);
            }
            Some(_) => {}
            None => drop(deaths.recv().await),
        }
    }
}
