//! Room that a node holds in empty files, since another program may take all that is merely free.
//!
//! A full disk frees itself only by a record of the log, and takes part in a start of the fleet only by storing
//! a promise. So the largest file is given back when the disk is down to its headroom, and lets followers take
//! the entries and checkpoints by which history expires. A running node would use up any amount in time, so the small ones
//! are given back only by a node that is starting, one at a time.

use quorate_core::headroom_bytes;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

pub const DIR: &str = "spare";
/// Each of these is an eighth of the headroom.
const FOR_STARTS: usize = 4;
/// A program that is still filling the disk would take the large file's room too. So that is given back
/// only once the free space has not fallen by a small file's size for this long.
const SETTLING: Duration = Duration::from_secs(2);

pub struct Ballast {
    data_dir: PathBuf,
    reserve_bytes: u64,
    /// So many files are there, by their numbers. The last is the large one.
    held: usize,
    /// What the shards' next checkpoints need, and how much of that the large file is known to hold.
    checkpoint_bytes: u64,
    provided_bytes: u64,
    /// While the large file is needed: what the free space last fell to, and when.
    last_fall: Option<(u64, Instant)>,
}

/// Work that may block.
type Change = Box<dyn FnOnce() + Send>;

impl Ballast {
    pub fn open(data_dir: &Path, reserve_bytes: u64) -> Self {
        let mut this = Self {
            data_dir: data_dir.into(),
            reserve_bytes,
            held: 0,
            checkpoint_bytes: 0,
            provided_bytes: 0,
            last_fall: None,
        };
        // A copy of such a file holds no room.
        let is_held = |file: &usize| fs::metadata(this.path(*file)).is_ok_and(|it| it.blocks() > 0);
        this.held = (0..=FOR_STARTS).take_while(is_held).count();
        this
    }

    fn path(&self, file: usize) -> PathBuf {
        self.data_dir.join(DIR).join(file.to_string())
    }

    fn size(&self, file: usize) -> u64 {
        let headroom = headroom_bytes(self.reserve_bytes);
        if file < FOR_STARTS { headroom / 8 } else { 2 * headroom }
    }

    /// In steps of half the headroom, which the rest of the large file has to spare.
    fn wanted_bytes(&self) -> u64 {
        let step = (headroom_bytes(self.reserve_bytes) / 2).max(1);
        self.checkpoint_bytes / step * step
    }

    pub fn provide_for(&mut self, checkpoint_bytes: u64) {
        self.checkpoint_bytes = checkpoint_bytes;
    }

    /// What is to be done now. A disk that cannot say what is free stops the node elsewhere.
    pub fn tend(&mut self, is_starting: bool) -> Option<Change> {
        let space = rustix::fs::statvfs(&self.data_dir).ok()?;
        self.tend_at(Instant::now(), space.f_bavail.saturating_mul(space.f_frsize), is_starting)
    }

    fn tend_at(&mut self, now: Instant, free: u64, is_starting: bool) -> Option<Change> {
        let last_fall = self.last_fall.take().filter(|(to, _)| free + self.size(0) >= *to);
        let (to, at) = last_fall.unwrap_or((free, now));
        if !is_starting && self.is_needed(free, false) && now < at + SETTLING {
            self.last_fall = Some((to, at));
            return None;
        }
        self.tend_with(free, is_starting)
    }

    /// Whether the disk needs the room of the last file.
    fn is_needed(&self, free: u64, is_starting: bool) -> bool {
        match self.held {
            0 => false,
            1..=FOR_STARTS => is_starting && free < self.size(0) / 2,
            // A checkpoint waits with any less, and nothing else may write enough to reach the headroom.
            _ => {
                free <= (headroom_bytes(self.reserve_bytes) * 5 / 4 + self.checkpoint_bytes)
                    .min(self.reserve_bytes)
            }
        }
    }

    fn tend_with(&mut self, free: u64, is_starting: bool) -> Option<Change> {
        if self.is_needed(free, is_starting) {
            (self.held, self.provided_bytes) = (self.held - 1, 0);
            let path = self.path(self.held);
            tracing::warn!(free, "the disk is full, so the node gives back room that it had held");
            return Some(Box::new(move || _ = fs::remove_file(path)));
        }
        // With less than this left, the stores begin to give up their twins.
        let spare = free.saturating_sub(self.reserve_bytes.saturating_mul(5) / 2);
        let file = self.held.min(FOR_STARTS);
        // It begins without them, so that a disk which cannot spare them still has the rest.
        let wanted = if self.held > FOR_STARTS { self.wanted_bytes() } else { 0 };
        let (path, size) = (self.path(file), self.size(file) + wanted);
        if self.held > FOR_STARTS && wanted <= self.provided_bytes || spare <= size {
            return None;
        }
        (self.held, self.provided_bytes) = (file + 1, wanted);
        Some(Box::new(move || {
            _ = hold(&path, size).inspect_err(|error| tracing::debug!(%error, "cannot hold room"))
        }))
    }
}

/// The file's length stays zero, so that no copy of the directory grows by it.
fn hold(path: &Path, bytes: u64) -> io::Result<()> {
    match fs::create_dir(path.parent().expect("it lies in a directory")) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        created => created?,
    }
    let file = File::options().append(true).create(true).open(path)?;
    #[cfg(target_os = "linux")]
    rustix::io::retry_on_intr(|| {
        rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, bytes)
    })?;
    crate::private::restrict(path)
        .and(crate::private::restrict(&path.with_file_name("")))
        .map_err(io::Error::other)?;
    file.sync_all()
}

#[test]
fn a_running_node_keeps_what_its_next_starts_need_and_takes_all_back_once_there_is_room() {
    const RESERVE: u64 = 16 << 20;
    let dir = tempfile::tempdir().unwrap();
    let settle = |free, is_starting| {
        let mut ballast = Ballast::open(dir.path(), RESERVE);
        while let Some(change) = ballast.tend_with(free, is_starting) {
            change();
        }
        Ballast::open(dir.path(), RESERVE).held
    };
    assert_eq!(settle(2 * RESERVE, false), 0);
    assert_eq!(settle(3 * RESERVE, false), FOR_STARTS + 1);
    assert_eq!(settle(RESERVE / 2, true), FOR_STARTS + 1);
    assert_eq!(settle(0, false), FOR_STARTS);
    assert_eq!(settle(RESERVE / 64, true), FOR_STARTS);
    assert_eq!(settle(0, true), 0);
    assert_eq!(settle(3 * RESERVE, false), FOR_STARTS + 1);
}

#[test]
#[cfg(target_os = "linux")]
fn it_grows_with_the_checkpoints_and_is_given_back_once_they_do_not_fit() {
    const MIB: u64 = 1 << 20;
    let dir = tempfile::tempdir().unwrap();
    let mut ballast = Ballast::open(dir.path(), 16 * MIB);
    let mut held_mib = |free_mib, checkpoint_mib| {
        ballast.provide_for(checkpoint_mib * MIB);
        while let Some(change) = ballast.tend_with(free_mib * MIB, false) {
            change();
        }
        fs::metadata(ballast.path(FOR_STARTS)).map_or(0, |it| it.blocks() * 512 / MIB)
    };
    let steps = [(100, 0), (100, 6), (100, 1), (9, 6), (8, 6), (100, 1)];
    assert_eq!(steps.map(|(free, checkpoint)| held_mib(free, checkpoint)), [4, 10, 10, 10, 0, 5]);
}

#[test]
fn a_program_that_writes_until_the_disk_is_full_gets_none_of_the_room() {
    const KIB: u64 = 1 << 10;
    // What is free at each second, and the second at which the large file goes.
    for (free_kib, given_at) in [
        (&[9000, 2500, 2000, 1500, 1000, 500, 0, 0, 0][..], 8),
        // The node's own small writes do not put it off.
        (&[2500, 2496, 2492], 2),
        // Nor does a file that comes and goes.
        (&[0, 2000, 0], 2),
        (&[0, 9000, 9000, 2000, 0, 0, 0], 6),
    ] {
        let dir = tempfile::tempdir().unwrap();
        let (mut ballast, start) = (Ballast::open(dir.path(), 16 << 20), Instant::now());
        while let Some(change) = ballast.tend_at(start, 100 << 20, false) {
            change();
        }
        let mut seconds = (0..).map(|it| start + Duration::from_secs(it)).zip(free_kib);
        let given = seconds.position(|(now, it)| ballast.tend_at(now, it * KIB, false).is_some());
        assert_eq!(given, Some(given_at), "{free_kib:?}");
    }
}
