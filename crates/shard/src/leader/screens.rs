//! Opens that wait to learn whether their reference is free.
//!
//! Nearly every reference is new, which the index tells in a microsecond or two. So they go to the host
//! in batches, one at a time. One that the index knows costs a read of the archive too, and a batch
//! makes only a few of those: a flood of duplicates must not hold up the opens of other committees.
//! Whatever does not fit into the next batch takes [`Turns`].

use super::queue::{Queue, shed_down_to};
use super::turns::Turns;
use crate::replicated::Replicated;
use crate::state::{
    ArchiveReader, Digest, Screened, Screening, ShardState, Slot, Spelling, Use, alias_of,
};
use crate::{Effect, Output, Pending};
use quorate_protocol::Request;

/// The most opens of each kind that may wait. Past this, the payer with most loses some.
const MAX_WAITING: usize = 20_000;
const GLANCES_PER_BATCH: usize = 1024;
/// The disk fetches the index's pages for this many opens ahead, so that a cold index is read side by side.
const PREFETCHED_OPENS: usize = 32;
const LOOKS_PER_BATCH: usize = 4;
/// How soon an index that is not ready is asked again.
const RETRY_MS: u64 = 20;
/// What the disk says is void once more decisions have left memory. So a disk that is slower than the
/// checkpoints would open nothing. After a void answer, none leave for the time of this many batches.
const BATCHES_OF_CALM: u64 = 4;

/// Opens whose references are to be searched for on disk.
pub struct Screen {
    screening: Screening,
    /// The opens, each with its committee's slot and the key of its reference.
    opens: Vec<(Pending, Slot, Digest)>,
    /// How many more of those that the index knows may be read from the archive.
    looks: usize,
    has_failed_to_look: bool,
    /// How many the index was asked about before it failed, if it did.
    failed_at: Option<usize>,
}

impl Screen {
    /// Blocks on the disk.
    pub fn run(&mut self, archive: &impl ArchiveReader) {
        let keys = Vec::from_iter(self.opens.iter().map(|(.., key)| *key));
        let prefetch = |key: &Digest| {
            archive.prefetch_reference(key, Spelling::Own);
            archive.prefetch_reference(&alias_of(*key), Spelling::Alias);
        };
        keys.iter().take(PREFETCHED_OPENS).for_each(prefetch);
        for (nth, (pending, slot, own)) in self.opens.iter_mut().enumerate() {
            keys.get(nth + PREFETCHED_OPENS).into_iter().for_each(prefetch);
            let Request::Open(open) = &*pending.request else { unreachable!("only opens refer") };
            let mut screen =
                |key: &Digest, spelling| match self.screening.glance(key, spelling, archive) {
                    Ok(Screened::No) if self.looks > 0 => {
                        self.looks -= 1;
                        let found = self.screening.look(*slot, key, &open.body, archive);
                        self.has_failed_to_look |= found.is_err();
                        Ok(found.unwrap_or_default())
                    }
                    glanced => glanced.map(|screened| (screened, None)),
                };
            let found = match screen(own, Spelling::Own) {
                own_use @ Ok((Screened::Free(_) | Screened::Withdrawn(..), _)) => {
                    match screen(&alias_of(*own), Spelling::Alias) {
                        Ok((Screened::Free(_), _)) => own_use,
                        Ok((Screened::Taken(at), _)) => Ok((Screened::Respelt(at), None)),
                        found => found,
                    }
                }
                found => found,
            };
            let Ok((screened, keeper)) = found else { return self.failed_at = Some(nth) };
            pending.caller.screened = screened;
            pending.keeper = pending.keeper.take().or(keeper);
        }
    }

    /// Gives the requests back to start again, for a host whose replica has gone.
    pub fn into_pending(self) -> impl Iterator<Item = Pending> {
        self.opens.into_iter().map(|(pending, ..)| pending)
    }
}

#[derive(Default)]
pub(super) struct Screens {
    /// Opens for which the next batch has room, so that they need no turns.
    next: Vec<Pending>,
    unseen: Turns<Pending>,
    /// Opens whose references the index knows, and whose batch had no read left for them.
    suspects: Turns<Pending>,
    /// What the last batch left unanswered, each with whether it is a suspect.
    returned: Vec<(Pending, bool)>,
    /// See [`Use::Ending`], and how much of the ledger was witnessed when they were last tried.
    awaiting_witnesses: Turns<Pending>,
    witnessed: u64,
    /// When the batch that is out left, and how long the last took.
    out_since: Option<u64>,
    took_ms: u64,
    /// When the next batch may leave after a failure, and when the archive may be read again.
    retry_at: [u64; 2],
    has_index_failed: bool,
}

impl Screens {
    /// Takes the opens with references out of `queue`, and gives back those that can be prepared.
    pub fn advance(
        &mut self,
        now: u64,
        shard: &mut Replicated,
        queue: &mut Queue,
        out: &mut Output,
    ) {
        let Replicated { state, checkpoints, .. } = shard;
        let witnessed = state.ledger().witnessed().length;
        let mut opens = queue.take_referring();
        if std::mem::replace(&mut self.witnessed, witnessed) != witnessed {
            opens.extend(self.awaiting_witnesses.extract(|_| true));
        }
        let wait_in =
            |turns: &mut Turns<_>, it: Pending| turns.push(state.payer(&it.request), 1, it);
        for (pending, is_suspect) in self.returned.drain(..) {
            wait_in(if is_suspect { &mut self.suspects } else { &mut self.unseen }, pending);
        }
        for mut pending in opens {
            let Request::Open(open) = &*pending.request else { unreachable!("only opens refer") };
            match state.use_of(&open.body, pending.caller.screened) {
                Use::Free | Use::Respelt => queue.push_screened(pending),
                Use::Taken => {
                    pending.keeper = pending.keeper.take().or_else(|| state.keeper_of(&open.body));
                    queue.push_screened(pending)
                }
                Use::Ending => wait_in(&mut self.awaiting_witnesses, pending),
                Use::Unscreened => {
                    if pending.caller.screened != Screened::No {
                        checkpoints.keep_archived_until(now + BATCHES_OF_CALM * self.took_ms);
                    }
                    match self.unseen.is_empty() && self.next.len() < GLANCES_PER_BATCH {
                        true => self.next.push(pending),
                        false => wait_in(&mut self.unseen, pending),
                    }
                }
            }
        }
        self.turns().into_iter().for_each(|turns| shed_down_to(MAX_WAITING, turns, out));
        if self.next_deadline() <= now {
            self.hand_out(now, state, queue, out);
        }
    }

    fn turns(&mut self) -> [&mut Turns<Pending>; 3] {
        [&mut self.unseen, &mut self.suspects, &mut self.awaiting_witnesses]
    }

    fn hand_out(&mut self, now: u64, state: &ShardState, queue: &mut Queue, out: &mut Output) {
        let looks = if now >= self.retry_at[1] { LOOKS_PER_BATCH } else { 0 };
        let suspects = (0..looks).map_while(|_| Some(self.suspects.pop()?.1));
        let unseen = (self.next.len()..GLANCES_PER_BATCH).map_while(|_| Some(self.unseen.pop()?.1));
        let mut opens = Vec::new();
        for mut pending in suspects.chain(self.next.drain(..)).chain(unseen) {
            let Request::Open(open) = &*pending.request else { unreachable!("only opens refer") };
            pending.caller.screened = Screened::No;
            match state.key_of(&open.body) {
                Some((slot, key)) => opens.push((pending, slot, key)),
                None => queue.push_screened(pending),
            }
        }
        self.out_since = Some(now);
        let screening = state.screening();
        let screen = Screen { screening, opens, looks, has_failed_to_look: false, failed_at: None };
        out.effects.push(Effect::Screen(screen.into()));
    }

    pub fn finish(&mut self, now: u64, screen: Screen, queue: &mut Queue) {
        let Screen { opens, has_failed_to_look, failed_at, .. } = screen;
        self.has_index_failed = failed_at.is_some();
        if has_failed_to_look {
            self.retry_at[1] = now + RETRY_MS;
        }
        self.took_ms = self.out_since.take().map_or(0, |since| now - since);
        for (nth, (pending, ..)) in opens.into_iter().enumerate() {
            if pending.caller.screened != Screened::No {
                queue.push_again(pending);
            } else if failed_at.is_some_and(|at| nth >= at) {
                self.retry_at[0] = now + RETRY_MS;
                self.returned.push((pending, false));
            } else {
                self.returned.push((pending, true));
            }
        }
    }

    /// Whether the last batch found the index not ready.
    pub fn awaits_index(&self) -> bool {
        self.has_index_failed
    }

    /// When the next batch is due.
    pub fn next_deadline(&self) -> u64 {
        let [batch, looks] = self.retry_at;
        let has_seen_all =
            self.next.is_empty() && self.unseen.is_empty() && self.returned.is_empty();
        match (self.out_since.is_some(), has_seen_all, self.suspects.is_empty()) {
            (true, ..) | (_, true, true) => u64::MAX,
            (_, false, _) => batch,
            (_, true, false) => batch.max(looks),
        }
    }

    pub fn extract(&mut self, mut is_wanted: impl FnMut(&Pending) -> bool) -> Vec<Pending> {
        let mut taken = Vec::from_iter(self.next.extract_if(.., |it| is_wanted(it)));
        taken.extend(self.returned.extract_if(.., |(it, _)| is_wanted(it)).map(|(it, _)| it));
        self.turns().into_iter().for_each(|turns| taken.extend(turns.extract(&mut is_wanted)));
        taken
    }
}
