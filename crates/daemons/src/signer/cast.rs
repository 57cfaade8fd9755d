//! Signs a vote and sends it. No copy of it is sent over a second after the last look at its
//! committee began, whatever has held the signer up.

use super::{Answer, Daemon, Found, Policy, Verdict};
use anyhow::Result;
use quorate_client::Permits;
use quorate_protocol::{Epoch, Failure, Open, Refusal, Request, Subject, Vote};
use std::sync::Arc;

/// After so many refusals by a limit, the failure is logged and the decision is judged anew.
const MOST_REFUSALS: usize = 16;

impl<P: Policy> Daemon<'_, P> {
    /// `None` if `live`, which the vote rests on, has been replaced by the time that it could be sent.
    pub(super) async fn cast(
        &self,
        found: &Found,
        captured: &Epoch,
        open: &Open,
        answer: Answer,
        live: Arc<Epoch>,
    ) -> Result<Option<Verdict>> {
        let (committee, epoch_hash) = (captured.committee(), captured.hash());
        let (subject, voter) = (Subject::Decision, self.signer.public_key());
        let (id, open, choice) = (open.id(), open.canonical_bytes(), answer.choice());
        let message = Vote::message_for(subject, &epoch_hash, &id, choice);
        let Some(job) = self.unless_it_expires(found, self.jobs.take(found.urgency)).await else {
            return Ok(Some(Verdict::Needless));
        };
        let key = self.signer.clone();
        let sign = move || match answer {
            Answer::Plain(_) => anyhow::Ok(key.sign_about(&message, Some(&open))?),
            Answer::Rejection(why) => {
                Ok(key.sign_about(&why.message(&message)?, Some(&open))?.with_reason(&why)?)
            }
        };
        let signature = tokio::task::spawn_blocking(sign).await??;
        drop(job);
        let vote = Vote { committee, subject, id, epoch_hash, choice, voter, signature };

        let client = &self.session.client()?.stopping_at_limits();
        let (request, mut refusals) = (Request::Vote(vote.clone()), 0);
        let (mut turn, mut permits) = (None, Permits::default());
        loop {
            let (now, permit) = self.fresh.live(self.session, committee).await?;
            if now != live {
                return Ok(None);
            }
            match client.permitted(permit).vote(vote.clone()).await {
                // Votes share their reads, so the next permit comes with the next look.
                Err(Failure::Unknown(_)) if !permit.is_good() => {
                    _ = permits.next(client).await?;
                }
                Ok(_) => return Ok(Some(Verdict::Voted(choice))),
                Err(Failure::Refused(
                    Refusal::DecisionEnded { .. } | Refusal::AlreadyVoted { .. },
                )) => return Ok(Some(Verdict::Needless)),
                Err(why) => {
                    refusals += 1;
                    let tries_again = refusals <= MOST_REFUSALS;
                    let is_limit = matches!(why, Failure::Refused(Refusal::LimitReached { .. }));
                    if tries_again && is_limit && turn.is_none() {
                        turn = Some(self.single_file.lock().await);
                    } else if !(tries_again && client.await_room_for_two(&request, &why).await) {
                        return Err(why.into());
                    }
                }
            }
        }
    }
}
