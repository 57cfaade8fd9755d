//! A disk in memory that fails in every way we know real ones to, as a seed decides.
//!
//! A file is two lists of sectors: what the page cache shows and what the medium holds. A sync copies
//! the dirty ones across. Sectors are shared, so a copy of the whole disk costs little.

use super::{BLOCK, Disk, File};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

const SECTOR: usize = 512;

/// A seeded in-memory [`Disk`]. Clones are handles to the same disk.
///
/// Drop every store and job that uses the disk before a power loss, restore or wipe, as a crash would.
#[derive(Clone)]
pub struct SimDisk(Arc<Mutex<Sim>>);

/// A copy of a [`SimDisk`]'s contents, unsynced changes included.
#[derive(Clone, Default)]
pub struct SimImage {
    inodes: BTreeMap<u64, Arc<Inode>>,
    names: Names,
    durable_names: Names,
    unsynced_names: Vec<NameChange>,
}

/// What a power loss does to changes that were not synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unsynced {
    /// Every unsynced change is lost.
    Drop,
    /// Every unsynced change survives.
    Keep,
    /// Each sector, file size and directory change survives or not on its own.
    Tear,
}

type Names = BTreeMap<String, u64>;

/// Paths that change together, each with the inode it then names.
type NameChange = Vec<(String, Option<u64>)>;

struct Sim {
    image: SimImage,
    rng: SmallRng,
    next_inode: u64,
    capacity: u64,
    writes: u64,
    crash_at: Option<u64>,
    fail_at: Option<u64>,
    fail_next_sync: bool,
    /// The ending of the names of files whose reads fail for now, and the share that does.
    failing_reads: Option<(String, f64)>,
}

#[derive(Clone, Default)]
struct Inode {
    cached: Contents,
    durable: Contents,
    dirty: BTreeSet<usize>,
    /// The blocks that fail every read, until they are written whole.
    unreadable: BTreeSet<usize>,
    /// The block that was written last. Memory still has it, so adding to it needs no read.
    resident: Option<usize>,
    /// Alive while the file is open, which keeps it even without a name.
    handles: Weak<()>,
}

#[derive(Clone, Default)]
struct Contents {
    sectors: Vec<Arc<[u8; SECTOR]>>,
    size: usize,
}

impl Contents {
    fn resize(&mut self, size: usize) {
        self.sectors.resize(size.div_ceil(SECTOR), Arc::new([0; SECTOR]));
        if size < self.size && !size.is_multiple_of(SECTOR) {
            Arc::make_mut(&mut self.sectors[size / SECTOR])[size % SECTOR..].fill(0);
        }
        self.size = size;
    }
}

impl Inode {
    /// Moves the size and the dirty sectors to the medium, each only if `survives` says so.
    fn write_back(&mut self, mut survives: impl FnMut() -> bool) {
        if survives() {
            self.durable.resize(self.cached.size);
        }
        let shared = self.cached.sectors.len().min(self.durable.sectors.len());
        for sector in std::mem::take(&mut self.dirty) {
            if sector < shared && survives() {
                self.durable.sectors[sector] = self.cached.sectors[sector].clone();
            }
        }
        // A sector may have brought bytes that lie past a size which did not survive.
        let size = self.durable.size;
        self.durable.size = self.durable.sectors.len() * SECTOR;
        self.durable.resize(size);
    }
}

fn apply(names: &mut Names, change: &NameChange) {
    for (path, inode) in change {
        match inode {
            Some(inode) => names.insert(path.clone(), *inode),
            None => names.remove(path),
        };
    }
}

fn name_in<'a>(path: &'a str, dir: &str) -> Option<&'a str> {
    path.strip_prefix(dir)?.strip_prefix('/')
}

impl SimImage {
    fn change_names(&mut self, change: NameChange) {
        apply(&mut self.names, &change);
        self.unsynced_names.push(change);
    }

    fn sync_names(&mut self, dir: &str) {
        let in_dir = |change: &mut NameChange| name_in(&change[0].0, dir).is_some();
        for change in self.unsynced_names.extract_if(.., in_dir) {
            apply(&mut self.durable_names, &change);
        }
    }

    fn forget_nameless_inodes(&mut self) {
        let unsynced = self.unsynced_names.iter().flatten().filter_map(|(_, inode)| inode.as_ref());
        let named: BTreeSet<_> = self.durable_names.values().chain(unsynced).collect();
        self.inodes.retain(|id, inode| named.contains(id) || inode.handles.strong_count() > 0);
    }

    fn lookup(&self, path: &str) -> io::Result<u64> {
        self.names.get(path).copied().ok_or(ErrorKind::NotFound.into())
    }

    fn inode(&self, inode: u64) -> io::Result<&Inode> {
        self.inodes.get(&inode).map(Arc::as_ref).ok_or(ErrorKind::NotFound.into())
    }

    fn inode_mut(&mut self, inode: u64) -> io::Result<&mut Inode> {
        self.inodes.get_mut(&inode).map(Arc::make_mut).ok_or(ErrorKind::NotFound.into())
    }

    fn used_bytes(&self) -> u64 {
        let named: BTreeSet<_> = self.names.values().collect();
        named.into_iter().map(|inode| self.inodes[inode].cached.size as u64).sum()
    }
}

impl Sim {
    /// Counts a write, and fails it if a fault is due.
    fn begin_write(&mut self) -> io::Result<()> {
        let number = self.writes;
        self.writes += 1;
        if self.crash_at.is_some_and(|at| number >= at) || self.fail_at == Some(number) {
            return Err(io::Error::other("injected disk fault"));
        }
        Ok(())
    }

    fn read_block(&mut self, inode: u64, block: usize) -> io::Result<()> {
        let fails_for_now = self.failing_reads.as_ref().is_some_and(|(ending, share)| {
            self.image.names.iter().any(|(path, it)| *it == inode && path.ends_with(ending))
                && self.rng.random_bool(*share)
        });
        match fails_for_now || self.image.inode(inode)?.unreadable.contains(&block) {
            true => Err(rustix::io::Errno::IO.into()),
            false => Ok(()),
        }
    }

    /// The kernel reads a block of which only a part is to be changed.
    fn read_around(&mut self, inode: u64, edge: usize) -> io::Result<()> {
        let (Inode { cached, resident, .. }, block) = (self.image.inode(inode)?, edge / BLOCK);
        let needs_no_read =
            edge.is_multiple_of(BLOCK) || block * BLOCK >= cached.size || *resident == Some(block);
        if needs_no_read { Ok(()) } else { self.read_block(inode, block) }
    }

    fn free_bytes(&self) -> u64 {
        self.capacity.saturating_sub(self.image.used_bytes())
    }
}

impl SimDisk {
    /// An empty disk with no capacity limit.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Sim {
            image: SimImage::default(),
            rng: SmallRng::seed_from_u64(seed),
            next_inode: 0,
            capacity: u64::MAX,
            writes: 0,
            crash_at: None,
            fail_at: None,
            fail_next_sync: false,
            failing_reads: None,
        })))
    }

    fn sim(&self) -> MutexGuard<'_, Sim> {
        self.0.lock().expect("no thread panics while it holds the disk")
    }

    /// Cuts the power. The seed decides what becomes of unsynced changes.
    pub fn power_loss(&self) {
        let fates = [Unsynced::Drop, Unsynced::Keep, Unsynced::Tear, Unsynced::Tear];
        let fate = fates[self.sim().rng.random_range(0..fates.len())];
        self.power_loss_with(fate);
    }

    /// Cuts the power, and clears planned faults.
    pub fn power_loss_with(&self, fate: Unsynced) {
        self.clear_faults();
        let Sim { image, rng, .. } = &mut *self.sim();
        let mut survives = || fate == Unsynced::Keep || (fate == Unsynced::Tear && rng.random());
        for change in std::mem::take(&mut image.unsynced_names) {
            if survives() {
                apply(&mut image.durable_names, &change);
            }
        }
        image.names = image.durable_names.clone();
        image.forget_nameless_inodes();
        for inode in image.inodes.values_mut().map(Arc::make_mut) {
            inode.write_back(&mut survives);
            (inode.cached, inode.resident) = (inode.durable.clone(), None);
        }
    }

    /// How many *writes* were attempted: calls that change or sync a file or a directory.
    pub fn writes(&self) -> u64 {
        self.sim().writes
    }

    /// Lets `writes` more writes succeed and fails all later ones, as if the process had died there.
    pub fn crash_after(&self, writes: u64) {
        let mut sim = self.sim();
        sim.crash_at = Some(sim.writes + writes);
    }

    /// Lets `writes` more writes succeed and fails only the next. A sync that fails drops its pages.
    pub fn fail_after(&self, writes: u64) {
        let mut sim = self.sim();
        sim.fail_at = Some(sim.writes + writes);
    }

    /// Fails the next file sync as Linux does: its pages stay readable but never reach the medium,
    /// and later syncs succeed.
    pub fn fail_next_sync(&self) {
        self.sim().fail_next_sync = true;
    }

    /// Fails this share of the reads of files whose names end so, and harms no byte. A share of zero ends that,
    /// and nothing else does.
    pub fn fail_reads(&self, ending: &str, share: f64) {
        self.sim().failing_reads = (share > 0.0).then(|| (ending.into(), share));
    }

    /// Cancels planned faults. Alone, this models a restart that keeps the page cache.
    pub fn clear_faults(&self) {
        let mut sim = self.sim();
        (sim.crash_at, sim.fail_at, sim.fail_next_sync) = (None, None, false);
    }

    /// Limits the total size of all files. `u64::MAX` lifts the limit.
    pub fn set_capacity(&self, bytes: u64) {
        self.sim().capacity = bytes;
    }

    /// The total size of all files.
    pub fn used_bytes(&self) -> u64 {
        self.sim().image.used_bytes()
    }

    /// Every path with its size, in order.
    pub fn files(&self) -> Vec<(String, u64)> {
        let image = &self.sim().image;
        let size = |inode| image.inodes[inode].cached.size as u64;
        image.names.iter().map(|(path, inode)| (path.clone(), size(inode))).collect()
    }

    /// Flips one bit of a file, in the cache and on the medium.
    pub fn flip_bit(&self, path: &str, bit: u64) -> io::Result<()> {
        let image = &mut self.sim().image;
        let inode = image.inode_mut(image.lookup(path)?)?;
        let byte = (bit / 8) as usize;
        for contents in [&mut inode.cached, &mut inode.durable] {
            if byte < contents.size {
                Arc::make_mut(&mut contents.sectors[byte / SECTOR])[byte % SECTOR] ^=
                    1 << (bit % 8);
            }
        }
        Ok(())
    }

    /// Loses the 4 KiB block around `offset`. Reads of it fail as a drive's do, until it is written whole.
    pub fn lose_block(&self, path: &str, offset: u64) -> io::Result<()> {
        let image = &mut self.sim().image;
        let (inode, block) = (image.inode_mut(image.lookup(path)?)?, offset as usize / BLOCK);
        for contents in [&mut inode.cached, &mut inode.durable] {
            let sectors = contents.sectors.iter_mut().skip(block * BLOCK / SECTOR);
            sectors.take(BLOCK / SECTOR).for_each(|sector| *sector = Arc::new([0; SECTOR]));
        }
        inode.unreadable.insert(block);
        inode.resident = None;
        Ok(())
    }

    /// Flips a random bit of a random file and returns its path, unless every file is empty.
    pub fn flip_random_bit(&self) -> Option<String> {
        let files: Vec<_> = self.files().into_iter().filter(|(_, size)| *size > 0).collect();
        let (path, size) = files.choose(&mut self.sim().rng)?;
        let bit = self.sim().rng.random_range(0..size * 8);
        self.flip_bit(path, bit).ok().map(|()| path.clone())
    }

    /// Copies the disk's contents.
    pub fn snapshot(&self) -> SimImage {
        self.sim().image.clone()
    }

    /// Rolls the disk back to an earlier copy, and clears planned faults.
    pub fn restore(&self, image: &SimImage) {
        self.clear_faults();
        let mut sim = self.sim();
        sim.image = image.clone();
        sim.next_inode = image.inodes.keys().fold(sim.next_inode, |next, used| next.max(used + 1));
    }

    /// Erases everything, and clears planned faults.
    pub fn wipe(&self) {
        self.restore(&SimImage::default());
    }
}

impl Disk for SimDisk {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let mut sim = self.sim();
        sim.begin_write()?;
        if sim.free_bytes() == 0 {
            return Err(ErrorKind::StorageFull.into());
        }
        let inode = sim.next_inode;
        sim.next_inode += 1;
        sim.image.inodes.insert(inode, Arc::default());
        sim.image.change_names(vec![(path.into(), Some(inode))]);
        SimFile::open(self, &mut sim.image, inode)
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let image = &mut self.sim().image;
        let inode = image.lookup(path)?;
        SimFile::open(self, image, inode)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut sim = self.sim();
        sim.begin_write()?;
        let inode = sim.image.lookup(from)?;
        sim.image.change_names(vec![(from.into(), None), (to.into(), Some(inode))]);
        Ok(())
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let mut sim = self.sim();
        sim.begin_write()?;
        sim.image.change_names(vec![(path.into(), None)]);
        Ok(())
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let names = &self.sim().image.names;
        Ok(names.keys().filter_map(|path| name_in(path, dir)).map(String::from).collect())
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        let mut sim = self.sim();
        sim.begin_write()?;
        sim.image.sync_names(dir);
        sim.image.forget_nameless_inodes();
        Ok(())
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let mut sim = self.sim();
        sim.begin_write()?;
        let inode = sim.image.lookup(from)?;
        if sim.image.names.contains_key(to) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        sim.image.change_names(vec![(to.into(), Some(inode))]);
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.sim().free_bytes())
    }
}

struct SimFile {
    disk: SimDisk,
    inode: u64,
    _handle: Arc<()>,
}

impl SimFile {
    fn open(disk: &SimDisk, image: &mut SimImage, inode: u64) -> io::Result<Arc<dyn File>> {
        let handles = &mut image.inode_mut(inode)?.handles;
        let handle = handles.upgrade().unwrap_or_default();
        *handles = Arc::downgrade(&handle);
        Ok(Arc::new(Self { disk: disk.clone(), inode, _handle: handle }))
    }
}

/// Splits `offset..offset + len` at sector boundaries: (sector, start in it, position in the buffer).
fn pieces(
    offset: usize,
    len: usize,
) -> impl Iterator<Item = (usize, usize, std::ops::Range<usize>)> {
    let sectors = if len == 0 { 0..0 } else { offset / SECTOR..(offset + len).div_ceil(SECTOR) };
    sectors.map(move |sector| {
        let start = offset.max(sector * SECTOR);
        let end = (offset + len).min((sector + 1) * SECTOR);
        (sector, start % SECTOR, start - offset..end - offset)
    })
}

impl File for SimFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.disk.sim().image.inode(self.inode)?.cached.size as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut sim = self.disk.sim();
        if offset.saturating_add(buffer.len() as u64)
            > sim.image.inode(self.inode)?.cached.size as u64
        {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        if !buffer.is_empty() {
            sim.read_block(self.inode, offset as usize / BLOCK)?;
        }
        let Inode { cached, unreadable, .. } = sim.image.inode(self.inode)?;
        for (sector, start, part) in pieces(offset as usize, buffer.len()) {
            if unreadable.contains(&(sector * SECTOR / BLOCK)) {
                return Err(rustix::io::Errno::IO.into());
            }
            let source = &cached.sectors[sector][start..][..part.len()];
            buffer[part].copy_from_slice(source);
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut sim = self.disk.sim();
        sim.begin_write()?;
        if !bytes.is_empty() {
            sim.read_around(self.inode, offset as usize)?;
            sim.read_around(self.inode, offset as usize + bytes.len())?;
        }
        let free = sim.free_bytes();
        let inode = sim.image.inode_mut(self.inode)?;
        let room = free.saturating_add(inode.cached.size as u64).saturating_sub(offset);
        let fitting = room.min(bytes.len() as u64) as usize;
        if fitting > 0 {
            inode.cached.resize(inode.cached.size.max(offset as usize + fitting));
        }
        for (sector, start, part) in pieces(offset as usize, fitting) {
            let target = Arc::make_mut(&mut inode.cached.sectors[sector]);
            target[start..][..part.len()].copy_from_slice(&bytes[part]);
            inode.dirty.insert(sector);
            inode.unreadable.remove(&(sector * SECTOR / BLOCK));
            inode.resident = Some(sector * SECTOR / BLOCK);
        }
        if fitting < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn append(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let end = (offset as usize + bytes.len()).next_multiple_of(SECTOR);
        let mut padded = bytes.to_vec();
        padded.resize(end - offset as usize, 0);
        self.write_at(offset, &padded)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut sim = self.disk.sim();
        sim.begin_write()?;
        if (size as usize) < sim.image.inode(self.inode)?.cached.size {
            sim.read_around(self.inode, size as usize)?;
        }
        let inode = sim.image.inode_mut(self.inode)?;
        inode.unreadable.retain(|block| block * BLOCK < size as usize);
        inode.dirty.extend(size as usize / SECTOR..inode.cached.sectors.len());
        inode.cached.resize(size as usize);
        Ok(())
    }

    fn evict(&self) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut sim = self.disk.sim();
        if std::mem::take(&mut sim.fail_next_sync) {
            sim.fail_at = Some(sim.writes);
        }
        let drops_pages = sim.fail_at == Some(sim.writes);
        let result = sim.begin_write();
        if result.is_ok() || drops_pages {
            sim.image.inode_mut(self.inode)?.write_back(|| !drops_pages);
        }
        result
    }
}
