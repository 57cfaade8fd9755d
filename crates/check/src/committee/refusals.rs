//! Refusals whose reason lies outside the item: in an epoch, a generation or a limit.

use super::Committee;
use crate::generations::Claim;
use crate::item::Item;
use crate::moment::Moment;
use crate::record::{Ask, Epoch, Fact, ItemId, Limit, Refusal, Upset};
use crate::violation::{Checked, breach, require};

/// What a lane has sent to all its committees.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Totals {
    foundings: u64,
    opens: u64,
}

impl Totals {
    pub fn count(&mut self, fact: &Fact) {
        self.foundings += u64::from(matches!(fact, Fact::Founding(_)));
        self.opens += u64::from(matches!(fact, Fact::Opening { .. }));
    }
}

impl Committee {
    /// The answer is that there is no such committee.
    pub(super) fn handle_absence(&mut self, ask: Ask, moment: &Moment) -> Checked {
        // A lane reads another's committees only once they are founded.
        let may_be_unfounded = self.began.is_some() && self.chain.reported_by(moment.sent) == 0;
        require!(may_be_unfounded, P1, "the committee is gone");
        let (Ask::Submit(id) | Ask::Vote(id, _)) = ask else { return Ok(()) };
        if self.chain.is_void() {
            return Ok(());
        }
        let proposal = self.proposals.get_mut(&id).map(|proposal| &mut proposal.item);
        match (self.decisions.get_mut(&id).map(|decision| &mut decision.item).or(proposal), ask) {
            (Some(item), Ask::Vote(_, vote)) => item.refuse_vote(vote, moment.sent),
            (Some(item), _) => item.refuse(false, moment.sent),
            (None, _) => Ok(()),
        }
    }

    /// No shard has seen this send. So it takes no effect, and its answer says nothing of any other.
    pub(super) fn handle_unseen(&mut self, ask: Ask, moment: &Moment) -> Checked {
        let (Ask::Submit(id) | Ask::Enact(id) | Ask::Vote(id, _)) = ask else { return Ok(()) };
        let proposal = self.proposals.get_mut(&id).map(|proposal| &mut proposal.item);
        match (self.decisions.get_mut(&id).map(|decision| &mut decision.item).or(proposal), ask) {
            (Some(item), Ask::Vote(_, vote)) => item.refuse_vote(vote, moment.sent),
            (Some(item), _) => item.refuse_send(moment.sent),
            (None, _) => Ok(()),
        }
    }

    pub(super) fn check_reason(
        &mut self,
        item: ItemId,
        ask: Ask,
        refusal: Refusal,
        moment: &Moment,
    ) -> Checked {
        let Item { terms, accepted_at, .. } = *self.item(item).expect("the item was judged first");
        match (ask, refusal) {
            // Once an id is too late, only the history says whether it ran, and a loss may have taken that.
            (_, Refusal::Interrupted)
                if moment.may_have_reached(terms.submit_by, moment.sent)
                    && self.generations.may_have_met_a_loss(terms.generation, moment) =>
            {
                Ok(())
            }
            // It was too late before its generation began, so it may be of a lost one with that number.
            (_, Refusal::Interrupted)
                if terms.generation != 0 && moment.may_have_new_generation(terms.submit_by) =>
            {
                Ok(())
            }
            // An id alone does not show that it is of no lost generation with the same number.
            (Ask::Item(_) | Ask::Vote(..), Refusal::Interrupted)
                if accepted_at.is_none()
                    && moment.may_have_reached(terms.submit_by, moment.sent) =>
            {
                Ok(())
            }
            (_, Refusal::Interrupted) => {
                self.generations.show(Claim::IsNot(terms.generation), moment.sent, moment)
            }
            (_, Refusal::WrongGeneration { current }) => {
                require!(current != terms.generation, Justification, "it names that generation");
                self.generations.show(Claim::Is(current), moment.sent, moment)
            }
            (Ask::Submit(_), Refusal::NotAnOpener { epoch }) => {
                self.check_reachable(epoch)?;
                let is_right = self.may_be(epoch, |it| !it.lets_open(terms.author));
                require!(is_right, P2, "its opener may open in epoch {epoch}");
                self.chain.show_live(epoch, moment.sent, moment.at)
            }
            (Ask::Submit(_), Refusal::WrongRule { epoch }) => {
                self.check_reachable(epoch)?;
                let rule = self.decisions.get(&item).and_then(|it| it.rule);
                let is_right = self.may_be(epoch, |it| it.clauses_of(rule).is_none());
                require!(is_right, P2, "its rule fits epoch {epoch}");
                self.chain.show_live(epoch, moment.sent, moment.at)
            }
            (Ask::Submit(_), Refusal::Frozen { epoch }) => {
                self.check_reachable(epoch)?;
                require!(self.may_be(epoch, |it| it.frozen), P2, "epoch {epoch} is not frozen");
                self.chain.show_live(epoch, moment.sent, moment.at)
            }
            (_, Refusal::OnHold) => {
                require!(moment.upset_since(Upset::Loss, 0), Justification, "nothing was lost");
                let has_reference = self.decisions.get(&item).is_some_and(|it| it.claim.is_some());
                let may_be_restored = moment.upset_since(Upset::FleetLoss, 0);
                require!(has_reference || may_be_restored, Justification, "it has no reference");
                Ok(())
            }
            (Ask::Submit(_), Refusal::Stale { live } | Refusal::WrongParent { live }) => {
                self.check_reachable(live)
            }
            (Ask::Submit(_), Refusal::TooFarAhead) => {
                let is_early =
                    |it: &Epoch| moment.may_precede(moment.first_chance(&terms, it.max_life));
                require!(self.may_be_live(moment.sent, is_early), Justification, "it is in time");
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// The history must hold enough that can count against the limit.
    pub(super) fn check_limit(
        &self,
        ask: Ask,
        limit: Limit,
        allowed: u32,
        moment: &Moment,
        totals: Totals,
    ) -> Checked {
        let misfit = || breach!(Protocol, "{limit:?} does not bind this request");
        let refused = if let Ask::Submit(id) | Ask::Enact(id) = ask { Some(id) } else { None };
        let decision = refused.and_then(|id| self.decisions.get(&id));
        let proposal = refused.and_then(|id| self.proposals.get(&id));
        let competes = |it: &Item, with: &Item| {
            !std::ptr::eq(it, with) && it.may_exist() && it.terms.author == with.terms.author
        };
        let most = match (limit, decision, proposal) {
            // Other lanes and earlier runs count too, and they are not in this history.
            _ if !moment.header.is_whole => return Ok(()),
            (Limit::OpenPerMember, Some(own), _) => {
                let others = self.decisions.values().filter(|it| competes(&it.item, &own.item));
                others
                    .filter(|it| it.item.ended_by(moment.sent).is_none() || moment.is_shaky())
                    .count() as u64
            }
            (Limit::ProposalsPerMember, _, Some(own)) => {
                let others = self.proposals.values().filter(|it| competes(&it.item, &own.item));
                others.filter(|it| it.next.parent == own.next.parent).count() as u64
            }
            (Limit::DecisionsPerShard, Some(_), _) => totals.opens - 1,
            (Limit::RotationsPerMin, _, Some(own)) => own.named_number().saturating_sub(1),
            (Limit::FoundingsPerMin, ..) if matches!(ask, Ask::Found(_)) => {
                totals.foundings.saturating_sub(1)
            }
            _ => return Err(misfit()),
        };
        require!(most >= allowed.into(), Justification, "only {most} count against {limit:?}");
        Ok(())
    }
}
