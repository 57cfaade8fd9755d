//! A leader has the other replicas confirm each entry from before 0.9.0, before that goes into a pack.
//!
//! Only a majority reads a pack back, and all of those may have the same foreign entry. Nobody could
//! contradict it once the others had dropped the true one.

use super::work::{READ_BYTES, ShelfJob, Work};
use crate::host::Host;
use crate::repair::Copies;
use crate::shard::{Group, Shard};
use crate::{Job, Lane, format};
use quorate_consensus::{Entry, Index, Payload};
use quorate_planted::planted;
use quorate_shard::state::ShardState;
use quorate_store::Snapshot;

/// How far a leader has had the old entries confirmed. It lasts for one term.
#[derive(Default)]
pub(super) struct OldEntries {
    /// The entries up to here are confirmed, or in packs. It is [`Index::MAX`] once no old one follows.
    through: Index,
    is_reading: bool,
}

impl OldEntries {
    pub fn finish(&mut self, through: Index) {
        // A read of an earlier term may have been of another log.
        if std::mem::take(&mut self.is_reading) {
            self.through = through;
        }
    }
}

impl Shard {
    /// The last entry that may be packed so far.
    pub(super) fn packable_through(&self) -> Index {
        match self.state().has_legacy_history() && !planted!("old-entries-are-packed-unasked") {
            true => self.shelf.rounds.old.through.min(self.applied()),
            false => self.applied(),
        }
    }

    pub(super) fn confirm_old_entries(&mut self, host: &mut Host) {
        if self.shelf.rounds.old.is_reading || self.packable_through() == self.applied() {
            return;
        }
        let (Some(shelf), Some(copies)) = (host.ordered_shelf(), host.copies()) else { return };
        let (group, list) = (self.group(), self.state().shelving().list.clone());
        let log = host.disk.store.snapshot(group.id());
        let from = log.first_index().max(self.packable_through().max(list.last()) + 1);
        let work = Work::Confirm { from, log, copies: copies.clone() };
        let job = ShelfJob { group, instance: self.instance, shelf: shelf.clone(), list, work };
        self.shelf.rounds.old.is_reading = true;
        host.io.outbox.output.jobs.push(Job::of_shelf(Lane::Shelf, job));
    }
}

/// How far the entries from `from` on are confirmed now.
pub(super) fn confirm(group: Group, from: Index, log: &Snapshot, copies: &Copies) -> Index {
    let records = log.read(from, READ_BYTES).unwrap_or_default();
    let mut through = from - 1;
    for (entry, _) in records.iter().map_while(|it| format::decode::<Entry>(it).ok()) {
        match &entry.payload {
            Payload::Data(it) if it.first() >= Some(&ShardState::FIRST_VETTED_FORMAT) => {
                return Index::MAX;
            }
            _ if copies.confirm(group, &entry) => through = entry.index,
            _ => break,
        }
    }
    through
}
