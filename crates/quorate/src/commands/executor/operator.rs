//! An operator's commands for an executor: see what waits, and release or skip it.

use crate::commands::decision;
use crate::describe::{count, short};
use crate::session::Session;
use crate::{edits, terminal};
use anyhow::Result;
use quorate_client::guards::Hindsight;
use quorate_daemons::executor::Operator;
use quorate_executor::record::{Obstacle, Order, ReferenceHash, Ruling};
use quorate_executor::store::{Location, Overview};
use quorate_protocol::proof::Certificate;
use quorate_protocol::{Epoch, Id, Name, Reference};
use quorate_session::verified::IdPrefix;
use serde_json::json;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the approvals that are held, and the committees that cannot go on
    Status(Which),
    /// Have an approval paid although it is held, as for a key that was revoked
    Release(Choice),
    /// Never give an approval to the program, whether it is held, failing or yet to come
    Skip {
        #[command(flatten)]
        choice: Choice,
        /// Its reference, if neither the state nor the service knows that any more
        #[arg(long, value_name = "TEXT", value_parser = Reference::pasted, conflicts_with = "all_held")]
        reference: Option<Reference>,
        /// The same, for a decision that had none
        #[arg(long, conflicts_with = "reference")]
        no_reference: bool,
    },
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
        Command::Skip { choice, reference, no_reference } => {
            let is_stated = no_reference || reference.is_some();
            let stated = is_stated.then(|| ReferenceHash::of(choice.committee, &reference));
            skip(session, choice, stated).await
        }
        Command::Rescope(Which { state }) => rescope(session, &state),
    }
}

fn status(session: &Session, path: &Path) -> Result<()> {
    let (mut rows, mut json) = (Vec::new(), Vec::new());
    for (committee, it) in Overview::of(&Location::of(path)?)?.committees {
        let kind = match it.backlog.obstacle {
            None | Some(Obstacle::Slow) => "queued",
            Some(Obstacle::Unpinned) => "unpinned",
            Some(Obstacle::Frozen(_) | Obstacle::Revoking | Obstacle::Restored) => "frozen",
            Some(Obstacle::Failing(_)) => "failing",
        };
        let words = |it: &Obstacle| it.held(committee).map_or(it.to_string(), |it| it.to_string());
        let why = it.backlog.obstacle.as_ref().map(words).unwrap_or_default();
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
    async fn ids(&self, operator: &Operator<'_>) -> Result<Vec<Id>> {
        operator.resolve(self.committee, self.id.as_ref().map(|(prefix, _)| prefix)).await
    }

    fn confirm(&self, session: &Session, verb: &str, approvals: usize) -> Result<()> {
        session.confirm(&format!("{verb} {} of {}?", count(approvals, "approval"), self.committee))
    }

    /// Returns once the order is stored, and a skipped payment no longer runs.
    fn order(&self, session: &Session, operator: &Operator<'_>, orders: &[Order]) -> Result<()> {
        let (ids, ruling) = (Vec::from_iter(orders.iter().map(|it| it.id)), orders[0].ruling);
        let committee = self.committee;
        let done = if ruling == Ruling::Skipped { "skipped" } else { "released" };
        let stored = operator.order(orders)?;
        if !stored.all_wait {
            terminal::note(
                "WARNING: it does not wait in this executor: it is yet to come, or WAS ALREADY PAID",
            );
        }
        if stored.may_be_paid {
            terminal::note(
                "WARNING: the program may have been given it, so it MAY ALREADY BE PAID",
            );
            stored.await_payments()?;
        }
        session.print(&json!({"committee": committee, done: ids}), || {
            ids.iter()
                .map(|id| format!("{committee} decision {} is {done}\n", short(*id)))
                .collect()
        })
    }
}

async fn release(session: &Session, choice: Choice) -> Result<()> {
    let operator = Operator::open(session, &choice.which.state)?;
    let ids = choice.ids(&operator).await?;
    let show = |it: &Certificate, live: &Arc<Epoch>| {
        terminal::note(decision::show(it, &Hindsight::of(it, live.clone())))
    };
    let orders = operator.draft_releases(choice.committee, ids, show).await?;
    choice.confirm(session, "Release", orders.len())?;
    choice.order(session, &operator, &orders)
}

async fn skip(session: &Session, choice: Choice, stated: Option<ReferenceHash>) -> Result<()> {
    let operator = Operator::open(session, &choice.which.state)?;
    let confirm = |approvals| choice.confirm(session, "Skip for good", approvals);
    // To search a long history takes longer than a payment.
    let stay = match &choice.id {
        Some((_, digits)) if digits.parse::<Id>().is_err() => {
            confirm(1)?;
            let stay = operator.stay(choice.committee, digits);
            Some(stay.inspect_err(|why| {
                terminal::note(format!("{why:#}; it may be paid during the search"))
            }))
        }
        _ => None,
    };
    let ids = choice.ids(&operator).await?;
    if stay.is_none() {
        confirm(ids.len())?;
    }
    let mut orders = operator.draft_skips(choice.committee, ids).await?;
    orders.iter_mut().for_each(|it| it.reference = it.reference.or(stated));
    choice.order(session, &operator, &orders)
}

fn rescope(session: &Session, path: &Path) -> Result<()> {
    Operator::rescope(path, || {
        session.confirm("Pass over whatever the old scope hid, and the new one hides?")
    })?;
    session.print(&json!({"state": path}), || {
        format!("{} now suits any scope, until its next run", path.display())
    })
}
