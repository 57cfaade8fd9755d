//! Whether a shard still has the outcomes that a payer has read.
//!
//! A fleet that resumes with its memory keeps its generation, so no attestation shows what it has lost. Only its feed
//! does, by the hashes in a bookmark. But a payer may work for long on what it has read, and its reader may be
//! waiting on a connection that the resume has cut. So before it pays, it asks the feed itself.

use crate::{Error, Moment, PERMIT_MS, Reader, Service};
use quorate_planted::planted;
use quorate_protocol::reply::GapCause;
use quorate_protocol::stream::{Bookmark, FeedQuery, Selection};
use quorate_protocol::{Millis, ShardId};
use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

/// An answer counts for as long as a permit does, and for so many times as long as it took. Otherwise a payer with
/// a slow link or a low rate would have no time left for the attestation that follows. Any more lets it pay for
/// longer after a resume.
const STRETCH: Millis = 2;
const LONGEST_LIFE_MS: Millis = 10 * PERMIT_MS;

#[derive(Clone, Copy)]
struct Confirmation<R> {
    reach: R,
    asked: Moment,
    life_ms: Millis,
}

/// What each shard has last confirmed. A payer that works through a backlog asks about once a second.
///
/// `R` is the payer's own measure of how far it had read when it asked.
pub struct Footing<R> {
    selection: Selection,
    confirmed: Mutex<BTreeMap<ShardId, Confirmation<R>>>,
}

impl<R: Copy> Footing<R> {
    /// For the bookmarks of a feed with this selection.
    pub fn new(selection: Selection) -> Self {
        let selection = Selection { proofs: false, times: false, ..selection };
        Self { selection, confirmed: Mutex::default() }
    }

    /// Whether the shard has just confirmed a place that `is_enough`, so that there is no need to [ask](Self::ask).
    pub fn stands(&self, shard: ShardId, now: Moment, is_enough: impl FnOnce(R) -> bool) -> bool {
        let confirmed = self.confirmed().get(&shard).copied();
        confirmed.is_some_and(|it| is_enough(it.reach) && now.ms_since(it.asked) < it.life_ms)
            || planted!("payer-believes-its-generation")
    }

    /// Whether that will still be so after two more round trips like its own.
    pub fn lasts(&self, shard: ShardId, now: Moment, is_enough: impl FnOnce(R) -> bool) -> bool {
        let confirmed = self.confirmed().get(&shard).copied();
        let margin = |it: &Confirmation<R>| 2 * (it.life_ms - PERMIT_MS) / STRETCH;
        self.stands(shard, now, is_enough)
            && confirmed.is_none_or(|it| now.ms_since(it.asked) + margin(&it) < it.life_ms)
    }

    /// Whether the feed tells of a loss to a reader that stands at `after`, which is as far as `reach`.
    pub async fn ask(
        &self,
        reader: &Reader<impl Service>,
        shard: ShardId,
        after: Bookmark,
        reach: R,
    ) -> Result<bool, Error> {
        let (selection, asked) = (self.selection.clone(), reader.service.now());
        let query = FeedQuery { shard, selection, after: Some(after), ..FeedQuery::default() };
        let has_lost = reader.outcomes(query).await?.0.gap_before() == Some(GapCause::Loss);
        let life_ms =
            (PERMIT_MS + STRETCH * reader.service.now().ms_since(asked)).min(LONGEST_LIFE_MS);
        match has_lost {
            true => self.confirmed().remove(&shard),
            false => self.confirmed().insert(shard, Confirmation { reach, asked, life_ms }),
        };
        Ok(has_lost)
    }

    fn confirmed(&self) -> MutexGuard<'_, BTreeMap<ShardId, Confirmation<R>>> {
        self.confirmed.lock().expect("no holder of this lock panics")
    }
}
