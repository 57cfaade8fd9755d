//! Proposals that wait, recoveries, proposals with a veto, and reports of theft. All of it is the server's word.

use super::nothing;
use crate::describe::{self, short};
use crate::session::Session;
use anyhow::Result;
use futures_util::{StreamExt, stream};
use quorate_client::guards::{reports_beside, reports_beside_decision, warnings_of_leavers};
use quorate_crypto::PublicKey;
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::{Outcome, ProposalView};
use quorate_protocol::{Epoch, Failure, Name, Proposals, Refusal, ReportedKey, Reports};
use quorate_session::IN_FLIGHT;
use quorate_session::error::all_reached;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// An epoch can be read while its shard has no quorum, and its proposals cannot.
const PATIENCE_BESIDE_AN_EPOCH: Duration = Duration::from_secs(3);

const NOT_KNOWN: &str = "it is not known whether a key is reported";

/// `quorate rotation alarms`.
pub async fn run(session: &Session, committee: Option<Name>) -> Result<()> {
    let client = session.client()?;
    let Proposals { mut proposals, unreachable, .. } = match committee {
        Some(name) => {
            Proposals { proposals: client.proposals_of(name, true).await?, ..<_>::default() }
        }
        None => client.proposals(None, true).await?,
    };
    proposals.sort_by_key(|view| view.executes_ms().unwrap_or(u64::MAX));
    let described = stream::iter(&proposals).map(async |view| {
        let live = client.committee(view.proposal.body.next.committee()).await;
        describe(view, live.as_ref().ok().map(|it| &*it.epoch))
    });
    let mut text: String = match session.options.json {
        true => String::new(),
        false => described.buffered(IN_FLIGHT).collect().await,
    };
    // The service lists reports only by committee, and a fleet can have millions of those.
    let names = match committee {
        Some(name) => BTreeSet::from([name]),
        None => session.pins.names(session.cluster()?.network),
    };
    let hasty = client.with_deadline(PATIENCE_BESIDE_AN_EPOCH);
    let reads = stream::iter(names).map(async |name| (name, hasty.reports(name).await));
    let mut reports = BTreeMap::new();
    for (name, read) in reads.buffered(IN_FLIGHT).collect::<Vec<_>>().await {
        match read {
            Ok(Reports { epoch, keys, .. }) if !keys.is_empty() => {
                let line = |it| format!("ALARM: {name}: {}\n", describe::report(it, &epoch));
                text.extend(keys.iter().map(line));
                reports.insert(name, Some(keys));
            }
            Ok(_) | Err(Failure::Refused(Refusal::NoSuchCommittee)) => {}
            Err(why) => {
                text += &format!("WARNING: {name}: {NOT_KNOWN}: {why}\n");
                reports.insert(name, None);
            }
        }
    }
    let json = json!({"proposals": proposals, "reports": reports, "unreachable": unreachable});
    session.print(&json, || {
        if text.is_empty() { nothing("no alarms", &unreachable).into() } else { text }
    })?;
    all_reached(&unreachable)
}

/// Those of a live epoch, with their text. There is no list if the shard did not answer.
pub async fn of_epoch(
    session: &Session,
    live: &Epoch,
) -> Result<(Option<Vec<ProposalView>>, String)> {
    if live.config().safeguards.is_none() {
        return Ok((Some(Vec::new()), String::new()));
    }
    let client = session.client()?.with_deadline(PATIENCE_BESIDE_AN_EPOCH);
    Ok(match client.proposals_of(live.committee(), true).await {
        Ok(views) => {
            let text = views.iter().map(|view| describe(view, Some(live))).collect();
            (Some(views), text)
        }
        Err(why) => (None, format!("WARNING: it is not known whether a proposal waits: {why}\n")),
    })
}

/// The reports that stand in a live epoch, with their text. There are none to give if the shard did not answer.
pub async fn reports_of(session: &Session, live: &Epoch) -> Result<(Option<Reports>, String)> {
    let client = session.client()?.with_deadline(PATIENCE_BESIDE_AN_EPOCH);
    Ok(match client.reports(live.committee()).await {
        Ok(reports) => {
            let lines =
                reports.keys.iter().map(|it| format!("ALARM: {}\n", describe::report(it, live)));
            let stop = format!(
                "Reports of weight {} that a key is stolen freeze it{}.\n",
                reports.stop_threshold,
                if live.config().rules.is_empty() {
                    ""
                } else {
                    ", as do those of members who could block every rule"
                }
            );
            let text = stop + &String::from_iter(lines);
            (Some(reports), text)
        }
        Err(why) => (None, format!("WARNING: {NOT_KNOWN}: {why}\n")),
    })
}

/// A committee's standing reports, and the warnings that `words` makes of them. If they cannot be read soon,
/// the one warning says so.
pub async fn warnings_of_reports(
    session: &Session,
    committee: Name,
    words: impl FnOnce(&Reports) -> Vec<String>,
) -> Result<(Vec<ReportedKey>, Vec<String>)> {
    let client = session.client()?.with_deadline(PATIENCE_BESIDE_AN_EPOCH);
    Ok(match client.reports(committee).await {
        Ok(reports) => (reports.keys.clone(), words(&reports)),
        Err(why) => (Vec::new(), vec![format!("{NOT_KNOWN}: {why}")]),
    })
}

/// One line for each.
pub fn as_warnings(all: impl IntoIterator<Item = String>) -> String {
    all.into_iter().map(|it| format!("WARNING: {it}\n")).collect()
}

/// The reports that stand beside a decision, if it is open, and what they add to its review.
pub async fn beside_decision(
    session: &Session,
    certificate: &Certificate,
) -> Result<(Vec<ReportedKey>, String)> {
    if certificate.outcome != Outcome::Open {
        return Ok(Default::default());
    }
    let words = |it: &Reports| reports_beside_decision(certificate, it);
    let (keys, warnings) =
        warnings_of_reports(session, certificate.epoch.committee(), words).await?;
    Ok((keys, as_warnings(warnings)))
}

/// What standing reports add to the review of an open that its opener also approves.
pub async fn beside_own_open(session: &Session, committee: Name) -> Result<String> {
    let own = Vec::from_iter(session.signers()?.iter().map(|it| it.public_key()));
    let words = |it: &Reports| reports_beside(&own, &it.keys, &it.epoch);
    Ok(as_warnings(warnings_of_reports(session, committee, words).await?.1))
}

/// One sentence for each key that left the committee in a freeze and is not revoked. It reads the whole chain.
pub async fn of_leavers(session: &Session, live: &Epoch) -> Result<BTreeMap<PublicKey, String>> {
    if live.number() == 1 {
        return Ok(BTreeMap::new());
    }
    Ok(warnings_of_leavers(&session.client()?.chain(live.committee(), None).await?.links))
}

fn describe(view: &ProposalView, live: Option<&Epoch>) -> String {
    let next = &view.proposal.body.next;
    let kind = if view.lock.is_some_and(|lock| lock.recovery) { "RECOVERY" } else { "proposal" };
    let (committee, id, standing) = (next.committee(), short(view.id), describe::standing(view));
    let change = live.filter(|live| next.follows(live)).map(|live| {
        format!("  it changes: {}\n", describe::change_summary(live.config(), next.config()))
    });
    format!("ALARM: {committee} {kind} {id} is {standing}\n{}", change.unwrap_or_default())
}
