//! What an operator may do to a stopped node that waits for a record which no other node has.
//!
//! Each function makes the disk an older copy of itself, so it counts as lost until the node is ready.
//! Each first sets the store aside, and returns the record at which it cut, unless it changed nothing.
//! Each refuses if the drive has failed a read, since what seems damaged may then be sound.

use crate::shard::{Group, cut_short};
use crate::{LOG_DIR, Stop};
use quorate_protocol::ShardId;
use quorate_store::{Disk, GroupId, Options, Store, unless_damaged};
use quorate_witness::{SEGMENT_BYTES, files};
use std::sync::Arc;

/// Cuts the shard's log short at the first damaged entry after its checkpoint, or drops all of it if
/// that checkpoint is damaged.
pub fn log(disk: Arc<dyn Disk>, shard: ShardId) -> Result<Option<u64>, Stop> {
    let Some((mut store, id)) = open(disk, shard)? else { return Ok(None) };
    let mut kept = 0;
    if let Some(found) = unless_damaged(store.recover(id))? {
        kept = found.checkpoint.map_or(0, |it| it.index);
        while kept < found.last_index && unless_damaged(store.entry(id, kept + 1))?.is_some() {
            kept += 1;
        }
        if kept == found.last_index {
            return Ok(None);
        }
    }
    check_reads(&store)?;
    store.set_aside(id)?;
    match kept {
        0 => store.drop_group(id),
        _ => cut_short(&mut store, Group::from_id(id), kept)?,
    }
    store.flush()?;
    Ok(Some(kept))
}

/// Drops the shard's log up to its checkpoint, and its archive up to the last damaged file. The node
/// then copies what its peers have of that. What none has is a gap, as after the loss of their disks.
pub fn history(disk: Arc<dyn Disk>, shard: ShardId) -> Result<Option<u64>, Stop> {
    let Some((mut store, id)) = open(disk, shard)? else { return Ok(None) };
    let base = store.give_up_history(id)?;
    // Nothing is written before the flush.
    check_reads(&store)?;
    Ok(store.flush().map(|()| base)?)
}

fn open(disk: Arc<dyn Disk>, shard: ShardId) -> Result<Option<(Store, GroupId)>, Stop> {
    let (store, _) = Store::open(disk, LOG_DIR, Options::default())?;
    let id = store.groups().filter(|id| Group::from_id(*id).shard == shard).max();
    Ok(id.map(|id| (store, id)))
}

/// Drops the shard's ledger, whether or not it is damaged.
pub fn ledger(disk: Arc<dyn Disk>, shard: ShardId) -> Result<Option<u64>, Stop> {
    let mut store = files::open(disk, SEGMENT_BYTES)?;
    files::obstacle(&mut store, shard)?;
    check_reads(&store)?;
    files::give_up(&mut store, shard)?;
    Ok(Some(0))
}

/// Lets the node count without the orders that it has lost to damage. Returns whether there were any.
pub fn orders(disk: Arc<dyn Disk>) -> Result<bool, Stop> {
    let store = unless_damaged(files::open(disk, SEGMENT_BYTES))?;
    let Some(mut store) = store.filter(files::lacks_orders) else { return Ok(false) };
    files::owe_orders(&mut store, 0);
    Ok(store.flush().map(|()| true)?)
}

pub(crate) fn check_reads(store: &Store) -> Result<(), Stop> {
    match store.has_failed_reads() {
        true => Err(Stop::Unread { files: store.unread_files().join(", ") }),
        false => Ok(()),
    }
}
