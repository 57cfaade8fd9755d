//! Reads what has changed since a decision opened, and shows the open decisions of keys that leave.

use crate::describe::{self, count, list, short};
use crate::session::Session;
use crate::terminal::{indent, table};
use anyhow::{Context, Result};
pub use quorate_client::guards::{Hindsight, may_open};
use quorate_crypto::PublicKey;
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::DecisionView;
use quorate_protocol::{Choice, Epoch, EpochNumber, Id, MAX_PAGE, Member, Name, Topic};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Open decisions that a review names for each key that leaves.
const MOST_NAMED: usize = 20;

/// A listed decision's opener, whom the list gives only by name.
pub fn opener<'a>(view: &DecisionView, captured: &'a Epoch) -> Option<&'a Member> {
    captured.members().iter().find(|member| member.name == view.opener)
}

/// An open decision in which a key that is leaving has a part.
#[derive(Serialize)]
pub struct Lingering {
    pub id: Id,
    key: PublicKey,
    pub opened: bool,
    approved: bool,
    may_vote: bool,
    #[serde(skip)]
    view: DecisionView,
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

    fn row(&self) -> [String; 4] {
        let parts =
            [(self.opened, "opened"), (self.approved, "approved"), (self.may_vote, "can vote")];
        [
            short(self.id),
            list(parts.iter().filter(|(has, _)| *has).map(|(_, part)| part)),
            describe::tally(&self.view.tally),
            format!("expires {}", describe::from_now(self.view.deadline_ms)),
        ]
    }

    /// Those of `all` in which `key` has a part, or nothing if there are none.
    pub fn warning(all: &[Self], name: Name, key: &PublicKey) -> Option<String> {
        let own: Vec<_> = all.iter().filter(|it| it.key == *key).collect();
        let committee = own.first()?.view.committee;
        let mut rows = table(own.iter().take(MOST_NAMED).map(|it| it.row()));
        if own.len() > MOST_NAMED {
            rows += &format!("... see `quorate decision list {committee}`");
        }
        Some(format!(
            "WARNING: the key that {name} holds now counts on {} of {committee}, also after the rotation:\n{}",
            count(own.len(), "open decision"),
            indent(&rows),
        ))
    }
}

impl Session {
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

    pub async fn lingering_among(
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
