//! Places for proposals that no minority can take, and no other committee.
//!
//! A place for every seat would let a committee of 1,000 hold 400 MB, and any fewer can go to hostile
//! seats. So the last places go to proposals that have shown their support. The leader notes the
//! approvals that it refuses for want of their proposal, and takes that once they have the weight.
//! They are no votes: each counts only if it is sent again. A new leader has to be shown them anew.

use crate::state::ShardState;
use foldhash::HashMap;
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::{Choice, Epoch, Id, Name, Proposal, Subject, Succession, Vote};

/// Those with the latest `submit_by_ms` are kept, so that no replay of older ones displaces them.
const BACKED_PER_KEY: usize = 2;
/// A proposer can keep a place, by ending its proposal, which stays in memory, or by leaving it open.
const HOLDERS_PER_PLACE: usize = 2;

/// By committee.
pub(super) type Backings = HashMap<Name, Backing>;

#[derive(Default)]
pub(super) struct Backing {
    epoch: Option<Hash>,
    by_key: HashMap<PublicKey, Vec<Id>>,
    /// The proposals that have had each [`Place`], with the epochs that they name.
    placed: [Vec<(Id, Hash)>; 3],
}

/// They are apart, since a removal may wait or be vetoed, and guardians may be hostile.
enum Place {
    Freeze,
    Rotation,
    Recovery,
}

impl Place {
    fn of(succession: Succession<'_>) -> Self {
        let freezes = succession.new.config().frozen && !succession.old.config().frozen;
        match succession.delay_ms() {
            _ if succession.is_recovery() => Self::Recovery,
            None if freezes => Self::Freeze,
            _ => Self::Rotation,
        }
    }
}

impl Backing {
    fn under(&mut self, live: &Epoch) -> &mut Self {
        if self.epoch.replace(live.hash()) != Some(live.hash()) {
            self.by_key = HashMap::default();
        }
        self
    }
}

impl ShardState {
    /// For a vote whose proposal is not in memory.
    pub(in crate::state) fn note_backing(&self, vote: &Vote) {
        let Ok(slot) = self.slot_of(vote.committee) else { return };
        let (live, founder) = (self.live_in(slot), self.proposal_bytes_of_founder(slot));
        if !self.has_reserve_for(founder, founder)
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

    /// Whether the proposal has a place for its backing. Another proposer may follow it.
    pub(super) fn place_if_backed(&self, live: &Epoch, proposal: &Proposal) -> bool {
        let mut all = self.sightings.backings.borrow_mut();
        let Some(backing) = all.get_mut(&live.committee()).map(|it| it.under(live)) else {
            return false;
        };
        let (id, succession) = (proposal.id(), Succession::of(live, proposal));
        let backers = backing.by_key.iter().filter(|(_, ids)| ids.contains(&id));
        let tally = succession.tally(backers.map(|(key, _)| key));
        let holders = &mut backing.placed[Place::of(succession) as usize];
        let in_memory = |holder: &Id| self.proposal_of(live.committee(), holder);
        holders.retain(|(holder, named)| {
            let may_be_on_its_way = *named == live.hash() && self.could_be_accepted(holder);
            may_be_on_its_way || in_memory(holder).is_some()
        });
        if holders.iter().any(|(holder, _)| *holder == id) {
            return true;
        }
        let gives_way = |(holder, _): &(Id, Hash)| {
            in_memory(holder).is_some_and(|it| it.proposal.body.proposer != proposal.proposer)
        };
        let has_place = tally.old_weight >= tally.old_needed
            && holders.len() < HOLDERS_PER_PLACE
            && holders.iter().all(gives_way);
        if has_place {
            holders.push((id, live.hash()));
        }
        has_place
    }
}
