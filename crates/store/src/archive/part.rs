//! How the archive is read in the order in which it was written: as [`Part`]s.
//!
//! Nothing outside this module sees runs. A checkpoint writes one, but a repair may spread its records
//! over several, a copied volume may end with runs of the next, and format 1 did not say whose a run was.

use super::volume::{PlacedRun, Volume, list_runs, read_fences, search_run};
use super::{Key, Run, Search};
use crate::Error;
use crate::files::{Dir, FileName, OpenFile};
use std::sync::Arc;

/// Every record that the checkpoints after the previous part archived, up to the one at [`Part::index`].
///
/// That is all that it promises. It is usually one checkpoint's, but may be those of a whole file. The
/// records come in any order, and among them may be repeats, and records of earlier or later parts.
pub struct Part {
    /// The index of the part's last checkpoint. It rises from each part to the next.
    pub index: u64,
    content: Content,
}

enum Content {
    Stored(OpenFile, Vec<PlacedRun>),
    Queued(Arc<Run>),
}

impl Part {
    pub(crate) fn queued(index: u64, run: Arc<Run>) -> Self {
        Self { index, content: Content::Queued(run) }
    }

    /// The parts of one volume, oldest first.
    pub(crate) fn all_in(dir: &Dir, volume: &Volume) -> Result<Vec<Self>, Error> {
        let file = dir.open(FileName::Volume(volume.number))?;
        let (runs, is_all) = list_runs(&file, volume)?;
        if !is_all {
            return Err(file.damaged("its runs cannot be listed"));
        }
        let part = |runs: &[PlacedRun]| Self {
            index: runs[0].index,
            content: Content::Stored(file.clone(), runs.to_vec()),
        };
        Ok(runs.chunk_by(|a, b| a.index == b.index).map(part).collect())
    }

    /// Visits each key and value. Blocks on the disk, and holds one block in memory at a time.
    pub fn read(&self, mut visit: impl FnMut(&Key, &[u8])) -> Result<(), Error> {
        let mut visit_all = |run: &Run| run.records().for_each(|(key, value)| visit(key, value));
        match &self.content {
            Content::Queued(run) => visit_all(run),
            Content::Stored(file, runs) => {
                for run in runs {
                    file.file.prefetch(run.fences_offset, run.size);
                    for fence in read_fences(file, run.fences_offset)? {
                        visit_all(&fence.read_block(file)?);
                    }
                }
            }
        }
        Ok(())
    }

    pub(crate) fn search(&self, search: &mut Search) -> Result<(), Error> {
        match &self.content {
            Content::Queued(run) => search.offer_run(run),
            Content::Stored(file, runs) => {
                for run in runs {
                    search_run(file, &run.stamps, run.fences_offset, search)?;
                }
            }
        }
        Ok(())
    }
}
