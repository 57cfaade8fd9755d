//! The votes that may count on one decision or proposal, and what the service said of each.

use crate::record::{Cast, Choice, Key, Micros};
use crate::sends::Sends;
use crate::violation::{Checked, breach, require};
use std::ops::RangeInclusive;

/// Holds only well-signed votes of those with a say.
#[derive(Default)]
pub(crate) struct Ballots(Vec<Ballot>);

struct Ballot {
    voter: Key,
    choice: Choice,
    weight: u32,
    sends: Sends,
    bar: Option<Bar>,
    /// When the service first said that it counts.
    counted_at: Micros,
}

/// Why a ballot can never count, whichever copy of it arrives.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Bar {
    SentAfterTheEnd,
    Refused,
}

const NEVER: Micros = Micros::MAX;

impl Ballots {
    pub fn make_room(&mut self, voters: usize) {
        self.0.reserve_exact(voters);
    }

    pub fn send(&mut self, (voter, choice): Cast, weight: u32, has_ended: bool) {
        match self.find((voter, choice)) {
            Some(ballot) => ballot.sends.add(),
            None => {
                let bar = has_ended.then_some(Bar::SentAfterTheEnd);
                let mut sends = Sends::default();
                sends.add();
                self.0.push(Ballot { voter, choice, weight, sends, bar, counted_at: NEVER });
            }
        }
    }

    fn find(&mut self, cast: Cast) -> Option<&mut Ballot> {
        self.0.iter_mut().rfind(|each| (each.voter, each.choice) == cast)
    }

    pub fn count(&mut self, (voter, choice): Cast, at: Micros) -> Checked {
        if let Some(other) = opposite(choice).and_then(|other| self.find((voter, other))) {
            require!(other.counted_at == NEVER, Finality, "{voter:x} counts both ways");
        }
        let ballot = self.find((voter, choice));
        let ballot =
            ballot.ok_or_else(|| breach!(Justification, "{voter:x} never signed {choice:?}"))?;
        let is_late = ballot.bar == Some(Bar::SentAfterTheEnd);
        require!(!is_late, Finality, "a vote of {voter:x} counts that was sent after the end");
        require!(ballot.is_possible(), R, "the refused vote of {voter:x} counts");
        ballot.counted_at = ballot.counted_at.min(at);
        Ok(())
    }

    /// It is refused for a reason that cannot pass.
    pub fn bar(&mut self, cast: Cast) -> Checked {
        self.refuse(cast, |ballot| _ = ballot.bar.get_or_insert(Bar::Refused))
    }

    pub fn refuse_send(&mut self, cast: Cast, sent: Micros) -> Checked {
        self.refuse(cast, |ballot| ballot.sends.refuse(sent))
    }

    pub fn refuse_all_sends(&mut self, cast: Cast, at: Micros) -> Checked {
        self.refuse(cast, |ballot| ballot.sends.refuse_all(at))
    }

    fn refuse(&mut self, (voter, choice): Cast, change: impl FnOnce(&mut Ballot)) -> Checked {
        let Some(ballot) = self.find((voter, choice)) else { return Ok(()) };
        change(ballot);
        let holds = ballot.counted_at == NEVER || ballot.is_possible();
        require!(holds, R, "the counted vote of {voter:x} is refused");
        Ok(())
    }

    /// An answer lists `votes` as all that count. It must hold those acknowledged by `since`.
    pub fn show(&mut self, votes: &[Cast], since: Micros, at: Micros) -> Checked {
        for Ballot { voter, choice, .. } in self.0.iter().filter(|it| it.counted_by(since)) {
            let listed = votes.contains(&(*voter, *choice));
            require!(listed, Durability, "the acknowledged vote of {voter:x} is missing");
        }
        for (place, cast) in votes.iter().enumerate() {
            require!(!votes[..place].contains(cast), Justification, "{:x} counts twice", cast.0);
            self.count(*cast, at)?;
        }
        Ok(())
    }

    /// The weight of one choice that a count made after `since` can hold. It includes `own`, the
    /// vote that it acknowledges.
    pub fn bounds(&self, choice: Choice, since: Micros, own: Option<Cast>) -> RangeInclusive<u32> {
        let (mut least, mut most) = (0, 0);
        for ballot in self.0.iter().filter(|ballot| ballot.choice == choice) {
            let is_own = own == Some((ballot.voter, choice));
            least += ballot.weight * u32::from(is_own || ballot.counted_by(since));
            most += ballot.weight * u32::from(ballot.is_possible());
        }
        least..=most
    }

    /// The most weight that may have made this choice.
    pub fn most(&self, choice: Choice) -> u32 {
        *self.bounds(choice, 0, None).end()
    }

    pub fn was_sent(&self, cast: Cast) -> bool {
        self.0.iter().any(|each| (each.voter, each.choice) == cast)
    }

    pub fn may_count(&self, cast: Cast) -> bool {
        self.0.iter().any(|each| (each.voter, each.choice) == cast && each.is_possible())
    }

    pub fn has_counted(&self, cast: Cast) -> bool {
        self.0.iter().any(|each| (each.voter, each.choice) == cast && each.counted_at != NEVER)
    }

    /// Whether a count made after `since` must hold it.
    pub fn counted_by(&self, cast: Cast, since: Micros) -> bool {
        self.0.iter().any(|each| (each.voter, each.choice) == cast && each.counted_by(since))
    }

    pub fn may_have_voted(&self, voter: Key) -> bool {
        self.may_count((voter, Choice::Approve)) || self.may_count((voter, Choice::Reject))
    }

    pub fn has_one_signed_both_ways(&self) -> bool {
        let mut rejections = self.0.iter().filter(|ballot| ballot.choice == Choice::Reject);
        rejections.any(|ballot| {
            self.0.iter().any(|it| (it.voter, it.choice) == (ballot.voter, Choice::Approve))
        })
    }

    /// The shard may have lost which votes counted, and the end that barred the rest.
    pub fn shake(&mut self) {
        for ballot in &mut self.0 {
            ballot.counted_at = NEVER;
            if ballot.bar.take().is_some() {
                ballot.sends.add();
            }
        }
    }
}

impl Ballot {
    fn counted_by(&self, time: Micros) -> bool {
        self.counted_at != NEVER && self.counted_at <= time
    }

    fn is_possible(&self) -> bool {
        self.sends.any_stands() && self.bar.is_none()
    }
}

pub(crate) fn opposite(choice: Choice) -> Option<Choice> {
    match choice {
        Choice::Approve => Some(Choice::Reject),
        Choice::Reject => Some(Choice::Approve),
        Choice::Withdraw | Choice::Veto => None,
    }
}
