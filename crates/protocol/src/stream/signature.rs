//! A node's signed word that a page of the feed is the whole answer to one query.
//!
//! A reader of some committees expects holes in the numbers, so without this whoever carries a page could take
//! an approval out. It covers which decisions the page has, and not their proofs, which have their own receipts.

use super::{Bookmark, Ending, FeedQuery, Outcomes};
use crate::canonical::Canonical;
use crate::proof::Receipt;
use crate::reply::{GapCause, Outcome};
use crate::{Failure, Id, Name, Nonce, Refusal};
use quorate_crypto::Hash;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// What a node adds to a page if the query has a nonce.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PageSignature {
    /// The version of the node's roster. A reader that knows an earlier one must read the roster's history.
    pub roster_version: u64,
    /// How many shards the network has. A reader that was told of fewer follows too few.
    pub shards: u32,
    /// The [`bearer`] for whom it is cut down, if that one's scope hides part of what was asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cut_for: Option<Hash>,
    /// What has taken the query's `missed` approval, unless the node can give its certificate.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gone: Option<GapCause>,
    /// The node's signature over these, its fleet's id, the query and the page.
    pub receipt: Receipt,
}

impl GapCause {
    /// What took an approval that the feed has shown, if the read of its certificate truly fails like this.
    pub fn behind(why: &Failure) -> Option<Self> {
        use Refusal::{Interrupted, NoSuchCommittee, NoSuchItem, PastRetention};
        match why {
            Failure::Refused(PastRetention) => Some(Self::Retention),
            Failure::Refused(Interrupted | NoSuchItem | NoSuchCommittee) => Some(Self::Loss),
            _ => None,
        }
    }
}

/// Names the token with the hash `digest` for one query. A reader does not know its token's scope, so by this it
/// tells a page that is cut down for itself from one that is cut down for another.
pub fn bearer(nonce: Nonce, digest: Hash) -> Hash {
    Canonical::new("quorate/1/bearer").raw(&nonce.0).raw(&digest.0).hash()
}

/// What a page's receipt covers besides the page.
#[derive(Clone, Copy)]
pub struct PageContext<'a> {
    /// The id of the restore that made the node's fleet, or else the network's id.
    pub fleet: Hash,
    /// The reader's.
    pub nonce: Nonce,
    /// What the page answers.
    pub query: &'a FeedQuery,
    /// As in [`PageSignature`].
    pub roster_version: u64,
    /// As in [`PageSignature`].
    pub shards: u32,
    /// As in [`PageSignature`].
    pub cut_for: Option<Hash>,
    /// As in [`PageSignature`].
    pub gone: Option<GapCause>,
}

impl PageContext<'_> {
    /// `sign` is given the bytes to sign.
    pub fn sign(self, page: &mut Outcomes, sign: impl FnOnce(&[u8]) -> Receipt) {
        let Self { roster_version, shards, cut_for, gone, .. } = self;
        let receipt = sign(&self.message(page));
        page.signature =
            Some(PageSignature { roster_version, shards, cut_for, gone, receipt }.into());
    }

    /// What the receipt of `page` must have signed.
    ///
    /// A reader must be able to rebuild it from what it understands of a later release's page. So it says only
    /// whether each decision is approved, and a cause of a gap that is added later is to be signed as a loss.
    pub fn message(self, page: &Outcomes) -> Vec<u8> {
        let Self { fleet, nonce, query, roster_version, shards, cut_for, gone } = self;
        let name = |to: Canonical, it: &Name| to.text(it.as_str());
        let place = |to: Canonical, it: &Bookmark| to.text(&it.to_string());
        let gap = |cause: Option<GapCause>| cause.map_or(0, GapCause::signed_as);
        let ending = |to: Canonical, it: &Ending| {
            let to = name(to.number(it.number), &it.committee).raw(&it.id.0).number(it.opened_ms);
            to.number(it.tally.epoch).number(it.tally.outcome == Outcome::Approved)
        };
        let endings = Canonical::new("quorate/1/endings")
            .reserve(96 * page.endings.len())
            .list(&page.endings, ending)
            .list(&page.withheld, ending);
        let asked = Canonical::new("quorate/1/page")
            .raw(&fleet.0)
            .raw(&nonce.0)
            .number(roster_version)
            .number(shards)
            .list(cut_for.as_slice(), |to, it: &Hash| to.raw(&it.0))
            .list(query.missed.as_slice(), |to, it: &Id| to.raw(&it.0))
            .number(gap(gone))
            .number(query.shard)
            .list(query.selection.committee.as_slice(), name)
            .list(query.selection.prefix.as_slice(), name)
            .list(query.after.as_slice(), place)
            .number(query.from_now)
            .number(query.may_lag);
        place(asked.number(page.shard), &page.bookmark)
            .number(page.newest)
            .number(gap(page.gap))
            .number(gap(page.other_gap))
            .raw(&endings.hash().0)
            .finish()
    }
}
