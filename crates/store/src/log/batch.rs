//! A batch: the unit that one write makes durable, and that recovery keeps or drops whole.
//!
//! ```text
//! batch = "QRTB" size:u64 checksum:u32 entries frame(changes)
//! ```
//!
//! `size` covers the entries. The changes hold each entry's place and checksum, so every byte is
//! hashed once, and an entry can later be verified without the rest of its batch.

use super::twin::Record;
use crate::catalog::Change;
use crate::disk::BLOCK;
use crate::files::{FRAME_HEADER_BYTES, FileName, OpenFile, checksum, u32_at, u64_at};
use crate::{Error, GroupId, MAX_ENTRY_BYTES, correct, unless_damaged};
use bytes::Bytes;
use quorate_planted::planted;
use serde::{Deserialize, Serialize};

const MAGIC: &[u8; 4] = b"QRTB";
const HEADER_BYTES: usize = 16;
const USUAL_CHANGE_BYTES: usize = 32;
/// The smallest buffer that is aligned with its file. A smaller one is not worth a block more.
const LEAST_SKEWED_BYTES: usize = 8 * BLOCK;
const SEARCH_BYTES: u64 = 1 << 20;

pub type Changes = Vec<(GroupId, Change)>;

/// Where an entry lies in its segment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Location {
    pub offset: u64,
    pub len: u32,
    /// The entry's checksum. It covers the group and index too, so it also catches a damaged location.
    pub checksum: u32,
}

impl Location {
    pub fn of(group: GroupId, index: u64, entry: &[u8], offset: u64) -> Self {
        Self { offset, len: entry.len() as u32, checksum: checksum(entry, (group, index)) as u32 }
    }

    /// Stands for an entry of which nothing is known. It is empty, and fails its checksum.
    pub fn of_hole(group: GroupId, index: u64, offset: u64) -> Self {
        let empty = Self::of(group, index, &[], offset);
        Self { checksum: empty.checksum ^ 1, ..empty }
    }

    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.len.into())
    }

    pub fn holds(&self, group: GroupId, index: u64, bytes: &[u8]) -> bool {
        checksum(bytes, (group, index)) as u32 == self.checksum
    }

    pub fn read(&self, file: &OpenFile, group: GroupId, index: u64) -> Result<Vec<u8>, Error> {
        let bytes = file.read(self.offset, self.len.into())?;
        if !self.holds(group, index, &bytes) && !planted!("entry-is-read-unchecked") {
            return Err(file.damaged(format_args!("entry {index} of group {group} is corrupt")));
        }
        Ok(bytes)
    }
}

/// A batch in memory. Its place is fixed from the start, so its entries never move.
pub struct Batch {
    pub segment: u64,
    pub offset: u64,
    buffer: Vec<u8>,
    /// Where the batch starts in the buffer. That puts it at the same place within a block of memory as within one of
    /// the file, so that the disk can take it from there without a copy.
    skew: usize,
}

impl Batch {
    /// Starts a batch in `buffer`, whose contents are discarded.
    pub fn new(segment: u64, offset: u64, mut buffer: Vec<u8>) -> Self {
        let skew = match buffer.capacity() {
            ..LEAST_SKEWED_BYTES => 0,
            _ => (offset as usize).wrapping_sub(buffer.as_ptr().addr()) % BLOCK,
        };
        buffer.clear();
        buffer.resize(skew + HEADER_BYTES, 0);
        Self { segment, offset, buffer, skew }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.buffer[self.skew..]
    }

    pub fn into_buffer(self) -> Vec<u8> {
        self.buffer
    }

    pub fn end(&self) -> u64 {
        self.offset + self.bytes().len() as u64
    }

    pub fn entry_bytes(&self) -> usize {
        self.bytes().len() - HEADER_BYTES
    }

    pub fn push_entry(
        &mut self,
        group: GroupId,
        index: u64,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> Location {
        let (offset, start) = (self.end(), self.buffer.len());
        write(&mut self.buffer);
        let entry = &self.buffer[start..];
        assert!(entry.len() <= MAX_ENTRY_BYTES, "an entry of {} bytes is too large", entry.len());
        Location::of(group, index, entry, offset)
    }

    /// A closed batch that changes nothing, and its record for the twin. Its frame lies past the block in which it
    /// begins.
    pub fn filler(segment: u64, offset: u64) -> (Self, Record) {
        let mut filler = Self::new(segment, offset, Vec::new());
        filler.buffer.resize((BLOCK - offset as usize % BLOCK).max(HEADER_BYTES + 1), 0);
        let record = filler.close(&Vec::new());
        (filler, record)
    }

    /// The entry at `location`, if it lies in this batch.
    pub fn entry(&self, segment: u64, location: Location) -> Option<&[u8]> {
        let start = location.offset.checked_sub(self.offset).filter(|_| segment == self.segment)?;
        self.bytes().get(start as usize..)?.get(..location.len as usize)
    }

    /// Ends the batch with its changes, and returns its record for the twin.
    pub fn close(&mut self, changes: &Changes) -> Record {
        let size = self.entry_bytes() as u64;
        let header = header(self.segment, self.offset, size);
        self.buffer[self.skew..][..HEADER_BYTES].copy_from_slice(&header);
        let room = Vec::with_capacity(USUAL_CHANGE_BYTES * changes.len());
        let changes = postcard::to_extend(changes, room).expect("changes always encode");
        let mut frame = Vec::with_capacity(FRAME_HEADER_BYTES as usize + changes.len());
        FileName::Segment(self.segment).put_frame(&mut frame, self.end(), &changes);
        self.buffer.extend_from_slice(&frame);
        record(self.segment, self.offset, size, frame.into())
    }
}

/// Whether this is the record of a [filler](Batch::filler). No other batch has room for entries, and no changes.
pub fn is_filler(entry_bytes: u64, changes: &[u8]) -> bool {
    entry_bytes > 0 && changes.get(FRAME_HEADER_BYTES as usize..) == Some(&[0])
}

fn record(segment: u64, offset: u64, entry_bytes: u64, changes: Bytes) -> Record {
    let header = Bytes::copy_from_slice(&header(segment, offset, entry_bytes));
    Record::Batch { offset, header, entry_bytes, changes }
}

fn header(segment: u64, offset: u64, size: u64) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..4].copy_from_slice(MAGIC);
    header[4..12].copy_from_slice(&size.to_le_bytes());
    let sum = checksum(&header[..12], (segment, offset)) as u32;
    header[12..].copy_from_slice(&sum.to_le_bytes());
    header
}

/// The size of the entries, if `bytes` start with the header of a batch at this place.
fn parse_header(bytes: &[u8], segment: u64, offset: u64) -> Option<u64> {
    let size = bytes.starts_with(MAGIC).then(|| u64_at(bytes, 4))?;
    (u32_at(&header(segment, offset, size), 12) == u32_at(bytes, 12)).then_some(size)
}

/// A batch whose header and changes are sound.
pub struct Found {
    pub changes: Changes,
    /// The offset that follows the batch.
    pub end: u64,
    /// The entries that fail their checksums.
    pub spoilt: Vec<Spoilt>,
    /// Entries that the drive cannot read, with their offsets. Their checksums show that it lost only zeros.
    pub unreadable: Vec<(u64, Vec<u8>)>,
    pub record: Record,
}

/// An entry whose place and checksum are known, and whose bytes are wrong.
#[derive(Clone, Copy, Debug)]
pub struct Spoilt {
    pub group: GroupId,
    pub index: u64,
    pub location: Location,
}

/// Verifies the whole batch at `offset`.
pub fn read(file: &OpenFile, offset: u64) -> Result<Found, Error> {
    let corrupt = || file.damaged(format_args!("the batch at offset {offset} is corrupt"));
    let header = file.read(offset, HEADER_BYTES as u64)?;
    let size = parse_header(&header, file.name.number(), offset).ok_or_else(corrupt)?;
    let start = offset + HEADER_BYTES as u64;
    let whole = unless_damaged(file.read(start, size))?;
    let is_readable = whole.is_some();
    let bytes = whole.map_or_else(|| file.read_what_is_left(start, size), Ok)?;
    let entries = Batch { segment: 0, offset: start, buffer: bytes, skew: 0 };
    let (payload, end) = file.frame(entries.end())?;
    let (changes, mut frame): (Changes, _) = (file.parse(entries.end(), &payload)?, Vec::new());
    file.name.put_frame(&mut frame, entries.end(), &payload);
    let (mut spoilt, mut unreadable) = (Vec::new(), Vec::new());
    for &(group, ref change) in &changes {
        let Change::Append { index, location } = *change else { continue };
        match entries.entry(0, location).filter(|it| location.holds(group, index, it)) {
            None => spoilt.push(Spoilt { group, index, location }),
            Some(_)
                if is_readable || unless_damaged(location.read(file, group, index))?.is_some() => {}
            Some(entry) => unreadable.push((location.offset, entry.to_vec())),
        }
    }
    Ok(Found {
        changes,
        end,
        spoilt,
        unreadable,
        record: record(file.name.number(), offset, size, frame.into()),
    })
}

/// Corrects one wrong byte in the header of the batch at `offset`, and one in its changes.
/// Returns the batch if that was enough.
pub fn correct(file: &OpenFile, offset: u64) -> Result<Option<Found>, Error> {
    let attempt = || {
        let parse = |header: &[u8]| parse_header(header, file.name.number(), offset);
        let mut header = file.read(offset, HEADER_BYTES as u64)?;
        let wrong = match parse(&header) {
            Some(_) => None,
            None => correct::one_byte(&mut header, |header| parse(header).is_some()),
        };
        let Some(size) = parse(&header) else { return Ok(None) };
        file.frame_or_correct((offset + HEADER_BYTES as u64).saturating_add(size))?;
        // The header's own checksum is short. That it leads to a frame is the proof.
        if let Some(at) = wrong {
            file.overwrite(offset + at as u64, &header[at..=at])?;
        }
        read(file, offset).map(Some)
    };
    Ok(unless_damaged(attempt())?.flatten())
}

/// Whether any batch was begun after `offset`. That proves that the one at `offset` had been synced.
pub fn any_after(file: &OpenFile, offset: u64) -> Result<bool, Error> {
    Ok(first_after(file, offset)?.is_some() && !planted!("damage-passes-for-a-torn-tail"))
}

/// The offset of the first sound header after `offset`.
pub fn first_after(file: &OpenFile, offset: u64) -> Result<Option<u64>, Error> {
    let size = file.file.size()?;
    for start in (offset + 1..size).step_by(SEARCH_BYTES as usize) {
        let len = (size - start).min(SEARCH_BYTES + HEADER_BYTES as u64);
        let bytes = file.read_what_is_left(start, len)?;
        let mut places = (start..).zip(bytes.windows(HEADER_BYTES));
        let found = places.find(|(at, it)| parse_header(it, file.name.number(), *at).is_some());
        if let Some((at, _)) = found {
            return Ok(Some(at));
        }
    }
    Ok(None)
}

#[test]
fn a_batch_in_a_large_buffer_is_aligned_with_its_file_and_has_the_same_bytes() {
    let closed = |room| {
        let mut batch = Batch::new(1, 777, Vec::with_capacity(room));
        let location = batch.push_entry(2, 3, |to| to.extend([9; 100]));
        assert_eq!(batch.entry(1, location), Some(&[9; 100][..]));
        batch.close(&vec![(2, Change::Append { index: 3, location })]);
        batch
    };
    let large = closed(LEAST_SKEWED_BYTES);
    assert_eq!((large.bytes().as_ptr().addr() % BLOCK, large.bytes()), (777, closed(0).bytes()));
}
