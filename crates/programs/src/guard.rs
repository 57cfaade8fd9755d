//! A process that outlives its parent, and then ends the programs that are left.

use crate::processes::end_sessions;
use rustix::process::Pid;
use std::collections::HashMap;
use std::io::{self, PipeWriter, Read, Write};
use std::{fs::File, process::Stdio, sync::Arc};
use tokio::process::{Child, Command};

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

    /// With no session, it takes that start off the list. It does not allocate.
    pub(crate) fn tell(&self, start: u64, session: Option<Pid>) -> io::Result<()> {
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
    end_sessions(sessions.into_values().collect());
}
