//! What waits because it may be too late, though no quorum's clocks say so yet.
//!
//! Only what could make something happen waits. A rejection, a veto, a withdrawal or a report never does.

use super::ShardState;
use quorate_protocol::{Choice, Millis, NodeId, Request, Subject, Unknown};

/// What a leader knows while its running clocks disagree.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Overdue {
    /// It may be this late.
    pub time_ms: Millis,
    /// The voters whose clocks would settle that.
    pub unheard: Vec<NodeId>,
}

impl ShardState {
    /// A leader does this before it prepares anything.
    pub(crate) fn set_overdue(&mut self, overdue: Option<Overdue>) {
        self.overdue = overdue;
    }

    /// Why a request must wait, if its time may be over though it is not by `reached_ms`.
    pub(super) fn why_overdue(&self, request: &Request, reached_ms: Millis) -> Option<Unknown> {
        let Overdue { time_ms, unheard } = self.overdue.as_ref()?;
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
        let why = || Unknown::WaitingForReplicas { shard: self.shard, nodes: unheard.clone() };
        (reached_ms < limit_ms && limit_ms <= *time_ms).then(why)
    }
}
