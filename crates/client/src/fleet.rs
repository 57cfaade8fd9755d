//! The fleet's status, for a caller who will act on its roster.
//!
//! A node that is cut off still gives a status, which helps to find the fault. But its roster,
//! retention and limits are those of the last order that it heard of.

use crate::Client;
use crate::client::of_kind;
use futures_util::{StreamExt, stream};
use quorate_protocol::fleet::Node;
use quorate_protocol::majority::is_majority;
use quorate_protocol::reply::FleetView;
use quorate_protocol::{Failure, Name, NodeId, Reply, Request, ShardId, Unknown};
use rand::seq::IndexedRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use tokio::time::timeout;

const PAUSE: Duration = Duration::from_millis(100);
/// For each handshake. No further one is begun after as long.
const HANDSHAKE_TIME: Duration = Duration::from_secs(5);
const HANDSHAKES_AT_ONCE: usize = 128;

impl Client {
    /// The status, in which a certificate is also bad if this client refuses it. A node can judge only
    /// the dates of its own. For one that is out of this client's reach, that word stands.
    pub async fn fleet_with_handshakes(&self) -> Result<FleetView, Failure> {
        let (mut refused, mut started) = (BTreeMap::<NodeId, bool>::new(), None);
        // Handshakes can take seconds, so the status that counts is read after them.
        loop {
            let mut view = self.fleet().await?;
            let started = *started.get_or_insert_with(Instant::now);
            let up = BTreeSet::from_iter(view.reports.iter().map(|it| it.node));
            let is_new = |it: &&Node| up.contains(&it.id) && !refused.contains_key(&it.id);
            let new = view.network.nodes.iter().filter(is_new);
            let verdicts: Vec<_> =
                stream::iter(new.take_while(|_| started.elapsed() < HANDSHAKE_TIME))
                    .map(async |node| (node.id, self.refuses_certificate(node).await))
                    .buffer_unordered(HANDSHAKES_AT_ONCE)
                    .collect()
                    .await;
            if verdicts.is_empty() {
                for report in &mut view.reports {
                    report.bad_certificate |= refused.get(&report.node) == Some(&true);
                }
                return Ok(view);
            }
            refused.extend(verdicts);
        }
    }

    /// Requests try the cluster file's address and the roster's, so either will do.
    async fn refuses_certificate(&self, node: &Node) -> bool {
        let filed = self.dialer.listed().iter().find(|it| it.id == node.id).map(|it| &it.address);
        let listed = Some(&node.client_address).filter(|it| Some(*it) != filed);
        let mut is_refused = false;
        for address in filed.into_iter().chain(listed) {
            match timeout(HANDSHAKE_TIME, self.dialer.accepts_certificate(address)).await {
                Ok(Some(true)) => return false,
                Ok(Some(false)) => is_refused = true,
                Ok(None) | Err(_) => {}
            }
        }
        is_refused
    }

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
    let are_most_up = |nodes: &[NodeId]| {
        is_majority(nodes.iter().filter(|it| up.contains(it)).count(), nodes.len())
    };
    let newest = Vec::from_iter(view.network.nodes.iter().map(|it| it.id));
    let replicas = view.reports.iter().flat_map(|it| &it.replicas);
    replicas.filter(|it| it.shard == shard && it.serving).any(|leader| {
        let older = view.older_rosters.iter().find(|it| it.version == leader.roster_version);
        are_most_up(&newest) || older.is_some_and(|it| are_most_up(&it.nodes))
    })
}
