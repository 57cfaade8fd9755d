//! The two processes that stand between a daemon and each of its programs.
//!
//! ```text
//! daemon ── keeper ─┬─ stand-in ── program ── its children
//!                   └─ descendants that have lost their parents
//! ```
//!
//! The *keeper* is a subreaper, so Linux makes it the parent of every orphan below it. Whatever a process
//! does to detach itself, it stays a descendant of the keeper, which lives for as long as it has any.
//!
//! A script may stop its daemon with `kill -9 $PPID`. That must not kill the keeper, so the program's parent
//! is a *stand-in* for the daemon, and the daemon gets every signal that the program sends to it.
//!
//! Both are forks of a process with threads, so they make only system calls. They neither allocate nor lock.

#![expect(unsafe_code, reason = "no safe interface forks, or waits for signals without a handler")]

use crate::launch::{checked, close_all_but};
use libc::{c_int, pid_t};
use rustix::process::Pid;
use std::ffi::CStr;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::{io, io::Read, mem};

/// Makes this process the keeper, and returns only in the process that is to run the program.
/// `begun` learns of the new session before that has a second process.
/// The program's status is written to `report`, which is closed once the stand-in has gone.
/// The keeper deletes the file `record` once nothing of the program is left.
///
/// With `waits`, it returns only once the other two hold no file but `report`. So a program that stops its
/// parent leaves nothing open, and no file is still being closed after this.
///
/// # Safety
///
/// Call it only between a fork and an exec, with every signal blocked.
pub(crate) unsafe fn step_in(
    report: BorrowedFd<'_>,
    record: Option<&CStr>,
    waits: bool,
    begun: impl FnOnce(Pid) -> io::Result<()>,
) -> io::Result<()> {
    let (mut settled, unsettled) = io::pipe()?;
    // SAFETY: these are system calls, and each pointer is to a local value.
    unsafe {
        let daemon = libc::getppid();
        begun(Pid::from_raw_unchecked(checked(libc::setsid())?))?;
        checked(libc::prctl(libc::PR_SET_CHILD_SUBREAPER, 1))?;
        if let stand_in @ 1.. = checked(libc::fork())? {
            settle_as(c"keeper", report, unsettled.as_raw_fd());
            keep(daemon, stand_in, record);
        }
        if let program @ 1.. = checked(libc::fork())? {
            settle_as(c"stand-in", report, unsettled.as_raw_fd());
            stand_in_for(daemon, program);
        }
        checked(libc::setpgid(0, 0))?;
    }
    drop(unsettled);
    if waits { settled.read(&mut [0]).map(drop) } else { Ok(()) }
}

/// Leaves `file` open across the exec, above the numbers that a shell script uses.
///
/// # Safety
///
/// The caller never uses `file` again.
pub(crate) unsafe fn bequeath(file: c_int) -> io::Result<()> {
    // SAFETY: these take no pointer.
    unsafe {
        checked(libc::fcntl(file, libc::F_DUPFD, 40))?;
        // The exec would close it, and that can wait for its volume.
        libc::close(file);
    }
    Ok(())
}

/// The only file that the two keep open.
const REPORT: c_int = 0;

/// Takes a name that `killall quorate` does not match, and lets go of its other files, of `last` last.
unsafe fn settle_as(name: &CStr, report: BorrowedFd<'_>, last: c_int) {
    // SAFETY: the caller never returns to the code that owns those files.
    unsafe {
        libc::prctl(libc::PR_SET_NAME, name.as_ptr());
        libc::dup2(report.as_raw_fd(), REPORT);
        _ = close_all_but(&[REPORT, last]);
        libc::close(last);
    }
}

/// Collects its children until none is left. It passes on the signals that the stand-in cannot catch.
unsafe fn keep(daemon: pid_t, mut stand_in: pid_t, record: Option<&CStr>) -> ! {
    let (mut status, mut was_stopped) = (0, false);
    // SAFETY: these are system calls, and each pointer is to a local value.
    unsafe {
        while let child @ 1.. = libc::waitpid(-1, &mut status, libc::WUNTRACED | libc::WCONTINUED) {
            if child != stand_in {
                continue;
            }
            let signal = match status {
                it if libc::WIFSTOPPED(it) => Some(libc::SIGSTOP),
                it if libc::WIFCONTINUED(it) => Some(libc::SIGCONT),
                it if libc::WIFSIGNALED(it) => Some(libc::SIGKILL),
                // Linux does not report that a child was continued once it has exited.
                _ => was_stopped.then_some(libc::SIGCONT),
            };
            was_stopped = libc::WIFSTOPPED(status);
            // If the daemon has gone, its id may be another process's.
            if let Some(signal) = signal.filter(|_| libc::getppid() == daemon) {
                libc::kill(daemon, signal);
            }
            if libc::WIFEXITED(status) || libc::WIFSIGNALED(status) {
                stand_in = 0;
                libc::close(REPORT);
            }
        }
        if let Some(record) = record {
            libc::unlink(record.as_ptr());
        }
        libc::_exit(0)
    }
}

/// Passes signals on until the program has ended, and then reports its status.
unsafe fn stand_in_for(daemon: pid_t, program: pid_t) -> ! {
    // SAFETY: these are system calls, and each pointer is to a local value.
    unsafe {
        let (mut status, mut all, mut about) = (0, mem::zeroed(), mem::zeroed());
        libc::sigfillset(&mut all);
        loop {
            match libc::sigwaitinfo(&all, &mut about) {
                libc::SIGCHLD if libc::waitpid(program, &mut status, libc::WNOHANG) == program => {
                    libc::write(REPORT, (&raw const status).cast(), size_of::<c_int>());
                    libc::_exit(0)
                }
                -1 | libc::SIGCHLD | libc::SIGCONT => {}
                // A supervisor that signals every process of a service signals the daemon too.
                _ if is_outsider(about.si_pid()) => {}
                signal => _ = libc::kill(daemon, signal),
            }
        }
    }
}

/// A sender that has already ended, as the command `kill` may have, counts as one of the program's.
fn is_outsider(sender: pid_t) -> bool {
    // SAFETY: it takes no pointer.
    sender == 0 || unsafe { ![-1, libc::getsid(0)].contains(&libc::getsid(sender)) }
}
