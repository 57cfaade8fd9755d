//! The index: finds the latest archived record with a *name*, and nearly always finds that there is none.
//!
//! The archive is sorted by time, so a name could be in any run. The index sorts 32 bytes for each
//! named record by a hash, into [tables](table) that are merged as they grow. A search reads one page
//! of each, and there are few: each is over three times as large as all the newer ones together.
//!
//! It holds nothing that the archive does not. So it is not in the catalog, is never lent, repaired or
//! backed up, and at any doubt is thrown away and made again. An entry too many does no harm, since a
//! hit is only a place to look. An entry too few would, so the index says how far it is complete.

mod table;
mod work;

pub use table::{Header, Table, bytes_for};
pub use work::{Merge, Outcome, Scanned, Task, Work};

use crate::archive::KEY_BYTES;
use crate::{Error, Key, Snapshot};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128_with_seed};

/// What a record is also found by. It must be a cryptographic hash.
pub type Name = [u8; 16];

/// Gives a record's name, if it has one, and a number under 2^48 that is higher in a later record.
pub type Naming = fn(&Key, &[u8]) -> Option<(Name, u64)>;

const ENTRY_BYTES: usize = 32;
const HASH_BYTES: usize = 12;
const ORDER: Range<usize> = HASH_BYTES..18;
const PLACE: Range<usize> = ORDER.end..ENTRY_BYTES;
/// The stamp, and the start of the record's own hash.
const PLACE_IN_KEY: Range<usize> = 4..4 + PLACE.end - PLACE.start;

/// The name's hash, the record's number and its place. They are big-endian, so entries sort as bytes.
pub type Entry = [u8; ENTRY_BYTES];
type Hashed = [u8; HASH_BYTES];

/// Hashes a name. The salt is the node's secret, so nobody can choose names that crowd one page.
fn hash(name: &Name, salt: u64) -> Hashed {
    *xxh3_128_with_seed(name, salt).to_be_bytes().first_chunk().expect("a hash is longer")
}

fn entry(hash: Hashed, order: u64, key: &Key) -> Entry {
    let mut entry = [0; ENTRY_BYTES];
    entry[..HASH_BYTES].copy_from_slice(&hash);
    entry[ORDER].copy_from_slice(&order.to_be_bytes()[2..]);
    entry[PLACE].copy_from_slice(&key[PLACE_IN_KEY]);
    entry
}

fn hash_in(entry: &Entry) -> &Hashed {
    entry.first_chunk().expect("an entry starts with a hash")
}

/// An entry's hash as a number, which compares faster than bytes.
fn rank(entry: &Entry) -> u128 {
    u128::from_be_bytes(*entry.first_chunk().expect("an entry is longer"))
        >> (8 * (16 - HASH_BYTES))
}

fn stamp_in(entry: &Entry) -> u64 {
    u64::from_be_bytes(*entry[PLACE].first_chunk().expect("a place starts with a stamp"))
}

/// Finds the entry with this hash. The entries must be in order, with one for each hash.
fn find_among(entries: &[Entry], hash: &Hashed) -> Option<Entry> {
    Some(entries[entries.binary_search_by_key(&hash, hash_in).ok()?])
}

/// The bit that stands for the naming at this place of the list. Namings past the eighth share the last bit.
fn bit_of(naming: usize) -> u8 {
    1 << naming.min(7)
}

/// A hash of one record. These are summed over a run, so that the order of its records does not matter.
fn digest(key: &Key, value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64(key))
}

/// A group's index as it was at one moment. Any thread can search it.
#[derive(Clone, Default)]
pub struct Index {
    pub(crate) salt: u64,
    /// The tables, oldest first.
    pub(crate) tables: Vec<Arc<Table>>,
    /// The newest entries, which are too few for a table yet. A restart finds them in the archive again.
    pub(crate) fresh: Arc<Vec<Entry>>,
    pub(crate) is_damaged: Arc<AtomicBool>,
}

/// Where the latest record with a name was archived. A retention may have dropped it since.
#[derive(Clone, Copy, Debug)]
pub struct Hit(Entry);

impl Index {
    /// The part that can find names of the naming at this place of [the list](crate::IndexWish::namings).
    /// A search for a name of a rare kind then reads few tables, or none.
    pub fn of_naming(mut self, naming: usize) -> Self {
        self.tables.retain(|table| table.header.unused_namings & bit_of(naming) == 0);
        self
    }

    /// Has the disk fetch what a [search](Self::find) for this name will read, and does not wait. A disk
    /// serves many such reads at once, while a search makes them one after another.
    pub fn prefetch(&self, name: &Name) {
        let hash = hash(name, self.salt);
        self.tables.iter().for_each(|table| table.prefetch(&hash));
    }

    /// Blocks on the disk. After [`Error::Damaged`] the store makes the index again.
    pub fn find(&self, name: &Name) -> Result<Option<Hit>, Error> {
        let hash = hash(name, self.salt);
        let mut latest = find_among(&self.fresh, &hash);
        for table in &self.tables {
            let found = table.find(&hash).inspect_err(|_| self.is_damaged.store(true, Relaxed));
            latest = latest.max(found?);
        }
        Ok(latest.map(Hit))
    }
}

impl Hit {
    /// The committee's records at this place. Rarely there are several, so compare their names.
    pub fn read(&self, committee: u32, archive: &Snapshot) -> Result<Vec<(Key, Vec<u8>)>, Error> {
        let [low, high] = [u8::MIN, u8::MAX].map(|rest| {
            let mut key = [rest; KEY_BYTES];
            key[..PLACE_IN_KEY.start].copy_from_slice(&committee.to_be_bytes());
            key[PLACE_IN_KEY].copy_from_slice(&self.0[PLACE]);
            key
        });
        archive.scan(&low, &high, usize::MAX)
    }
}
