//! The operating system's file system.

use super::{Disk, File, real_file::RealFile};
use std::fs::{self, TryLockError};
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;

/// A data directory, locked against every other `RealDisk` until this one is dropped.
#[derive(Debug)]
pub struct RealDisk {
    root: PathBuf,
    /// The lock is on the directory itself, so taking it needs no free space.
    locked_root: fs::File,
}

impl RealDisk {
    /// Creates `root` if needed and locks it. Fails with [`ErrorKind::ResourceBusy`] if it is in use.
    pub fn open(root: impl Into<PathBuf>) -> io::Result<Self> {
        let root = root.into();
        fs::create_dir_all(&root)?;
        let locked_root = fs::File::open(&root)?;
        match locked_root.try_lock() {
            Ok(()) => Ok(Self { root, locked_root }),
            Err(TryLockError::Error(error)) => Err(error),
            Err(TryLockError::WouldBlock) => Err(io::Error::new(
                ErrorKind::ResourceBusy,
                format!("{} is in use by another process", root.display()),
            )),
        }
    }
}

/// Closing is not enough: a child that another thread is starting has a copy of the handle.
impl Drop for RealDisk {
    fn drop(&mut self) {
        _ = self.locked_root.unlock();
    }
}

fn unless_missing<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        other => other,
    }
}

impl Disk for RealDisk {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let path = self.root.join(path);
        if let Some(dir) = path.parent().filter(|dir| !dir.exists()) {
            fs::create_dir_all(dir)?;
            self.locked_root.sync_all()?;
        }
        Ok(Arc::new(RealFile::create(&path)?))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(RealFile::open(&self.root.join(path))?))
    }

    fn open_cached(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(RealFile::open_cached(&self.root.join(path))?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.root.join(from), self.root.join(to))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        unless_missing(fs::remove_file(self.root.join(path)))
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        unless_missing(fs::read_dir(self.root.join(dir)).and_then(|entries| {
            entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
        }))
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        fs::File::open(self.root.join(dir))?.sync_all()
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        fs::hard_link(self.root.join(from), self.root.join(to))
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let space = rustix::fs::fstatvfs(&self.locked_root)?;
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }
}

#[test]
fn a_directory_is_free_at_once_though_another_holds_a_copy_of_its_handle() {
    let dir = tempfile::tempdir().unwrap();
    let disk = RealDisk::open(dir.path()).unwrap();
    let _inherited = disk.locked_root.try_clone().unwrap();
    drop(disk);
    RealDisk::open(dir.path()).unwrap();
}
