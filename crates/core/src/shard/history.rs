//! What consensus reads of a log that has left memory. It is asked for, and read ahead, on the reader lane.
//!
//! Consensus must not wait for the disk. So a read of what is not at hand is only noted, and is repeated once a `Fetch`
//! has brought it. `ReadAhead` keeps some more ready in front of each reader.

use super::Group;
use crate::disk::{Job, LogDisk};
use crate::host::Host;
use crate::repair::Copies;
use crate::stop::unless_damaged;
use crate::{Stop, format};
use quorate_consensus::{Base, Entry, History, Index};
use quorate_shard::{Replica, summary_of};
use quorate_store::{Error, Snapshot};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;

/// What one job reads. A lookup may have to wait for it.
const READ_BYTES: usize = 256 << 10;
/// How much is kept ready ahead of each reader.
const AHEAD_BYTES: usize = 2 * READ_BYTES;
/// How long a refill waits for a fresh checkpoint. There may be no quorum to log one.
const FRESH_CHECKPOINT_MS: u64 = 1500;
/// What was read and not taken is dropped after this long.
const KEPT_MS: u64 = 2000;
/// How soon a read is tried again that met damage, or history that is still being copied.
const RETRY_MS: u64 = 20;
/// How often a replica that waits for slack looks again.
pub(super) const POLL_MS: u64 = 3;

#[derive(Default)]
pub(super) struct ReadAhead {
    ready: RefCell<Ready>,
    is_reading: bool,
    /// Counts the times that stored entries were replaced. A read from before one is void.
    edition: u64,
    turns: usize,
    /// While a fresh checkpoint is awaited: the index of the old one, and when to make do with that.
    stale_checkpoint: Option<(Option<Index>, u64)>,
    read_at: u64,
    retry_at: u64,
}

#[derive(Default)]
struct Ready {
    entries: BTreeMap<Index, Entry>,
    checkpoint: Option<Base>,
    /// Asked for in this step, and not at hand.
    wanted: Vec<Wanted>,
    /// A follower had to wait for its turn in this step.
    is_held_up: bool,
}

#[derive(Clone)]
enum Wanted {
    Entries(RangeInclusive<Index>),
    Checkpoint,
}

/// A read on its way to the reader lane.
pub(crate) struct Fetch {
    tag: FetchTag,
    snapshot: Snapshot,
    wanted: Wanted,
}

/// A read on its way back.
pub(crate) struct Fetched {
    pub tag: FetchTag,
    found: Result<Option<Found>, Stop>,
}

pub(crate) struct FetchTag {
    pub group: Group,
    pub instance: u64,
    edition: u64,
    /// Whether the read is for a follower, and so was charged to the node's slack.
    pub is_paced: bool,
}

enum Found {
    Entries(Vec<Entry>),
    Checkpoint(Base),
}

impl Fetch {
    pub fn run(self) -> Fetched {
        let found = match self.wanted {
            Wanted::Entries(indexes) => read_entries(&self.snapshot, indexes),
            Wanted::Checkpoint => read_checkpoint(&self.snapshot),
        };
        Fetched { tag: self.tag, found: unless_damaged(found).map(Option::flatten) }
    }
}

fn read_entries(log: &Snapshot, indexes: RangeInclusive<Index>) -> Result<Option<Found>, Stop> {
    let records = match log.read_among(*indexes.start()..indexes.end() + 1, READ_BYTES) {
        Err(Error::NotCopied { .. } | Error::NotKept { .. }) => return Ok(None),
        records => records?,
    };
    let entries = records.iter().map(|record| Ok(format::decode(record)?.0));
    Ok(Some(Found::Entries(entries.collect::<Result<_, Stop>>()?)))
}

fn read_checkpoint(log: &Snapshot) -> Result<Option<Found>, Stop> {
    let Some(data) = log.checkpoint()?.map(|checkpoint| checkpoint.bytes) else { return Ok(None) };
    Ok(Some(Found::Checkpoint(Base { summary: summary_of(&data)?, data })))
}

impl Fetched {
    pub fn size(&self) -> usize {
        match &self.found {
            Ok(Some(Found::Entries(entries))) => entries.iter().map(Entry::size).sum(),
            Ok(Some(Found::Checkpoint(base))) => base.data.len(),
            Ok(None) | Err(_) => 0,
        }
    }
}

impl ReadAhead {
    /// Starts the next read, if it may. Returns when consensus should ask again, unless a read comes back.
    pub fn read_more(&mut self, host: &mut Host, replica: &mut Replica, instance: u64) -> u64 {
        let group = replica.group();
        let Ready { wanted, is_held_up, .. } = self.ready.get_mut();
        let (mut wanted, soon) = (std::mem::take(wanted), host.clock() + POLL_MS);
        let next_turn = if std::mem::take(is_held_up) { soon } else { u64::MAX };
        if self.is_reading || wanted.is_empty() {
            return next_turn;
        }
        if host.clock() < self.retry_at {
            return next_turn.min(self.retry_at);
        }
        // Readers take turns, so that one whose entry is damaged does not hold up the others.
        let wanted = wanted.swap_remove(self.turns % wanted.len());
        if let Wanted::Checkpoint = wanted {
            let stored = host.disk.store.stored_checkpoint_index(group.id());
            if self.stale_checkpoint.is_none() && replica.hasten_checkpoint(&host.context()) {
                self.stale_checkpoint = Some((stored, host.clock() + FRESH_CHECKPOINT_MS));
            }
            if self
                .stale_checkpoint
                .is_some_and(|(old, until)| old == stored && host.clock() < until)
            {
                self.turns += 1;
                return soon;
            }
        }
        // What the shard itself waits for does not wait for slack.
        let is_own = matches!(&wanted, Wanted::Entries(it) if *it.start() > replica.applied());
        let is_paced = !is_own && !replica.raft().awaits_laggards();
        if is_paced && !host.disk.slack.begin_read() {
            return soon;
        }
        (self.is_reading, self.turns) = (true, self.turns + 1);
        let tag = FetchTag { group, instance, edition: self.edition, is_paced };
        let fetch = Fetch { tag, snapshot: host.disk.store.snapshot(group.id()), wanted };
        host.io.outbox.output.jobs.push(Job::of_fetch(fetch));
        next_turn
    }

    pub fn finish(&mut self, now: u64, Fetched { tag, found }: Fetched) -> Result<(), Stop> {
        (self.is_reading, self.read_at) = (false, now);
        let ready = self.ready.get_mut();
        match found? {
            _ if tag.edition != self.edition => {}
            Some(Found::Entries(entries)) => {
                ready.entries.extend(entries.into_iter().map(|entry| (entry.index, entry)))
            }
            Some(Found::Checkpoint(base)) => {
                (ready.checkpoint, self.stale_checkpoint) = (Some(base), None)
            }
            None => self.retry_at = now + RETRY_MS,
        }
        Ok(())
    }

    /// Call this whenever stored entries are replaced.
    pub fn invalidate(&mut self) {
        self.edition += 1;
        self.ready.take();
    }

    pub fn tick(&mut self, now: u64) {
        if now >= self.read_at + KEPT_MS {
            self.read_at = now;
            self.ready.take();
        }
    }
}

/// One group's log, as consensus sees it during one call.
pub(super) struct Stored<'a> {
    pub disk: &'a LogDisk,
    pub group: Group,
    pub ahead: &'a ReadAhead,
    pub copies: Option<&'a Copies>,
}

impl History for Stored<'_> {
    fn base(&self) -> Index {
        let (store, id) = (&self.disk.store, self.group.id());
        let gone = match self.disk.lost_histories.contains_key(&id) {
            _ if store.is_whole(id) => store.first_index(id) - 1,
            true => store.snapshot(id).first_index() - 1,
            // A follower that took a checkpoint instead would drop what may be the last copy of its own.
            false => return 0,
        };
        // Nor can a follower be sent an entry of which there is no good copy.
        let checkpointed = store.stored_checkpoint_index(id).unwrap_or(0);
        let lost = self.disk.lost_entries.range((id, 0)..=(id, checkpointed)).next_back();
        let foreign = store.last_lost_doubt(id).min(checkpointed);
        gone.max(lost.map_or(0, |(_, index)| *index)).max(foreign)
    }

    fn is_whole(&self) -> bool {
        // As a leader it would keep every open with a reference waiting. But a low disk has no room
        // for an index until a leader lets history expire.
        let awaits_index = self.disk.store.is_indexing(self.group.id()) && !self.disk.is_low;
        let counts =
            self.disk.blank_but_for.as_ref().is_none_or(|it| it.contains(&self.group.shard));
        self.disk.has_history(self.group) && !awaits_index && counts
    }

    fn entries(&self, indexes: RangeInclusive<Index>, max_bytes: usize) -> io::Result<Vec<Entry>> {
        let Ready { entries, wanted, .. } = &mut *self.ahead.ready.borrow_mut();
        let (mut next, last) = indexes.into_inner();
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while let Some(entry) = entries.get(&next).filter(|_| next <= last)
            && (taken.is_empty() || bytes + entry.size() <= max_bytes)
        {
            bytes += entry.size();
            taken.extend(entries.remove(&next));
            next += 1;
        }
        let mut ahead = 0;
        while let Some(entry) = entries.get(&next).filter(|_| ahead < AHEAD_BYTES) {
            (ahead, next) = (ahead + entry.size(), next + 1);
        }
        if ahead < AHEAD_BYTES && next <= last {
            wanted.push(Wanted::Entries(next..=last));
        }
        if taken.is_empty() { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(taken) }
    }

    fn confirms(&self, entry: &Entry) -> bool {
        self.copies.is_none_or(|it| it.confirm(self.group, entry))
    }

    fn checkpoint(&self) -> io::Result<Option<Base>> {
        if self.disk.store.stored_checkpoint_index(self.group.id()).is_none() {
            return Ok(None);
        }
        let Ready { checkpoint, wanted, .. } = &mut *self.ahead.ready.borrow_mut();
        let base = checkpoint.take().filter(|base| base.summary.index >= self.base());
        wanted.extend(base.is_none().then_some(Wanted::Checkpoint));
        base.map(Some).ok_or(io::ErrorKind::WouldBlock.into())
    }

    fn may_catch_up(&self) -> bool {
        let may_send = self.disk.slack.may_send();
        self.ahead.ready.borrow_mut().is_held_up |= !may_send;
        may_send
    }

    fn count_catch_up(&self, bytes: usize) {
        self.disk.slack.count_sent(bytes);
    }
}
