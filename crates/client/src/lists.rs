//! Reads that take several pages or several shards.

use crate::client::of_kind;
use crate::{Client, Error, Position, Vetoable};
use futures_util::{StreamExt, stream};
use quorate_api::LeftOut;
use quorate_client_core::watch::all_items;
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::proof::{Chain, ProofError};
use quorate_protocol::reply::{
    Committees, DecisionView, FleetView, Items, NodeReport, ProposalView,
};
use quorate_protocol::{
    Epoch, Failure, Id, MAX_PAGE, Name, Proposals, Reply, Request, Response, ShardId, Topic,
};
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// Shards that are listed at once.
const FAN_OUT: usize = 128;
/// Longer than a survey of the fleet takes.
const SECOND_OPINION: Duration = Duration::from_secs(4);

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

/// What lists have left out, until someone asks.
#[derive(Clone, Default)]
pub(crate) struct Omissions(Arc<Mutex<BTreeSet<LeftOut>>>);

impl Omissions {
    pub fn peek(&self) -> BTreeSet<LeftOut> {
        self.0.lock().expect("no holder of this lock panics").clone()
    }

    pub fn note(&self, element: LeftOut) {
        let mut all = self.0.lock().expect("no holder of this lock panics");
        if all.len() < MAX_PAGE as usize {
            all.insert(element);
        }
    }
}

impl Client {
    /// What the lists of this client and its clones have left out since the last call, because only a
    /// newer release can read it. Ask before you take a list for complete. At most 1,000 are kept.
    pub fn take_left_out(&self) -> BTreeSet<LeftOut> {
        std::mem::take(&mut self.left_out.0.lock().expect("no holder of this lock panics"))
    }

    /// Every link up to the live epoch, verified against [`Client::trust_for`].
    ///
    /// It starts at the genesis, or just after `trusted`, which must then have a successor.
    pub async fn chain(
        &self,
        committee: Name,
        trusted: Option<&Epoch>,
    ) -> Result<Chain, ChainError> {
        Ok(self.reader().links(committee, trusted, None, false).await?)
    }

    /// The whole [chain](Client::chain), with the time at which each epoch was activated.
    pub async fn chain_with_times(&self, committee: Name) -> Result<Chain, ChainError> {
        Ok(self.reader().links(committee, None, None, true).await?)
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

    /// The report of every node that can be reached.
    ///
    /// A node on a slow link gives up on others that are well. So unless this client is to ask
    /// [one node](Self::via), those that did not report are looked for through a second.
    pub async fn fleet(&self) -> Result<FleetView, Failure> {
        let Response { answer, served_by } = self.call(Request::Fleet).await;
        let mut view = of_kind!(answer?, Reply::Fleet(view) => *view)?;
        let missed = view.down.iter().find(|node| !view.network.written_off.contains(node));
        let (Some(&missed), None) = (missed, self.via) else { return Ok(view) };
        // A node on an empty disk may know neither where the shards are, nor the epoch for an order.
        let is_blank = view.reports.iter().any(|it| it.node == served_by && it.blank);
        let heard = view.reports.iter().filter(|it| it.node != served_by);
        let has_others = heard.clone().any(|it| !it.blank);
        // One whose empty disk was accepted is not blank, but it has applied nothing.
        let worth = |it: &NodeReport| (!it.blank, it.replicas.iter().any(|it| it.applied > 0));
        let best = heard.clone().map(worth).max();
        let heard = heard.filter(|it| Some(worth(it)) == best).map(|it| it.node);
        let other = heard.choose(&mut rand::rng()).unwrap_or(missed);
        let client = self.via(other).with_deadline(SECOND_OPINION.min(self.deadline));
        if let Ok(Reply::Fleet(second)) = client.call(Request::Fleet).await.answer {
            // The first may be cut off, and its old map must not borrow the others' reports.
            let standing = |it: &FleetView, is_blank: bool| {
                (it.network.roster_version, it.reports.len(), it.order_epoch.is_some(), !is_blank)
            };
            let mut second = *second;
            if standing(&second, !has_others) > standing(&view, is_blank) {
                std::mem::swap(&mut view, &mut second);
            }
            let FleetView { reports, order_epoch, .. } = second;
            // With no node in common they are two sides of a cut, which make no majority together.
            if reports.iter().all(|it| view.reports.iter().all(|own| own.node != it.node)) {
                return Ok(view);
            }
            view.reports.extend(reports.into_iter().filter(|it| view.down.contains(&it.node)));
            view.reports.sort_by_key(|it| it.node);
            view.down.retain(|node| view.reports.binary_search_by_key(node, |it| it.node).is_err());
            let epochs = view.order_epoch.into_iter().chain(order_epoch);
            view.order_epoch = epochs.max_by_key(|epoch| epoch.number());
        }
        Ok(view)
    }

    /// Every open decision and pending proposal of a topic, with the cursor to watch it from.
    pub async fn pending(&self, topic: Topic) -> Result<Items, Failure> {
        all_items(self, |after| Request::Pending { topic, after, limit: MAX_PAGE }).await
    }

    /// A committee's open proposals. With `alarming`, only those that wait, are recoveries or have a veto.
    pub async fn proposals_of(
        &self,
        committee: Name,
        alarming: bool,
    ) -> Result<Vec<ProposalView>, Failure> {
        let (committee, limit) = (Some(committee), MAX_PAGE);
        let request =
            |after| Request::Proposals { shard: 0, committee, key: None, alarming, after, limit };
        Ok(all_items(self, request).await?.proposals)
    }

    /// A committee's open proposals that have to wait. It reads no chain, so a veto is in time even while
    /// the nodes' disks are slow. Send each one's [veto](Vetoable::veto) with [`Self::vote_on_proposal`].
    pub async fn vetoable(&self, committee: Name, genesis: Hash) -> Result<Vec<Vetoable>, Error> {
        let open = self.proposals_of(committee, false).await?;
        Vetoable::among(open, self.trust().network, committee, genesis)
    }

    /// [The same](Self::proposals_of) for every committee, or for every proposal whose old or new epoch
    /// holds `key`. A shard that cannot answer is named in the result; if none can, this fails.
    pub async fn proposals(
        &self,
        key: Option<PublicKey>,
        alarming: bool,
    ) -> Result<Proposals, Failure> {
        let (mut all, committee, limit) = (Proposals::default(), None, MAX_PAGE);
        let request =
            |shard, after| Request::Proposals { shard, committee, key, alarming, after, limit };
        for (shard, part) in self.of_each_shard(request).await? {
            match part {
                Some(items) => all.proposals.extend(items.proposals),
                None => all.unreachable.push(shard),
            }
        }
        all.proposals.sort_by_key(|view| (view.id.stamp(), view.id));
        Ok(all)
    }

    /// In the order of the shards. One that cannot answer has no list; if none can, this fails.
    async fn of_each_shard(
        &self,
        request: impl Fn(ShardId, Option<Id>) -> Request + Copy,
    ) -> Result<BTreeMap<ShardId, Option<Items>>, Failure> {
        let shards = self.network().await?.shards.len() as ShardId;
        let list = |shard| async move {
            (shard, all_items(self, move |after| request(shard, after)).await)
        };
        let mut parts = stream::iter(0..shards).map(list).buffer_unordered(FAN_OUT);
        let (mut lists, mut unreachable) = (BTreeMap::new(), 0);
        while let Some((shard, part)) = parts.next().await {
            unreachable += ShardId::from(part.is_err());
            let list = match part {
                Err(Failure::Unknown(_)) if unreachable < shards => None,
                part => Some(part?),
            };
            lists.insert(shard, list);
        }
        Ok(lists)
    }

    /// Asks every shard. One that cannot answer is named in the result; if none can, this fails.
    pub async fn inbox(&self, key: PublicKey) -> Result<Inbox, Failure> {
        let topic = |shard| Topic::Inbox { key, shard };
        let request =
            |shard, after| Request::Pending { topic: topic(shard), after, limit: MAX_PAGE };
        let mut inbox = Inbox::default();
        let (mut now_ms, began) = (crate::clock::now_ms(), std::time::Instant::now());
        let parts = self.of_each_shard(request).await?;
        // A position dated by a fast clock would pass over what comes next.
        if let Some((shard, _)) = parts.iter().find(|(_, part)| part.is_some()) {
            let events = Request::Events { topic: topic(*shard), after: None, wait_ms: 0 };
            if let Ok(Reply::Events(page)) = self.call(events).await.answer {
                now_ms =
                    now_ms.min(page.time_ms.saturating_sub(began.elapsed().as_millis() as u64));
            }
        }
        for (shard, part) in parts {
            inbox.position.push_listed(topic(shard), part.clone(), now_ms);
            match part {
                Some(items) => {
                    inbox.decisions.extend(items.decisions);
                    inbox.proposals.extend(items.proposals);
                }
                None => inbox.unreachable.push(shard),
            }
        }
        inbox.decisions.sort_by_key(|view| (view.id.stamp(), view.id));
        inbox.proposals.sort_by_key(|view| (view.id.stamp(), view.id));
        Ok(inbox)
    }
}
