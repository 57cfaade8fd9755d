//! The holds that no epoch shows. Each is a [`Hold`] in the ledger, and ends when an epoch revokes or
//! pardons its subject.
//!
//! A hold begins in one of four ways. A quorum approves a revocation that has to wait, which
//! [`unfinished`](super::unfinished) notices. A rotation takes a power from a reported key, and does not
//! settle the report. [`Command::RecordHolds`](crate::state::Command::RecordHolds) takes over from the
//! rules that [infer](ShardState::infers_holds) holds, which run until the upgrade is finished, and from a restore until proving closes.
//! Or the search of the [old history](crate::state::HistorySearch) finds a revocation that is older than holds.

use crate::state::{ShardState, Slot};
use quorate_crypto::PublicKey;
use quorate_planted::planted;
use quorate_protocol::ledger::{Cause, Hold, Record};
use quorate_protocol::reply::Revocation;
use quorate_protocol::{Epoch, MAX_REVOKED, Name, Suspect};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Past this many subjects in one committee, [`Suspect::LOST`] stands for any others. It is as many as
/// one rotation can revoke.
const MAX_SUBJECTS: usize = MAX_REVOKED;
/// Roughly the memory of a held committee, and of each of its subjects in a tree that may be half empty.
const COMMITTEE_BYTES: u64 = 448;
const SUBJECT_BYTES: u64 = 80;

/// The holds that stand in the shard's committees. Its fields are a stored layout.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(in crate::state) struct Holds {
    /// Each committee's holds, if it has any.
    standing: BTreeMap<Name, Standing>,
    /// Whether no hold is inferred. The ledger says so only once the old history has been searched too.
    are_recorded: bool,
}

#[derive(Default, Clone, Serialize, Deserialize)]
struct Standing {
    subjects: BTreeMap<Suspect, Cause>,
    /// The ledger position of the last record, which any answer that shows the hold must wait for.
    position: u64,
}

impl ShardState {
    /// Whether each hold is recorded as it begins, so that none is inferred.
    pub fn records_holds(&self) -> bool {
        self.saved.holds.are_recorded
    }

    fn holds_of(&self, committee: Name) -> Option<&Standing> {
        self.saved.holds.standing.get(&committee)
    }

    /// The subjects of a committee's recorded holds.
    pub(super) fn held_subjects(&self, committee: Name) -> impl Iterator<Item = Suspect> {
        self.holds_of(committee).into_iter().flat_map(|it| it.subjects.keys().copied())
    }

    /// Whether this key is the subject of a recorded hold. Every approval asks this, and nearly always none stands.
    #[inline]
    pub(in crate::state) fn is_held_for(&self, slot: Slot, key: &PublicKey) -> bool {
        !self.saved.holds.standing.is_empty()
            && self
                .holds_of(self.live_in(slot).committee())
                .is_some_and(|it| it.subjects.contains_key(&(*key).into()))
    }

    pub(super) fn is_held_for_a_loss(&self, committee: Name) -> bool {
        self.holds_of(committee).and_then(|it| it.subjects.get(&Suspect::LOST))
            == Some(&Cause::Loss)
    }

    pub(super) fn gate_of_holds(&self, committee: Name) -> u64 {
        self.holds_of(committee)
            .filter(|_| !planted!("hold-is-shown-early"))
            .map_or(0, |it| it.position)
    }

    pub(super) fn bytes_of_holds(&self, committee: Name) -> u64 {
        self.holds_of(committee)
            .map_or(0, |it| COMMITTEE_BYTES + SUBJECT_BYTES * it.subjects.len() as u64)
    }

    pub(in crate::state) fn is_revoking(&self, slot: Slot) -> bool {
        self.revocation(slot).is_some()
    }

    /// What holds all of a committee's approvals, though no epoch shows it.
    pub(in crate::state) fn revocation(&self, slot: Slot) -> Option<Revocation> {
        // Every approval asks this. Only `lost` can be held for a loss, and it sorts first.
        let recorded = self.holds_of(self.live_in(slot).committee());
        let first = recorded.and_then(|it| it.subjects.values().next().copied());
        let shown = Cause::shown(first.into_iter().chain(self.inferred_hold(slot)));
        shown.or_else(|| self.awaits_search(slot).then_some(Revocation::Unknown))
    }

    /// The held keys that `next` neither revokes nor pardons. Their reports do not end with their reporters.
    pub(in crate::state) fn held_past(&self, slot: Slot, next: &Epoch) -> BTreeSet<Suspect> {
        let all = self.held_subjects(next.committee()).chain(self.inferred_subjects(slot));
        let settlement = next.settlement();
        all.filter(|it| !settlement.covers(it)).collect()
    }

    /// Records a hold for each of `subjects` that has none.
    pub(in crate::state) fn hold(
        &mut self,
        slot: Slot,
        subjects: impl IntoIterator<Item = Suspect>,
        cause: Cause,
    ) {
        let committee = self.live_in(slot).committee();
        for subject in subjects {
            let held = self.holds_of(committee).map(|it| &it.subjects);
            let is_full =
                held.is_some_and(|it| it.len() >= MAX_SUBJECTS && !it.contains_key(&subject));
            let subject = if is_full { Suspect::LOST } else { subject };
            let known = held.and_then(|it| it.get(&subject));
            if known.is_none_or(|it| cause == Cause::Loss && *it != cause) {
                self.record_hold(slot, subject, cause);
            }
        }
    }

    fn record_hold(&mut self, slot: Slot, subject: Suspect, cause: Cause) {
        let live = self.live_in(slot);
        let hold = Hold { committee: live.committee(), epoch: live.number(), subject, cause };
        let position = self.saved.ledger.append(Record::Hold(hold.into()));
        self.edit_holds(slot, |it| it.add(&hold, position));
    }

    fn edit_holds(&mut self, slot: Slot, edit: impl FnOnce(&mut Standing)) {
        let committee = self.live_in(slot).committee();
        let before = self.bytes_of_holds(committee);
        let all = &mut self.saved.holds.standing;
        let mut standing = all.remove(&committee).unwrap_or_default();
        edit(&mut standing);
        all.extend((!standing.subjects.is_empty()).then_some((committee, standing)));
        self.charge_reports(slot, before, self.bytes_of_holds(committee));
    }

    /// Must come before `next` enters the ledger, since the witnesses may have any prefix of what one entry records.
    pub(super) fn carry_holds_past(&mut self, slot: Slot, next: &Epoch, parent: &Epoch) {
        // A reader of the ledger looks no further back than the last pardon's parent.
        if let Some(standing) = self.holds_of(next.committee())
            && next.pardoned().is_some()
            && !planted!("pardon-drops-other-holds")
        {
            let (mut outlasting, settlement) = (standing.subjects.clone(), next.settlement());
            outlasting.retain(|subject, _| !settlement.covers(subject));
            outlasting
                .into_iter()
                .for_each(|(subject, cause)| self.record_hold(slot, subject, cause));
        }
        if self.records_holds() && self.count_reports(next.committee()) > 0 {
            let reported = self.reported_past(slot, next, parent);
            let leavers = parent.demoted_by(next).map(|it| it.key.into());
            self.hold(slot, leavers.filter(|it| reported.contains(it)), Cause::Removal);
        }
    }

    /// The one way in which a hold ends. It must follow the activation of `live`.
    pub(super) fn end_holds(&mut self, slot: Slot, live: &Epoch) {
        if self.holds_of(live.committee()).is_some() {
            let settlement = live.settlement();
            self.edit_holds(slot, |it| {
                it.subjects.retain(|subject, _| !settlement.covers(subject))
            });
        }
    }

    /// Records every hold that is inferred now, and infers no more. While proving is open, more committees can
    /// come that the backup lacked, so it does nothing until that has closed.
    pub(in crate::state) fn record_holds(&mut self) {
        if !self.rules().can_record_holds() || self.records_holds() || self.awaits_closing() {
            return;
        }
        // Every replica must append the records in the same order.
        let by_name = BTreeMap::from_iter(self.slots.iter().map(|(name, slot)| (*name, *slot)));
        for (committee, slot) in by_name {
            if planted!("earlier-holds-are-not-recorded") {
                break;
            }
            let is_lost =
                self.may_have_lost_epochs(committee) || self.may_have_been_founded_again(committee);
            self.hold(slot, is_lost.then_some(Suspect::LOST), Cause::Loss);
            let awaited = self.waiting_revocations(slot).flat_map(|it| it.revoked_keys());
            self.hold(slot, Vec::from_iter(awaited), Cause::Revocation);
            let cut_short = self.saved.cut_short.remove(&committee);
            self.hold(slot, cut_short.into_iter().flatten(), Cause::Earlier);
        }
        self.forget_guesses();
        self.saved.holds.are_recorded = true;
        self.say_if_every_hold_is_recorded();
    }

    /// From this record on, the witnesses answer for the shard, and a salvage neither guesses nor searches.
    pub(in crate::state) fn say_if_every_hold_is_recorded(&mut self) {
        let is_searched = !self.has_history_to_search() || planted!("witnesses-pass-the-search");
        if self.records_holds() && is_searched {
            self.saved.ledger.append(Record::HoldsRecorded(true));
        }
    }

    /// A restore has lost whatever holds began after its backup. It writes this record to every witness
    /// before any node starts, so no read from the witnesses takes the backup's holds for all.
    pub(in crate::state) fn stop_recording_holds(&mut self) {
        if self.records_holds() && !planted!("restore-trusts-the-backups-holds") {
            self.saved.holds.are_recorded = false;
            self.saved.ledger.append(Record::HoldsRecorded(false));
        }
    }

    /// After a salvage, the ledger's word replaces the log's. The caller must count the usage afresh.
    pub(super) fn adopt_holds(&mut self, standing: Vec<Hold>, are_recorded: bool) {
        if are_recorded || !standing.is_empty() {
            self.enter_format_of_recorded_holds();
        }
        let position = self.saved.ledger.head().length;
        let mut holds = Holds { standing: BTreeMap::new(), are_recorded };
        for hold in standing.iter().filter(|_| !planted!("salvage-forgets-holds")) {
            holds.standing.entry(hold.committee).or_default().add(hold, position);
        }
        self.saved.holds = holds;
    }
}

impl Standing {
    fn add(&mut self, hold: &Hold, position: u64) {
        self.subjects.insert(hold.subject, hold.cause);
        self.position = position;
    }
}
