//! Brings a committee of a restored fleet up to an epoch that it had reached.

use crate::Session;
use crate::error::{Stop, failure};
use anyhow::{Context, Result};
use quorate_pins::{epoch_in, last_epoch};
use quorate_protocol::proof::Chain;
use quorate_protocol::{Epoch, EpochNumber, Failure, Name, Refusal, Request};
use std::sync::Arc;

/// How far a chain was taken.
#[derive(Debug)]
pub struct Proved {
    /// The epoch that is live now.
    pub live: EpochNumber,
    /// Why the rest was refused, if only a part was taken.
    pub refusal: Option<Refusal>,
}

impl Session {
    /// Shows a restored fleet the epochs that its backup lacked, and pins them. The caller has verified `chain`.
    pub async fn prove(&self, chain: Chain) -> Result<Proved> {
        let last = last_epoch(&chain)?;
        let pin = self.pins.get(last.network(), last.committee())?;
        self.pins.check(&last, pin.as_ref())?;
        // A pin that this chain lacks stays, so that the next read is held to it.
        let known = pin.and_then(|pin| pin.verified);
        let goes_on = known.is_none_or(|known| epoch_in(&chain, known.number()) == Some(&known));
        // A credential may be allowed to prove and not to read.
        let before = self.unverified_live(last.committee()).await;
        let (is_read, before) = (before.is_ok(), before.ok().flatten());
        let shown = end_that_fits(&chain);
        let first = shown.links[0].epoch().number();
        let falls_short = is_read && before.as_ref().map_or(0, |it| it.number()) + 1 < first;
        let mut answer = self.client()?.prove(shown.clone()).await;
        // Each link takes a commit, so a long chain can outlast one timeout.
        let mut reached = before.as_ref().map_or(0, |it| it.number());
        while let Err(Failure::Unknown(_)) = answer
            && let Ok(Some(live)) = self.unverified_live(last.committee()).await
            && live.number() > reached
        {
            reached = live.number();
            match self.client()?.prove(shown.clone()).await {
                // The first copy may still be going on.
                Err(Failure::Refused(_)) => break,
                again => answer = again,
            }
        }
        if let Err(Failure::Refused(Refusal::Interrupted)) = answer {
            // Only a second try says why the rest is refused.
            answer = self.client()?.prove(shown).await;
        }
        let view = match answer {
            // Only the last link has a receipt, so no earlier part could be shown by itself.
            Err(Failure::Refused(why @ Refusal::Invalid { .. })) if falls_short => {
                return Err(failure(why).context(format!(
                    "the fleet lacks more epochs than one request holds. First prove a chain that was \
                     saved earlier and reaches epoch {}, or else restore again with --chain",
                    first - 1
                )));
            }
            // Links are taken one at a time, and proving may be closed between two.
            Err(Failure::Refused(why @ Refusal::Invalid { .. })) => {
                let after = self.unverified_live(last.committee()).await.map_err(|unread| {
                    Stop::Undecided(format!(
                        "{why}; a part of the chain may have been taken ({unread:#})"
                    ))
                })?;
                let is_proved = |it: &Arc<Epoch>| {
                    Some(it) != before.as_ref() && epoch_in(&chain, it.number()) == Some(it)
                };
                return match after.filter(is_proved) {
                    Some(reached) => Ok(Proved { live: reached.number(), refusal: Some(why) }),
                    None => Err(failure(why)),
                };
            }
            view => view?,
        };
        if goes_on {
            self.pins
                .pin_chain(&chain)
                .context("the chain was taken, but this machine cannot pin it")?;
        }
        Ok(Proved { live: view.epoch.number(), refusal: None })
    }

    async fn unverified_live(&self, committee: Name) -> Result<Option<Arc<Epoch>>> {
        match self.client()?.committee(committee).await {
            Err(Failure::Refused(Refusal::NoSuchCommittee)) => Ok(None),
            view => Ok(Some(view?.epoch)),
        }
    }
}

/// The longest end of `chain` that one request holds, or else the shortest. The fleet needs only the
/// epochs that it lacks. No cut goes through a time receipt, which signs a whole page.
fn end_that_fits(chain: &Chain) -> Chain {
    let number = |at: usize| chain.links[at].epoch().number();
    let is_within_page =
        |number| chain.time_receipts.iter().any(|it| it.first < number && number <= it.last);
    let end_from = |at: usize| {
        let mut end = chain.clone();
        end.links.drain(..at);
        end.time_receipts.retain(|it| it.first >= number(at));
        end
    };
    let is_too_long = |at: &usize| {
        let request = Request::Prove(end_from(*at).into());
        quorate_api::encode_request(&request, &mut Default::default()).is_err()
    };
    let starts = Vec::from_iter((0..chain.links.len()).filter(|at| !is_within_page(number(*at))));
    end_from(starts[starts.partition_point(is_too_long).min(starts.len() - 1)])
}
