//! Drafts what proposes a rotation or votes on one.

use crate::Session;
use crate::error::{failure, usage};
use crate::signing::{MINUTE_MS, Signable, Signing};
use anyhow::Result;
use quorate_protocol::reply::{CommitteeView, Outcome, ProposalView};
use quorate_protocol::{Choice, Epoch, Millis, Refusal, Succession, Terms};
use std::sync::Arc;

const USUAL_LIFE_MS: Millis = 3 * 24 * 60 * MINUTE_MS;

impl Session {
    /// The terms of a proposal. By default it stays open for three days, or as long as the epoch allows.
    pub async fn proposal_terms(
        &self,
        view: &CommitteeView,
        life_ms: Option<Millis>,
        signing: Signing,
    ) -> Result<Terms> {
        self.terms(view, life_ms, USUAL_LIFE_MS, signing).await
    }

    /// A vote on a [verified proposal](Self::proposal). It fails if that choice could not move it.
    pub fn draft_rotation_vote(
        &self,
        view: &ProposalView,
        parent: Arc<Epoch>,
        choice: Choice,
        signing: Signing,
    ) -> Result<Signable> {
        if view.outcome != Outcome::Open && !self.repeats(&view.votes, choice, signing)? {
            return Err(failure(Refusal::ProposalEnded { outcome: view.outcome }));
        }
        let succession = Succession::of(&parent, &view.proposal.body);
        let only_a_veto_stops_it = view.is_waiting()
            || succession.is_recovery() && !self.has_a_say(succession, signing)?;
        match choice {
            Choice::Veto if succession.delay_ms().is_none() => {
                return Err(usage(
                    "this proposal does not have to wait, so it takes no veto; reject it",
                ));
            }
            Choice::Reject if only_a_veto_stops_it => {
                return Err(usage(
                    "a rejection cannot stop this proposal; use `quorate rotation veto`",
                ));
            }
            _ => {}
        }
        Ok(Signable::vote_on(parent, view, choice))
    }

    /// Whoever signs a file may have one.
    fn has_a_say(&self, succession: Succession<'_>, signing: Signing) -> Result<bool> {
        Ok(signing == Signing::ByFile
            || self.signing_keys()?.iter().any(|key| succession.has_a_say(key)))
    }
}
