//! The handle, and one method for each request.

use crate::clock::now_ms;
use crate::dispatch::{self, Dialer, Job, Sink};
use crate::limits::Lines;
use crate::lists::Omissions;
use crate::service::Knowledge;
use crate::{ClusterFile, ConfigError, Error, Options, Permit, references};
use quorate_crypto::BulkVerifier;
use quorate_protocol::fleet::{RosterHistory, SignedOrder};
use quorate_protocol::proof::{Certificate, Chain, Trust};
use quorate_protocol::reply::*;
use quorate_protocol::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

/// How long a request signed just now may take to reach the service.
pub const SUBMIT_WINDOW_MS: Millis = 60_000;

/// A random nonce, as a [pardon](quorate_protocol::Pardon::after) needs.
pub fn nonce() -> Nonce {
    Nonce(rand::random())
}

/// Fresh terms for an open or proposal that is sent at once, and expires after `life_ms`.
///
/// Read `committee` just before: its generation changes whenever most of its shard restarts.
/// If this machine's clock is a minute slow, the request is refused as too late. [`Client::terms`] allows for that.
pub fn terms(committee: &CommitteeView, life_ms: Millis) -> Terms {
    terms_at(now_ms(), committee, life_ms)
}

fn terms_at(now_ms: Millis, committee: &CommitteeView, life_ms: Millis) -> Terms {
    Terms {
        generation: committee.generation,
        generation_id: committee.generation_id,
        nonce: nonce(),
        submit_by_ms: now_ms + life_ms.min(SUBMIT_WINDOW_MS),
        deadline_ms: now_ms.saturating_add(life_ms),
    }
}

/// Clones share their connections.
#[derive(Clone)]
pub struct Client {
    jobs: mpsc::UnboundedSender<Vec<Job>>,
    pub(crate) knowledge: Arc<Knowledge>,
    roster_version: Arc<AtomicU64>,
    pub(crate) left_out: Omissions,
    pub(crate) dialer: Dialer,
    pub(crate) deadline: Duration,
    pub(crate) via: Option<NodeId>,
    follower: Option<usize>,
    permit: Option<Permit>,
    resends: bool,
    probes: bool,
    pub(crate) outlasts_limits: bool,
    pub(crate) lines: Arc<Lines>,
    pub(crate) verifier: Option<Arc<BulkVerifier>>,
}

/// Takes from a reply the one kind that it can have.
macro_rules! of_kind {
    ($reply:expr, $kind:pat => $value:expr) => {
        match $reply {
            $kind => Ok($value),
            _ => Err(Failure::from(quorate_protocol::Unknown::Disconnected {
                reason: "the reply is of the wrong kind".into(),
            })),
        }
    };
}

/// Sends a request, and takes the one kind of reply that it can have.
macro_rules! ask {
    ($client:expr, $request:expr, $kind:pat => $value:expr) => {
        crate::client::of_kind!($client.call($request).await.answer?, $kind => $value)
    };
}
pub(crate) use {ask, of_kind};

impl Client {
    /// Connects to no node until a request needs it.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn new(file: &ClusterFile, options: Options) -> Result<Self, ConfigError> {
        Self::remembering(file, None, options)
    }

    /// A client that starts from the [`Client::known_history`] of an earlier one, so that it finds
    /// the network even if every node of `file` has gone. A history that does not verify is ignored.
    pub fn remembering(
        file: &ClusterFile,
        history: Option<RosterHistory>,
        options: Options,
    ) -> Result<Self, ConfigError> {
        let (knowledge, roster_version) = (Knowledge::new(file), Arc::default());
        let history = history.filter(|history| knowledge.roster.learn(history.clone()).is_ok());
        let (dialer, left_out) = (Dialer::new(file)?, Omissions::default());
        Ok(Self {
            jobs: dispatch::spawn(
                dialer.clone(),
                file,
                history.as_ref(),
                options,
                Arc::clone(&roster_version),
                left_out.clone(),
            ),
            left_out,
            dialer,
            knowledge: Arc::new(knowledge),
            roster_version,
            deadline: options.deadline,
            via: options.via,
            follower: None,
            permit: None,
            resends: false,
            probes: false,
            outlasts_limits: false,
            lines: Arc::default(),
            verifier: None,
        })
    }

    /// A client on the same connections, which retries each request for this long.
    pub fn with_deadline(&self, deadline: Duration) -> Self {
        Self { deadline, ..self.clone() }
    }

    /// A client that sends no copy of a request once `permit` has lapsed. The outcome is then unknown.
    pub fn permitted(&self, permit: Permit) -> Self {
        Self { permit: Some(permit), ..self.clone() }
    }

    /// A client that sends to `node`, for as long as it answers.
    pub fn via(&self, node: NodeId) -> Self {
        Self { via: Some(node), ..self.clone() }
    }

    /// As [`Self::via`], but it asks that node even if it is in doubt.
    pub(crate) fn probing(&self, node: NodeId) -> Self {
        Self { probes: true, ..self.via(node) }
    }

    /// Whether that node itself answers before the deadline, if only that it is mending a ledger.
    pub async fn reaches(&self, node: NodeId) -> bool {
        let Response { answer, served_by } = self.probing(node).call(Request::Network).await;
        // The client turns to another node when this one is silent, so look at who answered.
        served_by == node && answer.err().is_none_or(|it| it == Unknown::mending(node).into())
    }

    /// A clone that checks chains with `verifier`, whose tables then serve the members' certificates too.
    pub fn verifying_with(&self, verifier: Arc<BulkVerifier>) -> Self {
        Self { verifier: Some(verifier), ..self.clone() }
    }

    /// A client that sends to the `nth` follower of each shard, which can give old pages of a feed
    /// that [may lag](quorate_protocol::stream::FeedQuery::may_lag). It forwards anything else.
    pub fn via_follower(&self, nth: usize) -> Self {
        Self { follower: Some(nth), ..self.clone() }
    }

    /// A client for requests that another process, or a call that was dropped, may have sent.
    /// It reports no refusal that such a copy could still overtake.
    pub fn resending(&self) -> Self {
        Self { resends: true, ..self.clone() }
    }

    /// A client that sends a request again when it is refused for its credential's rate, and a read
    /// for any `LimitReached`. It gives up once none has got through for a minute.
    /// Work that takes more requests than a credential's rate allows could otherwise never end.
    pub fn outlasting_limits(&self) -> Self {
        Self { outlasts_limits: true, ..self.clone() }
    }

    /// A client that reports every `LimitReached` at once, as a new one does.
    pub fn stopping_at_limits(&self) -> Self {
        Self { outlasts_limits: false, ..self.clone() }
    }

    /// What the cluster file says. [`Client::trust_for`] also follows the roster.
    pub fn trust(&self) -> &Trust {
        &self.knowledge.from_file
    }

    /// The newest version of the roster that any node has mentioned to this client. It is a hint.
    pub fn roster_version(&self) -> u64 {
        self.roster_version.load(Relaxed)
    }

    pub(crate) fn job(
        &self,
        request: Request,
        via: Option<NodeId>,
        sink: Sink,
        now: Instant,
    ) -> Job {
        let mut job = Job::new(request, via.or(self.via), sink, now, self.deadline);
        job.follower = self.follower;
        job.is_probe = self.probes;
        job.permit = self.permit;
        job.in_doubt = self.resends && job.request.is_write();
        job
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
        self.start_call(request).await
    }

    /// Sends it now, and not when the future is first polled.
    pub(crate) fn start(&self, request: Request) -> impl Future<Output = Response> + use<> {
        let (sender, finished) = oneshot::channel();
        self.dispatch(vec![self.job(request, None, Sink::Caller(sender), Instant::now())]);
        async {
            finished
                .await
                .unwrap_or_else(|_| Response { answer: Err(runtime_gone()), served_by: 0 })
        }
    }

    /// Shows a restored fleet the epochs that its backup lacked.
    pub async fn prove(&self, chain: Chain) -> Result<CommitteeView, Failure> {
        ask!(self, Request::Prove(Arc::new(chain)), Reply::Committee(view) => view)
    }

    /// The first epoch of a new committee, for its founders to sign.
    ///
    /// It names the present generation of its shard. If another begins before it is founded, it is refused
    /// as `interrupted`, so ask again. If the name is taken by the same `config`, it is that genesis.
    pub async fn first_epoch(&self, committee: Name, config: Config) -> Result<Epoch, Error> {
        let generation_id =
            Self::generation_to_found_in(self.call(Request::Founding { committee }).await.answer)?;
        Epoch::first_in(generation_id, self.trust().network, committee, config)
            .map_err(|why| Error::Invalid(why.to_string()))
    }

    /// Reads the answer to a [`Request::Founding`].
    ///
    /// A node of 0.9.0 does not know that request. Its fleet is at level 7, and so takes a founding that names
    /// no generation.
    pub fn generation_to_found_in(answer: Answer) -> Result<Option<GenerationId>, Failure> {
        match answer {
            Err(Failure::Refused(Refusal::Invalid { .. })) => Ok(None),
            answer => of_kind!(answer?, Reply::Founding { generation_id } => generation_id),
        }
    }

    /// Founds a committee, from a [first epoch](Self::first_epoch) that every founder has signed.
    pub async fn found(&self, genesis: Link) -> Result<CommitteeView, Failure> {
        ask!(self, Request::Found(Arc::new(genesis)), Reply::Committee(view) => view)
    }

    /// The live epoch, on the node's word. [`Client::chain`] proves it.
    pub async fn committee(&self, committee: Name) -> Result<CommitteeView, Failure> {
        ask!(self, Request::Committee { committee }, Reply::Committee(view) => view)
    }

    /// The same, and how long an act may rest on it. A wait for the credential's rate does not count.
    pub async fn committee_now(&self, committee: Name) -> Result<(CommitteeView, Permit), Failure> {
        let (response, permit) = self.start_timed(Request::Committee { committee }).await;
        of_kind!(response.answer?, Reply::Committee(view) => (view, permit))
    }

    /// As [`terms`], but counted from the shard's time if this machine's clock is behind that.
    pub async fn terms(
        &self,
        committee: &CommitteeView,
        life_ms: Millis,
    ) -> Result<Terms, Failure> {
        let name = Some(committee.epoch.committee());
        let selection = stream::Selection { committee: name, ..Default::default() };
        let now = stream::FeedQuery { selection, from_now: true, ..Default::default() };
        let shard_ms = self.unsigned_outcomes(now).await?.bookmark.time_ms;
        Ok(terms_at(shard_ms.max(now_ms()), committee, life_ms))
    }

    /// At most `limit` links, not verified.
    pub async fn chain_page(
        &self,
        committee: Name,
        from: EpochNumber,
        limit: u32,
    ) -> Result<Chain, Failure> {
        ask!(self, Request::Chain { committee, from, limit, times: false }, Reply::Chain(page) => *page)
    }

    /// Opens a decision. The reply names the epoch for which votes must be signed.
    ///
    /// If its reference is taken by the same payload, the reply is about that decision, and has its id.
    /// One with no reference is refused as `invalid`, and not sent.
    pub async fn open(&self, open: Signed<Open>) -> Result<Opened, Failure> {
        let opt_out = "`Client::open_without_reference`";
        references::check(open.body.reference.as_ref(), false, opt_out)
            .map_err(Refusal::invalid)?;
        self.open_without_reference(open).await
    }

    /// As [`Self::open`], but it needs no reference. If your program is killed and opens it again, there
    /// are two decisions, and both can be approved.
    pub async fn open_without_reference(&self, open: Signed<Open>) -> Result<Opened, Failure> {
        ask!(self, Request::Open(Box::new(open)), Reply::Opened(opened) => opened)
    }

    /// A vote on a decision.
    pub async fn vote(&self, vote: Vote) -> Result<Tally, Failure> {
        ask!(self, Request::Vote(vote), Reply::Voted(tally) => tally)
    }

    /// Where a decision stands now.
    pub async fn decision(&self, committee: Name, id: Id) -> Result<DecisionView, Failure> {
        let request = Request::Item {
            committee,
            subject: Subject::Decision,
            id,
            wait_ms: 0,
            generation_id: None,
        };
        ask!(self, request, Reply::Decision(view) => *view)
    }

    /// The latest decision that has this reference.
    pub async fn referenced(
        &self,
        committee: Name,
        reference: Reference,
    ) -> Result<DecisionView, Failure> {
        ask!(self, Request::Referenced { committee, reference }, Reply::Decision(view) => *view)
    }

    /// Returns once the decision has ended, which it does by its deadline. It is the node's word:
    /// to pay, use [`Client::approvals_of`].
    pub async fn wait_decision(&self, committee: Name, id: Id) -> Result<DecisionView, Failure> {
        let (subject, wait_ms) = (Subject::Decision, MAX_WAIT_MS);
        loop {
            let request = Request::Item { committee, subject, id, wait_ms, generation_id: None };
            let view = ask!(self, request, Reply::Decision(view) => *view)?;
            if view.tally.outcome != Outcome::Open {
                return Ok(view);
            }
        }
    }

    /// Not verified: check it against [`Client::trust_for`] and the epoch that the chain holds.
    /// It proves an outcome. Whether to act on one is for [`Certificate::clearance`] to say.
    pub async fn certificate(&self, committee: Name, id: Id) -> Result<Certificate, Failure> {
        // Only with times does the receipt cover who voted.
        ask!(self, Request::Certificate { committee, id, generation_id: None, times: true }, Reply::Certificate(it) | Reply::HeldCertificate { certificate: it, .. } => *it)
    }

    /// The same as [`Client::certificate`], which had no times in release 0.8.0.
    pub async fn certificate_with_times(
        &self,
        committee: Name,
        id: Id,
    ) -> Result<Certificate, Failure> {
        self.certificate(committee, id).await
    }

    /// Submits a proposal. Proposing is not a vote.
    pub async fn propose(&self, proposal: Signed<Proposal>) -> Result<ProposalView, Failure> {
        ask!(self, Request::Propose(Box::new(proposal)), Reply::Proposal(view) => *view)
    }

    /// An approval, consent, rejection or withdrawal. The deciding one executes the proposal.
    pub async fn vote_on_proposal(&self, vote: Vote) -> Result<ProposalView, Failure> {
        ask!(self, Request::Vote(vote), Reply::Proposal(view) => *view)
    }

    /// Where a proposal stands now.
    pub async fn proposal(&self, committee: Name, id: Id) -> Result<ProposalView, Failure> {
        let request = Request::Item {
            committee,
            subject: Subject::Proposal,
            id,
            wait_ms: 0,
            generation_id: None,
        };
        ask!(self, request, Reply::Proposal(view) => *view)
    }

    /// Returns once the proposal has ended, which it does by its deadline.
    pub async fn wait_proposal(&self, committee: Name, id: Id) -> Result<ProposalView, Failure> {
        let (subject, wait_ms) = (Subject::Proposal, MAX_WAIT_MS);
        loop {
            let request = Request::Item { committee, subject, id, wait_ms, generation_id: None };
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
        let request = Request::History { committee, after, limit };
        ask!(self, request, Reply::Items(page) => page.received_at(crate::clock::now_ms()))
    }

    /// Returns the roster's version.
    pub async fn order(&self, order: SignedOrder) -> Result<u64, Failure> {
        let request = Request::Order(Arc::new(order));
        ask!(self, request, Reply::Ordered { roster_version } => roster_version)
    }

    /// The view of a node that is in the roster.
    pub async fn network(&self) -> Result<NetworkView, Failure> {
        ask!(self, Request::Network, Reply::Network(view) => *view)
    }
}

fn runtime_gone() -> Failure {
    Unknown::Disconnected { reason: "the client's runtime has shut down".into() }.into()
}
