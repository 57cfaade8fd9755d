//! One node's detached process.
//!
//! The pid file is locked before the node starts, and handed to it as its standard input. The lock
//! then lasts exactly as long as the process, so a pid is ours if and only if its file is locked.
//! The starter and the node both write the pid, since either may be killed first.

use crate::files::{NODE_CONFIG, NODE_LOG, NODE_PID};
use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use std::ffi::OsString;
use std::fs::{File, TryLockError};
use std::io::Read;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(2);
/// How long someone else's look at the pid file may keep a node from starting.
const LOCK_PATIENCE: Duration = Duration::from_secs(5);

pub type Environment = Vec<(&'static str, OsString)>;

pub struct Process {
    pub dir: PathBuf,
}

impl Process {
    /// Does nothing if the node is running. It calls nobody while `gate` is locked.
    pub fn start(&self, binary: &Path, gate: &Path, extra: Option<&Environment>) -> Result<()> {
        let path = self.dir.join(NODE_PID);
        let open = |path: &Path, append| {
            let opened = File::options()
                .read(true)
                .write(true)
                .append(append)
                .create(true)
                .mode(0o600)
                .open(path);
            opened.with_context(|| path.display().to_string())
        };
        let pid_file = open(&path, false)?;
        let deadline = Instant::now() + LOCK_PATIENCE;
        while !claim(&pid_file)? {
            if self.pid().is_some() {
                return Ok(());
            } else if Instant::now() > deadline {
                bail!("cannot lock {}", path.display());
            }
            std::thread::sleep(POLL);
        }
        let log = open(&self.dir.join(NODE_LOG), true)?;
        let child = Command::new(binary)
            .args(["node", "--config"])
            .arg(self.dir.join(NODE_CONFIG))
            .arg("--wait-for")
            .arg(gate)
            .env("QUORATE_PID_FILE", &path)
            // A node outlives the operator's shell, and has no use for their credentials.
            .env_remove("QUORATE_KEY")
            .env_remove("QUORATE_PASSPHRASE_FILE")
            .env_remove("PKCS11_PIN")
            .env_remove("SSH_AUTH_SOCK")
            .envs(extra.into_iter().flatten().cloned())
            .stdin(pid_file.try_clone()?)
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot run {}", binary.display()))?;
        Ok(quorate_node::write_pid(&path, child.id())?)
    }

    pub fn pid(&self) -> Option<Pid> {
        let mut file = File::open(self.dir.join(NODE_PID)).ok()?;
        let Err(TryLockError::WouldBlock) = file.try_lock_shared() else { return None };
        let mut text = String::new();
        file.read_to_string(&mut text).ok()?;
        Pid::from_raw(text.trim().parse::<u32>().ok()?.try_into().ok()?)
    }

    /// Returns the process that was signalled, if one was running.
    pub fn signal(&self, signal: Signal) -> Result<Option<Pid>> {
        let Some(pid) = self.pid() else { return Ok(None) };
        match kill_process(pid, signal) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => Ok(Some(pid)),
            Err(error) => Err(error).with_context(|| format!("cannot signal process {pid}")),
        }
    }

    /// Whether `pid` ended before `deadline`.
    pub fn wait_for_exit(&self, pid: Pid, deadline: Instant) -> bool {
        while self.pid() == Some(pid) {
            if Instant::now() > deadline {
                return false;
            }
            std::thread::sleep(POLL);
        }
        // Leaves no zombie if we started it, and fails at once if we did not.
        let _ = waitpid(Some(pid), WaitOptions::empty());
        true
    }

    /// Returns once the node has exited, if it is on its way out. Otherwise it would pass for one that runs.
    pub fn let_end(&self, deadline: Instant) -> Result<()> {
        if let Some(pid) = self.pid().filter(|pid| is_ending(*pid)) {
            // A paused node acts on no signal but a kill.
            self.signal(Signal::CONT)?;
            let has_ended = self.wait_for_exit(pid, deadline);
            ensure!(
                has_ended,
                "process {pid} of {} is ending, but has not exited",
                self.dir.display()
            );
        }
        Ok(())
    }

    /// Whether something that we did not start, such as a service, goes on using the node's data.
    pub fn runs_elsewhere(&self, data_dir: &Path) -> bool {
        // A node that is ending lets go of its pid file before its data.
        let deadline = Instant::now() + LOCK_PATIENCE;
        while self.pid().is_none() && is_locked(data_dir) {
            if Instant::now() > deadline {
                return true;
            }
            std::thread::sleep(POLL);
        }
        false
    }

    /// The end of the log, which says why a node stopped.
    pub fn last_words(&self) -> String {
        const LINES: usize = 4;
        let log = std::fs::read(self.dir.join(NODE_LOG)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().filter(|line| !line.is_empty()).collect();
        lines[lines.len().saturating_sub(LINES)..].join("\n")
    }
}

/// Whether the process is dead, has a signal waiting that ends it, or has taken such a signal.
///
/// A node names one of its threads `stopping` when it takes one. See `proc_pid_status(5)` for the fields.
fn is_ending(pid: Pid) -> bool {
    let fatal = [Signal::KILL, Signal::TERM, Signal::INT].map(|it| 1 << (it.as_raw() - 1));
    let shows_it = |line: &str| match line.split_once(":\t") {
        Some(("Name", name)) => name == "stopping",
        Some(("State", state)) => state.starts_with('Z'),
        Some(("ShdPnd", waiting)) => {
            u64::from_str_radix(waiting, 16).is_ok_and(|all| fatal.iter().any(|it| all & it != 0))
        }
        _ => false,
    };
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut statuses = threads.flat_map(|it| std::fs::read_to_string(it.path().join("status")));
    statuses.any(|status| status.lines().any(shows_it))
}

fn is_locked(path: &Path) -> bool {
    let Ok(file) = File::open(path) else { return false };
    let tried = file.try_lock_shared();
    // Closing is not enough: a child that another thread is starting has a copy of the handle.
    _ = file.unlock();
    matches!(tried, Err(TryLockError::WouldBlock))
}

/// Empties the file before it locks it, so that nobody takes the old pid for a running node's.
fn claim(pid_file: &File) -> std::io::Result<bool> {
    if pid_file.try_lock_shared().is_err() {
        return Ok(false);
    }
    pid_file.set_len(0)?;
    let claimed = pid_file.try_lock().is_ok();
    if !claimed {
        pid_file.unlock()?;
    }
    Ok(claimed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_is_ending_from_the_moment_of_a_fatal_signal() {
        for signal in [Signal::KILL, Signal::TERM] {
            let mut child = Command::new("sleep").arg("600").spawn().unwrap();
            let pid = Pid::from_child(&child);
            kill_process(pid, Signal::STOP).unwrap();
            waitpid(Some(pid), WaitOptions::UNTRACED).unwrap();
            assert!(!is_ending(pid));
            kill_process(pid, signal).unwrap();
            assert!(is_ending(pid));
            child.kill().and_then(|()| child.wait()).unwrap();
        }
    }

    #[test]
    fn a_pid_left_by_an_earlier_boot_is_not_signalled() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join(NODE_PID), std::process::id().to_string()).unwrap();
        assert_eq!(Process { dir: dir.path().into() }.signal(Signal::CONT).unwrap(), None);
    }
}
