//! Views of a store that other threads can read while it goes on changing.

use crate::archive::{Page, Part, Search, Volume, read_page, search_volume};
use crate::catalog::CheckpointFile;
use crate::files::Dir;
use crate::garbage::Pin;
use crate::log::{Entries, Location};
use crate::{Checkpoint, Error, GroupId, Key, Run, checkpoint};
use bytes::Bytes;
use std::ops::Range;
use std::sync::Arc;

/// One group's log, newest checkpoint and archive, as [`Store::snapshot`](crate::Store::snapshot)
/// found them, durable or not.
///
/// Its reads block on the disk, and any damage that they meet is reported to the store for repair.
/// While it lives the store deletes none of its files, nor any that it lets go later, so drop it soon.
#[derive(Clone)]
pub struct Snapshot {
    pub(crate) dir: Dir,
    pub(crate) entries: Entries,
    /// The entries that no file has yet, by segment and location, in order.
    pub(crate) unwritten: Vec<((u64, Location), Bytes)>,
    /// The newest checkpoint, with its state if that is not on disk yet.
    pub(crate) checkpoint: Option<(CheckpointFile, Option<Bytes>)>,
    pub(crate) volumes: Arc<Vec<Volume>>,
    /// The runs that are in no volume yet, each with the index of its checkpoint.
    pub(crate) queued: Vec<(u64, Arc<Run>)>,
    pub(crate) is_whole: bool,
    pub(crate) _pin: Pin,
}

impl Snapshot {
    /// The group that it shows.
    pub fn group(&self) -> GroupId {
        self.entries.id
    }

    /// See [`Store::is_whole`](crate::Store::is_whole). If it is not, a read whose answer may lie in
    /// what is missing gives [`Error::NotCopied`].
    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    /// This snapshot, read as if it were whole, for a caller that knows that nobody has the rest.
    pub fn taken_as_whole(self) -> Self {
        Self { is_whole: true, ..self }
    }

    /// The index of the oldest entry that it has.
    pub fn first_index(&self) -> u64 {
        self.entries.indexes.start
    }

    /// The index of the newest entry. With no entries it is `first_index - 1`.
    pub fn last_index(&self) -> u64 {
        self.entries.indexes.end - 1
    }

    /// Reads consecutive entries: as many as fit in `max_bytes`, but at least one. A read of a megabyte
    /// or so goes at the disk's own speed.
    ///
    /// Past the last entry the result is empty. Before the first it is [`Error::NotKept`].
    pub fn read(&self, from: u64, max_bytes: usize) -> Result<Vec<Bytes>, Error> {
        self.read_among(from..u64::MAX, max_bytes)
    }

    /// Like [`Snapshot::read`], and stops at the end of `wanted`.
    pub fn read_among(&self, wanted: Range<u64>, max_bytes: usize) -> Result<Vec<Bytes>, Error> {
        if wanted.start < self.first_index() {
            self.require_whole()?;
        }
        // An empty entry has the offset of the next.
        let place = |segment: u64, it: Location| (segment, it.offset, it.len);
        self.entries.read(wanted, max_bytes, &|segment, location| {
            let at = self
                .unwritten
                .binary_search_by_key(&place(segment, location), |((n, it), _)| place(*n, *it));
            Some(self.unwritten[at.ok()?].1.clone())
        })
    }

    /// Reads one entry, and blocks while it does.
    pub fn entry(&self, index: u64) -> Result<Bytes, Error> {
        let entry = self.read_among(index..index.saturating_add(1), 0)?.pop();
        entry.ok_or(Error::NotKept { group: self.group(), index })
    }

    /// Whether the entry is withheld, and no other store has the true one.
    pub fn has_lost(&self, index: u64) -> bool {
        let lost = self.entries.doubts.iter().filter(|it| it.is_lost);
        lost.flat_map(|it| &it.entries).any(|it| it.contains(&index))
    }

    /// The newest checkpoint that the log names.
    pub fn checkpoint(&self) -> Result<Option<Checkpoint>, Error> {
        let Some((file, unwritten)) = self.checkpoint.clone() else { return Ok(None) };
        let read = || checkpoint::read(&self.dir, file.number, 0..file.size).map(Bytes::from);
        Ok(Some(Checkpoint { index: file.index, bytes: unwritten.map_or_else(read, Ok)? }))
    }

    /// The archived value of `key`.
    pub fn get(&self, key: &Key) -> Result<Option<Vec<u8>>, Error> {
        match self.search(Search::new(*key, *key, 1))?.pop() {
            Some((_, value)) => Ok(Some(value)),
            None => self.require_whole().map(|()| None),
        }
    }

    /// The first `limit` archived records with `after < key <= end`, in key order.
    ///
    /// Runs can be skipped only when both keys name the same committee.
    pub fn scan(&self, after: &Key, end: &Key, limit: usize) -> Result<Vec<(Key, Vec<u8>)>, Error> {
        if after >= end || limit == 0 {
            return Ok(Vec::new());
        }
        self.require_whole()?;
        let mut records = self.search(Search::new(*after, *end, limit.saturating_add(1)))?;
        records.retain(|(key, _)| key != after);
        records.truncate(limit);
        Ok(records)
    }

    /// Up to `limit` archived records after `after`, of its committee. Unlike a [scan](Self::scan), it
    /// ends early once it has read about `most_reads` volumes and runs, and at least one.
    pub fn page(&self, after: &Key, limit: usize, most_reads: usize) -> Result<Page, Error> {
        self.require_whole()?;
        let queued = self.queued.iter().map(|(_, run)| &**run);
        read_page(&self.dir, (&self.volumes, queued), after, limit.max(1), most_reads.max(1))
    }

    /// The parts of the archive whose index is past `after`, oldest first.
    pub fn parts_after(&self, after: u64) -> impl Iterator<Item = Result<Part, Error>> {
        let is_there = if after + 1 < self.first_index() { self.require_whole() } else { Ok(()) };
        is_there.err().map(Err).into_iter().chain(self.copied_parts_after(after))
    }

    /// Like `parts_after`, among the parts that the group has, for a caller that knows which it lacks.
    pub(crate) fn copied_parts_after(
        &self,
        after: u64,
    ) -> impl Iterator<Item = Result<Part, Error>> {
        let later = &self.volumes[self.volumes.partition_point(|it| it.last_index <= after)..];
        let stored = later.iter().flat_map(|volume| match Part::all_in(&self.dir, volume) {
            Ok(parts) => parts.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        });
        let queued = self.queued.iter().filter(|(_, run)| !run.is_empty());
        let parts = stored.chain(queued.map(|(index, run)| Ok(Part::queued(*index, run.clone()))));
        // A volume may begin with parts that the one before it has too.
        let mut reached = after;
        parts.filter(move |part| {
            let Ok(part) = part else { return true };
            let is_new = part.index > reached;
            reached = reached.max(part.index);
            is_new
        })
    }

    /// The index of the last part that holds `key`, or zero. No later checkpoint archived it.
    pub fn last_part_with(&self, key: &Key) -> Result<u64, Error> {
        let search = || Search::new(*key, *key, 1);
        let mut parts = Vec::new();
        for volume in self.volumes.iter().filter(|it| search().may_want(it.stamps())) {
            let mut search = search();
            search_volume(&self.dir, volume, &mut search)?;
            if !search.into_records().is_empty() {
                parts = Part::all_in(&self.dir, volume)?;
            }
        }
        parts.extend(self.queued.iter().map(|(index, run)| Part::queued(*index, run.clone())));
        for part in parts.iter().rev() {
            let mut search = search();
            part.search(&mut search)?;
            if !search.into_records().is_empty() {
                return Ok(part.index);
            }
        }
        Ok(0)
    }

    fn require_whole(&self) -> Result<(), Error> {
        if self.is_whole { Ok(()) } else { Err(Error::NotCopied { group: self.group() }) }
    }

    fn search(&self, mut search: Search) -> Result<Vec<(Key, Vec<u8>)>, Error> {
        self.volumes.iter().try_for_each(|it| search_volume(&self.dir, it, &mut search))?;
        self.queued.iter().for_each(|(_, run)| search.offer_run(run));
        Ok(search.into_records())
    }
}
