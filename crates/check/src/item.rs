//! What decisions and proposals share: they are accepted once, and end once.

use crate::ballots::Ballots;
use crate::record::{Micros, Outcome, Refusal};
use crate::violation::{Checked, breach, require};

/// The service's clock may be this far ahead of the client's before an expiry counts as early.
const CLOCK_ALLOWANCE: Micros = 2_000_000;

/// When a request left, and when its answer came.
#[derive(Clone, Copy)]
pub(crate) struct Span {
    pub sent: Micros,
    pub at: Micros,
}

pub(crate) struct Item {
    pub first_sent: Micros,
    deadline: Micros,
    /// When an answer first showed that it exists.
    pub accepted_at: Option<Micros>,
    /// It was refused for a reason that cannot pass.
    barred: bool,
    pub end: Option<(Outcome, Micros)>,
    pub ballots: Ballots,
    /// The last thing that a watch said of it.
    pub told: Option<Outcome>,
}

impl Item {
    pub fn new(first_sent: Micros, deadline: Micros) -> Self {
        let ballots = Ballots::default();
        let (accepted_at, end, told) = (None, None, None);
        Self { first_sent, deadline, accepted_at, barred: false, end, ballots, told }
    }

    /// An answer says where it stood at some time in `span`.
    pub fn show(&mut self, outcome: Outcome, Span { sent, at }: Span) -> Checked {
        require!(!self.barred, Retry, "it was refused, yet it exists");
        self.accepted_at.get_or_insert(at);
        match self.end {
            Some((first, ended_at)) => {
                let overtaken = outcome == Outcome::Open && sent < ended_at;
                require!(outcome == first || overtaken, Finality, "it was {first:?} before");
            }
            None if outcome == Outcome::Open => {}
            None => {
                let due = at.saturating_add(CLOCK_ALLOWANCE) >= self.deadline;
                require!(due || outcome != Outcome::Expired, Justification, "it expired early");
                require!(outcome != Outcome::Withdrawn, Justification, "nobody withdrew it");
                self.end = Some((outcome, at));
            }
        }
        Ok(())
    }

    /// Its submission is refused. An earlier try may still be on its way, so this rules out a later
    /// acceptance only if the reason holds `for_good`.
    pub fn refuse(&mut self, for_good: bool, sent: Micros) -> Checked {
        let accepted = self.accepted_at.is_some_and(|at| for_good || at <= sent);
        require!(!accepted, Retry, "it was accepted, yet a retry is refused");
        self.barred |= for_good;
        Ok(())
    }

    /// The refusals that mean the same for a decision and a proposal.
    pub fn handle_refusal(&mut self, refusal: Refusal, sent: Micros) -> Checked {
        match refusal {
            Refusal::TooLate => self.refuse(true, sent),
            Refusal::LimitReached => self.refuse(false, sent),
            Refusal::NoSuchItem => {
                let accepted = self.accepted_at.is_some_and(|at| at <= sent);
                require!(!accepted, Durability, "it was acknowledged, and is gone");
                Ok(())
            }
            Refusal::PastRetention => Ok(()),
            _ => Err(breach!(Protocol, "this refusal does not fit the request")),
        }
    }
}
