//! One proposal: it runs only against the epoch that it names, and only with joint approval.

use crate::chain::Chain;
use crate::item::{Item, Span};
use crate::record::{Answer, Ask, Epoch, Operator, Outcome, Refusal, Vote};
use crate::violation::{Checked, breach, require};
use std::sync::Arc;

pub(crate) struct Proposal {
    pub item: Item,
    pub named: Arc<Epoch>,
    pub next: Arc<Epoch>,
    added: Vec<Operator>,
}

impl Proposal {
    pub fn new(item: Item, named: Arc<Epoch>, next: Epoch) -> Self {
        let added = next.members.iter().copied().filter(|key| !named.members.contains(key));
        Self { item, added: added.collect(), named, next: Arc::new(next) }
    }

    pub fn handle_voting(&mut self, vote: Vote) {
        let has_a_say =
            self.named.members.contains(&vote.voter) || self.added.contains(&vote.voter);
        if has_a_say && !vote.forged && self.item.end.is_none() {
            self.item.ballots.send(vote);
        }
    }

    /// The epochs whose members have a say.
    pub fn sides(&self) -> [Arc<Epoch>; 2] {
        [self.named.clone(), self.next.clone()]
    }

    /// Whether the votes sent so far could have executed it.
    pub fn may_have_passed(&self) -> bool {
        let approvals = |voters| self.item.ballots.possible(true, voters);
        self.item.end.is_none_or(|(outcome, _)| outcome == Outcome::Executed)
            && approvals(&self.added) as usize == self.added.len()
            && [&self.named, &self.next]
                .iter()
                .all(|epoch| approvals(&epoch.members) >= epoch.rotation_threshold)
    }

    fn may_have_failed(&self) -> bool {
        let rejections = |voters| self.item.ballots.possible(false, voters);
        rejections(&self.added) > 0
            || [&self.named, &self.next].iter().any(|epoch| {
                (epoch.members.len() as u32).saturating_sub(rejections(&epoch.members))
                    < epoch.rotation_threshold
            })
    }

    pub fn handle_answer(
        &mut self,
        ask: Ask,
        answer: &Answer,
        span: Span,
        chain: &mut Chain,
    ) -> Checked {
        match (ask, answer) {
            (_, Answer::Proposal { next, outcome, votes }) => {
                require!(*next == self.next.hash, P2, "it is not the epoch that was proposed");
                if let Ask::Vote(_, vote) = ask {
                    self.item.ballots.count(vote, span.at)?;
                    require!(votes.contains(&vote), Durability, "it lacks the vote it answers");
                }
                self.item.ballots.show(votes, span.sent, span.at)?;
                self.show(*outcome, span, chain)
            }
            (Ask::Vote(_, vote), &Answer::Refused(Refusal::ProposalEnded(outcome))) => {
                require!(outcome != Outcome::Open, Protocol, "it has not ended");
                self.item.ballots.refuse(vote)?;
                self.show(outcome, span, chain)
            }
            (Ask::Submit(_), &Answer::Refused(Refusal::Stale { live })) => {
                require!(live > self.named.number, P3, "it names the live epoch");
                self.item.refuse(true, span.sent)?;
                chain.show_live(live, span.sent, span.at)
            }
            (_, &Answer::Refused(refusal)) => self.item.handle_refusal(refusal, span.sent),
            _ => Err(breach!(Protocol, "the answer does not fit the request")),
        }
    }

    pub fn show(&mut self, outcome: Outcome, span: Span, chain: &mut Chain) -> Checked {
        let (named, next) = (self.named.number, self.next.number);
        let superseded_by = |time| chain.reported_by(time) > named;
        require!(
            !superseded_by(self.item.first_sent),
            P3,
            "it was accepted, though epoch {named} had been replaced before it was sent"
        );
        require!(
            outcome != Outcome::Open || !superseded_by(span.sent),
            P3,
            "it is still open after epoch {named} was replaced"
        );
        self.item.show(outcome, span)?;
        match outcome {
            Outcome::Executed => {
                require!(self.may_have_passed(), Justification, "it lacks joint approval");
                chain.link(&self.next)?;
                chain.report(next, span.at);
            }
            Outcome::Stale => chain.report(next, span.at),
            Outcome::Rejected => {
                require!(self.may_have_failed(), Justification, "too few voted against it");
            }
            Outcome::Approved => return Err(breach!(Protocol, "only a decision is approved")),
            Outcome::Open | Outcome::Interrupted | Outcome::Expired | Outcome::Withdrawn => {}
        }
        Ok(())
    }
}
