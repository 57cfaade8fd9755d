//! Writes what the fleet committee's orders say into `cluster.toml`.
//!
//! No client needs this to follow the roster. It serves a machine that is never online, and one
//! that is to stop trusting nodes that have gone.

use super::Fleet;
use crate::error::{chain_error, failure};
use anyhow::{Context, Result};
use quorate_client::{ClusterFile, NodeEntry};
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{FleetView, NetworkView};
use quorate_protocol::{Name, Unknown};
use std::path::PathBuf;

/// A change to the cluster file, which is yet to be saved.
pub struct TrustUpdate {
    /// Entries that the file lacks.
    pub added: Vec<NodeEntry>,
    /// Entries that it should no longer have.
    pub dropped: Vec<NodeEntry>,
    /// Keys whose receipts would no longer count.
    pub distrusted: Vec<PublicKey>,
    /// A trusted node says that the order for each node ran. Otherwise it is only known to be signed.
    pub has_receipts: bool,
    path: PathBuf,
    old: ClusterFile,
    new: ClusterFile,
}

impl TrustUpdate {
    /// Whether the file is out of date.
    pub fn changes_anything(&self) -> bool {
        self.new != self.old
    }

    /// It fails if somebody else has changed the file since the session read it.
    pub fn save(&self) -> Result<()> {
        let Self { path, old, new, .. } = self;
        let _lock = quorate_files::lock(path)?;
        let is_as_read = ClusterFile::load(path)? == *old;
        anyhow::ensure!(is_as_read, "{} has changed meanwhile; run this again", path.display());
        quorate_files::private::write(path, new.to_toml())
    }
}

impl Fleet<'_> {
    /// Compares the cluster file with the roster. With `prune`, nodes that have gone are distrusted.
    pub async fn trust_update(&self, prune: bool) -> Result<TrustUpdate> {
        let (client, old) = (self.0.client()?, self.0.cluster()?);
        let (mut history, mut trust) = client.roster().await.map_err(chain_error)?;
        self.0.remember_roster().await?;
        // One node's roster may be old. By that, nodes that have joined since would be distrusted for good.
        let unconfirmed = |map: &NetworkView, what: &'static str| {
            let shard = Name::fleet().shard(map.shards.len() as u32);
            Err(failure(Unknown::WaitingForWitnesses { shard }).context(what))
        };
        let map = if prune {
            let what = "most nodes must confirm the roster before any key is distrusted";
            let fleet = client.confirmed_fleet().await.context(what)?;
            if fleet.network.roster_version > history.version() {
                (history, trust) = client.roster_of(&fleet).await.map_err(chain_error)?;
                self.0.remember_roster().await?;
            }
            let FleetView { network, .. } = fleet;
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
        // This roster may be old. Or a release before 0.9.0 listed the node when it was prepared.
        let is_unheard_of = |id| history.entries().all(|it| it.id < id);
        new.nodes.retain(|it| is_unheard_of(it.id) || serving.iter().any(|node| node.id == it.id));
        // Nothing tells a gateway from the address of a node that this history has never heard of.
        let known = || history.entries().chain(&map.nodes);
        new.keep_gateways(old, |entry| {
            known().any(|it| it.key == entry.key)
                && known().all(|it| it.client_address != entry.address)
        });
        new.retire(trust.nodes.iter().copied());
        if prune {
            new.distrusted_keys.append(&mut new.retired_keys);
            // These are not distrusted, since they may yet be voted in.
            new.nodes.retain(|it| !is_unheard_of(it.id));
        }

        let only_in = |file: &ClusterFile, other: &ClusterFile| -> Vec<NodeEntry> {
            file.nodes.iter().filter(|entry| !other.nodes.contains(entry)).cloned().collect()
        };
        let (added, dropped) = (only_in(&new, old), only_in(old, &new));
        let distrusted = new.distrusted_keys[old.distrusted_keys.len()..].to_vec();
        let has_receipts = serving.iter().all(|node| trust.accepts(&node.key));
        let (path, old) = (self.0.cluster_path()?.into(), old.clone());
        Ok(TrustUpdate { added, dropped, distrusted, has_receipts, path, old, new })
    }
}
