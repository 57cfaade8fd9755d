//! Finds the processes of a program in `/proc`, and kills them.

use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use std::collections::HashSet;
use std::{fs, io, thread, time::Duration};

const FIRST_LOOK: Duration = Duration::from_millis(2);
const LAST_LOOK: Duration = Duration::from_millis(250);
/// One of a thread's flags.
const PF_EXITING: u32 = 4;

/// Kills a process and its descendants, parents first.
pub fn end_family(first: Pid) {
    let (processes, mut family) = (running_processes(), vec![first.as_raw_pid()]);
    while let Some(id) = family.pop() {
        family.extend(processes.iter().filter(|it| it.parent == id).map(|it| it.id));
        // It may have ended by itself.
        Pid::from_raw(id).into_iter().for_each(|id| _ = kill_process(id, Signal::KILL));
    }
}

/// Keeps those that still have members, of sessions whose leaders have ended. One that has a leader
/// again is a stranger's, which has been given the id since.
pub fn keep_inhabited(sessions: &mut HashSet<i32>) {
    if !sessions.is_empty() {
        let processes = running_processes();
        let inhabited = HashSet::<_>::from_iter(processes.iter().map(|it| it.session));
        sessions.retain(|session| inhabited.contains(session));
        processes.iter().for_each(|it| _ = sessions.remove(&it.id));
    }
}

/// Kills the members of these sessions and all their descendants. Returns once none of them runs. One that
/// may not be killed, such as one under `sudo`, is waited for.
///
/// Each session is or was led by a keeper. That and its stand-in are spared, and end once nothing is below them.
pub fn end_sessions(mut sessions: HashSet<i32>) {
    let (keepers, mut rounds) = (sessions.clone(), Rounds::default());
    while !sessions.is_empty() {
        let mut processes = running_processes();
        let mut members: Vec<Process> = Vec::new();
        // Parents go first, so that no script takes its child's death for an answer.
        while let Some(next) = (processes.iter())
            .position(|it| keepers.contains(&it.id) || members.iter().any(|by| by.id == it.parent))
            .or_else(|| processes.iter().position(|it| sessions.contains(&it.session)))
        {
            sessions.insert(processes[next].session);
            members.push(processes.remove(next));
        }
        for group in members.iter().map(|it| it.group) {
            let signal = if keepers.contains(&group) { Signal::CONT } else { Signal::KILL };
            // It may have ended by itself.
            Pid::from_raw(group).into_iter().for_each(|it| _ = kill_process_group(it, signal));
        }
        sessions.retain(|session| members.iter().any(|it| it.session == *session));
        rounds.pause();
    }
}

/// The pauses between looks at processes that have been killed.
pub struct Rounds(Duration);

impl Default for Rounds {
    fn default() -> Self {
        Self(FIRST_LOOK)
    }
}

impl Rounds {
    pub fn pause(&mut self) {
        thread::sleep(self.0);
        self.0 = LAST_LOOK.min(2 * self.0);
    }
}

pub struct Process {
    pub id: i32,
    pub parent: i32,
    group: i32,
    pub session: i32,
    /// In ticks since the machine started.
    pub began: u64,
    is_dead: bool,
    /// Of the one thread whose id this is. It stays set once that has ended.
    pub is_exiting: bool,
}

impl Process {
    pub fn read(id: i32) -> Option<Self> {
        Self::parse(id, &fs::read(format!("/proc/{id}/stat")).ok()?)
    }

    pub fn parse(id: i32, stat: &[u8]) -> Option<Self> {
        // The name before the state may hold anything, brackets too.
        let after_name = stat.rsplit(|byte| *byte == b')').next()?;
        let fields = Vec::from_iter(str::from_utf8(after_name).ok()?.split_whitespace());
        let number = |at: usize| fields.get(at)?.parse::<i32>().ok();
        // The state is that of the first thread alone, which may end before the others.
        let is_dead = matches!(*fields.first()?, "Z" | "X") && number(17)? <= 1;
        let (parent, group, session) = (number(1)?, number(2)?, number(3)?);
        let is_exiting = fields.get(6)?.parse::<u32>().ok()? & PF_EXITING != 0;
        let began = fields.get(19)?.parse().ok()?;
        Some(Self { id, parent, group, session, began, is_dead, is_exiting })
    }
}

pub fn all_processes() -> impl Iterator<Item = Process> {
    let read = |entry: io::Result<fs::DirEntry>| {
        Process::read(entry.ok()?.file_name().to_str()?.parse().ok()?)
    };
    fs::read_dir("/proc").into_iter().flatten().filter_map(read)
}

/// Without the dead, which stay in their sessions until some parent reaps them.
pub fn running_processes() -> Vec<Process> {
    all_processes().filter(|it| !it.is_dead).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_runs_until_its_last_thread_has_ended() {
        let session = |state, threads| {
            let stat = format!("9 (a) b) {state} 1 2 3 0 -1 4 0 0 0 0 0 0 0 0 20 0 {threads} 0 77");
            Process::parse(9, stat.as_bytes()).filter(|it| !it.is_dead).map(|it| it.session)
        };
        assert_eq!([session("S", 1), session("Z", 2), session("Z", 1)], [Some(3), Some(3), None]);
    }
}
