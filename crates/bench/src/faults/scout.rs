//! Keeps asking the fleet who leads and who is sure, so that aiming a fault never has to wait.

use anyhow::Result;
use quorate_client::{Client, ClusterFile, Options};
use quorate_protocol::reply::FleetView;
use quorate_protocol::{NodeId, Reply, Request, ShardId, Topic};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};
use tokio::{runtime::Runtime, sync::watch};

const PAUSE: Duration = Duration::from_millis(250);
/// How far a shard's time may be ahead of the bench's, and count as right.
const ON_TIME: Duration = Duration::from_secs(1);

pub struct Sighting {
    /// Everything in the view was true at some time after this.
    pub asked: Instant,
    pub fleet: FleetView,
}

impl Sighting {
    /// As a witness, and as a replica of all its shards.
    pub fn is_sure(&self, node: NodeId) -> bool {
        let hosted =
            self.fleet.network.shards.iter().filter(|it| it.replicas.contains(&node)).count();
        let mut reports = self.fleet.reports.iter().filter(|report| report.node == node);
        reports
            .any(|it| it.witness_sure && it.replicas.iter().filter(|it| it.sure).count() >= hosted)
    }

    /// Under its latest leader, not one that has yet to hear that it was replaced.
    pub fn is_serving(&self, shard: ShardId) -> bool {
        let all = self.fleet.reports.iter().flat_map(|report| &report.replicas);
        let replicas = all.filter(|it| it.shard == shard).map(|it| (it.term, it.serving));
        replicas.max().is_some_and(|(_, serving)| serving)
    }
}

pub struct Scout {
    client: Client,
    latest: watch::Receiver<Arc<Sighting>>,
    /// For each shard, when the last question was asked whose answer did not show its time ahead.
    on_time: watch::Sender<BTreeMap<ShardId, Instant>>,
}

impl Scout {
    /// The cluster must be running.
    pub fn start(runtime: &Runtime, file: &ClusterFile) -> Result<Self> {
        let _inside = runtime.enter();
        let client = Client::new(file, Options::default())?;
        let (tell, latest) = watch::channel(runtime.block_on(look(&client))?);
        let scout = Self { client: client.clone(), latest, on_time: Default::default() };
        runtime.spawn(async move {
            loop {
                let asked = Instant::now();
                if let Ok(sighting) = look(&client).await {
                    tell.send_replace(sighting);
                }
                // Each question goes to every node, so a large fleet is asked less often.
                tokio::time::sleep(PAUSE.max(asked.elapsed().min(8 * PAUSE))).await;
            }
        });
        Ok(scout)
    }

    /// Keeps asking each shard the time, which any page of events gives.
    pub fn follow_times(&self, runtime: &Runtime) {
        let network = &self.latest().fleet.network;
        for shard in 0..network.shards.len() as ShardId {
            let topic = Topic::Inbox { key: network.nodes[0].key, shard };
            let (client, on_time) = (self.client.clone(), self.on_time.clone());
            runtime.spawn(async move {
                loop {
                    let asked = Instant::now();
                    let response =
                        client.call(Request::Events { topic, after: None, wait_ms: 0 }).await;
                    if let (Ok(Reply::Events(page)), Ok(now)) =
                        (response.answer, UNIX_EPOCH.elapsed())
                        && Duration::from_millis(page.time_ms) < now + ON_TIME
                    {
                        on_time.send_modify(|all| _ = all.insert(shard, asked));
                    }
                    tokio::time::sleep(PAUSE).await;
                }
            });
        }
    }

    pub fn was_on_time_after(&self, shard: ShardId, time: Instant) -> bool {
        self.on_time.borrow().get(&shard).is_some_and(|asked| *asked > time)
    }

    pub fn latest(&self) -> Arc<Sighting> {
        self.latest.borrow().clone()
    }

    /// Each shard that was last seen with a leader, and that leader.
    pub fn leaders(&self) -> Vec<(ShardId, NodeId)> {
        let sighting = self.latest();
        let reports = sighting.fleet.reports.iter();
        let replicas =
            reports.flat_map(|report| report.replicas.iter().map(|it| (it, report.node)));
        replicas.filter(|(it, _)| it.leads).map(|(it, node)| (it.shard, node)).collect()
    }

    pub fn replicas(&self, shard: ShardId) -> Vec<NodeId> {
        self.latest().fleet.network.shards[shard as usize].replicas.clone()
    }
}

async fn look(client: &Client) -> Result<Arc<Sighting>> {
    let asked = Instant::now();
    Ok(Arc::new(Sighting { asked, fleet: client.fleet().await? }))
}
