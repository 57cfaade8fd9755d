//! The disk work of an index: loading it, reading the archive into it, and writing and merging tables.

use super::table::{Header, Reader, Table, Writer, draft_of, owner_of, parse_file_name};
use super::{Entry, Naming, bit_of, digest, entry, hash, hash_in, rank, stamp_in};
use crate::archive::{Stamps, Volume};
use crate::{Disk, Error, GroupId, Snapshot, unless_damaged};
use quorate_planted::planted;
use std::collections::BTreeSet;
use std::sync::Arc;

/// About a megabyte, and a few milliseconds.
const ENTRIES_PER_STEP: u64 = 25_000;

/// One job for one group's index.
pub struct Work {
    pub group: GroupId,
    pub dir: String,
    pub task: Task,
}

pub enum Task {
    /// Finds the tables that cover the archive from `floor` on, and removes the group's other files.
    /// With no snapshot it removes them all. Files of groups that are not in `groups` go too.
    Load {
        archive: Option<Snapshot>,
        floor: u64,
        groups: BTreeSet<GroupId>,
    },
    /// Adds the runs after `after` to `fresh`, until it has read `bytes`.
    Scan {
        archive: Snapshot,
        after: u64,
        bytes: usize,
        namings: &'static [Naming],
        salt: u64,
        fresh: Arc<Vec<Entry>>,
    },
    Flush(Header, Arc<Vec<Entry>>),
    Merge(Box<Merge>),
}

pub enum Outcome {
    Loaded {
        tables: Vec<Arc<Table>>,
        /// Whether the load has removed tables of an earlier release.
        has_freed_room: bool,
    },
    Scanned(Scanned),
    Flushed(Arc<Table>),
    Merging(Box<Merge>),
    Merged(Arc<Table>),
}

#[derive(Default)]
pub struct Scanned {
    pub fresh: Vec<Entry>,
    pub bytes: usize,
    /// The index of the last checkpoint whose records it read, and their digest.
    pub last: Option<(u64, u64)>,
    pub has_reached_end: bool,
    /// A bit for each naming that gave an entry.
    pub used_namings: u8,
}

impl Work {
    pub fn run(self, disk: &dyn Disk) -> Result<Outcome, Error> {
        let Self { group, dir, task } = self;
        let path_of = |header: &Header| format!("{dir}/{}", header.file_name(group));
        match task {
            Task::Load { archive, floor, groups } => {
                let names = disk.list(&dir)?;
                let tables = match archive {
                    Some(archive) => load(disk, &dir, &names, &archive, floor)?,
                    None => Vec::new(),
                };
                let is_garbage = |name: &&String| {
                    // A date, too, can be three numbers.
                    let is_table = || {
                        parse_file_name(name).is_none()
                            || Table::open(disk, format!("{dir}/{name}")).is_ok()
                    };
                    owner_of(name)
                        .is_some_and(|it| it == group || !groups.contains(&it) && is_table())
                        && tables.iter().all(|it| it.header.file_name(group) != **name)
                };
                let garbage = Vec::from_iter(names.iter().filter(is_garbage));
                let has_freed_room = garbage.iter().any(|name| {
                    parse_file_name(name).is_some_and(|[owner, ..]| owner == group)
                        && Table::open(disk, format!("{dir}/{name}")).is_ok_and(|it| !it.is_current)
                });
                garbage.iter().try_for_each(|name| disk.remove(&format!("{dir}/{name}")))?;
                if !garbage.is_empty() {
                    disk.sync_dir(&dir)?;
                }
                Ok(Outcome::Loaded { tables, has_freed_room })
            }
            Task::Scan { archive, after, bytes, namings, salt, fresh } => {
                let mut scanned = scan(&archive, after, bytes, |key, value, scanned| {
                    for (nth, naming) in namings.iter().enumerate() {
                        if let Some((name, order)) = naming(key, value) {
                            scanned.fresh.push(entry(hash(&name, salt), order, key));
                            scanned.used_namings |= bit_of(nth);
                        }
                    }
                })?;
                scanned.fresh = latest_of_each(scanned.fresh, &fresh);
                Ok(Outcome::Scanned(scanned))
            }
            Task::Flush(header, entries) => {
                let write = || {
                    let mut writer =
                        Writer::new(disk, path_of(&header), header, entries.len() as u64)?;
                    entries.iter().try_for_each(|entry| writer.push(*entry))?;
                    writer.finish(disk, &dir)
                };
                discarding_draft(disk, &path_of(&header), write())
                    .map(|it| Outcome::Flushed(it.into()))
            }
            Task::Merge(merge) => {
                let path = path_of(&merge.header);
                discarding_draft(disk, &path, merge.step(disk, &dir, &path))
            }
        }
    }
}

fn discarding_draft<T>(disk: &dyn Disk, path: &str, result: Result<T, Error>) -> Result<T, Error> {
    if result.is_err() {
        disk.remove(&draft_of(path))?;
    }
    result
}

fn latest_of_each(mut new: Vec<Entry>, sorted: &[Entry]) -> Vec<Entry> {
    let order = |a: &Entry, b: &Entry| rank(a).cmp(&rank(b)).then_with(|| a.cmp(b));
    new.sort_unstable_by(order);
    new.extend(sorted);
    // The stable sort finds the two sorted parts, and merges them.
    new.sort_by(order);
    new.dedup_by(|later, kept| {
        let is_same = hash_in(later) == hash_in(kept);
        if is_same {
            *kept = *later;
        }
        is_same
    });
    new.shrink_to_fit();
    new
}

/// Opens the tables that cover the archive from `floor` on, unless the last one's digest does not match it.
///
/// The tables may be of another history than the archive: the store was wiped, say, or refilled after its shard lost
/// data. A run holds the hashes of its requests and the log indexes of their votes, so no two histories that have
/// parted archive the same one.
fn load(
    disk: &dyn Disk,
    dir: &str,
    names: &[String],
    archive: &Snapshot,
    floor: u64,
) -> Result<Vec<Arc<Table>>, Error> {
    let own = names.iter().filter_map(|name| Some((parse_file_name(name)?, name)));
    let own =
        own.filter(|([group, after, through], _)| *group == archive.group() && after < through);
    let (mut tables, mut reached) = (Vec::<Arc<Table>>::new(), floor);
    // A crash may have left the inputs of a merge beside its output.
    while let Some(([_, after, through], name)) = own.clone().filter(|it| it.0[1] == reached).max()
    {
        let table = unless_damaged(Table::open(disk, format!("{dir}/{name}")))?.filter(|it| {
            (it.header.after, it.header.through) == (after, through)
                && it.is_current
                && tables.first().is_none_or(|first| first.header.salt == it.header.salt)
        });
        let Some(table) = table else { break };
        tables.push(table.into());
        reached = through;
    }
    if let Some(Header { through, anchor, .. }) = tables.last().map(|it| it.header)
        && scan(archive, through - 1, 0, |_, _, _| ())?.last != Some((through, anchor))
    {
        tables.clear();
    }
    Ok(tables)
}

/// Reads at least one part after `after`, if there is one, and of more until it has `bytes`.
fn scan(
    archive: &Snapshot,
    after: u64,
    bytes: usize,
    add_entries: impl Fn(&crate::Key, &[u8], &mut Scanned),
) -> Result<Scanned, Error> {
    let mut scanned = Scanned::default();
    for part in archive.copied_parts_after(after) {
        if scanned.last.is_some() && scanned.bytes >= bytes {
            return Ok(scanned);
        }
        let (part, mut sum) = (part?, 0u64);
        part.read(|key, value| {
            sum = sum.wrapping_add(digest(key, value));
            add_entries(key, value, &mut scanned);
            scanned.bytes += key.len() + value.len();
        })?;
        scanned.last = Some((part.index, sum));
    }
    Ok(Scanned { has_reached_end: true, ..scanned })
}

/// Neighbouring tables on their way into one, without what the archive has dropped.
pub struct Merge {
    header: Header,
    paths: Vec<String>,
    readers: Vec<Reader>,
    /// How many entries are still to be read.
    pub left: u64,
    volumes: Arc<Vec<Volume>>,
    started: Option<(Writer, Stamps)>,
}

impl Merge {
    /// `volumes` must hold every run of the tables that is still kept.
    pub fn new(tables: &[Arc<Table>], volumes: Arc<Vec<Volume>>) -> Self {
        let (first, last) = (tables[0].header, tables[tables.len() - 1].header);
        let kept = tables.iter().filter(|table| !table.is_outdated(&volumes));
        let mut header = Header::new(first.salt, first.after, last.through, last.anchor);
        header.unused_namings = match planted!("merged-index-forgets-its-aliases") {
            true => last.unused_namings,
            false => kept.clone().fold(u8::MAX, |all, it| all & it.header.unused_namings),
        };
        Self {
            header,
            paths: tables.iter().map(|table| table.path.clone()).collect(),
            readers: kept.clone().cloned().map(Reader::new).collect(),
            left: kept.map(|table| table.header.entries).sum(),
            volumes,
            started: None,
        }
    }

    /// The last checkpoint that it covers.
    pub fn through(&self) -> u64 {
        self.header.through
    }

    /// What its next step reads and writes.
    pub fn bytes_of_step(&self) -> u64 {
        2 * super::bytes_for(self.left.min(ENTRIES_PER_STEP))
    }

    fn step(mut self: Box<Self>, disk: &dyn Disk, dir: &str, path: &str) -> Result<Outcome, Error> {
        let (mut writer, kept) = match self.started.take() {
            Some(started) => started,
            None => {
                let kept =
                    self.volumes.iter().fold(Stamps::default(), |all, it| all.union(it.stamps()));
                self.readers.iter_mut().try_for_each(Reader::fill)?;
                (Writer::new(disk, path.into(), self.header, self.left)?, kept)
            }
        };
        for _ in 0..ENTRIES_PER_STEP {
            let Some(entry) = self.next()? else {
                let table = writer.finish(disk, dir)?;
                self.paths.iter().filter(|it| *it != path).try_for_each(|it| disk.remove(it))?;
                return Ok(Outcome::Merged(table.into()));
            };
            if kept.overlap(stamp_in(&entry), stamp_in(&entry)) {
                writer.push(entry)?;
            }
        }
        writer.sync()?;
        self.started = Some((writer, kept));
        Ok(Outcome::Merging(self))
    }

    /// The latest entry with the next hash.
    fn next(&mut self) -> Result<Option<Entry>, Error> {
        let least = self.readers.iter().filter_map(|it| it.peek().map(rank)).min();
        let mut latest = None;
        for reader in &mut self.readers {
            if least.is_some() && reader.peek().map(rank) == least {
                latest = latest.max(reader.pop());
                self.left = self.left.saturating_sub(1);
                reader.fill()?;
            }
        }
        Ok(latest)
    }
}

impl Table {
    /// Whether it has entries, and the archive has dropped the records of them all.
    pub fn is_outdated(&self, volumes: &[Volume]) -> bool {
        let may_hold = |volume: &Volume| volume.stamps().overlap(0, self.header.newest_stamp);
        self.header.entries > 0 && !volumes.iter().any(may_hold)
    }
}
