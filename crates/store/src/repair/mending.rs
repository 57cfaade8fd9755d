//! The repair of one file: what it wants, what it does with a supply, and its disk work.

use super::want::ENTRIES_PER_WANT;
use super::{Lost, Supply, Want};
use crate::archive::{Rebuild, Volume};
use crate::catalog::CheckpointFile;
use crate::files::{Dir, FileName};
use crate::log::{Rewrite, Spoilt};
use crate::{Error, File, GroupId, Run, checkpoint, unless_damaged};
use bytes::Bytes;
use quorate_planted::planted;
use std::sync::Arc;

pub enum Repair {
    /// Entries to overwrite where they lie, by group and index, each with its good bytes once they have come.
    Entries(Vec<(Spoilt, Option<Bytes>)>),
    /// A segment to rewrite. `after` is the batch that must be durable before the old file goes.
    Segment {
        rewrite: Rewrite,
        after: u64,
    },
    Checkpoint(CheckpointRepair),
    Volume {
        group: GroupId,
        first_index: u64,
        rebuild: Rebuild,
    },
}

pub struct CheckpointRepair {
    pub group: GroupId,
    pub file: CheckpointFile,
    /// The number of the file that replaces it, if it comes to that.
    pub spare_number: u64,
    stage: Stage,
}

enum Stage {
    /// This chunk is bad. If its checksum is still there, a supply that fits it goes in place.
    Chunk {
        chunk: u64,
        checksum: Option<u64>,
        good: Option<Bytes>,
    },
    /// No supply can go in place, so all of one edition is copied. An edition is one release's encoding of the state.
    Copying {
        edition: (u64, u64),
        state: Vec<u8>,
    },
    Whole(Bytes),
    Forsaken,
}

/// What a step has finished.
pub enum Repaired {
    /// So many records were overwritten. The file may hold more damage.
    InPlace(u64),
    Segment,
    Checkpoint {
        group: GroupId,
        with: Option<CheckpointFile>,
    },
    Volume {
        group: GroupId,
        with: Option<Volume>,
    },
}

impl CheckpointRepair {
    pub fn new(
        (group, file): (GroupId, CheckpointFile),
        spare_number: u64,
        chunk: u64,
        checksum: Option<u64>,
    ) -> Self {
        Self { group, file, spare_number, stage: Stage::Chunk { chunk, checksum, good: None } }
    }

    pub fn forsake(&mut self) {
        self.stage = Stage::Forsaken;
    }

    fn wanted_chunk(&self) -> Option<u64> {
        match &self.stage {
            Stage::Chunk { chunk, good: None, .. } => Some(*chunk),
            Stage::Copying { state, .. } => Some(state.len() as u64 / checkpoint::CHUNK_BYTES),
            Stage::Chunk { .. } | Stage::Whole(_) | Stage::Forsaken => None,
        }
    }

    fn take_chunk(&mut self, at: u64, edition: u64, size: u64, bytes: Bytes) -> bool {
        let part = checkpoint::part(size, at);
        // A lender's hollow base is no copy of a state.
        if bytes.len() as u64 != part.end - part.start || size == 0 && !self.file.is_hollow() {
            return false;
        }
        match &mut self.stage {
            Stage::Chunk { checksum, good, .. }
                if *checksum == Some(checkpoint::chunk_checksum(self.file.number, at, &bytes)) =>
            {
                *good = Some(bytes);
                return true;
            }
            _ if edition == 0 => return false,
            Stage::Copying { edition: copied, state } if *copied == (edition, size) => {
                state.extend(bytes);
            }
            stage => {
                let state = if at == 0 { bytes.into() } else { Vec::new() };
                *stage = Stage::Copying { edition: (edition, size), state };
            }
        }
        if let Stage::Copying { state, .. } = &mut self.stage
            && state.len() as u64 >= size
        {
            self.stage = Stage::Whole(std::mem::take(state).into());
        }
        true
    }

    fn step(&mut self, dir: &Dir) -> Result<Option<Repaired>, Error> {
        let (group, number) = (self.group, self.spare_number);
        Ok(match &self.stage {
            Stage::Chunk { chunk, good: Some(bytes), .. } => {
                let written = checkpoint::overwrite_chunk(dir, self.file.number, *chunk, bytes);
                let written = unless_damaged(written)?;
                // The chunk shares a block that cannot be read with its neighbour, so the file is replaced.
                if written.is_none() {
                    self.stage = Stage::Chunk { chunk: *chunk, checksum: None, good: None };
                }
                written.map(|()| Repaired::InPlace(1))
            }
            Stage::Whole(state) => {
                checkpoint::write(dir, number, state)?;
                dir.sync()?;
                let with = Some(CheckpointFile { number, size: state.len() as u64, ..self.file });
                Some(Repaired::Checkpoint { group, with })
            }
            Stage::Forsaken => Some(Repaired::Checkpoint { group, with: None }),
            Stage::Chunk { .. } | Stage::Copying { .. } => None,
        })
    }
}

/// The wants for the entries that have not come. While they are few each is wanted by itself, so that it can be found
/// to have no good copy. The many of a lost segment are wanted in ranges.
fn wants_of(entries: &[(Spoilt, Option<Bytes>)]) -> Vec<(GroupId, Want)> {
    let waiting = Vec::from_iter(entries.iter().filter(|it| it.1.is_none()).map(|it| &it.0));
    let are_many = waiting.len() as u64 > ENTRIES_PER_WANT;
    let block = |it: &Spoilt| (it.group, it.index / ENTRIES_PER_WANT);
    let are_together =
        |a: &&Spoilt, b: &&Spoilt| are_many && block(a) == block(b) && a.index + 1 == b.index;
    let want = |run: &[&Spoilt]| match *run {
        [first, .., last] => Want::AnyOf { from: first.index, until: last.index + 1 },
        _ => Want::Entry { index: run[0].index, checksum: run[0].location.checksum },
    };
    waiting.chunk_by(are_together).map(|run| (run[0].group, want(run))).collect()
}

/// Keeps those of the entries that have the checksum of one that is wanted, and says whether there were any.
fn take_entries(
    entries: &mut [(Spoilt, Option<Bytes>)],
    (group, from): (GroupId, u64),
    supplied: &[Bytes],
) -> bool {
    let mut is_of_use = false;
    for (Spoilt { index, location, .. }, good) in
        entries.iter_mut().filter(|(it, good)| it.group == group && good.is_none())
    {
        let entry = index.checked_sub(from).and_then(|at| supplied.get(at as usize));
        *good = entry.cloned().filter(|entry| {
            entry.len() == location.len as usize
                && (location.holds(group, *index, entry) || planted!("repair-takes-any-bytes"))
        });
        is_of_use |= good.is_some();
    }
    is_of_use
}

impl Repair {
    /// How many damaged records it stands for.
    pub fn count(&self) -> usize {
        match self {
            Self::Entries(entries) => entries.len(),
            Self::Segment { rewrite, .. } => rewrite.count(),
            Self::Checkpoint(_) | Self::Volume { .. } => 1,
        }
    }

    /// The file that it is writing in place of `name`, which is garbage if it is called off.
    pub fn draft(&self, name: FileName) -> Option<FileName> {
        match self {
            Self::Entries(_) => None,
            Self::Segment { rewrite, .. } => {
                (!rewrite.is_idle()).then(|| FileName::Draft(name.number()))
            }
            Self::Checkpoint(repair) => Some(FileName::Checkpoint(repair.spare_number)),
            Self::Volume { rebuild, .. } => Some(FileName::Volume(rebuild.new.number)),
        }
    }

    pub fn wants(&self) -> Vec<(GroupId, Want)> {
        match self {
            Self::Entries(entries) => wants_of(entries),
            Self::Segment { rewrite, .. } => (rewrite.parts.iter())
                .flat_map(|(group, part)| part.wants().map(|it| (*group, it)))
                .map(|(group, it)| (group, Want::Entries { from: it.start, until: it.end }))
                .collect(),
            Self::Checkpoint(repair) => (repair.wanted_chunk().into_iter())
                .map(|chunk| (repair.group, Want::Checkpoint { index: repair.file.index, chunk }))
                .collect(),
            Self::Volume { group, first_index, rebuild } => (rebuild.gaps.iter())
                .map(|gap| Lost::new(rebuild.part, *first_index, gap))
                .map(|lost| (*group, Want::Records(lost)))
                .collect(),
        }
    }

    /// Takes a supply, and says whether this repair had a use for it.
    pub fn supply(&mut self, group: GroupId, want: &Want, supply: &Supply) -> bool {
        let is_it = |(id, it): &(GroupId, Want)| *id == group && it == want;
        let Some(position) = self.wants().iter().position(is_it) else { return false };
        match (self, want, supply.clone()) {
            (Self::Entries(entries), _, Supply::Entries(supplied)) => {
                take_entries(entries, (group, want.entries().start), &supplied)
            }
            (Self::Segment { rewrite, .. }, _, Supply::Entries(entries)) if !entries.is_empty() => {
                rewrite.supply(group, want.entries().start, entries);
                true
            }
            (
                Self::Checkpoint(repair),
                Want::Checkpoint { chunk, .. },
                Supply::Chunk { edition, size, bytes },
            ) => repair.take_chunk(*chunk, edition, size, bytes),
            (Self::Checkpoint(repair), _, Supply::State(state)) => {
                repair.stage = Stage::Whole(state);
                true
            }
            (Self::Volume { rebuild, .. }, _, Supply::Records { records, next, .. }) => {
                let Ok(next) = next.map(TryInto::try_into).transpose() else { return false };
                rebuild.supply(position, &Run::from_bytes(records), next);
                true
            }
            _ => false,
        }
    }

    /// Whether [`Repair::step`] would get anywhere, now that this many batches are `durable`.
    pub fn has_work(&self, durable: u64) -> bool {
        match self {
            Self::Entries(entries) => entries.iter().any(|(_, good)| good.is_some()),
            Self::Segment { rewrite, after } => {
                rewrite.can_copy() || rewrite.is_complete() && *after <= durable
            }
            Self::Checkpoint(repair) => repair.wanted_chunk().is_none(),
            Self::Volume { rebuild, .. } => rebuild.has_work(),
        }
    }

    /// Does some disk work. `tail` is the handle to write through, if the file is still appended to.
    pub fn step(
        &mut self,
        dir: &Dir,
        name: FileName,
        tail: Option<Arc<dyn File>>,
    ) -> Result<Option<Repaired>, Error> {
        match self {
            Self::Entries(entries) => {
                let mut file = dir.open_unchecked(name)?;
                file.file = tail.unwrap_or(file.file);
                for (spoilt, good) in entries.iter() {
                    good.iter().try_for_each(|it| file.put_back(spoilt.location.offset, it))?;
                }
                file.file.sync()?;
                let written = entries.extract_if(.., |(_, good)| good.is_some()).count();
                Ok(Some(Repaired::InPlace(written as u64)))
            }
            Self::Segment { rewrite, .. } if rewrite.is_complete() => {
                rewrite.install(dir).map(|()| Some(Repaired::Segment))
            }
            Self::Segment { rewrite, .. } => rewrite.copy(dir).map(|()| None),
            Self::Checkpoint(repair) => repair.step(dir),
            Self::Volume { group, rebuild, .. } => Ok(rebuild.step(dir)?.then(|| {
                let with = Some(rebuild.new.clone()).filter(|volume| volume.size > 0);
                Repaired::Volume { group: *group, with }
            })),
        }
    }
}
