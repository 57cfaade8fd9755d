//! Replaces a damaged volume by a new one: its good blocks, and supplied records for the others.
//!
//! A peer's volumes may be cut at other runs and hold another encoding, so what is lost is named by
//! keys and stamps rather than by bytes. That can bring records of neighbouring runs too, which is
//! harmless: a key that is archived twice is read once.

use super::volume::{Closing, add_run, close_volume, read_directory, read_fences, walk_runs};
use super::{KEY_BYTES, Key, Run, Stamps, Volume};
use crate::files::{Dir, FileName, OpenFile};
use crate::{Error, unless_damaged};

pub struct Rebuild {
    pub old: Volume,
    pub new: Volume,
    /// The old runs still to copy, the newest first, once they have been listed.
    runs: Option<Vec<(Stamps, u64)>>,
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
    pub fn new(old: Volume, number: u64) -> Self {
        Self { old, new: Volume::new(number), runs: None, gaps: Vec::new(), supplied: Run::new() }
    }

    /// Whether there is anything to do but wait for records.
    pub fn has_work(&self) -> bool {
        self.runs.as_ref().is_none_or(|runs| !runs.is_empty())
            || !self.supplied.is_empty()
            || self.gaps.is_empty()
    }

    /// Takes records for a gap, which is then filled up to `next`, or wholly.
    pub fn supply(&mut self, gap: usize, records: &Run, next: Option<Key>) {
        records.records().for_each(|(key, value)| self.supplied.push(key, value));
        match next {
            Some(next) => self.gaps[gap].low = next,
            None => drop(self.gaps.remove(gap)),
        }
    }

    /// Writes one more run, and says whether the new volume is finished. A failure changes nothing here.
    pub fn step(&mut self, dir: &Dir) -> Result<bool, Error> {
        let old = unless_damaged(dir.open(FileName::Volume(self.old.number)))?;
        if self.runs.is_none() {
            let (runs, is_all) = list_runs(old.as_ref(), &self.old)?;
            self.gaps.extend((!is_all).then(|| Gap::whole(&self.old.stamps)));
            self.runs = Some(runs.into_iter().rev().collect());
        }
        let add = |run: &Run| match run.is_empty() {
            true => Ok(self.new.clone()),
            false => add_run(dir, &self.new, self.old.last_index, run, Closing::Never),
        };
        if let Some(runs) = &mut self.runs
            && let Some((stamps, fences_offset)) = runs.last()
        {
            let (run, gaps) = salvage(old.as_ref(), stamps, *fences_offset)?;
            self.new = add(&run)?;
            self.gaps.extend(gaps);
            runs.pop();
        } else if !self.supplied.is_empty() {
            self.new = add(&self.supplied)?;
            self.supplied = Run::new();
        } else if self.gaps.is_empty() {
            if self.new.size > 0 && self.new.has_room() && !self.old.has_room() {
                self.new = close_volume(dir, &self.new)?;
            }
            dir.sync()?;
            return Ok(true);
        }
        Ok(false)
    }
}

/// The runs that can be found, and whether they are all.
fn list_runs(
    file: Option<&OpenFile>,
    volume: &Volume,
) -> Result<(Vec<(Stamps, u64)>, bool), Error> {
    let Some(file) = file else { return Ok((Vec::new(), false)) };
    if let Some(runs) = unless_damaged(read_directory(file, volume))? {
        return Ok((runs, true));
    }
    let mut runs = Vec::new();
    let is_all = unless_damaged(walk_runs(file, volume, &mut runs))?.is_some();
    Ok((runs, is_all))
}

/// The records in a run's good blocks, and what the others held.
fn salvage(
    file: Option<&OpenFile>,
    stamps: &Stamps,
    fences_offset: u64,
) -> Result<(Run, Vec<Gap>), Error> {
    let fences = file.map(|file| unless_damaged(read_fences(file, fences_offset))).transpose()?;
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
