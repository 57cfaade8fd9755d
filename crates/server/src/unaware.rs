//! What a client is given if it does not say that it understands holds, or [`reasons`].
//!
//! A payer from before 0.9.0 judges an approval by the live epoch alone, which shows no waiting revocation and
//! no restore. It pays only on a proof, so it gets none while such a hold stands. Nothing else is kept from it,
//! since its user must still be able to watch, veto and pardon. `journal/clients/old-payers.md` says why.

mod reasons;

use crate::{credential::Grant, intake::Intake};
use axum::http::{HeaderMap, header::USER_AGENT};
use quorate_api::{UNDERSTANDS_HEADER, UNDERSTANDS_HOLDS, UNDERSTANDS_REASONS};
use quorate_planted::planted;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Answer, Refusal, Reply};
use std::sync::Arc;

/// What a call's client has said that it understands.
#[derive(Clone, Copy)]
pub(crate) struct Awareness {
    holds: bool,
    reasons: bool,
}

impl Awareness {
    /// For a route whose answers hold no proof.
    pub const UNSAID: Self = Self { holds: false, reasons: false };

    /// Release 0.9.0 understands holds and has no such header, but its Rust client names its release.
    pub fn of(headers: &HeaderMap) -> Self {
        let says = |word| {
            let said = headers.get_all(UNDERSTANDS_HEADER).iter().filter_map(|it| it.to_str().ok());
            said.flat_map(|it| it.split(',')).any(|it| it.trim() == word)
        };
        let is_0_9 =
            headers.get(USER_AGENT).is_some_and(|it| it.as_bytes().starts_with(b"quorate/0.9."));
        Self {
            holds: says(UNDERSTANDS_HOLDS) || is_0_9 || planted!("old-payer-gets-a-held-proof"),
            reasons: says(UNDERSTANDS_REASONS) || planted!("old-payer-gets-a-reason"),
        }
    }

    /// Must be applied to each answer before it is sent.
    pub async fn adapt(self, intake: &Arc<Intake>, grant: &Arc<Grant>, answer: &mut Answer) {
        if !self.adapt_at_once(answer)
            && let Err(why) = reasons::leave_out(intake, grant, answer).await
        {
            *answer = Err(why.into());
        }
    }

    /// Does what needs no further read. If it returns false, the answer must still be [adapted](Self::adapt).
    #[inline]
    pub fn adapt_at_once(self, answer: &mut Answer) -> bool {
        self.keep_held_proofs_back(answer);
        self.reasons || reasons::proofs_with_one(answer).is_empty()
    }

    #[inline]
    fn keep_held_proofs_back(self, answer: &mut Answer) {
        match answer {
            Ok(reply @ Reply::InHold { .. }) if self.holds => *reply = reply.clone().usual(),
            Ok(Reply::InHold { .. }) => {
                let reason = format!(
                    "this committee's approvals are held, and this client may not know that. Upgrade it to \
                     0.10.0. A client of your own that checks clearances must send the header \
                     `{UNDERSTANDS_HEADER}: {UNDERSTANDS_HOLDS}`"
                );
                *answer = Err(Refusal::OnHold { reason }.into());
            }
            // Its reader then asks for the certificate, and gets that unless such a hold stands. A page
            // that may lag gives no clearance, so any of its approvals may be held.
            Ok(Reply::Outcomes(page)) if !self.holds => {
                let all = page.endings.iter_mut().chain(&mut page.withheld);
                all.filter(|it| it.tally.outcome == Outcome::Approved && !it.tally.may_act())
                    .for_each(|it| it.proof = None);
            }
            _ => {}
        }
    }
}
