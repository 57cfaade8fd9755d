//! An operator's commands for an executor: see what waits, and release or skip it.

use super::orders::{Order, OrderBook, Verdict};
use super::state::{self, Backlog, Obstacle, Saved};
use crate::clock::now_ms;
use crate::commands::decision;
use crate::describe::{count, short};
use crate::exit::usage;
use crate::hindsight::Hindsight;
use crate::session::Session;
use crate::verified::IdPrefix;
use crate::{edits, files, terminal};
use anyhow::{Result, ensure};
use quorate_protocol::{Id, Name, Subject};
use serde_json::json;
use std::path::{Path, PathBuf};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the approvals that are held, and the committees that cannot go on
    Status(Which),
    /// Have an approval paid although it rests on a key that was removed in an incident
    Release(Choice),
    /// Never give an approval to the program, whether it is held, failing or yet to come
    Skip(Choice),
    /// Accept that the credential's scope has changed, and what it hid is passed over
    Rescope(Which),
}

#[derive(clap::Args)]
pub struct Which {
    /// The executor's state file
    #[arg(long, value_name = "FILE")]
    state: PathBuf,
}

#[derive(clap::Args)]
pub struct Choice {
    #[command(flatten)]
    which: Which,
    /// The committee's name
    #[arg(value_parser = edits::name)]
    committee: Name,
    /// The decision's id, or its first digits
    #[arg(required_unless_present = "all_held")]
    id: Option<IdPrefix>,
    /// Every approval of the committee that `status` lists as held
    #[arg(long, conflicts_with = "id")]
    all_held: bool,
}

pub async fn run(session: &Session, command: Command) -> Result<()> {
    match command {
        Command::Status(Which { state }) => status(session, &state),
        Command::Release(choice) => release(session, choice).await,
        Command::Skip(choice) => skip(session, choice).await,
        Command::Rescope(Which { state }) => rescope(session, &state),
    }
}

/// The state as the executor will have it, once it has read the orders.
fn read(path: &Path) -> Result<Saved> {
    let (mut saved, orders): (Saved, _) = (files::read_checked(path)?, OrderBook::beside(path));
    orders.refresh()?;
    saved.committees.values_mut().for_each(|backlog| backlog.obey(&orders.get()));
    saved.committees.retain(|_, backlog| backlog.is_waiting() || !backlog.held.is_empty());
    Ok(saved)
}

fn status(session: &Session, path: &Path) -> Result<()> {
    let (committees, mut rows, mut json) = (read(path)?.committees, Vec::new(), Vec::new());
    for (committee, Backlog { queue, more_after, obstacle, held }) in &committees {
        let kind = match obstacle {
            None => "queued",
            Some(Obstacle::Unpinned) => "unpinned",
            Some(Obstacle::Frozen(_)) => "frozen",
            Some(Obstacle::Failing(_)) => "failing",
        };
        let why = obstacle.as_ref().map(Obstacle::to_string).unwrap_or_default();
        let mut add = |id: Id, kind: &str, why: &str| {
            rows.push([committee.to_string(), short(id), kind.into(), why.into()]);
            json.push(json!({"committee": committee, "id": id, "status": kind, "why": why}));
        };
        held.iter().for_each(|it| add(it.id, "held", &it.why));
        for (place, approval) in queue.iter().enumerate() {
            let is_own = place == 0 || kind == "frozen";
            add(approval.id, if is_own { kind } else { "queued" }, if is_own { &why } else { "" });
        }
        if more_after.is_some() {
            let why = if queue.is_empty() && obstacle.is_some() {
                &why
            } else {
                "any later ones are still in the feed"
            };
            rows.push([committee.to_string(), "...".into(), kind.into(), why.into()]);
            json.push(json!({"committee": committee, "id": null, "status": kind, "why": why}));
        }
    }
    session.print(&json!({"approvals": json}), || {
        terminal::listing(["COMMITTEE", "ID", "STATUS", "WHY"], rows, "nothing waits")
    })
}

impl Choice {
    /// The state is asked first, since the service may have lost what the executor still holds.
    async fn ids(&self, session: &Session) -> Result<Vec<Id>> {
        let (committee, mut saved) = (self.committee, read(&self.which.state)?);
        let is_ours = saved.follows.network == session.cluster()?.network;
        ensure!(is_ours, usage("that state file is of another network"));
        let Backlog { queue, held, .. } = saved.committees.remove(&committee).unwrap_or_default();
        let held = Vec::from_iter(held.iter().map(|it| it.id));
        let Some(prefix) = &self.id else {
            ensure!(!held.is_empty(), usage(format!("no approval of {committee} is held")));
            return Ok(held);
        };
        let known = held.into_iter().chain(queue.iter().map(|it| it.id));
        match Vec::from_iter(known.filter(|id| prefix.starts(*id)))[..] {
            [id] => Ok(vec![id]),
            _ => {
                // A mistyped id must not look like a payment that was stopped.
                let id = session.resolve(committee, Subject::Decision, prefix).await?;
                session.client()?.decision(committee, id).await?;
                terminal::note(
                    "WARNING: it does not wait in this executor: it is yet to come, or WAS ALREADY PAID",
                );
                Ok(vec![id])
            }
        }
    }

    fn order(&self, session: &Session, ids: &[Id], verdict: Verdict) -> Result<()> {
        let (committee, approvals) = (self.committee, count(ids.len(), "approval"));
        let (verb, done) = match verdict {
            Verdict::Skipped => ("Skip for good", "skipped"),
            Verdict::ReleasedIn(_) => ("Release", "released"),
        };
        session.confirm(&format!("{verb} {approvals} of {committee}?"))?;
        OrderBook::beside(&self.which.state)
            .add(ids, Order { committee, verdict, at_ms: now_ms() })?;
        session.print(&json!({"committee": committee, done: ids}), || {
            ids.iter()
                .map(|id| format!("{committee} decision {} is {done}\n", short(*id)))
                .collect()
        })
    }
}

async fn release(session: &Session, choice: Choice) -> Result<()> {
    let (ids, live) = (choice.ids(session).await?, session.live(choice.committee).await?.epoch);
    for id in &ids {
        let certificate = session.decision(choice.committee, *id).await?;
        terminal::note(decision::show(&certificate, &Hindsight::of(&certificate, live.clone())));
    }
    choice.order(session, &ids, Verdict::ReleasedIn(live.number()))
}

async fn skip(session: &Session, choice: Choice) -> Result<()> {
    let (ids, saved) = (choice.ids(session).await?, read(&choice.which.state)?);
    let mut queue = saved.committees.get(&choice.committee).into_iter().flat_map(|it| &it.queue);
    // An approval stays queued until the program has answered, and it may act long before that.
    if queue.any(|it| ids.contains(&it.id)) {
        terminal::note("WARNING: the program may have been given it, so it MAY ALREADY BE PAID");
    }
    choice.order(session, &ids, Verdict::Skipped)
}

fn rescope(session: &Session, path: &Path) -> Result<()> {
    let _lock = state::lock(path)?;
    let mut saved: Saved = files::read_checked(path)?;
    session.confirm("Pass over whatever the old scope hid, and the new one hides?")?;
    saved.bookmarks.values_mut().for_each(|it| *it = it.unnamed());
    files::write_checked(path, &saved)?;
    session.print(&json!({"state": path}), || {
        format!("{} now suits any scope, until its next run", path.display())
    })
}
