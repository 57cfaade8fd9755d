//! Sends a vault's transactions until they are mined, and asks for higher fees.

use crate::ethereum::{Block, Ethereum, RECENT};
use crate::lane::{BUSY, IDLE};
use crate::settling::Ledger;
use anyhow::{Result, anyhow, ensure};
use quorate_gate_api::{Bid, Fate, Fees, Payment, TransactionHash, Verdict};
use quorate_planted::planted;
use quorate_policy::{Address, Units};
use quorate_protocol::Reference;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A node forgets transactions when it restarts or is full, so each is sent again this often.
const RESEND: Duration = Duration::from_secs(5);

/// One vault's payments on one chain, as the gate keeps them, and the relay's log. It is all that the
/// Ethereum side of a relay knows of the rest.
#[allow(async_fn_in_trait, reason = "tasks are spawned only for the relay's own kind")]
pub trait Books {
    /// The vault's account.
    fn address(&self) -> Address;
    /// The id of the relay's chain.
    fn chain(&self) -> u64;
    /// One more than the nonce of its last payment.
    async fn next_nonce(&self) -> Result<Option<u64>>;
    /// The first of its payments from this nonce on.
    async fn payments(&self, from: u64) -> Result<Vec<Payment>>;
    /// Asks the gate to sign payments again.
    async fn raise(&self, bids: Vec<(Reference, Bid)>) -> Result<Vec<Verdict>>;
    /// Logs what has happened to a payment.
    fn tell(
        &self,
        payment: &Payment,
        action: &'static str,
        transaction: Option<TransactionHash>,
        why: Option<String>,
    );
    /// Logs something that needs a person.
    fn alarm(&self, text: &str);
}

/// What a relay remembers of one account. It can all be lost.
pub struct Sender {
    raise_after: Duration,
    /// The payments that are not mined, by nonce.
    flights: BTreeMap<u64, Flight>,
    ledger: Ledger,
    /// The account's nonce, with the head at which it was read, and when.
    counted: Option<(u64, Block, Instant)>,
    /// Whether it is known to have a payment that is not final.
    is_busy: bool,
    /// The least time before its next round.
    rest: Duration,
}

/// A payment that is signed and not mined.
struct Flight {
    /// When this relay first saw it so.
    since: Instant,
    /// When its fee was last set, or could not be raised.
    priced: Instant,
    /// How many transactions it had when it was last sent, and when that was.
    sent: Option<(usize, Instant)>,
}

impl Sender {
    /// It asks for a higher fee when a transaction has gone unmined for `raise_after`.
    pub fn new(raise_after: Duration) -> Self {
        let (flights, ledger, counted, is_busy, rest) = Default::default();
        Self { raise_after, flights, ledger, counted, is_busy, rest }
    }

    pub(crate) fn unmined_since(&self) -> Option<Instant> {
        self.flights.values().map(|it| it.since).min()
    }

    /// Waits until its next round is due, or until `signed` tells of a new payment. An account with no work
    /// gives way to those that have some, also after a failure.
    pub async fn await_turn(&mut self, ethereum: &Ethereum, signed: impl Future<Output = ()>) {
        let (rest, is_busy) = (self.rest, self.is_busy);
        let turn = async {
            sleep(rest).await;
            if !is_busy && !planted!("relay-puts-no-payment-first") {
                ethereum.line.lull().await;
            }
        };
        tokio::select! {
            biased;
            () = signed => self.is_busy = true,
            () = turn => {}
        }
    }

    /// One round of sending, and of telling what has become final.
    pub async fn round(&mut self, ethereum: &Ethereum, books: &impl Books) -> Result<()> {
        self.rest = BUSY;
        let Some(signed) = books.next_nonce().await? else {
            self.ledger.begin_at(0);
            (self.is_busy, self.rest) = (false, IDLE);
            return Ok(());
        };
        let (mined, is_news) = self.count(ethereum, books, signed).await?;
        self.is_busy |= mined < signed;
        self.flights.retain(|nonce, _| *nonce >= mined);
        // This comes first, or a transaction that is mined at once would pass for one that was final at the start.
        self.ledger.begin(ethereum, books, mined.min(signed)).await?;
        let sent =
            if mined < signed { self.send_from(ethereum, books, mined).await } else { Ok(()) };
        let settled = self.ledger.settle(ethereum, books, mined, is_news).await;
        self.is_busy = settled.as_ref().map_or(self.is_busy, |it| mined.min(*it) < signed);
        // Another relay may have had more signed since the first read.
        let is_foreign = mined > signed && Some(mined) > books.next_nonce().await?;
        ensure!(
            !is_foreign,
            "its account has sent transactions that the gate's record lacks, so its asset key was used elsewhere"
        );
        sent.and(settled)?;
        self.rest = if self.is_busy { BUSY } else { IDLE };
        Ok(())
    }

    /// The account's nonce, and whether it was read anew. One that awaits only finality is read seldom.
    async fn count(
        &mut self,
        ethereum: &Ethereum,
        books: &impl Books,
        signed: u64,
    ) -> Result<(u64, bool)> {
        let head = ethereum.head(RECENT).await?.block;
        if let Some((mined, then, at)) = self.counted
            && at.elapsed() < RESEND
            && (then == head || mined >= signed)
        {
            return Ok((mined, false));
        }
        let mined = ethereum.nonce(books.address(), None).await?;
        self.counted = Some((mined, head, Instant::now()));
        Ok((mined, true))
    }

    /// Sends the first of the payments that are not mined. A node takes only so many from one account.
    async fn send_from(
        &mut self,
        ethereum: &Ethereum,
        books: &impl Books,
        from: u64,
    ) -> Result<()> {
        let (mut slow, mut sent) = (Vec::new(), Ok(()));
        for payment in books.payments(from).await? {
            let (now, count) = (Instant::now(), payment.transactions.len());
            let new = Flight { since: now, priced: now, sent: None };
            let flight = self.flights.entry(payment.nonce).or_insert(new);
            if sent.is_ok()
                && flight.sent.is_none_or(|(had, at)| had != count || now - at >= RESEND)
            {
                flight.sent = Some((count, now));
                sent = send_one(ethereum, &payment).await;
            }
            if now - flight.priced >= self.raise_after {
                slow.push(payment);
            }
        }
        if !slow.is_empty() {
            self.raise(ethereum, books, from, slow).await?;
        }
        sent
    }

    async fn raise(
        &mut self,
        ethereum: &Ethereum,
        books: &impl Books,
        first: u64,
        mut slow: Vec<Payment>,
    ) -> Result<()> {
        let market = ethereum.market().await?;
        // One that only stands behind another would climb to its last step, which spends its whole cap.
        slow.retain(|it| {
            let Fees { most, tip } = it.newest().fees;
            it.nonce == first || tip.min(most.saturating_sub(market.base)) < market.tip
        });
        if slow.is_empty() {
            return Ok(());
        }
        // A node replaces a transaction only by one with both prices higher by a tenth or more.
        let higher = |old: Units, now: Units| now.max(old + old / 8 + 1);
        let bid = |it: &Payment| {
            let (Fees { most, tip }, now) = (it.newest().fees, market.bid());
            let bid = Bid { most: higher(most, now.most), tip: higher(tip, now.tip), ..now };
            (it.reference.clone(), bid)
        };
        for (payment, verdict) in
            slow.iter().zip(books.raise(slow.iter().map(bid).collect()).await?)
        {
            self.flights.entry(payment.nonce).and_modify(|it| it.priced = Instant::now());
            match verdict {
                Verdict::Sealed(fate) => {
                    if let Fate::Signed(raised) = *fate {
                        books.tell(&raised, "raised", Some(raised.newest().hash), None);
                    }
                }
                Verdict::Held(why) => {
                    books.tell(payment, "held", Some(payment.newest().hash), Some(why));
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// Offers a payment's transactions, the dearest first, until the node takes one. It may refuse one for its gas,
/// or because the account cannot cover its price.
async fn send_one(ethereum: &Ethereum, payment: &Payment) -> Result<()> {
    let mut candidates = Vec::from_iter(payment.transactions.iter().rev());
    if planted!("relay-sends-only-the-newest") {
        candidates.truncate(1);
    }
    candidates.sort_by_key(|it| Reverse((it.fees.most, it.fees.tip)));
    let mut first_refusal = None;
    for transaction in candidates {
        let Some(refusal) = ethereum.send(&transaction.raw.0, transaction.hash).await? else {
            return Ok(());
        };
        first_refusal.get_or_insert(refusal);
    }
    let why = anyhow!(first_refusal.expect("a payment has a transaction"));
    Err(why.context(format!("the transaction with nonce {} is not sent", payment.nonce)))
}
