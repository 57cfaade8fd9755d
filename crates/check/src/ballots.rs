//! The votes that may count on one decision or proposal, and what the service said of each.

use crate::record::{Micros, Operator, Vote};
use crate::violation::{Checked, breach, require};
use std::ops::RangeInclusive;

/// Holds only well-signed votes of those with a say, sent before the end was known.
#[derive(Default)]
pub(crate) struct Ballots(Vec<Ballot>);

struct Ballot {
    voter: Operator,
    approves: bool,
    /// The service said that it came after the end.
    refused: bool,
    /// When the service first said that it counts.
    counted_at: Micros,
}

const NEVER: Micros = Micros::MAX;

impl Ballots {
    pub fn send(&mut self, Vote { voter, approves, .. }: Vote) {
        if self.0.iter().all(|ballot| ballot.voter != voter) {
            self.0.push(Ballot { voter, approves, refused: false, counted_at: NEVER });
        }
    }

    fn find(&mut self, vote: Vote) -> Option<&mut Ballot> {
        self.0.iter_mut().find(|each| (each.voter, each.approves) == (vote.voter, vote.approves))
    }

    pub fn count(&mut self, vote: Vote, at: Micros) -> Checked {
        let voter = vote.voter;
        require!(!vote.forged, Justification, "a badly signed vote of {voter} counts");
        let ballot = self.find(vote).ok_or_else(|| {
            breach!(Finality, "a vote of {voter} counts, though none was sent before the end")
        })?;
        require!(!ballot.refused, Retry, "the refused vote of {voter} counts");
        ballot.counted_at = ballot.counted_at.min(at);
        Ok(())
    }

    pub fn refuse(&mut self, vote: Vote) -> Checked {
        if let Some(ballot) = self.find(vote).filter(|_| !vote.forged) {
            let voter = vote.voter;
            require!(ballot.counted_at == NEVER, Retry, "the counted vote of {voter} is refused");
            ballot.refused = true;
        }
        Ok(())
    }

    /// An answer lists `votes` as all that count. It must hold those acknowledged by `since`.
    pub fn show(&mut self, votes: &[Vote], since: Micros, at: Micros) -> Checked {
        for ballot in self.0.iter().filter(|ballot| ballot.counted_by(since)) {
            let voter = ballot.voter;
            let listed = votes.iter().any(|vote| vote.voter == voter);
            require!(listed, Durability, "the acknowledged vote of {voter} is missing");
        }
        votes.iter().try_for_each(|&vote| self.count(vote, at))
    }

    /// How many votes of one kind a count made after `since` can hold. It includes `own`, the vote
    /// that it acknowledges.
    pub fn bounds(&self, approves: bool, since: Micros, own: Option<Vote>) -> RangeInclusive<u32> {
        let (mut least, mut most) = (0, 0);
        for ballot in self.0.iter().filter(|ballot| ballot.approves == approves) {
            let is_own = own.is_some_and(|own| own.voter == ballot.voter);
            least += u32::from(is_own || ballot.counted_by(since));
            most += u32::from(!ballot.refused);
        }
        least..=most
    }

    /// Who among `voters` may have voted this way.
    pub fn possible(&self, approves: bool, voters: &[Operator]) -> u32 {
        let fits = |ballot: &&Ballot| {
            ballot.approves == approves && !ballot.refused && voters.contains(&ballot.voter)
        };
        self.0.iter().filter(fits).count() as u32
    }
}

impl Ballot {
    fn counted_by(&self, time: Micros) -> bool {
        self.counted_at != NEVER && self.counted_at <= time
    }
}
