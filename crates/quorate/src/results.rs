//! What became of signed items, as text, as JSON and as an exit code.

use crate::commands::not_held;
use crate::describe::{self, short};
use crate::exit::{self, Partly};
use crate::session::Session;
use crate::terminal::indent;
use anyhow::Result;
use quorate_protocol::reply::{Opened, Outcome};
use quorate_protocol::{Clearance, Reply};
use quorate_session::error::{KeyVote, Votes};
use quorate_session::signing::{Act, Done};
use serde_json::{Value, json};

pub fn json(done: &Done) -> Value {
    let mut json = match &done.reply {
        Reply::Opened(Opened { tally, .. }) | Reply::Voted(tally) => json!(tally),
        Reply::Proposal(view) => json!({
            "epoch": view.proposal.body.next.number(), "outcome": view.outcome, "tally": view.tally,
            "lock": view.lock,
        }),
        Reply::Reports(reports) => json!({
            "epoch": reports.epoch.number(), "stopped": done.has_stopped(),
            "weight": done.weight_in(reports), "stop_threshold": reports.stop_threshold,
        }),
        Reply::Ordered { roster_version } => json!({"roster_version": roster_version}),
        _ => json!({"epoch": 1, "genesis": done.item.epoch.genesis()}),
    };
    json["committee"] = json!(done.item.epoch.committee());
    if let Some(id) = done.id() {
        json["id"] = json!(id);
    }
    if let Act::Open { reference: Some(reference), .. } = &done.item.act {
        json["reference"] = json!(reference);
        json["opened_before"] = done.first_opened().is_some().into();
    }
    if let Act::Order { order, .. } = &done.item.act {
        json["order"] = json!(order);
    }
    if !done.votes.0.is_empty() {
        json["keys"] = votes_json(&done.votes);
    }
    if let Some(why) = &done.setback {
        json["failure"] = exit::to_json(why);
    }
    json
}

/// Ends in a newline.
pub fn text(done: &Done) -> String {
    let committee = done.item.epoch.committee();
    let id = done.id().map(short).unwrap_or_default();
    let headline = match (&done.reply, &done.item.act) {
        (Reply::Opened(Opened { tally, .. }) | Reply::Voted(tally), _) => {
            format!("{committee} decision {id} is {}", describe::tally(tally))
        }
        (Reply::Proposal(view), _) => {
            format!("{committee} proposal {id} is {}", describe::standing(view))
        }
        (Reply::Reports(it), _) if it.epoch.config().frozen => {
            format!("{committee} is FROZEN, in epoch {}", it.epoch.number())
        }
        (Reply::Reports(_), _) if done.has_stopped() == Some(true) => {
            format!("{committee} has revoked the key")
        }
        (Reply::Reports(it), _) => format!(
            "{committee} has {} of the {} reports that freeze it",
            done.weight_in(it),
            it.stop_threshold
        ),
        (_, Act::Order { order, .. }) => {
            format!("accepted: {}", crate::signing::review::order(order))
        }
        _ => format!("founded {committee} with genesis {}", done.item.epoch.genesis()),
    };
    let setback = done.setback.as_ref().map(|why| indent(&format!("but {why:#}")));
    let before = done
        .first_opened()
        .map(|_| indent("It was opened before, with this reference and payload."));
    let is_held = matches!(&done.reply, Reply::Committee(it) if it.revocation == Some(quorate_protocol::reply::Revocation::Lost));
    let held = is_held.then(|| {
        indent(&format!(
            "This fleet was restored or began on emptied disks, so its approvals are HELD until `quorate rotation propose {committee} --pardon lost`."
        ))
    });
    format!(
        "{headline}\n{}{}{}{}",
        held.unwrap_or_default(),
        before.unwrap_or_default(),
        done.votes,
        setback.unwrap_or_default()
    )
}

pub fn code(done: &Done) -> u8 {
    // An open that finds a stopped decision has done nothing, and not a part.
    if let Some(why) = done.setback.as_ref().filter(|_| done.outcome() == Some(Outcome::Withdrawn))
    {
        return exit::code(why);
    }
    exit::overall([0].into_iter().chain(done.failures().map(exit::code)))
}

/// Prints the result, and fails if any part of it did, or if an open found what can never be paid.
pub fn print(session: &Session, done: &Done) -> Result<()> {
    session.print(&json(done), || text(done))?;
    let summary = match code(done) {
        0 => {
            let for_good = done.clearance().filter(|it| *it == Clearance::Revoked);
            return not_held(for_good.and_then(quorate_client::Held::of_clearance).as_ref());
        }
        _ if done.outcome() == Some(Outcome::Interrupted) => "its outcome is `interrupted`",
        _ if done.first_opened().is_some() && done.outcome() == Some(Outcome::Withdrawn) => {
            "it was withdrawn or stopped"
        }
        exit::UNKNOWN if done.first_opened().is_some() && done.votes.0.is_empty() => {
            "it was opened before, and that decision could not be verified"
        }
        exit::UNKNOWN => "part of this took effect, and the rest may have",
        _ => "only part of this took effect",
    };
    Err(Partly { code: code(done), summary: summary.into() }.into())
}

/// One result stands alone, and its failure is the command's.
pub fn print_any(session: &Session, mut results: Vec<Result<Done>>) -> Result<()> {
    match results.len() {
        1 => print(session, &results.remove(0)?),
        _ => print_all(session, results),
    }
}

/// Prints each result, and fails if any did.
pub fn print_all(session: &Session, results: Vec<Result<Done>>) -> Result<()> {
    let json = |result: &Result<Done>| match result {
        Ok(done) => json(done),
        Err(why) => json!({"failure": exit::to_json(why)}),
    };
    let text = |result: &Result<Done>| match result {
        Ok(done) => text(done),
        Err(why) => format!("{} {why:#}\n", exit::label(why)),
    };
    let all = json!({"results": results.iter().map(json).collect::<Vec<_>>()});
    session.print(&all, || results.iter().map(text).collect())?;
    exit::conclude(results.iter().map(|it| it.as_ref().map_or_else(exit::code, code)))
}

pub fn votes_json(votes: &Votes) -> Value {
    let json = |KeyVote { key, voter, result }: &KeyVote| {
        let mut json = json!({"key": key, "voter": voter, "result": "not_needed"});
        match result {
            Some(Ok(())) => json["result"] = "counted".into(),
            Some(Err(why)) => {
                json["failure"] = exit::to_json(why);
                json["result"] = json["failure"]["error"].clone();
            }
            None => {}
        }
        json
    };
    votes.0.iter().map(json).collect()
}
