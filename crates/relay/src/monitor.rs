//! The relay's health and metrics. The gate has no network, so these speak for it too.

use crate::deciding::Decider;
use crate::lane::Lane;
use crate::relay::{POISON, Relay};
use crate::sending::Sender;
use quorate_daemons::monitor::{Monitored, Sample};
use quorate_protocol::Reference;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use tokio::time::Instant;

/// What all the vaults' tasks share.
#[derive(Default)]
pub(crate) struct Counts {
    /// The id of the Ethereum node's chain.
    pub chain: AtomicU64,
    pub is_connected: AtomicBool,
    pub follows_inbox: AtomicBool,
    pub signed: AtomicU64,
    pub paid: AtomicU64,
    pub alarms: AtomicU64,
}

/// What the last rounds of one vault's tasks found.
#[derive(Default)]
pub(crate) struct Board {
    cannot_decide: bool,
    cannot_send: bool,
    /// Whether the gate had every epoch, the live policy and every stop.
    is_taught: bool,
    /// Whether no live rule ends with a key of the gate.
    lacks_key: bool,
    /// Why each reference that is tracked has not been signed.
    pub reasons: BTreeMap<Reference, String>,
    /// For each decision that only the gate holds up, since when.
    held_since: Vec<Instant>,
    unmined_since: Option<Instant>,
}

impl Lane {
    pub(crate) fn post_decisions(&self, decider: &mut Decider, has_failed: bool) {
        // A tier's wait is no delay.
        decider.tracked.values_mut().filter(|it| it.waits).for_each(|it| it.ripe_since = None);
        let tracked = decider.tracked.values();
        let reasons = tracked.clone().filter_map(|it| it.reference.clone().zip(it.why.clone()));
        let mut boards = self.relay.boards.lock().expect(POISON);
        let board = boards.entry(self.account.vault).or_default();
        (board.cannot_decide, board.reasons) = (has_failed, reasons.collect());
        board.held_since = tracked.filter_map(|it| it.ripe_since).collect();
    }

    pub(crate) fn post_lessons(&self, is_taught: bool) {
        self.relay.boards.lock().expect(POISON).entry(self.account.vault).or_default().is_taught =
            is_taught;
    }

    pub(crate) fn post_seat(&self, is_seated: bool) {
        self.relay.boards.lock().expect(POISON).entry(self.account.vault).or_default().lacks_key =
            !is_seated;
    }

    pub(crate) fn post_payments(&self, sender: &Sender, has_failed: bool) {
        let mut boards = self.relay.boards.lock().expect(POISON);
        let board = boards.entry(self.account.vault).or_default();
        (board.cannot_send, board.unmined_since) = (has_failed, sender.unmined_since());
    }
}

impl Monitored for Relay {
    const DAEMON: &str = "relay";

    fn trouble(&self) -> Option<&'static str> {
        if !self.counts.is_connected.load(Relaxed) {
            Some("the gate or the Ethereum node does not answer")
        } else if !self.counts.follows_inbox.load(Relaxed) {
            Some("the cluster does not answer")
        } else {
            let boards = self.boards.lock().expect(POISON);
            let has_failed = boards.values().any(|it| it.cannot_decide || it.cannot_send);
            let is_behind = boards.values().any(|it| !it.is_taught);
            let lacks_key = boards.values().any(|it| it.lacks_key);
            lacks_key
                .then_some("a vault's rules name no key that the gate has, and the log says which")
                .or(has_failed.then_some("a vault cannot be served, and the log says why"))
                .or(is_behind.then_some("the gate has not caught up with a vault"))
        }
    }

    fn samples(&self) -> Vec<Sample> {
        let (boards, Counts { signed, paid, alarms, .. }) =
            (self.boards.lock().expect(POISON), &self.counts);
        let age = |oldest: Option<Instant>| oldest.map_or(0, |it| it.elapsed().as_secs());
        let held = boards.values().flat_map(|it| &it.held_since);
        vec![
            ("vaults", "Vaults that the gate has a key for", boards.len() as u64),
            (
                "held",
                "Decisions that everyone before the gate has approved, past their waits and not signed",
                held.clone().count() as u64,
            ),
            (
                "oldest_held_seconds",
                "How long the oldest of those has been held",
                age(held.min().copied()),
            ),
            (
                "oldest_unmined_seconds",
                "How long the oldest signed payment has gone unmined",
                age(boards.values().filter_map(|it| it.unmined_since).min()),
            ),
            ("signed_total", "Payments that the gate has signed", signed.load(Relaxed)),
            ("paid_total", "Payments that have become final", paid.load(Relaxed)),
            ("alarms_total", "Lines of the log that start with ALARM", alarms.load(Relaxed)),
        ]
    }
}
