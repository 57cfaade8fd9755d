//! When a busy feed asks for its next pages.
//!
//! A page costs a node three wake-ups, a write and a cold start of its signer, whatever it holds. A feed
//! that asked again at once would get a page from each shard at each commit, with a few outcomes in each.
//! So a busy one asks all shards together, once a *round*. See `journal/speed/fewer-writes.md`.

use std::time::Duration;
use tokio::time::Instant;

/// Three of a busy node's commits.
const ROUND: Duration = Duration::from_millis(6);
/// A round with so many outcomes is busy. That is over 10,000 a second.
const BUSY_OUTCOMES: usize = 64;

pub(crate) struct Rounds {
    ends: Instant,
    outcomes: usize,
    was_busy: bool,
}

impl Rounds {
    pub fn new(now: Instant) -> Self {
        Self { ends: now, outcomes: 0, was_busy: false }
    }

    /// Counts a page. If its shard has no more, it may rest until the time that this returns.
    pub fn handle_page(&mut self, now: Instant, outcomes: usize) -> Option<Instant> {
        if now >= self.ends + ROUND {
            *self = Self::new(now);
        }
        if now >= self.ends {
            self.was_busy = std::mem::take(&mut self.outcomes) >= BUSY_OUTCOMES;
            self.ends += ROUND;
        }
        self.outcomes += outcomes;
        // A large page is cheap enough, and after a rest the next might overflow.
        (self.was_busy && outcomes < BUSY_OUTCOMES).then_some(self.ends)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each page is its time in milliseconds and its outcomes. Gives the times to which they rest.
    fn rests<const N: usize>(pages: [(u64, usize); N]) -> [Option<u128>; N] {
        let start = Instant::now();
        let mut rounds = Rounds::new(start);
        pages.map(|(ms, outcomes)| {
            let until = rounds.handle_page(start + Duration::from_millis(ms), outcomes);
            until.map(|it| (it - start).as_millis())
        })
    }

    #[test]
    fn after_a_busy_round_the_shards_with_small_pages_rest_until_the_same_instant() {
        assert_eq!(
            rests([(0, 100), (5, 28), (13, 1), (17, 128), (23, 9), (25, 9)]),
            [None, None, Some(24), None, Some(24), Some(36)]
        );
    }

    #[test]
    fn nothing_rests_after_a_light_round_or_a_pause() {
        assert_eq!(rests([(0, 127), (12, 127), (24, 1)]), [None; 3]);
        assert_eq!(rests([(0, 256), (24, 1), (25, 1)]), [None; 3]);
    }
}
