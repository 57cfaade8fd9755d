//! What each inbox stream has yet to be sent.

use crate::account::Account;
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use prost::Message;
use quorate_api::{Wire, pb};
use quorate_crypto::PublicKey;
use quorate_protocol::stream::Notice;
use quorate_protocol::{Name, Prefixes, ShardId, Unknown};
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use std::{collections::VecDeque, sync::Arc};
use tokio::time::Instant;

/// A stream that has been sent nothing for this long gets an empty batch.
const BEAT: Duration = Duration::from_secs(1);
/// A batch ends with the notice that takes it past this size.
const BATCH_BYTES: usize = 256 << 10;

/// Never used twice, so a list may go on naming a stream that has closed.
pub(super) type StreamId = u64;

#[derive(Clone, Copy)]
pub(crate) enum Form {
    Protobuf,
    /// Each notice is a server-sent event.
    Events,
}

impl Form {
    fn encode(self, notice: &Notice) -> Bytes {
        match self {
            Self::Protobuf => Wire::<pb::Notice>::to_wire(notice).encode_to_vec().into(),
            Self::Events => {
                let json = serde_json::to_string(notice).expect("notices have string keys only");
                format!("data: {json}\n\n").into()
            }
        }
    }
}

#[derive(Default)]
pub(super) struct Mailboxes {
    by_id: HashMap<StreamId, Mailbox>,
    by_key: HashMap<PublicKey, Vec<StreamId>>,
    last_id: StreamId,
    bytes: usize,
    /// Of unsent notices. Past this, the credential with most loses its fullest stream.
    most_bytes: usize,
    wakers: Vec<Waker>,
}

/// What a stream may be told of.
pub(super) struct Reach {
    pub account: Arc<Account>,
    pub scope: Prefixes,
    /// Sorted, or empty for all.
    pub shards: Vec<ShardId>,
}

impl Reach {
    fn has(&self, shard: ShardId) -> bool {
        self.shards.is_empty() || self.shards.binary_search(&shard).is_ok()
    }
}

struct Mailbox {
    unsent: VecDeque<Bytes>,
    bytes: usize,
    form: Form,
    waker: Option<Waker>,
    beat_at: Instant,
    /// Why it gets nothing more.
    ended: Option<&'static str>,
    keys: Vec<PublicKey>,
    reach: Reach,
    /// Shards that have yet to tell what was waiting.
    shards_behind: HashSet<ShardId>,
}

impl Mailbox {
    /// Returns the bytes that this frees.
    fn end(&mut self, reason: &'static str, wakers: &mut Vec<Waker>) -> usize {
        (self.unsent, self.ended) = (VecDeque::new(), Some(reason));
        wakers.extend(self.waker.take());
        std::mem::take(&mut self.bytes)
    }
}

impl Mailboxes {
    pub fn new(most_bytes: usize) -> Self {
        Self { most_bytes, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    /// Each with its credential.
    pub fn on_shard(&self, shard: ShardId) -> impl Iterator<Item = (StreamId, Name)> {
        let all = self.by_id.iter().filter(move |(_, mailbox)| mailbox.reach.has(shard));
        all.map(|(id, mailbox)| (*id, mailbox.reach.account.name))
    }

    pub fn open(
        &mut self,
        keys: Vec<PublicKey>,
        reach: Reach,
        form: Form,
        shards: &[ShardId],
    ) -> StreamId {
        self.last_id += 1;
        keys.iter().for_each(|key| self.by_key.entry(*key).or_default().push(self.last_id));
        let mailbox = Mailbox {
            unsent: VecDeque::new(),
            bytes: 0,
            form,
            waker: None,
            beat_at: Instant::now(),
            ended: None,
            keys,
            reach,
            shards_behind: shards.iter().copied().collect(),
        };
        self.by_id.insert(self.last_id, mailbox);
        self.last_id
    }

    pub fn close(&mut self, id: StreamId) {
        let Some(Mailbox { keys, bytes, .. }) = self.by_id.remove(&id) else { return };
        self.bytes -= bytes;
        for key in keys {
            let streams = self.by_key.get_mut(&key).expect("it was listed when it opened");
            streams.retain(|each| *each != id);
            if streams.is_empty() {
                self.by_key.remove(&key);
            }
        }
    }

    /// Empty for a stream that has closed.
    pub fn keys_of(&self, id: StreamId) -> &[PublicKey] {
        self.by_id.get(&id).map_or(&[], |mailbox| &mailbox.keys)
    }

    /// The streams that follow any of `keys` and may read `committee`, sorted.
    pub fn following<'a>(
        &self,
        keys: impl IntoIterator<Item = &'a PublicKey>,
        shard: ShardId,
        committee: &Name,
    ) -> Vec<StreamId> {
        let all = keys.into_iter().filter_map(|key| self.by_key.get(key)).flatten().copied();
        let mut streams = Vec::from_iter(all.filter(|id| {
            let reach = &self.by_id[id].reach;
            reach.has(shard) && reach.scope.covers(committee)
        }));
        streams.sort_unstable();
        streams.dedup();
        streams
    }

    /// Returns whether any of them is still open.
    pub fn post(&mut self, notice: &Notice, to: impl IntoIterator<Item = StreamId>) -> bool {
        let mut encoded = [None, None];
        for id in to {
            let Some(mailbox) = self.by_id.get_mut(&id).filter(|it| it.ended.is_none()) else {
                continue;
            };
            let form = mailbox.form;
            let bytes: &Bytes = encoded[form as usize].get_or_insert_with(|| form.encode(notice));
            mailbox.bytes += bytes.len();
            self.bytes += bytes.len();
            mailbox.unsent.push_back(bytes.clone());
            self.wakers.extend(mailbox.waker.take());
        }
        while self.bytes > self.most_bytes {
            let mut held = HashMap::<Name, usize>::default();
            for mailbox in self.by_id.values() {
                *held.entry(mailbox.reach.account.name).or_default() += mailbox.bytes;
            }
            let fullest =
                self.by_id.values_mut().max_by_key(|it| (held[&it.reach.account.name], it.bytes));
            let fullest = fullest.expect("what is unsent lies in a mailbox");
            fullest.reach.account.waste(fullest.bytes);
            self.bytes -= fullest.end("this client reads its inbox too slowly", &mut self.wakers);
        }
        encoded != [None, None]
    }

    /// A shard has told a stream what was waiting.
    pub fn note_joined(&mut self, id: StreamId, shard: ShardId) {
        let Some(Mailbox { shards_behind, .. }) = self.by_id.get_mut(&id) else { return };
        if shards_behind.remove(&shard) && shards_behind.is_empty() {
            shards_behind.shrink_to_fit();
            self.post(&Notice::CaughtUp {}, [id]);
        }
    }

    /// With a shard, only the streams that follow it.
    pub fn end_all(&mut self, shard: Option<ShardId>, reason: &'static str) {
        for mailbox in
            self.by_id.values_mut().filter(|it| shard.is_none_or(|only| it.reach.has(only)))
        {
            self.bytes -= mailbox.end(reason, &mut self.wakers);
        }
    }

    pub fn tick(&mut self, now: Instant) {
        let quiet = self.by_id.values_mut().filter(|mailbox| mailbox.beat_at <= now);
        self.wakers.extend(quiet.filter_map(|mailbox| mailbox.waker.take()));
    }

    pub fn take_wakers(&mut self) -> Vec<Waker> {
        std::mem::take(&mut self.wakers)
    }

    pub fn poll(
        &mut self,
        id: StreamId,
        cx: &Context<'_>,
    ) -> Poll<Option<Result<Vec<Bytes>, Unknown>>> {
        let Some(mailbox) = self.by_id.get_mut(&id) else { return Poll::Ready(None) };
        if let Some(reason) = mailbox.ended {
            self.close(id);
            return Poll::Ready(Some(Err(Unknown::Disconnected { reason: reason.into() })));
        }
        let now = Instant::now();
        if mailbox.unsent.is_empty() && now < mailbox.beat_at {
            mailbox.waker = Some(cx.waker().clone());
            return Poll::Pending;
        }
        let (mut batch, mut bytes) = (Vec::with_capacity(mailbox.unsent.len().min(256)), 0);
        while let Some(notice) = mailbox.unsent.pop_front_if(|_| bytes < BATCH_BYTES) {
            bytes += notice.len();
            batch.push(notice);
        }
        mailbox.beat_at = now + BEAT;
        mailbox.bytes -= bytes;
        self.bytes -= bytes;
        Poll::Ready(Some(Ok(batch)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_credential_with_most_unsent_loses_a_stream_though_each_of_its_streams_is_smaller() {
        let size = Form::Events.encode(&Notice::CaughtUp {}).len();
        let mut mailboxes = Mailboxes::new(10 * size);
        let mut open = |name: &str| {
            let account = Account::new(name.parse().unwrap(), Arc::default());
            let reach = Reach { account, scope: Prefixes::ALL, shards: Vec::new() };
            mailboxes.open(Vec::new(), reach, Form::Events, &[])
        };
        let (honest, many) = (open("honest"), [(); 20].map(|()| open("many")));
        mailboxes.post(&Notice::CaughtUp {}, [honest; 3].into_iter().chain(many));
        let ended = |id: &StreamId| mailboxes.by_id[id].ended.is_some();
        assert_eq!((ended(&honest), many.into_iter().filter(ended).count()), (false, 13));
    }
}
