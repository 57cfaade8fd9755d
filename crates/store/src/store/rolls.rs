//! When a new [roll](crate::roll) is written: once the heads have carried enough, or a copy is damaged.

use super::{Background, Store};
use crate::Error;
use crate::files::FileName;
use crate::job::Work;
use crate::roll::{COPIES, Roll, RollFile};
use quorate_planted::planted;
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

/// A roll is due once the heads since the last have together carried one item for each so many in it.
/// Rolls and heads then cost under a fiftieth of the log, even after a year of small segments.
const ITEMS_PER_CARRIED: usize = 16;
/// The most bytes that an item of a roll takes.
const ITEM_BYTES: u64 = 200;

#[derive(Default)]
pub(super) struct RollUpkeep {
    /// Whether to look again if a roll is due: the lists may have changed, or the disk may have gained room.
    pub may_be_due: bool,
    /// Damaged copies. None is mended: they go, once a new roll has taken over in the last two heads.
    pub spoilt: BTreeSet<FileName>,
    /// The copies that the catalog has let go, and the batch that did so.
    pub retiring: (Vec<FileName>, u64),
}

impl Store {
    /// From now on the store also writes what keeps its costs from growing with its age: rolls, and lists
    /// of the committees in each archive file. Release 0.9.0 cannot open it then.
    pub fn write_summaries(&mut self) {
        self.dir.writes_summaries = true;
    }

    pub(super) fn place_roll(&mut self) -> Option<(Background, Work)> {
        let rolls = self.log.catalog.rolls;
        if !std::mem::take(&mut self.rolls.may_be_due)
            || rolls.is_none() && !self.dir.writes_summaries
        {
            return None;
        }
        let is_spoilt = |file: RollFile| file.names().any(|it| self.rolls.spoilt.contains(&it));
        let must_renew = rolls.is_some_and(|it| is_spoilt(it.newest));
        if !must_renew && !self.rolls.spoilt.is_empty() {
            self.log.roll_over();
        }
        let roll = Roll::of(&self.log.catalog);
        let items = roll.items();
        let carried = self.log.carried_items + items.saturating_sub(self.log.roll.items());
        let is_worth_it = items >= self.options.least_rolled_items
            && carried > 1
            && carried * ITEMS_PER_CARRIED >= items;
        // Without a new roll the heads merely carry more, so a full disk frees itself as before.
        let has_room = || self.dir.can_spare(COPIES * ITEM_BYTES * items as u64).unwrap_or(false);
        if !(must_renew || is_worth_it && has_room()) {
            return None;
        }
        let (number, roll) = (self.next_file, Arc::new(roll));
        self.next_file += COPIES;
        Some((Background::Rolling(number, roll.clone()), Work::Roll(number, roll)))
    }

    pub(super) fn finish_roll(&mut self, result: io::Result<RollFile>) -> Result<(), Error> {
        let Some(Background::Rolling(number, roll)) = self.background.take() else {
            panic!("the job is another store's");
        };
        match result.map_err(Error::from) {
            Ok(file) => {
                self.log.stage_roll(file, roll);
                self.collect_garbage();
                self.prune_rolls();
                self.rolls.may_be_due = true;
                Ok(())
            }
            Err(error) => {
                self.garbage.discard((number..number + COPIES).map(FileName::Roll));
                // Nothing waits for it, so a full disk need not hold up the log.
                if matches!(error, Error::Full) { Ok(()) } else { Err(error) }
            }
        }
    }

    /// Call this when a batch has been closed. Until a new segment has a batch, recovery takes the rollover
    /// back, and then needs the roll which that let go. So such a roll stays for one more batch.
    pub(super) fn retire_rolls(&mut self) {
        let (closed, (retiring, batch)) = (self.durable() + 1, &mut self.rolls.retiring);
        if closed > *batch {
            self.garbage.release(self.log.staged(), std::mem::take(retiring));
        }
        let rolls = self.log.catalog.take_released_rolls();
        if planted!("roll-deleted-early") {
            self.garbage.release(self.log.staged(), rolls);
        } else if !rolls.is_empty() {
            (*retiring, *batch) = (rolls, closed);
            self.log.write_another_batch();
        }
    }

    /// Counts the damaged copies that have just been let go as repaired.
    pub(super) fn prune_rolls(&mut self) {
        let (catalog, spoilt) = (&self.log.catalog, &mut self.rolls.spoilt);
        let gone = spoilt.extract_if(.., |name| catalog.roll(*name).is_none()).count();
        if gone > 0 {
            self.repairs.repaired += gone as u64;
            self.repairs.replaced_by = self.staged();
        }
    }
}
