//! One shard, its witnesses, the copies of its disks, and a reader who sees all that may be shown.

use crate::book::{Book, END_OF_TIME, Epoch, Outcome, Record, SUBMIT_BY};
use crate::{Breach, Guard, Kind, Protocol};
use stateright::{Model, Property};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Open(usize),
    /// The vote that ends an item.
    End(usize, Outcome),
    /// A proposal that the model does not follow is executed.
    Rotate,
    /// The entry that makes a sealed epoch the live one. It may come before the link is witnessed.
    Activate,
    /// An entry that carries a later time.
    Tick,
    /// A mark, which may extend the lease on expiries.
    Mark(u8),
    Checkpoint,
    SetTimeBack,
    /// A majority of the fleet now holds one more record.
    Witness,
    Failover,
    /// From here on the leader's entries reach too few disks to be committed.
    CutOffTheLeader,
    /// Those entries are copied with their disk, and a new leader then overwrites them.
    BackUpAndOverwrite,
    BackUp,
    /// Every replica restarts, on its own disk or on this backup. The sweep finds `length` records
    /// of a ledger that was published, and the adoption is stamped with `time`.
    Restart {
        backup: Option<usize>,
        ledger: usize,
        length: u8,
        time: u8,
    },
}

/// A sweep finds what was witnessed, or any longer ledger that was ever published.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Witnesses {
    witnessed: u8,
    /// The length of the first ledger that the present ballot published.
    first_offer: u8,
    /// The last ledger and the first offer of each ballot since the last that was witnessed.
    published: Vec<(Vec<Record>, u8)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Answer {
    Item(Option<Epoch>, Outcome),
    NoSuchItem,
    TooLate,
}

/// What the reader remembers of an id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Seen {
    /// The generation that its request names, once that is signed.
    generation: Option<u8>,
    epoch: Option<Epoch>,
    pub outcome: Option<Outcome>,
    was_interrupted: bool,
    was_too_late: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    /// All of the leader's log.
    book: Book,
    /// Its committed part, if that is shorter.
    committed: Option<Book>,
    witnesses: Witnesses,
    backups: Vec<(Book, Option<Witnesses>)>,
    pub seen: [Seen; 3],
    /// The true time. It stays 0 if clocks are wrong, since it then binds no entry.
    clock: u8,
    failovers: u8,
    restarts: u8,
    times_set_back: u8,
    pub breach: Option<Breach>,
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl World {
    fn committed(&self) -> &Book {
        self.committed.as_ref().unwrap_or(&self.book)
    }

    fn witnesses_with_all_published(&self) -> Witnesses {
        let mut witnesses = self.witnesses.clone();
        witnesses.published.push((self.committed().ledger.clone(), witnesses.first_offer));
        witnesses
    }

    /// The witnesses as they are after a restart on `backup`.
    fn witnesses_after(&self, backup: Option<usize>) -> Witnesses {
        let restored = backup.and_then(|at| self.backups[at].1.clone());
        restored.unwrap_or_else(|| self.witnesses_with_all_published())
    }

    fn note(&mut self, protocol: &Protocol, breach: Breach) {
        self.breach = self.breach.or(Some(breach).filter(|it| !protocol.excused.contains(it)));
    }

    fn may_back_up(&self, protocol: &Protocol) -> bool {
        self.backups.len() < protocol.backups && self.restarts < protocol.restarts
    }

    fn back_up(&mut self, protocol: &Protocol) -> Option<()> {
        require(self.may_back_up(protocol))?;
        let witnesses = protocol.rolls_back_the_fleet.then(|| self.witnesses_with_all_published());
        self.backups.push((self.book.clone(), witnesses));
        Some(())
    }

    /// A shard that remembers nothing else can only count on from the generations in its ledger.
    fn next_generation(&self, protocol: &Protocol, best: &[Record]) -> u8 {
        if protocol.has(Guard::GenerationsNeverRepeat) {
            return self.restarts + self.times_set_back;
        }
        let used = |record: &Record| if let Record::Generation(it) = record { *it } else { 0 };
        1 + best.iter().map(used).fold(self.book.generation().1, u8::max)
    }

    /// `None` if the action is not possible.
    fn act(&mut self, protocol: &Protocol, action: Action) -> Option<()> {
        match action {
            // A tail that is not overwritten might as well be committed, and a witness might as well be earlier.
            Action::Witness | Action::BackUp | Action::Restart { .. } | Action::CutOffTheLeader
                if self.committed.is_some() =>
            {
                return None;
            }
            Action::Open(id) => {
                let (generation, is_known) =
                    (self.book.generation().1, self.shows_generation(protocol));
                require(is_known || self.seen[id].generation.is_some())?;
                let book = &mut self.book;
                require(book.items[id].is_none_or(|it| it.is_archived) && book.time < SUBMIT_BY)?;
                require(*self.seen[id].generation.get_or_insert(generation) == generation)?;
                let may_propose = book.last_link().1 == Epoch::First;
                require(protocol.items[id].0 == Kind::Decision || may_propose)?;
                book.open(id);
            }
            Action::End(id, outcome) => {
                require(self.book.is_open(id))?;
                require(protocol.items[id].0 == Kind::Decision || !self.book.is_sealed)?;
                require(protocol.is_signed(id, self.book.items[id]?.epoch, outcome))?;
                match outcome {
                    Outcome::Executed => self.book.rotate(protocol, Some(id as u8)),
                    _ => self.book.end(protocol, id, outcome),
                }
            }
            Action::Rotate => {
                require(self.book.last_link().1 == Epoch::First)?;
                self.book.rotate(protocol, None);
            }
            Action::Activate => {
                require(self.book.is_sealed)?;
                self.book.activate(protocol);
            }
            Action::Tick => {
                let time = self.book.time + 1;
                require(protocol.items.iter().any(|(_, deadline)| time <= *deadline))?;
                self.book.advance_time(protocol, time);
            }
            Action::Mark(until) => {
                let book = &mut self.book;
                require(!protocol.interrupts_all_that_is_open)?;
                require(until == 0 || until > book.lease_until && protocol.is_a_deadline(until))?;
                require(until > 0 || book.owes_mark || book.term_mark.is_none())?;
                book.mark(until);
            }
            Action::Checkpoint => self.book.checkpoint(protocol, self.witnesses.witnessed),
            Action::SetTimeBack => {
                require(protocol.has_wrong_clocks && self.book.time > 0)?;
                require(self.times_set_back < protocol.times_set_back)?;
                self.times_set_back += 1;
                self.book.set_time_back(protocol, self.next_generation(protocol, &[]));
            }
            Action::Witness => {
                require(usize::from(self.witnesses.witnessed) < self.committed().ledger.len())?;
                self.witnesses.witnessed =
                    self.witnesses.first_offer.max(self.witnesses.witnessed + 1);
                self.witnesses.published.clear();
            }
            Action::Failover => {
                require(self.failovers + u8::from(self.committed.is_some()) < protocol.failovers)?;
                self.failovers += 1;
                self.book.elect(protocol, self.book.term + 1);
            }
            Action::CutOffTheLeader => {
                require(protocol.has_tails)?;
                require(self.may_back_up(protocol) && self.failovers < protocol.failovers)?;
                self.committed = Some(self.book.clone());
            }
            Action::BackUpAndOverwrite => {
                self.back_up(protocol)?;
                let term = self.book.term;
                (self.book, self.committed) = (self.committed.clone()?, None);
                self.book.term = term;
                self.act(protocol, Action::Failover)?;
                self.book.advance_time(protocol, self.clock);
            }
            Action::BackUp => self.back_up(protocol)?,
            Action::Restart { backup, ledger, length, time } => {
                self.restart(protocol, backup, (ledger, length), time)?
            }
        }
        Some(())
    }

    fn restart(
        &mut self,
        protocol: &Protocol,
        backup: Option<usize>,
        (ledger, length): (usize, u8),
        time: u8,
    ) -> Option<()> {
        let (before, witnessed) = (self.committed().clone(), self.witnesses.witnessed);
        self.witnesses = self.witnesses_after(backup);
        let best = self.witnesses.published[ledger].0[..length.into()].to_vec();
        if let Some(at) = backup {
            self.book = self.backups[at].0.clone();
        }
        require(time >= self.book.time.max(self.clock))?;
        self.restarts += 1;
        // An old disk knows of no later term, and a wrong clock does not help it to a fresh one.
        self.book.elect(protocol, self.book.term + 1);
        let leased_until = self.book.lease_until;
        self.book.adopt(protocol, &best, time, self.next_generation(protocol, &best));
        if protocol.has(Guard::OffersAreTakenWhole) {
            self.witnesses.first_offer = self.book.ledger.len() as u8;
        }
        if backup.is_none() && before.generation().0 <= witnessed {
            self.check_power_cut(protocol, &before, witnessed, leased_until);
        }
        Some(())
    }

    /// Whatever was shown is still so. An open item may have ended in the tail, or lie within the lease.
    fn check_power_cut(&mut self, protocol: &Protocol, before: &Book, witnessed: u8, lease: u8) {
        for (id, &(_, deadline)) in protocol.items.iter().enumerate() {
            let Some(old) = before.items[id].filter(|it| it.epoch_gate <= witnessed) else {
                continue;
            };
            let is_kept = self.book.items[id].is_some_and(|new| {
                let may_differ = match old.outcome {
                    Outcome::Open => {
                        new.ending_gate > 0
                            || new.outcome != Outcome::Interrupted
                            || deadline <= lease.max(self.book.time)
                    }
                    _ => old.ending_gate > witnessed,
                };
                new.epoch == old.epoch && (new.outcome == old.outcome || may_differ)
            });
            if !is_kept {
                self.note(protocol, Breach::LostInAPowerCut);
            }
        }
    }

    /// Whether a client can have learned the generation that the leader is in.
    fn shows_generation(&self, protocol: &Protocol) -> bool {
        let (position, generation) = self.book.generation();
        generation == self.committed().generation().1
            && (position <= self.witnesses.witnessed
                || !protocol.has(Guard::AnswersWaitForTheGeneration))
    }

    /// What may leave the shard now, if anything.
    fn answer(&self, protocol: &Protocol, id: usize) -> Option<Answer> {
        let book = self.committed();
        let passes =
            |position, guard| require(position <= self.witnesses.witnessed || !protocol.has(guard));
        let (position, generation) = book.generation();
        passes(position, Guard::AnswersWaitForTheGeneration)?;
        require(protocol.items[id].0 == Kind::Decision || !book.is_sealed)?;
        let Some(item) = book.items[id] else {
            let (position, epoch) = book.epoch();
            passes(position, Guard::AnswersWaitForTheEpoch)?;
            return Some(if epoch == Epoch::Second(Some(id as u8)) {
                Answer::Item(Some(Epoch::First), Outcome::Executed)
            } else if self.seen[id].generation? != generation {
                Answer::Item(None, Outcome::Interrupted)
            } else if book.time >= SUBMIT_BY
                && passes(book.term_gate(), Guard::TooLateWaitsForTheTerm).is_some()
            {
                Answer::TooLate
            } else {
                Answer::NoSuchItem
            });
        };
        if !item.is_archived {
            passes(item.epoch_gate, Guard::AnswersWaitForTheEpoch)?;
            require(item.ending_gate <= self.witnesses.witnessed)?;
        }
        Some(Answer::Item(Some(item.epoch), item.outcome))
    }

    fn read(&mut self, protocol: &Protocol, id: usize) {
        let (answer, seen) = (self.answer(protocol, id), self.seen[id]);
        let Some(Answer::Item(epoch, outcome)) = answer else {
            if answer.is_some() && seen.epoch.is_some() {
                self.note(protocol, Breach::ReadsAsAbsent);
            }
            self.seen[id].was_too_late |= answer == Some(Answer::TooLate);
            return;
        };
        let is_final = !matches!(outcome, Outcome::Open | Outcome::Interrupted);
        if seen.epoch.zip(epoch).is_some_and(|(first, second)| first != second) {
            self.note(protocol, Breach::TwoEpochs);
        }
        if let Some(first) = seen.outcome.filter(|first| is_final && *first != outcome) {
            self.note(protocol, Breach::TwoOutcomes(first, outcome));
        }
        let is_news = outcome != Outcome::Interrupted && seen.outcome != Some(outcome);
        if seen.was_interrupted && is_news {
            self.note(protocol, Breach::RunsThoughInterrupted);
        }
        if seen.was_too_late && is_news {
            self.note(protocol, Breach::RunsThoughTooLate);
        }
        let seen = &mut self.seen[id];
        seen.epoch = seen.epoch.or(epoch);
        seen.outcome = seen.outcome.or(is_final.then_some(outcome));
        seen.was_interrupted |= outcome == Outcome::Interrupted;
    }

    /// With no restart to come nothing can be lost, so a gate can only hide an answer from the reader.
    fn open_every_gate(&mut self, protocol: &Protocol) {
        self.book.mark(0);
        self.witnesses =
            Witnesses { witnessed: self.book.ledger.len() as u8, ..Witnesses::default() };
        (self.backups, self.failovers, self.book.term) = (Vec::new(), protocol.failovers, 0);
    }

    /// Drops what can no longer change any answer, so that more states are equal.
    fn forget(&mut self, protocol: &Protocol) {
        let witnessed = &self.book.ledger[..self.witnesses.witnessed.into()];
        for (book, witnesses) in &mut self.backups {
            if witnesses.is_none() && !book.is_behind && !book.ledger.starts_with(witnessed) {
                book.salvage(protocol, &[]);
                book.is_behind = true;
            }
        }
        while self.witnesses.witnessed > 0 {
            let first = self.book.ledger[0];
            let mut fleets = self.backups.iter().filter_map(|(_, witnesses)| witnesses.as_ref());
            if fleets.any(|it| it.witnessed == 0) {
                return;
            }
            let (books, fleets): (Vec<_>, Vec<_>) =
                self.backups.iter_mut().map(|(book, it)| (book, it)).unzip();
            books
                .into_iter()
                .chain(&mut self.committed)
                .chain([&mut self.book])
                .for_each(|book| book.settle(first));
            for witnesses in fleets.into_iter().flatten().chain([&mut self.witnesses]) {
                witnesses.witnessed -= 1;
                witnesses.first_offer = witnesses.first_offer.saturating_sub(1);
                for (ledger, first_offer) in &mut witnesses.published {
                    ledger.remove(0);
                    *first_offer = first_offer.saturating_sub(1);
                }
            }
        }
    }
}

impl Model for Protocol {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        use Action::*;
        for id in 0..self.items.len() {
            let endings =
                [Outcome::Approved, Outcome::Rejected, Outcome::Executed, Outcome::Withdrawn];
            actions.push(Open(id));
            actions.extend(endings.map(|outcome| End(id, outcome)));
        }
        actions.extend([Rotate, Activate, Tick, Checkpoint, SetTimeBack, Witness, Failover]);
        actions.extend([CutOffTheLeader, BackUpAndOverwrite, BackUp]);
        actions.extend((0..=END_OF_TIME).map(Mark));
        let disks = (0..world.backups.len()).map(Some).chain([None]);
        for backup in disks.filter(|_| world.restarts < self.restarts) {
            let Witnesses { witnessed, published, .. } = world.witnesses_after(backup);
            for (ledger, (records, first_offer)) in published.iter().enumerate() {
                let longer = (witnessed + 1).max(*first_offer)..=records.len() as u8;
                for length in longer.chain((ledger == 0).then_some(witnessed)) {
                    let times = (0..=END_OF_TIME).filter(|it| *it == 0 || self.is_a_deadline(*it));
                    actions.extend(times.map(|time| Restart { backup, ledger, length, time }));
                }
            }
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        next.act(self, action)?;
        if next.committed.is_none() {
            next.book.commit();
        }
        if !self.has_wrong_clocks {
            next.clock = next.clock.max(next.book.time);
        }
        if next.restarts == self.restarts {
            next.open_every_gate(self);
        }
        for id in 0..self.items.len() {
            let shown = world.answer(self, id).filter(|it| matches!(it, Answer::Item(..)));
            if action == Action::Failover && shown.is_some() && next.answer(self, id) != shown {
                next.note(self, Breach::FailoverWaitsForTheFleet);
            }
            next.read(self, id);
        }
        next.forget(self);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("nothing is breached", |_, world: &World| world.breach.is_none())]
    }
}
