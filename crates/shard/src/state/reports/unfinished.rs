//! Revocations that have been approved, and have yet to take effect.
//!
//! Say that guardians approve a recovery which revokes two stolen keys, and it waits for 30 days. No epoch
//! marks those keys meanwhile, so all of the committee's approvals are held as in a freeze. A power cut or
//! a rival can end the proposal, and that says nothing about the keys. So the hold then lasts for as long
//! as the reports that its signers have implied.

use crate::state::{ProposalState, Serial, ShardState, Slot};
use quorate_protocol::reply::{Outcome, Revocation};
use quorate_protocol::{Clearance, Name, Suspect};
use std::collections::{BTreeMap, BTreeSet};

/// The keys whose revocation was cut short as it waited. Each is in its committee's docket, and no set is empty.
pub(in crate::state) type CutShort = BTreeMap<Name, BTreeSet<Suspect>>;

impl ProposalState {
    /// The old epoch's quorum is enough, since the new members may be slow to agree.
    fn waits_to_revoke(&self) -> bool {
        let (old, new, tally) = (&self.parent, self.next(), self.votes.tally);
        self.outcome == Outcome::Open
            && self.delay_ms.is_some()
            && tally.old_weight >= tally.old_needed
            && (new.config().revoked.len() > old.config().revoked.len()
                || !Clearance::is_unchanged(old, new) && old.keys().any(|it| new.has_revoked(it)))
    }
}

impl ShardState {
    pub(in crate::state) fn is_revoking(&self, slot: Slot) -> bool {
        self.revocation(slot).is_some()
    }

    /// What holds all of a committee's approvals, though no epoch shows it.
    pub(in crate::state) fn revocation(&self, slot: Slot) -> Option<Revocation> {
        if self.saved.has_v7_entry && self.may_have_lost_epochs(self.live_in(slot).committee()) {
            return Some(Revocation::Lost);
        }
        self.has_unfinished_revocation(slot).then_some(Revocation::Unfinished)
    }

    fn has_unfinished_revocation(&self, slot: Slot) -> bool {
        let (cut_short, rivals) = (&self.saved.v7.cut_short, &self.committee(slot).rivals);
        self.saved.has_v7_entry
            && (rivals.iter().any(|serial| self.saved.proposals[serial].waits_to_revoke())
                || cut_short.contains_key(&self.live_in(slot).committee()))
    }

    /// As an open proposal ends. A veto is the members' word that its keys are not stolen.
    pub(in crate::state) fn note_if_cut_short(&mut self, serial: Serial, outcome: Outcome) {
        let proposal = &self.saved.proposals[&serial];
        if !matches!(outcome, Outcome::Executed | Outcome::Vetoed) && proposal.waits_to_revoke() {
            self.hold_while_reported(proposal.parent.committee(), proposal.suspects());
        }
    }

    /// After a salvage. The ledger does not show whether a revocation came to wait, and a signed report
    /// hides the one that its reporter's approval has implied.
    pub(super) fn doubt_revocations(&mut self, slot: Slot) {
        let live = self.live_in(slot);
        let standing = self.docket(live.committee()).standing();
        let suspects = standing.map(|it| it.key).filter(|_| live.config().safeguards.is_some());
        self.hold_while_reported(live.committee(), suspects.collect());
    }

    /// Adds `more`, and drops each key that is not reported.
    pub(super) fn hold_while_reported(&mut self, committee: Name, more: Vec<Suspect>) {
        let mut keys = self.saved.v7.cut_short.remove(&committee).unwrap_or_default();
        keys.extend(more);
        if self.saved.has_v7_entry && !keys.is_empty() {
            let reported = self.docket(committee).all().map(|(_, key)| key);
            let keys = BTreeSet::from_iter(reported.filter(|it| keys.contains(it)));
            self.saved.v7.cut_short.extend((!keys.is_empty()).then_some((committee, keys)));
        }
    }
}
