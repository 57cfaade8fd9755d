//! `cluster.toml`: what a client knows and trusts before it asks anything.

use quorate_api::is_loopback;
use quorate_client_core::Fleet;
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::fleet::{Charter, Node};
use quorate_protocol::{NodeId, proof::Trust};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use rustls::{ClientConfig, RootCertStore, crypto::ring};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

const VERSION: u32 = 1;

/// `cluster.toml`: what a client trusts, and where it starts.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// The file's format, which is 1.
    pub version: u32,
    /// The network's id.
    pub network: Hash,
    /// The id of the restore that made this fleet, if one did.
    pub restore: Option<Hash>,
    /// What orders are signed for, if a release that drew no such id restored this fleet.
    pub orders_for: Option<Hash>,
    /// The hash of the fleet committee's first epoch.
    pub fleet_genesis: Hash,
    /// Use TLS on loopback too. Without `ca_file`, the system's certificate authorities are trusted.
    // It reaches a TLS node or tunnel on this machine. It is off because a local cluster has no certificates.
    // Turn it on if a loopback address serves TLS. See
    // `journal/clients/bugs/y16-a-token-went-out-in-clear-text.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub tls: bool,
    /// Use TLS, with only the authorities in this PEM file.
    pub ca_file: Option<PathBuf>,
    /// The bearer token. Give at most one of this and `token_file`.
    pub token: Option<String>,
    /// A file of tokens, of which the first is used. It is read for each connection.
    pub token_file: Option<PathBuf>,
    /// Keys that nodes once had. Their receipts still count.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retired_keys: Vec<PublicKey>,
    /// Keys whose receipts never count, as of a node that was stolen.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub distrusted_keys: Vec<PublicKey>,
    /// Where a client starts, and whose receipts it accepts without reading the roster's history.
    pub nodes: Vec<NodeEntry>,
    /// What relative paths start from.
    #[serde(skip)]
    directory: PathBuf,
}

/// A node to connect to, and whose receipts count.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEntry {
    /// Its number in the roster.
    pub id: NodeId,
    /// The key of its receipts.
    pub key: PublicKey,
    /// `host:port`.
    pub address: String,
}

/// Why a `cluster.toml` cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum ConfigError {
    #[error(transparent)]
    Read(#[from] quorate_keys::Error),
    #[error("the cluster file has version {0}, and this program reads version {VERSION}")]
    Version(u32),
    #[error("the cluster file lists no nodes")]
    NoNodes,
    #[error("the address of node {0} is not host:port")]
    Address(NodeId),
    #[error("the cluster file has both `token` and `token_file`")]
    TwoTokens,
    #[error("a token is ASCII, with no spaces")]
    Token,
    #[error("{0} holds no token")]
    NoToken(PathBuf),
    #[error("{0} holds no PEM certificate")]
    NoAuthority(String),
}

impl ClusterFile {
    /// Lists the founding nodes, with no TLS and no token.
    pub fn new(charter: &Charter) -> Self {
        let Trust { network, fleet_genesis, .. } = charter.trust();
        let mut file = Self {
            version: VERSION,
            network,
            restore: None,
            orders_for: None,
            fleet_genesis,
            tls: false,
            ca_file: None,
            token: None,
            token_file: None,
            retired_keys: Vec::new(),
            distrusted_keys: Vec::new(),
            nodes: Vec::new(),
            directory: PathBuf::new(),
        };
        file.add_nodes(&charter.nodes);
        file
    }

    /// Reads and checks the file. Relative paths in it start at its directory.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let path = path.as_ref();
        let mut file: Self = quorate_keys::read_toml(path)?;
        if file.version != VERSION {
            return Err(ConfigError::Version(file.version));
        }
        file.nodes.iter_mut().for_each(|node| node.address = node.address.trim().into());
        file.directory = path.parent().unwrap_or(path).into();
        Ok(file)
    }

    /// # Panics
    /// If a path in it is not Unicode.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("paths are Unicode")
    }

    /// Tells this fleet from every other, also from one that was restored from its backup. Nodes turn
    /// away a client that names another.
    pub fn fleet_id(&self) -> Hash {
        self.restore.unwrap_or(self.network)
    }

    /// Whether the file says that this fleet came from a backup.
    pub fn was_restored(&self) -> bool {
        self.id_in_orders().is_some()
    }

    /// The `restore` of an order that this fleet is to take.
    pub fn id_in_orders(&self) -> Option<Hash> {
        self.restore.or(self.orders_for)
    }

    /// The address that several entries share, and so is no node's own.
    pub fn balancer(&self) -> Option<&str> {
        let mut seen = BTreeSet::new();
        self.nodes.iter().map(|node| &*node.address).find(|address| !seen.insert(*address))
    }

    /// Trusts these nodes too. Each replaces any entry with its number, whose key is then retired.
    pub fn add_nodes(&mut self, nodes: &[Node]) {
        let entry = |node: &Node| NodeEntry {
            id: node.id,
            key: node.key,
            address: node.client_address.clone(),
        };
        let before: Vec<_> = self.nodes.iter().map(|node| node.key).collect();
        self.nodes.splice(..0, nodes.iter().map(entry));
        self.nodes.sort_by_key(|node| node.id);
        self.nodes.dedup_by_key(|node| node.id);
        self.retire(before);
    }

    /// Gives back the addresses that somebody put into the `old` file in place of the nodes' own.
    /// If every entry had the same one, new nodes get it too.
    pub fn keep_gateways(&mut self, old: &Self, is_gateway: impl Fn(&NodeEntry) -> bool) {
        let common = NodeEntry::common(&old.nodes);
        for node in &mut self.nodes {
            let before = old.nodes.iter().find(|it| it.id == node.id).or(common);
            if let Some(before) = before.filter(|it| it.address != node.address && is_gateway(it)) {
                node.address.clone_from(&before.address);
            }
        }
    }

    /// Trusts these keys too, as retired ones unless a node has them now.
    pub fn retire(&mut self, keys: impl IntoIterator<Item = PublicKey>) {
        let mut retired: BTreeSet<_> = self.retired_keys.drain(..).chain(keys).collect();
        for key in self.nodes.iter().map(|node| &node.key).chain(&self.distrusted_keys) {
            retired.remove(key);
        }
        self.retired_keys.extend(retired);
    }

    /// What proofs are verified against, by this file alone.
    pub fn trust(&self) -> Trust {
        let current = self.nodes.iter().map(|node| node.key);
        Trust {
            network: self.network,
            nodes: current.chain(self.retired_keys.iter().copied()).collect(),
            fleet_genesis: self.fleet_genesis,
            distrusted: self.distrusted_keys.clone(),
        }
    }

    /// Whose attestations a payer takes, by this file alone.
    pub fn fleet(&self) -> Fleet {
        let nodes = self.nodes.iter().map(|node| (node.id, node.key)).collect();
        Fleet { id: self.fleet_id(), nodes, retired: self.retired_keys.clone() }
    }

    /// The first, if there are several, as in a node's file while its token is being changed.
    pub fn read_token(&self) -> Result<Option<String>, ConfigError> {
        match (&self.token, &self.token_file) {
            (Some(_), Some(_)) => Err(ConfigError::TwoTokens),
            (_, Some(path)) => {
                let path = self.directory.join(path);
                let text = quorate_keys::read_text(&path)?;
                Ok(Some(
                    quorate_keys::tokens(&text).next().ok_or(ConfigError::NoToken(path))?.into(),
                ))
            }
            (Some(token), None) if token.trim().is_empty() => {
                Err(ConfigError::NoToken("the cluster file's `token`".into()))
            }
            (token, None) => Ok(token
                .as_ref()
                .map(|it| it.trim().lines().next().unwrap_or_default().trim().into())),
        }
    }

    /// Whether to speak TLS to `address`. No node off loopback speaks anything else, so nothing leaves
    /// this machine in clear text, whatever the file or a node's map says.
    pub fn uses_tls(&self, address: &str) -> bool {
        self.tls || self.ca_file.is_some() || !is_loopback(address)
    }

    /// `None` if all of the file's nodes are reached without TLS.
    pub fn read_tls(&self) -> Result<Option<ClientConfig>, ConfigError> {
        let secured = self.nodes.iter().find(|node| self.uses_tls(&node.address));
        secured.map_or(Ok(None), |node| self.read_tls_for(&node.address))
    }

    /// `None` unless it [uses TLS](Self::uses_tls).
    pub fn read_tls_for(&self, address: &str) -> Result<Option<ClientConfig>, ConfigError> {
        self.uses_tls(address).then(|| self.read_authorities().map(tls_trusting)).transpose()
    }

    /// Where `ca_file` is.
    pub fn ca_path(&self) -> Option<PathBuf> {
        self.ca_file.as_ref().map(|path| self.directory.join(path))
    }

    /// Those of `ca_file`, or else the system's.
    pub fn read_authorities(&self) -> Result<RootCertStore, ConfigError> {
        let mut roots = RootCertStore::empty();
        let source = match self.ca_path() {
            Some(path) => {
                let pem = quorate_keys::read_pem(&path)?;
                roots.add_parsable_certificates(
                    CertificateDer::pem_slice_iter(pem.as_bytes()).flatten(),
                );
                path.display().to_string()
            }
            None => {
                roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
                "the system's store".into()
            }
        };
        if roots.is_empty() { Err(ConfigError::NoAuthority(source)) } else { Ok(roots) }
    }
}

/// A library's own settings offer P-384 first, whose handshake takes milliseconds. Here it is last,
/// for the gateways and webhook receivers that take nothing else.
pub fn tls_trusting(authorities: RootCertStore) -> ClientConfig {
    #[allow(deprecated, reason = "ring is the provider that builds with only a C compiler")]
    let mut provider = ring::default_provider();
    provider.kx_groups =
        vec![ring::kx_group::X25519, ring::kx_group::SECP256R1, ring::kx_group::SECP384R1];
    ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("ring has the default versions")
        .with_root_certificates(authorities)
        .with_no_client_auth()
}

/// Leaves out the token.
impl std::fmt::Debug for ClusterFile {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut fields = f.debug_struct("ClusterFile");
        fields.field("network", &self.network).field("nodes", &self.nodes).finish_non_exhaustive()
    }
}

impl NodeEntry {
    /// The first, if all have its address. That is a balancer's if there are several, and may be if there is one.
    pub(crate) fn common(all: &[Self]) -> Option<&Self> {
        all.first().filter(|first| all.iter().all(|it| it.address == first.address))
    }
}
