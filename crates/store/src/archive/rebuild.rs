//! Replaces a damaged volume by a new one with the same [parts](super::Part): its good blocks, and
//! supplied records for the others.
//!
//! A peer's volumes may be cut elsewhere and hold another encoding, so what is lost is named by its
//! part, keys and stamps rather than by bytes. One part is finished before the next is begun.

use super::volume::{Closing, PlacedRun, add_run, close_volume, list_runs, read_fences};
use super::{KEY_BYTES, Key, Run, Stamps, Volume};
use crate::files::{Dir, FileName, OpenFile};
use crate::{Error, unless_damaged};

pub struct Rebuild {
    pub old: Volume,
    pub new: Volume,
    /// The part under way is that of the checkpoints after the first of these indexes, up to the second.
    pub part: (u64, u64),
    /// The old runs still to copy, the newest first, once they have been listed.
    runs: Option<Vec<PlacedRun>>,
    /// Whether the old volume goes on past `runs`, and cannot be followed there.
    has_unlisted_runs: bool,
    /// What the part under way still lacks.
    pub gaps: Vec<Gap>,
    supplied: Run,
}

/// The lost records are among those with these stamps and with keys in `low..=high`.
pub struct Gap {
    pub stamps: Stamps,
    pub low: Key,
    pub high: Key,
}

impl Gap {
    fn whole(stamps: &Stamps) -> Self {
        Self { stamps: stamps.clone(), low: [0; KEY_BYTES], high: [u8::MAX; KEY_BYTES] }
    }
}

impl Rebuild {
    /// Begins to rebuild `old` as the volume `number`. `after` is the index at which the volume before `old` ends.
    pub fn new(old: Volume, after: u64, number: u64) -> Self {
        Self {
            old,
            new: Volume::new(number),
            part: (0, after),
            runs: None,
            has_unlisted_runs: false,
            gaps: Vec::new(),
            supplied: Run::new(),
        }
    }

    /// Whether there is anything to do but wait for records.
    pub fn has_work(&self) -> bool {
        !self.supplied.is_empty() || self.gaps.is_empty()
    }

    /// Takes records for a gap, which is then filled up to `next`, or wholly.
    pub fn supply(&mut self, gap: usize, records: &Run, next: Option<Key>) {
        // The gap's last key is the first of a good block.
        let lost = records.records().filter(|(key, _)| **key != self.gaps[gap].high);
        lost.for_each(|(key, value)| self.supplied.push(key, value));
        match next {
            Some(next) => self.gaps[gap].low = next,
            None => drop(self.gaps.remove(gap)),
        }
    }

    /// Writes one more run, and says whether the new volume is finished. A failure changes nothing here.
    pub fn step(&mut self, dir: &Dir) -> Result<bool, Error> {
        let old = unless_damaged(dir.open(FileName::Volume(self.old.number)))?;
        if self.runs.is_none() {
            let listed = old.as_ref().map(|file| list_runs(file, &self.old)).transpose()?;
            let (runs, is_all) = listed.unwrap_or_default();
            (self.runs, self.has_unlisted_runs) = (Some(runs.into_iter().rev().collect()), !is_all);
        }
        let add = |index, run: &Run| match run.is_empty() {
            true => Ok(self.new.clone()),
            false => add_run(dir, &self.new, index, run, Closing::Never),
        };
        if !self.supplied.is_empty() {
            self.new = add(self.part.1, &self.supplied)?;
            self.supplied = Run::new();
        } else if let Some(runs) = &mut self.runs
            && let Some(placed) = runs.last()
        {
            let ((run, gaps), index) = (salvage(old.as_ref(), placed)?, placed.index);
            (self.new, self.gaps) = (add(index, &run)?, gaps);
            runs.pop();
            self.go_on_to(index);
        } else if std::mem::take(&mut self.has_unlisted_runs) {
            self.gaps.push(Gap::whole(&self.old.stamps));
            self.go_on_to(self.old.last_index);
        } else {
            if self.new.size > 0 && self.new.has_room() && !self.old.has_room() {
                self.new = close_volume(dir, &self.new)?;
            }
            dir.sync()?;
            self.new.last_index = self.old.last_index;
            return Ok(true);
        }
        Ok(false)
    }

    fn go_on_to(&mut self, index: u64) {
        // A volume may begin with runs that the one before it has too.
        if index != self.part.1 {
            self.part = (if self.part.1 < index { self.part.1 } else { 0 }, index);
        }
    }
}

/// The records in a run's good blocks, and what the others held.
fn salvage(file: Option<&OpenFile>, placed: &PlacedRun) -> Result<(Run, Vec<Gap>), Error> {
    let PlacedRun { stamps, fences_offset, .. } = placed;
    let fences = file.map(|file| unless_damaged(read_fences(file, *fences_offset))).transpose()?;
    let (Some(file), Some(fences)) = (file, fences.flatten()) else {
        return Ok((Run::new(), vec![Gap::whole(stamps)]));
    };
    let (mut run, mut gaps) = (Run::new(), Vec::new());
    for (at, fence) in fences.iter().enumerate() {
        let high = fences.get(at + 1).map_or([u8::MAX; KEY_BYTES], |next| next.key);
        match unless_damaged(fence.read_block(file))? {
            Some(block) => run.0.extend(block.0),
            None => gaps.push(Gap { stamps: stamps.clone(), low: fence.key, high }),
        }
    }
    Ok((run, gaps))
}
