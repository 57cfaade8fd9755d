//! Requests in flight: how each is built, and where its answer goes.

use super::item::{self, Slot};
use super::lists::List;
use super::news::News;
use super::{Lane, Timer};
use crate::keys::sign_many;
use crate::measures::{Count, Kind};
use crate::{MILLISECOND, Micros};
use anyhow::{Result, bail};
use quorate_client::{Finished, Submission};
use quorate_crypto::Signature;
use quorate_observer::Sent;
use quorate_protocol::{
    Answer, Failure, MAX_PAGE, NodeId, Refusal, Reply, Request, Subject, Topic, Unknown, Vote,
};
use rand::{Rng, seq::IndexedRandom};
use std::sync::Arc;

/// How long a read waits for an event or an expiry.
const LONG_POLL_MS: u32 = 500;
/// The client has retried for a while before it answers "unknown", so there is no hurry.
const RETRY_PAUSE: std::ops::Range<Micros> = 10 * MILLISECOND..100 * MILLISECOND;
/// An open that the client has given up is sent again only in the first such part of its life.
const RETRIED_PART_OF_LIFE: u64 = 5;

#[derive(Debug, Clone, Copy)]
pub enum Task {
    Roster {
        last: bool,
    },
    /// Read the generation that its founding must name.
    ReadToFound(u32),
    Found(u32),
    /// Read the epoch from which the run starts.
    Begin(u32),
    Committee(u32),
    /// Read the live epoch, and then open a decision from it.
    ReadToOpen {
        committee: u32,
        probe: bool,
    },
    Chain(u32),
    /// Read the epochs that another lane has added.
    CatchUp(u32),
    List(u32, List),
    StartWatch(u32),
    Poll {
        committee: u32,
        last: bool,
    },
    Submit(Slot),
    Vote(Slot, item::Vote),
    Item(Slot),
    AwaitEnd(Slot),
    Certificate(Slot),
    /// Read the latest decision that has its reference.
    Referenced(Slot),
}

impl Task {
    pub fn slot(self) -> Option<Slot> {
        match self {
            Self::Submit(slot)
            | Self::Vote(slot, _)
            | Self::Item(slot)
            | Self::AwaitEnd(slot)
            | Self::Referenced(slot)
            | Self::Certificate(slot) => Some(slot),
            _ => None,
        }
    }
}

pub struct Flight {
    pub task: Task,
    due: Micros,
    /// When it could first have left. That is after `due` if it had to wait for an answer.
    ready: Micros,
    sent: Micros,
    observed: Sent,
    /// An earlier send has had no answer, and may yet take effect.
    is_in_doubt: bool,
    /// What its wait counts as, if it is part of the workload.
    kind: Option<Kind>,
    pub via: Option<NodeId>,
}

impl Lane<'_> {
    pub(super) fn send(&mut self, task: Task, due: Micros, kind: Option<Kind>) -> &mut Flight {
        task.slot().into_iter().for_each(|slot| self.hold(slot));
        self.polls += usize::from(matches!(task, Task::Poll { .. }));
        let tag = self.flights.insert(Flight {
            task,
            due,
            ready: due,
            sent: 0,
            observed: Sent::default(),
            is_in_doubt: false,
            kind,
            via: None,
        });
        self.outbox.push(tag);
        &mut self.flights[tag]
    }

    pub(super) fn send_anywhere(&mut self, task: Task, due: Micros, kind: Kind) {
        let via = self.any_node();
        self.send(task, due, Some(kind)).via = via;
    }

    pub(super) fn any_node(&mut self) -> Option<NodeId> {
        self.nodes.choose(&mut self.rng).copied()
    }

    pub(super) fn measure(&mut self, kind: Kind, due: Micros) {
        self.measures.wait(kind, due - self.start, self.now - due);
    }

    /// The answer has come, though it cannot be acted on yet.
    pub(super) fn end_wait(&mut self, tag: usize) {
        if let Some(kind) = self.flights[tag].kind.take() {
            self.measure(kind, self.flights[tag].due);
        }
    }

    /// What was last taken to be sent has been handed to the client.
    pub fn note_departure(&mut self, now: Micros) {
        for alike in self.leaving.chunk_by(Micros::eq) {
            let due = alike[0];
            self.measures.depart(
                due.saturating_sub(self.start),
                now.saturating_sub(due),
                alike.len(),
            );
        }
        self.leaving.clear();
    }

    /// Builds and signs what is waiting to be sent.
    pub fn take_submissions(&mut self) -> Vec<Submission> {
        let mut submissions = Vec::with_capacity(self.outbox.len());
        let (mut unsigned, mut signatures) = (Vec::with_capacity(self.outbox.len()), 0);
        for tag in std::mem::take(&mut self.outbox) {
            let Flight { task, ready, sent, kind, via, .. } = self.flights[tag];
            self.flights[tag].sent = self.now;
            if sent == 0 && kind.is_some() {
                self.leaving.push(ready);
                signatures += u64::from(kind != Some(Kind::Read));
            }
            let request = self.build(task);
            self.flights[tag].observed = self.observe(task, &request);
            if let (Task::Vote(_, vote), Request::Vote(body)) = (task, &request) {
                let mut message = body.message();
                message[0] ^= u8::from(vote.forged);
                unsigned.push((submissions.len(), self.plan.layout.key(vote.voter), message));
            }
            submissions.push(Submission { tag: tag as u64, request, via });
        }
        let jobs = unsigned.iter().map(|(_, key, message)| (*key, &message[..]));
        for (&(at, ..), signature) in unsigned.iter().zip(sign_many(jobs)) {
            if let Request::Vote(vote) = &mut submissions[at].request {
                vote.signature = signature;
            }
        }
        self.measures.count(Count::Requests, submissions.len() as u64);
        self.measures.count(Count::Signatures, signatures);
        submissions
    }

    fn observe(&mut self, task: Task, request: &Request) -> Sent {
        let is_forged = matches!(task, Task::Vote(_, vote) if vote.forged);
        let mut sent = self.observer.sending(self.now, request, is_forged);
        if let Task::Poll { committee, .. } | Task::List(committee, List::Inbox) = task {
            self.observer.narrow(&mut sent, self.plan.layout.name(committee));
        }
        sent
    }

    /// A vote is left unsigned.
    fn build(&self, task: Task) -> Request {
        let layout = &self.plan.layout;
        let about = |slot: Slot| {
            let item = &self.items[slot];
            (item.epoch.epoch.committee(), item.subject(), item.id)
        };
        match task {
            Task::Vote(slot, item::Vote { voter, choice, .. }) => {
                let (committee, subject, id) = about(slot);
                Request::Vote(Vote {
                    committee,
                    subject,
                    id,
                    epoch_hash: self.items[slot].epoch.epoch.hash(),
                    choice,
                    voter: layout.key(voter).public_key(),
                    signature: Signature::ZERO,
                })
            }
            Task::Submit(slot) => {
                self.items[slot].request.as_deref().cloned().expect("kept while it may be sent")
            }
            Task::Item(slot) | Task::AwaitEnd(slot) => {
                let (committee, subject, id) = about(slot);
                let wait_ms = if matches!(task, Task::Item(_)) { 0 } else { LONG_POLL_MS };
                Request::Item {
                    committee,
                    subject,
                    id,
                    wait_ms,
                    generation_id: self.items[slot].generation_id,
                }
            }
            Task::Certificate(slot) => {
                let (committee, _, id) = about(slot);
                Request::Certificate {
                    committee,
                    id,
                    generation_id: self.items[slot].generation_id,
                    times: false,
                }
            }
            Task::Referenced(slot) => {
                let reference =
                    self.items[slot].reference.clone().expect("it is asked for one that has");
                Request::Referenced { committee: about(slot).0, reference }
            }
            Task::Roster { .. } => Request::Network,
            Task::ReadToFound(committee) => Request::Founding { committee: layout.name(committee) },
            Task::Found(committee) => {
                let (network, generation_id) =
                    (self.plan.network.trust.network, self.founded_in[&committee]);
                Request::Found(Arc::new(layout.genesis(network, committee, generation_id)))
            }
            Task::Begin(committee)
            | Task::Committee(committee)
            | Task::ReadToOpen { committee, .. } => {
                Request::Committee { committee: layout.name(committee) }
            }
            Task::Chain(committee) => Request::Chain {
                committee: layout.name(committee),
                from: 1,
                limit: MAX_PAGE,
                times: false,
            },
            Task::CatchUp(committee) => {
                // Another answer may have brought the lane up to date, and then there is no next one.
                let from = self.committees[&committee].known().epoch.number();
                Request::Chain {
                    committee: layout.name(committee),
                    from,
                    limit: MAX_PAGE,
                    times: false,
                }
            }
            Task::List(committee, list) => self.build_list(committee, list),
            Task::StartWatch(committee) => Request::Pending {
                topic: Topic::Committee(layout.name(committee)),
                after: None,
                limit: 1,
            },
            Task::Poll { committee, last } => {
                let (name, state) = (layout.name(committee), &self.committees[&committee]);
                let inbox = |owner| Topic::Inbox {
                    key: layout.key(owner).public_key(),
                    shard: state.shard,
                };
                Request::Events {
                    topic: state.inbox.map_or(Topic::Committee(name), inbox),
                    after: state.cursor,
                    wait_ms: if last { 0 } else { LONG_POLL_MS },
                }
            }
        }
    }

    pub fn handle_answers(&mut self, answers: Vec<Finished>) -> Result<()> {
        self.warm(answers.iter().filter_map(|it| self.flights[it.tag as usize].task.slot()));
        let first_caused = self.outbox.len();
        answers.into_iter().try_for_each(|finished| {
            self.screen(finished).map_or(Ok(()), |finished| self.handle_answer(finished))
        })?;
        // An open that is signed anew keeps its `due`, but the wait so far was the cluster's.
        for &tag in &self.outbox[first_caused..] {
            self.flights[tag].ready = self.now;
        }
        Ok(())
    }

    pub(super) fn handle_answer(&mut self, finished: Finished) -> Result<()> {
        let Finished { tag, answer, attempts, .. } = finished;
        if attempts > 1 {
            self.measures.count(Count::Retries, u64::from(attempts) - 1);
        }
        let tag = tag as usize;
        let task = self.flights[tag].task;
        self.observer.answered(self.now, &self.flights[tag].observed, &answer);
        if let Err(Failure::Unknown(Unknown::NotAdmitted { .. })) = answer {
            self.observer.not_admitted(self.now, &self.flights[tag].observed);
        }
        let done = match answer {
            Ok(reply) => Ok(reply),
            Err(failure) => match self.handle_failure(tag, failure) {
                Some(refusal) => Err(refusal.into()),
                None => return Ok(()),
            },
        };
        let flight = self.flights.remove(tag);
        match task {
            Task::Poll { .. } => self.polls -= 1,
            Task::Roster { .. } => {}
            _ => self.heard = self.now,
        }
        if let (
            Task::Begin(number)
            | Task::Committee(number)
            | Task::ReadToOpen { committee: number, .. },
            Ok(Reply::Committee(view)),
        ) = (task, &done)
        {
            self.learn_from(number, view, flight.sent);
        }
        match (task, &done) {
            (Task::ReadToFound(_) | Task::Found(_) | Task::Begin(_), _) => {
                return self.handle_founding(task, done);
            }
            (Task::Roster { last }, Ok(Reply::Network(view))) => self.handle_roster(view, last),
            (Task::Roster { .. }, _) => bail!("cannot read the roster: the answer is {done:?}"),
            (Task::CatchUp(committee), _) => {
                self.handle_catch_up(committee, flight.sent, done.as_ref().ok())?
            }
            _ => self.handle_done(flight, &done),
        }
        Ok(())
    }

    /// The refusal, if that is the last word; otherwise the request is sent again, or shed.
    fn handle_failure(&mut self, tag: usize, failure: Failure) -> Option<Refusal> {
        let Flight { task, is_in_doubt, .. } = self.flights[tag];
        let failure = match task {
            Task::Submit(_) if is_in_doubt => failure.with_copy_in_flight(&self.build(task)),
            _ => failure,
        };
        let is_probe = task.slot().is_some_and(|slot| self.items[slot].is_probe());
        if matches!(failure, Failure::Unknown(_)) || matches!(task, Task::Submit(_)) && !is_probe {
            let code = quorate_api::code(&failure).to_owned();
            *self.measures.failures.entry(code).or_default() += 1;
        }
        match (task, failure) {
            (Task::Submit(slot), Failure::Unknown(why)) if self.drops(slot, &why) => {
                if !self.plan.shed {
                    self.end_wait(tag);
                    let item = &self.items[slot];
                    let is_lost = !item.accepted && !item.ended && item.submissions == 1;
                    self.measures.count(Count::Dropped, is_lost.into());
                }
                let Flight { due, .. } = self.flights.remove(tag);
                self.handle_news(task, slot, due, News::Nothing);
                self.let_go(slot);
                None
            }
            (Task::Submit(_), Failure::Refused(refusal)) => Some(refusal),
            (
                _,
                failure @ (Failure::Refused(Refusal::LimitReached { .. }) | Failure::Unknown(_)),
            ) => {
                self.flights[tag].is_in_doubt |=
                    !matches!(failure, Failure::Unknown(Unknown::NotAdmitted { .. }));
                self.flights[tag].via = self.flights[tag].via.and_then(|_| self.any_node());
                let again = self.now + self.rng.random_range(RETRY_PAUSE);
                self.set_timer(again, Timer::Retry(tag));
                None
            }
            (_, Failure::Refused(refusal)) => Some(refusal),
        }
    }

    /// Whether an open that has found no room is not sent again. Unless it is told to shed, the client says
    /// `not_admitted` only of an overload that lasts.
    fn drops(&self, slot: Slot, why: &Unknown) -> bool {
        let item = &self.items[slot];
        let life = self.life(item.pace);
        let is_old = self.now + life >= item.deadline + life / RETRIED_PART_OF_LIFE;
        item.subject() == Subject::Decision
            && (self.plan.shed && why.asks_to_back_off() || *why == Unknown::SHED && is_old)
    }

    fn handle_done(&mut self, flight: Flight, done: &Answer) {
        let Flight { task, due, kind, .. } = flight;
        match (task, done) {
            (Task::ReadToOpen { committee, probe }, _) => self.open(committee, due, probe),
            (Task::StartWatch(committee), _) => self.handle_watch(committee, false, done),
            (Task::Poll { committee, last }, _) => self.handle_watch(committee, last, done),
            (Task::List(committee, list), Ok(reply)) => self.handle_list(committee, list, reply),
            (Task::Chain(_) | Task::Certificate(_), Ok(_)) => self.measures.count(Count::Proofs, 1),
            _ => {}
        }
        let mut wait_is_over = true;
        if let Some(slot) = task.slot() {
            if matches!(done, Ok(Reply::Proposal(view)) if view.is_waiting()) {
                // It will execute by itself, so a read waits for that as soon as nobody is left to vote.
                self.items[slot].deadline = 0;
            }
            wait_is_over = self.handle_news(task, slot, due, News::of(&self.items[slot].id, done));
            self.let_go(slot);
        }
        if let Some(kind) = kind.filter(|_| wait_is_over) {
            self.measure(kind, due);
        }
    }
}
