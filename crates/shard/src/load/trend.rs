//! What a node's load has been for the last seconds.
//!
//! On a shared machine one reading says little of the next. So a leader is judged by its best, and whoever
//! might take its place by their worst. Where nothing varies the two are the same, and the noisier the
//! machines are, the wider a gap must be to count.

use super::Load;

/// Readings that come closer together than this tell nothing new.
const READING_MS: u64 = 50;
/// The mean goes back about this far.
const LASTING_MS: f32 = 1500.0;
/// A reading stands for no more than this, however long ago the last one was.
const LONGEST_READING_MS: f32 = 500.0;
/// The worst fades to a third in this time.
const MEMORY_MS: f32 = 10_000.0;
/// A loop with little to do means to sleep through part of each stall, so a starved one's waiting swings. Once it has
/// been this high, it need only stay so far above its peers'.
const STARVED_PEAK: f32 = 70.0;
const STARVED_TROUGH_GAP: u8 = 40;

/// Follows one node's readings. All shares are in percent.
#[derive(Debug, Clone, Copy, Default)]
pub struct Trend {
    noted_at: u64,
    /// The means of running, waiting and what was stolen.
    lasting: [f32; 3],
    /// The highest that the mean of waiting has lately been.
    worst_spell: f32,
    /// The highest that one reading of it has.
    worst_moment: f32,
}

impl Trend {
    /// Adds a reading.
    pub fn note(&mut self, now: u64, load: Load) {
        if now < self.noted_at + READING_MS {
            return;
        }
        let passed_ms = (now - std::mem::replace(&mut self.noted_at, now)) as f32;
        let weight = passed_ms.min(LONGEST_READING_MS) / LASTING_MS;
        for (mean, read) in self.lasting.iter_mut().zip([load.running, load.waiting, load.stolen]) {
            *mean += weight * (f32::from(read) - *mean);
        }
        let kept = MEMORY_MS / (MEMORY_MS + passed_ms);
        self.worst_spell = self.lasting[1].max(kept * self.worst_spell);
        self.worst_moment = f32::from(load.waiting).max(kept * self.worst_moment);
    }

    /// The mean of the last seconds.
    pub fn lasting(&self) -> Load {
        let [running, waiting, stolen] = self.lasting.map(|it| it.round() as u8);
        Load { running, waiting, stolen }
    }

    /// As much of the `present` load as has lasted.
    pub fn at_best(&self, present: Load) -> Load {
        let lasting = self.lasting();
        Load {
            running: lasting.running.min(present.running),
            waiting: lasting.waiting.min(present.waiting),
            stolen: lasting.stolen.min(present.stolen),
        }
    }

    /// Like [`Load::may_be_starved`], but a dip does not end it.
    pub fn may_be_starved(&self, present: Load, usual_waiting: u8) -> bool {
        present.may_be_starved(usual_waiting)
            || self.worst_moment >= STARVED_PEAK
                && present.waiting >= usual_waiting.saturating_add(STARVED_TROUGH_GAP)
    }

    /// The `present` load, or that of a recent spell if it was worse.
    pub(crate) fn at_worst(&self, present: Load) -> Load {
        Load {
            running: present.running.max(self.lasting().running),
            waiting: present.waiting.max(self.worst_spell as u8),
            ..present
        }
    }

    /// The most that it has lately waited, if only for a moment.
    pub(crate) fn worst_moment(&self) -> u8 {
        self.worst_moment as u8
    }
}

#[test]
fn a_spell_counts_against_a_leader_once_it_has_lasted_and_against_an_heir_long_after() {
    let (mut trend, mut now) = (Trend::default(), 0);
    let mut after = |ms: u64, waiting| {
        for _ in 0..ms / 100 {
            now += 100;
            trend.note(now, Load::new(10, waiting));
        }
        [Trend::at_best, Trend::at_worst].map(|it| it(&trend, Load::new(10, waiting)).waiting)
    };
    assert_eq!(after(20_000, 5), [5, 5]);
    assert_eq!(after(300, 90), [21, 90]);
    assert_eq!(after(5000, 60), [59, 60]);
    assert_eq!(after(5000, 5), [5, 35]);
    assert_eq!(after(25_000, 5), [5, 5]);
}

/// Y234. These are the readings of a real leader with little to do, which was stopped for 90 ms of every 100.
#[test]
fn a_loop_that_sleeps_through_a_part_of_each_stall_seems_starved_throughout() {
    let seems_starved = |readings: &[u8]| {
        let mut trend = Trend::default();
        (1..).zip(readings).all(|(nth, waiting)| {
            trend.note(100 * nth, Load::new(2, *waiting));
            trend.may_be_starved(Load::new(2, *waiting), 5)
        })
    };
    assert!(seems_starved(&[83, 58, 58, 73, 73, 74, 69, 93, 50, 64, 64, 58, 63, 63, 76, 92]));
    assert!(!seems_starved(&[60; 16]) && !seems_starved(&[93, 30]));
}
