//! The way from a fork to an exec, on which no signal and no slow disk can trap the daemon.
//!
//! The standard library's `spawn` blocks until its child has let go of the daemon's files, which an exec does
//! last. So whatever stopped the child before that would stop the daemon for good, and to close a file on a
//! stalled volume would hold the program up after its last check. Here the child closes them first, while it is
//! one process in the daemon's own group. The daemon follows the rest through a pipe, and resumes the child
//! meanwhile. `journal/clients/one-launch.md` has the reasons for this design.
//!
//! The child is a fork of a process with threads, so it makes only system calls. It neither allocates nor locks.

#![expect(unsafe_code, reason = "no safe interface runs code between a fork and an exec")]

use crate::orphans::OwnChild;
use libc::{c_char, c_int, c_uint};
use quorate_planted::planted;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Signal, kill_process, set_parent_process_death_signal};
use std::collections::BTreeMap;
use std::ffi::{CString, OsStr, OsString};
use std::io::{self, PipeReader, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::{env, fs, mem, process::Stdio, ptr, sync::LazyLock};

const RESUME_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000_000 };
/// In the place of an error's number, it says that the last check refused the start.
const REFUSED: c_int = 0;

/// A program, and what it is given.
pub struct Command {
    file: OsString,
    /// Its name, and its arguments.
    words: Vec<OsString>,
    pub variables: BTreeMap<OsString, OsString>,
    /// It forks, and sets up the standard streams. It never gets as far as its own exec.
    fork: tokio::process::Command,
}

impl Command {
    /// The first word is looked for on the path. It gets this process's variables and standard streams.
    pub fn new(words: &[OsString]) -> Self {
        Self::of_file(&words[0], words)
    }

    /// The same, for a program that is not to go by the name of its file.
    pub fn of_file(file: &OsStr, words: &[OsString]) -> Self {
        let (variables, fork) = (env::vars_os().collect(), tokio::process::Command::new(file));
        Self { file: file.into(), words: words.into(), variables, fork }
    }

    pub fn stdin(&mut self, stream: impl Into<Stdio>) -> &mut Self {
        self.fork.stdin(stream);
        self
    }

    pub fn stdout(&mut self, stream: impl Into<Stdio>) -> &mut Self {
        self.fork.stdout(stream);
        self
    }

    pub fn stderr(&mut self, stream: impl Into<Stdio>) -> &mut Self {
        self.fork.stderr(stream);
        self
    }

    /// Runs `prepare` in the child, with every signal blocked and only `kept` of this process's own files
    /// open. The process in which that returns true becomes the program. If it returns false, this gives nothing.
    ///
    /// # Safety
    ///
    /// `prepare` must only make system calls. A fork of its own that it never returns in must close its files.
    pub(crate) unsafe fn launch(
        self,
        mut kept: Vec<RawFd>,
        prepare: impl Fn() -> io::Result<bool> + Send + Sync + 'static,
    ) -> io::Result<Option<OwnChild>> {
        let Self { file, words, variables, mut fork } = self;
        let cannot_run = |why: io::Error| {
            io::Error::new(why.kind(), format!("cannot run {}: {why}", file.display()))
        };
        let image = Image::new(&file, words, variables).map_err(cannot_run)?;
        let (verdict, writer) = io::pipe()?;
        kept.extend(INHERITED.iter().chain([&writer.as_raw_fd()]));
        kept.sort_unstable();
        let closes_first = !planted!("a-launch-keeps-the-daemons-files");
        let become_program = move || {
            mask_signals(libc::sigfillset)?;
            // If it is stopped and the daemon dies, nobody else would resume it.
            set_parent_process_death_signal(Some(Signal::CONT))?;
            if closes_first {
                // SAFETY: from here on, this never returns to the code that owns those files.
                unsafe { close_all_but(&kept) }?;
            }
            let code = match prepare() {
                Ok(true) => Some(image.exec()),
                other => other.err(),
            };
            let code = code.map_or(REFUSED, |it| it.raw_os_error().unwrap_or(libc::EINVAL));
            _ = (&writer).write_all(&code.to_ne_bytes());
            // SAFETY: it takes no pointer.
            unsafe { libc::_exit(127) }
        };
        // SAFETY: it only makes system calls, as the caller promises of `prepare`.
        let child =
            OwnChild::spawn(unsafe { fork.pre_exec(become_program) }).map_err(cannot_run)?;
        drop(fork);
        match await_verdict(&child, verdict)? {
            None => Ok(Some(child)),
            Some(REFUSED) => Ok(None),
            Some(code) => Err(cannot_run(io::Error::from_raw_os_error(code))),
        }
    }
}

/// Nothing if the pipe has closed unused, as it does at the exec.
fn await_verdict(child: &OwnChild, mut pipe: PipeReader) -> io::Result<Option<c_int>> {
    while poll(&mut [PollFd::new(&pipe, PollFlags::IN)], Some(&RESUME_EVERY)).unwrap_or(0) == 0 {
        // A stop of the daemon's group can catch the child as it leaves, and the resumption then misses it.
        if !planted!("a-launch-is-never-resumed") {
            _ = kill_process(child.pid(), Signal::CONT);
        }
    }
    let mut code = [0; size_of::<c_int>()];
    Ok((pipe.read(&mut code)? > 0).then_some(c_int::from_ne_bytes(code)))
}

/// The files that this process was started with, and that its programs get too.
static INHERITED: LazyLock<Vec<RawFd>> = LazyLock::new(|| {
    let all = fs::read_dir("/proc/self/fd").into_iter().flatten();
    let all = all.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok());
    // SAFETY: it takes no pointer, and changes nothing.
    (0..3).chain(all.filter(|file| unsafe { libc::fcntl(*file, libc::F_GETFD) } == 0)).collect()
});

/// Undoes two things that a parent can pass on. With SIGCHLD ignored, Linux drops the status of every child,
/// and with a signal blocked, this process would never hear it. Call it before any thread is started.
pub fn reset_signals() -> io::Result<()> {
    if planted!("signals-are-left-as-inherited") {
        return Ok(());
    }
    // SAFETY: it installs no handler.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
    mask_signals(libc::sigemptyset)
}

fn mask_signals(fill: unsafe extern "C" fn(*mut libc::sigset_t) -> c_int) -> io::Result<()> {
    // SAFETY: each pointer is to a local value.
    unsafe {
        let mut set = mem::zeroed();
        fill(&mut set);
        checked(libc::sigprocmask(libc::SIG_SETMASK, &set, ptr::null_mut())).map(drop)
    }
}

/// `kept` is sorted.
///
/// # Safety
///
/// The caller uses none of the other files again.
pub(crate) unsafe fn close_all_but(kept: &[RawFd]) -> io::Result<()> {
    let mut first = 0;
    for end in kept.iter().map(|it| *it as c_uint).chain([c_uint::MAX]) {
        if first < end {
            // SAFETY: it takes no pointer.
            checked(unsafe { libc::syscall(libc::SYS_close_range, first, end - 1, 0) } as c_int)?;
        }
        first = end.saturating_add(1);
    }
    Ok(())
}

pub(crate) fn checked(result: c_int) -> io::Result<c_int> {
    if result == -1 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

/// All that an exec needs, made before the fork.
struct Image {
    file: CString,
    words: Strings,
    variables: Strings,
}

impl Image {
    fn new(
        file: &OsStr,
        words: Vec<OsString>,
        variables: BTreeMap<OsString, OsString>,
    ) -> io::Result<Self> {
        let variables = variables.into_iter().map(|it| [it.0, it.1].join("=".as_ref()));
        let (words, variables) = (Strings::new(words)?, Strings::new(variables)?);
        Ok(Self { file: CString::new(file.as_bytes())?, words, variables })
    }

    fn exec(&self) -> io::Error {
        if let Err(why) = mask_signals(libc::sigemptyset) {
            return why;
        }
        let Self { file, words, variables } = self;
        // SAFETY: each list ends with a null pointer, and its strings live as long as it does.
        unsafe { libc::execvpe(file.as_ptr(), words.list.as_ptr(), variables.list.as_ptr()) };
        io::Error::last_os_error()
    }
}

/// A list in the form that C takes.
struct Strings {
    list: Vec<*const c_char>,
    _owned: Vec<CString>,
}

// SAFETY: the pointers are to strings that it owns, and that nothing changes.
unsafe impl Send for Strings {}
// SAFETY: the same.
unsafe impl Sync for Strings {}

impl Strings {
    fn new(all: impl IntoIterator<Item = OsString>) -> io::Result<Self> {
        let owned: Vec<_> =
            all.into_iter().map(|it| CString::new(it.as_bytes())).collect::<Result<_, _>>()?;
        let list = owned.iter().map(|it| it.as_ptr()).chain([ptr::null()]).collect();
        Ok(Self { list, _owned: owned })
    }
}
