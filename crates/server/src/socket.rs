//! A client's socket, which tells its [`Meter`] what passes, and is read only as far as that allows.

use crate::meter::Meter;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep_until};

pub(crate) struct Metered<S> {
    socket: S,
    meter: Arc<Meter>,
    /// What was read to tell the protocol, and is read again.
    first: Vec<u8>,
    /// While its credential is paused for waste.
    pause: Option<Pin<Box<Sleep>>>,
}

impl<S: AsyncRead + Unpin> Metered<S> {
    pub fn new(socket: S, meter: Arc<Meter>) -> Self {
        Self { socket, meter, first: Vec::new(), pause: None }
    }

    pub async fn starts_with(&mut self, bytes: &[u8]) -> io::Result<bool> {
        self.first = vec![0; bytes.len()];
        self.socket.read_exact(&mut self.first).await?;
        Ok(self.first == bytes)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Metered<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, meter, first, pause } = &mut *self;
        if !first.is_empty() {
            buffer.put_slice(first.drain(..first.len().min(buffer.remaining())).as_slice());
            return Poll::Ready(Ok(()));
        }
        // One read follows every pause, so that no connection starves behind its credential's others.
        if let Some(sleep) = pause {
            ready!(sleep.as_mut().poll(cx));
            *pause = None;
        }
        let (offered, may_read) = (buffer.remaining(), meter.may_read());
        if may_read == 0 {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        ready!(Pin::new(&mut socket.take(may_read as u64)).poll_read(cx, buffer))?;
        meter.note_read(offered - buffer.remaining(), offered);
        let until = meter.grant().and_then(|grant| grant.account.paused_until());
        *pause = until.map(|until| Box::pin(sleep_until(until)));
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> Metered<S> {
    fn write<T>(&mut self, write: impl FnOnce(Pin<&mut S>) -> Poll<T>) -> Poll<T> {
        let polled = write(Pin::new(&mut self.socket));
        self.meter.note_write(polled.is_pending());
        polled
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Metered<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.write(|socket| socket.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.write(|socket| socket.poll_write_vectored(cx, pieces))
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.write(|socket| socket.poll_flush(cx))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.write(|socket| socket.poll_shutdown(cx))
    }
}
