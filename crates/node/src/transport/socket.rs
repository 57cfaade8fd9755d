//! A TCP stream that reads ahead, and holds no buffer while there is nothing to read.
//!
//! rustls asks for 4 KiB at a time, which would be one system call each. A plain `BufReader` cures
//! that, but its buffer would be most of the memory of an idle connection.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const READ_AHEAD_BYTES: usize = 64 << 10;

pub(super) struct Socket {
    stream: TcpStream,
    ahead: Vec<u8>,
    taken: usize,
}

impl Socket {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        crate::listen::keep_pace_steady(&stream);
        Ok(Self { stream, ahead: Vec::new(), taken: 0 })
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { stream, ahead, taken } = self.get_mut();
        if ahead.is_empty() {
            ready!(stream.poll_read_ready(cx))?;
            let mut fresh = Vec::with_capacity(READ_AHEAD_BYTES);
            ready!(pin!(stream.read_buf(&mut fresh)).poll(cx))?;
            *ahead = fresh;
        }
        let count = to.remaining().min(ahead.len() - *taken);
        to.put_slice(&ahead[*taken..][..count]);
        *taken += count;
        if *taken == ahead.len() {
            (*ahead, *taken) = (Vec::new(), 0);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
