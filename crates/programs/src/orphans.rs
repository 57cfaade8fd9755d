//! The daemon as the keeper of last resort.
//!
//! When a keeper is killed, Linux gives its children to the nearest subreaper above it. A daemon that has
//! called [`adopt_orphans`] is that subreaper, so they stay within its reach.

use crate::processes::{Process, Rounds, all_processes, end_family};
use quorate_planted::planted;
use rustix::process::{Pid, WaitId, WaitIdOptions, getpid, set_child_subreaper, waitid};
use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};
use std::{io, ops::Deref, ops::DerefMut, thread, time::Duration};
use tokio::process::{Child, Command};

const COLLECT_EVERY: Duration = Duration::from_secs(1);

/// The children that are no orphans. Whoever starts a child or collects an orphan holds the lock.
fn own_children() -> MutexGuard<'static, BTreeSet<i32>> {
    static OWN: Mutex<BTreeSet<i32>> = Mutex::new(BTreeSet::new());
    OWN.lock().expect("no holder of this lock panics")
}

/// A keeper or a guard.
pub struct OwnChild {
    child: Child,
    id: Pid,
}

impl OwnChild {
    pub(crate) fn spawn(command: &mut Command) -> io::Result<Self> {
        let mut own = own_children();
        let child = command.spawn()?;
        let id = child.id().and_then(|it| Pid::from_raw(it as i32)).expect("it has just started");
        own.insert(id.as_raw_pid());
        Ok(Self { child, id })
    }

    pub(crate) fn pid(&self) -> Pid {
        self.id
    }

    /// Waits for this keeper to end. If it was killed, this ends whatever may have been below it.
    ///
    /// An orphan does not show whose it was. So this ends every one that is no older than the keeper, even
    /// a helper that another program has left behind on purpose.
    pub(crate) fn end_orphans(&self) {
        let ending = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        let ending = rustix::io::retry_on_intr(|| waitid(WaitId::Pid(self.id), ending));
        if ending.is_ok_and(|it| it.is_some_and(|it| it.exited()))
            || planted!("a-killed-keeper-frees-its-orphans")
        {
            return;
        }
        let since = Process::read(self.id.as_raw_pid()).map_or(0, |it| it.began);
        // No program can join the daemon's own session.
        let session = Process::read(getpid().as_raw_pid()).map(|it| it.session);
        let mut rounds = Rounds::default();
        loop {
            // The dead count too, since one may have forked during this look. None is collected meanwhile.
            let own = own_children();
            let mut orphans = children();
            orphans.retain(|it| {
                !own.contains(&it.id) && it.began >= since && Some(it.session) != session
            });
            if orphans.is_empty() {
                return;
            }
            orphans.iter().filter_map(|it| Pid::from_raw(it.id)).for_each(end_family);
            orphans.iter().for_each(collect);
            drop(own);
            rounds.pause();
        }
    }
}

impl Drop for OwnChild {
    fn drop(&mut self) {
        own_children().remove(&self.id.as_raw_pid());
    }
}

impl Deref for OwnChild {
    type Target = Child;

    fn deref(&self) -> &Child {
        &self.child
    }
}

impl DerefMut for OwnChild {
    fn deref_mut(&mut self) -> &mut Child {
        &mut self.child
    }
}

/// Makes this process the parent of whatever a keeper leaves, and collects those as they end.
///
/// That would take the exit code of any child but a keeper or a guard, so the process must start no other.
pub fn adopt_orphans() -> io::Result<()> {
    set_child_subreaper(Some(getpid()))?;
    let any_dead = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    let keep_collecting = move || {
        loop {
            thread::sleep(COLLECT_EVERY);
            if let Ok(Some(_)) = waitid(WaitId::All, any_dead) {
                // No launch waits for this look at `/proc`.
                let (children, own) = (children(), own_children());
                children.iter().filter(|it| !own.contains(&it.id)).for_each(collect);
            }
        }
    };
    thread::Builder::new().spawn(keep_collecting).map(drop)
}

fn children() -> Vec<Process> {
    let daemon = getpid().as_raw_pid();
    all_processes().filter(|it| it.parent == daemon).collect()
}

/// It does nothing to a child that still runs.
fn collect(child: &Process) {
    if let Some(id) = Pid::from_raw(child.id) {
        _ = waitid(WaitId::Pid(id), WaitIdOptions::EXITED | WaitIdOptions::NOHANG);
    }
}
