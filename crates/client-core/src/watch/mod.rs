//! Following events, on one shard or on all, from a position that can be saved.
//!
//! A shard keeps only its latest events, and none across a restart of most of its replicas. So a
//! position holds a [`Memory`] of what was told beside each cursor, and when the cursor has expired
//! the watch works out from the history what it missed ([`catch_up`]).
//!
//! An alarm stands until it has been told. A watch begins with those that open proposals raised before
//! its cursor, and a recovery also gives those of proposals that have ended. Catching up may take
//! hours, if the leader lacks the history. So a *lookout* meanwhile gives those of open proposals.

mod catch_up;
mod memory;
mod outages;
mod reports;
mod source;

pub use outages::{Outage, Outages, Sign};
pub(crate) use source::Reads;
pub use source::{LeftOut, Source, all_items};

use catch_up::{Finding, Listing, Reader};
use futures_util::StreamExt;
use futures_util::future::{BoxFuture, Either};
use futures_util::stream::{self, AbortHandle, Abortable, BoxStream, FuturesUnordered, SelectAll};
use memory::Memory;
use quorate_planted::planted;
use quorate_protocol::reply::{Event, Events, Gap, GapCause, Items};
use quorate_protocol::{Cursor, EpochNumber, Failure, Id, Millis, Name, Refusal, Subject, Topic};
use serde::{Deserialize, Serialize};
use std::task::Poll;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// How far another clock may run ahead of a shard that has yet to tell us its time.
const CLOCK_MARGIN_MS: Millis = 5 * 60_000;
/// Before each read of a lookout. Most topics catch up sooner, and keep their events in order.
const LOOKOUT_PAUSE: Duration = Duration::from_secs(5);

/// How far a watch has come in each of its topics.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position(pub(crate) Vec<Lane>);

/// Version 0.1.0 saved no memory. An empty one has told nothing, so it may repeat but cannot miss.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lane(pub Topic, pub Start, #[serde(default)] pub Arc<Memory>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Start {
    Now,
    After(Cursor),
    /// The topic could not be listed, so no cursor covers what is pending in it.
    Unlisted,
}

impl Start {
    pub fn cursor(self) -> Option<Cursor> {
        if let Self::After(cursor) = self { Some(cursor) } else { None }
    }
}

impl Position {
    /// With no cursor, the watch starts at its first call of [`Watch::next`].
    pub fn committee(committee: Name, after: Option<Cursor>) -> Self {
        let start = after.map_or(Start::Now, Start::After);
        Self(vec![Lane(Topic::Committee(committee), start, Arc::default())])
    }

    /// Adds a topic with what is pending in it, unless that could not be listed.
    pub fn push_listed(&mut self, topic: Topic, list: Option<Items>, now_ms: Millis) {
        let mut memory = Memory::since(now_ms.saturating_sub(CLOCK_MARGIN_MS));
        let start = list.as_ref().map_or(Start::Unlisted, |it| Start::After(it.cursor));
        memory.add_open(list.into_iter().flat_map(catch_up::sightings));
        self.0.push(Lane(topic, start, memory.into()));
    }

    /// The same with no clock, for a list that was read after the page `start`.
    pub(crate) fn push_listed_after(&mut self, topic: Topic, start: &Events, list: Items) {
        let mut memory = Memory::since(start.time_ms);
        (memory.scope, memory.bookmark) = (Some(start.scope), Some(start.bookmark));
        memory.add_open(catch_up::sightings(list));
        self.0.push(Lane(topic, Start::After(start.cursor), memory.into()));
    }

    /// Adds a topic of which a watch tells all that the shard keeps.
    pub(crate) fn push_from_the_start(&mut self, topic: Topic) {
        self.0.push(Lane(topic, Start::After(Cursor::FOUNDING), Arc::default()));
    }

    /// Takes each topic's first step, and returns the events that it has passed.
    pub(crate) async fn survey(&mut self, source: &impl Source) -> Result<Vec<Event>, Failure> {
        let mut events = Vec::new();
        for Lane(topic, start, memory) in &mut self.0 {
            let (client, listing) = (Reads(source.clone()), Listing::default());
            let reader = Reader { client, listing, topic: *topic, memory: memory.clone() };
            let finding = match reader.follow(start.cursor(), 0).await {
                Err(Failure::Refused(Refusal::CursorExpired)) => continue,
                finding => finding?,
            };
            *start = Start::After(finding.page.cursor);
            events.extend(Arc::make_mut(memory).take(finding).events);
        }
        Ok(events)
    }

    /// Has the watch look once more at what is open, and at the reports that stand.
    pub fn look_again(&mut self) {
        self.0.iter_mut().for_each(|Lane(_, _, memory)| Arc::make_mut(memory).is_whole = false);
    }

    /// Whether the watch has looked at what is open, in every topic that could be listed. Until then
    /// a saved position may repeat what came before it.
    pub fn has_started(&self) -> bool {
        self.0.iter().all(|Lane(_, start, memory)| memory.is_whole || *start == Start::Unlisted)
    }
}

/// One step of a watch, in one topic.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Progress {
    /// What has happened, in order. While the watch is catching up, an alarm may come ahead of its turn.
    pub events: Vec<Event>,
    /// The events were worked out from the history. They share one cursor, and are in the order
    /// of their epochs and openings, since the history does not say when an item ended.
    pub recovered: bool,
    /// What the watch could not recover.
    pub missing: Vec<Missing>,
    /// Most of the shard has restarted. If its disks were rolled back too, which it cannot always
    /// tell, outcomes may be gone that `missing` does not show.
    pub restarted: bool,
}

/// What a watch could not recover.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "they name the item")]
pub enum Missing {
    /// Items may have opened and ended then, and are gone.
    Period(Gap),
    /// It was open, and has been dropped with its outcome.
    Item { committee: Name, subject: Subject, id: Id },
    /// This epoch has pardoned or revoked a key, and so has ended any reports of it that were not told.
    Reports { committee: Name, epoch: EpochNumber },
}

/// Follows events, and recovers from the history when its cursor expires.
pub struct Watch<S> {
    client: Reads<S>,
    position: Position,
    listing: Listing,
    /// One for each topic, with its place in `position`.
    polls: FuturesUnordered<BoxFuture<'static, (usize, Result<Finding, Failure>)>>,
    lookouts: SelectAll<Abortable<BoxStream<'static, Look>>>,
    /// Its gaps have been reported as an error, and the position has yet to pass them.
    held: Option<(usize, Box<Finding>)>,
    /// For each topic that is catching up, what ends its lookout. At the start they all are.
    behind: Vec<Option<AbortHandle>>,
    told_left_out: BTreeSet<LeftOut>,
}

/// A topic's place, and the alarms that stand there.
type Look = (usize, Vec<Event>);

enum Step {
    Found(usize, Box<Finding>),
    /// Alarms from a lookout, which count as told.
    Early(Vec<Event>),
}

impl<S: Source> Watch<S> {
    /// Starts or resumes a watch. It first gives the alarms of open proposals that `position` has not told.
    pub fn new(source: S, position: Position) -> Self {
        let (client, behind) = (Reads(source), vec![None; position.0.len()]);
        let (listing, polls, lookouts, held, told_left_out) = Default::default();
        let mut watch =
            Watch { client, position, listing, polls, lookouts, held, behind, told_left_out };
        for place in 0..watch.behind.len() {
            watch.fall_behind(place);
            watch.poll(place);
        }
        watch
    }

    /// Just after the last events that were returned.
    pub fn position(&self) -> &Position {
        &self.position
    }

    /// Waits for events. Every outcome that the shard holds comes, whatever restarted meanwhile. Dropping the future
    /// loses none.
    ///
    /// After `Unknown` or `LimitReached`, call it again. `PastRetention` and `Interrupted` say that some outcomes are
    /// gone for good; call it again to go on without them, or [`Watch::advance`] to learn which.
    pub async fn next(&mut self) -> Result<Vec<Event>, Failure> {
        loop {
            if self.held.is_none() {
                let (place, finding) = match self.find().await? {
                    Step::Found(place, finding) => (place, finding),
                    Step::Early(events) => return Ok(events),
                };
                let refusal = finding.missing.first().map(|missing| match missing {
                    Missing::Period(Gap { cause: GapCause::Loss, .. }) => Refusal::Interrupted,
                    _ => Refusal::PastRetention,
                });
                self.held = Some((place, finding));
                refusal.map_or(Ok(()), Err)?;
            }
            let events = self.advance().await?.events;
            if !events.is_empty() {
                return Ok(events);
            }
        }
    }

    /// Waits until the position changes, which it may do with no event.
    pub async fn advance(&mut self) -> Result<Progress, Failure> {
        let (place, mut finding) = match self.held.take() {
            Some(held) => held,
            None => match self.find().await? {
                Step::Found(place, finding) => (place, finding),
                Step::Early(events) => return Ok(Progress { events, ..Progress::default() }),
            },
        };
        finding.tell_left_out(&mut self.told_left_out);
        let Lane(_, start, memory) = &mut self.position.0[place];
        let cursor = finding.page.cursor;
        if let Some(lookout) = self.behind[place].take_if(|_| finding.standing.is_some()) {
            lookout.abort();
        }
        let before = std::mem::replace(start, Start::After(cursor));
        let restarted = matches!(before, Start::After(old) if finding.page.is_past(old));
        let progress = Progress { restarted, ..Arc::make_mut(memory).take(*finding) };
        self.poll(place);
        Ok(progress)
    }

    /// Waits for alarms alone, for a user who has no room for more events. They count as told.
    pub(crate) async fn early_alarms(&mut self) -> Vec<Event> {
        let mut looks = stream::select_all((0..self.behind.len()).map(|it| self.looks(it)));
        loop {
            let alarms = self.take_early(looks.select_next_some().await);
            if !alarms.is_empty() {
                return alarms;
            }
        }
    }

    async fn find(&mut self) -> Result<Step, Failure> {
        loop {
            let next = std::future::poll_fn(|cx| match self.polls.poll_next_unpin(cx) {
                Poll::Ready(polled) => Poll::Ready(Either::Left(polled)),
                Poll::Pending => match self.lookouts.poll_next_unpin(cx) {
                    Poll::Ready(Some(look)) => Poll::Ready(Either::Right(look)),
                    _ => Poll::Pending,
                },
            });
            let polled = match next.await {
                Either::Left(polled) => polled,
                Either::Right(look) => match self.take_early(look) {
                    alarms if alarms.is_empty() => continue,
                    alarms => return Ok(Step::Early(alarms)),
                },
            };
            match polled {
                None => return Err(Refusal::invalid("the position has no topic to watch").into()),
                Some((place, Ok(finding))) => return Ok(Step::Found(place, finding.into())),
                Some((place, Err(Failure::Refused(Refusal::CursorExpired)))) => {
                    self.fall_behind(place);
                    let (reader, old) = (self.reader(place), self.position.0[place].1.cursor());
                    self.polls.push(Box::pin(async move { (place, reader.recover(old).await) }));
                }
                Some((place, Err(why))) => {
                    self.poll(place);
                    return Err(why);
                }
            }
        }
    }

    fn fall_behind(&mut self, place: usize) {
        if self.behind[place].is_some() {
            return;
        }
        let (lookout, end) = stream::abortable(self.looks(place));
        self.lookouts.push(lookout);
        self.behind[place] = Some(end);
    }

    fn looks(&self, place: usize) -> BoxStream<'static, Look> {
        let Lane(topic, start, _) = &self.position.0[place];
        let looks = stream::repeat((self.client.clone(), *topic, start.cursor()));
        let looks = looks.then(move |(Reads(source), topic, cursor)| async move {
            source.pause(LOOKOUT_PAUSE).await;
            // If the shard does not answer, the topic's own read says so.
            (place, catch_up::open_alarms(&source, topic, cursor).await.unwrap_or_default())
        });
        looks.boxed()
    }

    fn take_early(&mut self, (place, mut alarms): Look) -> Vec<Event> {
        let memory = Arc::make_mut(&mut self.position.0[place].2);
        alarms.retain(|alarm| memory.take_early(alarm));
        alarms
    }

    fn reader(&self, place: usize) -> Reader<S> {
        let Lane(topic, _, memory) = self.position.0[place].clone();
        Reader { client: self.client.clone(), listing: self.listing.clone(), topic, memory }
    }

    fn poll(&self, place: usize) {
        let (reader, start, asked) =
            (self.reader(place), self.position.0[place].1, self.listing.now());
        let must_resume = reader.memory.is_whole
            && self.behind[place].is_some()
            && !planted!("watch-skips-standing-alarms");
        let find = async move {
            match start {
                Start::Unlisted => reader.recover(None).await,
                Start::After(cursor) if must_resume => reader.resume(cursor).await,
                _ => reader.follow(start.cursor(), asked).await,
            }
        };
        self.polls.push(Box::pin(async move { (place, find.await) }));
    }
}
