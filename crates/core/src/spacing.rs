//! Keeps syncs apart on a disk that rations its operations.
//!
//! Such a disk is quick until its ration is used up, and then stands still for the rest of its time
//! slice. The mean sync hardly shows that, so this goes by the share of time spent in stalls. Fewer and
//! larger syncs cure it, for a millisecond or two. All times are in microseconds.

/// A sync is a stall if it takes this long.
const STALL: u64 = 10_000;
const REVIEW_EVERY: u64 = 500_000;
/// One part in so many of the time.
const STALLED_SHARE: u64 = 16;
/// A checkpoint or a noisy neighbour causes one stall. A ration causes one in every slice.
const LEAST_STALLS: u32 = 3;
/// The least time from one sync to the next, by level.
const GAPS: [u64; 3] = [0, 3500, 7500];
/// How long a level is kept, before the one below is tried again.
const KEPT: u64 = 60_000_000;

#[derive(Default)]
pub(crate) struct Spacing {
    level: usize,
    raised_at: u64,
    began_at: u64,
    rests_until: Option<u64>,
    review_at: u64,
    /// Since the last review.
    syncs: u32,
    stalls: u32,
    stalled: u64,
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
        (self.began_at, self.rests_until) = (now, (self.level > 0).then(|| now + GAPS[self.level]));
    }

    pub fn finish_sync(&mut self, now: u64) {
        let took = now.saturating_sub(self.began_at);
        self.syncs += 1;
        if took >= STALL {
            (self.stalls, self.stalled) = (self.stalls + 1, self.stalled + took);
        }
        if now < self.review_at {
            return;
        }
        // A disk whose every sync is slow spaces them by itself.
        let is_rationed = (LEAST_STALLS..=self.syncs / 8).contains(&self.stalls)
            && self.stalled * STALLED_SHARE > REVIEW_EVERY;
        if is_rationed {
            (self.level, self.raised_at) = ((self.level + 1).min(GAPS.len() - 1), now);
        } else if now >= self.raised_at + KEPT {
            (self.level, self.raised_at) = (self.level.saturating_sub(1), now);
        }
        (self.review_at, self.syncs, self.stalls, self.stalled) = (now + REVIEW_EVERY, 0, 0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Wants a sync every 2 ms, of a disk that does `ration` in each 100 ms. Gives the syncs of the
    /// last 8 s of 10, and the longest of them.
    fn sync_under(ration: u32) -> (u32, u64) {
        let (mut spacing, mut now, mut slice, mut used) = (Spacing::default(), 0_u64, 0, 0);
        let (mut syncs, mut longest) = (0, 0);
        while now < 10_000_000 {
            now = (now + 1).next_multiple_of(2000);
            if !spacing.may_write(now) {
                continue;
            }
            spacing.begin_sync(now);
            let began = now;
            if used == ration && now / 100_000 == slice {
                now = (slice + 1) * 100_000;
            }
            used = if now / 100_000 == slice { used + 1 } else { 1 };
            (slice, now) = (now / 100_000, now + 300);
            spacing.finish_sync(now);
            if now > 2_000_000 {
                (syncs, longest) = (syncs + 1, longest.max(now - began));
            }
        }
        (syncs, longest)
    }

    #[test]
    fn syncs_are_spaced_just_enough_to_stay_within_a_ration() {
        for (ration, expected) in [(60, 4000), (35, 2000), (15, 1000)] {
            let (syncs, longest) = sync_under(ration);
            assert!(
                syncs.abs_diff(expected) <= 2 && longest == 300,
                "{ration}: {syncs}, {longest}"
            );
        }
    }
}
