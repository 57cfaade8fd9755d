//! Answering another store's wants.

use super::Store;
use crate::catalog::Group;
use crate::files::checksum;
use crate::repair::{STEP_BYTES, Source};
use crate::{Error, GroupId, Loan, Lost, Supply, Want, unless_damaged};
use bytes::Bytes;

impl Store {
    /// Prepares the answer to a want. Entries are read now, and anything larger by [`Loan::run`].
    pub fn lend(&self, id: GroupId, want: &Want) -> Result<Loan, Error> {
        let absent = Source::AtHand(Supply::Absent);
        let Some(group) = self.group(id) else { return Ok(Loan(self.dir.clone(), absent)) };
        let source = match *want {
            Want::Entry { index, checksum: wanted } => {
                let is_it = |entry: &[u8]| checksum(entry, (id, index)) as u32 == wanted;
                Source::AtHand(match self.lend_entries(id, index, 1)? {
                    Supply::Entries(entries) if !is_it(&entries[0]) => Supply::Absent,
                    supply => supply,
                })
            }
            Want::Entries { from, until } => {
                Source::AtHand(self.lend_entries(id, from, until.saturating_sub(from))?)
            }
            Want::Checkpoint { index, chunk } => {
                let mut kept = group.base.iter().chain(&group.checkpoints);
                let file = kept.find(|file| file.index == index);
                file.map_or(absent, |&file| Source::Checkpoint { file, chunk })
            }
            Want::Records(ref lost) => match group.newest_checkpoint() {
                Some(newest) if newest.index >= lost.through && reaches_back(group, lost) => {
                    let volumes = group.volumes.iter().filter(|it| it.last_index > lost.after);
                    let (volumes, lost) = (volumes.cloned().collect(), lost.clone());
                    Source::Archive { volumes, lost, as_of: newest.index }
                }
                _ => absent,
            },
        };
        Ok(Loan(self.dir.clone(), source))
    }

    fn lend_entries(&self, group: GroupId, from: u64, count: u64) -> Result<Supply, Error> {
        if count == 0 || !(self.first_index(group)..=self.last_index(group)).contains(&from) {
            return Ok(Supply::Absent);
        }
        let count = count.min(super::BRIEF_READ_ENTRIES);
        let entries: Option<Vec<Bytes>> =
            unless_damaged(self.log.read(group, from, STEP_BYTES as usize, count))?;
        Ok(entries.map_or(Supply::Damaged, Supply::Entries))
    }
}

/// Whether the archive still has its runs from that far back, or all that the asker's would have.
fn reaches_back(group: &Group, lost: &Lost) -> bool {
    group.first_index() <= lost.first_index
        || group.volumes.first().is_some_and(|oldest| oldest.last_index <= lost.after)
}
