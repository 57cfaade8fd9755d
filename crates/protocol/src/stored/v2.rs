//! The layouts that this release added or changed. Types that are not here have those of version 1.

use super::{V2, layouts};
use crate::{fleet, proof, reply};
use quorate_crypto::Hash;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

layouts! {
    version 2:
    reply::Gap => Gap,
    reply::GapCause => GapCause,
    fleet::Roster => Roster,
    proof::Chain => Chain,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "proof::Chain")]
struct Chain {
    links: Vec<Arc<crate::Link>>,
    receipt: proof::Receipt,
    live: u64,
    time_receipts: Vec<proof::TimeReceipt>,
    /// A chain only travels between nodes, and no disk has one without this.
    births: Vec<crate::Birth>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "reply::Gap")]
struct Gap {
    from_ms: u64,
    until_ms: u64,
    #[serde(with = "V2")]
    cause: reply::GapCause,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "reply::GapCause")]
enum GapCause {
    Retention,
    Loss,
    Restart,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "fleet::Roster")]
struct Roster {
    changes: Vec<Hash>,
    #[serde(with = "V2")]
    nodes: Vec<fleet::Node>,
    next_id: u32,
    replicas: u32,
    #[serde(with = "V2")]
    plan: fleet::Plan,
    retention_ms: Option<u64>,
    #[serde(with = "V2")]
    ordered: fleet::Ordered,
}

/// The first two cases have the bytes of the optional limits that stood here before level 8.
#[derive(Serialize, Deserialize)]
enum Ordered {
    Nothing,
    Limits(#[serde(with = "V2")] crate::Limits),
    Shelf(
        #[serde(with = "V2")] Option<crate::Limits>,
        #[serde(with = "V2")] Box<fleet::ShelfTerms>,
    ),
    Zones(
        #[serde(with = "V2")] Option<crate::Limits>,
        #[serde(with = "V2")] Option<Box<fleet::ShelfTerms>>,
        Vec<String>,
    ),
}

impl super::Write<2> for fleet::Ordered {
    fn write<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self.shelf.clone() {
            shelf if !self.leading_zones.is_empty() => {
                Ordered::Zones(self.limits, shelf, self.leading_zones.clone())
            }
            Some(shelf) => Ordered::Shelf(self.limits, shelf),
            None => self.limits.map_or(Ordered::Nothing, Ordered::Limits),
        }
        .serialize(to)
    }
}

impl super::Read<2> for fleet::Ordered {
    fn read<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(match Ordered::deserialize(from)? {
            Ordered::Nothing => Self::default(),
            Ordered::Limits(limits) => Self { limits: Some(limits), ..Self::default() },
            Ordered::Shelf(limits, shelf) => Self { limits, shelf: Some(shelf), ..Self::default() },
            Ordered::Zones(limits, shelf, leading_zones) => Self { limits, shelf, leading_zones },
        })
    }
}
