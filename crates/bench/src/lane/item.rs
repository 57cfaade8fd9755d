//! The life that decisions and proposals share: sent, accepted, voted on, ended, forgotten.

use super::committee::Seating;
use super::delivery::Deliveries;
use super::news::News;
use super::{Lane, Stage, Task, Timer};
use crate::layout::Operator;
use crate::measures::{Count, Kind};
use crate::schedule::Reception;
use crate::{MILLISECOND, Micros};
use quorate_crypto::Hash;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{
    Choice, Generation, GenerationId, Id, Nonce, Reference, Request, Subject, Terms,
};
use rand::Rng;
use std::rc::Rc;

/// An item's place in its lane's table.
pub type Slot = usize;

/// A shard remembers an ended request until it can no longer be submitted, so clients keep that short.
const SUBMIT_WINDOW_MS: u64 = 60_000;
/// Of the items that are read back, one in this many is also submitted again.
const RESUBMIT_EVERY: u64 = 16;

pub struct Item {
    pub serial: u64,
    pub committee: u32,
    pub id: Id,
    pub generation_id: Option<GenerationId>,
    pub role: Role,
    /// The epoch that it names, or captured; until then, the one that its opener was drawn from.
    pub epoch: Rc<Seating>,
    /// The signed open or proposal, while it may be sent again.
    pub request: Option<Box<Request>>,
    pub reference: Option<Reference>,
    pub author: Operator,
    pub deadline: Micros,
    pub pace: u32,
    /// Votes yet to fall due, the latest first.
    pub planned: Vec<Planned>,
    pub accepted: bool,
    pub ended: bool,
    /// Its deciding vote has been answered, and the wait measured.
    pub timed: bool,
    /// It stays to be read back.
    pub kept: bool,
    /// Requests in flight and timers that name it.
    holds: u32,
    /// Sends of `request` that are in flight or due later.
    pub submissions: u8,
    pub deliveries: Deliveries,
}

#[derive(Clone)]
pub enum Role {
    Decision {
        probe: bool,
    },
    Proposal {
        next: Rc<Seating>,
        round: usize,
        reception: Reception,
    },
    /// A proposal that names a replaced epoch.
    StaleProbe,
}

#[derive(Clone, Copy)]
pub struct Planned {
    pub due: Micros,
    pub voter: Operator,
    pub choice: Choice,
    pub even_if_late: bool,
}

#[derive(Debug, Clone, Copy)]
pub struct Vote {
    pub voter: Operator,
    pub choice: Choice,
    /// The signature is over another message.
    pub forged: bool,
}

/// A signed open or proposal.
pub struct Draft {
    pub id: Id,
    pub author: Operator,
    pub request: Request,
    pub role: Role,
    pub epoch: Rc<Seating>,
    pub pace: u32,
}

impl Item {
    pub fn subject(&self) -> Subject {
        match self.role {
            Role::Decision { .. } => Subject::Decision,
            Role::Proposal { .. } | Role::StaleProbe => Subject::Proposal,
        }
    }

    fn submit_kind(&self) -> Kind {
        if self.subject() == Subject::Decision { Kind::Open } else { Kind::Propose }
    }

    pub fn is_probe(&self) -> bool {
        matches!(self.role, Role::Decision { probe: true } | Role::StaleProbe)
    }
}

impl Lane<'_> {
    pub(super) fn life(&self, pace: u32) -> Micros {
        u64::from(self.plan.layout.workload.ttl_ms) * u64::from(pace) * MILLISECOND
    }

    pub(super) fn terms(&mut self, committee: u32, pace: u32) -> Terms {
        let unix_us = self.plan.origin_unix_us + self.now;
        let deadline_ms = (unix_us + self.life(pace)).div_ceil(MILLISECOND);
        let mut nonce = Nonce(self.rng.random());
        if let Some(followers) = &self.plan.followers {
            followers.address(&mut nonce, self.number, self.items.vacant_key());
        }
        let (generation, generation_id, _) =
            self.generations[self.committees[&committee].shard as usize];
        Terms {
            generation,
            generation_id,
            nonce,
            submit_by_ms: deadline_ms.min(unix_us / MILLISECOND + SUBMIT_WINDOW_MS),
            deadline_ms,
        }
    }

    fn generation(&self, committee: u32) -> Generation {
        self.generations[self.committees[&committee].shard as usize].0
    }

    /// A fresh vote delay from now. It ends on a tick of the wheel, so that the wheel adds no wait.
    pub(super) fn after_delay(&mut self, pace: u32) -> Micros {
        let delay = self.plan.layout.workload.vote_delay_ms.draw(&mut self.rng);
        (self.now.div_ceil(MILLISECOND) + u64::from(delay) * u64::from(pace)) * MILLISECOND
    }

    pub(super) fn chance(&mut self, share: f64) -> bool {
        share > 0.0 && self.rng.random_bool(share)
    }

    /// Sends an open or a proposal.
    pub(super) fn submit(&mut self, committee: u32, draft: Draft, due: Micros) -> Slot {
        let Draft { id, author, request, role, epoch, pace } = draft;
        let (serial, deadline) = (self.next_serial, self.now + self.life(pace));
        self.next_serial += 1;
        let duplicated = self.chance(self.plan.layout.workload.duplicate_share);
        let reference =
            if let Request::Open(open) = &request { open.body.reference.clone() } else { None };
        let item = Item {
            reference,
            serial,
            committee,
            id,
            generation_id: request.generation_id(),
            role,
            epoch,
            request: Some(Box::new(request)),
            author,
            deadline,
            pace,
            planned: Vec::new(),
            accepted: false,
            ended: false,
            timed: false,
            kept: self.chance(self.plan.read_back_share),
            holds: 0,
            deliveries: Deliveries::of(due),
            submissions: 1 + u8::from(duplicated),
        };
        let (kind, is_probe) = (item.submit_kind(), item.is_probe());
        let slot = self.items.insert(item);
        let via = if is_probe { self.any_node() } else { None };
        self.send(Task::Submit(slot), due, Some(kind)).via = via;
        if duplicated {
            let again = self.after_delay(pace);
            self.set_timer(again, Timer::Send(Task::Submit(slot), Some(kind)));
        }
        slot
    }

    pub(super) fn plan_votes(&mut self, slot: Slot, mut planned: Vec<Planned>) {
        if self.chance(self.plan.layout.workload.withdraw_share) {
            let Item { author: voter, pace, .. } = self.items[slot];
            let due = self.after_delay(pace);
            planned.push(Planned { due, voter, choice: Choice::Withdraw, even_if_late: true });
        }
        planned.sort_unstable_by_key(|vote| std::cmp::Reverse(vote.due));
        self.items[slot].planned = planned;
        self.await_next_vote(slot);
    }

    fn await_next_vote(&mut self, slot: Slot) {
        match self.items[slot].planned.last() {
            Some(next) => self.set_timer(next.due, Timer::Votes(slot)),
            None => self.items[slot].planned = Vec::new(),
        }
    }

    pub(super) fn cast_due_votes(&mut self, slot: Slot) {
        let now = self.now;
        if self.items[slot].ended {
            self.items[slot].planned.retain(|vote| vote.even_if_late);
        }
        while let Some(planned) = self.items[slot].planned.pop_if(|vote| vote.due <= now) {
            self.cast_planned(slot, planned);
        }
        self.await_next_vote(slot);
    }

    pub(super) fn cast_planned(&mut self, slot: Slot, planned: Planned) {
        if self.defer(slot, planned) {
            return;
        }
        let (workload, pace) = (&self.plan.layout.workload, self.items[slot].pace);
        let Planned { due, voter, choice, .. } = planned;
        if self.items[slot].subject() == Subject::Decision
            && self.chance(workload.bad_signature_share)
        {
            self.cast(slot, Vote { voter, choice: Choice::Approve, forged: true }, due, false);
        }
        let vote = Vote { voter, choice, forged: false };
        self.cast(slot, vote, due, false);
        if self.chance(workload.duplicate_share) {
            let again = self.after_delay(pace);
            self.set_timer(again, Timer::Send(Task::Vote(slot, vote), Some(Kind::Vote)));
        }
    }

    pub(super) fn cast(&mut self, slot: Slot, vote: Vote, due: Micros, anywhere: bool) {
        let via = if anywhere { self.any_node() } else { None };
        self.send(Task::Vote(slot, vote), due, Some(Kind::Vote)).via = via;
    }

    /// Acts on what an answer says of an item. False if the request's wait goes on in another.
    pub(super) fn handle_news(&mut self, task: Task, slot: Slot, due: Micros, news: News) -> bool {
        let item = &mut self.items[slot];
        if matches!(task, Task::Submit(_)) {
            item.submissions -= 1;
            if item.submissions == 0 && !(item.kept && item.serial.is_multiple_of(RESUBMIT_EVERY)) {
                item.request = None;
            }
            if !item.accepted && !self.handle_submission(slot, due, news) {
                return false;
            }
        }
        match news {
            News::Stands { outcome: Outcome::Open, .. } => {}
            News::Stands { outcome, counted, .. } => {
                if counted && matches!(task, Task::Vote(..)) {
                    self.time_outcome(slot, outcome, due);
                }
                self.end(slot, Some(outcome));
            }
            News::Interrupted => self.end(slot, Some(Outcome::Interrupted)),
            News::Lost => self.end(slot, None),
            _ => {}
        }
        true
    }

    /// What an answer means for an open or proposal that none has shown to be accepted. False if
    /// another takes its place.
    fn handle_submission(&mut self, slot: Slot, due: Micros, news: News) -> bool {
        let item = &self.items[slot];
        let (committee, is_decision) = (item.committee, item.subject() == Subject::Decision);
        let known = self.committees[&committee].known().epoch.number();
        let is_generation_news = self.generation(committee) == item.id.generation();
        match news {
            News::Stands { captured, .. } => self.accept(slot, captured),
            _ if item.ended => {}
            // It is no decision of its own, so it has no end to count.
            News::TurnedAway => {
                self.items[slot].ended = true;
                self.measures.count(Count::TurnedAway, 1);
            }
            News::Overtaken { by } if by > item.epoch.epoch.number() => {
                self.open_again(slot, known >= by, due);
                return false;
            }
            News::Interrupted if is_decision => {
                self.open_again(slot, !is_generation_news, due);
                return false;
            }
            News::Interrupted => _ = self.send(Task::Committee(committee), self.now, None),
            News::Stale => self.end(slot, Some(Outcome::Stale)),
            // Its duplicate may yet get in.
            _ if item.submissions > 0 => {}
            _ => self.end(slot, None),
        }
        if let News::Frozen { epoch } = news {
            self.thaw(committee, epoch);
        }
        true
    }

    fn accept(&mut self, slot: Slot, captured: Option<(u64, Hash)>) {
        // A duplicate may get in where the original was refused.
        (self.items[slot].accepted, self.items[slot].ended) = (true, false);
        match (self.items[slot].role.clone(), captured) {
            (Role::Decision { probe }, Some(epoch)) => self.accept_decision(slot, epoch, probe),
            (Role::Proposal { next, reception, .. }, _) => {
                self.accept_proposal(slot, &next, reception);
            }
            _ => self.end(slot, None),
        }
    }

    /// The first counted vote whose answer shows the end is the deciding one, or a retry of an
    /// earlier one, which can only lengthen the wait.
    fn time_outcome(&mut self, slot: Slot, outcome: Outcome, due: Micros) {
        let item = &mut self.items[slot];
        let kind = match (item.subject(), outcome) {
            (Subject::Decision, Outcome::Approved | Outcome::Rejected) => Kind::Outcome,
            (Subject::Proposal, Outcome::Executed) => Kind::Rotation,
            _ => return,
        };
        if !std::mem::replace(&mut item.timed, true) {
            item.deliveries.deciding_due = (outcome == Outcome::Approved).then_some(due);
            self.measure(kind, due);
            self.time_collection(slot);
        }
    }

    /// `None` if it was refused or lost.
    pub(super) fn end(&mut self, slot: Slot, outcome: Option<Outcome>) {
        let item = &mut self.items[slot];
        if std::mem::replace(&mut item.ended, true) {
            return;
        }
        let role = item.role.clone();
        self.await_collection(slot, outcome);
        match role {
            Role::Decision { .. } => self.measures.end_decision(outcome, self.now - self.start),
            Role::Proposal { next, round, .. } => {
                self.measures.rounds[round].add(outcome);
                if outcome == Some(Outcome::Vetoed) {
                    self.measures.count(Count::Vetoed, 1);
                }
                if outcome == Some(Outcome::Executed) {
                    self.probe(slot, &next);
                }
            }
            Role::StaleProbe => self.measures.count(Count::Probes, 1),
        }
    }

    /// Brings items into the cache. In a loop this short the misses overlap; met one at a time,
    /// they were a quarter of a busy lane's work.
    pub(super) fn warm(&self, slots: impl Iterator<Item = Slot>) {
        let touch = |slot: Slot| {
            let item = &self.items[slot];
            let next_due = item.planned.last().map_or(0, |vote| vote.due);
            next_due ^ item.serial ^ u64::from(item.holds) ^ u64::from(item.id.0[0])
        };
        std::hint::black_box(slots.map(touch).fold(0, |all, each| all ^ each));
    }

    pub(super) fn hold(&mut self, slot: Slot) {
        let holds = &mut self.items[slot].holds;
        self.active_items += usize::from(*holds == 0);
        *holds += 1;
    }

    pub(super) fn let_go(&mut self, slot: Slot) {
        let item = &mut self.items[slot];
        item.holds -= 1;
        if item.holds > 0 {
            return;
        }
        self.active_items -= 1;
        if item.ended {
            self.retire_if_unused(slot);
        } else {
            // Nobody is left to vote, so only a read will show how it ends.
            let deadline = item.deadline.max(self.now + MILLISECOND);
            self.set_timer(deadline, Timer::Send(Task::AwaitEnd(slot), None));
        }
    }

    /// Frees an item, here and in the checker, once nothing can name it again.
    pub(super) fn retire_if_unused(&mut self, slot: Slot) {
        let Item { committee, holds, kept, .. } = self.items[slot];
        let is_needed = holds > 0
            || self.items[slot].deliveries.is_awaited
            || kept
            || self.stage == Stage::ReadingBack;
        if !is_needed && self.committee(committee).latest != Some(slot) {
            let item = self.items.remove(slot);
            self.observer.forget(self.now, item.epoch.epoch.committee(), item.subject(), &item.id);
        }
    }
}
