//! Puts the hashes of a shard's outcomes into its ledger, where they outlive all of its replicas.
//!
//! Outcomes are too many to witness each, and no answer waits for these records. The leader asks for one once an
//! outcome has gone unrecorded for a while, so an idle shard adds none. A rotation goes to every witness
//! anyway, so it takes one along.

use crate::state::{OutcomeNumber, ShardState};
use quorate_planted::planted;
use quorate_protocol::Millis;
use quorate_protocol::ledger::Record;
use serde::{Deserialize, Serialize};

/// The first record after a fork still proves all before it, unless this many outcomes lie between.
const MOST_RUNGS: u64 = 8;

/// Version 8 stores it as it is.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(in crate::state) struct Recording {
    /// The last outcome before the log's first entry of version 8.
    pub(super) before_level_8: OutcomeNumber,
    /// The last outcome that needs no further record.
    through: OutcomeNumber,
    /// The uptime at the last entry before which no outcome needed one.
    since_ms: Millis,
}

impl ShardState {
    /// Call this at the log's first entry of version 8.
    pub(in crate::state) fn begin_recording(&mut self) {
        let (before_level_8, since_ms) = (self.ended.last(), self.uptime_ms());
        self.saved.v8.recording = Recording { before_level_8, through: 0, since_ms };
    }

    /// For how long some outcome has lacked a record, by the uptime of the last entry.
    pub(crate) fn unrecorded_for_ms(&self) -> Option<Millis> {
        let Recording { through, since_ms, .. } = self.saved.v8.recording;
        (self.saved.has_v8_entry && through < self.ended.last())
            .then(|| self.uptime_ms().saturating_sub(since_ms))
    }

    /// Call this once an entry has set the uptime, and before it ends anything.
    pub(in crate::state) fn time_recording(&mut self) {
        if self.saved.has_v8_entry && self.unrecorded_for_ms().is_none() {
            self.saved.v8.recording.since_ms = self.uptime_ms();
        }
    }

    /// Does nothing if every outcome has a record.
    pub(in crate::state) fn record_outcomes(&mut self) {
        if self.unrecorded_for_ms().is_none() {
            return;
        }
        let (last, uptime_ms) = (self.ended.last(), self.uptime_ms());
        let recording = &mut self.saved.v8.recording;
        let after = recording.through.max(last.saturating_sub(MOST_RUNGS));
        (recording.through, recording.since_ms) = (last, uptime_ms);
        let mut rungs = self.rungs_through(last).into_vec();
        rungs.retain(|(number, _)| *number > after && self.has_hashed(*number));
        if !rungs.is_empty() && !planted!("timelines-record-no-hashes") {
            self.saved.ledger.append(Record::Outcomes(rungs.into()));
        }
    }

    /// Call this as the generation of a salvage begins. What it has kept is then proved, should the same
    /// old disks come back once more.
    pub(super) fn record_salvaged_outcomes(&mut self) {
        let hole = self.saved.recovery.continuity.last_hole();
        let Some((kept, skipped)) = hole.filter(|_| self.saved.has_v8_entry) else { return };
        self.saved.v8.recording.through = skipped;
        let is_kept = self.has_hashed(kept) && !self.saved.v7.abandoned.cuts.hide_outcome(kept);
        // The numbers of a hole keep the hash from before it.
        if let Some(hash) = self.hash_through(skipped).filter(|_| is_kept)
            && !planted!("timelines-forget-a-salvage")
        {
            self.saved.ledger.append(Record::Salvaged((kept, hash)));
        }
    }
}
