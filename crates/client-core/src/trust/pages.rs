//! The pages of a feed on which a reader may move its bookmark: those that a node has signed for its query.
//!
//! The nonce keeps whoever carries them from repeating an old "now", or a page from before a loss.

use super::attested::{MOST_NODES, check_fresh_receipt};
use crate::error::{invalid, require};
use crate::{Challenge, Error, Learned, Reader, Service};
use quorate_crypto::{BulkVerifier, Hash};
use quorate_planted::planted;
use quorate_protocol::reply::GapCause;
use quorate_protocol::stream::{
    FeedQuery, Outcomes, PageContext, PageSignature, Selection, bearer,
};
use quorate_protocol::{Failure, Id, Name, Refusal, Unknown};

const UNSIGNED: &str = "nodes before release 0.11.0 sign none, so upgrade them first";

impl Challenge {
    /// Fails unless a node that is still in the fleet signed `page` as its answer to `query` with this nonce.
    /// If the reader has shown any `tokens`, which are given by their hashes, no other's scope may have cut it down.
    pub fn check_page(
        self,
        query: &FeedQuery,
        page: &Outcomes,
        tokens: &[Hash],
        known: &Learned,
        verifier: &BulkVerifier,
    ) -> Result<(), Error> {
        let &PageSignature { roster_version, shards, cut_for, gone, ref receipt } =
            page.signature.as_deref().ok_or(invalid(UNSIGNED))?;
        let (fleet, nonce) = (known.fleet.id, self.nonce());
        let context = PageContext { fleet, nonce, query, roster_version, shards, cut_for, gone };
        check_fresh_receipt(receipt, &context.message(page), known, verifier)?;
        let is_own = |cut_for| tokens.iter().any(|it| bearer(nonce, *it) == cut_for);
        require!(
            tokens.is_empty() || cut_for.is_none_or(is_own),
            "it is cut down for another token than this reader's, which something on the way has replaced"
        );
        Ok(())
    }
}

impl<S: Service> Reader<S> {
    /// One page of a feed from which nothing was taken, and the decisions whose proofs only a newer release can
    /// read. The proofs are yet to be verified.
    ///
    /// A page that does not count is the same as no answer, so the failure says to try again.
    pub async fn outcomes(&self, query: FeedQuery) -> Result<(Outcomes, Vec<Id>), Error> {
        let mut flaw = None;
        for _ in 0..MOST_NODES {
            let challenge = Challenge::new(self.service.now());
            // The first answer has done the waiting.
            let wait_ms = if flaw.is_some() { 0 } else { query.wait_ms };
            let asked = FeedQuery { nonce: Some(challenge.nonce()), wait_ms, ..query.clone() };
            let (page, too_new) = match self.service.outcomes(asked, flaw.is_some()).await {
                Err(Error::Failure(Failure::Refused(Refusal::Invalid { reason })))
                    if reason.contains("unknown field `nonce`") =>
                {
                    flaw = Some(UNSIGNED.into());
                    continue;
                }
                answer => answer?,
            };
            if let Some(signed) = &page.signature {
                self.learn_of_signer(&signed.receipt, signed.roster_version).await?;
            }
            let is_cut = page.signature.as_ref().is_some_and(|it| it.cut_for.is_some());
            let tokens = if is_cut { self.service.tokens().await? } else { Vec::new() };
            let known = self.roster.learned();
            match challenge.check_page(&query, &page, &tokens, &known, &self.verifier) {
                Err(why) if !planted!("reader-takes-an-altered-page") => {
                    flaw = Some(why.to_string())
                }
                _ => return Ok((page, too_new)),
            }
        }
        Err(unanswered(flaw.expect("a node was asked")).into())
    }

    /// What has taken an approval that the feed has shown, and whose certificate seems to be gone. Refusals are not
    /// signed, so whoever carries them could have made that up. If a node has it, the failure says to try again.
    pub async fn why_gone(&self, committee: Name, id: Id) -> Result<GapCause, Error> {
        let selection = Selection { committee: Some(committee), ..Selection::default() };
        let query =
            FeedQuery { selection, from_now: true, missed: Some(id), ..FeedQuery::default() };
        let gone = self.outcomes(query).await?.0.signature.and_then(|it| it.gone);
        gone.ok_or_else(|| {
            let reason = format!(
                "approval {id} was said to be gone, but a node has signed that it is there"
            );
            Failure::from(Unknown::Disconnected { reason }).into()
        })
    }
}

/// A reader chooses its shards by an unsigned `count`. This fails if a signed page says another.
pub fn check_shards(page: &Outcomes, count: u32) -> Result<(), Failure> {
    match page.signature.as_ref().map(|it| it.shards).filter(|it| *it != count) {
        Some(signed) => Err(unanswered(format!(
            "it is one of {signed} shards, but this reader was told of {count}, so start it again"
        ))),
        None => Ok(()),
    }
}

fn unanswered(flaw: String) -> Failure {
    let reason = format!("a page of the feed counts only with a node's signature: {flaw}");
    Unknown::Disconnected { reason }.into()
}
