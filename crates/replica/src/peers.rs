//! What this node has lately heard of others: that they live, their clocks and their disks.

use crate::Now;
use crate::frame::Vitals;
use quorate_rules::{Millis, NodeId};
use std::collections::BTreeMap;

/// How long a closed connection counts against a node that has said nothing since.
const DOWN_FOR_MS: u64 = 1000;

#[derive(Default)]
pub(crate) struct Peers {
    heard: BTreeMap<NodeId, Heard>,
    closed_at: BTreeMap<NodeId, u64>,
}

struct Heard {
    at: u64,
    vitals: Vitals,
}

impl Peers {
    pub fn hear(&mut self, now: u64, node: NodeId, vitals: Vitals) {
        self.heard.insert(node, Heard { at: now, vitals });
        self.closed_at.remove(&node);
    }

    pub fn close(&mut self, now: u64, node: NodeId) {
        self.closed_at.insert(node, now);
    }

    pub fn is_down(&self, now: u64, node: NodeId) -> bool {
        self.closed_at.get(&node).is_some_and(|at| now < at + DOWN_FOR_MS)
    }

    pub fn heard_at(&self, node: NodeId) -> Option<u64> {
        self.heard.get(&node).map(|heard| heard.at)
    }

    pub fn heard_within(&self, now: u64, node: NodeId, span_ms: u64) -> bool {
        self.heard_at(node).is_some_and(|at| now <= at + span_ms)
    }

    pub fn disk_is_low(&self, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|heard| heard.vitals.disk_low)
    }

    pub fn would_lead(&self, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|heard| !heard.vitals.disk_low && !heard.vitals.stopping)
    }

    /// The median of this node's clock and those of `others`, so that one wrong clock moves nothing.
    /// Of two middle values it takes the earlier: a slow clock only delays an expiry.
    pub fn median_time(&self, now: Now, others: impl Iterator<Item = NodeId>) -> Millis {
        let theirs = others.filter_map(|node| self.heard.get(&node));
        let mut clocks: Vec<_> = theirs
            .map(|heard| heard.vitals.wall_ms.saturating_add(now.monotonic_ms - heard.at))
            .collect();
        clocks.push(now.wall_ms);
        clocks.sort_unstable();
        clocks[(clocks.len() - 1) / 2]
    }
}
