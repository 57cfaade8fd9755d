//! A program that is started once, reads a line for each decision, and answers each with a line.
//!
//! An answer starts with its decision's id. So they may come in any order, and a stray line cannot
//! shift an approval to the next decision.

use crate::machine::PATIENCE;
use anyhow::{Context, Result, anyhow, bail, ensure};
use quorate_programs::{Guard, Tree};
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
use tokio::time::{Instant, sleep, timeout};

/// The rest of a longer answer is dropped.
const MAX_ANSWER_BYTES: u64 = 1024;
const LINES_PER_WRITE: usize = 256;
/// A program that waits for input takes it sooner than any timer ends, so it is watched for this long.
const WATCH: Duration = Duration::from_micros(300);
/// How soon after that, and at last how often, a probe looks whether the program has read its input.
const FIRST_LOOK: Duration = Duration::from_millis(1);
const LAST_LOOK: Duration = Duration::from_millis(32);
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

/// Whenever the program came to read it, a freeze might have been reported since.
#[derive(Debug, thiserror::Error)]
#[error("the program asked for a line, and then left it unread for a second")]
struct Unread;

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
        let tree = Tree::start(command, Some(self.guard.clone()))?;
        let (input, unwritten) = mpsc::unbounded_channel();
        let (waiting, kill, mut task) =
            (Waiting::default(), Arc::new(Notify::new()), JoinSet::new());
        task.spawn(converse(tree, unwritten, waiting.clone(), kill.clone()));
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
    mut tree: Tree,
    mut unwritten: mpsc::UnboundedReceiver<Input>,
    waiting: Waiting,
    kill: Arc<Notify>,
) {
    let (input, output) = tree.take_pipes();
    let mut probe = None;
    let write = async {
        match write_all(input, &mut unwritten, &mut probe).await {
            Err(why) if why.is::<Unread>() => why,
            // If it has closed its input, what it has printed still counts.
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
    mut input: ChildStdin,
    unwritten: &mut mpsc::UnboundedReceiver<Input>,
    probe: &mut Option<oneshot::Sender<()>>,
) -> Result<()> {
    let (mut messages, mut is_awaited) = (Vec::new(), false);
    while unwritten.recv_many(&mut messages, LINES_PER_WRITE).await > 0 {
        let mut text = String::new();
        for message in messages.drain(..) {
            match message {
                Input::Probe(asker) => *probe = Some(asker),
                Input::Line(line) => text.extend([&line, "\n"]),
            }
        }
        let mut rest = text.as_bytes();
        if !rest.is_empty() && std::mem::take(&mut is_awaited) {
            let written = input.write(rest).await?;
            let begun = until_fewer_wait(&input, written);
            timeout(Duration::from_millis(PATIENCE), begun).await.map_err(|_| Unread)??;
            rest = &rest[written..];
        }
        input.write_all(rest).await?;
        if probe.is_some() {
            until_it_reads_on(&mut input).await?;
            is_awaited = true;
            _ = probe.take().map(|asker| asker.send(()));
        }
    }
    Ok(())
}

/// An empty pipe shows only that the program has taken its last line, and it may be busy with that.
/// So this adds a space, which JSON ignores. A program that takes that too is waiting for a line.
async fn until_it_reads_on(input: &mut ChildStdin) -> Result<()> {
    until_fewer_wait(input, 1).await?;
    input.write_all(b" ").await?;
    until_fewer_wait(input, 1).await
}

/// Returns once the pipe holds less than so many bytes.
async fn until_fewer_wait(input: &ChildStdin, bytes: usize) -> Result<()> {
    let (began, mut pause) = (Instant::now(), FIRST_LOOK);
    while rustix::io::ioctl_fionread(input)? >= bytes as u64 {
        if began.elapsed() < WATCH {
            tokio::task::yield_now().await;
        } else {
            sleep(pause).await;
            pause = LAST_LOOK.min(2 * pause);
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
