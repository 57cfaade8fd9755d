//! One decision: which epoch it captured, and whether that epoch alone judges it.

use crate::chain::Chain;
use crate::item::{Item, check_withdrawal};
use crate::jury::Jury;
use crate::moment::Moment;
use crate::record::{
    Answer, Ask, Cast, Choice, Digest, Epoch, ItemId, Micros, Outcome, Refusal, Tally, Upset, Vote,
};
use crate::violation::{Checked, breach, require};
use std::{ops::RangeInclusive, sync::Arc};

pub(crate) struct Decision {
    pub item: Item,
    pub captured: Option<Arc<Epoch>>,
    /// Its reference and its payload, if it has a reference.
    pub claim: Option<(Digest, Digest)>,
    pub met: Option<Met>,
    /// The rule that it names.
    pub rule: Option<Digest>,
    /// Known with the captured epoch.
    pub jury: Option<Jury>,
    /// Votes sent before any answer showed the captured epoch, which says what they weigh.
    early: Vec<(Vote, Micros)>,
    final_tally: Option<Tally>,
    /// What the votes sent by then could have made of it, when it was first seen interrupted.
    possible_when_interrupted: Option<[bool; 2]>,
}

/// The decision that an open was first answered with, in place of its own.
#[derive(Clone, Copy)]
pub(crate) struct Met {
    pub holder: ItemId,
    pub at: Micros,
    /// When the earlier of the two was first sent.
    pub since: Micros,
}

impl Met {
    /// Whether a copy of the open must meet it too.
    pub fn binds(&self, moment: &Moment) -> bool {
        !moment.upset_since(Upset::Loss, self.since) && !moment.may_have_dropped(self.since)
    }
}

impl Decision {
    pub fn new(item: Item) -> Self {
        Self {
            item,
            captured: None,
            claim: None,
            met: None,
            rule: None,
            jury: None,
            early: Vec::new(),
            final_tally: None,
            possible_when_interrupted: None,
        }
    }

    pub fn shake(&mut self, moment: &Moment) {
        self.item.shake(moment);
        self.final_tally = None;
        if moment.upset_since(Upset::FleetLoss, moment.sent) {
            // An interruption is witnessed, so only the fleet can lose it.
            self.possible_when_interrupted = None;
        }
    }

    pub fn handle_voting(&mut self, vote: Vote, at: Micros) {
        if self.captured.is_none() {
            self.early.push((vote, at));
        }
        self.weigh(vote);
    }

    fn weigh(&mut self, vote: Vote) {
        let Some(jury) = &self.jury else { return };
        let (voter, choice) = vote.cast;
        let weight = jury.weight_of(voter);
        let has_a_say =
            if choice == Choice::Withdraw { self.item.lets_withdraw(voter) } else { weight > 0 };
        if has_a_say && self.item.is_signed_for_it(vote) {
            self.item.ballots.send(vote.cast, weight, self.item.held.end.is_some());
        }
    }

    /// An answer names `epoch` as the one captured.
    pub fn capture(&mut self, epoch: Arc<Epoch>, chain: &mut Chain, moment: &Moment) -> Checked {
        let number = epoch.number;
        if let Some(first) = &self.captured {
            require!(first.hash == epoch.hash, F, "it captured epoch {} before", first.number);
            return Ok(());
        }
        // Any send may be the one that took effect, so only the first bounds the capture.
        let floor = chain.reported_by(self.item.first_sent);
        require!(number >= floor, P5, "it captured epoch {number} after {floor} was reported");
        chain.note_live(number, self.item.first_sent);
        require!(epoch.lets_open(self.item.terms.author), P5, "epoch {number} bars its opener");
        require!(!epoch.frozen, P5, "it captured epoch {number}, which is frozen");
        self.item.check_life(epoch.max_life, moment)?;
        self.jury = Jury::new(epoch.clone(), self.rule, self.item.terms.author);
        require!(self.jury.is_some(), P5, "it names no rule of epoch {number}");
        self.item.judged_by = Some(epoch.hash);
        let stoppers = epoch.payments.iter().flat_map(|it| &it.stoppers).copied();
        self.item.stoppers = stoppers.filter(|key| *key != self.item.terms.author).collect();
        self.item.ballots.make_room(epoch.members.len());
        self.captured = Some(epoch);
        for (vote, at) in std::mem::take(&mut self.early) {
            self.handle_voting(vote, at);
        }
        Ok(())
    }

    pub fn handle_answer(
        &mut self,
        ask: Ask,
        answer: &Answer,
        moment: &Moment,
        chain: &Chain,
    ) -> Checked {
        if let (Ask::Submit(_), Answer::Refused(_), Some(met)) = (ask, answer, self.met) {
            let is_excused = moment.sent <= met.at || !met.binds(moment);
            require!(is_excused, Retry, "it first met {:x}, yet a retry is refused", met.holder);
        }
        match (ask, answer) {
            (Ask::Vote(_, vote), &Answer::Voted(tally)) => {
                let is_for_it = self.item.is_signed_for_it(vote);
                require!(is_for_it, P4, "a vote counts that is signed for another epoch");
                self.admit(vote.cast, chain)?;
                self.item.ballots.count(vote.cast, moment.at)?;
                if vote.cast.1 == Choice::Withdraw {
                    check_withdrawal(&[vote.cast], tally.outcome)?;
                }
                self.show(tally, moment, Some(vote.cast))
            }
            (Ask::Submit(_), &Answer::Opened { tally, .. }) => self.show(tally, moment, None),
            (Ask::Item(_), Answer::Decision { tally, votes, .. }) => {
                votes.iter().try_for_each(|&cast| self.admit(cast, chain))?;
                self.item.ballots.show(votes, horizon(*tally, moment), moment.at)?;
                let jury = self.jury()?;
                let listed = [
                    jury.approvals(|key| votes.contains(&(key, Choice::Approve))),
                    jury.rejections(|key| votes.contains(&(key, Choice::Reject))),
                ];
                let adds_up = listed == [tally.approvals, tally.rejections];
                require!(adds_up, Justification, "its tally is not the sum of its votes");
                self.show(*tally, moment, None)?;
                check_withdrawal(votes, tally.outcome)
            }
            (Ask::Vote(_, vote), &Answer::Refused(refusal)) => {
                self.handle_refused_vote(ask, vote, refusal, moment)
            }
            (
                Ask::Submit(_),
                Answer::Refused(
                    Refusal::NotAnOpener { .. }
                    | Refusal::WrongRule { .. }
                    | Refusal::Frozen { .. }
                    | Refusal::OnHold,
                ),
            ) => self.item.refuse(false, moment.sent),
            (_, &Answer::Refused(refusal)) => self.item.handle_refusal(ask, refusal, moment),
            _ => Err(breach!(Protocol, "the answer does not fit the request")),
        }
    }

    fn handle_refused_vote(
        &mut self,
        ask: Ask,
        vote: Vote,
        refusal: Refusal,
        moment: &Moment,
    ) -> Checked {
        let (voter, choice) = vote.cast;
        if refusal == Refusal::NoSuchItem {
            self.discard_early(vote, moment.sent);
        }
        match (refusal, &self.jury) {
            (Refusal::DecisionEnded(tally), _) => {
                require!(tally.outcome != Outcome::Open, Protocol, "it has not ended");
                self.item.ballots.bar(vote.cast)?;
                self.show(tally, moment, None)
            }
            (Refusal::NotAVoter { epoch } | Refusal::WrongEpoch { epoch }, Some(jury)) => {
                let captured = &jury.epoch;
                require!(epoch == captured.number, P4, "it captured epoch {}", captured.number);
                let is_right = match refusal {
                    Refusal::WrongEpoch { .. } => !self.item.is_signed_for_it(vote),
                    _ if choice == Choice::Withdraw => captured.member(voter).is_none(),
                    _ => jury.weight_of(voter) == 0,
                };
                require!(is_right, P4, "a sound vote of a member of epoch {epoch} is refused");
                Ok(())
            }
            // It is not known yet which votes it can have.
            (
                Refusal::NotAVoter { .. } | Refusal::WrongEpoch { .. } | Refusal::AlreadyVoted(_),
                None,
            ) => {
                require!(self.item.may_exist(), R, "it was refused, yet it exists");
                Ok(())
            }
            _ => self.item.handle_refusal(ask, refusal, moment),
        }
    }

    pub fn tell_refused(&mut self, ask: Ask, moment: &Moment) -> Checked {
        self.early.retain(|(early, _)| !matches!(ask, Ask::Vote(_, vote) if vote == *early));
        self.item.tell_refused(ask, moment)
    }

    fn discard_early(&mut self, vote: Vote, sent: Micros) {
        if let Some(place) = self.early.iter().rposition(|&(each, at)| each == vote && at <= sent) {
            self.early.remove(place);
        }
    }

    fn jury(&self) -> Checked<&Jury> {
        self.jury.as_ref().ok_or_else(|| breach!(Protocol, "its open was never answered"))
    }

    /// A vote counts, so it must come from the captured epoch.
    fn admit(&self, (voter, choice): Cast, chain: &Chain) -> Checked {
        let jury = self.jury()?;
        if choice == Choice::Withdraw {
            require!(self.item.lets_withdraw(voter), Justification, "a stranger withdrew it");
            return Ok(());
        }
        if jury.weight_of(voter) > 0 {
            return Ok(());
        }
        let number = jury.epoch.number;
        let removed = chain.epochs.range(..number).any(|(_, old)| old.weight_of(voter) > 0);
        require!(
            !removed || jury.has_rule(),
            P5,
            "{voter:x} counts, whose vote was removed by epoch {number}"
        );
        Err(breach!(P4, "{voter:x} counts, who has no vote in epoch {number}"))
    }

    /// Whether the votes sent so far could have approved it, and whether they could have rejected it.
    pub fn may_be_decided(&self) -> [bool; 2] {
        let (Some(jury), ballots) = (&self.jury, &self.item.ballots) else { return [false; 2] };
        let may_reject = |key| ballots.may_count((key, Choice::Reject));
        [
            *self.bounds(Choice::Approve, 0, None).end() >= jury.threshold,
            jury.is_lost(ballots.most(Choice::Reject), may_reject),
        ]
    }

    /// Whether a count made after `since`, which acknowledges `own`, must hold this vote.
    fn must_count(&self, cast: Cast, since: Micros, own: Option<Cast>) -> bool {
        own == Some(cast) || self.item.ballots.counted_by(cast, since)
    }

    /// What such a count can show for one choice.
    fn bounds(&self, choice: Choice, since: Micros, own: Option<Cast>) -> RangeInclusive<u32> {
        match &self.jury {
            Some(jury) if jury.has_rule() && choice == Choice::Approve => {
                jury.approvals(|key| self.must_count((key, choice), since, own))
                    ..=jury.approvals(|key| self.item.ballots.may_count((key, choice)))
            }
            _ => self.item.ballots.bounds(choice, since, own),
        }
    }

    fn show(&mut self, tally: Tally, moment: &Moment, own: Option<Cast>) -> Checked {
        let jury = self.jury()?;
        let (number, threshold) = (jury.epoch.number, jury.threshold);
        require!(
            (tally.epoch, tally.threshold) == (number, threshold),
            P4,
            "it captured epoch {number}, with threshold {threshold}"
        );
        let may_reject = |key| self.item.ballots.may_count((key, Choice::Reject));
        let rejects = |key| self.must_count((key, Choice::Reject), horizon(tally, moment), own);
        let follows = match tally.outcome {
            Outcome::Approved => tally.approvals >= threshold,
            Outcome::Rejected => jury.is_lost(tally.rejections, may_reject),
            _ => tally.approvals < threshold && !jury.is_lost(tally.rejections, rejects),
        };
        require!(follows, P4, "the outcome does not follow from its votes");

        self.show_outcome(tally.outcome, moment)?;
        if tally.outcome != Outcome::Open {
            let first = *self.final_tally.get_or_insert(tally);
            require!(tally == first, Finality, "it had ended with {first:?}");
        }
        self.check_counts(tally, horizon(tally, moment), own)?;
        // A vote acknowledged after the end was seen must be in the final count too.
        match self.final_tally {
            Some(last) if last != tally => self.check_counts(last, moment.at, None),
            _ => Ok(()),
        }
    }

    pub fn show_outcome(&mut self, outcome: Outcome, moment: &Moment) -> Checked {
        let (is_news, is_first) = (self.item.held.end.is_none(), self.item.outcome.is_none());
        self.item.show(outcome, moment)?;
        match outcome {
            Outcome::Approved | Outcome::Rejected if is_news => {
                let side = usize::from(outcome == Outcome::Rejected);
                require!(self.may_be_decided()[side], Justification, "too few voted for this end");
                // A disk may come back with an end that nobody saw, but nothing is judged anew.
                let is_new =
                    is_first && self.possible_when_interrupted.is_some_and(|could| !could[side]);
                require!(!is_new, F, "it was interrupted, and has been judged since");
            }
            Outcome::Interrupted if is_news => {
                self.item.check_interruption(false, moment)?;
                self.possible_when_interrupted =
                    self.possible_when_interrupted.or(Some(self.may_be_decided()));
            }
            Outcome::Executed | Outcome::Stale | Outcome::Vetoed | Outcome::Barred => {
                return Err(breach!(Protocol, "only a proposal is {outcome:?}"));
            }
            _ => {}
        }
        Ok(())
    }

    fn check_counts(&self, tally: Tally, since: Micros, own: Option<Cast>) -> Checked {
        for (choice, shown) in
            [(Choice::Approve, tally.approvals), (Choice::Reject, tally.rejections)]
        {
            let (least, most) = self.bounds(choice, since, own).into_inner();
            require!(shown >= least, Durability, "it counts {shown} of {least} acknowledged");
            require!(shown <= most, Justification, "it counts {shown}; only {most} can count");
        }
        Ok(())
    }
}

/// A tally holds the votes acknowledged by this time. A final one holds every vote that ever counts.
fn horizon(tally: Tally, moment: &Moment) -> Micros {
    if tally.outcome == Outcome::Open { moment.sent } else { moment.at }
}
