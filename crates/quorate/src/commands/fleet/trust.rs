//! Writes what the fleet committee's orders say into `cluster.toml`.
//!
//! No client needs this to follow the roster. It serves a machine that is never online, and one
//! that is to stop trusting nodes that have gone.

use crate::exit::failure;
use crate::session::Session;
use crate::{files, terminal};
use anyhow::{Context, Result};
use quorate_client::{ClusterFile, NodeEntry};
use quorate_protocol::reply::{FleetView, NetworkView};
use quorate_protocol::{Name, Unknown};
use quorate_session::error::chain_error;
use serde_json::json;

pub async fn run(session: &Session, prune: bool) -> Result<()> {
    let (client, old) = (session.client()?, session.cluster()?);
    let (history, trust) = client.roster().await.map_err(chain_error)?;
    session.remember_roster().await?;
    // One node's roster may be old. By that, nodes that have joined since would be distrusted for good.
    let unconfirmed = |map: &NetworkView, what: &'static str| {
        let shard = Name::fleet().shard(map.shards.len() as u32);
        Err(failure(Unknown::WaitingForWitnesses { shard }).context(what))
    };
    let map = if prune {
        let what = "most nodes must confirm the roster before any key is distrusted";
        let FleetView { network, .. } = client.confirmed_fleet().await.context(what)?;
        if network.roster_version > history.version() {
            return unconfirmed(&network, what);
        }
        network
    } else {
        client.network().await?
    };
    let mut serving = Vec::new();
    for listed in history.nodes().into_iter().filter(|it| !map.written_off.contains(&it.id)) {
        match map.nodes.iter().find(|it| it.id == listed.id && **it != listed) {
            None => serving.push(listed),
            Some(_) if map.roster_version != history.version() => {
                return unconfirmed(&map, "the roster is changing; try again");
            }
            // The roster names the lost node. No order vouches for its stand-in, so the file must.
            Some(stand_in) if old.nodes.iter().any(|it| it.key == stand_in.key) => {
                serving.push(stand_in.clone());
            }
            Some(_) => {}
        }
    }
    serving.retain(|node| !trust.distrusted.contains(&node.key));

    let mut new = old.clone();
    new.add_nodes(&serving);
    // A number that the roster has never had is that of a node which is prepared to join.
    let is_prepared = |id| history.entries().all(|it| it.id < id);
    new.nodes.retain(|it| is_prepared(it.id) || serving.iter().any(|node| node.id == it.id));
    // Nothing tells a gateway from the address of a node that this history has never heard of.
    let known = || history.entries().chain(&map.nodes);
    new.keep_gateways(old, |entry| {
        known().any(|it| it.key == entry.key)
            && known().all(|it| it.client_address != entry.address)
    });
    new.retire(trust.nodes.iter().copied());
    if prune {
        new.distrusted_keys.append(&mut new.retired_keys);
    }

    let only_in = |file: &ClusterFile, other: &ClusterFile| -> Vec<NodeEntry> {
        file.nodes.iter().filter(|entry| !other.nodes.contains(entry)).cloned().collect()
    };
    let (added, dropped) = (only_in(&new, old), only_in(old, &new));
    let distrusted = &new.distrusted_keys[old.distrusted_keys.len()..];
    let path = session.cluster_path()?;
    let changed = new != *old;
    if changed {
        let row = |mark: &str, it: &NodeEntry| {
            [format!("{mark} node {}", it.id), it.address.clone(), it.key.to_string()]
        };
        let rows = dropped.iter().map(|it| row("-", it)).chain(added.iter().map(|it| row("+", it)));
        let mut shown = terminal::table(rows);
        for key in distrusted {
            shown += &format!("Receipts by {key} will no longer count.\n");
        }
        shown += if serving.iter().all(|node| trust.accepts(&node.key)) {
            "The fleet committee's orders for this roster verify."
        } else {
            "WARNING: a fleet quorum signed for these nodes, but no node that you trust says that the order ran."
        };
        terminal::note(shown);
        session.confirm("Update the cluster file?")?;
        let _lock = files::lock(path)?;
        let is_as_read = ClusterFile::load(path)? == *old;
        anyhow::ensure!(is_as_read, "{} has changed meanwhile; run this again", path.display());
        files::write(path, new.to_toml())?;
    }
    let json = json!({
        "file": path.to_string_lossy(), "added": added, "dropped": dropped, "distrusted": distrusted,
    });
    session.print(&json, || {
        format!("{} {}", path.display(), if changed { "is updated" } else { "is up to date" })
    })
}
