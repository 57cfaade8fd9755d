//! The node's end of a backup: one store's files as of one moment, but for those that the caller has.
//!
//! The reply is a [`Listing`] on one line of JSON, and then the bytes of each such file, in its order.

use crate::backend::Node;
use crate::inbox::Input;
use bytes::Bytes;
use quorate_core::Cut;
use quorate_crypto::Hash;
use quorate_protocol::NodeId;
use quorate_store::FileSet;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::{fs, path::Path, sync::Arc};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;

/// A worker encrypts this much before other clients get a turn.
const PIECE_BYTES: u64 = 256 << 10;
const PIECES_AHEAD: usize = 4;

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wanted {
    pub store: StoreKind,
    /// The stamps of files that need not be sent.
    pub held: BTreeSet<Hash>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StoreKind {
    Log,
    Witness,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    pub node: NodeId,
    pub cuts: Vec<Cut>,
    pub files: Vec<Listed>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listed {
    /// Within the data directory.
    pub path: String,
    pub size: u64,
    /// Changes whenever the file does. Its path would not: a node that is refilled uses the same again.
    pub stamp: Hash,
}

/// Nothing is read faster than the receiver takes it, and dropping that lets the files go.
pub(crate) fn start(node: &Node, request: &[u8]) -> io::Result<quorate_server::Pieces> {
    let wanted: Wanted = serde_json::from_slice(request)?;
    let ((to_pin, pinned), (out, pieces)) = (oneshot::channel(), mpsc::channel(PIECES_AHEAD));
    node.inbox.push(Input::Pin(to_pin));
    let (id, root) = (node.id, node.data_dir.clone());
    tokio::spawn(async move {
        let sent = async {
            let pinned = pinned.await.map_err(|_| io::Error::other("the node is stopping"))?;
            let files = match wanted.store {
                StoreKind::Log => pinned.log,
                StoreKind::Witness => pinned.witness,
            };
            let at = root.clone();
            let (files, _pin) = spawn_blocking(move || (list(id, &at, &files), files)).await?;
            let listing = Listing { node: id, cuts: pinned.cuts, files: files? };
            send(&root, &listing, &wanted.held, &out).await
        };
        if let Err(error) = sent.await {
            tracing::warn!(%error, "a backup broke off");
            _ = out.send(Err(error)).await;
        }
    });
    Ok(pieces)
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

async fn send(
    root: &Path,
    listing: &Listing,
    held: &BTreeSet<Hash>,
    out: &mpsc::Sender<io::Result<Bytes>>,
) -> io::Result<()> {
    let put = async |bytes: Vec<u8>| {
        out.send(Ok(bytes.into())).await.map_err(|_| io::Error::from(ErrorKind::BrokenPipe))
    };
    put((serde_json::to_string(listing)? + "\n").into()).await?;
    for Listed { path, size, .. } in listing.files.iter().filter(|it| !held.contains(&it.stamp)) {
        let path = root.join(path);
        let file = Arc::new(spawn_blocking(move || fs::File::open(path)).await??);
        for offset in (0..*size).step_by(PIECE_BYTES as usize) {
            let (file, length) = (file.clone(), PIECE_BYTES.min(size - offset) as usize);
            let read = move || {
                let mut piece = vec![0; length];
                file.read_exact_at(&mut piece, offset).map(|()| piece)
            };
            put(spawn_blocking(read).await??).await?;
        }
    }
    Ok(())
}
