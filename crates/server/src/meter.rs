//! What a connection holds and does, charged before any of it is decoded: to its credential, or else to the strangers.
//!
//! Our own buffers are [`Held`]. Those of the HTTP libraries are reckoned from what goes in and out.
//! A connection that loses its share of the room for all these is closed.

use crate::account::{Allowance, Quota};
use crate::credential::Grant;
use crate::http2::MOST_STREAMS;
use crate::room::{Job, Room, Share};
use crate::turn::SLICE;
use axum::body::{Body, HttpBody};
use axum::http::Request;
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use quorate_flow::Asker;
use quorate_planted::planted;
use std::pin::{Pin, pin};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};
use std::{future::poll_fn, mem};

/// The room is shared between threads, so it hears of changes in steps of this size. A connection's
/// first step is paid for by its place.
const STEP_BYTES: usize = 32 << 10;
/// A connection that holds no more is never closed for its credential's quota, which a thief may have used up.
/// A stop or a veto needs less, even with the largest payload.
const MODEST_BYTES: usize = 512 << 10;
/// What a connection reads in one turn. Twelve bytes can be a call.
pub(crate) const READ_BYTES: usize = 64 << 10;
const STRANGER_READ_BYTES: usize = 1 << 10;
/// A call's stream, futures and mailbox.
const CALL_BYTES: usize = 6 << 10;
/// An entry in a map of headers.
const HEADER_BYTES: usize = 128;
/// A place in h2's tables of streams and frames, which never shrink.
const SLOT_BYTES: usize = 384;
/// What HTTP and TLS keep of their output while the socket is full.
const BLOCKED_BYTES: usize = 96 << 10;

pub(crate) struct Meter {
    place: Arc<Share>,
    buffers: Arc<Share>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    grant: Option<Arc<Grant>>,
    /// Those of its earlier calls, as behind a proxy.
    other_grants: Vec<Arc<Grant>>,
    held: usize,
    /// Each [`Held`] has one.
    slots: usize,
    most_slots: usize,
    /// The most that a read has been offered, which the libraries keep.
    read_buffer: usize,
    /// All that it sent before it showed a credential.
    unvouched: usize,
    /// Calls that have ended since all output was last written. Their heads may be part of the rest.
    ended: usize,
    is_blocked: bool,
    /// What the room was last told.
    charged: usize,
    turn: Turn,
    /// Since when every turn has ended with input left over.
    behind_since: Option<Instant>,
    allowance: Allowance,
    asker: Asker,
}

/// One poll of the connection.
#[derive(Default)]
struct Turn {
    /// It is counted from the first step of a call, so one is always taken.
    ends: Option<Instant>,
    may_read: usize,
    frames: usize,
    was_cut_short: bool,
}

tokio::task_local!(static CURRENT: Connection);

/// A connection, which may have closed. The node's own requests come from one that has.
#[derive(Clone, Default)]
pub(crate) struct Connection(Weak<Meter>);

impl Connection {
    /// The one that the caller serves.
    pub fn current() -> Self {
        CURRENT.try_get().unwrap_or_default()
    }

    /// No other has the same while this value lasts.
    pub fn id(&self) -> usize {
        self.0.as_ptr().addr()
    }

    pub fn is_closed(&self) -> bool {
        self.0.strong_count() == 0
    }

    /// For how long the node has not got to the end of what the client has sent. That backlog lies in
    /// the socket, where no queue of the node shows it.
    pub fn unread_for(&self, now: Instant) -> Duration {
        let since = self.0.upgrade().and_then(|meter| meter.lock().behind_since);
        since.map_or(Duration::ZERO, |since| now.saturating_duration_since(since))
    }

    /// See [`Asker::is_modest`].
    pub fn is_modest(&self, now: Instant) -> bool {
        self.0.upgrade().is_some_and(|meter| meter.lock().asker.is_modest(now))
    }

    /// See [`Allowance::take`].
    pub fn take_allowance(&self, quota: &Quota, has_passed: bool) -> bool {
        self.0.upgrade().is_some_and(|meter| meter.lock().allowance.take(quota, has_passed))
    }

    pub fn hold(&self, bytes: usize) -> Option<Held> {
        Some(self.0.upgrade()?.hold(bytes))
    }
}

/// Bytes that stay charged to a connection until this is dropped.
pub(crate) struct Held(Arc<Meter>, usize);

/// One call, allowed or not, which lasts as long as its response's body.
pub(crate) struct Call {
    held: Held,
    job: Option<Job>,
    grant: Option<Arc<Grant>>,
}

impl Meter {
    pub fn new(place: Arc<Share>, buffers: &Arc<Room>) -> Arc<Self> {
        Arc::new(Self { place, buffers: buffers.enter(None), state: Mutex::default() })
    }

    /// Returns, with the reason, once the connection must close.
    pub async fn evicted(&self) -> &'static str {
        let why = tokio::select! {
            () = self.place.evicted() => "its place was needed",
            () = self.buffers.evicted() => "its buffers held too much",
        };
        self.grant().inspect(|it| it.account.note_eviction());
        why
    }

    /// That of its latest allowed call.
    pub fn grant(&self) -> Option<Arc<Grant>> {
        self.lock().grant.clone()
    }

    /// Whether it has shown a token, and every one that it has shown is withdrawn.
    pub fn is_revoked(&self) -> bool {
        let State { grant, other_grants, .. } = &*self.lock();
        grant.is_some() && grant.iter().chain(other_grants).all(|it| it.is_revoked())
    }

    /// Makes each poll of `connection` a turn. It reads more only once its calls have dealt with the last.
    pub async fn count<T>(self: Arc<Self>, connection: impl Future<Output = T>) -> T {
        let mut connection = pin!(CURRENT.scope(Connection(Arc::downgrade(&self)), connection));
        poll_fn(|cx| {
            let mut state = self.lock();
            let may_read = match state.grant {
                _ if state.turn.was_cut_short => 0,
                Some(_) => READ_BYTES,
                None => STRANGER_READ_BYTES,
            };
            state.turn = Turn { may_read, ..Turn::default() };
            let ended = state.ended;
            drop(state);
            let polled = connection.as_mut().poll(cx);
            self.update(|state| {
                state.ended -= if state.is_blocked { 0 } else { ended };
                let has_more = state.turn.was_cut_short || state.turn.may_read == 0;
                state.behind_since =
                    has_more.then(|| state.behind_since.unwrap_or_else(Instant::now));
            });
            polled
        })
        .await
    }

    /// Whatever may loop asks this first. It is pending, and asks to be polled again, if the turn is over.
    pub fn poll_turn(&self, cx: &Context<'_>) -> Poll<()> {
        let (turn, now) = (&mut self.lock().turn, Instant::now());
        if now < *turn.ends.get_or_insert(now + SLICE) {
            return Poll::Ready(());
        }
        turn.was_cut_short = true;
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    /// How much more it may read in this turn.
    pub fn may_read(&self) -> usize {
        self.lock().turn.may_read
    }

    pub fn note_read(&self, read: usize, buffer: usize) {
        self.update(|state| {
            state.turn.may_read -= read;
            state.read_buffer = state.read_buffer.max(buffer);
            state.unvouched = if state.grant.is_none() { state.unvouched + read } else { 0 };
        });
    }

    /// Whether the last write found the socket full.
    pub fn note_write(&self, is_blocked: bool) {
        self.lock().is_blocked = is_blocked;
    }

    /// So many lay in h2 during this turn.
    pub fn note_frames(&self, frames: usize) {
        self.lock().turn.frames += frames;
    }

    pub fn begin_call<B>(self: &Arc<Self>, call: &Request<B>) -> Call {
        let headers = call.headers().iter();
        let head = headers.map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len());
        let target = call.uri().path_and_query().map_or(0, |it| it.as_str().len());
        let held = self.hold(CALL_BYTES + target + head.sum::<usize>());
        Call { held, job: None, grant: None }
    }

    pub fn hold(self: &Arc<Self>, bytes: usize) -> Held {
        self.update(|state| (state.held, state.slots) = (state.held + bytes, state.slots + 1));
        Held(self.clone(), bytes)
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.lock();
        change(&mut state);
        state.most_slots = state.most_slots.max(state.slots + state.ended + state.turn.frames);
        let due = state.bytes() / STEP_BYTES * STEP_BYTES;
        let before = mem::replace(&mut state.charged, due);
        if due < before {
            self.buffers.shrink(before - due);
        } else if due > before {
            // Most requests stop at the quota, so only buffers and what serves a removal can take it to twice that.
            let is_allowed = |grant: &Arc<Grant>| {
                let most = grant.terms.quota.memory_mib.map(|mib| (mib.get() as usize) << 21);
                due <= MODEST_BYTES && !planted!("quota-closes-a-stoppers-connection")
                    || most.is_none_or(|most| grant.account.bytes() <= most)
            };
            if !(self.buffers.grow(due - before) && state.grant.as_ref().is_none_or(is_allowed)) {
                self.buffers.evict();
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of this lock panics")
    }
}

impl State {
    fn bytes(&self) -> usize {
        let output = self.ended * CALL_BYTES / 2 + usize::from(self.is_blocked) * BLOCKED_BYTES;
        self.held + self.most_slots * SLOT_BYTES + self.read_buffer + self.unvouched + output
    }
}

impl Held {
    pub fn set(&mut self, bytes: usize) {
        let before = mem::replace(&mut self.1, bytes);
        self.0.update(|state| state.held = state.held - before + bytes);
    }

    /// Moves the charge to a new holder.
    pub fn take(&mut self) -> Self {
        let mut taken = self.0.hold(0);
        mem::swap(&mut taken.1, &mut self.1);
        taken
    }

    /// The charge lasts as long as any slice of the bytes.
    pub fn with(self, bytes: impl AsRef<[u8]> + Send + 'static) -> Bytes {
        struct Charged<B>(B, #[expect(dead_code, reason = "it is kept to be dropped")] Held);
        impl<B: AsRef<[u8]>> AsRef<[u8]> for Charged<B> {
            fn as_ref(&self) -> &[u8] {
                self.0.as_ref()
            }
        }
        Bytes::from_owner(Charged(bytes, self))
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.0.update(|state| (state.held, state.slots) = (state.held - self.1, state.slots - 1));
    }
}

impl Call {
    /// The connection is charged to the credential of its latest allowed call, and only those keep its place.
    /// Returns how many of them it has.
    pub fn allow(&mut self, grant: &Arc<Grant>) -> u32 {
        let meter = &self.held.0;
        let mut state = meter.lock();
        if !state.grant.as_ref().is_some_and(|it| Arc::ptr_eq(&it.account, &grant.account)) {
            meter.place.charge_to(&grant.account);
            meter.buffers.charge_to(&grant.account);
            if let Some(most) = grant.terms.quota.connections {
                let evicted = meter.place.keep_within(most.get() as usize);
                grant.account.over_quota.fetch_add(evicted, Relaxed);
            }
            if state.grant.is_none() && grant.account.was_lately_evicted() {
                state.allowance.give_start(&grant.terms.quota);
            }
        }
        if let Some(other) = state.grant.replace(grant.clone()).filter(|it| !Arc::ptr_eq(it, grant))
        {
            state.other_grants.retain(|it| !it.is_revoked() && !Arc::ptr_eq(it, grant));
            state.other_grants.push(other);
        }
        self.grant = Some(grant.clone());
        self.job.insert(meter.place.begin_job()).rank
    }

    pub fn response(self, body: Body) -> Body {
        // A body of one piece is in memory already, however long the client keeps it from being polled.
        let whole = body.size_hint().exact().map(|bytes| self.held.0.hold(bytes as usize));
        Body::new(Response { body, whole, call: self })
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let mut state = self.held.0.lock();
        state.ended = (state.ended + 1).min(MOST_STREAMS as usize);
    }
}

/// Each piece is charged until it is written. None follows the withdrawal of the call's token.
struct Response {
    body: Body,
    whole: Option<Held>,
    call: Call,
}

impl HttpBody for Response {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let Self { body, whole, call: Call { held: Held(meter, _), grant, .. } } = &mut *self;
        if grant.as_ref().is_some_and(|it| it.is_revoked()) {
            return Poll::Ready(Some(Err(axum::Error::new("its credential has changed"))));
        }
        ready!(meter.poll_turn(cx));
        let charge = |it: Bytes| whole.take().unwrap_or_else(|| meter.hold(it.len())).with(it);
        Pin::new(body).poll_frame(cx).map_ok(|frame| frame.map_data(charge))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{account::Pool, room::Yields};

    #[tokio::test]
    async fn input_counts_as_unread_from_the_first_turn_that_left_some_until_one_leaves_none() {
        let room = Room::new(Pool::Buffers, Yields::Largest, u32::MAX);
        let meter = Meter::new(room.enter(None), &room);
        let turns = async {
            let mut seen = Vec::new();
            for reads_all_it_may in [false, true, true, false, false] {
                seen.push(meter.lock().behind_since);
                let later = Instant::now() + SLICE;
                let is_behind = Connection::current().unread_for(later) >= SLICE;
                assert_eq!(is_behind, meter.lock().behind_since.is_some());
                meter.note_read(if reads_all_it_may { meter.may_read() } else { 1 }, 0);
                tokio::task::yield_now().await;
            }
            seen
        };
        let seen = meter.clone().count(turns).await;
        assert!(seen[2].is_some());
        assert_eq!(seen, [None, None, seen[2], seen[2], None]);
    }
}
