//! Reads what has changed since a decision opened, and finds the open decisions of keys that leave.

use crate::session::Session;
use anyhow::{Context, Result};
use quorate_client::guards::Hindsight;
use quorate_crypto::PublicKey;
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::DecisionView;
use quorate_protocol::{Choice, Epoch, EpochNumber, Id, MAX_PAGE, Member, Topic};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A listed decision's opener, whom the list gives only by name.
pub fn opener<'a>(view: &DecisionView, captured: &'a Epoch) -> Option<&'a Member> {
    captured.members().iter().find(|member| member.name == view.opener)
}

/// An open decision in which a key that is leaving has a part.
#[derive(Serialize)]
pub struct Lingering {
    /// The decision.
    pub id: Id,
    /// The key that leaves.
    pub key: PublicKey,
    /// Whether the key opened it.
    pub opened: bool,
    /// Whether the key has approved it.
    pub approved: bool,
    /// Whether the key can still vote on it.
    pub may_vote: bool,
    /// The decision as it was listed.
    #[serde(skip)]
    pub view: DecisionView,
    /// On the server's word.
    #[serde(skip)]
    pub captured: Arc<Epoch>,
}

impl Lingering {
    fn of(view: &DecisionView, captured: &Arc<Epoch>, key: PublicKey) -> Option<Self> {
        let vote = view.votes.iter().find(|cast| cast.key == key).map(|cast| cast.choice);
        let opened = opener(view, captured).is_some_and(|member| member.key == key);
        let approved = vote == Some(Choice::Approve);
        let may_vote = vote.is_none() && view.jury(captured).is_some_and(|it| it.has(&key));
        (opened || approved || may_vote).then(|| Self {
            id: view.id,
            key,
            opened,
            approved,
            may_vote,
            view: view.clone(),
            captured: captured.clone(),
        })
    }
}

impl Session {
    /// What has changed in a decision's committee since it opened, by a verified read.
    pub async fn hindsight(&self, certificate: &Certificate) -> Result<Hindsight> {
        Ok(Hindsight::of(certificate, self.live(certificate.epoch.committee()).await?.epoch))
    }

    /// The open decisions that any of `keys` opened, approved or can vote on.
    pub async fn lingering(&self, live: &Arc<Epoch>, keys: &[PublicKey]) -> Result<Vec<Lingering>> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let open = self.client()?.pending(Topic::Committee(live.committee())).await?.decisions;
        self.lingering_among(live, &open, keys).await
    }

    /// The same, among decisions that have been listed already.
    pub(crate) async fn lingering_among(
        &self,
        live: &Arc<Epoch>,
        open: &[DecisionView],
        keys: &[PublicKey],
    ) -> Result<Vec<Lingering>> {
        let epochs = self.captured(live, open).await?;
        let parts = keys.iter().flat_map(|key| {
            open.iter().filter_map(|view| Lingering::of(view, &epochs[&view.tally.epoch], *key))
        });
        Ok(parts.collect())
    }

    /// The epochs that `decisions` captured. Like the list itself, they are the server's word.
    pub async fn captured(
        &self,
        live: &Arc<Epoch>,
        decisions: &[DecisionView],
    ) -> Result<BTreeMap<EpochNumber, Arc<Epoch>>> {
        let committee = live.committee();
        let mut epochs = BTreeMap::from([(live.number(), live.clone())]);
        let wanted: BTreeSet<_> = decisions.iter().map(|view| view.tally.epoch).collect();
        for &from in &wanted {
            if epochs.contains_key(&from) {
                continue;
            }
            let last = wanted.range(..from + u64::from(MAX_PAGE)).next_back().unwrap_or(&from);
            let page = self.client()?.chain_page(committee, from, (last - from + 1) as u32).await?;
            epochs.extend(page.links.iter().map(|it| (it.epoch().number(), it.epoch().clone())));
            epochs.get(&from).with_context(|| format!("the chain lacks epoch {from}"))?;
        }
        Ok(epochs)
    }
}
