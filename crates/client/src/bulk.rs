//! Many requests at a time, with no future, task or channel for each.

use crate::Client;
use crate::dispatch::Sink;
use crate::tray::{Finished, Tray};
use quorate_protocol::{NodeId, Request};
use std::mem;
use std::sync::Arc;
use tokio::time::Instant;

/// One request of a bulk.
#[derive(Debug, Clone)]
pub struct Submission {
    /// The caller's own. It comes back with the answer.
    pub tag: u64,
    /// It is sent again until it is settled, or the client gives up.
    pub request: Request,
    /// Send to this node, for as long as it answers.
    pub via: Option<NodeId>,
}

/// The end of [`Client::bulk`] that takes requests.
#[derive(Clone)]
pub struct BulkSender {
    client: Client,
    tray: Arc<Tray>,
}

/// Holds every answer until it is taken.
pub struct BulkReceiver(Arc<Tray>);

impl Client {
    /// Each submission gets exactly one [`Finished`], in any order.
    pub fn bulk(&self) -> (BulkSender, BulkReceiver) {
        let tray = Arc::<Tray>::default();
        (BulkSender { client: self.clone(), tray: tray.clone() }, BulkReceiver(tray))
    }
}

impl BulkSender {
    /// Never blocks.
    pub fn submit(&self, submissions: impl IntoIterator<Item = Submission>) {
        let now = Instant::now();
        let jobs = submissions.into_iter().map(|Submission { tag, request, via }| {
            self.client.job(request, via, Sink::Tray(tag, self.tray.clone()), now)
        });
        self.client.dispatch(jobs.collect());
    }
}

impl BulkReceiver {
    /// Waits for at least one answer. Dropping the future loses none.
    pub async fn recv(&mut self) -> Vec<Finished> {
        loop {
            let finished = self.try_recv();
            if !finished.is_empty() {
                return finished;
            }
            self.0.filled.notified().await;
        }
    }

    /// Whatever has finished, without waiting.
    pub fn try_recv(&mut self) -> Vec<Finished> {
        mem::take(&mut self.0.lock())
    }
}
