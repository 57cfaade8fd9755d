//! `quorate watch`.

use crate::describe::{self, short};
use crate::exit::{self, Stop, usage};
use crate::files::{self, Version};
use crate::session::Session;
use crate::{edits, terminal};
use anyhow::{Context, Result};
use quorate_client::{Missing, Position, Progress};
use quorate_crypto::Hash;
use quorate_protocol::reply::{Change, Event, Outcome};
use quorate_protocol::{Failure, Name, Subject, checked};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::ffi::OsString;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// A program that hangs would silence every later alarm.
const PROGRAM_PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// [default: every committee in which your key has a say]
    #[arg(value_parser = edits::name)]
    committee: Option<Name>,
    /// Keep the position in this file, and resume from it
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// Stop once this many events have been printed; the last batch is printed whole
    #[arg(long, value_name = "N")]
    count: Option<usize>,
    /// Reads each alarm as JSON. It is run again until it exits 0, and only then is the position saved
    #[arg(last = true, value_name = "PROGRAM", requires = "state")]
    program: Vec<OsString>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct State {
    version: Version,
    network: Hash,
    /// A committee's name, or a key.
    about: String,
    position: Position,
}

pub async fn run(session: &Session, args: Args) -> Result<()> {
    let (client, network) = (session.client()?, session.cluster()?.network);
    let about = match args.committee {
        Some(committee) => committee.to_string(),
        None => session.public_key()?.to_string(),
    };
    let old_state = args.state.as_deref().filter(|path| path.exists());
    let position = match (old_state, args.committee) {
        (Some(path), _) => match files::read_checked::<State>(path)? {
            state if (state.network, &state.about) == (network, &about) => state.position,
            _ => return Err(usage(format!("{} belongs to another watch", path.display()))),
        },
        (None, Some(committee)) => Position::committee(committee, None),
        (None, None) => client.inbox(session.public_key()?).await?.position,
    };
    // Only here has nothing answered yet, so a wrong address is not retried for ever.
    let is_untried = old_state.is_none() && args.committee.is_some();
    let (mut watch, mut saved) = (client.watch(position), String::new());
    let (mut printed, mut has_started, mut is_gapless) = (0, false, true);
    loop {
        // Saved after printing and delivering, so a crash in between repeats events rather than losing them.
        if let Some(path) = &args.state {
            let (about, position) = (about.clone(), watch.position().clone());
            let state = checked::seal(&State { version: Version, network, about, position });
            if state != saved {
                files::write_private(path, &state)?;
                saved = state;
            }
        }
        if !is_gapless {
            let summary = "some outcomes cannot be recovered; run this again to go on without them";
            return Err(Stop::Partly { code: exit::UNKNOWN, summary: summary.into() }.into());
        }
        if !has_started && watch.position().has_started() {
            has_started = true;
            terminal::note(format!("watching {about}"));
        }
        if has_started && args.count.is_some_and(|count| printed >= count) {
            return Ok(());
        }
        match watch.advance().await {
            Ok(progress) => {
                print(session, &progress)?;
                for event in progress.events.iter().filter(|event| event.alarm.is_some()) {
                    deliver(&args.program, event).await?;
                }
                printed += progress.events.len();
                is_gapless = progress.missing.is_empty();
            }
            Err(Failure::Unknown(why)) if has_started || !is_untried => {
                terminal::note(format!("still trying: {why}"));
            }
            Err(why) => return Err(why.into()),
        }
    }
}

/// Returns once the program, if there is one, has taken the alarm.
async fn deliver(program: &[OsString], alarm: &Event) -> Result<()> {
    let Some((name, arguments)) = program.split_first() else { return Ok(()) };
    let (line, mut pause) = (serde_json::to_string(alarm)? + "\n", FIRST_PAUSE);
    loop {
        let mut command = Command::new(name);
        // Standard output is for the events alone.
        command.args(arguments).stdin(Stdio::piped()).stdout(std::io::stderr()).kill_on_drop(true);
        let mut child =
            command.spawn().with_context(|| format!("cannot run {}", name.display()))?;
        // The line fits in a pipe, and a program that does not read it is judged by its exit code.
        let _ = child.stdin.take().expect("it is piped").write_all(line.as_bytes()).await;
        let why = match tokio::time::timeout(PROGRAM_PATIENCE, child.wait()).await {
            Ok(Ok(status)) if status.success() => return Ok(()),
            Ok(status) => status?.to_string(),
            Err(_) => "it did not end in time".into(),
        };
        drop(child);
        terminal::note(format!("{} did not take an alarm ({why}); trying again", name.display()));
        tokio::time::sleep(pause).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

fn print(session: &Session, progress: &Progress) -> Result<()> {
    if progress.restarted {
        terminal::note(
            "most of a shard has restarted; nothing is missing unless its disks were rolled back too",
        );
    }
    if progress.recovered && !progress.events.is_empty() {
        terminal::note("catching up from the history, since the events are no longer held");
    }
    for event in &progress.events {
        let mut json = json!(event);
        if progress.recovered {
            json["recovered"] = true.into();
        }
        session.print(&json, || describe(event))?;
    }
    progress.missing.iter().try_for_each(|missing| {
        session.print(&json!({"missing": missing}), || describe_missing(missing))
    })
}

fn kind(subject: Subject) -> &'static str {
    if subject == Subject::Decision { "decision" } else { "proposal" }
}

fn describe_missing(missing: &Missing) -> String {
    match missing {
        Missing::Period(gap) => format!("GAP: {}", describe::gap(gap)),
        Missing::Item { committee, subject, id } => {
            format!("GAP: {committee}: {} {id} has been dropped with its outcome", kind(*subject))
        }
    }
}

fn describe(event: &Event) -> String {
    let Event { committee, epoch, change, .. } = event;
    match change {
        Change::EpochActivated => format!("{committee}: epoch {epoch} is live"),
        Change::Unrecognized => format!(
            "{committee}: SOMETHING HAS HAPPENED that needs a newer release of quorate (epoch {epoch})"
        ),
        Change::Item { subject, id, outcome } => {
            let (kind, caveat) = (kind(*subject), describe::caveat(*outcome));
            let what = match event.alarm {
                Some(alarm) => describe::alarm(alarm),
                None if *outcome == Outcome::Open => "opened".into(),
                None => format!("is {outcome}"),
            };
            format!("{committee}: {kind} {} {what} (epoch {epoch}){caveat}", short(*id))
        }
    }
}
