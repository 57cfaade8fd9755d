//! Keeps each wanted [index](crate::index) level with its group's archive, one job at a time.

use super::Store;
use crate::backfill::Step;
use crate::catalog::Change;
use crate::index::{Header, Merge, Outcome, Scanned, Task, Work, bytes_for};
use crate::{Error, GroupId, Index, Job, Naming, job};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A table joins the merge of the newer ones unless it is more than this many times their size.
const GROWTH: u64 = 3;
/// What is not in a table may reach this many times [`IndexWish::table_bytes`].
const MOST_FRESH: usize = 4;
/// How long a group rests that has nothing to do, or whose job has failed.
const REST_MS: u64 = 50;

/// How a caller wants a group's archive indexed.
#[derive(Clone, Copy)]
pub struct IndexWish {
    /// The functions that name a record. Each finds at most one name in it.
    pub namings: &'static [Naming],
    /// No checkpoint up to this index has archived a record with a name.
    pub after: u64,
    /// A table is written once this much of the archive has been read since the last.
    pub table_bytes: usize,
    /// Nobody has the runs that the group has yet to copy, so the index is to do without them.
    pub takes_as_whole: bool,
}

/// What the disk can spare for indexes now.
#[derive(Clone, Copy)]
pub struct Leeway {
    /// The time, by a monotonic clock.
    pub now_ms: u64,
    /// Whether the disk has room for new tables.
    pub may_write: bool,
    /// Whether the disk has time for a step of a merge.
    pub may_merge: bool,
}

#[derive(Default)]
pub(super) struct Indexes {
    groups: BTreeMap<GroupId, Upkeep>,
    /// Groups whose files are to be removed.
    dropped: BTreeSet<GroupId>,
    out: Option<Out>,
    /// The group that had the last job, so that groups take turns.
    last_served: GroupId,
    loads: u64,
}

struct Out {
    group: GroupId,
    /// The archive has been replaced since, so the result is of no use.
    is_void: bool,
    /// The newest checkpoint that a scan can see.
    goal: Option<u64>,
    began_ms: u64,
}

struct Upkeep {
    wish: IndexWish,
    loaded: Option<Loaded>,
    /// Whether its files are worth loading.
    is_trusted: bool,
    rests_until: u64,
}

#[derive(Default)]
struct Loaded {
    index: Index,
    /// Describes the table that the fresh entries will make.
    next: Header,
    fresh_bytes: usize,
    /// The batch that makes the fresh entries' runs durable. A table that was ahead of the archive would not load.
    durable_at: Option<u64>,
    /// The index has every record of the checkpoints up to here.
    complete_through: Option<u64>,
    is_far_behind: bool,
    /// Whether the index takes the place of an earlier release's tables, so that a low disk has room until it is
    /// complete.
    has_freed_room: bool,
    /// The merges under way, the newest last. A large one must not keep small tables from being merged meanwhile.
    merges: Vec<Merge>,
    is_planned: bool,
}

impl Indexes {
    /// An index follows an archive that grows at its end. After any other change it is loaded anew.
    pub fn note(&mut self, group: GroupId, change: &Change) {
        match change {
            Change::Drop => self.dropped.extend(self.groups.remove(&group).map(|_| group)),
            Change::InstallBase(_)
            | Change::AwaitHistory
            | Change::Backfill(Step::Volume { .. } | Step::NoOlderRuns | Step::NoRunsAfter(_)) => {}
            Change::Trim { .. } => {
                return self.loaded(group).into_iter().for_each(|it| it.is_planned = false);
            }
            _ => return,
        }
        self.unload(group, true);
    }

    fn unload(&mut self, group: GroupId, is_trusted: bool) {
        if let Some(upkeep) = self.groups.get_mut(&group) {
            (upkeep.loaded, upkeep.is_trusted) = (None, upkeep.is_trusted && is_trusted);
        }
        self.out.iter_mut().for_each(|out| out.is_void |= out.group == group);
    }

    fn loaded(&mut self, group: GroupId) -> Option<&mut Loaded> {
        self.groups.get_mut(&group)?.loaded.as_mut()
    }

    fn sound(&self, group: GroupId) -> Option<&Loaded> {
        self.groups.get(&group)?.loaded.as_ref().filter(|it| !it.index.is_damaged.load(Relaxed))
    }
}

impl Store {
    /// Has the group's archive indexed, from now until the group is dropped.
    pub fn want_index(&mut self, group: GroupId, wish: IndexWish) {
        let new = Upkeep { wish, loaded: None, is_trusted: true, rests_until: 0 };
        self.indexes.groups.entry(group).or_insert(new).wish = wish;
    }

    /// The index of the checkpoint up to which the group's index is complete, if it is.
    pub fn indexed_through(&self, group: GroupId) -> Option<u64> {
        self.floor(group).and(self.indexes.sound(group)?.complete_through)
    }

    /// The group's index, if it is complete. It has everything up to [`Store::indexed_through`].
    pub fn index(&self, group: GroupId) -> Option<Index> {
        self.indexed_through(group).and(self.indexes.sound(group)).map(|it| it.index.clone())
    }

    /// Whether the group's index is wanted, and much of the archive is still to be read into it.
    pub fn is_indexing(&self, group: GroupId) -> bool {
        self.indexes.sound(group).is_some_and(|it| it.is_far_behind)
    }

    /// The index after which the archive has every run that is to be had. `None` while older runs are being copied.
    fn floor(&self, group: GroupId) -> Option<u64> {
        let floor = self.group(group)?.missing_runs_through.unwrap_or(0);
        (floor == 0 || self.indexes.groups.get(&group)?.wish.takes_as_whole).then_some(floor)
    }

    /// A job for an index, unless one is already out, and the bytes that it reads and writes for a merge.
    pub fn take_indexing(&mut self, leeway: Leeway) -> Option<(Job, u64)> {
        if self.indexes.out.is_some() || self.failed {
            return None;
        }
        let (group, task) = self.next_task(leeway)?;
        let goal =
            matches!(task, Task::Scan { .. }).then(|| self.checkpoint_index(group).unwrap_or(0));
        let is_void = matches!(task, Task::Load { .. }) && self.floor(group).is_none();
        self.indexes.out = Some(Out { group, is_void, goal, began_ms: leeway.now_ms });
        self.indexes.last_served = group;
        let merged = if let Task::Merge(merge) = &task { merge.bytes_of_step() } else { 0 };
        let work = Work { group, dir: format!("{}.index", self.dir.path), task };
        Some((Job { dir: self.dir.clone(), work: job::Work::Index(work.into()) }, merged))
    }

    fn next_task(&mut self, leeway: Leeway) -> Option<(GroupId, Task)> {
        if let Some(group) = self.indexes.dropped.pop_first() {
            return Some((
                group,
                Task::Load { archive: None, floor: 0, groups: self.groups().collect() },
            ));
        }
        let due = self.indexes.groups.iter().filter(|(_, it)| it.rests_until <= leeway.now_ms);
        let mut due = Vec::from_iter(due.map(|(group, _)| *group));
        let served = due.partition_point(|group| *group <= self.indexes.last_served);
        due.rotate_left(served);
        due.into_iter().find_map(|group| {
            let task = self.task_of(group, leeway);
            if task.is_none() {
                self.indexes.groups.get_mut(&group)?.rests_until = leeway.now_ms + REST_MS;
            }
            Some((group, task?))
        })
    }

    fn task_of(&mut self, group: GroupId, leeway: Leeway) -> Option<Task> {
        let floor = self.floor(group)?;
        if self.indexes.loaded(group).is_some_and(|it| it.index.is_damaged.load(Relaxed)) {
            self.indexes.unload(group, false);
        }
        let (newest, stored) = (self.checkpoint_index(group), self.stored_checkpoint_index(group));
        let may_flush = leeway.may_write || self.may_complete_index(group);
        let (staged, durable) = (self.staged(), self.durable());
        let Upkeep { wish, loaded, is_trusted, .. } = self.indexes.groups.get_mut(&group)?;
        let Some(loaded) = loaded else {
            let archive = is_trusted.then_some(group).map(|group| self.snapshot(group));
            return Some(Task::Load { archive, floor, groups: self.groups().collect() });
        };
        let Loaded { index, next, fresh_bytes, durable_at, complete_through, .. } = loaded;
        if *fresh_bytes >= wish.table_bytes
            && Some(next.through) <= stored
            && *durable_at.get_or_insert(staged) <= durable
            && may_flush
        {
            return Some(Task::Flush(*next, index.fresh.clone()));
        }
        let bytes = (MOST_FRESH * wish.table_bytes).saturating_sub(*fresh_bytes);
        let is_behind = *complete_through < Some(newest.unwrap_or(0));
        let after = next.through.max(complete_through.unwrap_or(0)).max(wish.after);
        let (namings, salt, fresh) = (wish.namings, index.salt, index.fresh.clone());
        if is_behind && bytes > 0 {
            return Some(Task::Scan {
                archive: self.snapshot(group),
                after,
                bytes,
                namings,
                salt,
                fresh,
            });
        }
        if !(leeway.may_write && leeway.may_merge) {
            return None;
        }
        self.plan_merge(group);
        self.indexes.loaded(group)?.merges.pop().map(|merge| Task::Merge(merge.into()))
    }

    /// Nothing can be found until an index is complete, so it may take half of the reserve.
    fn may_complete_index(&self, group: GroupId) -> bool {
        self.indexes.sound(group).is_some_and(|it| {
            let left = if it.has_freed_room { 0 } else { self.options.reserve_bytes / 2 };
            let fits =
                |free: u64| bytes_for(it.index.fresh.len() as u64) < free.saturating_sub(left) / 2;
            it.complete_through.is_none() && self.free_bytes().is_ok_and(fits)
        })
    }

    fn plan_merge(&mut self, group: GroupId) {
        let Some(loaded) = self.indexes.loaded(group).filter(|it| !it.is_planned) else { return };
        loaded.is_planned = true;
        let busy_through = loaded.merges.last().map_or(0, Merge::through);
        let mut idle = loaded.index.tables.clone();
        idle.retain(|table| table.header.through > busy_through);
        let volumes = self.group(group).map(|it| it.volumes.clone()).unwrap_or_default();
        let (mut newer, mut first) = (0, idle.len());
        for (at, table) in idle.iter().enumerate().rev() {
            if at + 1 == idle.len() || table.header.entries <= GROWTH * newer {
                first = at;
            }
            newer += table.header.entries;
        }
        let chosen = match idle.iter().rposition(|table| table.is_outdated(&volumes)) {
            Some(last) => &idle[..=last],
            None if first + 1 < idle.len() => &idle[first..],
            None => return,
        };
        let merge = Merge::new(chosen, volumes);
        // More tables only slow a search, while a full disk would stop the log.
        if self.free_bytes().is_ok_and(|free| bytes_for(merge.left) < free / 2) {
            self.indexes.loaded(group).expect("it was just used").merges.push(merge);
        }
    }

    pub(super) fn finish_indexing(&mut self, result: Result<Outcome, Error>) -> Result<(), Error> {
        let Out { group, is_void, goal, began_ms } =
            self.indexes.out.take().expect("the job is another store's");
        let floor = self.floor(group).unwrap_or(0);
        let Some(upkeep) = self.indexes.groups.get_mut(&group).filter(|_| !is_void) else {
            return crate::unless_damaged(result).map(drop);
        };
        match (result, &mut upkeep.loaded) {
            (Ok(Outcome::Loaded { tables, has_freed_room }), loaded) => {
                self.indexes.loads += 1;
                let drawn =
                    xxh3_64_with_seed(&self.indexes.loads.to_le_bytes(), self.options.opening);
                let last = tables.last().map(|table| table.header);
                let (salt, after) = last.map_or((drawn, floor), |it| (it.salt, it.through));
                let (index, mut next) = (
                    Index { salt, tables, ..Index::default() },
                    Header::new(salt, after, after, 0),
                );
                next.unused_namings = u8::MAX;
                (*loaded, upkeep.is_trusted) =
                    (Some(Loaded { index, next, has_freed_room, ..Loaded::default() }), true);
            }
            (Ok(outcome), loaded) => {
                loaded.as_mut().expect("an unload voids the job").take(outcome, goal)
            }
            (Err(error), loaded) => {
                upkeep.rests_until = began_ms + REST_MS;
                loaded.iter_mut().for_each(|it| it.is_planned = false);
                // The archive is repaired in its own way, and only a merge reads tables.
                let is_of_merge = goal.is_none() && loaded.is_some();
                if crate::unless_damaged(Err::<(), _>(error))?.is_none() && is_of_merge {
                    self.indexes.unload(group, false);
                }
            }
        }
        Ok(())
    }
}

impl Loaded {
    fn take(&mut self, outcome: Outcome, goal: Option<u64>) {
        match outcome {
            Outcome::Loaded { .. } => unreachable!("it replaces this"),
            Outcome::Scanned(Scanned { fresh, bytes, last, has_reached_end, used_namings }) => {
                self.next.unused_namings &= !used_namings;
                (self.index.fresh, self.fresh_bytes) = (fresh.into(), self.fresh_bytes + bytes);
                if let Some(last) = last {
                    ((self.next.through, self.next.anchor), self.durable_at) = (last, None);
                }
                self.is_far_behind = !has_reached_end && self.complete_through.is_none();
                self.complete_through = goal.filter(|_| has_reached_end).or(self.complete_through);
            }
            Outcome::Flushed(table) => {
                self.index.tables.push(table);
                (self.index.fresh, self.fresh_bytes) = (Arc::default(), 0);
                (self.next.after, self.is_planned) = (self.next.through, false);
                self.next.unused_namings = u8::MAX;
            }
            Outcome::Merging(merge) => self.merges.push(*merge),
            Outcome::Merged(table) => {
                let (tables, Header { after, through, .. }) =
                    (&mut self.index.tables, table.header);
                let upto = |index| tables.partition_point(|it| it.header.through <= index);
                let inputs = upto(after)..upto(through);
                tables.splice(inputs, [table]);
                self.is_planned = false;
            }
        }
    }
}
