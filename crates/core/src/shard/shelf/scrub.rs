//! A leader reads its shard's packs from every store, one after another, and puts a bad copy again.
//!
//! Whoever meets a bad copy raises the shard's *flag* in the stores. A leader that finds it raised reads all the
//! packs without a pause, and lowers it once a whole pass has found every copy good.

use super::mending::Mender;
use super::work::{ShelfJob, Work};
use crate::host::Host;
use crate::shard::Shard;
use crate::{Job, Lane};
use quorate_consensus::Index;
use quorate_planted::planted;
use quorate_protocol::ShardId;
use quorate_shelf::{Error, List, PackRef, Shelf};
use rand::Rng;
use std::collections::BTreeSet;
use std::time::Duration;

/// A pass over all packs is meant to take this many windows.
const WINDOWS_PER_PASS: u64 = 4;
const LONGEST_GAP_MS: u64 = 600_000;
/// How fast one node reads packs, while it finds no fault. A pass would otherwise take more CPU with each week of
/// history.
const MOST_BYTES_PER_S: u64 = 32 << 20;
const RETRY_MS: u64 = 5000;
/// How often a node glances at one old pack, so that an emptied store is noticed before any scrubber is due.
const GLANCE_MS: u64 = 10_000;
/// A glance waits only so long for a label, so that the status soon names a store that hangs.
const GLANCE_PATIENCE: Duration = Duration::from_secs(4);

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
    is_flagged: bool,
    /// A new leader glances at once, which tells it of the flag.
    has_glanced: bool,
    /// The first entries of the packs that some store lacked when they were last asked for.
    missing: BTreeSet<Index>,
    /// When one of those is next read out of turn.
    rereads_at: u64,
    /// They take turns from this entry on, so that one that stays missing holds up no other.
    rereads_from: Index,
}

/// What one job of a scrubber does.
#[derive(Clone, Copy)]
pub(super) struct Task {
    /// It checks the first pack that ends here or later.
    from: Index,
    is_out_of_turn: bool,
    lowers_flag: bool,
}

/// A node checks one pack at a time, and the shard that has been due longest goes first.
#[derive(Default)]
pub(super) struct Turns {
    is_taken: bool,
    rests_until: u64,
    /// Since when the longest waiter has been due, as of the last tick and of this one.
    longest: [Option<u64>; 2],
    glances_at: u64,
}

impl Turns {
    pub fn tick(&mut self) {
        self.longest = [self.longest[1], None];
    }

    /// Takes the size of the pack that was checked, or zero if the next is not to wait.
    pub fn finish(&mut self, now: u64, bytes: u64) {
        (self.is_taken, self.rests_until) = (false, now + bytes * 1000 / MOST_BYTES_PER_S);
    }

    pub fn finish_glance(&mut self, now: u64) {
        self.glances_at = now + GLANCE_MS;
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
pub(super) struct Step {
    task: Task,
    /// The entry whose pack comes next, or zero at the end of a pass.
    next: Index,
    /// The pack's first entry, and whether every store has it now. Absent if a store has failed.
    found: Option<(Index, bool)>,
    /// Absent if a store has failed.
    is_flagged: Option<bool>,
}

impl Scrubber {
    pub fn is_hurrying(&self) -> bool {
        self.hurries_for > 0
    }

    pub fn note_missing(&mut self, first: Index) {
        self.missing.insert(first);
    }

    pub fn finish_glance(&mut self, now: u64, Glance { missing, is_flagged }: Glance) {
        self.missing.extend(missing);
        if is_flagged && !std::mem::replace(&mut self.is_flagged, true) {
            (self.hurries_for, self.due_at) = (self.packs + 1, now);
        }
    }

    /// Has the next pack read at once, since another shard has met a bad copy.
    pub fn hasten(&mut self, now: u64) {
        self.due_at = self.due_at.min(now);
    }

    /// What an operator should know of the shard's packs, if anything.
    pub fn trouble(&self, shard: ShardId) -> Option<String> {
        match self.missing.first() {
            Some(first) => {
                Some(format!("a store lacks the pack of shard {shard} from entry {first}"))
            }
            None => self.is_flagged.then(|| {
                format!("a store has lacked packs of shard {shard}, and all are being checked")
            }),
        }
    }

    pub fn finish(&mut self, now: u64, step: &Step, has_mended: bool) {
        let was_flagged = self.is_flagged;
        self.is_flagged = step.is_flagged.unwrap_or(was_flagged);
        let has_failed = step.found.is_none() || step.is_flagged.is_none();
        if let Some((first, is_everywhere)) = step.found {
            self.missing.remove(&step.task.from);
            match is_everywhere {
                true => self.missing.remove(&first),
                false => self.missing.insert(first),
            };
            // A store that has this one again may have the others too.
            if is_everywhere && step.task.is_out_of_turn {
                self.rereads_at = now;
            }
        }
        // A pass that is to lower the flag may leave out no pack.
        if !(step.task.is_out_of_turn || has_failed && self.is_hurrying()) {
            self.next = Some(step.next);
            self.hurries_for = self.hurries_for.saturating_sub(1);
        }
        if has_mended || self.is_flagged && !was_flagged {
            self.hurries_for = self.packs + 1;
        }
        if has_failed || step.task.lowers_flag && self.may_lower_flag() {
            self.due_at = self.due_at.min(now + RETRY_MS);
        } else if self.is_hurrying() || self.may_lower_flag() {
            self.due_at = now;
        }
    }

    fn may_lower_flag(&self) -> bool {
        self.is_flagged && !self.is_hurrying() && self.missing.is_empty()
    }

    /// The first entry of the next pack of the pass.
    fn next_in_turn(&mut self, list: &List, kept_from: Index, rng: &mut impl Rng) -> Index {
        let next = self.next.unwrap_or_else(|| rng.random_range(kept_from..=list.last()));
        if self.next.is_none() || planted!("shelf-scrubber-chases-the-newest-pack") {
            self.pass_ends_at = list.last();
        }
        let has_ended = next == 0 || next > self.pass_ends_at.min(list.last());
        if has_ended {
            self.pass_ends_at = list.last();
        }
        if has_ended { kept_from } else { next.max(kept_from) }
    }
}

impl Shard {
    pub(super) fn scrub_shelf(&mut self, host: &mut Host) {
        let (group, now, shelving) = (self.group(), host.clock(), self.replica.state().shelving());
        let (list, kept_from) = (&shelving.list, shelving.kept_from);
        if list.last() < kept_from.max(1) || !self.serves() || host.may_be_a_drill() {
            self.shelf.scrubber = Scrubber::default();
            return;
        }
        let (Some(shelf), Some(terms)) =
            (host.ordered_shelf().cloned(), host.witness.roster().shelf())
        else {
            return;
        };
        let gap_ms = LONGEST_GAP_MS.min(terms.window_ms * WINDOWS_PER_PASS / list.packs());
        let (instance, jobs) = (self.instance, &mut host.io.outbox.output.jobs);
        let mut begin = |work| {
            let job = ShelfJob { group, instance, shelf: shelf.clone(), list: list.clone(), work };
            jobs.push(Job::of_shelf(Lane::Shelf, job));
        };
        let (scrubber, turns) = (&mut self.shelf.scrubber, &mut host.shelf.scrub_turns);
        scrubber.packs = list.packs();
        if now >= turns.glances_at || !scrubber.has_glanced {
            (turns.glances_at, scrubber.has_glanced) = (u64::MAX, true);
            begin(Work::Glance { from: kept_from });
        }
        let reread =
            scrubber.missing.range(scrubber.rereads_from..).chain(&scrubber.missing).next();
        let reread = reread.copied().filter(|_| now >= scrubber.rereads_at);
        let due_at = reread.map_or(scrubber.due_at, |_| scrubber.due_at.min(scrubber.rereads_at));
        if now < due_at || !turns.take(now, due_at) {
            return;
        }
        let from = match reread {
            Some(first) => {
                (scrubber.rereads_at, scrubber.rereads_from) = (now + RETRY_MS, first + 1);
                // The retention has passed it, or else it is noted again under its own first entry.
                if first < kept_from {
                    scrubber.missing.remove(&first);
                }
                first.max(kept_from)
            }
            None => {
                scrubber.due_at = now + gap_ms;
                scrubber.next_in_turn(list, kept_from, &mut host.rng)
            }
        };
        let task =
            Task { from, is_out_of_turn: reread.is_some(), lowers_flag: scrubber.may_lower_flag() };
        begin(Work::Scrub { task, log: host.disk.store.snapshot(group.id()) });
    }
}

/// What a few small reads have shown.
#[derive(Default, Clone, Copy)]
pub(super) struct Glance {
    /// The pack's first entry, if some store lacks it.
    missing: Option<Index>,
    is_flagged: bool,
}

/// Reads the flag, and the table of the first pack that ends at `from` or later.
pub(super) fn glance(
    shelf: &Shelf,
    shard: ShardId,
    list: &List,
    from: Index,
) -> Result<Glance, Error> {
    shelf.check_labels_within(GLANCE_PATIENCE)?;
    let missing = match shelf.find(shard, list, from) {
        Ok(Some(pack)) if !shelf.is_everywhere(shard, &pack)? => Some(pack.first),
        Err(Error::Lost(pack)) => Some(pack.first),
        Err(Error::Unreadable(_, pack, _)) => Some(pack.first),
        found => found.map(|_| None)?,
    };
    Ok(Glance { missing, is_flagged: is_flagged(shelf, shard)? })
}

fn is_flagged(shelf: &Shelf, shard: ShardId) -> Result<bool, Error> {
    Ok(shelf.is_flagged(shard)? && !planted!("new-leader-forgets-the-bad-copies"))
}

pub(super) fn step(mender: &mut Mender, list: &List, task: Task) -> (Step, Option<Error>) {
    let (shelf, shard) = (mender.shelf, mender.shard);
    let lowered = if task.lowers_flag { shelf.flag(shard, false) } else { Ok(()) };
    let mut step = Step { task, next: task.from, found: None, is_flagged: None };
    let mut mend = |pack: PackRef| {
        let mended = mender.mend(pack);
        let is_known = matches!(mended, Ok(()) | Err(Error::Lost(_) | Error::Unreadable(..)));
        (step.next, step.found) = (pack.last + 1, is_known.then_some((pack.first, mended.is_ok())));
        mended
    };
    let mended = match shelf.find(shard, list, task.from) {
        Ok(None) => {
            (step.next, step.found) = (0, Some((task.from, true)));
            Ok(())
        }
        // Without its table, the packs below it cannot be found.
        Ok(Some(pack)) | Err(Error::Lost(pack)) => mend(pack),
        // If it can be read after all, the pass goes on below it.
        Err(Error::Unreadable(_, parent, _)) => {
            mend(*parent).inspect(|()| (step.next, step.found) = (task.from, None))
        }
        Err(why) => Err(why),
    };
    let is_flagged = lowered.and_then(|()| is_flagged(shelf, shard));
    step.is_flagged = is_flagged.as_ref().ok().copied();
    (step, mended.err().or(is_flagged.err()))
}

#[test]
fn a_glance_does_not_wait_long_for_a_store_that_hangs() {
    use bytes::Bytes;
    use std::{io, ops::Range, sync::Arc};

    struct Hanging;
    impl quorate_shelf::Objects for Hanging {
        fn put(&self, _: &str, _: Bytes, _: Duration) -> io::Result<()> {
            unreachable!("a glance only reads")
        }

        fn get(&self, _: &str, _: Range<u64>, patience: Duration) -> io::Result<Option<Bytes>> {
            assert!(patience < Duration::from_millis(GLANCE_MS));
            Err(io::ErrorKind::TimedOut.into())
        }

        fn delete(&self, _: &str, _: Duration) -> io::Result<()> {
            unreachable!("a glance only reads")
        }
    }
    let stores =
        [("a".parse().unwrap(), Arc::new(Hanging) as Arc<dyn quorate_shelf::Objects>)].into();
    let key = quorate_shelf::Key::new(&[7; 32]);
    let shelf = Shelf::new(quorate_crypto::Hash::ZERO, key, stores, Default::default());
    assert!(glance(&shelf, 0, &List::default(), 1).is_err());
}

#[test]
fn once_a_missing_pack_is_back_the_next_is_read_at_once() {
    let mut scrubber =
        Scrubber { missing: [1, 5].into(), rereads_at: RETRY_MS, ..Scrubber::default() };
    let task = Task { from: 1, is_out_of_turn: true, lowers_flag: false };
    scrubber.finish(
        10,
        &Step { task, next: 5, found: Some((1, true)), is_flagged: Some(true) },
        false,
    );
    assert_eq!(scrubber.rereads_at, 10);
}

#[test]
fn a_flag_that_stays_raised_is_not_lowered_again_at_once() {
    let mut scrubber = Scrubber { is_flagged: true, due_at: LONGEST_GAP_MS, ..Scrubber::default() };
    let task = Task { from: 1, is_out_of_turn: false, lowers_flag: true };
    scrubber.finish(
        0,
        &Step { task, next: 5, found: Some((1, true)), is_flagged: Some(true) },
        false,
    );
    assert_eq!(scrubber.due_at, RETRY_MS);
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
