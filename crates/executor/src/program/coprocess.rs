//! A program that is started once, reads a line for each decision, and answers each with a line.
//!
//! An answer starts with its decision's id. So they may come in any order, and a stray line cannot
//! shift an approval to the next decision.

use super::Unsent;
use super::pipe::{Line, Pipe};
use anyhow::{Context, Result, anyhow, bail, ensure};
use quorate_client::Permit;
use quorate_programs::{Command, Guard, Tree};
use quorate_protocol::Id;
use std::collections::HashMap;
use std::convert::Infallible;
use std::io::{self, ErrorKind::BrokenPipe};
use std::os::fd::{AsFd, OwnedFd};
use std::process::Stdio;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::process::{ChildStdin, ChildStdout};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::timeout;

/// The rest of a longer answer is dropped.
const MAX_ANSWER_BYTES: u64 = 1024;
const LINES_PER_WRITE: usize = 256;
/// A program that owes nothing has so long to exit by itself once its input has ended.
const FAREWELL: Duration = Duration::from_secs(1);

pub struct Coprocess {
    command: Box<dyn Fn() -> Command + Send + Sync>,
    guard: Guard,
    running: Mutex<Option<Running>>,
}

/// The program has ended, and this line is probably not the cause.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Bystander(pub(super) String);

/// Each with its place among the lines that were sent.
type Waiting = Arc<Mutex<HashMap<Id, (u64, oneshot::Sender<Result<String>>)>>>;

/// Dropping it kills the program.
struct Running {
    input: mpsc::UnboundedSender<Input>,
    /// Only to ask how much is in it.
    pipe: OwnedFd,
    sent: u64,
    waiting: Waiting,
    kill: Arc<Notify>,
    task: JoinSet<()>,
}

enum Input {
    Line(Line),
    Probe(oneshot::Sender<()>),
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of this lock panics")
}

impl Coprocess {
    pub fn new(command: impl Fn() -> Command + Send + Sync + 'static, guard: Guard) -> Self {
        Self { command: Box::new(command), guard, running: Mutex::default() }
    }

    /// Starts the program, unless any of it is still running.
    pub fn start(&self) -> Result<()> {
        let mut running = lock(&self.running);
        if running.take_if(|it| it.input.is_closed()).is_none() && running.is_some() {
            return Ok(());
        }
        let mut command = (self.command)();
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut tree = Tree::start(command, Some(self.guard.clone()))?;
        let pipes = tree.take_pipes();
        let pipe = pipes.0.as_fd().try_clone_to_owned()?;
        let (input, unwritten) = mpsc::unbounded_channel();
        let (waiting, kill, mut task) =
            (Waiting::default(), Arc::new(Notify::new()), JoinSet::new());
        task.spawn(converse(tree, pipes, unwritten, waiting.clone(), kill.clone()));
        *running = Some(Running { input, pipe, sent: 0, waiting, kill, task });
        Ok(())
    }

    /// Sends `line` now, and gives what the program prints after the id. Once the program has
    /// ended, everything fails until it is started again.
    pub fn ask(&self, id: Id, line: String) -> impl Future<Output = Result<String>> + use<> {
        self.send(id, line, None)
    }

    /// It fails with [`Unsent`] unless the program takes the line while `permit` is good.
    pub(super) fn send(
        &self,
        id: Id,
        text: String,
        permit: Option<Permit>,
    ) -> impl Future<Output = Result<String>> + use<> {
        let (asker, answer) = oneshot::channel();
        if let Some(Running { input, sent, waiting, .. }) = &mut *lock(&self.running) {
            let mut waiting = lock(waiting);
            if input.send(Input::Line(Line { id, text, permit })).is_ok() {
                *sent += 1;
                waiting.insert(id, (*sent, asker));
            } else if *sent > 0 {
                _ = asker.send(Err(Bystander("the program has stopped".into()).into()));
            }
        }
        async { answer.await.context("the program has stopped")? }
    }

    /// Gives true once the program wants another line, and false if it ends first. If it ends before
    /// it was sent any, that is true too: another start would do no better, and the next line fails.
    pub(super) fn probe(&self) -> impl Future<Output = bool> + use<> {
        let ((asker, answer), running) = (oneshot::channel(), lock(&self.running));
        let is_unused = running.as_ref().is_none_or(|it| it.sent == 0);
        if let Some(running) = &*running {
            let _ = running.input.send(Input::Probe(asker));
        }
        async move { answer.await.is_ok() || is_unused }
    }

    /// Whether the program has taken all that was written to it.
    pub fn has_read_all(&self) -> bool {
        lock(&self.running).as_ref().is_some_and(|it| rustix::io::ioctl_fionread(&it.pipe) == Ok(0))
    }

    pub(super) fn has_ended(&self) -> bool {
        lock(&self.running).as_ref().is_none_or(|it| it.input.is_closed())
    }

    /// Ends the program if it still owes this answer. All that it owes fails once none of it runs.
    pub(super) fn kill(&self, id: Id) {
        if let Some(running) = lock(&self.running).as_ref()
            && lock(&running.waiting).contains_key(&id)
        {
            running.kill.notify_one();
        }
    }

    /// Ends the program's input, and then the program.
    pub(super) async fn finish(&self) {
        let Some(Running { input, pipe, kill, mut task, .. }) = lock(&self.running).take() else {
            return;
        };
        drop((input, pipe));
        if timeout(FAREWELL, task.join_next()).await.is_err() {
            kill.notify_one();
            task.join_next().await;
        }
    }

    pub fn stop(&self) {
        lock(&self.running).take();
    }
}

async fn converse(
    mut tree: Tree,
    (input, output): (ChildStdin, ChildStdout),
    mut unwritten: mpsc::UnboundedReceiver<Input>,
    waiting: Waiting,
    kill: Arc<Notify>,
) {
    let mut probe = None;
    let write = async {
        match write_all(input, &mut unwritten, &mut probe, &waiting).await {
            // If it has closed its input, what it has printed still counts.
            Err(why) if why.downcast_ref().is_none_or(|it: &io::Error| it.kind() != BrokenPipe) => {
                why
            }
            _ => std::future::pending().await,
        }
    };
    let (why, is_own_fault) = tokio::select! {
        Err(why) = read_all(output, &waiting) => (format!("{why:#}"), true),
        () = kill.notified() => ("the program was ended".into(), false),
        why = write => (why.to_string(), true),
        _ = tree.fall_silent() => ("the program has stopped".into(), true),
    };
    tree.end().await;
    let mut waiting = lock(&waiting);
    unwritten.close();
    // To blame every line would set back every committee for one bad payment.
    let oldest = waiting.values().map(|(place, _)| *place).min().filter(|_| is_own_fault);
    for (_, (place, asker)) in waiting.drain() {
        let why = why.clone();
        let why = if Some(place) == oldest { anyhow!(why) } else { Bystander(why).into() };
        // One that has given up needs no answer.
        let _ = asker.send(Err(why));
    }
}

/// `probe` is the caller's, so that it fails only once the program can be started again.
async fn write_all(
    input: ChildStdin,
    unwritten: &mut mpsc::UnboundedReceiver<Input>,
    probe: &mut Option<oneshot::Sender<()>>,
    waiting: &Waiting,
) -> Result<()> {
    let (mut pipe, mut messages) = (Pipe::new(input), Vec::new());
    let give_back = |Line { id, text, .. }| {
        _ = lock(waiting).remove(&id).map(|(_, asker)| asker.send(Err(Unsent(text).into())));
    };
    while unwritten.recv_many(&mut messages, LINES_PER_WRITE).await > 0 {
        let mut lines = Vec::new();
        for message in messages.drain(..) {
            match message {
                Input::Probe(asker) => *probe = Some(asker),
                Input::Line(line) => lines.push(line),
            }
        }
        pipe.write(lines, give_back).await?;
        if probe.is_some() {
            pipe.until_it_reads_on().await?;
            _ = probe.take().map(|asker| asker.send(()));
        }
    }
    Ok(())
}

async fn read_all(output: ChildStdout, waiting: &Waiting) -> Result<Infallible> {
    let mut output = BufReader::new(output);
    let mut read_part = async || {
        let mut part = Vec::new();
        let count = (&mut output).take(MAX_ANSWER_BYTES).read_until(b'\n', &mut part).await?;
        ensure!(
            part.ends_with(b"\n") || count as u64 == MAX_ANSWER_BYTES,
            "the program has stopped"
        );
        Ok(String::from_utf8_lossy(&part).into_owned())
    };
    loop {
        let mut line = read_part().await?;
        let is_cut = !line.ends_with('\n');
        line.extend(is_cut.then_some("..."));
        let (id, answer) = line.trim().split_once(char::is_whitespace).unwrap_or((line.trim(), ""));
        let Some((_, asker)) = id.parse().ok().and_then(|id| lock(waiting).remove(&id)) else {
            bail!(
                "the program printed {line:?}, which does not start with an id that it was asked about"
            );
        };
        let _ = asker.send(Ok(answer.trim().into()));
        while is_cut && !read_part().await?.ends_with('\n') {}
    }
}
