//! Follows one key's inbox, and votes on each decision as a [`Policy`] says.
//!
//! It keeps nothing on disk, because the service already knows what this key has yet to vote on.
//! Its inbox begins with that whenever it connects. Seeing a decision twice is harmless: votes are
//! final and counted once, so two signers may even share a key. It never votes on a rotation.
//!
//! A policy that knows members by name would finish what a thief began with a key that has since
//! been replaced. So a vote is held back while [`Hindsight`] has any doubt about the decision,
//! as of an epoch that is read after the key has signed.

mod cast;
mod direct;
mod epochs;
mod fresh;
mod latency;
mod monitor;
mod once;
mod places;
mod policy;
mod program;
mod turns;

pub use policy::{Answer, Case, Policy};
pub use program::{Program, ProgramPolicy};

use crate::monitor::Monitored;
use crate::retry::{FIRST_PAUSE, LONGEST_PAUSE, pauses};
use anyhow::{Context, Result, ensure};
use epochs::Epochs;
use fresh::FreshEpochs;
use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use latency::Timed;
use monitor::Monitor;
use once::Fetches;
use places::{LATELY, Places};
use quorate_client::guards::Hindsight;
use quorate_client::now_ms;
use quorate_crypto::BulkVerifier;
use quorate_keys::Signer;
use quorate_protocol::reply::{DecisionView, Outcome};
use quorate_protocol::stream::{Invitation, Notice};
use quorate_protocol::{Choice, Epoch, EpochNumber, Failure, Id, Name, Refusal, ShardId, Topic};
use quorate_session::error::{is_unknown, usage};
use quorate_session::{IN_FLIGHT, Session};
use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::sync::{Mutex, mpsc};
use tokio::time::{Instant, sleep, sleep_until};
use turns::{Turn, Turns, Urgency};

/// Decisions in hand, which are mostly those waiting to be tried again. Past this, the inbox waits.
const MAX_IN_HAND: usize = 100_000;
/// Decisions that are with a long-lived policy, or on their way to a vote.
const MOST_DIRECT: usize = 4096;
/// Of those, from one committee, if the policy answers so many promptly.
const DIRECT_PER_COMMITTEE: usize = 256;
/// A decision that must wait for its committee's turn keeps no larger payload, but reads it again.
const KEPT_PAYLOAD_BYTES: usize = 2048;
/// How long after its deadline a queued decision is read, to see whether it has expired.
const EXPIRY_LAG: Duration = Duration::from_secs(1);

/// How a signer works.
#[derive(Debug, Clone)]
pub struct Options {
    /// It votes only in these, or in all if there are none.
    pub committees: Vec<Name>,
    /// Questions that are with the policy at once, and signatures that are made at once.
    pub jobs: u16,
    /// Vote as the policy says even if a key that opened or approved has since left, unless it was revoked.
    ///
    /// It saves sending a departed member's decisions to people. It is off because a policy that trusts
    /// names would finish a thief's decision. Turn it on if the policy ignores who signed.
    /// See `journal/clients/what-a-signer-sees.md`.
    pub trust_policy: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self { committees: Vec::new(), jobs: 8, trust_policy: false }
    }
}

/// Is told what a signer does.
pub trait Log {
    /// One try at a decision has ended. If this fails, so does the try.
    fn judged(&self, committee: Name, id: Id, result: &Result<Verdict>) -> Result<()>;
    /// A line for its operator, such as that the cluster does not answer.
    fn note(&self, text: &str);
}

struct Found {
    committee: Name,
    id: Id,
    urgency: Urgency,
    /// If it may be judged from this alone.
    invitation: Option<Arc<Invitation>>,
}

impl Found {
    fn listed(view: &DecisionView) -> Self {
        let urgency = Urgency::new(view.committee, view.deadline_ms);
        Self { committee: view.committee, id: view.id, urgency, invitation: None }
    }
}

/// A committee, and its epoch under which approvals were held back. The decisions themselves are not kept,
/// since a thief may have left any number of them.
type Hold = (Name, EpochNumber);

/// What a signer did with a decision.
pub enum Verdict {
    /// It has ended, or has this key's vote.
    Needless,
    /// The policy gave no choice.
    Abstained,
    /// This vote was counted.
    Voted(Choice),
    /// The policy would vote. Another epoch may end the doubts.
    HeldBack {
        /// For people.
        doubts: Vec<String>,
        /// The epoch that they rest on.
        live: EpochNumber,
    },
}

/// A signer that has yet to run.
pub struct Daemon<'a, P> {
    log: &'a dyn Log,
    session: &'a Session,
    signer: Arc<dyn Signer>,
    options: Options,
    /// Decisions being fetched, judged or voted on.
    active: Rc<Turns>,
    /// Of those, the ones being fetched, in a single run.
    fetches: RefCell<Option<Rc<Fetches>>>,
    /// Of those, the ones with the policy or the key.
    jobs: Rc<Turns>,
    direct: Rc<Turns>,
    /// Approvals that a rate has refused go again one at a time, or most would be refused again.
    single_file: Mutex<()>,
    /// Each committee's places in the queues for those, so that committees take turns.
    places: RefCell<HashMap<Name, Rc<Places>>>,
    policy: Arc<Timed<P>>,
    last_answer: Cell<Instant>,
    /// How long it had owed that, and given no other.
    last_silence: Cell<Duration>,
    epochs: Epochs<'a>,
    fresh: FreshEpochs,
    verifier: Arc<BulkVerifier>,
    /// What the inbox has told since it last connected.
    live: RefCell<HashMap<Name, EpochNumber>>,
    monitor: Arc<Monitor>,
}

impl<'a, P: Policy> Daemon<'a, P> {
    /// The session must have exactly one key.
    pub fn new(
        session: &'a Session,
        policy: P,
        options: Options,
        log: &'a dyn Log,
    ) -> Result<Self> {
        let [signer] = session.signers()? else { return Err(usage("a signer takes one --key")) };
        ensure!(options.jobs > 0, usage("a signer needs at least one job"));
        Ok(Self {
            session,
            log,
            signer: signer.clone(),
            policy: Timed::new(policy, options.jobs.into()).into(),
            last_silence: Cell::default(),
            last_answer: Instant::now().into(),
            active: Turns::new(IN_FLIGHT.max(options.jobs.into())),
            fetches: RefCell::default(),
            jobs: Turns::new(options.jobs.into()),
            options,
            direct: Turns::new(MOST_DIRECT),
            single_file: Mutex::default(),
            places: RefCell::default(),
            epochs: Epochs::new(session),
            fresh: FreshEpochs::default(),
            verifier: Arc::default(),
            live: RefCell::default(),
            monitor: Arc::default(),
        })
    }

    /// Its health and metrics, to be [served](crate::monitor::serve).
    pub fn monitor(&self) -> Arc<impl Monitored + use<P>> {
        self.monitor.clone()
    }

    fn covers(&self, committee: Name) -> bool {
        self.options.committees.is_empty() || self.options.committees.contains(&committee)
    }

    /// Returns only if the service turns it away. To stop it, drop the future.
    pub async fn run_for_ever(&self) -> Result<()> {
        let client = self.session.client()?;
        let shards = loop {
            match client.network().await {
                Err(why) if why.is_transient() => {
                    self.log.note(&format!("waiting for the cluster: {why}"))
                }
                network => break network?.shards.len() as ShardId,
            }
            sleep(FIRST_PAUSE).await;
        };
        self.log.note(&format!("following the inbox of {}", self.signer.public_key()));
        let (sender, mut found) = mpsc::channel(1024);
        let (told, mut rotated) = mpsc::unbounded_channel();
        let mut follower = Box::pin(self.follow(shards, sender.clone(), told));
        let (mut in_hand, mut holding) = (HashSet::new(), HashSet::new());
        let mut work = FuturesUnordered::<LocalBoxFuture<(Id, Option<Hold>)>>::new();
        let mut chores = FuturesUnordered::<LocalBoxFuture<Option<Hold>>>::new();
        loop {
            tokio::select! {
                ended = &mut follower => return ended.context("the signer cannot read its inbox, and stops"),
                Some((id, hold)) = work.next() => {
                    in_hand.remove(&id);
                    if let Some(hold) = hold.filter(|it| holding.insert(*it)) {
                        chores.push(self.await_rotation(hold).map(move |()| Some(hold)).boxed_local());
                    }
                }
                Some(done) = chores.next() => {
                    if let Some(hold @ (committee, _)) = done {
                        holding.remove(&hold);
                        chores.push(self.find_again(committee, &sender).map(|()| None).boxed_local());
                    }
                }
                Some(committee) = rotated.recv() => {
                    chores.push(self.pin(committee).map(|()| None).boxed_local());
                }
                Some(decision @ Found { id, .. }) = found.recv(), if in_hand.len() < MAX_IN_HAND => {
                    if in_hand.insert(id) {
                        work.push(self.settle(decision).map(move |hold| (id, hold)).boxed_local());
                    }
                }
            }
            self.monitor.in_hand.store(in_hand.len() as u64, Relaxed);
        }
    }

    /// Returns only if this signer is turned away, as for a wrong token. Running on would look like work.
    async fn follow(
        &self,
        shards: u32,
        found: mpsc::Sender<Found>,
        rotated: mpsc::UnboundedSender<Name>,
    ) -> Result<()> {
        let followed = self.options.committees.iter().map(|name| name.shard(shards)).collect();
        let inbox = self.session.client()?.follow_inbox(&[self.signer.public_key()]);
        let (mut inbox, monitor) = (inbox.on_shards(followed).rejoining(), &self.monitor);
        let mut complaints = HashSet::new();
        loop {
            let notices = match inbox.next().await {
                Err(why) if why.is_transient() => {
                    self.log.note(&format!("waiting for the cluster: {why}"));
                    continue;
                }
                notices => notices?,
            };
            monitor.heard_ms.store(now_ms(), Relaxed);
            if monitor.connections.swap(inbox.connections(), Relaxed) != inbox.connections() {
                // Each stream may bring a sign of life and then end, which is no failure of `next`.
                if !monitor.is_caught_up.swap(false, Relaxed)
                    && let Some(why) = inbox.last_break()
                    && complaints.insert(why.to_string())
                {
                    self.log.note(&format!("its inbox ended before it had caught up: {why}"));
                }
                self.live.take();
            }
            for notice in notices {
                match notice {
                    Notice::Decision(invitation) if self.covers(invitation.open.body.committee) => {
                        let (committee, id) = (invitation.open.body.committee, invitation.id);
                        let urgency =
                            Urgency::new(committee, invitation.open.body.terms.deadline_ms);
                        let invitation = self.policy.takes_invitations().then_some(invitation);
                        found.send(Found { committee, id, urgency, invitation }).await?;
                    }
                    Notice::Epoch(epoch) => {
                        let (committee, number) = (epoch.committee(), epoch.number());
                        self.live.borrow_mut().insert(committee, number);
                        let pin = self.session.pins.get(epoch.network(), committee).ok().flatten();
                        let pinned = pin.and_then(|it| it.verified).map_or(1, |it| it.number());
                        if self.covers(committee) && number > pinned {
                            rotated.send(committee)?;
                        }
                    }
                    Notice::CaughtUp {} => {
                        monitor.is_caught_up.store(true, Relaxed);
                        if !std::mem::take(&mut complaints).is_empty() {
                            self.log.note("its inbox has caught up");
                        }
                    }
                    Notice::Missed { shard } => {
                        monitor.is_caught_up.store(false, Relaxed);
                        self.live.borrow_mut().retain(|name, _| name.shard(shards) != shard);
                    }
                    Notice::Unrecognized { committee: Some(committee) } => {
                        // It may have been an epoch, so each decision is read before the policy sees it.
                        self.live.borrow_mut().remove(&committee);
                        self.log.note(&format!(
                            "{committee}: a notice needs a newer release of quorate"
                        ));
                    }
                    Notice::Lost { committee, id } if self.covers(committee) => {
                        self.log.note(&format!(
                            "{committee}: the request of decision {id} is lost, so it gets no vote"
                        ));
                    }
                    Notice::Decision(_)
                    | Notice::Lost { .. }
                    | Notice::Proposal(_)
                    | Notice::Unrecognized { .. } => {}
                }
            }
        }
    }

    /// Tries until the decision is judged or has ended. A broken policy is never taken for a vote.
    async fn settle(&self, mut decision: Found) -> Option<Hold> {
        let (mut pauses, places) = (pauses(), self.places_of(decision.committee));
        let must_wait = places.is_full();
        decision
            .invitation
            .take_if(|it| must_wait && it.open.body.payload.0.len() > KEPT_PAYLOAD_BYTES);
        loop {
            let place = self.unless_it_expires(&decision, places.take(decision.urgency)).await?;
            let began = Instant::now();
            // It may have expired in the queue. A read shows that, and costs the policy nothing.
            decision
                .invitation
                .take_if(|it| it.open.body.terms.deadline_ms <= quorate_client::now_ms());
            let verdict = tokio::select! {
                biased;
                verdict = self.judge_and_log(&decision) => verdict,
                never = self.widen_in_silence(&places, began) => match never {},
            };
            drop(place);
            if !matches!(verdict, Ok(Verdict::Needless) | Err(_)) {
                self.last_silence.set(self.silence_since(began));
                self.last_answer.set(Instant::now());
                places.earn(self.policy.latency());
            }
            match verdict {
                Ok(Verdict::HeldBack { live, .. }) => return Some((decision.committee, live)),
                Err(why) if !is_final(&why) => {}
                _ => return None,
            }
            // Only a read shows whether it has ended meanwhile.
            decision.invitation = None;
            sleep(pauses.next().unwrap_or(LONGEST_PAUSE)).await;
        }
    }

    /// Waits for a turn. It gives up only on the service's word that the decision has ended, since this
    /// machine's clock may be fast.
    async fn unless_it_expires(
        &self,
        found: &Found,
        turn: impl Future<Output = Turn>,
    ) -> Option<Turn> {
        let has_ended =
            async || match self.session.client().ok()?.decision(found.committee, found.id).await {
                Ok(view) => Some(view.tally.outcome != Outcome::Open),
                Err(why) => Some(is_final(&why.into())),
            };
        let expiry = async {
            sleep_until(found.urgency.deadline() + EXPIRY_LAG).await;
            let mut pauses = pauses();
            while Box::pin(has_ended()).await != Some(true) {
                sleep(pauses.next().unwrap_or(LONGEST_PAUSE)).await;
            }
            self.monitor.missed.fetch_add(1, Relaxed);
        };
        tokio::select! {
            biased;
            turn = turn => Some(turn),
            () = expiry => None,
        }
    }

    fn silence_since(&self, began: Instant) -> Duration {
        self.last_answer.get().max(began).elapsed()
    }

    async fn widen_in_silence(&self, places: &Places, began: Instant) -> Infallible {
        loop {
            sleep(LATELY / 3).await;
            let is_unusual = self.silence_since(began) >= self.last_silence.get() + LATELY;
            if is_unusual && self.policy.has_taken_all() {
                places.earn(self.policy.latency());
            }
        }
    }

    fn places_of(&self, committee: Name) -> Rc<Places> {
        let jobs = usize::from(self.options.jobs);
        // Twice the jobs keeps them busy while other decisions are read or voted on.
        let (least, most) = match self.policy.takes_invitations() {
            true => (jobs, DIRECT_PER_COMMITTEE),
            false => (2 * jobs, 2 * jobs),
        };
        let mut places = self.places.borrow_mut();
        places.entry(committee).or_insert_with(|| Places::new(least, most).into()).clone()
    }

    /// Returns once that epoch is no longer live.
    async fn await_rotation(&self, (committee, live): Hold) {
        for pause in pauses() {
            sleep(pause).await;
            if self.read_live(committee).await.is_ok_and(|epoch| epoch.number() != live) {
                return;
            }
        }
    }

    /// Hands on the committee's open decisions that lack this key's vote.
    async fn find_again(&self, committee: Name, found: &mpsc::Sender<Found>) {
        let list = async || Ok(self.session.client()?.pending(Topic::Committee(committee)).await?);
        let (key, open) = (self.signer.public_key(), persist(self.log, list).await);
        for view in open.iter().flat_map(|it| &it.decisions) {
            if view.votes.iter().all(|cast| cast.key != key) {
                _ = found.send(Found::listed(view)).await;
            }
        }
    }

    /// This machine has been told of a later epoch, and must not follow a restored fleet back before it.
    async fn pin(&self, committee: Name) {
        let read = async || {
            let _active = self.active.take(Urgency::never_late(committee)).await;
            self.read_live(committee).await
        };
        persist(self.log, read).await;
    }

    async fn judge_and_log(&self, found: &Found) -> Result<Verdict> {
        self.logged(found, self.judge_any_way(found).await)
    }

    fn logged(&self, found: &Found, result: Result<Verdict>) -> Result<Verdict> {
        let counter = match &result {
            Ok(Verdict::Needless) => None,
            Ok(Verdict::Voted(Choice::Approve)) => Some(&self.monitor.approved),
            Ok(Verdict::Voted(_)) => Some(&self.monitor.rejected),
            Ok(_) => Some(&self.monitor.abstained),
            Err(_) => Some(&self.monitor.failed),
        };
        counter.inspect(|count| _ = count.fetch_add(1, Relaxed));
        self.monitor.is_failing.store(result.is_err(), Relaxed);
        self.log.judged(found.committee, found.id, &result)?;
        result
    }

    async fn judge_any_way(&self, found: &Found) -> Result<Verdict> {
        if let Some(invitation) = &found.invitation {
            let turn = self.direct.take(found.urgency);
            let Some(_direct) = self.unless_it_expires(found, turn).await else {
                return Ok(Verdict::Needless);
            };
            if let Some(verdict) = self.judge_directly(found, invitation).await? {
                return Ok(verdict);
            }
        }
        let turn = self.active.take(found.urgency);
        let Some(_active) = self.unless_it_expires(found, turn).await else {
            return Ok(Verdict::Needless);
        };
        loop {
            if let Some(verdict) = Box::pin(self.judge(found)).await? {
                return Ok(verdict);
            }
        }
    }

    /// `None` if the committee rotated while the key signed, or a doubt is news to the policy.
    async fn judge(&self, found @ &Found { committee, .. }: &Found) -> Result<Option<Verdict>> {
        let certificate = self.fetch(found).await?;
        let key = self.signer.public_key();
        let voted =
            quorate_session::decisions::votes(&certificate).iter().any(|cast| cast.key == key);
        let has_vote = certificate.jury().is_ok_and(|jury| jury.has(&key));
        if certificate.outcome != Outcome::Open || voted || !has_vote {
            return Ok(Some(Verdict::Needless));
        }
        let shown = Hindsight::of(&certificate, self.read_live(committee).await?);
        let case = Case::Read { certificate: &certificate, live: &shown.live };
        let Some(job) = self.unless_it_expires(found, self.jobs.take(found.urgency)).await else {
            return Ok(Some(Verdict::Needless));
        };
        let Some(answer) = self.policy.answer(case).await? else {
            return Ok(Some(Verdict::Abstained));
        };
        drop(job);
        let live = self.read_live(committee).await?;
        let (captured, opener) = (&certificate.epoch, &certificate.open.body.opener);
        if live != *captured {
            // Others may have approved it while the policy ran.
            let latest = self.session.decision(committee, found.id).await?;
            let now = Hindsight::of(&latest, live.clone());
            let objection = now.objection(captured, opener, &key);
            if let Some(it) = objection.filter(|it| it.is_incident || !self.options.trust_policy) {
                return Ok(Some(Verdict::HeldBack { doubts: it.doubts, live: it.live }));
            }
            if now.doubts(captured, opener) != shown.doubts(captured, opener) {
                return Ok(None);
            }
        }
        self.cast(found, captured, &certificate.open.body, answer, live).await
    }

    async fn read_live(&self, committee: Name) -> Result<Arc<Epoch>> {
        Ok(self.fresh.live(self.session, committee).await?.0)
    }
}

/// Tries for as long as there is no answer, or a limit is in the way.
async fn persist<T>(log: &dyn Log, attempt: impl AsyncFn() -> Result<T>) -> Option<T> {
    for pause in pauses() {
        match attempt().await {
            Err(why) if is_unknown(&why) || refusal(&why).is_some() && !is_final(&why) => {
                sleep(pause).await
            }
            result => return result.map_err(|why| log.note(&format!("{why:#}"))).ok(),
        }
    }
    None
}

fn refusal(error: &anyhow::Error) -> Option<&Refusal> {
    match error.downcast_ref()? {
        Failure::Refused(refusal) => Some(refusal),
        Failure::Unknown(_) => None,
    }
}

/// Whether the fault is with this signer's cluster file, and not with one decision or cursor.
fn is_turned_away(error: &anyhow::Error) -> bool {
    matches!(refusal(error), Some(Refusal::Unauthenticated { .. } | Refusal::Invalid { .. }))
}

/// While credentials are being changed, one node may forbid what the node of the inbox allows.
fn is_final(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|why: &Failure| !why.is_transient())
        && !is_turned_away(error)
        && !matches!(refusal(error), Some(Refusal::Forbidden { .. }))
}
