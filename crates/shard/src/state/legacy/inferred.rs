//! The holds of a shard whose ledger does not [record](ShardState::records_holds) them all, as release 0.9.0 inferred them.
//!
//! These rules run at level 7, and from a restore until proving has closed. Entries of level 7 must be
//! applied for ever as that release applied them, so nothing here may change.

use crate::state::reports::Docket;
use crate::state::{Serial, ShardState, Slot};
use quorate_protocol::ledger::{Cause, Filing, Record};
use quorate_protocol::{Epoch, Name, Suspect};
use std::collections::{BTreeMap, BTreeSet};

/// The keys whose revocation was cut short, or may have been. Each is in its committee's docket, and no set is empty.
pub(in crate::state) type CutShort = BTreeMap<Name, BTreeSet<Suspect>>;

impl ShardState {
    pub(in crate::state) fn infers_holds(&self) -> bool {
        self.rules().holds_for_revocations() && !self.records_holds()
    }

    pub(in crate::state) fn inferred_hold(&self, slot: Slot) -> Option<Cause> {
        if !self.infers_holds() {
            return None;
        }
        let committee = self.live_in(slot).committee();
        if self.may_have_lost_epochs(committee) || self.is_on_hold(committee) {
            return Some(Cause::Loss);
        }
        let is_cut_short = self.saved.cut_short.contains_key(&committee);
        (is_cut_short || self.waiting_revocations(slot).next().is_some()).then_some(Cause::Earlier)
    }

    pub(in crate::state) fn inferred_subjects(&self, slot: Slot) -> impl Iterator<Item = Suspect> {
        let awaited = self.waiting_revocations(slot).flat_map(|it| it.suspects());
        let cut_short = self.saved.cut_short.get(&self.live_in(slot).committee());
        awaited.chain(cut_short.into_iter().flatten().copied()).filter(|_| self.infers_holds())
    }

    /// Infers holds as a revocation that waited ends without executing. The live epoch has left these of its keys
    /// `unsettled`.
    pub(in crate::state) fn infer_from_cut_short(&mut self, serial: Serial, unsettled: &[Suspect]) {
        let proposal = &self.saved.proposals[&serial];
        let (slot, proposer, mut keys) = (proposal.slot, proposal.proposer, proposal.suspects());
        let committee = proposal.parent.committee();
        // Its signers' limits have left no place for a report of that key.
        if unsettled.iter().any(|it| !self.docket(committee).names(it)) {
            self.record_report(slot, proposer, Suspect::LOST, None);
            keys.push(Suspect::LOST);
        }
        self.hold_while_reported(committee, keys);
    }

    /// Records some report again, so that the ledger grows as a hold begins.
    pub(in crate::state) fn repeat_a_report(&mut self, slot: Slot) {
        let any = self.docket(self.live_in(slot).committee()).all().next();
        any.into_iter().for_each(|(by, key)| self.record_report(slot, by, key, None));
    }

    /// Must follow the settling of reports by `live`.
    pub(in crate::state) fn infer_from_leavers(&mut self, live: &Epoch, parent: &Epoch) {
        if self.infers_holds() {
            let leavers = parent.demoted_by(live).map(|it| it.key.into());
            self.hold_while_reported(live.committee(), leavers.collect());
        }
    }

    /// Must come before `next` enters the ledger. A salvage cannot tell who was a quorum before it.
    pub(in crate::state) fn flag_if_held(&mut self, slot: Slot, next: &Epoch, parent: &Epoch) {
        let docket = self.docket(next.committee());
        if !self.infers_holds() || docket.len() == 0 {
            return;
        }
        let (mut held, settlement) = (self.held_past(slot, next), next.settlement());
        let leavers = parent.demoted_by(next).map(|it| it.key.into());
        held.extend(leavers.filter(|it| !settlement.covers(it)));
        let any = docket.all().find(|(_, key)| held.contains(key));
        if let Some((reporter, _)) = any {
            self.saved.ledger.append(Record::Report(Filing::flag_of_hold(next, reporter).into()));
        }
    }

    /// After a salvage, and as level 7 begins. Neither the ledger nor an earlier checkpoint shows whether
    /// a revocation came to wait, and a signed report hides the one that its reporter's approval has implied.
    ///
    /// A committee that is not `flagged` is spared unless its reports may be a quorum's, or one key could stop it.
    pub(in crate::state) fn doubt_revocations(&mut self, flagged: &BTreeSet<Name>) {
        self.saved.cut_short.clear();
        if self.infers_holds() {
            let may_be_held = |name: &Name| {
                flagged.contains(name)
                    || self
                        .live_epoch(*name)
                        .is_some_and(|it| it.may_have_been_revoking(&self.docket(*name).view(it)))
            };
            let dockets = self.saved.reporting.dockets.iter().filter(|it| may_be_held(it.0));
            let keys = |docket: &Docket| docket.standing().map(|it| it.key).collect();
            self.saved.cut_short = dockets.map(|(name, docket)| (*name, keys(docket))).collect();
        }
    }

    /// What [`Self::infer_from_cut_short`] would have reported, had a salvage not dropped the proposal.
    pub(in crate::state) fn report_unnamed_keys(&mut self, slot: Slot) {
        let live = self.live_in(slot);
        let docket = self.docket(live.committee());
        if self.infers_holds()
            && !docket.names(&Suspect::LOST)
            && let Some(by) = live.may_have_revoked_unnamed(&docket.view(live))
        {
            self.record_report(slot, by, Suspect::LOST, None);
        }
    }

    /// Drops the holds for keys that the [old history](super::old_history) has shown to be held for nothing.
    pub(in crate::state) fn drop_inferred_holds(
        &mut self,
        committee: Name,
        needless: &BTreeSet<Suspect>,
    ) {
        let mut keys = self.saved.cut_short.remove(&committee).unwrap_or_default();
        keys.retain(|it| !needless.contains(it));
        self.saved.cut_short.extend((!keys.is_empty()).then_some((committee, keys)));
    }

    /// Adds `more`, and drops each key that is not reported.
    fn hold_while_reported(&mut self, committee: Name, more: Vec<Suspect>) {
        self.confirm_guesses(committee, &more);
        let mut keys = self.saved.cut_short.remove(&committee).unwrap_or_default();
        keys.extend(more);
        keys.retain(|it| self.docket(committee).names(it));
        self.saved.cut_short.extend((!keys.is_empty()).then_some((committee, keys)));
    }
}
