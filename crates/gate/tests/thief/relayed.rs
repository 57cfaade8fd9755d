//! The Ethereum side of the shipped relay, with the shipped gate, against the hostile chain of `chain`.
//!
//! `paid` and `failed` are always true and final. Once the faults end, every nonce that the live policy can afford
//! is mined and told of once. A sound chain raises no alarm, and idle vaults starve no payment.

use crate::chain::{FINALITY, GWEI, Provider, TokenKind, has_enough_gas};
use crate::fleet::MILLI;
use crate::office::{Desk, Office};
use futures_util::future::BoxFuture;
use quorate_relay::ethereum::{Ethereum, Node, Trouble};
use quorate_relay::status::State;
use quorate_relay::{Books, Sender, offers};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{Instant, sleep};

const BLOCK_TIME: Duration = Duration::from_secs(2);
const RAISE_AFTER: Duration = Duration::from_secs(6);
/// For a transfer of the token: enough, and too little.
const TOKEN_GAS: [u64; 2] = [100_000, 30_000];

/// Each of these must have happened in some run, or the seeds have stopped reaching it.
const CASES: [&str; 7] = [
    "paid",
    "failed",
    "an odd token was unknown",
    "a lost receipt was unknown",
    "a fork undid a transaction",
    "too little gas",
    "the last step",
];

/// The relay's tasks, on a clock that skips all waits.
struct World {
    desks: [Desk; 2],
    provider: Provider,
    ethereum: Rc<Ethereum>,
    tasks: JoinSet<()>,
}

impl World {
    fn new(seed: u64, token: TokenKind, confirmations: Option<u64>) -> Self {
        let desks = Office::open(seed, token);
        let provider = desks[0].office.borrow().provider.clone();
        let ethereum = Rc::new(Ethereum::of(provider.clone()).with_confirmations(confirmations));
        let mut world = Self { desks, provider, ethereum, tasks: JoinSet::new() };
        for desk in world.desks.clone() {
            world.office().vote_in(desk.vault, 10, TOKEN_GAS[0]);
            let signed = Rc::new(Notify::new());
            world.tasks.spawn_local(send(world.ethereum.clone(), desk.clone(), signed.clone()));
            world.tasks.spawn_local(offer(world.ethereum.clone(), desk, signed));
        }
        world
    }

    fn office(&self) -> std::cell::RefMut<'_, Office> {
        self.desks[0].office.borrow_mut()
    }

    async fn blocks(&mut self, count: usize) {
        for _ in 0..count {
            sleep(BLOCK_TIME).await;
            self.provider.chain().mine();
            if let Some(ended) = self.tasks.try_join_next() {
                std::panic::resume_unwind(ended.unwrap_err().into_panic());
            }
        }
    }

    /// Mines until `is_done`, which must take no more than `most` blocks.
    async fn until(&mut self, what: &str, most: usize, is_done: impl Fn(&Self, usize) -> bool) {
        for _ in 0..most {
            if is_done(self, 0) && is_done(self, 1) {
                return;
            }
            self.blocks(1).await;
        }
        panic!("{what} after {most} blocks");
    }

    fn unmined(&self, vault: usize) -> Vec<quorate_gate_api::Payment> {
        let mined = self.provider.chain().head().accounts[&self.desks[vault].address()].nonce;
        self.office().payments(vault, mined)
    }

    fn is_all_told(&self, vault: usize) -> bool {
        let payments = self.office().payments(vault, 0);
        payments.iter().all(|it| self.office().told.contains_key(&(vault, it.nonce)))
    }

    /// What a backend would be told of each payment, now that all are final.
    async fn check_statuses(&self) {
        for vault in 0..2 {
            let payments = self.office().payments(vault, 0);
            for payment in payments {
                let finding = self.ethereum.judge(&payment, Duration::ZERO).await.unwrap();
                assert!(!matches!(finding.state, State::Signed | State::Mined), "{finding:?}");
                let hash = finding.mined.map(|(it, _)| it.hash);
                self.office().check(vault, &payment, finding.state, hash);
            }
        }
    }
}

async fn send(ethereum: Rc<Ethereum>, books: impl Books, signed: Rc<Notify>) {
    let mut sender = Sender::new(RAISE_AFTER);
    loop {
        sender.await_turn(&ethereum, signed.notified()).await;
        _ = sender.round(&ethereum, &books).await;
    }
}

async fn offer(ethereum: Rc<Ethereum>, desk: Desk, signed: Rc<Notify>) {
    loop {
        sleep(Duration::from_secs(1)).await;
        let owed = desk.office.borrow_mut().owed(desk.vault);
        if owed.is_empty() {
            continue;
        }
        let mut offers = offers(&ethereum, &desk, owed).await;
        while let Some((id, offer)) = offers.pop_first() {
            if let Ok(offer) = offer {
                let payment = desk.office.borrow_mut().pay(desk.vault, id, offer);
                offers.values_mut().flatten().for_each(|it| it.count(&payment));
                signed.notify_one();
            }
        }
    }
}

/// A backend that asks about payments all the time.
async fn ask(ethereum: Rc<Ethereum>, desk: Desk) {
    loop {
        sleep(Duration::from_millis(300)).await;
        for payment in desk.payments(0).await.unwrap().iter().rev().take(4) {
            if let Ok(finding) = ethereum.judge(payment, Duration::ZERO).await
                && finding.is_final()
            {
                let hash = finding.mined.map(|(it, _)| it.hash);
                desk.office.borrow().check(desk.vault, payment, finding.state, hash);
            }
        }
    }
}

fn run<T>(story: impl Future<Output = T>) -> T {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    LocalSet::new().block_on(&runtime.unwrap(), story)
}

async fn story(seed: u64) -> BTreeSet<&'static str> {
    use TokenKind::*;
    let mut rng = StdRng::seed_from_u64(seed);
    let token = [Plain, Wordy, Quiet, Greedy, Forwarded][seed as usize % 5];
    let mut world = World::new(seed, token, rng.random::<bool>().then_some(FINALITY as u64));
    for desk in world.desks.clone() {
        world.tasks.spawn_local(ask(world.ethereum.clone(), desk));
    }
    world.provider.chain().byte_fee = if rng.random_ratio(1, 3) { 4000 * GWEI } else { 0 };
    world.provider.chain().is_hostile = true;
    for _ in 0..120 {
        let vault = rng.random_range(0..2);
        match rng.random_range(0..20) {
            0..4 => {
                let symbol = ["ETH", "USD"].choose(&mut rng).unwrap();
                world.office().approve(vault, rng.random_range(1000..4000), symbol);
            }
            4..7 => world.provider.chain().fork(),
            7 => world.provider.chain().drop_pool(),
            8 => {
                let (base, tip) =
                    ([1, 1, 20, 55, 300].choose(&mut rng), [1, 1, 9].choose(&mut rng));
                world.provider.chain().prices = (base.unwrap() * GWEI, tip.unwrap() * GWEI);
            }
            9 => {
                let (max_fee, gas) = ([10, 10, 20].choose(&mut rng), TOKEN_GAS.choose(&mut rng));
                world.office().vote_in(vault, *max_fee.unwrap(), *gas.unwrap());
            }
            _ => world.blocks(1).await,
        }
    }

    // The faults end, and the node has forgotten its pool. Whatever has a transaction that can be mined, is.
    world.provider.chain().is_hostile = false;
    world.provider.chain().prices = (GWEI, GWEI);
    world.provider.chain().drop_pool();
    // A fork may have taken funds that an offer rightly saw, which only a deposit mends.
    world.provider.chain().deposit(50_000_000_000 * GWEI);
    // By then the calls that hung have been given up.
    world.blocks(30).await;
    let is_stuck = |world: &World, vault| {
        let first = world.unmined(vault).into_iter().next();
        first.is_some_and(|it| it.transactions.iter().any(|it| has_enough_gas(&it.raw.0)))
    };
    world.until("a sound transaction is not mined", 60, |it, vault| !is_stuck(it, vault)).await;

    // A vote for more gas frees the rest. So does the last step, when gas costs 70 gwei under a cap of 100.
    world.provider.chain().prices = (55 * GWEI, GWEI);
    world.provider.chain().lacks_receipts = rng.random_ratio(1, 4);
    world.blocks(1).await;
    for vault in 0..2 {
        world.office().vote_in(vault, 10, TOKEN_GAS[0]);
        world.office().approve(vault, 1, "ETH");
    }
    sleep(2 * BLOCK_TIME).await;
    for vault in 0..2 {
        let owed = world.office().owed(vault);
        assert!(
            owed.iter().all(|it| it.cost.movement.token.is_some()),
            "it holds a funded transfer"
        );
    }
    world.provider.chain().prices.1 = 15 * GWEI;
    world.until("a nonce is not mined", 200, |it, vault| it.unmined(vault).is_empty()).await;
    world.until("a payment is not told of", 300, World::is_all_told).await;
    world.check_statuses().await;
    world.office().close()
}

#[test]
fn a_hostile_ethereum_node_costs_only_time() {
    let (seeds, mut reached) = (crate::seeds(), BTreeSet::new());
    for seed in seeds.clone() {
        println!("seed {seed}");
        reached.extend(run(story(seed)));
    }
    let missed = Vec::from_iter(CASES.iter().filter(|it| !reached.contains(*it)));
    assert!(missed.is_empty() || seeds.count() < 64, "no seed reached {missed:?}");
}

/// Each relay hands out funds for two transfers in its own order, before the gate has heard from either.
#[test]
fn two_relays_get_no_more_signed_than_the_account_can_pay() {
    for seed in 0..8 {
        run(async {
            let ([desk, _], mut rng) =
                (Office::open(seed, TokenKind::Plain), StdRng::seed_from_u64(seed));
            let office = || desk.office.borrow_mut();
            let ethereum = Ethereum::of(office().provider.clone());
            office().vote_in(0, 10, TOKEN_GAS[0]);
            (0..6).for_each(|_| office().approve(0, 4000, "ETH"));
            let mut requests = Vec::new();
            for _ in 0..2 {
                let mut owed = office().owed(0);
                owed.shuffle(&mut rng);
                let offers = offers(&ethereum, &desk, owed).await;
                requests.push(Vec::from_iter(offers.into_iter().map(|(id, it)| (id, it.ok()))));
            }
            for request in requests {
                office().act(0, request, Vec::new());
                assert_eq!(office().payments(0, 0).len(), 2, "seed {seed}");
            }
        });
    }
}

/// The provider allows twice what 300 idle vaults need, and is away for longer than their rest.
#[test]
fn idle_vaults_leave_a_throttled_node_to_a_payment() {
    const LIMIT: usize = 60;
    run(async {
        let mut world = World::new(0, TokenKind::Plain, Some(FINALITY as u64));
        world.office().approve(1, 1, "ETH");
        world.blocks(3 * FINALITY).await;
        assert_eq!(world.office().told.len(), 1);
        for _ in 0..300 {
            let idle = send(world.ethereum.clone(), world.desks[1].clone(), Rc::default());
            world.tasks.spawn_local(idle);
        }
        world.blocks(30).await;

        world.provider.chain().limit = LIMIT;
        world.provider.chain().is_away = true;
        world.blocks(20).await;
        world.provider.chain().is_away = false;
        world.office().approve(0, 1, "ETH");
        let is_mined = |it: &World, vault| {
            let owed = it.office().owed(vault);
            owed.is_empty() && it.unmined(vault).is_empty()
        };
        world.until("the payment is not mined", 5, is_mined).await;

        // It is throttled for a second, and must then wait as long as it is told.
        world.provider.chain().limit = 0;
        sleep(Duration::from_secs(1)).await;
        let since = Instant::now();
        sleep(Duration::from_millis(900)).await;
        assert!(world.provider.chain().calls.last() < Some(&since), "it ignores `Retry-After`");
        world.provider.chain().limit = LIMIT;
        world.until("the payment is not told of", 20, World::is_all_told).await;
    });
}

/// One back end says what is final. All else comes from another, which is on a fork that died after 20 blocks.
struct Split {
    final_height: u64,
}

impl Node for Split {
    fn request<'a>(
        &'a self,
        method: &'a str,
        params: &'a Value,
    ) -> BoxFuture<'a, Result<Value, Trouble>> {
        let hash = |height: u64| format!("{:#066x}", height);
        let header = |height: u64, fork: u64| {
            let (hash, parent) = (hash(fork + height), hash(fork + height - 1));
            json!({"number": format!("{height:#x}"), "hash": hash, "parentHash": parent})
        };
        let answer = match (method, params[0].as_str().unwrap()) {
            ("eth_getTransactionReceipt", _) => {
                json!({"blockNumber": "0x1", "blockHash": hash(1), "status": "0x0"})
            }
            (_, "finalized") => header(self.final_height, 1 << 32),
            (_, height) => match u64::from_str_radix(&height[2..], 16).unwrap() {
                height @ ..=20 => header(height, 0),
                height => header(height, 1 << 32),
            },
        };
        Box::pin(async { Ok(answer) })
    }
}

fn state_on_a_dead_fork(final_height: u64) -> State {
    run(async {
        let mut world = World::new(0, TokenKind::Plain, None);
        world.office().approve(0, 1, "ETH");
        world.blocks(2).await;
        let payment = world.office().payments(0, 0).remove(0);
        Ethereum::of(Split { final_height }).judge(&payment, Duration::ZERO).await.unwrap().state
    })
}

#[test]
fn a_recent_dead_fork_of_any_length_gives_no_final_answer() {
    for final_height in [15, 21, 200] {
        assert_eq!(state_on_a_dead_fork(final_height), State::Mined);
    }
}

#[test]
#[should_panic(expected = "open bug Z6")]
fn an_old_dead_fork_gives_no_final_answer() {
    assert_eq!(state_on_a_dead_fork(300), State::Mined, "open bug Z6");
}

/// The gate signs the same bytes whether the fee for data then rises or not.
#[test]
#[should_panic(expected = "open bug Z14")]
fn a_data_fee_that_rises_after_the_signing_stays_within_the_cap() {
    let spent = run(async {
        let world = World::new(0, TokenKind::Plain, None);
        world.office().approve(0, 1, "USD");
        sleep(BLOCK_TIME).await;
        let (address, mut chain) = (world.desks[0].address(), world.provider.chain());
        let before = chain.head().accounts[&address].funds[0];
        chain.byte_fee = 400_000 * GWEI;
        chain.mine();
        before - chain.head().accounts[&address].funds[0]
    });
    assert!(spent <= 10 * MILLI, "open bug Z14: it cost {spent} wei");
}

#[test]
#[should_panic(expected = "open bug Z14")]
fn a_deposit_that_a_fork_undoes_holds_up_no_later_payment() {
    let unmined = run(async {
        let mut world = World::new(0, TokenKind::Plain, None);
        world.provider.chain().deposit(10_000 * MILLI);
        (0..3).for_each(|_| world.office().approve(0, 4000, "ETH"));
        sleep(BLOCK_TIME).await;
        world.provider.chain().fork();
        world.blocks(30).await;
        world.unmined(0).len()
    });
    assert_eq!(unmined, 0, "open bug Z14");
}
