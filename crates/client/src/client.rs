//! The handle, and one method for each request.

use crate::dispatch::{self, Job, Sink};
use crate::{ClusterFile, ConfigError, Options};
use quorate_rules::fleet::SignedOrder;
use quorate_rules::proof::{Certificate, Chain, Trust};
use quorate_rules::reply::*;
use quorate_rules::*;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

/// How long a request signed just now may take to reach the service.
const SUBMIT_WINDOW_MS: Millis = 60_000;

/// Fresh terms for an open or proposal that is sent at once, and expires after `life_ms`.
pub fn terms(committee: &CommitteeView, life_ms: Millis) -> Terms {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as Millis;
    Terms {
        generation: committee.generation,
        nonce: Nonce(rand::random()),
        submit_by_ms: now_ms + life_ms.min(SUBMIT_WINDOW_MS),
        deadline_ms: now_ms.saturating_add(life_ms),
    }
}

/// Clones share their connections.
#[derive(Clone)]
pub struct Client {
    jobs: mpsc::UnboundedSender<Vec<Job>>,
    trust: Arc<Trust>,
    deadline: Duration,
    via: Option<NodeId>,
}

/// Sends a request, and takes from its reply the one kind that it can have.
macro_rules! ask {
    ($client:expr, $request:expr, $kind:pat => $value:expr) => {
        match $client.call($request).await.answer? {
            $kind => Ok($value),
            _ => Err(Failure::from(quorate_rules::Unknown::Disconnected {
                reason: "the reply is of the wrong kind".into(),
            })),
        }
    };
}
pub(crate) use ask;

impl Client {
    /// Connects to no node until a request needs it.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn new(file: &ClusterFile, options: Options) -> Result<Self, ConfigError> {
        let jobs = dispatch::spawn(file, options)?;
        Ok(Self {
            jobs,
            trust: Arc::new(file.trust()),
            deadline: options.deadline,
            via: options.via,
        })
    }

    pub fn with_deadline(&self, deadline: Duration) -> Self {
        Self { deadline, ..self.clone() }
    }

    /// A client that sends to `node`, for as long as it answers.
    pub fn via(&self, node: NodeId) -> Self {
        Self { via: Some(node), ..self.clone() }
    }

    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    pub(crate) fn job(
        &self,
        request: Request,
        via: Option<NodeId>,
        sink: Sink,
        now: Instant,
    ) -> Job {
        Job::new(request, via.or(self.via), sink, now, self.deadline)
    }

    pub(crate) fn dispatch(&self, jobs: Vec<Job>) {
        if !jobs.is_empty()
            && let Err(mpsc::error::SendError(jobs)) = self.jobs.send(jobs)
        {
            jobs.into_iter().for_each(|job| job.finish(Err(runtime_gone()), None));
        }
    }

    /// If the client gave up, `served_by` is the last node that it tried.
    pub async fn call(&self, request: Request) -> Response {
        let (sender, finished) = oneshot::channel();
        self.dispatch(vec![self.job(request, None, Sink::Caller(sender), Instant::now())]);
        finished.await.unwrap_or_else(|_| Response { answer: Err(runtime_gone()), served_by: 0 })
    }

    pub async fn found(&self, genesis: Link) -> Result<CommitteeView, Failure> {
        ask!(self, Request::Found(Arc::new(genesis)), Reply::Committee(view) => view)
    }

    /// The live epoch, on the node's word. [`Client::chain`] proves it.
    pub async fn committee(&self, committee: Name) -> Result<CommitteeView, Failure> {
        ask!(self, Request::Committee { committee }, Reply::Committee(view) => view)
    }

    /// At most `limit` links, not verified.
    pub async fn chain_page(
        &self,
        committee: Name,
        from: EpochNumber,
        limit: u32,
    ) -> Result<Chain, Failure> {
        ask!(self, Request::Chain { committee, from, limit }, Reply::Chain(page) => *page)
    }

    pub async fn open(&self, open: Signed<Open>) -> Result<Opened, Failure> {
        ask!(self, Request::Open(Box::new(open)), Reply::Opened(opened) => opened)
    }

    /// A vote on a decision.
    pub async fn vote(&self, vote: Vote) -> Result<Tally, Failure> {
        ask!(self, Request::Vote(vote), Reply::Voted(tally) => tally)
    }

    pub async fn decision(&self, committee: Name, id: Id) -> Result<DecisionView, Failure> {
        let request = Request::Item { committee, subject: Subject::Decision, id, wait_ms: 0 };
        ask!(self, request, Reply::Decision(view) => *view)
    }

    /// Returns once the decision has ended, which it does by its deadline.
    pub async fn wait_decision(&self, committee: Name, id: Id) -> Result<DecisionView, Failure> {
        let (subject, wait_ms) = (Subject::Decision, MAX_WAIT_MS);
        loop {
            let request = Request::Item { committee, subject, id, wait_ms };
            let view = ask!(self, request, Reply::Decision(view) => *view)?;
            if view.tally.outcome != Outcome::Open {
                return Ok(view);
            }
        }
    }

    /// Not verified: check it against the epoch that the committee's chain holds.
    pub async fn certificate(&self, committee: Name, id: Id) -> Result<Certificate, Failure> {
        ask!(self, Request::Certificate { committee, id }, Reply::Certificate(it) => *it)
    }

    pub async fn propose(&self, proposal: Signed<Proposal>) -> Result<ProposalView, Failure> {
        ask!(self, Request::Propose(Box::new(proposal)), Reply::Proposal(view) => *view)
    }

    /// An approval, consent, rejection or withdrawal. The deciding one executes the proposal.
    pub async fn vote_on_proposal(&self, vote: Vote) -> Result<ProposalView, Failure> {
        ask!(self, Request::Vote(vote), Reply::Proposal(view) => *view)
    }

    pub async fn proposal(&self, committee: Name, id: Id) -> Result<ProposalView, Failure> {
        let request = Request::Item { committee, subject: Subject::Proposal, id, wait_ms: 0 };
        ask!(self, request, Reply::Proposal(view) => *view)
    }

    /// Returns once the proposal has ended, which it does by its deadline.
    pub async fn wait_proposal(&self, committee: Name, id: Id) -> Result<ProposalView, Failure> {
        let (subject, wait_ms) = (Subject::Proposal, MAX_WAIT_MS);
        loop {
            let request = Request::Item { committee, subject, id, wait_ms };
            let view = ask!(self, request, Reply::Proposal(view) => *view)?;
            if view.outcome != Outcome::Open {
                return Ok(view);
            }
        }
    }

    /// One page of a committee's decisions and proposals, ended or not.
    pub async fn history(
        &self,
        committee: Name,
        after: Option<Id>,
        limit: u32,
    ) -> Result<Items, Failure> {
        ask!(self, Request::History { committee, after, limit }, Reply::Items(page) => *page)
    }

    /// Returns the roster's version.
    pub async fn order(&self, order: SignedOrder) -> Result<u64, Failure> {
        let request = Request::Order(Arc::new(order));
        ask!(self, request, Reply::Ordered { roster_version } => roster_version)
    }

    pub async fn network(&self) -> Result<NetworkView, Failure> {
        ask!(self, Request::Network, Reply::Network(view) => *view)
    }

    pub async fn fleet(&self) -> Result<FleetView, Failure> {
        ask!(self, Request::Fleet, Reply::Fleet(view) => *view)
    }
}

fn runtime_gone() -> Failure {
    Unknown::Disconnected { reason: "the client's runtime has shut down".into() }.into()
}
