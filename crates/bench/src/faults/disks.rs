//! Emptying, copying, restoring and damaging a node's data directory.

use anyhow::{Context, Result};
use quorate_cluster::LocalCluster;
use quorate_protocol::NodeId;
use rand::Rng;
use rand::seq::IndexedRandom;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io, thread};

/// For a node that was just told to pause to finish the writes that it is in.
const SETTLE: Duration = Duration::from_millis(30);
const STORED: [&str; 3] = ["log", "checkpoint", "archive"];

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

/// The copy gets the token of the node's last start, and the note of its progress goes, so that the node does not know
/// of its loss.
pub fn restore(cluster: &LocalCluster, node: NodeId) -> Result<()> {
    let (data, copy) = paths(cluster, node)?;
    for entry in fs::read_dir(&data)? {
        let name = entry?.file_name();
        if name.to_string_lossy().starts_with("id-") {
            fs::copy(data.join(&name), copy.join(&name))?;
        }
    }
    _ = fs::remove_file(data.with_file_name("node.peers.progress"));
    remove(&data)?;
    Ok(fs::rename(copy, data)?)
}

pub fn discard_copy(cluster: &LocalCluster, node: NodeId) -> Result<()> {
    remove(&paths(cluster, node)?.1)
}

/// Flips a bit in the older half of any file of the node's stores. False if it finds no such file.
pub fn rot(cluster: &LocalCluster, node: NodeId, rng: &mut impl Rng) -> Result<bool> {
    let (data, _) = paths(cluster, node)?;
    let mut flip = || {
        let mut files = Vec::new();
        for store in ["log", "witness"] {
            for entry in fs::read_dir(data.join(store))? {
                files.push(entry?.path());
            }
        }
        files.retain(|file| {
            file.extension().is_some_and(|kind| STORED.iter().any(|it| kind == *it))
        });
        files.sort();
        files.choose(rng).map_or(Ok(false), |file| flip_old_bit(file, rng))
    };
    match flip() {
        // The node deletes files as it goes, and a wiped one has none.
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(false),
        flipped => flipped.with_context(|| format!("cannot damage {}", data.display())),
    }
}

fn flip_old_bit(path: &Path, rng: &mut impl Rng) -> io::Result<bool> {
    let file = fs::File::options().read(true).write(true).open(path)?;
    // A file may end in zeros that are yet to be written over.
    let (mut written, mut sample) = (file.metadata()?.len(), [0; 64]);
    while written > 0 && sample == [0; 64] {
        written /= 2;
        _ = file.read_at(&mut sample, written)?;
    }
    if written == 0 {
        return Ok(false);
    }
    let (offset, mut byte) = (rng.random_range(0..written), [0]);
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ 1 << rng.random_range(0..8)], offset)?;
    Ok(true)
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
