//! The decisions that release 0.1.0 archived. They have no numbers, so the feed begins with them in
//! the order of the archive, by committee and id, which is the same on every replica.

use crate::state::lookup::Item;
use crate::state::stored::Row;
use crate::state::streams::Chosen;
use crate::state::{ArchiveReader, ShardState, Slot};
use quorate_protocol::{Epoch, Failure, Id, Millis, Name};
use std::sync::Arc;

const PAGE_RECORDS: usize = 1024;
const PAGE_COMMITTEES: usize = 64;

type Place = (Name, Id);

pub(in crate::state) struct Inherited {
    /// The committees to read, in the order of their names, each with its live epoch. There is one more than a page
    /// reads, if there are that many.
    committees: Vec<(Slot, Arc<Epoch>)>,
    after: Option<Place>,
    /// Release 0.1.0 archived a decision only once its request was too late.
    submitted_by_ms: Millis,
}

impl ShardState {
    /// What follows `after`, unless the shard has inherited nothing, or the retention has taken it.
    /// That takes all of it at once, and before anything else.
    pub(in crate::state) fn inherited(
        &self,
        after: Option<Place>,
        wanted: impl Fn(Slot) -> Option<Arc<Epoch>>,
    ) -> Option<Inherited> {
        let submitted_by_ms = self.saved.retention.inherited.submit_by_ms;
        if submitted_by_ms == 0 || self.forgotten_before() > 0 {
            return None;
        }
        let slots = (0..self.saved.committees.len() as u32).map(Slot);
        let mut committees = Vec::from_iter(slots.filter_map(|slot| Some((slot, wanted(slot)?))));
        committees.retain(|(_, live)| after.is_none_or(|(name, _)| live.committee() >= name));
        committees.sort_unstable_by_key(|(_, live)| live.committee());
        committees.truncate(PAGE_COMMITTEES + 1);
        Some(Inherited { committees, after, submitted_by_ms })
    }
}

impl Inherited {
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.committees.iter().map(|(slot, _)| *slot)
    }

    pub fn committees(&self) -> impl Iterator<Item = Name> {
        self.committees.iter().map(|(_, live)| live.committee())
    }

    /// Reads the decisions for one page. Also returns the place after them, unless they are the last.
    pub fn choose(
        &self,
        archive: &impl ArchiveReader,
    ) -> Result<(Vec<Chosen>, Option<Place>), Failure> {
        let (mut chosen, mut room) = (Vec::new(), PAGE_RECORDS);
        for (nth, (slot, live)) in self.committees.iter().enumerate() {
            let name = live.committee();
            let after = self.after.filter(|(of, _)| *of == name).map_or(Id::ZERO, |(_, id)| id);
            if nth == PAGE_COMMITTEES {
                return Ok((chosen, Some((name, after))));
            }
            let records = archive.archived_after(*slot, Some(&after), room)?;
            for (id, record) in
                records.iter().filter(|(id, _)| id.submit_by_ms() <= self.submitted_by_ms)
            {
                let item =
                    Item::decode(*slot, id, record).map_err(|why| archive.unreadable(why))?;
                if let (Item::Decision(decision), None) = (item, Row::outcome_number_in(record)) {
                    chosen.push(Chosen::new(0, *decision, live.clone()));
                }
                room -= 1;
                if room == 0 {
                    return Ok((chosen, Some((name, *id))));
                }
            }
        }
        Ok((chosen, None))
    }
}
