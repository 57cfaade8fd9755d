//! The fatal zones of the newest roster, for the metrics. Finding them reads every shard's plan.
//! And where the removed nodes are, so that no move off them makes a zone fatal.

use crate::host::Host;
use quorate_protocol::NodeId;
use quorate_protocol::fleet::{Node, has_enough_zones};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct FatalZones {
    /// The roster's version, and how many nodes were written off.
    as_of: Option<(u64, usize)>,
    pub names: Vec<String>,
    /// The last entry of each node that has left the roster.
    pub removed: BTreeMap<NodeId, Node>,
}

pub(crate) fn update(host: &mut Host) {
    let (roster, gone) = (host.witness.roster(), host.witness.written_off());
    let as_of = Some((roster.version(), gone.len()));
    if host.fleet.fatal_zones.as_of == as_of {
        return;
    }
    let nodes = Vec::from_iter(roster.nodes().iter().map(|it| host.serving(it).clone()));
    let is_promised = has_enough_zones(&nodes, host.settings.charter.replicas);
    let fatal = is_promised.then(|| roster.fatal_zones(&nodes, |node| gone.contains(&node)));
    let names = fatal.into_iter().flatten().map(String::from).collect();
    let history = super::reads::roster_orders(host);
    let removed = history.entries().filter(|it| roster.node(it.id).is_none());
    let removed = removed.map(|it| (it.id, it.clone())).collect();
    host.fleet.fatal_zones = FatalZones { as_of, names, removed };
}
