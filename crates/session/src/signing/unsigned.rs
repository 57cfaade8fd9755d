//! The items of a submitted file that nobody has signed. They are part of its job all the same.

use super::{Act, Signable};
use crate::error::usage;
use crate::{Session, Task};
use anyhow::Result;
use quorate_crypto::PublicKey;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Choice, Name};
use std::collections::{BTreeMap, BTreeSet};

impl Session {
    /// One failure for each item that is not known to be needless. `stolen` has the keys that the file is to stop.
    pub(super) async fn still_needed(
        &self,
        items: Vec<&Signable>,
        stolen: &BTreeMap<PublicKey, BTreeSet<Name>>,
    ) -> Vec<anyhow::Error> {
        if items.is_empty() {
            return Vec::new();
        }
        let judge = async |item: &Signable| {
            let is_needless = self.is_needless(item, stolen).await.unwrap_or(false);
            let what = match &item.act {
                Act::Report { .. } => "the report",
                Act::Propose { .. } => "the proposal",
                Act::VoteOnProposal { .. }
                | Act::VoteOnDecision { .. }
                | Act::VoteUnseen { .. } => "a vote",
                Act::Found | Act::Open { .. } | Act::Order { .. } => "it",
            };
            (!is_needless)
                .then(|| usage(format!("{what} is not signed")).context(item.epoch.committee()))
        };
        self.each(Task::CheckingAgain, items, judge).await.into_iter().flatten().collect()
    }

    async fn is_needless(
        &self,
        item: &Signable,
        stolen: &BTreeMap<PublicKey, BTreeSet<Name>>,
    ) -> Result<bool> {
        let committee = item.epoch.committee();
        let is_stopped = async |keys: &[PublicKey]| {
            let live = self.live(committee).await?.epoch;
            let has_stopped = |key| live.config().frozen || live.has_revoked(key);
            anyhow::Ok(!keys.is_empty() && keys.iter().all(has_stopped))
        };
        if let Some(next) = item.backed() {
            let keys = stolen.iter().filter(|(_, names)| names.contains(&committee));
            return Ok(is_stopped(&Vec::from_iter(keys.map(|(key, _)| *key))).await?
                || *self.epoch(committee, next.number()).await? == *next);
        }
        Ok(match &item.act {
            Act::Report { stolen } => is_stopped(&[*stolen]).await?,
            Act::VoteOnProposal { proposal, .. } => {
                let view = self.client()?.proposal(committee, proposal.body.id()).await?;
                !matches!(view.outcome, Outcome::Open | Outcome::Executed)
            }
            Act::VoteOnDecision { choice: Choice::Reject | Choice::Withdraw, open } => {
                let outcome = self.decision(committee, open.body.id()).await?.outcome;
                !matches!(outcome, Outcome::Open | Outcome::Approved | Outcome::Interrupted)
            }
            _ => false,
        })
    }
}
