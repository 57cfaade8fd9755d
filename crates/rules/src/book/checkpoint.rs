//! Saving and loading a book, and moving ended items out of memory.

use super::{Book, Decision, LogIndex, Rotation, Slot, State};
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
        let mut retire = |slot, id: &Id, item: Item<'_>| {
            buffer.clear();
            encode(&item, &mut buffer);
            archive(slot, id, &buffer);
            self.serials.remove(id);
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
                retire(decision.slot, &decision.id, Item::Decision(Cow::Borrowed(decision)));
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
                retire(rotation.slot, &rotation.id, Item::Proposal(Cow::Borrowed(rotation)));
            }
            keep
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
