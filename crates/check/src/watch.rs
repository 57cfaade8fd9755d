//! One watch of a committee, which starts while nothing is pending.
//!
//! It must tell one story in order: each epoch after the last, and each item's opening, under the
//! epoch then live, before its end. That shows a repeat or reordering at once. A gap that no later
//! event exposes shows when the watch claims to have told all.

use crate::item::Item;
use crate::record::{Cursor, Event, Micros, Outcome};
use crate::violation::{Checked, require};

pub(crate) struct Watch {
    cursor: Cursor,
    /// The last epoch that it told.
    pub live: u64,
}

impl Watch {
    pub fn new(cursor: Cursor, live: u64) -> Self {
        Self { cursor, live }
    }

    pub fn step(&mut self, event: &Event) -> Checked {
        require!(event.cursor > self.cursor, Watch, "{event:?} follows {:?}", self.cursor);
        self.cursor = event.cursor;
        Ok(())
    }

    pub fn resume_from(&mut self, cursor: Cursor) -> Checked {
        require!(cursor >= self.cursor, Watch, "the cursor moves back from {:?}", self.cursor);
        self.cursor = cursor;
        Ok(())
    }

    pub fn tell_epoch(&mut self, number: u64) -> Checked {
        let live = self.live;
        require!(number.checked_sub(1) == Some(live), Watch, "epoch {number} follows {live}");
        self.live = number;
        Ok(())
    }

    pub fn tell_item(&self, item: &mut Item, event: &Event, outcome: Outcome) -> Checked {
        let told = item.told.replace(outcome);
        let in_order = match outcome {
            Outcome::Open => told.is_none() && event.epoch == self.live,
            _ => told == Some(Outcome::Open),
        };
        require!(in_order, Watch, "{event:?} follows {told:?}, under epoch {}", self.live);
        Ok(())
    }
}

/// A watch must have told whatever was known of `item` by `time`.
pub(crate) fn check_told(item: &Item, time: Micros) -> Checked {
    let opened = item.accepted_at.is_some_and(|at| at <= time);
    require!(!opened || item.told.is_some(), Watch, "the watch skipped an opening");
    let ended = item.end.filter(|&(_, at)| at <= time).map(|(outcome, _)| outcome);
    require!(ended.is_none() || item.told == ended, Watch, "the watch skipped an end: {ended:?}");
    Ok(())
}
