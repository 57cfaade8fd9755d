//! `quorate rotation unfinished`: the revocations that a quorum approved, and that nothing has settled.
//!
//! The service holds for those from before level 7 only once it has searched its history, at level 8. This
//! makes the same search at any level, so it shows what that will hold. All of it is the server's word.

use super::{missing_from_list, none_missing};
use crate::describe::{list, short};
use crate::exit::{PARTLY_DONE, Partly};
use crate::session::Session;
use anyhow::Result;
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{Gap, Items};
use quorate_protocol::{Epoch, Id, Name, Pardon};
use quorate_session::Task;
use quorate_session::error::all_reached;
use serde::Serialize;
use serde_json::json;
use std::ops::ControlFlow;

#[derive(Serialize)]
struct Unfinished {
    committee: Name,
    proposal: Id,
    /// Those that the committee has neither revoked nor pardoned since.
    keys: Vec<PublicKey>,
    /// Whether anything holds the committee's approvals now.
    is_held: bool,
}

pub async fn run(session: &Session, committee: Option<Name>) -> Result<()> {
    let (mut names, mut unreachable) = (Vec::from_iter(committee), Vec::new());
    if committee.is_none() {
        let all = session.client()?.committees(None).await?;
        names.extend(all.epochs.iter().map(|it| it.committee()));
        unreachable = all.unreachable;
    }
    let (mut found, mut gaps) = (Vec::new(), Vec::new());
    for each in session.each(Task::CheckingCommittees, names, |it| search(session, it)).await {
        let (more, lost) = each?;
        found.extend(more);
        gaps.extend(lost);
    }
    let json = json!({"unfinished": found, "gaps": gaps, "unreachable": unreachable});
    session.print(&json, || {
        let none =
            found.is_empty().then_some("the history shows no unfinished revocation\n".into());
        String::from_iter(found.iter().map(describe).chain(none)) + &missing_from_list(&gaps)
    })?;
    if found.iter().any(|it| !it.is_held) {
        let summary =
            "revoke each of those keys that was stolen, and pardon each that was not".into();
        return Err(Partly { code: PARTLY_DONE, summary }.into());
    }
    all_reached(&unreachable).and(none_missing(&gaps))
}

fn describe(Unfinished { committee, proposal, keys, is_held }: &Unfinished) -> String {
    let state = if *is_held { "Its approvals are held" } else { "NOTHING HOLDS its approvals" };
    format!(
        "{committee}: proposal {} would have revoked {}. {state}.\n",
        short(*proposal),
        list(keys)
    )
}

async fn search(session: &Session, committee: Name) -> Result<(Vec<Unfinished>, Vec<Gap>)> {
    let mut approved = Vec::new();
    let keep = |page: Items| {
        approved.extend(page.proposals.into_iter().filter(|it| it.has_waited_in_vain()));
        ControlFlow::Continue(())
    };
    let gaps = session.read_history(committee, keep).await?;
    if approved.is_empty() {
        return Ok((Vec::new(), gaps));
    }
    let live = session.live(committee).await?;
    let (pardons, is_held) = (pardons(session, &live.epoch).await?, live.revocation.is_some());
    let found = approved.iter().map(|view| {
        let keys = view.proposal.body.unsettled_revocations(&live.epoch, &pardons);
        Unfinished { committee, proposal: view.id, keys, is_held }
    });
    Ok((found.filter(|it| !it.keys.is_empty()).collect(), gaps))
}

/// Every pardon that a committee has given. An epoch shows only the last.
async fn pardons(session: &Session, live: &Epoch) -> Result<Vec<Pardon>> {
    let (mut all, mut last) = (Vec::new(), live.config().pardon.clone());
    while let Some(pardon) = last {
        last = session.epoch(live.committee(), pardon.epoch - 1).await?.config().pardon.clone();
        all.push(pardon);
    }
    Ok(all)
}
