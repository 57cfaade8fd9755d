//! Where the dispatcher leaves a bulk's answers.

use quorate_protocol::{Answer, NodeId};
use std::sync::{Mutex, MutexGuard};
use tokio::sync::Notify;

/// The last word on a request.
#[derive(Debug, Clone)]
pub struct Finished {
    /// That of its [`Submission`](crate::Submission).
    pub tag: u64,
    /// `Unknown` only if the client gave up.
    pub answer: Answer,
    /// `None` if the answer is the client's own.
    pub served_by: Option<NodeId>,
    /// The node that the request was last sent to.
    pub entry: Option<NodeId>,
    /// How many times it was sent.
    pub attempts: u32,
}

#[derive(Default)]
pub(crate) struct Tray {
    finished: Mutex<Vec<Finished>>,
    pub filled: Notify,
}

impl Tray {
    pub fn put(&self, finished: Finished) {
        let mut all = self.lock();
        all.push(finished);
        if all.len() == 1 {
            self.filled.notify_one();
        }
    }

    pub fn lock(&self) -> MutexGuard<'_, Vec<Finished>> {
        self.finished.lock().expect("no holder of this lock panics")
    }
}
