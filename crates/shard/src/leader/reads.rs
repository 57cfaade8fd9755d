//! Answers that leave the shard unfinished, because they need the disk, and come back for the gate.

use super::turns::Turns;
use crate::replicated::Replicated;
use crate::state::{ArchiveReader, Gated, Lookup};
use crate::{Effect, Output, Pending};
use quorate_consensus::{Index, Term};
use quorate_protocol::ledger::{Ballot, Head};
use quorate_protocol::{Answer, Failure, Name, Unknown};

/// What any read of the disk costs, in the units of [`crate::state::ShardState::cost`].
const LEAST_COST: usize = 16 << 10;
/// Reads of each kind that may wait their turn. Past it, the committee with most loses some.
const MAX_WAITING: usize = 2000;
/// Reads that the host may have at once. Few, so that one shard's flood does not hold up another's.
const MAX_OUT: usize = 16;
/// A read that is back this soon makes room for one more, and any other halves the room.
/// So on a slow disk they wait here, in turns.
const PROMPT_MS: u64 = 250;

/// One request's reads of the disk.
pub struct Read {
    pending: Pending,
    lookup: Box<Lookup>,
    /// A follower has none.
    basis: Option<Basis>,
    left_at: u64,
    /// The links that it may read are those of the ledger up to here.
    pub witnessed: Head,
}

/// What became of a [`Read`].
pub struct ReadDone {
    pending: Pending,
    /// The answer, or `None` if the request has to be prepared again.
    gated: Option<Gated>,
    basis: Option<Basis>,
    left_at: u64,
    /// An entry on the shelf, for lack of which it has no answer.
    pub(super) awaits: Option<Index>,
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
    pub(crate) fn of_follower(pending: Pending, lookup: Box<Lookup>, witnessed: Head) -> Self {
        Self { pending, lookup, basis: None, left_at: 0, witnessed }
    }

    /// Whether it is for a reader who is far behind, and should yield to everything else.
    pub fn is_of_follower(&self) -> bool {
        self.basis.is_none()
    }

    /// The committees whose links it may read.
    pub fn committees(&self) -> Vec<Name> {
        self.lookup.committees()
    }

    /// Whether it asks for no page, so that a sound disk is quick with it.
    pub fn is_of_one_item(&self) -> bool {
        use quorate_protocol::Request::{Certificate, Item};
        matches!(*self.pending.request, Certificate { .. } | Item { .. })
    }

    /// Whether it needs the ledger's births.
    pub fn is_of_chain(&self) -> bool {
        matches!(*self.pending.request, quorate_protocol::Request::Chain { .. })
    }

    /// Gives the request back to start again, for a host whose replica has gone.
    pub fn into_pending(self) -> Pending {
        self.pending
    }

    /// Blocks on the disk.
    pub fn run(self, archive: &impl ArchiveReader) -> ReadDone {
        let Self { pending, lookup, basis, left_at, .. } = self;
        ReadDone {
            gated: lookup.run(&pending.request, archive),
            pending,
            basis,
            left_at,
            awaits: None,
        }
    }
}

impl ReadDone {
    /// Notes that the lookup met an entry that is on the shelf, or is yet to be compared. If it has no answer,
    /// a leader then asks for that.
    pub fn note_miss(&mut self, index: Index) {
        let is_busy = |it: &mut Gated| matches!(it.answer, Err(Failure::Unknown(Unknown::Busy)));
        self.awaits = self.gated.take_if(is_busy).map(|_| index);
    }

    pub(crate) fn is_of_follower(&self) -> bool {
        self.basis.is_none()
    }

    pub(crate) fn into_parts(self) -> (Pending, Answer) {
        (self.pending, self.gated.map_or(Err(Unknown::Busy.into()), |it| it.answer))
    }

    /// Gives the request back to start again, for a host whose replica has gone.
    pub fn into_pending(self) -> Pending {
        self.pending
    }
}

#[derive(Default)]
pub(super) struct Reads {
    /// The waiting reads that need no archive, and those that do.
    waiting: [Turns<Read>; 2],
    turn: usize,
    out: usize,
    /// How many may be out beside the first.
    room: usize,
    now: u64,
    last_took_ms: u64,
}

impl Reads {
    pub fn push(
        &mut self,
        mut pending: Pending,
        mut lookup: Box<Lookup>,
        (shard, ballot): (&Replicated, Ballot),
        witnessed: Head,
        out: &mut Output,
    ) {
        lookup.bring(pending.keeper.as_ref());
        pending.vetting = lookup.place_of_vetting();
        let (cost, payer) =
            (shard.state.cost(&pending.request), shard.state.payer(&pending.request));
        let waiting = &mut self.waiting[usize::from(lookup.needs_archive())];
        let basis = Some(Basis::of(shard, ballot));
        waiting.push(
            payer,
            cost.max(LEAST_COST),
            Read { pending, lookup, basis, left_at: 0, witnessed },
        );
        if waiting.len() > MAX_WAITING {
            waiting
                .shed(MAX_WAITING / 8)
                .into_iter()
                .for_each(|it| out.give_up(it.pending.caller, Unknown::Busy));
        }
    }

    fn next(&mut self, may_read_archive: bool) -> Option<Read> {
        self.turn += 1;
        let kinds = 1 + usize::from(may_read_archive);
        (self.turn..self.turn + kinds)
            .find_map(|at| self.waiting[at % kinds].pop())
            .map(|(_, read)| read)
    }

    /// What a checkpoint has taken is neither in memory nor in the store until it is encoded.
    pub fn hand_out(&mut self, now: u64, shard: &Replicated, out: &mut Output) {
        self.now = now;
        while self.out <= self.room
            && let Some(mut read) = self.next(shard.checkpoints.are_stored())
        {
            // Or a disk that is behind would work only for callers who have gone by then.
            if read.pending.caller.until < now + self.last_took_ms
                && self.waiting.iter().any(|it| !it.is_empty())
            {
                out.give_up(read.pending.caller, Unknown::Busy);
                continue;
            }
            read.left_at = now;
            // Or a queue that is longer than the time between two trims would never get an answer.
            shard.state.note_trims_in(&mut read.lookup);
            let forgotten_before = shard.state.forgotten_before();
            read.basis = read.basis.map(|basis| Basis { forgotten_before, ..basis });
            self.out += 1;
            out.effects.push(Effect::Read(Box::new(read)));
        }
    }

    /// Gives the request, with its answer if that still stands.
    pub fn finish(&mut self, done: ReadDone, now: Basis) -> (Pending, Option<Gated>) {
        let ReadDone { pending, gated, basis, left_at, .. } = done;
        self.last_took_ms = self.now.saturating_sub(left_at);
        self.room = match self.last_took_ms > PROMPT_MS {
            true => self.room / 2,
            false => (self.room + 1).min(MAX_OUT - 1),
        };
        let is_own = basis.is_some_and(|it| (it.term, it.ballot) == (now.term, now.ballot));
        self.out -= usize::from(is_own && self.out > 0);
        (pending, gated.filter(|_| basis == Some(now)))
    }

    pub fn expire(&mut self, now: u64, out: &mut Output) {
        for late in self
            .waiting
            .iter_mut()
            .flat_map(|it| it.extract(|read| read.pending.caller.until <= now))
        {
            out.give_up(late.pending.caller, Unknown::Busy);
        }
    }

    pub fn into_waiting(self) -> impl Iterator<Item = Pending> {
        self.waiting.into_iter().flat_map(|mut it| it.extract(|_| true)).map(|read| read.pending)
    }
}
