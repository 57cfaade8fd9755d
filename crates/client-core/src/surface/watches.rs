//! A [`Watch`] for a host whose user takes one event at a time, and saves a position after each.
//!
//! 1. `pending` gives a position, and `watch` a handle for one.
//! 2. Keep `follow` under way. It never ends, and reads ahead of the user.
//! 3. Run `next_event` until it gives null, and again after each step of `follow`.
//!
//! What has been read and not taken is part of the position. The user may be hours behind, since a
//! stranger can invite any key to a flood of proposals. So alarms then come first, by turns.

use super::lists::Lists;
use super::positions::{Saved, Unread};
use super::task::Host;
use crate::error::invalid;
use crate::watch::{LeftOut, Missing, Position, Progress, Reads, Source, Watch};
use crate::{Error, lock};
use futures_channel::mpsc;
use futures_util::future::{Either, join, select};
use futures_util::{StreamExt, stream};
use quorate_crypto::Hash;
use quorate_protocol::reply::{DecisionView, ProposalView};
use quorate_protocol::{Failure, MAX_PAGE, Millis, Name, Refusal, ShardId};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::{pin::pin, sync::Mutex, time::Duration};

const SHARDS_AT_ONCE: usize = 32;
/// Events keep their order unless one has waited so long.
const BEHIND_MS: Millis = 5000;
/// With so many unread it reads only alarms, until half are taken.
const MOST_UNREAD: usize = MAX_PAGE as usize;
const LOOK_FOR_ROOM: Duration = Duration::from_millis(20);
/// Between two reads of the key's seats.
const SEATS_PAUSE: Duration = Duration::from_secs(5);
/// A refusal comes at once, and may last.
const REFUSAL_PAUSE: Duration = Duration::from_millis(200);

#[derive(Serialize)]
pub(super) struct Pending {
    decisions: Vec<DecisionView>,
    proposals: Vec<ProposalView>,
    position: Saved,
    unreachable: Vec<ShardId>,
    left_out: BTreeSet<LeftOut>,
}

/// What is open in a committee, or what a key can vote on. Unless `partial`, every shard must answer.
pub(super) async fn pending(
    host: Host,
    of: Saved,
    shard_count: u32,
    partial: bool,
) -> Result<Pending, Error> {
    let (reads, topics) = (&Reads(Lists::new(host, shard_count)), of.topics(shard_count)?);
    let list = |topic| async move {
        Ok((reads.events(topic, None, 0).await?, reads.pending(topic).await?))
    };
    let mut lists =
        stream::iter(Vec::from_iter(topics.iter().copied().map(list))).buffered(SHARDS_AT_ONCE);
    let (mut decisions, mut proposals, mut unreachable) = (Vec::new(), Vec::new(), Vec::new());
    let mut position = Position::default();
    for (shard, topic) in (0..).zip(topics) {
        match lists.next().await.expect("each topic has one") {
            Ok((start, items)) => {
                position.push_listed_after(topic, &start, items.clone());
                decisions.extend(items.decisions);
                proposals.extend(items.proposals);
            }
            Err(Failure::Unknown(_)) if partial => {
                position.push_from_the_start(topic);
                unreachable.push(shard);
            }
            Err(why) => return Err(why.into()),
        }
    }
    // The survey of an inbox asks each of the key's committees, so it is left to a watch.
    let events = if of.key.is_none() { position.survey(&reads.0).await? } else { Vec::new() };
    decisions.sort_by_key(|it| it.deadline_ms);
    proposals.sort_by_key(|it| it.proposal.body.terms.deadline_ms);
    let position = of.at(&position, events.into_iter().map(Unread::Event));
    Ok(Pending { decisions, proposals, position, unreachable, left_out: reads.0.left_out() })
}

pub(super) struct Watching {
    of: Saved,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// After the last of `unread`.
    position: Position,
    /// Each with the time at which the user could first have taken it.
    unread: VecDeque<(Unread, Option<Millis>)>,
    failure: Option<Failure>,
    restarts: u32,
    /// The committees in which the key has a seat, which took its consent.
    seats: BTreeSet<Name>,
    /// How many alarms each committee has had out of turn, since the user fell behind.
    turns: BTreeMap<Name, u32>,
}

impl Watching {
    pub fn new(saved: Saved, network: Hash) -> Result<Self, Error> {
        let (position, unread) = saved.open()?;
        let unread = unread.into_iter().map(|it| (it, None)).collect();
        Ok(Self {
            of: saved.within(network)?,
            state: State { position, unread, ..State::default() }.into(),
        })
    }

    /// Just after the last event that was taken.
    pub fn position(&self) -> Saved {
        let state = lock(&self.state);
        self.of.at(&state.position, state.unread.iter().map(|(it, _)| it.clone()))
    }

    /// Those of most of a shard, which it has passed.
    pub fn restarts(&self) -> u32 {
        lock(&self.state).restarts
    }

    /// An outage is told only when there is nothing else to give. After any failure the watch goes on.
    pub fn next(&self, now_ms: Millis) -> Result<Option<Unread>, Error> {
        let State { unread, failure, seats, turns, .. } = &mut *lock(&self.state);
        match failure.take_if(|it| unread.is_empty() || matches!(it, Failure::Refused(_))) {
            Some(Failure::Refused(Refusal::Invalid { reason })) => return Err(invalid(reason)),
            failure => failure.map_or(Ok(()), Err)?,
        }
        for (_, since_ms) in unread.iter_mut().rev().take_while(|it| it.1.is_none()) {
            *since_ms = Some(now_ms);
        }
        let Some((_, Some(since_ms))) = unread.front() else {
            turns.clear();
            return Ok(None);
        };
        let is_behind = now_ms.saturating_sub(*since_ms) > BEHIND_MS;
        let looked_at = unread.iter().take_while(|_| is_behind).enumerate();
        let alarms = looked_at.filter_map(|(at, (it, _))| Some((at, it.alarmed()?)));
        let urgent =
            alarms.min_by_key(|(_, name)| (!seats.contains(name), turns.get(name).copied()));
        if let Some((_, name)) = urgent {
            *turns.entry(name).or_default() += 1;
        }
        Ok(unread.remove(urgent.map_or(0, |(at, _)| at)).map(|(it, _)| it))
    }

    pub async fn follow(&self, host: Host) {
        let position = lock(&self.state).position.clone();
        let lists = Lists::new(host, position.0.len() as u32);
        let (rivalry, rivalries) = mpsc::channel(0);
        join(self.read_ahead(&lists, position, rivalry), self.learn_seats(&lists, rivalries)).await;
    }

    async fn read_ahead(&self, lists: &Lists, position: Position, mut rivalry: mpsc::Sender<()>) {
        let mut watch = Watch::new(lists.clone(), position);
        loop {
            if self.has_rival_alarms() {
                _ = rivalry.try_send(());
            }
            let progress = if self.unread() < MOST_UNREAD {
                watch.advance().await
            } else {
                match select(pin!(watch.early_alarms()), pin!(self.room(lists))).await {
                    Either::Left((events, _)) => Ok(Progress { events, ..Progress::default() }),
                    Either::Right(_) => continue,
                }
            };
            let is_refused = matches!(progress, Err(Failure::Refused(_)));
            lock(&self.state).take(progress, watch.position());
            if is_refused {
                lists.pause(REFUSAL_PAUSE).await;
            }
        }
    }

    fn unread(&self) -> usize {
        lock(&self.state).unread.len()
    }

    async fn room(&self, lists: &Lists) {
        while self.unread() > MOST_UNREAD / 2 {
            lists.pause(LOOK_FOR_ROOM).await;
        }
    }

    fn has_rival_alarms(&self) -> bool {
        BTreeSet::from_iter(lock(&self.state).unread.iter().filter_map(|it| it.0.alarmed())).len()
            > 1
    }

    async fn learn_seats(&self, lists: &Lists, mut rivalries: mpsc::Receiver<()>) {
        while rivalries.next().await.is_some() {
            // If it fails, the watch's own reads say so.
            if let Ok(own) = lists.committees(self.of.key).await {
                lock(&self.state).seats.extend(own.epochs.iter().map(|it| it.committee()));
            }
            lists.pause(SEATS_PAUSE).await;
        }
    }
}

impl State {
    fn take(&mut self, progress: Result<Progress, Failure>, position: &Position) {
        let Progress { events, missing, restarted, .. } = match progress {
            Ok(progress) => progress,
            Err(why) => return self.failure = Some(why),
        };
        let (mut gaps, mut ids, mut settled) = (Vec::new(), Vec::new(), Vec::new());
        for each in &missing {
            match *each {
                Missing::Period(gap) => gaps.push(gap),
                Missing::Item { id, .. } => ids.push(id),
                Missing::Reports { committee, epoch } => settled.push((committee, epoch)),
            }
        }
        let missed = (!missing.is_empty()).then_some(Unread::Missed { gaps, ids, settled });
        self.unread
            .extend(events.into_iter().map(Unread::Event).chain(missed).map(|it| (it, None)));
        self.restarts += u32::from(restarted);
        self.position = position.clone();
    }
}
