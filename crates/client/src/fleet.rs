//! The fleet's status, for a caller who will act on its roster.
//!
//! A node that is cut off still gives a status, which helps to find the fault. But its roster,
//! retention and limits are those of the last order that it heard of.

use crate::Client;
use crate::client::of_kind;
use quorate_protocol::reply::FleetView;
use quorate_protocol::{Failure, Name, NodeId, Reply, Request, ShardId, Unknown};
use rand::seq::IndexedRandom;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

const PAUSE: Duration = Duration::from_millis(100);

impl Client {
    /// A status with today's roster. It asks one node after another until its deadline, and needs
    /// most of the fleet, and the fleet committee's shard.
    pub async fn confirmed_fleet(&self) -> Result<FleetView, Failure> {
        let (started, mut client) = (Instant::now(), self.clone());
        loop {
            let answer = client.call(Request::Fleet).await.answer?;
            let view = of_kind!(answer, Reply::Fleet(view) => *view)?;
            let shard = Name::fleet().shard(view.network.shards.len() as u32);
            if is_confirmed(&view, shard) {
                return Ok(view);
            }
            let left = self.deadline.saturating_sub(started.elapsed() + PAUSE);
            if left.is_zero() {
                return Err(Unknown::WaitingForWitnesses { shard }.into());
            }
            tokio::time::sleep(PAUSE).await;
            let other = self.via.or_else(|| view.down.choose(&mut rand::rng()).copied());
            client = other.map_or_else(|| self.clone(), |it| self.via(it)).with_deadline(left);
        }
    }
}

/// A node gives no status once another has reported a later roster. The leader of `shard` knows of
/// every order, and if it was deposed, so does one of any majority.
///
/// The nodes that an order has added may never start, and the roster before it then stays in charge.
fn is_confirmed(view: &FleetView, shard: ShardId) -> bool {
    let up = BTreeSet::from_iter(view.reports.iter().map(|it| it.node));
    let are_most_up =
        |nodes: &[NodeId]| 2 * nodes.iter().filter(|it| up.contains(it)).count() > nodes.len();
    let newest = Vec::from_iter(view.network.nodes.iter().map(|it| it.id));
    let replicas = view.reports.iter().flat_map(|it| &it.replicas);
    replicas.filter(|it| it.shard == shard && it.serving).any(|leader| {
        let older = view.older_rosters.iter().find(|it| it.version == leader.roster_version);
        are_most_up(&newest) || older.is_some_and(|it| are_most_up(&it.nodes))
    })
}
