//! The tables of the base point.

use super::pages::{HUGE_PAGE_BYTES, HugePages, Pages};
use crate::engine::{Engine, Row, Shape, Table};
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use std::sync::LazyLock;

const LARGE: Shape = Shape::LARGE_BASE;

/// A large table, or by default a small one that all verifiers share.
#[derive(Default)]
pub(super) struct Base(Option<Pages>);

/// As much of a large table as has been built.
#[derive(Default)]
pub(super) struct Unfinished {
    pages: Option<Pages>,
    rows: usize,
}

impl Base {
    pub fn table(&self) -> Table<'_> {
        static SMALL: LazyLock<Vec<Row>> = LazyLock::new(|| {
            let base = [ED25519_BASEPOINT_COMPRESSED.0];
            Engine::chosen().0.tabulate(Shape::SMALL_BASE, &base).remove(0).expect("on the curve")
        });
        match &self.0 {
            Some(large) => Table { shape: LARGE, rows: large.rows() },
            None => Table { shape: Shape::SMALL_BASE, rows: &SMALL },
        }
    }

    /// Of its own.
    pub fn bytes(&self) -> usize {
        usize::from(self.0.is_some()) * LARGE.bytes()
    }
}

impl Unfinished {
    /// Builds one more piece, and returns the table if that was the last.
    pub fn advance(&mut self, engine: Engine, huge_pages: &HugePages) -> Option<Base> {
        let pages = match &mut self.pages {
            Some(pages) => pages,
            none => none.insert(Pages::new(LARGE.bytes())?),
        };
        let written = self.rows * size_of::<Row>();
        let piece = engine.0.tabulate_piece(LARGE, &ED25519_BASEPOINT_COMPRESSED.0, self.rows);
        let rows = self.rows..self.rows + piece.len();
        let page = written.div_ceil(HUGE_PAGE_BYTES);
        if page * HUGE_PAGE_BYTES < rows.end * size_of::<Row>() {
            huge_pages.take(pages, page);
        }
        self.rows = rows.end;
        pages.rows_mut()[rows].copy_from_slice(&piece);
        if self.rows < LARGE.rows() - 1 {
            return None;
        }
        pages.rows_mut()[self.rows] = *Base::default().table().point();
        Some(Base(std::mem::take(self).pages))
    }

    pub fn bytes(&self) -> usize {
        self.rows * size_of::<Row>()
    }
}
