//! Opening a store, and setting a damaged one aside.

use super::{Options, Store};
use crate::catalog::Group;
use crate::files::{Dir, Name};
use crate::log::{Log, find_tail};
use crate::{Disk, Error, GroupId, checkpoint};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// What [`Store::open`] found. All of it is durable.
#[derive(Debug, Default)]
pub struct Recovered {
    pub groups: BTreeMap<GroupId, RecoveredGroup>,
    /// The size of a half-written last batch that was dropped.
    pub torn_bytes: u64,
}

/// One group, as it was found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveredGroup {
    /// Empty if none was set.
    pub state: Vec<u8>,
    /// The newest checkpoint. The archive holds the runs up to it and no later ones.
    pub checkpoint: Option<Checkpoint>,
    pub first_index: u64,
    /// With no entries this is `first_index - 1`.
    pub last_index: u64,
}

/// The caller's state after it applied the entry at `index`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    pub index: u64,
    pub bytes: Bytes,
}

impl Store {
    /// Opens the store in the subdirectory `dir`, or an empty one if there is none.
    ///
    /// This needs no free space. It verifies the tail segment and each newest checkpoint, and that
    /// every other file exists. Damage inside those is found when they are read.
    pub fn open(
        disk: Arc<dyn Disk>,
        dir: &str,
        options: Options,
    ) -> Result<(Self, Recovered), Error> {
        let names: BTreeSet<_> = disk.list(dir)?.iter().filter_map(|n| Name::parse(n)).collect();
        let dir = Dir { disk, path: dir.into() };
        let mut tail = find_tail(&dir, &names)?;
        let mut recovered = Recovered::default();
        let mut garbage = Vec::new();
        if let Some(tail) = &mut tail {
            let mut needed = BTreeSet::from([tail.file.name]);
            for (&id, group) in &tail.catalog.groups {
                for name in group.files() {
                    if needed.insert(name) && !names.contains(&name) {
                        return Err(dir.damaged(name, "it is missing"));
                    }
                }
                recovered.groups.insert(id, recover_group(&dir, group)?);
            }
            recovered.torn_bytes = tail.settle()?;
            tail.catalog.take_garbage();
            // The next rollover uses these two names again, perhaps before a deletion could run.
            let next = tail.file.name.number() + 1;
            needed.extend([Name::Segment(next), Name::Draft(next)]);
            garbage.extend(names.difference(&needed).map(|name| (0, *name)));
        }
        let store = Self {
            log: Log::new(dir.clone(), tail),
            dir,
            options,
            write_lane_busy: false,
            background: None,
            queued: VecDeque::new(),
            garbage,
            next_file: names.iter().map(|name| name.number() + 1).max().unwrap_or(0),
            failed: false,
        };
        Ok((store, recovered))
    }
}

fn recover_group(dir: &Dir, group: &Group) -> Result<RecoveredGroup, Error> {
    let checkpoint = group.newest_checkpoint().map(|file| {
        let bytes = checkpoint::read(dir, file.number, 0..file.size)?.into();
        Ok::<_, Error>(Checkpoint { index: file.index, bytes })
    });
    Ok(RecoveredGroup {
        state: group.state.clone(),
        checkpoint: checkpoint.transpose()?,
        first_index: group.first_index(),
        last_index: group.last_index,
    })
}

/// Moves the store in `dir` to `<dir>.damaged`, replacing an earlier such copy, so that the next
/// [`Store::open`] starts empty. No job of the old store may still run.
pub fn quarantine(disk: &dyn Disk, dir: &str) -> Result<(), Error> {
    if !disk.list(dir)?.is_empty() {
        disk.replace_dir(dir, &format!("{dir}.damaged"))?;
    }
    Ok(())
}
