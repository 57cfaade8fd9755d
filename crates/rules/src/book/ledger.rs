//! The shard's own end of its ledger: the records that the fleet may not hold yet.

use super::Salvage;
use crate::ledger::{Ballot, Head, Placement, Record};
use crate::{Link, NodeId};
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, sync::Arc};

#[derive(Serialize, Deserialize)]
pub struct Ledger {
    ballot: Ballot,
    needs_sweep: bool,
    /// Whether a majority of the fleet has accepted `ballot`.
    established: bool,
    witnessed: Head,
    /// The records after `witnessed`, each with the head that it makes.
    tail: VecDeque<(Head, Record)>,
    placement: Placement,
    roster_version: u64,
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
        }
    }

    /// The ballot to publish under, unless the witnesses must be swept first.
    pub fn ballot(&self) -> Option<Ballot> {
        (!self.needs_sweep).then_some(self.ballot)
    }

    /// Whether a new leader may serve without first hearing from the fleet.
    pub fn is_established(&self) -> bool {
        self.established && !self.needs_sweep
    }

    /// The prefix that the log has marked as witnessed. A leader may know of more.
    pub fn witnessed(&self) -> Head {
        self.witnessed
    }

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

    /// Whether nothing of `other` is missing here.
    pub fn extends(&self, other: Head) -> bool {
        other.length < self.witnessed.length || self.head_at(other.length) == Some(other)
    }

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

    pub(super) fn links(&self) -> impl Iterator<Item = &Arc<Link>> {
        self.tail.iter().filter_map(
            |(_, record)| if let Record::Link(link) = record { Some(link) } else { None },
        )
    }

    pub fn placement(&self) -> &Placement {
        &self.placement
    }

    pub fn roster_version(&self) -> u64 {
        self.roster_version
    }

    /// After an election by every replica, the log may be older than what was reported.
    pub fn require_sweep(&mut self) {
        self.needs_sweep = true;
    }

    /// Records the voters, if they have changed.
    pub fn place(&mut self, placement: Placement) {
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
        let head = self.head().after(&record);
        self.tail.push_back((head, record));
        head.length
    }

    pub(super) fn witness_by(&mut self, roster_version: u64) {
        if roster_version > self.roster_version {
            self.roster_version = roster_version;
            self.append(Record::Witnesses(roster_version));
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
        for record in &salvage.tail {
            self.append(record.clone());
        }
        self.head().length
    }
}
