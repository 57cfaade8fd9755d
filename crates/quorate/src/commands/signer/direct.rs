//! Votes on a decision without reading it: the inbox has told everything.
//!
//! That is enough only while its captured epoch is the live one, since then no key in it is retired.

use super::{Daemon, Verdict};
use crate::commands::decision;
use crate::exit::unverified;
use anyhow::{Result, ensure};
use quorate_crypto::Claim;
use quorate_protocol::stream::Invitation;
use quorate_protocol::{Epoch, Signed};
use std::sync::Arc;

impl Daemon<'_> {
    /// By the newest that the inbox has told, which is good enough for a policy but not for a key.
    fn seems_live(&self, invitation: &Invitation) -> bool {
        self.live.borrow().get(&invitation.open.body.committee) == Some(&invitation.epoch)
    }

    /// `None` if the committee has rotated since it opened.
    pub(super) async fn judge_directly(
        &self,
        invitation: &Arc<Invitation>,
    ) -> Result<Option<Verdict>> {
        if !self.seems_live(invitation) {
            return Ok(None);
        }
        let (committee, id) = (invitation.open.body.committee, invitation.id);
        let captured = self.epochs.get(committee, invitation.epoch).await?;
        // This task has only one thread, so the costly parts run on others.
        let (policy, verifier, asked, epoch) =
            (self.policy.clone(), self.verifier.clone(), invitation.clone(), captured.clone());
        let judgment = tokio::spawn(async move {
            verify(&asked, &epoch, &verifier)?;
            policy.ask(id, &decision::invitation_json(&asked, &epoch)).await
        });
        let Some(choice) = judgment.await?? else { return Ok(Some(Verdict::Abstained)) };
        let live = self.live_for(committee, choice).await?;
        if live.as_ref().is_some_and(|live| *live != captured) {
            return Ok(None);
        }
        self.cast(&captured, id, choice, live).await
    }
}

fn verify(
    invitation: &Invitation,
    captured: &Epoch,
    verifier: &quorate_crypto::BulkVerifier,
) -> Result<()> {
    let Signed { body: open, signature } = &invitation.open;
    let claim = Claim { key: &open.opener, message: &open.message(), signature };
    let is_sound = open.id() == invitation.id
        && open.genesis == captured.genesis()
        && crate::hindsight::may_open(captured, &open.opener)
        && verifier.verify(&[claim]) == [true];
    ensure!(is_sound, unverified("the inbox shows a request that no opener of its epoch signed"));
    Ok(())
}
