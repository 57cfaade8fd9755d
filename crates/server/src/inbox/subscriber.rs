//! The node's one subscription to a shard.
//!
//! One request at a time asks both for news and for how things stand for new keys. The shard answers
//! both at one place in its log, so no decision falls between a stream's list and its news.

use super::mailboxes::{Mailboxes, StreamId};
use super::{Inboxes, State};
use foldhash::{HashMap, HashSet};
use quorate_crypto::PublicKey;
use quorate_protocol::stream::{Addressed, MAX_INBOX_KEYS, Notice, Notices, Place, Subscription};
use quorate_protocol::{
    Answer, Cursor, Epoch, EpochNumber, Failure, Name, Refusal, Reply, Request, ShardId,
};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until},
};

const WAIT_MS: u32 = 10_000;
/// With more committees than this, it is cheaper to be sent every decision than to name them.
const MOST_NAMED: usize = 128;
/// How long a new stream lets a waiting request run on, and other new streams gather.
const GATHER: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// Failures in a row after which the shard counts as out of reach.
const MOST_FAILURES: u32 = 3;
/// Far longer than an election.
const HOPELESS_AFTER: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Subscriber {
    shard: ShardId,
    is_running: bool,
    cursor: Option<Cursor>,
    /// The committees whose live epochs seat any of the node's keys.
    committees: HashMap<Name, Audience>,
    /// One for each credential with new streams. They take turns, a page each, the first being asked for.
    joinings: VecDeque<Joining>,
    has_newcomers: Arc<Notify>,
    failures: u32,
    hopeless_at: Option<Instant>,
}

struct Joining {
    credential: Name,
    /// Streams that have yet to be told how things stand, and those that are being told.
    newcomers: VecDeque<StreamId>,
    streams: HashSet<StreamId>,
    keys: Vec<PublicKey>,
    place: Place,
}

impl Joining {
    fn new(credential: Name) -> Self {
        let (newcomers, streams, keys, place) = Default::default();
        Self { credential, newcomers, streams, keys, place }
    }

    /// Returns whether any stream is left to tell.
    fn gather(&mut self, mailboxes: &Mailboxes) -> bool {
        let is_open = |stream: &StreamId| !mailboxes.keys_of(*stream).is_empty();
        if !self.streams.iter().any(is_open) {
            self.finish();
        }
        self.newcomers.retain(is_open);
        while let Some(stream) = (self.newcomers)
            .pop_front_if(|_| self.place == Place::default() && self.keys.len() < MAX_INBOX_KEYS)
        {
            self.streams.insert(stream);
            self.keys.extend(mailboxes.keys_of(stream));
        }
        !self.streams.is_empty()
    }

    fn finish(&mut self) -> HashSet<StreamId> {
        (self.keys, self.place) = Default::default();
        std::mem::take(&mut self.streams)
    }
}

#[derive(Default)]
struct Audience {
    epoch: EpochNumber,
    /// The streams of all its keys, and of its voters. Both are sorted.
    holders: Vec<StreamId>,
    voters: Vec<StreamId>,
}

impl Inboxes {
    /// Runs for as long as the node has a stream.
    pub(super) async fn subscribe(&self, shard: ShardId) {
        while let Some((asked, has_newcomers)) =
            self.on(shard, |it, all| it.next_request(shard, all))
        {
            let may_wait = asked.wait_ms > 0;
            let interruption = async {
                while self.on(shard, |it, _| it.joinings.is_empty()) {
                    has_newcomers.notified().await;
                }
                sleep(GATHER).await;
            };
            let answer = tokio::select! {
                response = self.intake.call(&self.grant, Ok(Request::Notices(asked.into()))) => response.answer,
                () = interruption, if may_wait => continue,
            };
            let has_failed = matches!(answer, Err(Failure::Unknown(_)));
            let may_rest =
                may_wait && matches!(&answer, Ok(Reply::Notices(page)) if !page.has_more);
            self.on(shard, |it, all| it.handle_answer(answer, all));
            self.has_mail.notify_one();
            if has_failed {
                sleep(RETRY_PAUSE).await;
            } else if let Some(next_round) = may_rest.then(|| self.lock().end_of_round()).flatten()
            {
                sleep_until(next_round).await;
            }
        }
    }

    fn on<T>(&self, shard: ShardId, act: impl FnOnce(&mut Subscriber, &mut Mailboxes) -> T) -> T {
        let State { subscribers, mailboxes, .. } = &mut *self.lock();
        act(&mut subscribers[shard as usize], mailboxes)
    }
}

impl Subscriber {
    /// Returns whether the caller must start it.
    pub fn enlist(&mut self, stream: StreamId, credential: Name) -> bool {
        let own = self.joinings.iter().position(|it| it.credential == credential);
        let own = own.unwrap_or_else(|| {
            self.joinings.push_back(Joining::new(credential));
            self.joinings.len() - 1
        });
        self.joinings[own].newcomers.push_back(stream);
        self.has_newcomers.notify_one();
        !std::mem::replace(&mut self.is_running, true)
    }

    pub fn is_idle_or_failing(&self) -> bool {
        !self.is_running || self.failures >= MOST_FAILURES
    }

    pub fn is_in_touch(&self) -> bool {
        self.cursor.is_some() && self.failures == 0
    }

    pub fn is_hopeless(&self, now: Instant) -> bool {
        self.hopeless_at.is_some_and(|at| at <= now)
    }

    fn next_request(
        &mut self,
        shard: ShardId,
        mailboxes: &Mailboxes,
    ) -> Option<(Subscription, Arc<Notify>)> {
        if mailboxes.on_shard(shard).next().is_none() {
            *self = Self::default();
            return None;
        }
        self.shard = shard;
        while self.joinings.pop_front_if(|it| !it.gather(mailboxes)).is_some() {}
        let committees = (self.committees.len() <= MOST_NAMED).then(|| {
            let mut names = Vec::from_iter(self.committees.keys().copied());
            names.sort_unstable();
            names
        });
        let first = self.joinings.front().map(|it| (it.keys.clone(), it.place));
        let (after, (joining, place)) = (self.cursor, first.unwrap_or_default());
        // After a failure, only an answer shows that the shard is in reach again.
        let wait_ms =
            if joining.is_empty() && after.is_some() && self.failures == 0 { WAIT_MS } else { 0 };
        Some((
            Subscription { shard, after, committees, joining, place, wait_ms },
            self.has_newcomers.clone(),
        ))
    }

    fn handle_answer(&mut self, answer: Answer, mailboxes: &mut Mailboxes) {
        match answer {
            Ok(Reply::Notices(page)) => self.handle_page(*page, mailboxes),
            // The shard has restarted, or the node fell behind. Every stream joins again.
            Err(Failure::Refused(Refusal::CursorExpired)) => {
                (self.cursor, self.joinings) = Default::default();
                self.committees.clear();
                for (stream, credential) in mailboxes.on_shard(self.shard) {
                    self.enlist(stream, credential);
                }
            }
            _ => {
                self.hopeless_at.get_or_insert_with(|| Instant::now() + HOPELESS_AFTER);
                self.failures += 1;
            }
        }
    }

    fn handle_page(
        &mut self,
        Notices { news, cursor, standing, place, .. }: Notices,
        mailboxes: &mut Mailboxes,
    ) {
        (self.cursor, self.failures, self.hopeless_at) = (Some(cursor), 0, None);
        // One that has no keys came while the request was out.
        let mut joining = self.joinings.pop_front_if(|it| !it.keys.is_empty());
        let is_joining =
            |stream: &_| joining.as_ref().is_some_and(|it| it.streams.contains(stream));
        let news = news.into_iter().map(|it| (it, true));
        for (Addressed { notice, to }, is_news) in
            news.chain(standing.into_iter().map(|it| (it, false)))
        {
            let committee = match &notice {
                Notice::Epoch(epoch) => {
                    let streams = self.seat(epoch, mailboxes);
                    mailboxes.post(&notice, streams);
                    continue;
                }
                Notice::Decision(decision) => decision.open.body.committee,
                Notice::Proposal(view) => view.proposal.body.next.committee(),
                Notice::CaughtUp {} => continue,
            };
            if !to.is_empty() {
                let streams = mailboxes.following(&to, self.shard, &committee).into_iter();
                mailboxes.post(&notice, streams.filter(|it| is_news || is_joining(it)));
            } else if let Some(Audience { voters, holders, .. }) = self.committees.get(&committee)
                && !mailboxes.post(&notice, voters.iter().copied())
                && holders.iter().all(|stream| mailboxes.keys_of(*stream).is_empty())
            {
                self.committees.remove(&committee);
            }
        }
        match (&mut joining, place) {
            (Some(joining), Some(place)) => joining.place = place,
            (Some(joining), None) => {
                joining.finish().into_iter().for_each(|it| mailboxes.note_joined(it, self.shard));
            }
            (None, _) => {}
        }
        self.joinings.extend(joining);
    }

    /// Takes `epoch` as live, and returns the streams to which that is news.
    fn seat(&mut self, epoch: &Epoch, mailboxes: &Mailboxes) -> Vec<StreamId> {
        let name = epoch.committee();
        let old = self.committees.remove(&name).unwrap_or_default();
        let holders = mailboxes.following(epoch.keys(), self.shard, &name);
        let mut told = holders.clone();
        told.retain(|stream| old.holders.binary_search(stream).is_err());
        if old.epoch != epoch.number() {
            told.extend(old.holders);
        }
        if !holders.is_empty() {
            let voters = epoch.members().iter().filter(|it| it.weight > 0).map(|it| &it.key);
            let voters = mailboxes.following(voters, self.shard, &name);
            self.committees.insert(name, Audience { epoch: epoch.number(), holders, voters });
        }
        told
    }
}
