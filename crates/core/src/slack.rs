//! How fast a node may catch others up and copy history, so that its main job does not notice.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

const MIB: u64 = 1 << 20;
/// The most that a node sends to followers that are behind, on top of what it logs meanwhile.
const MOST_SENT_BYTES_PER_S: u64 = 48 * MIB;
const LEAST_DISK_BYTES_PER_S: u64 = 8 * MIB;
/// Where each copy starts from.
const FIRST_DISK_BYTES_PER_S: u64 = 16 * MIB;
const MOST_DISK_BYTES_PER_S: u64 = 256 * MIB;
/// Added at each tick that finds the log's writes as quick as ever.
const DISK_GAIN_BYTES_PER_S: u64 = 4 * MIB;
/// Writes of the log that take less than this are quick enough on any disk.
const HARMLESS_WRITE_US: u64 = 5000;
/// Round trips may take a quarter longer than usual, and this much more.
const HARMLESS_TRIP_US: u64 = 10_000;
/// Unused time on the disk is made up for this long, since an idle node steps only at each tick.
const DISK_SAVED_MS: u64 = 100;
/// Whatever is sent at once holds up the follower's loop, and the answers that queue behind it.
const SENDING_SAVED_MS: u64 = 20;

/// Bytes that may be spent. The last spending may overdraw it.
struct Allowance {
    bytes_per_s: u64,
    saved_ms: u64,
    left: AtomicI64,
}

impl Allowance {
    fn new(bytes_per_s: u64, saved_ms: u64) -> Self {
        Self { bytes_per_s, saved_ms, left: AtomicI64::new(0) }
    }

    fn add(&self, bytes: u64) {
        let most = (self.bytes_per_s * self.saved_ms / 1000) as i64;
        let (left, bytes) = (self.left.load(Relaxed), bytes as i64);
        self.left.store((left + bytes).min(most.max(bytes)).max(left), Relaxed);
    }

    fn spend(&self, bytes: usize) {
        self.left.fetch_sub(bytes as i64, Relaxed);
    }
}

/// The rate rises steadily, and falls at once when the log's writes or the links slow down.
pub(crate) struct Slack {
    sending: Allowance,
    disk: Allowance,
    now: u64,
    /// The reader lane gets one long read at a time, so that lookups never queue behind more.
    is_reading: bool,
    write_began: u64,
    tick: Tick,
    /// What a write of the log takes when nothing is being copied.
    usual_write_us: u64,
    /// What the longest round trip takes when nothing is being copied.
    usual_trip_us: u64,
}

/// What has happened since the last tick.
#[derive(Default)]
struct Tick {
    has_copied: AtomicBool,
    write_ms: u64,
    squares: u64,
    trip_us: u64,
}

impl Slack {
    pub fn new() -> Self {
        Self {
            sending: Allowance::new(FIRST_DISK_BYTES_PER_S, SENDING_SAVED_MS),
            disk: Allowance::new(FIRST_DISK_BYTES_PER_S, DISK_SAVED_MS),
            now: 0,
            is_reading: false,
            write_began: 0,
            tick: Tick::default(),
            usual_write_us: 0,
            usual_trip_us: 0,
        }
    }

    pub fn advance_clock(&mut self, now: u64) {
        let passed_ms = now - std::mem::replace(&mut self.now, now);
        for allowance in [&self.sending, &self.disk] {
            allowance.add(allowance.bytes_per_s * passed_ms.min(allowance.saved_ms) / 1000);
        }
    }

    pub fn may_send(&self) -> bool {
        self.sending.left.load(Relaxed) >= 0
    }

    pub fn count_sent(&self, bytes: usize) {
        self.sending.spend(bytes);
        self.tick.has_copied.store(true, Relaxed);
    }

    /// A follower must be sent this too before it has caught up.
    pub fn count_led(&self, bytes: usize) {
        self.sending.add(bytes as u64);
    }

    pub fn may_copy(&self) -> bool {
        self.disk.left.load(Relaxed) >= 0
    }

    /// Notes bytes that were read or written for a copy.
    pub fn count_copied(&mut self, bytes: usize) {
        self.disk.spend(bytes);
        self.tick.has_copied.store(true, Relaxed);
    }

    /// Whether a long read may start. If so, its end must be reported.
    pub fn begin_read(&mut self) -> bool {
        self.may_copy() && !std::mem::replace(&mut self.is_reading, true)
    }

    pub fn finish_read(&mut self, bytes: usize) {
        self.is_reading = false;
        self.count_copied(bytes);
    }

    pub fn begin_write(&mut self, now: u64) {
        self.write_began = now;
    }

    pub fn finish_write(&mut self, now: u64) {
        let took_ms = (now - self.write_began).min(60_000);
        self.tick.write_ms += took_ms;
        self.tick.squares += took_ms * took_ms;
    }

    /// A copy can fill a machine's network before its disk.
    pub fn note_round_trip(&mut self, longest_ms: u64) {
        self.tick.trip_us = 1000 * longest_ms.min(60_000);
    }

    pub fn disk_bytes_per_s(&self) -> u64 {
        self.disk.bytes_per_s
    }

    /// Call this ten times a second.
    pub fn tick(&mut self) {
        let Tick { has_copied, write_ms, squares, trip_us } = std::mem::take(&mut self.tick);
        let has_copied = has_copied.into_inner();
        // More requests wait for a long write than for a short one, so each is weighed by its length.
        let write_us = 1000 * squares / write_ms.max(1);
        let rate = &mut self.disk.bytes_per_s;
        let is_slowed = write_us > HARMLESS_WRITE_US.max(2 * self.usual_write_us)
            || has_copied && trip_us > HARMLESS_TRIP_US + self.usual_trip_us * 5 / 4;
        // A disk or link that stays slow however little is copied is slow of itself.
        if !has_copied || *rate == LEAST_DISK_BYTES_PER_S {
            self.usual_trip_us = (15 * self.usual_trip_us + trip_us) / 16;
            if write_ms > 0 {
                self.usual_write_us = (15 * self.usual_write_us + write_us) / 16;
            }
        }
        let most = if has_copied { MOST_DISK_BYTES_PER_S } else { FIRST_DISK_BYTES_PER_S };
        *rate = match is_slowed {
            true => LEAST_DISK_BYTES_PER_S.max(*rate * 2 / 3),
            false => (*rate + DISK_GAIN_BYTES_PER_S).min(most.max(*rate * 15 / 16)),
        };
        // The follower's disk may share its limits with this one, as on one host.
        self.sending.bytes_per_s = MOST_SENT_BYTES_PER_S.min(*rate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Copies all that it may for a minute, and gives the MiB a second and the mean write of the last half.
    fn copy_beside(write_ms_at: impl Fn(u64) -> u64) -> (u64, u64) {
        let (mut slack, mut copied, mut waited) = (Slack::new(), 0, 0);
        for tick in 0..600 {
            slack.advance_clock(100 * tick);
            let mut mib = 0;
            while tick >= 50 && slack.begin_read() {
                slack.finish_read(MIB as usize);
                mib += 1;
            }
            slack.begin_write(0);
            slack.finish_write(write_ms_at(10 * mib));
            slack.tick();
            if tick >= 300 {
                (copied, waited) = (copied + mib, waited + write_ms_at(10 * mib));
            }
        }
        (copied / 30, waited / 300)
    }

    #[test]
    fn copying_takes_what_the_network_has_to_spare() {
        for distance_ms in [1, 60] {
            let (mut slack, mut queued_mib, mut longest_ms) = (Slack::new(), 0, 0);
            for tick in 0..600 {
                slack.advance_clock(100 * tick);
                while tick >= 50 && slack.begin_read() {
                    slack.finish_read(MIB as usize);
                    queued_mib += 1;
                }
                // It has 100 MiB a second to spare.
                queued_mib = u64::saturating_sub(queued_mib, 10);
                longest_ms = longest_ms.max(10 * queued_mib);
                slack.note_round_trip(distance_ms + 10 * queued_mib);
                slack.tick();
            }
            let rate = slack.disk_bytes_per_s() / MIB;
            assert!(rate >= 30 && longest_ms <= 50, "{rate} MiB/s, {longest_ms} ms");
        }
    }

    #[test]
    fn copying_takes_what_the_disk_has_to_spare() {
        assert!(copy_beside(|_| 1).0 >= 250, "a fast disk");
        assert!(copy_beside(|_| 20).0 >= 250, "a disk with slow syncs, and room beside them");
        let (rate, write_ms) = copy_beside(|rate| 1 + rate.saturating_sub(70));
        assert!((50..=75).contains(&rate) && write_ms <= 5, "{rate} MiB/s, {write_ms} ms");
    }
}
