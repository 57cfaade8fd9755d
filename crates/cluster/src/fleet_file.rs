//! The file that lists a fleet's machines.

use crate::founding::Newcomer;
use anyhow::{Context, Result, ensure};
use quorate_crypto::PublicKey;
use quorate_rules::fleet::MAX_NODES;
use quorate_rules::{Config, Limits, Member, Name, NodeId, Weight};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::Duration;

const DEFAULT_BASE_PORT: u16 = 7400;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FleetFile {
    pub replicas: Option<u32>,
    pub shards: Option<u32>,
    pub limits: Option<Limits>,
    pub committee: Option<Committee>,
    #[serde(default, with = "humantime_serde")]
    pub retention: Option<Duration>,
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
    pub host: String,
    zone: String,
    nodes: Option<u16>,
    /// Each node takes two ports from here on: for peers, and then for clients.
    base_port: Option<u16>,
    /// One public key for each node, if the machine made its own.
    #[serde(default)]
    keys: Vec<String>,
}

impl Committee {
    pub fn config(&self, file: &Path) -> Result<Config> {
        let members = self.members.iter();
        let members = members.map(|(name, key)| Ok(Member::voter(*name, public_key(file, key)?)));
        Ok(Config::new(members.collect::<Result<_>>()?, self.threshold))
    }
}

impl FleetFile {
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
        let count = nodes.map_or(keys.len().max(1), usize::from);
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
