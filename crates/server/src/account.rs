//! What each credential holds of a node, so that a shortage falls on whoever caused it.

use crate::meter::Connection;
use crate::throttle::Work;
use quorate_crypto::Hash;
use quorate_planted::planted;
use quorate_protocol::{Choice, Name, Refusal, Request, Subject, Unknown, Vote};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::fmt;
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// What a credential may waste, with a small request counted as [`UNIT_BYTES`], and for how long it
/// may save that up.
const WASTE_BYTES_PER_S: f64 = (8 << 20) as f64;
const FREE_WASTE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const SECOND: Duration = Duration::from_secs(1);
/// The most that a connection's [`Allowance`] gives in a second.
const ALLOWED_PER_S: u32 = 10;
/// The longest that a client takes to connect again.
const RECONNECT_WITHIN: Duration = Duration::from_secs(10);
/// The longest that a watch waits at a time while the quota of memory is used up.
const ALLOWED_WAIT_MS: u32 = 1000;

/// The things that are counted. Those before `Connections` are bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pool {
    InFlight,
    Waiting,
    Unread,
    Bodies,
    Buffers,
    Connections,
    Streams,
}

const POOLS: usize = Pool::Streams as usize + 1;

/// What a node's accounts know of each other.
#[derive(Default)]
pub(crate) struct Users {
    /// How many hold something of each pool.
    holding: [AtomicUsize; POOLS],
    /// How many have any scope but `metrics`.
    pub tenants: AtomicUsize,
}

/// It outlives reloads, for as long as its name does.
pub(crate) struct Account {
    pub name: Name,
    pub requests: AtomicU64,
    pub over_quota: AtomicU64,
    /// Threads that may work for it at once, away from the connections.
    threads: Arc<Semaphore>,
    held: [AtomicUsize; POOLS],
    users: Arc<Users>,
    rates: Mutex<Rates>,
    /// Whether `Rates::waste` may hold anything.
    has_wasted: AtomicBool,
}

#[derive(Default)]
struct Rates {
    requests: Rate,
    /// Apart, so that no flood of decisions keeps a committee from removing whoever sends it.
    governance: Rate,
    foundings: Rate,
    /// The limit by which that was last charged.
    foundings_per_day: Option<NonZeroU32>,
    /// The latest that were counted. A client resends one for as long as its shard is away.
    geneses: VecDeque<Hash>,
    waste: Rate,
    /// When one of its connections last had to make way for another.
    evicted_at: Option<Instant>,
    /// By [`Work`].
    work: [Rate; 3],
}

impl Rates {
    fn take_founding(&mut self, genesis: Hash, most: NonZeroU32) -> bool {
        const DAY: Duration = Duration::from_secs(24 * 60 * 60);
        const REMEMBERED: usize = 1024;
        if self.geneses.contains(&genesis) {
            return true;
        }
        if let Some(before) = self.foundings_per_day.replace(most).filter(|it| *it != most) {
            self.foundings.scale(f64::from(before.get()) / f64::from(most.get()), DAY);
        }
        let fits = self.foundings.take(DAY / most.get(), DAY);
        if fits {
            self.geneses.truncate(REMEMBERED - 1);
            self.geneses.push_front(genesis);
        }
        fits
    }
}

/// A token bucket, kept as the moment at which it will be full again.
#[derive(Default)]
pub(crate) struct Rate(Option<Instant>);

impl Rate {
    /// Takes `time` whether or not it fits, but never owes more than `most`.
    pub fn owe(&mut self, time: Duration, most: Duration) {
        let now = Instant::now();
        self.0 = Some((self.0.map_or(now, |at| at.max(now)) + time).min(now + most));
    }

    pub fn owes_over(&self, time: Duration) -> bool {
        self.0.is_some_and(|at| at > Instant::now() + time)
    }

    /// For a change of its limit. The debt is a time, so otherwise 2 of 2 would become 100 of 100.
    fn scale(&mut self, factor: f64, most: Duration) {
        let now = Instant::now();
        self.0 = self.0.map(|at| now + at.duration_since(now).mul_f64(factor).min(most));
    }

    /// A burst of two fits at any rate, since a signer's vote must follow its last read at once.
    fn take_request(&mut self, per_s: NonZeroU32) -> bool {
        let each = SECOND / per_s.get();
        self.take(each, SECOND.max(2 * each))
    }

    fn take(&mut self, time: Duration, burst: Duration) -> bool {
        let now = Instant::now();
        let full_at = self.0.map_or(now, |at| at.max(now)) + time;
        let fits = full_at <= now + burst;
        if fits {
            self.0 = Some(full_at);
        }
        fits
    }
}

/// What one connection may send towards a removal once its credential's quota is used up.
///
/// A thief has the token too, and nothing tells his reads from those that the removal of his key needs.
/// Turns would not do, since he can have hundreds of connections. It begins empty, so that to connect
/// again gains nothing. But he can also end the others' connections before they have earned anything.
/// So while that happens to a credential, each new one is given a [start](Self::give_start).
pub(crate) struct Allowance(Rate);

impl Default for Allowance {
    fn default() -> Self {
        Self(Rate(Some(Instant::now() + SECOND)))
    }
}

impl Allowance {
    fn each(quota: &Quota) -> Duration {
        SECOND / quota.requests_per_s.map_or(ALLOWED_PER_S, |it| ALLOWED_PER_S.min(it.get()))
    }

    /// It is one request, which costs a node less than the connection did.
    pub fn give_start(&mut self, quota: &Quota) {
        self.0.0 = self.0.0.min(Some(Instant::now() + SECOND - Self::each(quota)));
    }

    /// What the quota lets through is taken from it too, so no one connection passes the quota's rate.
    pub fn take(&mut self, quota: &Quota, has_passed: bool) -> bool {
        if has_passed {
            self.0.owe(Self::each(quota), SECOND);
        }
        has_passed || self.0.take(Self::each(quota), SECOND)
    }
}

/// Whether it is a rejection or a stop. A stop is signed as a withdrawal, and only the shard can tell the two apart.
fn opposes_a_decision(request: &Request) -> bool {
    matches!(
        request,
        Request::Vote(Vote { subject: Subject::Decision, choice, .. })
            if *choice == Choice::Reject
                || *choice == Choice::Withdraw && !planted!("quota-keeps-out-a-stop")
    )
}

/// Whether members send it in order to learn of a theft, or to stop a decision, or to stop or remove a key.
#[deny(clippy::wildcard_enum_match_arm)]
fn serves_a_removal(request: &Request) -> bool {
    match request {
        Request::Vote(_) => request.is_governance() || opposes_a_decision(request),
        // A client learns the shard's time so, before it signs a proposal.
        Request::Outcomes(query) => query.from_now && query.after.is_none() && query.wait_ms == 0 && query.missed.is_none(),
        Request::Item { wait_ms, .. } => *wait_ms == 0,
        Request::Propose(_)
        | Request::Order(_)
        | Request::Report(_)
        | Request::Enact(_)
        | Request::Committee { .. }
        | Request::Attest { .. }
        | Request::Committees { .. }
        | Request::Chain { .. }
        | Request::Reports { .. }
        | Request::Proposals { .. }
        | Request::Pending { .. }
        // These two find a decision by its reference, or by the first digits of its id.
        | Request::Referenced { .. }
        | Request::History { .. }
        | Request::Events { .. }
        | Request::Locate { .. }
        | Request::Certificate { .. }
        | Request::Network
        | Request::Roster { .. } => true,
        Request::Open(_)
        | Request::Found(_)
        | Request::Founding { .. }
        | Request::Prove(_)
        | Request::Listing { .. }
        | Request::Notices(_)
        | Request::Progress { .. }
        | Request::Fleet => false,
    }
}

fn fits_in(mib: NonZeroU32, bytes: usize) -> bool {
    bytes <= (mib.get() as usize) << 20
}

impl Account {
    pub fn new(name: Name, users: Arc<Users>) -> Arc<Self> {
        let (requests, over_quota, held, rates) = Default::default();
        Arc::new(Self {
            has_wasted: false.into(),
            name,
            requests,
            over_quota,
            threads: Semaphore::new(2).into(),
            held,
            users,
            rates,
        })
    }

    /// Parsing or encoding many `bytes` takes milliseconds, so that is done away from other clients.
    pub async fn work_on<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Unknown> {
        const SMALL_BYTES: usize = 32 << 10;
        if bytes <= SMALL_BYTES {
            return Ok(work());
        }
        // The work goes on if its caller leaves, so it is the work that has the turn.
        let turn = self.threads.clone().acquire_owned().await;
        let done = tokio::task::spawn_blocking(move || (work(), turn).0).await;
        done.map_err(|why| Unknown::Disconnected { reason: why.to_string() })
    }

    fn rates(&self) -> MutexGuard<'_, Rates> {
        self.rates.lock().expect("no holder of this lock panics")
    }

    pub fn note_eviction(&self) {
        self.rates().evicted_at = Some(Instant::now());
    }

    pub fn was_lately_evicted(&self) -> bool {
        self.rates().evicted_at.is_some_and(|at| at.elapsed() <= RECONNECT_WITHIN)
    }

    /// Notes that the node has read or made this much for nothing. Refusing is work too.
    pub fn waste(&self, bytes: usize) {
        let time = Duration::from_secs_f64(bytes as f64 / WASTE_BYTES_PER_S);
        self.rates().waste.owe(time, FREE_WASTE + LONGEST_PAUSE);
        self.has_wasted.store(true, Relaxed);
    }

    /// Whether it has used over half of what it may waste, with others there to suffer from it.
    #[inline]
    pub fn is_wasteful(&self) -> bool {
        self.has_wasted.load(Relaxed)
            && self.has_neighbours()
            && self.rates().waste.owes_over(FREE_WASTE / 2)
    }

    /// Work that enters here falls on other nodes too, so it does not matter who is connected.
    #[inline]
    pub fn has_neighbours(&self) -> bool {
        self.users.tenants.load(Relaxed) > 1
    }

    /// Charges for costly work, unless it is ahead of its rate.
    pub fn try_work(&self, work: Work, price: Duration) -> bool {
        let rate = &mut self.rates().work[work as usize];
        let is_due = !rate.owes_over(work.burst());
        if is_due {
            rate.owe(price, LONGEST_PAUSE);
        }
        is_due
    }

    pub fn charge_work(&self, price: Duration) {
        if !price.is_zero() && self.has_neighbours() {
            self.rates().work[Work::Other as usize].owe(price, LONGEST_PAUSE);
        }
    }

    /// Charges for work that has been done. If that puts it ahead of its rate, says until when.
    pub fn rest_after(&self, work: Work, micros: usize) -> Option<Instant> {
        if !self.has_neighbours() {
            return None;
        }
        let rate = &mut self.rates().work[work as usize];
        rate.owe(work.price(micros), LONGEST_PAUSE);
        rate.0.filter(|_| rate.owes_over(work.burst())).map(|full_at| full_at - work.burst())
    }

    /// Until when its connections go unread for what it has wasted. Alone on a node, it harms nobody.
    #[inline]
    pub fn paused_until(&self) -> Option<Instant> {
        if !self.has_wasted.load(Relaxed)
            || self.users.holding[Pool::Connections as usize].load(Relaxed) < 2
        {
            return None;
        }
        let (now, rates) = (Instant::now(), self.rates());
        let repaid_at = rates.waste.0.filter(|at| *at > now);
        self.has_wasted.store(repaid_at.is_some(), Relaxed);
        repaid_at.filter(|at| *at > now + FREE_WASTE).map(|at| at - FREE_WASTE)
    }

    pub fn held(&self, pool: Pool) -> usize {
        self.held[pool as usize].load(Relaxed)
    }

    pub fn bytes(&self) -> usize {
        self.held[..Pool::Connections as usize].iter().map(|it| it.load(Relaxed)).sum()
    }

    /// One holder's part of `pool` goes from `before` to `after`.
    pub fn change(&self, pool: Pool, before: usize, after: usize) {
        let step = after.wrapping_sub(before);
        let was = self.held[pool as usize].fetch_add(step, Relaxed);
        let joined = usize::from(was == 0).wrapping_sub(usize::from(was.wrapping_add(step) == 0));
        if joined != 0 {
            self.users.holding[pool as usize].fetch_add(joined, Relaxed);
        }
    }

    /// What `pool` would hold if all its users held as much as this one. Absent if it is alone.
    pub fn if_all_did(&self, pool: Pool) -> Option<usize> {
        let (own, users) = (self.held(pool), self.users.holding[pool as usize].load(Relaxed));
        (users > usize::from(own > 0)).then(|| own.saturating_mul(users))
    }

    /// Counts a request against the quota, or says which part of that is used up.
    pub fn spend(&self, quota: &Quota, request: &mut Request) -> Result<(), Refusal> {
        let verdict = self.spend_shared(quota, request);
        let is_limited = quota.requests_per_s.or(quota.memory_mib).is_some();
        let is_allowed = is_limited
            && serves_a_removal(request)
            && Connection::current().take_allowance(quota, verdict.is_ok());
        if let Request::Events { wait_ms, .. } = request
            && self.is_out_of_memory(quota)
        {
            *wait_ms = ALLOWED_WAIT_MS.min(*wait_ms);
        }
        if is_allowed && !planted!("quota-keeps-out-a-removal") { Ok(()) } else { verdict }
    }

    fn spend_shared(&self, quota: &Quota, request: &Request) -> Result<(), Refusal> {
        let rates = || self.rates();
        let first_link = match request {
            Request::Prove(chain) => chain.links.first(),
            Request::Found(link) => Some(link),
            _ => None,
        };
        let genesis = first_link.map(|it| it.epoch()).filter(|it| it.number() == 1);
        if request.is_governance() && genesis.is_none() {
            let fits = |most| rates().governance.take_request(most);
            return self.within("requests_per_s", quota.requests_per_s, fits);
        }
        // No client sends a write again for this refusal, so such a vote could earn no allowance.
        if !opposes_a_decision(request) {
            self.check_memory(quota, self.bytes())?;
        }
        let fits = |most| rates().requests.take_request(most);
        self.within("requests_per_s", quota.requests_per_s, fits)?;
        let Some(genesis) = genesis else { return Ok(()) };
        let fits = |most| rates().take_founding(genesis.hash(), most);
        self.within("foundings_per_day", quota.foundings_per_day, fits)
    }

    /// Whether a request may use the reserve of a full node in order to stop a decision. A thief has the token too, so
    /// each connection has only its [`Allowance`]. A used-up memory has been paid for from that already.
    pub fn may_stop_with(&self, quota: &Quota, request: &Request) -> bool {
        self.is_out_of_memory(quota)
            || serves_a_removal(request)
                && Connection::current().take_allowance(quota, false)
                && !planted!("only-a-quota-gives-a-stop-room")
    }

    /// While it is, only what serves a removal gets past its quota.
    fn is_out_of_memory(&self, quota: &Quota) -> bool {
        quota.memory_mib.is_some_and(|mib| !fits_in(mib, self.bytes()))
    }

    pub fn check_memory(&self, quota: &Quota, bytes: usize) -> Result<(), Refusal> {
        self.within("memory_mib", quota.memory_mib, |mib| fits_in(mib, bytes))
    }

    fn within(
        &self,
        name: &str,
        limit: Option<NonZeroU32>,
        fits: impl FnOnce(NonZeroU32) -> bool,
    ) -> Result<(), Refusal> {
        let Some(limit) = limit.filter(|limit| !fits(*limit)) else { return Ok(()) };
        self.over_quota.fetch_add(1, Relaxed);
        Err(Refusal::limit(name, limit.get(), self))
    }
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "credential `{}`", self.name)
    }
}

/// What a credential may take of one node, however much room the node has.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Quota {
    /// Governance is counted apart from the rest.
    pub requests_per_s: Option<NonZeroU32>,
    /// Counted from the node's start. A genesis that is sent again counts once.
    pub foundings_per_day: Option<NonZeroU32>,
    /// Open at once. A further one takes the place of the longest idle, or else of one in the newer half.
    pub connections: Option<NonZeroU32>,
    /// For its requests, waits, replies and connections' buffers.
    pub memory_mib: Option<NonZeroU32>,
}
