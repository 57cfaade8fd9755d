//! Which endings must be witnessed before anyone hears of them.
//!
//! A shard cannot tell a power cut from a rollback of most of its disks. After either, a decision
//! that its log shows as open may have ended in a part that is gone, and it must not now end otherwise.
//!
//! Approval and rejection need no help: the same members would have to sign both ways. But nothing
//! that members sign rules out both a withdrawal and an approval, or an expiry and an approval. So
//! those endings wait at the gate for a [mark](quorate_protocol::ledger::Record::Mark). A log that later lacks
//! a witnessed mark is known to have lost data. Proposals are few, so all their endings wait.
//!
//! A busy shard has an expiry every few milliseconds, and every node stores every mark. So a mark
//! can carry a *lease*: decisions due before its end expire with no mark of their own, and a recovery
//! interrupts those of them that it finds open.
//!
//! A shard takes each lease *ahead*, at a *moment* that all shards share, so the witnesses store the marks of all
//! shards with one sync. A lease outlasts the next moment, which gives the next lease time to pass the gate. So an
//! expiry seldom waits at all. Every expiry is also followed by a lease, since a copy of the fleet that was made just
//! before it would otherwise have the same ledger.

use super::{Serial, ShardState};
use quorate_planted::planted;
use quorate_protocol::Millis;
use quorate_protocol::ledger::Record;
use quorate_protocol::reply::Outcome;
use std::collections::BTreeMap;

/// A restart ends the decisions that are due within the lease, and may do so only this much early.
pub(crate) const LEASE_MS: Millis = 1000;
/// The moments are the multiples of this.
pub(crate) const LEASES_APART_MS: Millis = 750;

#[derive(Default, Clone)]
pub(super) struct Endings {
    /// The ledger position that each ending waits for, until the log marks that as witnessed.
    pub gates: BTreeMap<Serial, u64>,
    pub leased_until_ms: Millis,
    pub lease_position: u64,
    /// A decision has expired since the last mark. Before leases were taken ahead, only one outside the lease counted.
    pub wants_lease: bool,
}

impl ShardState {
    /// The ledger position that reveals how an item ended. It is 0 for most.
    pub(super) fn gate_of(&self, serial: Serial) -> u64 {
        self.saved.endings.gates.get(&serial).copied().unwrap_or(0)
    }

    /// Returns the position that the ending waits for.
    pub(super) fn gate_decision(
        &mut self,
        serial: Serial,
        deadline_ms: Millis,
        outcome: Outcome,
    ) -> u64 {
        let has_passed = deadline_ms <= self.saved.lease_passed_until_ms;
        self.saved.endings.wants_lease |= outcome == Outcome::Expired
            && self.rules().leases_ahead()
            && !planted!("leased-expiry-leaves-no-trace");
        let (ledger, endings) = (&mut self.saved.ledger, &mut self.saved.endings);
        if !ledger.has_marks() {
            return 0;
        }
        // Within a lease, one term may expire a decision in a tail that is never committed, while
        // the next approves it. A rollback would bring that tail back. So each term shows itself first.
        let position = match (outcome, deadline_ms <= endings.leased_until_ms) {
            (Outcome::Expired, true) if has_passed => ledger.owe_mark_of_term(),
            (Outcome::Expired, true) => ledger.owe_mark_of_term().max(endings.lease_position),
            (Outcome::Expired, false) if planted!("expiry-is-not-witnessed") => return 0,
            (Outcome::Expired, false) => {
                endings.wants_lease = true;
                ledger.owe_mark()
            }
            (Outcome::Withdrawn, _) if planted!("withdrawal-is-not-witnessed") => return 0,
            (Outcome::Withdrawn, _) => ledger.owe_mark(),
            (_, true) => ledger.owe_mark_of_term(),
            (_, false) => return 0,
        };
        if position > ledger.witnessed().length {
            endings.gates.insert(serial, position);
        }
        position
    }

    /// A winner and its stale rivals need no mark, because they wait for the new epoch.
    pub(super) fn gate_proposal(&mut self, serial: Serial, outcome: Outcome) {
        if self.saved.ledger.has_marks() && !matches!(outcome, Outcome::Executed | Outcome::Stale) {
            self.saved.endings.gates.insert(serial, self.saved.ledger.owe_mark());
        }
    }

    /// Appends a mark to the ledger. Before leases were taken ahead, it had one if an expiry followed close on the last.
    pub(super) fn apply_mark(&mut self, lease_ms: Millis) {
        let may_lease = !self.rules().leases_ahead();
        let (now, endings) = (self.saved.time_ms, &mut self.saved.endings);
        let position = self.saved.ledger.mark();
        if std::mem::take(&mut endings.wants_lease) && may_lease {
            let is_frequent = now < endings.leased_until_ms + lease_ms;
            let until_ms = now + if is_frequent { lease_ms } else { 0 };
            endings.leased_until_ms = endings.leased_until_ms.max(until_ms);
            endings.lease_position = position;
        }
    }

    /// The moment at which the next lease is due, given that the first `witnessed` records are.
    ///
    /// One lease at a time is on its way. Approvals within a lease wait for the first mark of their term, and must not
    /// need the fleet. So no lease is due until that mark is witnessed.
    pub(crate) fn next_lease_ms(&self, witnessed: u64) -> Option<Millis> {
        let (ledger, endings) = (&self.saved.ledger, &self.saved.endings);
        let may_lease = self.rules().leases_ahead()
            && ledger.mark_of_term().max(endings.lease_position) <= witnessed;
        let wanted_ms = if endings.wants_lease { 0 } else { self.next_deadline()? };
        let to_cover_ms = wanted_ms.max(endings.leased_until_ms + 1);
        may_lease.then(|| to_cover_ms.saturating_sub(LEASE_MS).next_multiple_of(LEASES_APART_MS))
    }

    /// Whether an expiry has yet to leave a record behind it, and no lease can be that since the term has no mark.
    pub(crate) fn expiry_awaits_mark_of_term(&self) -> bool {
        self.saved.endings.wants_lease && self.saved.ledger.lacks_mark_of_term()
    }

    /// Whether a lease may be due within a second or two of this time.
    pub(crate) fn leases_soon_after(&self, now_ms: Millis) -> bool {
        let is_near = |deadline_ms| deadline_ms <= now_ms + 3 * LEASE_MS;
        self.saved.endings.wants_lease || self.next_deadline().is_some_and(is_near)
    }

    pub(super) fn apply_lease(&mut self, until_ms: Millis) {
        let saved = &mut self.saved;
        let until_ms = until_ms.min(saved.time_ms + LEASE_MS);
        let endings = &mut saved.endings;
        if planted!("lease-counts-before-it-is-witnessed") {
            saved.lease_passed_until_ms = until_ms;
        } else if endings.lease_position <= saved.ledger.witnessed().length {
            saved.lease_passed_until_ms = endings.leased_until_ms;
        }
        endings.leased_until_ms = endings.leased_until_ms.max(until_ms);
        (endings.lease_position, endings.wants_lease) = (saved.ledger.mark(), false);
    }

    /// Whether anything may wait for a record after the first `length`. Nothing does for hashes of outcomes, or for a
    /// lease that no expiry has needed yet.
    pub fn awaits_records_after(&self, length: u64) -> bool {
        let Endings { gates, lease_position, .. } = &self.saved.endings;
        let ledger = &self.saved.ledger;
        let positions = length.max(ledger.witnessed().length) + 1..=ledger.head().length;
        let is_early = |(at, record): (u64, &Record)| {
            self.rules().leases_ahead()
                && matches!(
                    (record, at == *lease_position),
                    (Record::Outcomes(_), _) | (Record::Ticks(_), true)
                )
        };
        !positions.is_empty()
            && (!positions.clone().zip(ledger.records_after(length)).all(is_early)
                || gates.values().any(|it| positions.contains(it)))
    }

    pub(super) fn forget_passed_gates(&mut self) {
        let witnessed = self.saved.ledger.witnessed().length;
        self.saved.endings.gates.retain(|_, position| *position > witnessed);
    }
}
