//! What waits because it may be too late, though no quorum's clocks say so yet.
//!
//! Only what could make something happen waits. A rejection, a veto, a withdrawal or a report never does.

use super::ShardState;
use quorate_protocol::fleet::LEVEL;
use quorate_protocol::{Choice, Dispute, Millis, Request, Subject, Unknown};

/// What a leader knows of how late it is.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Overdue {
    /// Every request that it has queued had come by then.
    pub time_ms: Millis,
    /// Without one, only the age of the readings leaves a doubt, and that is soon over.
    pub dispute: Option<Dispute>,
}

impl ShardState {
    /// A leader does this before it queues a request that can be late.
    pub(crate) fn set_overdue(&mut self, overdue: Overdue) {
        self.overdue = Some(overdue);
    }

    /// What to answer a request that [may be late](Self::doubtful_limit), unless the clocks will soon tell.
    pub(super) fn why_overdue(&self, request: &Request, reached_ms: Millis) -> Option<Unknown> {
        let dispute = self.overdue.as_ref()?.dispute.as_ref()?;
        Some(match dispute.about(self.doubtful_limit(request, reached_ms)?) {
            Unknown::WaitingForClocks { unheard, .. } if self.level() < LEVEL => {
                Unknown::WaitingForReplicas { shard: self.shard, nodes: unheard }
            }
            why => why,
        })
    }

    /// The time from which a request is late, if that may have come though it has not by `reached_ms`.
    pub(super) fn doubtful_limit(&self, request: &Request, reached_ms: Millis) -> Option<Millis> {
        let time_ms = self.overdue.as_ref()?.time_ms;
        let limit_ms = match request {
            Request::Open(open) => open.body.terms.submit_by_ms,
            Request::Propose(proposal) => proposal.body.terms.submit_by_ms,
            Request::Enact(approved) => {
                let body = &approved.proposal.body;
                let earlier = self.proposal_of(body.next.committee(), &body.id());
                earlier.map_or(body.terms.submit_by_ms, |it| it.deadline_ms())
            }
            Request::Order(order) => order.deadline_ms.saturating_add(1),
            Request::Vote(vote) if vote.choice == Choice::Approve => match vote.subject {
                Subject::Decision => self.decisions.by_id(&vote.id)?.deadline_ms,
                Subject::Proposal => {
                    let proposal = self.proposal_of(vote.committee, &vote.id)?;
                    (!proposal.is_waiting()).then(|| proposal.deadline_ms())?
                }
            },
            _ => return None,
        };
        (reached_ms < limit_ms && limit_ms <= time_ms).then_some(limit_ms)
    }
}
