//! Moves a shard's old entries to the [shelf](quorate_shelf), and drops them from this node's disk.
//!
//! 1. The leader has a follower pack some applied entries, and put the pack in every store (`round`).
//!    Entries from before 0.9.0 are first compared with every replica's (`old`).
//! 2. The leader and further voters, a majority in all, each make that pack from their own logs, and find the
//!    same bytes in every store (`work`). The leader then logs [`Shelved`](quorate_shard::state::Shelved).
//! 3. A replica drops those entries once a checkpoint on its own disk lists the pack, and the window has passed.
//!    So no crash or rollback leaves a disk that lacks entries and does not know where they are.
//!    It first reads those packs from every store once more (`looks`). An open decision keeps its entries, and so all
//!    later ones, for as long as the disk has room.
//! 4. A request that needs such an entry waits here for it, and is then run again (`reads`).
//! 5. The leader keeps reading the packs, and mends a bad copy (`scrub`).
//! 6. A damaged entry that no peer has is taken from its pack (`loans`).
//!
//! Only jobs on the shelf's own lanes ever wait for a store. Nothing else in the node waits for those.

mod loans;
mod looks;
mod mending;
mod notes;
mod old;
mod reads;
mod round;
mod scrub;
mod work;

pub(super) use reads::{View, await_entry};
pub(crate) use round::ShelfMessage;
pub(crate) use work::{ShelfDone, ShelfJob};

use super::{Shard, Shards};
use crate::Stop;
use crate::host::Host;
use crate::stop::unless_damaged;
use quorate_consensus::Index;
use quorate_protocol::{Request, fleet::Order};
use quorate_shard::state::Mark;
use quorate_shelf::{Error, Shelf};
use std::ops::Range;
use std::sync::Arc;

/// How long a failure is shown in the node's status. Whatever failed is tried again sooner than this.
const TROUBLE_SHOWN_MS: u64 = 15_000;
/// How long a copy is left alone that stayed unreadable when it was put again. That doubles while the fault lasts.
const SHORTEST_PUT_REST_MS: u64 = 10_000;
const LONGEST_PUT_REST_MS: u64 = 3_600_000;

/// What the node has and knows of the shelf.
#[derive(Default)]
pub(crate) struct NodeShelf {
    /// Absent if its configuration names none.
    pub shelf: Option<Arc<Shelf>>,
    pub counts: Counts,
    packing_jobs: usize,
    looking_jobs: usize,
    scrub_turns: scrub::Turns,
    retries_puts_at: u64,
    put_rest_ms: u64,
    readers: reads::Readers,
    /// The last failure, and when it came.
    trouble: Option<(String, u64)>,
}

/// What the node has done with the shelf since its start.
#[derive(Default)]
pub(crate) struct Counts {
    pub failures: u64,
    pub fetches: u64,
    looks: u64,
    pub scrubbed_bytes: u64,
    pub mended: u64,
    pub lost: u64,
}

/// What one replica knows of the shelf.
#[derive(Default)]
pub(super) struct ReplicaShelf {
    /// As of a checkpoint that is in the store.
    saved: Reach,
    /// A later one, and the entry that a checkpoint must reach for that to count.
    unsaved: Option<(Index, Reach)>,
    rounds: round::Rounds,
    duty: round::Duty,
    scrubber: scrub::Scrubber,
    loans: loans::Loans,
    looks: looks::Looks,
    overrun: Option<notes::Overrun>,
}

/// What a shard's state allows its store to drop.
#[derive(Default, Clone, PartialEq)]
struct Reach {
    packed: Range<Index>,
    expired: Option<Mark>,
}

impl NodeShelf {
    pub fn note_failure(&mut self, now: u64, error: &Error) {
        if self.trouble.as_ref().is_none_or(|(_, at)| now >= at + TROUBLE_SHOWN_MS) {
            tracing::warn!(%error, "the shelf has a fault");
        }
        self.counts.failures += 1;
        self.counts.lost += u64::from(matches!(error, Error::Lost(_)));
        // A status is short, and any client may read it. So only the log has the store's own words.
        let shown = match error {
            Error::Failed(name, _) => format!("the store `{name}` does not answer"),
            Error::Unreadable(name, pack, _) => {
                format!(
                    "the store `{name}` cannot read the pack of entries {} to {}",
                    pack.first, pack.last
                )
            }
            error => error.to_string(),
        };
        self.trouble = Some((shown, now));
    }
}

impl Host {
    /// The shelf, if the fleet has ordered one and this node has its key and all its stores.
    fn ordered_shelf(&self) -> Option<&Arc<Shelf>> {
        let (terms, shelf) = (self.witness.roster().shelf()?, self.shelf.shelf.as_ref()?);
        let has_stores = terms.stores.iter().all(|name| shelf.names().any(|it| it == *name));
        (has_stores && shelf.key_hash() == terms.key_hash).then_some(shelf)
    }

    /// A drill shares its stores with the live fleet, and must write nothing there.
    fn may_be_a_drill(&self) -> bool {
        let context = self.context();
        context.is_restored && !context.has_closed_proving
    }

    /// Call this at each tick, before the shards have theirs.
    pub fn tend_shelf(&mut self) {
        self.disk.store.set_tight(self.disk.is_tight);
        self.shelf.scrub_turns.tick();
        if self.clock() >= self.shelf.retries_puts_at {
            let lasts = self.shelf.shelf.as_ref().is_some_and(|it| it.forget_futile_puts());
            let rest_ms = if lasts { 2 * self.shelf.put_rest_ms } else { 0 };
            self.shelf.put_rest_ms = rest_ms.clamp(SHORTEST_PUT_REST_MS, LONGEST_PUT_REST_MS);
            self.shelf.retries_puts_at = self.clock() + self.shelf.put_rest_ms;
        }
        reads::tick(self);
    }

    /// Whether the fleet has ordered a shelf that this node's configuration does not match.
    pub fn lacks_shelf(&self) -> bool {
        self.witness.roster().shelf().is_some() && self.ordered_shelf().is_none()
    }
}

impl Shard {
    pub(super) fn tend_shelf(&mut self, host: &mut Host) -> Result<(), Stop> {
        if host.witness.roster().shelf().is_none() && self.state().shelving().list.packs() == 0 {
            return Ok(());
        }
        self.lead_rounds(host);
        self.do_duty(host);
        self.scrub_shelf(host);
        self.trim_what_is_shelved(host)
    }

    fn trim_what_is_shelved(&mut self, host: &mut Host) -> Result<(), Stop> {
        let (id, state, own) = (self.group().id(), self.replica.state(), &mut self.shelf);
        let reach =
            Reach { packed: state.shelving().list.unbroken(), expired: state.shelving().expired };
        // A peer's checkpoint has then replaced the log, which may have been of another life.
        if !host.disk.store.is_durably_whole(id) || own.saved.packed.end > reach.packed.end {
            (own.saved, own.unsaved, own.looks, own.overrun) = Default::default();
            return Ok(());
        }
        let stored = host.disk.store.stored_checkpoint_index(id).unwrap_or(0);
        if own.unsaved.is_none() && reach != own.saved {
            own.unsaved = Some((self.replica.applied(), reach));
        } else if let Some((_, reach)) = own.unsaved.take_if(|(at, _)| *at <= stored) {
            own.saved = reach;
        }
        if self.replica.is_refilling_a_follower(&host.context()) {
            own.looks = Default::default();
            return Ok(());
        }
        if let Some(Mark { index, stamp, .. }) = own.saved.expired {
            host.disk.store.trim_shelved_runs(id, index, stamp);
        }
        let Some(terms) = host.witness.roster().shelf().filter(|_| !host.lacks_shelf()) else {
            return Ok(());
        };
        let (window_ms, packed) = (terms.window_ms, own.saved.packed.clone());
        let before = state.age_ms().saturating_sub(window_ms);
        let was_trimmed = state.forgotten_before() > 0;
        self.note_overrun(host, window_ms, before);
        let due = host.disk.store.shelvable_through(id, packed.end, before);
        let end = packed.end.min(self.look_before_dropping(host, due) + 1);
        let shelved = host.disk.store.shelve(id, packed.start..end, before, was_trimmed);
        unless_damaged(shelved.map_err(Stop::from)).map(drop)
    }

    /// The applied entries that are in no pack, if it leads under an order for a shelf.
    pub fn unshelved_entries(&self, host: &Host) -> u64 {
        let packed = self.state().shelving().list.last();
        let before = packed.max(host.disk.store.first_index(self.group().id()) - 1);
        self.shelf
            .rounds
            .overdue_ms(host.clock())
            .map_or(0, |_| self.applied().saturating_sub(before))
    }

    /// How long its next pack has been due, if it leads.
    pub fn shelf_lag_ms(&self, host: &Host) -> u64 {
        self.shelf.rounds.overdue_ms(host.clock()).unwrap_or(0)
    }
}

/// Whether it is an order for a shelf, which no node below level 8 can read.
pub(crate) fn orders_shelf(request: &Request) -> bool {
    matches!(request, Request::Order(it) if matches!(it.order, Order::SetShelf { .. }))
}

/// Takes the result of a [`ShelfJob`].
pub(crate) fn finish_shelf_job(host: &mut Host, shards: &mut Shards, done: ShelfDone) {
    let ShelfDone { group, instance, failure, outcome } = done;
    failure.iter().for_each(|error| host.shelf.note_failure(host.now.monotonic_ms, error));
    let (now, mut shard) =
        (host.clock(), shards.get_mut(&group.shard).filter(|it| it.group() == group));
    if let (Some(Error::Lost(pack)), Some(shard)) = (&failure, &mut shard) {
        shard.shelf.scrubber.note_missing(pack.first);
    }
    let shard = shard.filter(|it| it.instance == instance);
    match outcome {
        work::Outcome::Packed { asker, ask, pack } => {
            host.shelf.packing_jobs -= 1;
            shard.into_iter().for_each(|it| it.finish_duty(host, asker, ask, pack));
        }
        work::Outcome::Scrubbed(step, tally) => {
            let mut scrubber = shard.map(|it| &mut it.shelf.scrubber);
            scrubber.iter_mut().for_each(|it| it.finish(now, &step, tally.mended > 0));
            let hurries = scrubber.is_some_and(|it| it.is_hurrying());
            host.shelf.scrub_turns.finish(now, if hurries { 0 } else { tally.bytes });
            count(host, shards, &tally);
        }
        work::Outcome::Glanced(glance) => {
            host.shelf.scrub_turns.finish_glance(now);
            shard.into_iter().for_each(|it| it.shelf.scrubber.finish_glance(now, glance));
        }
        work::Outcome::Looked { number, seen_through, tally } => {
            host.shelf.looking_jobs -= 1;
            if let Some(shard) = shard {
                shard.shelf.looks.finish(now, number, seen_through, failure.is_some());
            }
            count(host, shards, &tally);
        }
        work::Outcome::Confirmed(through) => {
            shard.into_iter().for_each(|it| it.shelf.rounds.old.finish(through))
        }
        work::Outcome::Lent(lent) => {
            shard.into_iter().for_each(|it| it.finish_loan(host, lent.clone(), failure.is_some()))
        }
        work::Outcome::LentToPeer(peer, lent) => {
            shard.into_iter().for_each(|it| it.finish_loan_to(host, peer, lent.clone()))
        }
        work::Outcome::Fetched { reader, index, may_go_on } => {
            reads::finish(host, reader, (group, index), may_go_on)
        }
    }
}

fn count(host: &mut Host, shards: &mut Shards, tally: &mending::Tally) {
    host.shelf.counts.scrubbed_bytes += tally.bytes;
    host.shelf.counts.mended += tally.mended;
    // A store that has lost this shard's packs may have lost the others' too.
    if tally.mended > 0 {
        shards.values_mut().for_each(|it| it.shelf.scrubber.hasten(host.clock()));
    }
}
