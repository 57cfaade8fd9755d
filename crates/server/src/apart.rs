//! Runs what may be slow and is not urgent off the fronts: TLS handshakes, and the connections of a
//! wasteful credential. All of it shares a few threads, which exist only while they have work.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::task::spawn_blocking;

const THREADS: usize = 2;

#[derive(Clone, Default)]
pub(crate) struct Apart(Arc<Mutex<Queue>>);

/// The threads take from this themselves. A front that handed them their work would do so once a beat.
#[derive(Default)]
struct Queue {
    jobs: VecDeque<Box<dyn FnOnce() + Send>>,
    threads: usize,
}

#[derive(Default)]
struct Woken(Notify);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Apart {
    /// Runs `task` on those threads.
    pub async fn run<F>(self, task: F) -> F::Output
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let mut task = Box::pin(task);
        loop {
            match self.poll(task, || ()).await {
                Ok(output) => return output,
                Err(unfinished) => task = unfinished,
            }
        }
    }

    /// Polls `task` once on those threads, and then calls `polled`. If it is pending, gives it back once it is woken.
    pub async fn poll<F>(
        &self,
        mut task: Pin<Box<F>>,
        polled: impl FnOnce(),
    ) -> Result<F::Output, Pin<Box<F>>>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let woken = Arc::<Woken>::default();
        let (waker, front) = (Waker::from(woken.clone()), Handle::current());
        let (tell, told) = oneshot::channel();
        self.queue(move || {
            if !tell.is_closed() {
                let once = async { task.as_mut().poll(&mut Context::from_waker(&waker)) };
                let polled = front.block_on(once);
                drop(tell.send((polled, task)));
            }
        });
        // Otherwise the runtime is shutting down.
        let Ok((outcome, task)) = told.await else { return std::future::pending().await };
        polled();
        if let Poll::Ready(output) = outcome {
            return Ok(output);
        }
        woken.0.notified().await;
        Err(task)
    }

    fn queue(&self, job: impl FnOnce() + Send + 'static) {
        let mut queue = self.lock();
        queue.jobs.push_back(Box::new(job));
        if queue.threads < THREADS {
            queue.threads += 1;
            drop(queue);
            let this = self.clone();
            spawn_blocking(move || std::iter::from_fn(|| this.next_job()).for_each(|job| job()));
        }
    }

    /// With none, the caller's thread ends.
    fn next_job(&self) -> Option<Box<dyn FnOnce() + Send>> {
        let mut queue = self.lock();
        let job = queue.jobs.pop_front();
        queue.threads -= usize::from(job.is_none());
        job
    }

    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Beat, Fronts, Waits};
    use std::time::{Duration, Instant};

    #[test]
    fn the_threads_go_from_task_to_task_while_the_front_rests() {
        const TASKS: usize = 20;
        let (fronts, hour) =
            (Fronts::start(1, &Waits::default()).unwrap(), Duration::from_secs(3600));
        fronts.set_beat(Some(Beat { seal: Instant::now() + hour, period: hour }));
        let (apart, (tell, told)) = (Apart::default(), std::sync::mpsc::channel());
        fronts.spawn(0, async move {
            for tell in vec![tell; TASKS] {
                let slow = async move {
                    std::thread::sleep(Duration::from_millis(10));
                    tell.send(()).unwrap();
                };
                tokio::spawn(apart.clone().run(slow));
            }
        });
        for nth in 0..TASKS {
            assert!(told.recv_timeout(Duration::from_secs(10)).is_ok(), "only {nth} ran");
        }
    }
}
