//! The few calls of Ethereum's JSON-RPC that the relay needs.
//!
//! Any two answers may come from different back ends, which lag or are on different forks. So answers are
//! joined only through a block's hash.

use crate::node::{Http, Line, Refusal};
pub use crate::node::{Node, Trouble};
use anyhow::{Context, Result, anyhow};
use quorate_gate_api::{Bid, TransactionHash};
use quorate_planted::planted;
use quorate_policy::{Address, Units};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::Instant;

/// The selector of `balanceOf(address)`.
const BALANCE_OF: &str = "0x70a08231";
/// The contract in whose storage a chain of the OP Stack keeps the prices of data on Ethereum.
const L1_BLOCK: &str = "0x4200000000000000000000000000000000000015";
/// No transaction of the gate counts as longer than this on such a chain.
const TRANSACTION_BYTES: Units = 200;
/// How far behind a back end may be and still serve reads of state.
const LAG: Duration = Duration::from_secs(15);

/// A connection to an Ethereum node, and what all vaults share of its answers.
pub struct Ethereum {
    pub(crate) line: Line,
    /// A block is final once it has so many blocks, its own included. Without it, the node says what is.
    pub(crate) confirmations: Option<u64>,
    /// The highest blocks that have been shown to be final.
    pub(crate) finals: std::sync::Mutex<BTreeSet<Block>>,
    /// The hashes of the parents of recent blocks.
    pub(crate) parents: std::sync::Mutex<BTreeMap<Block, [u8; 32]>>,
    /// Held while a parent is fetched, since all vaults want the same ones at once.
    pub(crate) fetching_parent: Mutex<()>,
    head: Shared<Header>,
    finalized: Shared<Header>,
    market: Shared<Market>,
    /// Two earlier heads, the older first, and when the second was seen.
    trail: std::sync::Mutex<Option<([Block; 2], Instant)>>,
}

/// Names one block on one fork.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Block {
    /// Its height.
    pub number: u64,
    pub(crate) hash: [u8; 32],
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Header {
    pub block: Block,
    pub parent: [u8; 32],
    base: Option<Units>,
}

/// The prices now.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Market {
    /// What the newest block burnt for each unit of gas.
    pub base: Units,
    /// The tip that the node suggests.
    pub tip: Units,
    /// The most that a rollup charges for a transaction's data.
    pub data_fee: Units,
}

impl Market {
    /// Prices that stay good while the base fee doubles.
    pub fn bid(self) -> Bid {
        let Self { base, tip, data_fee } = self;
        Bid { most: base.saturating_mul(2).saturating_add(tip), tip, data_fee }
    }
}

/// An answer that serves all who ask at about the same time.
struct Shared<T>(Mutex<Option<(Instant, Result<T, String>)>>);

impl<T: Copy> Shared<T> {
    /// A result that was asked for at most `age` ago, or a failure that came since.
    async fn get(&self, age: Duration, read: impl Future<Output = Result<T>>) -> Result<T> {
        let (asked, mut last) = (Instant::now(), self.0.lock().await);
        if let Some((_, answer)) = last.as_ref().filter(|(at, _)| *at + age > asked) {
            return answer.clone().map_err(|why| anyhow!(why));
        }
        let (began, answer) = (Instant::now(), read.await);
        *last = Some(match &answer {
            Ok(it) => (began, Ok(*it)),
            Err(why) => (Instant::now(), Err(format!("{why:#}"))),
        });
        answer
    }
}

/// How old the head and the prices may be when a vault's round uses them.
pub(crate) const RECENT: Duration = Duration::from_millis(250);

impl Ethereum {
    /// Connects when it is first used.
    pub fn new(url: &str) -> Result<Self> {
        Ok(Self::of(Http::new(url)?))
    }

    /// The same for any kind of node.
    pub fn of(node: impl Node) -> Self {
        Self {
            line: Line::new(node),
            confirmations: None,
            finals: Default::default(),
            parents: Default::default(),
            fetching_parent: Default::default(),
            head: Shared(None.into()),
            finalized: Shared(None.into()),
            market: Shared(None.into()),
            trail: None.into(),
        }
    }

    /// Counts a block as final once it has so many blocks, its own included, and not when the node says so.
    pub fn with_confirmations(self, confirmations: Option<u64>) -> Self {
        Self { confirmations, ..self }
    }

    /// Makes any call, and returns its result.
    pub async fn call(&self, method: &str, params: Value) -> Result<Value> {
        self.line.call(method, params).await
    }

    /// The id of the node's chain.
    pub async fn chain(&self) -> Result<u64> {
        small(&self.call("eth_chainId", json!([])).await?)
    }

    /// The newest block of some back end.
    pub(crate) async fn head(&self, age: Duration) -> Result<Header> {
        let head = self.head.get(age, self.tagged("latest")).await?;
        let (now, mut trail) = (Instant::now(), self.trail.lock().expect(crate::relay::POISON));
        let ([older, newer], seen) = trail.get_or_insert(([head.block; 2], now));
        if now - *seen >= LAG {
            (*older, *newer, *seen) = (*newer, head.block, now);
        }
        Ok(head)
    }

    /// A recent head that even a back end which lags should have.
    pub(crate) fn earlier_head(&self) -> Option<Block> {
        self.trail.lock().expect(crate::relay::POISON).map(|([older, _], _)| older)
    }

    pub(crate) async fn finalized(&self, age: Duration) -> Result<Header> {
        self.finalized.get(age, self.tagged("finalized")).await
    }

    async fn tagged(&self, tag: &str) -> Result<Header> {
        self.header(tag).await?.with_context(|| format!("the Ethereum node has no {tag} block"))
    }

    /// Nothing if the back end that answers has no block of that height.
    pub(crate) async fn at_height(&self, number: u64) -> Result<Option<Header>> {
        self.header(&format!("{number:#x}")).await
    }

    async fn header(&self, which: &str) -> Result<Option<Header>> {
        let found = self.call("eth_getBlockByNumber", json!([which, false])).await?;
        if found.is_null() {
            return Ok(None);
        }
        Ok(Some(Header {
            block: Block { number: small(&found["number"])?, hash: word(&found["hash"])? },
            parent: word(&found["parentHash"])?,
            base: number(&found["baseFeePerGas"]).ok(),
        }))
    }

    pub(crate) async fn market(&self) -> Result<Market> {
        let read = async {
            let base = self.head(RECENT).await?.base;
            Ok(Market {
                base: base.context("the chain must have the fees of EIP-1559")?,
                tip: number(&self.call("eth_maxPriorityFeePerGas", json!([])).await?)?,
                data_fee: self.data_fee().await?,
            })
        };
        self.market.get(RECENT, read).await
    }

    /// By the slots and the formula that the OP Stack's nodes use since Ecotone. Other chains have nothing there.
    async fn data_fee(&self) -> Result<Units> {
        let slot = async |slot: &str| {
            let value = self.call("eth_getStorageAt", json!([L1_BLOCK, slot, "latest"])).await?;
            number(&value)
        };
        let base = slot("0x1").await?;
        if base == 0 || planted!("relay-ignores-the-data-fee") {
            return Ok(0);
        }
        let (scalars, blob) = (slot("0x3").await?, slot("0x7").await?);
        let (base_scalar, blob_scalar) = (scalars >> 96, scalars >> 64 & 0xffff_ffff);
        let millionths =
            base.saturating_mul(16 * base_scalar).saturating_add(blob.saturating_mul(blob_scalar));
        Ok(millionths.saturating_mul(TRANSACTION_BYTES).div_ceil(1_000_000))
    }

    /// How many transactions an account had sent by a block, or by the newest.
    pub async fn nonce(&self, account: Address, block: Option<Block>) -> Result<u64> {
        small(&self.call("eth_getTransactionCount", json!([account, state_of(block)])).await?)
    }

    /// What an account holds of a token, or of the coin. Any more than `Units` can count is given as its most.
    pub async fn balance(
        &self,
        account: Address,
        token: Option<Address>,
        block: Option<Block>,
    ) -> Result<Units> {
        let block = state_of(block.filter(|_| !planted!("relay-mixes-blocks")));
        let Some(token) = token else {
            return number(&self.call("eth_getBalance", json!([account, block])).await?);
        };
        let data = format!("{BALANCE_OF}{:0>64}", hex::encode(account.0));
        let answer = self.call("eth_call", json!([{"to": token, "data": data}, block])).await?;
        if planted!("relay-reads-a-whole-answer-as-a-balance") {
            return number(&answer);
        }
        first_amount(&answer).with_context(|| format!("the token {token} gives no balance"))
    }

    /// Hands a transaction to the node. Returns its refusal, unless it has that transaction already.
    pub(crate) async fn send(&self, raw: &[u8], hash: TransactionHash) -> Result<Option<Refusal>> {
        let raw = json!([format!("0x{}", hex::encode(raw))]);
        let Err(why) = self.call("eth_sendRawTransaction", raw).await else { return Ok(None) };
        let refusal = why.downcast::<Refusal>()?;
        // Each make of node has its own words for a transaction that it knows.
        let known = self.call("eth_getTransactionByHash", json!([hash])).await?;
        Ok(known.is_null().then_some(refusal))
    }
}

/// By EIP-1898, a node that lacks this very block refuses the call.
fn state_of(block: Option<Block>) -> Value {
    block.map_or("latest".into(), |it| json!({"blockHash": format!("0x{}", hex::encode(it.hash))}))
}

fn digits(value: &Value) -> Result<&str> {
    let digits = value.as_str().and_then(|it| it.strip_prefix("0x"));
    let digits =
        digits.filter(|it| !it.is_empty() && it.bytes().all(|digit| digit.is_ascii_hexdigit()));
    digits.context("the Ethereum node gave no number where one was due")
}

fn number(value: &Value) -> Result<Units> {
    Ok(Units::from_str_radix(digits(value)?, 16).unwrap_or(Units::MAX))
}

/// The first 32 bytes of a contract's answer or event. Some tokens add more.
pub(crate) fn first_amount(value: &Value) -> Option<Units> {
    Some(Units::from_str_radix(digits(value).ok()?.get(..64)?, 16).unwrap_or(Units::MAX))
}

pub(crate) fn word(value: &Value) -> Result<[u8; 32]> {
    hex::FromHex::from_hex(digits(value)?).context("the Ethereum node gave a malformed hash")
}

pub(crate) fn small(value: &Value) -> Result<u64> {
    let fits = u64::try_from(number(value)?).ok().filter(|it| *it < 1 << 53);
    fits.context("the Ethereum node gave a number that is out of range")
}
