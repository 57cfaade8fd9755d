//! A node's signed word for which decisions a committee has, so that none can be cut out of an export.
//!
//! Each [`Listing`] covers one page of the committee's history. It signs where the page begins and ends, so
//! a reader can tell whether some pages together leave nothing out.

use crate::canonical::Canonical;
use crate::proof::Receipt;
use crate::reply::{Gap, Items, Outcome};
use crate::{EpochNumber, Id, Millis, Name};
use quorate_crypto::Hash;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Which part of a committee's history is to be listed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ListingScope {
    /// The committee's name.
    pub committee: Name,
    /// Only decisions whose opening is dated at this time or later.
    pub from_ms: Millis,
    /// Only decisions whose opening is dated before this time, if it is given.
    pub until_ms: Option<Millis>,
    /// Only decisions whose ids come after this one in the history, if it is given.
    pub after: Option<Id>,
}

/// Every decision of `scope` that the shard had at `now_ms`, up to the id `next`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    /// What was asked for.
    pub scope: ListingScope,
    /// The last id that the page covers. If it is absent, the page reaches the end of the history.
    pub next: Option<Id>,
    /// A time that the shard's log had reached when it read the page. Later decisions are dated no earlier.
    pub now_ms: Millis,
    /// When decisions may have opened that the history lacks.
    pub gaps: Vec<Gap>,
    /// In the order of the history.
    pub decisions: Vec<ListedDecision>,
    /// A node's signature over the network's id and all the other fields.
    pub receipt: Receipt,
}

/// How a decision stood when it was listed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ListedDecision {
    /// The hash of its request, with its stamp.
    pub id: Id,
    /// When it opened, by the shard's time.
    pub opened_ms: Millis,
    /// The number of the epoch that it captured.
    pub epoch: EpochNumber,
    /// Where it stood.
    pub outcome: Outcome,
}

/// A page of a history, and a node's signed list of its decisions.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ListedPage {
    /// The whole page, whatever the dates of its items. It is not signed.
    pub items: Items,
    /// Those of its decisions that have the dates which were asked for.
    pub listing: Listing,
}

impl ListedPage {
    /// `items` is the history's page after `scope.after`, and `logged_ms` is a time that the shard's log had reached
    /// before that was read. `sign` is given the bytes to sign.
    pub fn new(
        network: &Hash,
        scope: ListingScope,
        logged_ms: Millis,
        items: Items,
        sign: impl FnOnce(&[u8]) -> Receipt,
    ) -> Self {
        let dates = scope.from_ms..scope.until_ms.unwrap_or(Millis::MAX);
        let decisions = items.decisions.iter().filter(|it| dates.contains(&it.opened_ms));
        let decisions = Vec::from_iter(decisions.map(|it| ListedDecision {
            id: it.id,
            opened_ms: it.opened_ms,
            epoch: it.tally.epoch,
            outcome: it.tally.outcome,
        }));
        // The clocks count too, in case the log's time is ahead of them and is then set back.
        let now_ms = items.dating.as_ref().map_or(0, |it| it.now_ms).min(logged_ms);
        let (next, gaps) = (items.next, items.gaps.clone());
        let receipt = sign(&message(network, &scope, next, now_ms, &gaps, &decisions));
        Self { items, listing: Listing { scope, next, now_ms, gaps, decisions, receipt } }
    }
}

impl Listing {
    /// What its receipt must have signed.
    pub fn message(&self, network: &Hash) -> Vec<u8> {
        message(network, &self.scope, self.next, self.now_ms, &self.gaps, &self.decisions)
    }
}

fn message(
    network: &Hash,
    scope: &ListingScope,
    next: Option<Id>,
    now_ms: Millis,
    gaps: &[Gap],
    decisions: &[ListedDecision],
) -> Vec<u8> {
    let id = |to: Canonical, id: &Id| to.raw(&id.0);
    let gap = |to: Canonical, it: &Gap| {
        to.number(it.from_ms).number(it.until_ms).number(it.cause.signed_as())
    };
    let decision = |to: Canonical, it: &ListedDecision| {
        to.raw(&it.id.0).number(it.opened_ms).number(it.epoch).number(it.outcome as u8)
    };
    Canonical::new("quorate/1/listing")
        .raw(&network.0)
        .text(scope.committee.as_str())
        .number(scope.from_ms)
        .list(scope.until_ms.as_slice(), |to, at| to.number(*at))
        .list(scope.after.as_slice(), id)
        .list(next.as_slice(), id)
        .number(now_ms)
        .list(gaps, gap)
        .list(decisions, decision)
        .finish()
}
