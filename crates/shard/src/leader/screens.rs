//! Opens that wait to learn whether their reference is free.
//!
//! Nearly every reference is new, which the index tells in a microsecond or two. So they go to the host
//! in batches, one at a time. One that the index knows costs a read of the archive too, and a batch
//! makes only a few of those: a flood of duplicates must not hold up the opens of other committees.

use super::queue::{Queue, shed_largest};
use crate::replicated::Replicated;
use crate::state::{ArchiveReader, Digest, Screened, Screening, ShardState, Slot, Use};
use crate::{Effect, Output, Pending};
use quorate_protocol::{Request, Unknown};
use std::collections::VecDeque;

/// Of each kind. Past it, the committee with most loses some.
const MAX_WAITING: usize = 20_000;
const GLANCES_PER_BATCH: usize = 1024;
const LOOKS_PER_BATCH: usize = 4;
/// How soon an index that is not ready is asked again.
const RETRY_MS: u64 = 20;
/// What the disk says is void once more decisions have left memory. So a disk that is slower than the
/// checkpoints would open nothing. After a void answer, none leave for the time of this many batches.
const BATCHES_OF_CALM: u64 = 4;

/// Opens whose references are to be searched for on disk.
pub struct Screen {
    screening: Screening,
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
        for (nth, (pending, slot, key)) in self.opens.iter_mut().enumerate() {
            match self.screening.glance(key, archive) {
                Ok(Screened::No) if self.looks > 0 => {
                    self.looks -= 1;
                    match self.screening.look(*slot, key, archive) {
                        Ok(screened) => pending.caller.screened = screened,
                        Err(_) => self.has_failed_to_look = true,
                    }
                }
                Ok(screened) => pending.caller.screened = screened,
                Err(_) => return self.failed_at = Some(nth),
            }
        }
    }

    /// For a host whose replica has gone: the requests start again.
    pub fn into_pending(self) -> impl Iterator<Item = Pending> {
        self.opens.into_iter().map(|(pending, ..)| pending)
    }
}

#[derive(Default)]
pub(super) struct Screens {
    unseen: VecDeque<Pending>,
    /// The index knows their references, and their batch had no read left for them.
    suspects: VecDeque<Pending>,
    /// See [`Use::Ending`], and how much of the ledger was witnessed when they were last tried.
    awaiting_witnesses: Vec<Pending>,
    witnessed: u64,
    /// When the batch that is out left, and how long the last took.
    out_since: Option<u64>,
    took_ms: u64,
    /// For a batch, and for reads of the archive.
    retry_at: [u64; 2],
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
            opens.append(&mut self.awaiting_witnesses);
        }
        for pending in opens {
            let Request::Open(open) = &*pending.request else { unreachable!("only opens refer") };
            match state.use_of(&open.body, pending.caller.screened) {
                Use::Free | Use::Taken => queue.push_screened(pending),
                Use::Ending if self.awaiting_witnesses.len() >= MAX_WAITING => {
                    out.give_up(pending.caller, Unknown::Busy)
                }
                Use::Ending => self.awaiting_witnesses.push(pending),
                Use::Unscreened => {
                    if pending.caller.screened != Screened::No {
                        checkpoints.keep_archived_until(now + BATCHES_OF_CALM * self.took_ms);
                    }
                    self.unseen.push_back(pending)
                }
            }
        }
        for waiting in [&mut self.unseen, &mut self.suspects] {
            if waiting.len() > MAX_WAITING {
                shed_largest(waiting, out);
            }
        }
        if self.next_deadline() <= now {
            self.hand_out(now, state, queue, out);
        }
    }

    fn hand_out(&mut self, now: u64, state: &ShardState, queue: &mut Queue, out: &mut Output) {
        let mut opens = Vec::new();
        let mut take = |from: &mut VecDeque<Pending>, most: usize| {
            for mut pending in from.drain(..most.min(from.len())) {
                let Request::Open(open) = &*pending.request else {
                    unreachable!("only opens refer")
                };
                pending.caller.screened = Screened::No;
                match state.key_of(&open.body) {
                    Some((slot, key)) => opens.push((pending, slot, key)),
                    None => queue.push_screened(pending),
                }
            }
        };
        let looks = if now >= self.retry_at[1] { LOOKS_PER_BATCH } else { 0 };
        take(&mut self.suspects, looks);
        take(&mut self.unseen, GLANCES_PER_BATCH);
        self.out_since = Some(now);
        let screening = state.screening();
        let screen = Screen { screening, opens, looks, has_failed_to_look: false, failed_at: None };
        out.effects.push(Effect::Screen(screen.into()));
    }

    pub fn finish(&mut self, now: u64, screen: Screen, queue: &mut Queue) {
        let Screen { opens, has_failed_to_look, failed_at, .. } = screen;
        if has_failed_to_look {
            self.retry_at[1] = now + RETRY_MS;
        }
        self.took_ms = self.out_since.take().map_or(0, |since| now - since);
        for (nth, (pending, ..)) in opens.into_iter().enumerate() {
            if pending.caller.screened != Screened::No {
                queue.push_again(pending);
            } else if failed_at.is_some_and(|at| nth >= at) {
                self.retry_at[0] = now + RETRY_MS;
                self.unseen.push_back(pending);
            } else {
                self.suspects.push_back(pending);
            }
        }
    }

    /// When the next batch is due.
    pub fn next_deadline(&self) -> u64 {
        let [batch, looks] = self.retry_at;
        match (self.out_since.is_some(), self.unseen.is_empty(), self.suspects.is_empty()) {
            (true, ..) | (_, true, true) => u64::MAX,
            (_, false, _) => batch,
            (_, true, false) => batch.max(looks),
        }
    }

    pub fn extract(&mut self, mut is_wanted: impl FnMut(&Pending) -> bool) -> Vec<Pending> {
        let mut taken = Vec::from_iter(self.awaiting_witnesses.extract_if(.., |it| is_wanted(it)));
        for waiting in [&mut self.unseen, &mut self.suspects] {
            let mut all = Vec::from(std::mem::take(waiting));
            taken.extend(all.extract_if(.., |it| is_wanted(it)));
            *waiting = all.into();
        }
        taken
    }
}
