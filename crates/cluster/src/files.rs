//! The names in a cluster's directory, and how files get there.

use anyhow::{Context, Result};
use quorate_client::ClusterFile;
use quorate_files::For;
use quorate_node::private;
use quorate_protocol::NodeId;
use serde::Serialize;
use std::fs;
use std::path::{Path, PathBuf};

pub const CHARTER: &str = "charter.json";
pub const CONTACTS: &str = "contacts.json";
pub const CLUSTER_FILE: &str = "cluster.toml";
pub const JOINING: &str = "joining.json";
pub const REVIVING: &str = "reviving.json";
pub const STAND_INS: &str = "stand-ins.json";
pub const FLEET_KEYS: &str = "fleet";
pub const NODES: &str = "nodes";
pub const REMOVED: &str = "removed";
pub const MACHINES: &str = "machines";
pub const TOKEN: &str = "client.token";
pub const TOKENS: &str = "tokens";
pub const CREDENTIALS: &str = "credentials.toml";
pub const AUTHORITY: &str = "ca.pem";
pub const AUTHORITY_KEY: &str = "ca.key";
pub const CERTIFICATE: &str = "server.pem";
pub const CERTIFICATE_KEY: &str = "server.key";

pub const NODE_CONFIG: &str = "node.toml";
pub const NODE_KEY: &str = "node.key";
pub const NODE_LOG: &str = "node.log";
pub const NODE_PID: &str = "node.pid";
pub const NODE_DATA: &str = "data";

pub fn node_dir(cluster: &Path, id: NodeId) -> PathBuf {
    cluster.join(NODES).join(id.to_string())
}

/// Moves a node's directory to `removed/`, and returns where it is. Its number may have been there before.
pub fn set_aside(cluster: &Path, id: NodeId) -> Result<PathBuf> {
    let removed = cluster.join(REMOVED);
    create_private_dir(&removed)?;
    let names = [id.to_string()].into_iter().chain((2..).map(|nth| format!("{id}.{nth}")));
    let dir = names.map(|it| removed.join(it)).find(|it| !it.exists()).expect("endless");
    let old = node_dir(cluster, id);
    fs::rename(&old, &dir)?;
    quorate_node::make_durable(old.parent().into_iter().chain([&*dir]));
    Ok(dir)
}

/// For a directory that holds keys, or will. Missing parents become private too.
pub fn create_private_dir(path: &Path) -> Result<()> {
    let created = quorate_files::create_folders(path, For::Writer);
    created.with_context(|| format!("cannot create {}", path.display()))
}

/// A file that is replaced keeps its mode, which may guard a token.
pub fn write(path: &Path, text: &str) -> Result<()> {
    quorate_files::replace(path, text, For::Everyone)
}

/// Changes the `cluster.toml` of `dir`, and loses no change that another command makes meanwhile.
pub fn change_cluster_file(dir: &Path, change: impl FnOnce(&mut ClusterFile)) -> Result<()> {
    let path = dir.join(CLUSTER_FILE);
    let _lock = quorate_files::lock(&path)?;
    let mut file = ClusterFile::load(&path)?;
    change(&mut file);
    write(&path, &file.to_toml())
}

/// Makes the secrets of a cluster's directory private again, as after a copy that dropped their modes.
/// The directory itself stays as it is, since other users' clients may read `cluster.toml` there.
pub fn guard_secrets(dir: &Path) -> Result<()> {
    for name in
        [FLEET_KEYS, NODES, REMOVED, MACHINES, TOKEN, TOKENS, AUTHORITY_KEY, CERTIFICATE_KEY]
    {
        private::restrict(&dir.join(name))?;
    }
    let path = dir.join(CLUSTER_FILE);
    if ClusterFile::load(&path).is_ok_and(|file| file.token.is_some()) {
        private::restrict(&path)?;
    }
    Ok(())
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, &(serde_json::to_string_pretty(value)? + "\n"))
}

/// Gives `to` the file `name` of `from`. A link, because a thousand machines share one charter.
pub fn share(name: &str, from: &Path, to: &Path) -> Result<()> {
    let copy = to.join(name);
    if copy.exists() {
        fs::remove_file(&copy)?;
    }
    fs::hard_link(from.join(name), &copy)
        .with_context(|| format!("cannot write {}", copy.display()))
}
