//! Tables of one shape, side by side in memory that is taken as they come.
//!
//! A signature reads rows from all over a table, and the tables are far larger than the CPU's cache.
//! So each chunk fits a huge page, which spares each read a walk of the page tables.

use super::pages::{HUGE_PAGE_BYTES, Pages};
use crate::engine::{Row, Shape, Table, prefetch};
use std::ops::Range;

pub(super) struct Slab {
    shape: Shape,
    per_chunk: usize,
    chunks: Vec<Pages>,
    len: usize,
    capacity: usize,
}

impl Slab {
    pub fn new(shape: Shape, capacity: usize) -> Self {
        let per_chunk = HUGE_PAGE_BYTES / shape.bytes();
        Self { shape, per_chunk, chunks: Vec::new(), len: 0, capacity }
    }

    pub fn bytes(&self) -> usize {
        self.len * self.shape.bytes()
    }

    pub fn room(&self) -> usize {
        self.capacity - self.len
    }

    /// All but the last, which would leave a huge page part empty.
    pub fn full_chunks(&mut self) -> &mut [Pages] {
        &mut self.chunks[..self.len / self.per_chunk]
    }

    /// A new slot, if there is memory for one.
    pub fn grow(&mut self) -> Option<usize> {
        let slot = Some(self.len).filter(|slot| *slot < self.capacity)?;
        if slot / self.per_chunk == self.chunks.len() {
            self.chunks.push(Pages::small(self.per_chunk * self.shape.rows())?);
        }
        self.len += 1;
        Some(slot)
    }

    /// Starts to fetch what [`Self::get`] reads, which is not the rows.
    pub fn prefetch(&self) {
        self.chunks.iter().for_each(prefetch);
    }

    #[inline(always)]
    pub fn get(&self, slot: usize) -> Table<'_> {
        let (chunk, rows) = self.place(slot);
        Table { shape: self.shape, rows: &self.chunks[chunk].rows()[rows] }
    }

    pub fn set(&mut self, slot: usize, table: &[Row]) {
        let (chunk, rows) = self.place(slot);
        self.chunks[chunk].rows_mut()[rows].copy_from_slice(table);
    }

    #[inline]
    fn place(&self, slot: usize) -> (usize, Range<usize>) {
        let start = slot % self.per_chunk * self.shape.rows();
        (slot / self.per_chunk, start..start + self.shape.rows())
    }
}

#[test]
fn tables_stay_their_own_across_chunks_and_moves() {
    let (shape, count) = (Shape::WIDE, 4 * HUGE_PAGE_BYTES / Shape::WIDE.bytes());
    let row = |slot: usize| Row([bytemuck::cast([slot as u64; 4]); 3]);
    let mut slab = Slab::new(shape, count);
    while let Some(slot) = slab.grow() {
        slab.set(slot, &vec![row(slot); shape.rows()]);
        for chunk in slab.full_chunks().iter_mut().filter(|chunk| !chunk.are_huge) {
            chunk.move_to(&mut Pages::huge(chunk.rows().len()).unwrap());
        }
    }
    assert!(slab.full_chunks().iter().filter(|chunk| chunk.are_huge).count() >= 4);
    assert!((0..count).all(|slot| slab.get(slot).rows.iter().all(|it| it.0 == row(slot).0)));
}
