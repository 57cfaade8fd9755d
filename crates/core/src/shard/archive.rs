//! A shard's archive in the node's store: how checkpoints fill it, and how lookups read it.

use super::Group;
use super::log::Log;
use crate::Stop;
use crate::host::Host;
use crate::stop::unless_damaged;
use bytes::Bytes;
use quorate_consensus::Payload;
use quorate_crypto::Hash;
use quorate_protocol::ledger::Head;
use quorate_protocol::proof::Receipt;
use quorate_protocol::stored::Unreadable;
use quorate_protocol::{EpochNumber, Failure, Id, Link, Name, Refusal, Unknown};
use quorate_shard::state::{ArchiveReader, LogIndex, Slot};
use quorate_shard::{Checkpoint, Checkpointed, Read, ReadDone};
use quorate_store::{Key, Run, Store};
use std::{cell::OnceCell, sync::Arc};

pub(super) fn key(slot: Slot, id: &Id) -> Key {
    quorate_store::key(slot.0, id.stamp(), &id.hash().0)
}

fn id_in(key: &Key) -> Id {
    let (stamp, hash) = key[size_of::<Slot>()..].split_first_chunk().expect("a key has a stamp");
    Id::from_parts(Hash(hash.try_into().expect("and a hash")), u64::from_be_bytes(*stamp))
}

/// A checkpoint on its way to another thread.
pub(crate) struct Encoding {
    pub group: Group,
    pub instance: u64,
    pub checkpoint: Box<Checkpoint>,
}

/// A checkpoint on its way back.
pub(crate) struct Encoded {
    pub group: Group,
    pub instance: u64,
    bytes: Vec<u8>,
    run: Run,
    checkpointed: Checkpointed,
}

impl Encoding {
    pub fn run(self) -> Encoded {
        let (Self { group, instance, checkpoint }, mut run) = (self, Run::new());
        let (bytes, checkpointed) = checkpoint.encode(|slot, id, it| run.push(&key(slot, id), it));
        Encoded { group, instance, bytes, run, checkpointed }
    }
}

impl Encoded {
    pub(super) fn stage(self, store: &mut Store) -> Checkpointed {
        let Checkpointed { index, stamp, oldest_needed, .. } = self.checkpointed;
        store.checkpoint(self.group.id(), index, stamp, oldest_needed, self.bytes, self.run);
        self.checkpointed
    }
}

/// A disk error is no answer. The caller is told to retry, and unless it is damage, which is
/// repaired meanwhile, this stops the node.
pub(super) fn read(host: &Host, group: Group, read: Read) -> Result<ReadDone, Stop> {
    let stored = Stored { host, group, witnessed: read.witnessed, fault: OnceCell::new() };
    let done = read.run(&stored);
    stored.fault.into_inner().map_or(Ok(done), Err)
}

struct Stored<'a> {
    host: &'a Host,
    group: Group,
    witnessed: Head,
    fault: OnceCell<Stop>,
}

impl Stored<'_> {
    fn check<T>(&self, result: Result<T, impl Into<Stop>>) -> Result<T, Failure> {
        result.map_err(|error| {
            if let Err(stop) = unless_damaged::<()>(Err(error.into())) {
                self.fault.get_or_init(|| stop);
            }
            Unknown::Busy.into()
        })
    }
}

impl ArchiveReader for Stored<'_> {
    fn archived(&self, slot: Slot, id: &Id) -> Result<Option<Vec<u8>>, Failure> {
        self.check(self.host.disk.store.get(self.group.id(), &key(slot, id)))
    }

    fn archived_after(
        &self,
        slot: Slot,
        after: Option<&Id>,
        limit: usize,
    ) -> Result<Vec<(Id, Vec<u8>)>, Failure> {
        let after = key(slot, after.unwrap_or(&Id::ZERO));
        let end = key(slot, &Id::from_parts(Hash([u8::MAX; 32]), u64::MAX));
        let records =
            self.check(self.host.disk.store.scan(self.group.id(), &after, &end, limit))?;
        Ok(records.into_iter().map(|(key, record)| (id_in(&key), record)).collect())
    }

    fn links(
        &self,
        committee: Name,
        first: EpochNumber,
        last: EpochNumber,
    ) -> Result<Vec<Arc<Link>>, Failure> {
        let view = self.check(self.host.witness.view(self.group.shard, self.witnessed))?;
        self.check(
            view.ok_or(Unknown::WaitingForWitnesses { shard: self.group.shard })?
                .links(&committee, first, last),
        )
    }

    fn entry(&self, index: LogIndex) -> Result<Bytes, Failure> {
        let store = &self.host.disk.store;
        if index < store.first_index(self.group.id()) {
            return Err(Refusal::PastRetention.into());
        }
        self.check(Log { store, group: self.group }.read(index, 0).and_then(|entries| {
            match entries.first().map(|entry| &entry.payload) {
                Some(Payload::Data(data)) => Ok(data.clone()),
                _ => Err(Stop::unreadable_log(format!("entry {index} holds no batch"))),
            }
        }))
    }

    fn is_whole(&self) -> bool {
        self.host.disk.store.first_index(self.group.id()) == 1
    }

    fn unreadable(&self, why: Unreadable) -> Failure {
        self.check(Err::<(), _>(why)).expect_err("an error stays one")
    }

    fn receipt(&self, message: &[u8]) -> Receipt {
        self.host.receipt(message)
    }
}
