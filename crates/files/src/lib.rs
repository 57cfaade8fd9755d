//! The one way in which Quorate's programs replace a file.
//!
//! A reader meanwhile, or after a power cut, finds the old contents or the new, and whoever could
//! use the old file can use the new. A program that reads a file to write it back holds its [`lock`].

#![warn(missing_docs)]

pub mod json;
mod owner;
pub mod private;
mod reading;

pub use owner::copy_access;
pub use reading::{Version, open_text};

use anyhow::{Context, Result, ensure};
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, BufWriter, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf, absolute};
use tempfile::NamedTempFile;

/// Whom a new file is for. One that exists keeps its owner, its group and its mode.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum For {
    /// All may read it.
    Everyone,
    /// The user who writes it, alone.
    Writer,
    /// The same, but root gives it to the owner of its folder, such as a service whose home that is.
    Household,
    /// As for the writer, but only the program ever places it. So a link there is replaced, and not followed.
    Program,
}

/// Returns once the file would survive a power cut.
pub fn replace(path: &Path, contents: impl AsRef<[u8]>, whom: For) -> Result<()> {
    let mut draft = Draft::beside(path, whom)?;
    draft.append(contents.as_ref())?;
    draft.publish()
}

/// A file that takes its name only once it is complete.
pub struct Draft {
    path: PathBuf,
    file: BufWriter<NamedTempFile>,
}

impl Draft {
    /// For its writer alone, in a folder that is made if need be.
    pub fn new(path: &Path) -> Result<Self> {
        create_folders(&path.with_file_name("."), For::Writer)
            .with_context(|| cannot_write(path))?;
        Self::beside(path, For::Writer)
    }

    /// In a folder that exists. A symbolic link stays, and its target is replaced.
    pub fn beside(path: &Path, whom: For) -> Result<Self> {
        let create = || {
            let follows = whom != For::Program || !path.is_symlink();
            let old = fs::metadata(path).ok().filter(|_| follows);
            ensure!(old.as_ref().is_none_or(|old| old.is_file()), "it is not a plain file");
            let path = if old.is_some() { fs::canonicalize(path) } else { absolute(path) }?;
            let folder = path.parent().context("it names no file")?;
            let mode = if whom == For::Everyone && old.is_none() { 0o644 } else { 0o600 };
            let file = tempfile::Builder::new()
                .permissions(Permissions::from_mode(mode))
                .tempfile_in(folder)?;
            if old.is_some() {
                copy_access(&path, file.as_file())?;
            } else if whom == For::Household {
                owner::hand_over(file.as_file(), folder)?;
            }
            Ok(Self { path, file: BufWriter::new(file) })
        };
        create().with_context(|| cannot_write(path))
    }

    /// Its name for now, for a library that writes it by name.
    pub fn path(&self) -> &Path {
        self.file.get_ref().path()
    }

    /// Adds to its end.
    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.write_all(bytes).with_context(|| cannot_write(&self.path))
    }

    /// Starts to write out what a long file holds so far, and frees the memory of what has been.
    /// Otherwise all of it would wait for the sync at the end.
    pub fn write_behind(&self) {
        // The sync reports any failure.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(self.file.get_ref(), 0, None, rustix::fs::Advice::DontNeed);
    }

    /// Returns once the contents and the name would survive a power cut.
    pub fn publish(self) -> Result<()> {
        let publish = || {
            let file = self.file.into_inner().map_err(io::IntoInnerError::into_error)?;
            file.as_file().sync_all()?;
            file.persist(&self.path)?;
            anyhow::Ok(sync_name(&self.path)?)
        };
        publish().with_context(|| cannot_write(&self.path))
    }

    /// For a file that is written by the thousand, and whose reader reports damage.
    pub fn publish_unsynced(self) -> Result<()> {
        let publish = || anyhow::Ok(self.file.into_inner()?.persist(&self.path)?);
        publish().map(drop).with_context(|| cannot_write(&self.path))
    }
}

/// Makes `path` and any missing parents, each for its owner alone, so that they survive a power cut.
pub fn create_folders(path: &Path, whom: For) -> io::Result<()> {
    let path = PathBuf::from_iter(absolute(path)?.components());
    let missing = Vec::from_iter(path.ancestors().take_while(|it| !it.is_dir()));
    for folder in missing.into_iter().rev() {
        match DirBuilder::new().mode(0o700).create(folder) {
            Err(why) if !folder.is_dir() => return Err(why),
            Ok(()) if whom == For::Household => owner::hand_over_folder(folder)?,
            _ => {}
        }
        sync_name(folder)?;
    }
    Ok(())
}

/// Waits until no other program is changing this file or folder, and keeps it so until the result is
/// dropped or the file is replaced.
pub fn lock(path: &Path) -> Result<File> {
    let lock = || loop {
        // NFS locks only what is open for writing. Elsewhere, a file that is read-only can be replaced.
        let file = File::options().write(true).open(path).or_else(|_| File::open(path))?;
        file.lock()?;
        if file.metadata()?.ino() == fs::metadata(path)?.ino() {
            return io::Result::Ok(file);
        }
    };
    lock().with_context(|| format!("cannot lock {}", path.display()))
}

fn sync_name(path: &Path) -> io::Result<()> {
    match File::open(path.with_file_name(".")) {
        // Nobody can sync a folder that they may write to and not list.
        Err(why) if why.kind() == ErrorKind::PermissionDenied => Ok(()),
        folder => folder?.sync_all(),
    }
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}
