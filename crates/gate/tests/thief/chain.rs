//! An Ethereum chain behind a balancer, whose back ends lag, stay on dead forks, prune, throttle and hang.
//!
//! Every answer is true of some block that once existed, apart from receipts that are kept too long. The pool
//! follows geth's rules. It shares no code with the relay, and knows nothing of who calls it.

use crate::fleet::{CHAIN, TOKEN};
use alloy_consensus::TxEip1559;
use alloy_consensus::transaction::RlpEcdsaDecodableTx;
use futures_util::future::BoxFuture;
use k256::ecdsa::{RecoveryId, Signature, VerifyingKey};
use quorate_policy::Address;
use quorate_relay::ethereum::{Node, Trouble};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::time::{Instant, sleep};

pub const GWEI: u128 = 10u128.pow(9);
/// What a transfer of the coin and of the token uses. A transaction with less is refused.
pub const GAS: [u64; 2] = [21_000, 50_000];
/// No fork is as deep as this, and a block is final once it has so many.
pub const FINALITY: usize = 6;
/// A back end has the state of so many blocks.
const STATES: usize = 24;
const TRANSFER: &str = "0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef";

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum TokenKind {
    Plain,
    /// Its `balanceOf` gives 96 bytes.
    Wordy,
    /// It refuses by returning `false`.
    Quiet,
    /// It keeps half of each transfer.
    Greedy,
    /// Another contract logs its events.
    Forwarded,
}

#[derive(Debug, Clone)]
pub struct Transaction {
    pub hash: [u8; 32],
    pub from: Address,
    pub nonce: u64,
    pub is_token: bool,
    pub units: u128,
    to: Address,
    gas: u64,
    most: u128,
    tip: u128,
}

#[derive(Clone)]
pub struct Receipt {
    pub transaction: Transaction,
    /// What the recipient got.
    pub arrived: u128,
}

#[derive(Clone, Copy, Default)]
pub struct Account {
    pub nonce: u64,
    /// Of the coin, and of the token.
    pub funds: [u128; 2],
}

/// Its place among all blocks is its hash.
#[derive(Clone)]
pub struct Block {
    /// From the genesis to itself.
    ancestry: Vec<usize>,
    base: u128,
    pub accounts: BTreeMap<Address, Account>,
    receipts: Vec<Receipt>,
}

pub struct Chain {
    /// Of every fork. The last is the true head.
    pub blocks: Vec<Block>,
    pub token: TokenKind,
    /// The base fee of the next block, and the least tip that it takes.
    pub prices: (u128, u128),
    /// What a rollup charges for each byte.
    pub byte_fee: u128,
    /// The most that any transaction may cost.
    pub max_fee: u128,
    /// Whether its back ends misbehave.
    pub is_hostile: bool,
    /// Whether it has dropped its index of transactions.
    pub lacks_receipts: bool,
    pub is_away: bool,
    /// The calls that it serves in a second.
    pub limit: usize,
    /// When each call came.
    pub calls: Vec<Instant>,
    pub cases: BTreeSet<&'static str>,
    pool: BTreeMap<(Address, u64), Transaction>,
    /// The head of the last fork that died.
    dead: Option<usize>,
    rng: StdRng,
}

#[derive(Clone)]
pub struct Provider(Arc<Mutex<Chain>>);

impl Provider {
    pub fn new(seed: u64, token: TokenKind, accounts: BTreeMap<Address, Account>) -> Self {
        let genesis = Block { ancestry: vec![0], base: GWEI, accounts, receipts: Vec::new() };
        let (calls, cases, pool, dead) = Default::default();
        let mut chain = Chain {
            blocks: vec![genesis],
            token,
            prices: (GWEI, GWEI),
            byte_fee: 0,
            max_fee: u128::MAX,
            is_hostile: false,
            lacks_receipts: false,
            is_away: false,
            limit: usize::MAX,
            calls,
            cases,
            pool,
            dead,
            rng: StdRng::seed_from_u64(seed),
        };
        (0..2 * FINALITY).for_each(|_| chain.mine());
        Self(Arc::new(chain.into()))
    }

    pub fn chain(&self) -> MutexGuard<'_, Chain> {
        self.0.lock().unwrap()
    }
}

impl Node for Provider {
    fn request<'a>(
        &'a self,
        method: &'a str,
        params: &'a Value,
    ) -> BoxFuture<'a, Result<Value, Trouble>> {
        Box::pin(async move {
            let (answer, delay_ms) = {
                let mut chain = self.chain();
                let delay_ms =
                    if chain.strikes(300) { 60_000 } else { chain.rng.random_range(5..60) };
                (chain.admit().and_then(|()| chain.answer(method, params)), delay_ms)
            };
            sleep(Duration::from_millis(delay_ms)).await;
            answer
        })
    }
}

impl Chain {
    pub fn head(&self) -> &Block {
        self.blocks.last().unwrap()
    }

    /// What has used a nonce in a block that can no longer be undone.
    pub fn final_receipt(&self, from: Address, nonce: u64) -> Option<&Receipt> {
        let ancestry = &self.head().ancestry;
        let finals = ancestry[..ancestry.len() + 1 - FINALITY].iter();
        let mut receipts = finals.flat_map(|it| &self.blocks[*it].receipts);
        receipts.find(|it| (it.transaction.from, it.transaction.nonce) == (from, nonce))
    }

    pub fn mine(&mut self) {
        self.mine_on(self.blocks.len() - 1);
    }

    /// Replaces the newest blocks by one more than as many. Their transactions go back to the pool or are lost.
    pub fn fork(&mut self) {
        let (depth, ancestry) = (self.rng.random_range(1..FINALITY), self.head().ancestry.clone());
        let (kept, undone) = ancestry.split_at(ancestry.len() - depth);
        self.dead = undone.last().copied();
        self.drop_pool();
        let receipts =
            Vec::from_iter(undone.iter().flat_map(|it| self.blocks[*it].receipts.clone()));
        self.mine_on(*kept.last().unwrap());
        for Receipt { transaction, .. } in receipts {
            self.cases.insert("a fork undid a transaction");
            if self.rng.random() {
                self.pool.insert((transaction.from, transaction.nonce), transaction);
            }
        }
        (0..depth).for_each(|_| self.mine());
    }

    /// Mines a block in which every account is sent so much of the coin.
    pub fn deposit(&mut self, wei: u128) {
        self.mine();
        self.blocks.last_mut().unwrap().accounts.values_mut().for_each(|it| it.funds[0] += wei);
    }

    pub fn drop_pool(&mut self) {
        self.pool.clear();
    }

    fn mine_on(&mut self, parent: usize) {
        let (base, least_tip) = self.prices;
        let mut block = Block { base, receipts: Vec::new(), ..self.blocks[parent].clone() };
        block.ancestry.push(self.blocks.len());
        for it in self.pool.clone().into_values() {
            let (account, asset) =
                (block.accounts.get_mut(&it.from).unwrap(), usize::from(it.is_token));
            let price = it.most.min(base + it.tip);
            if it.nonce != account.nonce
                || price < base + least_tip
                || self.upfront(&it) > account.funds[0]
            {
                continue;
            }
            account.nonce += 1;
            account.funds[0] -= price * u128::from(GAS[asset]) + self.data_fee();
            // A transfer that one fork refuses, another may make.
            let moved =
                if it.units > account.funds[asset] || self.strikes(3) { 0 } else { it.units };
            account.funds[asset] -= moved;
            let is_halved = it.is_token && self.token == TokenKind::Greedy;
            self.pool.remove(&(it.from, it.nonce));
            block.receipts.push(Receipt { transaction: it, arrived: moved >> u8::from(is_halved) });
        }
        self.blocks.push(block);
    }

    fn data_fee(&self) -> u128 {
        self.byte_fee * 150
    }

    fn upfront(&self, it: &Transaction) -> u128 {
        it.most * u128::from(it.gas) + self.data_fee() + if it.is_token { 0 } else { it.units }
    }

    fn strikes(&mut self, one_in: u32) -> bool {
        self.is_hostile && self.rng.random_ratio(1, one_in)
    }

    fn admit(&mut self) -> Result<(), Trouble> {
        let now = Instant::now();
        self.calls.push(now);
        let recent = self.calls.iter().rev().take_while(|it| now - **it < Duration::from_secs(1));
        if recent.count() > self.limit || self.strikes(100) {
            return Err(Trouble::Throttled(Some(Duration::from_secs(2))));
        }
        if self.is_away || self.strikes(50) {
            return Err(Trouble::Away(anyhow::anyhow!("503")));
        }
        Ok(())
    }

    /// The chain of the back end that gets a call.
    fn back_end(&mut self) -> Vec<usize> {
        let ancestry = self.head().ancestry.clone();
        match self.dead.filter(|_| self.strikes(4)) {
            Some(dead) => self.blocks[dead].ancestry.clone(),
            None if self.strikes(3) => {
                let lag = *[1, 2, FINALITY].choose(&mut self.rng).unwrap();
                ancestry[..ancestry.len() - lag].into()
            }
            None => ancestry,
        }
    }

    fn answer(&mut self, method: &str, params: &Value) -> Result<Value, Trouble> {
        let view = self.back_end();
        let account = |address: &str, at: &Value| {
            let recent = &view[view.len().saturating_sub(STATES)..];
            let found = match at {
                _ if at == "latest" => recent.last(),
                Value::String(_) => view.get(number(at) as usize).filter(|it| recent.contains(it)),
                _ => recent.iter().find(|it| **it as u128 == number(&at["blockHash"])),
            };
            let block = &self.blocks[*found.ok_or_else(|| refusal("state is not available"))?];
            Ok(block.accounts[&address.parse().unwrap()])
        };
        let first = params[0].as_str().unwrap_or_default();
        Ok(match method {
            "eth_chainId" => quantity(CHAIN.into()),
            "eth_maxPriorityFeePerGas" => quantity(self.prices.1),
            "eth_getTransactionCount" => quantity(account(first, &params[1])?.nonce.into()),
            "eth_getBalance" => quantity(account(first, &params[1])?.funds[0]),
            "eth_call" => {
                let owner = format!("0x{}", &params[0]["data"].as_str().unwrap()[34..]);
                let more = if self.token == TokenKind::Wordy { 128 } else { 0 };
                json!(format!(
                    "{:#066x}{}",
                    account(&owner, &params[1])?.funds[1],
                    "0".repeat(more)
                ))
            }
            "eth_getStorageAt" => word(match number(&params[1]) {
                1 => self.byte_fee / 16,
                3 => 1_000_000 << 96,
                _ => 0,
            }),
            "eth_getBlockByNumber" => {
                let height = match first {
                    "latest" => view.len() - 1,
                    "finalized" => view.len() - FINALITY,
                    _ => number(&params[0]) as usize,
                };
                view.get(height).map_or(Value::Null, |&hash| {
                    json!({
                        "number": quantity(height as u128),
                        "hash": word(hash as u128),
                        "parentHash": word(view[height.max(1) - 1] as u128),
                        "baseFeePerGas": quantity(self.blocks[hash].base),
                    })
                })
            }
            "eth_getTransactionReceipt" => {
                let searched =
                    if self.strikes(3) { (0..self.blocks.len()).collect() } else { view };
                self.receipt(&searched, &first[2..])
            }
            "eth_getTransactionByHash" => {
                let is_pooled = self.pool.values().any(|it| hex::encode(it.hash) == first[2..]);
                if is_pooled { json!({}) } else { self.receipt(&view, &first[2..]) }
            }
            "eth_sendRawTransaction" => self.take(decode(&hex::decode(&first[2..]).unwrap()))?,
            _ => panic!("{method}"),
        })
    }

    fn receipt(&self, blocks: &[usize], hash: &str) -> Value {
        let mut all =
            blocks.iter().flat_map(|at| self.blocks[*at].receipts.iter().map(move |it| (*at, it)));
        let found = all.find(|(_, it)| hex::encode(it.transaction.hash) == hash);
        let Some((block, Receipt { transaction: it, arrived })) =
            found.filter(|_| !self.lacks_receipts)
        else {
            return Value::Null;
        };
        let topic = |address: Address| format!("0x{:0>64}", hex::encode(address.0));
        let log = json!({
            "address": if self.token == TokenKind::Forwarded { Address([1; 20]) } else { TOKEN },
            "topics": [TRANSFER, topic(it.from), topic(it.to)],
            "data": word(*arrived),
        });
        json!({
            "blockNumber": quantity(self.blocks[block].ancestry.len() as u128 - 1),
            "blockHash": word(block as u128),
            "status": quantity((*arrived > 0 || it.is_token && self.token == TokenKind::Quiet).into()),
            "logs": Vec::from_iter((it.is_token && *arrived > 0).then_some(log)),
        })
    }

    fn take(&mut self, new: Transaction) -> Result<Value, Trouble> {
        let fee = new.most * u128::from(new.gas) + self.data_fee();
        assert!(fee <= self.max_fee, "a fee can be {fee}, and `max_fee` is {}", self.max_fee);
        let (account, place) = (self.head().accounts[&new.from], (new.from, new.nonce));
        let is_outbid = |old: &Transaction| {
            new.most > old.most && new.most * 10 >= old.most * 11 && new.tip * 10 >= old.tip * 11
        };
        if new.gas < GAS[usize::from(new.is_token)] {
            self.cases.insert("too little gas");
            Err(refusal("intrinsic gas too low"))
        } else if new.nonce < account.nonce {
            Err(refusal("nonce too low"))
        } else if self.upfront(&new) > account.funds[0] {
            Err(refusal("insufficient funds"))
        } else if !self.pool.get(&place).is_none_or(is_outbid) {
            Err(refusal("replacement transaction underpriced"))
        } else {
            let hash = json!(format!("0x{}", hex::encode(new.hash)));
            self.pool.insert(place, new);
            Ok(hash)
        }
    }
}

/// Whether a node could take these bytes, as far as their gas goes.
pub fn has_enough_gas(raw: &[u8]) -> bool {
    let it = decode(raw);
    it.gas >= GAS[usize::from(it.is_token)]
}

fn decode(mut raw: &[u8]) -> Transaction {
    let signed = TxEip1559::eip2718_decode(&mut raw).unwrap();
    let (it, signature) = (signed.tx(), signed.signature());
    let key = VerifyingKey::recover_from_prehash(
        &signed.signature_hash().0,
        &Signature::from_slice(&signature.as_bytes()[..64]).unwrap(),
        RecoveryId::new(signature.v(), false),
    );
    let (to, units) = match &it.input[..] {
        [] => (it.to.to().unwrap().into_array(), it.value.to()),
        call => {
            (call[16..36].try_into().unwrap(), u128::from_be_bytes(*call.last_chunk().unwrap()))
        }
    };
    Transaction {
        hash: signed.hash().0,
        from: quorate_gate::address_of(&key.unwrap()),
        nonce: it.nonce,
        is_token: !it.input.is_empty(),
        units,
        to: Address(to),
        gas: it.gas_limit,
        most: it.max_fee_per_gas,
        tip: it.max_priority_fee_per_gas,
    }
}

fn refusal(why: &str) -> Trouble {
    Trouble::Refused(why.into())
}

fn number(value: &Value) -> u128 {
    u128::from_str_radix(&value.as_str().unwrap()[2..], 16).unwrap()
}

fn quantity(number: u128) -> Value {
    json!(format!("{number:#x}"))
}

fn word(number: u128) -> Value {
    json!(format!("{number:#066x}"))
}
