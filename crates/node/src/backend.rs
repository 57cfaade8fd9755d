//! The node as the server and the transport see it.

use crate::inbox::{Inbox, Input};
use crate::{metrics, transport};
use bytes::Bytes;
use quorate_crypto::BulkVerifier;
use quorate_replica::{Frame, MAX_FRAME_BYTES, Metrics};
use quorate_rules::{NodeId, Response, Unknown, Verified};
use quorate_server::{Backend, Metric, Responder, Ticket};
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::sync::Semaphore;

/// Bytes of frames that may wait for the core thread before peers are no longer read.
const MAX_INBOX_BYTES: usize = 2 * MAX_FRAME_BYTES;

pub struct Node {
    id: NodeId,
    pub responder: Responder,
    pub inbox: Arc<Inbox>,
    pub verifier: Arc<BulkVerifier>,
    pub traffic: Arc<transport::Counters>,
    frame_budget: Arc<Semaphore>,
    report: Mutex<Report>,
}

/// What the core thread last said about itself.
#[derive(Default, Clone)]
pub struct Report {
    /// Absent while the replica is being opened.
    pub replica: Option<Metrics>,
    pub stopping: bool,
    pub steps: u64,
    pub busy_seconds: f64,
    pub repairs: u64,
}

impl Node {
    pub fn new(id: NodeId, verifier: BulkVerifier) -> Self {
        Self {
            id,
            responder: Responder::default(),
            inbox: Arc::default(),
            verifier: Arc::new(verifier),
            traffic: Arc::default(),
            frame_budget: Arc::new(Semaphore::new(MAX_INBOX_BYTES)),
            report: Mutex::default(),
        }
    }

    pub fn report(&self) -> MutexGuard<'_, Report> {
        self.report.lock().expect("no holder panics")
    }
}

impl Backend for Node {
    fn submit(&self, batch: Vec<(Ticket, Verified)>) {
        if self.report().replica.is_some() {
            return self.inbox.push(Input::Requests(batch));
        }
        // Opening the data directory can take a second, which a client had better spend elsewhere.
        let answer = Err(Unknown::Disconnected { reason: "the node is starting".into() }.into());
        let response = Response { answer, served_by: self.id };
        self.responder
            .respond(batch.into_iter().map(|(ticket, _)| (ticket, response.clone())).collect());
    }

    fn is_ready(&self) -> bool {
        let report = self.report();
        !report.stopping && report.replica.as_ref().is_some_and(|replica| replica.ready)
    }

    fn metrics(&self) -> Vec<Metric> {
        let report = self.report().clone();
        metrics::collect(&report, &self.traffic, &self.verifier)
    }
}

impl transport::Host for Node {
    type Frame = Frame;
    const MAX_FRAME_BYTES: usize = MAX_FRAME_BYTES;

    fn encode(frame: &Frame, to: &mut Vec<u8>) {
        frame.encode(to);
    }

    fn decode(bytes: Bytes) -> std::io::Result<Frame> {
        Frame::decode(bytes).map_err(std::io::Error::other)
    }

    async fn deliver(&self, from: NodeId, frames: Vec<Frame>, bytes: usize) {
        let share = self.frame_budget.clone().acquire_many_owned(bytes.min(MAX_INBOX_BYTES) as u32);
        let _budget = share.await.expect("the budget is never closed");
        self.inbox.push(Input::Frames { from, frames, _budget });
    }

    fn peer_down(&self, peer: NodeId) {
        self.inbox.push(Input::PeerDown(peer));
    }
}
