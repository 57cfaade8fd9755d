//! Reading and checking a copy of a store, without changing it.

use super::{Options, Store};
use crate::files::{Dir, FileName};
use crate::repair::{Finding, Inspection, Tally};
use crate::{BulkReader, Disk, Error, File};
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use std::{fs, path::PathBuf};

const DAMAGE: &str = "it is missing, cut short or altered";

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

impl Store {
    /// Opens the copy of a [`FileSet`](crate::FileSet), and returns a check for each file whose path is
    /// `wanted`. What a node would repair or do without is an error here.
    pub fn open_copy(
        disk: Arc<ReadOnlyDisk>,
        dir: &str,
        wanted: impl Fn(&str) -> bool,
    ) -> Result<(Self, Vec<CopyCheck>), Error> {
        let (store, found) = Self::open(disk.clone(), dir, Options::default())?;
        let dir = &store.dir;
        let tail = store.log.tail().map(|(name, ..)| name);
        let suspect = dir.suspects().first().copied();
        if let Some(name) = suspect.or(tail.filter(|_| found.torn_bytes > 0)) {
            return Err(dir.damaged(name, DAMAGE));
        }
        let names = dir.disk.list(&dir.path)?.into_iter().filter_map(|name| FileName::parse(&name));
        let names = names.filter(|name| wanted(&dir.path_of(*name)));
        let check =
            |inspection| CopyCheck { places: disk.places.clone(), dir: dir.clone(), inspection };
        let checks = names.filter_map(|name| store.inspection(name)).map(check).collect();
        Ok((store, checks))
    }
}

impl CopyCheck {
    /// Reads the whole file, and checks every record.
    pub fn run(self) -> Result<(), Error> {
        let Self { places, dir, mut inspection } = self;
        let path = dir.path_of(inspection.name);
        let file = ReadOnlyFile::InBulk(BulkReader::open(&places[&path])?.into());
        let disk = ReadOnlyDisk { places, in_bulk: Some((path, Arc::new(file))) };
        let dir = Dir::new(Arc::new(disk), dir.path);
        loop {
            match inspection.step(&dir, &mut Tally::default())? {
                None => {}
                Some(Finding::Nothing) => return Ok(()),
                Some(_) => return Err(dir.damaged(inspection.name, DAMAGE)),
            }
        }
    }
}

/// A store writes only to correct or to set aside what is damaged.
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

    fn move_dir(&self, _: &str, _: &str) -> io::Result<()> {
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

    /// Opening a store writes its last batch again, unchanged.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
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
