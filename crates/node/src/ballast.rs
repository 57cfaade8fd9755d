//! Room that a node holds in empty files, since another program may take all that is merely free.
//!
//! A full disk frees itself only by entries and checkpoints, and takes part in a start of the fleet only by storing
//! a promise. So the stores count the held room as free, and a write that finds the disk full gets some of it. What
//! the write leaves is held again at once, so another program gets next to none. A running node would use up any
//! amount in time, so the first few files are given back only by a node that is starting, one at a time.

use quorate_core::headroom_bytes;
use quorate_protocol::fleet::Level;
use quorate_store::{Disk, File};
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

pub const DIR: &str = "spare";
/// The files with the lowest numbers.
const FOR_STARTS: usize = 4;
/// Each file holds this part of the headroom.
const PARTS_OF_HEADROOM: u64 = 8;
const BLOCK: u64 = 4096;
/// Release 0.10.0 holds its room in one large file, and would not find it in others if the node went back.
const LAST_LEVEL_WITH_ONE_FILE: Level = 8;

pub struct Ballast {
    room: Arc<Room>,
    /// How many of the files for starts are there.
    for_starts: usize,
    /// What the shards' next checkpoints need.
    checkpoint_bytes: u64,
    /// Whether a file has been given back for good since the disk became full. That is for the node's small files
    /// outside the stores.
    has_made_way: bool,
}

/// The room for the stores' writes.
struct Room {
    data_dir: PathBuf,
    reserve_bytes: u64,
    /// What each file after those for starts holds. Whoever changes those files has this lock.
    files: Mutex<Vec<u64>>,
    /// Their sum, for those who must not wait.
    held_bytes: AtomicU64,
    /// The file system cannot allocate room ahead.
    is_unsupported: AtomicBool,
}

/// Work that may block.
type Change = Box<dyn FnOnce() + Send>;

impl Ballast {
    pub fn open(data_dir: &Path, reserve_bytes: u64) -> Self {
        let mut room = Room {
            data_dir: data_dir.into(),
            reserve_bytes,
            files: Mutex::default(),
            held_bytes: 0.into(),
            is_unsupported: (!cfg!(target_os = "linux")).into(),
        };
        // A copy of such a file holds no room.
        let held = |file| fs::metadata(room.path(file)).ok().map(|it| it.blocks() * 512);
        let held = |file| held(file).filter(|bytes| *bytes > 0);
        let for_starts = (0..FOR_STARTS).map_while(held).count();
        let files = Vec::from_iter((FOR_STARTS..).map_while(held));
        (room.held_bytes, room.files) = (files.iter().sum::<u64>().into(), files.into());
        Self { room: room.into(), for_starts, checkpoint_bytes: 0, has_made_way: false }
    }

    /// The disk as the stores are to see it.
    pub fn beneath(this: Option<&Self>, disk: impl Disk + 'static) -> Arc<dyn Disk> {
        match this {
            Some(Self { room, .. }) => Arc::new(Drawing { inner: disk, room: room.clone() }),
            None => Arc::new(disk),
        }
    }

    /// Writes a small file outside the stores. The attempt may be made again after a failure.
    pub fn write(this: Option<&Self>, attempt: impl Fn() -> anyhow::Result<()>) -> io::Result<()> {
        let attempt = || {
            attempt().map_err(|error| {
                let cause = error.chain().find_map(|it| it.downcast_ref::<io::Error>());
                io::Error::new(
                    cause.map_or(ErrorKind::Other, io::Error::kind),
                    format!("{error:#}"),
                )
            })
        };
        this.map_or_else(attempt, |it| it.room.draw(0, attempt))
    }

    /// Splits any large file, since another program could take a part of it while it is given back and held again.
    pub fn split(&self, level: Level) -> Option<Change> {
        let room = self.room.clone();
        let is_large = |bytes: &u64| *bytes > 2 * self.room.file_bytes();
        let first = room.files.try_lock().ok()?.iter().position(is_large)?;
        (level > LAST_LEVEL_WITH_ONE_FILE).then(|| -> Change {
            Box::new(move || {
                let (files, held) = (&mut *room.lock(), room.held_bytes.load(Relaxed));
                while files.len() > first {
                    room.release(files);
                }
                room.hold_up_to(files, held, 0);
            })
        })
    }

    pub fn provide_for(&mut self, checkpoint_bytes: u64) {
        self.checkpoint_bytes = checkpoint_bytes;
    }

    /// What is to be done now. A disk that cannot say what is free stops the node elsewhere.
    pub fn tend(&mut self, is_starting: bool) -> Option<Change> {
        self.tend_with(self.room.free_bytes()?, is_starting)
    }

    fn tend_with(&mut self, free: u64, is_starting: bool) -> Option<Change> {
        let room = self.room.clone();
        let (size, held) = (room.file_bytes(), room.held_bytes.load(Relaxed));
        let headroom = headroom_bytes(room.reserve_bytes);
        if is_starting && free + held < size / 2 && self.for_starts > 0 {
            self.for_starts -= 1;
            let path = room.path(self.for_starts);
            tracing::warn!(free, "the disk is full, so the node gives back room that it had held");
            return Some(Box::new(move || _ = fs::remove_file(path)));
        }
        if free < size / 2 && held > 0 && !std::mem::replace(&mut self.has_made_way, true) {
            tracing::warn!(held, "the disk is full, so the node writes into room that it had held");
            return Some(Box::new(move || {
                // The last file may be a large one.
                let (files, held) = (&mut *room.lock(), room.held_bytes.load(Relaxed));
                room.release(files);
                room.hold_up_to(files, held.saturating_sub(size), 0);
            }));
        }
        if free < headroom + size || size == 0 || room.is_unsupported.load(Relaxed) {
            return None;
        }
        self.has_made_way = false;
        // No store counts these as free, so they wait until the disk can spare them.
        if self.for_starts < FOR_STARTS && free + held > room.reserve_bytes + size {
            let file = self.for_starts;
            self.for_starts += 1;
            return Some(Box::new(move || _ = room.hold(file, size)));
        }
        let wanted = 2 * headroom + self.checkpoint_bytes;
        let is_idle = || room.files.try_lock().is_ok();
        (held + size <= wanted && is_idle()).then(|| -> Change {
            Box::new(move || room.hold_up_to(&mut room.lock(), wanted / size * size, headroom))
        })
    }
}

impl Room {
    fn path(&self, file: usize) -> PathBuf {
        self.data_dir.join(DIR).join(file.to_string())
    }

    fn file_bytes(&self) -> u64 {
        headroom_bytes(self.reserve_bytes) / PARTS_OF_HEADROOM
    }

    fn free_bytes(&self) -> Option<u64> {
        let space = rustix::fs::statvfs(&self.data_dir).ok()?;
        Some(space.f_bavail.saturating_mul(space.f_frsize))
    }

    fn lock(&self) -> MutexGuard<'_, Vec<u64>> {
        self.files.lock().expect("no holder of this lock panics")
    }

    /// Gives back the last file, and returns what it held.
    fn release(&self, files: &mut Vec<u64>) -> Option<u64> {
        let bytes = files.pop()?;
        _ = fs::remove_file(self.path(FOR_STARTS + files.len()));
        self.held_bytes.fetch_sub(bytes, Relaxed);
        Some(bytes)
    }

    /// Holds so much in all, but leaves `left` free.
    fn hold_up_to(&self, files: &mut Vec<u64>, wanted: u64, left: u64) {
        loop {
            let begun = files.last().copied().filter(|it| *it < self.file_bytes());
            let lacking = wanted.saturating_sub(self.held_bytes.load(Relaxed));
            let spare = self.free_bytes().unwrap_or(0).saturating_sub(left);
            let had = begun.unwrap_or(0);
            let more = (self.file_bytes() - had).min(lacking).min(spare) / BLOCK * BLOCK;
            let at = files.len() - usize::from(begun.is_some());
            if more == 0 || self.hold(FOR_STARTS + at, had + more).is_err() {
                return;
            }
            files.truncate(at);
            files.push(had + more);
            self.held_bytes.fetch_add(more, Relaxed);
        }
    }

    fn hold(&self, file: usize, bytes: u64) -> io::Result<()> {
        allocate(&self.path(file), bytes).inspect_err(|error| {
            self.is_unsupported.fetch_or(error.kind() == ErrorKind::Unsupported, Relaxed);
            tracing::debug!(%error, "cannot hold room")
        })
    }

    /// Does something that takes about `bytes` of the disk, and that may be done again after a failure.
    fn draw<T>(&self, bytes: usize, attempt: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let is_full = |result: &io::Result<T>| {
            let kind = result.as_ref().err().map(io::Error::kind);
            matches!(kind, Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
        };
        let mut result = attempt();
        if !is_full(&result) {
            return result;
        }
        let files = &mut *self.lock();
        let (held, mut released) = (self.held_bytes.load(Relaxed), 0);
        while is_full(&result)
            && let Some(more) = self.release(files)
        {
            released += more;
            if released >= bytes as u64 || files.is_empty() {
                result = attempt();
            }
        }
        self.hold_up_to(files, held, 0);
        result
    }
}

/// The file's length stays zero, so that no copy of the directory grows by it. A power cut may take the room back,
/// so nothing is synced.
fn allocate(path: &Path, bytes: u64) -> io::Result<()> {
    match fs::create_dir(path.parent().expect("it lies in a directory")) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        created => created?,
    }
    let file = fs::File::options().append(true).create(true).open(path)?;
    #[cfg(target_os = "linux")]
    rustix::io::retry_on_intr(|| {
        rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, bytes)
    })?;
    crate::private::restrict(path)
        .and(crate::private::restrict(&path.with_file_name("")))
        .map_err(io::Error::other)
}

/// A disk or a file whose writes draw on the room.
struct Drawing<T> {
    inner: T,
    room: Arc<Room>,
}

impl<D> Drawing<D> {
    fn file(&self, inner: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Drawing { inner, room: self.room.clone() })
    }
}

impl<D: Disk> Disk for Drawing<D> {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.file(self.room.draw(0, || self.inner.create(path))?))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.file(self.inner.open(path)?))
    }

    fn open_cached(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.file(self.inner.open_cached(path)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.room.draw(0, || self.inner.rename(from, to))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.inner.remove(path)
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.inner.list(dir)
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.inner.sync_dir(dir)
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.room.draw(0, || self.inner.link(from, to))
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.inner.free_bytes()?.saturating_add(self.room.held_bytes.load(Relaxed)))
    }
}

impl File for Drawing<Arc<dyn File>> {
    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.read_at(offset, buffer)
    }

    fn prefetch(&self, offset: u64, len: u64) {
        self.inner.prefetch(offset, len)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.room.draw(bytes.len(), || self.inner.write_at(offset, bytes))
    }

    fn append(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.room.draw(bytes.len(), || self.inner.append(offset, bytes))
    }

    fn reserve(&self, offset: u64, len: u64) {
        self.inner.reserve(offset, len)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.inner.truncate(size)
    }

    fn evict(&self) -> io::Result<()> {
        self.inner.evict()
    }

    /// It is never tried again, since a second sync may succeed for bytes that the first has lost.
    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;
    const RESERVE: u64 = 16 * MIB;

    /// What is then held: the files for starts, and the KiB for the stores.
    fn settle(dir: &Path, free: u64, checkpoint_bytes: u64, is_starting: bool) -> (usize, u64) {
        let mut ballast = Ballast::open(dir, RESERVE);
        ballast.provide_for(checkpoint_bytes);
        while let Some(change) = ballast.tend_with(free, is_starting) {
            change();
        }
        let Ballast { for_starts, room, .. } = Ballast::open(dir, RESERVE);
        (for_starts, room.held_bytes.load(Relaxed) >> 10)
    }

    #[test]
    fn a_disk_that_is_already_low_holds_room_for_its_checkpoints() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(settle(dir.path(), MIB, 0, false), (0, 0));
        assert_eq!(settle(dir.path(), RESERVE / 4, 0, false), (0, 4096));
        assert_eq!(settle(dir.path(), RESERVE / 4, 6 * MIB, false), (0, 10_240));
        assert_eq!(settle(dir.path(), 2 * RESERVE, MIB, false), (FOR_STARTS, 10_240));
    }

    #[test]
    fn a_running_node_keeps_what_its_next_starts_need_and_takes_all_back_once_there_is_room() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(settle(dir.path(), 3 * RESERVE, 0, false), (FOR_STARTS, 4096));
        assert_eq!(settle(dir.path(), 0, 0, false), (FOR_STARTS, 4096 - 256));
        let room = Ballast::open(dir.path(), RESERVE).room;
        while room.release(&mut room.lock()).is_some() {}
        assert_eq!(settle(dir.path(), 0, 0, false), (FOR_STARTS, 0));
        assert_eq!(settle(dir.path(), RESERVE / 64, 0, true), (FOR_STARTS, 0));
        assert_eq!(settle(dir.path(), 0, 0, true), (0, 0));
        assert_eq!(settle(dir.path(), 3 * RESERVE, 0, false), (FOR_STARTS, 4096));
    }

    /// Y400.
    #[test]
    fn the_large_file_of_release_0_10_is_never_given_back_whole_and_is_split_once_there_is_no_way_back()
     {
        let upgraded = || {
            let dir = tempfile::tempdir().unwrap();
            allocate(&dir.path().join("spare/4"), 4 * MIB).unwrap();
            dir
        };
        assert_eq!(settle(upgraded().path(), 0, 0, false), (0, 4096 - 256));
        let dir = upgraded();
        let ballast = Ballast::open(dir.path(), RESERVE);
        assert!(ballast.split(8).is_none());
        ballast.split(9).unwrap()();
        assert!(ballast.split(9).is_none());
        assert_eq!(*Ballast::open(dir.path(), RESERVE).room.lock(), [MIB / 4; 16]);
    }

    /// Y401.
    #[test]
    fn a_small_file_outside_the_stores_gets_room_too() {
        let dir = tempfile::tempdir().unwrap();
        settle(dir.path(), 3 * RESERVE, 0, false);
        let ballast = Ballast::open(dir.path(), RESERVE);
        let attempt = || match ballast.room.held_bytes.load(Relaxed) < 4 * MIB {
            true => Ok(()),
            false => {
                Err(anyhow::Error::from(io::Error::from(ErrorKind::StorageFull)).context("owner"))
            }
        };
        assert!(Ballast::write(None, attempt).is_err());
        Ballast::write(Some(&ballast), attempt).unwrap();
        assert_eq!(ballast.room.held_bytes.load(Relaxed), 4 * MIB);
    }

    #[test]
    fn a_write_gets_the_room_that_it_needs_and_the_rest_is_held_again() {
        let dir = tempfile::tempdir().unwrap();
        settle(dir.path(), 3 * RESERVE, 0, false);
        let room = Ballast::open(dir.path(), RESERVE).room;
        let held = || room.held_bytes.load(Relaxed);
        let write = |needed| {
            let fits = || 4 * MIB - held() >= needed;
            room.draw(1, || fits().then(held).ok_or(ErrorKind::StorageFull.into())).ok()
        };
        assert_eq!([0, MIB, 5 * MIB].map(write), [Some(4 * MIB), Some(3 * MIB), None]);
        assert_eq!(held(), 4 * MIB);
    }
}
