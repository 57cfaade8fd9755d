//! How far apart a fleet's zones are, and which of them lead. The status and the console show this.

use super::Node;
use crate::NodeId;
use crate::reply::NodeReport;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A round trip that is this much longer than a busy link's within a zone leaves the region.
const FAR_MS: u32 = 10;

/// The fleet zone by zone, as its nodes have just reported.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Regions {
    /// The zones in which the fleet committee wants shards led, the best first.
    pub leading_zones: Vec<String>,
    /// The two nearest zones, if none leads although some are far apart. Leading there would answer sooner.
    pub advised_zones: Vec<String>,
    /// In order of their names.
    pub zones: Vec<ZoneView>,
}

/// One zone of the roster.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ZoneView {
    /// Its name.
    pub name: String,
    /// How many of the roster's nodes it has.
    pub nodes: u32,
    /// How many shards they lead.
    pub leads: u32,
    /// To each zone that its nodes have just heard, itself too.
    pub round_trips: Vec<RoundTrip>,
}

/// The shortest round trip from one zone to another.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RoundTrip {
    /// The other zone.
    pub to: String,
    /// How long it takes.
    pub ms: u32,
}

impl Regions {
    /// Each of `trips` is a node, a peer of it, and their round trip in ms.
    pub fn of(
        leading_zones: &[String],
        nodes: &[Node],
        reports: &[NodeReport],
        trips: impl Iterator<Item = (NodeId, NodeId, u32)>,
    ) -> Self {
        let zone_of = BTreeMap::from_iter(nodes.iter().map(|node| (node.id, node.zone())));
        let mut shortest = BTreeMap::new();
        for (from, to, ms) in trips {
            if let (Some(&from), Some(&to)) = (zone_of.get(&from), zone_of.get(&to)) {
                let least = shortest.entry((from, to)).or_insert(ms);
                *least = ms.min(*least);
            }
        }
        let mut zones = BTreeMap::<_, ZoneView>::new();
        for node in nodes {
            let empty = || ZoneView { name: node.zone.clone(), ..ZoneView::default() };
            zones.entry(node.zone()).or_insert_with(empty).nodes += 1;
        }
        for report in reports {
            if let Some(zone) = zone_of.get(&report.node).and_then(|it| zones.get_mut(it)) {
                zone.leads += report.replicas.iter().filter(|it| it.leads).count() as u32;
            }
        }
        for (&(from, to), &ms) in &shortest {
            let trip = RoundTrip { to: to.into(), ms };
            zones.entry(from).and_modify(|zone| zone.round_trips.push(trip));
        }
        Self {
            leading_zones: leading_zones.to_vec(),
            advised_zones: if leading_zones.is_empty() { advice(&shortest) } else { Vec::new() },
            zones: zones.into_values().collect(),
        }
    }
}

fn advice(trips: &BTreeMap<(&str, &str), u32>) -> Vec<String> {
    let (within, between): (Vec<_>, Vec<_>) = trips.iter().partition(|((from, to), _)| from == to);
    let local_ms = within.iter().map(|(_, ms)| **ms).max().unwrap_or(0);
    let far_ms = local_ms.saturating_mul(2).saturating_add(FAR_MS);
    let is_spread = between.iter().any(|(_, ms)| **ms >= far_ms);
    let nearest = between.iter().min_by_key(|(_, ms)| **ms).filter(|_| is_spread);
    nearest.map_or(Vec::new(), |&(&(a, b), _)| vec![a.min(b).into(), a.max(b).into()])
}
