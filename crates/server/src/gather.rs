//! Sends a message's frames in one write.
//!
//! h2 writes and flushes each frame by itself, and a write costs the kernel several times what copying a
//! frame does. A full frame is seldom a message's last, so it waits here for the next.
//! See `journal/speed/notices-receipts-and-writes.md`.

use crate::meter::{Held, Meter};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// What a frame holds at most, unless the client allows more.
const FULL_FRAME_BYTES: usize = 16 << 10;
/// Three full frames, and their heads.
const MOST_BYTES: usize = 49 << 10;

pub(super) struct Gathering<'a, S> {
    socket: S,
    meter: &'a Arc<Meter>,
    /// It has no memory while it is empty.
    unsent: Vec<u8>,
    /// Its charge, once it has outlasted a write.
    held: Option<Held>,
    /// The flush that follows a gathered frame does nothing.
    skips_flush: bool,
    /// Set from a gathered frame until the next write to the socket. The owner must then poll again.
    is_waiting: &'a AtomicBool,
}

impl<'a, S: AsyncWrite + Unpin> Gathering<'a, S> {
    pub fn new(socket: S, meter: &'a Arc<Meter>, is_waiting: &'a AtomicBool) -> Self {
        Self { socket, meter, unsent: Vec::new(), held: None, skips_flush: false, is_waiting }
    }

    /// Sends all that was gathered, and returns how much of `more` went with it.
    fn poll_send(&mut self, cx: &mut Context<'_>, more: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        self.is_waiting.store(false, Relaxed);
        self.skips_flush = false;
        while !self.unsent.is_empty() {
            let all = [&[IoSlice::new(&self.unsent)], more].concat();
            let Poll::Ready(sent) = Pin::new(&mut self.socket).poll_write_vectored(cx, &all)?
            else {
                self.held.get_or_insert_with(|| self.meter.hold(MOST_BYTES));
                return Poll::Pending;
            };
            if sent == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            if let Some(beyond) = sent.checked_sub(self.unsent.len()) {
                (self.unsent, self.held) = (Vec::new(), None);
                return Poll::Ready(Ok(beyond));
            }
            self.unsent.drain(..sent);
        }
        Poll::Ready(Ok(0))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Gathering<'_, S> {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let (this, length) = (self.get_mut(), pieces.iter().map(|it| it.len()).sum::<usize>());
        let is_full =
            length > FULL_FRAME_BYTES && pieces.iter().all(|it| it.len() <= FULL_FRAME_BYTES);
        if is_full && this.held.is_none() && this.unsent.len() + length <= MOST_BYTES {
            this.unsent.reserve_exact(MOST_BYTES - this.unsent.len());
            pieces.iter().for_each(|piece| this.unsent.extend_from_slice(piece));
            this.skips_flush = true;
            this.is_waiting.store(true, Relaxed);
            return Poll::Ready(Ok(length));
        }
        match ready!(this.poll_send(cx, pieces))? {
            0 => Pin::new(&mut this.socket).poll_write_vectored(cx, pieces),
            sent => Poll::Ready(Ok(sent)),
        }
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if std::mem::take(&mut self.skips_flush) {
            return Poll::Ready(Ok(()));
        }
        ready!(self.poll_send(cx, &[]))?;
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(cx, &[]))?;
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Gathering<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(cx, buffer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{account::Pool, room::Room, room::Yields};
    use axum::body::Body;
    use axum::http::{Request, Response};
    use bytes::Bytes;
    use futures_util::{StreamExt, stream};
    use std::sync::atomic::AtomicUsize;
    use tokio::io::DuplexStream;

    /// Counts its writes.
    struct Counted(DuplexStream, Arc<AtomicUsize>);

    impl AsyncRead for Counted {
        fn poll_read(
            mut self: Pin<&mut Self>,
            cx: &mut Context<'_>,
            buffer: &mut ReadBuf<'_>,
        ) -> Poll<io::Result<()>> {
            Pin::new(&mut self.0).poll_read(cx, buffer)
        }
    }

    impl AsyncWrite for Counted {
        fn poll_write(
            self: Pin<&mut Self>,
            cx: &mut Context<'_>,
            bytes: &[u8],
        ) -> Poll<io::Result<usize>> {
            self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
        }

        fn poll_write_vectored(
            mut self: Pin<&mut Self>,
            cx: &mut Context<'_>,
            pieces: &[IoSlice<'_>],
        ) -> Poll<io::Result<usize>> {
            let is_large = pieces.iter().any(|it| it.len() > 1000);
            self.1.fetch_add(is_large.into(), Relaxed);
            Pin::new(&mut self.0).poll_write_vectored(cx, pieces)
        }

        fn is_write_vectored(&self) -> bool {
            true
        }

        fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }

        fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
            Pin::new(&mut self.0).poll_shutdown(cx)
        }
    }

    /// The large writes that bring one message of a stream which then stays silent.
    async fn writes_of(length: usize, socket_bytes: usize, window: u32) -> usize {
        let message = Bytes::from_iter((0..length).map(|at| (at % 251) as u8));
        let ((near, far), writes) = (tokio::io::duplex(socket_bytes), Arc::default());
        let (socket, sent) = (Counted(far, Arc::clone(&writes)), message.clone());
        tokio::spawn(async move {
            let room = Room::new(Pool::Buffers, Yields::Largest, u32::MAX);
            let respond = |_| {
                let body = stream::iter([io::Result::Ok(sent.clone())]).chain(stream::pending());
                std::future::ready(Response::new(Body::from_stream(body)))
            };
            let meter = Meter::new(room.enter(None), &room);
            crate::http2::serve(socket, &meter, std::future::pending(), respond).await
        });
        let mut client = h2::client::Builder::new();
        client.initial_window_size(window).initial_connection_window_size(1 << 20);
        let (mut client, connection) = client.handshake::<_, Bytes>(near).await.unwrap();
        tokio::spawn(connection);
        let (began, call) = (tokio::time::Instant::now(), Request::get("http://node/").body(()));
        let response = client.send_request(call.unwrap(), true).unwrap().0;
        let (mut body, mut got) = (response.await.unwrap().into_body(), Vec::new());
        while got.len() < length {
            let piece = body.data().await.unwrap().unwrap();
            body.flow_control().release_capacity(piece.len()).unwrap();
            got.extend(piece);
        }
        assert!(got == message && began.elapsed().is_zero(), "{length} {socket_bytes} {window}");
        writes.load(Relaxed)
    }

    #[tokio::test(start_paused = true)]
    async fn four_frames_share_a_write() {
        for (length, writes) in [(16_384, 1), (20_000, 1), (60_000, 1), (100_000, 2)] {
            assert_eq!(writes_of(length, 1 << 20, 1 << 20).await, writes, "{length}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_frame_waits_for_a_timer_wherever_the_message_the_socket_or_the_window_ends() {
        for length in [1, 16_383, 16_384, 16_385, 32_768, 49_152, 65_536, 200_000] {
            for socket_bytes in [100, 16_393, 40_000, 1 << 20] {
                for window in [16_384, 32_768, 1 << 20] {
                    writes_of(length, socket_bytes, window).await;
                }
            }
        }
    }
}
