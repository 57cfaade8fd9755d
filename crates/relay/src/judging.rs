//! What the chain says of a signed payment. The log, the status and exports all rest on [`Ethereum::judge`].
//!
//! It reads no old state, which nodes prune. A back end that lags can only make it say less.

use crate::ethereum::{Block, Ethereum, first_amount, small, word};
use crate::relay::POISON;
use crate::status::State;
use anyhow::{Context, Result};
use quorate_gate_api::{Payment, Transaction};
use quorate_planted::planted;
use quorate_policy::{Address, Movement, Units};
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::timeout;

/// The topic of the event `Transfer(address,address,uint256)`.
const TRANSFER: &str = "0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef";
/// How far the final block's ancestors are followed. Within that, no back end can make a dead fork pass.
const ANCESTORS: u64 = 256;
/// For an older block, how many of its descendants are followed instead.
const DESCENDANTS: u64 = 8;
/// How many final blocks are remembered, and how many parents, to save those calls.
const FINALS_KEPT: usize = 1 << 14;
/// How long one waits for others to fetch a parent. Without a limit, calls that hang would add up.
const TURN: Duration = Duration::from_secs(5);

/// How a signed payment stands.
#[derive(Debug, Clone)]
pub struct Finding<'a> {
    /// One of `signed`, `mined`, `paid`, `failed` and `unknown`.
    pub state: State,
    /// The reason, if it is `unknown`.
    pub why: Option<String>,
    /// Whichever of its transactions the chain has, and where. It need not be the newest.
    pub mined: Option<(&'a Transaction, Block)>,
}

impl Finding<'_> {
    /// Whether a final block has one of its transactions, so that it will not change.
    pub fn is_final(&self) -> bool {
        self.mined.is_some() && self.state != State::Mined
    }
}

impl Ethereum {
    /// Judges a payment. What the node last said is final may be used if it is no older than `age`.
    pub async fn judge<'a>(&self, payment: &'a Payment, age: Duration) -> Result<Finding<'a>> {
        let landing = payment.newest().voucher.transaction;
        let landing = landing.context("the gate's payment names no transaction")?;
        if let Some(finding) = self.by_receipts(payment, landing.from, age).await? {
            return Ok(finding);
        }
        let why = if self.chain().await? != landing.chain {
            Some(format!("it was signed for chain {}, and this relay has another", landing.chain))
        } else if self.nonce(landing.from, None).await? > landing.nonce {
            // It may have been mined since its receipts were asked for.
            if let Some(finding) = self.by_receipts(payment, landing.from, age).await? {
                return Ok(finding);
            }
            let lack = "the Ethereum node has no receipt for any transaction that the gate signed";
            Some(format!("its nonce {} is used, and {lack}", landing.nonce))
        } else {
            None
        };
        let why = why.filter(|_| !planted!("relay-calls-a-used-nonce-signed"));
        let state = if why.is_some() { State::Unknown } else { State::Signed };
        Ok(Finding { state, why, mined: None })
    }

    /// Nothing unless the chain has one of the payment's transactions.
    async fn by_receipts<'a>(
        &self,
        payment: &'a Payment,
        from: Address,
        age: Duration,
    ) -> Result<Option<Finding<'a>>> {
        for transaction in payment.transactions.iter().rev() {
            let receipt = self.call("eth_getTransactionReceipt", json!([transaction.hash])).await?;
            if receipt["blockNumber"].is_null() {
                continue;
            }
            let (number, hash) = (small(&receipt["blockNumber"])?, word(&receipt["blockHash"])?);
            let block = Block { number, hash };
            // Nodes have kept the receipts of blocks that were undone.
            let is_on_chain = self.at_height(number).await?.is_some_and(|it| it.block == block);
            if is_on_chain || planted!("relay-takes-an-orphaned-receipt") {
                let (state, why) = match self.is_final(block, age).await? {
                    true => outcome(&receipt, from, payment.cost.movement)?,
                    false => (State::Mined, None),
                };
                return Ok(Some(Finding { state, why, mined: Some((transaction, block)) }));
            }
        }
        Ok(None)
    }

    /// The block that makes others final, and the greatest height that it makes so.
    pub(crate) async fn anchor(&self, age: Duration) -> Result<(Block, Option<u64>)> {
        Ok(match self.confirmations {
            Some(count) => {
                let head = self.head(age).await?.block;
                (head, (head.number + 1).checked_sub(count))
            }
            None => {
                let finalized = self.finalized(age).await?.block;
                (finalized, Some(finalized.number))
            }
        })
    }

    /// Whether a block is deep enough, and the blocks above it descend from it. Once it is, it stays so.
    pub(crate) async fn is_final(&self, block: Block, age: Duration) -> Result<bool> {
        if self.finals.lock().expect(POISON).contains(&block) {
            return Ok(true);
        }
        let (anchor, height) = self.anchor(age).await?;
        if Some(block.number) > height {
            return Ok(false);
        }
        if planted!("relay-takes-a-dead-fork") || planted!("relay-takes-an-orphaned-receipt") {
            return Ok(true);
        }
        let is_near = anchor.number - block.number <= ANCESTORS;
        let is_final = match is_near && !planted!("relay-takes-a-long-dead-fork") {
            true => self.ancestor(anchor, block.number).await? == Some(block),
            false => self.has_descendants(block, anchor).await?,
        };
        let mut finals = self.finals.lock().expect(POISON);
        finals.extend(is_final.then_some(block));
        if finals.len() > FINALS_KEPT {
            finals.pop_first();
        }
        Ok(is_final)
    }

    /// Nothing if a back end lacks a block on the way. The next call goes on from there.
    async fn ancestor(&self, mut block: Block, height: u64) -> Result<Option<Block>> {
        while block.number > height {
            let Some(hash) = self.parent(block).await? else { return Ok(None) };
            block = Block { number: block.number - 1, hash };
        }
        Ok(Some(block))
    }

    async fn parent(&self, block: Block) -> Result<Option<[u8; 32]>> {
        let known = || self.parents.lock().expect(POISON).get(&block).copied();
        if let Some(hash) = known() {
            return Ok(Some(hash));
        }
        let _turn = timeout(TURN, self.fetching_parent.lock()).await;
        if let Some(hash) = known() {
            return Ok(Some(hash));
        }
        let found = self.at_height(block.number).await?;
        let Some(it) = found.filter(|it| it.block == block) else { return Ok(None) };
        let mut parents = self.parents.lock().expect(POISON);
        parents.insert(block, it.parent);
        if parents.len() > FINALS_KEPT {
            parents.pop_first();
        }
        Ok(Some(it.parent))
    }

    async fn has_descendants(&self, block: Block, anchor: Block) -> Result<bool> {
        let mut top = block;
        while top.number < anchor.number.min(block.number + DESCENDANTS) {
            match self.at_height(top.number + 1).await? {
                Some(child) if child.parent == top.hash => top = child.block,
                _ => return Ok(false),
            }
        }
        Ok(top.number < anchor.number || top == anchor)
    }
}

/// What a final receipt shows. `failed` lets a backend pay again, so it needs proof that nothing moved.
fn outcome(receipt: &Value, from: Address, movement: Movement) -> Result<(State, Option<String>)> {
    if small(&receipt["status"])? == 0 {
        return Ok((State::Failed, None));
    }
    let Some(token) = movement.token else { return Ok((State::Paid, None)) };
    let logs = receipt["logs"].as_array().context("the Ethereum node's receipt lacks its logs")?;
    // Some tokens return `false` for a transfer that they do not make.
    if logs.is_empty() {
        return Ok((State::Failed, None));
    }
    let is =
        |value: &Value, text: &str| value.as_str().is_some_and(|it| it.eq_ignore_ascii_case(text));
    let topic = |address: Address| format!("0x{:0>64}", hex::encode(address.0));
    let events = logs.iter().filter(|log| {
        is(&log["address"], &token.to_string())
            && is(&log["topics"][0], TRANSFER)
            && is(&log["topics"][1], &topic(from))
            && is(&log["topics"][2], &topic(movement.to))
    });
    let arrived = events.filter_map(|log| first_amount(&log["data"])).reduce(Units::saturating_add);
    let why = match arrived {
        Some(units) if units >= movement.units || planted!("relay-ignores-the-amount") => {
            return Ok((State::Paid, None));
        }
        Some(units) => {
            format!("the token says that only {units} of {} units arrived", movement.units)
        }
        None if planted!("relay-takes-no-event-for-a-failure") => return Ok((State::Failed, None)),
        None => "its transaction has succeeded and has logs, but not the token's event".into(),
    };
    Ok((State::Unknown, Some(why)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ethereum::{Node, Trouble};
    use futures_util::future::{BoxFuture, join_all};
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    /// A chain whose final block is 65. It counts the calls for a height.
    struct Chain(Arc<AtomicU64>);

    fn hash(number: u64) -> Value {
        format!("{number:#066x}").into()
    }

    impl Node for Chain {
        fn request<'a>(
            &'a self,
            _: &str,
            params: &'a Value,
        ) -> BoxFuture<'a, Result<Value, Trouble>> {
            Box::pin(async move {
                tokio::task::yield_now().await;
                let height = small(&params[0]).inspect(|_| _ = self.0.fetch_add(1, Relaxed));
                let at = height.unwrap_or(65);
                Ok(
                    json!({"number": format!("{at:#x}"), "hash": hash(at), "parentHash": hash(at - 1)}),
                )
            })
        }
    }

    #[tokio::test]
    async fn vaults_share_one_walk_from_the_final_block() {
        let calls = Arc::new(AtomicU64::new(0));
        let ethereum = Ethereum::of(Chain(calls.clone()));
        let block = Block { number: 1, hash: word(&hash(1)).unwrap() };
        let answers = join_all((0..40).map(|_| ethereum.is_final(block, TURN))).await;
        assert!(answers.into_iter().all(Result::unwrap));
        assert_eq!(calls.load(Relaxed), 64);
    }
}
