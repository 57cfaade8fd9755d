//! Inbox streams. The node subscribes once to each shard, and hands the notices on to its streams.
//!
//! A stream has no cursor. It begins with what is waiting for its keys, so one that breaks is simply
//! opened again, on any node. A notice is encoded once, however many streams get it.

mod mailboxes;
mod subscriber;

pub(crate) use mailboxes::Form;

use crate::Crew;
use crate::account::Account;
use crate::credential::{Credential, Grant};
use crate::crew::let_others_run;
use crate::intake::Intake;
use crate::room::Room;
use bytes::Bytes;
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{Stream, StreamExt};
use mailboxes::{Mailboxes, Reach, StreamId};
use quorate_crypto::PublicKey;
use quorate_protocol::stream::MAX_INBOX_KEYS;
use quorate_protocol::{Failure, Refusal, Reply, Request, ShardId, Unknown};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{collections::BTreeSet, task::Waker, time::Duration};
use subscriber::Subscriber;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

/// Notices wait this long for others to share their write, which costs far more than they do.
const LINGER: Duration = Duration::from_millis(2);
/// A node with no more streams than this asks a shard again as soon as it has answered. The request
/// then waits at the leader, and is answered by the next entry.
const FEW_STREAMS: usize = 50;
/// With more it asks once a *round*, which lasts this long for each further stream, and asks all
/// shards at the same instants. So its requests share packets, and their notices share writes.
const ROUND_PER_STREAM: Duration = Duration::from_micros(100);
const FIRST_ROUND: Duration = Duration::from_millis(2);
const LONGEST_ROUND: Duration = Duration::from_millis(16);
/// Waking more at once would call every thread, and take the cores from the votes.
const WAKES_AT_ONCE: usize = 2;
/// How often quiet streams are looked over.
const TICK: Duration = Duration::from_millis(50);
/// A stream takes one more of the node's places for each so many keys.
const KEYS_PER_PLACE: usize = 128;

pub(crate) struct Inboxes {
    intake: Arc<Intake>,
    crew: Crew,
    places: Arc<Room>,
    /// The node's own, for its subscriptions.
    grant: Arc<Grant>,
    state: Mutex<State>,
    has_mail: Notify,
    has_new_shards: Notify,
}

struct State {
    mailboxes: Mailboxes,
    /// By shard. Empty until the first stream.
    subscribers: Vec<Subscriber>,
    /// Those whose subscribers have yet to be started.
    new_shards: Vec<ShardId>,
    /// Shards that are out of reach. Another node may still reach one, so its streams are ended.
    /// That is done once, since it may as well be down for all.
    lost: BTreeSet<ShardId>,
    has_courier: bool,
    round_ends: Option<Instant>,
}

impl State {
    fn end_of_round(&mut self) -> Option<Instant> {
        let further = self.mailboxes.len().checked_sub(FEW_STREAMS + 1)? as u32 + 1;
        let (now, round) = (Instant::now(), LONGEST_ROUND.min(ROUND_PER_STREAM * further));
        // The first round after a pause is short, since nothing shows yet that more is coming.
        let ends = match self.round_ends {
            Some(ends) if ends > now => ends,
            Some(ended) if ended + round > now => ended + round,
            _ => now + FIRST_ROUND.min(round),
        };
        Some(*self.round_ends.insert(ends))
    }
}

/// Closes its mailbox when the client has gone.
struct Subscription(Arc<Inboxes>, StreamId);

impl Drop for Subscription {
    fn drop(&mut self) {
        self.0.lock().mailboxes.close(self.1);
    }
}

impl Inboxes {
    pub fn new(
        intake: Arc<Intake>,
        crew: Crew,
        places: Arc<Room>,
        unsent_bytes: usize,
    ) -> Arc<Self> {
        let mailboxes = Mailboxes::new(unsent_bytes);
        let account = Account::new("inboxes".parse().expect("a valid name"), Arc::default());
        let grant = Grant::new(Credential::full(Vec::new()), account);
        Arc::new(Self {
            intake,
            crew,
            places,
            grant,
            state: Mutex::new(State {
                mailboxes,
                subscribers: Vec::new(),
                new_shards: Vec::new(),
                lost: BTreeSet::new(),
                has_courier: false,
                round_ends: None,
            }),
            has_mail: Notify::new(),
            has_new_shards: Notify::new(),
        })
    }

    /// Batches of encoded notices. An empty one is a sign of life, and a failure is the last.
    /// No `shards` means all.
    pub async fn follow(
        self: &Arc<Self>,
        grant: &Arc<Grant>,
        mut keys: Vec<PublicKey>,
        mut shards: Vec<ShardId>,
        form: Form,
    ) -> Result<impl Stream<Item = Result<Vec<Bytes>, Unknown>> + use<>, Failure> {
        if !(1..=MAX_INBOX_KEYS).contains(&keys.len()) {
            return Err(Refusal::invalid(format!("give from 1 to {MAX_INBOX_KEYS} keys")).into());
        }
        keys.sort_unstable();
        keys.dedup();
        let Reply::Network(map) = self.intake.call(grant, Ok(Request::Network)).await.answer?
        else {
            unreachable!("that is the reply to this request");
        };
        let all = 0..map.shards.len() as ShardId;
        if let Some(shard) = shards.iter().find(|shard| !all.contains(shard)) {
            return Err(Refusal::invalid(format!("there is no shard {shard}")).into());
        }
        shards.sort_unstable();
        shards.dedup();
        let followed = if shards.is_empty() { all.collect() } else { shards.clone() };
        let place = self.places.enter(Some(grant.account.clone()));
        let job = place.begin_job();
        if !place.grow(1 + keys.len() / KEYS_PER_PLACE) {
            return Err(Unknown::Busy.into());
        }
        let mut state = self.lock();
        let State { mailboxes, subscribers, new_shards, has_courier, .. } = &mut *state;
        let id = mailboxes.open(
            keys,
            Reach { account: grant.account.clone(), scope: grant.terms.read.clone(), shards },
            form,
            &followed,
        );
        subscribers.resize_with(map.shards.len(), Subscriber::default);
        for shard in followed {
            if subscribers[shard as usize].enlist(id, grant.account.name) {
                new_shards.push(shard);
                self.has_new_shards.notify_one();
            }
        }
        if !std::mem::replace(has_courier, true) {
            self.crew.spawn(self.clone().run());
        }
        let subscription = Subscription(self.clone(), id);
        let batches = stream::poll_fn(move |cx| {
            let Subscription(inboxes, id) = &subscription;
            inboxes.lock().mailboxes.poll(*id, cx)
        });
        Ok(batches.take_until(async move { (place.evicted().await, job).0 }))
    }

    /// One task does all this, for as long as there are streams.
    async fn run(self: Arc<Self>) {
        let subscribe = async {
            let mut subscribers = FuturesUnordered::new();
            loop {
                let shards = std::mem::take(&mut self.lock().new_shards);
                subscribers.extend(shards.into_iter().map(|shard| self.subscribe(shard)));
                tokio::select! {
                    () = self.has_new_shards.notified() => {}
                    Some(()) = subscribers.next() => {}
                }
            }
        };
        tokio::select! {
            biased;
            () = subscribe => {}
            () = self.deliver() => {}
        }
    }

    /// Wakes the streams that have mail or are due a sign of life.
    async fn deliver(&self) {
        let mut tick_at = Instant::now();
        loop {
            if timeout(TICK, self.has_mail.notified()).await.is_ok() {
                sleep(LINGER).await;
            }
            let Some(wakers) = self.take_wakers(&mut tick_at) else { return };
            for (nth, waker) in (1..).zip(wakers) {
                waker.wake();
                if nth % WAKES_AT_ONCE == 0 {
                    let_others_run().await;
                }
            }
        }
    }

    /// Nothing, once the last stream has closed.
    fn take_wakers(&self, tick_at: &mut Instant) -> Option<Vec<Waker>> {
        let (now, is_stopping) = (Instant::now(), self.intake.responder.is_stopping());
        let State { mailboxes, subscribers, new_shards, lost, has_courier, .. } = &mut *self.lock();
        if now >= *tick_at {
            *tick_at = now + TICK;
            mailboxes.tick(now);
            // A client does better on another node.
            if is_stopping || subscribers.iter().all(Subscriber::is_idle_or_failing) {
                mailboxes.end_all(None, "the node is stopping, or reaches no shard");
            }
            for (shard, subscriber) in (0..).zip(&*subscribers) {
                if subscriber.is_in_touch() {
                    lost.remove(&shard);
                } else if subscriber.is_hopeless(now) && lost.insert(shard) {
                    mailboxes.end_all(Some(shard), "the node has lost touch with a shard");
                }
            }
        }
        if mailboxes.is_empty() {
            (*subscribers, *new_shards, *has_courier) = Default::default();
        }
        has_courier.then(|| mailboxes.take_wakers())
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of this lock panics")
    }
}
