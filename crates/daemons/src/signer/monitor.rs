//! The signer's `/healthz` and `/metrics`.

use crate::monitor::{Monitored, Sample};
use quorate_client::now_ms;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

/// A node sends something each second, and one that does not is left within three.
const STALE_MS: u64 = 5000;

#[derive(Default)]
pub struct Monitor {
    pub approved: AtomicU64,
    pub rejected: AtomicU64,
    pub abstained: AtomicU64,
    pub failed: AtomicU64,
    pub missed: AtomicU64,
    pub in_hand: AtomicU64,
    pub connections: AtomicU64,
    /// When the inbox was last heard from.
    pub heard_ms: AtomicU64,
    pub is_caught_up: AtomicBool,
    /// The last decision that it tried got no vote and no abstention.
    pub is_failing: AtomicBool,
}

impl Monitored for Monitor {
    const DAEMON: &str = "signer";

    fn trouble(&self) -> Option<&'static str> {
        if now_ms().abs_diff(self.heard_ms.load(Relaxed)) > STALE_MS {
            Some("it is not reading its inbox")
        } else if !self.is_caught_up.load(Relaxed) {
            Some("a shard has yet to say what is waiting")
        } else {
            self.is_failing.load(Relaxed).then_some("its last decision failed")
        }
    }

    fn samples(&self) -> Vec<Sample> {
        let all = [
            ("approvals_total", "Approvals that were counted", &self.approved),
            ("rejections_total", "Rejections that were counted", &self.rejected),
            (
                "abstentions_total",
                "Decisions on which it abstained, or held an approval back",
                &self.abstained,
            ),
            (
                "failures_total",
                "Tries that failed, in the policy, the key or the cluster",
                &self.failed,
            ),
            ("missed_total", "Decisions that ran out of time in its queues", &self.missed),
            ("connections_total", "Times that it opened its inbox", &self.connections),
            ("in_hand", "Decisions being judged, or waiting to be tried again", &self.in_hand),
        ];
        all.map(|(name, help, value)| (name, help, value.load(Relaxed))).into()
    }
}
