//! Votes on a decision without reading it: the inbox has told everything.
//!
//! That is enough only while its captured epoch is the live one, since then no key in it is retired.

use super::{Case, Daemon, Found, Policy, Verdict};
use anyhow::{Result, ensure};
use quorate_client::guards::check_open;
use quorate_protocol::stream::Invitation;
use quorate_session::error::unverified;
use std::sync::Arc;

impl<P: Policy> Daemon<'_, P> {
    /// By the newest that the inbox has told, which is good enough for a policy but not for a key.
    fn seems_live(&self, invitation: &Invitation) -> bool {
        self.live.borrow().get(&invitation.open.body.committee) == Some(&invitation.epoch)
    }

    /// `None` if the committee has rotated since it opened, or its epoch is not the one in memory.
    pub(super) async fn judge_directly(
        &self,
        found: &Found,
        invitation: &Arc<Invitation>,
    ) -> Result<Option<Verdict>> {
        if !self.seems_live(invitation) {
            return Ok(None);
        }
        let (committee, id) = (invitation.open.body.committee, invitation.id);
        let captured = self.epochs.get(committee, invitation.epoch).await?;
        if captured.hash() != invitation.epoch_hash {
            self.epochs.forget(committee, invitation.epoch);
            return Ok(None);
        }
        // This task has only one thread, so the costly parts run on others.
        let (policy, verifier, asked, epoch) =
            (self.policy.clone(), self.verifier.clone(), invitation.clone(), captured.clone());
        let judgment = tokio::spawn(async move {
            ensure!(asked.open.body.id() == id, unverified("the inbox shows another id"));
            check_open(&asked.open, &epoch, &verifier).map_err(unverified)?;
            policy.answer(Case::Invited { invitation: &asked, captured: &epoch }).await
        });
        let Some(answer) = judgment.await?? else { return Ok(Some(Verdict::Abstained)) };
        let live = self.read_live(committee).await?;
        if live != captured {
            return Ok(None);
        }
        self.cast(found, &captured, &invitation.open.body, answer, live).await
    }
}
