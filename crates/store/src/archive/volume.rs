//! A volume file: the preamble, then runs, oldest first.
//!
//! ```text
//! run = frame(header) frame(fences) frame(block)...
//! ```
//!
//! A block is a few sorted records. The fences are packed like records too: each has a block's first
//! key, and its offset after the fences. Only the length that the log vouches for is ever read, so a
//! crash while a run is added leaves nothing to repair.

use super::{Run, Search, Stamps, stamp};
use crate::Error;
use crate::files::{Dir, FRAME_HEADER_BYTES, Name, OpenFile, PREAMBLE_BYTES, encode, preamble};
use serde::{Deserialize, Serialize};
use std::io;

const BLOCK_BYTES: usize = 16 << 10;
const MAX_VOLUME_BYTES: u64 = 256 << 20;
/// A search reads the header of every run in a volume that it cannot skip.
const MAX_VOLUME_RUNS: u32 = 256;

/// What the log records about a volume.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Volume {
    pub number: u64,
    pub size: u64,
    /// The index of the checkpoint that added the newest run.
    pub last_index: u64,
    runs: u32,
    stamps: Stamps,
}

#[derive(Serialize, Deserialize)]
struct RunHeader {
    stamps: Stamps,
    /// The bytes of the fences and blocks.
    size: u64,
}

impl Volume {
    pub fn new(number: u64) -> Self {
        Self { number, ..Self::default() }
    }

    pub fn has_room(&self) -> bool {
        self.size < MAX_VOLUME_BYTES && self.runs < MAX_VOLUME_RUNS
    }
}

/// Sorts `run`, adds it to `volume` and syncs the file. The caller syncs the directory.
pub fn append_run(dir: &Dir, volume: &Volume, index: u64, run: &Run) -> io::Result<Volume> {
    let mut records: Vec<_> = run.records().collect();
    records.sort_by_key(|(key, _)| *key);
    records.dedup_by_key(|(key, _)| *key);
    let stamps = Stamps::covering(records.iter().map(|(key, _)| stamp(key)));

    let (mut blocks, mut fences, mut blocks_size) = (Vec::new(), Run::new(), 0u64);
    let mut records = records.into_iter().peekable();
    while let Some((first_key, _)) = records.peek() {
        fences.push(first_key, &blocks_size.to_le_bytes());
        let mut block = Run(Vec::with_capacity(2 * BLOCK_BYTES));
        while let Some((key, value)) = records.next_if(|_| block.size() < BLOCK_BYTES) {
            block.push(key, value);
        }
        blocks_size += FRAME_HEADER_BYTES + block.size() as u64;
        blocks.push(block);
    }
    let size = FRAME_HEADER_BYTES + fences.size() as u64 + blocks_size;
    let header = RunHeader { stamps, size };

    let name = Name::Volume(volume.number);
    let (file, mut buffer) = match volume.size {
        0 => (dir.create(name)?, preamble()),
        _ => (dir.disk.open(&dir.path_of(name))?, Vec::new()),
    };
    name.put_frame(&mut buffer, volume.size, &encode(&header));
    buffer.reserve(size as usize);
    for part in [fences].into_iter().chain(blocks) {
        name.put_frame(&mut buffer, volume.size, &part.0);
    }
    file.write_at(volume.size, &buffer)?;
    file.sync()?;
    Ok(Volume {
        number: volume.number,
        size: volume.size + buffer.len() as u64,
        last_index: index,
        runs: volume.runs + 1,
        stamps: volume.stamps.union(&header.stamps),
    })
}

pub fn search_volume(dir: &Dir, volume: &Volume, search: &mut Search) -> Result<(), Error> {
    if !search.may_want(&volume.stamps) {
        return Ok(());
    }
    let file = dir.open(Name::Volume(volume.number))?;
    let mut offset = PREAMBLE_BYTES;
    while offset < volume.size && search.may_want(&volume.stamps) {
        let (header, fences_offset): (RunHeader, _) = file.decode(offset)?;
        if search.may_want(&header.stamps) {
            search_run(&file, fences_offset, search)?;
        }
        offset = fences_offset.saturating_add(header.size);
    }
    Ok(())
}

fn search_run(file: &OpenFile, fences_offset: u64, search: &mut Search) -> Result<(), Error> {
    let (fences, blocks_offset) = file.frame(fences_offset)?;
    let fences = Run(fences);
    let fences: Vec<_> = fences.records().collect();
    let first = fences.partition_point(|(key, _)| **key <= search.low).saturating_sub(1);
    for &(key, offset) in &fences[first..] {
        if *key > search.high {
            break;
        }
        let offset = offset.try_into().map_err(|_| file.damaged("a fence is malformed"))?;
        let (block, _) = file.frame(blocks_offset.saturating_add(u64::from_le_bytes(offset)))?;
        search.offer_run(&Run(block));
    }
    Ok(())
}
