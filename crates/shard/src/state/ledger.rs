//! The shard's own end of its ledger: the records that the fleet may not hold yet.
//!
//! A *ledger* is a shard's short record of its epochs, placements and generations, which every node stores.
//! Replicas append to it as they apply the log, and the leader publishes the new records to the witnesses.

use super::{Excuse, Salvage};
use quorate_protocol::ledger::{Ballot, EntryId, Head, Placement, Record};
use quorate_protocol::{Link, NodeId};
use std::{collections::VecDeque, sync::Arc};

/// A shard's own copy of its ledger, and how much of it the fleet has witnessed.
#[derive(Clone)]
pub struct Ledger {
    pub(super) ballot: Ballot,
    pub(super) needs_sweep: bool,
    /// Whether a majority of the fleet has accepted `ballot`.
    pub(super) established: bool,
    pub(super) witnessed: Head,
    /// The records after `witnessed`, each with the head that it makes.
    pub(super) tail: VecDeque<(Head, Record)>,
    pub(super) placement: Placement,
    pub(super) roster_version: u64,
    /// Absent until the shard leaves the rules of the first release, whose ledgers have no marks.
    pub(super) marks: Option<Marks>,
}

/// A term's first record is a mark. Two terms can write the same link, each after other entries,
/// so without it a ledger would not tell which of their logs it belongs to.
#[derive(Default, Clone)]
pub(super) struct Marks {
    /// The entry that is being applied, or was last.
    pub entry: EntryId,
    /// The position of its term's first mark.
    pub first_of_term: Option<u64>,
    /// An ending waits for a mark, which must therefore be the next record.
    pub is_owed: bool,
    /// Whether a term's later marks are ticks. Each entry sets this, so it is not stored.
    pub has_ticks: bool,
}

impl Default for Ledger {
    fn default() -> Self {
        Self::new(&[])
    }
}

impl Ledger {
    pub(super) fn new(founders: &[NodeId]) -> Self {
        Self {
            ballot: Ballot::default(),
            needs_sweep: true,
            established: false,
            witnessed: Head::EMPTY,
            tail: VecDeque::new(),
            placement: Placement::first(0, founders),
            roster_version: 0,
            marks: None,
        }
    }

    /// The ballot to publish under, unless the witnesses must be swept first.
    pub fn ballot(&self) -> Option<Ballot> {
        (!self.needs_sweep).then_some(self.ballot)
    }

    /// Whether the last sweep that this log adopted came before the one that won `ballot`.
    pub fn predates(&self, ballot: Ballot) -> bool {
        self.ballot < ballot
    }

    /// Whether a new leader may serve without first hearing from the fleet.
    pub fn is_established(&self) -> bool {
        self.established && !self.needs_sweep
    }

    /// The prefix that the log has marked as witnessed. A leader may know of more.
    pub fn witnessed(&self) -> Head {
        self.witnessed
    }

    /// The end of the ledger, witnessed or not.
    pub fn head(&self) -> Head {
        self.tail.back().map_or(self.witnessed, |(head, _)| *head)
    }

    /// The head at `length`, if that is from the witnessed prefix on.
    pub fn head_at(&self, length: u64) -> Option<Head> {
        match length.checked_sub(self.witnessed.length)? {
            0 => Some(self.witnessed),
            past => self.tail.get(past as usize - 1).map(|(head, _)| *head),
        }
    }

    /// The record at `position`, unless the log has marked it as witnessed.
    pub(super) fn record_at(&self, position: u64) -> Option<&Record> {
        let past = position.checked_sub(self.witnessed.length + 1)?;
        self.tail.get(past as usize).map(|(_, record)| record)
    }

    /// Whether nothing of `other` is missing here.
    pub fn extends(&self, other: Head) -> bool {
        other.length < self.witnessed.length || self.head_at(other.length) == Some(other)
    }

    /// The unwitnessed records past `length`.
    pub fn records_after(&self, length: u64) -> impl Iterator<Item = &Record> {
        self.tail.iter().filter(move |(head, _)| head.length > length).map(|(_, record)| record)
    }

    /// Whether a change of placement lies past `length`.
    pub fn moves_after(&self, length: u64) -> bool {
        self.records_after(length).any(|record| matches!(record, Record::Placement(_)))
    }

    /// Whether a change of witnesses lies past `length`.
    pub fn changes_witnesses_after(&self, length: u64) -> bool {
        self.records_after(length).any(|record| matches!(record, Record::Witnesses(_)))
    }

    /// Whether an excuse lies past `length`.
    pub fn excuses_after(&self, length: u64) -> bool {
        self.records_after(length).any(|record| matches!(record, Record::Excused(_)))
    }

    /// No change of the roster lies past this position.
    pub fn roster_position(&self) -> u64 {
        let is_change = |it: &Record| matches!(it, Record::Roster(_) | Record::RosterReceipt(_));
        let last = self.tail.iter().rfind(|(_, record)| is_change(record));
        last.map_or(self.witnessed, |(head, _)| *head).length
    }

    /// Whether a record of outcomes lies past `length`.
    pub fn records_outcomes_after(&self, length: u64) -> bool {
        self.records_after(length).any(|record| matches!(record, Record::Outcomes(_)))
    }

    pub(super) fn links(&self) -> impl Iterator<Item = &Arc<Link>> {
        self.tail.iter().filter_map(
            |(_, record)| if let Record::Link(link) = record { Some(link) } else { None },
        )
    }

    /// The voters that it last recorded.
    pub fn placement(&self) -> &Placement {
        &self.placement
    }

    /// The roster that witnesses it.
    pub fn roster_version(&self) -> u64 {
        self.roster_version
    }

    /// After an election by every replica, the log may be older than what was reported.
    pub(super) fn require_sweep(&mut self) {
        self.needs_sweep = true;
    }

    /// Records the voters, if they have changed.
    pub(super) fn place(&mut self, placement: Placement) {
        let Placement { lineage, voters, outgoing, .. } = &self.placement;
        if (lineage, voters, outgoing)
            != (&placement.lineage, &placement.voters, &placement.outgoing)
        {
            self.append(Record::Placement(placement.clone()));
            self.placement = placement;
        }
    }

    /// Returns the record's position.
    pub(super) fn append(&mut self, record: Record) -> u64 {
        if self.marks.as_ref().is_some_and(|it| it.is_owed || it.first_of_term.is_none()) {
            self.mark();
        }
        self.push(record)
    }

    fn push(&mut self, record: Record) -> u64 {
        let head = self.head().after(&record);
        self.tail.push_back((head, record));
        head.length
    }

    pub(super) fn has_marks(&self) -> bool {
        self.marks.is_some()
    }

    /// Must come before each entry is applied.
    pub(super) fn enter(&mut self, entry: EntryId, has_ticks: bool) {
        let Some(marks) = &mut self.marks else { return };
        marks.has_ticks = has_ticks;
        if std::mem::replace(&mut marks.entry, entry).term != entry.term {
            marks.first_of_term = None;
        }
    }

    fn marks_mut(&mut self) -> &mut Marks {
        self.marks.as_mut().expect("only the first release has no marks")
    }

    /// Returns the mark's position.
    pub(super) fn mark(&mut self) -> u64 {
        let Marks { entry, first_of_term, has_ticks, .. } = *self.marks_mut();
        let is_tick = has_ticks && first_of_term.is_some();
        let position = self.push(if is_tick { Record::Ticks(1) } else { Record::Mark(entry) });
        let marks = self.marks_mut();
        marks.first_of_term.get_or_insert(position);
        marks.is_owed = false;
        position
    }

    /// Whether an ending waits for a mark that nobody has logged.
    pub fn owes_mark(&self) -> bool {
        self.marks.as_ref().is_some_and(|marks| marks.is_owed)
    }

    /// Returns the position that the mark will have.
    pub(super) fn owe_mark(&mut self) -> u64 {
        self.marks_mut().is_owed = true;
        self.head().length + 1
    }

    /// The position that this term's first mark has, or will have.
    pub(super) fn mark_of_term(&self) -> u64 {
        let first = self.marks.as_ref().map_or(Some(0), |marks| marks.first_of_term);
        first.unwrap_or(self.head().length + 1)
    }

    /// Whether no record shows the term of the last entry.
    pub fn lacks_mark_of_term(&self) -> bool {
        self.mark_of_term() > self.head().length
    }

    pub(super) fn owe_mark_of_term(&mut self) -> u64 {
        self.marks_mut().first_of_term.unwrap_or_else(|| self.owe_mark())
    }

    /// A position that reveals every record but the marks, the hashes and the excuses, which no answer shows.
    /// Nor does any show a sealed link.
    pub(super) fn last_change(&self, is_sealed: impl Fn(u64) -> bool) -> u64 {
        use Record::{Excused, Mark, Outcomes, Ticks};
        let last = self.tail.iter().rfind(|(head, record)| {
            !matches!(record, Mark(_) | Ticks(_) | Outcomes(_) | Excused(_))
                && !is_sealed(head.length)
        });
        last.map_or(0, |(head, _)| head.length)
    }

    pub(super) fn witness_by(&mut self, roster_version: u64) {
        if roster_version > self.roster_version {
            self.roster_version = roster_version;
            self.append(Record::Witnesses(roster_version));
        }
    }

    pub(super) fn excuse(&mut self, Excuse { roster_version, nodes }: Excuse) {
        if roster_version == self.roster_version {
            self.append(Record::Excused(nodes));
        }
    }

    pub(super) fn mark_witnessed(&mut self, ballot: Ballot, length: u64) {
        if let Some(head) = self.head_at(length).filter(|_| ballot == self.ballot) {
            self.tail.drain(..(head.length - self.witnessed.length) as usize);
            (self.witnessed, self.established) = (head, true);
        }
    }

    pub(super) fn adopt(&mut self, ballot: Ballot, placement: Placement) {
        (self.ballot, self.needs_sweep, self.established) = (ballot, false, false);
        self.place(placement);
    }

    /// Becomes the witnesses' ledger, and returns its length.
    pub(super) fn replace(&mut self, salvage: &Salvage) -> u64 {
        self.witnessed = salvage.witnessed;
        self.placement = salvage.placement.clone();
        self.roster_version = salvage.roster_version;
        self.tail.clear();
        for record in &salvage.rest.tail {
            self.push(record.clone());
        }
        self.marks.iter_mut().for_each(|marks| marks.first_of_term = None);
        self.head().length
    }
}
