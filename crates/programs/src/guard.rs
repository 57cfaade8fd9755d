//! A process that outlives its parent, and then ends the programs that are left.

use crate::processes::{end_sessions, keep_inhabited};
use rustix::process::Pid;
use std::collections::{HashMap, HashSet};
use std::io::{self, PipeWriter, Read, Write};
use std::sync::{Arc, LazyLock, Mutex};
use std::{fs::File, process::Stdio, thread, time::Duration};
use tokio::process::{Child, Command};

/// How often the guard forgets the sessions that have emptied, whose ids may then be given out again.
const TIDY_EVERY: Duration = Duration::from_secs(1);
/// In a message, these stand in the place of a session's id.
const GONE: u64 = 0;
const SUCCEEDED: u64 = u64::MAX;

/// What has become of a start.
#[derive(Clone, Copy)]
pub(crate) enum News {
    Began(Pid),
    /// Its first process has ended, and may have left others in its session.
    Succeeded,
    Gone,
}

/// The way to the guard. It acts once the last clone has gone.
#[derive(Clone)]
pub struct Guard(Arc<PipeWriter>);

impl Guard {
    /// `command` must call [`stand_guard`], and outlast the signals that ask a process to stop.
    /// It holds the `lock` until none of the programs runs.
    pub fn start(mut command: Command, lock: Option<File>) -> io::Result<(Self, Child)> {
        let (reader, writer) = io::pipe()?;
        command.stdin(reader).stdout(lock.map_or(Stdio::null(), Stdio::from)).process_group(0);
        Ok((Self(writer.into()), crate::tree::spawn(&mut command)?))
    }

    /// It does not allocate.
    pub(crate) fn tell(&self, start: u64, news: News) -> io::Result<()> {
        let news = match news {
            News::Began(session) => session.as_raw_pid() as u64,
            News::Succeeded => SUCCEEDED,
            News::Gone => GONE,
        };
        let message = [start, news].map(u64::to_le_bytes);
        (&*self.0).write_all(message.as_flattened())
    }
}

/// The guard's work: it reads the sessions that begin and end, and ends the rest when its input does.
pub fn stand_guard() {
    static LEFT: LazyLock<Mutex<HashSet<i32>>> = LazyLock::new(Mutex::default);
    let left = || LEFT.lock().expect("no holder of this lock panics");
    thread::spawn(move || {
        loop {
            thread::sleep(TIDY_EVERY);
            keep_inhabited(&mut left());
        }
    });
    let (mut running, mut message) = (HashMap::new(), [[0; 8]; 2]);
    while io::stdin().read_exact(message.as_flattened_mut()).is_ok() {
        match message.map(u64::from_le_bytes) {
            [start, GONE] => _ = running.remove(&start),
            [start, SUCCEEDED] => left().extend(running.remove(&start)),
            [start, session] => _ = running.insert(start, session as i32),
        }
    }
    let mut sessions = std::mem::take(&mut *left());
    keep_inhabited(&mut sessions);
    sessions.extend(running.values());
    end_sessions(sessions);
}
