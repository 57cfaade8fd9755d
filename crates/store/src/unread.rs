//! The blocks that the drive has failed to read, and what is known of their bytes.
//!
//! A failed read proves no damage: the next may succeed, on every replica at once. But a part of a block
//! cannot be written unless the rest is read or destroyed. So such a block is left alone. Good bytes that
//! belong in it, from a twin or a peer, are *held* here and served to readers, until one of these happens:
//!
//! - The drive reads the block again. What was held is dropped, and the file is inspected afresh.
//! - Every byte of the block is held. It is then written whole, which replaces a bad sector.
//! - Its file is replaced by one that has all that is still needed of it.
//!
//! Until the first of these, the drive is not asked for the block. So two reads within one judgement
//! never disagree in the way that would make a sound batch look torn, or a sound twin foreign.

use crate::File;
use crate::disk::{BLOCK, is_unreadable};
use crate::files::FileName;
use crate::garbage::locked;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Mutex};

/// A file, and the offset at which a block of it begins.
type Place = (FileName, u64);

/// The blocks that the drive has failed to read. Clones share them.
#[derive(Clone, Default)]
pub struct Unread(Arc<Mutex<BTreeMap<Place, Held>>>);

/// Pieces of one block, by their offsets within it.
#[derive(Default)]
struct Held(BTreeMap<usize, Vec<u8>>);

impl Held {
    /// Copies what it has of the bytes from `start` on, with zeros for the rest. Says whether it had all.
    fn fill(&self, start: usize, part: &mut [u8]) -> bool {
        let (end, mut known_until) = (start + part.len(), start);
        part.fill(0);
        for (&at, piece) in self.0.range(..end).filter(|(at, it)| *at + it.len() > start) {
            let (from, until) = (at.max(start), end.min(at + piece.len()));
            part[from - start..until - start].copy_from_slice(&piece[from - at..until - at]);
            if from <= known_until {
                known_until = known_until.max(until);
            }
        }
        known_until == end
    }
}

/// What a read makes of bytes that it can neither read nor find held.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Gaps {
    Fail,
    AreZeros,
}

pub fn block_of(offset: u64) -> u64 {
    offset - offset % BLOCK as u64
}

/// Cuts `len` bytes at `offset` where blocks end: each part's offset, and its range among those bytes.
fn parts(offset: u64, len: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
    let end = offset + len as u64;
    (block_of(offset)..end).step_by(BLOCK).map(move |block| {
        let (from, until) = (block.max(offset), end.min(block + BLOCK as u64));
        (from, (from - offset) as usize..(until - offset) as usize)
    })
}

fn blocks(name: FileName, offset: u64, len: u64) -> RangeInclusive<Place> {
    (name, block_of(offset))..=(name, offset.saturating_add(len.saturating_sub(1)))
}

impl Unread {
    pub fn is_empty(&self) -> bool {
        locked(&self.0).is_empty()
    }

    pub fn files(&self) -> BTreeSet<FileName> {
        locked(&self.0).keys().map(|(name, _)| *name).collect()
    }

    pub fn has_file(&self, name: FileName) -> bool {
        self.overlaps(name, 0, u64::MAX)
    }

    pub fn overlaps(&self, name: FileName, offset: u64, len: u64) -> bool {
        locked(&self.0).range(blocks(name, offset, len)).next().is_some()
    }

    /// Forgets blocks that have been written, or are gone.
    pub fn forget(&self, name: FileName, offset: u64, len: u64) {
        locked(&self.0).extract_if(blocks(name, offset, len), |_, _| true).for_each(drop);
    }

    pub fn forget_file(&self, name: FileName) {
        self.forget(name, 0, u64::MAX);
    }

    /// Notes a failed read. Twins and drafts are written again from the start, so nothing waits for their blocks.
    fn note(&self, name: FileName, offset: u64) {
        if !matches!(name, FileName::Twin(_) | FileName::Draft(_)) {
            locked(&self.0).entry((name, block_of(offset))).or_default();
        }
    }

    pub fn read(
        &self,
        (name, file): (FileName, &dyn File),
        offset: u64,
        buffer: &mut [u8],
        gaps: Gaps,
    ) -> io::Result<()> {
        if buffer.is_empty() || !self.overlaps(name, offset, buffer.len() as u64) {
            match file.read_at(offset, buffer) {
                Err(error) if is_unreadable(&error) => {}
                result => return result,
            }
        }
        for (at, range) in parts(offset, buffer.len()).filter(|it| !it.1.is_empty()) {
            let part = &mut buffer[range];
            if !self.overlaps(name, at, 1) {
                match file.read_at(at, part) {
                    Err(error) if is_unreadable(&error) => self.note(name, at),
                    Err(error) => return Err(error),
                    Ok(()) => continue,
                }
            }
            let (all, nothing) = (locked(&self.0), Held::default());
            let held = all.get(&(name, block_of(at))).unwrap_or(&nothing);
            if !held.fill(at as usize % BLOCK, part) && gaps == Gaps::Fail {
                return Err(rustix::io::Errno::IO.into());
            }
        }
        Ok(())
    }

    /// Writes good bytes where they belong, or holds those that lie in a block that cannot be read.
    pub fn put_back(
        &self,
        (name, file): (FileName, &dyn File),
        offset: u64,
        bytes: &[u8],
    ) -> io::Result<()> {
        if bytes.is_empty() || !self.overlaps(name, offset, bytes.len() as u64) {
            match file.write_at(offset, bytes) {
                Err(error) if is_unreadable(&error) && !bytes.is_empty() => {}
                result => return result,
            }
        }
        for (at, range) in parts(offset, bytes.len()) {
            let part = &bytes[range];
            if !self.overlaps(name, at, 1) {
                match file.write_at(at, part) {
                    Err(error) if is_unreadable(&error) => {}
                    Err(error) => return Err(error),
                    Ok(()) => continue,
                }
            }
            if let Some(whole) = self.hold(name, at, part) {
                file.write_at(block_of(at), &whole)?;
                self.forget(name, at, 1);
            }
        }
        Ok(())
    }

    /// Holds good bytes of an unread block. Returns the block, once all of it is held.
    fn hold(&self, name: FileName, at: u64, part: &[u8]) -> Option<[u8; BLOCK]> {
        let (mut all, mut whole) = (locked(&self.0), [0; BLOCK]);
        let held = all.entry((name, block_of(at))).or_default();
        held.0.insert(at as usize % BLOCK, part.to_vec());
        held.fill(0, &mut whole).then_some(whole)
    }

    /// Asks the drive for each block of the file once more. Says whether any has come back.
    pub fn read_again(&self, name: FileName, file: &dyn File) -> io::Result<bool> {
        let places =
            Vec::from_iter(locked(&self.0).range(blocks(name, 0, u64::MAX)).map(|it| *it.0));
        let (size, mut block, mut has_any) = (file.size()?, [0; BLOCK], false);
        for (_, at) in places {
            match file.read_at(at.min(size), &mut block[..BLOCK.min(size.saturating_sub(at) as _)])
            {
                Err(error) if is_unreadable(&error) => continue,
                result => result?,
            }
            self.forget(name, at, 1);
            has_any = true;
        }
        Ok(has_any)
    }
}
