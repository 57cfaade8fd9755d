//! `quorate key replace`: one swap, in every committee that holds the old key.
//!
//! Committees share nothing, so each has its own proposal and its own result. The command looks at
//! what is pending before it proposes, which makes it safe to run again and the same for everyone.

use super::rotation::USUAL_LIFE_MS;
use crate::describe::{self, count};
use crate::exit::{self, usage};
use crate::session::{IN_FLIGHT, Session};
use crate::signing::{Act, Done, Offline, Signable, first_failure};
use crate::{edits, terminal};
use anyhow::Result;
use futures_util::{StreamExt, stream};
use quorate_crypto::PublicKey;
use quorate_rules::reply::ProposalView;
use quorate_rules::{Choice, Millis, Name, Topic};
use serde_json::json;
use std::sync::Arc;

#[derive(clap::Args)]
pub struct Args {
    /// The public key to retire
    #[arg(value_parser = quorate_keys::read_public_key)]
    old: PublicKey,
    /// The public key that takes its seats
    #[arg(value_parser = quorate_keys::read_public_key)]
    new: PublicKey,
    /// How long new proposals stay open [default: 3d]
    #[arg(long, value_name = "DURATION", value_parser = edits::millis)]
    life: Option<Millis>,
}

enum Plan {
    Sign(Vec<Signable>),
    Skip(String),
}

enum Step {
    Done(Box<Done>),
    Skipped(String),
}

pub async fn run(session: &Session, args: Args) -> Result<()> {
    if args.old == args.new {
        return Err(usage("the two keys are the same"));
    }
    let keys = session.signing_keys()?;
    let holders = session.client()?.committees(Some(args.old)).await?;
    let names: Vec<_> = holders.epochs.iter().map(|epoch| epoch.committee()).collect();
    let plans =
        each("checking committees", &names, |name| plan(session, &args, &keys, *name)).await;

    let seats: Vec<_> = plans
        .iter()
        .filter_map(|plan| match plan {
            Ok(Plan::Sign(items)) => items.first(),
            _ => None,
        })
        .map(|item| {
            let act = if matches!(item.act, Act::Propose { .. }) {
                "propose and approve"
            } else {
                "approve"
            };
            [
                item.epoch.committee().to_string(),
                format!("genesis {:.12}", item.epoch.genesis()),
                format!("epoch {} -> {}", item.epoch.number(), item.epoch.number() + 1),
                format!("{}'s seat", describe::holder(&args.old, [&*item.epoch])),
                act.into(),
            ]
        })
        .collect();
    if !seats.is_empty() {
        let question = format!("Sign in {}?", count(seats.len(), "committee"));
        terminal::note(format!(
            "REPLACE {}\n   WITH {}\nand change nothing else, in:\n{}",
            args.old,
            args.new,
            terminal::indent(&terminal::table(seats))
        ));
        session.confirm(&question)?;
    }
    let results = each("signing", plans, async |plan| carry_out(session, plan?).await).await;

    let rows = || names.iter().zip(&results);
    let json = rows().map(|(name, result)| match result {
        Ok(Step::Done(done)) => done.json(),
        Ok(Step::Skipped(why)) => json!({"committee": name, "skipped": why}),
        Err(why) => json!({"committee": name, "failure": exit::to_json(why)}),
    });
    let json = json!({"results": json.collect::<Vec<_>>(), "unreachable": holders.unreachable});
    session.print(&json, || {
        let line = |(name, result): (&Name, &Result<Step>)| match result {
            Ok(Step::Done(done)) => done.text() + "\n",
            Ok(Step::Skipped(why)) => format!("{name} is skipped: {why}\n"),
            Err(why) => format!("{name} FAILED: {why:#}\n"),
        };
        if names.is_empty() {
            "no committee holds the old key".into()
        } else {
            rows().map(line).collect()
        }
    })?;
    first_failure(results.iter().map(|result| result.as_ref().err()))?;
    super::all_reached(&holders.unreachable)
}

/// Works on many committees at once, with progress, and keeps their order.
async fn each<T, F: Future>(
    what: &str,
    items: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>,
    work: impl FnMut(T) -> F,
) -> Vec<F::Output> {
    let items = items.into_iter();
    let progress = terminal::progress(what, Some(items.len()));
    stream::iter(items).map(work).buffered(IN_FLIGHT).inspect(|_| progress.inc(1)).collect().await
}

async fn plan(session: &Session, args: &Args, keys: &[PublicKey], committee: Name) -> Result<Plan> {
    let view = session.live(committee).await?;
    let live = &view.epoch;
    let Some(seat) = live.seat_of(&args.old) else {
        return Ok(Plan::Skip("it no longer holds the old key".into()));
    };
    let mut config = live.config().clone();
    config.members[usize::from(seat)].key = args.new;
    let next = Arc::new(live.successor(config)?);
    let ours = |key: &&PublicKey| **key == args.new || live.weight_of(key) > 0;
    let keys: Vec<_> = keys.iter().filter(ours).collect();
    if keys.is_empty() {
        return Ok(Plan::Skip("you have no vote in it".into()));
    }
    let mut pending = session.client()?.pending(Topic::Committee(committee)).await?.proposals;
    pending.retain(|view| view.proposal.body.next == next);
    let Some(first) = pending.first() else {
        if keys.iter().all(|key| live.weight_of(key) == 0) {
            return Ok(Plan::Skip(
                "a voter must propose the swap before the new key consents".into(),
            ));
        }
        let terms = Offline::default().terms(&view, args.life, USUAL_LIFE_MS)?;
        return Ok(Plan::Sign(vec![Signable::new(live.clone(), Act::Propose { terms, next })]));
    };
    let awaited = format!("you have voted, and it is {}", describe::standing(first));
    // Two members may have proposed at once. Approving both lets either pass.
    let unvoted = |view: &ProposalView| {
        keys.iter().any(|key| view.votes.iter().all(|cast| cast.key != **key))
    };
    let approve = |ProposalView { proposal, .. }| {
        Signable::new(live.clone(), Act::VoteOnProposal { choice: Choice::Approve, proposal })
    };
    let items: Vec<_> = pending.into_iter().filter(unvoted).map(approve).collect();
    items.iter().try_for_each(Signable::check)?;
    Ok(if items.is_empty() { Plan::Skip(awaited) } else { Plan::Sign(items) })
}

async fn carry_out(session: &Session, plan: Plan) -> Result<Step> {
    let items = match plan {
        Plan::Sign(items) => items,
        Plan::Skip(why) => return Ok(Step::Skipped(why)),
    };
    let mut last = Ok(Step::Skipped(String::new()));
    for mut item in items {
        session.sign_confirmed(&mut item)?;
        last = match session.submit_one(&item).await {
            Ok(done) if matches!(item.act, Act::Propose { .. }) => session.approve_own(done).await,
            other => other,
        }
        .map(|done| Step::Done(done.into()));
        if matches!(&last, Ok(Step::Done(done)) if done.has_ended()) {
            break;
        }
    }
    last
}
