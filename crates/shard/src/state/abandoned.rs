//! What a log keeps when it is salvaged into another timeline than its own.
//!
//! Its decisions from before the fork stay. The later ones must not stand: the kept timeline may have
//! ended their epoch, given its number to other members, or approved what expired here. An archive cannot
//! be cut at its new end, so the state notes a [`Cut`], and every reader passes over what that hides.
//!
//! The ledger gets the [hashes of the outcomes](recording) as time passes, and the log keeps just what
//! those [prove](proof). Outcomes that are older than the first such record go by
//! [counts](ShardState::parting_by_counts).

mod proof;
mod recording;

pub use proof::Evidence;
pub(super) use recording::Recording;

use super::stored::Row;
use super::{
    ArchiveReader, Digest, LogIndex, LostHistory, OutcomeNumber, ShardState, Slot, Spelling,
    Trimmed, VisitRecord,
};
use bytes::Bytes;
use quorate_planted::planted;
use quorate_protocol::ledger::{Head, Record};
use quorate_protocol::proof::Receipt;
use quorate_protocol::stored::Unreadable;
use quorate_protocol::stream::Tag;
use quorate_protocol::{Birth, EpochNumber, Failure, Generation, Id, Link, Name};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

/// How many generations' ends are kept. Only the rule by [counts] reads them. If the fork lies more generations back, a
/// committee that rotated after it loses all its decisions that are older than the records of outcomes.
const MAX_ENDS: usize = 64;

/// Where a log's timeline and the fleet's part. Its fields are a stored layout.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Parting {
    /// The last outcome that both have.
    pub common: OutcomeNumber,
    /// The fleet's chains are proved to have every epoch that those outcomes name.
    pub shares_epochs: bool,
    /// The fleet has all that the log has marked as witnessed, and so the ending of each archived proposal.
    pub shares_ledger: bool,
}

/// What a log stores for a salvage into another timeline. Its fields are a stored layout.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(super) struct Abandoned {
    /// What the log had marked as witnessed at the end of each of its latest generations.
    pub ends: VecDeque<(Tag, Head)>,
    /// The salvage that is being applied need give no committee a new slot.
    pub keeps_slots: bool,
    pub cuts: Cuts,
}

#[derive(Default, Clone, Serialize, Deserialize)]
pub(super) struct Cuts(Vec<Cut>);

#[derive(Clone, Serialize, Deserialize)]
struct Cut {
    after: OutcomeNumber,
    last: OutcomeNumber,
    generations: BTreeSet<Generation>,
    /// A proposal's record does not say when it ended, so all of those generations' are hidden, or none.
    /// The chain still tells which have run.
    hides_proposals: bool,
}

impl Cuts {
    pub fn hide_outcome(&self, number: OutcomeNumber) -> bool {
        self.0.iter().any(|it| it.after < number && number <= it.last)
    }

    pub fn hide(&self, id: &Id, record: &[u8]) -> bool {
        let mut cuts = self.0.iter().filter(|it| it.generations.contains(&id.generation()));
        let is_cut = || Row::outcome_number_in(record).is_some_and(|it| self.hide_outcome(it));
        cuts.any(|it| it.hides_proposals && super::stored::is_proposal(record) || is_cut())
    }
}

impl ShardState {
    /// Whether an election in the log says that its timeline was given up, and no adoption has followed.
    pub fn is_given_up(&self) -> bool {
        self.saved.is_given_up
    }

    /// Compares the log with the fleet's ledger. None leaves just what is archived. An operator has said
    /// that they differ if it `is_given_up`, or if an election in the log says so.
    pub fn parting<V: Evidence>(
        &self,
        evidence: &V,
        is_given_up: bool,
    ) -> Result<Option<Parting>, V::Error> {
        let is_given_up = is_given_up || self.is_given_up();
        if !self.rules().proves_forks() || planted!("timelines-believe-counts") {
            return self.parting_by_counts(evidence, is_given_up);
        }
        let unrecordable = self.saved.recording.last_unrecordable;
        let proved = match self.parting_by_proof(evidence, is_given_up)? {
            Some(proved) if proved.common < unrecordable => proved,
            proved => return Ok(proved),
        };
        let archived = Parting {
            common: self.ended.archived(),
            shares_epochs: proved.shares_ledger,
            ..proved
        };
        let counted = self.parting_by_counts(evidence, is_given_up)?.unwrap_or(archived);
        let counted = Parting { common: counted.common.min(unrecordable), ..counted };
        Ok(Some(if counted.common > proved.common { counted } else { proved }))
    }

    /// Whether a salvage would drop any outcome up to this one, since it is not archived.
    pub(crate) fn has_unarchived(&self, last: OutcomeNumber) -> bool {
        self.ended.archived() < last
    }

    /// Leaves word of where the last generation has ended, for a log of a sibling.
    pub(super) fn record_end_of_generation(&mut self) {
        if let Some(end) =
            self.end_of_last_generation().filter(|_| self.rules().records_ends_of_generations())
        {
            let ends = &mut self.saved.abandoned.ends;
            ends.push_back((end.tag, self.saved.ledger.witnessed()));
            ends.drain(..ends.len().saturating_sub(MAX_ENDS));
            self.saved.ledger.append(Record::EndOfGeneration(end));
        } else {
            self.record_salvaged_outcomes();
        }
    }

    pub(super) fn apply_parting(&mut self, parting: Parting) {
        let Parting { common, shares_epochs, shares_ledger } = parting;
        if shares_ledger && self.ended.archived() <= common {
            return;
        }
        let mut generations = self.saved.recovery.used.clone();
        generations.insert(self.saved.generation);
        let abandoned = &mut self.saved.abandoned;
        let (last, hides_proposals) = (self.ended.last(), !shares_ledger);
        abandoned.cuts.0.push(Cut { after: common, last, generations, hides_proposals });
        abandoned.keeps_slots = shares_epochs;
    }
}

/// An archive without what its cuts hide. Its parts stay whole, since the feed must meet every number.
pub(super) struct Visible<'a, A>(pub &'a A, pub &'a Cuts);

impl<A: ArchiveReader> ArchiveReader for Visible<'_, A> {
    fn archived(&self, slot: Slot, id: &Id) -> Result<Option<Vec<u8>>, Failure> {
        Ok(self.0.archived(slot, id)?.filter(|record| !self.1.hide(id, record)))
    }

    fn archived_after(
        &self,
        slot: Slot,
        after: Option<&Id>,
        limit: usize,
    ) -> Result<Vec<(Id, Vec<u8>)>, Failure> {
        let (mut found, mut after) = (Vec::new(), after.copied());
        // A short page means the end.
        loop {
            let page = self.0.archived_after(slot, after.as_ref(), limit)?;
            let is_last = page.len() < limit;
            after = page.last().map(|(id, _)| *id);
            found.extend(page.into_iter().filter(|(id, record)| !self.1.hide(id, record)));
            if is_last || found.len() >= limit {
                found.truncate(limit);
                return Ok(found);
            }
        }
    }

    fn archived_page(
        &self,
        slot: Slot,
        after: Option<&Id>,
        limit: usize,
    ) -> Result<(super::lookup::Records, Option<Id>), Failure> {
        let (mut found, mut after) = (Vec::new(), after.copied());
        // What is hidden takes no place on the page.
        loop {
            let (page, end) = self.0.archived_page(slot, after.as_ref(), limit)?;
            let is_last = page.len() < limit;
            found.extend(page.into_iter().filter(|(id, record)| !self.1.hide(id, record)));
            if is_last || found.len() >= limit {
                return Ok((found, end));
            }
            after = end;
        }
    }

    fn referenced(
        &self,
        slot: Slot,
        key: &Digest,
        through: LogIndex,
    ) -> Result<Vec<(Id, Vec<u8>)>, Failure> {
        let mut found = self.0.referenced(slot, key, through)?;
        found.retain(|(id, record)| !self.1.hide(id, record));
        Ok(found)
    }

    fn may_be_referenced(
        &self,
        key: &Digest,
        spelling: Spelling,
        through: LogIndex,
    ) -> Result<bool, Failure> {
        self.0.may_be_referenced(key, spelling, through)
    }

    fn read_part_after(
        &self,
        after: LogIndex,
        visit: &mut VisitRecord<'_>,
    ) -> Result<Option<LogIndex>, Failure> {
        self.0.read_part_after(after, visit)
    }

    fn last_part_with(&self, slot: Slot, id: &Id) -> Result<LogIndex, Failure> {
        self.0.last_part_with(slot, id)
    }

    fn has_foreign_entry(&self, index: LogIndex) -> Failure {
        self.0.has_foreign_entry(index)
    }

    fn halts(&self, opened_at: LogIndex) -> Option<&super::HaltsIn> {
        self.0.halts(opened_at)
    }

    fn puts_off(&self) -> bool {
        self.0.puts_off()
    }

    fn confirm_batch(&self, index: LogIndex, hash: u64) -> Result<(), Failure> {
        self.0.confirm_batch(index, hash)
    }

    fn lacks_outcome(&self, number: OutcomeNumber) -> Failure {
        self.0.lacks_outcome(number)
    }

    fn links(
        &self,
        committee: Name,
        first: EpochNumber,
        last: EpochNumber,
    ) -> Result<Vec<Arc<Link>>, Failure> {
        self.0.links(committee, first, last)
    }

    fn births(&self) -> &[Birth] {
        self.0.births()
    }

    fn entry(&self, index: LogIndex) -> Result<Bytes, Failure> {
        self.0.entry(index)
    }

    fn is_whole(&self) -> bool {
        self.0.is_whole()
    }

    fn has_all_inherited(&self) -> Result<bool, Failure> {
        self.0.has_all_inherited()
    }

    fn trimmed(&self) -> Option<Trimmed> {
        self.0.trimmed()
    }

    fn first_part(&self) -> Result<LogIndex, Failure> {
        self.0.first_part()
    }

    fn lost(&self) -> Option<LostHistory> {
        self.0.lost()
    }

    fn unreadable(&self, why: Unreadable) -> Failure {
        self.0.unreadable(why)
    }

    fn receipt(&self, message: &[u8]) -> Receipt {
        self.0.receipt(message)
    }

    fn receipts(&self, messages: &[&[u8]]) -> Vec<Receipt> {
        self.0.receipts(messages)
    }
}
