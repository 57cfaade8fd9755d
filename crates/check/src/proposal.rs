//! One proposal: it runs only against the epoch that it names, and only with joint approval.

use crate::chain::Chain;
use crate::item::{Item, check_withdrawal};
use crate::moment::Moment;
use crate::record::{
    Answer, Ask, Cast, Choice, Epoch, JointTally, Key, Outcome, Refusal, Upset, Vote,
};
use crate::violation::{Checked, breach, require};
use std::sync::Arc;

pub(crate) struct Proposal {
    pub item: Item,
    /// None if nobody has founded or proposed its parent.
    pub named: Option<Arc<Epoch>>,
    pub next: Arc<Epoch>,
    /// It was interrupted or refused as stale, and so can never execute.
    is_out: bool,
}

impl Proposal {
    pub fn new(mut item: Item, named: Option<Arc<Epoch>>, next: Epoch) -> Self {
        item.judged_by = Some(next.parent);
        Self { item, named, next: Arc::new(next), is_out: false }
    }

    pub fn shake(&mut self, moment: &Moment) {
        if moment.upset_since(Upset::FleetLoss, moment.sent) {
            (self.is_out, self.item.outcome) = (false, None);
        }
        self.item.shake(moment);
    }

    pub fn named_number(&self) -> u64 {
        self.next.number.saturating_sub(1)
    }

    /// The epochs whose members it concerns.
    pub fn sides(&self) -> impl Iterator<Item = &Arc<Epoch>> + Clone {
        self.named.iter().chain([&self.next])
    }

    fn adds(&self, key: Key) -> bool {
        self.next.member(key).is_some() && self.named.iter().all(|old| old.member(key).is_none())
    }

    pub fn gives_a_say(&self, key: Key) -> bool {
        self.sides().any(|side| side.weight_of(key) > 0) || self.adds(key)
    }

    fn admits(&self, (voter, choice): Cast) -> bool {
        match choice {
            Choice::Withdraw => voter == self.item.terms.author,
            _ => self.gives_a_say(voter),
        }
    }

    pub fn handle_voting(&mut self, vote: Vote) {
        if self.admits(vote.cast) && self.item.is_signed_for_it(vote) {
            self.item.ballots.send(vote.cast, 1, self.item.held.end.is_some());
        }
    }

    fn tally(&self, approves: impl Fn(Key) -> bool) -> Option<JointTally> {
        let side = |epoch: &Epoch| (epoch.weight_where(&approves), epoch.rotation_threshold);
        let keys = self.next.members.iter().map(|member| member.key);
        Some(JointTally {
            sides: [side(self.named.as_ref()?), side(&self.next)],
            consents_missing: keys.filter(|&key| !approves(key) && self.adds(key)).count() as u32,
        })
    }

    fn passes_if(&self, approves: impl Fn(Key) -> bool) -> bool {
        self.tally(approves).is_some_and(|JointTally { sides, consents_missing }| {
            consents_missing == 0 && sides.iter().all(|(weight, needed)| weight >= needed)
        })
    }

    /// Whether the votes sent so far could have executed it.
    pub fn may_have_passed(&self) -> bool {
        self.item.may_exist()
            && !self.is_out
            && self.item.outcome.is_none_or(|outcome| outcome == Outcome::Executed)
            && self.passes_if(|key| self.item.ballots.may_count((key, Choice::Approve)))
    }

    pub fn may_have_failed(&self) -> bool {
        !self.passes_if(|key| !self.item.ballots.may_count((key, Choice::Reject)))
    }

    pub fn handle_answer(
        &mut self,
        ask: Ask,
        answer: &Answer,
        moment: &Moment,
        chain: &mut Chain,
    ) -> Checked {
        match (ask, answer) {
            (_, Answer::Proposal { next, outcome, tally, votes }) => {
                require!(*next == self.next.hash, P2, "it is not the epoch that was proposed");
                if let Ask::Vote(_, vote) = ask {
                    require!(
                        self.item.is_signed_for_it(vote),
                        P3,
                        "a vote for another epoch counts"
                    );
                    self.item.ballots.count(vote.cast, moment.at)?;
                    require!(
                        votes.contains(&vote.cast),
                        Durability,
                        "it lacks the vote it answers"
                    );
                }
                let is_link = self.may_be_a_link(*outcome, moment);
                self.item.ballots.show(votes, if is_link { 0 } else { moment.sent }, moment.at)?;
                self.show(*outcome, moment, chain)?;
                self.check_votes(votes, *tally, *outcome)
            }
            (_, &Answer::Refused(refusal)) => self.handle_refusal(ask, refusal, moment, chain),
            _ => Err(breach!(Protocol, "the answer does not fit the request")),
        }
    }

    /// Past the retention only a winner's link is left, which holds no rejection.
    fn may_be_a_link(&self, outcome: Outcome, moment: &Moment) -> bool {
        outcome == Outcome::Executed && self.item.may_be_dropped(moment)
    }

    fn check_votes(&self, votes: &[Cast], tally: Option<JointTally>, outcome: Outcome) -> Checked {
        let approves = |key| votes.contains(&(key, Choice::Approve));
        let adds_up = tally.is_none() || tally == self.tally(approves);
        require!(adds_up, Justification, "its tally is not the sum of its votes");
        let is_in_reach = self.passes_if(|key| !votes.contains(&(key, Choice::Reject)));
        let follows = self.passes_if(approves) == (outcome == Outcome::Executed)
            && is_in_reach != (outcome == Outcome::Rejected);
        let excused = outcome == Outcome::Interrupted;
        require!(follows || excused, Justification, "its outcome does not follow from its votes");
        check_withdrawal(votes, outcome)
    }

    fn handle_refusal(
        &mut self,
        ask: Ask,
        refusal: Refusal,
        moment: &Moment,
        chain: &mut Chain,
    ) -> Checked {
        let named = self.named_number();
        if matches!(ask, Ask::Submit(_)) {
            let has_won = self.item.ended_by(moment.sent) == Some(Outcome::Executed);
            require!(!has_won, Retry, "it executed, yet a retry is refused");
        }
        match (ask, refusal) {
            (Ask::Vote(_, vote), Refusal::ProposalEnded(outcome)) => {
                require!(outcome != Outcome::Open, Protocol, "it has not ended");
                if vote.cast.1 != Choice::Reject || !self.may_be_a_link(outcome, moment) {
                    self.item.ballots.bar(vote.cast)?;
                }
                self.show(outcome, moment, chain)
            }
            (Ask::Vote(_, vote), Refusal::NotAVoter { epoch }) => {
                let is_right = epoch == named && !self.gives_a_say(vote.cast.0);
                require!(is_right, Justification, "a key with a say is refused");
                Ok(())
            }
            (Ask::Vote(_, vote), Refusal::WrongEpoch { epoch }) => {
                let is_right = epoch == named && !self.item.is_signed_for_it(vote);
                require!(is_right, Justification, "the vote is signed for the epoch named");
                Ok(())
            }
            (Ask::Submit(_), Refusal::Stale { live }) => {
                require!(live > named, P3, "it names the live epoch");
                require!(self.item.outcome != Some(Outcome::Executed), Retry, "it executed");
                self.is_out = true;
                // Of a loser that the shard no longer holds, it can still tell that it lost.
                if !self.item.may_be_lost(moment) && !self.item.may_be_dropped(moment) {
                    self.item.refuse(true, moment.sent)?;
                }
                chain.show_live(live, moment.sent, moment.at)
            }
            (Ask::Submit(_), Refusal::WrongParent { .. }) if chain.is_void() => Ok(()),
            (Ask::Submit(_), Refusal::WrongParent { live }) => {
                let is_parent = |epoch: &Arc<Epoch>| epoch.hash == self.next.parent;
                let follows = live == named && chain.epochs.get(&live).is_some_and(is_parent);
                require!(live <= named && !follows, P3, "its parent is epoch {named}");
                self.item.refuse(false, moment.sent)?;
                chain.show_live(live, moment.sent, moment.at)
            }
            (Ask::Submit(_), Refusal::NotAVoter { epoch }) => {
                let is_right = epoch == named && !self.is_by_a_voter();
                require!(is_right, Justification, "its proposer votes in epoch {named}");
                self.item.refuse(true, moment.sent)?;
                chain.show_live(epoch, moment.sent, moment.at)
            }
            _ => self.item.handle_refusal(ask, refusal, moment),
        }
    }

    fn is_by_a_voter(&self) -> bool {
        self.named.as_ref().is_some_and(|named| named.weight_of(self.item.terms.author) > 0)
    }

    pub fn show(&mut self, outcome: Outcome, moment: &Moment, chain: &mut Chain) -> Checked {
        let parent = self.named.clone().ok_or_else(|| breach!(P3, "its parent is no epoch"))?;
        let (named, next) = (parent.number, self.next.number);
        let superseded_by = |time| chain.reported_by(time) > named;
        require!(
            !superseded_by(self.item.first_sent),
            P3,
            "it was accepted, though epoch {named} had been replaced before it was sent"
        );
        require!(
            outcome != Outcome::Open || !superseded_by(moment.sent),
            P3,
            "it is still open after epoch {named} was replaced"
        );
        require!(self.is_by_a_voter(), Justification, "its proposer has no vote");
        self.item.check_life(parent.max_life, moment)?;
        let is_news = self.item.held.end.is_none();
        self.item.show(outcome, moment)?;
        match outcome {
            Outcome::Executed => {
                require!(!self.is_out, F, "it was interrupted or refused, yet it executed");
                require!(self.may_have_passed(), Justification, "it lacks joint approval");
                chain.link(&self.next)?;
                chain.report(next, moment.at);
            }
            Outcome::Stale => chain.report(next, moment.at),
            Outcome::Rejected => {
                require!(self.may_have_failed(), Justification, "too few voted against it");
            }
            Outcome::Interrupted if is_news => {
                self.item.check_interruption(self.may_have_failed(), moment)?;
                self.is_out = true;
            }
            Outcome::Approved => return Err(breach!(Protocol, "only a decision is approved")),
            _ => {}
        }
        Ok(())
    }
}
