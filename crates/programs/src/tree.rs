//! A program together with all that it has started.
//!
//! A daemon's program runs below a [keeper](crate::keeper), which leads its session. A session has no
//! terminal, so a program that may ask a person for a PIN stays in ours, and has no keeper.

use crate::guard::{Guard, News};
use crate::keeper;
use crate::launch::Command;
use crate::orphans::OwnChild;
use crate::processes::{end_family, end_sessions};
use crate::tries::Record;
use quorate_planted::planted;
use rustix::process::{Pid, Signal, kill_process_group};
use std::hash::{BuildHasher, RandomState};
use std::os::{fd::AsFd, fd::AsRawFd, unix::process::ExitStatusExt};
use std::{fs::File, future::pending, io, process::ExitStatus, thread, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::pipe;
use tokio::process::{Child, ChildStdin, ChildStdout};
use tokio::signal::unix::{self, SignalKind};

/// How long output is still read after the first process has ended. It may be on its way through a
/// filter, as with `exec > >(tee log)`. A helper such as a tunnel may hold the pipe for ever.
const LINGER: Duration = Duration::from_secs(1);

/// Dropping it kills all of it, unless it has succeeded. Only [`Self::end`] waits for that.
pub struct Tree {
    pipes: (Option<ChildStdin>, Option<ChildStdout>),
    /// Nothing once it has ended.
    root: Option<Root>,
}

enum Root {
    Kept(Box<Session>),
    AtTerminal(Child),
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
    keeper: OwnChild,
    /// The program's processes share it.
    lock: Option<File>,
    record: Option<Record>,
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
    pub fn start(command: Command, guard: Option<Guard>) -> io::Result<Self> {
        Ok(Self::start_if(command, guard, || true)?.expect("it may start"))
    }

    /// The same, unless `may_start` refuses. The program's own process asks that just before its exec, after all
    /// that can wait for a disk or for another process. So it may read clocks, but must not allocate or lock.
    #[expect(unsafe_code, reason = "the standard library has no safe way to start a session")]
    pub fn start_if(
        command: Command,
        guard: Option<Guard>,
        may_start: impl Fn() -> bool + Send + Sync + 'static,
    ) -> io::Result<Option<Self>> {
        let (start, own) = (RandomState::new().hash_one(()), guard.clone());
        let (reader, writer) = io::pipe()?;
        let report = pipe::Receiver::from_owned_fd(reader.into())?;
        let resumptions = unix::signal(SignalKind::from_raw(Signal::CONT.as_raw()))?;
        let lock = guard.as_ref().map_or(Ok(None), Guard::lock_for_program)?;
        let inherited =
            lock.as_ref().map(File::as_raw_fd).filter(|_| !planted!("payer-inherits-no-lock"));
        let record = guard.as_ref().map_or(Ok(None), |it| it.record(start))?;
        let files = [Some(writer.as_raw_fd()), inherited, guard.as_ref().map(Guard::pipe)];
        let (kept, waits) =
            (record.clone(), !planted!("a-program-starts-before-its-parents-settle"));
        let enlist = move || {
            let begun = |it| own.iter().try_for_each(|guard| guard.tell(start, News::Began(it)));
            // SAFETY: this runs in a launch, which uses the lock no more.
            unsafe {
                keeper::step_in(writer.as_fd(), kept.as_ref().map(Record::path), waits, begun)?;
                inherited.into_iter().try_for_each(|it| keeper::bequeath(it))?;
            }
            Ok(may_start())
        };
        // SAFETY: `enlist` only makes system calls, and the keeper and the stand-in close their files.
        let mut keeper =
            match unsafe { command.launch(files.into_iter().flatten().collect(), enlist) } {
                Ok(Some(keeper)) => keeper,
                unstarted => {
                    record.iter().for_each(Record::remove);
                    guard.iter().for_each(|guard| _ = guard.tell(start, News::Gone));
                    return unstarted.map(|_| None);
                }
            };
        let pipes = (keeper.stdin.take(), keeper.stdout.take());
        let session =
            Session { keeper, lock, record, start, guard, report, status: Vec::new(), resumptions };
        Ok(Some(Self { pipes, root: Some(Root::Kept(session.into())) }))
    }

    /// It keeps the terminal, and so also gets the signals that are typed there.
    pub fn start_at_terminal(mut command: tokio::process::Command) -> io::Result<Self> {
        let mut child = command.spawn()?;
        let pipes = (child.stdin.take(), child.stdout.take());
        Ok(Self { pipes, root: Some(Root::AtTerminal(child)) })
    }

    /// For a caller that converses with it. Both must be piped.
    pub fn take_pipes(&mut self) -> (ChildStdin, ChildStdout) {
        self.pipes.0.take().zip(self.pipes.1.take()).expect("both are piped")
    }

    /// Returns once the first process has ended, and its last output has had time to come.
    pub async fn fall_silent(&mut self) -> io::Result<()> {
        self.status().await?;
        tokio::time::sleep(LINGER).await;
        Ok(())
    }

    /// Writes `input` and reads up to `most_output` bytes, each if that stream is piped, and waits.
    pub async fn run(&mut self, input: &[u8], most_output: u64) -> io::Result<Ended> {
        let ((stdin, stdout), mut output) = (std::mem::take(&mut self.pipes), vec![]);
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
            if let Some(Root::Kept(session)) = &mut self.root {
                session.leave_to_guard().await?;
            }
            self.root = None;
            Ok(Ended::Well(output))
        };
        tokio::select! { ended = listen => ended, never = feed => never }
    }

    /// Waits for the program's first process.
    async fn status(&mut self) -> io::Result<ExitStatus> {
        match self.root.as_mut().expect("it has not been run to its end") {
            Root::Kept(session) => session.status().await,
            Root::AtTerminal(child) => child.wait().await,
        }
    }

    /// Returns once none of it runs.
    pub async fn end(mut self) {
        if let Some(Root::Kept(session)) = self.root.take_if(|it| matches!(it, Root::Kept(_))) {
            tokio::task::spawn_blocking(|| session.end()).await.expect("it does not panic");
        }
    }
}

impl Drop for Tree {
    fn drop(&mut self) {
        match self.root.take() {
            // If no thread can be had, or this process exits first, the guard still has it.
            Some(Root::Kept(session)) => drop(thread::Builder::new().spawn(|| session.end())),
            Some(Root::AtTerminal(child)) => id_of(&child).into_iter().for_each(end_family),
            None => {}
        }
    }
}

impl Session {
    async fn status(&mut self) -> io::Result<ExitStatus> {
        loop {
            tokio::select! {
                read = self.report.read_buf(&mut self.status) => if read? == 0 { break },
                // The program may have stopped this process through its stand-in, which is still stopped.
                _ = self.resumptions.recv() => kill_process_group(self.keeper.pid(), Signal::CONT).unwrap_or(()),
            }
        }
        let status = self.status.first_chunk().ok_or(io::Error::other("its parent was killed"))?;
        Ok(ExitStatus::from_raw(i32::from_ne_bytes(*status)))
    }

    fn end(self) {
        end_sessions([self.keeper.pid().as_raw_pid()].into());
        self.keeper.end_orphans();
        self.record.iter().for_each(Record::remove);
        self.tell(News::Gone);
    }

    /// Without the lock, the record and the keeper, a helper that has detached itself is no longer part of the tree.
    async fn leave_to_guard(&mut self) -> io::Result<()> {
        self.lock.iter().try_for_each(File::unlock)?;
        self.record.iter().for_each(Record::remove);
        self.keeper.kill().await?;
        self.tell(News::Succeeded);
        Ok(())
    }

    fn tell(&self, news: News) {
        // Whoever started the guard notices by itself if that has gone.
        self.guard.iter().for_each(|guard| _ = guard.tell(self.start, news));
    }
}

/// Nothing once it has been waited for, since another process may then get its id.
fn id_of(child: &Child) -> Option<Pid> {
    Pid::from_raw(child.id()? as i32)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// To close a file on a volume that has stalled takes as long as the stall.
    #[tokio::test]
    async fn the_last_check_comes_after_the_daemons_files_are_closed() {
        // The child opens files of its own, which take the lowest numbers.
        let state = rustix::io::fcntl_dupfd_cloexec(tempfile::tempfile().unwrap(), 200).unwrap();
        let is_closed = move || rustix::io::fcntl_getfd(&state).is_err();
        let tree = Tree::start_if(Command::new(&["true".into()]), None, is_closed).unwrap();
        assert!(matches!(tree.expect("it starts").run(&[], 0).await, Ok(Ended::Well(_))));
    }

    #[tokio::test]
    async fn a_program_that_cannot_be_run_fails_its_start() {
        let why = Tree::start(Command::new(&["/no/such".into()]), None).err().unwrap();
        assert_eq!(why.to_string(), "cannot run /no/such: No such file or directory (os error 2)");
    }
}
