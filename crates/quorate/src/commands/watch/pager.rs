//! Hands news to the program that tells a person.
//!
//! The program runs for one alarm at a time. One that it does not take is owed, and is tried again
//! between later ones: a stranger can raise an alarm, so none may keep another waiting.
//! For the same reason an invitation's is owed from the start, and is offered when nothing else is due,
//! or a retry of another has just failed.

use crate::{daemon, terminal};
use anyhow::{Context, Result};
use serde_json::Value;
use std::io::{self, Read};
use std::{ffi::OsString, process::Stdio, time::Duration};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio::{io::AsyncWriteExt, process::Command};

/// A program that hangs would silence every later alarm.
const PATIENCE: Duration = Duration::from_secs(60);
/// They are all in the state file. With so many, it is the program that is out of order.
const MOST_OWED: usize = 10_000;
/// Up to so many, it costs little to save them all after each page.
const FLOOD: usize = 20;
/// The field that marks an alarm of a committee which merely invites the watched key.
pub const INVITED: &str = "invited";

pub struct Pager {
    program: Vec<OsString>,
    /// The oldest first.
    owed: Vec<Owed>,
    /// At most one. It gives its place in `owed`, and whether the program took it.
    retry: JoinSet<(usize, Result<bool>)>,
    /// The last try was of a seat's alarm, and failed. Such alarms may always be due.
    is_invitations_turn: bool,
}

struct Owed {
    body: Value,
    due: Instant,
    pause: Duration,
}

impl Owed {
    fn new(body: Value) -> Self {
        Self { body, due: Instant::now() + daemon::FIRST_PAUSE, pause: daemon::FIRST_PAUSE }
    }
}

fn is_invitation(body: &Value) -> bool {
    body[INVITED] == true
}

impl Pager {
    /// With no program, it takes everything.
    pub fn new(program: Vec<OsString>, owed: Vec<Value>) -> Self {
        let owed = owed.into_iter().map(Owed::new).collect();
        Self { program, owed, retry: JoinSet::new(), is_invitations_turn: false }
    }

    pub fn has_program(&self) -> bool {
        !self.program.is_empty()
    }

    pub fn owed(&self) -> Vec<Value> {
        self.owed.iter().map(|it| it.body.clone()).collect()
    }

    pub fn is_done(&self) -> bool {
        self.owed.is_empty()
    }

    /// Invitations do not count, or a stranger could stop the watch.
    pub fn is_full(&self) -> bool {
        self.owed.iter().filter(|it| !is_invitation(&it.body)).count() >= MOST_OWED
    }

    /// Whether it has many invitations to offer, and no pause before the next.
    pub fn is_flooded(&self) -> bool {
        let now = Instant::now();
        self.owed.iter().filter(|it| is_invitation(&it.body) && it.due <= now).nth(FLOOD).is_some()
    }

    /// Returns once the program has taken it, or it is owed.
    pub async fn deliver(&mut self, body: Value) -> Result<()> {
        if is_invitation(&body) {
            self.owed.push(Owed { due: Instant::now(), ..Owed::new(body) });
            return Ok(());
        }
        self.end_retry().await?;
        if !offer(&self.program, &body).await? {
            self.owed.push(Owed::new(body));
        }
        Ok(())
    }

    /// Returns once something that is owed has been tried again. Dropping the future loses nothing.
    pub async fn retry(&mut self) -> Result<()> {
        if self.retry.is_empty() {
            let now = Instant::now();
            let yields = |it: &Owed| is_invitation(&it.body) != self.is_invitations_turn;
            let turn = |it: &Owed| (it.due.max(now), yields(it), it.due);
            let next = self.owed.iter().enumerate().min_by_key(|(_, it)| turn(it));
            let Some((place, next)) = next else { return std::future::pending().await };
            sleep_until(next.due).await;
            let (program, body) = (self.program.clone(), next.body.clone());
            self.retry.spawn(async move { (place, offer(&program, &body).await) });
        }
        self.end_retry().await
    }

    async fn end_retry(&mut self) -> Result<()> {
        let Some(ended) = self.retry.join_next().await else { return Ok(()) };
        let (place, is_taken) = ended?;
        let is_taken = is_taken?;
        self.is_invitations_turn = !is_taken && !is_invitation(&self.owed[place].body);
        if is_taken {
            self.owed.remove(place);
        } else {
            let Owed { due, pause, .. } = &mut self.owed[place];
            *pause = daemon::LONGEST_PAUSE.min(*pause * 2);
            *due = Instant::now() + *pause;
        }
        Ok(())
    }
}

/// Returns whether the program took it.
async fn offer(program: &[OsString], body: &Value) -> Result<bool> {
    let Some((name, arguments)) = program.split_first() else { return Ok(true) };
    let (output, line) = (relay()?, format!("{body}\n"));
    let mut child = Command::new(name)
        .args(arguments)
        .stdin(Stdio::piped())
        .stdout(output.try_clone()?)
        .stderr(output)
        .kill_on_drop(true)
        .spawn()
        .with_context(|| format!("cannot run {}", name.display()))?;
    let mut input = child.stdin.take().expect("it is piped");
    let run = async move {
        // A program that does not read it is judged by its exit code.
        let _ = input.write_all(line.as_bytes()).await;
        drop(input);
        child.wait().await
    };
    let why = match tokio::time::timeout(PATIENCE, run).await {
        Ok(Ok(status)) if status.success() => return Ok(true),
        Ok(status) => status?.to_string(),
        Err(_) => "it did not end in time".into(),
    };
    terminal::note(format!("{} did not take an alarm ({why}); trying again", name.display()));
    Ok(false)
}

/// Leads to standard error, since standard output is for the events alone. A write to it succeeds
/// even if the terminal has closed or the log's disk is full.
fn relay() -> io::Result<io::PipeWriter> {
    let (mut reader, writer) = io::pipe()?;
    std::thread::Builder::new().spawn(move || {
        let mut bytes = [0; 4096];
        while let Ok(count @ 1..) = reader.read(&mut bytes) {
            terminal::note_trusted(&bytes[..count]);
        }
    })?;
    Ok(writer)
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[tokio::test]
    async fn an_invitation_passes_alarms_that_are_refused_and_always_due() {
        let program = ["grep", "-q", INVITED].map(OsString::from).into();
        let mut pager = Pager::new(program, vec![json!({}), json!({INVITED: true})]);
        for _ in 0..2 {
            pager.owed.iter_mut().for_each(|it| it.due = Instant::now());
            pager.retry().await.unwrap();
        }
        assert_eq!(pager.owed(), [json!({})]);
    }

    #[tokio::test]
    async fn invitations_never_fill_the_pager_and_none_is_dropped() {
        let mut pager = Pager::new(vec!["false".into()], Vec::new());
        let alarms = Vec::from_iter((0..=MOST_OWED).map(|nth| json!({INVITED: true, "nth": nth})));
        for alarm in &alarms {
            pager.deliver(alarm.clone()).await.unwrap();
        }
        assert!(!pager.is_full());
        assert!(pager.owed() == alarms, "only {} are owed", pager.owed().len());
    }
}
