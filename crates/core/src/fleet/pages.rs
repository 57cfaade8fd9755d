//! Pages that wait to be read from the ledgers. Credentials take turns, a page at a time.

use quorate_protocol::Name;
use std::collections::{BTreeMap, VecDeque};

pub(super) struct Pages<T> {
    /// Each credential's pages, in order. No line is empty.
    lines: BTreeMap<Option<Name>, VecDeque<T>>,
    /// Whose they are, in the order of their turns.
    turns: VecDeque<Option<Name>>,
    len: usize,
}

impl<T> Default for Pages<T> {
    fn default() -> Self {
        Self { lines: BTreeMap::new(), turns: VecDeque::new(), len: 0 }
    }
}

impl<T> Pages<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn push(&mut self, reader: Option<Name>, page: T) {
        let line = self.lines.entry(reader).or_default();
        self.turns.extend(line.is_empty().then_some(reader));
        line.push_back(page);
        self.len += 1;
    }

    pub fn pop(&mut self) -> Option<T> {
        let reader = self.turns.pop_front()?;
        let line = self.lines.get_mut(&reader).expect("each turn has a line");
        let page = line.pop_front();
        match line.is_empty() {
            true => drop(self.lines.remove(&reader)),
            false => self.turns.push_back(reader),
        }
        self.len -= 1;
        page
    }
}
