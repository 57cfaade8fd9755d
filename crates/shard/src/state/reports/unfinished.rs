//! Revocations that have been approved, and have yet to take effect.
//!
//! Say that guardians approve a recovery which revokes two stolen keys, and it waits for 30 days. No epoch
//! marks those keys meanwhile, so all of the committee's approvals are held as in a freeze. A power cut, a
//! rival or the thief's own veto can end the proposal, and that says nothing about the keys. So the hold
//! then lasts until its keys are revoked or pardoned, and so do the reports that its signers have implied.
//!
//! To remove a reported key and not to mark it leaves its revocation unfinished too.

use super::docket::Docket;
use crate::state::folded::Next;
use crate::state::{ProposalState, Serial, ShardState, Slot};
use quorate_protocol::ledger::{Filing, Record};
use quorate_protocol::reply::{Outcome, Revocation};
use quorate_protocol::{Epoch, Member, Name, Suspect, Weight};
use std::collections::{BTreeMap, BTreeSet};

/// The keys whose revocation was cut short, or may have been. Each is in its committee's docket, and no set is empty.
pub(in crate::state) type CutShort = BTreeMap<Name, BTreeSet<Suspect>>;

/// How many have approved a proposal that waits to revoke. Any other has none.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(in crate::state) struct Accusers(usize);

impl ProposalState {
    pub(in crate::state) fn accusers(&self) -> Accusers {
        Accusers(if self.waits_to_revoke() { self.votes.approvers().count() } else { 0 })
    }

    /// The old epoch's quorum is enough, since the new members may be slow to agree.
    pub(in crate::state) fn waits_to_revoke(&self) -> bool {
        let tally = self.votes.tally;
        self.outcome == Outcome::Open
            && self.delay_ms.is_some()
            && tally.old_weight >= tally.old_needed
            && self.next.is_revocation(&self.parent)
    }
}

/// The members from whom `next` takes their seat, their vote or their right to open.
fn demoted<'a>(parent: &'a Epoch, next: &'a Epoch) -> impl Iterator<Item = Suspect> + 'a {
    let loses_power = |old: &&Member| {
        parent.decides(&old.key) && !next.decides(&old.key)
            || next.member(&old.key).is_none_or(|new| old.may_open && !new.may_open)
    };
    parent.members().iter().filter(loses_power).map(|it| it.key.into())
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

    /// As an open proposal ends.
    pub(in crate::state) fn note_if_cut_short(&mut self, serial: Serial, outcome: Outcome) {
        let proposal = &self.saved.proposals[&serial];
        if self.saved.has_v7_entry && outcome != Outcome::Executed && proposal.waits_to_revoke() {
            let (slot, proposer) = (proposal.slot, proposal.proposer);
            let (live, mut keys) = (self.live_in(slot).clone(), proposal.suspects());
            let settlement =
                if live == proposal.parent { live.revocations() } else { live.settlement() };
            let reported =
                BTreeSet::from_iter(self.docket(live.committee()).all().map(|(_, key)| key));
            // Its signers' limits have left no place for a report of that key.
            if keys.iter().any(|it| !reported.contains(it) && !settlement.covers(it)) {
                self.record_report(slot, proposer, Suspect::LOST, None);
                keys.push(Suspect::LOST);
            }
            self.hold_while_reported(live.committee(), keys);
        }
    }

    /// The keys whose revocation is unfinished, and that `next` neither revokes nor pardons. A quorum has
    /// accused them, so their reports do not end with their reporters.
    pub(super) fn held_past(&self, slot: Slot, next: &Epoch) -> BTreeSet<Suspect> {
        let rivals = self.committee(slot).rivals.iter().map(|serial| &self.saved.proposals[serial]);
        let awaited = rivals.filter(|it| it.waits_to_revoke()).flat_map(|it| it.suspects());
        let cut_short = self.saved.v7.cut_short.get(&next.committee()).into_iter().flatten();
        let (all, settlement) = (awaited.chain(cut_short.copied()), next.settlement());
        all.filter(|it| self.saved.has_v7_entry && !settlement.covers(it)).collect()
    }

    /// Must follow the approvals that may have begun a hold, once they have implied their reports.
    ///
    /// Those reports need not be new. Without this: four approve, the shard's disks are copied, a fifth
    /// completes the quorum, and the copies are put back. That looks like a power cut, and nothing is held.
    pub(in crate::state) fn witness_if_revoking(&mut self, serial: Serial, before: Accusers) {
        let proposal = &self.saved.proposals[&serial];
        if !self.saved.has_v7_entry || proposal.accusers() <= before {
            return;
        }
        if before == Accusers(0) {
            let (slot, any) =
                (proposal.slot, self.docket(proposal.parent.committee()).all().next());
            any.into_iter().for_each(|(by, key)| self.record_report(slot, by, key, None));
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

    /// Must follow the settling of reports by `live`.
    pub(super) fn hold_for_reported_leavers(&mut self, live: &Epoch, parent: &Epoch) {
        self.hold_while_reported(live.committee(), demoted(parent, live).collect());
    }

    /// Must come before `next` enters the ledger. A salvage cannot tell who was a quorum before it.
    pub(super) fn flag_if_held(&mut self, slot: Slot, next: &Epoch, parent: &Epoch) {
        let docket = self.docket(next.committee());
        if !self.saved.has_v7_entry || docket.len() == 0 {
            return;
        }
        let (mut held, settlement) = (self.held_past(slot, next), next.settlement());
        held.extend(demoted(parent, next).filter(|it| !settlement.covers(it)));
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
        if self.saved.has_v7_entry {
            let may_be_held = |name: &Name| {
                flagged.contains(name)
                    || self
                        .live_epoch(*name)
                        .is_some_and(|it| it.may_have_been_revoking(&self.docket(*name).view(it)))
            };
            let dockets = self.saved.v6.reporting.dockets.iter().filter(|it| may_be_held(it.0));
            let keys = |docket: &Docket| docket.standing().map(|it| it.key).collect();
            self.saved.v7.cut_short = dockets.map(|(name, docket)| (*name, keys(docket))).collect();
        }
    }

    /// What [`Self::note_if_cut_short`] would have reported, had a salvage not dropped the proposal.
    pub(super) fn report_unnamed_keys(&mut self, slot: Slot) {
        let live = self.live_in(slot);
        let docket = self.docket(live.committee());
        if self.saved.has_v7_entry
            && !docket.names(&Suspect::LOST)
            && let Some(by) = live.may_have_revoked_unnamed(&docket.view(live))
        {
            self.record_report(slot, by, Suspect::LOST, None);
        }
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
