//! Waits for an order that each shard must follow by itself. One that is cut off goes on without it.

use crate::error::failure;
use crate::session::Session;
use anyhow::{Context, Result};
use quorate_client::words::numbered;
use quorate_protocol::{ShardId, Unknown};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(50);

impl Session {
    /// Ends once every shard has the limits of the roster with this version.
    pub(super) async fn await_limits(&self, version: u64) -> Result<()> {
        let started = Instant::now();
        loop {
            let fleet = self.client()?.fleet().await.context("it is not known to hold yet")?;
            let mut behind = BTreeSet::from_iter(0..fleet.network.shards.len() as ShardId);
            for replica in fleet.reports.iter().flat_map(|report| &report.replicas) {
                if replica.serving && replica.roster_version >= version {
                    behind.remove(&replica.shard);
                }
            }
            if behind.is_empty() {
                return Ok(());
            } else if started.elapsed() >= self.settings.timeout {
                return Err(failure(Unknown::TimedOut).context(format!(
                    "the old limits may hold on {} until `quorate fleet status` is healthy",
                    numbered("shard", &Vec::from_iter(behind))
                )));
            }
            tokio::time::sleep(POLL).await;
        }
    }
}
