//! The tables of the base point.

use super::slab::Slab;
use crate::engine::{Engine, Row, Shape, Table};
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use std::sync::LazyLock;

/// A large table, or by default a small one that all verifiers share.
#[derive(Default)]
pub(super) struct Base(Option<Slab>);

impl Base {
    /// It is small if there is no memory.
    pub fn large(engine: Engine) -> Self {
        let mut slab = Slab::huge(Shape::LARGE_BASE, 1);
        let Some(slot) = slab.grow() else { return Self::default() };
        slab.set(slot, &rows(engine, Shape::LARGE_BASE));
        Self(Some(slab))
    }

    pub fn table(&self) -> Table<'_> {
        static SMALL: LazyLock<Vec<Row>> =
            LazyLock::new(|| rows(Engine::chosen(), Shape::SMALL_BASE));
        match &self.0 {
            Some(large) => large.get(0),
            None => Table { shape: Shape::SMALL_BASE, rows: &SMALL },
        }
    }

    /// Of its own.
    pub fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, Slab::bytes)
    }
}

fn rows(engine: Engine, shape: Shape) -> Vec<Row> {
    let mut tables = engine.0.tabulate(shape, &[ED25519_BASEPOINT_COMPRESSED.0]);
    tables.remove(0).expect("B is on the curve")
}
