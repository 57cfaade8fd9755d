//! Collects every outcome from the feed, and records it for the checker as a lane of its own.

use super::{Delivered, Followers};
use crate::announcements::Announcement;
use crate::clock::Clock;
use crate::lane::{Plan, Recorder};
use foldhash::HashMap;
use futures_util::future::try_join_all;
use quorate_check::Findings;
use quorate_check::record::FeedStep;
use quorate_client::{Client, FeedOptions};
use quorate_observer::Observer;
use quorate_protocol::reply::GapCause;
use quorate_protocol::stream::{Bookmark, FeedQuery, Outcomes, Selection};
use quorate_protocol::{Failure, ShardId};
use std::sync::atomic::Ordering::SeqCst;
use std::{cell::RefCell, convert::Infallible};

pub struct Executor<'a> {
    followers: &'a Followers,
    client: &'a Client,
    plan: &'a Plan,
    clock: &'a Clock,
    seen: HashMap<ShardId, Seen>,
    /// With the number of upsets that it has heard of.
    observer: RefCell<(Observer, usize)>,
    recorder: Recorder,
}

/// What one shard's feed has given since its start or its last gap.
struct Seen {
    after: Bookmark,
    last: u64,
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
        recorder: Recorder,
    ) -> Self {
        let mut observer = Observer::new(plan.network.clone(), plan.origin_unix_us);
        observer.retention(plan.retention_ms);
        let (seen, observer) = (HashMap::default(), RefCell::new((observer, 0)));
        Self { followers, client, plan, clock, seen, observer, recorder }
    }

    fn selection(&self, proofs: bool) -> Selection {
        Selection {
            committee: None,
            prefix: self.plan.layout.prefix.parse().ok(),
            proofs,
            times: false,
        }
    }

    fn record(&self, record: impl FnOnce(&mut Observer, u64)) {
        let ((observer, upsets_heard), now) = (&mut *self.observer.borrow_mut(), self.clock.now());
        for Announcement { shard, kind, is_over } in self.plan.cues.upsets.after(*upsets_heard) {
            *upsets_heard += 1;
            observer.upset(now, shard, kind, is_over);
        }
        record(observer, now);
        self.recorder.collect(&mut observer.records);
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

    fn handle_page(&mut self, mut page: Outcomes) {
        page.take_in_withheld();
        let at = self.clock.now();
        self.record(|observer, now| observer.outcomes(now, &page));
        if lacks_some(&page) {
            self.followers.has_gap.store(true, SeqCst);
            self.seen.remove(&page.shard);
        }
        let after = page
            .endings
            .first()
            .map_or(page.bookmark, |first| Bookmark { number: first.number - 1, ..page.bookmark });
        let seen = self.seen.entry(page.shard).or_insert(Seen { after, last: after.number });
        for ending in page.endings {
            seen.last = ending.number;
            if let Some(nonce) = ending.proof.as_ref().map(|proof| proof.open.body.terms.nonce) {
                self.followers.leave(&nonce, ending.id, at, Delivered::Ending(Box::new(ending)));
            }
        }
    }

    /// What came as it happened must come again from the first bookmark, mostly out of the archive.
    pub async fn reread(&self) -> Result<(), Failure> {
        try_join_all(self.seen.iter().map(|(shard, seen)| self.reread_shard(*shard, seen))).await?;
        Ok(())
    }

    async fn reread_shard(&self, shard: ShardId, seen: &Seen) -> Result<(), Failure> {
        self.record(|observer, now| observer.feed(now, shard, FeedStep::Rewound));
        let mut query = FeedQuery {
            shard,
            selection: self.selection(false),
            after: Some(seen.after),
            may_lag: true,
            ..FeedQuery::default()
        };
        while query.after.is_some_and(|it| it.number < seen.last) {
            let mut page = self.client.outcomes(query.clone()).await?;
            page.take_in_withheld();
            page.endings.retain(|it| it.number <= seen.last);
            self.record(|observer, now| observer.outcomes(now, &page));
            if lacks_some(&page) || page.is_caught_up() && !query.may_lag {
                break;
            }
            (query.after, query.may_lag) = (Some(page.bookmark), !page.is_caught_up());
        }
        self.record(|observer, now| observer.feed(now, shard, FeedStep::Reread));
        Ok(())
    }

    pub fn finish(self) -> Findings {
        self.recorder.finish(self.observer.into_inner().0.records)
    }
}
