//! A program together with all that it has started.
//!
//! Each program leads a session, which its children stay in even if they found a process group, as
//! `timeout` does, and their parent dies. The executor ends the session when a payment fails or is
//! skipped. If the executor itself is killed, its [`Guard`] ends them all. The guard shares the
//! executor's lock, so no other executor starts while one of those programs could still pay.

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process_group, setsid};
use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, PipeWriter, Read, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{sync::Arc, thread, time::Duration};
use tokio::process::{Child, Command};

const LOOK_EVERY: Duration = Duration::from_millis(2);

/// The way to a process that outlives the executor. It acts once the last clone has gone.
#[derive(Clone)]
pub struct Guard(Arc<PipeWriter>);

impl Guard {
    /// `command` must call [`stand_guard`], and outlast the signals that ask a process to stop.
    pub fn start(mut command: Command, lock: File) -> Result<(Self, Child)> {
        let (reader, writer) = io::pipe()?;
        let child = command.stdin(reader).stdout(lock).process_group(0).spawn();
        Ok((Self(writer.into()), child.context("cannot start the programs' guard")?))
    }

    /// With no session, it takes that start off the list. It does not allocate.
    fn tell(&self, start: u64, session: Option<Pid>) -> io::Result<()> {
        let message = [start, Pid::as_raw(session) as u64].map(u64::to_le_bytes);
        (&*self.0).write_all(message.as_flattened())
    }
}

/// The guard's work: it reads the sessions that begin and end, and ends the rest when its input does.
pub fn stand_guard() {
    let (mut sessions, mut message) = (HashMap::new(), [[0; 8]; 2]);
    while io::stdin().read_exact(message.as_flattened_mut()).is_ok() {
        match message.map(u64::from_le_bytes) {
            [start, 0] => sessions.remove(&start),
            [start, session] => sessions.insert(start, session as i32),
        };
    }
    end_all(sessions.into_values().collect());
}

/// Dropping it kills the leader's process group, unless it has been ended or let go.
pub struct Group {
    pub leader: Child,
    id: Option<Pid>,
    /// What the guard knows it by. A start that fails never tells the executor its process id.
    start: u64,
    guard: Option<Guard>,
}

impl Group {
    /// The guard knows of it before the program runs, whenever the executor is killed.
    #[expect(unsafe_code, reason = "the standard library has no safe way to start a session")]
    pub fn start(mut command: Command, guard: Option<Guard>) -> Result<Self> {
        static STARTS: AtomicU64 = AtomicU64::new(0);
        let (start, own) = (STARTS.fetch_add(1, Relaxed), guard.clone());
        let enlist = move || {
            let session = setsid()?;
            own.iter().try_for_each(|guard| guard.tell(start, Some(session)))
        };
        // SAFETY: `enlist` makes two system calls, and neither allocates nor takes a lock.
        let leader = unsafe { command.pre_exec(enlist) }.spawn();
        let leader = leader
            .inspect_err(|_| guard.iter().for_each(|guard| _ = guard.tell(start, None)))
            .with_context(|| format!("cannot run {}", command.as_std().get_program().display()))?;
        let id = leader.id().and_then(|id| Pid::from_raw(id as i32)).expect("it has just started");
        Ok(Self { leader, id: Some(id), start, guard })
    }

    /// Returns once none of it runs.
    pub async fn end(mut self) {
        if let Some(id) = self.id {
            let ended = tokio::task::spawn_blocking(move || end_all([id.as_raw_pid()].into()));
            ended.await.expect("it does not panic");
        }
        self.let_go();
    }

    /// What the program has left in the background may run on.
    pub fn let_go(&mut self) {
        if let (Some(_), Some(guard)) = (self.id.take(), &self.guard) {
            // The executor notices by itself if the guard has gone.
            let _ = guard.tell(self.start, None);
        }
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        // It stays on the guard's list, since only the guard can wait for its end.
        self.id.into_iter().for_each(|id| _ = kill_process_group(id, Signal::KILL));
    }
}

/// Kills these sessions, and those that their members' children have founded. Returns once none of
/// them runs. A member that may not be killed, such as one under `sudo`, is waited for.
fn end_all(mut sessions: HashSet<i32>) {
    while !sessions.is_empty() {
        let (processes, mut members) = (running_processes(), HashSet::new());
        while let Some(next) = processes.iter().find(|it| {
            let is_founder = it.id == it.session && members.contains(&it.parent);
            !members.contains(&it.id) && (is_founder || sessions.contains(&it.session))
        }) {
            members.insert(next.id);
            sessions.insert(next.session);
        }
        let members = processes.iter().filter(|it| members.contains(&it.id));
        // The leaders' groups go first, so that no script takes its child's death for an answer.
        let groups = sessions.iter().copied().chain(members.map(|it| it.group));
        for group in groups.filter_map(Pid::from_raw) {
            // It may have ended by itself.
            let _ = kill_process_group(group, Signal::KILL);
        }
        sessions.retain(|session| processes.iter().any(|it| it.session == *session));
        thread::sleep(LOOK_EVERY);
    }
}

struct Process {
    id: i32,
    parent: i32,
    group: i32,
    session: i32,
}

/// Without the dead, which stay in their sessions until some parent reaps them.
fn running_processes() -> Vec<Process> {
    let read = |entry: io::Result<fs::DirEntry>| {
        let entry = entry.ok()?;
        let id = entry.file_name().to_str()?.parse().ok()?;
        let stat = fs::read(entry.path().join("stat")).ok()?;
        // The name before the state may hold anything, brackets too.
        let after_name = stat.rsplit(|byte| *byte == b')').next()?;
        let mut fields = str::from_utf8(after_name).ok()?.split_whitespace();
        fields.next().filter(|state| !matches!(*state, "Z" | "X"))?;
        let mut number = || fields.next()?.parse().ok();
        Some(Process { id, parent: number()?, group: number()?, session: number()? })
    };
    fs::read_dir("/proc").into_iter().flatten().filter_map(read).collect()
}
