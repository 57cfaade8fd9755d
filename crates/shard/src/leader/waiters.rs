//! Reads that asked to wait for a change.

use crate::Pending;
use crate::state::ShardState;
use foldhash::{HashMap, HashMapExt};
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{Change, Outcome};
use quorate_protocol::{Answer, Cursor, Id, Name, Reply, Request, Topic};
use std::collections::{BTreeMap, BTreeSet};

/// Waiting reads on one shard. Past this, a read is answered with how things stand.
const MAX_WAITERS: usize = 100_000;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Interest {
    Item(Id),
    Committee(Name),
    Key(PublicKey),
}

impl Interest {
    fn of(request: &Request) -> Option<Self> {
        match request {
            Request::Item { id, .. } => Some(Self::Item(*id)),
            Request::Events { topic: Topic::Committee(name), after: Some(_), .. } => {
                Some(Self::Committee(*name))
            }
            Request::Events { topic: Topic::Inbox { key, .. }, after: Some(_), .. } => {
                Some(Self::Key(*key))
            }
            _ => None,
        }
    }
}

/// A waiter's deadline, and a number that tells it from others.
type Place = (u64, u64);

pub(super) struct Waiters {
    by_deadline: BTreeMap<Place, (Pending, Interest)>,
    by_interest: HashMap<Interest, BTreeSet<Place>>,
    /// Waiters on keys make each event cost a lookup per member, so they are counted.
    on_keys: usize,
    count: u64,
    /// No event up to here concerns any waiter.
    seen: Cursor,
}

/// A read whose wait is over, and a cursor before which nothing concerns it.
pub(super) type Woken = (Pending, Cursor);

impl Waiters {
    pub fn new(state: &ShardState) -> Self {
        Self {
            by_deadline: BTreeMap::new(),
            by_interest: HashMap::new(),
            on_keys: 0,
            count: 0,
            seen: state.cursor(),
        }
    }

    /// Whether the caller would rather wait than have this answer.
    pub fn would_wait(
        &self,
        now: u64,
        Pending { caller, request }: &Pending,
        answer: &Answer,
    ) -> bool {
        let is_news = || match answer {
            Ok(Reply::Decision(decision)) => decision.tally.outcome != Outcome::Open,
            Ok(Reply::Proposal(proposal)) => proposal.outcome != Outcome::Open,
            Ok(Reply::Events(events)) => !events.events.is_empty(),
            _ => true,
        };
        request.wait_ms() > 0
            && now < caller.waits_until()
            && self.by_deadline.len() < MAX_WAITERS
            && Interest::of(request).is_some()
            && !is_news()
    }

    /// The state must be as the last call of [`Waiters::wake`] saw it.
    pub fn park(&mut self, pending: Pending) {
        let interest = Interest::of(&pending.request).expect("only such requests would wait");
        let place = (pending.caller.waits_until(), self.count);
        self.count += 1;
        self.on_keys += usize::from(matches!(interest, Interest::Key(_)));
        self.by_interest.entry(interest).or_default().insert(place);
        self.by_deadline.insert(place, (pending, interest));
    }

    /// Removes the waiters that have news, or whose time is up.
    pub fn wake(&mut self, now: u64, state: &ShardState) -> Vec<Woken> {
        let mut before = std::mem::replace(&mut self.seen, state.cursor());
        let mut woken = Vec::new();
        if self.by_deadline.is_empty() {
            return woken;
        }
        let Ok(events) = state.events_after(before) else {
            return self.drain().map(|pending| (pending, before)).collect();
        };
        for (cursor, event) in events {
            let item = if let Change::Item { id, .. } = event.change {
                Some(Interest::Item(id))
            } else {
                None
            };
            let keys = event.keys().take(if self.on_keys > 0 { usize::MAX } else { 0 });
            let committee = Interest::Committee(event.epoch.committee());
            for interest in keys.map(|key| Interest::Key(*key)).chain(item).chain([committee]) {
                for place in self.by_interest.remove(&interest).unwrap_or_default() {
                    woken.push((self.remove(place), before));
                }
            }
            before = cursor;
        }
        while let Some(&place) =
            self.by_deadline.keys().next().filter(|(deadline, _)| *deadline <= now)
        {
            woken.push((self.remove(place), before));
        }
        woken
    }

    fn remove(&mut self, place: Place) -> Pending {
        let (pending, interest) =
            self.by_deadline.remove(&place).expect("both tables list each waiter");
        self.on_keys -= usize::from(matches!(interest, Interest::Key(_)));
        if self
            .by_interest
            .get_mut(&interest)
            .is_some_and(|places| places.remove(&place) && places.is_empty())
        {
            self.by_interest.remove(&interest);
        }
        pending
    }

    pub fn drain(&mut self) -> impl Iterator<Item = Pending> + use<> {
        self.by_interest.clear();
        self.on_keys = 0;
        std::mem::take(&mut self.by_deadline).into_values().map(|(pending, _)| pending)
    }
}
