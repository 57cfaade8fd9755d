//! What this node has lately heard of others: that they live, their clocks and their disks.

use crate::Now;
use quorate_protocol::{Millis, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How long a closed connection counts against a node that has said nothing since.
const DOWN_FOR_MS: u64 = 1000;
/// A little over the time between two heartbeats.
const FRESH_MS: u64 = 150;

/// What every frame tells of its sender.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Vitals {
    /// Its time of day.
    pub wall_ms: Millis,
    /// Its disk is nearly full.
    pub disk_low: bool,
    /// See [`Spare`].
    pub spare: Spare,
    /// It has once lost its whole disk, and knows it.
    pub has_lost_data: bool,
    /// It wants to lead nothing.
    pub stopping: bool,
    /// Some of its replicas are far behind, so its disk and its loop are busy.
    pub catching_up: bool,
}

/// What a node has left for its shards.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Spare {
    /// Of the memory for their states.
    pub memory_kib: u32,
    /// Its disk has less than twice its reserve.
    pub disk_is_tight: bool,
}

/// The node keeps this, and shows it to its replicas. Times are by the monotonic clock.
#[derive(Default)]
pub struct Peers {
    heard: BTreeMap<NodeId, Heard>,
    closed_at: BTreeMap<NodeId, u64>,
}

struct Heard {
    at: u64,
    vitals: Vitals,
}

impl Peers {
    /// Notes a frame from `node`.
    pub fn hear(&mut self, now: u64, node: NodeId, vitals: Vitals) {
        self.heard.insert(node, Heard { at: now, vitals });
        self.closed_at.remove(&node);
    }

    /// Notes that a connection to `node` closed, or could not be made.
    pub fn close(&mut self, now: u64, node: NodeId) {
        self.closed_at.insert(node, now);
    }

    /// Whether that happened lately, and the node has said nothing since.
    pub fn is_down(&self, now: u64, node: NodeId) -> bool {
        self.closed_at.get(&node).is_some_and(|at| now < at + DOWN_FOR_MS)
    }

    /// When its last frame came.
    pub fn heard_at(&self, node: NodeId) -> Option<u64> {
        self.heard.get(&node).map(|heard| heard.at)
    }

    /// Whether that was within `span_ms`.
    pub fn heard_within(&self, now: u64, node: NodeId, span_ms: u64) -> bool {
        self.heard_at(node).is_some_and(|at| now <= at + span_ms)
    }

    /// Whether it said that its disk is nearly full.
    pub fn disk_is_low(&self, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|heard| heard.vitals.disk_low)
    }

    /// Nothing, unless the node is alive.
    pub(crate) fn spare(&self, now: u64, node: NodeId) -> Option<Spare> {
        let heard = self.heard.get(&node).filter(|heard| now <= heard.at + DOWN_FOR_MS);
        heard.map(|heard| heard.vitals.spare)
    }

    pub(crate) fn has_lost_data(&self, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|heard| heard.vitals.has_lost_data)
    }

    /// Whether it has been heard, and would take a shard.
    pub fn would_lead(&self, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|heard| !heard.vitals.disk_low && !heard.vitals.stopping)
    }

    pub(crate) fn is_catching_up(&self, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|heard| heard.vitals.catching_up)
    }

    /// A time that the node's clock has reached.
    ///
    /// Only a fresh reading is carried forward. Otherwise a jump of this node's monotonic clock
    /// would move every peer's clock with it.
    pub fn clock_of(&self, now: Now, node: NodeId) -> Option<Millis> {
        let Heard { at, vitals, .. } = self.heard.get(&node)?;
        let since = Some(now.monotonic_ms - at).filter(|since| *since <= FRESH_MS);
        Some(vitals.wall_ms.saturating_add(since.unwrap_or(0)))
    }

    /// The median of this node's clock and those of `others`, so that one wrong clock moves nothing.
    pub fn median_time(&self, now: Now, others: impl Iterator<Item = NodeId>) -> Millis {
        let mut clocks: Vec<_> = others.filter_map(|node| self.clock_of(now, node)).collect();
        clocks.push(now.wall_ms);
        clocks.sort_unstable();
        clocks[(clocks.len() - 1) / 2]
    }
}
