//! When a payment may start: promise S, for the libraries' [`Payer`](super::Payer) and for the executor.
//!
//! Each keeps its own queue, one in a line of text and one in a database. Just before either starts an
//! approval, new or held since a freeze, it reads the committee and asks [`Word::wait`].

use crate::{Held, Learned, Live};
use quorate_crypto::Hash;
use quorate_planted::planted;
use quorate_protocol::reply::Revocation;
use quorate_protocol::stream::Bookmark;
use quorate_protocol::{Epoch, EpochNumber, Failure, Generation, GenerationId, Millis, Name};

/// How often a committee that is owed is asked whether it has thawed.
pub const LOOK_EVERY_MS: Millis = 1000;

/// What a payer needs of one read of a committee's verified live epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Word {
    /// The epoch's number.
    pub number: EpochNumber,
    /// Its hash. What another epoch found to rest on no revoked key must be judged again.
    pub hash: Hash,
    /// Whether it is frozen.
    pub is_frozen: bool,
    /// Whether a revocation is [unfinished](Revocation::Unfinished), or may be lost.
    pub is_revoking: bool,
    /// Whether it is the [latter](Revocation::Lost).
    pub is_restored: bool,
    /// Its shard's, when it was read.
    pub generation: Generation,
    /// That generation's id. A lost generation may have had its number.
    pub generation_id: Option<GenerationId>,
    /// The [departures](Learned::departures) that were known after the read.
    pub departures: usize,
}

/// What all of a committee's approvals wait for. They keep their order meanwhile.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    /// The end of a freeze or of an unfinished revocation. Either may revoke a key that they rest on.
    Thaw,
    /// The feed's account of a new generation. The shard may have lost a freeze or a revocation, and
    /// only its feed tells of a loss.
    Feed,
}

impl Word {
    /// That of a `read` which has verified the chain up to `live`. It fails if that read cannot tell.
    pub fn of(live: &Epoch, read: Live, roster: &Learned) -> Result<Self, Failure> {
        let Live { generation, generation_id, revocation, .. } = read;
        let (number, hash) = (live.number(), live.hash());
        let (is_frozen, is_revoking) = (
            live.config().frozen && !planted!("payer-ignores-a-freeze"),
            Revocation::holds(revocation)?,
        );
        let is_restored = revocation == Some(Revocation::Lost);
        Ok(Self {
            number,
            hash,
            is_frozen,
            is_revoking,
            is_restored,
            generation,
            generation_id,
            departures: roster.departures(),
        })
    }

    /// Whether every approval must [wait for a thaw](Wait::Thaw).
    pub fn holds_all(&self) -> bool {
        self.is_frozen || self.is_revoking
    }

    /// The cause and the remedy, if it [holds all](Self::holds_all) the approvals of that committee.
    pub fn held(&self, committee: Name) -> Option<Held> {
        let revocation = if self.is_restored { Revocation::Lost } else { Revocation::Unfinished };
        let frozen_in = self.is_frozen.then_some(self.number);
        Held::of_read(committee, frozen_in, self.is_revoking.then_some(revocation))
    }

    /// Nothing, if an approval that rests on no revoked key may start now. `feed` is how far the payer
    /// has read this shard's feed.
    pub fn wait(&self, feed: Option<&Bookmark>) -> Option<Wait> {
        match self.holds_all() {
            true => Some(Wait::Thaw),
            false => self.is_beyond(feed).then_some(Wait::Feed),
        }
    }

    /// Whether a loss may lie between the payer's place in the feed and this read.
    pub fn is_beyond(&self, feed: Option<&Bookmark>) -> bool {
        feed.is_some_and(|it| !it.is_in(self.generation, self.generation_id))
    }
}
