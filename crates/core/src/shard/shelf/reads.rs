//! Requests that need an entry from the shelf.
//!
//! A lookup asks only the shelf's cache, so a slow store holds up no other read and makes no node look slow.
//! If the cache lacks the entry, the request waits here while a job fetches it, and then starts again. What it
//! has collected of a certificate is [kept](Halts) meanwhile.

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
use std::sync::Arc;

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
    halts: Halts,
}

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
        })
    }

    /// Reads an entry from the shelf's cache. Gives `None` if the entry is in no pack.
    pub fn entry(&self, index: Index) -> Option<Result<Bytes, Failure>> {
        let Some(shelf) = &self.shelf else {
            return (index <= self.list.last()).then(|| Err(Unknown::Busy.into()));
        };
        Some(match shelf.cached(&self.list, index) {
            Cached::Entry(entry) => Ok(entry),
            Cached::Unlisted => return None,
            Cached::Lost if index < self.kept_from => Err(Refusal::PastRetention.into()),
            Cached::Lost if self.has_all_stores => Err(Refusal::Interrupted.into()),
            Cached::Lost => Err(Unknown::Busy.into()),
            Cached::Unknown => {
                self.missed.set(Some(index));
                Err(Unknown::Busy.into())
            }
        })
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
    let (readers, shelf) = (&mut host.shelf.readers, host.shelf.shelf.clone());
    let has_room =
        readers.waiting.len() < MOST_FETCHES && host.now.monotonic_ms < pending.caller.until;
    let rests = readers.failed.contains_key(&(group, index));
    let Some(shelf) = shelf.filter(|_| has_room && !rests) else {
        return host.reply(pending.caller, Err(Unknown::Busy.into()));
    };
    host.shelf.counts.fetches += 1;
    let reader = host.shelf.counts.fetches;
    readers.waiting.insert(reader, Some(pending));
    let work = Work::Fetch { reader, index };
    let job = ShelfJob { group, instance: 0, shelf, list, work };
    host.io.outbox.output.jobs.push(Job::of_shelf(Lane::ShelfRead, job));
}

pub(super) fn finish(host: &mut Host, reader: u64, entry: (Group, Index), may_go_on: bool) {
    if !may_go_on {
        host.shelf.readers.failed.insert(entry, host.clock() + FAILURE_BELIEVED_MS);
    }
    match host.shelf.readers.waiting.remove(&reader).flatten() {
        Some(pending) if may_go_on => host.io.returned.push(pending.into()),
        Some(pending) => host.reply(pending.caller, Err(Unknown::Busy.into())),
        None => {}
    }
}

/// Answers those whose time has run out.
pub(super) fn tick(host: &mut Host) {
    let (now, readers) = (host.clock(), &mut host.shelf.readers);
    if now >= readers.forgets_at {
        readers.forgets_at = now + LOSS_BELIEVED_MS;
        host.shelf.shelf.iter().for_each(|shelf| shelf.forget_losses());
    }
    readers.failed.retain(|_, until| now < *until);
    let late =
        readers.waiting.values_mut().filter_map(|it| it.take_if(|it| it.caller.until <= now));
    for pending in Vec::from_iter(late) {
        host.reply(pending.caller, Err(Unknown::Busy.into()));
    }
}
