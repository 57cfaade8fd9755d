//! Reading and checking a copy of a store, without changing it.

use super::{Options, Store};
use crate::files::Name;
use crate::repair::{Finding, Tally};
use crate::{Disk, Error, File};
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::{fs, path::PathBuf, sync::Arc};

/// Files that lie anywhere, by the paths under which a store knows them.
pub struct ReadOnlyDisk(pub BTreeMap<String, PathBuf>);

struct ReadOnlyFile(fs::File);

impl Store {
    /// Opens the copy of a [`FileSet`](crate::FileSet), and reads back every record of the files
    /// whose paths are `wanted`. What a node would repair or do without is an error here.
    pub fn check_copy(
        disk: Arc<ReadOnlyDisk>,
        dir: &str,
        wanted: impl Fn(&str) -> bool,
    ) -> Result<Self, Error> {
        let (store, found) = Self::open(disk, dir, Options::default())?;
        let dir = &store.dir;
        let damaged = |name| dir.damaged(name, "it is missing, cut short or altered");
        let tail = store.log.tail().map(|(name, ..)| name);
        let suspect = dir.suspects().first().copied();
        if let Some(name) = suspect.or(tail.filter(|_| found.torn_bytes > 0)) {
            return Err(damaged(name));
        }
        let names = dir.disk.list(&dir.path)?.into_iter().filter_map(|name| Name::parse(&name));
        let names = names.filter(|name| wanted(&dir.path_of(*name)));
        for mut inspection in names.filter_map(|name| store.inspection(name)) {
            loop {
                match inspection.step(dir, &mut Tally::default())? {
                    None => {}
                    Some(Finding::Nothing) => break,
                    Some(_) => return Err(damaged(inspection.name)),
                }
            }
        }
        Ok(store)
    }
}

/// A store writes only to correct or to set aside what is damaged.
fn refusal<T>() -> io::Result<T> {
    Err(io::Error::new(ErrorKind::ReadOnlyFilesystem, "a file is damaged"))
}

/// Opening a store tidies it up. Here that succeeds, and does nothing.
impl Disk for ReadOnlyDisk {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let place = self.0.get(path).ok_or(ErrorKind::NotFound)?;
        Ok(Arc::new(ReadOnlyFile(fs::File::open(place)?)))
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let within = |path: &String| Some(path.strip_prefix(dir)?.strip_prefix('/')?.into());
        Ok(self.0.keys().filter_map(within).collect())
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
        Ok(self.0.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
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
