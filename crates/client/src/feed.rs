//! Following the outcomes of decisions, from a position that can be saved.

use crate::client::ask;
use crate::limits::time_per_request;
use crate::rounds::Rounds;
use crate::{Client, FeedOptions};
use futures_util::future::{BoxFuture, join_all, maybe_done};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use quorate_client_core::{Error, check_shards};
use quorate_planted::planted;
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::{Bookmark, Ending, FeedQuery, Located, Outcomes, Proof};
use quorate_protocol::{Failure, Id, Name, Reply, Request, ShardId, Topic, Unknown};
use std::collections::{BTreeMap, BTreeSet};
use tokio::time::{Instant, sleep_until};

const WAIT_MS: u32 = 20_000;
/// A reader with so many outcomes to go is served by a follower.
const FAR_BEHIND: u64 = 16_384;
/// A page costs a node 10 ms, mostly to sign its receipts, so one at a time cannot keep up with a
/// very busy shard. A reader who is a little behind asks for up to so many more at once.
const PAGES_AHEAD: usize = 3;
/// Held approvals are outside a page's bound on bytes. Fetched all at once over a slow link, the last
/// would time out, and the page would begin again for ever.
const PROOFS_AT_ONCE: usize = 8;

/// The pages of every shard that can hold a wanted outcome. A committee's come in order.
///
/// Each shard's next page is fetched while the caller deals with the last. So a page is old by the time
/// that it is read, and only the first gives clearances. To pay, use [`Client::approvals`].
pub struct Feed {
    client: Client,
    shards: Vec<ShardId>,
    /// Of the whole network.
    shard_count: u32,
    /// The most that each shard has told of since its last gap. A later page may lag.
    newest: BTreeMap<ShardId, u64>,
    /// Those that will start from a later "now" than the reader did, unless that is allowed.
    late: Option<BTreeSet<ShardId>>,
    withheld: Vec<Ending>,
    rounds: Rounds,
    asked: FuturesUnordered<BoxFuture<'static, Answered>>,
}

struct Answered {
    query: FeedQuery,
    page: Result<Outcomes, Failure>,
    /// Those that were asked for beside it, each with the number after which it starts.
    ahead: Vec<(u64, Result<Outcomes, Failure>)>,
}

fn as_failure(why: Error) -> Failure {
    match why {
        Error::Failure(why) => why,
        why => Unknown::Disconnected { reason: why.to_string() }.into(),
    }
}

impl Client {
    /// One page of one shard's feed, which a node has signed. The proofs in it are not verified.
    pub async fn outcomes(&self, query: FeedQuery) -> Result<Outcomes, Failure> {
        self.start_page(query).await
    }

    /// The same on the word of whatever answers, which may have taken outcomes out. Any release gives one.
    pub async fn unsigned_outcomes(&self, query: FeedQuery) -> Result<Outcomes, Failure> {
        let wants_proofs = query.selection.proofs;
        let page = ask!(self, Request::Outcomes(query.into()), Reply::Outcomes(it) => *it)?;
        self.with_fenced_proofs(page, wants_proofs).await
    }

    /// What has taken an approval whose certificate seems to be gone, by a node's signature. It fails if that is there.
    pub async fn why_gone(&self, committee: Name, id: Id) -> Result<GapCause, Failure> {
        self.reader().why_gone(committee, id).await.map_err(as_failure)
    }

    /// Where to list the history from, for all that has opened since `bookmark`, and whether any is gone.
    pub async fn locate(&self, topic: Topic, bookmark: Bookmark) -> Result<Located, Failure> {
        ask!(self, Request::Locate { topic, bookmark: bookmark.into() }, Reply::Located(it) => *it)
    }

    /// Sends it now.
    fn start_page(
        &self,
        query: FeedQuery,
    ) -> impl Future<Output = Result<Outcomes, Failure>> + use<> {
        let (client, wants_proofs) = (self.clone(), query.selection.proofs);
        let mut page = Box::pin(maybe_done(async move {
            match client.reader().outcomes(query).await {
                Ok((page, _)) => client.with_fenced_proofs(page, wants_proofs).await,
                Err(why) => Err(as_failure(why)),
            }
        }));
        (&mut page).now_or_never();
        async move {
            (&mut page).await;
            page.as_mut().take_output().expect("it is done")
        }
    }

    /// A proof that the service has fenced off, or that was taken out on the way, is taken from its certificate.
    async fn with_fenced_proofs(
        &self,
        mut page: Outcomes,
        wants_proofs: bool,
    ) -> Result<Outcomes, Failure> {
        let is_signed = page.signature.is_some();
        let is_fenced = |it: &&mut Ending| {
            wants_proofs && it.proof.is_none() && it.tally.outcome == Outcome::Approved
        };
        let all = page.endings.iter_mut().chain(&mut page.withheld);
        let fetches = Vec::from_iter(all.filter(is_fenced).map(|it| self.add_proof(it, is_signed)));
        stream::iter(fetches).buffer_unordered(PROOFS_AT_ONCE).try_collect::<()>().await?;
        Ok(page)
    }

    async fn add_proof(&self, ending: &mut Ending, is_signed: bool) -> Result<(), Failure> {
        let client = self.outlasting_limits();
        match client.certificate(ending.committee, ending.id).await {
            Ok(Certificate {
                open, approvals, rejections, withdrawal, receipt, voted_ms, ..
            }) => {
                ending.proof =
                    Some(Proof { open, approvals, rejections, withdrawal, receipt, voted_ms });
                Ok(())
            }
            Err(why) if crate::why_gone(&why).is_none() => Err(why),
            Err(_) if is_signed => client.why_gone(ending.committee, ending.id).await.map(drop),
            Err(_) => Ok(()),
        }
    }

    /// Each shard's first page comes at once, even if it is empty.
    pub async fn feed(&self, options: FeedOptions) -> Result<Feed, Failure> {
        let shard_count = self.network().await?.shards.len() as u32;
        let shards = options.shards_of(shard_count);
        let feed = Feed {
            client: self.clone(),
            late: Some(shards.iter().copied().filter(|it| options.is_late(*it)).collect()),
            shards,
            shard_count,
            newest: BTreeMap::new(),
            withheld: Vec::new(),
            rounds: Rounds::new(Instant::now()),
            asked: FuturesUnordered::new(),
        };
        for &shard in &feed.shards {
            feed.ask(self, options.first_query(shard), Vec::new());
        }
        Ok(feed)
    }
}

impl Feed {
    /// The shards that it follows.
    pub fn shards(&self) -> &[ShardId] {
        &self.shards
    }

    /// For a reader that has accepted a late start of [`FeedOptions::from_now`], and wants no gap for it.
    pub fn allowing_late_starts(self) -> Self {
        Self { late: None, ..self }
    }

    /// The [`Outcomes::withheld`] of the last page.
    pub fn withheld(&self) -> &[Ending] {
        &self.withheld
    }

    /// Also asks for the pages that follow each of the numbers `ahead`.
    fn ask(&self, client: &Client, query: FeedQuery, ahead: Vec<u64>) {
        let start = |query| client.start_page(query);
        let page = start(query.clone());
        let ahead = join_all(ahead.into_iter().map(|number| {
            let after = query.after.map(|it| Bookmark { number, ..it });
            start(FeedQuery { after, wait_ms: 0, ..query.clone() }).map(move |page| (number, page))
        }));
        self.asked.push(async { Answered { query, page: page.await, ahead: ahead.await } }.boxed());
    }

    fn ask_at(&self, time: Instant, query: FeedQuery) {
        let client = self.client.clone();
        let answered = async move {
            sleep_until(time).await;
            Answered { page: client.start_page(query.clone()).await, query, ahead: Vec::new() }
        };
        self.asked.push(answered.boxed());
    }

    /// The next page of any shard. Look at its `gap`. After a failure the feed goes on where it was,
    /// and dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<Outcomes, Failure> {
        let Some(Answered { mut query, page, ahead }) = self.asked.next().await else {
            return std::future::pending().await;
        };
        let page = page.and_then(|it| check_shards(&it, self.shard_count).map(|()| it));
        if let Some(late) = &mut self.late
            && page.is_err()
            && query.from_now
            && query.after.is_none()
        {
            late.insert(query.shard);
        }
        // Once a rate has been reported, the request waits its turn. Many shards would otherwise take all of it.
        let mut page = page.inspect_err(|why| match time_per_request(why) {
            Some(_) => self.ask(&self.client.outlasting_limits(), query.clone(), Vec::new()),
            None => self.ask(&self.client, query.clone(), Vec::new()),
        })?;
        if self.late.as_mut().is_some_and(|late| late.remove(&query.shard)) {
            page.gap = Some(GapCause::Loss);
        }
        let span = query.after.map_or(0, |it| page.bookmark.number.saturating_sub(it.number));
        for (after, later) in ahead {
            later.into_iter().for_each(|later| join(&mut page, after, later));
        }
        let known = self.newest.get(&query.shard).filter(|_| page.gap.is_none());
        page.newest = page.newest.max(known.copied().unwrap_or(0));
        self.newest.insert(query.shard, page.newest);
        (query.after, query.wait_ms, query.may_lag) = (Some(page.bookmark), WAIT_MS, true);
        let rest = self.rounds.handle_page(Instant::now(), page.endings.len());
        if page.newest.saturating_sub(page.bookmark.number) >= FAR_BEHIND {
            self.ask(&self.client.via_follower(0), query, Vec::new());
        } else if let Some(until) = rest.filter(|_| page.is_caught_up()) {
            self.ask_at(until, query);
        } else {
            self.ask(&self.client, query, starts_ahead(&page, span));
        }
        self.withheld.clone_from(&page.withheld);
        Ok(page)
    }
}

/// Where the pages after the next will start, if each passes about `span` outcomes. They overlap a
/// little, since one that starts too late is of no use.
fn starts_ahead(page: &Outcomes, span: u64) -> Vec<u64> {
    let stride = span - span / 8;
    let is_steady = stride > 0 && page.gap.is_none() && page.bookmark.inherited.is_none();
    let starts = (1..).map(|nth| page.bookmark.number + nth * stride);
    starts.take_while(|start| is_steady && *start < page.newest).take(PAGES_AHEAD).collect()
}

/// Adds `later`, which starts `after` that number, if it goes on from `page` in the same history.
/// Otherwise the next request asks for it again, and is told of any gap.
fn join(page: &mut Outcomes, after: u64, later: Outcomes) {
    let (end, history) =
        (page.bookmark.number, |it: &Outcomes| (it.bookmark.trail.tag, it.bookmark.term));
    let has_gap = page.gap.is_some() || later.gap.is_some() || !later.withheld.is_empty();
    let after = if planted!("client-joins-pages-across-a-hole") { after.min(end) } else { after };
    if !has_gap && history(page) == history(&later) && (after..later.bookmark.number).contains(&end)
    {
        page.endings.extend(later.endings.into_iter().filter(|it| it.number > end));
        (page.bookmark, page.newest) = (later.bookmark, page.newest.max(later.newest));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_crypto::Hash;
    use quorate_protocol::Id;
    use quorate_protocol::reply::Tally;
    use quorate_protocol::stream::Tag;

    /// Outcomes `after + 1` to `last`, of 1,000.
    fn page(after: u64, last: u64) -> Outcomes {
        let ending = |number: u64| Ending {
            number,
            committee: "treasury".parse().unwrap(),
            id: Id::from_parts(Hash::of(&number.to_le_bytes()), 0),
            tally: Tally {
                outcome: Outcome::Approved,
                epoch: 1,
                approvals: 1,
                rejections: 0,
                threshold: 1,
                clearance: None,
            },
            opened_ms: 0,
            proof: None,
        };
        let bookmark = Bookmark { number: last, ..Bookmark::default() };
        Outcomes {
            endings: (after + 1..=last).map(ending).collect(),
            bookmark,
            newest: 1000,
            ..Outcomes::default()
        }
    }

    #[test]
    fn a_page_that_was_read_ahead_is_added_only_if_nothing_lies_between() {
        let joined = |after, later| {
            let mut first = page(0, 10);
            join(&mut first, after, later);
            first
        };
        assert_eq!([joined(8, page(8, 18)), joined(10, page(10, 18))], [page(0, 18), page(0, 18)]);
        let (mut of_next_term, mut of_next_generation) = (page(8, 18), page(8, 18));
        (of_next_term.bookmark.term, of_next_generation.bookmark.trail.tag) = (1, Tag::of(&[1; 6]));
        let withholding = Outcomes { withheld: page(10, 11).endings, ..page(11, 18) };
        let with_gap = Outcomes { gap: Some(GapCause::Retention), ..page(12, 18) };
        for (after, later) in [
            (11, page(11, 18)),
            (4, page(4, 9)),
            (8, of_next_term),
            (8, of_next_generation),
            (8, with_gap),
            (10, withholding),
        ] {
            assert_eq!(joined(after, later), page(0, 10));
        }
    }

    #[test]
    fn only_outcomes_that_are_known_to_exist_are_read_ahead() {
        assert_eq!(starts_ahead(&page(0, 80), 80), [150, 220, 290]);
        assert_eq!(starts_ahead(&page(780, 860), 80), [930]);
        assert_eq!([starts_ahead(&page(920, 1000), 80), starts_ahead(&page(0, 0), 0)], [[0; 0]; 2]);
    }
}
