//! Tells once of each payment that has become final, in the order of the nonces.

use crate::ethereum::{Block, Ethereum, RECENT};
use crate::judging::Finding;
use crate::sending::Books;
use crate::status::State;
use anyhow::Result;
use futures_util::future::join_all;
use quorate_gate_api::Payment;
use quorate_planted::planted;
use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::Instant;

/// How many payments of one vault are judged at once.
const AT_ONCE: usize = 8;
/// How many of a vault's final payments are watched for being undone.
const WATCHED: usize = 1024;
/// A nonce that is used and has no receipt may only be ahead of a back end. It is `unknown` once that has lasted
/// for this many looks, which are seconds apart.
const DOUBTS: (u32, Duration) = (24, Duration::from_secs(5));

/// How far a vault's log has come.
#[derive(Default)]
pub(crate) struct Ledger {
    /// Every lower nonce has been told of, or was final at the start.
    next: Option<u64>,
    /// The nonces that were told of last, and their blocks.
    told: VecDeque<(u64, Block)>,
    /// The next payment is in a block of this height, which is not final yet.
    awaited: Option<u64>,
    doubt: Option<Doubt>,
}

/// The next payment's nonce is used, and no receipt for it has been found.
struct Doubt {
    /// The account's nonce when it began. It holds for all payments below that.
    mined: u64,
    /// The chain's height when it began.
    height: u64,
    looks: u32,
    last: Instant,
}

impl Ledger {
    pub fn begin_at(&mut self, nonce: u64) {
        self.next.get_or_insert(nonce);
    }

    /// At a start, goes back from the first unmined nonce over the payments that are not final yet.
    pub async fn begin(
        &mut self,
        ethereum: &Ethereum,
        books: &impl Books,
        mined: u64,
    ) -> Result<()> {
        if self.next.is_some() {
            return Ok(());
        }
        let mut next = mined;
        while next > 0
            && let Some(last) = books.payments(next - 1).await?.first().filter(|it| it.nonce < next)
            && ethereum.judge(last, RECENT).await?.state == State::Mined
        {
            next -= 1;
        }
        self.begin_at(next);
        Ok(())
    }

    /// Returns the first nonce that is not final. `is_news` is whether `mined` was just read.
    pub async fn settle(
        &mut self,
        ethereum: &Ethereum,
        books: &impl Books,
        mined: u64,
        is_news: bool,
    ) -> Result<u64> {
        if is_news {
            self.look_back(ethereum, books).await?;
        }
        let next = self.next.unwrap_or_default();
        self.doubt.take_if(|it| it.mined <= next || mined <= next);
        if next >= mined {
            self.awaited = None;
            return Ok(next);
        }
        let (_, final_height) = ethereum.anchor(RECENT).await?;
        if self.awaited > final_height || self.doubt.is_some() && !is_news {
            return Ok(next);
        }
        self.awaited = None;
        let mut payments = books.payments(next).await?;
        payments.retain(|it| it.nonce < mined);
        // The first goes alone, since it is often not final, and the others often share its block.
        let (first, others) = payments.split_at(payments.len().min(1));
        for chunk in [first].into_iter().chain(others.chunks(AT_ONCE)) {
            let findings = join_all(chunk.iter().map(|it| ethereum.judge(it, RECENT))).await;
            for (payment, finding) in chunk.iter().zip(findings) {
                let finding = finding?;
                let is_over = match (finding.state, finding.mined) {
                    (State::Mined, Some((_, block))) => {
                        (self.awaited, self.doubt) = (Some(block.number), None);
                        false
                    }
                    (State::Unknown, None) => {
                        self.has_doubted(ethereum, payment, mined, final_height).await?
                    }
                    _ => finding.is_final(),
                };
                if !is_over {
                    return Ok(self.next.unwrap_or_default());
                }
                self.tell(books, payment, finding);
            }
        }
        Ok(self.next.unwrap_or_default())
    }

    /// Counts one more look that found no receipt. Returns whether lag can no longer explain that.
    async fn has_doubted(
        &mut self,
        ethereum: &Ethereum,
        payment: &Payment,
        mined: u64,
        final_height: Option<u64>,
    ) -> Result<bool> {
        let (height, now) = (ethereum.head(RECENT).await?.block.number, Instant::now());
        self.doubt.take_if(|it| it.mined <= payment.nonce);
        let doubt = self.doubt.get_or_insert(Doubt { mined, height, looks: 0, last: now });
        if now - doubt.last >= DOUBTS.1 && Some(doubt.height) <= final_height {
            (doubt.looks, doubt.last) = (doubt.looks + 1, now);
        }
        Ok(doubt.looks >= DOUBTS.0 || planted!("relay-takes-lag-for-a-lost-receipt"))
    }

    fn tell(&mut self, books: &impl Books, payment: &Payment, finding: Finding) {
        let Finding { state, why, mined } = finding;
        let hash = mined.map(|(transaction, _)| transaction.hash);
        let reference = payment.reference.as_str();
        let action = match (state, hash) {
            (State::Paid, _) => "paid",
            (State::Failed, Some(hash)) => {
                books.alarm(&format!("the transaction {hash} was mined, but moved nothing"));
                "failed"
            }
            _ => {
                let why = why.as_deref().unwrap_or_default();
                books.alarm(&format!("{reference} may have been paid, since {why}"));
                "unknown"
            }
        };
        books.tell(payment, action, hash, why);
        self.next = Some(payment.nonce + 1);
        if let Some((_, block)) = mined {
            self.told.drain(..self.told.len().saturating_sub(WATCHED));
            self.told.push_back((payment.nonce, block));
            self.doubt = None;
        }
    }

    /// Raises an alarm if another block has become final in the place of one that was. A lower head, a lower
    /// nonce or a missing block is only lag.
    async fn look_back(&mut self, ethereum: &Ethereum, books: &impl Books) -> Result<()> {
        while let Some(&(nonce, block)) = self.told.back() {
            let is_undone = match ethereum.at_height(block.number).await? {
                Some(now) => now.block != block && ethereum.is_final(now.block, RECENT).await?,
                None => planted!("relay-takes-lag-for-a-reorganisation"),
            };
            if !is_undone {
                break;
            }
            let Block { number, .. } = block;
            books.alarm(&format!(
                "the chain has undone the final block {number}, which had the transaction with nonce {nonce}"
            ));
            self.told.pop_back();
            self.next = self.next.min(Some(nonce));
            (self.awaited, self.doubt) = (None, None);
        }
        Ok(())
    }
}
