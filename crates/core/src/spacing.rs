//! Keeps syncs apart on a disk that rations its operations.
//!
//! Such a disk is quick until its ration is used up, and then stands still for the rest of its time
//! slice. The mean sync hardly shows that, so this counts the stalls. Fewer and
//! larger syncs cure it, for a millisecond or two. All times are in microseconds.

/// A sync is a stall if the disk takes this long over it.
const STALL: u64 = 10_000;
const REVIEW_EVERY: u64 = 400_000;
/// A ration causes a stall in most slices, review after review. A noisy neighbour causes a few.
const LEAST_STALLS: u32 = 2;
const LEAST_REVIEWS: u32 = 3;
/// The least time from one sync to the next, by level.
const GAPS: [u64; 3] = [0, 3500, 7500];
/// How long a level is kept, before the one below is tried again.
const KEPT: u64 = 30_000_000;

#[derive(Default)]
pub(crate) struct Spacing {
    level: usize,
    changed_at: u64,
    /// The widest gap has cured nothing, so none is tried until then.
    futile_until: u64,
    rests_until: Option<u64>,
    review_at: u64,
    /// Reviews in a row that found stalls.
    bad_reviews: u32,
    /// The syncs since the last review, and how many of them stalled.
    syncs: u32,
    stalls: u32,
}

impl Spacing {
    pub fn may_write(&mut self, now: u64) -> bool {
        self.rests_until.take_if(|until| *until <= now);
        self.rests_until.is_none()
    }

    pub fn next_deadline(&self) -> u64 {
        self.rests_until.unwrap_or(u64::MAX)
    }

    pub fn begin_sync(&mut self, now: u64) {
        self.rests_until = (self.level > 0).then(|| now + GAPS[self.level]);
    }

    /// Notes a finished sync. `took` is the disk's own time, since a busy loop sees every disk stall.
    pub fn finish_sync(&mut self, now: u64, took: u64) {
        self.syncs += 1;
        self.stalls += u32::from(took >= STALL);
        if now < self.review_at {
            return;
        }
        // A disk whose every sync is slow spaces them by itself.
        let is_bad = (LEAST_STALLS..=self.syncs / 8).contains(&self.stalls);
        self.bad_reviews =
            if is_bad && now >= self.futile_until { self.bad_reviews + 1 } else { 0 };
        if self.bad_reviews == LEAST_REVIEWS {
            self.level = (self.level + 1) % GAPS.len();
            (self.changed_at, self.bad_reviews) = (now, 0);
            if self.level == 0 {
                self.futile_until = now + KEPT;
            }
        } else if now >= self.changed_at + KEPT {
            (self.level, self.changed_at) = (self.level.saturating_sub(1), now);
        }
        (self.review_at, self.syncs, self.stalls) = (now + REVIEW_EVERY, 0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLICE: u64 = 100_000;

    /// Wants a sync every 2 ms, of a disk that says how long one takes at a given time. Gives the syncs
    /// of the last 5 s of 10, and the longest of them.
    fn sync_on(mut disk: impl FnMut(u64) -> u64) -> (u32, u64) {
        let (mut spacing, mut now, mut syncs, mut longest) = (Spacing::default(), 0_u64, 0, 0);
        while now < 10_000_000 {
            now = (now + 1).next_multiple_of(2000);
            if spacing.may_write(now) {
                spacing.begin_sync(now);
                let took = disk(now);
                now += took;
                spacing.finish_sync(now, took);
                if now > 5_000_000 {
                    (syncs, longest) = (syncs + 1, longest.max(took));
                }
            }
        }
        (syncs, longest)
    }

    #[test]
    fn syncs_are_spaced_just_enough_to_stay_within_a_ration() {
        for (ration, expected) in [(60, 2500), (35, 1250), (15, 625)] {
            let (mut slice, mut used) = (0, 0);
            let (syncs, longest) = sync_on(|now| {
                let starts = if used == ration { now.max((slice + 1) * SLICE) } else { now };
                used = if starts / SLICE == slice { used + 1 } else { 1 };
                slice = starts / SLICE;
                starts - now + 300
            });
            assert!(
                syncs.abs_diff(expected) <= 2 && longest == 300,
                "{ration}: {syncs}, {longest}"
            );
        }
    }

    #[test]
    fn stalls_that_are_rare_or_that_no_gap_cures_leave_syncs_unspaced() {
        for stall_every in [SLICE, 10 * SLICE] {
            let mut stall_at = 0;
            let (syncs, _) = sync_on(|now| {
                let stalls = now >= stall_at;
                stall_at += stall_every * u64::from(stalls);
                if stalls { STALL } else { 300 }
            });
            assert!(syncs >= 2200, "{stall_every}: {syncs}");
        }
    }
}
