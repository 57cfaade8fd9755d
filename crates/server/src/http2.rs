//! One HTTP/2 connection and all its calls, in one task.
//!
//! hyper's server would hide what a client makes a node hold. It leaves a body's frames in h2, where one
//! byte keeps a whole read buffer alive and 9,000 small frames end the connection. Here they are moved at once to an
//! [`Inlet`], which is charged, and the client may send more only as the call takes from that.

use crate::gather::Gathering;
use crate::listener::{CALLS_PER_CONNECTION, IDLE_TIMEOUT, MAX_HEAD_BYTES};
use crate::meter::{Held, Meter, READ_BYTES};
use axum::body::{Body, HttpBody};
use axum::http::header::CONTENT_LENGTH;
use axum::http::{Method, Request, Response};
use bytes::Bytes;
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{FutureExt, StreamExt};
use h2::server::{Builder, SendResponse};
use h2::{FlowControl, Ping, PingPong, Reason, RecvStream, SendStream};
use http_body_util::BodyExt;
use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker, ready};
use std::{convert::Infallible, pin::pin, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{sleep, timeout};

/// What a client's first bytes are. No method of HTTP/1 starts so.
pub(crate) const PREFACE: &[u8] = b"PRI";
/// A client that reaches this queues its calls in silence, quick ones behind long waits. So it is told `not_admitted` first.
pub(crate) const MOST_STREAMS: u32 = 2 * CALLS_PER_CONNECTION;
/// A client answers a ping, so a quiet stream such as a health watch is not taken for idle.
const PING_INTERVAL: Duration = Duration::from_secs(20);
/// Untaken bytes on one stream. A connection may hold twice as many.
const WINDOW_BYTES: u32 = 2 << 20;
/// Streams that the node has reset. h2 keeps them for a while, where they cannot be charged.
const RESET_STREAMS: usize = 256;

/// After `closing` it takes no new call, and returns once the others have ended.
pub(crate) async fn serve<F: Future<Output = Response<Body>>>(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    meter: &Arc<Meter>,
    closing: impl Future<Output = ()>,
    dispatch: impl Fn(Request<Body>) -> F,
) -> Result<(), h2::Error> {
    let has_gathered = AtomicBool::new(false);
    let mut connection = Builder::new()
        .max_concurrent_streams(MOST_STREAMS)
        // Every call may pass its deadline while the node stands still.
        .max_pending_accept_reset_streams(MOST_STREAMS as usize)
        .max_concurrent_reset_streams(RESET_STREAMS)
        .max_local_error_reset_streams(Some(RESET_STREAMS))
        .max_header_list_size(MAX_HEAD_BYTES)
        .max_frame_size(READ_BYTES as u32)
        .initial_window_size(WINDOW_BYTES)
        .initial_connection_window_size(2 * WINDOW_BYTES)
        // It holds the frames of one read, and no more.
        .data_frame_budget(usize::MAX)
        .handshake(Gathering::new(socket, meter, &has_gathered))
        .await?;
    let pings = connection.ping_pong().expect("nothing else has taken them");
    let (mut closing, mut silent) = (pin!(closing.fuse()), pin!(until_silent(pings)));
    let mut calls = FuturesUnordered::new();
    poll_fn(|cx| {
        if closing.poll_unpin(cx).is_ready() {
            connection.graceful_shutdown();
        }
        while let Poll::Ready(accepted) = connection.poll_accept(cx) {
            let Some((call, reply)) = accepted.transpose()? else { return Poll::Ready(Ok(())) };
            calls.push(answer(call, reply, meter, &dispatch));
        }
        while let Poll::Ready(Some(_)) = calls.poll_next_unpin(cx) {}
        if has_gathered.load(Relaxed) {
            cx.waker().wake_by_ref();
        }
        silent.poll_unpin(cx).map(Err)
    })
    .await
}

async fn until_silent(mut pings: PingPong) -> h2::Error {
    loop {
        sleep(PING_INTERVAL).await;
        if timeout(IDLE_TIMEOUT - PING_INTERVAL, pings.ping(Ping::opaque())).await.is_err() {
            return Reason::CANCEL.into();
        }
    }
}

/// What has come of a request's body, and is not yet taken.
struct Inlet {
    bytes: Vec<u8>,
    held: Held,
    flow: FlowControl,
    end: Option<Result<(), h2::Error>>,
    taker: Option<Waker>,
}

fn lock(inlet: &Mutex<Inlet>) -> MutexGuard<'_, Inlet> {
    inlet.lock().expect("no holder of this lock panics")
}

impl Inlet {
    fn fill(&mut self, from: &mut RecvStream, meter: &Meter, cx: &mut Context<'_>) {
        let mut frames = 0;
        while self.end.is_none()
            && let Poll::Ready(frame) = from.poll_data(cx)
        {
            frames += 1;
            match frame.transpose() {
                Ok(Some(data)) => {
                    // That counts the frames that are still to be moved too.
                    self.bytes.reserve(self.flow.used_capacity().saturating_sub(self.bytes.len()));
                    self.bytes.extend_from_slice(&data)
                }
                end => self.end = Some(end.map(drop)),
            }
        }
        if frames > 0 {
            meter.note_frames(frames);
            self.held.set(self.bytes.capacity());
            // The call itself is polled next.
            self.taker
                .take()
                .filter(|it| !it.will_wake(cx.waker()))
                .into_iter()
                .for_each(Waker::wake);
        }
    }

    fn poll_take(&mut self, cx: &Context<'_>) -> Poll<Option<Result<Bytes, h2::Error>>> {
        if !self.bytes.is_empty() {
            let bytes = std::mem::take(&mut self.bytes);
            let released = self.flow.release_capacity(bytes.len());
            return Poll::Ready(Some(released.map(|()| self.held.take().with(bytes))));
        }
        let Some(end) = &mut self.end else {
            self.taker = Some(cx.waker().clone());
            return Poll::Pending;
        };
        Poll::Ready(std::mem::replace(end, Ok(())).err().map(Err))
    }
}

/// `dispatch` is called at once, so that the call is charged before the next is accepted.
fn answer<'a, F: Future<Output = Response<Body>> + 'a, D: Fn(Request<Body>) -> F>(
    call: Request<RecvStream>,
    reply: SendResponse<Bytes>,
    meter: &'a Arc<Meter>,
    dispatch: &D,
) -> impl Future<Output = Result<(), h2::Error>> + use<'a, F, D> {
    let (head, mut from) = call.into_parts();
    let (held, flow) = (meter.hold(0), from.flow_control().clone());
    let inlet =
        Arc::new(Mutex::new(Inlet { bytes: Vec::new(), held, flow, end: None, taker: None }));
    let (mut source, is_head) = (Some((from, Arc::downgrade(&inlet))), head.method == Method::HEAD);
    let body = Body::from_stream(stream::poll_fn(move |cx| lock(&inlet).poll_take(cx)));
    let mut responding =
        Box::pin(respond(dispatch(Request::from_parts(head, body)), reply, is_head));
    poll_fn(move |cx| {
        if let Some((from, inlet)) = &mut source {
            match inlet.upgrade() {
                Some(inlet) => lock(&inlet).fill(from, meter, cx),
                None => source = None,
            }
        }
        ready!(meter.poll_turn(cx));
        responding.poll_unpin(cx)
    })
}

async fn respond(
    response: impl Future<Output = Response<Body>>,
    mut reply: SendResponse<Bytes>,
    is_head: bool,
) -> Result<(), h2::Error> {
    let (mut head, mut body) =
        unless_reset(response, |cx| reply.poll_reset(cx)).await?.into_parts();
    if let Some(length) = body.size_hint().exact().filter(|length| *length > 0) {
        head.headers.insert(CONTENT_LENGTH, length.into());
    }
    let mut is_ended = is_head || body.is_end_stream();
    let mut stream = reply.send_response(Response::from_parts(head, ()), is_ended)?;
    while !is_ended {
        let frame = unless_reset(body.frame(), |cx| stream.poll_reset(cx)).await?;
        is_ended = frame.is_none() || body.is_end_stream();
        match frame.map(|frame| frame.map(|frame| frame.into_data())) {
            None => stream.send_data(Bytes::new(), true)?,
            Some(Ok(Ok(data))) => {
                until_room(&mut stream).await?;
                stream.send_data(data, is_ended)?;
            }
            Some(Ok(Err(last))) => {
                return stream.send_trailers(last.into_trailers().unwrap_or_default());
            }
            Some(Err(_)) => {
                stream.send_reset(Reason::INTERNAL_ERROR);
                break;
            }
        }
    }
    Ok(())
}

async fn unless_reset<T>(
    work: impl Future<Output = T>,
    mut poll_reset: impl FnMut(&mut Context<'_>) -> Poll<Result<Reason, h2::Error>>,
) -> Result<T, h2::Error> {
    let reset = poll_fn(|cx| poll_reset(cx).map(|it| Err::<Infallible, _>(h2::Error::from(it?))));
    tokio::select! {
        biased;
        Err(reset) = reset => Err(reset),
        done = work => Ok(done),
    }
}

/// A piece is sent whole once there is room for its first byte.
async fn until_room(stream: &mut SendStream<Bytes>) -> Result<(), h2::Error> {
    stream.reserve_capacity(1);
    while stream.capacity() == 0 {
        poll_fn(|cx| stream.poll_capacity(cx)).await.ok_or(Reason::CANCEL)??;
    }
    Ok(())
}
