//! A node's configuration file, and the files that it names.

use anyhow::{Context, Result};
use quorate_keys::read_text;
use quorate_protocol::fleet::{Charter, Node};
use quorate_protocol::{NodeId, checked};
use quorate_server::ServerLimits;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// What `node.toml` holds. Relative paths start at the file's own directory.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The node's number in the roster.
    pub id: NodeId,
    /// The node's private Ed25519 key.
    pub key: PathBuf,
    /// The network's `charter.json`.
    pub charter: PathBuf,
    /// A JSON list of recent nodes, for a node that is younger than the charter or has lost its disk.
    pub contacts: Option<PathBuf>,
    /// Written by a restore: the nodes that have taken the places of the roster's.
    pub stand_ins: Option<PathBuf>,
    /// Holds the node's state, and nothing else.
    pub data_dir: PathBuf,
    /// Where the node notes who is in the fleet, to know it after losing `data_dir`. By default,
    /// `node.peers.json` beside `node.toml`. If you set it, move that file there before the first start.
    pub peers_file: Option<PathBuf>,
    /// Where to listen for other nodes: `host:port`, or `*:port` for every address. By default, at
    /// the node's address in the charter or contacts.
    pub peer_listen: Option<String>,
    /// Where to listen for clients, with the same default.
    pub client_listen: Option<String>,
    /// Ignored with a warning, since the whole network has one retention.
    pub retention: Option<String>,
    /// How many cores the node may keep busy. By default, its part of the machine, up to 16.
    pub threads: Option<NonZeroUsize>,
    /// All that the node may use. By default, what the machine or its cgroup allows.
    pub memory_mib: Option<u32>,
    /// Memory for the tables that speed up the signatures of busy keys, 512 by default.
    pub verifier_cache_mib: Option<u32>,
    /// The group-commit interval. A longer one saves CPU and adds delay. By default it follows the
    /// machine and the load.
    #[serde(default, with = "crate::duration")]
    pub pace: Option<Duration>,
    /// How long a replica may be silent before its shard replaces it, `60s` by default.
    /// Each shard draws its wait between that and twice as long.
    /// A silent node that holds no replica is excused from sweeps after this time.
    #[serde(default, with = "crate::duration")]
    pub heal_after: Option<Duration>,
    /// With less free space than this, the node refuses new decisions. It is 256 by default.
    pub disk_reserve_mib: Option<u32>,
    /// `error`, `warn`, `debug`, or by default `info`. Logs go to standard error.
    pub log_level: Option<LogLevel>,
    /// `json`, or by default `text`.
    pub log_format: Option<LogFormat>,
    /// A file with the bearer token that has every scope. Off loopback, this or `credentials_file` is needed.
    pub token_file: Option<PathBuf>,
    /// A TOML file of named credentials, with their scopes and quotas.
    pub credentials_file: Option<PathBuf>,
    /// A TOML file with the key and the stores of the fleet's shelf, if it has one.
    pub shelf_file: Option<PathBuf>,
    /// A table with the PEM files `certificate` and `key`. It is needed off loopback.
    pub tls: Option<Tls>,
    /// A table of ceilings on what clients may hold open.
    pub limits: Option<ServerLimits>,
    /// A table of peers to reach at another address than the roster's, such as `7 = "gateway:17400"`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub dial: BTreeMap<NodeId, String>,
}

/// How the node proves itself to clients.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    /// The node's certificate chain, in PEM.
    pub certificate: PathBuf,
    /// That certificate's private key, in PEM.
    pub key: PathBuf,
}

/// The least severe message that is logged.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the usual levels")]
pub enum LogLevel {
    Error,
    Warn,
    #[default]
    Info,
    Debug,
}

/// How lines are written to standard error.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    /// For people.
    #[default]
    Text,
    /// One object to a line.
    Json,
}

impl Config {
    /// Reads the file, and makes its paths usable from any directory.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = read_toml(path)?;
        for named in config.paths() {
            // An empty `data_dir` would be this file's directory, and the node would start with no data.
            anyhow::ensure!(!named.as_os_str().is_empty(), "{}: a path is empty", path.display());
            *named = path.with_file_name("").join(&named);
        }
        Ok(config)
    }

    /// Refuses a limit under which the node would look well, and serve nobody.
    pub(crate) fn check_limits(&self) -> Result<()> {
        const LEAST_BYTES: u32 = 64 << 10;
        let limits = self.limits.unwrap_or_default();
        for (name, value, least) in [
            ("connections", limits.connections, 1),
            ("streams", limits.streams, 1),
            ("in_flight", limits.in_flight, 1),
            ("waiting", limits.waiting, 1),
            ("body_bytes", limits.body_bytes, LEAST_BYTES),
            ("reply_bytes", limits.reply_bytes, LEAST_BYTES),
            ("buffer_bytes", limits.buffer_bytes, LEAST_BYTES),
        ] {
            anyhow::ensure!(
                value >= least,
                "`limits.{name}` must be at least {least}; leave it out for the default"
            );
        }
        Ok(())
    }

    /// The files that nobody else may read.
    pub(crate) fn secrets(&self) -> impl Iterator<Item = &PathBuf> {
        let tls_key = self.tls.iter().map(|tls| &tls.key);
        [&self.key].into_iter().chain(&self.token_file).chain(&self.credentials_file).chain(tls_key)
    }

    pub(crate) fn paths(&mut self) -> Vec<&mut PathBuf> {
        let Self {
            key,
            charter,
            contacts,
            stand_ins,
            data_dir,
            peers_file,
            token_file,
            credentials_file,
            shelf_file,
            tls,
            ..
        } = self;
        let mut paths = vec![key, charter, data_dir];
        paths.extend(
            contacts
                .iter_mut()
                .chain(stand_ins)
                .chain(peers_file)
                .chain(token_file)
                .chain(credentials_file)
                .chain(shelf_file),
        );
        paths.extend(tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]));
        paths
    }
}

/// Reads and checks a `charter.json`.
pub fn read_charter(path: &Path) -> Result<Charter> {
    let charter: Charter = read_json(path)?;
    charter.check().with_context(|| path.display().to_string())?;
    Ok(charter)
}

/// Errors name the file, the line and the field.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    Ok(quorate_keys::read_toml(path)?)
}

/// Errors name the file and the line.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_text(path)?).with_context(|| path.display().to_string())
}

/// The same, for a file that a program wrote with a checksum.
pub fn read_checked<T: DeserializeOwned>(path: &Path) -> Result<T> {
    Ok(checked::open(&read_text(path)?).with_context(|| path.display().to_string())?.value)
}

/// Reads a list of nodes. Each has a checksum of its own, unless a person wrote it.
pub fn read_contacts(path: &Path) -> Result<Vec<Node>> {
    let open = |entry: serde_json::Value| {
        let node = checked::open(&entry.to_string());
        Ok(node.with_context(|| format!("{}, node {}", path.display(), entry["id"]))?.value)
    };
    read_json::<Vec<_>>(path)?.into_iter().map(open).collect()
}

/// The text that [`read_contacts`] reads.
pub fn contacts_text(nodes: &[Node]) -> String {
    format!("[\n{}]\n", Vec::from_iter(nodes.iter().map(checked::seal)).join(","))
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAST: &str = "id = 3\nkey = 'n.key'\ncharter = '/etc/c.json'\ndata_dir = 'data'\n";

    fn load(text: &str) -> (PathBuf, Result<Config>) {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("node.toml");
        std::fs::write(&path, text).unwrap();
        (dir.path().into(), Config::load(&path))
    }

    #[test]
    fn a_file_from_a_windows_editor_loads() {
        let text = format!("\u{feff}{LEAST}  retention = '2months 52m' \n[dial]\n7 = 'proxy:1'\n");
        let (dir, config) = load(&text.replace('\n', "\r\n"));
        let config = config.unwrap();
        assert_eq!((&config.key, &config.charter), (&dir.join("n.key"), &"/etc/c.json".into()));
        assert_eq!(config.retention.as_deref(), Some("2months 52m"), "as release 0.1.0 wrote it");
        assert_eq!(config.dial[&7], "proxy:1");
        assert_eq!(toml::from_str(&toml::to_string(&config).unwrap()), Ok(config));
    }

    #[test]
    fn an_empty_path_is_refused() {
        let error = load(&LEAST.replace("'data'", "''")).1.unwrap_err().to_string();
        assert!(error.ends_with("node.toml: a path is empty"), "{error}");
    }

    #[test]
    fn a_mistyped_field_is_named() {
        for (line, field) in [("retension = '2h'", "retension"), ("threads = 0", "threads")] {
            let error = format!("{:#}", load(&format!("{LEAST}{line}")).1.unwrap_err());
            assert!(error.contains(field) && error.contains("node.toml"), "{error}");
        }
    }

    #[test]
    fn the_manuals_table_is_made_from_the_fields_comments() {
        let source = include_str!("config.rs").lines();
        let fields = source.skip_while(|it| *it != "pub struct Config {").skip(1);
        let (mut table, mut meaning) = (String::new(), String::new());
        for line in fields.take_while(|it| *it != "}").map(str::trim) {
            meaning.extend(line.strip_prefix("///"));
            if let Some((name, _)) = line.strip_prefix("pub ").and_then(|it| it.split_once(':')) {
                table += &format!("| `{name}` |{} |\n", std::mem::take(&mut meaning));
            }
        }
        let page = include_str!("../../../docs/operations.md");
        assert!(page.contains(&format!("-|\n{table}\n")), "put this in operations.md:\n{table}");
    }
}
