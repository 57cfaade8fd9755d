//! Asks the processor for what a batch will need. None of this changes any result.
//!
//! Checking signatures empties the caches between two batches, so a vote is mostly a chain of waits
//! for memory: its decision, the committee, the epoch, the member. Each loop here asks for one link of
//! that chain for the whole batch, so that the waits overlap.

use super::arena::Place;
use super::batch::{OpenEffect, VoteEffect};
use super::decision::Decision;
use super::{Pinned, ShardState, Slot};
use quorate_crypto::PublicKey;
use quorate_protocol::{Choice, EpochNumber, Request, Seat, Weight};

const LINE_BYTES: usize = 64;
/// Only the start of a large committee's list is worth asking for.
const MOST_LINES: usize = 6;

fn prefetch<T: ?Sized>(value: &T) {
    prefetch_start(value, size_of_val(value));
}

fn prefetch_start<T: ?Sized>(value: &T, bytes: usize) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let lines = (start.addr() % LINE_BYTES + bytes).div_ceil(LINE_BYTES);
    for line in 0..lines.min(MOST_LINES) {
        branches::prefetch_read_data::<_, 0>(start.wrapping_add(line * LINE_BYTES));
    }
}

impl ShardState {
    /// Readies [`ShardState::prepare`] for these requests.
    pub fn warm<'a>(&self, requests: impl ExactSizeIterator<Item = &'a Request> + Clone) {
        requests.clone().for_each(prefetch);
        let mut votes = Vec::with_capacity(requests.len());
        let mut signers: Vec<(Slot, Option<EpochNumber>, &PublicKey)> =
            Vec::with_capacity(requests.len());
        for request in requests {
            match request {
                Request::Vote(vote) => {
                    votes.extend(self.decisions.likely_place(&vote.id).map(|it| (it, &vote.voter)))
                }
                Request::Open(open) => {
                    let slot = self.slot_of(open.body.committee).ok();
                    signers.extend(slot.map(|slot| (slot, None, &open.body.opener)));
                }
                _ => {}
            }
        }
        votes.iter().for_each(|(place, _)| prefetch(&self.decisions[*place]));
        signers.extend(votes.iter().map(|(place, key)| {
            let Decision { slot, epoch, .. } = self.decisions[*place];
            (slot, Some(epoch), *key)
        }));
        let pinned = self.warm_committees(signers.iter().map(|(slot, epoch, _)| (*slot, *epoch)));
        let epochs =
            || pinned.iter().zip(&signers).filter_map(|(it, by)| Some((&*(*it)?.epoch, by.2)));
        epochs().for_each(|(epoch, _)| prefetch(epoch));
        epochs().for_each(|(epoch, _)| prefetch(epoch.seat_tags()));
        epochs().filter_map(|(epoch, key)| epoch.likely_member(key)).for_each(prefetch);
    }

    /// Readies the state to apply these effects.
    pub(super) fn warm_effects(&self, votes: &[VoteEffect], opens: &[OpenEffect]) {
        let mut places: Vec<(Place, &VoteEffect)> = Vec::with_capacity(votes.len());
        places.extend(votes.iter().filter_map(|it| Some((self.decisions.find(it.decision)?, it))));
        places
            .iter()
            .for_each(|(place, _)| prefetch_start(&self.decisions[*place], 2 * LINE_BYTES));

        // Only an open and an ending go on to the committee.
        let mut openers: Vec<(Slot, EpochNumber, Seat)> = Vec::with_capacity(2 * opens.len() + 8);
        openers.extend(opens.iter().map(|open| (open.slot, open.epoch, open.opener)));
        for (place, vote) in places {
            let decision = &self.decisions[place];
            let is_last =
                decision.approvals + Weight::from(vote.weight) >= decision.quorum.threshold;
            if is_last || vote.mark.choice != Choice::Approve {
                prefetch(&decision.id);
                openers.push((decision.slot, decision.epoch, decision.opener));
            }
        }
        let pinned = self.warm_committees(openers.iter().map(|(slot, it, _)| (*slot, Some(*it))));
        for (pinned, (.., seat)) in pinned.into_iter().zip(openers) {
            pinned.and_then(|it| it.open.get(usize::from(seat))).inspect(|count| prefetch(*count));
        }
    }

    /// Finds each epoch, or with no number, the live one.
    fn warm_committees(
        &self,
        epochs: impl Iterator<Item = (Slot, Option<EpochNumber>)> + Clone,
    ) -> Vec<Option<&Pinned>> {
        let committees =
            epochs.map(|(slot, number)| (self.saved.committees.get(slot.0 as usize), number));
        committees.clone().filter_map(|(committee, _)| committee).for_each(prefetch);
        committees.clone().filter_map(|(it, _)| it?.epochs.last()).for_each(prefetch);
        committees
            .map(|(it, number)| number.map_or(it?.epochs.last(), |number| it?.find(number)))
            .collect()
    }
}
