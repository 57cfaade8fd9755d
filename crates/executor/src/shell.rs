//! Does what the [`Machine`] asks, on one thread, and tells it the results.

use crate::machine::{Answer, Census, Effect, Machine, Proven, Rules, Stay, Trouble, Word};
use crate::program::Program;
use crate::prover::{FETCHES_AT_ONCE, Gone, Prover, Unpinned};
use crate::record::{Approval, Changes, Followed, Horizon, Order, Origin, Record};
use crate::store::{Location, Stays, Store};
use crate::{Halt, blind_skips};
use anyhow::{Context, Error, Result, anyhow, ensure};
use futures_util::future::OptionFuture;
use futures_util::future::{LocalBoxFuture, join_all};
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{FutureExt, StreamExt};
use quorate_client::{Client, Feed, FeedOptions, Permit};
use quorate_client_core::Moment;
use quorate_client_core::feed::Footing;
use quorate_crypto::BulkVerifier;
use quorate_programs::{Command, Guard, OwnChild};
use quorate_protocol::attestation::MAX_ATTESTED;
use quorate_protocol::proof::{Certificate, ProofError};
use quorate_protocol::reply::{CommitteeView, Outcome};
use quorate_protocol::stream::{FeedQuery, Outcomes, Selection};
use quorate_protocol::{Epoch, EpochNumber, Failure, Id, Millis, Name, ShardId};
use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

/// Between the tries to reach the cluster.
const PAUSE: Duration = Duration::from_millis(500);
/// How long the payments that run may take to end, once the executor is told to stop. Docker's patience is 10 s.
const GRACE: Duration = Duration::from_secs(5);
/// How long it goes on with what it has read, once the feed has failed for good.
const LAST_MINUTE: Duration = Duration::from_secs(60);
/// How long after its state was made `--from-now` may still find a shard's place, and that be no gap.
const NOW_LASTS: Duration = Duration::from_secs(5);
/// How long a start waits for the reference of a skipped decision.
const GLANCE: Duration = Duration::from_secs(2);
/// How often it says that a committee's reads go unanswered.
const COMPLAIN_EVERY: Duration = Duration::from_secs(30);
const REPORT_EVERY: Duration = Duration::from_millis(100);
/// The committees of one shard that are proved or read again together. A shard that is away has only its own.
const TASKS_PER_SHARD: usize = 64;
/// So many results are taken together, so that they share their saves and their writes.
const EVENTS_AT_ONCE: usize = 256;

/// What the executor needs of the program around it: above all, chains that descend from a pin.
#[expect(async_fn_in_trait, reason = "its futures stay on one thread")]
pub trait Host {
    /// It must [outlast limits](Client::outlasting_limits), or a backlog spends the rate on proofs that it drops.
    fn client(&self) -> &Client;
    fn verifier(&self) -> Arc<BulkVerifier>;
    /// Whether somebody gave it this committee's genesis. Anyone may be able to found one.
    fn is_chosen(&self, committee: Name) -> Result<bool>;
    /// The last epoch that any command has verified on this machine.
    fn pinned(&self, committee: Name) -> Result<Option<Arc<Epoch>>>;
    /// The live epoch, read now and verified.
    async fn live(&self, committee: Name) -> Result<CommitteeView>;
    /// The same under a node's signature, so that a payment may start on it.
    async fn attested(&self, committee: Name) -> Result<CommitteeView>;
    /// Those of a verified epoch, newest first, back to the one with this number.
    async fn ancestors(&self, child: Arc<Epoch>, number: EpochNumber) -> Result<Vec<Arc<Epoch>>>;
    /// The earliest that a verified epoch can have been activated.
    async fn activated_ms(&self, epoch: &Epoch) -> Result<Millis>;
    /// The fields of the program's line that the certificate alone gives.
    fn describe(certificate: &Certificate) -> serde_json::Value;
    fn unproven(why: ProofError) -> Error;
    fn note(&self, text: &str);
    fn report(&self, progress: Progress);
}

pub enum Progress {
    Heard(ShardId),
    CaughtUp,
    Counted(Census),
}

pub struct Options {
    pub follows: Followed,
    pub from_now: bool,
    pub rules: Rules,
    pub with_certificate: bool,
    pub program: Vec<OsString>,
    pub is_long_lived: bool,
}

/// An executor that has its state, and has yet to run.
pub struct Executor {
    options: Options,
    origin: Origin,
    is_new: bool,
    horizons: HashMap<ShardId, Horizon>,
    /// With a leave to pass gaps: the approvals that are held, which the service may have lost.
    doubted: Vec<Approval>,
    machine: Machine,
    store: Arc<Mutex<Store>>,
    stays: Stays,
    guard: (Guard, OwnChild),
}

enum Event {
    Saved(Vec<Stay>, Result<Vec<Order>>),
    /// Skips whose references were learned, and the proofs that have waited for that.
    Skips(Result<Vec<Order>>, Box<Event>),
    Word(Name, Result<Word>),
    Reread(Name, Result<Box<Outcomes>>),
    Proofs(Name, Vec<Id>, Result<(Word, Vec<Result<Proven>>)>),
    Answer(Name, Id, Answer),
    Reading(bool),
}

impl Executor {
    /// `guard` starts a process that calls [`quorate_programs::stand_guard`]. That shares the state's
    /// lock, so no other executor starts while one of this one's programs could still pay.
    ///
    /// A new state pays nothing that was opened before it, unless it `is_asked` for. With that and without
    /// `from_now`, the caller wants everything paid, and an old state loses its bound.
    pub fn open(
        state: &Location,
        options: Options,
        is_asked: bool,
        guard: Command,
    ) -> Result<Self> {
        let (lock, is_new) = (state.lock()?, !state.exists());
        let Options { follows, from_now, .. } = options;
        let new =
            Origin { follows, from_now, upgraded_ms: None, is_unasked: !is_asked && !from_now };
        let mut store = state.open_locked(Some(new))?;
        let (mut machine, mut origin) = (Machine::new(options.rules), None);
        let (mut doubted, mut horizons) = (Vec::new(), HashMap::new());
        store.read(|record| match record {
            Record::Held(approval, _) if options.rules.allow_gaps => {
                doubted.push(approval);
                machine.load(record);
            }
            Record::Origin(stored) => origin = Some(stored),
            Record::Horizon(shard, horizon) => _ = horizons.insert(shard, horizon),
            record => machine.load(record),
        })?;
        let other = "the state was made for another network, --committee, --prefix or --part; give each its own --state";
        let mut origin =
            origin.filter(|it| it.follows == follows).ok_or(Halt::Usage(other.into()))?;
        if is_asked && !from_now && origin.from_now {
            let why = "this state began with --from-now, and cannot go back; only a new --state can pay what is older, and that repeats what this one has paid";
            return Err(Halt::Usage(why.into()).into());
        }
        if is_asked && !from_now && std::mem::take(&mut origin.is_unasked) {
            let record = Record::Origin(origin.clone());
            let orders = store.save(vec![(record.key(), Some(record))])?;
            orders.into_iter().for_each(|it| machine.load(Record::Order(0, it)));
        }
        let (store, guard) = (Arc::new(store.into()), Guard::start(guard, Some(lock))?);
        Ok(Self {
            options,
            origin,
            is_new,
            horizons,
            doubted,
            machine,
            store,
            stays: state.stays(),
            guard,
        })
    }

    /// Returns what is left, unless it was `stopped`. By then none of its programs runs.
    pub async fn run(mut self, host: &impl Host, stopped: impl Future) -> Result<Option<Census>> {
        let mut stopped = pin!(stopped.fuse());
        let (feed, shards) = tokio::select! {
            opened = self.open_feed(host) => opened?,
            _ = &mut stopped => return Ok(None),
        };
        let Self {
            options,
            origin,
            horizons,
            machine,
            store,
            stays,
            guard: (guard, mut guardian),
            ..
        } = self;
        let ended = {
            let program = Program::start(options.program, options.is_long_lived, guard)?;
            let prover = Prover::new(host, options.with_certificate, &origin, horizons, shards);
            let footing = Footing::new(origin.follows.selection());
            let turns = Vec::from_iter((0..shards).map(|_| Semaphore::new(TASKS_PER_SHARD)));
            let mut shell = Shell {
                host,
                rules: options.rules,
                machine,
                store,
                stays,
                program: &program,
                prover: &prover,
                footing: &footing,
                turns: &turns,
                tasks: FuturesUnordered::new(),
                permits: HashMap::new(),
                is_saving: false,
                census: None,
                next_census: Instant::now(),
                next_complaint: Instant::now(),
                failures: BTreeMap::new(),
                began: Instant::now(),
            };
            shell.machine.start(0);
            // The service may lose them before anything needs them.
            let (client, blind) =
                (host.client().with_deadline(GLANCE), shell.machine.blind_skips());
            let skips =
                blind_skips::complete(&client, shell.store.clone(), blind.collect()).await?;
            shell.machine.handle_orders(skips);
            let ended = tokio::select! {
                ended = shell.work(feed, stopped) => ended,
                _ = guardian.wait() => Err(anyhow!("the programs' guard has gone")),
                never = crate::tables::tend(host.verifier()) => match never {},
            };
            let finished = shell.finish().await;
            ended.and_then(|left| finished.map(|()| left))
        };
        guardian.wait().await?;
        ended
    }

    async fn open_feed(&mut self, host: &impl Host) -> Result<(Feed, u32)> {
        let follows = self.origin.follows;
        let (client, once) = (host.client(), self.options.rules.once);
        // Only with times does a receipt cover who voted.
        let selection = Selection { proofs: true, times: true, ..follows.selection() };
        let from_now = self.origin.from_now || self.options.from_now;
        let mut options = FeedOptions { from_now, ..FeedOptions::new(selection) };
        if from_now && self.is_new {
            self.start_from_now(host, &options).await?;
        }
        let count =
            persist(host, once, async || Ok(client.network().await?.shards.len() as u32)).await?;
        self.machine.handle_origin(count, from_now);
        if let Some(committee) = follows.committee {
            persist(host, once, async || host.live(committee).await).await?;
        }
        let shards = follows.shards(count);
        options.after = self.machine.bookmarks().clone();
        for shard in shards.iter().filter(|it| options.lacks_start(**it)) {
            let what = format!(
                "shard {shard} gave no place when --from-now began, so what it approves before it gives one is skipped"
            );
            ensure!(self.options.rules.allow_gaps, Halt::Gap(what));
            host.note(&format!("GAP: {what}"));
        }
        self.drop_lost_holds(client).await?;
        options.shards = Some(shards);
        // A daemon's reader waits out a limit itself, and says so.
        let reader = if once { client.clone() } else { client.stopping_at_limits() };
        let feed = persist(host, once, async || Ok(reader.feed(options.clone()).await?)).await?;
        Ok((feed.allowing_late_starts(), count))
    }

    async fn drop_lost_holds(&mut self, client: &Client) -> Result<()> {
        let fetch = async |it: Approval| (it, client.certificate(it.committee, it.id).await);
        let mut all = stream::iter(self.doubted.drain(..)).map(fetch).buffered(FETCHES_AT_ONCE);
        while let Some((Approval { committee, id, .. }, certificate)) = all.next().await {
            let is_lost = match certificate.map_err(Error::from) {
                Ok(certificate) => certificate.outcome != Outcome::Approved,
                Err(why) if is_unanswered(&why) => return Err(why),
                Err(why) => seems_gone(&why),
            };
            if is_lost {
                client.why_gone(committee, id).await?;
                self.machine.handle_lost_hold(committee, id);
            }
        }
        Ok(())
    }

    /// "Now" is when the state was made. A shard that gives no place then has none later: what it
    /// approves from then on cannot be told from what it approved before.
    async fn start_from_now(&mut self, host: &impl Host, feed: &FeedOptions) -> Result<()> {
        let (client, began) = (host.client(), Instant::now());
        let Some(network) = answer_by(began + NOW_LASTS, client.network()).await? else {
            return Ok(());
        };
        let ask = |shard| answer_by(began + NOW_LASTS, client.outcomes(feed.first_query(shard)));
        let shards = self.origin.follows.shards(network.shards.len() as u32);
        let keep = async |shard| {
            let Some(page) = ask(shard).await? else { return Ok(Vec::new()) };
            if let late @ 1.. = began.elapsed().as_secs() {
                host.note(&format!(
                    "shard {shard} was slow, so --from-now begins {late} s late there"
                ));
            }
            let record = Record::Bookmark(page.shard, page.bookmark.into());
            let orders = save(&self.store, [(record.key(), Some(record.clone()))].into()).await?;
            anyhow::Ok(orders.into_iter().map(|it| Record::Order(0, it)).chain([record]).collect())
        };
        for records in join_all(shards.into_iter().map(keep)).await {
            records?.into_iter().for_each(|it| self.machine.load(it));
        }
        Ok(())
    }
}

/// Nothing, if the cluster gives no answer by then.
async fn answer_by<T>(
    deadline: Instant,
    request: impl Future<Output = Result<T, Failure>>,
) -> Result<Option<T>> {
    // A process that was stopped finds its answer and the deadline together.
    match timeout_at(deadline, request).await.map(|it| it.map_err(Error::from)) {
        Ok(Err(why)) if !is_unanswered(&why) => Err(why),
        answer => Ok(answer.ok().and_then(Result::ok).filter(|_| Instant::now() <= deadline)),
    }
}

struct Shell<'a, H> {
    host: &'a H,
    rules: Rules,
    machine: Machine,
    store: Arc<Mutex<Store>>,
    stays: Stays,
    program: &'a Program,
    prover: &'a Prover<'a, H>,
    /// It reaches up to a [number of the machine's](Machine::next_number).
    footing: &'a Footing<u64>,
    /// For each shard.
    turns: &'a [Semaphore],
    tasks: FuturesUnordered<LocalBoxFuture<'a, Event>>,
    /// That of each committee's last read, until a start has used it.
    permits: HashMap<Name, Permit>,
    is_saving: bool,
    /// It is reported once it is saved, so that `executor status` lists whatever a metric counts.
    census: Option<Census>,
    next_census: Instant,
    next_complaint: Instant,
    /// The last error of each committee that is failing, for the exit code.
    failures: BTreeMap<Name, Error>,
    began: Instant,
}

impl<'a, H: Host> Shell<'a, H> {
    async fn work(
        &mut self,
        mut feed: Feed,
        mut stopped: impl Future + Unpin,
    ) -> Result<Option<Census>> {
        // For each shard that it has yet to catch up with, the newest outcome when this began.
        let mut goals = BTreeMap::from_iter(feed.shards().iter().map(|shard| (*shard, None)));
        let (mut read, mut is_caught_up, mut is_stopped) = (Ok(()), false, false);
        let mut last_moment = None;
        let mut alarm = pin!(sleep_until(self.began));
        loop {
            if goals.is_empty() && !is_caught_up && self.rules.once {
                self.machine.close();
            }
            self.perform();
            if goals.is_empty() && !std::mem::replace(&mut is_caught_up, true) && !self.rules.once {
                self.host.report(Progress::CaughtUp);
                self.host.note("caught up; following the feed");
            }
            let now = Instant::now();
            if read.is_err() || self.machine.gap().is_some() {
                last_moment.get_or_insert(now + LAST_MINUTE);
            }
            if self.machine.is_finished() || last_moment.is_some_and(|it| now >= it) {
                break;
            }
            let due = self.machine.deadline().map(|it| self.began + Duration::from_millis(it));
            let due = due.into_iter().chain(last_moment).min().unwrap_or(now + LAST_MINUTE);
            if alarm.deadline() != due {
                alarm.as_mut().reset(due);
            }
            let next_page = persist(self.host, self.rules.once, async || Ok(feed.next().await?));
            tokio::select! {
                Some(event) = self.tasks.next() => self.handle_all(event)?,
                page = next_page, if self.machine.wants_page() => match page {
                    Ok(page) => {
                        self.host.report(Progress::Heard(page.shard));
                        let goal = goals.get_mut(&page.shard).map(|it| *it.get_or_insert(page.newest));
                        if goal.is_some_and(|it| page.bookmark.has_passed(it)) {
                            goals.remove(&page.shard);
                        }
                        self.save_horizon(&page).await?;
                        self.tell_time();
                        self.machine.handle_page(page, |it| self.prover.is_chosen(it));
                    }
                    Err(why) => {
                        read = Err(why.context("cannot read the feed"));
                        self.machine.close();
                    }
                },
                _ = &mut stopped => {
                    (is_stopped, last_moment) = (true, Some(now + GRACE));
                    self.machine.stop();
                }
                () = &mut alarm => self.tell_time(),
            }
        }
        if is_stopped { Ok(None) } else { self.conclude(read).map(Some) }
    }

    /// It does not wait for the next save. An executor that was killed just after it had said "caught up"
    /// would take a new horizon, and refuse what has opened since.
    async fn save_horizon(&mut self, page: &Outcomes) -> Result<()> {
        let Some(horizon) = self.prover.see(page) else { return Ok(()) };
        let record = Record::Horizon(page.shard, horizon);
        let orders = save(&self.store, vec![(record.key(), Some(record))]).await?;
        self.tell_time();
        self.machine.handle_orders(orders);
        Ok(())
    }

    fn conclude(&mut self, read: Result<()>) -> Result<Census> {
        let gap = self.machine.gap().map(|what| Halt::Gap(what.into()).into());
        let failures = std::mem::take(&mut self.failures).into_iter();
        let failures = failures
            .filter(|it| self.machine.is_failing(it.0))
            .map(|(name, why)| why.context(name));
        let mut errors = read.err().into_iter().chain(gap).chain(failures);
        let Some(first) = errors.next() else { return Ok(self.machine.census()) };
        errors.for_each(|other| self.host.note(&format!("also: {other:#}")));
        Err(first)
    }

    /// Ends every program, and saves what they have answered.
    async fn finish(mut self) -> Result<()> {
        self.machine.stop();
        self.perform();
        self.program.finish().await;
        while self.is_saving || !self.machine.is_finished() {
            let event = self.tasks.next().await.expect("something is owed");
            self.handle(event)?;
        }
        save(&self.store, self.machine.take_changes()).await.map(drop)
    }

    fn tell_time(&mut self) {
        self.machine.handle_time(self.began.elapsed().as_millis() as Millis);
    }

    fn handle_all(&mut self, first: Event) -> Result<()> {
        let mut next = Some(first);
        for _ in 0..EVENTS_AT_ONCE {
            let Some(event) = next.take() else { return Ok(()) };
            self.handle(event)?;
            next = self.tasks.next().now_or_never().flatten();
        }
        next.map_or(Ok(()), |event| self.handle(event))
    }

    fn handle(&mut self, event: Event) -> Result<()> {
        self.tell_time();
        match event {
            Event::Saved(stays, orders) => {
                self.is_saving = false;
                self.machine.handle_saved(orders?);
                self.machine.handle_stays(stays);
                self.census
                    .take()
                    .into_iter()
                    .for_each(|it| self.host.report(Progress::Counted(it)));
            }
            Event::Skips(skips, proofs) => {
                self.machine.handle_orders(skips?);
                self.handle(*proofs)?;
            }
            Event::Word(committee, word) => {
                let word = word.map_err(|why| self.trouble(committee, why));
                self.machine.handle_word(committee, word);
            }
            Event::Reread(committee, page) => {
                let page = page.map_err(|why| self.trouble(committee, why));
                self.machine.handle_reread(committee, page.map(|it| *it));
            }
            Event::Proofs(committee, ids, proofs) => {
                let blind = self.machine.blind_skips().find(|it| it.0 == committee);
                let proofs =
                    proofs.map_err(|why| self.trouble(committee, why)).map(|(word, proofs)| {
                        let judge = |(proof, id): (Result<Proven>, Id)| {
                            let proof = proof
                                .and_then(|it| blind.into_iter().try_fold(it, blind_skips::check));
                            proof.map_err(|why| match why.downcast_ref() {
                                Some(&Gone(cause)) => Trouble::Gone(cause),
                                None => {
                                    self.trouble(committee, why.context(format!("decision {id}")))
                                }
                            })
                        };
                        // Backwards, so that the error which is kept is the earliest.
                        let mut proofs =
                            Vec::from_iter(proofs.into_iter().zip(ids).rev().map(judge));
                        proofs.reverse();
                        (word, proofs)
                    });
                self.machine.handle_proofs(committee, proofs);
            }
            Event::Answer(committee, id, answer) => {
                if let Answer::Failed(why) = &answer {
                    self.failures.insert(committee, anyhow!("{why}"));
                }
                self.machine.handle_answer(committee, id, answer);
            }
            Event::Reading(is_reading) => self.machine.handle_reading(is_reading),
        }
        Ok(())
    }

    fn trouble(&mut self, committee: Name, why: Error) -> Trouble {
        let kind = if is_unanswered(&why) { Trouble::Unanswered } else { Trouble::Failed };
        let trouble =
            if why.is::<Unpinned>() { Trouble::Unpinned } else { kind(format!("{why:#}")) };
        // The feed's reader may have nothing to say, as when only the attestations fail.
        if is_unanswered(&why) && !self.rules.once && Instant::now() >= self.next_complaint {
            self.next_complaint = Instant::now() + COMPLAIN_EVERY;
            self.host.note(&format!("the approvals of {committee} wait: {why:#}"));
        }
        self.failures.insert(committee, why);
        trouble
    }

    /// One attestation answers for many committees. A shard that is away holds up only its own.
    fn ask(&mut self, asked: BTreeMap<ShardId, Vec<Name>>) {
        let prover = self.prover;
        for (shard, all) in asked {
            let check = self.check_footing(shard).boxed_local().shared();
            for names in all.chunks(MAX_ATTESTED) {
                let permit = Permit::begin();
                self.permits.extend(names.iter().map(|it| (*it, permit)));
                let together = prover.attest(names.to_vec()).boxed_local().shared();
                for &committee in names {
                    let early = self.is_check_due(shard, committee).then(|| check.clone());
                    let word = beside(prover.word(committee, together.clone()), early);
                    let check = self.unless_confirmed(shard, committee, check.clone());
                    let word = unless_lost(word, permit, check);
                    self.spawn(word.map(move |it| Event::Word(committee, it)));
                }
            }
        }
    }

    /// Asks whether the shard lacks outcomes that the feed has shown.
    fn check_footing(&self, shard: ShardId) -> impl Future<Output = Footed> + use<'a, H> {
        let (host, footing, reach) = (self.host, self.footing, self.machine.next_number());
        let place = self.machine.bookmarks().get(&shard).copied();
        async move {
            let Some(place) = place else { return Ok(None) };
            let has_lost = footing.ask(&host.client().reader(), shard, place, reach).await?;
            Ok(has_lost.then_some(GoneBack(shard)))
        }
    }

    /// Whether to ask the feed beside the attestation, so that both fit a permit on a slow link. Under a rate the two
    /// would take each other's turn.
    fn is_check_due(&self, shard: ShardId, committee: Name) -> bool {
        let lasts = |last| self.footing.lasts(shard, Moment::now(), |reach| last < reach);
        self.machine.last_ready(committee).is_some_and(|last| !lasts(last))
            && !self.host.client().has_met_a_limit()
    }

    /// An answer counts for all that was read before it was asked for, wherever the bookmark has moved since. If a
    /// permit has no room for both questions, the next one then needs only the attestation.
    fn unless_confirmed<F: Future<Output = Footed>>(
        &self,
        shard: ShardId,
        committee: Name,
        check: F,
    ) -> impl Future<Output = Footed> + use<'a, H, F> {
        let (footing, last) = (self.footing, self.machine.last_ready(committee));
        async move {
            let is_enough = |reach| last.is_none_or(|it| it < reach);
            if footing.stands(shard, Moment::now(), is_enough) { Ok(None) } else { check.await }
        }
    }

    fn perform(&mut self) {
        let mut asked = BTreeMap::<ShardId, Vec<Name>>::new();
        while let Some(effect) = self.machine.poll_effect() {
            let (prover, turns) = (self.prover, self.turns);
            let turn = move |committee: Name| {
                turns[committee.shard(turns.len() as u32) as usize].acquire()
            };
            match effect {
                Effect::Save(changes) => {
                    self.is_saving = true;
                    if self.next_census <= Instant::now() {
                        self.census = Some(self.machine.census());
                        self.next_census = Instant::now() + REPORT_EVERY;
                    }
                    let stays = self.stays.read();
                    self.spawn(
                        save(&self.store, changes).map(|orders| Event::Saved(stays, orders)),
                    );
                }
                Effect::Ask(committee) => {
                    asked.entry(committee.shard(turns.len() as u32)).or_default().push(committee);
                }
                Effect::Reread(committee, after) => {
                    let query = FeedQuery {
                        shard: committee.shard(turns.len() as u32),
                        selection: Selection {
                            committee: Some(committee),
                            proofs: true,
                            times: true,
                            ..Selection::default()
                        },
                        // The stored bookmarks are named for the executor's own selection.
                        after: Some(after.unnamed()),
                        ..FeedQuery::default()
                    };
                    let client = self.host.client();
                    self.spawn(async move {
                        let _turn = turn(committee).await;
                        Event::Reread(
                            committee,
                            client.outcomes(query).await.map(Box::new).map_err(Error::from),
                        )
                    });
                }
                Effect::Prove(committee, approvals) => {
                    let blind = self.machine.blind_skips().filter(|it| it.0 == committee).collect();
                    let skips =
                        blind_skips::complete(self.host.client(), self.store.clone(), blind);
                    self.spawn(async move {
                        let (_turn, ids) =
                            (turn(committee).await, approvals.iter().map(|it| it.0).collect());
                        let (skips, proofs) =
                            (skips.await, prover.prove(committee, approvals).await);
                        Event::Skips(skips, Event::Proofs(committee, ids, proofs).into())
                    })
                }
                Effect::Start(committee, lines) => {
                    let permit = self.permits.remove(&committee).expect("a start follows a read");
                    for answer in self.program.give(lines, permit) {
                        self.spawn(answer.map(move |(id, it)| Event::Answer(committee, id, it)));
                    }
                    if self.program.has_ended() {
                        self.machine.handle_reading(false);
                    }
                }
                Effect::Kill(id) => self.program.kill(id),
                Effect::Probe => match self.program.probe() {
                    Ok(is_reading) => self.spawn(is_reading.map(Event::Reading)),
                    // The next payment then fails, and so has its pause.
                    Err(why) => {
                        self.host.note(&format!("{why:#}"));
                        self.machine.handle_reading(true);
                    }
                },
                Effect::Note(text) => self.host.note(&text),
            }
        }
        self.ask(asked);
    }

    fn spawn(&self, task: impl Future<Output = Event> + 'a) {
        self.tasks.push(task.boxed_local());
    }
}

/// The payments wait, and the feed's reader soon tells of the gap.
#[derive(Debug, Clone, thiserror::Error)]
#[error("shard {0} has lost outcomes since its feed was read")]
struct GoneBack(ShardId);

type Footed = Result<Option<GoneBack>, quorate_client::Error>;

/// Runs `other` for as long as `main` takes.
async fn beside<T>(main: impl Future<Output = T>, other: Option<impl Future>) -> T {
    let other = OptionFuture::from(other).then(|_| std::future::pending());
    tokio::select! {
        biased;
        done = main => done,
        never = other => never,
    }
}

/// A word that holds every approval starts nothing, so it does not wait for the feed. Nor does one whose permit has
/// lapsed. Under a low rate that check would take the very request that the next attestation needs.
async fn unless_lost(
    word: impl Future<Output = Result<Word>>,
    permit: Permit,
    footing: impl Future<Output = Footed>,
) -> Result<Word> {
    let word = word.await?;
    match if word.holds_all() || !permit.is_good() { Ok(None) } else { footing.await } {
        Ok(None) => Ok(word),
        Ok(Some(gone_back)) => Err(gone_back.into()),
        Err(quorate_client::Error::Failure(why)) => Err(why.into()),
        Err(why) => Err(why.into()),
    }
}

fn save(
    store: &Arc<Mutex<Store>>,
    changes: Changes,
) -> impl Future<Output = Result<Vec<Order>>> + use<> {
    let store = store.clone();
    let saved =
        tokio::task::spawn_blocking(move || store.lock().expect("no save panics").save(changes));
    async { saved.await.context("the save was cut short")? }
}

/// Tries again for as long as the cluster gives no answer, unless it is to try `once`.
async fn persist<T>(
    host: &impl Host,
    once: bool,
    mut attempt: impl AsyncFnMut() -> Result<T>,
) -> Result<T> {
    loop {
        match attempt().await {
            Err(why) if is_unanswered(&why) && !once => {
                host.note(&format!("waiting for the cluster: {why:#}"));
                sleep(PAUSE).await;
            }
            result => return result,
        }
    }
}

/// A limit that is reached says as little, and passes by itself.
pub fn is_unanswered(why: &Error) -> bool {
    why.downcast_ref().is_some_and(Failure::is_transient) || why.is::<GoneBack>()
}

pub fn seems_gone(why: &Error) -> bool {
    why.downcast_ref().and_then(quorate_client::why_gone).is_some()
}

#[test]
fn a_word_whose_permit_has_lapsed_spends_no_request_on_a_check() {
    let word = Word {
        number: 1,
        hash: quorate_crypto::Hash::ZERO,
        is_frozen: false,
        is_revoking: false,
        is_restored: false,
        generation: 1,
        generation_id: None,
        departures: 0,
    };
    let lapsed = Permit::since(Moment { wall_ms: 0, ..Moment::now() });
    let heard = unless_lost(async { Ok(word) }, lapsed, std::future::pending());
    assert!(heard.now_or_never().is_some());
}
