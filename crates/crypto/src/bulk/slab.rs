//! Tables of one shape, side by side in memory that is taken as they come.
//!
//! A signature reads rows from all over a table, and the tables are far larger than the CPU's cache.
//! So all but the first few lie in huge pages, which spare each read a walk of the page tables.

use super::pages::{HUGE_PAGE_BYTES, Pages};
use crate::engine::{Row, Shape, Table};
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

    pub fn chunks(&self) -> usize {
        self.chunks.len()
    }

    pub fn room(&self) -> usize {
        self.capacity - self.len
    }

    /// Whether so many more tables would take another chunk.
    pub fn lacks_chunk(&self, more: usize) -> bool {
        self.capacity.min(self.len + more) > self.chunks.len() * self.per_chunk
    }

    /// For a caller that has made the chunk ready while it held no lock.
    pub fn add_chunk(&mut self, chunk: Option<Pages>) {
        self.chunks.extend(chunk);
    }

    /// A new slot, if there is memory for one.
    pub fn grow(&mut self) -> Option<usize> {
        let slot = Some(self.len).filter(|slot| *slot < self.capacity)?;
        if self.lacks_chunk(1) {
            self.chunks.push(Pages::new(HUGE_PAGE_BYTES)?);
        }
        self.len += 1;
        Some(slot)
    }

    #[inline]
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
fn tables_stay_their_own_across_chunks() {
    let (shape, count) = (Shape::WIDE, 4 * HUGE_PAGE_BYTES / Shape::WIDE.bytes());
    let row = |slot: usize| Row([bytemuck::cast([slot as u64; 4]); 3]);
    let mut slab = Slab::new(shape, count);
    while let Some(slot) = slab.grow() {
        slab.set(slot, &vec![row(slot); shape.rows()]);
        if slot > count / 2 && slab.lacks_chunk(8) {
            slab.add_chunk(super::pages::HugePages::new(|_| ()).chunk());
        }
    }
    assert_eq!((slab.room(), slab.lacks_chunk(usize::MAX / 2)), (0, false));
    assert!((0..count).all(|slot| slab.get(slot).rows.iter().all(|it| it.0 == row(slot).0)));
}
