//! Promise U: the decisions that share a reference follow one another, and only the last may keep it.

use super::Committee;
use crate::decision::{Decision, Met};
use crate::moment::Moment;
use crate::record::{Answer, Ask, Choice, Digest, Epoch, ItemId, Outcome};
use crate::violation::{Checked, breach, require};
use std::sync::Arc;

impl Decision {
    /// Whether it is known to keep its reference for good.
    fn keeps_reference(&self) -> bool {
        match self.item.held.end {
            Some((Outcome::Withdrawn, _)) => self.is_surely_stopped(),
            end => matches!(end, Some((Outcome::Approved | Outcome::Interrupted, _))),
        }
    }

    /// For one that is withdrawn: whether that cannot have been its opener's doing.
    fn is_surely_stopped(&self) -> bool {
        let (item, ballots) = (&self.item, &self.item.ballots);
        !ballots.may_count((item.terms.author, Choice::Withdraw))
            || item.stoppers.iter().any(|key| ballots.has_counted((*key, Choice::Withdraw)))
    }

    fn is_withdrawn(&self) -> bool {
        matches!(self.item.held.end, Some((Outcome::Withdrawn, _)))
    }

    fn may_keep_reference(&self) -> bool {
        self.keeps_reference() || self.is_withdrawn() && self.item.may_be_stopped()
    }

    /// Whether it may have opened and given up its reference before `later` opened.
    fn may_precede(&self, later: &Self, moment: &Moment) -> bool {
        let Some(opened_by) = later.item.accepted_at else { return true };
        let may_have_ended = self.item.held.end.is_some()
            || self.captured.is_none()
            || self.may_be_decided()[1]
            || self.item.may_have_lapsed(moment);
        may_have_ended
            && !self.keeps_reference()
            && self.item.first_sent.max(self.item.held.open_after) <= opened_by
    }

    /// A reference goes with its decision, to a loss or to the retention.
    fn may_be_gone(&self, moment: &Moment) -> bool {
        self.item.may_be_lost(moment) || self.item.may_be_dropped(moment)
    }
}

impl Committee {
    pub(super) fn note_reference(&mut self, item: ItemId, reference: Digest, payload: Digest) {
        if let Some(decision) = self.decisions.get_mut(&item)
            && decision.claim.replace((reference, payload)).is_none()
        {
            self.references.entry(reference).or_default().push(item);
        }
    }

    pub(super) fn forget_reference(&mut self, item: ItemId) {
        if let Some((reference, _)) = self.decisions.get(&item).and_then(|it| it.claim)
            && let Some(mut sharing) = self.references.remove(&reference)
        {
            sharing.retain(|it| *it != item);
            self.references.extend((!sharing.is_empty()).then_some((reference, sharing)));
        }
    }

    /// The decisions with this reference that have been shown to exist, and must still.
    fn holders(
        &self,
        reference: Digest,
        moment: &Moment,
    ) -> impl Iterator<Item = (ItemId, &Decision)> {
        let sharing = self.references.get(&reference).into_iter().flatten();
        let sharing = sharing.map(|id| (*id, &self.decisions[id]));
        sharing.filter(|(_, it)| it.item.accepted_at.is_some() && !it.may_be_gone(moment))
    }

    /// An answer has just said something of `item`.
    pub(super) fn check_reference(&self, item: ItemId, moment: &Moment) -> Checked {
        let Some(own) = self.decisions.get(&item) else { return Ok(()) };
        let Some((reference, _)) = own.claim.filter(|_| !own.may_be_gone(moment)) else {
            return Ok(());
        };
        for (id, other) in self.holders(reference, moment).filter(|(id, _)| *id != item) {
            let take_turns = other.may_precede(own, moment) || own.may_precede(other, moment);
            require!(take_turns, U, "it and {id:x} both have the reference");
        }
        Ok(())
    }

    /// The answer to the open of `item` names `holder` in its place. `shown` is absent if it is a refusal.
    pub(super) fn handle_turning_away(
        &mut self,
        item: ItemId,
        holder: ItemId,
        shown: Option<&Answer>,
        moment: &Moment,
    ) -> Checked {
        let holder_sent = self.decisions.get(&holder).map_or(0, |it| it.item.first_sent);
        let own = self.decisions.get_mut(&item).filter(|it| it.claim.is_some());
        let own = own.ok_or_else(|| breach!(Protocol, "it has no reference, or was never sent"))?;
        let may_be_dropped = own.item.accepted_at.is_some() && own.item.may_be_dropped(moment);
        if !may_be_dropped && !own.item.may_be_lost(moment) {
            own.item.refuse(true, moment.sent)?;
        }
        let (first_sent, (reference, payload)) =
            (own.item.first_sent, own.claim.expect("it has one"));
        let since = first_sent.min(holder_sent);
        let met = own.met.get_or_insert(Met { holder, at: moment.at, since });
        require!(
            met.holder == holder || !met.binds(moment),
            Retry,
            "it first met {:x}",
            met.holder
        );
        let Some(other) = self.holder(holder, reference)? else { return Ok(()) };
        let is_same = other.claim == Some((reference, payload));
        require!(is_same == shown.is_some(), U, "the payloads are compared wrongly");
        // A withdrawal keeps the reference against the same payload, until its committee rotates.
        let may_be_live = |it: &Arc<Epoch>| it.number >= self.chain.reported_by(first_sent);
        let is_retry =
            is_same && other.is_withdrawn() && other.captured.as_ref().is_none_or(may_be_live);
        let was_free =
            other.item.ended_by(first_sent).is_some() && !other.may_keep_reference() && !is_retry;
        require!(!was_free || moment.is_shaky(), U, "{holder:x} had given up the reference");
        require!(other.item.may_exist(), R, "{holder:x} was refused, yet it has the reference");
        shown.map_or(Ok(()), |shown| self.handle_answer(Ask::Submit(holder), shown, moment))
    }

    /// An open that was turned away is answered from the decision that it met, which is older.
    pub(super) fn may_have_met_a_dropped_one(&self, item: ItemId, moment: &Moment) -> bool {
        let Some(own) = self.decisions.get(&item).filter(|it| it.item.accepted_at.is_none()) else {
            return false;
        };
        let sharing = own.claim.and_then(|(reference, _)| self.references.get(&reference));
        let may_have_met =
            |id: &&ItemId| own.met.as_ref().is_none_or(|it| it.holder == **id || !it.binds(moment));
        let mut met = sharing.into_iter().flatten().filter(may_have_met);
        met.any(|id| self.decisions[id].item.may_be_dropped(moment))
    }

    /// A read by reference has found `latest`, or nothing.
    pub(super) fn handle_search(
        &mut self,
        reference: Digest,
        latest: Option<(ItemId, &Answer)>,
        moment: &Moment,
    ) -> Checked {
        if let Some((item, shown)) = latest {
            if self.holder(item, reference)?.is_none() {
                return Ok(());
            }
            self.handle_answer(Ask::Item(item), shown, moment)?;
        }
        for (id, other) in self.holders(reference, moment) {
            let may_be_shown_instead =
                |(item, _)| item == id || other.may_precede(&self.decisions[&item], moment);
            let is_right =
                !other.item.accepted_by(moment.sent) || latest.is_some_and(may_be_shown_instead);
            require!(is_right, U, "{id:x} has the reference, and is not found");
        }
        Ok(())
    }

    /// None if the lane has forgotten it.
    fn holder(&self, item: ItemId, reference: Digest) -> Checked<Option<&Decision>> {
        let holder = self.decisions.get(&item);
        let fits =
            holder.map_or(self.has_forgotten, |it| it.claim.is_some_and(|it| it.0 == reference));
        require!(fits, U, "{item:x} was not sent with that reference");
        Ok(holder)
    }
}
