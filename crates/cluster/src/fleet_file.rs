//! The file that lists a fleet's machines.

use crate::founding::Newcomer;
use crate::{Expected, Retention};
use anyhow::{Context, Result, ensure};
use quorate_crypto::PublicKey;
use quorate_protocol::fleet::MAX_NODES;
use quorate_protocol::{Config, Limits, Member, Name, NodeId, Weight};
use serde::{Deserialize, Deserializer};
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::Path;

const DEFAULT_BASE_PORT: u16 = 7400;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FleetFile {
    pub replicas: Option<u32>,
    pub shards: Option<u32>,
    pub expected: Option<Expected>,
    pub limits: Option<Limits>,
    pub committee: Option<Committee>,
    pub retention: Option<Retention>,
    /// The zones in which shards are led, the best first.
    pub leading_zones: Option<Vec<String>>,
    /// Found or restore the network although it stops with one of its machines or zones.
    // It makes do with few machines. It is off because one failure can then stop a shard and lose its
    // decisions. Turn it on for a trial, or for a restore that has no more machines. See
    // `journal/fleet/zones.md`.
    #[serde(default)]
    pub allow_crowding: bool,
    pub threads: Option<NonZeroUsize>,
    #[serde(rename = "machine")]
    pub machines: Vec<Machine>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Committee {
    threshold: Weight,
    /// Each is a public key, or the path of one.
    members: BTreeMap<Name, String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    #[serde(deserialize_with = "host")]
    pub host: String,
    zone: String,
    nodes: Option<u16>,
    /// Each node takes two ports from here on: for peers, and then for clients.
    base_port: Option<u16>,
    /// One public key for each node, if the machine made its own.
    #[serde(default)]
    keys: Vec<String>,
}

/// One spelling for each host, since nodes share a machine if their hosts are equal.
fn host<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
    let host = String::deserialize(from)?.trim().to_lowercase();
    let ip = host.trim_matches(['[', ']']).parse::<IpAddr>();
    Ok(ip.map_or(host, |ip| ip.to_string()))
}

impl Committee {
    pub fn config(&self, file: &Path) -> Result<Config> {
        let members = self.members.iter();
        let members = members.map(|(name, key)| Ok(Member::voter(*name, public_key(file, key)?)));
        Ok(Config::new(members.collect::<Result<_>>()?, self.threshold))
    }
}

impl FleetFile {
    /// Reads one that lists machines for a network that has been founded.
    pub fn of_later_machines(path: &Path) -> Result<Self> {
        let fleet: Self = quorate_node::config::read_toml(path)?;
        let Self {
            replicas: None,
            shards: None,
            expected: None,
            limits: None,
            committee: None,
            ..
        } = fleet
        else {
            anyhow::bail!(
                "replicas, shards, expected, limits and committee can be given only at the founding"
            );
        };
        ensure!(
            fleet.leading_zones.is_none(),
            "after the founding, `quorate fleet leading-zones` changes the leading zones"
        );
        Ok(fleet)
    }

    /// The nodes of each machine, numbered from `first`.
    pub fn newcomers(&self, file: &Path, first: NodeId) -> Result<Vec<(&str, Vec<Newcomer>)>> {
        let (mut machines, mut count) = (Vec::new(), 0);
        for machine in &self.machines {
            let nodes = machine.newcomers(file, first + count as NodeId);
            let nodes = nodes.with_context(|| format!("machine {:?}", machine.host))?;
            count += nodes.len();
            ensure!(count <= MAX_NODES, "a network has at most {MAX_NODES} nodes");
            machines.push((machine.host.as_str(), nodes));
        }
        let is_loopback = |machine: &&Machine| {
            let host = &machine.host;
            host == "localhost" || host.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
        };
        if let Some(Machine { host, .. }) = self.machines.iter().find(is_loopback) {
            let alike = self.machines.iter().all(|machine| is_loopback(&machine));
            ensure!(alike, "machine {host:?}: no other machine can call a loopback address");
        }
        Ok(machines)
    }
}

impl Machine {
    fn newcomers(&self, file: &Path, first: NodeId) -> Result<Vec<Newcomer>> {
        let Self { host, zone, nodes, base_port, keys } = self;
        let ip = host.parse::<IpAddr>().ok();
        let label = |label: &str| {
            !label.is_empty() && label.chars().all(|c| c.is_ascii_alphanumeric() || c == '-')
        };
        ensure!(ip.is_some() || host.split('.').all(label), "a host is a name or an IP address");
        ensure!(
            !ip.is_some_and(|ip| ip.is_unspecified()),
            "no other machine can call that address"
        );
        let zone = zone.trim();
        ensure!(!zone.is_empty(), "a zone needs a name");
        let count = nodes.map_or(keys.len().max(1), usize::from);
        ensure!(count > 0, "a machine runs at least one node");
        ensure!(keys.is_empty() || keys.len() == count, "{count} nodes need {count} keys");
        let base = usize::from(base_port.unwrap_or(DEFAULT_BASE_PORT));
        ensure!(base > 0 && base + 2 * count <= 1 << 16, "ports run from 1 to 65535");
        let address = |port: usize| match ip {
            Some(ip) => SocketAddr::new(ip, port as u16).to_string(),
            None => format!("{host}:{port}"),
        };
        let newcomer = |at: usize| {
            let key = keys.get(at).map(|key| public_key(file, key)).transpose()?;
            let addresses = [address(base + 2 * at), address(base + 2 * at + 1)];
            Ok(Newcomer::new(first + at as NodeId, key, addresses, zone))
        };
        (0..count).map(newcomer).collect()
    }
}

/// A path starts at the directory of the fleet file.
fn public_key(file: &Path, source: &str) -> Result<PublicKey> {
    let beside = file.with_file_name("").join(source);
    let source = beside.to_str().filter(|_| beside.is_file()).unwrap_or(source);
    Ok(quorate_keys::read_public_key(source)?)
}
