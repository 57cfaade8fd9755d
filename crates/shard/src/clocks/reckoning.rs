//! How late it may be, where the running clocks disagree and only a bare majority runs.
//!
//! Two of five nodes are down, and a third's clock is an hour slow. No quorum's clocks reach any deadline,
//! so a vote that comes long after one would approve. To go by the fastest clock instead would let one fast
//! clock stop every vote. So each replica carries the time on by itself, from when it last knew it.
//! Only a quorum's clocks can tell it that it is no later than some time. A median of fewer may be slow.
//!
//! This ends nothing and refuses nothing for good. It only has a request wait until the clocks can tell.

use crate::Context;
use crate::liveness::LONGEST_GAP_MS;
use quorate_protocol::Millis;

/// A leap of most clocks is believed once it has lasted this long, or as long as the replica had known them
/// before it. Otherwise one clock that stays wrong after a brief spell would make the corrected ones look slow.
const LEAP_HOLDS_AFTER_MS: Millis = 60_000;

/// What the voters' clocks say now.
pub(super) struct Readings {
    /// A quorum's have reached the first, and a quorum's have not passed the second.
    pub reached_ms: Millis,
    pub unpassed_ms: Millis,
    /// What their monotonic clocks have [gained](crate::Peers::gained_ms) on this node's.
    pub gained_ms: Millis,
    /// Since when all of those that run have fallen behind it.
    pub outran_at: Option<u64>,
}

#[derive(Clone, Copy)]
pub(crate) struct Reckoning {
    time_ms: Millis,
    /// What the node had [lived](crate::Peers::lived_ms) by then, which has surely passed.
    lived_ms: Millis,
    /// What its peers' monotonic clocks had gained by then. It may have been suspended for as long as they gain.
    gained_ms: Millis,
    /// What it had lived when it first knew the time.
    began_at: Millis,
    /// What it had lived when a quorum's clocks leapt ahead of it.
    leapt_at: Option<Millis>,
    /// How far a quorum's clocks have set it back. It follows them up again so far at once.
    set_back_ms: Millis,
    /// By the monotonic clock.
    made_at: u64,
}

impl Reckoning {
    /// Where it cannot know how long it was away, as after a start, it may be as late as a quorum allows.
    pub(super) fn after(last: Option<Self>, cx: &Context<'_>, clocks: &Readings) -> Self {
        let Readings { reached_ms, unpassed_ms, gained_ms, .. } = *clocks;
        let (lived_ms, made_at) = (cx.peers.lived_ms(), cx.clock());
        let fresh = Self {
            time_ms: unpassed_ms,
            lived_ms,
            gained_ms,
            began_at: lived_ms,
            leapt_at: None,
            set_back_ms: 0,
            made_at,
        };
        let Some(last) = last else { return fresh };
        let least_ms = last.time_ms + lived_ms - last.lived_ms;
        // A span that no peer has seen pass was a leap of this node's monotonic clock. If their frames
        // only waited through a pause, they have gained as much again.
        let has_leapt = clocks.outran_at > Some(last.made_at);
        let most_ms =
            if has_leapt { least_ms } else { last.time_ms + made_at.saturating_sub(last.made_at) };
        let most_ms = most_ms + gained_ms.saturating_sub(last.gained_ms);
        let carried_ms = unpassed_ms.min(most_ms).max(least_ms);
        let highest_ms = carried_ms + last.set_back_ms;
        let leapt_at = Some(last.leapt_at.unwrap_or(lived_ms)).filter(|at| {
            reached_ms > highest_ms + LONGEST_GAP_MS
                && lived_ms < at + LEAP_HOLDS_AFTER_MS.min(at - last.began_at)
        });
        let time_ms = match leapt_at {
            Some(_) => highest_ms,
            // A reading that was held up on its way must not set it back for good.
            None => carried_ms.min(unpassed_ms.saturating_add(LONGEST_GAP_MS)).max(reached_ms),
        };
        let set_back_ms = highest_ms.saturating_sub(time_ms);
        Self { time_ms, began_at: last.began_at, leapt_at, set_back_ms, ..fresh }
    }

    pub fn time_ms(&self) -> Millis {
        self.time_ms
    }
}
