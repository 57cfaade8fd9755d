//! Whether this node's disk keeps its readers waiting, although its syncs may be quick.
//!
//! A leader reads certificates, chains and the feed from its own disk, and a veto may need a chain first.
//! Followers read next to nothing, so there is no peer to compare with, and the limits are fixed.
//! A long queue is no evidence, since a flood of reads would only follow the shard to its next leader.

/// No sound disk takes this long over one lookup, unless that is a large page or meets a stall.
const LONG_MS: u64 = 500;
/// The same for a lookup of one item.
const LONG_FOR_ONE_MS: u64 = 100;
/// A lane that has work, and has finished none for this long, hangs.
const SILENT_MS: u64 = 1000;
/// The same for the lane that stores checkpoints, whose jobs are larger.
const SILENT_STORING_MS: u64 = 3000;
/// What the delays must add up to. A quarter of the time that passes is forgiven.
const TOLERATED_MS: u64 = 1500;
/// A longer gap between two ticks may be a pause, which is not the disk's fault.
const LONGEST_TICK_MS: u64 = 100;

/// The jobs of one of the disk's lanes.
#[derive(Default)]
struct Lane {
    out: usize,
    silent_ms: u64,
}

impl Lane {
    fn finish(&mut self) {
        (self.out, self.silent_ms) = (self.out.saturating_sub(1), 0);
    }

    fn has_been_silent(&mut self, passed_ms: u64, for_ms: u64) -> bool {
        self.silent_ms = if self.out > 0 { self.silent_ms + passed_ms } else { 0 };
        self.silent_ms >= for_ms
    }
}

/// Times the work on which readers depend.
#[derive(Default)]
pub struct ReadDelays {
    lookups: Lane,
    storing: Lane,
    excess_ms: u64,
    ticked_at: u64,
    /// A shard that this node leads can read nothing from its archive until a checkpoint is stored.
    pub awaits_checkpoint: bool,
}

impl ReadDelays {
    /// Notes that so many lookups have been handed out, and so many jobs of the lane that stores checkpoints.
    pub fn begin(&mut self, lookups: usize, storing: usize) {
        self.lookups.out += lookups;
        self.storing.out += storing;
    }

    /// Notes that a lookup has ended, and how long it ran.
    pub fn finish_lookup(&mut self, took_ms: u64, is_of_one_item: bool) {
        self.lookups.finish();
        let long_ms = if is_of_one_item { LONG_FOR_ONE_MS } else { LONG_MS };
        self.excess_ms += if took_ms >= long_ms { took_ms.min(SILENT_MS) } else { 0 };
    }

    /// Notes that a job of the lane that stores checkpoints has ended.
    pub fn finish_storing(&mut self) {
        self.storing.finish();
    }

    /// Whether readers have waited for too long. A node that `is_slow` stays so while either lane hangs.
    pub(crate) fn tick(&mut self, now: u64, is_slow: bool) -> bool {
        let passed_ms =
            now.saturating_sub(std::mem::replace(&mut self.ticked_at, now)).min(LONGEST_TICK_MS);
        let hangs = self.lookups.has_been_silent(passed_ms, SILENT_MS)
            | (self.storing.has_been_silent(passed_ms, SILENT_STORING_MS)
                && (self.awaits_checkpoint || is_slow));
        let excess_ms = self.excess_ms + if hangs { passed_ms } else { 0 };
        self.excess_ms = excess_ms.saturating_sub(passed_ms / 4).min(TOLERATED_MS);
        self.excess_ms == TOLERATED_MS
    }
}
