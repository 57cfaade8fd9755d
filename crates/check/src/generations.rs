//! What answers have said of a shard's generation. Two that disagree need an upset between them.

use crate::moment::Moment;
use crate::record::{Generation, Micros, Upset};
use crate::violation::{Checked, require};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Claim {
    Is(Generation),
    IsNot(Generation),
}

/// Each claim, with the latest time after which it is known to have held.
#[derive(Default)]
pub(crate) struct Generations(Vec<(Claim, Micros)>);

impl Claim {
    fn contradicts(self, other: Self) -> bool {
        match (self, other) {
            (Self::Is(one), Self::Is(other)) => one != other,
            (Self::Is(one), Self::IsNot(other)) | (Self::IsNot(one), Self::Is(other)) => {
                one == other
            }
            (Self::IsNot(_), Self::IsNot(_)) => false,
        }
    }
}

impl Generations {
    /// Whether most of the shard's disks may have been lost while `generation` ran.
    pub fn may_have_met_a_loss(&self, generation: Generation, moment: &Moment) -> bool {
        let denials = self.0.iter().filter(|(claim, _)| claim.contradicts(Claim::Is(generation)));
        moment.upset_since(Upset::Loss, denials.map(|&(_, then)| then).max().unwrap_or(0))
    }

    /// `claim` held at some time from `since` until now.
    pub fn show(&mut self, claim: Claim, since: Micros, moment: &Moment) -> Checked {
        for &(other, then) in self.0.iter().filter(|(other, _)| claim.contradicts(*other)) {
            require!(
                moment.may_have_new_generation(since.min(then)),
                Durability,
                "the generation {claim:?} and {other:?}, though most of the shard ran throughout"
            );
        }
        let any_known = self.0.iter().any(|(known, _)| matches!(known, Claim::Is(_)));
        require!(
            matches!(claim, Claim::Is(_)) || any_known || moment.may_have_new_generation(0),
            Durability,
            "it is interrupted, though most of the shard ran throughout"
        );
        match self.0.iter_mut().find(|(known, _)| *known == claim) {
            Some((_, then)) => *then = since.max(*then),
            None => self.0.push((claim, since)),
        }
        Ok(())
    }
}
