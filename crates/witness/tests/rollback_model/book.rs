//! What applying a shard's log gives. It stands for the log too, since nothing else is read from one.

use crate::{Guard, Kind, Protocol};

/// Requests are accepted at time 0 only. Deadlines are 1 or 2.
pub const SUBMIT_BY: u8 = 1;
pub const END_OF_TIME: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    Open,
    Approved,
    Rejected,
    Withdrawn,
    Expired,
    Executed,
    Stale,
    Interrupted,
}

/// A committee rotates at most once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Epoch {
    #[default]
    First,
    /// Made by this item, or by a proposal that the model does not follow.
    Second(Option<u8>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Record {
    /// A real mark also has its entry's index, which can only tell more logs apart.
    Mark {
        term: u8,
    },
    Link(Epoch),
    Generation(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Item {
    pub outcome: Outcome,
    pub epoch: Epoch,
    generation: u8,
    /// The ledger positions that must be witnessed before its epoch and its ending are shown.
    pub epoch_gate: u8,
    pub ending_gate: u8,
    pub ending_is_committed: bool,
    pub is_doubted: bool,
    pub is_archived: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Book {
    pub items: [Option<Item>; 3],
    /// The link is in the ledger, and the epoch before it is still live.
    pub is_sealed: bool,
    /// What a link that an election has activated waits for, beside its own record.
    inherited_gate: u8,
    /// The epoch and generation that precede `ledger`.
    settled: (Epoch, u8),
    pub ledger: Vec<Record>,
    /// Of a backup: it lacks a witnessed record, so its own ledger no longer matters.
    pub is_behind: bool,
    pub term: u8,
    pub time: u8,
    pub term_mark: Option<u8>,
    pub owes_mark: bool,
    pub lease_until: u8,
    lease_position: u8,
}

impl Book {
    fn last<T>(&self, pick: impl Fn(Record) -> Option<T>) -> Option<(u8, T)> {
        (1..).zip(&self.ledger).filter_map(|(at, record)| Some((at, pick(*record)?))).last()
    }

    /// The live one, with the position that it waits for.
    pub fn epoch(&self) -> (u8, Epoch) {
        let (position, epoch) = self.last_link();
        if self.is_sealed { (0, Epoch::First) } else { (position.max(self.inherited_gate), epoch) }
    }

    pub fn last_link(&self) -> (u8, Epoch) {
        self.last(|record| if let Record::Link(epoch) = record { Some(epoch) } else { None })
            .unwrap_or((0, self.settled.0))
    }

    /// With the position of its record.
    pub fn generation(&self) -> (u8, u8) {
        self.last(|record| if let Record::Generation(it) = record { Some(it) } else { None })
            .unwrap_or((0, self.settled.1))
    }

    pub fn is_open(&self, id: usize) -> bool {
        self.items[id].is_some_and(|item| item.outcome == Outcome::Open)
    }

    fn next_position(&self) -> u8 {
        self.ledger.len() as u8 + 1
    }

    pub fn term_gate(&self) -> u8 {
        self.term_mark.unwrap_or(self.next_position())
    }

    pub fn elect(&mut self, protocol: &Protocol, term: u8) {
        (self.term, self.term_mark) = (term, None);
        if self.is_sealed && protocol.has(Guard::ElectionsActivateSeals) {
            if protocol.has(Guard::InheritedSealsWaitForTheTerm) {
                (self.inherited_gate, self.owes_mark) = (self.term_gate(), true);
            }
            self.activate(protocol);
        }
    }

    pub fn mark(&mut self, expiries_until: u8) {
        let position = self.next_position();
        self.ledger.push(Record::Mark { term: self.term });
        (self.term_mark, self.owes_mark) = (self.term_mark.or(Some(position)), false);
        if expiries_until > self.lease_until {
            (self.lease_until, self.lease_position) = (expiries_until, position);
        }
    }

    /// The code also puts an owed mark first. That is no guard: any record will do in its place.
    fn append(&mut self, protocol: &Protocol, record: Record) -> u8 {
        if self.term_mark.is_none() && protocol.has(Guard::TermMarkBeforeARecord) {
            self.mark(0);
        }
        self.ledger.push(record);
        self.owes_mark = false;
        self.ledger.len() as u8
    }

    pub fn open(&mut self, id: usize) {
        let (epoch_gate, epoch) = self.epoch();
        self.items[id] = Some(Item {
            outcome: Outcome::Open,
            epoch,
            generation: self.generation().1,
            epoch_gate,
            ending_gate: 0,
            ending_is_committed: false,
            is_doubted: false,
            is_archived: false,
        });
    }

    pub fn advance_time(&mut self, protocol: &Protocol, time: u8) {
        self.time = self.time.max(time);
        for (id, (_, deadline)) in protocol.items.iter().enumerate() {
            if self.is_open(id) && *deadline <= self.time {
                self.end(protocol, id, Outcome::Expired);
            }
        }
    }

    /// Any ending but by a rotation.
    pub fn end(&mut self, protocol: &Protocol, id: usize, outcome: Outcome) {
        let (kind, deadline) = protocol.items[id];
        if kind != Kind::Decision && self.is_sealed {
            return self.activate(protocol);
        }
        let is_leased = deadline <= self.lease_until;
        let if_guarded = |guard, position| if protocol.has(guard) { position } else { 0 };
        let next_mark = |guard| if_guarded(guard, self.next_position());
        let gate = match outcome {
            _ if kind != Kind::Decision => next_mark(Guard::ProposalEndingsWait),
            Outcome::Withdrawn => next_mark(Guard::WithdrawalsWait),
            Outcome::Expired if !is_leased => next_mark(Guard::ExpiriesWait),
            Outcome::Expired => {
                if_guarded(Guard::LeasedExpiriesWaitForTheLease, self.lease_position)
                    .max(if_guarded(Guard::LeasedExpiriesWaitForTheTerm, self.term_gate()))
            }
            _ if is_leased => if_guarded(Guard::LeasedVerdictsWaitForTheTerm, self.term_gate()),
            _ => 0,
        };
        self.owes_mark |= gate == self.next_position();
        let item = self.items[id].as_mut().expect("only an open item ends");
        let is_replaced =
            item.is_doubted && matches!(outcome, Outcome::Expired | Outcome::Withdrawn);
        item.outcome = if is_replaced { Outcome::Interrupted } else { outcome };
        (item.ending_gate, item.is_doubted) = (gate, false);
    }

    pub fn rotate(&mut self, protocol: &Protocol, winner: Option<u8>) {
        self.append(protocol, Record::Link(Epoch::Second(winner)));
        self.is_sealed = true;
        if !protocol.seals {
            self.activate(protocol);
        }
    }

    pub fn activate(&mut self, protocol: &Protocol) {
        self.is_sealed = false;
        let (position, Epoch::Second(winner)) = self.epoch() else { unreachable!("it was sealed") };
        for ((id, item), (kind, _)) in (0..).zip(&mut self.items).zip(&protocol.items) {
            if let Some(item) = item
                && *kind != Kind::Decision
                && item.outcome == Outcome::Open
            {
                item.outcome = if winner == Some(id) { Outcome::Executed } else { Outcome::Stale };
                (item.ending_gate, item.is_doubted) = (position, false);
            }
        }
    }

    pub fn commit(&mut self) {
        for item in self.items.iter_mut().flatten() {
            item.ending_is_committed = item.outcome != Outcome::Open;
        }
    }

    pub fn checkpoint(&mut self, protocol: &Protocol, witnessed: u8) {
        let (position, generation) = self.generation();
        for item in self.items.iter_mut().flatten() {
            let could_recur = self.time < SUBMIT_BY && item.generation == generation;
            item.is_archived |= item.outcome != Outcome::Open
                && (item.ending_is_committed || !protocol.has(Guard::ArchiveOnlyTheCommitted))
                && (position.max(item.epoch_gate).max(item.ending_gate) <= witnessed
                    || !protocol.has(Guard::ArchiveOnlyTheWitnessed))
                && (!could_recur || !protocol.has(Guard::ArchiveOnlyPastSubmitBy));
        }
    }

    pub fn set_time_back(&mut self, protocol: &Protocol, generation: u8) {
        (self.time, self.lease_until, self.lease_position) = (0, 0, 0);
        if self.is_sealed {
            self.activate(protocol);
        }
        if protocol.has(Guard::SettingTimeBackStartsAGeneration) {
            self.append(protocol, Record::Generation(generation));
        }
    }

    /// The entry that follows a unanimous election, once the sweep has found the ledger `best`.
    pub fn adopt(&mut self, protocol: &Protocol, best: &[Record], time: u8, generation: u8) {
        if protocol.interrupts_all_that_is_open {
            let open = self.items.iter_mut().flatten().filter(|it| it.outcome == Outcome::Open);
            open.for_each(|item| item.outcome = Outcome::Interrupted);
        }
        if self.is_sealed {
            self.activate(protocol);
        }
        self.advance_time(protocol, time);
        if !self.is_behind && self.ledger.starts_with(best) {
            self.doubt(protocol, best.len() as u8);
        } else {
            self.salvage(protocol, best);
        }
        if protocol.has(Guard::RestartsStartAGeneration) {
            self.append(protocol, Record::Generation(generation));
        }
    }

    fn doubt(&mut self, protocol: &Protocol, reported: u8) {
        for (slot, &(kind, deadline)) in self.items.iter_mut().zip(&protocol.items) {
            slot.take_if(|it| {
                it.epoch_gate > reported && protocol.has(Guard::DropUnreportedEpochs)
            });
            let Some(item) = slot.as_mut().filter(|item| !item.is_archived) else { continue };
            let is_interrupted = match item.outcome {
                Outcome::Expired | Outcome::Withdrawn => {
                    item.ending_gate > reported && protocol.has(Guard::InterruptUnreportedEndings)
                }
                Outcome::Open => {
                    kind == Kind::Decision
                        && deadline <= self.lease_until
                        && protocol.has(Guard::InterruptWithinTheLease)
                }
                _ => false,
            };
            if is_interrupted {
                item.outcome = Outcome::Interrupted;
            }
            item.is_doubted = item.outcome == Outcome::Open && protocol.has(Guard::DoubtWhatIsOpen);
        }
    }

    pub fn salvage(&mut self, protocol: &Protocol, best: &[Record]) {
        if protocol.has(Guard::SalvageDropsMemory) {
            self.items.iter_mut().for_each(|slot| *slot = slot.filter(|item| item.is_archived));
        }
        (self.ledger, self.is_behind) = (best.into(), false);
        (self.is_sealed, self.inherited_gate) = (false, 0);
        (self.term_mark, self.owes_mark, self.lease_position) = (None, false, 0);
    }

    /// Drops the first record, which nothing can lose any more, and renumbers the rest.
    pub fn settle(&mut self, record: Record) {
        match record {
            Record::Link(epoch) => self.settled.0 = epoch,
            Record::Generation(generation) => self.settled.1 = generation,
            Record::Mark { .. } => {}
        }
        self.ledger.drain(..usize::from(!self.is_behind));
        let gates = self
            .items
            .iter_mut()
            .flatten()
            .flat_map(|it| [&mut it.epoch_gate, &mut it.ending_gate]);
        let own = [&mut self.lease_position, &mut self.inherited_gate];
        for position in gates.chain(&mut self.term_mark).chain(own) {
            *position = position.saturating_sub(1);
        }
    }
}
