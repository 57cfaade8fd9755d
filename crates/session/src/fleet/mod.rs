//! Drafts the orders by which the fleet committee changes the nodes. Begin with [`Session::fleet`].

mod costs;
mod rebuild;
mod trust;

pub use costs::{WriteOffCost, lost_by_revival};
pub use rebuild::check_none_left_out;
pub use trust::TrustUpdate;

use crate::Session;
use crate::error::{failure, usage};
use crate::signing::{Act, Signable};
use anyhow::{Context, Result};
use quorate_client::now_ms;
use quorate_crypto::PublicKey;
use quorate_protocol::fleet::{Node, Order, check_leading_zones};
use quorate_protocol::majority::is_majority;
use quorate_protocol::reply::{FleetView, NetworkView};
use quorate_protocol::{Epoch, Millis, Name, NodeId, ShardId, Unknown};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Orders that belong together, and the epoch of the fleet committee that judges them.
#[derive(Debug)]
pub struct Orders {
    epoch: Arc<Epoch>,
    orders: Vec<Order>,
}

impl Orders {
    /// The nodes whose disks they declare to be gone for good.
    pub fn gives_up(&self) -> Vec<NodeId> {
        self.orders.iter().flat_map(Order::gives_up).collect()
    }

    /// To be signed, and [submitted](Session::submit) together within `life_ms`.
    pub fn into_items(self, session: &Session, life_ms: Millis) -> Result<Vec<Signable>> {
        let (deadline_ms, restore) = (now_ms() + life_ms, session.cluster()?.id_in_orders());
        let item =
            |order| Signable::new(self.epoch.clone(), Act::Order { order, deadline_ms, restore });
        Ok(self.orders.into_iter().map(item).collect())
    }
}

/// Drafts orders. It signs and sends nothing.
pub struct Fleet<'a>(&'a Session);

impl Session {
    /// For a member of the fleet committee.
    pub fn fleet(&self) -> Fleet<'_> {
        Fleet(self)
    }
}

impl Fleet<'_> {
    /// Any orders, under the verified live epoch.
    pub async fn orders(&self, orders: Vec<Order>) -> Result<Orders> {
        Ok(Orders { epoch: self.0.live(Name::fleet()).await?.epoch, orders })
    }

    /// New nodes join. With `allow_fatal_zone`, they do so even if the fleet would then stop with one zone.
    pub async fn add(&self, nodes: Vec<Node>, allow_fatal_zone: bool) -> Result<Orders> {
        let network = self.current_network().await?;
        if let Some(node) = nodes.iter().find(|node| node.id < network.next_node) {
            let (id, next) = (node.id, network.next_node);
            return Err(usage(format!("the number {id} is taken; new nodes start at {next}")));
        }
        self.change_roster(&network, nodes, Vec::new(), allow_fatal_zone).await
    }

    /// Nodes leave, once their replicas have moved. `allow_fatal_zone` is as for [`Self::add`].
    pub async fn remove(&self, nodes: BTreeSet<NodeId>, allow_fatal_zone: bool) -> Result<Orders> {
        let network = self.current_network().await?;
        self.change_roster(&network, Vec::new(), in_roster(&network, nodes)?, allow_fatal_zone)
            .await
    }

    /// Shards are led in these zones, the best first. `allow_fatal_zone` is as for [`Self::add`].
    pub async fn lead_in(&self, zones: Vec<String>, allow_fatal_zone: bool) -> Result<Orders> {
        let network = self.confirmed().await?.network;
        check_leading_zones(&zones, &network.nodes).map_err(|why| usage(why.to_string()))?;
        // The roster knows the zones of a restored fleet's nodes only once it lists them.
        let (from_version, mut put) = (network.roster_version, Vec::new());
        if !zones.is_empty() {
            self.list_stand_ins(&network, &mut put, &[]).await?;
        }
        let listing = (!put.is_empty()).then(|| Order::ChangeRoster {
            from_version,
            put,
            remove: Vec::new(),
        });
        let from_version = from_version + u64::from(listing.is_some());
        let orders = listing.into_iter().chain([Order::SetLeadingZones { from_version, zones }]);
        self.with_leave(orders, allow_fatal_zone).await
    }

    /// A node gets a new key.
    pub async fn rekey(&self, node: NodeId, key: PublicKey) -> Result<Orders> {
        let network = self.current_network().await?;
        let node = Node { key, ..find(&network, node)?.clone() };
        self.change_roster(&network, vec![node], Vec::new(), false).await
    }

    /// New machines take the places of dead nodes. See what is [lost by that](lost_by_revival) first.
    pub async fn revive(&self, fleet: &FleetView, nodes: &[Node]) -> Result<Orders> {
        nodes.iter().try_for_each(|node| find(&fleet.network, node.id).map(drop))?;
        let mut orders = fleet.network.revive(nodes);
        self.0.refuse_if_answering(fleet, &orders[0]).await?;
        if let Some(Order::ChangeRoster { put, .. }) = orders.last_mut() {
            self.list_stand_ins(&fleet.network, put, &[]).await?;
        }
        self.while_ailing(fleet, orders)
    }

    /// Nodes lead nothing for `span_ms` from now. Zero ends a drain.
    pub async fn drain(&self, nodes: BTreeSet<NodeId>, span_ms: Millis) -> Result<Orders> {
        let (fleet, made_ms) = (self.0.client()?.fleet().await?, now_ms());
        let (nodes, until_ms) = (in_roster(&fleet.network, nodes)?, made_ms + span_ms);
        self.while_ailing(&fleet, vec![Order::Drain { nodes, made_ms, until_ms }])
    }

    /// Nodes and their disks are gone for good. See its [cost](WriteOffCost) first.
    pub async fn write_off(&self, fleet: &FleetView, nodes: BTreeSet<NodeId>) -> Result<Orders> {
        // A removed node can die while a shard still needs it.
        if let Some(node) = nodes.iter().find(|node| **node >= fleet.network.next_node) {
            return Err(usage(format!("node {node} is not in the roster")));
        }
        let nodes = Vec::from_iter(nodes);
        let order = match self.later_keys(fleet, &nodes).await? {
            keys if keys.is_empty() => Order::WriteOff { nodes },
            keys => Order::WriteOffByKey { nodes, keys },
        };
        self.0.refuse_if_answering(fleet, &order).await?;
        self.while_ailing(fleet, vec![order])
    }

    /// The present keys of those of `nodes` that may have had another.
    async fn later_keys(&self, fleet: &FleetView, nodes: &[NodeId]) -> Result<Vec<PublicKey>> {
        let history = self.0.client()?.roster_of(fleet).await.ok();
        let later_key = |&id: &NodeId| {
            let (first, last) = history.as_ref().and_then(|(it, _)| it.first_and_last(id)).unzip();
            let key = find(&fleet.network, id).ok().or(last)?.key;
            first.is_none_or(|it| it.key != key).then_some(key)
        };
        Ok(nodes.iter().filter_map(later_key).collect())
    }

    /// Lost shards start again. It gives nothing if none is lost.
    ///
    /// With no `shards` named, it takes all that are known to be lost. Then [`check_none_left_out`].
    pub fn rebuild(&self, fleet: &FleetView, shards: &[ShardId]) -> Result<Option<Orders>> {
        let orders = rebuild::plan(fleet, shards)?;
        // Only a majority finds a shard lost.
        if orders.is_empty() && is_majority(fleet.reports.len(), fleet.network.nodes.len()) {
            return Ok(None);
        }
        self.while_ailing(fleet, orders).map(Some)
    }

    async fn change_roster(
        &self,
        network: &NetworkView,
        mut put: Vec<Node>,
        remove: Vec<NodeId>,
        allow_fatal_zone: bool,
    ) -> Result<Orders> {
        self.list_stand_ins(network, &mut put, &remove).await?;
        let order = Order::ChangeRoster { from_version: network.roster_version, put, remove };
        self.with_leave([order], allow_fatal_zone).await
    }

    async fn with_leave(
        &self,
        orders: impl IntoIterator<Item = Order>,
        allow_fatal_zone: bool,
    ) -> Result<Orders> {
        let with_leave = |order: Order| {
            order.allowing_a_fatal_zone().filter(|_| allow_fatal_zone).into_iter().chain([order])
        };
        self.orders(orders.into_iter().flat_map(with_leave).collect()).await
    }

    /// The fleet, with a roster that most nodes have confirmed.
    pub async fn confirmed(&self) -> Result<FleetView> {
        let fleet = self.0.client()?.confirmed_fleet().await;
        fleet.context("the roster cannot be confirmed; see `quorate fleet status`")
    }

    /// A fleet of one gives no status while its node holds the wrong key. That node has missed no order.
    async fn current_network(&self) -> Result<NetworkView> {
        match self.confirmed().await {
            Ok(fleet) => Ok(fleet.network),
            Err(why) => {
                Some(self.0.client()?.network().await?).filter(|it| it.nodes.len() == 1).ok_or(why)
            }
        }
    }

    async fn list_stand_ins(
        &self,
        network: &NetworkView,
        put: &mut Vec<Node>,
        remove: &[NodeId],
    ) -> Result<()> {
        // A node with the wrong key may show no history. The service refuses an order that needed it.
        if let Ok((history, trust)) = self.0.client()?.roster().await {
            let stand_ins = history.stand_ins_to_list(network, put, remove);
            // The map is one node's word, and must bring in no key.
            put.extend(stand_ins.into_iter().filter(|node| trust.accepts(&node.key)));
        }
        Ok(())
    }

    /// Orders that must be possible while shards are down.
    ///
    /// The fleet committee's chain may be unreadable just when it is needed, so its epoch is checked
    /// as one in a file is: by its genesis. An order signed for a false epoch is of no use to anyone.
    pub fn while_ailing(&self, fleet: &FleetView, orders: Vec<Order>) -> Result<Orders> {
        let epoch = fleet.order_epoch.clone().ok_or_else(|| {
            let shard = Name::fleet().shard(fleet.network.shards.len() as u32);
            failure(Unknown::WaitingForWitnesses { shard })
                .context("an order needs most nodes to be up")
        })?;
        self.0.check_name(&epoch, Name::fleet())?;
        self.0.pins.check(&epoch, None)?;
        Ok(Orders { epoch, orders })
    }
}

fn find(network: &NetworkView, id: NodeId) -> Result<&Node> {
    let node = network.nodes.iter().find(|node| node.id == id);
    node.ok_or_else(|| usage(format!("node {id} is not in the roster")))
}

fn in_roster(network: &NetworkView, ids: BTreeSet<NodeId>) -> Result<Vec<NodeId>> {
    ids.into_iter().map(|id| Ok(find(network, id)?.id)).collect()
}
