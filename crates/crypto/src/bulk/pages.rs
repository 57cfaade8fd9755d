//! Memory for tables, straight from the system.
//!
//! Tables are written to small pages, and moved to huge ones later by a thread that nobody waits for.
//! On a virtual machine, the first touch of a huge page can take 5 ms.

use crate::engine::Row;
use memmap2::MmapMut;
use std::ops::Range;

pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Rows that start where a huge page would. They take memory as they are written.
pub(super) struct Pages {
    map: MmapMut,
    rows: Range<usize>,
    /// As far as the system gives any.
    pub are_huge: bool,
}

impl Pages {
    pub fn small(rows: usize) -> Option<Self> {
        let bytes = rows * size_of::<Row>();
        // Not every kernel aligns a mapping, and what is never touched costs nothing.
        let map = MmapMut::map_anon(bytes + 2 * HUGE_PAGE_BYTES).ok()?;
        let start = map.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
        Some(Self { map, rows: start..start + bytes, are_huge: false })
    }

    /// Their memory is taken at once. A tail of under half a huge page is left in small ones.
    pub fn huge(rows: usize) -> Option<Self> {
        let Self { mut map, rows, .. } = Self::small(rows)?;
        let bytes = (rows.len() + HUGE_PAGE_BYTES / 2) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        #[cfg(target_os = "linux")]
        let _ = map.advise_range(memmap2::Advice::HugePage, rows.start, bytes);
        map[rows.start..][..bytes].fill(1);
        Some(Self { map, rows, are_huge: true })
    }

    #[inline]
    pub fn rows(&self) -> &[Row] {
        bytemuck::cast_slice(&self.map[self.rows.clone()])
    }

    pub fn rows_mut(&mut self) -> &mut [Row] {
        bytemuck::cast_slice_mut(&mut self.map[self.rows.clone()])
    }

    /// Moves the rows to `other`, which is as long and gets the old memory.
    pub fn move_to(&mut self, other: &mut Self) {
        other.rows_mut().copy_from_slice(self.rows());
        std::mem::swap(self, other);
    }
}
