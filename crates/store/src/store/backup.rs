//! Choosing the files for a copy of a store, and checking that copy without changing it.

use super::{Options, Store};
use crate::backfill::FIRST_COPIED_SEGMENT;
use crate::catalog::Catalog;
use crate::files::{Dir, FileName};
use crate::garbage::{Hold, Pin, locked};
use crate::log::Spoilt;
use crate::repair::{Finding, Inspection};
use crate::{BulkReader, Disk, Error, File, GroupId};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, OnceLock};
use std::{fs, path::PathBuf};

const DAMAGE: &str = "it is missing, cut short or altered";

/// The files that make a whole store, as of the last durable batch. The store keeps each of them until
/// it is [let go](Self::let_go), or this is dropped.
///
/// A copy of them opens as the store would have after a crash at that moment. It does not matter
/// that an archive file grows meanwhile, or that a repair replaces a segment.
pub struct FileSet {
    /// The path of the open segment, and how many of its bytes to copy. It must not be hard-linked.
    pub tail: Option<(String, u64)>,
    others: OnceLock<Vec<String>>,
    /// Until the others are listed, a pin stands in for the hold.
    unlisted: Mutex<Option<Unlisted>>,
    hold: Hold,
}

struct Unlisted {
    dir: Dir,
    catalog: Catalog,
    tail: Option<FileName>,
    /// The files that the catalog has let go, and the durable log has not.
    still_named: Vec<FileName>,
    _pin: Pin,
}

impl FileSet {
    /// The paths of all files but the open segment. One that is missing is not needed yet, or awaits repair.
    ///
    /// The first call takes time for each file, and the store deletes none at all until then. So make it
    /// soon, and on another thread than the store's.
    pub fn others(&self) -> &[String] {
        self.others.get_or_init(|| {
            let it = locked(&self.unlisted).take().expect("it is listed once");
            let mut names = BTreeSet::from_iter(it.catalog.files().chain(it.still_named));
            // A rollover that is being written has already counted the tail as sealed.
            names.retain(|name| it.tail.is_some_and(|tail| tail != *name));
            let paths = names.iter().map(|name| it.dir.path_of(*name)).collect();
            names.extend(it.tail);
            *locked(&self.hold) = names;
            paths
        })
    }

    /// Call this once the file is open, or is not wanted. False means that the store has not kept the
    /// set, and the copy is void.
    #[must_use]
    pub fn let_go(&self, path: &str) -> bool {
        let name = path.rsplit('/').next().and_then(FileName::parse);
        name.is_some_and(|name| locked(&self.hold).remove(&name))
    }
}

/// Files that lie anywhere, by the paths under which a store knows them.
pub struct ReadOnlyDisk {
    /// Where each file really is.
    pub places: Arc<BTreeMap<String, PathBuf>>,
    /// A file that is being read from end to end, with its path.
    in_bulk: Option<(String, Arc<dyn File>)>,
}

enum ReadOnlyFile {
    Cached(fs::File),
    InBulk(Mutex<BulkReader>),
}

impl ReadOnlyDisk {
    /// Opens nothing yet.
    pub fn new(places: BTreeMap<String, PathBuf>) -> Self {
        Self { places: places.into(), in_bulk: None }
    }
}

/// The reading back of every record in one file of a copy.
#[must_use]
pub struct CopyCheck {
    places: Arc<BTreeMap<String, PathBuf>>,
    dir: Dir,
    inspection: Inspection,
}

/// An entry of a copy that does not have its checksum.
#[derive(Clone)]
pub struct SpoiltEntry {
    /// The path of the entry's segment.
    pub path: String,
    segment: u64,
    entry: Spoilt,
}

impl Store {
    /// The files to copy for a backup.
    pub fn file_set(&self) -> FileSet {
        let tail = self.log.tail().map(|(name, _, size)| (name, size));
        // The pin does not cover these, since they were let go before it was taken.
        let mut still_named = Vec::from_iter(self.garbage.still_named(self.durable()));
        still_named.extend(&self.rolls.retiring.0);
        let hold = self.garbage.hold(still_named.iter().copied().collect());
        let unlisted = Unlisted {
            dir: self.dir.clone(),
            catalog: self.log.catalog.clone(),
            tail: tail.map(|(name, _)| name),
            still_named,
            _pin: self.garbage.pin(),
        };
        FileSet {
            tail: tail.map(|(name, size)| (self.dir.path_of(name), size)),
            others: OnceLock::new(),
            unlisted: Some(unlisted).into(),
            hold,
        }
    }

    /// Voids each [`FileSet`] that keeps a file from being deleted. Call it when the disk is nearly full.
    pub fn void_file_sets(&self) {
        self.garbage.break_holds();
    }

    /// Opens the copy of a [`FileSet`]. What a node would do without is an error here.
    pub fn open_copy(disk: Arc<ReadOnlyDisk>, dir: &str) -> Result<Self, Error> {
        let (store, found) = match Self::open(disk.clone(), dir, Options::default()) {
            // Opening corrects only the tail.
            Err(error) if is_refusal(&error) => {
                let names = disk.list(dir)?.into_iter().filter_map(|name| FileName::parse(&name));
                let tail = names.filter(|it| *it < FileName::Segment(FIRST_COPIED_SEGMENT)).max();
                return Err(tail.map_or(error, |it| Dir::new(disk, dir.into()).damaged(it, DAMAGE)));
            }
            opened => opened?,
        };
        let tail = store.log.tail().map(|(name, ..)| name);
        // A damaged entry in the tail is for its check to find.
        let suspect = store.dir.suspects().iter().copied().find(|name| Some(*name) != tail);
        match suspect.or(tail.filter(|_| found.torn_bytes > 0)) {
            Some(name) => Err(store.dir.damaged(name, DAMAGE)),
            None => Ok(store),
        }
    }

    /// The check of one file of the copy on `disk`, unless the store has no need of that file.
    pub fn check_of_copy(&self, disk: &ReadOnlyDisk, path: &str) -> Option<CopyCheck> {
        let inspection = self.inspection(self.file_at(path)?)?;
        Some(CopyCheck { places: disk.places.clone(), dir: self.dir.clone(), inspection })
    }

    /// False if the entry has been trimmed or replaced.
    pub fn keeps(&self, spoilt: &SpoiltEntry) -> bool {
        self.log.may_keep_at(spoilt.segment, &spoilt.entry)
    }

    /// Has the file at `path` inspected at once, if it is one of this store's.
    pub fn suspect(&self, path: &str) {
        let needed = self.file_at(path).filter(|name| self.inspection(*name).is_some());
        self.dir.suspects().extend(needed);
    }

    fn file_at(&self, path: &str) -> Option<FileName> {
        FileName::parse(path.strip_prefix(&*self.dir.path)?.strip_prefix('/')?)
    }
}

impl CopyCheck {
    /// Reads the whole file, and checks every record. Damage to anything but entries is an error.
    pub fn run(self) -> Result<Vec<SpoiltEntry>, Error> {
        let Self { places, dir, inspection } = self;
        let name = inspection.name;
        // The bulk reader would be slow to find the mark.
        dir.open_unchecked(name)?;
        let (path, segment) = (dir.path_of(name), name.number());
        let file = ReadOnlyFile::InBulk(BulkReader::open(&places[&path])?.into());
        let in_bulk = Some((path.clone(), Arc::new(file) as Arc<dyn File>));
        let disk = ReadOnlyDisk { places, in_bulk };
        let dir = Dir::new(Arc::new(disk), dir.path);
        let spoilt = match inspection.finish(&dir) {
            Ok(Finding::Nothing) => Vec::new(),
            Ok(Finding::Entries(all) | Finding::Rewritten(all)) => all,
            Err(error) if !is_refusal(&error) => return Err(error),
            _ => return Err(dir.damaged(name, DAMAGE)),
        };
        Ok(spoilt
            .into_iter()
            .map(|entry| SpoiltEntry { path: path.clone(), segment, entry })
            .collect())
    }
}

impl SpoiltEntry {
    /// The group whose log holds the entry.
    pub fn group(&self) -> GroupId {
        self.entry.group
    }

    /// The entry's place in its group's log.
    pub fn index(&self) -> u64 {
        self.entry.index
    }

    /// The entry's place in its segment.
    pub fn offset(&self) -> u64 {
        self.entry.location.offset
    }

    /// Whether these are the bytes that belong there.
    pub fn is_mended_by(&self, bytes: &[u8]) -> bool {
        let Spoilt { group, index, location } = self.entry;
        bytes.len() == location.len as usize && location.holds(group, index, bytes)
    }
}

impl From<SpoiltEntry> for Error {
    fn from(spoilt: SpoiltEntry) -> Self {
        let problem = format!("entry {} of group {} is corrupt", spoilt.index(), spoilt.group());
        Self::Damaged { path: spoilt.path, problem }
    }
}

fn is_refusal(error: &Error) -> bool {
    matches!(error, Error::Io(why) if why.kind() == ErrorKind::ReadOnlyFilesystem)
}

/// The error for any write to a copy. A store writes there only to correct what is damaged.
fn refusal<T>() -> io::Result<T> {
    Err(io::Error::new(ErrorKind::ReadOnlyFilesystem, "a file is damaged"))
}

/// Opening a store tidies it up. Here that succeeds, and does nothing.
impl Disk for ReadOnlyDisk {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        if let Some((_, file)) = self.in_bulk.as_ref().filter(|(it, _)| it == path) {
            return Ok(file.clone());
        }
        let place = self.places.get(path).ok_or(ErrorKind::NotFound)?;
        Ok(Arc::new(ReadOnlyFile::Cached(fs::File::open(place)?)))
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let within = |path: &String| Some(path.strip_prefix(dir)?.strip_prefix('/')?.into());
        Ok(self.places.keys().filter_map(within).collect())
    }

    fn create(&self, _: &str) -> io::Result<Arc<dyn File>> {
        refusal()
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        refusal()
    }

    fn link(&self, _: &str, _: &str) -> io::Result<()> {
        refusal()
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn sync_dir(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(0)
    }
}

impl File for ReadOnlyFile {
    fn size(&self) -> io::Result<u64> {
        match self {
            Self::Cached(file) => Ok(file.metadata()?.len()),
            Self::InBulk(reader) => reader.lock().expect("a read does not panic").size(),
        }
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match self {
            Self::Cached(file) => file.read_exact_at(buffer, offset),
            Self::InBulk(reader) => {
                reader.lock().expect("a read does not panic").read_exact_at(offset, buffer)
            }
        }
    }

    /// Opening a store writes its last batch again, unchanged. It does without a twin that it cannot complete.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if offset + bytes.len() as u64 > self.size()? {
            return refusal();
        }
        let mut present = vec![0; bytes.len()];
        self.read_at(offset, &mut present)?;
        if present == bytes { Ok(()) } else { refusal() }
    }

    fn append(&self, _: u64, _: &[u8]) -> io::Result<()> {
        refusal()
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn evict(&self) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

/// A node can be killed between the write of a batch and that of its record in the twin.
#[test]
fn a_store_whose_twin_lacks_the_last_batch_opens_for_reading() {
    let root = tempfile::tempdir().unwrap();
    let disk = Arc::new(crate::RealDisk::open(root.path()).unwrap());
    let mut store = Store::open(disk.clone(), "log", Options::default()).unwrap().0;
    let mut append = |index| {
        store.append(1, index, b"entry");
        store.flush().unwrap();
    };
    append(1);
    let place = |name| (format!("log/{name}"), root.path().join("log").join(name));
    let places = BTreeMap::from_iter(disk.list("log").unwrap().into_iter().map(place));
    let twin = places.iter().find(|(path, _)| path.ends_with(".twin")).unwrap().1;
    let before = fs::read(twin).unwrap();
    append(2);
    fs::write(twin, before).unwrap();
    let disk = Arc::new(ReadOnlyDisk::new(places));
    assert_eq!(Store::open(disk, "log", Options::default()).unwrap().0.last_index(1), 2);
}
