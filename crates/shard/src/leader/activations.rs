//! When a leader has rotations [sealed](crate::state::ShardState::next_seal), and when it activates them.
//!
//! A sealed rotation has passed, but takes effect only once the fleet has stored it, so that opens and reads need
//! not wait for the witnesses. That costs the rotation's own voters one more round, so an idle shard does without.
//!
//! The *active mark* tells the witnesses how much of the ledger is in force. It leaves for them as soon as the
//! activation is logged, and not once that is committed. A fallback read may show the new epoch from then on. That
//! is safe since every later request has its barrier behind that entry, and any later leader activates all sealed
//! rotations.

use crate::state::{Clocks, Draft, ShardState};
use crate::{Context, Output, Pending};
use quorate_planted::planted;
use quorate_protocol::{ShardId, Unknown};
use std::collections::BTreeMap;

/// Each open, and each read of an epoch, adds this much credit, which time uses up. So a shard is busy
/// after over thirty of them at once, or with over ten a second.
const CREDIT_MS: u64 = 100;
const BUSY_CREDIT_MS: u64 = 30 * CREDIT_MS;
const MOST_CREDIT_MS: u64 = 2 * BUSY_CREDIT_MS;
/// An entry between two beats costs each replica a sync, so only rare activations get one. Each adds this
/// much debt, which time pays off. They are rare while they are up to four at once, or one a second.
const DEBT_MS: u64 = 1000;
const RARE_DEBT_MS: u64 = 3 * DEBT_MS;
const MOST_DEBT_MS: u64 = 2 * RARE_DEBT_MS;

#[derive(Default)]
pub(super) struct Activations {
    credit_until: u64,
    debt_until: u64,
    /// The length of the ledger that a majority of the fleet has stored.
    stored: u64,
    /// The length of the ledger up to which an activation is in the log.
    logged: u64,
    /// A sealed rotation lies between `logged` and `stored`, so an activation should be logged.
    is_due: bool,
    /// Requests about the proposals of a committee with a sealed rotation, by that rotation's position in the
    /// ledger.
    parked: BTreeMap<u64, Vec<(Pending, Clocks)>>,
}

impl Activations {
    /// Notes requests that a new epoch at the gate would hold up.
    pub fn count_bystanders(&mut self, now: u64, count: usize) {
        let credit_until = self.credit_until.max(now) + count as u64 * CREDIT_MS;
        self.credit_until = credit_until.min(now + MOST_CREDIT_MS);
    }

    pub fn note_stored(&mut self, length: u64) {
        self.stored = self.stored.max(length);
    }

    pub fn review(&mut self, state: &ShardState) {
        self.is_due = state.next_seal(self.logged).is_some_and(|at| at <= self.stored);
    }

    pub fn is_due(&self) -> bool {
        self.is_due
    }

    /// Whether an activation is due, and should not wait for the node's next beat.
    pub fn is_urgent(&self, now: u64) -> bool {
        self.is_due && self.debt_until <= now + RARE_DEBT_MS
    }

    /// Completes an entry whose requests have been prepared.
    pub fn add_to(&mut self, draft: &mut Draft, cx: &Context<'_>, state: &ShardState) {
        let now = cx.clock();
        self.count_bystanders(now, draft.opens());
        let is_busy = self.credit_until > now + BUSY_CREDIT_MS || cx.settings.always_seals;
        if is_busy && state.can_seal() {
            draft.allow_seals();
        }
        if self.is_due {
            draft.activate(self.stored);
        }
    }

    /// Notes that the entry which `add_to` completed is in the log.
    pub fn note_logged(&mut self, now: u64) {
        if std::mem::take(&mut self.is_due) {
            self.logged = self.stored;
            self.debt_until = (self.debt_until.max(now) + DEBT_MS).min(now + MOST_DEBT_MS);
        }
    }

    /// The length up to which the witnesses may take every seal for active.
    pub fn logged(&self) -> u64 {
        if planted!("seal-is-marked-before-it-is-active") { u64::MAX } else { self.logged }
    }

    pub fn park(&mut self, position: u64, pending: Pending, clocks: Clocks) {
        self.parked.entry(position).or_default().push((pending, clocks));
    }

    pub fn parked(&self) -> usize {
        self.parked.values().map(Vec::len).sum()
    }

    /// Takes the parked requests whose rotations have been activated, and which can so be answered.
    pub fn take_woken(&mut self, state: &ShardState) -> Vec<(Pending, Clocks)> {
        let is_over = |at: &u64, _: &mut _| !state.has_seal_at(*at);
        self.parked.extract_if(.., is_over).flat_map(|(_, all)| all).collect()
    }

    pub fn expire(&mut self, shard: ShardId, now: u64, out: &mut Output) {
        for all in self.parked.values_mut() {
            for (late, _) in all.extract_if(.., |(it, _)| it.caller.until <= now) {
                out.give_up(late.caller, Unknown::WaitingForWitnesses { shard });
            }
        }
    }

    /// Leaves what waits to the next leader. Some of it has taken effect.
    pub fn give_back(self, out: &mut Output) {
        for (mut pending, _) in self.parked.into_values().flatten() {
            pending.caller.in_doubt = true;
            out.returned.push(pending.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_rare_activations_are_urgent() {
        let urgent_of_ten = |apart_ms| {
            let mut activations = Activations::default();
            let is_urgent = |nth: &u64| {
                activations.is_due = true;
                let is_urgent = activations.is_urgent(nth * apart_ms);
                activations.note_logged(nth * apart_ms);
                is_urgent
            };
            (0..10).filter(is_urgent).count()
        };
        assert_eq!([0, 100, 1000].map(urgent_of_ten), [4, 4, 10]);
    }
}
