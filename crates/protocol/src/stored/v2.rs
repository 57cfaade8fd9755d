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
    limits: Option<crate::Limits>,
}
