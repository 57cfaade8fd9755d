//! The node's one turn to be behind in more committees than a credential's memory holds.
//!
//! Anyone can name a key in any number of committees, and a new stream is behind in them all, so no
//! limit on that could be met. Such streams catch up one after another.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::time::Instant;

/// A holder that has stood still for so long loses the turn to a stream that asks for it.
const PATIENCE: Duration = Duration::from_secs(4);
/// The kernel's buffer makes a slow reader seem to stand still. So each loss of the turn doubles
/// the patience, up to this, until a holder has caught up.
const MOST_PATIENCE: Duration = Duration::from_secs(64);

/// Clones are the same turn.
#[derive(Clone, Default)]
pub(super) struct Turn(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// That of the newest ticket, which is the only good one.
    serial: u64,
    /// When the holder last moved, if there is one.
    moved_at: Option<Instant>,
    further_patience: Duration,
}

/// Dropping it frees the turn.
pub(super) struct Ticket {
    turn: Turn,
    serial: u64,
}

impl Turn {
    /// For a stream that last moved at `moved_at`.
    pub fn take(&self, moved_at: Instant) -> Option<Ticket> {
        let (mut state, now) = (self.lock(), Instant::now());
        if let Some(holder_moved_at) = state.moved_at {
            let patience = PATIENCE + state.further_patience;
            if now < holder_moved_at + patience || now >= moved_at + PATIENCE {
                return None;
            }
            state.further_patience = MOST_PATIENCE.min(2 * patience) - PATIENCE;
        }
        state.serial += 1;
        state.moved_at = Some(moved_at);
        Some(Ticket { turn: self.clone(), serial: state.serial })
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

impl Ticket {
    /// False if the turn has gone to another.
    pub fn renew(&self, moved_at: Instant) -> bool {
        self.while_good(|state| state.moved_at = Some(moved_at))
    }

    pub fn note_caught_up(&self) {
        self.while_good(|state| state.further_patience = Duration::ZERO);
    }

    fn while_good(&self, change: impl FnOnce(&mut State)) -> bool {
        let mut state = self.turn.lock();
        (state.serial == self.serial).then(|| change(&mut state)).is_some()
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.while_good(|state| state.moved_at = None);
    }
}
