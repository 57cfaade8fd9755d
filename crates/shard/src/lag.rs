//! Whether a follower keeps up with its leader.
//!
//! Being sure does not show that. A replica that was paused or cut off stays sure, and may need an hour
//! to catch up. Meanwhile it adds nothing to a quorum, and is no copy of what it missed. Nor could it
//! serve as leader before it has applied all that.

use quorate_consensus::Index;

/// A follower is behind once it has not applied what was stable this long ago.
const PATIENCE_MS: u64 = 3000;

#[derive(Default)]
pub(crate) struct Lag {
    /// What the leader called stable, and when. It stays until the follower has applied that much.
    goal: (Index, u64),
    /// When the last goal that it reached was set.
    current_at: u64,
}

impl Lag {
    /// Notes a leader's word that `stable` is, while this replica's state `holds` so much.
    pub fn hear(&mut self, now: u64, stable: Index, holds: Index) {
        if holds >= stable {
            (self.goal, self.current_at) = ((stable, now), now);
        } else if holds >= self.goal.0 {
            (self.current_at, self.goal) = (self.goal.1, (stable, now));
        }
        // A shard that has lost the end of its log may not get that far again for long.
        self.goal.0 = self.goal.0.min(stable);
    }

    pub fn is_behind(&self, now: u64, holds: Index) -> bool {
        let current_at = if holds >= self.goal.0 { self.goal.1 } else { self.current_at };
        now > current_at + PATIENCE_MS
    }
}
