//! Places in an overdrawn pool that no minority can take.
//!
//! A place for every seat would let a committee of 1,000 hold 400 MB, and any fewer can go to hostile
//! seats. So the last places go to proposals that have shown their support. The leader notes the
//! approvals that it refuses for want of their proposal, and takes that once they have the weight.
//! They are no votes: each counts only if it is sent again. A new leader has to be shown them anew.

use super::RESERVED_PER_COMMITTEE;
use crate::state::ShardState;
use foldhash::HashMap;
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::{Choice, Epoch, Id, Name, Proposal, Subject, Succession, Vote};

/// Those with the latest `submit_by_ms` are kept, so that no replay of older ones displaces them.
const BACKED_PER_KEY: usize = 4;

/// By committee.
pub(super) type Backings = HashMap<Name, Backing>;

#[derive(Default)]
pub(super) struct Backing {
    epoch: Option<Hash>,
    by_key: HashMap<PublicKey, Vec<Id>>,
    /// The proposals that have had a place for it: the members', and the guardians'.
    placed: [Vec<Id>; 2],
}

impl Backing {
    fn under(&mut self, live: &Epoch) -> &mut Self {
        if self.epoch != Some(live.hash()) {
            *self = Self { epoch: Some(live.hash()), ..Self::default() };
        }
        self
    }
}

impl ShardState {
    /// For a vote whose proposal is not in memory.
    pub(in crate::state) fn note_backing(&self, vote: &Vote) {
        let Ok(live) = self.slot_of(vote.committee).map(|slot| self.live_in(slot)) else { return };
        if self.is_overdrawn()
            && (vote.subject, vote.choice) == (Subject::Proposal, Choice::Approve)
            && vote.epoch_hash == live.hash()
            && live.may_propose(&vote.voter)
            && self.could_be_accepted(&vote.id)
        {
            let mut all = self.sightings.backings.borrow_mut();
            let backing = all.entry(vote.committee).or_default().under(live);
            let backed = backing.by_key.entry(vote.voter).or_default();
            backed.retain(|id| *id != vote.id && self.could_be_accepted(id));
            backed.push(vote.id);
            backed.sort_by_key(|id| std::cmp::Reverse(id.submit_by_ms()));
            backed.truncate(BACKED_PER_KEY);
        }
    }

    /// Whether the proposal has a place for its backing.
    pub(super) fn place_if_backed(&self, live: &Epoch, proposal: &Proposal) -> bool {
        let mut all = self.sightings.backings.borrow_mut();
        let Some(backing) = all.get_mut(&live.committee()).map(|it| it.under(live)) else {
            return false;
        };
        let (id, succession) = (proposal.id(), Succession::of(live, proposal));
        let backers = backing.by_key.iter().filter(|(_, ids)| ids.contains(&id));
        let tally = succession.tally(backers.map(|(key, _)| key));
        let placed = &mut backing.placed[usize::from(succession.is_recovery())];
        placed.retain(|it| {
            *it != id && (self.could_be_accepted(it) || self.proposal_serials.contains_key(it))
        });
        let has_place =
            tally.old_weight >= tally.old_needed && placed.len() < RESERVED_PER_COMMITTEE;
        placed.extend(has_place.then_some(id));
        has_place
    }
}
