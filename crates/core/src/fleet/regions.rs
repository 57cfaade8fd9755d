//! What a node tells of its distance from each zone, and what a survey makes of that.

use super::Statuses;
use crate::host::Host;
use quorate_protocol::fleet::{Order, Regions};
use quorate_protocol::reply::{NetworkView, NodeReport};
use quorate_protocol::{NodeId, Request};
use std::collections::BTreeMap;

const MOST_ZONES: usize = 32;
/// The most that [`round_trips`] adds to a status.
pub(super) const TRIPS_BYTES: usize = 1 + 10 * MOST_ZONES;

/// The nearest peer in each zone, with its round trip in ms.
pub(super) fn round_trips(host: &Host) -> Vec<(NodeId, u32)> {
    let mut nearest = BTreeMap::new();
    for (ms, peer) in host.peers.round_trips(host.clock()) {
        if let Some(node) = host.witness.roster().node(peer) {
            let ms = ms.try_into().unwrap_or(u32::MAX);
            nearest.entry(host.serving(node).zone()).or_insert((peer, ms));
        }
    }
    nearest.into_values().take(MOST_ZONES).collect()
}

pub(super) fn view(
    host: &Host,
    network: &NetworkView,
    reports: &[NodeReport],
    statuses: &Statuses,
) -> Regions {
    let trips = statuses.iter().flat_map(|(from, status)| {
        status.round_trips.iter().map(move |(to, ms)| (*from, *to, *ms))
    });
    Regions::of(host.witness.roster().leading_zones(), &network.nodes, reports, trips)
}

/// Whether it is an order of leading zones, which no node below level 8 can read.
pub(crate) fn orders_leading_zones(request: &Request) -> bool {
    matches!(request, Request::Order(it) if matches!(it.order, Order::SetLeadingZones { .. }))
}
