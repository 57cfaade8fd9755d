//! What passes between a replica and its host's disk.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Entry, Index, Membership, Position, Term};

/// What a replica stores beside its log.
///
/// There is no vote here: a replica votes only as it enters a term, so it cannot vote twice in one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    /// The newest term that it has entered.
    pub term: Term,
}

/// What a replica must know about a committed prefix of the log. At one index, it is the same on
/// every replica. The default stands for no entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The last entry of the prefix.
    pub index: Index,
    /// The first entry of each of the prefix's latest terms, oldest first.
    pub terms: Vec<Position>,
    /// The membership as of `index`.
    pub membership: Option<Membership>,
}

impl Summary {
    /// The most terms listed. Older entries are committed, so they match without a comparison.
    pub(crate) const MAX_TERMS: usize = 64;

    /// The last entry of the prefix.
    pub fn last(&self) -> Position {
        Position { term: self.terms.last().map_or(0, |first| first.term), index: self.index }
    }

    /// Makes it stand for one more entry.
    pub fn extend(&mut self, entry: &Entry) {
        if entry.term > self.last().term {
            self.terms.push(entry.position());
            self.terms.drain(..self.terms.len().saturating_sub(Self::MAX_TERMS));
        }
        self.index = entry.index;
        self.membership = entry.membership().cloned().or(self.membership.take());
    }

    /// Whether it could describe a prefix that is not empty.
    pub(crate) fn is_valid(&self) -> bool {
        self.terms.len() <= Self::MAX_TERMS
            && self.terms.is_sorted_by(|a, b| a.term < b.term && a.index < b.index)
            && self.terms.last().is_some_and(|first| (1..=self.index).contains(&first.index))
            && self.membership.as_ref().is_some_and(Membership::is_valid)
    }
}

/// What the host read from disk. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct Restored {
    /// The last one written.
    pub hard_state: HardState,
    /// From the checkpoint that the host's state starts at.
    pub summary: Summary,
    /// Every entry after that checkpoint, without gaps.
    pub entries: Vec<Entry>,
}

/// One write to disk. Its parts take effect in the order given, and after every earlier write.
#[derive(Clone, Debug)]
pub struct Write {
    /// What to pass to [`handle_durable`](crate::Raft::handle_durable). It rises from 1 at each start.
    pub sequence: u64,
    /// Replaces the stored one.
    pub hard_state: Option<HardState>,
    /// Replaces the checkpoints and the whole log. A crash must leave all of the old or all of the new.
    pub base: Option<Base>,
    /// Consecutive entries, which supersede everything from the first one's index on.
    pub entries: Vec<Entry>,
}

/// The checkpoint at which a leader's log was trimmed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Base {
    /// The prefix that it stands for.
    pub summary: Summary,
    /// The host's own encoding.
    pub data: Bytes,
}

/// A piece of a [`Base`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// The prefix that the base stands for.
    pub summary: Summary,
    /// The length of the whole base.
    pub total: u64,
    /// Where this piece starts.
    pub offset: u64,
    /// The piece.
    pub data: Bytes,
}

/// What the host applies next. It is committed, and durable here.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Committed {
    /// Replace the whole state with this, which an earlier [`Write`] stored.
    Base(Base),
    /// Apply these in order. There is at least one.
    Entries(Vec<Entry>),
}

/// The durable log, which the host reads for entries that have left memory.
pub trait History {
    /// The index of the base checkpoint; entries up to it are gone. 0 if the log is whole.
    /// The host trims only entries that it has applied. Each trim restarts any transfer of the base.
    fn base(&self) -> Index;

    /// Consecutive entries that start at `from`: at least one, and up to about `max_bytes`.
    /// `from` is past the base, and was reported durable.
    fn entries(&self, from: Index, max_bytes: usize) -> io::Result<Vec<Entry>>;

    /// From 1 to `max_bytes` of the base, at `offset`. A base's bytes never change.
    fn base_chunk(&self, offset: u64, max_bytes: usize) -> io::Result<Chunk>;
}
