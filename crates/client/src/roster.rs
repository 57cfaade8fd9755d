//! Whose receipts count: the cluster file's nodes, and those that the fleet committee has ordered in.

use crate::client::ask;
use crate::{ChainError, Client};
use quorate_crypto::PublicKey;
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::proof::{ProofError, Receipt, Trust};
use quorate_protocol::{Failure, Reply, Request};
use rand::seq::SliceRandom;
use std::sync::{Arc, Mutex, MutexGuard};

/// Nodes that are asked for their history when the first one's falls short.
const SECOND_OPINIONS: usize = 4;
/// About a gigabyte of history.
const MOST_SEATS: usize = 10_000_000;

/// What a client and its clones know of the roster.
pub(crate) struct Knowledge {
    pub from_file: Trust,
    learned: Mutex<Learned>,
    /// Many reads meet a new key at once, and one of them asks for all.
    asking: tokio::sync::Mutex<()>,
}

#[derive(Clone)]
struct Learned {
    trust: Arc<Trust>,
    history: Option<Arc<RosterHistory>>,
}

impl Knowledge {
    pub fn new(from_file: Trust) -> Self {
        let learned = Learned { trust: Arc::new(from_file.clone()), history: None };
        Self { from_file, learned: Mutex::new(learned), asking: Default::default() }
    }

    /// Keeps the longest history, with the receipts of all.
    pub fn learn(&self, mut history: RosterHistory) -> Result<(), ProofError> {
        let mut learned = self.learned();
        learned.trust = Arc::new(learned.trust.extended(&history)?);
        if let Some(earlier) = learned.history.take() {
            history = history.merged(Arc::unwrap_or_clone(earlier));
        }
        learned.history = Some(Arc::new(history));
        Ok(())
    }

    fn learned(&self) -> MutexGuard<'_, Learned> {
        self.learned.lock().expect("no holder of this lock panics")
    }
}

impl Client {
    /// What to verify a proof against. If the key of its receipt is new to this client, the roster's
    /// history is fetched and checked first. If that does not show the key, the proof will not verify.
    pub async fn trust_for(&self, receipt: &Receipt) -> Result<Arc<Trust>, ChainError> {
        let key = &receipt.key;
        let is_decided = |it: &Learned| it.trust.accepts(key) || it.trust.distrusted.contains(key);
        Ok(self.learn_until(key, is_decided).await?.trust)
    }

    /// What to save beside a proof, so that it verifies offline against any cluster file of this
    /// network. A founder's receipt needs nothing.
    pub async fn history_for(
        &self,
        receipt: &Receipt,
    ) -> Result<Option<Arc<RosterHistory>>, ChainError> {
        let key = &receipt.key;
        let is_shown = |it: &Learned| it.history.as_ref().is_some_and(|it| it.vouches_for(key));
        let history = self.learn_until(key, is_shown).await?.history;
        Ok(history.filter(|history| !history.is_founder(key)))
    }

    /// The roster's history, fetched now and verified, with the trust that follows from it.
    pub async fn roster(&self) -> Result<(Arc<RosterHistory>, Arc<Trust>), ChainError> {
        self.knowledge.learn(self.fetch_history().await?)?;
        let history = self.known_history().expect("one was just learned");
        let mut learned = self.knowledge.learned().clone();
        // A receipt that vouches for the newest key vouches for every order before it.
        if let Some(newest) = history.entries().last() {
            learned = self.learn_until(&newest.key, |it| it.trust.accepts(&newest.key)).await?;
        }
        Ok((learned.history.unwrap_or(history), learned.trust))
    }

    /// The longest history that this client has verified.
    pub fn known_history(&self) -> Option<Arc<RosterHistory>> {
        self.knowledge.learned().history.clone()
    }

    /// One node's history may lag. It may also lack a receipt that this client can use, as for an
    /// order that version 0.1.0 stored, and then a trusted node's own receipt makes up for it.
    async fn learn_until(
        &self,
        key: &PublicKey,
        is_enough: impl Fn(&Learned) -> bool,
    ) -> Result<Learned, ChainError> {
        let known = || self.knowledge.learned().clone();
        if is_enough(&known()) {
            return Ok(known());
        }
        let _turn = self.knowledge.asking.lock().await;
        if !is_enough(&known()) {
            self.knowledge.learn(self.fetch_history().await?)?;
        }
        if is_enough(&known()) {
            return Ok(known());
        }
        let (mut nodes, Learned { trust, history }) = (self.network().await?.nodes, known());
        let is_founder = |key: &PublicKey| history.as_ref().is_some_and(|it| it.is_founder(key));
        nodes.shuffle(&mut rand::rng());
        nodes.sort_by_key(|it| (it.key != *key, !is_founder(&it.key), !trust.accepts(&it.key)));
        for node in nodes.iter().take(SECOND_OPINIONS) {
            self.knowledge.learn(self.via(node.id).fetch_history().await?)?;
            if is_enough(&known()) {
                break;
            }
        }
        Ok(known())
    }

    async fn fetch_history(&self) -> Result<RosterHistory, Failure> {
        let (mut fleet, mut orders, mut seats) = (Vec::new(), Vec::new(), 0);
        loop {
            let (links, known) = (fleet.len() as u32, orders.len() as u32);
            let request = Request::Roster { paged: true, links, orders: known };
            let page = ask!(self, request, Reply::Roster(history) => *history)?;
            let is_last = !page.receipts.is_empty() || page.fleet.len() + page.orders.len() == 0;
            seats += page.size();
            fleet.extend(page.fleet);
            orders.extend(page.orders);
            // A node that pages for ever must not use up the memory. No receipt vouches for what it gave.
            if is_last || seats > MOST_SEATS {
                return Ok(RosterHistory { fleet, orders, ..page });
            }
        }
    }
}
