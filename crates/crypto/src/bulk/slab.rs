//! Tables of one shape, side by side in memory that is taken as they come.
//!
//! A signature reads rows from all over a table, and the tables are far larger than the CPU's cache.
//! So most of a slab is in huge pages, which spare each read a walk of the page tables.

use crate::engine::{Row, Shape, Table};
use memmap2::MmapMut;
use std::ops::Range;

const CHUNK_BYTES: usize = 32 << 20;

pub(super) struct Slab {
    shape: Shape,
    per_chunk: usize,
    chunks: Vec<MmapMut>,
    len: usize,
    capacity: usize,
}

impl Slab {
    pub fn new(shape: Shape, capacity: usize) -> Self {
        Self { shape, per_chunk: CHUNK_BYTES / shape.bytes(), chunks: Vec::new(), len: 0, capacity }
    }

    pub fn bytes(&self) -> usize {
        self.len * self.shape.bytes()
    }

    pub fn room(&self) -> usize {
        self.capacity - self.len
    }

    /// A new slot, if there is memory for one.
    pub fn grow(&mut self) -> Option<usize> {
        let slot = Some(self.len).filter(|slot| *slot < self.capacity)?;
        if slot / self.per_chunk == self.chunks.len() {
            let chunk = MmapMut::map_anon(CHUNK_BYTES).ok()?;
            #[cfg(target_os = "linux")]
            {
                // A few keys should not cost a whole huge page. A kernel without any refuses.
                let is_few = slot == 0 && self.shape == Shape::NARROW;
                let start = if is_few { 4 << 20 } else { 0 };
                let _ = chunk.advise_range(memmap2::Advice::HugePage, start, CHUNK_BYTES - start);
            }
            self.chunks.push(chunk);
        }
        self.len += 1;
        Some(slot)
    }

    #[inline]
    pub fn get(&self, slot: usize) -> Table<'_> {
        let (chunk, bytes) = self.place(slot);
        Table { shape: self.shape, rows: bytemuck::cast_slice(&self.chunks[chunk][bytes]) }
    }

    pub fn set(&mut self, slot: usize, rows: &[Row]) {
        let (chunk, bytes) = self.place(slot);
        self.chunks[chunk][bytes].copy_from_slice(bytemuck::cast_slice(rows));
    }

    #[inline]
    fn place(&self, slot: usize) -> (usize, Range<usize>) {
        let start = slot % self.per_chunk * self.shape.bytes();
        (slot / self.per_chunk, start..start + self.shape.bytes())
    }
}

#[test]
fn tables_in_later_chunks_are_their_own() {
    let shape = Shape::LARGE_BASE;
    let count = 2 * (CHUNK_BYTES / shape.bytes()) + 1;
    let mut slab = Slab::new(shape, count);
    while let Some(slot) = slab.grow() {
        slab.set(slot, &vec![Row([[slot as u8; 32]; 3]); shape.rows()]);
    }
    for slot in 0..count {
        assert!(slab.get(slot).rows.iter().all(|row| row.0 == [[slot as u8; 32]; 3]));
    }
}
