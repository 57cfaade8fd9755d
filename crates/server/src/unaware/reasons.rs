//! Proofs for a client that cannot read a rejection's reason.
//!
//! A payer of 0.9.0 takes an approval whose proof it cannot read for a gap. No outcome but `rejected` rests on a
//! rejection, so any other proof stands without those that have a reason. A receipt with times names every
//! voter, so such a proof loses its times too. `journal/rules/reasons-for-rejections.md` has the other designs.

use crate::{credential::Grant, intake::Intake};
use quorate_protocol::proof::Receipt;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Answer, Endorsement, Id, Millis, Name, Reply, Request, Unknown};
use std::sync::Arc;

/// So few that a busy node has room for them all.
const READS_AT_ONCE: usize = 16;

/// The parts of a certificate, or of a proof in the feed, that change.
pub(super) struct Parts<'a> {
    committee: Name,
    id: Id,
    /// What a receipt without times says of that decision.
    ending: (Millis, Outcome),
    rejections: &'a mut Vec<Endorsement>,
    voted_ms: &'a mut Vec<Millis>,
    receipt: &'a mut Receipt,
}

fn has_reason(by: &Endorsement) -> bool {
    by.signature.reason().is_some()
}

/// The proofs in an answer that have a reason, and stand without it.
#[inline]
pub(super) fn proofs_with_one(answer: &mut Answer) -> Vec<Parts<'_>> {
    let is_meant = |outcome, rejections: &[Endorsement]| {
        outcome != Outcome::Rejected && rejections.iter().any(has_reason)
    };
    match answer {
        Ok(Reply::Certificate(it) | Reply::HeldCertificate { certificate: it, .. })
            if is_meant(it.outcome, &it.rejections) =>
        {
            vec![Parts {
                committee: it.open.body.committee,
                id: it.open.body.id(),
                ending: (it.opened_ms, it.outcome),
                rejections: &mut it.rejections,
                voted_ms: &mut it.voted_ms,
                receipt: &mut it.receipt,
            }]
        }
        Ok(Reply::Outcomes(page)) => {
            let all = page.endings.iter_mut().chain(&mut page.withheld);
            all.filter_map(|it| {
                let outcome = it.tally.outcome;
                let proof = it.proof.as_mut().filter(|it| is_meant(outcome, &it.rejections))?;
                Some(Parts {
                    committee: it.committee,
                    id: it.id,
                    ending: (it.opened_ms, outcome),
                    rejections: &mut proof.rejections,
                    voted_ms: &mut proof.voted_ms,
                    receipt: &mut proof.receipt,
                })
            })
            .collect()
        }
        _ => Vec::new(),
    }
}

/// If it fails, the answer must not be sent. No failure is a refusal, since a payer could take that for a gap.
pub(super) async fn leave_out(
    intake: &Arc<Intake>,
    grant: &Arc<Grant>,
    answer: &mut Answer,
) -> Result<(), Unknown> {
    let (mut all, grant) = (proofs_with_one(answer), grant.prepaid());
    all.iter_mut().for_each(|it| it.rejections.retain(|by| !has_reason(by)));
    all.retain(|it| !it.voted_ms.is_empty());
    for some in all.chunks_mut(READS_AT_ONCE) {
        let ask = |&Parts { committee, id, .. }: &Parts| {
            Ok(Request::Certificate { committee, id, generation_id: None, times: false })
        };
        let responses = intake.call_many(&grant, some.iter().map(ask).collect()).await;
        for (parts, response) in some.iter_mut().zip(responses) {
            *parts.receipt = match response.answer.map(Reply::usual) {
                Ok(Reply::Certificate(it) | Reply::HeldCertificate { certificate: it, .. })
                    if (it.opened_ms, it.outcome) == parts.ending =>
                {
                    it.receipt
                }
                _ => return Err(Unknown::Busy),
            };
            parts.voted_ms.clear();
        }
    }
    Ok(())
}
