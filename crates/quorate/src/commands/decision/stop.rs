//! `quorate decision stop`.

use crate::commands::print_done;
use crate::edits;
use crate::exit::usage;
use crate::session::Session;
use crate::signing::Offline;
use anyhow::{Context, Result};
use quorate_client::words::list;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Choice, Failure, Id, Name, Reference, Refusal, Subject};
use quorate_session::signing::{Act, Signable, Signing};
use quorate_session::verified::IdPrefix;

#[derive(clap::Args)]
#[group(skip)]
#[command(group(clap::ArgGroup::new("which").required(true)))]
pub struct Args {
    /// The committee's name
    #[arg(value_parser = edits::name)]
    committee: Name,
    /// The id, or its first digits
    #[arg(group = "which")]
    id: Option<IdPrefix>,
    /// Stop the decision that has this reference
    #[arg(long, group = "which", value_name = "TEXT", value_parser = Reference::pasted)]
    reference: Option<Reference>,
    #[command(flatten)]
    offline: Offline,
}

pub async fn run(
    session: &Session,
    Args { committee, id, reference, offline }: Args,
) -> Result<()> {
    let (id, found) = match reference {
        // Only the certificate proves which decision has the reference.
        Some(reference) => {
            session.find(committee, reference).await.map(|it| (it.open.body.id(), Ok(it)))?
        }
        None => {
            let digits = id.context("clap demands an id or a reference")?;
            let id = session.resolve(committee, Subject::Decision, &digits).await?;
            match session.decision(committee, id).await {
                Ok(certificate) => (id, Ok(certificate)),
                Err(why) => {
                    (id, Err(session.draft_unseen(committee, id, Choice::Withdraw, why).await?))
                }
            }
        }
    };
    let (epoch, opener) = match &found {
        Ok(certificate) => (certificate.epoch.clone(), certificate.open.body.opener),
        Err(Signable { epoch, act: Act::VoteUnseen { opener, .. }, .. }) => {
            (epoch.clone(), *opener)
        }
        Err(_) => unreachable!("that is what was drafted"),
    };
    let mut warning = "";
    if offline.signing() == Signing::Now {
        let keys = session.signing_keys()?;
        if !keys.iter().any(|key| epoch.is_stopper(key)) {
            let (number, stoppers) = (epoch.number(), list(&epoch.config().stoppers));
            return Err(usage(format!(
                "this key is not a stopper in epoch {number} of {committee}, which judges the decision; its stoppers: {stoppers}"
            )));
        }
        if keys.contains(&opener) {
            warning = "WARNING: you opened it, so this only withdraws it, and its reference can be used again.\n";
        }
    }
    let stop = async {
        let mut item = match found {
            Ok(certificate) => {
                session.draft_vote(certificate, Choice::Withdraw, offline.signing()).await?
            }
            Err(unseen) => unseen,
        };
        item.stop = true;
        session.ask_and_send_one(item, warning, &offline).await
    };
    match stop.await {
        Ok(done) => print_done(session, done),
        Err(why) => Err(with_next_step(why, session, committee, id).await),
    }
}

/// A stop that comes too late leaves its user with a payment that may still go out.
async fn with_next_step(
    why: anyhow::Error,
    session: &Session,
    committee: Name,
    id: Id,
) -> anyhow::Error {
    let Some(Failure::Refused(Refusal::DecisionEnded { tally })) = why.downcast_ref() else {
        return why;
    };
    let next_step = match tally.outcome {
        Outcome::Approved => format!(
            "it is NOT stopped. Unless it has been paid, `quorate rotation propose {committee} --freeze` still holds it"
        ),
        Outcome::Interrupted => {
            "nothing can approve it any more, but it may have been paid before".into()
        }
        // It may have been open when it was first read.
        Outcome::Withdrawn => match session.decision(committee, id).await.map(|it| it.stopper()) {
            Ok(Some(who)) => {
                format!("{who} has already stopped it, so it keeps its reference and is never paid")
            }
            Ok(None) => "its opener withdrew it, so its reference can be used again, with another payload or after a rotation".into(),
            Err(_) => {
                "`quorate decision show` says whether it was stopped or its opener withdrew it"
                    .into()
            }
        },
        _ => "it will not be paid, but its reference can be used again".into(),
    };
    why.context(next_step)
}
