//! How many times longer than usual a starved node waits, before it suspects a peer or tries again.
//!
//! Nodes that share a machine are starved together. If each took the others' slowness for death, it would
//! elect, dial and resend, and starve them more. A node cannot tell a slow peer from a dead one, but it
//! knows its own waits. So a node that gets its turns fails over as quickly as ever.

/// A hop that takes up to this is within the usual timeouts.
const TOLERATED_LAG_MS: u64 = 100;
/// Each further lag of this length adds the usual timeout once more.
const LAG_MS_PER_STRETCH: u64 = 50;
const MOST_STRETCH: u32 = 32;
const MOST_LAG_MS: u64 = TOLERATED_LAG_MS + (MOST_STRETCH as u64 - 1) * LAG_MS_PER_STRETCH;
/// A lag counts half as much after this.
const HALF_LIFE_MS: u64 = 3000;
/// An exchange has several hops for each sync.
const HOPS_PER_SYNC: u64 = 4;

#[derive(Default)]
pub(crate) struct Patience {
    cpu: Lag,
    disk: Lag,
}

impl Patience {
    /// Notes that the loop wanted a core for this long.
    pub fn note_lag(&mut self, now: u64, lag_ms: u64) {
        self.cpu.note(now, lag_ms);
    }

    /// Notes that a write has waited for this long.
    pub fn note_disk(&mut self, now: u64, waited_ms: u64) {
        self.disk.note(now, waited_ms / HOPS_PER_SYNC);
    }

    /// The disk's waits no longer say anything about the peers.
    pub fn forget_disk(&mut self) {
        self.disk = Lag::default();
    }

    pub fn stretch(&self, now: u64) -> u32 {
        let lag_ms = self.cpu.ms(now).max(self.disk.ms(now));
        1 + (lag_ms.saturating_sub(TOLERATED_LAG_MS) / LAG_MS_PER_STRETCH) as u32
    }
}

/// The longest recent wait of one kind.
#[derive(Default)]
struct Lag {
    ms: u64,
    noted_at: u64,
}

impl Lag {
    fn note(&mut self, now: u64, ms: u64) {
        if ms >= self.ms(now) {
            *self = Self { ms: ms.min(MOST_LAG_MS), noted_at: now };
        }
    }

    fn ms(&self, now: u64) -> u64 {
        self.ms >> ((now - self.noted_at) / HALF_LIFE_MS).min(63)
    }
}

#[test]
fn short_waits_stretch_nothing_and_the_longest_is_forgotten_in_twelve_seconds() {
    let mut patience = Patience::default();
    patience.note_lag(0, 140);
    patience.note_disk(0, 500);
    assert_eq!(patience.stretch(0), 1);
    patience.note_lag(1000, 60_000);
    patience.note_lag(1100, 0);
    assert_eq!([1100, 4000, 13_000].map(|now| patience.stretch(now)), [MOST_STRETCH, 15, 1]);
}

#[test]
fn a_slow_disk_is_forgotten_apart_from_a_want_of_cores() {
    let mut patience = Patience::default();
    patience.note_lag(0, 200);
    patience.note_disk(0, 4000);
    assert_eq!(patience.stretch(0), 19);
    patience.forget_disk();
    assert_eq!(patience.stretch(0), 3);
}
