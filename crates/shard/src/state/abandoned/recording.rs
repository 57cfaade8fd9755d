//! Puts the hashes of a shard's outcomes into its ledger, where they outlive all of its replicas.
//!
//! Outcomes are too many to witness each, and no answer waits for these records. The leader asks for one once an
//! outcome has gone unrecorded for a while, so an idle shard adds none. A rotation goes to every witness
//! anyway, so it takes one along. So does the end of a generation.
//!
//! A copy of the fleet can be made at any outcome, and only a hash at that very place proves all before it.
//! So a record has the hash of every outcome since the last record, or of evenly spaced ones if they are too many.

use crate::state::{OutcomeNumber, ShardState};
use quorate_planted::planted;
use quorate_protocol::Millis;
use quorate_protocol::ledger::{Record, Rung};
use serde::{Deserialize, Serialize};

/// Every node keeps every record for ever. With this many hashes, a fork can cost a busy shard at most
/// a 64th of the outcomes between two records. `journal/consensus/proving-the-fork.md` has the price.
const MOST_RUNGS: usize = 128;

/// The hashes of outcomes that wait for their record in the ledger. Its fields are a stored layout.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(in crate::state) struct Recording {
    /// The last outcome before the log began to record hashes.
    pub(super) last_unrecordable: OutcomeNumber,
    /// The last outcome that needs no further record.
    through: OutcomeNumber,
    /// The uptime at the last entry before which no outcome needed one.
    since_ms: Millis,
    /// The hashes for the next record, the lowest first.
    rungs: Vec<Rung>,
    /// Only outcomes whose numbers end in this many zero bits are among the `rungs`.
    thinned: u32,
}

impl Recording {
    /// Takes the hash of all outcomes up to the newest.
    pub(in crate::state) fn note(&mut self, rung: Rung) {
        if rung.0.trailing_zeros() >= self.thinned && !planted!("timelines-record-one-hash") {
            self.rungs.push(rung);
        }
        if self.rungs.len() > MOST_RUNGS {
            self.thinned += 1;
            self.rungs.retain(|(number, _)| number.trailing_zeros() >= self.thinned);
        }
    }

    /// Notes that no outcome up to `last` needs a record any more. Returns the hashes that it had gathered.
    pub(in crate::state) fn pass(&mut self, last: OutcomeNumber) -> Vec<Rung> {
        (self.through, self.thinned) = (last, 0);
        std::mem::take(&mut self.rungs)
    }

    /// Whether some outcome up to this one has no record yet.
    pub(super) fn lacks(&self, last: OutcomeNumber) -> bool {
        self.through < last
    }
}

impl ShardState {
    /// Call this once, as the rule `proves_forks` comes into force.
    pub(in crate::state) fn begin_recording(&mut self) {
        let (last_unrecordable, since_ms) = (self.ended.last(), self.uptime_ms());
        // The ladder has all that is still known of the earlier hashes.
        let mut rungs = self.rungs_through(last_unrecordable).into_vec();
        rungs.reverse();
        self.saved.recording =
            Recording { last_unrecordable, since_ms, rungs, ..Recording::default() };
    }

    /// For how long some outcome has lacked a record, by the uptime of the last entry.
    pub(crate) fn unrecorded_for_ms(&self) -> Option<Millis> {
        let recording = &self.saved.recording;
        (self.rules().proves_forks() && recording.lacks(self.ended.last()))
            .then(|| self.uptime_ms().saturating_sub(recording.since_ms))
    }

    /// Call this once an entry has set the uptime, and before it ends anything.
    pub(in crate::state) fn time_recording(&mut self) {
        if self.rules().proves_forks() && self.unrecorded_for_ms().is_none() {
            self.saved.recording.since_ms = self.uptime_ms();
        }
    }

    /// Does nothing if every outcome has a record.
    pub(in crate::state) fn record_outcomes(&mut self) {
        if self.unrecorded_for_ms().is_none() {
            return;
        }
        let last = self.ended.last();
        self.saved.recording.since_ms = self.uptime_ms();
        let mut rungs = self.saved.recording.pass(last);
        rungs.extend(self.hash_through(last).map(|hash| (last, hash)));
        rungs.dedup();
        rungs.retain(|(number, _)| self.has_hashed(*number));
        rungs.reverse();
        if !rungs.is_empty() && !planted!("timelines-record-no-hashes") {
            self.saved.ledger.append(Record::Outcomes(rungs.into()));
        }
    }

    /// Call this as the generation of a salvage begins. What it has kept is then proved, should the same
    /// old disks come back once more.
    pub(super) fn record_salvaged_outcomes(&mut self) {
        let hole = self.saved.recovery.continuity.last_hole();
        let Some((kept, skipped)) = hole.filter(|_| self.rules().proves_forks()) else { return };
        let is_kept = self.has_hashed(kept) && !self.saved.abandoned.cuts.hide_outcome(kept);
        // The numbers of a hole keep the hash from before it.
        if let Some(hash) = self.hash_through(skipped).filter(|_| is_kept)
            && !planted!("timelines-forget-a-salvage")
        {
            self.saved.ledger.append(Record::Salvaged((kept, hash)));
        }
    }
}
