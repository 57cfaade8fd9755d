//! A replica reads the packs from every store just before it drops their entries.
//!
//! They were read back when they were listed, but that was a window ago. Until the drop this replica can still
//! make a lost pack again. If it cannot, it keeps its entries, which may be the last copy.

use super::mending::Mender;
use super::work::{ShelfJob, Work};
use crate::host::Host;
use crate::shard::Shard;
use crate::{Job, Lane};
use quorate_consensus::Index;
use quorate_planted::planted;
use quorate_shelf::{Error, List};
use std::ops::RangeInclusive;

/// Looks that one node takes at once. Each holds a pack from each store in memory.
const MOST_JOBS: usize = 3;
const PACKS_PER_JOB: usize = 4;
const RETRY_MS: u64 = 2000;
/// What was seen counts for nothing once the looks have got no further for so long.
const STALE_MS: u64 = 120_000;

#[derive(Default)]
pub(super) struct Looks {
    /// Every store has the entries from the log's first up to here.
    seen_through: Index,
    seen_at: u64,
    /// The number of the job that is out.
    awaited: Option<u64>,
    retry_at: u64,
}

impl Looks {
    pub fn finish(&mut self, now: u64, number: u64, seen_through: Index, has_failed: bool) {
        if self.awaited.take_if(|it| *it == number).is_some() {
            if seen_through > self.seen_through {
                (self.seen_through, self.seen_at) = (seen_through, now);
            }
            self.retry_at = if has_failed { now + RETRY_MS } else { now };
        }
    }
}

impl Shard {
    /// How far the log may be dropped now, given that it is `due` to go up to some entry.
    pub(super) fn look_before_dropping(&mut self, host: &mut Host, due: Option<Index>) -> Index {
        let (group, now, shelving) = (self.group(), host.clock(), self.replica.state().shelving());
        let looks = &mut self.shelf.looks;
        let (Some(due), Some(shelf)) = (due, host.ordered_shelf().cloned()) else {
            *looks = Looks::default();
            return 0;
        };
        if planted!("entries-go-on-the-lists-word") {
            return due;
        }
        if now >= looks.seen_at + STALE_MS && looks.awaited.is_none() {
            looks.seen_through = 0;
        }
        let first = host.disk.store.first_index(group.id()).max(shelving.needed().start);
        let from = first.max(looks.seen_through + 1);
        let is_free = looks.awaited.is_none() && host.shelf.looking_jobs < MOST_JOBS;
        if from <= due && is_free && now >= looks.retry_at {
            host.shelf.looking_jobs += 1;
            host.shelf.counts.looks += 1;
            let (number, log) = (host.shelf.counts.looks, host.disk.store.snapshot(group.id()));
            looks.awaited = Some(number);
            let work =
                Work::Look { number, at: from..=due, log, may_write: !host.may_be_a_drill() };
            let (instance, list) = (self.instance, shelving.list.clone());
            let job = ShelfJob { group, instance, shelf, list, work };
            host.io.outbox.output.jobs.push(Job::of_shelf(Lane::Shelf, job));
        }
        from - 1
    }
}

/// Reads the first few packs with those entries, and moves `at` past each that every store has.
pub(super) fn look(
    mender: &mut Mender,
    list: &List,
    at: &mut RangeInclusive<Index>,
) -> Result<(), Error> {
    let (shelf, shard, mut parents) = (mender.shelf, mender.shard, Vec::new());
    let most_bytes = (PACKS_PER_JOB * shelf.sizes().pack_bytes) as u64;
    while !at.is_empty() && mender.tally.bytes < most_bytes {
        let mut path = shelf.path(shard, list, *at.start())?;
        let Some(pack) = path.pop() else { break };
        // Their tables may have come from the cache, and the pack cannot be found without them.
        for parent in path.iter().filter(|it| !parents.contains(*it)) {
            if !shelf.is_everywhere(shard, parent)? {
                mender.mend(*parent)?;
            }
        }
        parents = path;
        mender.mend(pack)?;
        *at = pack.last + 1..=*at.end();
    }
    Ok(())
}
