//! An output that is written on a thread of its own, so that a reader who has stopped cannot stop us.

use std::io::{self, Write};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::Duration;

/// A write that takes longer is left to finish by itself.
const PATIENCE: Duration = Duration::from_secs(1);
/// Writes that wait behind such a one. Any more are dropped.
const MOST_WAITING: usize = 10_000;

type Job = (Vec<u8>, mpsc::Sender<io::Result<()>>);

pub struct Outlet {
    jobs: mpsc::SyncSender<Job>,
    unwritten: Arc<AtomicUsize>,
}

impl Outlet {
    pub fn new(mut output: impl Write + Send + 'static) -> Self {
        let (jobs, taken) = mpsc::sync_channel::<Job>(MOST_WAITING);
        let unwritten = Arc::new(AtomicUsize::new(0));
        let count = unwritten.clone();
        std::thread::spawn(move || {
            for (bytes, done) in taken {
                let written = output.write_all(&bytes).and_then(|()| output.flush());
                count.fetch_sub(1, SeqCst);
                _ = done.send(written);
            }
        });
        Self { jobs, unwritten }
    }

    /// Succeeds only if the bytes are known to be written.
    pub fn write(&self, bytes: &[u8]) -> io::Result<()> {
        let (done, written) = mpsc::channel();
        let is_behind = self.unwritten.fetch_add(1, SeqCst) > 0;
        if self.jobs.try_send((bytes.into(), done)).is_err() {
            self.unwritten.fetch_sub(1, SeqCst);
        }
        let patience = if is_behind { Duration::ZERO } else { PATIENCE };
        written.recv_timeout(patience).unwrap_or(Err(io::ErrorKind::WouldBlock.into()))
    }
}
