//! A leader reads its shard's packs from every store, one after another, and puts a bad copy again.

use super::work::{ShelfJob, Work, read_entries};
use crate::host::Host;
use crate::shard::Shard;
use crate::{Job, Lane};
use quorate_consensus::Index;
use quorate_planted::planted;
use quorate_protocol::ShardId;
use quorate_shelf::{Error, List, Scrubbed, Shelf};
use quorate_store::Snapshot;
use rand::Rng;

/// A pass over all packs is meant to take this many windows.
const WINDOWS_PER_PASS: u64 = 4;
const LONGEST_GAP_MS: u64 = 600_000;
/// How fast one node reads packs, while it finds no fault. A pass would otherwise take more CPU with each week of
/// history.
const MOST_BYTES_PER_S: u64 = 32 << 20;
const RETRY_MS: u64 = 5000;

#[derive(Default)]
pub(super) struct Scrubber {
    /// The entry whose pack comes next. It begins anywhere, so that changes of leader keep no pack unread.
    next: Option<Index>,
    /// The list's last entry when this pass began. If packs come faster than they are read, its end is never reached.
    pass_ends_at: Index,
    due_at: u64,
    /// How many packs the shard had at the last step.
    packs: u64,
    /// One bad copy is seldom alone, so it reads this many more packs without a pause.
    hurries_for: u64,
}

/// A node checks one pack at a time, and the shard that has been due longest goes first.
#[derive(Default)]
pub(super) struct Turns {
    is_taken: bool,
    rests_until: u64,
    /// Since when the longest waiter has been due, as of the last tick and of this one.
    longest: [Option<u64>; 2],
}

impl Turns {
    pub fn tick(&mut self) {
        self.longest = [self.longest[1], None];
    }

    /// Takes the size of the pack that was checked, or zero if the next is not to wait.
    pub fn finish(&mut self, now: u64, bytes: u64) {
        (self.is_taken, self.rests_until) = (false, now + bytes * 1000 / MOST_BYTES_PER_S);
    }

    fn take(&mut self, now: u64, due_at: u64) -> bool {
        let is_free = !self.is_taken && now >= self.rests_until;
        let may_go = is_free && self.longest[0].is_none_or(|it| due_at <= it);
        match may_go {
            true => self.is_taken = true,
            false => self.longest[1] = Some(self.longest[1].map_or(due_at, |it| it.min(due_at))),
        }
        may_go
    }
}

/// What came of one pack.
#[derive(Default)]
pub(super) struct Step {
    /// The entry whose pack comes next, or zero at the end of a pass.
    next: Index,
    pub bytes: u64,
    pub mended: u64,
    has_failed: bool,
}

impl Scrubber {
    pub fn is_hurrying(&self) -> bool {
        self.hurries_for > 0
    }

    pub fn finish(&mut self, now: u64, step: &Step) {
        self.next = Some(step.next);
        self.hurries_for =
            if step.mended > 0 { self.packs + 1 } else { self.hurries_for.saturating_sub(1) };
        if step.has_failed {
            self.due_at = self.due_at.min(now + RETRY_MS);
        } else if self.is_hurrying() {
            self.due_at = now;
        }
    }
}

impl Shard {
    pub(super) fn scrub_shelf(&mut self, host: &mut Host) {
        let (group, now, shelving) = (self.group(), host.clock(), self.replica.state().shelving());
        let (list, kept_from) = (&shelving.list, shelving.kept_from);
        let is_due = now >= self.shelf.scrubber.due_at;
        if !is_due || list.last() < kept_from.max(1) || !self.serves() || host.may_be_a_drill() {
            return;
        }
        let (Some(shelf), Some(terms)) =
            (host.ordered_shelf().cloned(), host.witness.roster().shelf())
        else {
            return;
        };
        if !host.shelf.scrub_turns.take(now, self.shelf.scrubber.due_at) {
            return;
        }
        let gap_ms = LONGEST_GAP_MS.min(terms.window_ms * WINDOWS_PER_PASS / list.packs());
        let scrubber = &mut self.shelf.scrubber;
        (scrubber.due_at, scrubber.packs) = (now + gap_ms, list.packs());
        let next = scrubber.next.unwrap_or_else(|| host.rng.random_range(kept_from..=list.last()));
        if scrubber.next.is_none() || planted!("shelf-scrubber-chases-the-newest-pack") {
            scrubber.pass_ends_at = list.last();
        }
        let has_ended = next == 0 || next > scrubber.pass_ends_at.min(list.last());
        if has_ended {
            scrubber.pass_ends_at = list.last();
        }
        let from = if has_ended { kept_from } else { next.max(kept_from) };
        let work = Work::Scrub { from, log: host.disk.store.snapshot(group.id()) };
        let job = ShelfJob { group, instance: self.instance, shelf, list: list.clone(), work };
        host.io.outbox.output.jobs.push(Job::of_shelf(Lane::Shelf, job));
    }
}

/// Checks the first pack that ends at `from` or later.
pub(super) fn step(
    shelf: &Shelf,
    shard: ShardId,
    list: &List,
    from: Index,
    log: Snapshot,
) -> (Step, Option<Error>) {
    let pack = match shelf.find(shard, list, from) {
        Ok(None) => return (Step::default(), None),
        // Without its table, the packs below it cannot be found.
        Ok(Some(pack)) | Err(Error::Lost(pack)) => pack,
        Err(why) => return (Step { next: from, has_failed: true, ..Step::default() }, Some(why)),
    };
    let Scrubbed { good, bad, mut failures } = shelf.scrub(shard, pack);
    let good = good.or_else(|| {
        (!bad.is_empty()).then_some(())?;
        shelf.remake(shard, pack, &read_entries(log, pack.first..=pack.last, usize::MAX)?)
    });
    let mut step = Step { next: pack.last + 1, bytes: pack.size, ..Step::default() };
    for (good, name) in good.iter().flat_map(|good| bad.iter().map(move |name| (good, *name))) {
        tracing::warn!(shard, store = %name, first = pack.first, "putting a pack on the shelf again");
        match shelf.put_in(name, shard, good) {
            Ok(()) => step.mended += 1,
            Err(why) => failures.push(why),
        }
    }
    step.has_failed = !failures.is_empty();
    (step, failures.pop().or(good.is_none().then_some(Error::Lost(pack))))
}

#[test]
fn a_node_scrubs_no_more_in_a_minute_however_many_packs_are_due() {
    const PACK_BYTES: u64 = 16 << 20;
    let (mut turns, mut scrubbed) = (Turns::default(), 0);
    for now in (0..60_000).step_by(100) {
        turns.tick();
        if turns.take(now, 0) {
            turns.finish(now, PACK_BYTES);
            scrubbed += PACK_BYTES;
        }
    }
    assert_eq!(scrubbed, 60 * MOST_BYTES_PER_S);
}
