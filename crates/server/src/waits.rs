//! Histograms of where requests wait. Each sample stands for a batch, so they cost next to nothing.

use prometheus_client::encoding::text::encode_registry;
use prometheus_client::metrics::{family::Family, histogram::Histogram};
use prometheus_client::registry::Registry;
use quorate_protocol::ShardId;
use std::time::Duration;

const BUCKETS_MS: [f64; 16] =
    [0.1, 0.25, 0.5, 1., 1.5, 2., 3., 5., 10., 20., 50., 100., 250., 500., 1000., 5000.];

type Stage = [(&'static str, &'static str); 1];
type Histograms<Labels> = Family<Labels, Histogram, fn() -> Histogram>;

/// Histograms of how long requests spend at each stage.
#[derive(Clone)]
pub struct Waits {
    of_node: Histograms<Stage>,
    of_shards: Histograms<(Stage, [(&'static str, ShardId); 1])>,
}

impl Default for Waits {
    fn default() -> Self {
        let new: fn() -> _ = || Histogram::new(BUCKETS_MS.map(|ms| ms / 1000.0));
        Self {
            of_node: Family::new_with_constructor(new),
            of_shards: Family::new_with_constructor(new),
        }
    }
}

impl Waits {
    /// Adds a wait that concerns the whole node.
    pub fn record(&self, stage: &'static str, wait: Duration) {
        self.of_node.get_or_create(&[("stage", stage)]).observe(wait.as_secs_f64());
    }

    /// Adds a wait within one shard.
    pub fn record_for_shard(&self, shard: ShardId, stage: &'static str, wait: Duration) {
        let labels = ([("stage", stage)], [("shard", shard)]);
        self.of_shards.get_or_create(&labels).observe(wait.as_secs_f64());
    }

    pub(crate) fn write(&self, page: &mut String) {
        let mut registry = Registry::default();
        let help = "Waits that all of the node's shards share, by stage";
        registry.register("quorate_wait_seconds", help, self.of_node.clone());
        let help = "Waits of the batches of each shard that the node has led, by stage";
        registry.register("quorate_shard_wait_seconds", help, self.of_shards.clone());
        encode_registry(page, &registry).expect("a string takes any text");
    }
}
