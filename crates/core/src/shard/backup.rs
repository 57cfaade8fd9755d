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
use quorate_consensus::{Entry, Index, Membership, Payload};
use quorate_crypto::Hash;
use quorate_planted::planted;
use quorate_protocol::fleet::{Charter, Level, Roster};
use quorate_protocol::ledger::{Head, Record};
use quorate_protocol::reply::Progress;
use quorate_protocol::stream::Tag;
use quorate_protocol::{Epoch, Link, Millis, Name, Refusal, ShardId};
use quorate_shard::Replay;
use quorate_shard::state::{Clocks, Command, Draft, MAX_TIME_AHEAD_MS, ShardState};
use quorate_store::{Error, FileSet, GroupId, Store};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, sync::Arc};

/// An extent is computed again to verify its backup, so that of an older log must stay as its release wrote it.
const OLDEST_LEVEL_WITH_GENERATION: Level = 7;

/// A node's files at one moment. None is deleted while this lives.
pub struct PinnedFiles {
    /// The files of the shards' store.
    pub log: FileSet,
    /// The files of the witness's store.
    pub witness: FileSet,
    /// A cut for each shard that this node holds whole.
    pub cuts: Vec<Cut>,
    /// Entries that are damaged here, and that no replica has.
    pub lost_entries: BTreeSet<(ShardId, Index)>,
    /// Each shard's list of packs.
    pub packs: BTreeMap<ShardId, Arc<quorate_shelf::List>>,
    /// How much of each shard's list is still needed.
    pub kept: BTreeMap<ShardId, Kept>,
}

/// What one replica still needs of the shelf.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Kept {
    /// How far the replica has come.
    progress: Progress,
    /// It needs no earlier entry.
    from: Index,
}

impl Kept {
    /// The first entry that the shard needs, if this replica can speak for it. See [`BackedUp::reaches`].
    pub fn first_needed(self, floor: Progress) -> Option<Index> {
        reaches(self.progress, floor).then_some(self.from)
    }
}

/// A log from another life may have any term and length.
fn reaches(own: Progress, floor: Progress) -> bool {
    own >= floor && quorate_consensus::follows_in_one_life(own.term, floor.term)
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
        let whole = shards.values().filter(|it| host.disk.has_history(it.group()));
        let vetted = whole.filter(|it| !host.disk.store.withholds(it.group().id()));
        let cuts = vetted.map(cut).filter(|cut| !lacks.contains(&cut.shard));
        let lost = host.disk.lost_entries.iter().map(|&(id, at)| (Group::from_id(id).shard, at));
        let packs = shards.iter().map(|(id, it)| (*id, it.state().shelving().list.clone()));
        let kept = shards.iter().map(|(id, it)| {
            (*id, Kept { progress: it.state().progress(), from: it.state().shelving().kept_from })
        });
        Self {
            log,
            witness,
            cuts: cuts.collect(),
            lost_entries: lost.collect(),
            packs: packs.collect(),
            kept: kept.collect(),
        }
    }
}

impl Cut {
    /// The shard's id in the store.
    pub fn group(self) -> GroupId {
        Group { shard: self.shard, lineage: self.lineage }.id()
    }
}

/// How much of a shard a backup holds. A later backup is held against this.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Extent {
    /// Where its log ends.
    pub cut: Cut,
    /// The end of its ledger.
    pub ledger: Head,
    /// The oldest entry.
    pub first_index: Index,
    /// False if the history before that is lost, and not just past the retention.
    pub is_whole: bool,
    /// The hash of the entry at the cut, unless that has been trimmed.
    last_entry: Option<Hash>,
    last_loss_ms: Millis,
    /// A backup of a log below level 7 has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    generation: Option<Tag>,
}

/// A shard as of a [`Cut`].
pub struct BackedUp {
    extent: Extent,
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
        let state = replay.reached().0;
        let extent = Extent {
            cut,
            ledger: state.ledger().head(),
            first_index: store.snapshot(cut.group()).first_index(),
            is_whole: store.is_whole(cut.group()),
            last_entry: hash_of_entry(store, cut)?,
            last_loss_ms: state.last_loss_ms(),
            generation: (state.level() >= OLDEST_LEVEL_WITH_GENERATION)
                .then(|| state.place().trail.tag),
        };
        Ok(Self { extent, replay })
    }

    /// A later cut than `cut`, if more of the store is known to be committed. A busy shard's log says
    /// so itself. An idle one's ends where it was cut `again`, a moment later.
    pub fn later_cut(store: &Store, cut: Cut, again: Option<&Cut>) -> Result<Option<Cut>, Stop> {
        let (id, log) = (cut.group(), Log { store, group: Group::from_id(cut.group()) });
        let idle_end = again.map(|it| it.index).filter(|index| *index == store.last_index(id));
        let index =
            log.recorded_commit()?.max(idle_end.max(store.checkpoint_index(id)).unwrap_or(0));
        Ok((index > cut.index).then_some(Cut { index, ..cut }))
    }

    /// How much of the shard it holds.
    pub fn extent(&self) -> Extent {
        self.extent
    }

    /// Whether it holds all that the shard had acknowledged when it gave `floor`.
    ///
    /// That must be its answer to [`Request::Progress`](quorate_protocol::Request::Progress), and no
    /// node's report. A leader that was paused and cut off reports that it serves, and its followers
    /// that they are up to date, while the others have gone on without them.
    pub fn reaches(&self, floor: Progress) -> bool {
        reaches(self.replay.reached().0.progress(), floor)
            || planted!("backup-from-a-lagging-replica")
    }

    /// The newest roster, if this is the fleet committee's shard.
    pub fn roster(&self) -> Option<&Roster> {
        self.replay.reached().0.ordered_roster()
    }

    /// Why this lacks something that an earlier backup holds, if it may. What the retention has
    /// dropped does not count, nor what is [left to the shelf](Self::left_to_shelf). `store` is the one that it was read from.
    pub fn lack_of(&self, earlier: &Extent, store: &Store) -> Result<Option<&'static str>, Stop> {
        let Extent { cut, first_index, is_whole, last_loss_ms, .. } = self.extent;
        let state = self.replay.reached().0;
        let is_shelved = state.shelving().list.last() + 1 >= first_index;
        let has_aged = is_whole && (state.forgotten_before() > 0 || is_shelved);
        // The end of an old loss moves too, as its gap is merged with those of later restarts.
        let has_lost_more = last_loss_ms != earlier.last_loss_ms
            && !earlier.generation.is_some_and(|it| state.has_lost_nothing_since(it));
        let entries = hash_of_entry(store, earlier.cut)?.zip(earlier.last_entry);
        Ok(Some(if cut.lineage != earlier.cut.lineage {
            "it has been rebuilt"
        } else if has_lost_more {
            "it has lost data or been restored"
        } else if cut.index < earlier.cut.index || entries.is_some_and(|(own, old)| own != old) {
            "its log has gone another way"
        } else if first_index > earlier.first_index && !has_aged || earlier.is_whole && !is_whole {
            "no node has its older history"
        } else {
            return Ok(None);
        }))
    }

    /// The entries that an earlier backup holds, and of which this has only a list of packs. The earlier one may be
    /// their last copy, so it must stay until those packs have been seen whole.
    pub fn left_to_shelf(&self, earlier: &Extent) -> Range<Index> {
        let end =
            self.extent.first_index.min(earlier.cut.index.min(self.shelving().list.last()) + 1);
        earlier.first_index.max(self.shelving().kept_from)..end
    }

    /// Whether it comes from a restored fleet that was still on hold.
    pub fn awaits_closing(&self) -> bool {
        self.replay.reached().0.awaits_closing()
    }

    /// What the shard had on the shelf.
    pub fn shelving(&self) -> &quorate_shard::state::Shelving {
        self.replay.reached().0.shelving()
    }

    /// The end of the shard's ledger at the cut.
    pub fn ledger_head(&self) -> Head {
        self.extent.ledger
    }

    /// Whether it comes from a restored fleet, and had not closed proving.
    pub fn takes_proofs(&self) -> bool {
        self.replay.reached().0.takes_proofs()
    }

    /// The committee's live epoch.
    pub fn epoch(&self, committee: Name) -> Option<Arc<Epoch>> {
        self.replay.reached().0.live_epoch(committee).cloned()
    }

    /// The ledger at the cut, and the records that the restore has added to it.
    pub fn ledger(&self) -> (Head, Vec<Record>) {
        let added = self.replay.reached().0.ledger().records_after(self.extent.ledger.length);
        (self.extent.ledger, added.cloned().collect())
    }

    /// Stages the cut in a copy of the store, and behind it the news of the restore. `lost` runs from
    /// the start of the backup until now.
    ///
    /// The shard may have been on its way to other nodes, or have named some that are gone. It is put
    /// where `roster` plans it, and the caller must give each of those nodes the log. One step is
    /// safe, since no other replica exists.
    pub fn declare_restored(
        &mut self,
        store: &mut Store,
        roster: &Roster,
        lost: Range<Millis>,
    ) -> Result<(), Stop> {
        self.command(store, Command::Restored { taken_ms: lost.start, until_ms: lost.end })?;
        // The shard's time may have been ahead, and then set back. This begins the loss with the backup.
        if lost.start.saturating_add(MAX_TIME_AHEAD_MS) <= self.replay.reached().0.time_ms() {
            self.command(store, Command::Restored { taken_ms: lost.start, until_ms: lost.start })?;
        }
        let (state, summary) = self.replay.reached();
        let version = summary.membership.as_ref().map_or(0, |it| it.version);
        let version = 1 + version.max(state.ledger().placement().version);
        let voters = roster.planned(self.extent.cut.shard).iter().copied();
        let membership = Membership { version, ..Membership::founding(voters) };
        self.append(store, Payload::Membership(membership))?;
        self.command(store, Command::WitnessBy { roster_version: roster.version() })
    }

    /// Stages a later link behind that, unless a running shard would refuse it.
    ///
    /// If the cut fell within a seal, the news of the restore has activated that epoch, and it needs no proof.
    pub fn prove(
        &mut self,
        store: &mut Store,
        link: &Arc<Link>,
        births: &[quorate_protocol::Birth],
    ) -> Result<Result<(), Refusal>, Stop> {
        if self.epoch(link.epoch().committee()).is_some_and(|live| live == *link.epoch()) {
            return Ok(Ok(()));
        }
        match self.replay.reached().0.check_proof(link, births) {
            Ok(command) => self.command(store, command).map(Ok),
            Err(refusal) => Ok(Err(refusal)),
        }
    }

    fn command(&mut self, store: &mut Store, command: Command) -> Result<(), Stop> {
        // The entry carries no time, which would expire what the lost history may have approved.
        let draft = Draft::new(Clocks::default(), vec![command]);
        self.append(store, Payload::Data(draft.encode_in(self.replay.reached().0.level()).into()))
    }

    fn append(&mut self, store: &mut Store, payload: Payload) -> Result<(), Stop> {
        let (term, index) = (self.replay.reached().1.last().term, self.replay.next_index());
        let (entry, mut bytes, group) =
            (Entry { term, index, payload }, Vec::new(), self.extent.cut.group());
        self.replay.apply(&entry)?;
        format::encode(&entry, &mut bytes);
        store.append(group, index, &bytes);
        log::cover_all(store, Group::from_id(group))
    }
}

/// An entry has the same bytes on every replica, and those hold its term and its leader's time.
fn hash_of_entry(store: &Store, cut: Cut) -> Result<Option<Hash>, Stop> {
    match store.entry(cut.group(), cut.index) {
        Err(Error::NotKept { .. } | Error::Damaged { .. }) => Ok(None),
        entry => Ok(Some(Hash::of(&entry?))),
    }
}
