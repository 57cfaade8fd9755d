//! Saving and loading a book, and moving ended items out of memory.

use super::retention::Horizon;
use super::{Decision, FIRST_PROPOSAL, LogIndex, ProposalState, Saved, Settled, ShardState, Slot};
use quorate_protocol::Id;
use quorate_protocol::reply::Outcome;
use quorate_protocol::stored::Unreadable;
use std::borrow::Cow;

/// A decision or a proposal, as the archive records it.
pub(super) enum Item<'a> {
    Decision(Cow<'a, Decision>),
    Proposal(Cow<'a, ProposalState>),
}

pub struct Checkpoint {
    /// See [`ShardState::forgotten_before`].
    pub stamp: u64,
    /// The earliest entry that holds a signature of a decision still in memory.
    pub oldest_needed: Option<LogIndex>,
}

impl ShardState {
    /// Hands the items that memory no longer needs to `archive`, then appends the state to `bytes`.
    ///
    /// This changes the state, so every replica must do it at the same index.
    pub fn checkpoint(
        &mut self,
        settled: Settled,
        bytes: &mut Vec<u8>,
        mut archive: impl FnMut(Slot, &Id, &[u8]),
    ) -> Checkpoint {
        let Saved {
            time_ms,
            generation,
            ledger,
            committees,
            decisions,
            proposals,
            endings,
            recovery,
            ..
        } = &mut self.saved;
        let (now, witnessed) = (*time_ms, ledger.witnessed().length);
        let mut buffer = Vec::new();
        let mut retired = Vec::new();
        let mut horizon = Horizon::default();
        let mut retire = |slot, serial, id: &Id, item: Item<'_>| {
            let submit_by_ms = id.submit_by_ms();
            let opened_ms = match &item {
                Item::Decision(decision) => decision.opened_ms,
                Item::Proposal(_) => submit_by_ms.min(now),
            };
            horizon.include(Horizon { submit_by_ms, opened_ms });
            buffer.clear();
            item.encode(&mut buffer);
            archive(slot, id, &buffer);
            retired.push(serial);
        };
        // An item must stay while its request could be accepted again, or it would run twice. It also
        // stays while it is at the gate, because the archive is read without asking the gate.
        let could_recur = |id: &Id| id.submit_by_ms() > now && id.generation() == *generation;
        let is_gated =
            |serial| recovery.position > witnessed || endings.gates.contains_key(&serial);
        decisions.retain(|decision| {
            if could_recur(&decision.id) || !decision.ended_by(settled) || is_gated(decision.serial)
            {
                return true;
            }
            let pinned = committees[decision.slot as usize].pinned_mut(decision.epoch);
            let keep = pinned.position > witnessed;
            if !keep {
                pinned.holders -= 1;
                retire(
                    decision.slot,
                    decision.serial,
                    &decision.id,
                    Item::Decision(Cow::Borrowed(decision)),
                );
            }
            keep
        });
        proposals.retain(|serial, rotation| {
            let committee = &mut committees[rotation.slot as usize];
            let live = committee.live();
            let keep = rotation.outcome == Outcome::Open
                || could_recur(&rotation.id) && rotation.parent == live.epoch
                || live.position > witnessed
                || is_gated(*serial);
            if !keep {
                committee.rivals.retain(|rival| rival != serial);
                retire(
                    rotation.slot,
                    *serial,
                    &rotation.id,
                    Item::Proposal(Cow::Borrowed(rotation)),
                );
            }
            keep
        });
        // One pass over the table costs less than a visit for each item, and most need no search:
        // they are older than all that stay, or newer than all that left.
        let oldest = decisions.first().map_or(FIRST_PROPOSAL, |decision| decision.serial);
        let left_until =
            retired.iter().copied().rfind(|serial| *serial < FIRST_PROPOSAL).unwrap_or(0);
        self.serials.retain(|_, serial| {
            let is_newer = (left_until + 1..FIRST_PROPOSAL).contains(serial);
            *serial >= oldest && (is_newer || retired.binary_search(serial).is_err())
        });
        committees.iter_mut().for_each(super::Committee::free_unheld_epochs);
        let oldest_needed = decisions.first().map(|decision| decision.opened_at);
        let mut stamp = now;
        if self.saved.ledger.has_marks() {
            self.saved.retention.fresh.get_or_insert_default().include(horizon);
            stamp = self.saved.retention.age_ms;
        }
        self.saved.encode(bytes);
        Checkpoint { stamp, oldest_needed }
    }

    /// Replaces the state by one that [`ShardState::checkpoint`] wrote, in a release whose
    /// [`FORMAT`](super::FORMAT) was `format`.
    pub fn restore(&mut self, format: u8, bytes: &[u8]) -> Result<(), Unreadable> {
        self.saved = Saved::decode(format, bytes)?;
        self.events.clear();
        self.reindex();
        Ok(())
    }
}
