//! One vault's three tasks. So transactions are sent while the cluster is down, and votes are cast while the
//! Ethereum node hangs.

use crate::deciding::Decider;
use crate::gate::ask;
use crate::relay::{Event, Pace, Relay};
use crate::sending::{Books, Sender};
use crate::stops::Search;
use crate::teaching::Courier;
use anyhow::{Context, Result, anyhow};
use quorate_crypto::PublicKey;
use quorate_gate_api::{Account, Bid, Payment, Request, TransactionHash, Verdict};
use quorate_policy::Address;
use quorate_protocol::{Config, Reference};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

/// Between the rounds of a vault that has work. The gate counts a wait only if it gets a read each second.
pub(crate) const BUSY: Duration = Duration::from_millis(500);
/// Between those of one that has none. This is how soon a very deep reorganisation is noticed.
pub(crate) const IDLE: Duration = Duration::from_secs(30);

/// Stands for the id of a chain whose node has never answered.
pub(crate) const NO_CHAIN: u64 = 0;

/// What one vault's tasks share.
pub(crate) struct Lane {
    pub relay: Arc<Relay>,
    pub account: Account,
    /// It is [`NO_CHAIN`] until the Ethereum node has answered, and the lane is then replaced.
    pub chain: u64,
    /// Whether the last request for its shard's feed was answered.
    pub hears_endings: AtomicBool,
    /// How often one of the other tasks has succeeded after a failure.
    recoveries: AtomicU64,
    /// Wakes the task that shows decisions.
    pub decisions: Notify,
    /// Wakes the task that sends payments.
    pub payments: Notify,
    /// Wakes the task that keeps the gate up to date.
    pub epochs: Notify,
    pub courier: Courier,
}

impl Lane {
    pub fn new(relay: Arc<Relay>, account: Account, chain: u64) -> Self {
        let ((hears_endings, recoveries, decisions, payments, epochs), courier) =
            (Default::default(), Courier::new(relay.clone(), account.vault));
        Self {
            relay,
            account,
            chain,
            hears_endings,
            recoveries,
            decisions,
            payments,
            epochs,
            courier,
        }
    }

    /// The gate outlasts a rollback of the fleet only with what it had learned before, so it learns while idle too.
    /// `keys` are the gate's as a member.
    pub async fn teach(self: Arc<Self>, keys: Arc<[PublicKey]>) {
        let (vault, mut search, mut trouble) = (self.account.vault, Search::default(), None);
        let mut lack = None;
        loop {
            let basis = || self.hears_endings.load(Relaxed).then(|| self.recoveries.load(Relaxed));
            let began_on = basis();
            let taught = self.courier.catch_up().await;
            let searched = async {
                let live = self.relay.client.committee(vault).await?;
                self.check_seat(live.epoch.config(), &keys, &mut lack);
                search.round(&self, live.generation_id).await
            };
            let searched = searched.await;
            let done =
                taught.and(searched).with_context(|| format!("the gate is behind in {vault}"));
            self.relay.tell_change(
                &mut trouble,
                done.as_ref().err(),
                &format!("the gate has caught up with {vault}"),
            );
            self.post_lessons(done.is_ok() && began_on.is_some() && began_on == basis());
            _ = timeout(if done.is_ok() { IDLE } else { 4 * BUSY }, self.epochs.notified()).await;
        }
    }

    /// After a failure the gate may have restarted, even on a new record. So no round that began before counts.
    fn teach_again(&self) {
        self.recoveries.fetch_add(1, Relaxed);
        self.post_lessons(false);
        self.epochs.notify_one();
    }

    /// Says so while the gate can vote on no new transfer. A committee without a policy asks for none.
    fn check_seat(&self, live: &Config, keys: &[PublicKey], told: &mut Option<String>) {
        let mut seats = live.members.iter().filter(|it| keys.contains(&it.key));
        let is_seated = live.policy.is_none()
            || seats
                .any(|seat| live.rules.iter().any(|it| it.lone_last_member() == Some(seat.name)));
        let vault = self.account.vault;
        let lack = (!is_seated).then(|| {
            anyhow!(
                "no rule of {vault} ends with a key that the gate has, so it approves no new transfer. Rotate \
                 the vault to the key that `quorate-gate key` prints, and restart the gate if that key is new"
            )
        });
        self.relay.tell_change(told, lack.as_ref(), &format!("the gate has its key for {vault}"));
        self.post_seat(is_seated);
    }

    pub async fn decide(self: Arc<Self>) {
        let (vault, mut decider, mut trouble) =
            (self.account.vault, Decider::new(self.clone()), None);
        loop {
            let pace = decider.round().await.context(vault);
            if pace.is_ok() && trouble.is_some() {
                self.teach_again();
            }
            let cure = format!("{vault} is served again");
            self.relay.tell_change(&mut trouble, pace.as_ref().err(), &cure);
            self.post_decisions(&mut decider, pace.is_err());
            match pace {
                Ok(Pace::AtOnce) => {}
                Ok(Pace::Busy) => _ = timeout(BUSY, self.decisions.notified()).await,
                Ok(Pace::Idle) => _ = timeout(IDLE, self.decisions.notified()).await,
                Err(_) => sleep(BUSY).await,
            }
        }
    }

    pub async fn send(self: Arc<Self>) {
        let (relay, vault, mut trouble) = (&self.relay, self.account.vault, None);
        let mut sender = Sender::new(relay.options.raise_after);
        loop {
            sender.await_turn(&relay.ethereum, self.payments.notified()).await;
            let sent = sender.round(&relay.ethereum, &*self).await.context(vault);
            if sent.is_ok() && trouble.is_some() {
                self.teach_again();
            }
            let cure = format!("the payments of {vault} are sent again");
            relay.tell_change(&mut trouble, sent.as_ref().err(), &cure);
            self.post_payments(&sender, sent.is_err());
        }
    }
}

impl Books for Lane {
    fn address(&self) -> Address {
        self.account.address
    }

    fn chain(&self) -> u64 {
        self.chain
    }

    async fn next_nonce(&self) -> Result<Option<u64>> {
        Ok(self.relay.standing(self.account.vault, self.chain).await?.next_nonce)
    }

    async fn payments(&self, from: u64) -> Result<Vec<Payment>> {
        let (vault, chain) = (self.account.vault, self.chain);
        Ok(ask!(self.relay.gate, Request::Payments { vault, chain, from }, Payments))
    }

    async fn raise(&self, bids: Vec<(Reference, Bid)>) -> Result<Vec<Verdict>> {
        self.courier.act(Vec::new(), bids).await
    }

    fn tell(
        &self,
        payment: &Payment,
        action: &'static str,
        transaction: Option<TransactionHash>,
        why: Option<String>,
    ) {
        self.relay.counts.paid.fetch_add((action == "paid").into(), Relaxed);
        let (committee, reference) = (self.account.vault, Some(payment.reference.clone()));
        let event = Event { committee, id: payment.id, reference, action, why, transaction };
        self.relay.host.event(&event);
    }

    fn alarm(&self, text: &str) {
        self.relay.alarm(self.account.vault, text);
    }
}
