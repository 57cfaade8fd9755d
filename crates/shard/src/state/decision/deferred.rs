//! Approvals by suspects, which count only at the deadline.
//!
//! The epoch that a decision captured judges it alone, so a key that was revoked since can still approve it.
//! But an approval that rests on such a key is held for ever. If its vote counted at once, a thief could end
//! every open decision just before its last honest vote came, and so have them all held.
//!
//! The same goes for a key that the committee is held for, as while its revocation waits out a time lock. That
//! hold outlasts a veto, which may be the thief's. Both kinds of key are called suspects here.
//!
//! So the leader logs that vote with no weight, and nothing counts or acknowledges it until the decision
//! would expire. To every client that looks as if the network had delayed it, so the captured epoch still
//! judges alone. `journal/rules/deferred-votes.md` has the other designs.

use super::Decision;
use crate::state::batch::VoteEffect;
use crate::state::slab::Place;
use crate::state::votes::{SeatVote, Votes};
use crate::state::{LogIndex, Serial, ShardState};
use quorate_crypto::PublicKey;
use quorate_planted::planted;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Choice, Epoch, Seat, Unknown, Vote};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The weight with which a deferred approval is logged. No juror has it.
pub(in crate::state) const DEFERRED: u16 = 0;

impl VoteEffect {
    /// Whether it is an approval that counts only at the deadline.
    pub(in crate::state) fn is_deferred(&self) -> bool {
        (self.weight, self.seat_vote.choice) == (DEFERRED, Choice::Approve)
    }
}

/// The deferred approvals of each decision, packed as its [`Votes`] are.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(in crate::state) struct Deferred(BTreeMap<Serial, Vec<u8>>);

impl Deferred {
    pub fn has(&self, decision: Serial, seat: Seat) -> bool {
        self.of(decision).is_some_and(|it| it.choice_of(seat, false).is_some())
    }

    /// Defers an approval. `offset` is the number of entries since the open. Of two copies, the first is kept.
    pub fn add(&mut self, decision: Serial, approval: SeatVote, offset: LogIndex) {
        if !self.has(decision, approval.seat) {
            let mut all = self.of(decision).unwrap_or_else(Votes::new);
            all.push(approval, offset);
            self.0.insert(decision, all.as_bytes().into());
        }
    }

    pub fn forget(&mut self, decision: Serial) {
        self.0.remove(&decision);
    }

    fn of(&self, decision: Serial) -> Option<Votes> {
        self.0.get(&decision).map(|bytes| Votes::from_bytes(bytes))
    }
}

impl ShardState {
    /// Whether a key of the captured epoch has since been revoked, or its committee is held for it. No epoch seats a
    /// key that it has revoked.
    #[inline]
    fn is_suspect(&self, decision: &Decision, key: &PublicKey) -> bool {
        let live = self.committee(decision.slot).live();
        live.number != decision.epoch && live.epoch.has_revoked(key)
            || self.is_held_for(decision.slot, key) && !planted!("accused-vote-counts-at-once")
    }

    /// Whether it is an approval by a suspect, which the rules defer.
    #[inline]
    pub(in crate::state) fn is_by_a_suspect(&self, decision: &Decision, vote: &Vote) -> bool {
        self.is_suspect(decision, &vote.voter)
            && self.rules().defers_approvals_by_suspects()
            && vote.choice == Choice::Approve
            && !planted!("revoked-vote-counts-at-once")
    }

    /// Whether the decision could still get an approval that is not held. If not, waiting saves nothing.
    pub(in crate::state) fn is_worth_deferring(
        &self,
        decision: &Decision,
        captured: &Epoch,
    ) -> bool {
        let jury = decision.jury(captured);
        let is_willing = |seat: &Seat| {
            !self.is_suspect(decision, &captured.members()[usize::from(*seat)].key)
                && decision.votes.choice_of(*seat, false) != Some(Choice::Reject)
        };
        let willing = (0..captured.members().len() as Seat).filter(is_willing);
        let at_best = jury.count_seats(willing.map(|seat| (seat, Choice::Approve)));
        at_best.outcome == Outcome::Approved && !self.is_suspect(decision, &jury.opener().key)
    }

    /// The answer to a vote that has been deferred. It may yet count, so it is not refused.
    /// After its key's pardon, a copy of it counts as any vote does.
    pub(in crate::state) fn check_not_deferred(&self, vote: &Vote) -> Result<(), Unknown> {
        let is_deferred = |(decision, captured): (&Decision, &Epoch)| {
            let seat = captured.seat_of(&vote.voter);
            seat.is_some_and(|seat| self.saved.deferred.has(decision.serial, seat))
                && self.is_suspect(decision, &vote.voter)
        };
        if vote.choice == Choice::Approve
            && self.decision_of(vote.committee, &vote.id).is_some_and(is_deferred)
        {
            let reason = "this key is revoked or may be stolen, so its approval is kept until the deadline, and counts then if the decision is still open";
            return Err(Unknown::Unsettled { reason: reason.into() });
        }
        Ok(())
    }

    /// Ends an open decision whose deadline has come. Its deferred approvals count first, in their order.
    pub(in crate::state) fn end_at_deadline(&mut self, place: Place) {
        let Decision { serial, opened_at, .. } = self.decisions[place];
        let deferred =
            self.saved.deferred.of(serial).filter(|_| !planted!("deferred-vote-is-lost"));
        for (seat_vote, offset) in deferred.iter().flat_map(Votes::iter) {
            let decision = &self.decisions[place];
            let weight = decision.jury(self.captured_by(decision)).weight_of(seat_vote.seat);
            let effect = VoteEffect { decision: serial, seat_vote, weight };
            if self.apply_vote(opened_at + offset, effect) {
                return;
            }
        }
        self.end_decision(place, Outcome::Expired);
    }
}
