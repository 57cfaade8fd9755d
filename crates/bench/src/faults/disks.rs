//! Losing disks, but never more than the promises allow.
//!
//! A wiped or rolled-back node counts as lost until it has restarted and reports itself sure. The
//! lost nodes are always a minority of every shard, and of the fleet.

use super::scout::Scout;
use anyhow::{Context, Result};
use quorate_cluster::LocalCluster;
use quorate_rules::NodeId;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

/// For a node that was just told to pause to finish the writes that it is in.
const SETTLE: Duration = Duration::from_millis(30);

/// Each lost node, and when it was last started.
#[derive(Default)]
pub struct Losses(BTreeMap<NodeId, Option<Instant>>);

impl Losses {
    /// Counts `node` as lost, unless that would be one too many.
    pub fn admit(&mut self, node: NodeId, scout: &Scout) -> bool {
        let Some(sighting) = scout.latest() else { return false };
        let network = &sighting.fleet.network;
        let is_lost = |id: &&NodeId| {
            **id == node || self.0.contains_key(id) || network.written_off.contains(id)
        };
        let keeps_majority =
            |group: &Vec<NodeId>| 2 * group.iter().filter(is_lost).count() < group.len();
        let fleet = network.nodes.iter().map(|node| node.id).collect();
        let admitted =
            keeps_majority(&fleet) && network.shards.iter().all(|it| keeps_majority(&it.replicas));
        if admitted {
            self.0.insert(node, None);
        }
        admitted
    }

    pub fn note_start(&mut self, node: NodeId) {
        self.0.entry(node).and_modify(|started| *started = Some(Instant::now()));
    }

    /// Forgets the nodes that have been seen sure since they started.
    pub fn review(&mut self, scout: &Scout) {
        let Some(sighting) = scout.latest() else { return };
        let fleet = &sighting.fleet;
        self.0.retain(|node, started| {
            let hosted =
                fleet.network.shards.iter().filter(|it| it.replicas.contains(node)).count();
            let is_sure = fleet.reports.iter().any(|report| {
                report.node == *node
                    && report.witness_sure
                    && report.replicas.iter().filter(|it| it.sure).count() >= hosted
            });
            !(is_sure && started.is_some_and(|started| started < sighting.asked))
        });
    }
}

fn paths(cluster: &LocalCluster, node: NodeId) -> Result<(PathBuf, PathBuf)> {
    let data = cluster.node(node)?.data_dir;
    let copy = data.with_extension("earlier");
    Ok((data, copy))
}

pub fn wipe(cluster: &LocalCluster, node: NodeId) -> Result<()> {
    let (data, _) = paths(cluster, node)?;
    remove(&data)?;
    Ok(fs::create_dir(&data)?)
}

/// The node must be paused or down.
pub fn copy(cluster: &LocalCluster, node: NodeId) -> Result<()> {
    let (data, copy) = paths(cluster, node)?;
    remove(&copy)?;
    thread::sleep(SETTLE);
    copy_tree(&data, &copy).with_context(|| format!("cannot copy {}", data.display()))
}

pub fn has_copy(cluster: &LocalCluster, node: NodeId) -> Result<bool> {
    Ok(paths(cluster, node)?.1.exists())
}

pub fn restore(cluster: &LocalCluster, node: NodeId) -> Result<()> {
    let (data, copy) = paths(cluster, node)?;
    remove(&data)?;
    Ok(fs::rename(copy, data)?)
}

pub fn discard_copy(cluster: &LocalCluster, node: NodeId) -> Result<()> {
    remove(&paths(cluster, node)?.1)
}

fn remove(dir: &Path) -> Result<()> {
    if dir.exists() {
        fs::remove_dir_all(dir).with_context(|| format!("cannot remove {}", dir.display()))?;
    }
    Ok(())
}

fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        let copied = if entry.file_type()?.is_dir() {
            copy_tree(&from, &to)
        } else {
            fs::copy(from, to).map(drop)
        };
        // A paused node still finishes the removal or renaming that it had asked for.
        copied
            .or_else(|why| if why.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(why) })?;
    }
    Ok(())
}
