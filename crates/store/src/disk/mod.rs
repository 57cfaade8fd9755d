//! All that Quorate asks of a file system, so that a simulator can stand in for it.

mod bulk;
mod real;
mod real_file;
mod sim;
mod unlabelled;

pub use bulk::{BulkReader, write_bulk};
pub use real::RealDisk;
pub use sim::{SimDisk, SimImage, Unsynced};

pub(crate) use real_file::BLOCK;
use rustix::io::Errno;
use std::{io, sync::Arc};

/// A node's data directory. Paths are relative to it and look like `directory/name`.
///
/// Creating, renaming or removing a file is durable only after [`Disk::sync_dir`].
pub trait Disk: Send + Sync {
    /// Creates or empties a file, first creating its directory durably if there is none.
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>>;
    /// Opens an existing file for reading and writing.
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>>;
    /// Like `open`, for a file that will not be [appended](File::append) to. That may be quicker.
    fn open_cached(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.open(path)
    }
    /// Renames a file within its directory, replacing any file of the new name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file if it exists.
    fn remove(&self, path: &str) -> io::Result<()>;
    /// The names in a directory, in any order. A missing directory is empty.
    fn list(&self, dir: &str) -> io::Result<Vec<String>>;
    /// Makes the names in a directory durable.
    fn sync_dir(&self, dir: &str) -> io::Result<()>;
    /// Gives a file a second name, in a directory that exists.
    fn link(&self, from: &str, to: &str) -> io::Result<()>;
    /// The space left. Cheap enough to ask many times a second.
    fn free_bytes(&self) -> io::Result<u64>;
}

/// An open file. Its contents and size are durable only after [`File::sync`].
pub trait File: Send + Sync {
    /// The size in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Hints that these bytes will be read soon, so that the disk can fetch many places at once.
    fn prefetch(&self, _offset: u64, _len: u64) {}
    /// Writes all of `bytes`, growing the file as needed. A failure may leave a part written.
    /// Writing a part of a block may need a read of it, and then fails as that read does.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Like [`File::write_at`], for bytes that end the file and will not be read soon. It may bypass
    /// the page cache, and may pad the file with zeros up to a block boundary.
    fn append(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Hints that the file will grow over these bytes, so that appends need not find space one by one.
    fn reserve(&self, _offset: u64, _len: u64) {}
    /// Cuts the file to `size` bytes.
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Drops the file from the page cache, so that the next read of it reaches the medium.
    fn evict(&self) -> io::Result<()>;
    /// Makes earlier writes durable. After a failure they may be readable yet never reach the disk.
    fn sync(&self) -> io::Result<()>;
}

/// Whether this is how a drive reports a sector that it cannot read.
pub fn is_unreadable(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// Like [`File::read_at`], with zeros for each block that the drive cannot read.
pub fn read_what_is_left(file: &dyn File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    match file.read_at(offset, buffer) {
        Err(error) if is_unreadable(&error) => {}
        result => return result,
    }
    let (first, rest) = buffer.split_at_mut(buffer.len().min(BLOCK - offset as usize % BLOCK));
    let mut at = offset;
    for block in [first].into_iter().chain(rest.chunks_mut(BLOCK)) {
        match file.read_at(at, block) {
            Err(error) if is_unreadable(&error) => block.fill(0),
            result => result?,
        }
        at += block.len() as u64;
    }
    Ok(())
}
