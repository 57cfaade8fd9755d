//! Where a prefix of a ledger ends in the store.
//!
//! [Ticks](Record::Ticks) take no entry. So a record has a *position* in the ledger, and any other than a
//! tick also has an *index* in the store. Each entry says how many ticks came before it.

use quorate_protocol::ShardId;
use quorate_protocol::ledger::{Head, Record};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

use super::format::{Header, Stored};
use crate::Error;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Ticks {
    pub all: u64,
    /// The ticks since the last other record.
    pub run: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Prefix {
    pub head: Head,
    pub ticks: Ticks,
}

impl Prefix {
    pub const EMPTY: Self = Self::ending_in_entry(Head::EMPTY, 0);

    pub const fn ending_in_entry(head: Head, index: u64) -> Self {
        Self { head, ticks: Ticks { all: head.length - index, run: 0 } }
    }

    pub fn up_to_entry(store: &impl Stored, shard: ShardId, index: u64) -> Result<Self, Error> {
        Ok(if index == 0 { Self::EMPTY } else { Header::read(store, shard, index)?.prefix(index) })
    }

    /// The prefix of that length. It reads least if the `known` ones are near, and one must reach it.
    pub fn find(
        store: &impl Stored,
        shard: ShardId,
        known: &[Self],
        length: u64,
    ) -> Result<Self, Error> {
        let longer = known.iter().filter(|it| it.head.length >= length);
        let above = longer.min_by_key(|it| it.head.length).expect("one reaches it");
        if above.without_run().head.length <= length {
            return Ok(above.without_run().ticking_to(length));
        }
        let shorter = known.iter().filter(|it| it.head.length < length);
        let mut below = *shorter.max_by_key(|it| it.head.length).unwrap_or(&Self::EMPTY);
        // These bound the index of its last entry. With no ticks between the two, they meet.
        let mut least = below.entries().max(length.saturating_sub(above.without_run().ticks.all));
        let mut most = (above.entries() - 1).min(length - below.ticks.all);
        while least < most {
            let middle = Self::up_to_entry(store, shard, (least + most).div_ceil(2))?;
            match middle.head.length <= length {
                true => (least, below) = (middle.entries(), middle),
                false => most = middle.entries() - 1,
            }
        }
        if below.entries() < least {
            below = Self::up_to_entry(store, shard, least)?;
        }
        Ok(below.ticking_to(length))
    }

    pub fn entries(self) -> u64 {
        self.head.length - self.ticks.all
    }

    pub fn without_run(self) -> Self {
        Self::ending_in_entry(self.head.before_ticks(self.ticks.run), self.entries())
    }

    pub fn ticking_to(self, length: u64) -> Self {
        let (Ticks { all, run }, more) = (self.ticks, length - self.head.length);
        let head = self.head.after(&Record::Ticks(more));
        Self { head, ticks: Ticks { all: all + more, run: run + more } }
    }
}

/// The runs that are not wholly witnessed, each with the position of its last tick. So a prefix that
/// passes the gate is placed without a read, which damage could fail.
#[derive(Default)]
pub(super) struct Runs(VecDeque<(u64, Ticks)>);

impl Runs {
    /// Takes a prefix that an entry follows.
    pub fn close(&mut self, before: Prefix) {
        self.0.extend((before.ticks.run > 0).then_some((before.head.length, before.ticks)));
    }

    pub fn forget_before(&mut self, length: u64) {
        self.0.drain(..self.0.partition_point(|(last, _)| *last < length));
        if self.0.is_empty() {
            self.0.shrink_to_fit();
        }
    }

    pub fn truncate(&mut self, length: u64) {
        self.0.retain(|(last, _)| *last < length);
    }

    /// The ticks in the prefix of this length, which must lie from the witnessed one up to `end`.
    pub fn ticks_at(&self, length: u64, end: Prefix) -> Ticks {
        let next = self.0.get(self.0.partition_point(|(last, _)| *last < length));
        let (last, Ticks { all, run }) = next.copied().unwrap_or((end.head.length, end.ticks));
        let later = run.min(last - length);
        Ticks { all: all - later, run: run - later }
    }
}
