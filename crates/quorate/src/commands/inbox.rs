//! `quorate inbox`. It only points at things: each is verified and shown again before it is signed.

use super::nothing;
use crate::describe::{self, count, from_now, short};
use crate::session::Session;
use crate::terminal;
use anyhow::Result;
use futures_util::{StreamExt, stream};
use quorate_client::Client;
use quorate_client::guards::{Hindsight, reports_beside_decision};
use quorate_protocol::Failure;
use quorate_protocol::reply::{DecisionView, ProposalView};
use quorate_session::IN_FLIGHT;
use quorate_session::error::all_reached;
use serde_json::{Value, json};

#[derive(clap::Args)]
pub struct Args {
    /// Show this many of each kind, the most urgent first; --json always has them all
    #[arg(long, default_value_t = 50, value_name = "N")]
    limit: usize,
}

pub async fn run(session: &Session, args: Args) -> Result<()> {
    let client = session.client()?;
    let mut inbox = client.inbox(session.public_key()?).await?;
    inbox.decisions.sort_by_key(|view| view.deadline_ms);
    inbox
        .proposals
        .sort_by_key(|view| view.executes_ms().unwrap_or(view.proposal.body.terms.deadline_ms));
    if session.options.json {
        let decisions = stream::iter(&inbox.decisions).map(|view| decision_json(client, view));
        let decisions: Vec<_> = decisions.buffered(IN_FLIGHT).collect().await;
        terminal::print_json(&json!({
            "decisions": decisions, "proposals": inbox.proposals, "unreachable": inbox.unreachable,
        }))?;
        return all_reached(&inbox.unreachable);
    }
    let decisions =
        stream::iter(&inbox.decisions).take(args.limit).map(|view| decision(session, client, view));
    let proposals =
        stream::iter(&inbox.proposals).take(args.limit).map(|view| proposal(client, view));
    let mut rows: Vec<_> = proposals.buffered(IN_FLIGHT).collect().await;
    let (decisions, warnings): (Vec<_>, String) = decisions.buffered(IN_FLIGHT).unzip().await;
    rows.extend(decisions);
    let hidden = inbox.decisions.len() + inbox.proposals.len() - rows.len();
    let headings = ["KIND", "COMMITTEE", "ID", "APPROVALS", "EXPIRES", "ABOUT"];
    let empty = nothing("nothing awaits this key", &inbox.unreachable);
    let mut text = terminal::listing(headings, rows, empty);
    if hidden > 0 {
        text += &format!("... and {}; raise --limit\n", count(hidden, "more item"));
    }
    terminal::print(text + &warnings)?;
    all_reached(&inbox.unreachable)
}

/// Why to think twice about it. That takes its certificate only if the committee has rotated or has reports.
async fn doubts(client: &Client, view: &DecisionView) -> Vec<String> {
    let read = async {
        let reports = client.reports(view.committee).await?;
        let live = reports.epoch.clone();
        if live.number() == view.tally.epoch && reports.keys.is_empty() {
            return Ok(Vec::new());
        }
        let certificate = client.certificate(view.committee, view.id).await?;
        let hindsight = Hindsight::of(&certificate, live);
        let mut doubts = hindsight.doubts(&certificate.epoch, &certificate.open.body.opener);
        doubts.extend(reports_beside_decision(&certificate, &reports));
        Ok::<_, Failure>(doubts)
    };
    read.await.unwrap_or_else(|why| vec![format!("its keys could not be checked: {why}")])
}

async fn decision_json(client: &Client, view: &DecisionView) -> Value {
    let mut json = json!(view);
    json["warnings"] = doubts(client, view).await.into();
    json
}

/// Its row, and its warnings.
async fn decision(
    session: &Session,
    client: &Client,
    view: &DecisionView,
) -> ([String; 6], String) {
    let (committee, id) = (view.committee, short(view.id));
    let read = async {
        let it = client.certificate(committee, view.id).await?;
        let live = match it.epoch.config().policy {
            Some(_) => client.committee(committee).await?.epoch,
            None => it.epoch.clone(),
        };
        let payment = session.payment(&it.epoch, &live, &it.open.body).unwrap_or_default();
        let about = payment.words.unwrap_or_else(|| describe::preview(&it.open.body.payload));
        Ok::<_, Failure>((about, payment.warning))
    };
    let (about, doubt) = read.await.unwrap_or_else(|why| (format!("({why})"), None));
    let warning = |doubt: &String| format!("WARNING: {committee} {id}: {doubt}\n");
    let warnings = doubts(client, view).await.iter().chain(&doubt).map(warning).collect();
    let approvals = describe::approvals(view);
    let expires = from_now(view.deadline_ms);
    (["decision".into(), committee.to_string(), id, approvals, expires, about], warnings)
}

async fn proposal(client: &Client, view: &ProposalView) -> [String; 6] {
    let (next, terms) = (&view.proposal.body.next, view.proposal.body.terms);
    let about = match client.committee(next.committee()).await {
        Ok(live) if next.follows(&live.epoch) => {
            describe::change_summary(live.epoch.config(), next.config())
        }
        Ok(_) => "(it has just ended)".into(),
        Err(why) => format!("({why})"),
    };
    let approvals = format!("{} of {}", view.tally.old_weight, view.tally.old_needed);
    let kind = if view.lock.is_some_and(|lock| lock.recovery) { "RECOVERY" } else { "rotation" };
    let (ends, about) = match view.executes_ms() {
        Some(at) => (at, format!("APPROVED, and executes then unless vetoed: {about}")),
        None => (terms.deadline_ms, about),
    };
    [kind.into(), next.committee().to_string(), short(view.id), approvals, from_now(ends), about]
}
