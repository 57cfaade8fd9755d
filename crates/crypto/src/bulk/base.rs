//! The tables of the base point.

use super::slab::Slab;
use crate::engine::{Engine, Row, Shape, Table};
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use std::sync::{LazyLock, OnceLock};

/// A small table that all verifiers share, until a large one has been built.
#[derive(Default)]
pub(super) struct Base(OnceLock<Option<Slab>>);

impl Base {
    pub fn table(&self) -> Table<'_> {
        static SMALL: LazyLock<Vec<Row>> =
            LazyLock::new(|| rows(Engine::chosen(), Shape::SMALL_BASE));
        match self.0.get() {
            Some(Some(large)) => large.get(0),
            _ => Table { shape: Shape::SMALL_BASE, rows: &SMALL },
        }
    }

    pub fn enlarge(&self, engine: Engine) {
        self.0.get_or_init(|| {
            let mut slab = Slab::huge(Shape::LARGE_BASE, 1);
            let slot = slab.grow()?;
            slab.set(slot, &rows(engine, Shape::LARGE_BASE));
            Some(slab)
        });
    }
}

fn rows(engine: Engine, shape: Shape) -> Vec<Row> {
    let mut tables = engine.0.tabulate(shape, &[ED25519_BASEPOINT_COMPRESSED.0]);
    tables.remove(0).expect("B is on the curve")
}
