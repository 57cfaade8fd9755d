//! The reads that a watch asks its host for. Like events, they are the node's word.

use quorate_protocol::proof::Chain;
use quorate_protocol::reply::{Answer, Committees, Events, Items};
use quorate_protocol::stream::{Bookmark, Located};
use quorate_protocol::*;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// The committee and id of what only a newer release can read, if those are readable, and why.
pub type LeftOut = (Option<Name>, Option<Id>, String);

/// A watch's way to the nodes. It should outlast a credential's rate, or no long recovery would end.
pub trait Source: Clone + Send + Sync + 'static {
    /// A read of events, lists, items, epochs or reports.
    fn read(&self, request: Request) -> impl Future<Output = Answer> + Send;

    /// The number of shards, and every live epoch.
    fn all_committees(&self) -> impl Future<Output = Result<(u32, Committees), Failure>> + Send;

    /// What its lists have left out.
    fn left_out(&self) -> BTreeSet<LeftOut>;

    /// Sleeps.
    fn pause(&self, length: Duration) -> impl Future<Output = ()> + Send;
}

/// Sends a request, and takes the kinds of reply that it can have.
macro_rules! ask {
    ($source:expr, $request:expr, $($kind:pat => $value:expr),+) => {
        match $source.read($request).await? {
            $($kind => Ok($value),)+
            _ => Err(Unknown::Disconnected { reason: "the reply is of the wrong kind".into() }.into()),
        }
    };
}

#[derive(Clone)]
pub(crate) struct Reads<S>(pub S);

impl<S: Source> Reads<S> {
    pub async fn events(
        &self,
        topic: Topic,
        after: Option<Cursor>,
        wait_ms: u32,
    ) -> Result<Events, Failure> {
        ask!(self.0, Request::Events { topic, after, wait_ms }, Reply::Events(it) => *it)
    }

    pub async fn locate(&self, topic: Topic, bookmark: Bookmark) -> Result<Located, Failure> {
        ask!(self.0, Request::Locate { topic, bookmark: bookmark.into() }, Reply::Located(it) => *it)
    }

    pub async fn live(&self, committee: Name) -> Result<Arc<Epoch>, Failure> {
        ask!(self.0, Request::Committee { committee }, Reply::Committee(it) => it.epoch)
    }

    pub async fn reports(&self, committee: Name) -> Result<Reports, Failure> {
        ask!(self.0, Request::Reports { committee }, Reply::Reports(it) => *it)
    }

    pub async fn chain_page(&self, committee: Name, from: EpochNumber) -> Result<Chain, Failure> {
        let request = Request::Chain { committee, from, limit: MAX_PAGE, times: false };
        ask!(self.0, request, Reply::Chain(it) => *it)
    }

    pub(super) async fn item(
        &self,
        committee: Name,
        subject: Subject,
        id: Id,
    ) -> Result<super::catch_up::Sighting, Failure> {
        let request = Request::Item { committee, subject, id, wait_ms: 0, generation_id: None };
        ask!(self.0, request, Reply::Decision(it) => (*it).into(), Reply::Proposal(it) => (*it).into())
    }

    pub async fn history(
        &self,
        committee: Name,
        after: Option<Id>,
        limit: u32,
    ) -> Result<Items, Failure> {
        ask!(self.0, Request::History { committee, after, limit }, Reply::Items(it) => *it)
    }

    pub async fn pending(&self, topic: Topic) -> Result<Items, Failure> {
        all_items(&self.0, |after| Request::Pending { topic, after, limit: MAX_PAGE }).await
    }
}

/// Joins the pages of a list. It keeps the first one's cursor, which misses nothing.
pub async fn all_items(
    source: &impl Source,
    request: impl Fn(Option<Id>) -> Request,
) -> Result<Items, Failure> {
    let page = |request| async move { ask!(source, request, Reply::Items(it) => *it) };
    let first: Result<Items, Failure> = page(request(None)).await;
    let mut all = first?;
    while all.next.is_some() {
        let page = page(request(all.next)).await?;
        all.decisions.extend(page.decisions);
        all.proposals.extend(page.proposals);
        all.next = page.next;
    }
    Ok(all)
}
