//! A program together with all that it has started.
//!
//! A daemon's program runs below a [keeper](crate::keeper), which leads its session. A session has no
//! terminal, so a program that may ask a person for a PIN stays in ours, and has no keeper.

use crate::guard::{Guard, News};
use crate::keeper;
use crate::processes::{end_family, end_sessions};
use rustix::process::{Pid, Signal, kill_process_group, setsid};
use std::hash::{BuildHasher, RandomState};
use std::os::{fd::AsFd, unix::process::ExitStatusExt};
use std::{future::pending, io, process::ExitStatus, thread, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::pipe;
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::signal::unix::{self, SignalKind};

/// How long output is still read after the first process has ended. It may be on its way through a
/// filter, as with `exec > >(tee log)`. A helper such as a tunnel may hold the pipe for ever.
const LINGER: Duration = Duration::from_secs(1);

/// Dropping it kills all of it, unless it has succeeded. Only [`Self::end`] waits for that.
pub struct Tree {
    /// The keeper, or a program at the terminal.
    child: Child,
    session: Option<Session>,
}

/// How a program that was run to its end went.
pub enum Ended {
    /// With what it printed. What it has left in its session runs on until the guard acts.
    Well(Vec<u8>),
    Badly(ExitStatus),
    /// It printed more than it may, and can still be running.
    Overlong,
}

struct Session {
    id: Pid,
    /// What the guard knows it by. A start that fails never tells its caller the process id.
    start: u64,
    guard: Option<Guard>,
    /// It brings the program's status.
    report: pipe::Receiver,
    status: Vec<u8>,
    resumptions: unix::Signal,
}

impl Tree {
    /// The guard knows of it before the program runs, whenever this process is killed.
    #[expect(unsafe_code, reason = "the standard library has no safe way to start a session")]
    pub fn start(mut command: Command, guard: Option<Guard>) -> io::Result<Self> {
        let (start, own) = (RandomState::new().hash_one(()), guard.clone());
        let (reader, writer) = io::pipe()?;
        let report = pipe::Receiver::from_owned_fd(reader.into())?;
        let resumptions = unix::signal(SignalKind::from_raw(Signal::CONT.as_raw()))?;
        let enlist = move || {
            let session = setsid()?;
            own.iter().try_for_each(|guard| guard.tell(start, News::Began(session)))?;
            // SAFETY: this runs between the fork and the exec.
            unsafe { keeper::step_in(writer.as_fd()) }
        };
        // SAFETY: `enlist` only makes system calls, and neither allocates nor takes a lock.
        let child = spawn(unsafe { command.pre_exec(enlist) })
            .inspect_err(|_| guard.iter().for_each(|guard| _ = guard.tell(start, News::Gone)))?;
        let id = id_of(&child).expect("it has just started");
        let session = Session { id, start, guard, report, status: Vec::new(), resumptions };
        Ok(Self { child, session: Some(session) })
    }

    /// It keeps the terminal, and so also gets the signals that are typed there.
    pub fn start_at_terminal(mut command: Command) -> io::Result<Self> {
        Ok(Self { child: command.spawn()?, session: None })
    }

    /// For a caller that converses with it. Both must be piped.
    pub fn take_pipes(&mut self) -> (ChildStdin, ChildStdout) {
        self.child.stdin.take().zip(self.child.stdout.take()).expect("both are piped")
    }

    /// Returns once the first process has ended, and its last output has had time to come.
    pub async fn fall_silent(&mut self) -> io::Result<()> {
        self.status().await?;
        tokio::time::sleep(LINGER).await;
        Ok(())
    }

    /// Writes `input` and reads up to `most_output` bytes, each if that stream is piped, and waits.
    pub async fn run(&mut self, input: &[u8], most_output: u64) -> io::Result<Ended> {
        let (stdin, stdout, mut output) =
            (self.child.stdin.take(), self.child.stdout.take(), vec![]);
        let feed = async {
            if let Some(mut stdin) = stdin {
                // A program may answer without reading, so only its status and its answer are judged.
                let _ = stdin.write_all(input).await;
            }
            pending().await
        };
        let listen = async {
            if let Some(stdout) = stdout {
                let mut stdout = stdout.take(most_output + 1);
                tokio::select! {
                    biased;
                    read = stdout.read_to_end(&mut output) => drop(read?),
                    silent = self.fall_silent() => silent?,
                }
            }
            if output.len() as u64 > most_output {
                return Ok(Ended::Overlong);
            }
            let status = self.status().await?;
            if !status.success() {
                return Ok(Ended::Badly(status));
            }
            if self.session.is_some() {
                // Without the keeper, a helper that has detached itself is no longer part of the tree.
                self.child.kill().await?;
            }
            self.session.take().into_iter().for_each(Session::leave_to_guard);
            Ok(Ended::Well(output))
        };
        tokio::select! { ended = listen => ended, never = feed => never }
    }

    /// Waits for the program's first process.
    async fn status(&mut self) -> io::Result<ExitStatus> {
        match &mut self.session {
            Some(session) => session.status().await,
            None => self.child.wait().await,
        }
    }

    /// Returns once none of it runs.
    pub async fn end(mut self) {
        if let Some(session) = self.session.take() {
            tokio::task::spawn_blocking(|| session.end()).await.expect("it does not panic");
        }
    }
}

impl Drop for Tree {
    fn drop(&mut self) {
        match self.session.take() {
            // If no thread can be had, or this process exits first, the guard still has it.
            Some(session) => drop(thread::Builder::new().spawn(|| session.end())),
            None => id_of(&self.child).into_iter().for_each(end_family),
        }
    }
}

impl Session {
    async fn status(&mut self) -> io::Result<ExitStatus> {
        loop {
            tokio::select! {
                read = self.report.read_buf(&mut self.status) => if read? == 0 { break },
                // The program may have stopped this process through its stand-in, which is still stopped.
                _ = self.resumptions.recv() => kill_process_group(self.id, Signal::CONT).unwrap_or(()),
            }
        }
        let status = self.status.first_chunk().ok_or(io::Error::other("its parent was killed"))?;
        Ok(ExitStatus::from_raw(i32::from_ne_bytes(*status)))
    }

    fn end(self) {
        end_sessions([self.id.as_raw_pid()].into());
        self.tell(News::Gone);
    }

    fn leave_to_guard(self) {
        self.tell(News::Succeeded);
    }

    fn tell(self, news: News) {
        // Whoever started the guard notices by itself if that has gone.
        self.guard.into_iter().for_each(|guard| _ = guard.tell(self.start, news));
    }
}

/// Nothing once it has been waited for, since another process may then get its id.
fn id_of(child: &Child) -> Option<Pid> {
    Pid::from_raw(child.id()? as i32)
}

pub(crate) fn spawn(command: &mut Command) -> io::Result<Child> {
    command.spawn().map_err(|why| {
        let name = command.as_std().get_program().display();
        io::Error::new(why.kind(), format!("cannot run {name}: {why}"))
    })
}
