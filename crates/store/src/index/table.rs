//! A table: entries in the order of their hashes, placed so that a search needs nothing in memory.
//!
//! ```text
//! table = page(header edition) page(entries)...
//! note  = checksum:u64 unused_namings:u8                (amid the zeros of the first page)
//! page  = checksum:u64 length:u16 bytes zeros          (1 KiB)
//! ```
//!
//! Hashes are uniform, so an entry's *home* page follows from its hash. It lies there, or if that
//! page is full, in the first later one with room.

use super::{ENTRY_BYTES, Entry, Hashed};
use crate::disk::BLOCK;
use crate::files::{checksum, encode, u64_at};
use crate::unread::block_of;
use crate::{Disk, Error, File, GroupId};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;

const DRAFT: &str = ".draft";
/// Follows a table's header. Tables of earlier releases lack it, and have only one name of each record. Those releases
/// ignore it.
const EDITION: &[u8] = &[1];
const PAGE_BYTES: usize = 1024;
/// Where the note lies in the first page. Release 0.9.0 neither writes nor reads it, so no upgrade or way back makes an
/// index again.
const NOTE: Range<usize> = 512..521;
const PAGE_HEADER_BYTES: usize = 10;
const ENTRIES_PER_PAGE: usize = (PAGE_BYTES - PAGE_HEADER_BYTES) / ENTRY_BYTES;
/// The mean number of entries to a home page, of the 31 that fit. About one search in fifteen then reads a second page.
const ENTRIES_PER_HOME: u64 = 25;
/// What a merge reads or writes at once.
const PAGES_PER_PIECE: u64 = 256;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Header {
    /// The seed of the names' hashes, which the tables of one index share.
    pub salt: u64,
    /// The table covers the runs of the checkpoints after `after`, up to `through`.
    pub after: u64,
    pub through: u64,
    /// The [`digest`](super::digest) of the records that were archived at `through`.
    pub anchor: u64,
    pub newest_stamp: u64,
    pub entries: u64,
    homes: u64,
    pages: u64,
    /// A bit for each naming that is known to have given none of its entries.
    #[serde(skip)]
    pub unused_namings: u8,
}

impl Header {
    pub fn new(salt: u64, after: u64, through: u64, anchor: u64) -> Self {
        Self { salt, after, through, anchor, ..Self::default() }
    }

    pub fn file_name(&self, group: GroupId) -> String {
        format!("{group}-{}-{}", self.after, self.through)
    }

    fn home_of(&self, hash: &Hashed) -> u64 {
        let start = u64::from_be_bytes(*hash.first_chunk().expect("a hash is longer"));
        ((u128::from(start) * u128::from(self.homes)) >> 64) as u64
    }

    fn note_of(&self, unused_namings: u8) -> Vec<u8> {
        let place = (self.place_of(0).0, 0);
        [&checksum(&[unused_namings], place).to_le_bytes()[..], &[unused_namings]].concat()
    }

    /// Ties a page to its table, and to its place there.
    fn place_of(&self, page: u64) -> (u64, u64) {
        (self.salt ^ self.after.rotate_left(32) ^ self.through, page + 1)
    }
}

/// The group, `after` and `through` in the name of a finished table.
pub fn parse_file_name(name: &str) -> Option<[u64; 3]> {
    name.split('-').map(|it| it.parse().ok()).collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// The group whose table this is, finished or not. Nothing, if it has no such name.
pub fn owner_of(name: &str) -> Option<GroupId> {
    Some(parse_file_name(name.strip_suffix(DRAFT).unwrap_or(name))?[0])
}

pub fn bytes_for(entries: u64) -> u64 {
    (1 + entries.div_ceil(ENTRIES_PER_HOME)) * PAGE_BYTES as u64
}

fn put_page(to: &mut Vec<u8>, bytes: &[u8], place: (u64, u64)) {
    let start = to.len();
    to.extend(checksum(bytes, place).to_le_bytes());
    to.extend((bytes.len() as u16).to_le_bytes());
    to.extend_from_slice(bytes);
    to.resize(start + PAGE_BYTES, 0);
}

fn open_page(page: &[u8], place: (u64, u64)) -> Option<&[u8]> {
    let length = usize::from(u16::from_le_bytes([page[8], page[9]]));
    page[PAGE_HEADER_BYTES..].get(..length).filter(|it| checksum(it, place) == u64_at(page, 0))
}

pub struct Table {
    pub header: Header,
    pub path: String,
    /// Whether the table is of this [`EDITION`]. Any other is made again.
    pub is_current: bool,
    file: Arc<dyn File>,
}

impl Table {
    pub fn open(disk: &dyn Disk, path: String) -> Result<Self, Error> {
        let (header, file) = (Header::default(), disk.open(&path)?);
        let mut table = Self { header, file, path, is_current: false };
        let mut page = [0; PAGE_BYTES];
        table.read(0, &mut page)?;
        let header = open_page(&page, (0, 0)).and_then(|it| postcard::take_from_bytes(it).ok());
        let (header, edition) = header.ok_or_else(|| table.damaged("its header is corrupt"))?;
        (table.header, table.is_current) = (header, edition == EDITION);
        let unused_namings = page[NOTE.end - 1];
        if page[NOTE] == table.header.note_of(unused_namings) {
            table.header.unused_namings = unused_namings;
        }
        Ok(table)
    }

    fn damaged(&self, problem: impl ToString) -> Error {
        Error::Damaged { path: self.path.clone(), problem: problem.to_string() }
    }

    fn read(&self, page: u64, into: &mut [u8]) -> Result<(), Error> {
        self.file.read_at(page * PAGE_BYTES as u64, into).map_err(|why| self.damaged(why))
    }

    fn entries_in<'a>(&self, page: &'a [u8], number: u64) -> Result<&'a [Entry], Error> {
        let bytes = open_page(page, self.header.place_of(number));
        Ok(bytes
            .ok_or_else(|| self.damaged(format_args!("page {number} is corrupt")))?
            .as_chunks()
            .0)
    }

    /// Has the disk fetch the block with the home page. One search in sixty spills into the next block, and waits.
    pub fn prefetch(&self, hash: &Hashed) {
        let home = (1 + self.header.home_of(hash)) * PAGE_BYTES as u64;
        self.file.prefetch(block_of(home), BLOCK as u64);
    }

    pub fn find(&self, hash: &Hashed) -> Result<Option<Entry>, Error> {
        let mut page = [0; PAGE_BYTES];
        for number in self.header.home_of(hash)..self.header.pages {
            self.read(1 + number, &mut page)?;
            let entries = self.entries_in(&page, number)?;
            if entries.len() < ENTRIES_PER_PAGE || entries.last().map(super::hash_in) >= Some(hash)
            {
                return Ok(super::find_among(entries, hash));
            }
        }
        Ok(None)
    }
}

/// Goes through a table in order.
pub struct Reader {
    table: Arc<Table>,
    next_page: u64,
    /// The entries that have been read and not yet taken, with the next one last.
    ahead: Vec<Entry>,
}

impl Reader {
    pub fn new(table: Arc<Table>) -> Self {
        Self { table, next_page: 0, ahead: Vec::new() }
    }

    /// Reads on if it must, so that [`Reader::peek`] gives nothing only at the end.
    pub fn fill(&mut self) -> Result<(), Error> {
        while self.ahead.is_empty() && self.next_page < self.table.header.pages {
            let count = PAGES_PER_PIECE.min(self.table.header.pages - self.next_page);
            let mut pages = vec![0; count as usize * PAGE_BYTES];
            self.table.read(1 + self.next_page, &mut pages)?;
            for page in pages.chunks(PAGE_BYTES) {
                self.ahead.extend(self.table.entries_in(page, self.next_page)?);
                self.next_page += 1;
            }
            self.ahead.reverse();
        }
        Ok(())
    }

    pub fn peek(&self) -> Option<&Entry> {
        self.ahead.last()
    }

    pub fn pop(&mut self) -> Option<Entry> {
        self.ahead.pop()
    }
}

/// A table that is being written, under a name that is never loaded.
pub struct Writer {
    table: Table,
    draft: String,
    page: Vec<Entry>,
    unwritten: Vec<u8>,
}

impl Writer {
    /// Begins a table that will be given at most `entries`.
    pub fn new(disk: &dyn Disk, path: String, header: Header, entries: u64) -> Result<Self, Error> {
        let (draft, homes) = (draft_of(&path), entries.div_ceil(ENTRIES_PER_HOME));
        let (header, file) = (Header { homes, ..header }, disk.create(&draft)?);
        let table = Table { header, file, path, is_current: true };
        Ok(Self { table, draft, page: Vec::new(), unwritten: Vec::new() })
    }

    /// Adds an entry. Entries must come in order.
    pub fn push(&mut self, entry: Entry) -> Result<(), Error> {
        let home = self.table.header.home_of(super::hash_in(&entry));
        while self.table.header.pages < home || self.page.len() == ENTRIES_PER_PAGE {
            self.close_page()?;
        }
        let header = &mut self.table.header;
        header.newest_stamp = header.newest_stamp.max(super::stamp_in(&entry));
        header.entries += 1;
        self.page.push(entry);
        Ok(())
    }

    fn close_page(&mut self) -> Result<(), Error> {
        let header = &mut self.table.header;
        put_page(&mut self.unwritten, self.page.as_flattened(), header.place_of(header.pages));
        self.page.clear();
        header.pages += 1;
        if header.pages.is_multiple_of(PAGES_PER_PIECE) { self.write() } else { Ok(()) }
    }

    fn write(&mut self) -> Result<(), Error> {
        let end = (1 + self.table.header.pages) * PAGE_BYTES as u64;
        self.table.file.write_at(end - self.unwritten.len() as u64, &self.unwritten)?;
        self.unwritten.clear();
        Ok(())
    }

    /// Syncs what is written so far, so that a write of the log never queues behind much of the table.
    pub fn sync(&self) -> Result<(), Error> {
        Ok(self.table.file.sync()?)
    }

    pub fn finish(mut self, disk: &dyn Disk, dir: &str) -> Result<Table, Error> {
        self.close_page()?;
        self.write()?;
        put_page(&mut self.unwritten, &[&encode(&self.table.header), EDITION].concat(), (0, 0));
        let header = &self.table.header;
        self.unwritten[NOTE].copy_from_slice(&header.note_of(header.unused_namings));
        self.table.file.write_at(0, &self.unwritten)?;
        self.sync()?;
        disk.rename(&self.draft, &self.table.path)?;
        disk.sync_dir(dir)?;
        Ok(self.table)
    }
}

pub fn draft_of(path: &str) -> String {
    format!("{path}{DRAFT}")
}
