//! Computes old checkpoints and archived records again, in a book of its own.

use super::log::Log;
use super::{Group, apply_to, new_book, past, restore};
use crate::host::Host;
use crate::{Stop, format};
use bytes::Bytes;
use quorate_consensus::{Index, Summary};
use quorate_shard::state::ShardState;
use quorate_store::Key;

/// What one call applies.
const STEP_BYTES: usize = 256 << 10;

pub(crate) struct Replay {
    group: Group,
    book: ShardState,
    summary: Summary,
}

impl Replay {
    /// Starts from the newest state that the store can read at or before `index`.
    pub fn new(host: &Host, group: Group, index: Index) -> Result<Self, Stop> {
        let mut replay = Self { group, book: new_book(host, group), summary: Summary::default() };
        if let Some(checkpoint) = host.disk.store.checkpoint_up_to(group.id(), index)? {
            replay.summary = restore(&mut replay.book, &checkpoint.bytes)?;
        }
        Ok(replay)
    }

    pub fn next_index(&self) -> Index {
        self.summary.index + 1
    }

    /// Applies a few entries, and hands what they archive to `archive`. On reaching the checkpoint at
    /// `last` it returns that. After [`Stop::Damaged`] nothing has changed, and it may be called again.
    pub fn advance(
        &mut self,
        host: &Host,
        last: Index,
        mut archive: impl FnMut(&Key, &[u8]),
    ) -> Result<Option<Bytes>, Stop> {
        let log = Log { store: &host.disk.store, group: self.group };
        for entry in log.read(self.next_index(), STEP_BYTES)? {
            self.summary.extend(&entry);
            if let Some((_, settled)) = apply_to(&mut self.book, self.group, &entry)? {
                let mut bytes = Vec::new();
                format::begin_checkpoint(&self.summary, &mut bytes);
                self.book.checkpoint(settled, &mut bytes, |slot, id, record| {
                    archive(&past::archive_key(slot, id), record)
                });
                if entry.index == last {
                    return Ok(Some(bytes.into()));
                }
            }
        }
        if self.summary.index >= last {
            return Err(Stop::unreadable_log(format!("entry {last} asks for no checkpoint")));
        }
        Ok(None)
    }
}
