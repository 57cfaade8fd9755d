//! Feeds the log to a second copy of a shard's state, to compute lost checkpoints and records again.

use super::{Group, archive};
use crate::host::Host;
use crate::{Stop, format};
use bytes::Bytes;
use quorate_consensus::{Entry, Index};
use quorate_shard::state::ShardState;
use quorate_store::Key;

pub(crate) struct Replay {
    state: quorate_shard::Replay,
}

impl Replay {
    /// Starts from the newest state that the store can read at or before `index`.
    pub fn new(host: &Host, group: Group, index: Index) -> Result<Self, Stop> {
        let (store, id) = (&host.disk.store, group.id());
        let checkpoint = store.checkpoint_up_to(id, index)?;
        if let Some(hollow) = checkpoint.as_ref().filter(|it| it.bytes.is_empty()) {
            if hollow.index >= store.first_index(id) {
                return Self::new(host, group, hollow.index - 1);
            }
            let (path, problem) = (crate::LOG_DIR.into(), "the base has no state".into());
            return Err(quorate_store::Error::Damaged { path, problem }.into());
        }
        let bytes = checkpoint.as_ref().map(|checkpoint| &checkpoint.bytes[..]);
        Ok(Self { state: quorate_shard::Replay::new(&host.shard_settings, group, bytes)? })
    }

    pub fn of_empty_log(host: &Host, group: Group) -> Result<Self, Stop> {
        Ok(Self { state: quorate_shard::Replay::new(&host.shard_settings, group, None)? })
    }

    pub fn state(&self) -> &ShardState {
        self.state.reached().0
    }

    pub fn next_index(&self) -> Index {
        self.state.next_index()
    }

    /// Applies as many of the next entries as it may, given that old ones must be `confirmed`.
    ///
    /// It hands each record that they archive to `archive`, with its entry's index.
    /// On reaching the checkpoint at `last` it returns that.
    pub fn advance(
        &mut self,
        records: &[Bytes],
        confirmed: impl Fn(&Entry) -> bool,
        last: Index,
        mut archive: impl FnMut(Index, &Key, &[u8]),
    ) -> Result<Option<Bytes>, Stop> {
        let entries = records.iter().map(|record| Ok(format::decode(record)?.0));
        let entries = entries.collect::<Result<Vec<Entry>, Stop>>()?;
        for entry in &entries[..self.state().count_confirmed(&entries, confirmed)] {
            if let Some(checkpoint) = self.state.apply(entry)? {
                let (bytes, _) = checkpoint.encode(|slot, id, record| {
                    archive(entry.index, &archive::key(slot, id), record)
                });
                if entry.index == last {
                    return Ok(Some(bytes.into()));
                }
            }
        }
        if self.next_index() > last {
            return Err(Stop::unreadable_log(format!("entry {last} asks for no checkpoint")));
        }
        Ok(None)
    }
}
