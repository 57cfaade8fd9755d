//! Memory for tables, straight from the system.

use crate::engine::Row;
use memmap2::MmapMut;
use std::{ops::Range, sync::Mutex};

pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Rows that start where a huge page would. They take memory as they are written.
pub(super) struct Pages {
    map: MmapMut,
    rows: Range<usize>,
}

impl Pages {
    pub fn new(bytes: usize) -> Option<Self> {
        // Not every kernel aligns a mapping, and what is never touched costs nothing.
        let map = MmapMut::map_anon(bytes + HUGE_PAGE_BYTES).ok()?;
        let start = map.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
        Some(Self { map, rows: start..start + bytes - bytes % size_of::<Row>() })
    }

    #[inline]
    pub fn rows(&self) -> &[Row] {
        bytemuck::cast_slice(&self.map[self.rows.clone()])
    }

    pub fn rows_mut(&mut self) -> &mut [Row] {
        bytemuck::cast_slice_mut(&mut self.map[self.rows.clone()])
    }
}

/// Asks for huge pages, with the process's switch for them on only meanwhile.
pub(super) struct HugePages(Mutex<Box<dyn Fn(bool) + Send>>);

impl HugePages {
    pub fn new(allow: impl Fn(bool) + Send + 'static) -> Self {
        Self(Mutex::new(Box::new(allow)))
    }

    /// One huge page, or small ones if the system gives none.
    pub fn chunk(&self) -> Option<Pages> {
        let mut chunk = Pages::new(HUGE_PAGE_BYTES)?;
        self.take(&mut chunk, 0);
        Some(chunk)
    }

    /// Takes the memory of the `index`th huge page, which is still blank. To clear it takes the kernel
    /// a while, so nobody should be waiting for the caller.
    pub fn take(&self, pages: &mut Pages, index: usize) {
        let start = pages.rows.start + index * HUGE_PAGE_BYTES;
        #[cfg(target_os = "linux")]
        let _ = pages.map.advise_range(memmap2::Advice::HugePage, start, HUGE_PAGE_BYTES);
        let allow = self.0.lock().expect("no panic under the lock");
        allow(true);
        pages.map[start] = 1;
        allow(false);
    }
}
