//! The disk work behind one batch.

use super::twin::{Record, Records};
use super::{Batch, sealed::encode_seal};
use crate::catalog::{Catalog, Extents, encode_catalog};
use crate::files::{Dir, FileName, preamble};
use crate::roll::Roll;
use crate::{File, aside, checkpoint};
use bytes::Bytes;
use std::{io, ops::Range, sync::Arc};

/// The start of a segment: the preamble, and a frame with the catalog. `roll` is the catalog's newest.
///
/// Also counts the items that it holds because the roll lacks them.
pub fn encode_head(segment: u64, catalog: &Catalog, roll: &Roll) -> (Vec<u8>, usize) {
    let (payload, items) = match catalog.rolls {
        Some(rolls) => roll.encode_head(catalog, rolls),
        None => (encode_catalog(catalog), 0),
    };
    let mut head = preamble();
    FileName::Segment(segment).put_frame(&mut head, 0, &payload);
    (head, items)
}

/// The start of a new store's first segment.
pub fn encode_first_head(segment: u64) -> Vec<u8> {
    encode_head(segment, &Catalog::default(), &Roll::default()).0
}

/// The start of a segment that has no batches, because it was rewritten or copied from a peer.
pub fn encode_empty_head(segment: u64) -> Vec<u8> {
    let mut head = preamble();
    FileName::Segment(segment).put_frame(&mut head, 0, &[]);
    head
}

/// What to reserve when a segment grows over `added`: up to a quarter of its size, once in a while.
/// A sync that has to find space costs a quarter more CPU.
pub fn reservation(added: Range<u64>, limit: u64) -> Range<u64> {
    let step = (added.end / 16).next_power_of_two().clamp(64 << 10, 4 << 20);
    let is_due = added.start / step != added.end / step;
    if is_due { added.start..limit.min(added.end + 2 * step) } else { 0..0 }
}

/// Everything that one write job does. Running it again after a failure is harmless.
pub struct Write {
    /// The file of the batch's segment, unless the store is new and has none.
    pub tail: Option<Arc<dyn File>>,
    /// Received checkpoints, by file number, that the batch names.
    pub bases: Vec<(u64, Bytes)>,
    /// Where to keep the store as it is before the batch.
    pub aside: Option<String>,
    pub batch: Batch,
    /// The batch's record for the twin.
    pub record: Records,
    pub is_cached: bool,
    /// Space to set aside for later batches.
    pub reserve: Range<u64>,
    pub rollover: Option<Rollover>,
}

/// Ends the batch's segment and starts the next.
pub struct Rollover {
    pub extents: Extents,
    pub next: u64,
    pub next_head: Vec<u8>,
}

impl Write {
    /// Makes the batch durable, and returns the file of the tail segment.
    pub fn run(&self, dir: &Dir) -> io::Result<Arc<dyn File>> {
        let (&Batch { segment, offset, .. }, bytes) = (&self.batch, self.batch.bytes());
        let tail = match &self.tail {
            Some(tail) => tail.clone(),
            None => create_segment(dir, segment, &encode_first_head(segment))?,
        };
        if let Some(to) = &self.aside {
            aside::keep(dir, &*tail, FileName::Segment(segment), offset, to)?;
        }
        for (number, state) in &self.bases {
            checkpoint::write(dir, *number, state)?;
            dir.sync()?;
        }
        if !self.reserve.is_empty() {
            tail.reserve(self.reserve.start, self.reserve.end - self.reserve.start);
        }
        match self.is_cached {
            true => tail.write_at(offset, bytes)?,
            false => tail.append(offset, bytes)?,
        }
        tail.sync()?;
        self.record.write(dir)?;

        let Some(rollover) = &self.rollover else { return Ok(tail) };
        // The successor comes first, so a sealed segment with none proves that one was lost.
        let next = create_segment(dir, rollover.next, &rollover.next_head)?;
        let end = self.batch.end();
        let seal = encode_seal(segment, end, &rollover.extents, None);
        tail.append(end, &seal)?;
        tail.truncate(end + seal.len() as u64)?;
        tail.sync()?;
        let seal = Record::Seal { offset: end, bytes: seal.into() };
        self.record.next().and(&seal).write_if_spared(dir)?;
        Ok(next)
    }
}

/// A segment gets its name only once its head is durable, so a bad head is always damage.
fn create_segment(dir: &Dir, segment: u64, head: &[u8]) -> io::Result<Arc<dyn File>> {
    let (draft, name) = (FileName::Draft(segment), FileName::Segment(segment));
    let file = dir.create(draft)?;
    file.append(0, head)?;
    file.sync()?;
    let records = Records::of_head(segment, head.into());
    // An earlier try may have begun the record of a batch, which must go before that batch does.
    if records.has_twin(dir)? {
        records.write_as_last(dir)?;
    }
    dir.disk.rename(&dir.path_of(draft), &dir.path_of(name))?;
    dir.sync()?;
    records.write_as_last(dir)?;
    Ok(file)
}
