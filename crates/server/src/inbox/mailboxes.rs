//! The streams of one credential: who follows which key, who is to be woken, and what they all hold.

use super::letter::{Batch, Draft, Form};
use super::mailbox::{Mailbox, WINDOW_BYTES};
use super::turn::{Claimant, Ticket, Turn};
use foldhash::HashMap;
use quorate_crypto::PublicKey;
use quorate_protocol::stream::{BacklogQuery, Carried, MAX_INBOX_KEYS, Stretch};
use quorate_protocol::{ShardId, Unknown};
use std::task::{Context, Poll, Waker};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::{sync::Notify, sync::Semaphore, time::Instant};

/// A stream that has been sent nothing for this long gets an empty batch.
const BEAT: Duration = Duration::from_secs(1);
/// How often a stream asks for the decisions that a shard has put off.
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// What a stream asks of one shard at a time.
const QUERY_BYTES: (usize, usize) = (16 << 10, 512 << 10);
const QUERIES_PER_REQUEST: usize = 128;

/// Never used twice, so a list may go on naming a stream that has closed.
pub(super) type StreamId = u64;

/// The streams that follow each key, sorted.
#[derive(Default)]
pub(super) struct Followers {
    by_key: HashMap<PublicKey, Vec<StreamId>>,
    /// What was found under one count holds until the next.
    pub changes: u64,
}

impl Followers {
    pub fn add(&mut self, id: StreamId, keys: &[PublicKey]) {
        self.changes += 1;
        for key in keys {
            let streams = self.by_key.entry(*key).or_default();
            streams.insert(streams.partition_point(|it| *it < id), id);
        }
    }

    fn remove(&mut self, id: StreamId, keys: &[PublicKey]) {
        self.changes += 1;
        for key in keys {
            let streams = self.by_key.get_mut(key).expect("it was listed when it opened");
            streams.remove(streams.partition_point(|it| *it < id));
            if streams.is_empty() {
                self.by_key.remove(key);
            }
        }
    }

    pub fn keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.by_key.keys()
    }

    pub fn has(&self, key: &PublicKey) -> bool {
        self.by_key.contains_key(key)
    }

    /// Adds those of any of `keys`. Some may come twice.
    pub fn find<'a>(&self, keys: impl IntoIterator<Item = &'a PublicKey>, to: &mut Vec<StreamId>) {
        keys.into_iter().filter_map(|key| self.by_key.get(key)).for_each(|found| to.extend(found));
    }
}

/// Each shard that a stream is joining has a copy of its keys. This bounds them all, and further shards wait.
pub(super) struct JoiningKeys(pub Arc<Semaphore>);

impl Default for JoiningKeys {
    fn default() -> Self {
        Self(Semaphore::new(8 * MAX_INBOX_KEYS).into())
    }
}

#[derive(Default)]
pub(super) struct Mailboxes {
    pub joining_keys: JoiningKeys,
    by_id: HashMap<StreamId, Stream>,
    pub followers: Followers,
    last_id: StreamId,
    /// Counts notices, so that a stream which follows several of one's keys gets it once.
    last_post: u64,
    turn: Turn,
    claimant: Claimant,
    /// The stream that has the node's turn, so that its debts do not count.
    spared: Option<(StreamId, Ticket)>,
    probed_at: Option<Instant>,
    books: Books,
}

/// What a change to any stream may touch.
#[derive(Default)]
struct Books {
    bytes: usize,
    /// The credential's part of the node's memory for streams.
    most_bytes: usize,
    /// A stream asks for what it is owed while it holds less than this.
    window: usize,
    askers: HashMap<ShardId, Askers>,
    wakers: Vec<Waker>,
}

#[derive(Default)]
struct Askers {
    streams: VecDeque<StreamId>,
    has_work: Arc<Notify>,
}

struct Stream {
    mailbox: Mailbox,
    keys: Vec<PublicKey>,
    /// Sorted, or empty for all.
    shards: Vec<ShardId>,
    waker: Option<Waker>,
    reader: Reader,
    beat_at: Instant,
    /// Its debts at the last tick, and when they last differed.
    noted_debts: usize,
    moved_at: Instant,
    last_post: u64,
    may_rejoin: bool,
    /// Why it gets nothing more.
    ended: Option<&'static str>,
}

#[derive(PartialEq)]
enum Reader {
    /// It will take whatever comes as soon as it is woken.
    Waiting,
    /// Its connection is sending the last batch.
    Busy,
    /// Its letters were dropped, and nothing more is kept or fetched until it reads again.
    Stalled,
}

impl Stream {
    fn follows(&self, shard: ShardId) -> bool {
        self.ended.is_none()
            && (self.shards.is_empty() || self.shards.binary_search(&shard).is_ok())
    }

    /// It stands still while it is late for a batch, or its debts do not change.
    fn last_moved(&self) -> Instant {
        self.beat_at.min(self.moved_at)
    }

    fn change<T>(&mut self, books: &mut Books, change: impl FnOnce(&mut Mailbox) -> T) -> T {
        books.bytes -= self.mailbox.bytes();
        let result = change(&mut self.mailbox);
        books.bytes += self.mailbox.bytes();
        if self.mailbox.has_mail() || self.ended.is_some() {
            books.wakers.extend(self.waker.take());
        }
        result
    }

    fn ask_if_it_has_room(&mut self, id: StreamId, books: &mut Books) {
        if self.reader != Reader::Stalled && self.mailbox.letter_bytes() <= books.window {
            self.mailbox.begin_asking(|shard| {
                let askers = books.askers.entry(shard).or_default();
                askers.streams.push_back(id);
                askers.has_work.notify_one();
            });
        }
    }

    /// One that has stalled since it asked gives up its place in line, and asks anew when it reads.
    fn if_still_asking(&mut self, shard: ShardId) -> Option<&Self> {
        if self.reader == Reader::Stalled {
            self.mailbox.stop_asking(shard);
            return None;
        }
        self.ended.is_none().then_some(self)
    }

    fn end(&mut self, reason: &'static str, books: &mut Books) {
        self.ended.get_or_insert(reason);
        self.change(books, |mailbox| *mailbox = Mailbox::new(Form::Protobuf, &[]));
    }
}

impl Mailboxes {
    pub fn new(turn: Turn) -> Self {
        Self { turn, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn bytes(&self) -> usize {
        self.books.bytes
    }

    /// What counts against the credential's part.
    pub fn counted_bytes(&self) -> usize {
        let spared = self.spared.as_ref().and_then(|(id, _)| self.by_id.get(id));
        self.books.bytes - spared.map_or(0, |it| it.mailbox.debt_bytes())
    }

    pub fn set_most_bytes(&mut self, bytes: usize) {
        let even_part = bytes / 2 / self.len().max(1);
        (self.books.most_bytes, self.books.window) = (bytes, WINDOW_BYTES.min(even_part));
    }

    pub fn on_shard(&self, shard: ShardId) -> impl Iterator<Item = StreamId> {
        self.by_id.iter().filter(move |(_, it)| it.follows(shard)).map(|(id, _)| *id)
    }

    /// `shards` is sorted, or empty if `followed` is all of them.
    pub fn open(
        &mut self,
        keys: Vec<PublicKey>,
        shards: Vec<ShardId>,
        followed: &[ShardId],
        form: Form,
    ) -> StreamId {
        self.last_id += 1;
        self.followers.add(self.last_id, &keys);
        let stream = Stream {
            mailbox: Mailbox::new(form, followed),
            keys,
            shards,
            waker: None,
            reader: Reader::Busy,
            beat_at: Instant::now(),
            noted_debts: 0,
            moved_at: Instant::now(),
            last_post: 0,
            may_rejoin: false,
            ended: None,
        };
        self.by_id.insert(self.last_id, stream);
        self.last_id
    }

    /// Its reader understands [`Notice::Missed`](quorate_protocol::stream::Notice::Missed).
    pub fn let_rejoin(&mut self, id: StreamId) {
        self.by_id.entry(id).and_modify(|stream| stream.may_rejoin = true);
    }

    pub fn close(&mut self, id: StreamId) {
        let Some(Stream { keys, mailbox, .. }) = self.by_id.remove(&id) else { return };
        self.books.bytes -= mailbox.bytes();
        self.followers.remove(id, &keys);
    }

    /// Empty for a stream that has closed.
    pub fn keys_of(&self, id: StreamId) -> &[PublicKey] {
        self.by_id.get(&id).map_or(&[], |stream| &stream.keys)
    }

    fn change(&mut self, id: StreamId, change: impl FnOnce(&mut Mailbox)) {
        if let Some(stream) = self.by_id.get_mut(&id).filter(|it| it.ended.is_none()) {
            stream.change(&mut self.books, change);
            stream.ask_if_it_has_room(id, &mut self.books);
        }
    }

    pub fn post(&mut self, mut draft: Draft, to: &[StreamId]) {
        self.last_post += 1;
        let mut debt = Draft::new(draft.label, Carried::Nothing);
        for id in to {
            let Some(stream) = self.by_id.get_mut(id) else { continue };
            if std::mem::replace(&mut stream.last_post, self.last_post) != self.last_post
                && stream.follows(draft.label.shard)
            {
                if !draft.is_alarm {
                    let is_stalled = stream.reader == Reader::Stalled;
                    let draft = if is_stalled { &mut debt } else { &mut draft };
                    stream.change(&mut self.books, |mailbox| mailbox.post(draft));
                } else if !stream.change(&mut self.books, |it| it.post_alarm(&mut draft)) {
                    stream.end("this stream has missed an alarm", &mut self.books);
                }
                stream.ask_if_it_has_room(*id, &mut self.books);
            }
        }
    }

    pub fn note_joined(&mut self, id: StreamId, shard: ShardId) {
        self.change(id, |mailbox| mailbox.note_joined(shard));
    }

    /// It is told when a stream has something to ask of the shard.
    pub fn bell(&mut self, shard: ShardId) -> Arc<Notify> {
        self.books.askers.entry(shard).or_default().has_work.clone()
    }

    pub fn has_askers(&self, shard: ShardId) -> bool {
        self.books.askers.get(&shard).is_some_and(|it| !it.streams.is_empty())
    }

    /// Those of the streams that are first in line. Each keeps its place until [`Self::fill`].
    pub fn queries(&mut self, shard: ShardId) -> Vec<BacklogQuery> {
        let Some(askers) = self.books.askers.get_mut(&shard) else { return Vec::new() };
        let (mut queries, mut keys) = (Vec::new(), 0);
        while queries.len() < QUERIES_PER_REQUEST
            && keys < MAX_INBOX_KEYS
            && let Some(id) = askers.streams.get(queries.len())
        {
            let Some(stream) = self.by_id.get_mut(id).and_then(|it| it.if_still_asking(shard))
            else {
                askers.streams.remove(queries.len());
                continue;
            };
            let bytes = self.books.window / stream.mailbox.shards_in_arrears().max(1);
            let bytes = bytes.clamp(QUERY_BYTES.0, QUERY_BYTES.1) as u32;
            let committees = stream.mailbox.owed_by(shard);
            keys += stream.keys.len();
            queries.push(BacklogQuery { keys: stream.keys.clone(), committees, bytes });
        }
        queries
    }

    /// Takes the answer for the stream that is first in line.
    pub fn fill(&mut self, shard: ShardId, asked: &BacklogQuery, stretches: Vec<Stretch>) {
        if let Some(id) = self.books.askers.get_mut(&shard).and_then(|it| it.streams.pop_front())
            && self.by_id.get_mut(&id).and_then(|it| it.if_still_asking(shard)).is_some()
        {
            self.change(id, |mailbox| mailbox.fill(shard, &asked.committees, stretches));
        }
    }

    /// Brings them back within their memory, which loses no notice. A stream is ended only if its
    /// alarms and the mere names of the committees that owe it do not fit, and it is not the one that is spared.
    pub fn shed(&mut self) {
        self.spared = self.spared.take().filter(|(id, ticket)| self.keeps_turn(*id, ticket));
        if self.books.bytes <= self.books.most_bytes {
            return;
        }
        self.ask_for_turn();
        let spared = self.spared.as_ref().map(|(id, _)| *id);
        let (books, streams) = (&mut self.books, &mut self.by_id);
        let window = books.window;
        let is_hoarding =
            |it: &&mut Stream| it.reader == Reader::Busy && it.mailbox.letter_bytes() > window;
        for stream in streams.values_mut().filter(is_hoarding) {
            stream.change(books, Mailbox::drop_letters);
            stream.reader = Reader::Stalled;
        }
        let debts = |id: &StreamId, it: &Stream| {
            if Some(*id) == spared { 0 } else { it.mailbox.debt_bytes() }
        };
        let mut all: usize = streams.iter().map(|(id, it)| debts(id, it)).sum();
        while all > books.most_bytes
            && let Some((id, most)) = streams.iter_mut().max_by_key(|(id, it)| debts(id, it))
        {
            all -= debts(id, most);
            most.end("this credential's streams are behind in too many committees", books);
        }
    }

    fn needs_turn(&self, stream: &Stream) -> bool {
        stream.mailbox.debt_bytes() > self.books.most_bytes / 2
    }

    /// It does until it has caught up, since it may be the largest of a crowd up to the end.
    fn keeps_turn(&self, id: StreamId, ticket: &Ticket) -> bool {
        let Some(stream) = self.by_id.get(&id).filter(|it| it.ended.is_none()) else {
            return false;
        };
        if stream.mailbox.is_caught_up() && !self.needs_turn(stream) {
            ticket.note_caught_up();
            return false;
        }
        ticket.renew(stream.last_moved())
    }

    fn ask_for_turn(&mut self) {
        let needy = self.by_id.iter().filter(|(_, it)| self.needs_turn(it));
        if let Some((moved_at, id)) = needy.map(|(id, it)| (it.last_moved(), *id)).max()
            && let Some(ticket) = self.turn.take(&self.claimant, moved_at)
        {
            self.spared = Some((id, ticket));
        }
    }

    /// With a shard, only the streams that follow it.
    pub fn end_all(&mut self, shard: Option<ShardId>, reason: &'static str) {
        let streams =
            self.by_id.values_mut().filter(|it| shard.is_none_or(|only| it.follows(only)));
        streams.for_each(|stream| stream.end(reason, &mut self.books));
    }

    /// Each stream that has had any word from the shard rejoins it, or ends. Returns those that are left, oldest first.
    ///
    /// One that has not got over the last miss ends, since this node may be too slow ever to catch up.
    pub fn note_missed_news(&mut self, shard: ShardId) -> Vec<StreamId> {
        let streams = self.by_id.values_mut().filter(|it| it.follows(shard));
        for stream in streams.filter(|it| !it.mailbox.has_had_nothing_from(shard)) {
            if stream.may_rejoin && !stream.mailbox.is_rejoining(shard) {
                stream.change(&mut self.books, |mailbox| mailbox.rejoin(shard));
            } else {
                stream.end("the node has missed some of a shard's news", &mut self.books);
            }
        }
        self.books.askers.entry(shard).and_modify(|it| it.streams.clear());
        let mut untold = Vec::from_iter(self.on_shard(shard));
        untold.sort_unstable();
        untold
    }

    pub fn tick(&mut self, now: Instant) {
        let probes = self.probed_at.is_none_or(|at| at + PROBE_EVERY <= now);
        self.probed_at = probes.then_some(now).or(self.probed_at);
        for (id, stream) in &mut self.by_id {
            if probes && stream.mailbox.has_put_off() {
                stream.change(&mut self.books, Mailbox::probe);
                stream.ask_if_it_has_room(*id, &mut self.books);
            }
            let debts = stream.mailbox.debt_bytes();
            if std::mem::replace(&mut stream.noted_debts, debts) != debts {
                stream.moved_at = now;
            }
            self.books.wakers.extend(stream.waker.take_if(|_| stream.beat_at <= now));
        }
    }

    pub fn take_wakers(&mut self) -> Vec<Waker> {
        std::mem::take(&mut self.books.wakers)
    }

    pub fn poll(&mut self, id: StreamId, cx: &Context<'_>) -> Poll<Option<Result<Batch, Unknown>>> {
        let Some(stream) = self.by_id.get_mut(&id) else { return Poll::Ready(None) };
        if let Some(reason) = stream.ended {
            self.close(id);
            return Poll::Ready(Some(Err(Unknown::Disconnected { reason: reason.into() })));
        }
        let (batch, now) = (stream.change(&mut self.books, Mailbox::take_batch), Instant::now());
        let is_due = !batch.is_empty() || now >= stream.beat_at;
        stream.reader = if is_due { Reader::Busy } else { Reader::Waiting };
        stream.ask_if_it_has_room(id, &mut self.books);
        if !is_due {
            stream.waker = Some(cx.waker().clone());
            return Poll::Pending;
        }
        stream.beat_at = now + BEAT;
        Poll::Ready(Some(Ok(batch)))
    }
}

#[cfg(test)]
mod tests {
    use super::super::letter::Label;
    use super::*;
    use quorate_crypto::{Hash, SecretKey};
    use quorate_protocol::stream::{Notice, Owed};
    use quorate_protocol::{Config, Epoch, Member, Name};

    const SHARDS: ShardId = 20;

    fn committee(shard: ShardId) -> Name {
        format!("c{shard}").parse().unwrap()
    }

    fn answer(shard: ShardId, asked: &[BacklogQuery], mailboxes: &mut Mailboxes) {
        for query in asked {
            let config = Config::new(vec![Member::voter(Name::fleet(), query.keys[0])], 1);
            let epoch = Epoch::first(Hash::ZERO, committee(shard), config).unwrap();
            let notices = vec![(Owed::EPOCH, Notice::Epoch(epoch.into()))];
            mailboxes.fill(shard, query, vec![Stretch { notices, rest: Owed::NOTHING }]);
        }
    }

    #[test]
    fn a_stream_that_stalls_takes_nothing_from_the_shards_that_it_had_asked_until_it_reads() {
        let (mut mailboxes, shards) = (Mailboxes::default(), Vec::from_iter(0..SHARDS));
        let key = SecretKey::from_seed([1; 32]).public_key();
        let id = mailboxes.open(vec![key], Vec::new(), &shards, Form::Events);
        for shard in 0..SHARDS {
            let label = Label { shard, committee: committee(shard), owed: Owed::EPOCH };
            mailboxes.post(Draft::new(label, Carried::Nothing), &[id]);
            mailboxes.note_joined(id, shard);
        }
        let debts = mailboxes.bytes();
        (mailboxes.books.most_bytes, mailboxes.books.window) = (debts, 0);

        // Half of the shards have its query, and at the rest it is still in line.
        let under_way = Vec::from_iter((0..SHARDS / 2).map(|it| (it, mailboxes.queries(it))));
        for (shard, asked) in under_way {
            assert_eq!(asked.len(), 1);
            answer(shard, &asked, &mut mailboxes);
            mailboxes.shed();
            assert_eq!(mailboxes.bytes(), debts, "it holds the answer of shard {shard}");
        }
        assert!((0..SHARDS).all(|shard| mailboxes.queries(shard).is_empty()));

        let cx = Context::from_waker(Waker::noop());
        assert!(mailboxes.poll(id, &cx).is_ready());
        for shard in 0..SHARDS {
            answer(shard, &mailboxes.queries(shard), &mut mailboxes);
        }
        let Poll::Ready(Some(Ok(batch))) = mailboxes.poll(id, &cx) else { panic!("it has ended") };
        assert_eq!(batch.notices().count(), SHARDS as usize + 1, "each epoch, and `caught_up`");
        assert_eq!(mailboxes.bytes(), 0);
    }
}
