//! The shipped payer of the client core, on simulated replicas.
//!
//! A seed draws decisions, freezes, a theft, power cuts and restarts of the payer. It also makes reads
//! fail, and drops the payer's calls in the middle of a read. In one test a balancer now and then
//! answers every read of the committee with what it gave before.

use super::{Story, THIEF, remove_thief, revoke_thief};
use quorate_client_core::feed::{CheckedPage, FeedOptions, Payer, PayerOptions};
use quorate_client_core::{
    Committees, Error, Fleet, Learned, Live, Moment, Reader, Roster, Service,
};
use quorate_crypto::PublicKey;
use quorate_protocol::attestation::Attestation;
use quorate_protocol::proof::{Certificate, Chain};
use quorate_protocol::reply::GapCause;
use quorate_protocol::stream::{FeedQuery, Outcomes, Selection};
use quorate_protocol::*;
use quorate_sim::operator;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

struct Network {
    story: RefCell<Story>,
    rng: RefCell<StdRng>,
    is_calm: Cell<bool>,
    /// The payer stalls once it has had the answers to so many requests, and a freeze comes meanwhile.
    stall_after: Cell<Option<u32>>,
    /// The payer's own clock, which only a stall moves.
    stalled_ms: Cell<Millis>,
    /// What each request adds to that clock.
    latency_ms: Cell<Millis>,
    /// While this is set, the two last answers are given again.
    repeats: Cell<bool>,
    last_read: Cell<Option<Live>>,
    last_attestation: RefCell<Option<Attestation>>,
}

impl Network {
    fn new(seed: u64, is_calm: bool) -> Self {
        let (story, rng) = (Story::new(3, 1000).into(), StdRng::seed_from_u64(seed).into());
        let (stall_after, stalled_ms, repeats, last_read, last_attestation) = Default::default();
        Self {
            story,
            rng,
            is_calm: is_calm.into(),
            stall_after,
            stalled_ms,
            latency_ms: 0.into(),
            repeats,
            last_read,
            last_attestation,
        }
    }

    fn draw(&self, choices: u32) -> u32 {
        self.rng.borrow_mut().random_range(0..choices)
    }

    async fn ask(&self, request: Request) -> Answer {
        let answer = match self.draw(24) {
            0 if !self.is_calm.get() => Err(Unknown::TimedOut.into()),
            1 if !self.is_calm.get() => std::future::pending().await,
            node => Ok(self.story.borrow_mut().script.insist(node % 3, request)?),
        };
        self.stalled_ms.update(|it| it + self.latency_ms.get());
        let left = self.stall_after.take();
        self.stall_after.set(left.and_then(|it| it.checked_sub(1)));
        if left == Some(0) {
            self.story.borrow_mut().rotate(0, |it| it.frozen = true);
            self.stalled_ms.update(|it| it + 3000);
        }
        answer
    }
}

impl Service for &Network {
    fn now(&self) -> Moment {
        Moment { uptime_ms: self.stalled_ms.get(), wall_ms: 0 }
    }

    async fn pause(&self, _: u32) {}

    async fn live(&self, committee: Name) -> Result<Live, Error> {
        if let Some(old) = self.last_read.get().filter(|_| self.repeats.get()) {
            return Ok(old);
        }
        let Reply::Committee(view) = self.ask(Request::Committee { committee }).await? else {
            panic!()
        };
        self.last_read.set(Some(view.clone().into()));
        Ok(view.into())
    }

    async fn attestation(
        &self,
        nonce: Nonce,
        committees: &[Name],
        _: bool,
    ) -> Result<Attestation, Error> {
        if let Some(old) = self.last_attestation.borrow().clone().filter(|_| self.repeats.get()) {
            return Ok(old);
        }
        let request =
            Request::Attest { nonce, committees: committees.into(), decisions: Vec::new() };
        let Reply::Attestation(attestation) = self.ask(request).await? else { panic!() };
        Ok(self.last_attestation.borrow_mut().insert(*attestation).clone())
    }

    /// Its pages are short, so that a chain takes several.
    async fn links(
        &self,
        committee: Name,
        from: u64,
        limit: u32,
        times: bool,
    ) -> Result<Chain, Error> {
        let request = Request::Chain { committee, from, limit: limit.min(3), times };
        let Reply::Chain(page) = self.ask(request).await? else { panic!() };
        Ok(*page)
    }

    async fn reports(&self, committee: Name) -> Result<quorate_protocol::Reports, Error> {
        match self.ask(Request::Reports { committee }).await? {
            Reply::Reports(it) => Ok(*it),
            other => panic!("{other:?}"),
        }
    }

    async fn certificate(&self, committee: Name, id: Id) -> Result<Certificate, Error> {
        match self
            .ask(Request::Certificate { committee, id, generation_id: None, times: true })
            .await?
        {
            Reply::Certificate(it) | Reply::HeldCertificate { certificate: it, .. } => Ok(*it),
            other => panic!("{other:?}"),
        }
    }

    async fn outcomes(&self, query: FeedQuery, _: bool) -> Result<(Outcomes, Vec<Id>), Error> {
        let Reply::Outcomes(page) = self.ask(Request::Outcomes(query.into())).await? else {
            panic!()
        };
        Ok((*page, Vec::new()))
    }

    async fn tokens(&self) -> Result<Vec<quorate_crypto::Hash>, Error> {
        Ok(Vec::new())
    }

    async fn learn_roster(
        &self,
        _: &Roster,
        key: &PublicKey,
        _: fn(&Learned, &PublicKey) -> bool,
    ) -> Result<(), Error> {
        panic!("{key} is a founder's");
    }
}

/// One run of the paying program.
struct Program<'a> {
    reader: Reader<&'a Network>,
    committees: Arc<Committees>,
    query: FeedQuery,
    payer: Payer,
}

impl<'a> Program<'a> {
    fn start(network: &'a Network, saved: Option<&str>) -> Self {
        let places = BTreeMap::from_iter(saved.map(|text| (0, text.parse().unwrap())));
        let mut options =
            FeedOptions::new(Selection { proofs: true, times: true, ..Selection::default() });
        options
            .after
            .extend(places.values().map(|it: &quorate_client_core::feed::Place| (0, it.bookmark)));
        let charter = network.story.borrow().script.world.charter.clone();
        let nodes = charter.nodes.iter().map(|it| (it.id, it.key)).collect();
        let fleet = Fleet { id: charter.network(), nodes, retired: Vec::new() };
        let roster = Roster::new(charter.trust(), fleet);
        let (committees, limits) = (
            Arc::new(Committees::any()),
            PayerOptions { approvals_per_page: 1, allow_gaps: false },
        );
        let payer = Payer::new(&options, places, Arc::clone(&committees), limits);
        let reader = Reader::new(network, roster.into(), Arc::default());
        Self { reader, committees, query: options.first_query(0), payer }
    }

    /// What it pays, if a page was handed over.
    async fn step(&mut self, now_ms: Millis) -> Result<Option<Vec<Id>>, Error> {
        if let Some(page) = self.payer.poll_page(&self.reader, now_ms).await? {
            return Ok(Some(page.certificates.iter().map(|it| it.open.body.id()).collect()));
        }
        let page = self.reader.outcomes(self.query.clone()).await?.0;
        let bookmark = page.bookmark;
        self.payer.handle_page(CheckedPage::of(&self.reader, &self.committees, page, &[]).await?);
        self.query.after = Some(bookmark);
        Ok(None)
    }
}

/// Returns whether it saved a place that owed an approval, and whether it left one of the thief's unpaid.
fn run(seed: u64, has_balancer: bool) -> [bool; 2] {
    const STEPS: usize = 160;
    let network = Network::new(seed, false);
    let mut program = Program::start(&network, None);
    let (mut approved, mut stolen, mut paid) = (Vec::new(), BTreeSet::new(), Vec::new());
    let (mut saved, mut has_owed, mut is_revoked) = (None::<String>, false, false);
    for step in 0..2 * STEPS {
        network.is_calm.set(step >= STEPS);
        network.repeats.set(has_balancer && step < STEPS && step / 16 % 2 == 1);
        let mut story = network.story.borrow_mut();
        let is_frozen = story.script.epoch.config().frozen;
        match network.draw(32) {
            _ if step >= STEPS && is_frozen => story.rotate(0, |it| it.frozen = false),
            _ if step >= STEPS => story.script.world.sleep(1000),
            who @ 0..12 if !is_frozen => {
                let is_thief = who < 4 && !is_revoked;
                let id = story.decide(1, if is_thief { THIEF } else { 2 }).open.body.id();
                approved.push(id);
                stolen.extend(is_thief.then_some(id));
            }
            12..15 => story.rotate(0, |it| it.frozen = !is_frozen),
            15 if step > STEPS / 2 && !is_revoked => {
                story.rotate(0, revoke_thief);
                is_revoked = true;
            }
            16 => {
                story.script.cut_power(&[0, 1, 2]);
                story.script.start(&[0, 1, 2]);
            }
            17 => {
                drop(story);
                program = Program::start(&network, saved.as_deref());
                continue;
            }
            _ => story.script.world.sleep(300),
        }
        let (now_ms, is_frozen) = (story.script.world.now(), story.script.epoch.config().frozen);
        drop(story);
        let polled =
            std::pin::pin!(program.step(now_ms)).poll(&mut Context::from_waker(Waker::noop()));
        match polled {
            Poll::Ready(Ok(Some(ids))) => {
                for id in &ids {
                    assert!(!is_frozen, "seed {seed} pays {id} in a freeze");
                    assert!(
                        !(is_revoked && stolen.contains(id)),
                        "seed {seed} pays the thief's {id}"
                    );
                }
                paid.extend(ids);
                let place = &program.payer.places()[&0];
                has_owed |= !place.owed.is_empty();
                saved = Some(place.to_string());
            }
            Poll::Ready(Ok(None) | Err(Error::Failure(Failure::Unknown(_)))) | Poll::Pending => {}
            // The old read is then behind a chain that the payer has verified, and it says so.
            Poll::Ready(Err(Error::Invalid(_))) if network.repeats.get() => {}
            Poll::Ready(Err(why)) => panic!("seed {seed}: {why}"),
        }
    }
    let count = approved.len();
    approved.retain(|id| paid.contains(id) || !(is_revoked && stolen.contains(id)));
    assert_eq!(paid, approved, "seed {seed} pays each that is due, once and in order");
    [has_owed, approved.len() < count]
}

#[test]
fn a_payer_pays_all_that_is_due_once_and_nothing_that_is_held() {
    let seeds = std::env::var("PAYER_SEEDS").map_or(12, |count| count.parse().unwrap());
    let reached = Vec::from_iter((0..seeds).map(|seed| run(seed, false)));
    assert!((0..2).all(|case| reached.iter().any(|it| it[case])), "a case was never drawn");
}

#[test]
fn so_it_does_behind_a_balancer_that_repeats_old_replies() {
    let seeds = std::env::var("PAYER_SEEDS").map_or(12, |count| count.parse().unwrap());
    (0..seeds).for_each(|seed| _ = run(seed, true));
}

#[test]
fn the_witnesses_attest_a_committee_whose_shard_is_down() {
    let mut story = Story::new(7, 1000);
    story.rotate(0, |it| it.frozen = true);
    let script = &mut story.script;
    let replicas = script.replicas(0);
    let witness = script.others(&replicas)[0];
    script.cut_power(&replicas);
    let (nonce, committees) = (Nonce([7; 16]), vec![script.epoch.committee()]);
    let answer =
        script.insist(witness, Request::Attest { nonce, committees, decisions: Vec::new() });
    let Ok(Reply::Attestation(it)) = answer else { panic!("{answer:?}") };
    assert_eq!((it.nonce, it.committees[0].hash), (nonce, script.epoch.hash()));
    assert_eq!(it.receipt.key, script.world.charter.nodes[witness as usize].key);
    assert!(it.receipt.key.verify(&it.message(), &it.receipt.signature));
}

/// The stall comes after each answer in turn, for a new approval and for one that is owed since a freeze.
#[test]
fn a_payer_that_stalls_after_any_answer_pays_nothing_of_a_committee_that_was_frozen_meanwhile() {
    for (is_owed, answers) in [false, true].into_iter().flat_map(|it| (0..6).map(move |n| (it, n)))
    {
        let network = Network::new(0, true);
        let id = network.story.borrow_mut().decide(1, 2).open.body.id();
        let (mut program, mut now_ms) = (Program::start(&network, None), 0);
        let mut pay = || {
            Vec::from_iter((0..8).flat_map(|_| {
                now_ms += 1000;
                let step = std::pin::pin!(program.step(now_ms));
                let Poll::Ready(ids) = step.poll(&mut Context::from_waker(Waker::noop())) else {
                    panic!("a calm network answers at once")
                };
                let is_frozen = network.story.borrow().script.epoch.config().frozen;
                let ids = ids.unwrap().unwrap_or_default();
                assert!(!is_frozen || ids.is_empty(), "it pays in a freeze: {is_owed} {answers}");
                ids
            }))
        };
        let set_frozen = |to| network.story.borrow_mut().rotate(0, |it| it.frozen = to);
        if is_owed {
            set_frozen(true);
            assert_eq!(pay(), []);
            set_frozen(false);
        }
        network.stall_after.set(Some(answers));
        let mut paid = pay();
        assert!(network.stalled_ms.get() > 0, "it never stalled");
        set_frozen(false);
        paid.extend(pay());
        assert_eq!(paid, [id]);
    }
}

/// The fleet goes back with its clocks, until it draws a number again. A freeze may have been lost.
#[test]
fn a_payer_meets_the_loss_of_a_generation_whose_number_is_drawn_again() {
    let (network, all) = (Network::new(0, true), [0, 1, 2]);
    let step = |program: &mut Program| {
        let polled = std::pin::pin!(program.step(0)).poll(&mut Context::from_waker(Waker::noop()));
        let Poll::Ready(result) = polled else { panic!("a calm network answers at once") };
        result
    };
    let disks = all.map(|id| network.story.borrow_mut().script.world.machine(id).disk.snapshot());
    let (copied_at, mut owing) = (network.story.borrow().script.world.now(), BTreeMap::new());
    let start_again = |_| {
        let mut story = network.story.borrow_mut();
        story.script.cut_power(&all);
        let world = &mut story.script.world;
        world.drop_frames();
        for (id, disk) in (0..).zip(&disks) {
            world.machine(id).disk.restore(disk);
            world.machine(id).clock_error_ms = copied_at as i64 - world.now() as i64;
            world.start(id);
        }
        let number = story.decide(1, 2).open.body.terms.generation;
        drop(story);
        let mut program = Program::start(&network, None);
        assert_eq!(step(&mut program).unwrap(), None);
        owing.insert(number, program)
    };
    let result = step(&mut (0..400).find_map(start_again).unwrap());
    assert!(matches!(result, Err(Error::Gap { cause: GapCause::Loss, .. })), "{result:?}");
}

/// The payer has a page with three approvals in hand, and has paid one. The fleet then resumes a snapshot of its
/// memory from before all three, and so keeps its generation.
#[test]
fn a_payer_pays_nothing_that_a_resumed_fleet_has_lost() {
    let result = step_after_a_resume(0, 10_000);
    assert!(matches!(result, Err(Error::Gap { cause: GapCause::Loss, .. })), "{result:?}");
}

/// Y410. It is told of the loss, and must not be handed what it had read before.
#[test]
fn nor_does_one_that_allows_gaps() {
    let (network, all) = (Network::new(0, true), [0, 1, 2]);
    let memories = all.map(|id| network.story.borrow().script.world.snapshot(id));
    let ids = [(); 3].map(|()| network.story.borrow_mut().decide(1, 2).open.body.id());
    let mut program = Program::start(&network, None);
    let options = FeedOptions::new(program.query.selection.clone());
    let limits = PayerOptions { approvals_per_page: 1, allow_gaps: true };
    program.payer = Payer::new(&options, BTreeMap::new(), program.committees.clone(), limits);
    let mut step = |nth: u64| {
        let polled =
            std::pin::pin!(program.step(1000 * nth)).poll(&mut Context::from_waker(Waker::noop()));
        let Poll::Ready(result) = polled else { panic!("a calm network answers at once") };
        result.unwrap().filter(|it| !it.is_empty())
    };
    assert_eq!((0..8).find_map(&mut step).unwrap(), ids[..1]);

    let mut story = network.story.borrow_mut();
    let world = &mut story.script.world;
    (0..).zip(&memories).for_each(|(id, it)| world.restore(id, it));
    world.drop_frames();
    // Until then, a lost decision might still be opened.
    world.sleep(700_000);
    let later = story.decide(1, 2).open.body.id();
    drop(story);
    network.stalled_ms.update(|it| it + 10_000);
    assert_eq!(Vec::from_iter((8..40).filter_map(step).flatten()), [later]);
    assert!(program.payer.places()[&0].owed.is_empty());
}

#[test]
fn nor_does_one_on_a_slow_link_two_seconds_later() {
    for latency_ms in [400, 600, 900] {
        let result = step_after_a_resume(latency_ms, 2000);
        assert!(matches!(result, Err(Error::Gap { cause: GapCause::Loss, .. })), "{result:?}");
    }
}

#[test]
#[should_panic(expected = "open bug Y111: ")]
fn nor_does_one_half_a_second_later() {
    let paid = step_after_a_resume(0, 500).ok().flatten();
    assert!(paid.is_none_or(|it| it.is_empty()), "open bug Y111: it pays a lost approval");
}

/// The payer has paid the first of three approvals that the resume loses. Its clock then moves on by `later_ms`.
fn step_after_a_resume(latency_ms: Millis, later_ms: Millis) -> Result<Option<Vec<Id>>, Error> {
    let (network, all) = (Network::new(0, true), [0, 1, 2]);
    network.latency_ms.set(latency_ms);
    let step = |program: &mut Program| {
        let polled = std::pin::pin!(program.step(0)).poll(&mut Context::from_waker(Waker::noop()));
        let Poll::Ready(result) = polled else { panic!("a calm network answers at once") };
        result
    };
    let memories = all.map(|id| network.story.borrow().script.world.snapshot(id));
    let ids = [(); 3].map(|()| network.story.borrow_mut().decide(1, 2).open.body.id());
    let mut program = Program::start(&network, None);
    let first = (0..8).find_map(|_| step(&mut program).unwrap().filter(|it| !it.is_empty()));
    assert_eq!(first.unwrap(), ids[..1]);

    let mut story = network.story.borrow_mut();
    let world = &mut story.script.world;
    (0..).zip(&memories).for_each(|(id, it)| world.restore(id, it));
    world.drop_frames();
    world.sleep(10_000);
    drop(story);
    network.stalled_ms.update(|it| it + later_ms);
    step(&mut program)
}

/// K33. A seed draws the order of the approvals and how the report is settled. Reads fail and are dropped.
#[test]
fn an_approval_by_a_key_that_has_left_waits_while_one_member_reports_that_key() {
    for seed in 0..8 {
        let (network, is_stolen) = (Network::new(seed, false), seed % 2 == 0);
        let mut approvers = Vec::from_iter((0..4).map(|_| [2, THIEF][network.draw(2) as usize]));
        approvers.insert(network.draw(5) as usize, THIEF);
        let mut story = network.story.borrow_mut();
        let all = Vec::from_iter(approvers.iter().map(|by| story.decide(1, *by).open.body.id()));
        story.rotate(0, |it| {
            remove_thief(it);
            it.stop_threshold = Some(2);
        });
        let key = operator(THIEF).1.key;
        let report = Report::sign(&story.script.epoch, key, operator(1).0);
        story.script.insist(0, Request::Report(report.into())).unwrap();
        assert!(!story.script.view(0).epoch.config().frozen);
        drop(story);

        let (mut program, mut paid) = (Program::start(&network, None), Vec::new());
        let mut pay = |paid: &mut Vec<Id>| {
            for _ in 0..100 {
                network.story.borrow_mut().script.world.sleep(300);
                let step = program.step(network.story.borrow().script.world.now());
                let polled = std::pin::pin!(step).poll(&mut Context::from_waker(Waker::noop()));
                if let Poll::Ready(Ok(Some(ids))) = polled {
                    paid.extend(ids);
                }
            }
        };
        pay(&mut paid);
        assert_eq!(
            paid,
            all[..approvers.iter().position(|by| *by == THIEF).unwrap()],
            "seed {seed}"
        );

        let mut story = network.story.borrow_mut();
        if is_stolen {
            story.rotate(0, |it| it.revoke(key));
        } else {
            let last = story.prepare_pardon(key.into());
            story.script.execute(0, last);
        }
        drop(story);
        pay(&mut paid);
        let due = all.iter().zip(&approvers).filter(|(_, by)| !is_stolen || **by != THIEF);
        assert_eq!(paid, Vec::from_iter(due.map(|it| *it.0)), "seed {seed}");
    }
}

/// Y284. The attestation and the read of the reports do not fit into one permit.
#[test]
fn a_distant_payer_pays_an_approval_whose_key_has_retired() {
    let network = Network::new(0, true);
    network.latency_ms.set(600);
    let id = network.story.borrow_mut().decide(1, THIEF).open.body.id();
    network.story.borrow_mut().rotate(0, remove_thief);
    let mut program = Program::start(&network, None);
    let mut step = || {
        let polled = std::pin::pin!(program.step(0)).poll(&mut Context::from_waker(Waker::noop()));
        let Poll::Ready(result) = polled else { panic!("a calm network answers at once") };
        result.ok().flatten().filter(|it| !it.is_empty())
    };
    assert_eq!((0..8).find_map(|_| step()), Some(vec![id]));
}

/// Y370. A host drops a proof that it cannot decode, and names its decision as too new. The nodes have the certificate.
#[test]
fn a_payer_that_allows_gaps_pays_an_approval_whose_proof_was_damaged_on_one_page() {
    fn at_once<T>(call: impl Future<Output = Result<T, Error>>) -> T {
        let polled = std::pin::pin!(call).poll(&mut Context::from_waker(Waker::noop()));
        let Poll::Ready(result) = polled else { panic!("a calm network answers at once") };
        result.unwrap()
    }
    let is_paid = |is_damaged: bool| {
        let network = Network::new(0, true);
        let id = network.story.borrow_mut().decide(1, 2).open.body.id();
        let mut program = Program::start(&network, None);
        let Program { reader, committees, query, payer } = &mut program;
        let options = FeedOptions::new(query.selection.clone());
        let limits = PayerOptions { approvals_per_page: 1, allow_gaps: true };
        *payer = Payer::new(&options, BTreeMap::new(), Arc::clone(committees), limits);
        let mut page = at_once(reader.outcomes(query.clone())).0;
        let ending = page.endings.iter_mut().find(|it| it.id == id).unwrap();
        let unreadable = Vec::from_iter(ending.proof.take_if(|_| is_damaged).map(|_| id));
        query.after = Some(page.bookmark);
        payer.handle_page(at_once(CheckedPage::of(reader, committees, page, &unreadable)));
        (0..8).any(|nth| at_once(program.step(1000 * nth)).is_some_and(|it| it.contains(&id)))
    };
    assert!(is_paid(false));
    assert!(is_paid(true), "it has passed the approval for good");
}
