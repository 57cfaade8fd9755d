//! Sends a vault's transactions until they are mined, asks for higher fees, and tells of those that are final.

use crate::gate::ask;
use crate::relay::{Event, Lane, Pace};
use anyhow::{Context, Result};
use quorate_gate_api::{Fate, Fees, Payment, Request, TransactionHash, Verdict};
use quorate_policy::Units;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// A node forgets transactions when it restarts or is full, so each is sent again this often.
const RESEND: Duration = Duration::from_secs(5);

/// A payment that is signed and not mined.
pub(crate) struct Flight {
    /// When this relay first saw it so.
    pub since: Instant,
    /// When its fee was last set, or could not be raised.
    priced: Instant,
    /// Which of its transactions was last sent, and when.
    sent: Option<(TransactionHash, Instant)>,
}

impl Lane {
    /// One round of sending.
    pub(crate) async fn send(&mut self) -> Result<Pace> {
        let (relay, vault, address) =
            (self.relay.clone(), self.account.vault, self.account.address);
        let Some(signed) = relay.standing(vault, self.chain).await?.next_nonce else {
            return Ok(Pace::Idle);
        };
        let mined = relay.ethereum.nonce(address, None).await?;
        self.flights.retain(|nonce, _| *nonce >= mined);
        // This comes first, or a transaction that is mined at once would pass for one that was final at the start.
        let settled = self.settle(signed).await;
        if mined < signed {
            self.send_from(mined).await?;
        }
        // Another relay may have had more signed since the first read.
        let is_foreign =
            mined > signed && Some(mined) > relay.standing(vault, self.chain).await?.next_nonce;
        anyhow::ensure!(
            !is_foreign,
            "its account has sent transactions that the gate's record lacks, so its asset key was used elsewhere"
        );
        Ok(if settled? < signed { Pace::Busy } else { Pace::Idle })
    }

    /// Sends the first of the payments that are not mined. A node takes only so many from one account.
    async fn send_from(&mut self, from: u64) -> Result<()> {
        let (relay, vault, chain) = (self.relay.clone(), self.account.vault, self.chain);
        let (mut slow, mut refusal) = (Vec::new(), Ok(()));
        for payment in ask!(relay.gate, Request::Payments { vault, chain, from }, Payments) {
            let (now, newest) = (Instant::now(), payment.newest());
            let flight = self.flights.entry(payment.nonce).or_insert(Flight {
                since: now,
                priced: now,
                sent: None,
            });
            if refusal.is_ok()
                && flight.sent.is_none_or(|(hash, at)| hash != newest.hash || now - at >= RESEND)
            {
                flight.sent = Some((newest.hash, now));
                let sent = relay.ethereum.send(&newest.raw.0, newest.hash).await;
                refusal = sent.with_context(|| {
                    format!("the transaction with nonce {} is not sent", payment.nonce)
                });
            }
            if now - flight.priced >= relay.options.raise_after {
                flight.priced = now;
                slow.push(payment);
            }
        }
        if !slow.is_empty() {
            self.raise(slow).await?;
        }
        refusal
    }

    async fn raise(&mut self, slow: Vec<Payment>) -> Result<()> {
        let market = self.relay.ethereum.market().await?.fees();
        // A node replaces a transaction only by one with both prices higher by a tenth or more.
        let higher = |old: Units, now: Units| now.max(old + old / 8 + 1);
        let raise = |it: &Payment| {
            let Fees { most, tip } = it.newest().fees;
            (
                it.reference.clone(),
                Fees { most: higher(most, market.most), tip: higher(tip, market.tip) },
            )
        };
        for (payment, verdict) in
            slow.iter().zip(self.act(Vec::new(), slow.iter().map(raise).collect()).await?)
        {
            match verdict {
                Verdict::Sealed(fate) => {
                    if let Fate::Signed(raised) = *fate {
                        self.log_payment(&raised, "raised", raised.newest().hash);
                    }
                }
                Verdict::Held(why) => self.relay.host.event(&Event {
                    why: Some(why),
                    ..self.event(payment, "held", payment.newest().hash)
                }),
                _ => {}
            }
        }
        Ok(())
    }

    /// Tells of the payments that have become final, and returns the first nonce that is not.
    async fn settle(&mut self, signed: u64) -> Result<u64> {
        let (relay, vault, chain) = (self.relay.clone(), self.account.vault, self.chain);
        let block = relay.ethereum.final_block(relay.options.confirmations).await?;
        let is_final = relay.ethereum.nonce(self.account.address, Some(block)).await?.min(signed);
        let from = *self.settled.get_or_insert(is_final);
        if is_final < from {
            relay.alarm(vault, &format!("the chain has undone the final transactions from nonce {is_final} on, and they are sent again"));
            self.settled = Some(is_final);
        }
        if from < is_final {
            let payments = ask!(relay.gate, Request::Payments { vault, chain, from }, Payments);
            for payment in payments.iter().take_while(|it| it.nonce < is_final) {
                match relay.find_receipt(payment).await? {
                    Some((transaction, receipt)) if receipt.has_paid => {
                        relay.counts.paid.fetch_add(1, Relaxed);
                        self.log_payment(payment, "paid", transaction.hash);
                    }
                    Some((transaction, _)) => {
                        relay.alarm(vault, &format!("the transaction {} was mined, but moved nothing", transaction.hash));
                        self.log_payment(payment, "failed", transaction.hash);
                    }
                    None => relay.alarm(vault, &format!("nonce {} is used, but the Ethereum node has no receipt for the gate's transaction", payment.nonce)),
                }
                self.settled = Some(payment.nonce + 1);
            }
        }
        Ok(self.settled.unwrap_or(is_final))
    }

    pub(crate) fn log_payment(
        &self,
        payment: &Payment,
        action: &'static str,
        hash: TransactionHash,
    ) {
        self.relay.host.event(&self.event(payment, action, hash));
    }

    fn event(&self, payment: &Payment, action: &'static str, hash: TransactionHash) -> Event {
        let (committee, reference) = (self.account.vault, Some(payment.reference.clone()));
        Event { committee, id: payment.id, reference, action, why: None, transaction: Some(hash) }
    }
}
