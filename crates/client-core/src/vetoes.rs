//! Vetoes that wait for no chain.
//!
//! Nodes read chains from their disks, and a time lock runs on while those are slow. Open proposals are
//! in a leader's memory.

use crate::Error;
use crate::error::require;
use quorate_crypto::{Hash, PublicKey, Signature};
use quorate_protocol::reply::ProposalView;
use quorate_protocol::{Choice, Name, Subject, Vote};
use serde::Serialize;

/// A proposal that has to wait, whose id was recomputed, and which names the expected committee.
///
/// No chain was read, so the epoch that it would replace may be false. That is safe for a veto alone: it
/// signs the hashes of this proposal and of that epoch, and under a false one it counts nowhere.
#[derive(Debug, Clone, Serialize)]
pub struct Vetoable(ProposalView);

impl Vetoable {
    /// Nothing if `seen` takes no veto.
    pub fn check(
        seen: ProposalView,
        network: Hash,
        name: Name,
        genesis: Hash,
    ) -> Result<Option<Self>, Error> {
        let (body, next) = (&seen.proposal.body, &seen.proposal.body.next);
        require!(body.id() == seen.id, "the proposal that the server shows has another id");
        let is_ours = (next.network(), next.committee()) == (network, name);
        require!(is_ours, "the proposal is not one of {name} in this network");
        require!(next.genesis() == genesis, "{name} has another genesis, {}", next.genesis());
        Ok(seen.lock.is_some().then_some(Self(seen)))
    }

    /// Those of a committee's proposals that take a veto.
    pub fn among(
        all: Vec<ProposalView>,
        network: Hash,
        name: Name,
        genesis: Hash,
    ) -> Result<Vec<Self>, Error> {
        all.into_iter()
            .filter_map(|it| Self::check(it, network, name, genesis).transpose())
            .collect()
    }

    /// Its votes, its lock and its outcome are the server's word.
    pub fn seen(&self) -> &ProposalView {
        &self.0
    }

    /// The veto of `voter`, whose signature of the message `sign` gives.
    pub fn veto(&self, voter: PublicKey, sign: impl FnOnce(&[u8]) -> Signature) -> Vote {
        let (next, id) = (&self.0.proposal.body.next, self.0.id);
        let (subject, epoch_hash, choice) = (Subject::Proposal, next.parent(), Choice::Veto);
        let signature = sign(&Vote::message_for(subject, &epoch_hash, &id, choice));
        Vote { committee: next.committee(), subject, id, epoch_hash, choice, voter, signature }
    }
}
