//! A proposal that comes with all its approvals, and is applied in one step or not at all.
//!
//! Nothing can come between its submission and its last approval, so nobody can withdraw or reject it.
//! It needs no room among the open proposals, since the next checkpoint archives one that has executed.
//! One that has to wait stays in memory, [folded](super::folded), so only a few of those are let in without room.

use super::{Clocks, ShardState, Slot};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Approved, Choice, Proposal, Refusal, Succession};
use std::collections::BTreeSet;

/// How many of a committee's rotations may wait without room, and again how many of its recoveries. One that was vetoed
/// counts while it is in memory.
pub(super) const WAITS_WITHOUT_ROOM: usize = 2;

impl ShardState {
    /// Whether it would now execute, or begin its wait.
    pub(super) fn check_enactment(
        &self,
        approved: &Approved,
        now: Clocks,
    ) -> Result<Slot, Refusal> {
        let body = &approved.proposal.body;
        let earlier = self.proposal_of(body.next.committee(), &body.id());
        let slot = match earlier {
            Some(it) if it.is_waiting() => return Err(Refusal::AlreadyApproved),
            Some(it) if it.outcome == Outcome::Open => it.slot,
            Some(it) => return Err(Refusal::ProposalEnded { outcome: it.outcome }),
            None => self.check_succession(body, now)?,
        };
        let live = self.live_in(slot);
        approved.check_approvals(live).map_err(Refusal::invalid)?;
        let Some(earlier) = earlier else { return self.check_rotations(slot, now).map(|()| slot) };
        // Rejections only add up, so this refusal is final. If other approvals made up for them, a
        // delayed copy of a refused enactment would execute once somebody else had approved.
        let rejecters = BTreeSet::from_iter(earlier.votes.sure_rejecters());
        let own = approved.approvals.iter().map(|by| &by.key).filter(|it| !rejecters.contains(it));
        let others = earlier.votes.approvers().filter(|_| !self.rules().enactments_stand_alone());
        let tally = Succession::of(live, body).tally(own.chain(others));
        tally.passes().then_some(slot).ok_or(Refusal::AlreadyVoted { choice: Choice::Reject })
    }

    /// Whether it can be enacted however many proposals the shard holds.
    pub(super) fn needs_no_room(&self, slot: Slot, proposal: &Proposal) -> bool {
        let succession = Succession::of(self.live_in(slot), proposal);
        let earlier = self.proposal_serials.get(&proposal.id());
        succession.delay_ms().is_none()
            || earlier.is_some_and(|serial| !self.saved.proposals[serial].is_in_place())
            || self.may_wait_without_room(slot, succession.is_recovery())
    }

    pub(super) fn may_wait_without_room(&self, slot: Slot, is_recovery: bool) -> bool {
        let rivals = self.committee(slot).rivals.iter().map(|serial| &self.saved.proposals[serial]);
        let like = rivals.filter(|it| it.timer.is_some() && it.is_recovery() == is_recovery);
        like.count() < WAITS_WITHOUT_ROOM
    }

    pub(super) fn apply_enactment(&mut self, approved: Approved, has_room: bool, clocks: Clocks) {
        let id = approved.proposal.body.id();
        let earlier = self.proposal_serials.get(&id).copied();
        if earlier.is_some_and(|serial| !self.passes_audit(serial)) {
            return;
        }
        let Ok(slot) = self.check_enactment(&approved, self.no_earlier(clocks)) else { return };
        if !(has_room || self.needs_no_room(slot, &approved.proposal.body))
            || !self.is_true(&approved)
        {
            return;
        }
        let Approved { proposal, approvals } = approved;
        let body = proposal.body.clone();
        let waits = Succession::of(self.live_in(slot), &body).delay_ms().is_some();
        let is_folded = waits && self.rules().folds_waiting_enactments();
        let serial = earlier.unwrap_or_else(|| self.open_proposal(slot, proposal, true, is_folded));
        let state = self.proposal_mut(serial);
        let accusers = state.accusers();
        let before = state.bytes();
        state.votes.count_checked(Succession::of(&state.parent, &body), &approvals);
        self.charge_change(serial, before);
        let state = &self.saved.proposals[&serial];
        if state.delay_ms.is_none() {
            return self.execute(serial);
        }
        let (backers, suspects) = (Vec::from_iter(state.backers(self.backing())), state.suspects());
        self.begin_wait(serial);
        for by in backers {
            self.imply(slot, by, &suspects);
        }
        self.witness_if_revoking(serial, accusers);
    }
}
