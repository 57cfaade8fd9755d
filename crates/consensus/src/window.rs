//! Counts the bytes that have been handed on and not yet acknowledged.

use std::collections::VecDeque;

use crate::Index;

#[derive(Clone, Debug, Default)]
pub(crate) struct Window {
    /// The last index and the size of each batch, oldest first.
    batches: VecDeque<(Index, usize)>,
    bytes: usize,
}

impl Window {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, last: Index, bytes: usize) {
        self.batches.push_back((last, bytes));
        self.bytes += bytes;
    }

    pub fn release_through(&mut self, index: Index) {
        while let Some(&(_, bytes)) = self.batches.front().filter(|(last, _)| *last <= index) {
            self.batches.pop_front();
            self.bytes -= bytes;
        }
    }
}
