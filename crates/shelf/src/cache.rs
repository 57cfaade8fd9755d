//! The tables and blocks that were read lately, by their hashes. The oldest leaves first.

use crate::pack::Table;
use bytes::Bytes;
use quorate_crypto::Hash;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

#[derive(Clone)]
pub(crate) enum Piece {
    Table(Arc<Table>),
    Block(Arc<[Bytes]>),
}

pub(crate) struct Cache {
    pieces: BTreeMap<Hash, Piece>,
    /// Each piece with its size.
    order: VecDeque<(Hash, usize)>,
    bytes: usize,
    most_bytes: usize,
    /// Pieces that no store had, when all were last asked.
    pub lost: BTreeSet<Hash>,
}

impl Cache {
    pub fn new(most_bytes: usize) -> Self {
        let (pieces, order, lost) = Default::default();
        Self { pieces, order, bytes: 0, most_bytes, lost }
    }

    pub fn get(&self, hash: &Hash) -> Option<Piece> {
        self.pieces.get(hash).cloned()
    }

    pub fn insert(&mut self, hash: Hash, piece: Piece, size: usize) {
        while let Some((old, size)) = self.order.pop_front_if(|_| self.bytes > self.most_bytes) {
            self.pieces.remove(&old);
            self.bytes -= size;
        }
        if self.pieces.insert(hash, piece).is_none() {
            self.order.push_back((hash, size));
            self.bytes += size;
        }
    }
}
