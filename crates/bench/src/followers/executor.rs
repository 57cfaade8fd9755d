//! Collects every outcome from the feed, and holds the feed to its order.

use super::{Delivered, Followers};
use crate::lane::Plan;
use crate::seconds;
use crate::session::Clock;
use foldhash::HashMap;
use quorate_check::{Promise, Violation};
use quorate_client::{Client, FeedOptions};
use quorate_observer::{Upset, digest};
use quorate_protocol::reply::GapCause;
use quorate_protocol::stream::{Bookmark, Ending, FeedQuery, Outcomes, Selection};
use quorate_protocol::{Failure, ShardId};
use std::convert::Infallible;
use std::sync::atomic::Ordering::SeqCst;

pub struct Executor<'a> {
    followers: &'a Followers,
    client: &'a Client,
    plan: &'a Plan,
    clock: &'a Clock,
    seen: HashMap<ShardId, Seen>,
    pub violations: Vec<Violation>,
}

/// What one shard's feed has given since its start or its last gap.
struct Seen {
    after: Bookmark,
    last: u64,
    digest: u64,
}

fn fold(so_far: u64, ending: &Ending) -> u64 {
    let told = digest(&ending.id.hash()) ^ ending.number << 8 ^ ending.tally.outcome as u64;
    (so_far.rotate_left(5) ^ told).wrapping_mul(0x517c_c1b7_2722_0a95)
}

fn lacks_some(page: &Outcomes) -> bool {
    matches!(page.gap, Some(GapCause::Loss | GapCause::Retention))
}

impl<'a> Executor<'a> {
    pub fn new(
        followers: &'a Followers,
        client: &'a Client,
        plan: &'a Plan,
        clock: &'a Clock,
    ) -> Self {
        Self { followers, client, plan, clock, seen: HashMap::default(), violations: Vec::new() }
    }

    fn selection(&self, proofs: bool) -> Selection {
        Selection { committee: None, prefix: self.plan.layout.prefix.parse().ok(), proofs }
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.seen.keys().copied()
    }

    pub async fn collect(&mut self) -> Result<Infallible, Failure> {
        let shards = Some(self.followers.shards.clone());
        let options =
            FeedOptions { from_now: true, shards, ..FeedOptions::new(self.selection(true)) };
        let mut feed = self.client.feed(options).await?;
        loop {
            let is_behind = self.seen.len() < feed.shards().len();
            match feed.next().await {
                Err(Failure::Unknown(_)) if !is_behind => {}
                page => self.handle_page(page?),
            }
            if is_behind && self.seen.len() == feed.shards().len() {
                self.followers.behind.fetch_sub(1, SeqCst);
            }
        }
    }

    fn handle_page(&mut self, page: Outcomes) {
        let (shard, at) = (page.shard, self.clock.now());
        if lacks_some(&page) {
            self.followers.has_gap.store(true, SeqCst);
            self.seen.remove(&shard);
            let is_excused = match page.gap {
                Some(GapCause::Retention) => self.plan.retention_ms.is_some(),
                _ => self.plan.cues.upsets.after(0).iter().any(|it| it.kind == Upset::Loss),
            };
            let flaw = self.violation(shard, format!("a gap with no cause: {:?}", page.gap));
            self.violations.extend((!is_excused).then_some(flaw));
        }
        let after = page
            .endings
            .first()
            .map_or(page.bookmark, |first| Bookmark { number: first.number - 1, ..page.bookmark });
        let mut seen =
            self.seen.remove(&shard).unwrap_or(Seen { after, last: after.number, digest: 0 });
        for ending in page.endings {
            if ending.number <= seen.last {
                let flaw = format!("outcome {} comes after {}", ending.number, seen.last);
                self.violations.push(self.violation(shard, flaw));
            }
            (seen.last, seen.digest) = (ending.number, fold(seen.digest, &ending));
            if let Some(nonce) = ending.proof.as_ref().map(|proof| proof.open.body.terms.nonce) {
                self.followers.leave(&nonce, ending.id, at, Delivered::Ending(Box::new(ending)));
            }
        }
        self.seen.insert(shard, seen);
    }

    /// What came as it happened must come again from the first bookmark, mostly out of the archive.
    pub async fn reread(&self, shard: ShardId) -> Result<Option<Violation>, Failure> {
        let seen = &self.seen[&shard];
        let (mut after, mut digest) = (seen.after, 0);
        while after.number < seen.last {
            let query = FeedQuery {
                shard,
                selection: self.selection(false),
                after: Some(after),
                ..FeedQuery::default()
            };
            let page = self.client.outcomes(query).await?;
            if lacks_some(&page) {
                let is_excused =
                    self.plan.retention_ms.is_some() || self.followers.has_gap.load(SeqCst);
                return Ok((!is_excused)
                    .then(|| self.violation(shard, "a second reading has a gap".into())));
            }
            digest = page.endings.iter().filter(|it| it.number <= seen.last).fold(digest, fold);
            after = page.bookmark;
            if page.is_caught_up() {
                break;
            }
        }
        Ok((digest != seen.digest)
            .then(|| self.violation(shard, "a second reading differs".into())))
    }

    fn violation(&self, shard: ShardId, detail: String) -> Violation {
        let unix_s = seconds(self.clock.origin_unix_us + self.clock.now());
        Violation { promise: Promise::O, committee: format!("shard {shard}"), unix_s, detail }
    }
}
