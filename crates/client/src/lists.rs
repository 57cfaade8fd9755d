//! Reads that take several pages or several shards.

use crate::client::{ask, of_kind};
use crate::{Client, Position};
use futures_util::{StreamExt, stream};
use quorate_crypto::PublicKey;
use quorate_protocol::proof::{Chain, ProofError};
use quorate_protocol::reply::{Committees, DecisionView, Items, ProposalView};
use quorate_protocol::{Epoch, Failure, MAX_PAGE, Name, Reply, Request, Response, ShardId, Topic};
use rand::seq::IteratorRandom;
use std::sync::Arc;

/// Shards whose inboxes are listed at once.
const FAN_OUT: usize = 128;

/// The chain could not be read, or does not verify.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each wraps the error of that name")]
pub enum ChainError {
    #[error(transparent)]
    Failure(#[from] Failure),
    #[error("the chain does not verify: {0}")]
    Proof(#[from] ProofError),
}

/// What a key can still vote on, in every committee.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Inbox {
    /// Open decisions on which the key has yet to vote.
    pub decisions: Vec<DecisionView>,
    /// Pending proposals on which it can still vote.
    pub proposals: Vec<ProposalView>,
    /// Shards whose part is missing. A watch catches up on each when it is back.
    pub unreachable: Vec<ShardId>,
    /// A watch from here misses nothing that these lists lack.
    pub position: Position,
}

impl Client {
    /// Every link up to the live epoch, verified against [`Client::trust_for`].
    ///
    /// It starts at the genesis, or just after `trusted`, which must then have a successor.
    pub async fn chain(
        &self,
        committee: Name,
        trusted: Option<&Epoch>,
    ) -> Result<Chain, ChainError> {
        self.verified_chain(committee, trusted, false).await
    }

    /// The whole [chain](Client::chain), with the time at which each epoch was activated.
    pub async fn chain_with_times(&self, committee: Name) -> Result<Chain, ChainError> {
        self.verified_chain(committee, None, true).await
    }

    async fn verified_chain(
        &self,
        committee: Name,
        trusted: Option<&Epoch>,
        times: bool,
    ) -> Result<Chain, ChainError> {
        let fetch = |from| {
            let client = self.clone();
            let request = Request::Chain { committee, from, limit: MAX_PAGE, times };
            tokio::spawn(async move { ask!(client, request, Reply::Chain(page) => *page) })
        };
        let (mut links, mut time_receipts) = (Vec::new(), Vec::new());
        let mut from = trusted.map_or(1, |epoch| epoch.number().saturating_add(1));
        let (mut parent, mut fetching) = (None::<Arc<Epoch>>, fetch(from));
        loop {
            let page = fetching.await.expect("fetching does not panic")?;
            let first = page.links.first().ok_or(ProofError::Empty)?.epoch();
            if (first.committee(), first.number()) != (committee, from) {
                return Err(ProofError::Link(from, quorate_protocol::LinkError::NotNext).into());
            }
            from = from.saturating_add(page.links.len() as u64);
            // The next page travels while this one is checked.
            let next = (from <= page.live).then(|| fetch(from));
            let trust = self.trust_for(&page.receipt).await?;
            parent = Some(page.verify(&trust, parent.as_deref().or(trusted))?);
            links.extend(page.links);
            time_receipts.extend(page.time_receipts);
            match next {
                Some(next) => fetching = next,
                None => return Ok(Chain { links, time_receipts, ..page }),
            }
        }
    }

    /// Every live epoch, or those that hold `key`. It is complete only if no shard is `unreachable`.
    pub async fn committees(&self, key: Option<PublicKey>) -> Result<Committees, Failure> {
        let mut all = Committees { epochs: Vec::new(), next: None, unreachable: Vec::new() };
        loop {
            let request = Request::Committees { key, after: all.next, limit: MAX_PAGE };
            let page = self.committees_page(request).await?;
            all.epochs.extend(page.epochs);
            all.unreachable.extend(page.unreachable);
            all.next = page.next;
            if all.next.is_none() {
                all.unreachable.sort_unstable();
                all.unreachable.dedup();
                return Ok(all);
            }
        }
    }

    /// A page with shards missing may be the fault of its node, so another is asked too.
    async fn committees_page(&self, request: Request) -> Result<Committees, Failure> {
        let Response { answer, served_by } = self.call(request.clone()).await;
        let page = of_kind!(answer?, Reply::Committees(page) => *page)?;
        if page.unreachable.is_empty() {
            return Ok(page);
        }
        let second_opinion = async {
            let others = self.network().await.ok()?.nodes.into_iter().map(|node| node.id);
            let other = others.filter(|id| *id != served_by).choose(&mut rand::rng())?;
            let answer = self.via(other).call(request).await.answer.ok()?;
            of_kind!(answer, Reply::Committees(page) => *page).ok()
        };
        let better =
            second_opinion.await.filter(|it| it.unreachable.len() < page.unreachable.len());
        Ok(better.unwrap_or(page))
    }

    /// Every open decision and pending proposal of a topic, with the cursor to watch it from.
    pub async fn pending(&self, topic: Topic) -> Result<Items, Failure> {
        let request = |after| Request::Pending { topic, after, limit: MAX_PAGE };
        let mut all = ask!(self, request(None), Reply::Items(page) => *page)?;
        while all.next.is_some() {
            let page = ask!(self, request(all.next), Reply::Items(page) => *page)?;
            all.decisions.extend(page.decisions);
            all.proposals.extend(page.proposals);
            all.next = page.next;
        }
        Ok(all)
    }

    /// Asks every shard. One that cannot answer is named in the result; if none can, this fails.
    pub async fn inbox(&self, key: PublicKey) -> Result<Inbox, Failure> {
        let shards = self.network().await?.shards.len() as ShardId;
        let list = |shard| async move { (shard, self.pending(Topic::Inbox { key, shard }).await) };
        let mut parts = stream::iter(0..shards).map(list).buffer_unordered(FAN_OUT);
        let mut inbox = Inbox::default();
        while let Some((shard, part)) = parts.next().await {
            let topic = Topic::Inbox { key, shard };
            match part {
                Ok(items) => {
                    inbox.decisions.extend(items.decisions);
                    inbox.proposals.extend(items.proposals);
                    inbox.position.push_listed(topic, Some(items.cursor));
                }
                Err(Failure::Unknown(_)) if inbox.unreachable.len() + 1 < shards as usize => {
                    inbox.unreachable.push(shard);
                    inbox.position.push_listed(topic, None);
                }
                Err(failure) => return Err(failure),
            }
        }
        inbox.decisions.sort_by_key(|view| (view.id.stamp(), view.id));
        inbox.proposals.sort_by_key(|view| (view.id.stamp(), view.id));
        inbox.unreachable.sort_unstable();
        Ok(inbox)
    }
}
