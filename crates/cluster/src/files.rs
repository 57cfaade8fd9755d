//! The names in a cluster's directory, and how files get there.

use anyhow::{Context, Result};
use serde::Serialize;
use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

pub const CHARTER: &str = "charter.json";
pub const CONTACTS: &str = "contacts.json";
pub const CLUSTER_FILE: &str = "cluster.toml";
pub const JOINING: &str = "joining.json";
pub const FLEET_KEYS: &str = "fleet";
pub const NODES: &str = "nodes";
pub const REMOVED: &str = "removed";
pub const MACHINES: &str = "machines";
pub const TOKEN: &str = "client.token";
pub const AUTHORITY: &str = "ca.pem";
pub const AUTHORITY_KEY: &str = "ca.key";
pub const CERTIFICATE: &str = "server.pem";
pub const CERTIFICATE_KEY: &str = "server.key";

pub const NODE_CONFIG: &str = "node.toml";
pub const NODE_KEY: &str = "node.key";
pub const NODE_LOG: &str = "node.log";
pub const NODE_PID: &str = "node.pid";
pub const NODE_DATA: &str = "data";

pub fn create_dir(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))
}

pub fn write(path: &Path, text: &str) -> Result<()> {
    replace(path, text, 0o644)
}

pub fn write_private(path: &Path, text: &str) -> Result<()> {
    replace(path, text, 0o600)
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

/// A node that starts meanwhile, or after a power cut, finds the old text or the new.
fn replace(path: &Path, text: &str, mode: u32) -> Result<()> {
    let attempt = || {
        let mut file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(path.with_file_name("."))?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        anyhow::Ok(File::open(path.with_file_name("."))?.sync_all()?)
    };
    attempt().with_context(|| format!("cannot write {}", path.display()))
}
