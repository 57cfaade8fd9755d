//! A program together with all that it has started.
//!
//! A daemon's program leads a session, which its children stay in even if they found a process group,
//! as `timeout` does, and their parent dies. A session has no terminal, so a program that may ask a
//! person for a PIN stays in ours, and its tree is found by parents alone.

use crate::guard::{Guard, News};
use crate::processes::{MARK, end_family, end_sessions, mark};
use rustix::process::{Pid, setsid};
use std::hash::{BuildHasher, RandomState};
use std::{future::pending, io, process::ExitStatus, thread, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

/// How long output is still read after the first process has ended. It may be on its way through a
/// filter, as with `exec > >(tee log)`. A helper such as a tunnel may hold the pipe for ever.
const LINGER: Duration = Duration::from_secs(1);

/// Dropping it kills all of it, unless it has succeeded. Only [`Self::end`] waits for that.
pub struct Tree {
    first: Child,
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
    /// What the guard knows it by, and its mark, so it is random. A start that fails never tells its caller the process id.
    start: u64,
    guard: Option<Guard>,
}

impl Tree {
    /// The guard knows of it before the program runs, whenever this process is killed.
    #[expect(unsafe_code, reason = "the standard library has no safe way to start a session")]
    pub fn start(mut command: Command, guard: Option<Guard>) -> io::Result<Self> {
        let (start, own) = (RandomState::new().hash_one(()), guard.clone());
        command.env(MARK, start.to_string());
        let enlist = move || {
            _ = mark(start);
            let session = setsid()?;
            own.iter().try_for_each(|guard| guard.tell(start, News::Began(session)))
        };
        // SAFETY: `enlist` only makes system calls, and neither allocates nor takes a lock.
        let first = spawn(unsafe { command.pre_exec(enlist) })
            .inspect_err(|_| guard.iter().for_each(|guard| _ = guard.tell(start, News::Gone)))?;
        let id = id_of(&first).expect("it has just started");
        Ok(Self { first, session: Some(Session { id, start, guard }) })
    }

    /// It keeps the terminal, and so also gets the signals that are typed there.
    pub fn start_at_terminal(mut command: Command) -> io::Result<Self> {
        Ok(Self { first: command.spawn()?, session: None })
    }

    /// For a caller that converses with it. Both must be piped.
    pub fn take_pipes(&mut self) -> (ChildStdin, ChildStdout) {
        self.first.stdin.take().zip(self.first.stdout.take()).expect("both are piped")
    }

    /// Returns once the first process has ended, and its last output has had time to come.
    pub async fn fall_silent(&mut self) -> io::Result<()> {
        self.first.wait().await?;
        tokio::time::sleep(LINGER).await;
        Ok(())
    }

    /// Writes `input` and reads up to `most_output` bytes, each if that stream is piped, and waits.
    pub async fn run(&mut self, input: &[u8], most_output: u64) -> io::Result<Ended> {
        let (stdin, stdout, mut output) =
            (self.first.stdin.take(), self.first.stdout.take(), vec![]);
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
            let status = self.first.wait().await?;
            if !status.success() {
                return Ok(Ended::Badly(status));
            }
            self.session.take().into_iter().for_each(Session::leave_to_guard);
            Ok(Ended::Well(output))
        };
        tokio::select! { ended = listen => ended, never = feed => never }
    }

    /// Returns once none of its session runs.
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
            None => id_of(&self.first).into_iter().for_each(end_family),
        }
    }
}

impl Session {
    fn end(self) {
        end_sessions([self.id.as_raw_pid()].into(), &[self.start]);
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
