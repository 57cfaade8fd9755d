//! Writing the files of a new network, and of a new node.

use crate::files::{self, *};
use crate::{Expected, reserve_ports};
use anyhow::{Context, Result, bail, ensure};
use quorate_client::ClusterFile;
use quorate_crypto::{Algorithm, PublicKey, SecretKey};
use quorate_node::config::Config;
use quorate_protocol::fleet::{Charter, MAX_NODES, Node};
use quorate_protocol::{Limits, Member, NodeId, Nonce};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// The shape of a cluster on one machine.
#[derive(Debug, Clone)]
pub struct LocalOptions {
    /// How many to found it with.
    pub nodes: u32,
    /// Replicas of each shard: 1, 3 or 5.
    pub replicas: u32,
    /// By default they follow from `expected`.
    pub shards: Option<u32>,
    /// The load and the size that it should be able to grow to.
    pub expected: Expected,
    /// Pretended failure zones, which the nodes take in turn.
    pub zones: u32,
    /// With none, ended items are kept for ever.
    pub retention: Option<Duration>,
    /// Copied to each node's configuration.
    pub threads: Option<usize>,
    /// The network's, at its founding.
    pub limits: Limits,
}

impl Default for LocalOptions {
    fn default() -> Self {
        let limits = Limits::default();
        Self {
            nodes: 5,
            replicas: 5,
            shards: None,
            expected: Expected::default(),
            zones: 1,
            retention: None,
            threads: None,
            limits,
        }
    }
}

/// A node that exists only in memory, so that nothing is written for a network that cannot be.
pub struct Newcomer {
    pub node: Node,
    /// Absent when the node's machine keeps it.
    pub secret: Option<SecretKey>,
}

impl Newcomer {
    pub fn new(id: NodeId, key: Option<PublicKey>, addresses: [String; 2], zone: &str) -> Self {
        let secret = key.is_none().then(|| SecretKey::generate(Algorithm::Ed25519));
        let key = key.or(secret.as_ref().map(SecretKey::public_key)).expect("one was made");
        let [peer_address, client_address] = addresses;
        Self { node: Node { id, key, peer_address, client_address, zone: zone.into() }, secret }
    }

    /// `count` nodes on free loopback ports, numbered from `first`, which take `zones` in turn.
    pub fn local(first: NodeId, count: u32, zones: &[String]) -> Result<Vec<Self>> {
        ensure!(count as usize <= MAX_NODES, "a network has at most {MAX_NODES} nodes");
        let ports = reserve_ports(2 * count as usize)?;
        let newcomers = (first..).zip(ports.as_chunks().0).map(|(id, ports)| {
            let addresses = ports.map(|port| format!("127.0.0.1:{port}"));
            Self::new(id, None, addresses, &zones[id as usize % zones.len()])
        });
        Ok(newcomers.collect())
    }

    /// Makes the node's directory in `cluster`, configured like `template`.
    pub fn write(&self, cluster: &Path, template: &Config) -> Result<()> {
        let dir = node_dir(cluster, self.node.id);
        files::create_private_dir(&dir)?;
        quorate_node::make_data_dir(&dir.join(NODE_DATA))?;
        if let Some(secret) = &self.secret {
            quorate_keys::write_secret_key(dir.join(NODE_KEY), secret, None)?;
        }
        let config = Config {
            id: self.node.id,
            key: NODE_KEY.into(),
            charter: shared(CHARTER),
            contacts: Some(shared(CONTACTS)),
            stand_ins: cluster.join(STAND_INS).exists().then(|| shared(STAND_INS)),
            data_dir: NODE_DATA.into(),
            ..template.clone()
        };
        files::write(&dir.join(NODE_CONFIG), &toml::to_string(&config)?)
    }
}

/// How a node's configuration names a file of the cluster's directory.
pub fn shared(name: &str) -> PathBuf {
    Path::new("../..").join(name)
}

/// A network that has been checked, and not yet written.
pub struct Founding {
    pub charter: Charter,
    /// The fleet committee's only key, if no committee was given.
    operator: Option<SecretKey>,
}

impl Founding {
    pub fn new(
        nodes: Vec<Node>,
        replicas: u32,
        shards: Option<u32>,
        expected: Expected,
        limits: Limits,
        retention: Option<Duration>,
        committee: Option<quorate_protocol::Config>,
    ) -> Result<Self> {
        let (fleet, operator) = match committee {
            Some(committee) => (committee, None),
            None => {
                let key = SecretKey::generate(Algorithm::Ed25519);
                let members = vec![Member::voter("operator".parse()?, key.public_key())];
                (quorate_protocol::Config::new(members, 1), Some(key))
            }
        };
        let shards = expected.shards(shards, &nodes, replicas)?;
        let retention_ms = retention.map(|it| it.as_millis().try_into()).transpose()?;
        let nonce = Nonce(rand::random());
        let leading_zones = Vec::new();
        let charter =
            Charter { nonce, shards, replicas, limits, fleet, nodes, retention_ms, leading_zones };
        charter.check_new()?;
        let limits = toml::Table::try_from(limits)?;
        if let Some((name, _)) = limits.iter().find(|(_, limit)| limit.as_integer() == Some(0)) {
            bail!("the limit `{name}` is 0, which would refuse every such request for good");
        }
        Ok(Self { charter, operator })
    }

    /// The same network, with its shards led in these zones.
    pub fn led_in(mut self, zones: Vec<String>) -> Result<Self> {
        self.charter.leading_zones = zones;
        self.charter.check()?;
        Ok(self)
    }

    /// Tells the founders whose files are in `cluster` that the network has yet to start.
    pub fn introduce(&self, cluster: &Path, founders: &[Newcomer]) -> Result<()> {
        let network = self.charter.network();
        founders.iter().map(|founder| founder.node.id).try_for_each(|id| {
            quorate_node::introduce_founder(&node_dir(cluster, id).join(NODE_CONFIG), network, id)
        })
    }

    /// Refuses a directory that already holds a network, or a part of one.
    pub fn write(&self, dir: &Path, clients: &ClusterFile) -> Result<()> {
        for name in [CHARTER, NODES, FLEET_KEYS, MACHINES] {
            ensure!(!dir.join(name).exists(), "{} already exists", dir.join(name).display());
        }
        std::fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        if let Some(key) = &self.operator {
            files::create_private_dir(&dir.join(FLEET_KEYS))?;
            quorate_keys::write_secret_key(dir.join(FLEET_KEYS).join("operator.key"), key, None)?;
        }
        files::write_json(&dir.join(CONTACTS), &[(); 0])?;
        files::write(&dir.join(CLUSTER_FILE), &clients.to_toml())?;
        files::write_json(&dir.join(CHARTER), &self.charter)
    }
}

pub fn found_local(dir: &Path, options: &LocalOptions) -> Result<()> {
    let LocalOptions { nodes, replicas, shards, expected, zones, retention, threads, limits } =
        *options;
    let zones = zones.clamp(1, MAX_NODES as u32);
    let zones: Vec<_> = (0..zones).map(|zone| format!("zone-{zone}")).collect();
    let founders = Newcomer::local(0, nodes, &zones)?;
    let nodes = founders.iter().map(|founder| founder.node.clone()).collect();
    let founding = Founding::new(nodes, replicas, shards, expected, limits, retention, None)?;
    founding.write(dir, &ClusterFile::new(&founding.charter))?;
    let threads = threads.and_then(NonZeroUsize::new);
    let template = Config { threads, ..Config::default() };
    founders.iter().try_for_each(|founder| founder.write(dir, &template))?;
    founding.introduce(dir, &founders)
}
