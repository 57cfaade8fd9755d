//! Withholds the segments that may be a peer's, until the caller has vouched for each.
//!
//! Stores of early releases shared their numbers, so a peer's segment passes every checksum there.
//! It may end in entries that the peer later cut from its log. Only the caller can read entries, so the
//! store shows it each group's last one in each such segment. Until the verdict, the group's entries
//! there read as damaged, and no repair salvages them. Withholding changes no file.
//!
//! Entries that an earlier release copied out of such a segment can lie in any file. The caller audits
//! the log for those, and the store withholds the ones that it is told to.

use super::Store;
use crate::files::{Dir, FileName};
use crate::log::{Doubts, FIRST_OWN_SEGMENT};
use crate::{Disk, Error, GroupId, unless_damaged};
use bytes::Bytes;
use std::io;
use std::sync::Arc;

/// An empty file that has every sealed segment vetted, whatever its number.
const UNVETTED: &str = "unvetted";
/// An empty file that spares later starts the vetting. From then on the marks tell a peer's file.
const VETTED: &str = "vetted";

/// How a group's entries in a withheld segment end.
#[derive(Clone, Debug, PartialEq)]
pub enum Seam {
    /// Nothing will be read from this file.
    Unused,
    /// Nothing can be read yet. Ask again later.
    Unreadable,
    /// The group's entries there end with this one, the last that is kept and sound.
    At {
        /// Its index.
        index: u64,
        /// Its bytes.
        last: Bytes,
        /// The entry after it, unless there is none, or that is damaged or withheld.
        next: Option<Bytes>,
    },
}

pub(super) fn is_unvetted(dir: &Dir) -> io::Result<bool> {
    has_file(dir, UNVETTED)
}

fn has_file(dir: &Dir, name: &str) -> io::Result<bool> {
    match dir.disk.open_cached(&format!("{}/{name}", dir.path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        opened => opened.map(|_| true),
    }
}

impl Store {
    /// Notes that a closed store may share its numbers with others, although they are high. It goes on at
    /// a number of its own when it is next opened, and [`Store::withhold`] then takes all its segments.
    pub fn doubt(disk: &dyn Disk, dir: &str) -> Result<(), Error> {
        disk.create(&format!("{dir}/{UNVETTED}"))?;
        Ok(disk.sync_dir(dir)?)
    }

    /// Withholds each sealed segment whose number another store may have had, unless all have been vetted.
    /// Call it before any entry is read.
    pub fn withhold(&mut self) -> Result<(), Error> {
        let Some((tail, ..)) = self.log.tail() else { return Ok(()) };
        if tail.number() < FIRST_OWN_SEGMENT {
            // An upgrade that was taken back may have left it.
            self.dir.disk.remove(&format!("{}/{VETTED}", self.dir.path))?;
        }
        let below = match is_unvetted(&self.dir)? {
            true => u64::MAX,
            false if has_file(&self.dir, VETTED)? => 0,
            false => FIRST_OWN_SEGMENT,
        };
        for (&id, group) in &self.log.catalog.groups {
            let segments = group.spans.iter().flat_map(|span| span.segments.clone());
            Arc::make_mut(&mut self.log.withheld)
                .extend(segments.take_while(|it| *it < below).map(|segment| (segment, id)));
        }
        self.is_vetting = tail.number() < below || !self.log.withheld.is_empty();
        Ok(())
    }

    /// Each segment and group that awaits a verdict, the oldest first.
    pub fn withheld(&self) -> impl DoubleEndedIterator<Item = (u64, GroupId)> {
        self.log.withheld.iter().copied()
    }

    /// Whether any of the group's entries await a verdict.
    pub fn withholds(&self, group: GroupId) -> bool {
        self.withheld().any(|(_, id)| id == group)
            || self.log.doubts.get(&group).is_some_and(|it| !it.is_lost)
    }

    /// Whether the store was [doubted](Store::doubt), and has not been vetted since.
    pub fn is_unvetted(&self) -> bool {
        self.is_vetting && is_unvetted(&self.dir).unwrap_or(true)
    }

    /// Has these entries of the group withheld, in place of those that were named before.
    pub fn withhold_entries(&mut self, group: GroupId, doubts: Doubts) {
        match doubts.entries.is_empty() {
            true => self.log.doubts.remove(&group),
            false => self.log.doubts.insert(group, doubts.into()),
        };
    }

    /// Whether it withholds some entries, and no other store has the true version of any.
    pub fn withholds_only_lost(&self) -> bool {
        let doubts = &self.log.doubts;
        self.log.withheld.is_empty() && !doubts.is_empty() && doubts.values().all(|it| it.is_lost)
    }

    /// The group's last withheld entry, if no other store has the true ones. Otherwise it is 0.
    pub fn last_lost_doubt(&self, group: GroupId) -> u64 {
        let lost = self.log.doubts.get(&group).filter(|it| it.is_lost);
        lost.iter().flat_map(|it| &it.entries).map(|it| it.end - 1).max().unwrap_or(0)
    }

    /// Keeps a doubted store so, also across a restart, until the caller's audit has passed.
    pub fn note_audit(&mut self, has_passed: bool) {
        self.awaits_audit = !has_passed;
    }

    /// How the group's entries in a withheld segment end, from which the caller draws its verdict.
    pub fn seam(&self, segment: u64, group: GroupId) -> Result<Seam, Error> {
        let held = match unless_damaged(self.log.held_in(segment, group))? {
            Some(held) if held.is_empty() => return Ok(Seam::Unused),
            held => held.unwrap_or_default(),
        };
        for index in held.rev() {
            if let Some(last) = unless_damaged(self.log.entry_in(segment, group, index))? {
                let after = self.log.read(group, index + 1..index + 2, 0);
                let next = unless_damaged(after)?.and_then(|mut it| it.pop());
                return Ok(Seam::At { index, last: last.into(), next });
            }
        }
        // Until the segment is under repair, an inspection may yet restore its seal.
        let comes_from_peers = self.is_under_repair(FileName::Segment(segment));
        Ok(if comes_from_peers { Seam::Unused } else { Seam::Unreadable })
    }

    /// Lets the group's entries in that segment be read.
    pub fn vouch(&mut self, segment: u64, group: GroupId) {
        Arc::make_mut(&mut self.log.withheld).remove(&(segment, group));
    }

    /// Notes on disk that the vetting is over. That must wait for the marks, and for the replacement of a file that
    /// only memory disowns.
    pub(super) fn tick_vetting(&mut self) {
        if self.is_vetting
            && !self.awaits_audit
            && self.log.withheld.is_empty()
            && self.log.has_leapt()
            && self.dir.disowned().is_empty()
        {
            self.is_vetting = false;
            let Dir { disk, path, .. } = &self.dir;
            // If this fails or is lost, the next start only vets them again.
            _ = disk
                .create(&format!("{path}/{VETTED}"))
                .and_then(|_| disk.remove(&format!("{path}/{UNVETTED}")));
        }
    }
}
