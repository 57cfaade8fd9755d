//! Answers that leave the shard unfinished, because they need the disk, and come back for the gate.

use crate::replicated::Replicated;
use crate::state::{ArchiveReader, Gated, Lookup};
use crate::{Effect, Output, Pending};
use quorate_consensus::Term;
use quorate_protocol::ledger::{Ballot, Head};
use quorate_protocol::{Name, Unknown};
use std::collections::VecDeque;

/// Reads that may wait their turn.
const MAX_WAITING: usize = 2000;
/// Reads that the host may have at once. Few, so that one shard's flood does not hold up another's.
const MAX_OUT: usize = 16;

/// One request's reads of the disk.
pub struct Read {
    pending: Pending,
    lookup: Box<Lookup>,
    basis: Basis,
    /// The links that it may read are those of the ledger up to here.
    pub witnessed: Head,
}

/// What became of a [`Read`].
pub struct ReadDone {
    pending: Pending,
    gated: Gated,
    basis: Basis,
}

/// A lookup's answer stands only if this has not changed meanwhile. Under another ballot, a ledger
/// position may mean another record. After a trim, "no such item" may be said of a dropped one.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Basis {
    term: Term,
    ballot: Ballot,
    forgotten_before: u64,
}

impl Basis {
    pub fn of(shard: &Replicated, ballot: Ballot) -> Self {
        Self { term: shard.raft.term(), ballot, forgotten_before: shard.state.forgotten_before() }
    }
}

impl Read {
    /// The committees whose links it may read.
    pub fn committees(&self) -> Vec<Name> {
        self.lookup.committees()
    }

    /// For a host whose replica has gone: the request starts again.
    pub fn into_pending(self) -> Pending {
        self.pending
    }

    /// Blocks on the disk.
    pub fn run(self, archive: &impl ArchiveReader) -> ReadDone {
        let Self { pending, lookup, basis, .. } = self;
        ReadDone { gated: lookup.run(&pending.request, archive), pending, basis }
    }
}

impl ReadDone {
    /// For a host whose replica has gone: the request starts again.
    pub fn into_pending(self) -> Pending {
        self.pending
    }
}

#[derive(Default)]
pub(super) struct Reads {
    waiting: VecDeque<Read>,
    out: usize,
}

impl Reads {
    pub fn push(
        &mut self,
        pending: Pending,
        lookup: Box<Lookup>,
        basis: Basis,
        witnessed: Head,
        out: &mut Output,
    ) {
        if self.waiting.len() < MAX_WAITING {
            self.waiting.push_back(Read { pending, lookup, basis, witnessed });
        } else {
            out.give_up(pending.caller, Unknown::Busy);
        }
    }

    /// What a checkpoint has taken is neither in memory nor in the store until it is encoded.
    pub fn hand_out(&mut self, shard: &Replicated, out: &mut Output) {
        let may_go = |read: &Read| shard.checkpoints.are_stored() || !read.lookup.needs_archive();
        while self.out < MAX_OUT
            && let Some(mut read) =
                self.waiting.iter().position(may_go).and_then(|at| self.waiting.remove(at))
        {
            // Or a queue that is longer than the time between two trims would never get an answer.
            shard.state.note_trims_in(&mut read.lookup);
            read.basis.forgotten_before = shard.state.forgotten_before();
            self.out += 1;
            out.effects.push(Effect::Read(Box::new(read)));
        }
    }

    /// Gives the request, with its answer if that still stands.
    pub fn finish(&mut self, done: ReadDone, now: Basis) -> (Pending, Option<Gated>) {
        let ReadDone { pending, gated, basis } = done;
        self.out -=
            usize::from((basis.term, basis.ballot) == (now.term, now.ballot) && self.out > 0);
        (pending, (basis == now).then_some(gated))
    }

    pub fn expire(&mut self, now: u64, out: &mut Output) {
        while let Some(late) = self.waiting.pop_front_if(|read| read.pending.caller.until <= now) {
            out.give_up(late.pending.caller, Unknown::Busy);
        }
    }

    pub fn into_waiting(self) -> impl Iterator<Item = Pending> {
        self.waiting.into_iter().map(|read| read.pending)
    }
}
