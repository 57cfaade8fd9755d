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
/// a slow link or a low rate would have no time left for the attestation that follows.
const STRETCH: Millis = 5;
const LONGEST_LIFE_MS: Millis = 10 * PERMIT_MS;

#[derive(Clone, Copy)]
struct Confirmation {
    place: Bookmark,
    asked: Moment,
    life_ms: Millis,
}

/// The place that each shard has last confirmed. A payer that works through a backlog asks about once a second.
pub struct Footing {
    selection: Selection,
    confirmed: Mutex<BTreeMap<ShardId, Confirmation>>,
}

impl Footing {
    /// For the bookmarks of a feed with this selection.
    pub fn new(selection: Selection) -> Self {
        let selection = Selection { proofs: false, times: false, ..selection };
        Self { selection, confirmed: Mutex::default() }
    }

    /// Like [`Self::ask`], unless the shard has just confirmed that place.
    pub async fn has_lost(
        &self,
        reader: &Reader<impl Service>,
        shard: ShardId,
        after: Bookmark,
    ) -> Result<bool, Error> {
        let confirmed = self.confirmed().get(&shard).copied();
        if confirmed.is_some_and(|it| {
            it.place == after && reader.service.now().ms_since(it.asked) < it.life_ms
        }) || planted!("payer-believes-its-generation")
        {
            return Ok(false);
        }
        self.ask(reader, shard, after).await
    }

    /// Whether the feed tells of a loss to a reader that stands at `after`.
    pub async fn ask(
        &self,
        reader: &Reader<impl Service>,
        shard: ShardId,
        after: Bookmark,
    ) -> Result<bool, Error> {
        let (selection, asked) = (self.selection.clone(), reader.service.now());
        let query = FeedQuery { shard, selection, after: Some(after), ..FeedQuery::default() };
        let has_lost = reader.outcomes(query).await?.0.gap_before() == Some(GapCause::Loss);
        let life_ms =
            (PERMIT_MS + STRETCH * reader.service.now().ms_since(asked)).min(LONGEST_LIFE_MS);
        match has_lost {
            true => self.confirmed().remove(&shard),
            false => self.confirmed().insert(shard, Confirmation { place: after, asked, life_ms }),
        };
        Ok(has_lost)
    }

    fn confirmed(&self) -> MutexGuard<'_, BTreeMap<ShardId, Confirmation>> {
        self.confirmed.lock().expect("no holder of this lock panics")
    }
}
