//! A thaw pays what a stolen key signed unless that key is revoked first, and it makes a waiting
//! revocation stale. So it is refused while a revocation that somebody began is unfinished.

use super::audit::listing;
use super::rotation::USUAL_LIFE_MS;
use crate::describe::{self, holder, list, short};
use crate::exit::usage;
use crate::session::Session;
use crate::signing::{Act, Signable};
use crate::verified::timeline::bounds;
use anyhow::Result;
use quorate_protocol::Choice;
use quorate_protocol::reply::{Cast, Outcome, ProposalView};
use std::collections::BTreeMap;

#[derive(clap::Args, Default)]
pub struct Thaw {
    /// Thaw although a key was to be revoked and is not; what that key signed is then paid
    // Off, since that pays a thief. It is for a revocation that was a mistake, or is itself hostile,
    // and would otherwise keep a committee frozen. See journal/thaws.md.
    #[arg(long)]
    thaw_anyway: bool,
}

impl Thaw {
    /// Passes anything but a proposal of a thaw, or its approval.
    pub async fn check(&self, session: &Session, item: &Signable) -> Result<()> {
        let is_for = matches!(
            item.act,
            Act::Propose { .. } | Act::VoteOnProposal { choice: Choice::Approve, .. }
        );
        let is_doubtful = is_for && item.epoch.config().frozen && !self.thaw_anyway;
        let Some(next) = item.next().filter(|next| is_doubtful && !next.config().frozen) else {
            return Ok(());
        };
        let (client, committee) = (session.client()?, next.committee());
        let chain = session.whole_chain(committee, true).await?;
        if chain.links.last().is_none_or(|live| *live.epoch() != item.epoch) {
            // It has run or is stale, and the service says which.
            return Ok(());
        }
        let freeze = chain.links.iter().rev().take_while(|it| it.epoch().config().frozen).last();
        let frozen_ms = freeze.map_or(0, |link| *bounds(link).start());
        // Other rotations may have come between a revocation and the freeze that it asked for.
        let since_ms =
            listing::start_of_proposals(&chain.links, frozen_ms.saturating_sub(USUAL_LIFE_MS));
        let mut proposals = BTreeMap::new();
        let mut note = |views: Vec<ProposalView>| {
            proposals.extend(views.into_iter().map(|view| (view.id, view)));
        };
        // In this order, one that ends meanwhile is seen at least once.
        note(client.proposals_of(committee, false).await?);
        listing::read(client, committee, since_ms, |page| {
            note(page.proposals);
            anyhow::Ok(())
        })
        .await?;

        let unfinished = |view: &ProposalView| {
            let body = &view.proposal.body;
            // A stolen key may have the weight to end its own revocation.
            let has_opposed =
                |it: &Cast| it.choice != Choice::Approve && body.next.has_revoked(&it.key);
            // `key revoke` withdraws such a one before its freeze, and leaves it for this check to find.
            let is_intent = view.outcome == Outcome::Withdrawn
                && body.next.config().frozen
                && freeze.is_some_and(|it| body.next.number() <= it.epoch().number());
            let is_dismissed = next.has_revoked(&body.proposer)
                || matches!(view.outcome, Outcome::Rejected | Outcome::Vetoed | Outcome::Withdrawn)
                    && !is_intent
                    && !view.votes.iter().any(has_opposed);
            let keys = body.next.config().revoked.iter().filter(|key| !next.has_revoked(key));
            let keys = Vec::from_iter(keys.map(|key| holder(key, [&*item.epoch])));
            let advice = match view.outcome {
                Outcome::Open => format!("`quorate rotation wait {committee} {}`", short(view.id)),
                _ => "`quorate key revoke` again".into(),
            };
            (!is_dismissed && !keys.is_empty()).then(|| {
                let (id, keys, standing) = (short(view.id), list(keys), describe::standing(view));
                format!("  proposal {id} would revoke {keys}. It is {standing}. Run {advice}.\n")
            })
        };
        match proposals.values().filter_map(unfinished).collect::<String>() {
            none if none.is_empty() => Ok(()),
            some => Err(usage(format!(
                "a thaw of {committee} now would pay what a key signed that is NOT YET REVOKED:\n\
                 {some}If no such key was stolen, pass --thaw-anyway"
            ))),
        }
    }
}
