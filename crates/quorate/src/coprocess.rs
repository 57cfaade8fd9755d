//! A program that is started once, reads a line for each decision, and answers each with a line.
//!
//! An answer starts with its decision's id. So they may come in any order, and a stray line cannot
//! shift an approval to the next decision.

use anyhow::{Context, Result, anyhow, bail, ensure};
use quorate_protocol::Id;
use std::collections::HashMap;
use std::convert::Infallible;
use std::process::Stdio;
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{ChildStdin, ChildStdout, Command};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

const MAX_ANSWER_BYTES: u64 = 256;
const LINES_PER_WRITE: usize = 256;

pub struct Coprocess {
    command: Box<dyn Fn() -> Command + Send + Sync>,
    running: Mutex<Option<Running>>,
}

/// The program ended while it still owed an earlier answer, so this line is probably not the cause.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Bystander(String);

/// Each with its place among the lines that were sent.
type Waiting = Arc<Mutex<HashMap<Id, (u64, oneshot::Sender<Result<String>>)>>>;

/// Dropping it kills the program.
struct Running {
    lines: mpsc::UnboundedSender<String>,
    sent: u64,
    waiting: Waiting,
    _task: JoinSet<()>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of this lock panics")
}

impl Coprocess {
    pub fn new(command: impl Fn() -> Command + Send + Sync + 'static) -> Self {
        Self { command: Box::new(command), running: Mutex::default() }
    }

    /// Starts the program unless it is running.
    pub fn start(&self) -> Result<()> {
        let mut running = lock(&self.running);
        if running.as_ref().is_some_and(|it| !it.lines.is_closed()) {
            return Ok(());
        }
        let mut command = (self.command)();
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn();
        let mut child = child
            .with_context(|| format!("cannot run {}", command.as_std().get_program().display()))?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let ((lines, mut unwritten), waiting) = (mpsc::unbounded_channel(), Waiting::default());
        let (mut task, asked) = (JoinSet::new(), waiting.clone());
        task.spawn(async move {
            // If it stops reading, what it has printed still counts.
            let write = async {
                write_all(input, &mut unwritten).await;
                std::future::pending().await
            };
            let Err(why) =
                tokio::select! { read = read_all(output, &asked) => read, never = write => never };
            drop((child, unwritten));
            let mut asked = lock(&asked);
            let oldest = asked.values().map(|(place, _)| *place).min();
            for (_, (place, asker)) in asked.drain() {
                let why = format!("{why:#}");
                let why = if Some(place) == oldest { anyhow!(why) } else { Bystander(why).into() };
                // One that has given up needs no answer.
                let _ = asker.send(Err(why));
            }
        });
        *running = Some(Running { lines, sent: 0, waiting, _task: task });
        Ok(())
    }

    /// Sends `line` now, and gives what the program prints after the id. Once the program has
    /// ended, everything fails until it is started again.
    pub fn ask(&self, id: Id, line: String) -> impl Future<Output = Result<String>> + use<> {
        let (asker, answer) = oneshot::channel();
        if let Some(Running { lines, sent, waiting, .. }) = &mut *lock(&self.running) {
            let mut waiting = lock(waiting);
            if lines.send(line).is_ok() {
                *sent += 1;
                waiting.insert(id, (*sent, asker));
            }
        }
        async { answer.await.context("the program has stopped")? }
    }

    pub fn stop(&self) {
        lock(&self.running).take();
    }
}

async fn write_all(mut input: ChildStdin, unwritten: &mut mpsc::UnboundedReceiver<String>) {
    let mut lines = Vec::new();
    while unwritten.recv_many(&mut lines, LINES_PER_WRITE).await > 0 {
        let text = std::mem::take(&mut lines).join("\n") + "\n";
        if input.write_all(text.as_bytes()).await.is_err() {
            return;
        }
    }
}

async fn read_all(output: ChildStdout, waiting: &Waiting) -> Result<Infallible> {
    let mut output = BufReader::new(output);
    loop {
        let mut line = String::new();
        ensure!(
            (&mut output).take(MAX_ANSWER_BYTES).read_line(&mut line).await? > 0,
            "the program has stopped"
        );
        let (id, answer) = line.trim().split_once(char::is_whitespace).unwrap_or((line.trim(), ""));
        let id = id.parse::<Id>().ok().filter(|_| line.ends_with('\n'));
        let Some((_, asker)) = id.and_then(|id| lock(waiting).remove(&id)) else {
            bail!(
                "the program printed {line:?}, which does not start with an id that it was asked about"
            );
        };
        let _ = asker.send(Ok(answer.trim().into()));
    }
}
