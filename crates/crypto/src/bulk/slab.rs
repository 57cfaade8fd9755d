//! Tables of one shape, side by side in memory that is taken as they come.
//!
//! A signature reads rows from all over a table, and the tables are far larger than the CPU's cache.
//! So under load a slab is in huge pages, which spare each read a walk of the page tables.

use crate::engine::{Row, Shape, Table};
use memmap2::MmapMut;
use std::ops::Range;

const CHUNK_BYTES: usize = 8 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;

pub(super) struct Slab {
    shape: Shape,
    per_chunk: usize,
    chunks: Vec<MmapMut>,
    len: usize,
    capacity: usize,
    /// The chunks from this one on are in huge pages, where the system has any.
    first_huge: Option<usize>,
}

/// A chunk in huge pages that are already there, since to clear one takes the kernel a while.
pub(super) struct HugeChunk(MmapMut);

impl HugeChunk {
    pub fn new() -> Option<Self> {
        let mut chunk = map(true)?;
        chunk.iter_mut().step_by(HUGE_PAGE_BYTES).for_each(|byte| *byte = 1);
        Some(Self(chunk))
    }
}

fn map(is_huge: bool) -> Option<MmapMut> {
    let chunk = MmapMut::map_anon(CHUNK_BYTES).ok()?;
    if is_huge {
        #[cfg(target_os = "linux")]
        let _ = chunk.advise(memmap2::Advice::HugePage);
    }
    Some(chunk)
}

impl Slab {
    pub fn new(shape: Shape, capacity: usize) -> Self {
        Self {
            shape,
            per_chunk: CHUNK_BYTES / shape.bytes(),
            chunks: Vec::new(),
            len: 0,
            capacity,
            first_huge: None,
        }
    }

    /// In huge pages from the start.
    pub fn huge(shape: Shape, capacity: usize) -> Self {
        Self { first_huge: Some(0), ..Self::new(shape, capacity) }
    }

    /// Has new chunks made of huge pages, and says whether an old one is not.
    pub fn turn_huge(&mut self) -> bool {
        *self.first_huge.get_or_insert(self.chunks.len()) > 0
    }

    /// Moves one of those, and returns it to be dropped at leisure.
    pub fn move_to(&mut self, HugeChunk(mut chunk): HugeChunk) -> MmapMut {
        if let Some(first @ 1..) = &mut self.first_huge {
            *first -= 1;
            chunk.copy_from_slice(&self.chunks[*first]);
            std::mem::swap(&mut chunk, &mut self.chunks[*first]);
        }
        chunk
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
            self.chunks.push(map(self.first_huge.is_some())?);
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
fn tables_stay_their_own_across_chunks_and_moves() {
    let (shape, count) = (Shape::WIDE, 4 * CHUNK_BYTES / Shape::WIDE.bytes());
    let row = |slot: usize| Row([bytemuck::cast([slot as u64; 4]); 3]);
    let mut slab = Slab::new(shape, count);
    while let Some(slot) = slab.grow() {
        slab.set(slot, &vec![row(slot); shape.rows()]);
        if slot > count / 2 && slab.turn_huge() {
            slab.move_to(HugeChunk::new().unwrap());
        }
    }
    assert!(!slab.turn_huge());
    assert!((0..count).all(|slot| slab.get(slot).rows.iter().all(|it| it.0 == row(slot).0)));
}
