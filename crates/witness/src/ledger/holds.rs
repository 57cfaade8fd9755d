//! Where each committee's holds are. They form a list on disk, so memory holds only its end.

use super::format::{Entry, unreadable};
use super::view::View;
use crate::Error;
use quorate_protocol::Epoch;
use quorate_protocol::ledger::{Hold, Record};

impl View<'_> {
    /// Whether the ledger has every hold. It does not below level 8, or from a restore until proving has closed.
    pub fn has_every_hold(&self) -> bool {
        let said = |record: &Record| match record {
            Record::HoldsRecorded(are_recorded) => Some(*are_recorded),
            _ => None,
        };
        self.directory.landmarks(0, self.entries()).rev().find_map(said).unwrap_or(false)
    }

    /// The recorded holds that stand under a committee's `live` epoch, the oldest first. A subject may
    /// appear twice. It gives nothing if it would have to read over `most` records.
    pub fn holds(&self, live: &Epoch, most: usize) -> Result<Option<Vec<Hold>>, Error> {
        let (mut index, mut all) =
            (self.directory.added.holds.newest(&live.committee()), Vec::new());
        let mut left = most;
        while index > 0 {
            let Some(fewer) = left.checked_sub(1) else { return Ok(None) };
            let Entry { header, record: Record::Hold(hold) } =
                Entry::read(self.store, self.shard, index)?
            else {
                return Err(unreadable(format!("record {index} should be a hold")));
            };
            if hold.epoch < Hold::first_epoch_under(live) {
                break;
            }
            all.extend((index <= self.entries()).then_some(*hold));
            (index, left) = (header.earlier.parent, fewer);
        }
        all.reverse();
        Hold::keep_standing(&mut all, live);
        Ok(Some(all))
    }
}
