//! Reads packs back for a backup that is about to let their entries go. The command has neither the key nor the stores.

use super::take_turn;
use crate::backend::Node;
use crate::input::Input;
use anyhow::{Context, Result};
use quorate_buckets::ShelfFile;
use quorate_protocol::ShardId;
use quorate_server::Pieces;
use quorate_shelf::{Error, List, Shelf};
use serde::{Deserialize, Serialize};
use std::io;
use std::ops::Range;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;

/// The caller gives up on a silent node.
const BLANK_EVERY: Duration = Duration::from_secs(1);

/// Some of a shard's entries.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shelved {
    /// The shard's number.
    pub shard: ShardId,
    /// Those that the retention took before they were packed are passed over.
    pub entries: Range<u64>,
}

/// What the stores have of the packs of some entries.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Packs {
    /// Each has just been read whole from a store.
    Whole,
    /// No store has a good copy of the pack of these entries.
    Lost(Range<u64>),
    /// The node cannot tell. Its log says why, since a store's own words are not for clients.
    Unread,
}

pub(super) fn start(node: &Node, asked: Shelved) -> io::Result<Pieces> {
    let (turn, (out, pieces)) = (take_turn()?, mpsc::channel(1));
    let (to_pin, pinned) = oneshot::channel();
    node.input_queue.push(Input::Pin(to_pin));
    let (file, network, caller) = (node.shelf_file.clone(), node.network, out.clone());
    let read = move || {
        let _turn = turn;
        let list = pinned.blocking_recv()?.packs.remove(&asked.shard);
        let list = list.context("it does not hold that shard")?;
        // The running shelf's cache may have a table that the stores have lost.
        let shelf = ShelfFile::load(&file.context("it has no `shelf_file`")?)?.open(network)?;
        read_back(&shelf, &list, asked, || caller.is_closed())
    };
    tokio::spawn(async move {
        let mut reading = spawn_blocking(read);
        let found = loop {
            match tokio::time::timeout(BLANK_EVERY, &mut reading).await {
                Ok(found) => break found.unwrap_or_else(|why| Err(why.into())),
                Err(_) => _ = out.try_send(Ok(" ".into())),
            }
        };
        let found = found.unwrap_or_else(|why| {
            tracing::warn!("cannot read the shelf for a backup: {why:#}");
            Packs::Unread
        });
        _ = out.send(serde_json::to_vec(&found).map(Into::into).map_err(Into::into)).await;
    });
    Ok(pieces)
}

fn read_back(
    shelf: &Shelf,
    list: &List,
    Shelved { shard, entries }: Shelved,
    is_abandoned: impl Fn() -> bool,
) -> Result<Packs> {
    let mut next = entries.start;
    while next < entries.end {
        anyhow::ensure!(!is_abandoned(), "the caller has gone");
        let pack = match shelf.find(shard, list, next) {
            Err(Error::Lost(parent)) => return Ok(Packs::Lost(parent.first..parent.last + 1)),
            found => found?.context("its list of packs ends before those entries")?,
        };
        if pack.first >= entries.end {
            break;
        }
        next = match shelf.any_good_copy(shard, pack) {
            Err(Error::Lost(_)) => return Ok(Packs::Lost(pack.first..pack.last + 1)),
            copy => copy?.reference.last + 1,
        };
    }
    Ok(Packs::Whole)
}
