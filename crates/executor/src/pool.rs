//! Threads that take many callers' items at a time.
//!
//! With thousands of committees a turn has one or two approvals. A task for each would wake a thread
//! for each, and leave half of the verifier's lanes empty.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::sync::oneshot;

/// A thread is added while more than so many items wait for each that works.
const BACKLOG_PER_THREAD: usize = 16;
const ITEMS_AT_ONCE: usize = 64;

pub struct Pool<T, R> {
    queue: Mutex<Queue<T, R>>,
    most_threads: usize,
    /// Gives a result for each item, in order.
    work: Box<dyn Fn(Vec<T>) -> Vec<R> + Send + Sync>,
}

struct Queue<T, R> {
    items: VecDeque<(T, oneshot::Sender<R>)>,
    threads: usize,
}

impl<T: Send + 'static, R: Send + 'static> Pool<T, R> {
    pub fn new(
        most_threads: usize,
        work: impl Fn(Vec<T>) -> Vec<R> + Send + Sync + 'static,
    ) -> Arc<Self> {
        let queue = Queue { items: VecDeque::new(), threads: 0 }.into();
        Arc::new(Self { queue, most_threads, work: Box::new(work) })
    }

    /// The item is queued now, not when the result is first polled.
    pub fn submit(self: &Arc<Self>, item: T) -> impl Future<Output = R> + use<T, R> {
        let ((tell, told), mut queue) = (oneshot::channel(), self.lock());
        queue.items.push_back((item, tell));
        if queue.threads < self.most_threads
            && queue.items.len() > BACKLOG_PER_THREAD * queue.threads
        {
            queue.threads += 1;
            let pool = self.clone();
            tokio::task::spawn_blocking(move || pool.work_until_empty());
        }
        async { told.await.expect("the work does not panic") }
    }

    fn work_until_empty(&self) {
        loop {
            let mut queue = self.lock();
            let count = queue.items.len().min(ITEMS_AT_ONCE);
            if count == 0 {
                return queue.threads -= 1;
            }
            let (items, callers): (Vec<_>, Vec<_>) = queue.items.drain(..count).unzip();
            drop(queue);
            for (caller, result) in callers.into_iter().zip((self.work)(items)) {
                // One that has gone needs no answer.
                let _ = caller.send(result);
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Queue<T, R>> {
        self.queue.lock().expect("no holder of this lock panics")
    }
}
