//! The [folded](crate::state::folded) proposals, as a checkpoint holds them. Each parent is stored once.

use crate::state::folded::{Folded, Next};
use crate::state::proposal_votes::ProposalVotes;
use crate::state::time_lock::Timer;
use crate::state::{ProposalState, Saved, Serial, Slot};
use quorate_crypto::{PublicKey, Signature};
use quorate_protocol::reply::Outcome;
use quorate_protocol::stored::{V1, V2};
use quorate_protocol::{Epoch, Id, Terms};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The folded proposals that have one parent.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::state) struct Siblings {
    slot: Slot,
    #[serde(with = "V1")]
    parent: Arc<Epoch>,
    proposals: Vec<Stored>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Stored {
    serial: Serial,
    id: Id,
    #[serde(with = "V1")]
    outcome: Outcome,
    next: Arc<Folded>,
    request: (PublicKey, Terms, Signature),
    votes: ProposalVotes,
    delay_ms: Option<u64>,
    #[serde(with = "V2")]
    timer: Option<Timer>,
}

/// Moves them out of the other proposals, each of which is stored whole.
pub(in crate::state) fn set_apart(saved: &mut Saved) {
    let mut all = BTreeMap::new();
    saved.proposals.retain(|&serial, it| {
        let Some(next) = it.next.folded().cloned() else { return true };
        let ProposalState { id, slot, outcome, delay_ms, timer, .. } = **it;
        let (request, votes) = ((it.proposer, it.terms, it.signature.clone()), it.votes.clone());
        let first = || Siblings { slot, parent: it.parent.clone(), proposals: Vec::new() };
        let siblings = all.entry((slot, it.parent.hash())).or_insert_with(first);
        siblings.proposals.push(Stored {
            serial,
            id,
            outcome,
            next,
            request,
            votes,
            delay_ms,
            timer,
        });
        false
    });
    saved.folded = all.into_values().collect();
}

pub(in crate::state) fn put_back(saved: &mut Saved) {
    for Siblings { slot, parent, proposals } in std::mem::take(&mut saved.folded) {
        let committee = saved.committees.get(slot.0 as usize);
        let kept = committee.and_then(|it| it.epochs().find(|it| it.hash() == parent.hash()));
        for Stored { serial, id, outcome, next, request, votes, delay_ms, timer } in proposals {
            let (parent, next) = (kept.unwrap_or(&parent).clone(), Next::Folded(next));
            let (proposer, terms, signature) = request;
            let state = ProposalState {
                id,
                slot,
                outcome,
                parent,
                next,
                proposer,
                terms,
                signature,
                votes,
                delay_ms,
                timer,
                needed: Default::default(),
            };
            saved.proposals.insert(serial, state.into());
        }
    }
}
