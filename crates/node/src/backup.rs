//! The node's end of a backup: one store's files as of one moment, but for those that the caller has.
//!
//! The reply is a [`Listing`] on one line of JSON, and then the bytes of each such file, in its order.
//!
//! The caller may have more files than one request can name, so it names them in pages. The first page
//! pins the files and begins a *session*, and the reply to every page but the last is the session's
//! ticket. The node only ticks off its own listing, so no number of pages makes it hold more than that.

mod packs;

use crate::backend::Node;
use crate::input::Input;
use quorate_core::{Cut, PinnedFiles};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::{NodeId, ShardId};
use quorate_server::Pieces;
use quorate_store::{BulkReader, FileSet};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, path::Path};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc, oneshot};

pub use packs::{Packs, Shelved};

/// The loop encrypts and sends this much before its other work gets a turn.
const PIECE_BYTES: u64 = 256 << 10;
const PIECES_AHEAD: usize = 16;
/// How long the receiver may take nothing.
const PATIENCE: Duration = Duration::from_secs(120);
/// Each backup holds a thread, and files that the store has let go.
static TURNS: Semaphore = Semaphore::const_new(3);
/// How long a session waits for its next page.
const PAGE_PATIENCE: Duration = Duration::from_secs(30);
/// A blank goes out after each so many files are listed, since the caller gives up on a silent node.
const FILES_PER_BLANK: usize = 4096;
/// The sessions that wait for a page, by their tickets.
static SESSIONS: Mutex<BTreeMap<u64, std::sync::mpsc::Sender<Page>>> = Mutex::new(BTreeMap::new());

/// A request, and where its reply goes.
type Page = (Wanted, mpsc::Sender<io::Result<bytes::Bytes>>);

/// The body of a request.
#[derive(Debug, Serialize, Deserialize)]
#[serde(untagged, try_from = "Fields")]
pub enum Asked {
    /// See [`Wanted`].
    Files(Wanted),
    /// The reply is empty.
    Inspection {
        /// The path of a file whose copy was damaged, for the node to repair.
        damaged: String,
    },
    /// The reply lists the keys whose receipts prove an epoch while this fleet is on hold.
    Provers {
        /// Always true.
        provers: bool,
    },
    /// The reply is a [`Packs`].
    Shelf {
        /// The entries whose packs the node is to read from the stores.
        shelved: Shelved,
    },
    /// The reply is a [`Kept`](quorate_core::Kept), or null if the node has no replica of that shard.
    Kept {
        /// The shard whose expired packs are about to be deleted.
        kept: ShardId,
    },
    /// Says that a backup is complete, for the metrics. The reply is empty.
    Done {
        /// Always true.
        done: bool,
    },
}

/// An untagged enum would first be read as a tree, which can take 65 times the size of its text.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {
    store: Option<StoreKind>,
    held: Option<BTreeSet<Hash>>,
    ticket: Option<u64>,
    #[serde(default)]
    more: bool,
    damaged: Option<String>,
    provers: Option<bool>,
    done: Option<bool>,
    shelved: Option<Shelved>,
    kept: Option<ShardId>,
}

impl TryFrom<Fields> for Asked {
    type Error = &'static str;

    fn try_from(
        Fields { store, held, ticket, more, damaged, provers, done, shelved, kept }: Fields,
    ) -> Result<Self, Self::Error> {
        const PATH_BYTES: usize = 4096;
        match (store, held, damaged, provers, done, shelved, kept) {
            (Some(store), Some(held), None, None, None, None, None) => {
                Ok(Self::Files(Wanted { store, held, ticket, more }))
            }
            (None, None, Some(damaged), None, None, None, None) if damaged.len() <= PATH_BYTES => {
                Ok(Self::Inspection { damaged })
            }
            (None, None, None, Some(true), None, None, None) => Ok(Self::Provers { provers: true }),
            (None, None, None, None, Some(true), None, None) => Ok(Self::Done { done: true }),
            (None, None, None, None, None, Some(shelved), None) => Ok(Self::Shelf { shelved }),
            (None, None, None, None, None, None, Some(kept)) => Ok(Self::Kept { kept }),
            _ => Err("give `store` and `held`, or else the path that is `damaged`"),
        }
    }
}

/// Asks a node for the files of one store.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wanted {
    /// Which of its two.
    pub store: StoreKind,
    /// The stamps of files that need not be sent.
    pub held: BTreeSet<Hash>,
    /// The reply to the page before, if this is not the first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ticket: Option<u64>,
    /// Whether another page of stamps follows.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub more: bool,
}

impl Wanted {
    /// The stamps in one page. They take half of what a request's body may have.
    pub const MOST_HELD: usize = 1 << 15;
}

/// A node's two stores.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
    /// Entries of the shards that are damaged in these files, and that no replica has.
    #[serde(default)]
    pub lost_entries: BTreeSet<(ShardId, u64)>,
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
pub(crate) fn start(node: &Node, provers: &[PublicKey], request: &[u8]) -> io::Result<Pieces> {
    let (id, root, input_queue) = (node.id, node.data_dir.clone(), &node.input_queue);
    let wanted = match serde_json::from_slice(request)? {
        Asked::Done { .. } => {
            node.report().backed_up_s = UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs());
            return Ok(mpsc::channel(1).1);
        }
        Asked::Files(wanted) => wanted,
        Asked::Shelf { shelved } => return packs::start(node, shelved),
        Asked::Kept { kept } => return Ok(tell_what_is_kept(node, kept)),
        Asked::Inspection { damaged } => {
            input_queue.push(Input::Suspect(damaged));
            return Ok(mpsc::channel(1).1);
        }
        Asked::Provers { .. } => {
            let (out, pieces) = mpsc::channel(1);
            _ = out.try_send(Ok(serde_json::to_vec(provers)?.into()));
            return Ok(pieces);
        }
    };
    let (out, pieces) = mpsc::channel(PIECES_AHEAD);
    if let Some(ticket) = wanted.ticket {
        let taken = sessions().remove(&ticket).and_then(|it| it.send((wanted, out)).ok());
        return taken.map(|()| pieces).ok_or_else(|| io::Error::other("that session has ended"));
    }
    let turn = take_turn()?;
    let (to_pin, pinned) = oneshot::channel();
    input_queue.push(Input::Pin(to_pin));
    tokio::task::spawn_blocking(move || {
        let pinned = pinned.blocking_recv().map_err(|_| io::Error::other("the node is stopping"));
        let mut page = (wanted, out);
        if let Err(error) = pinned.and_then(|pinned| send(id, &root, pinned, &mut page)) {
            tracing::warn!(%error, "a backup broke off");
            // A reply that just ends is too short for its listing, which tells the receiver as much.
            _ = page.1.try_send(Err(error));
        }
        drop(turn);
    });
    Ok(pieces)
}

fn tell_what_is_kept(node: &Node, shard: ShardId) -> Pieces {
    let ((to_pin, pinned), (out, pieces)) = (oneshot::channel(), mpsc::channel(1));
    node.input_queue.push(Input::Pin(to_pin));
    tokio::task::spawn_blocking(move || {
        let kept = pinned.blocking_recv().ok().and_then(|mut it| it.kept.remove(&shard));
        _ = out.try_send(serde_json::to_vec(&kept).map(Into::into).map_err(Into::into));
    });
    pieces
}

fn take_turn() -> io::Result<SemaphorePermit<'static>> {
    TURNS.try_acquire().map_err(|_| io::Error::other("other backups are running"))
}

fn sessions() -> MutexGuard<'static, BTreeMap<u64, std::sync::mpsc::Sender<Page>>> {
    SESSIONS.lock().expect("no holder panics")
}

fn put((_, out): &Page, piece: impl Into<bytes::Bytes>) -> io::Result<()> {
    let sent = Handle::current().block_on(out.send_timeout(Ok(piece.into()), PATIENCE));
    sent.map_err(|why| io::Error::new(ErrorKind::BrokenPipe, why.to_string()))
}

/// Answers `page` with a ticket, and replaces it by the request that brings that ticket back.
fn turn_page(page: &mut Page) -> io::Result<()> {
    let (ticket, (to_session, next)) = (rand::random(), std::sync::mpsc::channel());
    sessions().insert(ticket, to_session);
    let turned = put(page, ticket.to_string()).and_then(|()| {
        // The reply ends when its sender is dropped.
        page.1 = mpsc::channel(1).0;
        next.recv_timeout(PAGE_PATIENCE).map_err(|_| io::Error::other("no next page came"))
    });
    sessions().remove(&ticket);
    turned.map(|next| *page = next)
}

fn send(node: NodeId, root: &Path, pinned: PinnedFiles, page: &mut Page) -> io::Result<()> {
    let PinnedFiles { log, witness, cuts, lost_entries, .. } = pinned;
    let (set, unwanted) = match page.0.store {
        StoreKind::Log => (log, witness),
        StoreKind::Witness => (witness, log),
    };
    drop(unwanted);
    let void = || io::Error::other("the disk needs the room that this backup's files take");
    let let_go = |file: &Listed| set.let_go(&file.path).then_some(()).ok_or_else(void);
    let listing = Listing { node, cuts, files: list(node, root, &set, page)?, lost_entries };
    let mut lacking = BTreeMap::from_iter(listing.files.iter().map(|file| (file.stamp, file)));
    loop {
        page.0.held.iter().filter_map(|stamp| lacking.remove(stamp)).try_for_each(let_go)?;
        if !page.0.more {
            break;
        }
        turn_page(page)?;
    }
    let line = serde_json::to_string(&listing)? + "\n";
    line.as_bytes().chunks(PIECE_BYTES as usize).try_for_each(|it| put(page, it.to_vec()))?;
    for listed in listing.files.iter().filter(|it| lacking.contains_key(&it.stamp)) {
        let opened = BulkReader::open(&root.join(&listed.path));
        let mut file = let_go(listed).and(opened)?;
        for offset in (0..listed.size).step_by(PIECE_BYTES as usize) {
            let mut piece = vec![0; PIECE_BYTES.min(listed.size - offset) as usize];
            file.read_exact_at(offset, &mut piece)?;
            put(page, piece)?;
        }
    }
    Ok(())
}

fn list(node: NodeId, root: &Path, files: &FileSet, page: &Page) -> io::Result<Vec<Listed>> {
    let tail = files.tail.iter().map(|(path, size)| (path, Some(*size)));
    let mut listed = Vec::new();
    for (path, size) in files.others().iter().map(|path| (path, None)).chain(tail) {
        let file = match fs::metadata(root.join(path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            file => file?,
        };
        let size = size.unwrap_or(file.len());
        let identity = (node, path, size, file.ino(), file.mtime(), file.mtime_nsec());
        let stamp = Hash::of(&serde_json::to_vec(&identity)?);
        listed.push(Listed { path: path.clone(), size, stamp });
        if listed.len().is_multiple_of(FILES_PER_BLANK) {
            put(page, " ")?;
        }
    }
    Ok(listed)
}

#[cfg(test)]
mod tests {
    use super::Asked;

    #[test]
    fn a_request_is_refused_at_its_first_wrong_byte() {
        let nested = format!(r#"{{"store":[{}0]}}"#, "[[0]],".repeat(100_000));
        let refusal = serde_json::from_str::<Asked>(&nested).unwrap_err();
        assert!(refusal.line() == 1 && refusal.column() <= 10, "{refusal}");
        let page = r#"{"store":"log","held":[],"ticket":7,"more":true}"#;
        for sound in [page, r#"{"store":"log","held":[]}"#, r#"{"damaged":"log/1.segment"}"#] {
            let asked: Asked = serde_json::from_str(sound).unwrap();
            assert_eq!(serde_json::to_string(&asked).unwrap(), sound);
        }
    }
}
