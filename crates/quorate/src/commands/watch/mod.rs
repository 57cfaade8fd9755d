//! `quorate watch`.

mod news;
mod pager;

use crate::exit::{self, Stop, usage};
use crate::files::{self, Version};
use crate::session::Session;
use crate::{daemon, edits, terminal};
use anyhow::Result;
use news::News;
use quorate_client::{Position, Progress};
use quorate_crypto::Hash;
use quorate_protocol::{Failure, Name, checked};
use serde::{Deserialize, Serialize};
use std::{ffi::OsString, path::PathBuf};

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
    /// Reads each alarm and each gap as JSON. It is run again until it exits 0, and only then is the position saved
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
    // Without a program it serves a terminal or a pipe, and should end with that.
    match args.program.is_empty() {
        true => follow(session, args).await,
        false => daemon::until_stopped(follow(session, args)).await,
    }
}

async fn follow(session: &Session, args: Args) -> Result<()> {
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
                tell(session, &args.program, &progress).await?;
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

async fn tell(session: &Session, program: &[OsString], progress: &Progress) -> Result<()> {
    if progress.restarted {
        terminal::note(
            "most of a shard has restarted; nothing is missing unless its disks were rolled back too",
        );
    }
    if progress.recovered && !progress.events.is_empty() {
        terminal::note("catching up from the history, since the events are no longer held");
    }
    let tell = async |News { json, text, is_urgent }| {
        session.print(&json, || text)?;
        if is_urgent { pager::deliver(program, &json).await } else { Ok(()) }
    };
    for event in &progress.events {
        tell(News::of_event(session.client()?, event, progress.recovered).await).await?;
    }
    for missing in &progress.missing {
        tell(News::of_gap(missing)).await?;
    }
    Ok(())
}
