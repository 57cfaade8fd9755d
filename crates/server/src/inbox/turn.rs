//! The node's one turn to be behind in more committees than a credential's memory holds.
//!
//! Anyone can name a key in any number of committees, and a new stream is behind in them all, so no
//! limit on that could be met. Such streams catch up one after another.
//!
//! Credentials get the turn in the order in which they asked. A holder that keeps the next one waiting
//! for its whole *tenure* loses the turn, and has twice the tenure next time. So a slow reader
//! catches up in the end, and none keeps another out.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::time::Instant;

/// A holder that has stood still for so long loses the turn to a stream that asks for it.
const PATIENCE: Duration = Duration::from_secs(4);
/// The kernel's buffer makes a slow reader seem to stand still. So each loss of the turn doubles
/// the patience, up to this, until a holder has caught up.
const MOST_PATIENCE: Duration = Duration::from_secs(64);
/// A prompt reader catches up with a hundred thousand committees in the first.
const TENURES: [Duration; 2] = [Duration::from_secs(16), Duration::from_secs(256)];
/// A credential that has not asked for so long has left the line. Clients come back within a second.
const ASKS_EVERY: Duration = Duration::from_secs(5);

/// Clones are the same turn.
#[derive(Clone, Default)]
pub(super) struct Turn(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// That of the newest ticket, which is the only good one.
    serial: u64,
    holder: Option<Holder>,
    further_patience: Duration,
    /// Who waits, and when each last asked.
    line: VecDeque<(Claimant, Instant)>,
    /// Since when the first in line has waited for this holder.
    awaited_since: Option<Instant>,
}

struct Holder {
    claimant: Claimant,
    moved_at: Instant,
}

/// One credential, with what its tenure has gained since it last caught up.
#[derive(Clone, Default)]
pub(super) struct Claimant(Arc<Mutex<Duration>>);

impl Claimant {
    fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    fn further_tenure(&self) -> MutexGuard<'_, Duration> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

/// Dropping it frees the turn.
pub(super) struct Ticket {
    turn: Turn,
    serial: u64,
}

impl Turn {
    /// For a stream that last moved at `moved_at`.
    pub fn take(&self, claimant: &Claimant, moved_at: Instant) -> Option<Ticket> {
        let (mut state, now) = (self.lock(), Instant::now());
        if state.holder.is_some() && now >= moved_at + PATIENCE
            || !state.is_next(claimant, now)
            || !state.is_vacated_for(claimant, now)
        {
            return None;
        }
        state.line.pop_front_if(|(first, _)| first.is(claimant));
        (state.serial, state.awaited_since) = (state.serial + 1, None);
        state.holder = Some(Holder { claimant: claimant.clone(), moved_at });
        Some(Ticket { turn: self.clone(), serial: state.serial })
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

impl State {
    /// Puts it in line, unless it holds the turn.
    fn is_next(&mut self, claimant: &Claimant, now: Instant) -> bool {
        self.line.retain(|(_, asked_at)| now < *asked_at + ASKS_EVERY);
        self.awaited_since.take_if(|_| self.line.is_empty());
        match self.line.iter_mut().find(|(it, _)| it.is(claimant)) {
            Some((_, asked_at)) => *asked_at = now,
            None if self.holder.as_ref().is_some_and(|it| it.claimant.is(claimant)) => {}
            None => self.line.push_back((claimant.clone(), now)),
        }
        self.line.front().is_none_or(|(first, _)| first.is(claimant))
    }

    fn is_vacated_for(&mut self, next: &Claimant, now: Instant) -> bool {
        let Some(Holder { claimant, moved_at }) = &self.holder else { return true };
        let patience = PATIENCE + self.further_patience;
        if now >= *moved_at + patience {
            self.further_patience = MOST_PATIENCE.min(2 * patience) - PATIENCE;
            return true;
        }
        let ([first, longest], mut further) = (TENURES, claimant.further_tenure());
        let tenure = first + *further;
        let is_over = !claimant.is(next) && now >= *self.awaited_since.get_or_insert(now) + tenure;
        if is_over {
            *further = longest.min(2 * tenure) - first;
        }
        is_over
    }
}

impl Ticket {
    /// False if the turn has gone to another.
    pub fn renew(&self, moved_at: Instant) -> bool {
        self.while_good(|state| state.holder.iter_mut().for_each(|it| it.moved_at = moved_at))
    }

    pub fn note_caught_up(&self) {
        self.while_good(|state| {
            state.further_patience = Duration::ZERO;
            state.holder.iter().for_each(|it| *it.claimant.further_tenure() = Duration::ZERO);
        });
    }

    fn while_good(&self, change: impl FnOnce(&mut State)) -> bool {
        let mut state = self.turn.lock();
        (state.serial == self.serial).then(|| change(&mut state)).is_some()
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.while_good(|state| state.holder = None);
    }
}
