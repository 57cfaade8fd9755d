//! Following the outcomes of decisions, from a position that can be saved.

use crate::Client;
use crate::client::ask;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use quorate_protocol::stream::{Bookmark, FeedQuery, Outcomes, Selection};
use quorate_protocol::{Failure, Reply, Request, ShardId};
use std::collections::BTreeMap;

const WAIT_MS: u32 = 20_000;
/// A reader with so many outcomes to go is served by a follower.
const FAR_BEHIND: u64 = 16_384;

/// A bookmark for each shard that has given one. Save it only once the pages before it are dealt with.
pub type Bookmarks = BTreeMap<ShardId, Bookmark>;

/// Which outcomes a [`Feed`] gives, and from where.
#[derive(Debug, Clone)]
pub struct FeedOptions {
    /// Which outcomes are wanted.
    pub selection: Selection,
    /// Where to resume, for each shard.
    pub after: Bookmarks,
    /// A shard with no bookmark starts after its newest outcome, and not with its oldest.
    pub from_now: bool,
    /// Only these, so that several consumers can share the work.
    pub shards: Option<Vec<ShardId>>,
}

impl FeedOptions {
    /// Follows every shard, from the oldest outcome that is kept.
    pub fn new(selection: Selection) -> Self {
        Self { selection, after: Bookmarks::new(), from_now: false, shards: None }
    }
}

/// The pages of every shard that can hold a wanted outcome. A committee's come in order.
///
/// Each shard's next page is fetched while the caller deals with the last.
pub struct Feed {
    client: Client,
    shards: Vec<ShardId>,
    /// The most that each shard has told of since its last gap. A later page may lag.
    newest: BTreeMap<ShardId, u64>,
    asked: FuturesUnordered<BoxFuture<'static, (FeedQuery, Result<Outcomes, Failure>)>>,
}

impl Client {
    /// One page of one shard's feed.
    pub async fn outcomes(&self, query: FeedQuery) -> Result<Outcomes, Failure> {
        ask!(self, Request::Outcomes(Box::new(query)), Reply::Outcomes(page) => *page)
    }

    /// Each shard's first page comes at once, even if it is empty.
    pub async fn feed(&self, options: FeedOptions) -> Result<Feed, Failure> {
        let FeedOptions { selection, after, from_now, shards } = options;
        let all = selection.shards(self.network().await?.shards.len() as u32);
        let shards = Vec::from_iter(
            all.filter(|shard| shards.as_ref().is_none_or(|only| only.contains(shard))),
        );
        let feed = Feed {
            client: self.clone(),
            shards,
            newest: BTreeMap::new(),
            asked: FuturesUnordered::new(),
        };
        for &shard in &feed.shards {
            let (selection, after) = (selection.clone(), after.get(&shard).copied());
            feed.ask(
                FeedQuery { shard, selection, after, from_now, wait_ms: 0, may_lag: false },
                false,
            );
        }
        Ok(feed)
    }
}

impl Feed {
    /// The shards that it follows.
    pub fn shards(&self) -> &[ShardId] {
        &self.shards
    }

    fn ask(&self, query: FeedQuery, is_far_behind: bool) {
        let client = if is_far_behind { &self.client.via_follower(0) } else { &self.client };
        let response = client.start(Request::Outcomes(query.clone().into()));
        let page = async move {
            crate::client::of_kind!(response.await.answer?, Reply::Outcomes(page) => *page)
        };
        self.asked.push(page.map(|page| (query, page)).boxed());
    }

    /// The next page of any shard. Look at its `gap`. After a failure the feed goes on where it was,
    /// and dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<Outcomes, Failure> {
        let Some((mut query, mut page)) = self.asked.next().await else {
            return std::future::pending().await;
        };
        let mut is_far_behind = false;
        if let Ok(page) = &mut page {
            let known = self.newest.get(&query.shard).filter(|_| page.gap.is_none());
            page.newest = page.newest.max(known.copied().unwrap_or(0));
            self.newest.insert(query.shard, page.newest);
            is_far_behind = page.newest.saturating_sub(page.bookmark.number) >= FAR_BEHIND;
            (query.after, query.wait_ms, query.may_lag) = (Some(page.bookmark), WAIT_MS, true);
        }
        self.ask(query, is_far_behind);
        page
    }
}
