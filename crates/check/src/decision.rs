//! One decision: which epoch it captured, and whether that epoch alone judges it.

use crate::chain::Chain;
use crate::item::{Item, Span};
use crate::record::{Answer, Ask, Epoch, Micros, Operator, Outcome, Refusal, Tally, Vote};
use crate::violation::{Checked, breach, require};
use std::sync::Arc;

pub(crate) struct Decision {
    pub item: Item,
    opener: Operator,
    pub captured: Option<Arc<Epoch>>,
    final_tally: Option<Tally>,
}

impl Decision {
    pub fn new(item: Item, opener: Operator) -> Self {
        Self { item, opener, captured: None, final_tally: None }
    }

    pub fn handle_voting(&mut self, vote: Vote) {
        let member = self.captured.as_ref().is_some_and(|it| it.members.contains(&vote.voter));
        if member && !vote.forged && self.item.end.is_none() {
            self.item.ballots.send(vote);
        }
    }

    /// An answer names `epoch` as the one captured.
    pub fn capture(&mut self, epoch: Arc<Epoch>, chain: &Chain) -> Checked {
        let number = epoch.number;
        if let Some(first) = &self.captured {
            require!(first.number == number, Retry, "it captured epoch {} before", first.number);
            return Ok(());
        }
        // Any try may be the one that took effect, so only the first bounds the capture.
        let floor = chain.reported_by(self.item.first_sent);
        require!(number >= floor, P5, "it captured epoch {number} after {floor} was reported");
        require!(epoch.members.contains(&self.opener), P5, "its opener is not in epoch {number}");
        self.captured = Some(epoch);
        Ok(())
    }

    pub fn handle_answer(
        &mut self,
        ask: Ask,
        answer: &Answer,
        span: Span,
        chain: &mut Chain,
    ) -> Checked {
        match (ask, answer) {
            (Ask::Vote(_, vote), &Answer::Voted(tally)) => {
                self.admit(vote, chain)?;
                self.item.ballots.count(vote, span.at)?;
                self.show(tally, span, Some(vote))
            }
            (Ask::Submit(_), &Answer::Opened { tally, .. }) => self.show(tally, span, None),
            (Ask::Item(_), Answer::Decision { tally, votes, .. }) => {
                votes.iter().try_for_each(|&vote| self.admit(vote, chain))?;
                self.item.ballots.show(votes, horizon(*tally, span), span.at)?;
                let approvals = votes.iter().filter(|vote| vote.approves).count() as u32;
                let listed = (approvals, votes.len() as u32 - approvals);
                let adds_up = listed == (tally.approvals, tally.rejections);
                require!(adds_up, Justification, "its tally is not the sum of its votes");
                self.show(*tally, span, None)
            }
            (Ask::Vote(_, vote), &Answer::Refused(Refusal::DecisionEnded(tally))) => {
                require!(tally.outcome != Outcome::Open, Protocol, "it has not ended");
                self.item.ballots.refuse(vote)?;
                self.show(tally, span, None)
            }
            (Ask::Vote(_, vote), Answer::Refused(Refusal::BadSignature)) if vote.forged => Ok(()),
            (Ask::Vote(_, vote), &Answer::Refused(Refusal::NotAVoter { epoch })) => {
                let captured = self.captured()?;
                let member = captured.members.contains(&vote.voter);
                require!(!member, P4, "a member of epoch {} is refused", captured.number);
                require!(epoch == captured.number, P4, "it captured epoch {}", captured.number);
                Ok(())
            }
            (Ask::Submit(_), &Answer::Refused(Refusal::NotAnOpener { epoch })) => {
                self.item.refuse(false, span.sent)?;
                let known = chain.epochs.get(&epoch);
                let member = known.is_some_and(|known| known.members.contains(&self.opener));
                require!(!member, P2, "its opener is a member of epoch {epoch}");
                chain.show_live(epoch, span.sent, span.at)
            }
            (_, &Answer::Refused(refusal)) => self.item.handle_refusal(refusal, span.sent),
            _ => Err(breach!(Protocol, "the answer does not fit the request")),
        }
    }

    fn captured(&self) -> Checked<&Epoch> {
        self.captured.as_deref().ok_or_else(|| breach!(Protocol, "its open was never answered"))
    }

    /// A vote counts, so it must come from the captured epoch.
    fn admit(&self, Vote { voter, .. }: Vote, chain: &Chain) -> Checked {
        let Epoch { number, members, .. } = self.captured()?;
        if members.contains(&voter) {
            return Ok(());
        }
        let removed = chain.epochs.range(..number).any(|(_, old)| old.members.contains(&voter));
        require!(!removed, P5, "{voter} counts, who was removed by epoch {number}");
        Err(breach!(P4, "{voter} counts, who is not in epoch {number}"))
    }

    fn show(&mut self, tally: Tally, span: Span, own: Option<Vote>) -> Checked {
        let Epoch { number, members, threshold, .. } = self.captured()?;
        require!(
            (tally.epoch, tally.threshold) == (*number, *threshold),
            P4,
            "it captured epoch {number}, with threshold {threshold}"
        );
        let reach = (members.len() as u32).saturating_sub(tally.rejections);
        let follows = match tally.outcome {
            Outcome::Approved => tally.approvals >= *threshold,
            Outcome::Rejected => reach < *threshold,
            Outcome::Executed | Outcome::Stale => false,
            _ => tally.approvals < *threshold && reach >= *threshold,
        };
        require!(follows, P4, "the outcome does not follow among {} members", members.len());

        self.item.show(tally.outcome, span)?;
        if tally.outcome != Outcome::Open {
            let first = *self.final_tally.get_or_insert(tally);
            require!(tally == first, Finality, "it had ended with {first:?}");
        }
        self.check_counts(tally, horizon(tally, span), own)?;
        // A vote acknowledged after the end was seen must be in the final count too.
        match self.final_tally {
            Some(last) if last != tally => self.check_counts(last, span.at, None),
            _ => Ok(()),
        }
    }

    fn check_counts(&self, tally: Tally, since: Micros, own: Option<Vote>) -> Checked {
        for (approves, shown) in [(true, tally.approvals), (false, tally.rejections)] {
            let (least, most) = self.item.ballots.bounds(approves, since, own).into_inner();
            require!(shown >= least, Durability, "it counts {shown} of {least} acknowledged votes");
            require!(
                shown <= most,
                Justification,
                "it counts {shown} votes; only {most} can count"
            );
        }
        Ok(())
    }
}

/// A tally holds the votes acknowledged by this time. A final one holds every vote that ever counts.
fn horizon(tally: Tally, span: Span) -> Micros {
    if tally.outcome == Outcome::Open { span.sent } else { span.at }
}
