//! A backup's files on disk. New ones are drafts until a whole backup is ready to name them.

use super::manifest::Manifest;
use super::side_by_side;
use anyhow::{Context, Result, ensure};
use quorate_crypto::Hash;
use quorate_node::backup::Listed;
use quorate_store::{BulkReader, write_bulk};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::Xxh3Default;

pub const FILES: &str = "files";
const DRAFT: &str = ".tmp";

/// XXH3-128 of a whole file, in hex. It keeps up with any disk.
pub type Checksum = String;

/// Its drafts are deleted when it is dropped.
pub struct Folder {
    dir: PathBuf,
    drafts: BTreeMap<Hash, Checksum>,
}

impl Folder {
    pub fn new(dir: &Path) -> Self {
        Self { dir: dir.into(), drafts: BTreeMap::new() }
    }

    /// The draft, if there is one.
    pub fn place(&self, stamp: &Hash) -> PathBuf {
        if self.drafts.contains_key(stamp) { self.draft(stamp) } else { self.file(stamp) }
    }

    fn file(&self, stamp: &Hash) -> PathBuf {
        self.dir.join(FILES).join(stamp.to_string())
    }

    fn draft(&self, stamp: &Hash) -> PathBuf {
        self.dir.join(FILES).join(format!("{DRAFT}{stamp}"))
    }

    pub fn drafts(&self) -> &BTreeMap<Hash, Checksum> {
        &self.drafts
    }

    /// Makes the next bytes of `from` a durable draft.
    pub fn receive(&mut self, listed: &Listed, from: impl Read) -> Result<()> {
        let (path, mut from) = (self.draft(&listed.stamp), Summing::new(from));
        let created = File::options().write(true).create_new(true).mode(0o600).open(&path);
        if let Err(why) = created.and_then(|_| write_bulk(&path, &mut from, listed.size)) {
            fs::remove_file(&path).ok();
            return Err(why).with_context(|| path.display().to_string());
        }
        self.drafts.insert(listed.stamp, from.checksum());
        Ok(())
    }

    /// Overwrites part of a draft.
    pub fn mend(&mut self, stamp: &Hash, offset: u64, bytes: &[u8]) -> Result<()> {
        let file = File::options().write(true).open(self.draft(stamp))?;
        file.write_all_at(bytes, offset)?;
        file.sync_all()?;
        self.drafts.insert(*stamp, self.checksum(stamp)?);
        Ok(())
    }

    pub fn discard(&mut self, is_unwanted: impl Fn(&Hash) -> bool) {
        for stamp in Vec::from_iter(self.drafts.keys().copied().filter(is_unwanted)) {
            self.drafts.remove(&stamp);
            // If this fails, the next backup tries again.
            fs::remove_file(self.draft(&stamp)).ok();
        }
    }

    pub fn checksum(&self, stamp: &Hash) -> Result<Checksum> {
        let path = self.place(stamp);
        let read = || {
            let mut file = Summing::new(BulkReader::open(&path)?);
            io::copy(&mut file, &mut io::sink()).map(|_| file.checksum())
        };
        read().with_context(|| path.display().to_string())
    }

    /// Reads these of the manifest's files, and says what is wrong with those that have changed.
    pub fn damaged(&self, manifest: &Manifest, stamps: Vec<Hash>) -> BTreeMap<Hash, anyhow::Error> {
        let check = |stamp: &Hash| {
            let is_intact = Some(&self.checksum(stamp)?) == manifest.checksums.get(stamp);
            ensure!(is_intact, "{} is damaged: its checksum differs", self.place(stamp).display());
            Ok(())
        };
        let found = side_by_side(stamps, |stamp| Some((stamp, check(&stamp).err()?)));
        found.into_iter().flatten().collect()
    }

    /// Makes `manifest` the backup. Until it is saved, the `earlier` one must find its files as they were.
    ///
    /// A flawed file is copied again, and may have rotted further under the same stamp. It then gets another.
    pub fn commit(mut self, mut manifest: Manifest, earlier: Option<&Manifest>) -> Result<()> {
        for (stamp, checksum) in &self.drafts {
            if !manifest.checksums.contains_key(stamp) {
                continue;
            }
            let mut name = *stamp;
            if earlier.and_then(|it| it.checksums.get(stamp)).is_some_and(|old| old != checksum) {
                name = Hash::of(format!("{stamp}{checksum}").as_bytes());
                manifest.rename(stamp, name);
            }
            fs::rename(self.draft(stamp), self.file(&name))?;
        }
        self.drafts.clear();
        File::open(self.dir.join(FILES))?.sync_all()?;
        manifest.save(&self.dir)?;
        self.remove_leftovers(Some(&manifest))
    }

    /// Deletes only what a backup could have written. Without a manifest, that is known only of drafts.
    pub fn remove_leftovers(&self, manifest: Option<&Manifest>) -> Result<()> {
        let named = manifest.map(|it| BTreeSet::from_iter(it.files().map(|file| file.stamp)));
        let is_unnamed = |stamp: Hash| named.as_ref().is_some_and(|it| !it.contains(&stamp));
        for entry in fs::read_dir(self.dir.join(FILES))? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if name.starts_with(DRAFT) || name.parse().is_ok_and(is_unnamed) {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        self.discard(|_| true);
    }
}

struct Summing<R>(R, Xxh3Default);

impl<R> Summing<R> {
    fn new(from: R) -> Self {
        Self(from, Xxh3Default::new())
    }

    fn checksum(&self) -> Checksum {
        format!("{:032x}", self.1.digest128())
    }
}

impl<R: Read> Read for Summing<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|count| self.1.update(&buffer[..*count]))
    }
}
