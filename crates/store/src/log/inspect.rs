//! Checks every byte of a segment, and puts right what the segment itself can show.
//!
//! The batches and the seal each say where every entry lies and what its checksum is. So a seal is
//! rebuilt from the batches, and an entry is overwritten only at a place that its batch vouches for.

use super::batch::{self, Spoilt};
use super::recover::{head_or_rebuild, read_head};
use super::sealed::{Sealed, encode_seal};
use crate::catalog::Catalog;
use crate::files::{FileName, OpenFile, PREAMBLE_BYTES, u64_at};
use crate::repair::{STEP_BYTES, Tally};
use crate::{Error, unless_damaged};

/// How far the check of one segment has come. [`Error::Damaged`] means that it must be rewritten.
#[derive(Default)]
pub enum Walk {
    #[default]
    Starting,
    Batches {
        offset: u64,
        catalog: Catalog,
        spoilt: Vec<Spoilt>,
    },
    /// A rewritten segment has only entries and a seal.
    Entries {
        /// The last in the file comes first, so that the file is read once from end to end.
        left: Vec<Spoilt>,
        spoilt: Vec<Spoilt>,
    },
}

impl Walk {
    /// Checks a little more. At the end it returns the spoilt entries.
    ///
    /// `tail_end` is where the durable batches end, if the segment has no seal yet.
    pub fn step(
        &mut self,
        file: &OpenFile,
        tail_end: Option<u64>,
        tally: &mut Tally,
    ) -> Result<Option<Vec<Spoilt>>, Error> {
        if let Self::Starting = self {
            *self = Self::start(file, tally)?;
        }
        match self {
            Self::Starting => unreachable!("it has started"),
            Self::Batches { offset, catalog, spoilt } => {
                while tally.bytes < STEP_BYTES {
                    if tail_end.is_some_and(|end| *offset >= end) {
                        return Ok(Some(std::mem::take(spoilt)));
                    }
                    let Some(batch) = next_batch(file, *offset, tally)? else {
                        if tail_end.is_some() {
                            return Err(file.damaged("a batch is corrupt"));
                        }
                        check_seal(file, *offset, catalog, tally)?;
                        return Ok(Some(std::mem::take(spoilt)));
                    };
                    for (group, change) in &batch.changes {
                        catalog.apply(*group, change).map_err(|rule| file.unreadable(rule))?;
                    }
                    spoilt.extend(batch.spoilt);
                    tally.bytes += batch.end - *offset;
                    *offset = batch.end;
                }
                Ok(None)
            }
            Self::Entries { left, spoilt } => {
                while let Some(entry @ Spoilt { group, index, location }) = left.pop() {
                    if unless_damaged(location.read(file, group, index))?.is_none() {
                        spoilt.push(entry);
                    }
                    tally.bytes += u64::from(location.len);
                    if tally.bytes >= STEP_BYTES {
                        return Ok(None);
                    }
                }
                Ok(Some(std::mem::take(spoilt)))
            }
        }
    }

    fn start(file: &OpenFile, tally: &mut Tally) -> Result<Self, Error> {
        if unless_damaged(file.frame(PREAMBLE_BYTES))?.is_some_and(|(head, _)| head.is_empty()) {
            let (sealed, mut left) = (Sealed::open(file.clone())?, Vec::new());
            for (group, indexes) in sealed.ranges().filter(|(_, indexes)| !indexes.is_empty()) {
                let located =
                    indexes.clone().zip(sealed.locations(group, indexes.start, u64::MAX)?);
                left.extend(located.map(|(index, location)| Spoilt { group, index, location }));
            }
            left.sort_unstable_by_key(|it| std::cmp::Reverse(it.location.offset));
            return Ok(Self::Entries { left, spoilt: Vec::new() });
        }
        let (head, was_rebuilt) = head_or_rebuild(file)?;
        tally.corrected += u64::from(was_rebuilt);
        Ok(Self::Batches { offset: head.end, catalog: head.catalog, spoilt: Vec::new() })
    }
}

fn next_batch(
    file: &OpenFile,
    offset: u64,
    tally: &mut Tally,
) -> Result<Option<batch::Found>, Error> {
    if let Some(batch) = unless_damaged(batch::read(file, offset))? {
        return Ok(Some(batch));
    }
    let corrected = batch::correct(file, offset)?;
    tally.corrected += u64::from(corrected.is_some());
    Ok(corrected)
}

/// Compares the seal with what the batches up to `end` call for, and replaces it if they are all.
fn check_seal(
    file: &OpenFile,
    end: u64,
    catalog: &mut Catalog,
    tally: &mut Tally,
) -> Result<(), Error> {
    let segment = file.name.number();
    let seal = encode_seal(segment, end, &catalog.seal(segment));
    let (size, sealed_size) = (file.file.size()?, end + seal.len() as u64);
    let found = unless_damaged(file.read(end, seal.len() as u64))?;
    tally.bytes += seal.len() as u64;
    if found.as_ref() == Some(&seal) && size == sealed_size {
        return Ok(());
    }
    // No batch was missed if the directory or the trailer is where it should be, or if the next
    // segment starts from this very catalog.
    let trailer = seal.len() - 8;
    let directory = (u64_at(&seal, trailer) - end) as usize;
    let ends_here = found.is_some_and(|found| {
        [directory..trailer, trailer..seal.len()]
            .into_iter()
            .any(|it| found[it.clone()] == seal[it])
    });
    let next_head = || read_head(&file.dir.open(FileName::Segment(segment + 1))?);
    if !ends_here && next_head()?.catalog.groups != catalog.groups {
        return Err(file.damaged(format_args!("the batch at offset {end} is corrupt")));
    }
    file.overwrite(end, &seal)?;
    file.file.truncate(sealed_size)?;
    file.file.sync()?;
    tally.corrected += 1;
    Ok(())
}
