//! What is checked before an order is sent to the fleet, and noted after it.

use crate::error::{chain_error, failure, usage};
use crate::{IN_FLIGHT, Notice, Session, Task};
use anyhow::Result;
use futures_util::{StreamExt, stream};
use quorate_client::ClusterFile;
use quorate_client::words::numbered;
use quorate_protocol::fleet::{Node, Order, RosterHistory};
use quorate_protocol::reply::FleetView;
use quorate_protocol::{NodeId, Refusal};
use std::collections::BTreeSet;
use std::time::Duration;

/// How long a node gets to show that it is alive.
const PROBE_TIME: Duration = Duration::from_secs(2);

impl Session {
    /// Those of these nodes that answer this client, whether or not the fleet hears them.
    pub async fn reachable(&self, nodes: &[NodeId]) -> Result<Vec<NodeId>> {
        let client = self.client()?.with_deadline(PROBE_TIME);
        let _progress = self.observer.begin(Task::ProbingNodes, None);
        let probe = async |node: &NodeId| client.reaches(*node).await.then_some(*node);
        let answers = stream::iter(nodes).map(probe).buffered(4 * IN_FLIGHT);
        Ok(answers.filter_map(async |it| it).collect().await)
    }

    /// A write-off or a revival must be true: a shard that is only cut off would go on beside its rebuilt self.
    /// The fleet may not hear a node that we can, or the other way round, so both are asked.
    pub(crate) async fn refuse_if_answering(&self, fleet: &FleetView, order: &Order) -> Result<()> {
        let successors = if let Order::Revive { nodes, .. } = order { &nodes[..] } else { &[] };
        let listed = |id: NodeId| fleet.network.nodes.iter().find(|it| it.id == id);
        // Once a revival is in force, it is the new machine that answers.
        let is_revived = |id: &NodeId| listed(*id).is_some_and(|it| successors.contains(it));
        let nodes = order.gives_up().into_iter().filter(|id| !is_revived(id));
        let reported = |node: &NodeId| fleet.reports.iter().any(|report| report.node == *node);
        let (mut alive, silent): (Vec<_>, Vec<_>) = nodes.partition(reported);
        let client = self.client()?.with_deadline(PROBE_TIME);
        for id in self.reachable(&silent).await? {
            match successors.iter().find(|it| it.id == id) {
                Some(new) if client.key_that_answers_as(id).await == Some(new.key) => {}
                _ => alive.push(id),
            }
        }
        alive.sort_unstable();
        if alive.is_empty() {
            return Ok(());
        }
        Err(failure(Refusal::order(format!(
            "still answering: {}; a node that runs leaves by `quorate fleet remove`",
            numbered("node", &alive)
        ))))
    }

    /// The roster's history names the nodes of the fleets before a restore, and the ids of those that gave orders.
    pub(crate) async fn refuse_if_old_fleet_answers(&self) -> Result<()> {
        let (file, client) = (self.cluster()?, self.client()?);
        let (history, _) = client.roster().await.map_err(chain_error)?;
        let mut earlier = RosterHistory::clone(&history);
        earlier.orders.retain(|it| it.restore != file.id_in_orders());
        let (mut old, map) = (earlier.nodes(), client.network().await?);
        old.retain(|node| map.nodes.iter().all(|it| it.key != node.key));
        let ids = earlier.orders.iter().filter_map(|it| it.restore).chain([file.network]);
        let own = file.restore.unwrap_or(file.network);
        let fleets = Vec::from_iter(BTreeSet::from_iter(ids.filter(|it| *it != own)));
        let probe =
            self.peer_probe.ok_or_else(|| usage("this session has no probe for the old fleet"))?;
        probe(old, fleets).await.map_err(|why| failure(Refusal::order(why.to_string())))
    }

    /// For nodes that an accepted order of the fleet committee names, so that the file stays a good
    /// place to start from.
    pub(crate) fn trust_nodes(&self, nodes: &[Node]) -> Result<()> {
        if nodes.is_empty() {
            return Ok(());
        }
        let path = self.cluster_path()?;
        let _lock = quorate_files::lock(path)?;
        let old = ClusterFile::load(path)?;
        let (mut file, balancer) = (old.clone(), old.balancer());
        file.add_nodes(nodes);
        file.keep_gateways(&old, |entry| balancer == Some(&entry.address));
        match quorate_files::private::write(path, file.to_toml()) {
            Ok(()) => {}
            // Clients follow the order all the same.
            Err(why) => self.observer.notice(Notice::ClusterFileUnchanged(&why)),
        }
        Ok(())
    }
}
