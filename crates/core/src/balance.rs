//! Passes leadership from a node that is short of CPU to a replica that has some to spare.
//!
//! Each node decides for the shards that it leads, from the loads that its peers' frames carry. It
//! moves one shard at a time and then looks again. A shard returns to its preferred leader once that has room.

use crate::host::Host;
use crate::router::Shards;
use rand::Rng;
use std::ops::Range;

/// How long the node must be pressed before each move. A checkpoint or a stall is shorter. The
/// spread keeps nodes from choosing the same heir at once.
const PATIENCE_MS: Range<u64> = 400..700;

#[derive(Default)]
pub(crate) struct Balance {
    move_at: Option<u64>,
}

impl Balance {
    /// Call this after the shards' own tick.
    pub fn tick(&mut self, host: &mut Host, shards: &mut Shards) {
        host.led_rate = shards.values().map(|shard| shard.led_rate()).sum();
        if !host.load.is_pressed() || std::env::var_os("QX_NOSHED").is_some() {
            return self.move_at = None;
        }
        let now = host.clock();
        if now < *self.move_at.get_or_insert_with(|| now + host.rng.random_range(PATIENCE_MS)) {
            return;
        }
        let reliefs = shards.iter().filter_map(|(id, shard)| Some((shard.relief()?, *id)));
        if let Some((relief, shard)) = reliefs.min() {
            tracing::info!(shard, to = relief.heir, load = ?host.load, "short of CPU; handing over");
            shards.entry(shard).and_modify(|shard| shard.take_relief(now));
            self.move_at = None;
        }
    }
}
