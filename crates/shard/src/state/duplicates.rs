//! Opens that were turned away, each with the decision that it met, so that a copy meets the same.
//!
//! The next checkpoint moves them to the archive. There they lie under a slot that no committee has,
//! so no list has to pass over them. They have no outcome number, so no feed shows them.

use super::retention::Horizon;
use super::{ArchiveReader, Serial, ShardState, Slot};
use quorate_protocol::{Failure, Id};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The opens that were turned away, and that no checkpoint has archived.
pub(super) type Duplicates = BTreeMap<Id, (Slot, Met)>;

/// Names the decision that had the reference. This is its stored layout.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Met {
    Decision(Id),
    /// The decision was archived, where no replica looks as it applies. Such a one keeps the reference for good, so it
    /// is the latest, unless it has been dropped and one has opened with this serial or a higher. The leader
    /// [names](super::Command::Met) one that keeps it only for a time.
    ArchivedBefore(Serial),
}

/// Where the archive keeps the duplicates of the committee in `slot`.
pub(super) fn shelf_of(slot: Slot) -> Slot {
    Slot(slot.0 | 1 << 31)
}

impl Met {
    pub fn archived(
        slot: Slot,
        id: &Id,
        archive: &impl ArchiveReader,
    ) -> Result<Option<Self>, Failure> {
        let record = archive.archived(shelf_of(slot), id)?;
        record.map(|it| Self::decode(&it)).transpose().map_err(|why| archive.unreadable(why))
    }
}

impl ShardState {
    /// Takes them for the archive. The retention must know their ids, but they leave no gap in a history.
    pub(super) fn retire_duplicates(&mut self) -> Duplicates {
        let retired = std::mem::take(&mut self.saved.duplicates);
        for submit_by_ms in retired.keys().map(Id::submit_by_ms) {
            self.saved.retention.released.include(Horizon { submit_by_ms, opened_ms: 0 });
        }
        retired
    }
}
