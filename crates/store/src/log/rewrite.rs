//! Replaces a sealed segment that is missing, whose batches can no longer be followed, or that
//! has no batches and a bad entry.
//!
//! ```text
//! rewritten segment = preamble frame() (label entry)... seal
//! ```
//!
//! Entries that are still good are copied, and the others are supplied. The old file stays, and
//! serves what it can, until the new one holds every entry that is needed.
//!
//! If the seal is lost, the batches or [labels](label) that are left still show where entries lie. But a lost batch may
//! have replaced some of those, so they are *salvaged* only as far as the caller proves them to be of its log.
//!
//! An entry that is known to be spoilt holds nothing up, since it may have no good copy anywhere. It is
//! wanted by itself, and goes into the new file as it is if no supply has come.

use super::follow::runs;
use super::label::{self, Labelled};
use super::sealed::{Sealed, encode_seal};
use super::{Location, Spoilt, encode_empty_head, write_twin_without_batches};
use crate::catalog::{Extent, Extents};
use crate::files::{Dir, FileName, OpenFile};
use crate::repair::STEP_BYTES;
use crate::{Error, GroupId, aside, unless_damaged};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::ops::Range;

/// Of one group's spoilt entries, these many are wanted at a time.
const MOST_WANTED: usize = 256;

pub struct Rewrite {
    segment: u64,
    /// How much of the new file is written.
    size: u64,
    pub parts: BTreeMap<GroupId, Part>,
    /// Whether the old file's only faults are spoilt entries, and none has been supplied.
    is_pointless: bool,
    /// Whether the old file is kept aside, since it may have bytes of an entry that the new one does without.
    keeps_old_file: bool,
    has_looked_for_salvage: bool,
}

/// One group's entries.
pub struct Part {
    first_index: u64,
    written: Vec<Location>,
    /// The entries that follow those written.
    supplied: Vec<Bytes>,
    until: u64,
    /// Whether the old file has been found to lack the next entry.
    is_stuck: bool,
    spoilt: BTreeMap<u64, Mend>,
    salvage: Vec<Salvage>,
}

/// A [run](runs) of one group's entries in an old file that has no seal.
struct Salvage {
    extent: Extent,
    /// The index before which the run's entries are of the caller's log, once the caller has judged them.
    proven_until: Option<u64>,
}

impl Salvage {
    fn indexes(&self) -> Range<u64> {
        self.extent.first_index..self.extent.first_index + self.extent.locations.len() as u64
    }

    fn location(&self, index: u64) -> Option<Location> {
        self.extent.locations.get(index.checked_sub(self.extent.first_index)? as usize).copied()
    }
}

/// How far a spoilt entry has come.
enum Mend {
    /// No supply has come. This is the entry's place in the old file.
    Wanted(Location),
    Supplied(Bytes),
    /// The supply has been written, at this place in the new file.
    Written(Location),
}

impl Part {
    fn next(&self) -> u64 {
        self.first_index + self.written.len() as u64
    }

    pub fn until(&self) -> u64 {
        self.until
    }

    fn is_done(&self) -> bool {
        self.next() >= self.until
    }

    /// The entries still to come, if the first of them must be supplied.
    pub fn lacks(&self) -> Option<Range<u64>> {
        (self.is_stuck && !self.is_done()).then(|| self.next()..self.until)
    }

    /// The entries of the old file that it needs, in each run that the caller has yet to judge.
    pub fn unjudged(&self) -> impl Iterator<Item = Range<u64>> {
        let found =
            self.salvage.iter().filter(|it| it.proven_until.is_none()).map(Salvage::indexes);
        let needed = found.map(|it| it.start.max(self.first_index)..it.end.min(self.until));
        needed.filter(|it| !it.is_empty())
    }

    /// Where the old file's batches say that this entry lies.
    pub fn salvaged(&self, index: u64) -> Option<Location> {
        self.salvage.iter().find_map(|it| it.location(index))
    }

    /// Judges the run that has the entry `first`.
    pub fn prove_until(&mut self, first: u64, until: u64) {
        let run = self.salvage.iter_mut().filter(|it| it.indexes().contains(&first));
        run.for_each(|it| it.proven_until = Some(until));
        self.is_stuck = false;
    }

    fn is_proven(&self, index: u64) -> bool {
        self.salvage.iter().any(|it| it.indexes().contains(&index) && Some(index) < it.proven_until)
    }

    /// The spoilt entries that have not been supplied.
    fn wanted(&self) -> impl Iterator<Item = u64> {
        self.spoilt.iter().filter(|(_, it)| matches!(it, Mend::Wanted(_))).map(|(index, _)| *index)
    }

    pub fn wants(&self) -> impl Iterator<Item = Range<u64>> {
        self.wanted().take(MOST_WANTED).map(|index| index..index + 1).chain(self.lacks())
    }

    fn has_mends(&self) -> bool {
        self.spoilt.values().any(|it| matches!(it, Mend::Supplied(_)))
    }

    fn can_copy(&self) -> bool {
        self.has_mends() || !self.is_done() && !self.is_stuck
    }

    fn supply(&mut self, from: u64, mut entries: Vec<Bytes>) {
        if let Some(mend) = self.spoilt.get_mut(&from) {
            *mend = Mend::Supplied(entries.swap_remove(0));
            return;
        }
        entries.truncate((self.until - self.next()) as usize);
        (self.supplied, self.is_stuck) = (entries, false);
    }

    /// Adds the supplies for spoilt entries to the `draft` at `size`, so that they do not gather in memory.
    fn write_mends(
        &mut self,
        draft: &OpenFile,
        group: GroupId,
        size: &mut u64,
    ) -> Result<(), Error> {
        let (mut labelled, mut placed) = (Labelled::at(draft.name.number(), *size), Vec::new());
        for (&index, mend) in &self.spoilt {
            if let Mend::Supplied(entry) = mend {
                placed.push((index, labelled.push(group, index, Some(entry))));
            }
        }
        draft.overwrite(*size, &labelled.bytes)?;
        *size += labelled.bytes.len() as u64;
        for (index, location) in placed {
            self.spoilt.insert(index, Mend::Written(location));
            if let Some(copied) = self.written.get_mut((index - self.first_index) as usize) {
                *copied = location;
            }
        }
        Ok(())
    }

    /// Leaves out the entries that are no longer `kept`, and says whether there were any.
    pub fn narrow(&mut self, kept: Range<u64>) -> bool {
        let before = self.next()..self.until;
        self.until = self.until.min(kept.end);
        if kept.start > self.next() && !self.is_done() {
            let (spoilt, salvage) =
                (std::mem::take(&mut self.spoilt), std::mem::take(&mut self.salvage));
            *self = Self { spoilt, salvage, ..Self::from(kept.start.min(self.until)..self.until) };
        }
        self.spoilt.retain(|index, _| kept.contains(index));
        before != (self.next()..self.until)
    }
}

impl From<Range<u64>> for Part {
    fn from(Range { start: first_index, end: until }: Range<u64>) -> Self {
        let (written, supplied, spoilt) = Default::default();
        Self { first_index, written, supplied, until, is_stuck: false, spoilt, salvage: Vec::new() }
    }
}

impl Rewrite {
    pub fn new(segment: u64, ranges: impl Iterator<Item = (GroupId, Range<u64>)>) -> Self {
        let parts = ranges.map(|(group, range)| (group, range.into())).collect();
        Self {
            segment,
            size: 0,
            parts,
            is_pointless: false,
            keeps_old_file: false,
            has_looked_for_salvage: false,
        }
    }

    /// Makes this a rewrite of a file in which only these entries are wrong.
    pub fn mending(mut self, spoilt: Vec<Spoilt>) -> Self {
        for Spoilt { group, index, location } in spoilt {
            // A neighbour that was rewritten while this one's seal could not be read may have taken it over.
            let part = self.parts.get_mut(&group).filter(|it| index >= it.first_index);
            part.map(|part| part.spoilt.insert(index, Mend::Wanted(location)));
        }
        Self { is_pointless: true, has_looked_for_salvage: true, ..self }
    }

    /// Has the new file written even if no spoilt entry is supplied, for the sake of its labels.
    pub fn add_labels(&mut self) {
        self.is_pointless = false;
    }

    /// Whether the new file has this entry, or may yet get it from the old one's batches.
    pub fn may_salvage(&self, group: GroupId, index: u64) -> bool {
        let part = self.parts.get(&group).filter(|it| (it.first_index..it.until).contains(&index));
        part.is_some_and(|part| {
            let is_spoilt =
                part.spoilt.contains_key(&index) || part.is_stuck && index == part.next();
            !self.has_looked_for_salvage
                || part.unjudged().any(|it| it.contains(&index))
                || part.is_proven(index) && !is_spoilt
        })
    }

    fn look_for_salvage(&mut self, dir: &Dir) -> Result<(), Error> {
        let sealed = dir.open(FileName::Segment(self.segment)).and_then(Sealed::open);
        if unless_damaged(sealed)?.is_none()
            && let Some(file) = unless_damaged(dir.open_unchecked(FileName::Segment(self.segment)))?
            && let Some(mut found) = unless_damaged(runs(&file))?
        {
            if found.is_empty() {
                found = unless_damaged(label::runs(&file))?.unwrap_or_default();
            }
            for (group, part) in &mut self.parts {
                let runs = found.remove(group).into_iter().flatten();
                part.salvage = runs.map(|extent| Salvage { extent, proven_until: None }).collect();
            }
        }
        self.has_looked_for_salvage = true;
        Ok(())
    }

    /// The entries that it wants one by one, the groups that are held up, and the file while it is replaced.
    pub fn count(&self) -> usize {
        let each = |part: &Part| part.wanted().count() + usize::from(part.lacks().is_some());
        self.parts.values().map(each).sum::<usize>() + usize::from(!self.is_idle())
    }

    /// Takes at least one entry, from one that is wanted.
    pub fn supply(&mut self, group: GroupId, from: u64, entries: Vec<Bytes>) {
        self.parts.get_mut(&group).expect("it has a want").supply(from, entries);
        self.is_pointless = false;
    }

    /// Takes the first of these entries as spoilt, if they are what it lacks.
    pub fn go_on_without(&mut self, group: GroupId, entries: &Range<u64>) {
        let part = self.parts.get_mut(&group).filter(|it| it.lacks().as_ref() == Some(entries));
        if let Some(part) = part {
            let hole = Location::of_hole(group, entries.start, 0);
            part.spoilt.insert(entries.start, Mend::Wanted(hole));
            (part.is_stuck, self.keeps_old_file) = (false, true);
        }
    }

    /// Whether it only waits, and has begun no new file. With nothing left to want, one is still
    /// written, to leave out what was spoilt and is no longer kept.
    pub fn is_idle(&self) -> bool {
        self.is_pointless && self.parts.values().any(|part| !part.spoilt.is_empty())
    }

    pub fn is_complete(&self) -> bool {
        self.size > 0 && self.parts.values().all(|part| part.is_done() && !part.has_mends())
    }

    pub fn can_copy(&self) -> bool {
        !self.is_idle() && (self.size == 0 || self.parts.values().any(Part::can_copy))
    }

    /// Adds some entries of one group to the new file. A failure changes nothing here.
    pub fn copy(&mut self, dir: &Dir) -> Result<(), Error> {
        let (name, draft) = (FileName::Segment(self.segment), FileName::Draft(self.segment));
        if !self.has_looked_for_salvage {
            self.look_for_salvage(dir)?;
        }
        if self.size == 0 {
            let head = encode_empty_head(self.segment);
            dir.create(draft)?.write_at(0, &head)?;
            self.size = head.len() as u64;
        }
        let Some((&group, part)) = self.parts.iter_mut().find(|it| it.1.can_copy()) else {
            return Ok(());
        };
        if part.has_mends() {
            return part.write_mends(&dir.open(draft)?, group, &mut self.size);
        }
        let file = unless_damaged(dir.open_unchecked(name))?;
        let old = unless_damaged(dir.open(name).and_then(Sealed::open))?;
        let (mut labelled, mut locations) = (Labelled::at(self.segment, self.size), Vec::new());
        let (mut supplied, mut is_stuck) = (part.supplied.iter(), false);
        for index in part.next()..part.until {
            let given = supplied.next();
            if given.is_none() && labelled.bytes.len() as u64 >= STEP_BYTES {
                break;
            }
            let mut sound = |entry: Vec<u8>| labelled.push(group, index, Some(&entry));
            let placed = match (given, part.spoilt.get(&index), &old) {
                (_, Some(Mend::Written(location)), _) => Some(*location),
                (Some(entry), ..) => Some(sound(entry.to_vec())),
                (_, Some(&Mend::Wanted(location)), _) => {
                    let Location { offset, len, .. } = location;
                    let read = old.as_ref().map(|it| it.file.read(offset, len.into()));
                    Some(match read.map(unless_damaged).transpose()?.flatten() {
                        Some(kept) => {
                            labelled.push_as_it_is(Spoilt { group, index, location }, &kept)
                        }
                        None => labelled.push(group, index, None),
                    })
                }
                (.., Some(old)) => unless_damaged(old.entry(group, index))?.map(sound),
                (.., None) => match part
                    .salvaged(index)
                    .filter(|_| part.is_proven(index))
                    .zip(file.as_ref())
                {
                    Some((was, file)) => unless_damaged(was.read(file, group, index))?.map(sound),
                    None => None,
                },
            };
            let Some(location) = placed else {
                is_stuck = true;
                break;
            };
            locations.push(location);
        }
        dir.open(draft)?.overwrite(self.size, &labelled.bytes)?;
        self.size += labelled.bytes.len() as u64;
        part.written.extend(locations);
        (part.supplied, part.is_stuck) = (Vec::new(), is_stuck);
        Ok(())
    }

    /// Seals the new file, and puts it in place of the old one.
    pub fn install(&self, dir: &Dir) -> Result<(), Error> {
        let (name, draft) = (FileName::Segment(self.segment), FileName::Draft(self.segment));
        let extent = |part: &Part| Extent {
            first_index: part.first_index,
            locations: part.written.clone().into(),
        };
        let extents: Extents = self.parts.iter().map(|(id, part)| (*id, extent(part))).collect();
        let seal = encode_seal(self.segment, self.size, &extents, dir.mark_of(name));
        let file = dir.open(draft)?;
        file.file.truncate(self.size)?;
        file.overwrite(self.size, &seal)?;
        if self.keeps_old_file || dir.disowned().contains(&name) {
            aside::link(dir, name, &format!("{}.aside", dir.path_of(name)))?;
        }
        // The old twin must never be laid over the new file.
        dir.remove(FileName::Twin(self.segment))?;
        dir.sync()?;
        dir.disk.rename(&dir.path_of(draft), &dir.path_of(name))?;
        dir.disowned().remove(&name);
        dir.unread.forget_file(name);
        dir.sync()?;
        write_twin_without_batches(dir, self.segment, self.size, seal)
    }
}
