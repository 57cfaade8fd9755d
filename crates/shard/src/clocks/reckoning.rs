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

/// A leap of most clocks is believed once it has lasted this long. Otherwise one clock that stays wrong
/// after a brief spell would make the corrected ones look slow.
const LEAP_HOLDS_AFTER_MS: Millis = 60_000;

/// What the voters' clocks say now.
pub(super) struct Readings {
    /// A quorum's have reached the first, and a quorum's have not passed the second.
    pub reached_ms: Millis,
    pub unpassed_ms: Millis,
    /// What their monotonic clocks have [gained](crate::Peers::gained_ms) on this node's.
    pub gained_ms: Millis,
}

#[derive(Clone, Copy)]
pub(crate) struct Reckoning {
    time_ms: Millis,
    /// What the node had [lived](crate::Peers::lived_ms) by then, which has surely passed.
    lived_ms: Millis,
    /// The same for all that may have passed: it may have been paused, or suspended with its clocks.
    elapsed_ms: Millis,
    /// What it had lived when a quorum's clocks leapt ahead of it.
    leapt_at: Option<Millis>,
}

impl Reckoning {
    /// Where it cannot know how long it was away, as after a start, it may be as late as a quorum allows.
    pub(super) fn after(last: Option<Self>, cx: &Context<'_>, clocks: &Readings) -> Self {
        let Readings { reached_ms, unpassed_ms, .. } = *clocks;
        let (lived_ms, elapsed_ms) = (cx.peers.lived_ms(), cx.clock() + clocks.gained_ms);
        let at = |time_ms, leapt_at| Self { time_ms, lived_ms, elapsed_ms, leapt_at };
        let Some(last) = last else { return at(unpassed_ms, None) };
        let most_ms = last.time_ms + elapsed_ms.saturating_sub(last.elapsed_ms);
        let time_ms = unpassed_ms.min(most_ms).max(last.time_ms + lived_ms - last.lived_ms);
        let leapt_at = last.leapt_at.unwrap_or(lived_ms);
        if reached_ms > time_ms + LONGEST_GAP_MS && lived_ms < leapt_at + LEAP_HOLDS_AFTER_MS {
            at(time_ms, Some(leapt_at))
        } else {
            // A reading that was held up on its way must not set it back for good.
            at(time_ms.min(unpassed_ms.saturating_add(LONGEST_GAP_MS)).max(reached_ms), None)
        }
    }

    pub fn time_ms(&self) -> Millis {
        self.time_ms
    }
}
