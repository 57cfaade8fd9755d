//! The search for the holds that a shard's history from before level 7 calls for.
//!
//! Those levels stored no hold. Level 7 [guessed](super::inferred) them from the reports, so it misses some
//! revocations that a quorum had approved, and holds some committees for nothing. The proposals themselves
//! are in the archive, where no replica looks as it applies. So at level 8 a leader reads each committee's
//! chain and archive once, a stretch at a time, and logs a [`Finding`].
//!
//! A finding records a hold for each revocation that nothing has settled. Where the history is not whole, it
//! also holds each key whose reporters may have been a quorum. And it drops a guess, but only where the history
//! is whole and shows no cause for it. The shard records level 7's holds only once the committees with a guess
//! have been searched, so no recorded hold ever has to be taken back.
//!
//! Until its finding is applied, a committee gives no clearance.
//! `journal/rules/searching-the-old-history.md` has the argument.

use crate::state::abandoned::{Cuts, Visible};
use crate::state::lookup::Item;
use crate::state::retention::Recall;
use crate::state::{ArchiveReader, ProposalState, ShardState, Slot};
use quorate_crypto::PublicKey;
use quorate_planted::planted;
use quorate_protocol::ledger::Cause;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{
    Epoch, EpochNumber, Failure, Fingerprint, Id, MAX_REVOKED, Name, PastReports, Suspect, Unknown,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

const LINKS_PER_STRETCH: u64 = 64;
const ITEMS_PER_STRETCH: usize = 1024;

/// What is left to search. Version 8 stores it as it is.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(in crate::state) struct Unsearched {
    /// The committees that have no finding yet.
    committees: BTreeSet<Name>,
    /// The keys that level 7 held as level 8 began, and for which no cause has arisen since.
    guesses: BTreeMap<Name, BTreeSet<Suspect>>,
}

/// What one committee's history shows. Version 8 stores it as it is.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    slot: Slot,
    /// The last epoch that the search has read.
    epoch: EpochNumber,
    /// Keys whose revocation a quorum approved, or may have. No epoch up to `epoch` has revoked or pardoned them.
    unsettled: Vec<Suspect>,
    /// Keys that level 7 held, though the history proves that it had no cause to.
    needless: Vec<Suspect>,
    /// Whether it rests on the history's being whole.
    was_whole: bool,
}

/// The search of one committee's history, as far as it has come.
pub struct HistorySearch {
    slot: Slot,
    /// The epoch that was live as the search began.
    began_under: Arc<Epoch>,
    /// The ledger's length at that time. The witnesses must have so much before anything is read.
    pub(crate) ledger_length: u64,
    cuts: Cuts,
    recall: Recall,
    /// The last epoch and the last archived item that have been read.
    epoch: Option<Arc<Epoch>>,
    item: Option<Id>,
    has_had_safeguards: bool,
    /// The last epoch that pardoned each key.
    pardoned: BTreeMap<Suspect, EpochNumber>,
    /// The last epoch that a quorum approved in vain to revoke each key.
    accused: BTreeMap<Suspect, EpochNumber>,
    /// The guesses that may yet prove needless, each with the last epoch that took a power from its key.
    guesses: BTreeMap<Suspect, Option<EpochNumber>>,
    /// The last epoch under which each key's reporters may have been a quorum, among those that have been replaced.
    doubted: BTreeMap<Suspect, EpochNumber>,
    /// The committee's past reports, which are read in the first stretch.
    reports: Option<PastReports>,
    /// Whether the retention and the losses had left all of the history, as far as memory could tell.
    seemed_whole: bool,
    /// The log began at level 7 or later, so it has seen each quorum since its last loss.
    is_young: bool,
    is_elder: bool,
    finding: Option<Finding>,
}

impl HistorySearch {
    /// The committee whose links and reports it reads.
    pub fn committee(&self) -> Name {
        self.began_under.committee()
    }

    /// What it has found, once it is over.
    pub fn finding(&self) -> Option<&Finding> {
        self.finding.as_ref()
    }

    /// Reads one stretch, and blocks on the disk. After a failure, it can be called again.
    ///
    /// `past_reports` takes the epoch of a pardon, or else 1.
    pub fn advance(
        &mut self,
        archive: &impl ArchiveReader,
        past_reports: impl FnOnce(EpochNumber) -> Result<PastReports, Failure>,
    ) -> Result<(), Failure> {
        if self.reports.is_none() {
            self.reports = Some(past_reports(self.began_under.reports_since())?);
        }
        let Some(last) = self.read_links(archive)? else { return Ok(()) };
        // Only under safeguards does a revocation wait.
        let is_over = !self.has_had_safeguards || self.read_items(archive)?;
        let is_whole = is_over && self.is_whole(archive)?;
        if is_over && !is_whole && !planted!("search-trusts-a-broken-history") {
            self.accuse_the_doubted();
        }
        self.drop_settled(&last);
        if is_over {
            let needless = if is_whole { self.needless() } else { Vec::new() };
            let unsettled = self.accused.keys().copied().collect();
            let (slot, epoch) = (self.slot, last.number());
            self.finding = Some(Finding { slot, epoch, unsettled, needless, was_whole: is_whole });
        }
        Ok(())
    }

    fn reports(&self) -> &PastReports {
        self.reports.as_ref().expect("the first stretch has read them")
    }

    /// Returns the newest epoch that the witnesses have, if this stretch has reached it.
    fn read_links(&mut self, archive: &impl ArchiveReader) -> Result<Option<Arc<Epoch>>, Failure> {
        let read = self.epoch.as_ref().map_or(0, |it| it.number());
        let links = archive.links(self.committee(), read + 1, read + LINKS_PER_STRETCH)?;
        links.iter().for_each(|link| self.note_epoch(link.epoch()));
        if links.len() as u64 == LINKS_PER_STRETCH {
            return Ok(None);
        }
        let last = self.epoch.clone().filter(|it| it.number() >= self.began_under.number());
        Ok(Some(last.ok_or(Unknown::Busy)?))
    }

    fn note_epoch(&mut self, epoch: &Arc<Epoch>) {
        self.has_had_safeguards |= epoch.config().safeguards.is_some();
        for key in epoch.pardoned().into_iter().flatten() {
            let names = key.key().into_iter().flat_map(names_of).chain([*key]);
            self.pardoned.extend(names.map(|it| (it, epoch.number())));
        }
        let Some(parent) = self.epoch.replace(epoch.clone()) else { return };
        // Level 7 has judged the epoch that it found live, and has seen every quorum under a later one.
        if parent.number() < self.began_under.number() {
            let accused = parent.may_have_accused(&self.reports().keys);
            self.doubted.extend(accused.into_iter().map(|key| (key, parent.number())));
        }
        if !self.guesses.is_empty() {
            for name in parent.demoted_by(epoch).flat_map(|it| names_of(&it.key)) {
                self.guesses.entry(name).and_modify(|it| *it = Some(epoch.number()));
            }
        }
    }

    /// Returns whether it has read the last.
    fn read_items(&mut self, archive: &impl ArchiveReader) -> Result<bool, Failure> {
        let visible = Visible(archive, &self.cuts);
        let (records, end) =
            visible.archived_page(self.slot, self.item.as_ref(), ITEMS_PER_STRETCH)?;
        for (id, record) in &records {
            match Item::decode(self.slot, id, record) {
                Ok(Item::Proposal(proposal)) => self.note_proposal(&proposal),
                Ok(Item::Decision(_)) => {}
                // Nobody has asked for this record, so it must not stop every node that comes to lead.
                // It may be a revocation of any key.
                Err(_) => {
                    self.guesses.clear();
                    self.accuse(Suspect::LOST, self.began_under.number() + 1);
                }
            }
        }
        self.item = end.or(self.item);
        Ok(end.is_none())
    }

    fn note_proposal(&mut self, proposal: &ProposalState) {
        if proposal.outcome != Outcome::Executed && proposal.is_approved_revocation() {
            let number = proposal.parent.number() + 1;
            proposal.suspects().into_iter().for_each(|key| self.accuse(key, number));
        }
    }

    fn accuse(&mut self, key: Suspect, number: EpochNumber) {
        self.accused.entry(key).and_modify(|it| *it = number.max(*it)).or_insert(number);
    }

    /// Past as many keys as a committee can hold, [`Suspect::LOST`] stands for the rest.
    fn drop_settled(&mut self, last: &Epoch) {
        let revocations = last.revocations();
        self.accused.retain(|key, number| {
            let is_pardoned = self.pardoned.get(key).is_some_and(|it| it >= number)
                && !planted!("search-forgets-pardons");
            !is_pardoned && !revocations.covers(key)
        });
        if let Some(first_unnamed) = self.accused.keys().nth(MAX_REVOKED).copied() {
            let unnamed = self.accused.split_off(&first_unnamed);
            unnamed.into_values().for_each(|number| self.accuse(Suspect::LOST, number));
        }
    }

    /// Whether every proposal that the reports can come from has been read, with all of its approvals.
    fn is_whole(&self, archive: &impl ArchiveReader) -> Result<bool, Failure> {
        // Below level 7, a quorum's last approval may have added nothing to the ledger. So what looks like a
        // mere restart may be a rollback that has hidden that approval.
        Ok(self.seemed_whole
            && !self.reports().span_generations
            && archive.lost().is_none()
            && self.recall.is_whole_in(archive)?)
    }

    /// No quorum approved a revocation before its key's first report, unless that report was recorded late.
    /// An elder's may be, and so is one that was carried past the last pardon.
    fn accuse_the_doubted(&mut self) {
        let since = self.began_under.reports_since();
        for (key, under) in std::mem::take(&mut self.doubted) {
            let first = self.reports().first_under.get(&key).filter(|it| **it >= since);
            let is_known = self.is_young && self.reports().since_the_last_loss.contains(&key);
            if self.is_elder || first.is_none_or(|it| *it <= under && !is_known) {
                self.accuse(key, under + 1);
            }
        }
    }

    /// The guesses for which the rules of level 8 would have recorded no hold, if the history is whole.
    fn needless(&self) -> Vec<Suspect> {
        let reports = &self.reports().first_under;
        // These were carried past the last pardon, so the order of their causes is further back.
        if reports.values().any(|under| *under < self.began_under.reports_since()) {
            return Vec::new();
        }
        // An elder's reports can be recorded long after the proposals that implied them.
        let has_left_while_reported = |key: &Suspect, demoted_in: EpochNumber| {
            (self.is_elder || reports.get(key).is_none_or(|under| *under < demoted_in))
                && !planted!("search-drops-a-removals-hold")
        };
        let needless = self.guesses.iter().filter(|(key, demoted_in)| {
            !self.accused.contains_key(key)
                && !demoted_in.is_some_and(|number| has_left_while_reported(key, number))
        });
        needless.map(|(key, _)| *key).collect()
    }
}

/// Both ways in which a report or a pardon can name a key.
fn names_of(key: &PublicKey) -> [Suspect; 2] {
    [Suspect::Key(*key), Suspect::Fingerprint(Fingerprint::of(key))]
}

impl ShardState {
    /// Plans the search, at the log's first entry of level 8. A log that has lost data may be younger than its ledger.
    pub(in crate::state) fn plan_search(&mut self) {
        if self.has_legacy_history() {
            self.plan_search_with(self.saved.cut_short.clone());
        } else if self.has_ever_lost_some() {
            self.plan_search_with(BTreeMap::new());
        }
    }

    /// The ledger says whether the search is over. A salvage begins a generation, so no guess can be dropped.
    pub(in crate::state) fn plan_search_after_salvage(&mut self) {
        self.saved.unsearched = Unsearched::default();
        if self.rules().can_record_holds() && !self.records_holds() {
            self.plan_search_with(BTreeMap::new());
        }
    }

    fn plan_search_with(&mut self, mut guesses: BTreeMap<Name, BTreeSet<Suspect>>) {
        if !planted!("old-history-is-not-searched") {
            let worth_it = self.slots.iter().filter(|(_, slot)| self.is_worth_searching(**slot));
            let committees = BTreeSet::from_iter(worth_it.map(|(name, _)| *name));
            guesses.retain(|name, _| committees.contains(name));
            self.saved.unsearched = Unsearched { committees, guesses };
        }
    }

    /// Each proposal to revoke leaves reports, except an elder's oldest. Only a revocation or a pardon ends them.
    /// A younger log has no old proposals, so only the reports that stand matter there.
    fn is_worth_searching(&self, slot: Slot) -> bool {
        let live = self.live_in(slot);
        let may_have_ended_reports =
            live.config().pardon.is_some() || live.config().has_revoked_any();
        live.may_have_had_safeguards()
            && (self.count_reports(live.committee()) > 0
                || self.is_elder(live.committee())
                || self.has_legacy_history() && may_have_ended_reports)
    }

    /// Whether the search may yet hold this committee. If so, its turn comes sooner.
    pub(in crate::state) fn awaits_search(&self, slot: Slot) -> bool {
        let committee = self.live_in(slot).committee();
        let awaits = self.saved.unsearched.committees.contains(&committee);
        if awaits {
            self.sightings.awaited_searches.borrow_mut().insert(committee);
        }
        awaits && !planted!("unsearched-committee-is-clear")
    }

    /// The way out for a committee whose history cannot be read. It must follow the settling of reports by `live`.
    pub(in crate::state) fn end_search_if_pardoned(&mut self, live: &Epoch) {
        let committee = live.committee();
        if live.pardoned().is_some_and(|it| it.contains(&Suspect::LOST))
            && self.count_reports(committee) == 0
            && self.saved.unsearched.committees.remove(&committee)
        {
            self.saved.unsearched.guesses.remove(&committee);
            self.say_if_every_hold_is_recorded();
        }
    }

    /// Whether a search may yet drop one of level 7's holds, so that it is too early to record those.
    pub fn has_guesses_to_check(&self) -> bool {
        match self.rules().can_record_holds() {
            true => !self.saved.unsearched.guesses.is_empty(),
            false => self.has_legacy_history() && !self.saved.cut_short.is_empty(),
        }
    }

    /// Notes that these keys now have a cause to be held, which a search that is under way may not see.
    pub(in crate::state) fn confirm_guesses(&mut self, committee: Name, keys: &[Suspect]) {
        if let Some(guesses) = self.saved.unsearched.guesses.get_mut(&committee) {
            keys.iter().for_each(|key| _ = guesses.remove(key));
        }
    }

    /// Forgets level 7's guesses as its holds are recorded. No search can drop one after that.
    pub(in crate::state) fn forget_guesses(&mut self) {
        self.saved.unsearched.guesses.clear();
    }

    /// The committee whose turn follows that of `last`. Those that anything waits for go before all others.
    pub fn next_to_search(&self, last: Option<Name>) -> Option<Name> {
        let Unsearched { committees, guesses } = &self.saved.unsearched;
        let mut awaited = self.sightings.awaited_searches.borrow_mut();
        awaited.extend(guesses.keys());
        awaited.retain(|it| committees.contains(it));
        let turns = if awaited.is_empty() { committees } else { &*awaited };
        let later = last.and_then(|it| turns.range((Excluded(it), Unbounded)).next());
        later.or(turns.first()).copied()
    }

    /// Whether some committee's history has yet to be searched.
    pub fn has_history_to_search(&self) -> bool {
        !self.saved.unsearched.committees.is_empty()
    }

    /// A proposal that is not in memory now is in the archive, once that has every checkpoint.
    pub fn begin_search(&self, committee: Name) -> Option<HistorySearch> {
        let slot = self.slot_of(committee).ok()?;
        let live = self.live_in(slot).clone();
        let (is_elder, cuts) = (self.is_elder(live.committee()), &self.saved.abandoned.cuts);
        // No report dates an elder's oldest proposals, so any generation may have hidden a quorum there.
        let seemed_whole = self.lost_through() == 0
            && self.forgotten_before() == 0
            && !(is_elder && self.saved.generation != 0);
        let guesses = self.saved.unsearched.guesses.get(&committee);
        let mut search = HistorySearch {
            slot,
            began_under: live,
            ledger_length: self.saved.ledger.head().length,
            cuts: cuts.clone(),
            recall: self.recall(),
            epoch: None,
            item: None,
            has_had_safeguards: false,
            pardoned: BTreeMap::new(),
            accused: BTreeMap::new(),
            guesses: guesses.into_iter().flatten().map(|key| (*key, None)).collect(),
            doubted: BTreeMap::new(),
            reports: None,
            seemed_whole,
            is_young: !self.has_legacy_history(),
            is_elder,
            finding: None,
        };
        let resident = self.saved.proposals.values().filter(|it| it.slot == slot);
        resident.for_each(|it| search.note_proposal(it));
        Some(search)
    }

    pub(in crate::state) fn apply_finding(&mut self, finding: Finding) {
        let Finding { slot, epoch, mut unsettled, needless, was_whole } = finding;
        let Some(live) = self.committee(slot).epochs.last().map(|it| it.epoch.clone()) else {
            return;
        };
        let (committee, revocations) = (live.committee(), live.revocations());
        // The retention may have dropped a proposal while the search ran, which must then begin again.
        if was_whole && self.forgotten_before() > 0
            || !self.saved.unsearched.committees.remove(&committee)
        {
            return;
        }
        let later_pardon = live.config().pardon.as_ref().filter(|it| it.epoch > epoch);
        unsettled.retain(|key| {
            !revocations.covers(key) && !later_pardon.is_some_and(|it| it.keys.contains(key))
        });
        self.hold(slot, unsettled, Cause::Revocation);

        let mut dropped = self.saved.unsearched.guesses.remove(&committee).unwrap_or_default();
        dropped.retain(|key| needless.binary_search(key).is_ok());
        self.drop_inferred_holds(committee, &dropped);
        self.say_if_every_hold_is_recorded();
    }
}
