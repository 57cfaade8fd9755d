//! The search for the holds that a shard's history from before level 7 calls for.
//!
//! Those levels stored no hold. Level 7 [guessed](super::inferred) them from the reports, so it misses some
//! revocations that a quorum had approved, and holds some committees for nothing. The proposals themselves
//! are in the archive, where no replica looks as it applies. So at level 8 a leader reads each committee's
//! chain and archive once, a stretch at a time, and logs a [`Finding`].
//!
//! A finding records a hold for each revocation that nothing has settled. It also drops a guess, but only
//! where the history is whole and shows no cause for it. The committees with a guess come first, and the
//! shard records level 7's holds only after those, so no recorded hold ever has to be taken back.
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
    Epoch, EpochNumber, Failure, Fingerprint, Id, MAX_REVOKED, Name, Suspect, Unknown,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

const LINKS_PER_STRETCH: u64 = 64;
const ITEMS_PER_STRETCH: usize = 1024;

/// What is left to search. Version 8 stores it as it is.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(in crate::state) struct Unsearched {
    /// The slots of the committees whose turn has not come.
    slots: Range<u32>,
    /// The keys that level 7 held as level 8 began, and for which no cause has arisen since.
    guesses: BTreeMap<Name, BTreeSet<Suspect>>,
}

/// What one committee's history shows. Version 8 stores it as it is.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    slot: Slot,
    /// The last epoch that the search has read.
    epoch: EpochNumber,
    /// A quorum approved their revocation, and no epoch up to that one has revoked or pardoned them.
    unsettled: Vec<Suspect>,
    /// Level 7 held them, and the history proves that it had no cause to.
    needless: Vec<Suspect>,
}

/// For each key that is reported since a pardon, the epoch that was live at its first report.
pub type FirstReports = BTreeMap<Suspect, EpochNumber>;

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
    /// `first_reports` takes the epoch of a pardon, or else 1. It gives nothing if the shard has begun a
    /// generation since the first of those reports.
    pub fn advance(
        &mut self,
        archive: &impl ArchiveReader,
        first_reports: impl FnOnce(EpochNumber) -> Result<Option<FirstReports>, Failure>,
    ) -> Result<(), Failure> {
        let Some(last) = self.read_links(archive)? else { return Ok(()) };
        // Only under safeguards does a revocation wait.
        let is_over = !self.has_had_safeguards || self.read_items(archive)?;
        self.drop_settled(&last);
        if is_over {
            let needless = self.needless(archive, first_reports)?;
            let unsettled = self.accused.keys().copied().collect();
            self.finding =
                Some(Finding { slot: self.slot, epoch: last.number(), unsettled, needless });
        }
        Ok(())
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

    /// The guesses for which the rules of level 8 would have recorded no hold.
    fn needless(
        &self,
        archive: &impl ArchiveReader,
        first_reports: impl FnOnce(EpochNumber) -> Result<Option<FirstReports>, Failure>,
    ) -> Result<Vec<Suspect>, Failure> {
        if self.guesses.is_empty()
            || archive.lost().is_some()
            || !self.recall.is_whole_in(archive)?
        {
            return Ok(Vec::new());
        }
        let since = self.began_under.reports_since();
        // Below level 7, a quorum's last approval added nothing to the ledger. So what looks like a mere
        // restart may be a rollback that has hidden that approval.
        let Some(reports) = first_reports(since)? else { return Ok(Vec::new()) };
        // These were carried past the last pardon, so the order of their causes is further back.
        if reports.values().any(|under| *under < since) {
            return Ok(Vec::new());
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
        Ok(needless.map(|(key, _)| *key).collect())
    }
}

/// Both ways in which a report or a pardon can name a key.
fn names_of(key: &PublicKey) -> [Suspect; 2] {
    [Suspect::Key(*key), Suspect::Fingerprint(Fingerprint::of(key))]
}

impl ShardState {
    fn has_history_before_level_7(&self) -> bool {
        self.saved.v7.ledger_length_before > 0
    }

    /// At the log's first entry of level 8.
    pub(in crate::state) fn plan_search(&mut self) {
        if self.has_history_before_level_7() && !planted!("old-history-is-not-searched") {
            let slots = 0..self.saved.committees.len() as u32;
            let guesses = self.saved.v7.cut_short.clone();
            self.saved.v8.unsearched = Unsearched { slots, guesses };
            self.skip_what_needs_no_search();
        }
    }

    /// The live epoch of a committee that may ever have had a hold.
    fn worth_searching(&self, slot: Slot) -> Option<&Arc<Epoch>> {
        let live = &self.committee(slot).epochs.last()?.epoch;
        let may_have_had_safeguards = live.number() > 1 || live.config().safeguards.is_some();
        (may_have_had_safeguards && live.committee() != Name::fleet()).then_some(live)
    }

    /// A salvage must call this too, since it can take a committee from its slot.
    pub(super) fn skip_what_needs_no_search(&mut self) {
        let mut left = std::mem::take(&mut self.saved.v8.unsearched);
        let is_worth_it = |slot: Slot| self.worth_searching(slot).is_some();
        let first = left.slots.clone().find(|slot| is_worth_it(Slot(*slot)));
        left.slots.start = first.unwrap_or(left.slots.end);
        left.guesses.retain(|name, _| self.slot_of(*name).is_ok_and(is_worth_it));
        self.saved.v8.unsearched = left;
    }

    /// Whether a search may yet drop one of level 7's holds, so that it is too early to record those.
    pub fn has_guesses_to_check(&self) -> bool {
        match self.saved.has_v8_entry {
            true => !self.saved.v8.unsearched.guesses.is_empty(),
            false => self.has_history_before_level_7() && !self.saved.v7.cut_short.is_empty(),
        }
    }

    /// These keys now have a cause to be held, which a search that is under way may not see.
    pub(super) fn confirm_guesses(&mut self, committee: Name, keys: &[Suspect]) {
        if let Some(guesses) = self.saved.v8.unsearched.guesses.get_mut(&committee) {
            keys.iter().for_each(|key| _ = guesses.remove(key));
        }
    }

    /// As level 7's holds are recorded. No search can drop one after that.
    pub(super) fn forget_guesses(&mut self) {
        self.saved.v8.unsearched.guesses.clear();
    }

    fn next_to_search(&self) -> Option<Slot> {
        let Unsearched { slots, guesses } = &self.saved.v8.unsearched;
        let guessed = guesses.keys().next().and_then(|name| self.slot_of(*name).ok());
        guessed.or(slots.clone().next().map(Slot))
    }

    /// Whether some committee's history has yet to be searched.
    pub fn has_history_to_search(&self) -> bool {
        self.next_to_search().is_some()
    }

    /// Begins the next search. A proposal that is not in memory now is in the archive, once that has
    /// every checkpoint.
    pub fn begin_search(&self) -> Option<HistorySearch> {
        let slot = self.next_to_search()?;
        let live = self.worth_searching(slot)?.clone();
        let (is_elder, cuts) = (self.is_elder(live.committee()), &self.saved.v7.abandoned.cuts);
        // No report dates an elder's oldest proposals, so any generation may have hidden a quorum there.
        let is_whole = self.lost_through() == 0
            && self.forgotten_before() == 0
            && !(is_elder && self.saved.generation != 0);
        let guesses = self.saved.v8.unsearched.guesses.get(&live.committee()).filter(|_| is_whole);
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
            is_elder,
            finding: None,
        };
        let resident = self.saved.proposals.values().filter(|it| it.slot == slot);
        resident.for_each(|it| search.note_proposal(it));
        Some(search)
    }

    pub(in crate::state) fn apply_finding(&mut self, finding: Finding) {
        let Finding { slot, epoch, mut unsettled, needless } = finding;
        let Some(live) = self.worth_searching(slot).cloned() else { return };
        let (committee, revocations) = (live.committee(), live.revocations());
        let later_pardon = live.config().pardon.as_ref().filter(|it| it.epoch > epoch);
        unsettled.retain(|key| {
            !revocations.covers(key) && !later_pardon.is_some_and(|it| it.keys.contains(key))
        });
        self.hold(slot, unsettled, Cause::Revocation);

        // The retention may have dropped a proposal while the search ran.
        let is_whole = self.forgotten_before() == 0;
        let left = &mut self.saved.v8.unsearched;
        let mut dropped = left.guesses.remove(&committee).unwrap_or_default();
        dropped.retain(|key| is_whole && needless.binary_search(key).is_ok());
        left.slots.start += u32::from(left.slots.clone().next() == Some(slot.0));
        self.drop_inferred_holds(committee, &dropped);
        self.skip_what_needs_no_search();
    }
}
