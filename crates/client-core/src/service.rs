//! The reads that the core asks its host for. It believes none of the answers.

use crate::{Error, Learned, Moment, Roster};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::attestation::Attestation;
use quorate_protocol::proof::{Certificate, Chain};
use quorate_protocol::reply::{CommitteeView, Revocation};
use quorate_protocol::stream::{FeedQuery, Outcomes};
use quorate_protocol::{Epoch, EpochNumber, Generation, GenerationId, Id, Name, Nonce, Reports};
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;

/// Which epoch of a committee is live.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are those of `CommitteeView` and its epoch")]
pub struct Live {
    pub committee: Name,
    pub epoch: EpochNumber,
    pub hash: Hash,
    pub genesis: Hash,
    pub generation: Generation,
    pub generation_id: Option<GenerationId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revocation: Option<Revocation>,
}

/// Where an epoch that is said to be live stands to one that was verified before the question was asked.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Place {
    /// It is that epoch.
    Same,
    /// It may follow that one. The chain between them has yet to be verified.
    Later,
    /// The service has gone back, since the verified epoch had already been reported.
    Earlier,
    /// It is another epoch with the same number.
    Rival,
    /// It is of another committee with the same name.
    OtherGenesis,
}

impl Live {
    /// Take `known` before this is read, or a rotation between the two would look like a rewind.
    pub fn against(&self, known: &Epoch) -> Place {
        match self.epoch.cmp(&known.number()) {
            _ if self.genesis != known.genesis() => Place::OtherGenesis,
            Ordering::Less => Place::Earlier,
            Ordering::Equal if self.hash == known.hash() => Place::Same,
            Ordering::Equal => Place::Rival,
            Ordering::Greater => Place::Later,
        }
    }
}

impl From<CommitteeView> for Live {
    fn from(CommitteeView { epoch, generation, generation_id, revocation }: CommitteeView) -> Self {
        let (committee, hash, genesis) = (epoch.committee(), epoch.hash(), epoch.genesis());
        Self {
            committee,
            epoch: epoch.number(),
            hash,
            genesis,
            generation,
            generation_id,
            revocation,
        }
    }
}

/// A way to the nodes. Each read is retried as long as the host sees fit, and may be dropped at any time.
#[allow(async_fn_in_trait, reason = "the futures are `Send` exactly where the host's are")]
pub trait Service {
    /// The time by which a [`Permit`](crate::Permit) lapses.
    fn now(&self) -> Moment {
        Moment::now()
    }

    /// Returns after so long.
    async fn pause(&self, ms: u32);

    /// The live epoch. It must not come from a cache, since a vote rests on it.
    async fn live(&self, committee: Name) -> Result<Live, Error>;

    /// The same, for a caller who has other work and will ask again. It may give up sooner.
    async fn glance(&self, committee: Name) -> Result<Live, Error> {
        self.live(committee).await
    }

    /// A node's signed read of `committees`. With `elsewhere`, it asks another node than it did last.
    async fn attestation(
        &self,
        nonce: Nonce,
        committees: &[Name],
        elsewhere: bool,
    ) -> Result<Attestation, Error>;

    /// Up to `limit` links from epoch `from`.
    async fn links(
        &self,
        committee: Name,
        from: EpochNumber,
        limit: u32,
        times: bool,
    ) -> Result<Chain, Error>;

    /// Where a decision stands.
    async fn certificate(&self, committee: Name, id: Id) -> Result<Certificate, Error>;

    /// The reports of theft that stand in a committee.
    async fn reports(&self, committee: Name) -> Result<Reports, Error>;

    /// A page of the feed, and the decisions whose proofs only a newer release can read. With `elsewhere`, it asks
    /// another node than it did last.
    async fn outcomes(
        &self,
        query: FeedQuery,
        elsewhere: bool,
    ) -> Result<(Outcomes, Vec<Id>), Error>;

    /// The hash of each token under which it may have asked for the last page. None, if a gateway adds the token.
    async fn tokens(&self) -> Result<Vec<Hash>, Error>;

    /// Has `roster` [fetch](Roster::fetch) from a few nodes in turn, until it knows enough about `key`.
    async fn learn_roster(
        &self,
        roster: &Roster,
        key: &PublicKey,
        is_enough: fn(&Learned, &PublicKey) -> bool,
    ) -> Result<(), Error>;
}
