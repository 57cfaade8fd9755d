//! A file whose appends bypass the page cache.
//!
//! The log is written once and seldom read, so caching it means finding a fresh page for every 4 KiB,
//! which can cost as much CPU as the rest of the write. Direct writes must be whole blocks, so each
//! one repeats the partial block before it and ends in zeros. Reads still go through the cache, for
//! its read-ahead; the kernel drops the cached pages that a direct write covers.

use super::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::{fs, io};

const BLOCK: usize = 4096;
/// A larger buffer is freed after its write, so that one burst does not hold memory for ever.
const MAX_KEPT_BYTES: usize = 2 << 20;

pub struct RealFile {
    cached: fs::File,
    /// The same file, if its file system offers direct writes.
    direct: Option<fs::File>,
    appender: Mutex<Appender>,
}

#[derive(Default)]
struct Appender {
    /// Where the last append ended, if the buffer starts with its last, partial block.
    end: Option<u64>,
    buffer: AlignedBuffer,
}

#[derive(Default)]
struct AlignedBuffer {
    bytes: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    /// Growing keeps only the first block.
    fn first(&mut self, len: usize) -> &mut [u8] {
        if self.start + len > self.bytes.len() {
            let mut bytes = vec![0; len + len / 4 + 2 * BLOCK];
            let start = bytes.as_ptr().addr().wrapping_neg() % BLOCK;
            if let Some(block) = self.bytes.get(self.start..self.start + BLOCK) {
                bytes[start..start + BLOCK].copy_from_slice(block);
            }
            *self = Self { bytes, start };
        }
        &mut self.bytes[self.start..][..len]
    }
}

impl RealFile {
    pub fn create(path: &Path) -> io::Result<Self> {
        fs::File::create(path)?;
        Self::open(path)
    }

    pub fn open(path: &Path) -> io::Result<Self> {
        let cached = fs::File::options().read(true).write(true).open(path)?;
        Ok(Self { cached, direct: open_direct(path)?, appender: Mutex::default() })
    }

    fn appender(&self) -> MutexGuard<'_, Appender> {
        self.appender.lock().expect("an append does not panic")
    }
}

#[cfg(target_os = "linux")]
fn open_direct(path: &Path) -> io::Result<Option<fs::File>> {
    use rustix::fs::{Mode, OFlags};
    match rustix::fs::open(path, OFlags::WRONLY | OFlags::DIRECT | OFlags::CLOEXEC, Mode::empty()) {
        Err(rustix::io::Errno::INVAL) => Ok(None),
        opened => Ok(Some(opened?.into())),
    }
}

#[cfg(not(target_os = "linux"))]
fn open_direct(_: &Path) -> io::Result<Option<fs::File>> {
    Ok(None)
}

impl File for RealFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.cached.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.cached.read_exact_at(buffer, offset)
    }

    #[cfg(target_os = "linux")]
    fn prefetch(&self, offset: u64, len: u64) {
        // A length of zero would mean the rest of the file. The read itself reports any failure.
        let len = std::num::NonZeroU64::new(len.max(1));
        _ = rustix::fs::fadvise(&self.cached, offset, len, rustix::fs::Advice::WillNeed);
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        // A repair writes from another thread, and must not overlap an append to the same block.
        let mut appender = self.appender();
        appender.end = None;
        self.cached.write_all_at(bytes, offset)
    }

    fn append(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let Some(direct) = &self.direct else { return self.write_at(offset, bytes) };
        let repeated = offset as usize % BLOCK;
        let start = offset - repeated as u64;
        let len = repeated + bytes.len();
        let Appender { end, buffer } = &mut *self.appender();
        let follows = end.take() == Some(offset);

        let blocks = buffer.first(len.next_multiple_of(BLOCK));
        if !follows {
            self.read_at(start, &mut blocks[..repeated])?;
        }
        blocks[repeated..len].copy_from_slice(bytes);
        blocks[len..].fill(0);
        direct.write_all_at(blocks, start)?;

        blocks.copy_within(len - len % BLOCK..len, 0);
        *end = Some(start + len as u64);
        if len > MAX_KEPT_BYTES {
            (*end, *buffer) = Default::default();
        }
        Ok(())
    }

    #[cfg(target_os = "linux")]
    fn reserve(&self, offset: u64, len: u64) {
        // If there is no room, or no such call, the appends find their own.
        _ = rustix::fs::fallocate(&self.cached, rustix::fs::FallocateFlags::KEEP_SIZE, offset, len);
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.appender().end = None;
        self.cached.set_len(size)
    }

    #[cfg(target_os = "linux")]
    fn evict(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(&self.cached, 0, None, rustix::fs::Advice::DontNeed)?)
    }

    #[cfg(not(target_os = "linux"))]
    fn evict(&self) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.cached.sync_data()
    }
}
