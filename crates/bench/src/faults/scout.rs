//! Keeps asking the fleet who leads and who is sure, so that aiming a fault never has to wait.

use anyhow::Result;
use quorate_client::{Client, ClusterFile, Options};
use quorate_rules::reply::FleetView;
use quorate_rules::{NodeId, ShardId};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::{runtime::Runtime, sync::watch};

const PAUSE: Duration = Duration::from_millis(250);

pub struct Sighting {
    /// Everything in the view was true at some time after this.
    pub asked: Instant,
    pub fleet: FleetView,
}

pub struct Scout(watch::Receiver<Option<Arc<Sighting>>>);

impl Scout {
    pub fn start(runtime: &Runtime, file: &ClusterFile) -> Result<Self> {
        let _inside = runtime.enter();
        let client = Client::new(file, Options::default())?;
        let (tell, latest) = watch::channel(None);
        runtime.spawn(async move {
            loop {
                let asked = Instant::now();
                if let Ok(fleet) = client.fleet().await {
                    tell.send_replace(Some(Arc::new(Sighting { asked, fleet })));
                }
                // Each question goes to every node, so a large fleet is asked less often.
                tokio::time::sleep(PAUSE.max(asked.elapsed().min(8 * PAUSE))).await;
            }
        });
        Ok(Self(latest))
    }

    pub fn latest(&self) -> Option<Arc<Sighting>> {
        self.0.borrow().clone()
    }

    /// Each shard that was last seen with a leader, and that leader.
    pub fn leaders(&self) -> Vec<(ShardId, NodeId)> {
        let Some(sighting) = self.latest() else { return Vec::new() };
        let reports = sighting.fleet.reports.iter();
        let replicas =
            reports.flat_map(|report| report.replicas.iter().map(|it| (it, report.node)));
        replicas.filter(|(it, _)| it.leads).map(|(it, node)| (it.shard, node)).collect()
    }

    pub fn replicas(&self, shard: ShardId) -> Vec<NodeId> {
        let of_shard = |it: Arc<Sighting>| it.fleet.network.shards.get(shard as usize).cloned();
        self.latest().and_then(of_shard).map_or(Vec::new(), |shard| shard.replicas)
    }
}
