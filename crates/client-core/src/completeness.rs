//! Whether an audit export holds every decision that the nodes listed for its period.
//!
//! An export carries a signed [`Listing`] for each page of its committee's history. The pages must reach
//! from the start of the period to the end of the history, and each decision in them must have its certificate.
//! An export with no listing proves nothing of the kind. An earlier release may have made it, or somebody
//! may have removed the listings together with a decision, and the two files can be equal.

use crate::Error;
use crate::error::require;
use crate::trust::check_giver;
use quorate_crypto::Hash;
use quorate_planted::planted;
use quorate_protocol::listing::Listing;
use quorate_protocol::proof::{ProofError, Trust};
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::{Epoch, Id, Millis};
use serde::Serialize;
use std::collections::HashMap;
use std::ops::Range;

/// What the listings of one export show.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Completeness {
    /// It has every decision that opened in this period. The period is empty if a gap covers it all.
    #[allow(missing_docs, reason = "the variant explains its fields")]
    Verified { from_ms: Millis, until_ms: Millis },
    /// Its signatures cannot tell, for this reason.
    Unknown(String),
}

/// One committee's part of an export, whose chain and certificates the caller has verified.
pub struct Section<'a> {
    /// The last epoch of its chain. A decision that captured a later one is left to the next export.
    pub last: &'a Epoch,
    /// Its listings, which are not verified yet.
    pub listings: &'a [Listing],
    /// The outcome in each certificate, and nothing for a decision that it names without one.
    pub decisions: &'a HashMap<Id, Option<Outcome>>,
    /// The opening times for which it claims to be whole.
    pub claimed: Option<Range<Millis>>,
}

impl Section<'_> {
    /// Fails if a listing is false or missing, or if something that they list was cut out.
    pub fn check(&self, trust: &Trust) -> Result<Completeness, Error> {
        let Some(scope) = self.listings.first().map(|it| it.scope) else {
            let why = "it has no signed list, so either a release before 0.10.0 made it, or the list was removed";
            return Ok(Completeness::Unknown(why.into()));
        };
        for listing @ Listing { scope: own, receipt, .. } in self.listings {
            check_giver(trust, receipt)?;
            if !receipt.key.verify(&listing.message(&trust.network), &receipt.signature) {
                return Err(ProofError::BadSignature(receipt.key).into());
            }
            let expected = (self.last.committee(), scope.from_ms, scope.until_ms);
            let fits = (own.committee, own.from_ms, own.until_ms) == expected;
            require!(fits, "a page of the signed list is of another committee or period");
        }
        let is_whole =
            reach_the_end(self.listings, scope.from_ms) || planted!("export-may-lack-a-page");
        require!(is_whole, "a page of the signed list was cut out");

        let gaps = self.listings.iter().flat_map(|it| &it.gaps);
        let ends = gaps.filter(|it| it.cause != GapCause::Restart).map(|it| it.until_ms);
        let after_gaps_ms = ends.max().map_or(0, |it| it.saturating_add(1));
        let read_at = self.listings.iter().map(|it| it.now_ms);
        let mut until_ms = read_at.fold(scope.until_ms.unwrap_or(Millis::MAX), Millis::min);
        let mut unproven = None;
        for listed in self.listings.iter().flat_map(|it| &it.decisions) {
            let (id, outcome) = (listed.id, listed.outcome);
            let may_change = matches!(outcome, Outcome::Open | Outcome::Interrupted);
            match self.decisions.get(&id) {
                Some(&Some(shown)) if shown == outcome || may_change => {}
                _ if listed.epoch > self.last.number() => until_ms = until_ms.min(listed.opened_ms),
                // The service may have dropped or lost it since it was listed.
                _ if listed.opened_ms < after_gaps_ms => {}
                Some(None) => unproven = Some(id),
                _ => {
                    return Err(Error::Invalid(format!(
                        "a node lists decision {id} as {outcome}, and its certificate was cut out or replaced"
                    )));
                }
            }
        }
        let claimed = self.claimed.clone();
        let claimed = claimed.filter(|it| it.start >= scope.from_ms && it.end <= until_ms);
        let Some(Range { start, end }) = claimed else {
            return Err(Error::Invalid(
                "it claims a period that its signed list does not cover".into(),
            ));
        };
        Ok(match unproven {
            Some(id) => Completeness::Unknown(format!(
                "decision {id} has no certificate, and no signed gap in the history explains that"
            )),
            None => Completeness::Verified { from_ms: start.max(after_gaps_ms), until_ms: end },
        })
    }
}

/// Whether the pages leave out no id of a decision that opened at `from_ms` or later. They may overlap.
fn reach_the_end(listings: &[Listing], from_ms: Millis) -> bool {
    let place = |id: Id| (id.stamp(), id.hash());
    let mut pages = Vec::from_iter(listings.iter().map(|it| (it.scope.after.map(place), it.next)));
    pages.sort_by_key(|it| it.0);
    // A stamp begins with the last moment at which its decision could open.
    let mut reached = (from_ms.saturating_mul(1 << 16), Hash::ZERO);
    for (after, next) in pages {
        match next {
            _ if after > Some(reached) => return false,
            Some(next) => reached = reached.max(place(next)),
            None => return true,
        }
    }
    false
}
