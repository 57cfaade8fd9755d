//! What a backup needs of the shelf, and what it no longer needs.
//!
//! A backup has each shard's list of packs, and says how far the retention had come. Every later backup, and
//! the fleet itself, has come at least as far, unless the fleet has gone back since. So an operator prunes by the
//! oldest backup that is kept, and nothing is deleted until the running fleet has said that it keeps none of it.

use super::contents::Contents;
use super::folder::Folder;
use super::lock_for_reading;
use super::manifest::Manifest;
use crate::source::Source;
use anyhow::{Result, bail, ensure};
use quorate_buckets::ShelfFile;
use quorate_client::{Client, ClusterFile};
use quorate_core::BackedUp;
use quorate_protocol::fleet::ShelfTerms;
use quorate_protocol::reply::{Gap, GapCause, NetworkView};
use quorate_protocol::{Name, NodeId, ShardId};
use quorate_shelf::{Error, Shelf};
use serde::Serialize;
use std::collections::BTreeSet;
use std::path::Path;

/// What a command has found on the shelf.
#[derive(Debug, Default, Serialize)]
pub struct ShelfSummary {
    /// How many packs it concerns.
    pub packs: usize,
    /// Their size in one store.
    pub bytes: u64,
    /// Each copy that is missing or damaged, in words.
    pub faults: Vec<String>,
}

/// It asks no store, since a restore must work while they are down.
pub(super) fn check_key(file: &ShelfFile, terms: &ShelfTerms) -> Result<()> {
    ensure!(terms.key_hash == file.key()?.hash(), "the backup's shelf has another key");
    Ok(())
}

fn open(file: &ShelfFile, backup: &Path) -> Result<(Shelf, Vec<BackedUp>)> {
    let (_lock, manifest) = (lock_for_reading(backup)?, Manifest::load(backup)?);
    let shards = Contents::read(&Folder::new(backup), &manifest)?.shards;
    let shelf = file.open(manifest.trust.network)?;
    let terms = shards.iter().find_map(BackedUp::roster).and_then(|it| it.shelf());
    if let Some(terms) = terms {
        check_key(file, terms)?;
        if let Some(lacking) =
            terms.stores.iter().find(|it| !shelf.names().any(|name| name == **it))
        {
            bail!("the backup's shelf has a store `{lacking}`, which this file does not name");
        }
        // A wrong bucket says of every pack that it has none, and so that it is deleted.
        shelf.check_labels()?;
    }
    Ok((shelf, shards))
}

/// Reads every pack that the backup needs from every store. It changes nothing.
pub fn verify_shelf(file: &ShelfFile, backup: &Path) -> Result<ShelfSummary> {
    let ((shelf, shards), mut summary) = (open(file, backup)?, ShelfSummary::default());
    for (shard, shelving) in (0..).zip(shards.iter().map(BackedUp::shelving)) {
        let mut next = shelving.kept_from;
        loop {
            let pack = match shelf.find(shard, &shelving.list, next) {
                Ok(None) => break,
                Ok(Some(pack)) | Err(Error::Lost(pack)) => pack,
                Err(why) => return Err(why.into()),
            };
            let mut found = shelf.scrub(shard, pack);
            found.failures.pop().map_or(Ok(()), Err)?;
            summary
                .faults
                .extend(found.bad.iter().map(|store| match found.unreadable.get(store) {
                Some(why) => format!("in shard {shard}, {why}"),
                None => format!(
                    "the store `{store}` has no good copy of entries {} to {} of shard {shard}{}",
                    pack.first,
                    pack.last,
                    pack.words_for_children()
                ),
            }));
            (summary.packs, summary.bytes, next) =
                (summary.packs + 1, summary.bytes + pack.size, pack.last + 1);
        }
    }
    Ok(summary)
}

/// Fails if the running fleet is known not to follow from the backup. A restored one shares its older packs with the
/// fleet that was lost, and its own backups may need for years what that had let expire.
async fn check_descent(client: &Client, manifest: &Manifest) -> Result<()> {
    let (roster, _) = client.roster().await?;
    let gaps = client.history(Name::fleet(), None, 1).await?.gaps;
    let is_later_loss = |it: &Gap| it.cause == GapCause::Loss && it.until_ms > manifest.taken_ms;
    let follows = roster.charter == manifest.roster.charter
        && roster.orders.starts_with(&manifest.roster.orders)
        && !gaps.iter().any(is_later_loss);
    ensure!(
        follows,
        "the fleet has been restored or has gone back since that backup, or is another, so it may need those packs. \
         Name the oldest backup that was made since"
    );
    Ok(())
}

/// The likeliest leader stays first, but the nodes that have `failed` for another shard come last.
fn in_order_of_asking(replicas: &[NodeId], failed: &BTreeSet<NodeId>) -> Vec<NodeId> {
    let mut replicas = replicas.to_vec();
    replicas.sort_by_key(|id| failed.contains(id));
    replicas
}

/// Asks the replicas in turn, since only the leader is sure to be up to date.
fn first_needed(
    source: &Source,
    network: &NetworkView,
    shard: ShardId,
    failed: &mut BTreeSet<NodeId>,
) -> Result<u64> {
    let replicas = in_order_of_asking(&network.shards[shard as usize].replicas, failed);
    let mut failures = String::new();
    for node in replicas.iter().filter_map(|id| network.nodes.iter().find(|it| it.id == *id)) {
        match source.first_needed(node, shard) {
            Ok(first) => return Ok(first),
            Err(why) => failures += &format!("\n  node {}: {why:#}", node.id),
        }
        failed.insert(node.id);
    }
    bail!(
        "no replica says what shard {shard} still keeps, so nothing was deleted. A node of release 0.10.0 \
         cannot say that{failures}"
    )
}

/// Finds the packs that were past the retention when the backup was made. Given the running `fleet`, it also deletes
/// them from every store.
pub async fn prune_shelf(
    file: &ShelfFile,
    backup: &Path,
    fleet: Option<(&ClusterFile, &Client)>,
) -> Result<ShelfSummary> {
    let (_lock, mut live) = (lock_for_reading(backup)?, None);
    if let Some((cluster, client)) = fleet {
        check_descent(client, &Manifest::load(backup)?).await?;
        live = Some((cluster, client.network().await?));
    }
    tokio::task::block_in_place(|| prune(file, backup, live))
}

fn prune(
    file: &ShelfFile,
    backup: &Path,
    live: Option<(&ClusterFile, NetworkView)>,
) -> Result<ShelfSummary> {
    let (shelf, shards) = open(file, backup)?;
    ensure!(
        !shards.iter().any(|it| it.awaits_closing()),
        "the backup is of a restored fleet that is on hold. It may be a drill, whose packs the live fleet needs"
    );
    let mut expired = Vec::new();
    for (shard, shelving) in (0..).zip(shards.iter().map(BackedUp::shelving)) {
        expired.push((shard, shelf.expired(shard, &shelving.list, shelving.kept_from)?));
    }
    let all = expired.iter().flat_map(|(shard, packs)| packs.iter().map(|it| (*shard, it)));
    if let Some((cluster, network)) = live {
        let (source, mut failed) = (Source::new(cluster)?, BTreeSet::new());
        for (shard, packs) in &expired {
            let Some(last) = packs.iter().map(|it| it.last).max() else { continue };
            let first = first_needed(&source, &network, *shard, &mut failed)?;
            ensure!(
                last < first,
                "shard {shard} still keeps entries {first} to {last}, which had expired in that backup, so the fleet \
                 has gone back since. Nothing was deleted. Name the oldest backup that was made since"
            );
        }
        all.clone().try_for_each(|(shard, pack)| shelf.delete(shard, pack))?;
    }
    let bytes = all.clone().map(|(_, pack)| pack.size).sum();
    Ok(ShelfSummary { packs: all.count(), bytes, faults: Vec::new() })
}

#[test]
fn a_node_that_has_failed_a_prune_is_asked_last() {
    assert_eq!(in_order_of_asking(&[2, 0, 1], &[2].into()), [0, 1, 2]);
}
