//! Opening a store, and reading back what a group restarts from.

use super::vetting::is_unvetted;
use super::{Options, Repairs, Store};
use crate::backfill::FIRST_COPIED_SEGMENT;
use crate::catalog::{CheckpointFile, Group};
use crate::files::{Dir, FileName};
use crate::garbage::Garbage;
use crate::log::{FIRST_OWN_SEGMENT, Log, Tail, find_tail};
use crate::{Disk, Error, GroupId, checkpoint, marks, unless_damaged};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// A new store's first segment has one of these many numbers.
const FIRST_SEGMENTS: u64 = FIRST_COPIED_SEGMENT / 16;
/// An upgraded or restored store skips up to this many segment numbers.
const SKIPPED_SEGMENTS: u64 = FIRST_SEGMENTS / 16;
/// Each opening skips up to this many numbers for other files, so that copies of one store part ways too.
const SKIPPED_FILES: u64 = 1 << 30;

/// What [`Store::open`] found. All of it is durable.
#[derive(Debug, Default)]
pub struct Recovered {
    /// What was found of each group.
    pub groups: BTreeMap<GroupId, RecoveredGroup>,
    /// The groups whose newest checkpoint is damaged. Ask [`Store::recover`] once it is repaired.
    pub awaiting_repair: Vec<GroupId>,
    /// The size of a half-written last batch that was dropped.
    pub torn_bytes: u64,
}

/// One group, as it was found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveredGroup {
    /// The group's state, which is empty if none was set.
    pub state: Vec<u8>,
    /// The newest checkpoint. The archive holds the runs up to it and no later ones.
    pub checkpoint: Option<Checkpoint>,
    /// The oldest entry that is kept.
    pub first_index: u64,
    /// The newest entry. With no entries this is `first_index - 1`.
    pub last_index: u64,
}

/// The caller's state after it applied the entry at `index`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    /// The last entry that it covers.
    pub index: u64,
    /// The state, as the caller encoded it.
    pub bytes: Bytes,
}

impl Store {
    /// Opens the store in the subdirectory `dir`, or an empty one if there is none.
    ///
    /// It verifies the tail segment and each newest checkpoint, and that every other file exists.
    /// Damage elsewhere is found by the scrubber or by a read. After a mere crash it needs no free space.
    /// It never opens with less than it has made durable: if it cannot, it is [`Error::Damaged`].
    pub fn open(
        disk: Arc<dyn Disk>,
        dir: &str,
        options: Options,
    ) -> Result<(Self, Recovered), Error> {
        let dir = Dir::new(disk, dir.into()).with_reserve(options.reserve_bytes);
        let mut names = dir.list()?;
        let mut tail = find_tail(&dir.unsuspecting(), &names)?;
        let mut recovered = Recovered::default();
        let (mut garbage, mut repairs) = (Garbage::default(), Repairs::default());
        let is_doubted = is_unvetted(&dir)?;
        let inherited = tail.as_ref().filter(|tail| tail.is_inherited() || is_doubted);
        let leap = inherited.and_then(|tail| leap_from(tail, options.opening));
        if let Some(tail) = &mut tail {
            if leap.is_some() {
                marks::learn(&dir, &mut tail.catalog)?;
            }
            dir.expect_marks(&tail.catalog.marks);
            for (&id, group) in &tail.catalog.groups {
                match unless_damaged(recover_group(&dir, group))? {
                    Some(found) => drop(recovered.groups.insert(id, found)),
                    None => recovered.awaiting_repair.push(id),
                }
            }
            let mut needed = Vec::from_iter(tail.catalog.files().chain([tail.file.name]));
            needed.sort();
            let missing = absent(needed.iter().copied(), names.iter().copied());
            dir.suspects().extend(missing.iter().chain(&tail.suspects));
            repairs.repaired = tail.corrected;
            recovered.torn_bytes = tail.settle()?;
            dir.suspects().extend(dir.unread.files());
            tail.catalog.take_released();
            // The next rollover uses these two names again, perhaps before a deletion could run.
            let next = leap.unwrap_or(tail.file.name.number() + 1);
            needed.extend([FileName::Segment(next), FileName::Draft(next)]);
            let twins = needed.iter().filter(|name| matches!(name, FileName::Segment(_)));
            needed.extend(Vec::from_iter(twins.map(|name| FileName::Twin(name.number()))));
            needed.sort();
            garbage.discard(absent(names.iter().copied(), needed.into_iter()));
            // A missing file's number must not be given to a new one, nor one that still has a mark.
            names.extend(missing);
            names.extend(tail.catalog.marks.keys());
        }
        let used = names.iter().map(|name| match *name {
            FileName::Checkpoint(number) | FileName::Volume(number) | FileName::Roll(number) => {
                number
            }
            segment => {
                segment.number().checked_sub(FIRST_COPIED_SEGMENT).unwrap_or(segment.number())
            }
        });
        let next_file = used.max().map_or(0, |last| last + 1) + options.opening % SKIPPED_FILES;
        let drawn = FIRST_OWN_SEGMENT + options.opening % FIRST_SEGMENTS;
        let first = if options.opening == 0 { 0 } else { drawn };
        let mut log = Log::new(dir.clone(), tail, first, options.cap_after_ms);
        leap.map_or(Ok(()), |segment| log.leap_to(segment))?;
        let store = Self {
            log,
            dir,
            options,
            write_lane_busy: false,
            background: None,
            turn: 0,
            queued: VecDeque::new(),
            garbage,
            next_file,
            failed: false,
            repairs,
            rereading: None,
            is_vetting: false,
            awaits_audit: false,
            is_tight: false,
            compactions: Default::default(),
            twins: Default::default(),
            rolls: Default::default(),
            indexes: Default::default(),
            backfills: BTreeMap::new(),
            whole_from: BTreeMap::new(),
            kept_aside: BTreeMap::new(),
        };
        Ok((store, recovered))
    }

    /// Has the caller look at each checkpoint that the store has inherited, since only it can read them.
    /// One that is not the state of its group at its index was a peer's, and is damage from here on.
    pub fn vet_inherited(
        &mut self,
        recovered: &mut Recovered,
        is_own: impl Fn(GroupId, &Checkpoint) -> bool,
    ) -> Result<(), Error> {
        for (&id, group) in &self.log.catalog.groups {
            for &file in group.base.iter().chain(&group.checkpoints) {
                let name = FileName::Checkpoint(file.number);
                if self.dir.mark_of(name).is_none()
                    || unless_damaged(read_checkpoint(&self.dir, file))?
                        .is_none_or(|it| file.is_hollow() || is_own(id, &it))
                {
                    continue;
                }
                self.dir.disowned().insert(name);
                self.dir.suspects().insert(name);
                if group.newest_checkpoint() == Some(file) && recovered.groups.remove(&id).is_some()
                {
                    recovered.awaiting_repair.push(id);
                }
            }
        }
        Ok(())
    }

    /// What [`Store::open`] would find of a group that has not been checkpointed since.
    pub fn recover(&self, group: GroupId) -> Result<RecoveredGroup, Error> {
        recover_group(&self.dir, self.group(group).unwrap_or(&Group::default()))
    }

    /// A state to replay the log from: the newest readable one at or before `index`, or else the base.
    pub fn checkpoint_up_to(&self, id: GroupId, index: u64) -> Result<Option<Checkpoint>, Error> {
        let Some(group) = self.group(id) else { return Ok(None) };
        for file in group.checkpoints.iter().rev().filter(|file| file.index <= index) {
            if let Some(found) = unless_damaged(read_checkpoint(&self.dir, *file))? {
                return Ok(Some(found));
            }
        }
        let read = |base: CheckpointFile| match self.log.unwritten_base(base.number) {
            Some(bytes) => Ok(Checkpoint { index: base.index, bytes }),
            None => read_checkpoint(&self.dir, base),
        };
        group.base.map(read).transpose()
    }
}

/// Those of `names` that are not among `others`. Both are in order, so one pass does for millions.
fn absent(
    names: impl Iterator<Item = FileName>,
    others: impl Iterator<Item = FileName>,
) -> Vec<FileName> {
    let mut others = others.peekable();
    let is_absent = |name: &FileName| {
        while others.next_if(|other| other < name).is_some() {}
        others.peek() != Some(name)
    };
    names.filter(is_absent).collect()
}

/// The number at which a store goes on that has inherited its files.
fn leap_from(tail: &Tail, opening: u64) -> Option<u64> {
    let next = tail.file.name.number() + FIRST_OWN_SEGMENT + opening % SKIPPED_SEGMENTS;
    (opening != 0 && next < FIRST_COPIED_SEGMENT / 2).then_some(next)
}

fn read_checkpoint(dir: &Dir, file: CheckpointFile) -> Result<Checkpoint, Error> {
    Ok(Checkpoint {
        index: file.index,
        bytes: checkpoint::read(dir, file.number, 0..file.size)?.into(),
    })
}

fn recover_group(dir: &Dir, group: &Group) -> Result<RecoveredGroup, Error> {
    let checkpoint = group.newest_checkpoint().map(|file| read_checkpoint(dir, file));
    Ok(RecoveredGroup {
        state: group.state.clone(),
        checkpoint: checkpoint.transpose()?,
        first_index: group.first_index(),
        last_index: group.last_index,
    })
}
