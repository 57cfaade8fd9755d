//! Computes lost checkpoints and archived records again, a step at a time on the reader lane.
//!
//! Entries that have left the node are read from the shelf, on that one's lane.

use super::{Copies, replica};
use crate::host::Host;
use crate::shard::{Group, Replay, Shards};
use crate::stop::unless_damaged;
use crate::{Job, Lane, Stop};
use bytes::Bytes;
use quorate_consensus::Index;
use quorate_planted::planted;
use quorate_shelf::{List, Shelf};
use quorate_store::{Run, Snapshot, Supply, Want};
use std::collections::BTreeMap;
use std::sync::Arc;

/// What one step reads and applies.
const STEP_BYTES: usize = 256 << 10;
/// How soon a step that met damage or an unconfirmed entry is tried again.
const RETRY_MS: u64 = 50;
/// How soon a step is tried again if the shelf has failed it.
const SHELF_RETRY_MS: u64 = 1000;

/// The replays under way, at most one for each group.
#[derive(Default)]
pub(super) struct Replays(BTreeMap<Group, Running>);

struct Running {
    want: Want,
    next_index: Index,
    /// Absent while it is on the lane.
    replay: Option<Replay>,
    retry_at: u64,
    /// Whether the replay's last step got nothing from the shelf.
    awaits_shelf: bool,
}

/// Where a step finds its entries.
enum Source {
    Log(Box<Snapshot>, Option<Copies>),
    /// Most replicas have compared a pack with their own entries.
    Shelf(Arc<Shelf>, Arc<List>),
}

impl Source {
    /// Where the next step reads, or `None` while the disk is busy with another long read. A shelf's store may be slow,
    /// so it takes no such turn.
    fn begin_read(host: &mut Host, shards: &Shards, group: Group, index: Index) -> Option<Self> {
        if index >= host.disk.store.first_index(group.id()) {
            let may_read = host.disk.slack.begin_read();
            return may_read.then(|| {
                Self::Log(host.disk.store.snapshot(group.id()).into(), host.copies().cloned())
            });
        }
        let (shelf, list) = packs_with(host, shards, group, index)?;
        Some(Self::Shelf(shelf.clone(), list.clone()))
    }
}

/// The group's packs, if they go on from the entry `index` without a hole.
pub(super) fn packs_with<'a>(
    host: &'a Host,
    shards: &'a Shards,
    group: Group,
    index: Index,
) -> Option<(&'a Arc<Shelf>, &'a Arc<List>)> {
    let list = &replica(shards, group)?.state().shelving().list;
    let is_listed = list.unbroken().contains(&index) && !planted!("replay-ignores-the-shelf");
    Some((host.shelf.shelf.as_ref().filter(|_| is_listed)?, list))
}

/// One step, on its way to the lane and back.
pub(crate) struct ReplayStep {
    group: Group,
    want: Want,
    replay: Replay,
    source: Source,
    shelf_failure: Option<quorate_shelf::Error>,
    /// What it has for the store, and whether that is the last.
    made: Result<(Option<Supply>, bool), Stop>,
}

impl ReplayStep {
    pub fn lane(&self) -> Lane {
        match self.source {
            Source::Log(..) => Lane::Reader,
            Source::Shelf(..) => Lane::ShelfRead,
        }
    }

    pub fn run(&mut self) {
        self.made = self.read().and_then(|entries| self.apply(&entries));
    }

    fn read(&mut self) -> Result<Vec<Bytes>, Stop> {
        let from = self.replay.next_index();
        Ok(match &self.source {
            Source::Log(log, _) => log.read(from, STEP_BYTES)?,
            Source::Shelf(shelf, list) => shelf
                .entries(self.group.shard, list, from, STEP_BYTES)
                .map_err(|why| self.shelf_failure = Some(why))
                .unwrap_or_default(),
        })
    }

    fn apply(&mut self, entries: &[Bytes]) -> Result<(Option<Supply>, bool), Stop> {
        let (want, mut records) = (&self.want, Run::new());
        let last = want.needs_same_log_through().expect("only an entry proves itself");
        let keep = |index, key: &_, record: &[u8]| {
            if matches!(want, Want::Records(lost) if lost.includes(index, key)) {
                records.push(key, record);
            }
        };
        let confirmed = |entry: &_| match &self.source {
            Source::Log(_, Some(copies)) => copies.confirm(self.group, entry),
            _ => true,
        };
        self.replay.advance(entries, confirmed, last, keep).map(|state| {
            let is_over = state.is_some();
            match want {
                Want::Records(lost) => (Some(lost.supply(records, is_over)), is_over),
                _ => (state.map(Supply::State), is_over),
            }
        })
    }
}

impl Replays {
    /// The entry that the group's replay needs next, if it has one.
    pub fn next_index(&self, group: Group) -> Option<Index> {
        self.0.get(&group).map(|running| running.next_index)
    }

    /// Whether a replay may begin. One that needs only the node's disk does not wait for a store.
    pub fn has_room(&self, group: Group, is_local: bool) -> bool {
        self.0.get(&group).is_none_or(|it| is_local && it.awaits_shelf && it.replay.is_some())
    }

    pub fn begin(&mut self, group: Group, want: Want, replay: Replay) {
        let (next_index, replay) = (replay.next_index(), Some(replay));
        self.0
            .insert(group, Running { want, next_index, replay, retry_at: 0, awaits_shelf: false });
    }

    pub fn retain(&mut self, is_wanted: impl Fn(Group, &Want) -> bool) {
        self.0.retain(|group, running| is_wanted(*group, &running.want));
    }

    /// Hands out a step of the replay that has waited longest, if the disk has slack.
    pub fn advance(&mut self, host: &mut Host, shards: &Shards) {
        // A trim may have overtaken one. It starts again from the new base, if it is still wanted.
        self.0.retain(|group, it| {
            (it.next_index >= host.disk.store.first_index(group.id())
                || packs_with(host, shards, *group, it.next_index).is_some())
                && Some(it.next_index) <= it.want.needs_same_log_through()
        });
        let is_due = |it: &Running| it.replay.is_some() && it.retry_at <= host.clock();
        let due = self.0.iter_mut().filter(|(_, it)| is_due(it) && host.disk.slack.may_copy());
        if let Some((&group, running)) = due.min_by_key(|(_, it)| it.retry_at)
            && let Some(source) = Source::begin_read(host, shards, group, running.next_index)
        {
            let (want, replay) = (running.want.clone(), running.replay.take().expect("it is due"));
            let made = Ok((None, false));
            let step = ReplayStep { group, want, replay, source, shelf_failure: None, made };
            host.io.outbox.output.jobs.push(Job::of_replay(step));
        }
    }

    pub fn finish(&mut self, host: &mut Host, step: ReplayStep) -> Result<(), Stop> {
        let ReplayStep { group, want, replay, source, shelf_failure, made } = step;
        match source {
            Source::Log(..) => host.disk.slack.finish_read(STEP_BYTES),
            Source::Shelf(..) => host.disk.slack.count_copied(STEP_BYTES),
        }
        shelf_failure.iter().for_each(|why| host.shelf.note_failure(host.now.monotonic_ms, why));
        // A replay that was begun meanwhile has its own state.
        let Some(running) = self.0.get_mut(&group).filter(|it| it.replay.is_none()) else {
            return Ok(());
        };
        let has_moved = running.next_index < replay.next_index();
        (running.next_index, running.replay) = (replay.next_index(), Some(replay));
        let made = unless_damaged(made)?;
        running.awaits_shelf = shelf_failure.is_some();
        running.retry_at = host.clock()
            + match made {
                _ if running.awaits_shelf => SHELF_RETRY_MS,
                Some(_) if has_moved => 0,
                _ => RETRY_MS,
            };
        let (supply, is_over) = made.unwrap_or_default();
        if let Some(supply) = supply {
            host.disk.store.supply(group.id(), &want, supply);
        }
        if is_over {
            self.0.remove(&group);
        }
        Ok(())
    }
}
