//! The *active mark*: how much of a ledger its shard has put into force.
//!
//! A shard may go on under a committee's old epoch while the link to the next is witnessed. Such a link is
//! *sealed*, and a fallback read must not show it, or the shard would then show the older epoch. So from the
//! record [`Record::Sealing`] on, nothing is shown past the mark, and nothing at all before a sure majority
//! has a mark that covers it.
//!
//! The mark is only in memory. A witness that restarts is unsure, and gets the leader's as it catches up.

use quorate_planted::planted;
use quorate_protocol::ShardId;
use quorate_protocol::ledger::{Head, Record};

use super::{Ledger, Ledgers};

#[derive(Clone, Copy)]
pub(super) struct Active {
    /// The end of the active part, which is a prefix of what is stored.
    mark: Head,
    /// A sure majority has a mark of this length, as a wave from this node has seen.
    spread: u64,
}

impl Active {
    pub const NOTHING: Self = Self { mark: Head::EMPTY, spread: 0 };

    /// Raises the mark to a record that begins sealing or changes the witnesses. A shard has no seal when it appends
    /// one of these, so no mark need pass from one roster to the next.
    pub fn follow(&mut self, head: Head, record: &Record) {
        let changes_roster = matches!(record, Record::Witnesses(_));
        if *record == Record::Sealing || changes_roster && !planted!("seal-roster-drops-the-mark") {
            self.mark = head;
        }
    }

    pub fn truncate(&mut self, common: Head) {
        self.mark = shorter(self.mark, common);
    }
}

/// The shorter of two prefixes of one ledger.
pub(crate) fn shorter(one: Head, other: Head) -> Head {
    std::cmp::min_by_key(one, other, |it| it.length)
}

pub(crate) fn longer(one: Head, other: Head) -> Head {
    std::cmp::max_by_key(one, other, |it| it.length)
}

impl Ledger {
    pub fn has_seals(&self) -> bool {
        self.directory.landmarks(0, u64::MAX).any(|it| *it == Record::Sealing)
    }

    pub fn mark(&self) -> Head {
        self.active.mark
    }

    /// Whether the first `length` records may have a change that a sure majority does not know to be active.
    pub fn may_hide_a_change(&self, length: u64) -> bool {
        self.active.spread < self.passage.last_change.min(length) && self.has_seals()
    }
}

impl Ledgers {
    /// Raises the mark to `head`, which the local copy must hold.
    pub fn raise_mark(&mut self, shard: ShardId, head: Head) {
        let mark = &mut self.ledgers[shard as usize].active.mark;
        *mark = longer(*mark, head);
    }

    pub fn note_spread(&mut self, shard: ShardId, length: u64) {
        let spread = &mut self.ledgers[shard as usize].active.spread;
        *spread = length.max(*spread);
    }
}
