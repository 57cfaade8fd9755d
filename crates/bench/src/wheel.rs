//! A timer wheel with a slot for each millisecond. Timers cannot be cancelled.

use crate::{MILLISECOND, Micros};

/// One turn covers most vote delays. A later timer waits in its slot for further turns.
const SLOTS: u64 = 4096;

pub struct Wheel<T> {
    slots: Vec<Vec<(Micros, T)>>,
    /// The first millisecond whose slot has not been emptied.
    hand: u64,
}

impl<T> Wheel<T> {
    pub fn new() -> Self {
        Self { slots: (0..SLOTS).map(|_| Vec::new()).collect(), hand: 0 }
    }

    pub fn insert(&mut self, due: Micros, timer: T) {
        let tick = due.div_ceil(MILLISECOND).max(self.hand);
        self.slots[(tick % SLOTS) as usize].push((due, timer));
    }

    /// The timers of every tick up to `now`, each with the time it was due. None is early.
    pub fn take_due(&mut self, now: Micros) -> Vec<(Micros, T)> {
        let mut due = Vec::new();
        while self.hand * MILLISECOND <= now {
            let tick = self.hand * MILLISECOND;
            let slot = &mut self.slots[(self.hand % SLOTS) as usize];
            due.extend(slot.extract_if(.., |(due, _)| *due <= tick));
            self.hand += 1;
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timers_fire_on_the_first_tick_after_they_are_due() {
        let mut wheel = Wheel::new();
        let next_turn = (SLOTS + 2) * MILLISECOND;
        wheel.insert(1500, "soon");
        wheel.insert(next_turn, "next turn");
        assert_eq!(wheel.take_due(1999), []);
        assert_eq!(wheel.take_due(2000), [(1500, "soon")]);
        wheel.insert(10, "overdue");
        assert_eq!(wheel.take_due(next_turn - 1), [(10, "overdue")]);
        assert_eq!(wheel.take_due(next_turn), [(next_turn, "next turn")]);
    }
}
