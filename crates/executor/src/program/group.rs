//! A program together with all that it has started.
//!
//! Each program leads a process group. The executor ends the group when a payment fails or is skipped.
//! If the executor itself is killed, its [`Guard`] ends them all. The guard shares the executor's lock,
//! so no other executor starts while one of those programs could still pay.

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process_group, test_kill_process_group};
use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, BufRead, PipeWriter, Write};
use std::process::Stdio;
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

    /// A negative number takes its group off the list.
    fn tell(&self, group: i32) -> io::Result<()> {
        (&*self.0).write_all(format!("{group}\n").as_bytes())
    }
}

/// The guard's work: it reads the groups that begin and end, and ends the rest when its input does.
pub fn stand_guard() {
    let mut groups = HashSet::new();
    for number in io::stdin().lock().lines().map_while(|line| line.ok()?.parse::<i32>().ok()) {
        if number > 0 {
            groups.insert(number)
        } else {
            groups.remove(&-number)
        };
    }
    end_all(groups);
}

/// Dropping it kills the group, unless it has been ended or let go.
pub struct Group {
    pub leader: Child,
    id: Option<Pid>,
    guard: Option<Guard>,
}

impl Group {
    /// The guard knows of it on return, and so before the program can be told what to pay.
    pub fn start(command: &mut Command, guard: Option<Guard>) -> Result<Self> {
        let leader = command.stdin(Stdio::piped()).process_group(0).spawn();
        let leader = leader
            .with_context(|| format!("cannot run {}", command.as_std().get_program().display()))?;
        let id = leader.id().and_then(|id| Pid::from_raw(id as i32)).expect("it has just started");
        let group = Self { leader, id: Some(id), guard };
        let told = group.guard.iter().try_for_each(|guard| guard.tell(id.as_raw_pid()));
        told.context("the programs' guard has gone")?;
        Ok(group)
    }

    /// Returns once none of it runs.
    pub async fn end(mut self) {
        if let Some(id) = self.id.filter(|id| test_kill_process_group(*id).is_ok()) {
            let ended = tokio::task::spawn_blocking(move || end_all([id.as_raw_pid()].into()));
            ended.await.expect("it does not panic");
        }
        self.let_go();
    }

    /// What the program has left in the background may run on.
    pub fn let_go(&mut self) {
        if let (Some(id), Some(guard)) = (self.id.take(), &self.guard) {
            // The executor notices by itself if the guard has gone.
            let _ = guard.tell(-id.as_raw_pid());
        }
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        // It stays on the guard's list, since only the guard can wait for its end.
        self.id.into_iter().for_each(|id| _ = kill_process_group(id, Signal::KILL));
    }
}

/// Kills these groups, and those that their members have founded, as `timeout` does. Returns once
/// none of them runs. A member that may not be killed, such as one under `sudo`, is waited for.
fn end_all(mut groups: HashSet<i32>) {
    while !groups.is_empty() {
        let (processes, mut members) = (running_processes(), HashSet::new());
        while let Some(next) = processes.iter().find(|it| {
            let is_founder = it.id == it.group && members.contains(&it.parent);
            !members.contains(&it.id) && (is_founder || groups.contains(&it.group))
        }) {
            members.insert(next.id);
            groups.insert(next.group);
        }
        for group in groups.iter().filter_map(|it| Pid::from_raw(*it)) {
            // It may have ended by itself.
            let _ = kill_process_group(group, Signal::KILL);
        }
        groups.retain(|group| processes.iter().any(|it| it.group == *group));
        thread::sleep(LOOK_EVERY);
    }
}

struct Process {
    id: i32,
    parent: i32,
    group: i32,
}

/// Without the dead, which stay in their groups until some parent reaps them.
fn running_processes() -> Vec<Process> {
    let read = |entry: io::Result<fs::DirEntry>| {
        let entry = entry.ok()?;
        let id = entry.file_name().to_str()?.parse().ok()?;
        let stat = fs::read(entry.path().join("stat")).ok()?;
        // The name before the state may hold anything, brackets too.
        let after_name = stat.rsplit(|byte| *byte == b')').next()?;
        let mut fields = str::from_utf8(after_name).ok()?.split_whitespace();
        fields.next().filter(|state| !matches!(*state, "Z" | "X"))?;
        Some(Process {
            id,
            parent: fields.next()?.parse().ok()?,
            group: fields.next()?.parse().ok()?,
        })
    };
    fs::read_dir("/proc").into_iter().flatten().filter_map(read).collect()
}
