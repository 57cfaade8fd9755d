//! The writes of which a copy may still be on its way.
//!
//! Such a copy can overtake a refusal. An open meets a frozen committee on its second try; the
//! committee thaws; the first try arrives, and runs. Had the caller been told "refused", it would
//! have opened again and paid twice. So a refusal that can clear settles nothing about these.

use foldhash::HashSet;
use quorate_crypto::Hash;
use quorate_protocol::{Endorsement, Request};
use std::collections::BTreeSet;
use std::mem;

/// Pass the failure of a write that it holds through
/// [`with_copy_in_flight`](quorate_protocol::Failure::with_copy_in_flight).
pub struct Doubts {
    newer: HashSet<Hash>,
    older: HashSet<Hash>,
    capacity: usize,
}

impl Doubts {
    /// It remembers at least the latest `capacity`.
    pub fn new(capacity: usize) -> Self {
        Self { newer: HashSet::default(), older: HashSet::default(), capacity }
    }

    /// Notes that a copy has gone unanswered.
    pub fn add(&mut self, request: &Request) {
        if self.newer.len() >= self.capacity {
            self.older = mem::take(&mut self.newer);
        }
        self.newer.insert(identity(request));
    }

    /// Notes that it has an answer which no copy can change.
    pub fn remove(&mut self, request: &Request) {
        let identity = identity(request);
        self.newer.remove(&identity);
        self.older.remove(&identity);
    }

    /// Whether a copy may yet take effect.
    pub fn holds(&self, request: &Request) -> bool {
        let identity = identity(request);
        self.newer.contains(&identity) || self.older.contains(&identity)
    }
}

/// Equal for all copies of a write. One that is signed again over the same bytes is a copy too, although
/// a P-256 key may give it another signature.
fn identity(request: &Request) -> Hash {
    let keys = |all: &[Endorsement]| BTreeSet::from_iter(all.iter().map(|by| by.key));
    let bytes = match request {
        Request::Vote(it) => postcard::to_stdvec(&("vote", &it.message()[..], it.voter)),
        Request::Report(it) => postcard::to_stdvec(&("report", it.message(), it.reporter)),
        Request::Found(it) => {
            postcard::to_stdvec(&("found", it.epoch().hash(), keys(it.signers())))
        }
        Request::Open(it) => postcard::to_stdvec(&("open", it.body.id())),
        Request::Propose(it) => postcard::to_stdvec(&("proposal", it.body.id())),
        Request::Enact(it) => {
            postcard::to_stdvec(&("enactment", it.proposal.body.id(), keys(&it.approvals)))
        }
        Request::Order(it) => postcard::to_stdvec(&("order", it.message(), keys(&it.approvals))),
        other => postcard::to_stdvec(&("other", other)),
    };
    Hash::of(&bytes.expect("requests serialise"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_crypto::{Algorithm, SecretKey, Signature};
    use quorate_protocol::{Choice, Id, Subject, Vote};

    #[test]
    fn a_vote_that_is_signed_again_is_still_in_doubt() {
        let vote = Vote {
            committee: "vault".parse().unwrap(),
            subject: Subject::Decision,
            id: Id::ZERO,
            epoch_hash: Hash::ZERO,
            choice: Choice::Approve,
            voter: SecretKey::generate(Algorithm::P256).public_key(),
            signature: Signature::ZERO,
        };
        let mut doubts = Doubts::new(1);
        doubts.add(&Request::Vote(vote.clone()));
        assert!(doubts.holds(&Request::Vote(Vote { signature: Signature::from([1; 64]), ..vote })));
        assert!(!doubts.holds(&Request::Vote(Vote { choice: Choice::Reject, ..vote })));
    }
}
