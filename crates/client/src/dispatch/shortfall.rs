//! Whether a shard takes fewer opens than this client offers it.
//!
//! Opens wait through an outage, a stall or a burst, since there will be room for them afterwards. If the
//! shard answers and the opens that wait for it still grow in number, most will never have their turn.
//! Their callers are then told so, while they can still do something else.
//!
//! Opens also fall behind while the client's own window regrows after failures, which takes seconds if the
//! shard is far away. That says nothing of the shard's room.

use super::TICK;

/// Ticks in a period, over which offers and answers are compared.
pub(super) const PERIOD_TICKS: u64 = (500 / TICK.as_millis()) as u64;
/// The periods in a row that make an overload. A node's own stalls end sooner.
const LASTING: u32 = 3;

#[derive(Default)]
pub(super) struct Shortfall {
    period: Period,
    /// The periods in a row in which the opens fell behind.
    behind: u32,
}

#[derive(Default)]
struct Period {
    offered: usize,
    answered: usize,
    /// The shard or its node has answered something, if only that it is full.
    has_served: bool,
    has_shed: bool,
    /// An open has had to wait for a window.
    has_held: bool,
    has_refused: bool,
}

impl Shortfall {
    pub fn note_offered(&mut self) {
        self.period.offered += 1;
    }

    pub fn note_answered(&mut self) {
        self.period.answered += 1;
    }

    pub fn note_served(&mut self) {
        self.period.has_served = true;
    }

    pub fn note_shed(&mut self) {
        self.period.has_shed = true;
    }

    pub fn note_held(&mut self) {
        self.period.has_held = true;
    }

    /// Whether an open that has found no room is given up.
    pub fn refuses(&mut self) -> bool {
        self.period.has_refused |= self.lasts();
        self.lasts()
    }

    pub fn lasts(&self) -> bool {
        self.behind >= LASTING
    }

    /// Returns whether the shard served in it. A period in which it did not says nothing of its room.
    pub fn end_period(&mut self, has_regrown: bool) -> bool {
        let Period { offered, answered, has_served, has_shed, has_held, has_refused } =
            std::mem::take(&mut self.period);
        if has_served {
            let was_full = has_shed || has_held && !has_regrown;
            let is_behind = was_full && offered > answered || has_refused;
            self.behind = if is_behind { self.behind.saturating_add(1) } else { 0 };
        }
        has_served
    }
}
