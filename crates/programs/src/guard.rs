//! A process that outlives its parent, and then ends the programs that are left.

use crate::launch::{Command, checked};
use crate::orphans::OwnChild;
use crate::processes::{end_sessions, keep_inhabited};
use crate::tries::{Record, Tries};
use rustix::process::Pid;
use std::collections::{HashMap, HashSet};
use std::io::{self, PipeWriter, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, LazyLock, Mutex};
use std::{env, ffi::OsStr, fs::File, process::Stdio, thread, time::Duration};

/// How often the guard forgets the sessions that have emptied, whose ids may then be given out again.
const TIDY_EVERY: Duration = Duration::from_secs(1);
/// In a message, these stand in the place of a session's id.
const GONE: u64 = 0;
const SUCCEEDED: u64 = u64::MAX;
/// The variable that tells the guard where the [`Tries`] are.
const TRIES: &str = "QUORATE_GUARDED_TRIES";

/// What has become of a start.
#[derive(Clone, Copy)]
pub(crate) enum News {
    Began(Pid),
    /// Its first process has ended, and may have left others in its session.
    Succeeded,
    Gone,
}

/// The files by which a daemon's successor knows that one of its programs may still run.
pub struct Locks {
    /// It is locked, and the guard holds it until it has ended every program.
    pub daemon: File,
    /// Each program inherits a shared lock on it, which lasts if its keeper and the guard are killed.
    pub programs: File,
    /// None is unfinished. They tell of a process that has outlived its keeper, and closed that lock.
    pub tries: Tries,
}

/// The way to the guard. It acts once the last clone has gone.
#[derive(Clone)]
pub struct Guard {
    pipe: Arc<PipeWriter>,
    programs: Option<Arc<(File, Tries)>>,
}

impl Guard {
    /// `command` must call [`stand_guard`], and outlast the signals that ask a process to stop.
    #[expect(unsafe_code, reason = "it runs code between a fork and an exec")]
    pub fn start(mut command: Command, locks: Option<Locks>) -> io::Result<(Self, OwnChild)> {
        command.variables.remove(OsStr::new(TRIES));
        if let Some(Locks { tries, .. }) = &locks {
            tries.clear()?;
            command.variables.insert(TRIES.into(), tries.0.clone().into());
        }
        let (lock, programs) = locks.map(|it| (it.daemon, (it.programs, it.tries).into())).unzip();
        let (reader, writer) = io::pipe()?;
        command.stdin(reader).stdout(lock.map_or(Stdio::null(), Stdio::from));
        // SAFETY: it is one system call, which takes no pointer.
        let child =
            unsafe { command.launch(vec![], || checked(libc::setpgid(0, 0)).map(|_| true)) }?;
        Ok((Self { pipe: writer.into(), programs }, child.expect("nothing refuses its start")))
    }

    /// What [`Self::tell`] writes to.
    pub(crate) fn pipe(&self) -> RawFd {
        self.pipe.as_raw_fd()
    }

    /// A lock of its own for one program, which can be lifted without the others.
    pub(crate) fn lock_for_program(&self) -> io::Result<Option<File>> {
        let Some((file, _)) = self.programs.as_deref() else { return Ok(None) };
        let own = File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        own.try_lock_shared()?;
        Ok(Some(own))
    }

    pub(crate) fn record(&self, start: u64) -> io::Result<Option<Record>> {
        self.programs.as_deref().map(|(_, tries)| tries.begin(start)).transpose()
    }

    /// It does not allocate.
    pub(crate) fn tell(&self, start: u64, news: News) -> io::Result<()> {
        let news = match news {
            News::Began(session) => session.as_raw_pid() as u64,
            News::Succeeded => SUCCEEDED,
            News::Gone => GONE,
        };
        let message = [start, news].map(u64::to_le_bytes);
        (&*self.pipe).write_all(message.as_flattened())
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
    if let Some(tries) = env::var_os(TRIES) {
        // The next daemon judges whatever record this fails to settle.
        _ = Tries(tries.into()).close(|start| running.contains_key(&start));
    }
}
