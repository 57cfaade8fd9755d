//! Judges a segment whose successor has been rewritten, and so has no head to vouch for it.
//!
//! It may be a peer's, and end in entries that the peer later cut from its log. The successor's first
//! entry is still this store's own, and the caller can tell whether it goes on from the one before.
//! An election goes on from anything, so the caller also compares the last entries with its peers'.

use super::Store;
use crate::backfill::FIRST_COPIED_SEGMENT;
use crate::files::{FileName, PREAMBLE_BYTES};
use crate::log::Sealed;
use crate::{Error, GroupId, unless_damaged};

impl Store {
    /// An inherited segment is damage from here on if its last entry of some group `clashes` with the next one.
    pub fn vet_seams(&mut self, clashes: impl Fn(&[u8], &[u8]) -> bool) -> Result<(), Error> {
        for name in Vec::from_iter(self.log.catalog.marks.keys().copied()) {
            let FileName::Segment(segment) = name else { continue };
            for (group, index) in unless_damaged(self.seams_after(segment))?.unwrap_or_default() {
                self.doubt_the_one_before(segment + 1);
                let judge = || {
                    let entries = self.log.entries(group);
                    Ok((entries.indexes.start + 1..entries.indexes.end).contains(&index)
                        && entries.find(index - 1)?.0 == segment
                        && clashes(&self.entry(group, index - 1)?, &self.entry(group, index)?))
                };
                if unless_damaged(judge())? == Some(true) {
                    self.disown(name);
                }
            }
        }
        Ok(())
    }

    /// Each group's last index in the segments for which only a peer can vouch. Each comes once in an
    /// opening: after [`Store::vet_seams`] if it is inherited, and otherwise as the scrubber finds it.
    pub fn take_unvouched(&mut self) -> Result<Vec<(GroupId, u64)>, Error> {
        let mut ends = Vec::new();
        for (&segment, is_news) in self.unvouched.iter_mut().filter(|it| *it.1) {
            *is_news = false;
            for (group, mut indexes) in self.log.ranges_in(segment)? {
                // A peer's may go on past the start of the next.
                let entries = self.log.entries(group);
                let is_read = |index: &u64| !entries.find(*index).is_ok_and(|it| it.0 != segment);
                ends.extend(indexes.rfind(is_read).map(|index| (group, index)));
            }
        }
        Ok(ends)
    }

    /// The peers have another entry than this one, so its segment is damage from here on.
    pub fn disown_unvouched(&mut self, group: GroupId, index: u64) {
        let entries = self.log.entries(group);
        if entries.indexes.contains(&index)
            && let Ok((segment, _)) = entries.find(index)
            && self.unvouched.remove(&segment).is_some()
        {
            self.disown(FileName::Segment(segment));
        }
    }

    /// A copied segment has always had a number of its store's own.
    pub(super) fn doubt_the_one_before(&mut self, headless: u64) {
        if (1..FIRST_COPIED_SEGMENT).contains(&headless) {
            self.unvouched.entry(headless - 1).or_insert(true);
        }
    }

    fn disown(&mut self, name: FileName) {
        self.dir.disowned().insert(name);
        self.dir.suspects().insert(name);
        self.log.close_sealed_segments();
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
