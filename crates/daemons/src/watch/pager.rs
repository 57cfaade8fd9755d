//! Hands the queue's news, one at a time, to the program that tells a person, or to a webhook.

use super::news::{News, Unread};
use super::{Audience, Delivery};
use anyhow::{Context, Result, bail};
use quorate_delivery::{Queue, Rest, Webhook};
use quorate_programs::{Command, Ended, Guard, Tree, one_line};
use serde_json::Value;
use std::ffi::OsString;
use std::io::{self, Read};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::Instant;

/// A program that hangs would silence every later alarm.
const PATIENCE: Duration = Duration::from_secs(60);
/// A read of a proposal that fails after so long has kept every other alarm waiting, as the next may.
const SLOW_READ: Duration = Duration::from_secs(1);
/// For so long after it, queued alarms go without their proposals.
const PAUSE_IN_READS: Duration = Duration::from_secs(60);

pub struct Pager {
    pub queue: Queue<Box<Unread>>,
    program: Vec<OsString>,
    guard: Option<Guard>,
    /// It takes the place of the program.
    webhook: Option<Arc<Webhook>>,
    /// At most one.
    running: JoinSet<Tried>,
    reads_resume: Instant,
    audience: Arc<dyn Audience>,
}

struct Tried {
    is_taken: bool,
    rest: Option<Rest>,
    has_read_stalled: bool,
}

impl Pager {
    /// With no program, it takes everything.
    pub fn new(delivery: Delivery, owed: Vec<Value>, audience: Arc<dyn Audience>) -> Self {
        let (program, guard, webhook) = match delivery {
            Delivery::None => (Vec::new(), None, None),
            Delivery::Program(program, guard) => (program, guard, None),
            Delivery::Webhook(webhook) => (Vec::new(), None, Some(webhook.into())),
        };
        let (queue, running) = (Queue::new(owed), JoinSet::new());
        Self { queue, program, guard, webhook, audience, running, reads_resume: Instant::now() }
    }

    /// A webhook counts as one.
    pub fn has_program(&self) -> bool {
        !self.program.is_empty() || self.webhook.is_some()
    }

    /// Owes whatever of `news` its program or its webhook is to get.
    pub fn owe_any(&mut self, news: impl IntoIterator<Item = News>) {
        for News { mut json, text, is_urgent, unread } in news {
            if let Some(webhook) = &self.webhook {
                json["text"] = text.into();
                // Each try reads the proposal anyway.
                webhook.select(json).into_iter().for_each(|it| self.queue.owe(it, None));
            } else if is_urgent {
                self.queue.owe(json, unread);
            }
        }
    }

    /// Returns once something that is owed has been tried. Dropping the future loses nothing.
    pub async fn page(&mut self) -> Result<()> {
        if self.running.is_empty() {
            let (mut body, unread) = self.queue.offer().await;
            let unread = unread.filter(|_| Instant::now() >= self.reads_resume);
            let (program, guard, webhook) =
                (self.program.clone(), self.guard.clone(), self.webhook.clone());
            let audience = self.audience.clone();
            self.running.spawn(async move {
                let (began, mut has_read_stalled) = (Instant::now(), false);
                if let Some(unread) = unread {
                    body = unread.read(&*audience).await.json;
                    has_read_stalled = body["proposal"].is_null() && began.elapsed() >= SLOW_READ;
                }
                let (is_taken, rest) = match webhook {
                    Some(webhook) => post(&webhook, body, &*audience).await,
                    None => (offer(&program, guard, &body, &audience).await, None),
                };
                Tried { is_taken, rest, has_read_stalled }
            });
        }
        let tried = self.running.join_next().await.expect("one is running")?;
        if tried.has_read_stalled {
            self.reads_resume = Instant::now() + PAUSE_IN_READS;
        }
        self.queue.settle(tried.is_taken);
        tried.rest.into_iter().for_each(|Rest(asked)| self.queue.rest(asked));
        Ok(())
    }

    /// Pages for as long as `work` takes.
    pub async fn page_during<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                done = &mut work => return done,
                tried = self.page() => tried?,
            }
        }
    }
}

/// Returns whether the receiver took it, and any rest that it asked for.
async fn post(webhook: &Webhook, body: Value, audience: &dyn Audience) -> (bool, Option<Rest>) {
    let Err(why) = webhook.deliver(body).await else { return (true, None) };
    audience.note(&format!("the webhook has yet to take an event ({why:#}); trying again"));
    (false, why.downcast_ref().copied())
}

/// Returns whether the program took it.
async fn offer(
    program: &[OsString],
    guard: Option<Guard>,
    body: &Value,
    audience: &Arc<dyn Audience>,
) -> bool {
    let Some(name) = program.first() else { return true };
    let run = async {
        let (output, line) = (relay(audience.clone())?, one_line(body) + "\n");
        let mut command = Command::new(program);
        command.stdin(Stdio::piped()).stdout(output.try_clone()?).stderr(output);
        let mut tree = Tree::start(command, guard)?;
        let ended = tokio::time::timeout(PATIENCE, tree.run(line.as_bytes(), 0)).await;
        match ended.ok().context("it did not end in time")?? {
            Ended::Badly(status) => bail!("{status}"),
            _ => Ok(()),
        }
    };
    let name = name.display();
    let tell =
        |why| audience.note(&format!("{name} did not take an alarm ({why:#}); trying again"));
    run.await.map_err(tell).is_ok()
}

/// Leads to the audience. A write to it succeeds even if the terminal has closed or the log's disk is full.
fn relay(audience: Arc<dyn Audience>) -> io::Result<io::PipeWriter> {
    let (mut reader, writer) = io::pipe()?;
    std::thread::Builder::new().spawn(move || {
        let mut bytes = [0; 4096];
        while let Ok(count @ 1..) = reader.read(&mut bytes) {
            audience.relay(&bytes[..count]);
        }
    })?;
    Ok(writer)
}
