//! Judges an inherited segment whose successor has been rewritten, and so has no head to vouch for it.
//!
//! It may be a peer's, and end in entries that the peer later cut from its log. The successor's first
//! entry is still this store's own, and the caller can tell whether it goes on from the one before.

use super::Store;
use crate::files::{FileName, PREAMBLE_BYTES};
use crate::log::Sealed;
use crate::{Error, GroupId, unless_damaged};

impl Store {
    /// A segment is damage from here on if its last entry of some group `clashes` with the next one.
    pub fn vet_seams(&mut self, clashes: impl Fn(&[u8], &[u8]) -> bool) -> Result<(), Error> {
        for name in Vec::from_iter(self.log.catalog.marks.keys().copied()) {
            let FileName::Segment(segment) = name else { continue };
            for (group, index) in unless_damaged(self.seams_after(segment))?.unwrap_or_default() {
                let judge = || {
                    let entries = self.log.entries(group);
                    Ok((entries.indexes.start + 1..entries.indexes.end).contains(&index)
                        && entries.find(index - 1)?.0 == segment
                        && clashes(&self.entry(group, index - 1)?, &self.entry(group, index)?))
                };
                if unless_damaged(judge())? == Some(true) {
                    self.dir.disowned().insert(name);
                    self.dir.suspects().insert(name);
                    self.log.close_sealed_segments();
                }
            }
        }
        Ok(())
    }

    /// Each group's first index in the next segment, if that was rewritten.
    fn seams_after(&self, segment: u64) -> Result<Vec<(GroupId, u64)>, Error> {
        let next = self.dir.unsuspecting().open(FileName::Segment(segment + 1))?;
        if !next.frame(PREAMBLE_BYTES)?.0.is_empty() {
            return Ok(Vec::new());
        }
        Ok(Sealed::open(next)?.ranges().map(|(group, indexes)| (group, indexes.start)).collect())
    }
}
