//! Wakes a vault's search at each ending that may be a stop.
//!
//! The inbox tells only of what is still open, and so can miss a whole decision. A feed misses nothing without
//! saying so. A search counts only if it began after the feed's first page, so no stop falls between the two.

use crate::lane::{BUSY, Lane};
use crate::relay::Relay;
use anyhow::Context;
use futures_util::future::join_all;
use quorate_client::FeedOptions;
use quorate_protocol::reply::Outcome;
use quorate_protocol::stream::Selection;
use quorate_protocol::{Name, ShardId};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tokio::time::sleep;

type Lanes = BTreeMap<Name, Arc<Lane>>;

impl Relay {
    /// Follows one feed on each shard that has a vault.
    pub(crate) async fn follow_endings(self: Arc<Self>, lanes: Lanes) {
        let count = loop {
            match self.client.network().await {
                Ok(network) => break network.shards.len() as u32,
                Err(_) => sleep(BUSY).await,
            }
        };
        let mut shards = BTreeMap::<_, Lanes>::new();
        for (vault, lane) in lanes {
            shards.entry(vault.shard(count)).or_default().insert(vault, lane);
        }
        join_all(shards.iter().map(|(shard, lanes)| self.follow_shard(*shard, lanes))).await;
    }

    async fn follow_shard(&self, shard: ShardId, lanes: &Lanes) {
        let (selection, mut feed, mut trouble) = (narrowest(lanes), None, None);
        let options = FeedOptions {
            from_now: true,
            shards: Some(vec![shard]),
            ..FeedOptions::new(selection)
        };
        loop {
            let page = async {
                let feed = match &mut feed {
                    Some(feed) => feed,
                    none => none.insert(self.client.feed(options.clone()).await?),
                };
                feed.next().await
            };
            let page = page.await.with_context(|| format!("cannot follow shard {shard}"));
            let cure = format!("shard {shard} is followed again");
            self.tell_change(&mut trouble, page.as_ref().err(), &cure);
            for lane in lanes.values() {
                let had_heard = lane.hears_endings.swap(page.is_ok(), Relaxed);
                match &page {
                    Err(_) => lane.post_lessons(false),
                    Ok(page) if !had_heard || page.gap.is_some() => lane.epochs.notify_one(),
                    Ok(_) => {}
                }
            }
            let Ok(page) = page else {
                sleep(BUSY).await;
                continue;
            };
            for ending in page.endings {
                if matches!(ending.tally.outcome, Outcome::Withdrawn | Outcome::Interrupted) {
                    lanes.get(&ending.committee).inspect(|it| it.epochs.notify_one());
                }
            }
        }
    }
}

/// The shard's other committees may be far busier than the vaults.
fn narrowest(lanes: &Lanes) -> Selection {
    let (mut names, all) = (lanes.keys(), Selection::default());
    let (Some(first), Some(last)) = (names.next(), names.next_back()) else {
        return Selection { committee: lanes.keys().next().copied(), ..all };
    };
    let starts = (1..=first.as_str().len().min(last.as_str().len())).rev();
    let mut starts = starts.map(|length| &first.as_str()[..length]);
    let is_shared = |start: &str| lanes.keys().all(|it| it.as_str().starts_with(start));
    Selection { prefix: starts.find_map(|it| it.parse().ok().filter(|_| is_shared(it))), ..all }
}
