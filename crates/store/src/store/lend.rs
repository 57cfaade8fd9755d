//! Answering another store's wants.

use super::Store;
use crate::backfill::Loanable;
use crate::catalog::Group;
use crate::repair::Source;
use crate::{GroupId, Loan, Lost, Shelved, Supply, Want};
use std::ops::Range;

impl Store {
    /// Prepares the answer to a want. Nothing is read until [`Loan::run`].
    pub fn lend(&self, id: GroupId, want: &Want) -> Loan {
        let absent = Source::AtHand(Supply::Absent);
        let Some(group) = self.group(id) else { return Loan(self.snapshot(id), absent) };
        let source = match *want {
            Want::Entry { checksum, .. } => {
                Source::Entries { wanted: want.entries(), checksum: Some(checksum), finality: None }
            }
            Want::Entries { .. } => {
                Source::Entries { wanted: want.entries(), checksum: None, finality: None }
            }
            Want::AnyOf { .. } => Source::AnyOf(want.entries()),
            Want::Checkpoint { index, chunk } => {
                let mut kept = group.base.iter().chain(&group.checkpoints);
                let file = kept.find(|file| file.index == index);
                file.map_or(absent, |&file| Source::Checkpoint { file, chunk })
            }
            Want::History(ref lack) => Loanable::choose(group, self.options.opening, lack)
                .map_or_else(Source::AtHand, Source::History),
            Want::Records(ref lost) => match group.newest_checkpoint() {
                Some(newest)
                    if newest.index >= lost.through
                        && group.missing_runs_through <= Some(lost.after) =>
                {
                    let may_be_trimmed = !reaches_back(group, lost);
                    Source::Archive { lost: lost.clone(), as_of: newest.index, may_be_trimmed }
                }
                _ => absent,
            },
        };
        let mut snapshot = self.snapshot(id);
        // The asker takes only what has its own checksums. So two stores can compare what both withhold.
        if want.needs_same_log_through().is_none() {
            snapshot.entries.withheld = Default::default();
            let is_comparison = matches!(want, Want::AnyOf { .. });
            snapshot.entries.doubts.take_if(|it| !(it.is_proved && is_comparison));
        }
        Loan(snapshot, source)
    }

    /// Prepares a read of some of these entries for this store's own audit, also of those that it withholds.
    pub fn lend_for_audit(&self, id: GroupId, indexes: Range<u64>) -> Loan {
        let mut snapshot = self.snapshot(id);
        (snapshot.entries.withheld, snapshot.entries.doubts) = Default::default();
        Loan(snapshot, Source::AnyOf(indexes))
    }
}

/// Whether the catalog shows that the archive still has its runs from that far back, or all that the asker's would have.
fn reaches_back(group: &Group, lost: &Lost) -> bool {
    if let Some(missing) = group.missing_runs_through {
        return missing <= lost.after;
    }
    let dropped_through =
        |it: Shelved| it.empty_through.filter(|_| !it.has_every_run).map(|it| it.0);
    group.first_index() <= lost.first_index
        || group.shelved.is_some_and(|it| dropped_through(it) <= Some(lost.after))
        || group.volumes.first().is_some_and(|oldest| oldest.last_index <= lost.after)
}
