//! Decisions that have ended, on their way to the archive.
//!
//! A decision is encoded once, when anyone may be told its outcome, and is given the next *outcome
//! number*. The bytes go into blocks that never change once they are full, so a checkpoint or a
//! history page takes them along without copying. Each checkpoint archives one range of numbers.

use super::Slot;
use super::decision::Decision;
use super::ids::IdIndex;
use super::stored::Row;
use quorate_protocol::stream::OutcomesHash;
use quorate_protocol::{Id, Millis};
use std::collections::VecDeque;
use std::sync::Arc;

const BLOCK_BYTES: usize = 32 << 10;

/// Counts a shard's outcomes from 1, in the same order on every replica.
pub type OutcomeNumber = u64;

/// Rows with consecutive outcome numbers.
#[derive(Default, Clone)]
pub(super) struct Block {
    /// The number before that of the first row.
    after: OutcomeNumber,
    rows: u64,
    bytes: Vec<u8>,
}

impl Block {
    pub fn rows(&self) -> impl Iterator<Item = (OutcomeNumber, Row<'_>)> {
        (self.after + 1..).zip(Row::all_in(&self.bytes))
    }

    fn last(&self) -> OutcomeNumber {
        self.after + self.rows
    }
}

#[derive(Clone, Copy, PartialEq)]
struct Position {
    /// Counts every block that there has been, and wraps.
    block: u32,
    offset: u32,
}

#[derive(Default)]
pub(super) struct Ended {
    /// The first may be archived already. They stay for a moment, since late votes ask for them.
    full: VecDeque<Arc<Block>>,
    first_block: u32,
    filling: Block,
    /// The last outcome that a checkpoint has taken, or a salvage dropped.
    archived: OutcomeNumber,
    /// For each checkpoint whose outcomes are still in memory, its stamp and the last of them.
    stamps: VecDeque<(u64, OutcomeNumber)>,
    by_id: Option<IdIndex<Position>>,
}

impl Ended {
    /// Holds nothing. The next outcome follows `archived`.
    pub fn after(archived: OutcomeNumber) -> Self {
        Self { archived, filling: Block { after: archived, ..Block::default() }, ..Self::default() }
    }

    pub fn last(&self) -> OutcomeNumber {
        self.filling.last()
    }

    pub fn archived(&self) -> OutcomeNumber {
        self.archived
    }

    /// The last outcome that is not in memory.
    pub fn forgotten(&self) -> OutcomeNumber {
        self.full.front().map_or(&self.filling, |block| block).after
    }

    pub fn push(
        &mut self,
        decision: &Decision,
        hash_before: Option<OutcomesHash>,
        opens_since_ms: Option<Millis>,
    ) {
        let number = self.last() + 1;
        self.append(&decision.id, |to| match hash_before {
            Some(before) => Row::encode_hashed(decision, number, before, opens_since_ms, to),
            None => Row::encode(decision, number, to),
        });
    }

    /// Takes back a row that a checkpoint held.
    pub fn push_row(&mut self, row: Row<'_>) {
        self.append(row.id(), |to| to.extend_from_slice(row.as_bytes()));
    }

    fn append(&mut self, id: &Id, write: impl FnOnce(&mut Vec<u8>)) {
        let block = self.first_block.wrapping_add(self.full.len() as u32);
        let offset = self.filling.bytes.len() as u32;
        self.by_id.iter_mut().for_each(|index| index.insert(id, Position { block, offset }));
        write(&mut self.filling.bytes);
        self.filling.rows += 1;
        // Short of the whole size, so that the last row rarely doubles the allocation.
        if self.filling.bytes.len() >= BLOCK_BYTES - 256 {
            self.close_block();
            self.filling.bytes.reserve_exact(BLOCK_BYTES);
        }
    }

    fn close_block(&mut self) {
        let next = Block { after: self.last(), ..Block::default() };
        self.full.push_back(Arc::new(std::mem::replace(&mut self.filling, next)));
    }

    /// The blocks that hold every outcome after `after` that is in memory.
    pub fn blocks_after(&self, after: OutcomeNumber) -> Vec<Arc<Block>> {
        let full = self.full.iter().filter(|block| block.last() > after).cloned();
        full.chain([Arc::new(self.filling.clone())]).collect()
    }

    /// The outcomes after `after`, if they are all in memory.
    pub fn rows_after(
        &self,
        after: OutcomeNumber,
    ) -> Option<impl Iterator<Item = (OutcomeNumber, Row<'_>)>> {
        let later = self.full.range(self.full.partition_point(|block| block.last() <= after)..);
        let mut blocks = later.map(|block| &**block).chain([&self.filling]).peekable();
        let is_whole = blocks.peek()?.after <= after;
        is_whole
            .then(|| blocks.flat_map(Block::rows).skip_while(move |(number, _)| *number <= after))
    }

    /// The last outcome in memory that a checkpoint with a lower stamp has taken.
    pub fn archived_before(&self, stamp: u64) -> Option<OutcomeNumber> {
        self.stamps.iter().rfind(|it| it.0 < stamp).map(|it| it.1)
    }

    /// Notes that a checkpoint with this stamp takes the outcomes up to `last`.
    pub fn archive(&mut self, last: OutcomeNumber, stamp: u64) {
        self.archived = last.clamp(self.archived, self.last());
        self.stamps.push_back((stamp, self.archived));
        if self.filling.rows > 0 {
            self.close_block();
        }
    }

    /// Frees what was archived up to `last`.
    pub fn forget(&mut self, last: OutcomeNumber) {
        let last = last.min(self.archived);
        while self.full.pop_front_if(|block| block.last() <= last).is_some() {
            self.first_block = self.first_block.wrapping_add(1);
        }
        let forgotten = self.forgotten();
        self.stamps.retain(|it| it.1 > forgotten);
        let (first, kept) = (self.first_block, self.full.len() as u32);
        if let Some(index) = &mut self.by_id {
            index.retain(|position| position.block.wrapping_sub(first) <= kept);
        }
    }

    pub fn set_indexed(&mut self, is_wanted: bool) {
        self.by_id = is_wanted.then(IdIndex::default);
        let Some(index) = &mut self.by_id else { return };
        let blocks = self.full.iter().map(|block| &**block).chain([&self.filling]);
        for (nth, block) in (0..).zip(blocks) {
            let mut position = Position { block: self.first_block.wrapping_add(nth), offset: 0 };
            for (_, row) in block.rows() {
                index.insert(row.id(), position);
                position.offset += row.as_bytes().len() as u32;
            }
        }
    }

    /// Where the id would be noted, for a caller that prefetches.
    pub fn in_index(&self, id: &Id) -> Option<&impl Sized> {
        self.by_id.as_ref().and_then(|index| index.home(index.hash(id)))
    }

    pub fn find(&self, slot: Slot, id: &Id) -> Option<Decision> {
        let row_at = |Position { block, offset }| {
            let nth = block.wrapping_sub(self.first_block) as usize;
            let block = self.full.get(nth).map_or(&self.filling, |block| block);
            Row::all_in(&block.bytes[offset as usize..]).next()
        };
        let index = self.by_id.as_ref().expect("only a leader is asked");
        let row = index.candidates(id).filter_map(row_at).find(|row| row.id() == id)?;
        (row.slot() == slot).then(|| row.decode().expect("it was encoded or checked here"))
    }
}
