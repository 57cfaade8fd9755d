//! Requests that need an entry from the shelf.
//!
//! A lookup asks only the shelf's cache, so a slow store holds up no other read and makes no node look slow.
//! If the cache lacks the entry, the request waits here while a job fetches it, and then starts again. What it
//! has collected of a certificate is [kept](Halts) meanwhile.
//!
//! A page of an inbox serves many streams, so it waits only while the stores answer. Otherwise it puts the decision off.

use super::work::{ShelfJob, Work};
use crate::host::{Host, Pending};
use crate::shard::Group;
use crate::{Job, Lane};
use bytes::Bytes;
use quorate_consensus::Index;
use quorate_protocol::{Failure, Refusal, Unknown};
use quorate_shard::state::{Halts, HaltsIn, ShardState};
use quorate_shelf::{Cached, List, Shelf};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

/// Past so many fetches, a request is told at once to try again.
const MOST_FETCHES: usize = 64;
/// How long the stores' word that they lack something is believed.
const LOSS_BELIEVED_MS: u64 = 5000;
/// How long the stores are not asked again for an entry that they have failed to give.
const FAILURE_BELIEVED_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct Readers {
    /// The waiting requests, by the number of their fetch. One whose time has run out has been answered, and only its
    /// fetch goes on.
    waiting: BTreeMap<u64, Option<Pending>>,
    forgets_at: u64,
    /// The entries whose fetch has lately failed, and until when each rests.
    failed: BTreeMap<(Group, Index), u64>,
    /// A fetch has failed or outlasted its request, and none has succeeded since.
    is_failing: bool,
    wanted: Wanted,
    halts: Halts,
}

/// An entry that a lookup has put off, and that nobody waits for.
type Wanted = Arc<Mutex<Option<(Group, Arc<List>, Index)>>>;

/// One shard's part of the shelf, as a lookup sees it.
pub(crate) struct View {
    shelf: Option<Arc<Shelf>>,
    /// Whether that is all the stores that the fleet has ordered.
    has_all_stores: bool,
    list: Arc<List>,
    kept_from: Index,
    pub halts: HaltsIn,
    /// The entry that the cache has last lacked.
    pub missed: Cell<Option<Index>>,
    is_failing: bool,
    /// The entry that was last asked for, if it is no use to wait for it.
    hopeless: Cell<Option<Index>>,
    wanted: Wanted,
}

impl View {
    /// The shard's part of the shelf, or `None` if the shard has no pack.
    pub fn of(host: &Host, state: &ShardState) -> Option<Self> {
        let shelving = state.shelving();
        (shelving.list.packs() > 0).then(|| Self {
            shelf: host.shelf.shelf.clone(),
            has_all_stores: host.ordered_shelf().is_some(),
            list: shelving.list.clone(),
            kept_from: shelving.kept_from,
            halts: host.shelf.readers.halts.within(state.generation_id()),
            missed: Cell::new(None),
            is_failing: host.shelf.readers.is_failing,
            hopeless: Cell::new(None),
            wanted: host.shelf.readers.wanted.clone(),
        })
    }

    /// Reads an entry from the shelf's cache. Gives `None` if the entry is in no pack.
    pub fn entry(&self, index: Index) -> Option<Result<Bytes, Failure>> {
        let busy = |is_hopeless: bool| {
            self.hopeless.set(is_hopeless.then_some(index));
            Err(Unknown::Busy.into())
        };
        let Some(shelf) = &self.shelf else {
            return (index <= self.list.last()).then(|| busy(true));
        };
        Some(match shelf.cached(&self.list, index) {
            Cached::Entry(entry) => Ok(entry),
            Cached::Unlisted => return None,
            Cached::Lost if index < self.kept_from => Err(Refusal::PastRetention.into()),
            Cached::Lost if self.has_all_stores => Err(Refusal::Interrupted.into()),
            Cached::Lost => busy(true),
            Cached::Unknown => {
                self.missed.set(Some(index));
                busy(self.is_failing)
            }
        })
    }

    /// See [`quorate_shard::state::ArchiveReader::puts_off`].
    pub fn puts_off(&self, group: Group) -> bool {
        let Some(index) = self.hopeless.take() else { return false };
        let mut wanted = self.wanted.lock().expect("no holder of this lock panics");
        wanted.get_or_insert_with(|| (group, self.list.clone(), index));
        true
    }
}

/// Has the request wait until the entry is in the cache.
pub(crate) fn await_entry(
    host: &mut Host,
    group: Group,
    list: Arc<List>,
    index: Index,
    pending: Pending,
) {
    let has_room = host.shelf.readers.waiting.len() < MOST_FETCHES
        && host.now.monotonic_ms < pending.caller.until;
    match has_room.then(|| fetch(host, group, list, index)).flatten() {
        Some(reader) => _ = host.shelf.readers.waiting.insert(reader, Some(pending)),
        None => host.reply(pending.caller, Err(Unknown::Busy.into())),
    }
}

/// Starts a fetch unless the entry rests, and returns its number.
fn fetch(host: &mut Host, group: Group, list: Arc<List>, index: Index) -> Option<u64> {
    let rests = host.shelf.readers.failed.contains_key(&(group, index));
    let shelf = host.shelf.shelf.clone().filter(|_| !rests)?;
    host.shelf.counts.fetches += 1;
    let reader = host.shelf.counts.fetches;
    host.shelf.readers.waiting.insert(reader, None);
    let work = Work::Fetch { reader, index };
    let job = ShelfJob { group, instance: 0, shelf, list, work };
    host.io.outbox.output.jobs.push(Job::of_shelf(Lane::ShelfRead, job));
    Some(reader)
}

pub(super) fn finish(host: &mut Host, reader: u64, entry: (Group, Index), may_go_on: bool) {
    host.shelf.readers.is_failing = !may_go_on;
    if !may_go_on {
        host.shelf.readers.failed.insert(entry, host.clock() + FAILURE_BELIEVED_MS);
    }
    match host.shelf.readers.waiting.remove(&reader).flatten() {
        Some(pending) if may_go_on => host.io.returned.push(pending.into()),
        Some(pending) => host.reply(pending.caller, Err(Unknown::Busy.into())),
        None => {}
    }
}

/// Answers those whose time has run out, and asks for what has been put off.
pub(super) fn tick(host: &mut Host) {
    let (now, readers) = (host.clock(), &mut host.shelf.readers);
    if now >= readers.forgets_at {
        readers.forgets_at = now + LOSS_BELIEVED_MS;
        host.shelf.shelf.iter().for_each(|shelf| shelf.forget_losses());
    }
    readers.failed.retain(|_, until| now < *until);
    let late =
        readers.waiting.values_mut().filter_map(|it| it.take_if(|it| it.caller.until <= now));
    let late = Vec::from_iter(late);
    readers.is_failing |= !late.is_empty();
    let wanted = readers.wanted.lock().expect("no holder of this lock panics").take();
    // A fetch that is under way will show as well whether the stores are back.
    if let Some((group, list, index)) = wanted.filter(|_| readers.waiting.is_empty()) {
        fetch(host, group, list, index);
    }
    for pending in late {
        host.reply(pending.caller, Err(Unknown::Busy.into()));
    }
}
