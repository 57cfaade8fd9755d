//! A long-lived program's input. No payment's line waits there for longer than its permit.
//!
//! A line in a pipe is as good as given: the program may read it an hour later, long after a freeze. So
//! when a permit lapses, this end reads the pipe empty itself. That one read is atomic, and so shows
//! exactly how much the program has taken. Only the rest of a line that it has begun is put back.

use crate::machine::PATIENCE;
use anyhow::Result;
use quorate_client_core::{Moment, Permit};
use quorate_protocol::Id;
use rustix::fs::{Mode, OFlags};
use std::future::poll_fn;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::process::ChildStdin;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// A program that waits for input takes it sooner than any timer ends, so it is watched for this long.
const WATCH: Duration = Duration::from_micros(300);
/// How soon after that, and at last how often, it looks whether the program has read its input.
const FIRST_LOOK: Duration = Duration::from_millis(1);
const LAST_LOOK: Duration = Duration::from_millis(32);

pub struct Line {
    pub id: Id,
    pub text: String,
    pub permit: Option<Permit>,
}

#[derive(Debug, thiserror::Error)]
#[error("the program asked for a line, and then left it unread for a second")]
struct Unread;

pub struct Pipe {
    input: ChildStdin,
    /// The program has shown that it waits for a line, and has had none since.
    is_awaited: bool,
}

impl Pipe {
    pub fn new(input: ChildStdin) -> Self {
        Self { input, is_awaited: false }
    }

    /// Returns once each line is with the program or has been given back. One with no permit need only
    /// be in the pipe.
    pub async fn write(&mut self, mut lines: Vec<Line>, give_back: impl Fn(Line)) -> Result<()> {
        let mut owed = Vec::new();
        loop {
            // One reading of the clock, so that no line overtakes an earlier one with the same permit.
            let now = Moment::now();
            let has_lapsed = |it: &mut Line| it.permit.is_some_and(|it| it.left_ms(now) == 0);
            lines.extract_if(.., has_lapsed).for_each(&give_back);
            let mut text = std::mem::take(&mut owed);
            let starts = Vec::from_iter(lines.iter().map(|line| {
                let start = text.len();
                text.extend(line.text.bytes().chain([b'\n']));
                start
            }));
            let permits = lines.iter().flat_map(|it| it.permit);
            let Some(permit) = permits.min_by_key(|it| it.left_ms(now)) else {
                return Ok(self.input.write_all(&text).await?);
            };
            let (written, unread) = self.offer(&text, starts[starts.len() - 1], permit).await?;
            // What is unread may start with the end of a line that an earlier call wrote.
            let earlier = unread.len().saturating_sub(written);
            let taken = written - (unread.len() - earlier);
            let begun = starts.partition_point(|start| *start < taken);
            let end = starts.get(begun).map_or(text.len(), |start| *start);
            owed = [&unread[..earlier], &text[taken..end]].concat();
            lines.drain(..begun);
        }
    }

    /// Writes `text` until the program has taken the byte at `last`, or `permit` lapses. Returns how
    /// much was written, and what has been taken out of the pipe again.
    async fn offer(
        &mut self,
        text: &[u8],
        last: usize,
        permit: Permit,
    ) -> Result<(usize, Vec<u8>)> {
        let (began, mut written) = (Instant::now(), 0);
        let left = Duration::from_millis(permit.left_ms(Moment::now()));
        let hand_over = async {
            while written <= last {
                let write = poll_fn(|cx| match permit.is_good() {
                    true => Pin::new(&mut self.input).poll_write(cx, &text[written..]).map(Some),
                    false => Poll::Ready(None),
                });
                let Some(count) = write.await else { return anyhow::Ok(false) };
                written += count?;
            }
            self.until_fewer_wait(written - last).await.map(|()| true)
        };
        let is_taken = timeout(left, hand_over).await.unwrap_or(Ok(false))?;
        let unread = if is_taken { Vec::new() } else { self.drain()? };
        if written > 0 && std::mem::take(&mut self.is_awaited) && unread.len() == written {
            // The permit may have been all but spent, so the program still has the rest of its second.
            self.input.write_all(b" ").await?;
            let end = began + Duration::from_millis(PATIENCE);
            timeout_at(end, self.until_fewer_wait(1)).await.map_err(|_| Unread)??;
        }
        Ok((written, unread))
    }

    /// Its own reading end is open only for this, or a program that closed its input would go unnoticed.
    fn drain(&self) -> Result<Vec<u8>> {
        let path = format!("/proc/self/fd/{}", self.input.as_raw_fd());
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let end = rustix::fs::open(path, flags, Mode::empty())?;
        let mut unread = vec![0; rustix::io::ioctl_fionread(&end)? as usize];
        let count = match rustix::io::read(&end, &mut unread[..]) {
            Err(rustix::io::Errno::AGAIN) => 0,
            count => count?,
        };
        unread.truncate(count);
        Ok(unread)
    }

    /// An empty pipe shows only that the program has taken its last line, and it may be busy with that.
    /// So this adds a space, which JSON ignores. A program that takes that too is waiting for a line.
    pub async fn until_it_reads_on(&mut self) -> Result<()> {
        self.until_fewer_wait(1).await?;
        self.input.write_all(b" ").await?;
        self.until_fewer_wait(1).await?;
        self.is_awaited = true;
        Ok(())
    }

    /// Returns once the pipe holds less than so many bytes.
    async fn until_fewer_wait(&self, bytes: usize) -> Result<()> {
        let (began, mut pause) = (Instant::now(), FIRST_LOOK);
        while rustix::io::ioctl_fionread(&self.input)? >= bytes as u64 {
            if began.elapsed() < WATCH {
                tokio::task::yield_now().await;
            } else {
                sleep(pause).await;
                pause = LAST_LOOK.min(2 * pause);
            }
        }
        Ok(())
    }
}
