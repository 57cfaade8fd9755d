//! Bits that flip in old data, on any number of nodes, but never in two copies of one record.

use super::damage::open_segment;
use quorate_store::{Disk, SimDisk};
use rand::Rng;
use rand::seq::IndexedRandom;

/// How each batch of a log segment begins.
const BATCH_MARK: &[u8] = b"QRTB";
/// How each record of a twin begins.
const RECORD_MARK: &[u8] = b"QRTT";

/// Each flip so far.
#[derive(Default)]
pub(super) struct Rot(Vec<Flip>);

struct Flip {
    path: String,
    /// The file as it was before.
    bytes: Vec<u8>,
    at: usize,
}

impl Flip {
    /// Which record of a segment or a twin it lies in. The head is the first.
    fn record(&self) -> usize {
        let is_twin = self.path.ends_with(".twin");
        let mark = if is_twin { RECORD_MARK } else { BATCH_MARK };
        // An earlier flip may have hit a mark.
        let is_mark =
            |it: &&[u8]| it.iter().zip(mark).map(|(a, b)| (a ^ b).count_ones()).sum::<u32>() < 2;
        self.bytes.windows(mark.len()).take(self.at + 1).filter(is_mark).count()
            + usize::from(!is_twin)
    }
}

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
        let flip = Flip { path: path.clone(), bytes, at };
        let other_half = other_half(disk, &path);
        let is_in_a_copy = |other: &Flip| {
            may_follow(&flip.bytes, at, &other.bytes, other.at)
                || may_follow(&other.bytes, other.at, &flip.bytes, at)
                || other_half.as_ref() == Some(&other.path) && other.record() == flip.record()
        };
        if self.0.iter().any(is_in_a_copy) {
            return None;
        }
        let bit = 8 * at as u64 + rng.random_range(0..8);
        disk.flip_bit(&path, bit).expect("a listed file");
        // One bit is nearly always corrected in place, and two have the file rewritten.
        if (path.ends_with(".archive") || path.ends_with(".roll")) && at > 0 {
            disk.flip_bit(&path, 8 * (at as u64 - 1)).expect("a listed file");
        }
        self.0.push(flip);
        Some((path, at))
    }

    pub fn has_hit(&self, path: &str) -> bool {
        self.0.iter().any(|it| it.path == path)
    }
}

/// The twin of an open segment, or the reverse. A store that loses one record in both does not open.
pub(super) fn other_half(disk: &SimDisk, path: &str) -> Option<String> {
    let segment = open_segment(disk, path.split_once('/')?.0)?;
    let twin = segment.replace(".log", ".twin");
    if path == twin { Some(segment) } else { (path == segment).then_some(twin) }
}

/// Whether some run of bytes begins at `start` in one file and ends at `end` in the other, as it
/// does if both places lie in copies of one record.
fn may_follow(one: &[u8], start: usize, other: &[u8], end: usize) -> bool {
    (0..=end).any(|from| one[start..].starts_with(&other[from..=end]))
}
