//! An operator's commands for an executor: see what waits, and release or skip it.

use crate::commands::decision;
use crate::describe::{count, short};
use crate::exit::{Stop, usage};
use crate::session::Session;
use crate::{edits, terminal};
use anyhow::{Result, ensure};
use quorate_client::guards::Hindsight;
use quorate_client::now_ms;
use quorate_executor::Past;
use quorate_executor::machine::Stay;
use quorate_executor::record::{Approval, Obstacle, Order, Record, Ruling};
use quorate_executor::store::{Location, Overview};
use quorate_protocol::{Failure, Id, Name, Refusal, Subject};
use quorate_session::verified::IdPrefix;
use serde_json::json;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// How long a skip waits for the executor to end a payment that has started.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the approvals that are held, and the committees that cannot go on
    Status(Which),
    /// Have an approval paid although it is held, as for a key that was revoked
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
    #[arg(required_unless_present = "all_held", value_parser = with_digits)]
    id: Option<(IdPrefix, String)>,
    /// Every approval of the committee that `status` lists as held
    #[arg(long, conflicts_with = "id")]
    all_held: bool,
}

fn with_digits(text: &str) -> Result<(IdPrefix, String), String> {
    Ok((text.parse()?, text.trim().to_lowercase()))
}

pub async fn run(session: &Session, command: Command) -> Result<()> {
    match command {
        Command::Status(Which { state }) => status(session, &state),
        Command::Release(choice) => release(session, choice).await,
        Command::Skip(choice) => skip(session, choice).await,
        Command::Rescope(Which { state }) => rescope(session, &state),
    }
}

fn status(session: &Session, path: &Path) -> Result<()> {
    let (mut rows, mut json) = (Vec::new(), Vec::new());
    for (committee, it) in Overview::of(&Location::of(path)?)?.committees {
        let kind = match it.backlog.obstacle {
            None | Some(Obstacle::Slow) => "queued",
            Some(Obstacle::Unpinned) => "unpinned",
            Some(Obstacle::Frozen(_)) => "frozen",
            Some(Obstacle::Failing(_)) => "failing",
        };
        let why = it.backlog.obstacle.as_ref().map(Obstacle::to_string).unwrap_or_default();
        let mut add = |id: Option<Id>, kind: &str, why: &str| {
            rows.push([
                committee.to_string(),
                id.map_or("...".into(), short),
                kind.into(),
                why.into(),
            ]);
            json.push(json!({"committee": committee, "id": id, "status": kind, "why": why}));
        };
        for (approval, hold) in &it.held {
            let doubt = if approval.may_have_started { "; it MAY ALREADY BE PAID" } else { "" };
            add(Some(approval.id), "held", &format!("{}{doubt}", hold.why));
        }
        for (place, approval) in it.waiting.iter().enumerate() {
            let (kind, why) =
                if place == 0 || kind == "frozen" { (kind, &*why) } else { ("queued", "") };
            add(Some(approval.id), kind, why);
        }
        if it.backlog.more_after.is_some() {
            let is_first = it.waiting.is_empty() && !why.is_empty();
            add(None, kind, if is_first { &why } else { "any later ones are still in the feed" });
        }
    }
    session.print(&json!({"approvals": json}), || {
        terminal::listing(["COMMITTEE", "ID", "STATUS", "WHY"], rows, "nothing waits")
    })
}

impl Choice {
    /// The state is asked first, since the service may have lost what the executor still holds. An opener
    /// can make two ids with the digits that are shown, so those must fit nothing else in the history.
    async fn ids(&self, session: &Session, overview: &Overview) -> Result<Vec<Id>> {
        let network = session.cluster()?.network;
        let follows = overview.follows.filter(|it| it.network == network);
        let follows = follows.ok_or_else(|| usage("that state file is of another network"))?;
        let (committee, own) = (self.committee, overview.committees.get(&self.committee));
        let held = Vec::from_iter(own.iter().flat_map(|it| &it.held).map(|(it, _)| it.id));
        let Some((prefix, _)) = &self.id else {
            ensure!(!held.is_empty(), usage(format!("no approval of {committee} is held")));
            return Ok(held);
        };
        let known = held.into_iter().chain(own.iter().flat_map(|it| &it.waiting).map(|it| it.id));
        match Vec::from_iter(known.filter(|id| prefix.starts(*id)))[..] {
            [id] => {
                let whole = || format!("to mean the one in this state, give its whole id, {id}");
                match session.resolve_among(committee, Subject::Decision, prefix, true).await {
                    Ok(found) if found != id => {
                        Err(usage(format!("another id starts so too; {}", whole())))
                    }
                    Err(why) if !is_absent(&why) => Err(why.context(whole())),
                    _ => Ok(vec![id]),
                }
            }
            _ => {
                // A wrong state or a mistyped id must not look like a payment that was stopped.
                let shard = committee.shard(session.client()?.network().await?.shards.len() as u32);
                let other = format!(
                    "that state's executor does not pay for {committee}, of shard {shard}; see its --committee, --prefix and --part"
                );
                ensure!(
                    follows.selection().covers(&committee) && follows.takes(shard),
                    usage(other)
                );
                let id = session.resolve_among(committee, Subject::Decision, prefix, true).await?;
                session.client()?.decision(committee, id).await?;
                Ok(vec![id])
            }
        }
    }

    fn confirm(&self, session: &Session, verb: &str, approvals: usize) -> Result<()> {
        session.confirm(&format!("{verb} {} of {}?", count(approvals, "approval"), self.committee))
    }

    /// Returns once the order is stored, and a skipped payment no longer runs.
    fn order(&self, session: &Session, state: &Location, orders: &[Order]) -> Result<()> {
        let (ids, ruling) = (Vec::from_iter(orders.iter().map(|it| it.id)), orders[0].ruling);
        let committee = self.committee;
        let done = if ruling == Ruling::Skipped { "skipped" } else { "released" };
        let (mut store, began) = (state.open()?, Instant::now());
        let found = store.order(orders)?;
        let has_started = |found: &[Approval]| found.iter().any(|it| it.may_have_started);
        if found.len() < ids.len() {
            terminal::note(
                "WARNING: it does not wait in this executor: it is yet to come, or WAS ALREADY PAID",
            );
        }
        if ruling == Ruling::Skipped && has_started(&found) {
            terminal::note(
                "WARNING: the program may have been given it, so it MAY ALREADY BE PAID",
            );
            while has_started(&store.find(orders)?) && state.try_lock()?.is_none() {
                let late = "the skip is stored, but the executor has yet to end that payment";
                ensure!(began.elapsed() < PATIENCE, Stop::Undecided(late.into()));
                std::thread::sleep(Duration::from_millis(20));
            }
        }
        session.print(&json!({"committee": committee, done: ids}), || {
            ids.iter()
                .map(|id| format!("{committee} decision {} is {done}\n", short(*id)))
                .collect()
        })
    }
}

fn is_absent(why: &anyhow::Error) -> bool {
    use Refusal::{Interrupted, NoSuchCommittee, NoSuchItem, PastRetention};
    matches!(
        why.downcast_ref(),
        Some(Failure::Refused(Interrupted | NoSuchCommittee | NoSuchItem | PastRetention))
    )
}

async fn release(session: &Session, choice: Choice) -> Result<()> {
    let state = Location::of(&choice.which.state)?;
    let overview = Overview::of(&state)?;
    let ids = choice.ids(session, &overview).await?;
    let committee = choice.committee;
    let live = session.live(committee).await?.epoch;
    let (ruling, at_ms) = (Ruling::ReleasedIn(live.number()), session.shard_time(committee).await?);
    let held = overview.committees.get(&committee).into_iter().flat_map(|it| &it.held);
    let held = BTreeMap::from_iter(held.map(|(it, hold)| (it.id, hold)));
    let (mut orders, mut past) = (Vec::new(), Past(vec![live.clone()]));
    for id in ids {
        ensure!(!overview.skips(id), usage(format!("{id} has been skipped, and that is final")));
        let certificate = session.decision(committee, id).await?;
        terminal::note(decision::show(&certificate, &Hindsight::of(&certificate, live.clone())));
        let excused = Some(Vec::from_iter(certificate.revoked_keys(&live)));
        let (oldest, captured) = (past.oldest().clone(), certificate.epoch.number());
        past.0.extend(session.ancestors(oldest, captured).await?);
        let answered = Some(past.grounds_for_holding(&certificate));
        let order = Order { committee, id, ruling, at_ms, excused, answered };
        orders.push(held.get(&id).into_iter().fold(order, |order, hold| order.answering(hold)));
    }
    choice.confirm(session, "Release", orders.len())?;
    choice.order(session, &state, &orders)
}

async fn skip(session: &Session, choice: Choice) -> Result<()> {
    let state = Location::of(&choice.which.state)?;
    let overview = Overview::of(&state)?;
    let confirm = |approvals| choice.confirm(session, "Skip for good", approvals);
    // To search a long history takes longer than a payment.
    let stay = match &choice.id {
        Some((_, digits)) if digits.parse::<Id>().is_err() => {
            confirm(1)?;
            let stay = state.stay(&Stay { committee: choice.committee, digits: digits.clone() });
            Some(stay.inspect_err(|why| {
                terminal::note(format!("{why:#}; it may be paid during the search"))
            }))
        }
        _ => None,
    };
    let ids = choice.ids(session, &overview).await?;
    if stay.is_none() {
        confirm(ids.len())?;
    }
    let (committee, ruling, at_ms) = (choice.committee, Ruling::Skipped, now_ms());
    let order = |id| Order { committee, id, ruling, at_ms, excused: None, answered: None };
    choice.order(session, &state, &Vec::from_iter(ids.into_iter().map(order)))
}

fn rescope(session: &Session, path: &Path) -> Result<()> {
    let state = Location::of(path)?;
    let (mut store, _lock, mut changes) = (state.open()?, state.lock()?, Vec::new());
    session.confirm("Pass over whatever the old scope hid, and the new one hides?")?;
    store.read(|record| {
        if let Record::Bookmark(shard, bookmark) = record {
            let record = Record::Bookmark(shard, bookmark.unnamed().starting_here().into());
            changes.push((record.key(), Some(record)));
        }
    })?;
    store.save(changes)?;
    session.print(&json!({"state": path}), || {
        format!("{} now suits any scope, until its next run", path.display())
    })
}
