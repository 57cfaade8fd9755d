//! Each key's own place among the proposals, for a removal that finds no other room.
//!
//! Nothing tells a lone honest proposal from a hostile one, so every key must have room that no other can take.
//! A proposal *in place* is [folded](super::folded), and nobody has paid for the votes that it may get. So each
//! vote takes room in the place of the key that casts it, and a newcomer's in that of the proposer.
//!
//! Every replica checks this, since a key can have any number of requests in flight.

use super::share::{Holder, assertion_bytes};
use super::usage::VOTE_BYTES;
use super::{ProposalState, Serial, ShardState, Slot};
use quorate_crypto::{PublicKey, Signature};
use quorate_planted::planted;
use quorate_protocol::{Choice, Proposal, Refusal, Signed, Succession, Vote};
use std::collections::{BTreeMap, BTreeSet};

/// The size of one key's place. It holds a removal and a few votes, or a dozen votes.
const PLACE_BYTES: u64 = 1700;
/// How many of a place's votes may be rejections and vetoes. A signer that rejects all it sees can then still propose
/// and approve.
const MOST_OBJECTIONS: u64 = 2;
/// The archive has each whole. So a checkpoint takes so many with one parent, and then others whose
/// parents come to this [size](quorate_protocol::Epoch::size) in all. The rest wait, and keep their places.
const ARCHIVED_AT_ONCE: usize = 8;
const FURTHER_SIZE_ARCHIVED: usize = 32_000;

const WAY_OUT: &str = "sign it alone and not in a batch, wait for that key's other proposals to end, send this as the last approval that the proposal needs, or send the proposal with all its approvals";

pub(super) fn place_bytes(key: &PublicKey) -> u64 {
    PLACE_BYTES + 2 * assertion_bytes(key)
}

fn vote_bytes(signature: &Signature) -> u64 {
    VOTE_BYTES + signature.envelope().len() as u64
}

impl ProposalState {
    /// Once it waits, it is one of the few that its committee may have.
    pub(super) fn is_in_place(&self) -> bool {
        self.next.folded().is_some() && self.timer.is_none()
    }

    /// Whose place a vote by `key` takes.
    fn payer_for<'a>(&'a self, key: &'a PublicKey) -> &'a PublicKey {
        if self.next.newer_keys().any(|it| it == key) { &self.proposer } else { key }
    }

    /// Whether `vote` makes it execute or wait. It then leaves every place, and holds what an enactment would.
    fn is_passed_by(&self, vote: &Vote) -> bool {
        let mut tally = self.votes.tally;
        tally.add(Succession::of(&self.parent, &self.body()).say(&vote.voter));
        vote.choice == Choice::Approve && tally.passes()
    }
}

impl ShardState {
    /// Those of `ended` that this checkpoint has no room for. Parents take turns, by the size that each has had.
    pub(super) fn left_for_later(&self, ended: &[Serial]) -> BTreeSet<Serial> {
        let (mut counts, mut further) = (BTreeMap::new(), Vec::new());
        for (serial, it) in ended.iter().map(|serial| (*serial, &self.saved.proposals[serial])) {
            if it.is_in_place() {
                let count = *counts.entry(it.parent.hash()).and_modify(|it| *it += 1).or_insert(1);
                if count > ARCHIVED_AT_ONCE {
                    let size = it.parent.size();
                    further.push(((count - ARCHIVED_AT_ONCE) * size, serial, size));
                }
            }
        }
        further.sort_unstable();
        let mut taken = 0;
        let fits = |(_, _, size): &(_, _, usize)| {
            taken += size;
            taken <= FURTHER_SIZE_ARCHIVED
        };
        further.into_iter().skip_while(fits).map(|(_, serial, _)| serial).collect()
    }

    fn in_place(&self, slot: Slot) -> impl Iterator<Item = &ProposalState> {
        let serials = self.totals.in_place.range((slot, Serial(0))..=(slot, Serial(u64::MAX)));
        let resident = serials.filter_map(|(_, serial)| self.saved.proposals.get(serial));
        resident.map(|it| &**it).filter(|it| it.is_in_place())
    }

    /// What such votes take of the place of `key`.
    fn taken_by_votes(&self, slot: Slot, key: &PublicKey, counts: fn(Choice) -> bool) -> u64 {
        let taken = |it: &ProposalState| -> u64 {
            let votes = it.votes.signed().filter(|(choice, _)| counts(*choice));
            let own = votes.filter(|(_, by)| it.payer_for(&by.key) == key);
            own.map(|(_, by)| vote_bytes(&by.signature)).sum()
        };
        self.in_place(slot).map(taken).sum()
    }

    fn check_place(&self, slot: Slot, key: &PublicKey, more: u64) -> Result<(), Refusal> {
        let own = self.in_place(slot).filter(|it| it.proposer == *key);
        let taken = own.map(ProposalState::folded_bytes).sum::<u64>()
            + self.taken_by_votes(slot, key, |_| true);
        let fits = taken + more <= place_bytes(key);
        if fits { Ok(()) } else { Err(self.no_place(slot, key, WAY_OUT)) }
    }

    fn no_place(&self, slot: Slot, key: &PublicKey, way_out: &str) -> Refusal {
        let holder = self.name_of(Holder(slot, self.live_in(slot).seat_of(key)));
        Refusal::limit("proposal_bytes", place_bytes(key), format!("{holder}; {way_out}"))
    }

    /// Whether it removes a key, and fits with its proposer's approval and the newcomers' consents.
    pub(super) fn has_place_for(&self, slot: Slot, proposal: &Signed<Proposal>) -> bool {
        let (live, next) = (self.live_in(slot), &proposal.body.next);
        if !self.rules().sets_room_aside() || live.keys().all(|key| next.holds(key)) {
            return false;
        }
        let mut state = ProposalState::new(slot, live.clone(), proposal.clone(), []);
        state.fold();
        let consents = VOTE_BYTES * state.next.newer_keys().count() as u64;
        let bytes = state.folded_bytes() + vote_bytes(&state.signature) + consents;
        self.check_place(slot, &state.proposer, bytes).is_ok()
    }

    /// Checks that a new vote on a proposal in place has room.
    pub(super) fn check_place_for_vote(
        &self,
        state: &ProposalState,
        vote: &Vote,
    ) -> Result<(), Refusal> {
        if !state.is_in_place() || vote.choice == Choice::Withdraw {
            return Ok(());
        }
        let (slot, key, bytes) =
            (state.slot, state.payer_for(&vote.voter), vote_bytes(&vote.signature));
        if vote.choice != Choice::Approve {
            let taken = self.taken_by_votes(slot, key, |it| it != Choice::Approve);
            if taken + bytes > MOST_OBJECTIONS * VOTE_BYTES + assertion_bytes(key) {
                let way_out = "this proposal passes only with its approvals, and takes every veto once it waits";
                return Err(self.no_place(slot, key, way_out));
            }
        } else if state.delay_ms.is_some() && !self.may_wait_without_room(slot, state.is_recovery())
        {
            let way_out = "two like it wait already, so let one execute, or veto it";
            return Err(self.no_place(slot, key, way_out));
        }
        match self.check_place(slot, key, bytes) {
            Err(_) if state.is_passed_by(vote) && !planted!("last-approval-needs-a-place") => {
                Ok(())
            }
            verdict => verdict,
        }
    }
}
