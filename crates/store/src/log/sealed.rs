//! Sealed segments: the index that ends each one, and how an old entry is found.
//!
//! ```text
//! seal     = location... frame(directory mark?) directory_offset:u64
//! location = offset:u64 length:u32 checksum:u32
//! ```
//!
//! Locations have one size, so only those wanted are read. The directory says where each group's are.

use super::Location;
use crate::catalog::{Extents, Span};
use crate::files::{Dir, FileName, OpenFile, encode, u32_at, u64_at};
use crate::{Error, GroupId, marks, unless_damaged};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

const LOCATION_BYTES: u64 = 16;
const MAX_OPEN_SEGMENTS: usize = 16;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Table {
    first_index: u64,
    count: u32,
    offset: u64,
}

impl Table {
    fn indexes(self) -> Range<u64> {
        self.first_index..self.first_index + u64::from(self.count)
    }
}

type Directory = BTreeMap<GroupId, Table>;

/// The seal of a segment whose batches end at `start`. One that replaces a marked file is given its `mark`.
pub fn encode_seal(segment: u64, start: u64, extents: &Extents, mark: Option<u64>) -> Vec<u8> {
    let (mut seal, mut directory) = lay_out(start, extents);
    directory.extend(mark.iter().flat_map(encode));
    let directory_offset = start + seal.len() as u64;
    FileName::Segment(segment).put_frame(&mut seal, start, &directory);
    seal.extend(directory_offset.to_le_bytes());
    seal
}

/// The mark that a segment with these extents has once it is sealed, unless it is given another.
pub fn mark_once_sealed(start: u64, extents: &Extents) -> u64 {
    marks::of_frame(&lay_out(start, extents).1)
}

/// The locations, and the directory.
fn lay_out(start: u64, extents: &Extents) -> (Vec<u8>, Vec<u8>) {
    let (mut seal, mut directory) = (Vec::new(), Directory::new());
    for (&group, extent) in extents {
        let (first_index, count) = (extent.first_index, extent.locations.len() as u32);
        directory.insert(group, Table { first_index, count, offset: start + seal.len() as u64 });
        for location in extent.locations.iter() {
            seal.extend(location.offset.to_le_bytes());
            seal.extend(location.len.to_le_bytes());
            seal.extend(location.checksum.to_le_bytes());
        }
    }
    (seal, encode(&directory))
}

pub struct Sealed {
    pub file: OpenFile,
    pub mark: u64,
    directory: Directory,
    directory_offset: u64,
}

impl Sealed {
    pub fn open(file: OpenFile) -> Result<Self, Error> {
        let trailer_offset = file.file.size()?.saturating_sub(8);
        let offset = u64_at(&file.read(trailer_offset, 8)?, 0);
        let (directory, end) = file.frame(offset)?;
        // An unsealed segment can end in a caller's bytes, and those may point at some other frame.
        if end != trailer_offset {
            return Err(file.damaged("it does not end with its index"));
        }
        let (parsed, rest) = postcard::take_from_bytes(&directory)
            .map_err(|why| file.unreadable(format_args!("its directory: {why}")))?;
        let mark =
            if rest.is_empty() { marks::of_frame(&directory) } else { file.parse(offset, rest)? };
        Ok(Self { directory: parsed, directory_offset: offset, mark, file })
    }

    /// Where the batches end and the seal begins.
    pub fn start(&self) -> u64 {
        self.directory.values().map(|table| table.offset).fold(self.directory_offset, u64::min)
    }

    /// The entries that it holds of each group.
    pub fn ranges(&self) -> impl Iterator<Item = (GroupId, Range<u64>)> {
        self.directory.iter().map(|(group, table)| (*group, table.indexes()))
    }

    pub fn indexes(&self, group: GroupId) -> Result<Range<u64>, Error> {
        self.table(group).map(Table::indexes)
    }

    pub fn entry(&self, group: GroupId, index: u64) -> Result<Vec<u8>, Error> {
        self.locations(group, index, 1)?[0].read(&self.file, group, index)
    }

    fn table(&self, group: GroupId) -> Result<Table, Error> {
        let absent = || self.file.damaged(format_args!("its index lacks group {group}"));
        self.directory.get(&group).copied().ok_or_else(absent)
    }

    /// The locations of the entries from `from` on: at least one, and at most `limit`.
    pub fn locations(&self, group: GroupId, from: u64, limit: u64) -> Result<Vec<Location>, Error> {
        let table = self.table(group)?;
        let skip = from.checked_sub(table.first_index).filter(|skip| *skip < table.count.into());
        let skip = skip.ok_or_else(|| self.file.damaged(format_args!("its index lacks {from}")))?;
        let count = limit.min(u64::from(table.count) - skip);
        let offset = table.offset.saturating_add(skip * LOCATION_BYTES);
        let bytes = self.file.read(offset, count * LOCATION_BYTES)?;
        let parse = |bytes| Location {
            offset: u64_at(bytes, 0),
            len: u32_at(bytes, 8),
            checksum: u32_at(bytes, 12),
        };
        Ok(bytes.chunks_exact(LOCATION_BYTES as usize).map(parse).collect())
    }
}

/// Keeps the most recently used sealed segments open. Clones share them.
#[derive(Clone)]
pub struct SealedCache {
    pub dir: Dir,
    recent: Arc<Mutex<VecDeque<Arc<Sealed>>>>,
}

impl SealedCache {
    pub fn new(dir: Dir) -> Self {
        Self { dir, recent: Arc::default() }
    }

    pub fn get(&self, segment: u64) -> Result<Arc<Sealed>, Error> {
        let name = FileName::Segment(segment);
        let known = self.recent().iter().find(|sealed| sealed.file.name == name).cloned();
        let sealed = match known {
            Some(sealed) => sealed,
            None => Arc::new(Sealed::open(self.dir.open(name)?)?),
        };
        let mut recent = self.recent();
        recent.retain(|other| other.file.name != name);
        recent.truncate(MAX_OPEN_SEGMENTS - 1);
        recent.push_front(sealed.clone());
        Ok(sealed)
    }

    fn recent(&self) -> MutexGuard<'_, VecDeque<Arc<Sealed>>> {
        self.recent.lock().expect("no thread panics while it holds the cache")
    }

    /// A group's entries in a segment, unless its seal is damaged.
    pub fn indexes(&self, segment: u64, group: GroupId) -> Result<Option<Range<u64>>, Error> {
        unless_damaged(self.get(segment).and_then(|it| it.indexes(group)))
    }

    /// The last segment of `span`, up to `newest`, whose entries start at or before `index`.
    ///
    /// The search steps around damaged seals, so that they hide only their own entries.
    pub fn find(&self, span: &Span, newest: u64, group: GroupId, index: u64) -> Result<u64, Error> {
        let (mut low, mut high) = (*span.segments.start(), newest.min(*span.segments.end()));
        let mut damaged = None;
        while low < high {
            let middle = high - (high - low) / 2;
            let mut probe = middle;
            let indexes = loop {
                match self.indexes(probe, group)? {
                    Some(indexes) => break indexes,
                    None => damaged = Some(probe),
                }
                if probe == low {
                    break 0..0;
                }
                probe -= 1;
            };
            if indexes.contains(&index) {
                return Ok(probe);
            } else if indexes.start <= index {
                low = middle;
            } else {
                high = probe.saturating_sub(1).max(low);
            }
        }
        match damaged {
            Some(segment) if !self.indexes(low, group)?.is_some_and(|it| it.contains(&index)) => {
                Err(self.dir.damaged(FileName::Segment(segment), "its seal cannot be read"))
            }
            _ => Ok(low),
        }
    }
}
