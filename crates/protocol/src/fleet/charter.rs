//! The founding document of a network.

use super::roster::check_retention;
use super::{FleetError, Node, Roster, check_leading_zones};
use crate::canonical::Canonical;
use crate::proof::Trust;
use crate::{Config, Epoch, EpochError, Limits, MAX_EXACT_NUMBER, Millis, Name, Nonce};
use quorate_crypto::Hash;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const MAX_SHARDS: u32 = 4096;

/// Every node holds the same charter for ever. Its hash is the network's id.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    /// Random, so that two networks with the same nodes have different ids.
    pub nonce: Nonce,
    /// How many there are, for good.
    pub shards: u32,
    /// Replicas of each shard: 1, 3 or 5.
    pub replicas: u32,
    /// Until the fleet committee changes them.
    pub limits: Limits,
    /// The first epoch of the fleet committee.
    pub fleet: Config,
    /// The founders, which make version 0 of the roster.
    pub nodes: Vec<Node>,
    /// How long ended items are kept, until the fleet committee changes it. With none, for ever.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retention_ms: Option<Millis>,
    /// The zones in which shards are led, the best first, until the fleet committee changes them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leading_zones: Vec<String>,
}

impl Charter {
    /// Must pass before the other methods are used.
    pub fn check(&self) -> Result<(), FleetError> {
        if ![1, 3, 5].contains(&self.replicas) {
            return Err(FleetError::Replicas(self.replicas));
        }
        if !(1..=MAX_SHARDS).contains(&self.shards) {
            return Err(FleetError::Shards { shards: self.shards, most: MAX_SHARDS });
        }
        Epoch::first(Hash::ZERO, Name::fleet(), self.fleet.clone())?.check_keys()?;
        check_retention(self.retention_ms)?;
        check_leading_zones(&self.leading_zones, &self.nodes)?;
        Roster::check_nodes(&self.nodes, self.replicas)
    }

    /// What must pass too at a founding. Charters of release 0.1.0 need not.
    pub fn check_new(&self) -> Result<(), FleetError> {
        self.check()?;
        if self.limits.max_life_ms > MAX_EXACT_NUMBER {
            return Err(EpochError::LongLife.into());
        }
        Ok(self.fleet_genesis().check_new()?)
    }

    /// The network's id.
    pub fn network(&self) -> Hash {
        let head = Canonical::new("quorate/1/charter")
            .raw(&self.nonce.0)
            .number(self.shards)
            .number(self.replicas);
        let head = self.limits.write(head);
        let body = self.fleet.write(head).list(&self.nodes, |to, node| node.write(to));
        match &self.leading_zones[..] {
            [] => self.retention_ms.into_iter().fold(body, Canonical::number),
            zones => body.number(self.retention_ms.unwrap_or(0)).list(zones, |to, it| to.text(it)),
        }
        .hash()
    }

    /// Epoch 1 of the fleet committee, which needs no founders' signatures.
    pub fn fleet_genesis(&self) -> Epoch {
        Epoch::first(self.network(), Name::fleet(), self.fleet.clone())
            .expect("the charter was checked")
    }

    /// Version 0 of the roster.
    pub fn roster(&self) -> Roster {
        Roster::first(self)
    }

    /// Trusts the founding nodes.
    pub fn trust(&self) -> Trust {
        let genesis = self.fleet_genesis();
        let nodes = self.nodes.iter().map(|node| node.key).collect();
        Trust {
            network: genesis.network(),
            nodes,
            fleet_genesis: genesis.hash(),
            distrusted: Vec::new(),
        }
    }
}
