//! The hold on references after a loss.
//!
//! A salvage drops decisions, and so does a history that no replica has any more. Their references go with
//! them. Only a committee can know which it had approved, so its free references open nothing until it
//! rotates. That is taken for its word that it has reconciled.

use super::committee::KeptEpoch;
use super::{LogIndex, Serial, ShardState, Slot};
use quorate_planted::planted;
use quorate_protocol::{Open, Refusal};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Whose references are held after a loss. Its fields are a stored layout.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(super) struct Reconciling {
    /// The committees whose references are held.
    held: BTreeSet<Slot>,
    /// An earlier proposal was made before the loss, and says nothing of it.
    pub first_proposal: Serial,
    /// An earlier release restored the shard, and no hold of the fleet covers what is proved.
    pub holds_proved: bool,
    /// The log has noted the loss of what the checkpoints up to this entry archived.
    pub lost_through: LogIndex,
}

impl ShardState {
    /// Refuses an open whose reference seems free, while its committee's references are held. Only a leader asks.
    pub(super) fn check_not_lost(&self, open: &Open, slot: Slot) -> Result<(), Refusal> {
        if open.reference.is_none() || !self.holds_references_of(slot) {
            return Ok(());
        }
        let reason = "its shard has lost decisions, and one may have had this reference; check what was \
            paid, and then rotate the committee, as `quorate rotation propose --drill` does";
        Err(Refusal::OnHold { reason: reason.into() })
    }

    /// A fleet that an early release restored is never on hold as a whole. And a committee that its
    /// backup lacked looks new, once anyone has submitted its genesis again.
    fn holds_references_of(&self, slot: Slot) -> bool {
        let (Reconciling { held, holds_proved, .. }, live) =
            (&self.saved.reconciling, self.committee(slot).live());
        held.contains(&slot)
            || !self.has_open_hold() && (self.may_be_lost_fleets(live) || self.may_be_unasked(live))
            || *holds_proved && live.number == 1 && self.has_lost_some()
    }

    /// Whether an early release may have activated this epoch after such a restore. It held nothing, so a rotation
    /// there is no word of a check. The upgrade began a generation, but the log does not say which.
    fn may_be_unasked(&self, live: &KeptEpoch) -> bool {
        self.takes_proofs()
            && !self.saved.reconciling.holds_proved
            && live.ledger_position <= self.saved.recovery.position
            && self.has_lost_some()
    }

    /// Holds the references of each committee whose live epoch is in the ledger up to `position`.
    pub(super) fn hold_references(&mut self, position: u64) {
        let is_older = |slot: &Slot| self.committee(*slot).live().ledger_position <= position;
        let older = Vec::from_iter(self.slots.values().copied().filter(is_older));
        self.saved.reconciling.held.extend(older);
        self.saved.reconciling.first_proposal = self.saved.next_proposal;
    }

    /// The committee has rotated by this proposal. An [edit](super::edits) of its policy is no word of a check.
    pub(super) fn release_references(&mut self, slot: Slot, proposal: Serial) {
        let is_edit = self.live_in(slot).edits_policy(&self.saved.proposals[&proposal].parent)
            && !planted!("edit-lifts-the-hold-on-references");
        let Reconciling { held, first_proposal, .. } = &mut self.saved.reconciling;
        if proposal >= *first_proposal && !is_edit {
            held.remove(&slot);
        }
    }

    /// A proof may bring a committee that the backup lacked.
    pub(super) fn hold_proved(&mut self, slot: Slot) {
        let Reconciling { held, holds_proved, .. } = &mut self.saved.reconciling;
        held.extend(holds_proved.then_some(slot));
    }

    /// See [`Command::HistoryLost`](super::Command::HistoryLost).
    pub(crate) fn lost_through(&self) -> LogIndex {
        self.saved.reconciling.lost_through
    }

    pub(super) fn apply_history_lost(&mut self, through: LogIndex) {
        if through > self.lost_through() {
            self.saved.reconciling.lost_through = through;
            if self.saved.first_reference_at.is_some_and(|first| first <= through) {
                self.hold_references(u64::MAX);
            }
        }
    }
}
