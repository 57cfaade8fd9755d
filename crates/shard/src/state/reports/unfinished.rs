//! Revocations that have been approved, and have yet to take effect.
//!
//! Say that guardians approve a recovery which revokes two stolen keys, and it waits for 30 days. No epoch
//! marks those keys meanwhile, so all of the committee's approvals are held as in a freeze. A power cut, a
//! rival or the thief's own veto can end the proposal, and that says nothing about the keys. So the hold
//! is [recorded](super::holds) with the quorum's last approval, and does not depend on how the proposal ends.

use crate::state::folded::Next;
use crate::state::{ProposalState, Serial, ShardState, Slot};
use quorate_planted::planted;
use quorate_protocol::ledger::Cause;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Suspect, Weight};

/// How many have approved a proposal that waits to revoke. Any other has none.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(in crate::state) struct Accusers(usize);

impl ProposalState {
    pub(in crate::state) fn accusers(&self) -> Accusers {
        Accusers(if self.waits_to_revoke() { self.votes.approvers().count() } else { 0 })
    }

    pub(in crate::state) fn waits_to_revoke(&self) -> bool {
        self.outcome == Outcome::Open && self.is_approved_revocation()
    }

    /// Whether it is a revocation that has to wait, and has its quorum. The old epoch's is enough, since
    /// the new members may be slow to agree.
    pub(in crate::state) fn is_approved_revocation(&self) -> bool {
        let tally = self.votes.tally;
        self.delay_ms.is_some()
            && tally.old_weight >= tally.old_needed
            && self.next.is_revocation(&self.parent)
    }

    /// The proposal's suspects, but for one that its nonce only accuses.
    pub(in crate::state) fn revoked_keys(&self) -> Vec<Suspect> {
        let (next, mut keys) = (self.next(), self.suspects());
        let revocations = next.revocations();
        keys.retain(|it| revocations.covers(it));
        keys
    }
}

impl ShardState {
    pub(in crate::state) fn waiting_revocations(
        &self,
        slot: Slot,
    ) -> impl Iterator<Item = &ProposalState> {
        let rivals = self.committee(slot).rivals.iter();
        rivals.map(|serial| &*self.saved.proposals[serial]).filter(|it| it.waits_to_revoke())
    }

    /// Call this as an open proposal ends. If it waited to revoke, a key that it only accused is now held too.
    pub(in crate::state) fn note_if_cut_short(&mut self, serial: Serial, outcome: Outcome) {
        let proposal = &self.saved.proposals[&serial];
        if !self.rules().holds_for_revocations()
            || outcome == Outcome::Executed
            || !proposal.waits_to_revoke()
        {
            return;
        }
        let (slot, mut keys) = (proposal.slot, proposal.suspects());
        let live = self.live_in(slot);
        let settlement =
            if *live == proposal.parent { live.revocations() } else { live.settlement() };
        keys.retain(|it| !settlement.covers(it));
        match self.records_holds() {
            true => self.hold(slot, keys, Cause::Revocation),
            false => self.infer_from_cut_short(serial, &keys),
        }
    }

    /// Must follow the approvals that may have begun a hold, once they have implied their reports.
    ///
    /// The ledger must grow even if those reports are not new. Otherwise: four approve, the shard's disks are
    /// copied, a fifth completes the quorum, and the copies are put back. That looks like a power cut.
    pub(in crate::state) fn witness_if_revoking(&mut self, serial: Serial, before: Accusers) {
        let proposal = &self.saved.proposals[&serial];
        if !self.rules().holds_for_revocations() || proposal.accusers() <= before {
            return;
        }
        match self.records_holds() {
            _ if before > Accusers(0) || planted!("waiting-revocation-is-not-recorded") => {}
            true => self.hold(proposal.slot, proposal.revoked_keys(), Cause::Revocation),
            false => self.repeat_a_report(proposal.slot),
        }
        self.bar_pardons(serial, before);
    }

    /// A pardon that is under way was signed without this quorum in sight. Those whom it revokes do not
    /// count, or a thief could bar each rotation that revokes him.
    fn bar_pardons(&mut self, serial: Serial, Accusers(before): Accusers) {
        let proposal = self.saved.proposals[&serial].clone();
        let parent = &proposal.parent;
        let weight_of = |key| match proposal.is_recovery() {
            true => parent.guardian(key).is_some().into(),
            false => parent.weight_of(key),
        };
        let has_new_quorum = |next: &Next| {
            let are_enough = |count| {
                let first = proposal.votes.approvers().take(count);
                let sound = first.filter(|key| !next.has_revoked(parent, key));
                sound.map(weight_of).sum::<Weight>() >= proposal.votes.tally.old_needed
            };
            next.must_settle(parent) && are_enough(usize::MAX) && !are_enough(before)
        };
        self.bar_among(proposal.slot, has_new_quorum, |next| {
            let spares = |it: Suspect| {
                next.pardoned().is_some_and(|keys| keys.contains(&it))
                    && !next.revocations().covers(&it)
            };
            proposal.suspects().into_iter().filter(|it| it.key().is_some()).any(spares)
                && next.hash() != proposal.next().hash()
        });
    }
}
