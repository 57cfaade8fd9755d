//! `quorate inbox`. It only points at things: each is verified and shown again before it is signed.

use super::all_reached;
use crate::describe::{self, count, from_now, short};
use crate::session::{IN_FLIGHT, Session};
use crate::terminal;
use anyhow::Result;
use futures_util::{StreamExt, stream};
use quorate_client::Client;
use quorate_rules::reply::{DecisionView, ProposalView};
use serde_json::json;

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
    inbox.proposals.sort_by_key(|view| view.proposal.body.terms.deadline_ms);
    if session.options.json {
        terminal::print_json(&json!({
            "decisions": inbox.decisions, "proposals": inbox.proposals, "unreachable": inbox.unreachable,
        }))?;
        return all_reached(&inbox.unreachable);
    }
    let decisions =
        stream::iter(&inbox.decisions).take(args.limit).map(|view| decision(client, view));
    let proposals =
        stream::iter(&inbox.proposals).take(args.limit).map(|view| proposal(client, view));
    let mut rows: Vec<_> = proposals.buffered(IN_FLIGHT).collect().await;
    rows.extend(decisions.buffered(IN_FLIGHT).collect::<Vec<_>>().await);
    let hidden = inbox.decisions.len() + inbox.proposals.len() - rows.len();
    let headings = ["KIND", "COMMITTEE", "ID", "APPROVALS", "EXPIRES", "ABOUT"];
    let mut text = terminal::listing(headings, rows, "nothing awaits this key");
    if hidden > 0 {
        text += &format!("... and {}; raise --limit", count(hidden, "more item"));
    }
    terminal::print(text)?;
    all_reached(&inbox.unreachable)
}

async fn decision(client: &Client, view: &DecisionView) -> [String; 6] {
    let about = match client.certificate(view.committee, view.id).await {
        Ok(certificate) => describe::preview(&certificate.open.body.payload),
        Err(why) => format!("({why})"),
    };
    let approvals = format!("{} of {}", view.tally.approvals, view.tally.threshold);
    [
        "decision".into(),
        view.committee.to_string(),
        short(view.id),
        approvals,
        from_now(view.deadline_ms),
        about,
    ]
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
    [
        "rotation".into(),
        next.committee().to_string(),
        short(view.id),
        approvals,
        from_now(terms.deadline_ms),
        about,
    ]
}
