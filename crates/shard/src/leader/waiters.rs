//! Reads that asked to wait for a change.
//!
//! Each *waiter* is filed by its deadline and by its *interests*, which are the kinds of change that would be news to
//! it. `Waiters::wake` goes through the events and outcomes since its last call, and gives back the waiters that they
//! concern, and those whose time is up.

use crate::state::ShardState;
use crate::{Origin, Pending};
use foldhash::{HashMap, HashMapExt, HashSet};
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{Change, Outcome};
use quorate_protocol::stream::{Bookmark, FeedQuery, Subscription};
use quorate_protocol::{Answer, Cursor, Id, Name, NodeId, Reply, Request, Subject, Topic};
use std::collections::{BTreeMap, BTreeSet};

/// Waiting reads on one shard. Past this, a read is answered with how things stand.
const MAX_WAITERS: usize = 100_000;
/// How often the cache behind inboxes and feeds drops what they no longer use.
const SWEEP_MS: u64 = 1000;

/// The last two kinds of interest. All before outcomes are in events.
const KEYS: usize = 4;
const OUTCOMES: usize = 5;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Interest {
    Item(Id),
    Committee(Name),
    Key(PublicKey),
    /// A decision opens in this committee, or in any.
    Open(Option<Name>),
    /// An epoch or a proposal.
    Governance,
    /// An outcome is numbered in this committee, or in any.
    Outcome(Option<Name>),
}

impl Interest {
    /// The place of this interest's kind in [`Waiters::counts`].
    fn kind(&self) -> usize {
        match self {
            Self::Item(_) => 0,
            Self::Committee(_) => 1,
            Self::Open(_) => 2,
            Self::Governance => 3,
            Self::Key(_) => KEYS,
            Self::Outcome(_) => OUTCOMES,
        }
    }

    /// The interests of a request, which has none if it never waits. One that starts from now does not, since it would
    /// start from a later place if it were sent again.
    fn of(request: &Request) -> Vec<Self> {
        match request {
            Request::Item { id, .. } => vec![Self::Item(*id)],
            Request::Events { topic, after: Some(_), .. } => vec![match *topic {
                Topic::Committee(name) => Self::Committee(name),
                Topic::Inbox { key, .. } => Self::Key(key),
            }],
            Request::Outcomes(query) if query.after.is_some() || !query.from_now => {
                vec![Self::Outcome(query.selection.committee)]
            }
            // A node waits only once it has a cursor.
            Request::Notices(asked) => {
                let listed = asked.committees.iter().flatten().map(|name| Self::Open(Some(*name)));
                let all = asked.committees.is_none().then_some(Self::Open(None));
                listed.chain(all).chain([Self::Governance]).collect()
            }
            _ => Vec::new(),
        }
    }
}

/// A waiter's deadline, and a number that tells it from others.
type Place = (u64, u64);

/// The node that forwarded the request, and that node's name for every copy of it.
fn forwarded_as(pending: &Pending) -> Option<(NodeId, u64)> {
    if let Origin::Peer { node, id } = pending.caller.origin { Some((node, id)) } else { None }
}

/// A place in the events and in the outcomes, before which nothing concerns a waiter.
#[derive(Clone, Copy)]
pub(super) struct Quiet {
    events: Cursor,
    outcomes: Bookmark,
}

impl Quiet {
    fn of(state: &ShardState) -> Self {
        Self { events: state.cursor(), outcomes: state.place() }
    }

    /// The request, changed to read from this place, since what it first named may have left memory while it waited.
    pub fn move_on(self, request: &Request) -> Option<Request> {
        Some(match *request {
            Request::Events { topic, wait_ms, .. } => {
                Request::Events { topic, after: Some(self.events), wait_ms }
            }
            Request::Outcomes(ref query) => {
                let after = Some(self.outcomes.keeping_start_of(&query.after.unwrap_or_default()));
                Request::Outcomes(FeedQuery { after, ..*query.clone() }.into())
            }
            Request::Notices(ref asked) => {
                Request::Notices(Subscription { after: Some(self.events), ..*asked.clone() }.into())
            }
            _ => return None,
        })
    }
}

pub(super) struct Waiters {
    by_deadline: BTreeMap<Place, (Pending, Vec<Interest>)>,
    by_interest: HashMap<Interest, BTreeSet<Place>>,
    forwarded: HashMap<(NodeId, u64), Place>,
    /// The interests of each kind. An entry's first event wakes every stream, and the rest then need no lookups.
    counts: [usize; OUTCOMES + 1],
    count: u64,
    seen: Quiet,
    sweep_at: u64,
}

impl Waiters {
    pub fn new(state: &ShardState) -> Self {
        Self {
            by_deadline: BTreeMap::new(),
            by_interest: HashMap::new(),
            forwarded: HashMap::new(),
            counts: Default::default(),
            count: 0,
            seen: Quiet::of(state),
            sweep_at: 0,
        }
    }

    /// Whether the caller would rather wait than have this answer.
    pub fn would_wait(&self, now: u64, pending: &Pending, answer: &Answer) -> bool {
        let Pending { caller, request, .. } = pending;
        let is_news = || match answer {
            Ok(Reply::Decision(decision)) => decision.tally.outcome != Outcome::Open,
            Ok(Reply::Proposal(proposal)) => proposal.outcome != Outcome::Open,
            Ok(Reply::Events(page)) => !page.events.is_empty() || !page.alarms.is_empty(),
            Ok(Reply::Outcomes(page)) => page.is_news(),
            Ok(Reply::Notices(page)) => {
                !page.news.is_empty() || page.has_more || !page.withheld.is_empty()
            }
            _ => true,
        };
        request.wait_ms() > 0
            && now < caller.waits_until()
            && (self.by_deadline.len() < MAX_WAITERS || self.has_copy_of(pending))
            && !is_news()
            && !Interest::of(request).is_empty()
    }

    /// A node that misses a frame sends all its reads again, and takes the answer to any copy.
    fn has_copy_of(&self, pending: &Pending) -> bool {
        let place = forwarded_as(pending).and_then(|it| self.forwarded.get(&it));
        // A machine that is restored with its memory uses its names again.
        place.and_then(|it| self.by_deadline.get(it)).is_some_and(|(first, _)| {
            *first.request == *pending.request && first.request.scope() == pending.request.scope()
        })
    }

    /// The state must be as the last call of [`Waiters::wake`] saw it.
    pub fn park(&mut self, pending: Pending) {
        if self.has_copy_of(&pending) {
            return;
        }
        let interests = Interest::of(&pending.request);
        let place = (pending.caller.waits_until(), self.count);
        self.count += 1;
        self.forwarded.extend(forwarded_as(&pending).map(|it| (it, place)));
        for interest in &interests {
            self.counts[interest.kind()] += 1;
            self.by_interest.entry(*interest).or_default().insert(place);
        }
        self.by_deadline.insert(place, (pending, interests));
    }

    /// Removes the waiters that have news, or whose time is up.
    pub fn wake(&mut self, now: u64, state: &ShardState) -> Vec<(Pending, Quiet)> {
        if now >= self.sweep_at && state.sweep_cache() {
            self.sweep_at = now + SWEEP_MS;
        }
        let mut before = std::mem::replace(&mut self.seen, Quiet::of(state));
        let mut woken = Vec::new();
        if self.by_deadline.is_empty() {
            return woken;
        }
        let (Ok(events), Some(ended)) = (
            state.events_after(before.events),
            state.committees_ended_after(before.outcomes.number),
        ) else {
            return self.drain().map(|pending| (pending, before)).collect();
        };
        // All decisions of an epoch concern the same keys, and a large one has a thousand.
        let mut epochs = HashSet::default();
        for (cursor, event) in events {
            if self.counts[..OUTCOMES] == [0; OUTCOMES] {
                break;
            }
            let committee = event.epoch.committee();
            let (item, kind) = match event.change {
                Change::Item { id, outcome, .. } if outcome != Outcome::Open => {
                    (Some(id), [None; 2])
                }
                Change::Item { subject: Subject::Decision, .. } => {
                    (None, [None, Some(committee)].map(|of| Some(Interest::Open(of))))
                }
                _ => (None, [Some(Interest::Governance), None]),
            };
            let is_decision =
                matches!(event.change, Change::Item { subject: Subject::Decision, .. });
            let wakes_keys =
                self.counts[KEYS] > 0 && (!is_decision || epochs.insert(event.epoch.hash()));
            let keys = event.keys().take(if wakes_keys { usize::MAX } else { 0 });
            let interests = keys.map(|key| Interest::Key(*key)).chain(item.map(Interest::Item));
            for interest in
                interests.chain(kind.into_iter().flatten()).chain([Interest::Committee(committee)])
            {
                self.take(interest, before, &mut woken);
            }
            before.events = cursor;
        }
        for committee in ended {
            if self.counts[OUTCOMES] == 0 {
                break;
            }
            self.take(Interest::Outcome(None), before, &mut woken);
            self.take(Interest::Outcome(Some(committee)), before, &mut woken);
        }
        while let Some(&place) =
            self.by_deadline.keys().next().filter(|(deadline, _)| *deadline <= now)
        {
            woken.push((self.remove(place), before));
        }
        woken
    }

    fn take(&mut self, interest: Interest, quiet: Quiet, woken: &mut Vec<(Pending, Quiet)>) {
        if self.counts[interest.kind()] == 0 {
            return;
        }
        for place in self.by_interest.remove(&interest).unwrap_or_default() {
            woken.push((self.remove(place), quiet));
        }
    }

    fn remove(&mut self, place: Place) -> Pending {
        let (pending, interests) =
            self.by_deadline.remove(&place).expect("both tables list each waiter");
        if let Some(name) = forwarded_as(&pending) {
            self.forwarded.remove(&name);
        }
        for interest in &interests {
            self.counts[interest.kind()] -= 1;
            let places = self.by_interest.get_mut(interest);
            if places.is_some_and(|places| places.remove(&place) && places.is_empty()) {
                self.by_interest.remove(interest);
            }
        }
        pending
    }

    pub fn drain(&mut self) -> impl Iterator<Item = Pending> + use<> {
        self.by_interest.clear();
        self.forwarded.clear();
        self.counts = Default::default();
        std::mem::take(&mut self.by_deadline).into_values().map(|(pending, _)| pending)
    }
}
