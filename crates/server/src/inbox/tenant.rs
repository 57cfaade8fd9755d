//! The one task that serves a credential's streams: it asks the shards, and wakes those with mail.
//!
//! It works in slices, and charges each to the credential. One that is ahead of its rate rests, so
//! its notices come later and in larger batches.

use super::Shared;
use super::letter::{Batch, Form};
use super::mailboxes::{Mailboxes, StreamId};
use super::pace::Woken;
use super::subscriber::{Step, Subscriber};
use crate::account::{Account, Pool};
use crate::credential::{Credential, Grant};
use crate::limits::footprint;
use crate::throttle::Work;
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{Stream, StreamExt};
use quorate_crypto::PublicKey;
use quorate_protocol::{Answer, Failure, Reply, Request, ShardId, Unknown};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{collections::BTreeMap, task::Waker, time::Duration};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// With no more streams than this, a shard is asked again as soon as it has answered. The request
/// then waits at the leader, and is answered by the next entry.
const FEW_STREAMS: usize = 50;
/// With more it is asked once a *round*, which lasts this long for each further stream, and all
/// shards at the same instants. So the requests share packets, and their notices share writes.
const ROUND_PER_STREAM: Duration = Duration::from_micros(100);
const FIRST_ROUND: Duration = Duration::from_millis(2);
const LONGEST_ROUND: Duration = Duration::from_millis(16);
/// Their writes take about a millisecond, and then the front sees to its other sockets.
const WAKES_AT_ONCE: usize = 32;
/// How often quiet streams are looked over.
const TICK: Duration = Duration::from_millis(50);
/// How long a list lets a waiting request run on, and other lists gather.
const GATHER: Duration = Duration::from_millis(20);
/// After a shard's streams have been ended for its silence. Each that comes back lists its keys' items anew.
const SPARED_FOR: Duration = Duration::from_secs(20);
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// A shard that withholds a committee answers at once, so it is asked this often.
const WITHHELD_PAUSE: Duration = Duration::from_millis(50);

/// Rough prices, in nanoseconds of the loops that do the work, the leader's included.
mod price {
    pub const REQUEST: usize = 20_000;
    pub const LOOK: usize = 40;
    pub const BYTE_FETCHED: usize = 4;
    pub const VISIT: usize = 60;
    pub const BYTE_SENT: usize = 1;
    pub const WAKE: usize = 15_000;
    /// After so much, other tasks get their turn.
    pub const SLICE: usize = 300_000;
}

pub(super) struct Tenant {
    shared: Arc<Shared>,
    account: Arc<Account>,
    terms: Credential,
    /// The node's own, with the credential's scope. No quota may fail its requests.
    grant: Arc<Grant>,
    state: Mutex<State>,
    has_mail: Notify,
    has_new_shards: Notify,
}

#[derive(Default)]
struct State {
    mailboxes: Mailboxes,
    /// By shard. Empty until the first stream.
    subscribers: Vec<Subscriber>,
    /// Those whose subscribers have yet to be started.
    new_shards: Vec<ShardId>,
    /// Shards that are out of reach. Another node may still reach one, so its streams are ended.
    /// It may as well be down for all, so that is not done again before this time.
    lost: BTreeMap<ShardId, Instant>,
    is_running: bool,
    round_ends: Option<Instant>,
    /// What the account was last told that the mailboxes hold.
    charged_bytes: usize,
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
struct OpenStream(Arc<Tenant>, StreamId);

impl Drop for OpenStream {
    fn drop(&mut self) {
        self.0.lock().mailboxes.close(self.1);
    }
}

impl Tenant {
    pub fn new(shared: Arc<Shared>, Grant { account, terms, .. }: &Grant) -> Arc<Self> {
        let scoped = Credential { read: terms.read.clone(), ..Credential::full(Vec::new()) };
        let grant = Grant::own(scoped, shared.account.clone());
        let (account, terms) = (account.clone(), terms.clone());
        let mailboxes = Mailboxes::new(shared.turn.clone());
        let state = Mutex::new(State { mailboxes, ..State::default() });
        let (has_mail, has_new_shards) = Default::default();
        Arc::new(Self { shared, account, terms, grant, state, has_mail, has_new_shards })
    }

    /// False once a reload has changed the credential.
    pub fn serves(&self, grant: &Grant) -> bool {
        Arc::ptr_eq(&self.account, &grant.account) && self.terms == grant.terms
    }

    /// `shards` is sorted, or empty for all `count` of them.
    pub fn open(
        self: Arc<Self>,
        keys: Vec<PublicKey>,
        (shards, count): (Vec<ShardId>, ShardId),
        form: Form,
        may_rejoin: bool,
    ) -> impl Stream<Item = Result<Batch, Unknown>> {
        let followed = if shards.is_empty() { (0..count).collect() } else { shards.clone() };
        let mut state = self.lock();
        let State { mailboxes, subscribers, new_shards, is_running, .. } = &mut *state;
        let id = mailboxes.open(keys, shards, &followed, form);
        if may_rejoin {
            mailboxes.let_rejoin(id);
        }
        subscribers.resize_with(count as usize, Subscriber::default);
        for shard in followed {
            mailboxes.bell(shard).notify_one();
            if subscribers[shard as usize].enlist(id) {
                new_shards.push(shard);
                self.has_new_shards.notify_one();
            }
        }
        if !std::mem::replace(is_running, true) {
            self.shared.running.fetch_add(1, Relaxed);
            tokio::spawn(self.clone().run());
        }
        mailboxes.set_most_bytes(self.most_bytes());
        drop(state);
        let open = OpenStream(self, id);
        stream::poll_fn(move |cx| {
            let OpenStream(tenant, id) = &open;
            tenant.lock().mailboxes.poll(*id, cx)
        })
    }

    /// An even part, and never so much of a quota that votes would be refused.
    fn most_bytes(&self) -> usize {
        let quota = self.terms.quota.memory_mib.map(|mib| ((mib.get() as usize) << 20) / 4);
        let even_part = self.shared.unsent_bytes / self.shared.running.load(Relaxed).max(1);
        even_part.min(quota.unwrap_or(usize::MAX))
    }

    /// Lasts for as long as there are streams.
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
        self.shared.running.fetch_sub(1, Relaxed);
    }

    async fn pay(&self, nanos: usize) {
        if let Some(until) = self.account.rest_after(Work::Streams, nanos / 1000) {
            sleep_until(until).await;
        }
    }

    /// One request at a time, for as long as any stream follows the shard.
    async fn subscribe(&self, shard: ShardId) {
        let bell = self.lock().mailboxes.bell(shard);
        while let Some(asked) = self.on(shard, |it, all| it.next_request(shard, all)) {
            let may_wait = asked.wait_ms > 0;
            let interruption = async {
                while !self.on(shard, |it, all| it.has_lists_to_ask(all)) {
                    bell.notified().await;
                }
                sleep(GATHER).await;
            };
            let call = self.shared.intake.call(&self.grant, Ok(Request::Notices(asked.into())));
            let answer = tokio::select! {
                response = call => response.answer,
                () = interruption, if may_wait => {
                    self.on(shard, |it, _| it.note_interrupted());
                    continue;
                }
            };
            let has_failed = matches!(answer, Err(Failure::Unknown(_)));
            let may_rest =
                may_wait && matches!(&answer, Ok(Reply::Notices(page)) if !page.has_more);
            let is_withheld = matches!(&answer, Ok(Reply::Notices(page)) if !page.has_more && !page.withheld.is_empty());
            self.hand_out(shard, answer).await;
            if has_failed {
                sleep(RETRY_PAUSE).await;
            } else if is_withheld {
                sleep(WITHHELD_PAUSE).await;
            } else if let Some(next_round) = may_rest.then(|| self.lock().end_of_round()).flatten()
            {
                sleep_until(next_round).await;
            }
        }
    }

    async fn hand_out(&self, shard: ShardId, answer: Answer) {
        let looks = if let Ok(Reply::Notices(page)) = &answer { page.looks as usize } else { 0 };
        let mut due =
            price::REQUEST + price::LOOK * looks + price::BYTE_FETCHED * footprint(&answer);
        let mut steps = self.on(shard, |it, all| it.handle_answer(answer, all)).into_iter();
        loop {
            due += self.on(shard, |it, all| take_slice(&mut steps, it, all));
            self.has_mail.notify_one();
            self.pay(std::mem::take(&mut due)).await;
            if steps.len() == 0 {
                return;
            }
            tokio::task::yield_now().await;
        }
    }

    /// Wakes the streams that have mail or are due a sign of life.
    async fn deliver(&self) {
        let mut tick_at = Instant::now();
        let mut woken = Woken { at: tick_at, streams: 0 };
        loop {
            if timeout(TICK, self.has_mail.notified()).await.is_ok() {
                sleep_until(woken.next(Instant::now())).await;
            }
            let Some(wakers) = self.take_wakers(&mut tick_at) else { return };
            woken = Woken { at: Instant::now(), streams: wakers.len() as u32 };
            let due = price::WAKE * wakers.len();
            for (nth, waker) in (1..).zip(wakers) {
                waker.wake();
                if nth % WAKES_AT_ONCE == 0 {
                    tokio::task::yield_now().await;
                }
            }
            self.pay(due).await;
        }
    }

    /// Nothing, once the last stream has closed.
    fn take_wakers(&self, tick_at: &mut Instant) -> Option<Vec<Waker>> {
        let (now, is_stopping) = (Instant::now(), self.shared.intake.responder.is_stopping());
        let State { mailboxes, subscribers, new_shards, lost, is_running, charged_bytes, .. } =
            &mut *self.lock();
        if now >= *tick_at || mailboxes.is_empty() {
            *tick_at = now + TICK;
            mailboxes.tick(now);
            mailboxes.set_most_bytes(self.most_bytes());
            mailboxes.shed();
            let charged = std::mem::replace(charged_bytes, mailboxes.counted_bytes());
            self.account.change(Pool::Unread, charged, *charged_bytes);
            // A client does better on another node.
            if is_stopping || subscribers.iter().all(Subscriber::is_idle_or_failing) {
                mailboxes.end_all(None, "the node is stopping, or reaches no shard");
            }
            for (shard, subscriber) in (0..).zip(&*subscribers) {
                if subscriber.is_in_touch() {
                    lost.remove(&shard);
                } else if subscriber.is_hopeless(now)
                    && lost.get(&shard).is_none_or(|at| *at <= now)
                {
                    lost.insert(shard, now + SPARED_FOR);
                    mailboxes.end_all(Some(shard), "the node has lost touch with a shard");
                }
            }
        }
        if mailboxes.is_empty() {
            (*subscribers, *new_shards, *is_running) = Default::default();
        }
        is_running.then(|| mailboxes.take_wakers())
    }

    fn on<T>(&self, shard: ShardId, act: impl FnOnce(&mut Subscriber, &mut Mailboxes) -> T) -> T {
        let State { subscribers, mailboxes, .. } = &mut *self.lock();
        act(&mut subscribers[shard as usize], mailboxes)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of this lock panics")
    }
}

/// Returns its price.
fn take_slice(
    steps: &mut impl Iterator<Item = Step>,
    subscriber: &mut Subscriber,
    mailboxes: &mut Mailboxes,
) -> usize {
    let mut due = 0;
    while due < price::SLICE
        && let Some(step) = steps.next()
    {
        let before = mailboxes.bytes();
        due += price::VISIT * subscriber.take(step, mailboxes);
        due += price::BYTE_SENT * mailboxes.bytes().saturating_sub(before);
    }
    mailboxes.shed();
    due
}
