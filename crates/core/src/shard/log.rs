//! One group's part of the node's shared store, as consensus sees it.

use super::Group;
use crate::host::Host;
use crate::router::Shards;
use crate::stop::unless_damaged;
use crate::{Stop, format};
use quorate_consensus::{Chunk, Entry, History, Index, Position, Restored, Write};
use quorate_shard::summary_of;
use quorate_store::{RecoveredGroup, Store};
use std::io;

/// A summary is at most this long, and starts every checkpoint.
const SUMMARY_BYTES: usize = 4096;

pub(super) struct Log<'a> {
    pub store: &'a Store,
    pub group: Group,
}

impl Log<'_> {
    pub fn read(&self, from: Index, max_bytes: usize) -> Result<Vec<Entry>, Stop> {
        let records = self.store.read_briefly(self.group.id(), from, max_bytes)?;
        records.iter().map(|record| Ok(format::decode(record)?.0)).collect()
    }

    /// What consensus restarts from, and the checkpoint at the same index.
    pub fn restore<'r>(
        &self,
        found: &'r RecoveredGroup,
    ) -> Result<(Restored, Option<&'r [u8]>), Stop> {
        let mut restored = Restored::default();
        if !found.state.is_empty() {
            restored.hard_state = format::decode(&found.state)?.0;
        }
        let checkpoint = found.checkpoint.as_ref().map(|it| &it.bytes[..]);
        if let Some(bytes) = checkpoint {
            restored.summary = summary_of(bytes)?;
        }
        let mut next = restored.summary.index + 1;
        while next <= found.last_index {
            let entries = self.read(next, 1 << 20)?;
            next += entries.len() as Index;
            restored.entries.extend(entries);
        }
        Ok((restored, checkpoint))
    }

    fn chunk(&self, offset: u64, max_bytes: usize) -> Result<Chunk, Stop> {
        let id = self.group.id();
        let base = self.store.base(id).expect("consensus asks for a base only if there is one");
        let summary = summary_of(&self.store.read_base(id, base.index, 0, SUMMARY_BYTES)?)?;
        Ok(Chunk {
            summary,
            total: base.size,
            offset,
            data: self.store.read_base(id, base.index, offset, max_bytes)?,
        })
    }
}

/// An entry at or after `index` in this node's log, whether or not its replica has started.
pub(crate) fn position_reaching(
    group: Group,
    host: &Host,
    shards: &Shards,
    index: Index,
) -> Result<Option<Position>, Stop> {
    let last = host.disk.store.last_index(group.id());
    let mut places = [index, index + 1, last].into_iter().filter(|at| *at >= index);
    places.find_map(|at| position(group, host, shards, at).transpose()).transpose()
}

pub(crate) fn holds(
    group: Group,
    host: &Host,
    shards: &Shards,
    entry: Position,
) -> Result<bool, Stop> {
    Ok(position(group, host, shards, entry.index)? == Some(entry))
}

fn position(
    group: Group,
    host: &Host,
    shards: &Shards,
    at: Index,
) -> Result<Option<Position>, Stop> {
    let local = shards.get(&group.shard).filter(|it| it.group() == group);
    let (known, store) = (local.and_then(|it| it.raft().position(at)), &host.disk.store);
    let kept = store.first_index(group.id())..=store.last_index(group.id());
    if known.is_some() || !kept.contains(&at) {
        return Ok(known);
    }
    let entries = unless_damaged(Log { store, group }.read(at, 0))?;
    Ok(entries.map(|entries| entries[0].position()))
}

/// Damage is repaired meanwhile, so to consensus it is only a delay.
fn as_io(stop: Stop) -> io::Error {
    match stop {
        Stop::Damaged { .. } => io::ErrorKind::WouldBlock.into(),
        stop => io::Error::other(stop),
    }
}

impl History for Log<'_> {
    fn base(&self) -> Index {
        self.store.first_index(self.group.id()) - 1
    }

    fn entries(&self, from: Index, max_bytes: usize) -> io::Result<Vec<Entry>> {
        self.read(from, max_bytes).map_err(as_io)
    }

    fn base_chunk(&self, offset: u64, max_bytes: usize) -> io::Result<Chunk> {
        self.chunk(offset, max_bytes).map_err(as_io)
    }
}

/// Stages a write. It is durable once the store has synced what is staged now.
pub(super) fn stage(store: &mut Store, group: Group, write: Write, scratch: &mut Vec<u8>) {
    if let Some(state) = write.hard_state {
        format::encode(&state, scratch);
        store.set_state(group.id(), scratch);
    }
    if let Some(base) = write.base {
        store.install_base(group.id(), base.summary.index, base.data);
    }
    for entry in write.entries {
        format::encode(&entry, scratch);
        store.append(group.id(), entry.index, scratch);
    }
}
