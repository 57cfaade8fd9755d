//! The reads that lead to a [`Vetoable`]. None of them reads a chain.

use super::lists::Lists;
use super::newer::unreadable;
use super::review::Review;
use super::task::{Ask, Host};
use crate::error::{invalid, require};
use crate::watch::all_items;
use crate::{Error, Live, Policies, Vetoable, lock};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::reply::{Outcome, ProposalView};
use quorate_protocol::{Config, Epoch, Id, MAX_PAGE, Name, Proposals, Request};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use std::{collections::BTreeMap, sync::Mutex};

/// The fields of a live epoch that are no part of its configuration.
const BESIDE_CONFIG: [&str; 9] = [
    "committee",
    "epoch",
    "hash",
    "genesis",
    "parent",
    "network",
    "generation",
    "generation_id",
    "revocation",
];

pub(super) struct Vetoes {
    pub host: Host,
    pub network: Hash,
}

#[derive(Serialize)]
pub(super) struct Reviewed {
    seen: Vetoable,
    review: Review,
}

impl Vetoes {
    pub async fn of(&self, name: Name, genesis: Hash) -> Result<Vec<Vetoable>, Error> {
        let (committee, key, alarming, limit) = (Some(name), None, false, MAX_PAGE);
        let page = |after| Request::Proposals { shard: 0, committee, key, alarming, after, limit };
        let open = all_items(&Lists::new(self.host.clone(), 0), page).await?;
        Vetoable::among(open.proposals, self.network, name, genesis)
    }

    /// Those whose wait runs, in the pinned committees that hold `key` on the shards that answer.
    pub async fn waiting(
        &self,
        geneses: &BTreeMap<Name, Hash>,
        key: PublicKey,
    ) -> Result<Vec<Vetoable>, Error> {
        let pinned = |seen: ProposalView| {
            let name = seen.proposal.body.next.committee();
            // A stranger's committee under a pinned name must not hide the others.
            Vetoable::check(seen, self.network, name, *geneses.get(&name)?).ok()?
        };
        let (mut all, mut after) = (Vec::new(), None);
        loop {
            let query = json!({"key": key, "alarming": true, "after": after, "limit": MAX_PAGE});
            let page = self.host.page::<Proposals>("/proposals", query).await?.page;
            all.extend(page.proposals.into_iter().filter(|it| it.is_waiting()).filter_map(pinned));
            after = page.next;
            if after.is_none() {
                return Ok(all);
            }
        }
    }

    /// Nothing if it takes no veto, or if the live epoch is not the one that it would replace.
    pub async fn review(
        &self,
        (name, genesis): (Name, Hash),
        id: Id,
        voter: &PublicKey,
        policies: &Mutex<Policies>,
    ) -> Result<Option<Reviewed>, Error> {
        let path = format!("/committees/{name}/proposals/{id}");
        let seen: ProposalView = self.host.get(Ask::get(path, Value::Null)).await?;
        require!(seen.id == id, "the answer holds another proposal");
        let (live, seen) =
            (self.live(name).await?, Vetoable::check(seen, self.network, name, genesis)?);
        // Only the chain proves an execution.
        let is_current = |it: &ProposalView| {
            it.proposal.body.next.follows(&live) && it.outcome != Outcome::Executed
        };
        Ok(seen.filter(|it| is_current(it.seen())).map(|seen| {
            let review = Review::for_a_veto(seen.seen().clone(), &live, voter, &lock(policies));
            Reviewed { seen, review }
        }))
    }

    /// Its hash is computed here, so a proposal that follows it vouches for all of it.
    async fn live(&self, name: Name) -> Result<Epoch, Error> {
        let mut fields: Map<String, Value> =
            self.host.get(Ask::get(format!("/committees/{name}"), Value::Null)).await?;
        let Live { epoch, genesis, .. } = Live::deserialize(&fields).map_err(unreadable)?;
        let parent = Hash::deserialize(fields.get("parent").unwrap_or(&Value::Null));
        fields.retain(|field, _| !BESIDE_CONFIG.contains(&field.as_str()));
        let config = Config::deserialize(fields).map_err(unreadable)?;
        let genesis = if epoch == 1 { Hash::ZERO } else { genesis };
        Epoch::new(self.network, name, genesis, epoch, parent.map_err(unreadable)?, config)
            .map_err(invalid)
    }
}
