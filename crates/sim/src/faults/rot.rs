//! Bits that flip in old data, on any number of nodes, but never in two copies of one record.

use super::copy_of;
use quorate_store::{Disk, Options, SimDisk, Store};
use rand::Rng;
use rand::seq::IndexedRandom;

/// How each batch of a log segment begins.
const BATCH_MARK: &[u8] = b"QRTB";

/// Each flip so far: its file as it was before, and its place.
#[derive(Default)]
pub(super) struct Rot(Vec<(Vec<u8>, usize)>);

impl Rot {
    /// Returns the file and the offset, unless the draw was no good.
    pub fn flip(&mut self, rng: &mut impl Rng, disk: &SimDisk) -> Option<(String, usize)> {
        let (path, size) = disk.files().choose_weighted(rng, |(_, size)| *size).ok()?.clone();
        let mut bytes = vec![0; size as usize];
        disk.open(&path).and_then(|file| file.read_at(0, &mut bytes)).expect("a listed file");
        // The entries of the last batches may have no other copy yet.
        let mut batches = (0..bytes.len()).rev().filter(|at| bytes[*at..].starts_with(BATCH_MARK));
        let old_bytes = if path.ends_with(".log") { batches.nth(2)? } else { bytes.len() };
        let at = rng.random_range(0..old_bytes);
        let is_twin = |(other, place): &(Vec<u8>, usize)| {
            may_follow(&bytes, at, other, *place) || may_follow(other, *place, &bytes, at)
        };
        if self.0.iter().any(is_twin) {
            return None;
        }
        let bit = 8 * at as u64 + rng.random_range(0..8);
        disk.flip_bit(&path, bit).expect("a listed file");
        if !opens(disk, &path) {
            disk.flip_bit(&path, bit).expect("a listed file");
            return None;
        }
        // One bit is nearly always corrected in place, and two have the file rewritten.
        if path.ends_with(".archive") && at > 0 {
            disk.flip_bit(&path, 8 * (at as u64 - 1)).expect("a listed file");
        }
        self.0.push((bytes, at));
        Some((path, at))
    }
}

/// A store does not, once its open segment and that one's twin have lost the same record.
fn opens(disk: &SimDisk, path: &str) -> bool {
    let (dir, _) = path.split_once('/').expect("it is in a store");
    let has_framing = path.ends_with(".log") || path.ends_with(".twin");
    !has_framing || Store::open(copy_of(disk), dir, Options::default()).is_ok()
}

/// Whether some run of bytes begins at `start` in one file and ends at `end` in the other, as it
/// does if both places lie in copies of one record.
fn may_follow(one: &[u8], start: usize, other: &[u8], end: usize) -> bool {
    (0..=end).any(|from| one[start..].starts_with(&other[from..=end]))
}
