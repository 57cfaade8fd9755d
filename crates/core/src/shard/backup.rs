//! What a backup takes from a node, and what a restore makes of it.
//!
//! Copies of running disks would not do as they are. A log may end in entries that were never
//! committed, and a ledger that is a moment ahead of its log proves a loss, which costs every decision
//! that is not yet archived. So a restore cuts each log at a committed entry, and each ledger where
//! that log has it. To the nodes, that is a power cut. An entry behind the cut says that it was not.

use super::Group;
use super::log::{self, Log};
use crate::fleet::readiness;
use crate::host::Host;
use crate::shard::Shards;
use crate::{Stop, format};
use quorate_consensus::{Entry, Index, Payload};
use quorate_protocol::fleet::{Charter, Roster};
use quorate_protocol::ledger::Head;
use quorate_protocol::{Epoch, Link, Millis, Name, Refusal, ShardId};
use quorate_shard::Replay;
use quorate_shard::state::{Clocks, Command, Draft, ShardState};
use quorate_store::{FileSet, GroupId, Store};
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc};

/// A node's files at one moment. None is deleted while this lives.
pub struct PinnedFiles {
    /// The files of the shards' store.
    pub log: FileSet,
    /// Those of the witness's.
    pub witness: FileSet,
    /// One for each shard that this node holds whole.
    pub cuts: Vec<Cut>,
}

/// An entry of a shard's log that is committed, and in the files.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cut {
    /// The shard's number.
    pub shard: ShardId,
    /// How many times it has been rebuilt.
    pub lineage: u32,
    /// The last entry that was applied.
    pub index: Index,
}

impl PinnedFiles {
    pub(crate) fn new(host: &Host, shards: &Shards) -> Self {
        let cut = |it: &super::Shard| {
            let Group { shard, lineage } = it.group();
            Cut { shard, lineage, index: it.applied().max(it.raft().applicable_index()) }
        };
        let (log, witness) = (host.disk.store.file_set(), host.witness.store().file_set());
        // The caller has chosen a ready node, which may have lost its disk since.
        let lacks = readiness::lacks(host, shards);
        let cuts = shards.values().map(cut).filter(|cut| !lacks.contains(&cut.shard));
        Self { log, witness, cuts: cuts.collect() }
    }
}

impl Cut {
    /// The shard's id in the store.
    pub fn group(self) -> GroupId {
        Group { shard: self.shard, lineage: self.lineage }.id()
    }
}

/// A shard as of a [`Cut`].
pub struct BackedUp {
    cut: Cut,
    head: Head,
    replay: Replay,
}

impl BackedUp {
    /// `founders` is the charter's roster.
    pub fn read(
        store: &Store,
        charter: &Charter,
        founders: &Roster,
        cut: Cut,
    ) -> Result<Self, Stop> {
        let log = Log { store, group: Group::from_id(cut.group()) };
        let empty = ShardState::new(charter, founders, cut.shard, Arc::default());
        let checkpoint = store.checkpoint_up_to(cut.group(), cut.index)?;
        let mut replay =
            Replay::onto(empty, log.group, checkpoint.as_ref().map(|it| &it.bytes[..]))?;
        while replay.next_index() <= cut.index {
            let entries = log.read(replay.next_index(), 1 << 20)?;
            if entries.is_empty() {
                return Err(Stop::unreadable_log(format!("it ends before entry {}", cut.index)));
            }
            for entry in entries.iter().filter(|entry| entry.index <= cut.index) {
                replay.apply(entry)?;
            }
        }
        Ok(Self { cut, head: replay.reached().0.ledger().head(), replay })
    }

    /// The end of the shard's ledger at the cut.
    pub fn ledger_head(&self) -> Head {
        self.head
    }

    /// The committee's live epoch.
    pub fn epoch(&self, committee: Name) -> Option<Arc<Epoch>> {
        self.replay.reached().0.live_epoch(committee).cloned()
    }

    /// Stages the cut in a copy of the store, and behind it the news of the restore. `lost` runs from
    /// the start of the backup until now.
    pub fn declare_restored(&mut self, store: &mut Store, lost: Range<Millis>) -> Result<(), Stop> {
        self.append(store, Command::Restored { taken_ms: lost.start, until_ms: lost.end })
    }

    /// Stages a later link behind that, unless a running shard would refuse it.
    pub fn prove(
        &mut self,
        store: &mut Store,
        link: Arc<Link>,
    ) -> Result<Result<(), Refusal>, Stop> {
        match self.replay.reached().0.check_proof(&link) {
            Ok(()) => self.append(store, Command::Prove(link)).map(Ok),
            refused => Ok(refused),
        }
    }

    fn append(&mut self, store: &mut Store, command: Command) -> Result<(), Stop> {
        let (term, index) = (self.replay.reached().1.last().term, self.replay.next_index());
        // It carries no time, which would expire what the lost history may have approved.
        let payload = Payload::Data(Draft::new(Clocks::default(), vec![command]).encode().into());
        let (entry, mut bytes, group) =
            (Entry { term, index, payload }, Vec::new(), self.cut.group());
        self.replay.apply(&entry)?;
        format::encode(&entry, &mut bytes);
        store.append(group, index, &bytes);
        log::cover_all(store, Group::from_id(group))
    }
}
