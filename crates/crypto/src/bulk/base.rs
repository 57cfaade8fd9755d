//! The tables of the base point.

use super::pages::Pages;
use crate::engine::{Engine, Row, Shape, Table};
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use std::sync::LazyLock;

const LARGE: Shape = Shape::LARGE_BASE;

static SMALL: LazyLock<Vec<Row>> = LazyLock::new(|| {
    let mut rows = Vec::with_capacity(Shape::SMALL_BASE.rows());
    while rows.len() < Shape::SMALL_BASE.rows() {
        rows.extend(piece(Engine::chosen(), Shape::SMALL_BASE, rows.len()));
    }
    rows
});

fn piece(engine: Engine, shape: Shape, start: usize) -> Vec<Row> {
    engine.0.tabulate_piece(shape, &ED25519_BASEPOINT_COMPRESSED.0, start)
}

/// A large table, or by default a small one that all verifiers share.
#[derive(Default)]
pub(super) struct Base(pub Option<Pages>);

/// As much of a large table as has been built.
#[derive(Default)]
pub(super) struct Unfinished {
    pages: Option<Pages>,
    rows: usize,
}

impl Base {
    pub fn table(&self) -> Table<'_> {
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
    pub fn advance(&mut self, engine: Engine) -> Option<Base> {
        let pages = match &mut self.pages {
            Some(pages) => pages,
            none => none.insert(Pages::small(LARGE.rows())?),
        };
        let piece = piece(engine, LARGE, self.rows);
        pages.rows_mut()[self.rows..][..piece.len()].copy_from_slice(&piece);
        self.rows += piece.len();
        (self.rows == LARGE.rows()).then(|| Base(std::mem::take(self).pages))
    }

    pub fn bytes(&self) -> usize {
        self.rows * size_of::<Row>()
    }
}
