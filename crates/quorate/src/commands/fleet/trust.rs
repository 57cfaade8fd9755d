//! Keeps the nodes in `cluster.toml`, whose receipts count, in step with the roster.

use crate::exit::unverified;
use crate::session::Session;
use crate::{files, terminal};
use anyhow::{Context, Result};
use quorate_client::{ClusterFile, NodeEntry};
use quorate_rules::fleet::Node;
use serde_json::json;

/// The roster that a node shows is not signed, so a person confirms it.
pub async fn run(session: &Session, prune: bool) -> Result<()> {
    let network = session.client()?.network().await?;
    let old = session.cluster()?;
    if network.network != old.network {
        return Err(unverified("the nodes belong to another network than the cluster file"));
    }
    let serving: Vec<_> =
        network.nodes.into_iter().filter(|it| !network.written_off.contains(&it.id)).collect();
    let mut new = old.clone();
    new.add_nodes(&serving);
    new.nodes.retain(|entry| !prune || serving.iter().any(|node| node.id == entry.id));
    let only_in = |file: &ClusterFile, other: &ClusterFile| -> Vec<NodeEntry> {
        file.nodes.iter().filter(|entry| !other.nodes.contains(entry)).cloned().collect()
    };
    let (added, dropped) = (only_in(&new, old), only_in(old, &new));
    let changed = !added.is_empty() || !dropped.is_empty();
    let path = session.cluster_path()?;
    if changed {
        let row = |mark: &str, it: &NodeEntry| {
            [format!("{mark} node {}", it.id), it.address.clone(), it.key.to_string()]
        };
        let rows = dropped.iter().map(|it| row("-", it)).chain(added.iter().map(|it| row("+", it)));
        terminal::note(
            terminal::table(rows)
                + "This is one node's word. Compare it with the fleet committee's orders.",
        );
        session.confirm("Trust receipts from these nodes?")?;
        files::write(path, new.to_toml())?;
    }
    session
        .print(&json!({"file": path.to_string_lossy(), "added": added, "dropped": dropped}), || {
            format!("{} {}", path.display(), if changed { "is updated" } else { "is up to date" })
        })
}

impl Session {
    /// For nodes that an accepted order of the fleet committee names.
    pub fn trust_nodes(&self, nodes: &[Node]) -> Result<()> {
        if nodes.is_empty() {
            return Ok(());
        }
        let mut file = self.cluster()?.clone();
        file.add_nodes(nodes);
        files::write(self.cluster_path()?, file.to_toml())
            .context("the order is accepted, but the cluster file does not trust its nodes yet")
    }
}
