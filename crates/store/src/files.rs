//! What all of the store's files share: their names, a versioned preamble, and checksummed frames.
//!
//! ```text
//! preamble = "QRTS" version:u32 checksum:u64
//! frame    = length:u32 checksum:u64 payload
//! ```
//!
//! A frame's checksum is seeded with its file and offset, so good bytes in the wrong place fail too.

use crate::disk::is_unreadable;
use crate::garbage::locked;
use crate::marks::{self, Marks};
use crate::unread::{Gaps, Unread};
use crate::{Disk, Error, File, correct, unless_damaged};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fmt, io};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MAGIC: &[u8; 4] = b"QRTS";
/// Format 2 added rewritten segments, and changes that replace a checkpoint or a volume.
const FORMAT: u32 = 2;
pub const PREAMBLE_BYTES: u64 = 16;
pub const FRAME_HEADER_BYTES: u64 = 12;
/// The number in a file's name is padded with zeros to this length.
const NAME_DIGITS: usize = 12;

/// Two milliseconds of a disk that takes 125 MiB a second.
const PIECE_BYTES: usize = 256 << 10;
/// Longer reads are first checked against the file's size, so a damaged length allocates little.
const TRUSTED_READ_BYTES: u64 = 1 << 20;

/// The checksum of `bytes`, which belong at the place named by two numbers.
pub fn checksum(bytes: &[u8], place: (u64, u64)) -> u64 {
    xxh3_64_with_seed(bytes, place.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ place.1)
}

pub fn u32_at(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(bytes[at..at + 4].try_into().expect("four bytes"))
}

pub fn u64_at(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + 8].try_into().expect("eight bytes"))
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the store's types always encode")
}

/// Cuts a background write into pieces, so that a write of the log never queues behind more than one.
pub fn pieces(offset: u64, bytes: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    (offset..).step_by(PIECE_BYTES).zip(bytes.chunks(PIECE_BYTES))
}

pub fn preamble() -> Vec<u8> {
    preamble_of(FORMAT)
}

fn preamble_of(format: u32) -> Vec<u8> {
    let mut bytes = [*MAGIC, format.to_le_bytes()].concat();
    bytes.extend(checksum(&bytes, (0, 0)).to_le_bytes());
    bytes
}

/// The name of one of a store's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each kind is named for what it holds")]
pub enum FileName {
    Segment(u64),
    /// A segment that is still being created.
    Draft(u64),
    Checkpoint(u64),
    Volume(u64),
    /// The second copy of what the segment of this number holds beside its entries.
    Twin(u64),
    /// One copy of the long lists that the heads of segments leave out.
    Roll(u64),
}

impl FileName {
    /// Reads a file's name. Gives `None` if no store has a file of this name.
    pub fn parse(text: &str) -> Option<Self> {
        let (digits, ending) = text.split_once('.')?;
        let number = digits.parse::<u64>().ok().filter(|n| *n < 1 << 60)?;
        let width = NAME_DIGITS.max(number.checked_ilog10().unwrap_or(0) as usize + 1);
        let is_as_written = digits.len() == width && !digits.starts_with('+');
        let kinds =
            [Self::Segment, Self::Twin, Self::Volume, Self::Checkpoint, Self::Draft, Self::Roll];
        let mut names = kinds.into_iter().map(|kind| kind(number));
        names.find(|name| is_as_written && name.ending() == ending)
    }

    fn ending(self) -> &'static str {
        match self {
            Self::Segment(_) => "log",
            Self::Draft(_) => "draft",
            Self::Checkpoint(_) => "checkpoint",
            Self::Volume(_) => "archive",
            Self::Twin(_) => "twin",
            Self::Roll(_) => "roll",
        }
    }

    pub(crate) fn number(self) -> u64 {
        let (Self::Segment(n)
        | Self::Draft(n)
        | Self::Checkpoint(n)
        | Self::Volume(n)
        | Self::Twin(n)
        | Self::Roll(n)) = self;
        n
    }

    /// Adds a frame to `buffer`, which will be written to this file at offset `start`.
    pub(crate) fn put_frame(self, buffer: &mut Vec<u8>, start: u64, payload: &[u8]) {
        let sum = checksum(payload, (self.number(), start + buffer.len() as u64));
        buffer.extend(u32::try_from(payload.len()).expect("a frame is under 4 GiB").to_le_bytes());
        buffer.extend(sum.to_le_bytes());
        buffer.extend_from_slice(payload);
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:0NAME_DIGITS$}.{}", self.number(), self.ending())
    }
}

/// The directory of one store.
#[derive(Clone)]
pub struct Dir {
    pub disk: Arc<dyn Disk>,
    pub path: Arc<str>,
    /// See [`Options::reserve_bytes`](crate::Options::reserve_bytes).
    pub reserve_bytes: u64,
    /// See [`Store::write_summaries`](crate::Store::write_summaries).
    pub writes_summaries: bool,
    suspects: Arc<Mutex<BTreeSet<FileName>>>,
    /// The catalog's marks, shared with every thread that opens files.
    marks: Arc<Mutex<Marks>>,
    /// Files that have turned out to be another store's, whatever their marks.
    disowned: Arc<Mutex<BTreeSet<FileName>>>,
    pub unread: Unread,
    /// Held while a twin is written, since the log's writes and background jobs both write the open segment's.
    pub writing_twin: Arc<Mutex<()>>,
}

impl Dir {
    pub fn new(disk: Arc<dyn Disk>, path: Arc<str>) -> Self {
        let (suspects, marks, disowned, unread, writing_twin) = Default::default();
        let (reserve_bytes, writes_summaries) = (0, false);
        Self {
            disk,
            path,
            reserve_bytes,
            writes_summaries,
            suspects,
            marks,
            disowned,
            unread,
            writing_twin,
        }
    }

    pub fn with_reserve(self, reserve_bytes: u64) -> Self {
        Self { reserve_bytes, ..self }
    }

    /// Whether so much may go to what can wait. Below twice its reserve a node already refuses some
    /// work, so this keeps clear of that by half a reserve.
    pub fn can_spare(&self, bytes: u64) -> io::Result<bool> {
        let kept = self.reserve_bytes.saturating_mul(5) / 2;
        Ok(self.disk.free_bytes()? >= kept.saturating_add(bytes))
    }

    /// The files in which a read through this handle or a clone of it has met damage.
    pub fn suspects(&self) -> MutexGuard<'_, BTreeSet<FileName>> {
        self.suspects.lock().expect("no thread panics while it holds the suspects")
    }

    /// A handle for those who expect damage, and deal with it themselves.
    pub fn unsuspecting(&self) -> Self {
        Self { suspects: Arc::default(), ..self.clone() }
    }

    /// Has files checked against these marks when they are opened. Drafts are left out: a draft is never inherited, and
    /// with a mark it would be thrown away and begun again for ever.
    pub fn expect_marks(&self, marks: &Marks) {
        let inherited = marks.iter().filter(|(name, _)| !matches!(name, FileName::Draft(_)));
        locked(&self.marks).extend(inherited);
    }

    pub fn mark_of(&self, name: FileName) -> Option<u64> {
        locked(&self.marks).get(&name).copied()
    }

    /// The files that have turned out to be another store's. They do not open, so nothing in them is salvaged.
    pub fn disowned(&self) -> MutexGuard<'_, BTreeSet<FileName>> {
        locked(&self.disowned)
    }

    pub fn path_of(&self, name: FileName) -> String {
        format!("{}/{name}", self.path)
    }

    pub fn damaged(&self, name: FileName, problem: impl fmt::Display) -> Error {
        self.suspects().insert(name);
        Error::Damaged { path: self.path_of(name), problem: problem.to_string() }
    }

    pub fn unreadable(&self, name: FileName, problem: impl fmt::Display) -> Error {
        Error::Unreadable { path: self.path_of(name), problem: problem.to_string() }
    }

    pub fn create(&self, name: FileName) -> io::Result<Arc<dyn File>> {
        self.unread.forget_file(name);
        self.disk.create(&self.path_of(name))
    }

    /// Removes a file. A segment's twin goes with it.
    pub fn remove(&self, name: FileName) -> io::Result<()> {
        if let FileName::Segment(number) = name {
            self.remove(FileName::Twin(number))?;
        }
        self.unread.forget_file(name);
        self.disk.remove(&self.path_of(name))
    }

    /// Asks the drive again for each unread block. Returns the files in which any has come back.
    pub fn read_again(&self) -> Result<Vec<FileName>, Error> {
        let mut come_back = Vec::new();
        for name in self.unread.files() {
            match unless_damaged(self.open_any(name))? {
                Some(it) => {
                    come_back.extend(self.unread.read_again(name, &*it.file)?.then_some(name))
                }
                None => self.unread.forget_file(name),
            }
        }
        Ok(come_back)
    }

    pub fn list(&self) -> io::Result<BTreeSet<FileName>> {
        Ok(self.disk.list(&self.path)?.iter().filter_map(|name| FileName::parse(name)).collect())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.disk.sync_dir(&self.path)
    }

    /// Opens a file that must exist, and checks its preamble.
    pub fn open(&self, name: FileName) -> Result<OpenFile, Error> {
        let file = self.open_unchecked(name)?;
        file.check_preamble()?;
        Ok(file)
    }

    /// Opens a file, or an empty one in its place if it is missing.
    pub fn open_or_create(&self, name: FileName) -> Result<OpenFile, Error> {
        if let Some(file) = unless_damaged(self.open_any(name))? {
            return file.if_own();
        }
        let file = self.create(name)?;
        self.sync()?;
        Ok(OpenFile { dir: self.clone(), name, file })
    }

    /// Opens a file that must exist, without checking its preamble.
    pub fn open_unchecked(&self, name: FileName) -> Result<OpenFile, Error> {
        self.open_any(name)?.if_own()
    }

    fn open_any(&self, name: FileName) -> Result<OpenFile, Error> {
        let file = self.disk.open(&self.path_of(name)).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => self.damaged(name, "it is missing"),
            _ => error.into(),
        })?;
        Ok(OpenFile { dir: self.clone(), name, file })
    }
}

/// Where a frame ends that is now known to be right.
pub struct Checked {
    pub end: u64,
    pub was_corrected: bool,
}

/// A file whose reads report anything missing or altered as damage.
#[derive(Clone)]
pub struct OpenFile {
    pub dir: Dir,
    pub name: FileName,
    pub file: Arc<dyn File>,
}

impl OpenFile {
    pub fn damaged(&self, problem: impl fmt::Display) -> Error {
        self.dir.damaged(self.name, problem)
    }

    pub fn unreadable(&self, problem: impl fmt::Display) -> Error {
        self.dir.unreadable(self.name, problem)
    }

    fn if_own(self) -> Result<Self, Error> {
        let has_another_mark = match self.dir.mark_of(self.name) {
            Some(own) => marks::read(&self)?.is_some_and(|found| found != own),
            None => false,
        };
        match has_another_mark || self.dir.disowned().contains(&self.name) {
            true => Err(self.damaged("it belongs to another store")),
            false => Ok(self),
        }
    }

    pub fn check_preamble(&self) -> Result<(), Error> {
        let bytes = self.read(0, PREAMBLE_BYTES)?;
        // The version has its own checksum, so a flipped bit is never taken for a newer format.
        if !bytes.starts_with(MAGIC) || checksum(&bytes[..8], (0, 0)) != u64_at(&bytes, 8) {
            return Err(self.damaged("its preamble is wrong"));
        }
        let (path, found) = (|| self.dir.path_of(self.name), u32_at(&bytes, 4));
        if found > FORMAT {
            return Err(Error::NewerFormat { path: path(), found, supported: FORMAT });
        }
        Ok(())
    }

    /// Replaces a wrong preamble by the known one that is most like it, and says whether it had to.
    pub fn check_or_correct_preamble(&self) -> Result<bool, Error> {
        if unless_damaged(self.check_preamble())?.is_some() {
            return Ok(false);
        }
        let found = self.read(0, PREAMBLE_BYTES)?;
        let likeness = |known: &Vec<u8>| known.iter().zip(&found).filter(|(a, b)| a == b).count();
        let nearest = (1..=FORMAT).map(preamble_of).max_by_key(likeness);
        self.overwrite(0, &nearest.expect("there is a format"))?;
        Ok(true)
    }

    /// Durably writes bytes in place. It is damage if they share a block with others that cannot be read.
    pub fn overwrite(&self, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        self.file.write_at(offset, bytes).map_err(|error| self.unless_unreadable(error))?;
        self.dir.unread.forget(self.name, offset, bytes.len() as u64);
        Ok(self.file.sync()?)
    }

    /// Mends a segment with bytes that have another copy. Those in a block that cannot be read are only
    /// [held](crate::unread). The caller syncs the others.
    pub fn put_back(&self, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        Ok(self.dir.unread.put_back((self.name, &*self.file), offset, bytes)?)
    }

    /// Gives the file this size, which may take a read of its last block.
    pub fn resize(&self, size: u64) -> Result<(), Error> {
        match self.file.size()? == size {
            true => Ok(()),
            false => self.file.truncate(size).map_err(|error| self.unless_unreadable(error)),
        }
    }

    fn unless_unreadable(&self, error: io::Error) -> Error {
        if is_unreadable(&error) { self.damaged(error) } else { error.into() }
    }

    pub fn read(&self, offset: u64, len: u64) -> Result<Vec<u8>, Error> {
        self.read_with(Gaps::Fail, offset, len)
    }

    /// Like `read`, with zeros for the blocks that the drive cannot read, so that checksums tell what those cost.
    pub fn read_what_is_left(&self, offset: u64, len: u64) -> Result<Vec<u8>, Error> {
        self.read_with(Gaps::AreZeros, offset, len)
    }

    fn read_with(&self, gaps: Gaps, offset: u64, len: u64) -> Result<Vec<u8>, Error> {
        let too_short = || self.damaged(format_args!("it lacks {len} bytes at offset {offset}"));
        let end = offset.saturating_add(len);
        if end > i64::MAX as u64 || (len > TRUSTED_READ_BYTES && end > self.file.size()?) {
            return Err(too_short());
        }
        let mut bytes = vec![0; len as usize];
        match self.dir.unread.read((self.name, &*self.file), offset, &mut bytes, gaps) {
            Ok(()) => Ok(bytes),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(too_short()),
            Err(error) => Err(self.unless_unreadable(error)),
        }
    }

    /// The payload of the frame at `offset`, and the offset that follows it.
    pub fn frame(&self, offset: u64) -> Result<(Vec<u8>, u64), Error> {
        let header = self.read(offset, FRAME_HEADER_BYTES)?;
        let (start, len) = (offset + FRAME_HEADER_BYTES, u64::from(u32_at(&header, 0)));
        let payload = self.read(start, len)?;
        if checksum(&payload, (self.name.number(), offset)) != u64_at(&header, 4) {
            return Err(self.damaged(format_args!("the frame at offset {offset} is corrupt")));
        }
        Ok((payload, start + len))
    }

    /// Verifies the frame at `offset`, after correcting it in place if one byte is wrong.
    pub fn frame_or_correct(&self, offset: u64) -> Result<Checked, Error> {
        match self.frame(offset) {
            Err(Error::Damaged { .. }) if correct::frame(self, offset)? => {
                Ok(Checked { end: self.frame(offset)?.1, was_corrected: true })
            }
            frame => Ok(Checked { end: frame?.1, was_corrected: false }),
        }
    }

    /// The checksum that the frame at `offset` claims.
    pub fn stored_checksum(&self, offset: u64) -> Result<u64, Error> {
        Ok(u64_at(&self.read(offset, FRAME_HEADER_BYTES)?, 4))
    }

    /// The value in the frame at `offset`, and the offset that follows it.
    pub fn decode<T: DeserializeOwned>(&self, offset: u64) -> Result<(T, u64), Error> {
        let (payload, end) = self.frame(offset)?;
        Ok((self.parse(offset, &payload)?, end))
    }

    /// The value in the verified payload of the frame at `offset`.
    pub fn parse<T: DeserializeOwned>(&self, offset: u64, payload: &[u8]) -> Result<T, Error> {
        postcard::from_bytes(payload)
            .map_err(|error| self.unreadable(format_args!("the frame at offset {offset}: {error}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SimDisk;

    #[test]
    fn only_the_names_that_a_store_writes_are_parsed() {
        for name in [0, 7, 999_999_999_999, 1 << 40].map(FileName::Roll) {
            assert_eq!(FileName::parse(&name.to_string()), Some(name));
        }
        for text in ["7.log", "+00000000007.log", "0000000000007.log", "000000000007.log.aside"] {
            assert_eq!(FileName::parse(text), None, "{text}");
        }
    }

    #[test]
    fn a_mark_makes_no_draft_a_strangers() {
        let dir = Dir::new(Arc::new(SimDisk::new(0)), "store".into());
        let (draft, volume) = (FileName::Draft(0), FileName::Volume(1));
        for name in [draft, volume] {
            let mut bytes = preamble();
            name.put_frame(&mut bytes, 0, &[]);
            dir.create(name).unwrap().write_at(0, &bytes).unwrap();
        }
        dir.expect_marks(&[(draft, 7), (volume, 7)].into());
        assert!(dir.open(draft).is_ok());
        assert!(matches!(dir.open(volume), Err(Error::Damaged { .. })));
    }
}
