//! The memory that a connection holds inside the HTTP and gRPC libraries, which count none of it.
//!
//! It is measured from outside: bytes that were read from the socket and that no call has taken,
//! the largest message of each gRPC stream, whose buffer the decoder keeps, and pieces of replies
//! that are not yet sent. A connection that loses its share of the room for these is closed.

use crate::apart::Apart;
use crate::credential::Grant;
use crate::room::{Job, Room, Share};
use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body_util::BodyExt;
use quorate_protocol::Refusal;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep_until};

/// The room is shared between threads, so it hears of changes in steps of this size. A connection's
/// first step is paid for by its place.
const STEP_BYTES: usize = 32 << 10;
/// What may have come on the wire with a piece of a body: its frame's head, a ping, a window update.
const FRAMING_BYTES: usize = 64;
/// What an HTTP/2 stream and its task hold.
const CALL_BYTES: usize = 4 << 10;

pub(crate) struct Meter {
    place: Arc<Share>,
    buffers: Arc<Share>,
    /// The most that flow control lets a client send ahead.
    window: usize,
    /// Whether its credential was wasteful at the last read.
    is_wasteful: Arc<AtomicBool>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    grant: Option<Arc<Grant>>,
    calls: usize,
    untaken: usize,
    held: usize,
    /// What the room was last told.
    charged: usize,
}

#[derive(Clone)]
pub(crate) struct Executor {
    apart: Apart,
    is_apart: Arc<AtomicBool>,
}

impl Executor {
    pub fn run<F>(&self, task: F) -> impl Future<Output = ()> + use<F>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let Self { apart, is_apart } = self.clone();
        apart.run(task, move || is_apart.load(Relaxed))
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Executor {
    fn execute(&self, task: F) {
        tokio::spawn(self.run(task));
    }
}

/// Bytes that stay charged to a connection until this is dropped.
struct Held(Arc<Meter>, usize);

/// One allowed call, which lasts as long as its response's body.
pub(crate) struct Call {
    meter: Arc<Meter>,
    job: Job,
}

impl Meter {
    pub fn new(place: Arc<Share>, buffers: &Arc<Room>, window: usize) -> Arc<Self> {
        let (is_wasteful, state) = Default::default();
        Arc::new(Self { place, buffers: buffers.enter(None), window, is_wasteful, state })
    }

    /// Runs the connection's tasks on its front, or `apart` while its credential is wasteful.
    pub fn executor(&self, apart: &Apart) -> Executor {
        Executor { apart: apart.clone(), is_apart: self.is_wasteful.clone() }
    }

    /// Returns, with the reason, once the connection must close.
    pub async fn evicted(&self) -> &'static str {
        tokio::select! {
            () = self.place.evicted() => "its place was needed",
            () = self.buffers.evicted() => "its buffers held too much",
        }
    }

    /// That of its latest allowed call.
    pub fn grant(&self) -> Option<Arc<Grant>> {
        self.lock().grant.clone()
    }

    /// The connection is charged to the credential of its latest call.
    pub fn begin_call(self: &Arc<Self>, grant: &Arc<Grant>) -> Result<Call, Refusal> {
        let mut state = self.lock();
        if !state.grant.as_ref().is_some_and(|it| Arc::ptr_eq(&it.account, &grant.account)) {
            grant.account.check_new_connection(&grant.terms.quota)?;
            self.place.charge_to(&grant.account);
            self.buffers.charge_to(&grant.account);
        }
        state.grant = Some(grant.clone());
        state.calls += 1;
        // Its head has been parsed. Counting that exactly is not worth a second parse.
        state.untaken = state.untaken.saturating_sub(CALL_BYTES);
        self.settle(&mut state);
        Ok(Call { meter: self.clone(), job: self.place.begin_job() })
    }

    fn hold(self: &Arc<Self>, bytes: usize) -> Held {
        self.update(|state| state.held += bytes);
        Held(self.clone(), bytes)
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.lock();
        change(&mut state);
        self.settle(&mut state);
    }

    fn settle(&self, state: &mut State) {
        let bytes = state.calls * CALL_BYTES + state.untaken + state.held;
        let due = bytes / STEP_BYTES * STEP_BYTES;
        let before = std::mem::replace(&mut state.charged, due);
        if due < before {
            self.buffers.shrink(before - due);
        } else if due > before {
            // Requests stop at the quota, so only what bypasses them can take it to twice that.
            let is_allowed = |grant: &Arc<Grant>| {
                let most = grant.terms.quota.memory_mib.map(|mib| (mib.get() as usize) << 21);
                most.is_none_or(|most| grant.account.bytes() <= most)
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

impl Call {
    /// How many calls the connection had when this one began, itself included.
    pub fn rank(&self) -> u32 {
        self.job.rank
    }

    pub fn request(&self, body: Body, is_grpc: bool) -> Body {
        let (mut messages, mut buffer) = (Messages::default(), self.meter.hold(0));
        let size = body.size_hint();
        let frames = body.map_frame(move |frame| {
            let data = frame.data_ref().map_or(&[][..], |data| data);
            let grown = if is_grpc { messages.pass(data).saturating_sub(buffer.1) } else { 0 };
            buffer.1 += grown;
            buffer.0.update(|state| {
                state.untaken = state.untaken.saturating_sub(data.len() + FRAMING_BYTES);
                state.held += grown;
            });
            frame
        });
        Body::new(Sized(frames, size))
    }

    pub fn response(self, body: Body) -> Body {
        // A body of one piece is in memory already, however long the client keeps it from being polled.
        let size = body.size_hint();
        let mut whole = size.exact().map(|bytes| self.meter.hold(bytes as usize));
        let frames = body.map_frame(move |frame| {
            frame.map_data(|bytes| {
                let _held = whole.take().unwrap_or_else(|| self.meter.hold(bytes.len()));
                Bytes::from_owner(Unsent { bytes, _held })
            })
        });
        Body::new(Sized(frames, size))
    }
}

/// `map_frame` forgets a body's length, which HTTP/1 sends, and by which a large one is refused unread.
struct Sized<B>(B, hyper::body::SizeHint);

impl<B: HttpBody + Unpin> HttpBody for Sized<B> {
    type Data = B::Data;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<hyper::body::Frame<B::Data>, B::Error>>> {
        Pin::new(&mut self.0).poll_frame(cx)
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn size_hint(&self) -> hyper::body::SizeHint {
        self.1
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.meter.update(|state| {
            state.calls -= 1;
            if state.calls == 0 {
                state.untaken = 0;
            }
        });
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.0.update(|state| state.held -= self.1);
    }
}

struct Unsent {
    bytes: Bytes,
    _held: Held,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Follows the messages of a gRPC stream. Each is a flag, a length in four bytes, and that many.
#[derive(Default)]
struct Messages {
    /// Bytes of the present message so far, its head included.
    seen: usize,
    length: usize,
}

impl Messages {
    const HEAD_BYTES: usize = 5;

    /// Returns the most that had arrived of any one message that `data` touches.
    fn pass(&mut self, mut data: &[u8]) -> usize {
        let mut largest = 0;
        while let Some(&byte) = data.first() {
            let mut taken = 1;
            match self.seen {
                0 => self.length = 0,
                1..Self::HEAD_BYTES => self.length = self.length << 8 | usize::from(byte),
                _ => taken = data.len().min(Self::HEAD_BYTES + self.length - self.seen),
            }
            data = &data[taken..];
            self.seen += taken;
            largest = largest.max(self.seen);
            if self.seen == Self::HEAD_BYTES + self.length {
                self.seen = 0;
            }
        }
        largest
    }
}

/// A socket whose reads are counted, and paused while its credential is.
pub(crate) struct Metered<S>(S, Arc<Meter>, Option<Pin<Box<Sleep>>>);

impl<S> Metered<S> {
    pub fn new(socket: S, meter: Arc<Meter>) -> Self {
        Self(socket, meter, None)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Metered<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // One read follows every pause, so that no connection starves behind its credential's others.
        if let Some(pause) = &mut self.2 {
            ready!(pause.as_mut().poll(cx));
            self.2 = None;
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.0).poll_read(cx, buffer))?;
        let (read, meter) = (buffer.filled().len() - before, &self.1);
        let mut paused_until = None;
        meter.update(|state| {
            state.untaken = meter.window.min(state.untaken + read);
            if let Some(grant) = &state.grant {
                paused_until = grant.account.paused_until();
                meter.is_wasteful.store(grant.account.is_wasteful(), Relaxed);
            }
        });
        self.2 = paused_until.map(|until| Box::pin(sleep_until(until)));
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Metered<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(cx, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_message_is_found_however_the_stream_is_cut() {
        let message =
            |length: u32| [&[0][..], &length.to_be_bytes(), &vec![9; length as usize]].concat();
        let stream = [3, 0, 700, 0, 0, 256, 1].map(message).concat();
        for cut in [1, 2, 5, 7, 300, 10_000] {
            let mut messages = Messages::default();
            assert_eq!(stream.chunks(cut).map(|it| messages.pass(it)).max(), Some(705), "{cut}");
            assert_eq!(messages.seen, 0);
        }
    }
}
