//! `quorate key replace`: one swap, in every committee that holds the old key.
//!
//! Committees share nothing, so each has its own proposal and its own result. The command looks at
//! what is pending before it proposes, which makes it safe to run again and the same for everyone.
//!
//! A proposer may withdraw, so a thief with the old key could propose the swap first, collect the
//! approvals, and take them away. A proposal by the old key therefore never stands in for our own.

use super::rotation::USUAL_LIFE_MS;
use crate::describe::{self, count};
use crate::exit::{self, usage};
use crate::hindsight::Lingering;
use crate::session::{IN_FLIGHT, Session};
use crate::signing::{Act, Done, Offline, Signable};
use crate::{edits, terminal};
use anyhow::Result;
use futures_util::{StreamExt, stream};
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{Outcome, ProposalView};
use quorate_protocol::{Choice, Millis, Name, Topic};
use serde_json::json;
use std::{cmp::Reverse, sync::Arc};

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

/// What to do in one committee.
#[derive(Default)]
struct Plan {
    /// Approvals, and last any proposal of our own.
    items: Vec<Signable>,
    /// Why there are none.
    skipped: String,
    frozen: bool,
    lingering: Vec<Lingering>,
    warnings: String,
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
    review(session, &args, &plans.iter().flatten().collect::<Vec<_>>())?;
    let results = each("signing", plans, async |plan| {
        let plan = plan?;
        anyhow::Ok((carry_out(session, &args, &plan.items).await.transpose()?, plan))
    })
    .await;

    let rows = || names.iter().zip(&results);
    let json = rows().map(|(name, result)| match result {
        Ok((done, plan)) => {
            let skipped = || json!({"committee": name, "skipped": plan.skipped});
            let mut json = done.as_ref().map_or_else(skipped, Done::json);
            (json["frozen"], json["lingering"]) = (json!(plan.frozen), json!(plan.lingering));
            json
        }
        Err(why) => json!({"committee": name, "failure": exit::to_json(why)}),
    });
    let json = json!({"results": json.collect::<Vec<_>>(), "unreachable": holders.unreachable});
    session.print(&json, || {
        let lines = rows().map(|(name, result)| match result {
            Ok((Some(done), _)) => done.text(),
            Ok((None, plan)) => format!("{name} is skipped: {}\n", plan.skipped),
            Err(why) => format!("{name} {}: {why:#}\n", exit::label(why)),
        });
        match names.len() {
            0 => super::nothing("no committee holds the old key", &holders.unreachable).into(),
            _ => lines.collect(),
        }
    })?;
    super::all_reached(&holders.unreachable)?;
    exit::conclude(results.iter().filter_map(|result| match result {
        Ok((done, _)) => done.as_ref().map(Done::code),
        Err(why) => Some(exit::code(why)),
    }))
}

/// Shows the plans, and asks if there is anything to sign.
fn review(session: &Session, args: &Args, plans: &[&Plan]) -> Result<()> {
    let seat = |item: &Signable| {
        let proposes = matches!(item.act, Act::Propose { .. });
        [
            item.epoch.committee().to_string(),
            format!("genesis {:.12}", item.epoch.genesis()),
            format!("epoch {} -> {}", item.epoch.number(), item.epoch.number() + 1),
            format!("{}'s seat", describe::holder(&args.old, [&*item.epoch])),
            if proposes { "propose and approve" } else { "approve" }.into(),
        ]
    };
    let seats: Vec<_> = plans.iter().filter_map(|plan| plan.items.last()).map(seat).collect();
    let warnings: String = plans.iter().map(|plan| &*plan.warnings).collect();
    if seats.is_empty() {
        warnings.lines().for_each(terminal::note);
        return Ok(());
    }
    let question = format!("Sign in {}?", count(seats.len(), "committee"));
    terminal::note(format!(
        "REPLACE {}\n   WITH {}\nand change nothing else, in:\n{}{warnings}",
        args.old,
        args.new,
        terminal::indent(&terminal::table(seats))
    ));
    session.confirm(&question)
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
    let Some(seat) = live.seat_of(&args.old).map(usize::from) else {
        return Ok(Plan { skipped: "it no longer holds the old key".into(), ..Plan::default() });
    };
    let lingering = session.lingering(live, &[args.old]).await?;
    let mut warnings = Lingering::warning(&lingering, &live.members()[seat]).unwrap_or_default();
    let frozen = live.config().frozen;
    if frozen {
        warnings += &format!("WARNING: {committee} is FROZEN, and stays so.\n");
    }
    let mut plan = Plan { frozen, lingering, warnings, ..Plan::default() };

    let mut config = live.config().clone();
    config.members[seat].key = args.new;
    let next = Arc::new(live.successor(config)?);
    let ours = |key: &&PublicKey| **key == args.new || live.weight_of(key) > 0;
    let keys: Vec<_> = keys.iter().filter(ours).collect();
    if keys.is_empty() {
        return Ok(Plan { skipped: "you have no vote in it".into(), ..plan });
    }
    let mut pending = session.client()?.pending(Topic::Committee(committee)).await?.proposals;
    pending.retain(|view| view.proposal.body.next == next);
    let (by_old_key, firm): (Vec<_>, Vec<_>) =
        pending.iter().partition(|view| view.proposal.body.proposer == args.old);
    // The old key may be honest, and its vote needed. It cannot make us sign for a heap of its own.
    let by_old_key = by_old_key.into_iter().min_by_key(|view| Reverse(view.votes.len()));
    let unvoted = |view: &&ProposalView| {
        keys.iter().any(|key| view.votes.iter().all(|cast| cast.key != **key))
    };
    let approve = |view: &ProposalView| {
        let act = Act::VoteOnProposal { choice: Choice::Approve, proposal: view.proposal.clone() };
        Signable::new(live.clone(), act)
    };
    // Two members may have proposed at once. Approving both lets either pass.
    let candidates = by_old_key.into_iter().chain(firm.iter().copied());
    let mut items: Vec<_> = candidates.filter(unvoted).map(approve).collect();
    let mut voters = keys.iter().filter(|key| live.weight_of(key) > 0);
    if firm.is_empty() && voters.any(|key| **key != args.old || pending.is_empty()) {
        let terms = Offline::default().terms(&view, args.life, USUAL_LIFE_MS)?;
        items.push(Signable::new(live.clone(), Act::Propose { terms, next }));
    } else if firm.is_empty() && by_old_key.is_some() {
        plan.warnings += &format!(
            "WARNING: in {committee} only the old key has proposed this, and it can withdraw. Run this again after another voter has.\n"
        );
    }
    items.iter().try_for_each(Signable::check)?;
    let skipped = match firm.first().or(by_old_key.as_ref()) {
        Some(view) => format!("you have voted, and it is {}", describe::standing(view)),
        None => "a voter must propose the swap before the new key consents".into(),
    };
    Ok(Plan { items, skipped, ..plan })
}

/// The result of the proposal that executed, or else of the last that took a signature of ours.
async fn carry_out(session: &Session, args: &Args, items: &[Signable]) -> Option<Result<Done>> {
    let mut result: Option<Result<Done>> = None;
    for item in items {
        result = Some(match (result, sign_and_submit(session, args, item.clone()).await) {
            (_, Ok(done)) if done.outcome() == Some(Outcome::Executed) => return Some(Ok(done)),
            (Some(Ok(done)), Err(why)) => Ok(Done { setback: Some(why), ..done }),
            (Some(Err(earlier)), Err(_)) if exit::code(&earlier) == exit::UNKNOWN => Err(earlier),
            (_, latest) => latest,
        });
    }
    result
}

async fn sign_and_submit(session: &Session, args: &Args, mut item: Signable) -> Result<Done> {
    if !matches!(item.act, Act::Propose { .. }) {
        session.sign_confirmed(&mut item)?;
        return session.submit_one(&item).await;
    }
    let voters = session.signers()?.iter().filter(|it| item.may_sign(&it.public_key()).is_ok());
    if let Some(proposer) = voters.min_by_key(|signer| signer.public_key() == args.old) {
        item.sign(proposer.as_ref())?;
    }
    Ok(session.approve_own(session.submit_one(&item).await?).await)
}
