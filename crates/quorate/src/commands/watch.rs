//! `quorate watch`.

use crate::describe::short;
use crate::exit::usage;
use crate::files::{self, Version};
use crate::session::Session;
use crate::{edits, terminal};
use anyhow::Result;
use quorate_client::Position;
use quorate_crypto::Hash;
use quorate_rules::reply::{Change, Event, Outcome};
use quorate_rules::{Failure, Name, Subject, Topic};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;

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
    let position = match (args.state.as_deref().filter(|path| path.exists()), args.committee) {
        (Some(path), _) => match files::read_json::<State>(path)? {
            state if (state.network, &state.about) == (network, &about) => state.position,
            _ => return Err(usage(format!("{} belongs to another watch", path.display()))),
        },
        (None, Some(committee)) => Position::committee(
            committee,
            Some(client.pending(Topic::Committee(committee)).await?.cursor),
        ),
        (None, None) => client.inbox(session.public_key()?).await?.position,
    };
    let mut watch = client.watch(position);
    terminal::note(format!("watching {about}"));
    let mut printed = 0;
    loop {
        // Saved after printing, so a crash in between repeats events rather than losing them.
        if let Some(path) = &args.state {
            let position = watch.position().clone();
            files::write_json(
                path,
                &State { version: Version, network, about: about.clone(), position },
            )?;
        }
        if args.count.is_some_and(|count| printed >= count) {
            return Ok(());
        }
        match watch.next().await {
            Ok(events) => {
                events.iter().try_for_each(|event| session.print(event, || describe(event)))?;
                printed += events.len();
            }
            Err(Failure::Unknown(why)) => terminal::note(format!("still trying: {why}")),
            Err(refused) => return Err(refused.into()),
        }
    }
}

fn describe(event: &Event) -> String {
    let Event { committee, epoch, change, .. } = event;
    match change {
        Change::EpochActivated => format!("{committee}: epoch {epoch} is live"),
        Change::Item { subject, id, outcome } => {
            let kind = if *subject == Subject::Decision { "decision" } else { "proposal" };
            let what =
                if *outcome == Outcome::Open { "opened".into() } else { format!("is {outcome}") };
            format!("{committee}: {kind} {} {what} (epoch {epoch})", short(*id))
        }
    }
}
