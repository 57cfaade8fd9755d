//! Everything that the service holds with one key's signature.

use super::forms::is_same;
use crate::error::chain_error;
use crate::{Notice, Session, Task};
use anyhow::Result;
use quorate_client::words::verb;
use quorate_crypto::PublicKey;
use quorate_pins::epoch_in;
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::proof::Chain;
use quorate_protocol::reply::{Cast, DecisionView, Gap, Items, Outcome};
use quorate_protocol::{Choice, Endorsement, EpochNumber, Id, Link, Millis, Name, ShardId};
use serde::Serialize;
use std::collections::BTreeMap;
use std::ops::ControlFlow;

/// What a key has signed, and what the search could not see.
pub struct Trail {
    /// The oldest first.
    pub rows: Vec<Row>,
    /// The parts of each committee's history that are gone.
    pub gaps: BTreeMap<Name, Vec<Gap>>,
    /// Shards whose committees were not searched.
    pub unreachable: Vec<ShardId>,
    /// The credential's scope hid some committees from a search of all.
    pub is_scoped: bool,
}

/// One thing that the key has signed.
#[derive(Serialize)]
pub struct Row {
    /// Where it was signed.
    pub committee: Name,
    /// `genesis`, `stop`, `proposal`, `decision` or `order`.
    pub kind: &'static str,
    /// That of a proposal or a decision.
    pub id: Option<Id>,
    /// The epoch that it founded, proposed or captured.
    pub epoch: EpochNumber,
    /// When a decision opened or an epoch was activated. Nothing dates any other proposal.
    pub time_ms: Option<Millis>,
    /// The time by which a proposal had to be submitted, which its proposer chose.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub submit_by_ms: Option<Millis>,
    /// What the key did: `found`, `report`, `open`, `propose`, or the [verb] of a vote.
    pub signed: Vec<&'static str>,
    /// Where it stands.
    pub outcome: Outcome,
}

impl Session {
    /// Searches `committees`, or all if there are none. Apart from the chains, it is the server's word.
    pub async fn signed_by(&self, signer: PublicKey, mut committees: Vec<Name>) -> Result<Trail> {
        let (mut unreachable, mut is_scoped) = (Vec::new(), false);
        if committees.is_empty() {
            let all = self.client()?.committees(None).await?;
            committees.extend(all.epochs.iter().map(|epoch| epoch.committee()));
            unreachable = all.unreachable;
            is_scoped = self.is_scoped(signer, &unreachable).await?;
            if is_scoped {
                self.observer.notice(Notice::ScopedSearch);
            }
        }
        let (mut rows, mut gaps) = (Vec::new(), BTreeMap::new());
        let found =
            self.each(Task::ReadingHistories, &committees, |name| search(self, *name, &signer));
        for (name, found) in committees.iter().zip(found.await) {
            let (more, missing) = found?;
            rows.extend(more);
            gaps.extend(Some((*name, missing)).filter(|(_, missing)| !missing.is_empty()));
        }
        if committees.contains(&Name::fleet()) {
            let (roster, _) = self.client()?.roster().await.map_err(chain_error)?;
            rows.extend(orders(&roster, &signer));
        }
        rows.sort_by_key(|row| row.time_ms.or(row.submit_by_ms));
        Ok(Trail { rows, gaps, unreachable, is_scoped })
    }
}

/// A key that a committee never held may still have consented to a proposal that failed, so every
/// history is read.
async fn search(
    session: &Session,
    committee: Name,
    key: &PublicKey,
) -> Result<(Vec<Row>, Vec<Gap>)> {
    let client = session.client()?;
    let (mut decisions, mut proposals) = (Vec::new(), Vec::new());
    let choices = |votes: &[Cast]| -> Vec<_> {
        votes.iter().filter(|cast| is_same(&cast.key, key)).map(|cast| verb(cast.choice)).collect()
    };
    let chain = client.chain_with_times(committee).await.map_err(chain_error)?;
    let opened = |view: &DecisionView| {
        let captured = epoch_in(&chain, view.tally.epoch);
        captured
            .and_then(|it| crate::lingering::opener(view, it))
            .is_some_and(|it| is_same(&it.key, key))
    };
    let take = |page: Items| {
        let rows = page.decisions.iter().map(|view| Row {
            committee,
            kind: "decision",
            id: Some(view.id),
            epoch: view.tally.epoch,
            time_ms: Some(view.opened_ms),
            submit_by_ms: None,
            signed: opened(view)
                .then_some("open")
                .into_iter()
                .chain(choices(&view.votes))
                .collect(),
            outcome: view.tally.outcome,
        });
        decisions.extend(rows.filter(|row| !row.signed.is_empty()));
        proposals.extend(page.proposals.iter().map(|view| {
            let body = &view.proposal.body;
            let proposed = is_same(&body.proposer, key).then_some("propose");
            Row {
                committee,
                kind: "proposal",
                id: Some(view.id),
                epoch: body.next.number(),
                time_ms: None,
                submit_by_ms: Some(body.terms.submit_by_ms),
                signed: proposed.into_iter().chain(choices(&view.votes)).collect(),
                outcome: view.outcome,
            }
        }));
        proposals.retain(|row| !row.signed.is_empty());
        ControlFlow::Continue(())
    };
    let gaps = session.read_history(committee, take).await?;
    // The chain outlasts the history, and has the times. The history also has rejections.
    for link in links(&chain, key) {
        match proposals.iter_mut().find(|row| row.id == link.id) {
            Some(row) => row.time_ms = link.time_ms,
            None => decisions.extend(Some(link).filter(|row| !row.signed.is_empty())),
        }
    }
    decisions.append(&mut proposals);
    Ok((decisions, gaps))
}

/// Those that changed the roster. Write-offs and rebuilds are not in its history.
fn orders<'a>(roster: &'a RosterHistory, key: &'a PublicKey) -> impl Iterator<Item = Row> + 'a {
    let signed =
        roster.orders.iter().filter(|it| it.approvals.iter().any(|by| is_same(&by.key, key)));
    signed.map(|order| {
        let mut epochs = roster.fleet.iter().map(|link| link.epoch());
        Row {
            committee: Name::fleet(),
            kind: "order",
            id: None,
            epoch: epochs.find(|it| it.hash() == order.epoch_hash).map_or(1, |it| it.number()),
            time_ms: None,
            submit_by_ms: None,
            signed: vec![verb(Choice::Approve)],
            outcome: Outcome::Executed,
        }
    })
}

fn links<'a>(chain: &'a Chain, key: &'a PublicKey) -> impl Iterator<Item = Row> + 'a {
    chain.links.iter().map(move |link| {
        let is_among = |all: &[Endorsement]| all.iter().any(|by| is_same(&by.key, key));
        let (kind, id, deeds) = match &**link {
            Link::Genesis { founders, .. } => {
                ("genesis", None, vec![("found", is_among(founders))])
            }
            Link::Stop { reports, .. } => ("stop", None, vec![("report", is_among(reports))]),
            Link::Rotation { proposal, approvals, wait, .. } => {
                let deeds = vec![
                    ("propose", is_same(&proposal.body.proposer, key)),
                    (verb(Choice::Approve), is_among(approvals)),
                    (verb(Choice::Veto), wait.as_ref().is_some_and(|it| is_among(&it.vetoes))),
                ];
                ("proposal", Some(proposal.body.id()), deeds)
            }
        };
        Row {
            committee: link.epoch().committee(),
            kind,
            id,
            epoch: link.epoch().number(),
            time_ms: link.activated_ms(),
            submit_by_ms: None,
            signed: deeds.into_iter().filter_map(|(deed, did)| did.then_some(deed)).collect(),
            outcome: Outcome::Executed,
        }
    })
}
