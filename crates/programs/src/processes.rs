//! Finds the processes of a program in `/proc`, and kills them.

use rustix::process::{
    Pid, Resource, Rlimit, Signal, kill_process, kill_process_group, setrlimit, test_kill_process,
};
use std::collections::HashSet;
use std::{fs, io, thread, time::Duration};

/// The variable that holds the number of a program's start, for where a hard limit leaves no room for [`mark`].
pub const MARK: &str = "QUORATE_PROGRAM";

const FIRST_LOOK: Duration = Duration::from_millis(2);
const LAST_LOOK: Duration = Duration::from_millis(250);

/// Marks this process and all its descendants with the number of a start. It does not allocate.
///
/// The mark is the limit on file locks, which Linux keeps but does not enforce. A child that clears its
/// environment, closes its files and founds a session still has it, and needs a privilege to raise it.
pub fn mark(start: u64) -> io::Result<()> {
    Ok(setrlimit(Resource::Locks, Rlimit { current: Some(start), maximum: Some(start) })?)
}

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

/// Kills these sessions, those that their members' children have founded, and those of processes that
/// have the mark of one of `starts`. Returns once none of them runs. A member that may not be killed,
/// such as one under `sudo`, is waited for.
pub fn end_sessions(mut sessions: HashSet<i32>, starts: &[u64]) {
    let marks = HashSet::from_iter(starts.iter().map(u64::to_string));
    let mut pause = FIRST_LOOK;
    while !sessions.is_empty() {
        let (processes, mut members) = (running_processes(), HashSet::new());
        sessions.extend(processes.iter().filter(|it| it.has_any(&marks)).map(|it| it.session));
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
        thread::sleep(pause);
        pause = LAST_LOOK.min(2 * pause);
    }
}

struct Process {
    id: i32,
    parent: i32,
    group: i32,
    session: i32,
}

impl Process {
    fn has_any(&self, marks: &HashSet<String>) -> bool {
        let shows = |file: &str, separator: char, label: &str| {
            let text = fs::read(format!("/proc/{}/{file}", self.id)).unwrap_or_default();
            let text = String::from_utf8_lossy(&text);
            let values = text.split(separator).filter_map(|it| it.strip_prefix(label));
            values.flat_map(|it| it.split([' ', '='])).any(|it| marks.contains(it))
        };
        // Anyone can read a limit and copy it, and so have us wait for a process that we cannot kill.
        let is_ours = || Pid::from_raw(self.id).is_some_and(|it| test_kill_process(it).is_ok());
        !marks.is_empty()
            && (shows("limits", '\n', "Max file locks") || shows("environ", '\0', MARK))
            && is_ours()
    }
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
