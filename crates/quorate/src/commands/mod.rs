//! One module for each command, with its arguments and its `run`.

mod alarms;
pub mod audit;
pub mod committee;
pub mod decision;
pub mod demo;
pub mod executor;
pub mod fleet;
pub mod inbox;
pub mod key;
pub mod offline;
pub mod payment;
pub mod plan;
pub mod profile;
mod prove;
pub mod relay;
pub mod rotation;
pub mod signer;
mod unfinished;
pub mod verify;
pub mod watch;

use crate::exit::Partly;
use crate::session::Session;
use crate::signing::Offline;
use crate::{describe, edits, results, terminal};
use anyhow::Result;
use quorate_client::Held;
use quorate_protocol::reply::{Gap, Items};
use quorate_protocol::{Id, Name, Subject, Topic};
use quorate_session::signing::Done;
use quorate_session::verified::IdPrefix;
use std::ops::ControlFlow;
use std::time::Duration;

/// One decision or proposal.
#[derive(clap::Args)]
pub struct Target {
    /// The committee's name
    #[arg(value_parser = edits::name)]
    committee: Name,
    /// The id, or its first digits
    id: IdPrefix,
}

impl Target {
    async fn resolve(&self, session: &Session, subject: Subject) -> Result<Id> {
        session.resolve(self.committee, subject, &self.id).await
    }
}

#[derive(clap::Args)]
pub struct Ballot {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    offline: Offline,
}

#[derive(clap::Args)]
pub struct Wait {
    #[command(flatten)]
    target: Target,
    /// Give up after this long, with exit code 6 [default: wait until it ends]
    #[arg(long, value_name = "DURATION", value_parser = edits::duration)]
    at_most: Option<Duration>,
}

impl Wait {
    /// Its exit code is acted on with nobody looking, so the digits must fit no other item.
    async fn resolve(&self, session: &Session, subject: Subject) -> Result<Id> {
        session.resolve_among(self.target.committee, subject, &self.target.id, true).await
    }

    async fn bound<T>(
        &self,
        wait: impl Future<Output = Result<T, quorate_protocol::Failure>>,
    ) -> Result<T> {
        let _progress = terminal::progress("waiting for the outcome", None);
        match tokio::time::timeout(self.at_most.unwrap_or(Duration::MAX), wait).await {
            Ok(ended) => Ok(ended?),
            Err(_) => Err(crate::exit::failure(quorate_protocol::Unknown::TimedOut).context(
                "no outcome came in time: it is still open, or its shard does not answer",
            )),
        }
    }
}

#[derive(clap::Args)]
#[group(skip)]
pub struct List {
    /// The committee's name
    #[arg(value_parser = edits::name)]
    committee: Name,
    /// Include those that have ended
    #[arg(long)]
    all: bool,
}

impl List {
    /// Hands over a page at a time, so that only what the caller keeps is held. Returns the gaps.
    async fn pages(&self, session: &Session, mut take: impl FnMut(Items)) -> Result<Vec<Gap>> {
        let client = session.client()?;
        if !self.all {
            take(client.pending(Topic::Committee(self.committee)).await?);
            return Ok(Vec::new());
        }
        let _progress = terminal::progress("reading the history", None);
        let take = |page| {
            take(page);
            ControlFlow::Continue(())
        };
        session.read_history(self.committee, take).await
    }
}

/// Goes under a list from the history.
fn missing_from_list(gaps: &[Gap]) -> String {
    let certain = gaps.iter().filter(|gap| describe::is_certain(gap));
    certain.map(|gap| format!("This list is incomplete: {}.\n", describe::gap(gap))).collect()
}

/// Follows a list from the history.
fn none_missing<'a>(gaps: impl IntoIterator<Item = &'a Gap>) -> Result<()> {
    let Some(gap) = gaps.into_iter().find(|gap| describe::is_certain(gap)) else { return Ok(()) };
    let summary = format!("this is incomplete: {}", describe::gap(gap));
    Err(Partly { code: crate::exit::UNKNOWN, summary }.into())
}

/// Prints the result, unless a file was written in its place.
fn print_done(session: &Session, done: Option<Done>) -> Result<()> {
    done.map_or(Ok(()), |done| results::print(session, &done))
}

/// Follows a printed result, on whose exit code a script may pay.
pub fn not_held(held: Option<&Held>) -> Result<()> {
    let Some(Held { why, remedy, .. }) = held else { return Ok(()) };
    let summary = format!("do not act on this approval: {why}. {remedy}");
    Err(Partly { code: crate::exit::HELD, summary }.into())
}

/// What stands for an empty list. Only a complete one may claim that there is nothing.
fn nothing(claim: &'static str, unreachable: &[quorate_protocol::ShardId]) -> &'static str {
    if unreachable.is_empty() { claim } else { "the shards that answered list none" }
}
