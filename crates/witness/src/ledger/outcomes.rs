//! Where the records of a shard's outcomes are. A busy shard adds half a million a year, so they form a skip
//! list on disk. Memory holds only its end, and any one of them is found in O(log² n) reads.

use super::format::{Entry, unreadable};
use super::view::View;
use crate::Error;
use quorate_protocol::GenerationCause::Origin;
use quorate_protocol::ledger::{Record, Rung};
use quorate_protocol::stream::Tag;
use std::ops::Range;

impl View<'_> {
    /// The numbers of the records of outcomes that one generation has added. A generation that has no
    /// birth here is taken for the one that ran before the first birth.
    pub fn outcome_records(&self, generation: Tag) -> Result<Range<u64>, Error> {
        let births = self.directory.births(self.entries()).filter(|(_, it)| it.cause != Origin);
        let births = Vec::from_iter(births);
        let own = births.iter().position(|(_, it)| Tag::from(it.id()) == generation);
        let next = births.get(own.map_or(0, |at| at + 1));
        let number_after = |index| -> Result<u64, Error> {
            let last = self.directory.outcomes_within(self.store, self.shard, index)?;
            Ok(last.map_or(1, |it| it.number + 1))
        };
        let first = own.map_or(Ok(1), |at| number_after(births[at].0))?;
        Ok(first..number_after(next.map_or(self.entries(), |(index, _)| *index))?)
    }

    /// The position and the hashes of the record of outcomes with this number.
    pub fn outcome_record(&self, number: u64) -> Result<(u64, Box<[Rung]>), Error> {
        let missing = || unreadable(format!("shard {} lacks outcomes record {number}", self.shard));
        let newest = self.directory.added.outcomes.ok_or_else(missing)?;
        let index = newest.numbered(self.store, self.shard, number)?.ok_or_else(missing)?.index;
        match Entry::read(self.store, self.shard, index)? {
            Entry { header, record: Record::Outcomes(rungs) } => {
                Ok((header.prefix(index).head.length, rungs))
            }
            _ => Err(missing()),
        }
    }
}
