//! `quorate decision trace`: what became of a reference, step by step.

use crate::describe::{self, exact_time, past_holder, short};
use crate::edits;
use crate::exit::{Partly, UNKNOWN};
use crate::session::Session;
use crate::terminal::{indent, table};
use anyhow::Result;
use quorate_client::Held;
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Choice, Epoch, Millis, Name, Reference};
use quorate_relay::status::RelayClient;
use quorate_session::decisions::{Verdict, votes};
use serde::Serialize;
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    /// The committee's name
    #[arg(value_parser = edits::name)]
    committee: Name,
    /// What its opener gave to `decision open --reference`
    #[arg(value_parser = Reference::pasted)]
    reference: Reference,
    /// Also ask the `quorate relay` at this address whether it was paid
    #[arg(long, env = "QUORATE_RELAY", value_name = "URL")]
    relay: Option<String>,
}

/// The open, or one vote.
#[derive(Serialize)]
struct Step<'a> {
    /// When its shard logged it. A decision that an old release archived has no times for its votes.
    at_ms: Option<Millis>,
    by: String,
    deed: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'a str>,
}

pub async fn run(session: &Session, Args { committee, reference, relay }: Args) -> Result<()> {
    let certificate = session.find(committee, reference.clone()).await?;
    let verdict = session.verdict(&certificate).await?;
    let (open, steps) = (&certificate.open.body, steps(&certificate, &verdict.live));
    let (payment, standing) = (
        session.payment(&certificate.epoch, &verdict.live, open),
        standing(&certificate, &verdict),
    );
    let ask = async |url: &str| {
        let relay = RelayClient::new(url)?;
        let status = relay.status(committee, &reference).await?;
        crate::commands::payment::verify(session, &relay, &status).await.map(|()| status)
    };
    // What the service knows is printed even if the relay is away.
    let is_vault = payment.is_some() || verdict.live.config().policy.is_some();
    let asked = match relay.as_ref().filter(|_| is_vault) {
        Some(url) => ask(url).await.map(Some),
        None => Ok(None),
    };
    let status = asked.as_ref().ok().and_then(Option::as_ref);
    let is_payable = certificate.outcome == Outcome::Approved && payment.is_some();
    let paid = match status {
        Some(status) => format!("\nThe payment is {status}."),
        None if is_payable && relay.is_none() => {
            "\nPass --relay URL to see whether it was paid.".into()
        }
        None => String::new(),
    };
    let json = json!({
        "committee": committee, "reference": reference, "id": open.id(), "payment": payment, "steps": steps,
        "outcome": certificate.outcome, "stopped_by": certificate.stopper(), "held": verdict.held, "relay": status,
    });
    session.print(&json, || {
        let row = |step: &Step| {
            let reason =
                step.reason.map(|it| format!(": {}", describe::reason(it))).unwrap_or_default();
            [
                step.at_ms.map_or("-".into(), exact_time),
                format!("{} {} it{reason}", step.by, step.deed),
            ]
        };
        let (_, reference) = describe::reference(&reference);
        format!(
            "{committee} {reference} is decision {}\n{}{}{standing}{paid}",
            short(open.id()),
            describe::payment(payment.clone()),
            indent(&table(steps.iter().map(row)))
        )
    })?;
    let unknown = |why| Partly {
        code: UNKNOWN,
        summary: format!("whether it was paid is not known: {why:#}"),
    };
    Ok(asked.map(drop).map_err(unknown)?)
}

fn steps<'a>(certificate: &'a Certificate, live: &Epoch) -> Vec<Step<'a>> {
    let name = |key| past_holder(key, &certificate.epoch, live);
    let vote = |(nth, (choice, by)): (usize, (Choice, &'a quorate_protocol::Endorsement))| Step {
        at_ms: certificate.voted_ms.get(nth).copied(),
        by: name(&by.key),
        deed: match choice {
            Choice::Approve => "approved",
            Choice::Withdraw if certificate.stopper().is_some() => "stopped",
            Choice::Withdraw => "withdrew",
            Choice::Reject | Choice::Veto => "rejected",
        },
        reason: by.signature.reason(),
    };
    let mut steps = Vec::from_iter(certificate.votes().enumerate().map(vote));
    steps.sort_by_key(|it| it.at_ms);
    let (at_ms, by) = (Some(certificate.opened_ms), name(&certificate.open.body.opener));
    steps.insert(0, Step { at_ms, by, deed: "opened", reason: None });
    steps
}

/// Where it stands, and whom or what it waits for.
fn standing(certificate: &Certificate, verdict: &Verdict) -> String {
    if let Some(Held { why, remedy, .. }) = &verdict.held {
        return format!("It is approved, but HELD, since {why}. {remedy}");
    }
    match certificate.outcome {
        Outcome::Open => {
            let (cast, jury) = (votes(certificate), certificate.jury().ok());
            let unmet = jury.iter().flat_map(|it| it.clauses(&cast)).filter_map(describe::unmet);
            let mut needs = Vec::from_iter(unmet.map(|(_, lack)| lack));
            if needs.is_empty() {
                let voters = jury.iter().flat_map(|it| it.members());
                let silent = voters.filter(|it| cast.iter().all(|cast| cast.key != it.key));
                needs.push(format!("the votes of {}", describe::list(silent.map(|it| it.name))));
            }
            let deadline = describe::moment(certificate.open.body.terms.deadline_ms);
            format!("It is open until {deadline}, and waits for {}.", needs.join("; and for "))
        }
        outcome => quorate_client::words::standing(outcome, certificate.stopper(), None),
    }
}
