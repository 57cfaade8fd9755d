//! What stands before each entry of a segment that has no batches, so that it can be found without the seal.
//!
//! ```text
//! label = "QRTL" group:u64 index:u64 length:u32 checksum_of_entry:u32 checksum:u32
//! ```
//!
//! Releases before 0.9.0 wrote none, and pass over them, since they find every entry by the seal.

use super::{Location, Spoilt};
use crate::catalog::Extent;
use crate::files::{OpenFile, checksum, u32_at, u64_at};
use crate::{Error, GroupId, unless_damaged};
use std::collections::BTreeMap;
use std::sync::Arc;

const MAGIC: &[u8; 4] = b"QRTL";
pub const LABEL_BYTES: u64 = 32;
const SEARCH_BYTES: u64 = 1 << 20;

fn encode(segment: u64, group: GroupId, index: u64, location: Location) -> Vec<u8> {
    let mut label = MAGIC.to_vec();
    label.extend([group, index].map(u64::to_le_bytes).as_flattened());
    label.extend([location.len, location.checksum].map(u32::to_le_bytes).as_flattened());
    label.extend((checksum(&label, (segment, location.offset)) as u32).to_le_bytes());
    label
}

/// Entries with their labels, on their way to a place in a segment.
pub struct Labelled {
    pub segment: u64,
    pub start: u64,
    pub bytes: Vec<u8>,
}

impl Labelled {
    pub fn at(segment: u64, start: u64) -> Self {
        Self { segment, start, bytes: Vec::new() }
    }

    /// Adds an entry with its label. With no `entry`, it adds a hole.
    pub fn push(&mut self, group: GroupId, index: u64, entry: Option<&[u8]>) -> Location {
        let sound = entry.map(|entry| Location::of(group, index, entry, 0));
        let location = sound.unwrap_or(Location::of_hole(group, index, 0));
        self.push_as_it_is(Spoilt { group, index, location }, entry.unwrap_or_default())
    }

    /// Adds the bytes of an entry that may be spoilt, under the checksum that they should have.
    pub fn push_as_it_is(&mut self, was: Spoilt, bytes: &[u8]) -> Location {
        let offset = self.start + self.bytes.len() as u64 + LABEL_BYTES;
        let location = Location { offset, ..was.location };
        self.bytes.extend(encode(self.segment, was.group, was.index, location));
        self.bytes.extend_from_slice(bytes);
        location
    }
}

/// Whether these entries, the last first, each leave room for a label. The first of them follows `start`.
pub fn have_labels(entries: &[Spoilt], start: u64) -> bool {
    let ends = entries.iter().skip(1).map(|it| it.location.end()).chain([start]);
    entries.iter().zip(ends).all(|(it, end)| it.location.offset.saturating_sub(end) >= LABEL_BYTES)
}

/// Writes the label of a sound entry again if it is wrong, and says whether it was.
pub fn mend(file: &OpenFile, Spoilt { group, index, location }: Spoilt) -> Result<bool, Error> {
    let (label, offset) =
        (encode(file.name.number(), group, index, location), location.offset - LABEL_BYTES);
    let is_wrong = file.read(offset, LABEL_BYTES)? != label;
    if is_wrong {
        file.overwrite(offset, &label)?;
    }
    Ok(is_wrong)
}

/// Each group's sound entries that still have their labels, in runs of consecutive ones.
pub fn runs(file: &OpenFile) -> Result<BTreeMap<GroupId, Vec<Extent>>, Error> {
    let (size, mut found) = (file.file.size()?, BTreeMap::new());
    for start in (0..size).step_by(SEARCH_BYTES as usize) {
        let bytes =
            file.read_what_is_left(start, (size - start).min(SEARCH_BYTES + LABEL_BYTES))?;
        let places = (start + LABEL_BYTES..).zip(bytes.windows(LABEL_BYTES as usize));
        for (offset, label) in places.filter(|(_, it)| it.starts_with(MAGIC)) {
            let (group, index) = (u64_at(label, 4), u64_at(label, 12));
            let location = Location { offset, len: u32_at(label, 20), checksum: u32_at(label, 24) };
            if label == encode(file.name.number(), group, index, location)
                && unless_damaged(location.read(file, group, index))?.is_some()
            {
                found.insert((group, index), location);
            }
        }
    }
    let mut all = BTreeMap::<_, Vec<Extent>>::new();
    for ((group, index), location) in found {
        let runs = all.entry(group).or_default();
        match runs.last_mut().filter(|it| it.first_index + it.locations.len() as u64 == index) {
            Some(run) => Arc::make_mut(&mut run.locations).push(location),
            None => runs.push(Extent { first_index: index, locations: vec![location].into() }),
        }
    }
    Ok(all)
}
