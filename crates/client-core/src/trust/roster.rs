//! Whose receipts count: the cluster file's nodes, and those that the fleet committee has ordered in.

use crate::lock;
use quorate_crypto::PublicKey;
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::proof::{ProofError, Trust};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

/// About a gigabyte of history.
const MOST_SEATS: usize = 10_000_000;

/// What a client knows of the roster. It only grows.
#[derive(Debug)]
pub struct Roster(Mutex<Learned>);

/// What was known of the roster at one moment.
#[derive(Debug, Clone)]
pub struct Learned {
    /// What to verify proofs against.
    pub trust: Arc<Trust>,
    /// The longest history that has been verified.
    pub history: Option<Arc<RosterHistory>>,
    /// Trusted keys that no node's history showed, as with those of a restored fleet.
    unlisted: Arc<BTreeSet<PublicKey>>,
}

impl Learned {
    /// Whether it is known if the receipts of `key` count.
    pub fn has_judged(&self, key: &PublicKey) -> bool {
        self.trust.accepts(key) || self.trust.distrusted.contains(key)
    }

    /// Whether the history shows `key` to a reader who knows only the founders, or never will.
    pub fn has_shown(&self, key: &PublicKey) -> bool {
        self.unlisted.contains(key) || self.history.as_ref().is_some_and(|it| it.vouches_for(key))
    }
}

impl Roster {
    /// Starts from the trust of a cluster file.
    pub fn new(trust: Trust) -> Self {
        Self(Mutex::new(Learned { trust: trust.into(), history: None, unlisted: Arc::default() }))
    }

    /// What is known now.
    pub fn learned(&self) -> Learned {
        lock(&self.0).clone()
    }

    /// Verifies a history. It keeps the longest, with the receipts of all.
    pub fn learn(&self, mut history: RosterHistory) -> Result<(), ProofError> {
        let mut learned = lock(&self.0);
        learned.trust = Arc::new(learned.trust.extended(&history)?);
        if let Some(earlier) = learned.history.take() {
            history = history.merged(Arc::unwrap_or_clone(earlier));
        }
        learned.history = Some(Arc::new(history));
        Ok(())
    }

    /// Learns one node's history. `page` reads what follows so many links and orders.
    pub async fn fetch<E: From<ProofError>, F: Future<Output = Result<RosterHistory, E>>>(
        &self,
        page: impl Fn(u32, u32) -> F,
    ) -> Result<(), E> {
        let (mut fleet, mut orders, mut seats) = (Vec::new(), Vec::new(), 0);
        loop {
            let page = page(fleet.len() as u32, orders.len() as u32).await?;
            let is_last = !page.receipts.is_empty() || page.fleet.len() + page.orders.len() == 0;
            seats += page.size();
            fleet.extend(page.fleet);
            orders.extend(page.orders);
            // A node that pages for ever must not use up the memory. No receipt vouches for what it gave.
            if is_last || seats > MOST_SEATS {
                return Ok(self.learn(RosterHistory { fleet, orders, ..page })?);
            }
        }
    }

    /// Notes that the nodes have been asked about `key`, so that they are not asked for each receipt.
    pub(super) fn note_asked(&self, key: &PublicKey) {
        let mut learned = lock(&self.0);
        if learned.trust.accepts(key) && !learned.has_shown(key) {
            Arc::make_mut(&mut learned.unlisted).insert(*key);
        }
    }
}
