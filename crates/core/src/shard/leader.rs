//! What a shard's leader does with requests, for one term.
//!
//! Each step seals the queued requests behind one *barrier*: a log entry if any of them changes the
//! book, and a ReadIndex round if none does. Passing either proves that this node still led after
//! they arrived, and that its book holds all that was committed before. Only then are they answered,
//! refusals included: a deposed leader that answered from its own book could deny an epoch, or admit
//! a signer, that its successor has already dealt with.

use super::Replicated;
use super::chores::Chores;
use super::gate::Gate;
use super::mover::Mover;
use super::past::Stored;
use super::tenure::Tenure;
use super::waiters::Waiters;
use crate::Stop;
use crate::host::{Host, Pending};
use quorate_consensus::{Index, Refusal, Role, Round, Term};
use quorate_protocol::fleet::Order;
use quorate_protocol::{NodeId, Request, Unknown};
use quorate_shard::state::{Batch, Command, Gated, LoggedVote};
use quorate_witness::{Event, Token};
use std::collections::VecDeque;

/// Requests that may wait to be sealed. Past this, only governance is taken.
const MAX_QUEUED: usize = 50_000;
/// Costly reads that may wait their turn.
const MAX_COSTLY: usize = 2000;
/// An entry is closed at about this size.
const FULL_ENTRY_BYTES: usize = 256 << 10;

pub(super) struct Leader {
    pub term: Term,
    /// Its first entry, once it has one.
    first_index: Option<Index>,
    tenure: Tenure,
    /// Present while the leader serves.
    gate: Option<Gate>,
    queue: VecDeque<Pending>,
    /// Restarted witnesses that wait for the next barrier.
    confirmations: Vec<Token>,
    sealed: VecDeque<Sealed>,
    /// Requests that have passed their barrier, and wait for a step with effort to spare.
    costly: VecDeque<Pending>,
    waiters: Waiters,
    mover: Mover,
    chores: Chores,
    /// When the clock alone next gives it something to do.
    wake_at: u64,
}

struct Sealed {
    index: Index,
    /// Zero when the entry at `index` is the barrier.
    round: Round,
    requests: Vec<(Pending, Option<LoggedVote>)>,
    confirmations: Vec<Token>,
}

impl Replicated {
    /// Gives no index if consensus is backed up, or this node is handing over or no longer leads.
    pub(super) fn propose(&mut self, batch: &Batch) -> Result<Option<Index>, Stop> {
        let mut data = Vec::with_capacity(batch.commands.len() * 96);
        batch.encode(&mut data);
        match self.raft.propose(data.into()) {
            Err(Refusal::TooLarge { bytes, .. }) => {
                Err(Stop::EntryTooLarge { shard: self.group.shard, bytes })
            }
            passing => Ok(passing.ok()),
        }
    }

    /// A node whose disk is nearly full, if there are so many that no quorum has room.
    fn short_of_room(&self, host: &Host) -> Option<NodeId> {
        let voters = &self.raft.membership()?.voters;
        voters.iter().copied().filter(|node| host.disk_is_low(*node)).nth((voters.len() - 1) / 2)
    }
}

impl Leader {
    pub fn new(host: &mut Host, core: &Replicated, term: Term) -> Self {
        Self {
            term,
            first_index: (core.raft.role() == Role::Leader).then(|| core.raft.last_index()),
            tenure: Tenure::new(host, core),
            gate: None,
            queue: VecDeque::new(),
            confirmations: Vec::new(),
            sealed: VecDeque::new(),
            costly: VecDeque::new(),
            waiters: Waiters::new(&core.book),
            mover: Mover::new(host),
            chores: Chores::default(),
            wake_at: u64::MAX,
        }
    }

    pub fn serves(&self) -> bool {
        self.gate.is_some()
    }

    /// A leader that has just been elected takes requests too: it will serve within a round trip.
    pub fn accepts(&self, core: &Replicated) -> bool {
        core.raft.role() == Role::Leader
            && (self.serves() || matches!(self.tenure, Tenure::Starting))
    }

    pub fn held(&self) -> usize {
        self.gate.as_ref().map_or(0, Gate::held)
    }

    pub fn next_deadline(&self) -> u64 {
        self.wake_at
    }

    pub fn enqueue(&mut self, host: &mut Host, pending: Pending) {
        if self.queue.len() < MAX_QUEUED {
            self.queue.push_back(pending);
        } else if pending.request.is_governance() && self.queue.len() < 2 * MAX_QUEUED {
            self.queue.push_front(pending);
        } else {
            host.reply(pending.caller, Err(Unknown::Busy.into()));
        }
    }

    pub fn handle_witness(
        &mut self,
        host: &mut Host,
        core: &mut Replicated,
        event: Event,
    ) -> Result<(), Stop> {
        match event {
            Event::Witnessed { ballot, head, .. } if self.tenure.ballot() == Some(ballot) => {
                self.gate.get_or_insert_with(|| Gate::new(head)).open_to(host, head);
            }
            Event::Outbid { .. } if self.tenure.ballot().is_some() => {
                self.stop_serving(host, core);
                self.tenure = Tenure::sweep(host, core);
            }
            Event::Swept { ballot, witnessed, best, .. }
                if matches!(self.tenure, Tenure::Sweeping) =>
            {
                self.tenure = Tenure::swept(host, core, ballot, witnessed, best)?;
                if core.raft.confirm(self.term).is_ok() {
                    self.first_index = Some(core.raft.last_index());
                }
            }
            Event::ConfirmHead { token, .. } if self.tenure.ballot().is_some() => {
                self.confirmations.push(token)
            }
            _ => {}
        }
        Ok(())
    }

    pub fn advance(&mut self, host: &mut Host, core: &mut Replicated) -> Result<(), Stop> {
        self.wake_at = u64::MAX;
        if self.first_index.is_none_or(|first| core.applied < first) {
            return Ok(());
        }
        let was_starting = matches!(self.tenure, Tenure::Starting);
        self.tenure.advance(host, core)?;
        if was_starting && core.book.ledger().is_established() {
            self.gate = Some(Gate::new(core.book.ledger().witnessed()));
        }
        if !self.serves() {
            host.returned.extend(self.queue.drain(..));
        }
        self.release(host, core)?;
        self.seal(host, core)?;
        if !self.costly.is_empty() {
            self.wake_at = host.clock();
        }
        Ok(())
    }

    /// Answers the requests whose barrier has been passed, and the waiters that have news.
    fn release(&mut self, host: &mut Host, core: &Replicated) -> Result<(), Stop> {
        let (book, mut due) = (&core.book, Vec::new());
        let is_passed = |sealed: &mut Sealed| {
            sealed.index <= core.applied && sealed.round <= core.raft.confirmed_round()
        };
        while let Some(Sealed { requests, confirmations, .. }) = self.sealed.pop_front_if(is_passed)
        {
            for token in confirmations {
                host.witness.head_confirmed(core.group.shard, token);
            }
            for (pending, vote) in requests {
                match (vote.and_then(|vote| book.answer_counted(vote)), &mut self.gate) {
                    (Some(gated), Some(gate)) => gate.pass(host, pending.caller, gated),
                    _ if book.effort(&pending.request) == 0 => due.push(pending),
                    _ if self.costly.len() < MAX_COSTLY => self.costly.push_back(pending),
                    _ => host.reply(pending.caller, Err(Unknown::Busy.into())),
                }
            }
        }
        while let Some(next) = self.costly.pop_front_if(|_| host.effort_left > 0) {
            host.effort_left = host.effort_left.saturating_sub(book.effort(&next.request));
            due.push(next);
        }
        self.answer(host, core, due)
    }

    fn answer(
        &mut self,
        host: &mut Host,
        core: &Replicated,
        due: Vec<Pending>,
    ) -> Result<(), Stop> {
        let Some(gate) = &mut self.gate else { return Ok(()) };
        let (book, now) = (&core.book, host.clock());
        let woken = self.waiters.wake(now, book);
        if due.is_empty() && woken.is_empty() {
            return Ok(());
        }
        let (clocks, stored) = (core.clocks(host), Stored::new(host, core.group, gate.witnessed()));
        let mut answers: Vec<(_, Gated)> = Vec::with_capacity(due.len());
        for (Pending { caller, request }, quiet_until) in woken {
            let gated = match &*request {
                Request::Events { topic, .. } => book.answer_events(topic, Some(quiet_until)),
                request => {
                    book.answer(request, clocks, &stored).expect("a read always has an answer")
                }
            };
            answers.push((caller, gated));
        }
        for pending in due {
            match book.answer(&pending.request, clocks, &stored) {
                Some(gated) if self.waiters.would_wait(now, &pending, &gated.answer) => {
                    self.waiters.park(pending)
                }
                Some(Gated { answer, reveals }) => answers
                    .push((pending.caller, Gated { answer: pending.settle(answer), reveals })),
                None => self.queue.push_back(pending),
            }
        }
        stored.finish()?;
        answers.into_iter().for_each(|(caller, gated)| gate.pass(host, caller, gated));
        Ok(())
    }

    fn seal(&mut self, host: &mut Host, core: &mut Replicated) -> Result<(), Stop> {
        let Some(ballot) = self.tenure.ballot() else { return Ok(()) };
        if !self.queue.is_empty()
            && let Some(node) = core.short_of_room(host)
        {
            self.refuse(host, Unknown::DiskFull { node }, |it| {
                matches!(*it.request, Request::Open(_))
            });
        }
        let clocks = core.clocks(host);
        loop {
            let chores =
                self.gate.as_ref().and_then(|gate| self.chores.due(host, core, ballot, gate));
            let has_chores = chores.is_some();
            let mut batch = chores.unwrap_or(Batch { clocks, ..Batch::default() });
            let commands = &mut batch.commands;
            let has_mark = commands.iter().any(|it| matches!(it, Command::Mark { .. }));
            let mut bytes = 0;
            let fits = |it: &&Pending| {
                let has_room = bytes < FULL_ENTRY_BYTES;
                bytes += logged_bytes(&it.request);
                has_room
            };
            let taken = self.queue.iter().take_while(fits).count();
            let requests = || self.queue.range(..taken).map(|it| &*it.request);
            core.book.warm(requests());
            commands.reserve(taken);
            let mut votes = Vec::with_capacity(taken);
            for command in requests().map(|request| core.book.prepare(request, clocks)) {
                votes.push(command.as_ref().and_then(Command::as_vote));
                let sign = |message: &[u8]| host.receipt(message);
                let receipt = command.as_ref().and_then(|it| core.book.receipt_for(it, sign));
                commands.extend(command);
                commands.extend(receipt);
            }
            let barrier = if has_chores || !commands.is_empty() {
                core.propose(&batch)?.map(|index| (index, 0))
            } else if taken > 0 || !self.confirmations.is_empty() {
                core.raft.request_round().ok().map(|round| (core.raft.last_index(), round))
            } else {
                break;
            };
            // Consensus is backed up or handing over. The requests wait, and time out if that lasts.
            let Some((index, round)) = barrier else { return Ok(()) };
            if has_chores {
                self.chores.logged(host, index, has_mark);
            }
            let (requests, confirmations) = (
                self.queue.drain(..taken).zip(votes).collect(),
                std::mem::take(&mut self.confirmations),
            );
            self.sealed.push_back(Sealed { index, round, requests, confirmations });
        }
        if let Some(gate) = &self.gate {
            self.wake_at = self.chores.next_deadline(host, core, gate, clocks.reached_ms);
        }
        Ok(())
    }

    fn refuse(&mut self, host: &mut Host, why: Unknown, unwanted: impl Fn(&Pending) -> bool) {
        self.queue.retain(|pending| {
            let refused = unwanted(pending);
            if refused {
                host.reply(pending.caller, Err(why.clone().into()));
            }
            !refused
        });
    }

    pub fn tick(&mut self, host: &mut Host, core: &mut Replicated, moves: &mut usize) {
        let now = host.clock();
        let why = if host.disk.is_low {
            Unknown::DiskFull { node: host.id() }
        } else {
            Unknown::TimedOut
        };
        self.refuse(host, why.clone(), |pending| pending.caller.until <= now);
        while let Some(late) = self.costly.pop_front_if(|pending| pending.caller.until <= now) {
            host.reply(late.caller, Err(Unknown::Busy.into()));
        }
        for sealed in &mut self.sealed {
            for (late, _) in sealed.requests.extract_if(.., |(it, _)| it.caller.until <= now) {
                host.reply(late.caller, Err(why.clone().into()));
            }
        }
        if let Some(gate) = &mut self.gate {
            gate.expire(host, core.group.shard, now);
            self.mover.advance(host, core, gate.witnessed(), moves);
        }
    }

    /// Every request is safe to repeat, so those without an answer simply start again.
    fn stop_serving(&mut self, host: &mut Host, core: &Replicated) {
        for (mut pending, _) in self.sealed.drain(..).flat_map(|sealed| sealed.requests) {
            pending.caller.in_doubt = true;
            host.returned.push(pending);
        }
        host.returned
            .extend(self.queue.drain(..).chain(self.costly.drain(..)).chain(self.waiters.drain()));
        self.confirmations.clear();
        if let Some(mut gate) = self.gate.take() {
            gate.expire(host, core.group.shard, u64::MAX);
        }
    }

    pub fn resign(mut self, host: &mut Host, core: &Replicated) {
        self.stop_serving(host, core);
        host.witness.stop_leading(core.group.shard);
    }
}

/// Roughly what a request adds to an entry. A read is counted too, to bound the work of one barrier.
fn logged_bytes(request: &Request) -> usize {
    const SEAT_BYTES: usize = 220;
    const NODE_BYTES: usize = 200;
    match request {
        Request::Open(open) => 256 + open.body.payload.0.len(),
        Request::Propose(proposal) => SEAT_BYTES * proposal.body.next.members().len(),
        Request::Found(link) => SEAT_BYTES * link.epoch().members().len(),
        Request::Order(signed) => match &signed.order {
            Order::ChangeRoster { put, .. } => NODE_BYTES * (put.len() + signed.approvals.len()),
            _ => 0,
        },
        _ => 80,
    }
}
