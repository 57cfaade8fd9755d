//! The node's disk, as a book reads it.

use super::Group;
use super::log::Log;
use crate::Stop;
use crate::host::Host;
use crate::stop::unless_damaged;
use quorate_consensus::Payload;
use quorate_crypto::Hash;
use quorate_protocol::ledger::Head;
use quorate_protocol::proof::Receipt;
use quorate_protocol::stored::Unreadable;
use quorate_protocol::{EpochNumber, Failure, Id, Link, Name, Refusal, Unknown};
use quorate_shard::state::{ArchiveReader, Batch, LogIndex, Slot};
use quorate_store::Key;
use std::{cell::OnceCell, sync::Arc};

pub(super) fn archive_key(slot: Slot, id: &Id) -> Key {
    quorate_store::key(slot, id.stamp(), &id.hash().0)
}

pub(super) struct Stored<'a> {
    host: &'a Host,
    group: Group,
    witnessed: Head,
    fault: OnceCell<Stop>,
}

impl<'a> Stored<'a> {
    pub fn new(host: &'a Host, group: Group, witnessed: Head) -> Self {
        Self { host, group, witnessed, fault: OnceCell::new() }
    }

    /// A disk error is no answer. The caller is told to retry, and unless it is damage, which is
    /// repaired meanwhile, this stops the replica.
    pub fn finish(self) -> Result<(), Stop> {
        self.fault.into_inner().map_or(Ok(()), Err)
    }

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
        self.check(self.host.disk.store.get(self.group.id(), &archive_key(slot, id)))
    }

    fn archived_after(
        &self,
        slot: Slot,
        after: Option<&Id>,
        limit: usize,
    ) -> Result<Vec<Vec<u8>>, Failure> {
        let after = archive_key(slot, after.unwrap_or(&Id::ZERO));
        let end = archive_key(slot, &Id::from_parts(Hash([u8::MAX; 32]), u64::MAX));
        let records =
            self.check(self.host.disk.store.scan(self.group.id(), &after, &end, limit))?;
        Ok(records.into_iter().map(|(_, record)| record).collect())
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

    fn batch(&self, index: LogIndex) -> Result<Batch, Failure> {
        let store = &self.host.disk.store;
        if index < store.first_index(self.group.id()) {
            return Err(Refusal::PastRetention.into());
        }
        self.check(Log { store, group: self.group }.read(index, 0).and_then(|entries| {
            match entries.first().map(|entry| &entry.payload) {
                Some(Payload::Data(data)) => Ok(Batch::decode(data)?),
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
