//! Runs what may be slow and is not urgent off the fronts: TLS handshakes, and the connections of a
//! wasteful credential. All of it shares a few threads, which exist only while they have work.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};
use tokio::task::spawn_blocking;

const THREADS: usize = 2;

#[derive(Clone)]
pub(crate) struct Apart(Arc<Semaphore>);

#[derive(Default)]
struct Woken(Notify);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Apart {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(THREADS)))
    }

    /// Polls `task` on those threads whenever it `is_apart`, and otherwise here.
    pub async fn run<F>(self, task: F, is_apart: impl Fn() -> bool) -> F::Output
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let mut task = Box::pin(task);
        loop {
            let here = |cx: &mut Context| match is_apart() {
                true => Poll::Ready(None),
                false => task.as_mut().poll(cx).map(Some),
            };
            if let Some(output) = poll_fn(here).await {
                return output;
            }
            let woken = Arc::<Woken>::default();
            let (waker, thread) =
                (Waker::from(woken.clone()), self.0.clone().acquire_owned().await);
            let poll = move || {
                // This gives the task tokio's budget, so that a flooded connection yields to the others.
                let once = async { task.as_mut().poll(&mut Context::from_waker(&waker)) };
                let polled = Handle::current().block_on(once);
                drop(thread);
                (polled, task)
            };
            match spawn_blocking(poll).await {
                Ok((Poll::Ready(output), _)) => return output,
                Ok((Poll::Pending, unfinished)) => task = unfinished,
                // The runtime is shutting down.
                Err(_) => return std::future::pending().await,
            }
            woken.0.notified().await;
        }
    }
}
