//! Whose receipts count: the cluster file's nodes, and those that the fleet committee has ordered in.

use crate::lock;
use quorate_crypto::{Hash, PublicKey};
use quorate_planted::planted;
use quorate_protocol::NodeId;
use quorate_protocol::fleet::{RosterHistory, RosterReceipt};
use quorate_protocol::proof::{ProofError, Trust};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

/// About a gigabyte of history.
const MOST_SEATS: usize = 10_000_000;

/// What a cluster file says of the fleet as it is now. [`Trust`] also has the nodes of its past.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fleet {
    /// The id of the restore that made it, or else the network's id.
    pub id: Hash,
    /// The number and the key of each node that the file lists.
    pub nodes: Vec<(NodeId, PublicKey)>,
    /// Keys that nodes once had.
    pub retired: Vec<PublicKey>,
}

impl Fleet {
    /// The keys that have left it, by the file or by a verified `history`. They may be in anyone's hands.
    pub fn departed(
        &self,
        distrusted: &[PublicKey],
        history: Option<&RosterHistory>,
    ) -> BTreeSet<PublicKey> {
        let mut departed = BTreeSet::from_iter(self.retired.iter().copied());
        let Some(history) = history else { return departed };
        let present = BTreeMap::from_iter(history.nodes().iter().map(|it| (it.id, it.key)));
        departed.extend(departed_in(history));
        // A restored node's key is in no roster. It stands in for one that the file has retired.
        let is_old = |key| self.retired.contains(key) || distrusted.contains(key);
        let has_left = |(id, own): &&(NodeId, PublicKey)| match present.get(id) {
            Some(key) => key != own && !is_old(key),
            None => history.entries().any(|it| it.id == *id),
        };
        departed.extend(self.nodes.iter().filter(has_left).map(|it| it.1));
        departed
    }
}

/// The keys that were once in the roster, and are not at the end of `history`.
pub(crate) fn departed_in(history: &RosterHistory) -> impl Iterator<Item = PublicKey> {
    let present = BTreeSet::from_iter(history.nodes().iter().map(|it| it.key));
    history.entries().map(|it| it.key).filter(move |it| !present.contains(it))
}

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
    pub(super) fleet: Arc<Fleet>,
    /// Keys on whose word nobody acts. Their old receipts count only in an audit.
    pub(crate) departed: Arc<BTreeSet<PublicKey>>,
    /// The version of the roster that the last attestation named.
    mentioned: u64,
    /// The last such version for which the nodes were asked, so that they are not asked at each payment.
    asked_for: u64,
}

impl Learned {
    /// Whether `key` was a node's and has left the fleet, so that it may be in anyone's hands.
    pub fn has_left(&self, key: &PublicKey) -> bool {
        self.departed.contains(key) && !planted!("payer-takes-a-retired-key")
    }

    /// How many keys have left. A receipt that was judged when there were fewer must be judged again.
    pub fn departures(&self) -> usize {
        self.departed.len()
    }

    pub(super) fn has_mentioned(&self) -> bool {
        self.history.as_ref().map_or(0, |it| it.version()) >= self.mentioned
    }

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
    /// Starts from what a cluster file says.
    pub fn new(trust: Trust, fleet: Fleet) -> Self {
        Self(Mutex::new(Learned {
            departed: fleet.departed(&trust.distrusted, None).into(),
            trust: trust.into(),
            history: None,
            unlisted: Arc::default(),
            fleet: fleet.into(),
            mentioned: 0,
            asked_for: 0,
        }))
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
        learned.departed = learned.fleet.departed(&learned.trust.distrusted, Some(&history)).into();
        learned.history = Some(Arc::new(history));
        Ok(())
    }

    /// As [`Self::learn`], but only as far as nodes that have not left have receipted it. The history of a fleet
    /// that was lost verifies too, and would retire the nodes that were restored in its place.
    pub fn learn_from_present(&self, history: RosterHistory) -> Result<(), ProofError> {
        let known = self.learned();
        known.trust.extended(&history)?;
        let mut taken: Option<RosterHistory> = None;
        loop {
            let gone = known.fleet.departed(&known.trust.distrusted, taken.as_ref());
            let listed =
                known.history.as_deref().into_iter().chain(&taken).flat_map(|it| it.nodes());
            let mut present = BTreeSet::from_iter(
                listed.map(|it| it.key).chain(known.fleet.nodes.iter().map(|it| it.1)),
            );
            present.retain(|it| {
                !gone.contains(it) && !known.has_left(it) && !known.trust.distrusted.contains(it)
            });
            let counts = |it: &&RosterReceipt| {
                present.contains(&it.receipt.key) || planted!("gate-takes-a-lost-fleets-roster")
            };
            let version = history.receipts.iter().filter(counts).map(|it| it.version).max();
            let Some(version) =
                version.filter(|it| Some(*it) > taken.as_ref().map(RosterHistory::version))
            else {
                return taken.map_or(Ok(()), |it| self.learn(it));
            };
            let next = taken.insert(history.clone());
            next.orders.truncate(version as usize);
            next.receipts.retain(|it| it.version <= version);
        }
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

    /// Notes that a node knows this version of the roster. Returns whether its history should be fetched.
    pub(super) fn note_mention(&self, version: u64) -> bool {
        let mut learned = lock(&self.0);
        learned.mentioned = version;
        !learned.has_mentioned() && learned.asked_for != version
    }

    pub(super) fn note_asked_for(&self, version: u64) {
        lock(&self.0).asked_for = version;
    }

    /// Notes that the nodes have been asked about `key`, so that they are not asked for each receipt.
    pub(super) fn note_asked(&self, key: &PublicKey) {
        let mut learned = lock(&self.0);
        if learned.trust.accepts(key) && !learned.has_shown(key) {
            Arc::make_mut(&mut learned.unlisted).insert(*key);
        }
    }
}
