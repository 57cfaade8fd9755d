//! A program that is started once, reads a line for each decision, and answers each with a line.
//!
//! An answer starts with its decision's id. So they may come in any order, and a stray line cannot
//! shift an approval to the next decision.

use super::group::{Group, Guard};
use anyhow::{Context, Result, anyhow, bail, ensure};
use quorate_protocol::Id;
use std::collections::HashMap;
use std::convert::Infallible;
use std::process::Stdio;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{ChildStdin, ChildStdout, Command};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// The rest of a longer answer is dropped.
const MAX_ANSWER_BYTES: u64 = 1024;
const LINES_PER_WRITE: usize = 256;
/// How soon, and at last how often, a probe looks whether the program has read all its input.
const FIRST_LOOK: Duration = Duration::from_millis(1);
const LAST_LOOK: Duration = Duration::from_millis(32);
/// A program that owes nothing has so long to exit by itself once its input has ended.
const FAREWELL: Duration = Duration::from_secs(1);

pub struct Coprocess {
    command: Box<dyn Fn() -> Command + Send + Sync>,
    guard: Option<Guard>,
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
    sent: u64,
    waiting: Waiting,
    kill: Arc<Notify>,
    task: JoinSet<()>,
}

enum Input {
    Line(String),
    Probe(oneshot::Sender<()>),
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of this lock panics")
}

impl Coprocess {
    pub fn new(command: impl Fn() -> Command + Send + Sync + 'static) -> Self {
        Self { command: Box::new(command), guard: None, running: Mutex::default() }
    }

    pub(super) fn guarded(self, guard: Guard) -> Self {
        Self { guard: Some(guard), ..self }
    }

    /// Starts the program, unless any of it is still running.
    pub fn start(&self) -> Result<()> {
        let mut running = lock(&self.running);
        if running.as_ref().is_some_and(|it| !it.input.is_closed()) {
            return Ok(());
        }
        let group = Group::start((self.command)().stdout(Stdio::piped()), self.guard.clone())?;
        let (input, unwritten) = mpsc::unbounded_channel();
        let (waiting, kill, mut task) =
            (Waiting::default(), Arc::new(Notify::new()), JoinSet::new());
        task.spawn(converse(group, unwritten, waiting.clone(), kill.clone()));
        *running = Some(Running { input, sent: 0, waiting, kill, task });
        Ok(())
    }

    /// Sends `line` now, and gives what the program prints after the id. Once the program has
    /// ended, everything fails until it is started again.
    pub fn ask(&self, id: Id, line: String) -> impl Future<Output = Result<String>> + use<> {
        let (asker, answer) = oneshot::channel();
        if let Some(Running { input, sent, waiting, .. }) = &mut *lock(&self.running) {
            let mut waiting = lock(waiting);
            if input.send(Input::Line(line)).is_ok() {
                *sent += 1;
                waiting.insert(id, (*sent, asker));
            }
        }
        async { answer.await.context("the program has stopped")? }
    }

    /// Gives true once the program wants another line, and false if it is sent one first, or ends.
    pub(super) fn probe(&self) -> impl Future<Output = bool> + use<> {
        let (asker, answer) = oneshot::channel();
        if let Some(running) = &*lock(&self.running) {
            let _ = running.input.send(Input::Probe(asker));
        }
        async { answer.await.is_ok() }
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
        let Some(Running { input, kill, mut task, .. }) = lock(&self.running).take() else {
            return;
        };
        drop(input);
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
    mut group: Group,
    mut unwritten: mpsc::UnboundedReceiver<Input>,
    waiting: Waiting,
    kill: Arc<Notify>,
) {
    let pipes = group.leader.stdin.take().zip(group.leader.stdout.take());
    let (input, output) = pipes.expect("both are piped");
    // If it stops reading, what it has printed still counts.
    let write = async {
        _ = write_all(input, &mut unwritten).await;
        std::future::pending().await
    };
    let (why, is_own_fault) = tokio::select! {
        Err(why) = read_all(output, &waiting) => (format!("{why:#}"), true),
        () = kill.notified() => ("the program was ended".into(), false),
        never = write => never,
    };
    group.end().await;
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

async fn write_all(
    mut input: ChildStdin,
    unwritten: &mut mpsc::UnboundedReceiver<Input>,
) -> Result<()> {
    let (mut messages, mut probe) = (Vec::new(), None::<oneshot::Sender<()>>);
    loop {
        tokio::select! {
            biased;
            count = unwritten.recv_many(&mut messages, LINES_PER_WRITE) => if count == 0 {
                return Ok(());
            },
            read = until_it_reads_on(&mut input), if probe.is_some() => {
                read?;
                _ = probe.take().map(|asker| asker.send(()));
            }
        }
        let mut text = String::new();
        for message in messages.drain(..) {
            probe = match message {
                Input::Probe(asker) => Some(asker),
                Input::Line(line) => {
                    text.extend([&line, "\n"]);
                    None
                }
            };
        }
        input.write_all(text.as_bytes()).await?;
    }
}

/// An empty pipe shows only that the program has taken its last line, and it may be busy with that.
/// So this adds a space, which JSON ignores. A program that takes that too is waiting for a line.
async fn until_it_reads_on(input: &mut ChildStdin) -> Result<()> {
    until_empty(input).await?;
    input.write_all(b" ").await?;
    until_empty(input).await
}

async fn until_empty(input: &ChildStdin) -> Result<()> {
    let mut pause = FIRST_LOOK;
    loop {
        sleep(pause).await;
        if rustix::io::ioctl_fionread(input)? == 0 {
            return Ok(());
        }
        pause = LAST_LOOK.min(2 * pause);
    }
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
