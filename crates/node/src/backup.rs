//! The node's end of a backup: one store's files as of one moment, but for those that the caller has.
//!
//! The reply is a [`Listing`] on one line of JSON, and then the bytes of each such file, in its order.

use crate::input::{Input, InputQueue};
use quorate_core::{Cut, PinnedFiles};
use quorate_crypto::Hash;
use quorate_protocol::NodeId;
use quorate_server::Pieces;
use quorate_store::{BulkReader, FileSet};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::{fs, path::Path};
use tokio::sync::{Semaphore, mpsc, oneshot};

/// The loop encrypts and sends this much before its other work gets a turn.
const PIECE_BYTES: u64 = 256 << 10;
const PIECES_AHEAD: usize = 16;
/// Each backup holds a thread, and files that the store has let go.
static TURNS: Semaphore = Semaphore::const_new(3);

/// Asks a node for the files of one store.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wanted {
    /// Which of its two.
    pub store: StoreKind,
    /// The stamps of files that need not be sent.
    pub held: BTreeSet<Hash>,
}

/// A node's two stores.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StoreKind {
    /// That of its shards.
    Log,
    /// That of its witness.
    Witness,
}

/// What a node's store held when its files were pinned.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    /// The node's number.
    pub node: NodeId,
    /// How far each shard's log is committed in these files.
    pub cuts: Vec<Cut>,
    /// All of them, whether or not they are sent.
    pub files: Vec<Listed>,
}

/// One file of a [`Listing`].
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listed {
    /// Within the data directory.
    pub path: String,
    /// In bytes.
    pub size: u64,
    /// Changes whenever the file does. Its path would not: a node that is refilled uses the same again.
    pub stamp: Hash,
}

/// Nothing is read faster than the receiver takes it, and dropping that lets the files go.
pub(crate) fn start(
    id: NodeId,
    root: PathBuf,
    input_queue: &InputQueue,
    request: &[u8],
) -> io::Result<Pieces> {
    let wanted: Wanted = serde_json::from_slice(request)?;
    let turn = TURNS.try_acquire().map_err(|_| io::Error::other("other backups are running"))?;
    let ((to_pin, pinned), (out, pieces)) = (oneshot::channel(), mpsc::channel(PIECES_AHEAD));
    input_queue.push(Input::Pin(to_pin));
    tokio::task::spawn_blocking(move || {
        let pinned = pinned.blocking_recv().map_err(|_| io::Error::other("the node is stopping"));
        let put = |piece: Vec<u8>| {
            out.blocking_send(Ok(piece.into())).map_err(|_| ErrorKind::BrokenPipe.into())
        };
        if let Err(error) = pinned.and_then(|pinned| send(id, &root, pinned, &wanted, put)) {
            tracing::warn!(%error, "a backup broke off");
            _ = out.blocking_send(Err(error));
        }
        drop(turn);
    });
    Ok(pieces)
}

fn send(
    node: NodeId,
    root: &Path,
    pinned: PinnedFiles,
    wanted: &Wanted,
    put: impl Fn(Vec<u8>) -> io::Result<()>,
) -> io::Result<()> {
    let files = match wanted.store {
        StoreKind::Log => &pinned.log,
        StoreKind::Witness => &pinned.witness,
    };
    let listing = Listing { node, cuts: pinned.cuts, files: list(node, root, files)? };
    put((serde_json::to_string(&listing)? + "\n").into())?;
    for listed in listing.files.iter().filter(|it| !wanted.held.contains(&it.stamp)) {
        let mut file = BulkReader::open(&root.join(&listed.path))?;
        for offset in (0..listed.size).step_by(PIECE_BYTES as usize) {
            let mut piece = vec![0; PIECE_BYTES.min(listed.size - offset) as usize];
            file.read_exact_at(offset, &mut piece)?;
            put(piece)?;
        }
    }
    Ok(())
}

fn list(node: NodeId, root: &Path, files: &FileSet) -> io::Result<Vec<Listed>> {
    let tail = files.tail.iter().map(|(path, size)| (path, Some(*size)));
    let mut listed = Vec::new();
    for (path, size) in files.others.iter().map(|path| (path, None)).chain(tail) {
        let file = match fs::metadata(root.join(path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            file => file?,
        };
        let size = size.unwrap_or(file.len());
        let identity = (node, path, size, file.ino(), file.mtime(), file.mtime_nsec());
        let stamp = Hash::of(&serde_json::to_vec(&identity)?);
        listed.push(Listed { path: path.clone(), size, stamp });
    }
    Ok(listed)
}
