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

use super::{Serial, ShardState};
use quorate_planted::planted;
use quorate_protocol::Millis;
use quorate_protocol::reply::Outcome;
use std::collections::BTreeMap;

#[derive(Default, Clone)]
pub(super) struct Endings {
    /// The ledger position that each ending waits for, until the log marks that as witnessed.
    pub gates: BTreeMap<Serial, u64>,
    pub leased_until_ms: Millis,
    pub lease_position: u64,
    /// A decision has expired outside the lease.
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
        let (ledger, endings) = (&mut self.saved.ledger, &mut self.saved.endings);
        if !ledger.has_marks() {
            return 0;
        }
        // Within a lease, one term may expire a decision in a tail that is never committed, while
        // the next approves it. A rollback would bring that tail back. So each term shows itself first.
        let position = match (outcome, deadline_ms <= endings.leased_until_ms) {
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

    /// Appends a mark to the ledger. Only an expiry that follows close on the last takes a lease, so a quiet shard has
    /// none.
    pub(super) fn apply_mark(&mut self, lease_ms: Millis) {
        let (now, endings) = (self.saved.time_ms, &mut self.saved.endings);
        let position = self.saved.ledger.mark();
        if std::mem::take(&mut endings.wants_lease) {
            let is_frequent = now < endings.leased_until_ms + lease_ms;
            let until_ms = now + if is_frequent { lease_ms } else { 0 };
            endings.leased_until_ms = endings.leased_until_ms.max(until_ms);
            endings.lease_position = position;
        }
    }

    pub(super) fn forget_passed_gates(&mut self) {
        let witnessed = self.saved.ledger.witnessed().length;
        self.saved.endings.gates.retain(|_, position| *position > witnessed);
    }
}
