//! A second copy of the bytes of a segment that no peer has: all but its entries.
//!
//! ```text
//! twin = ("QRTT" frame(record))...
//! ```
//!
//! There is a record for the head, for each batch and for the seal. It is written only once its bytes
//! are durable in the segment, and a batch counts as durable only once its record is. So a batch of
//! which the twin has any trace is not torn, and one that a sound twin lacks was never acknowledged.
//!
//! The twin follows from the segment byte for byte, so either is mended in place from the other.

use super::sealed::Sealed;
use super::{batch, encode_empty_head};
use crate::backfill::FIRST_COPIED_SEGMENT;
use crate::disk::is_unreadable;
use crate::files::{
    Dir, FRAME_HEADER_BYTES, FileName, OpenFile, PREAMBLE_BYTES, checksum, encode, u32_at, u64_at,
};
use crate::garbage::locked;
use crate::unread::block_of;
use crate::{Disk, Error, File, unless_damaged};
use bytes::Bytes;
use quorate_planted::planted;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Arc;

const MAGIC: &[u8; 4] = b"QRTT";
const SECTOR_BYTES: usize = 512;
/// No segment is this long.
const MOST_BYTES: u64 = 1 << 40;

#[derive(Serialize, Deserialize)]
pub enum Record {
    /// The preamble and the first frame.
    Head(Bytes),
    /// The frame of `changes` follows the header and `entry_bytes` of entries.
    Batch {
        offset: u64,
        header: Bytes,
        entry_bytes: u64,
        changes: Bytes,
    },
    Seal {
        offset: u64,
        bytes: Bytes,
    },
}

impl Record {
    /// Whether a segment could have this record. A checksum says who wrote it, and not that it is right.
    fn is_possible(&self) -> bool {
        match self {
            Self::Head(bytes) => bytes.len() >= HEAD_PAYLOAD,
            Self::Batch { offset, entry_bytes, .. } => *offset.max(entry_bytes) < MOST_BYTES,
            Self::Seal { offset, bytes } => *offset < MOST_BYTES && !bytes.is_empty(),
        }
    }

    /// Its bytes, with their offsets in the segment.
    fn parts(&self) -> Vec<(u64, &[u8])> {
        match self {
            Self::Head(bytes) => vec![(0, bytes)],
            Self::Batch { offset, header, entry_bytes, changes } => {
                vec![(*offset, header), (offset + header.len() as u64 + entry_bytes, changes)]
            }
            Self::Seal { offset, bytes } => vec![(*offset, bytes)],
        }
    }

    fn offset(&self) -> u64 {
        match self {
            Self::Head(_) => 0,
            Self::Batch { offset, .. } | Self::Seal { offset, .. } => *offset,
        }
    }

    /// Where the segment ends, if this is its seal.
    fn segment_size(&self) -> Option<u64> {
        let Self::Seal { offset, bytes } = self else { return None };
        Some(offset + bytes.len() as u64)
    }

    fn is_in(&self, file: &OpenFile) -> Result<bool, Error> {
        for (offset, bytes) in self.parts() {
            if unless_damaged(file.read(offset, bytes.len() as u64))?.as_deref() != Some(bytes) {
                return Ok(false);
            }
        }
        Ok(self.segment_size().is_none() || self.segment_size() == Some(file.file.size()?))
    }

    /// Whether a file that lacks this record has another in its place, which passes its checksum.
    fn is_rivalled_in(&self, file: &OpenFile) -> Result<bool, Error> {
        Ok(match self {
            Self::Head(head) => unless_damaged(file.frame(PREAMBLE_BYTES))?
                .is_some_and(|(found, _)| found != head[HEAD_PAYLOAD..]),
            // A filler was laid over whatever a crash had left there.
            Self::Batch { entry_bytes, changes, .. } if batch::is_filler(*entry_bytes, changes) => {
                false
            }
            Self::Batch { offset, .. } => unless_damaged(batch::read(file, *offset))?.is_some(),
            // No checksum covers a seal's locations, so only its place tells.
            Self::Seal { offset, .. } => {
                unless_damaged(Sealed::open(file.clone()))?.is_some_and(|it| it.start() != *offset)
            }
        })
    }
}

const HEAD_PAYLOAD: usize = (PREAMBLE_BYTES + FRAME_HEADER_BYTES) as usize;

/// Consecutive records, as a twin should hold them.
pub struct Records {
    segment: u64,
    start: u64,
    bytes: Vec<u8>,
    /// Where the last record begins in `bytes`.
    last: usize,
    /// What the twin holds before these records, in their first block.
    before: Vec<u8>,
}

impl Records {
    pub fn of_head(segment: u64, head: Vec<u8>) -> Self {
        let none = Self { segment, start: 0, bytes: Vec::new(), last: 0, before: Vec::new() };
        none.and(&Record::Head(head.into()))
    }

    /// An empty list, for the records that will follow these.
    pub fn next(&self) -> Self {
        self.from(self.bytes.len())
    }

    /// The records from this place in `bytes` on.
    fn from(&self, at: usize) -> Self {
        let start = self.start + at as u64;
        let before = self.between(block_of(start), start);
        Self { segment: self.segment, start, bytes: self.bytes[at..].to_vec(), last: 0, before }
    }

    /// The twin's bytes, from no earlier than their first block.
    fn between(&self, from: u64, until: u64) -> Vec<u8> {
        let within = |start: u64, bytes: &[u8]| {
            let place = |offset: u64| bytes.len().min(offset.saturating_sub(start) as usize);
            place(from)..place(until)
        };
        let before = &self.before[within(block_of(self.start), &self.before)];
        [before, &self.bytes[within(self.start, &self.bytes)]].concat()
    }

    pub fn and(mut self, record: &Record) -> Self {
        self.push(record);
        self
    }

    pub fn push(&mut self, record: &Record) {
        self.last = self.bytes.len();
        self.bytes.extend(MAGIC);
        FileName::Twin(self.segment).put_frame(&mut self.bytes, self.start, &encode(record));
    }

    pub fn end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }

    /// Durably writes these records, and leaves the rest of the twin as it is.
    pub fn write(&self, dir: &Dir) -> io::Result<()> {
        let file = self.open(dir)?;
        let writing = locked(&dir.writing_twin);
        match file.write_at(self.start, &self.bytes) {
            // The twin's last block cannot be read. All its bytes are at hand, and a block past the end needs no read.
            Err(error) if is_unreadable(&error) && file.size()? <= self.end() => {
                let first = block_of(self.start);
                file.truncate(block_of(file.size()?).max(first))?;
                file.write_at(first, &self.between(first, self.end()))?;
            }
            result => result?,
        }
        drop(writing);
        if planted!("twin-is-not-synced") { Ok(()) } else { file.sync() }
    }

    /// Durably writes these records, and ends the twin with them.
    pub fn write_as_last(&self, dir: &Dir) -> io::Result<()> {
        let file = self.open(dir)?;
        if file.size()? > self.end() {
            match file.truncate(self.end()) {
                Err(error) if is_unreadable(&error) => {
                    file.truncate(block_of(self.end()))?;
                    file.write_at(block_of(self.start), &self.before)?;
                }
                result => result?,
            }
            file.sync()?;
        }
        self.write(dir)
    }

    /// Like `write_as_last`, for the open segment. If there is no room to spare it writes only the last record, which
    /// is enough to show that no batch is torn. What is missing before that is a hole, and takes no room.
    pub fn settle(&self, dir: &Dir) -> io::Result<()> {
        if self.can_be_spared(dir)? {
            return self.write_as_last(dir);
        }
        self.from(self.last).write_as_last(dir)
    }

    /// Writes them only if the disk can spare the room. No acknowledgement may wait for them.
    pub fn write_if_spared(&self, dir: &Dir) -> io::Result<()> {
        if self.can_be_spared(dir)? { if_there_is_room(self.write_as_last(dir)) } else { Ok(()) }
    }

    fn can_be_spared(&self, dir: &Dir) -> io::Result<bool> {
        dir.can_spare(self.bytes.len() as u64)
    }

    /// Whether their twin exists already.
    pub fn has_twin(&self, dir: &Dir) -> io::Result<bool> {
        match dir.disk.open_cached(&dir.path_of(FileName::Twin(self.segment))) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            opened => opened.map(|_| true),
        }
    }

    /// Each write opens the twin by its name, so that none goes to a file that has been deleted.
    fn open(&self, dir: &Dir) -> io::Result<Arc<dyn File>> {
        let name = FileName::Twin(self.segment);
        match dir.disk.open_cached(&dir.path_of(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let file = dir.create(name)?;
                dir.sync().map(|()| file)
            }
            opened => opened,
        }
    }
}

/// Writes the twin of a segment that was rewritten or copied, once its `seal` is durable at `offset`.
pub fn write_twin_without_batches(
    dir: &Dir,
    segment: u64,
    offset: u64,
    seal: Vec<u8>,
) -> Result<(), Error> {
    let head = Records::of_head(segment, encode_empty_head(segment));
    Ok(head.and(&Record::Seal { offset, bytes: seal.into() }).write_if_spared(dir)?)
}

/// Removes twins of sealed segments until the disk has room to spare. Those of `suspects` stay, to mend them.
pub fn give_back_twins(dir: &Dir, tail: u64, suspects: &BTreeSet<FileName>) -> io::Result<()> {
    let names = dir.disk.list(&dir.path)?.into_iter().filter_map(|name| FileName::parse(&name));
    for name in BTreeSet::from_iter(names) {
        if let FileName::Twin(number) = name
            && !(tail..FIRST_COPIED_SEGMENT).contains(&number)
            && !suspects.contains(&FileName::Segment(number))
            && !dir.can_spare(0)?
        {
            dir.remove(name)?;
        }
    }
    Ok(())
}

/// Durably removes the twins of the store in `dir`, before it is opened. Call it if a release that has
/// no twins was the last to run there: any that it left alone tell of batches that the log never had.
pub fn remove_twins(disk: &dyn Disk, dir: &str) -> io::Result<()> {
    let names = disk.list(dir)?;
    for name in names.iter().filter(|it| matches!(FileName::parse(it), Some(FileName::Twin(_)))) {
        disk.remove(&format!("{dir}/{name}"))?;
    }
    if names.is_empty() { Ok(()) } else { disk.sync_dir(dir) }
}

/// Ignores a full or read-only disk, for records on which no acknowledgement waits. The scrubber will try again.
pub fn if_there_is_room(written: io::Result<()>) -> io::Result<()> {
    use ErrorKind::{QuotaExceeded, ReadOnlyFilesystem, StorageFull};
    match written {
        Err(why) if matches!(why.kind(), StorageFull | QuotaExceeded | ReadOnlyFilesystem) => {
            Ok(())
        }
        result => result,
    }
}

/// A twin as it was found. One that is missing is empty.
#[derive(Default)]
pub struct Twin {
    bytes: Vec<u8>,
    /// The sound records that have not been compared with the segment yet.
    records: VecDeque<Record>,
}

/// What [`Twin::restore`] did.
pub enum Restored {
    Records(u64),
    /// Both files are sound, and they differ. So one of them belongs to another store.
    Mismatch,
}

impl Twin {
    pub fn read(dir: &Dir, segment: u64) -> Result<Self, Error> {
        let opened = dir.unsuspecting().open_unchecked(FileName::Twin(segment));
        let Some(file) = unless_damaged(opened)? else { return Ok(Self::default()) };
        file.file.evict()?;
        let bytes = file.read_what_is_left(0, file.file.size()?)?;
        let (mut records, mut at) = (VecDeque::new(), 0);
        while at < bytes.len() {
            let sound_at = |at: usize| payload_of(&bytes[at..], segment, at);
            let next = (at..bytes.len()).find(|at| sound_at(*at).is_some()).unwrap_or(bytes.len());
            let corrected = correct_record(&bytes[at..next], segment, at);
            let Some(payload) = corrected.as_deref().or_else(|| sound_at(at)) else {
                at = next;
                continue;
            };
            let record: Record = file.parse(at as u64, payload)?;
            if !record.is_possible() {
                return Err(file.unreadable(format_args!("no segment has the record at {at}")));
            }
            records.push_back(record);
            at += MAGIC.len() + FRAME_HEADER_BYTES as usize + payload.len();
        }
        Ok(Self { bytes, records })
    }

    pub fn size(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// Whether it tells how to make a missing segment again, with a checksum for each entry.
    pub fn has_batches(&self) -> bool {
        self.records.iter().any(|it| matches!(it, Record::Batch { .. }))
    }

    pub fn has_seal(&self) -> bool {
        self.records.iter().any(|it| matches!(it, Record::Seal { .. }))
    }

    /// Puts back what the segment lacks of the records that begin before `until`.
    pub fn restore(&mut self, file: &OpenFile, until: u64) -> Result<Restored, Error> {
        let mut count = 0;
        while let Some(record) = self.records.pop_front_if(|it| it.offset() < until) {
            if record.is_in(file)? {
                continue;
            }
            if record.is_rivalled_in(file)? {
                self.records.clear();
                return Ok(Restored::Mismatch);
            }
            for (offset, bytes) in record.parts() {
                file.put_back(offset, bytes)?;
            }
            record.segment_size().map_or(Ok(()), |size| file.resize(size))?;
            count += 1;
        }
        if count > 0 {
            file.file.sync()?;
        }
        Ok(Restored::Records(count))
    }

    /// Makes the twin begin with `wanted`, and end there too if the segment `is_sealed`. Says whether it was damaged.
    /// To be short is no damage: a store that was upgraded or restored begins without twins. A twin that is short or
    /// has holes is left as it is, until the disk can spare the room.
    pub fn mend(&self, dir: &Dir, wanted: &Records, is_sealed: bool) -> Result<bool, Error> {
        let found = match is_sealed {
            true => &self.bytes,
            false => &self.bytes[..self.bytes.len().min(wanted.bytes.len())],
        };
        if found != wanted.bytes {
            // Settling leaves a hole where the head would be, or after what once fitted.
            let has_holes = found.first() == Some(&0)
                || found.chunks(SECTOR_BYTES).any(|it| it == [0; SECTOR_BYTES]);
            if (has_holes || found.len() < wanted.bytes.len()) && !wanted.can_be_spared(dir)? {
                return Ok(false);
            }
            match if is_sealed { wanted.write_as_last(dir) } else { wanted.write(dir) } {
                // Newer records share that block. The next pass has them at hand too.
                Err(error) if is_unreadable(&error) => return Ok(false),
                written => if_there_is_room(written)?,
            }
        }
        Ok(!wanted.bytes.starts_with(found))
    }
}

/// The payload of `damaged`, if it is a small record with one wrong byte. The segment may have lost its copy.
fn correct_record(damaged: &[u8], segment: u64, at: usize) -> Option<Vec<u8>> {
    const MOST_BYTES: usize = 2048;
    let mut record = (1..=MOST_BYTES).contains(&damaged.len()).then(|| damaged.to_vec())?;
    crate::correct::one_byte(&mut record, |it| payload_of(it, segment, at).is_some())?;
    payload_of(&record, segment, at).map(<[u8]>::to_vec)
}

/// The payload of the record that `rest` begins with, if it is sound. It lies at `at` in the twin.
fn payload_of(rest: &[u8], segment: u64, at: usize) -> Option<&[u8]> {
    let frame = rest.strip_prefix(MAGIC)?;
    let (header, rest) = frame.split_at_checked(FRAME_HEADER_BYTES as usize)?;
    let payload = rest.get(..u32_at(header, 0) as usize)?;
    (checksum(payload, (segment, (at + MAGIC.len()) as u64)) == u64_at(header, 4))
        .then_some(payload)
}
