//! How many times longer than usual a starved node waits, before it suspects a peer or tries again.
//!
//! Nodes that share a machine are starved together. If each took the others' slowness for death, it would
//! elect, dial and resend, and starve them more. A node cannot tell a slow peer from a dead one, but it
//! knows its own waits. So a node that has got its turns for a second fails over as quickly as ever.

/// A hop that takes up to this is within the usual timeouts.
const TOLERATED_LAG_MS: u64 = 100;
/// Each further lag of this length adds the usual timeout once more.
const LAG_MS_PER_STRETCH: u64 = 50;
const MOST_STRETCH: u32 = 32;
const MOST_LAG_MS: u64 = TOLERATED_LAG_MS + (MOST_STRETCH as u64 - 1) * LAG_MS_PER_STRETCH;
/// A lag counts half as much after this.
const HALF_LIFE_MS: u64 = 3000;
/// A loop that waits no longer than this in a tick has a core whenever it wants one.
const PROMPT_LAG_MS: u64 = 25;
/// A starved loop can be lucky for a tick or two, but not for this long.
const FED_AFTER_MS: u64 = 1000;
/// An exchange has several hops for each sync.
const HOPS_PER_SYNC: u64 = 4;

#[derive(Default)]
pub(crate) struct Patience {
    cpu: Lag,
    disk: Lag,
    /// The first report of a lag since the last that was not prompt.
    prompt_since: Option<u64>,
}

impl Patience {
    /// Notes that the loop wanted a core for this long. Only reports end a starvation, and not the
    /// lack of them, since a loop that waits reports nothing.
    pub fn note_lag(&mut self, now: u64, lag_ms: u64) {
        if lag_ms > PROMPT_LAG_MS {
            self.prompt_since = None;
            self.cpu.note(now, lag_ms);
        } else if now >= *self.prompt_since.get_or_insert(now) + FED_AFTER_MS {
            self.cpu = Lag::default();
        }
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
fn only_a_whole_second_of_prompt_turns_ends_a_starvation() {
    let mut patience = Patience::default();
    for now in (0..=2000).step_by(100) {
        patience.note_lag(
            now,
            [(0, 600), (900, 30)].iter().find(|it| it.0 == now).map_or(5, |it| it.1),
        );
        assert_eq!(patience.stretch(now), if now < 2000 { 11 } else { 1 }, "at {now} ms");
    }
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
