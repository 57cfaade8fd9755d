//! Saving and loading a book, and moving ended items out of memory.

use super::{Book, Decision, FIRST_PROPOSAL, LogIndex, Rotation, Slot, State};
use crate::reply::Outcome;
use crate::{Id, Millis};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

/// A decision or a proposal, as the archive records it.
#[derive(Serialize, Deserialize)]
pub(super) enum Item<'a> {
    Decision(Cow<'a, Decision>),
    Proposal(Cow<'a, Rotation>),
}

pub struct Checkpoint {
    pub time_ms: Millis,
    /// The earliest entry that holds a signature of a decision still in memory.
    pub oldest_needed: Option<LogIndex>,
}

#[derive(Debug, thiserror::Error)]
#[error("a checkpoint cannot be read: {0}")]
pub struct BadCheckpoint(#[from] postcard::Error);

impl Book {
    /// Hands the items that memory no longer needs to `archive`, then appends the state to `bytes`.
    ///
    /// This changes the state, so every replica must do it at the same index.
    pub fn checkpoint(
        &mut self,
        bytes: &mut Vec<u8>,
        mut archive: impl FnMut(Slot, &Id, &[u8]),
    ) -> Checkpoint {
        let State { time_ms, ledger, committees, decisions, proposals, .. } = &mut self.state;
        let (now, witnessed) = (*time_ms, ledger.witnessed().length);
        let mut buffer = Vec::new();
        let mut retired = Vec::new();
        let mut retire = |slot, serial, id: &Id, item: Item<'_>| {
            buffer.clear();
            encode(&item, &mut buffer);
            archive(slot, id, &buffer);
            retired.push(serial);
        };
        // An item must stay while its request could be accepted again, or it would run twice. It also
        // stays while its epoch is at the gate, because the archive is read without asking the gate.
        decisions.retain(|decision| {
            if decision.outcome == Outcome::Open || decision.id.submit_by_ms() > now {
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
            let could_recur = rotation.id.submit_by_ms() > now && rotation.parent == live.epoch;
            let keep =
                rotation.outcome == Outcome::Open || could_recur || live.position > witnessed;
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
        encode(&self.state, bytes);
        Checkpoint { time_ms: now, oldest_needed }
    }

    /// Replaces the state by one that [`Book::checkpoint`] wrote.
    pub fn restore(&mut self, bytes: &[u8]) -> Result<(), BadCheckpoint> {
        self.state = postcard::from_bytes(bytes)?;
        self.events.clear();
        self.reindex();
        Ok(())
    }
}

fn encode(value: &impl Serialize, to: &mut Vec<u8>) {
    *to = postcard::to_extend(value, std::mem::take(to)).expect("a book serialises");
}
