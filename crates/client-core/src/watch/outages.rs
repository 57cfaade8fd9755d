//! When an inbox stream is out of service, and how long to pause before the next.
//!
//! A node that is cut off from its peers still accepts a stream and sends signs of life, before it ends
//! it. So those prove only that the connection works. Nothing but `caught_up` shows that the reader
//! knows all that is waiting, and nothing else ends an outage or the backing off.

use quorate_protocol::Millis;
use serde::{Deserialize, Serialize};

const FIRST_PAUSE_MS: Millis = 10;
const LONGEST_PAUSE_MS: Millis = 1000;

/// What the reader of an inbox has met. It goes to another node after each `End`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sign {
    /// A batch with no notices.
    #[default]
    Beat,
    /// Notices other than the next two.
    News,
    /// The notice `caught_up`.
    CaughtUp,
    /// The notice `missed`.
    Missed,
    /// The stream has ended, or could not be opened.
    End,
}

impl Sign {
    /// That of a batch, from those of its notices.
    pub fn of_batch(notices: impl IntoIterator<Item = Self>) -> Self {
        let later = |so_far, it| if it == Self::News && so_far != Self::Beat { so_far } else { it };
        notices.into_iter().fold(Self::Beat, later)
    }
}

/// What to tell the caller. It is told again after each timeout, for as long as it lasts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Outage {
    /// Some shard has not said what is waiting. The others may serve, so the stream must go on.
    Behind,
    /// No stream has brought any notice.
    Unserved,
}

impl Outage {
    /// The reason to give for `Behind`.
    pub const BEHIND: &str =
        "the inbox has not caught up, so more may be waiting than it has given";
}

/// The state of one reader, through all of its streams.
///
/// It counts only the time for which the reader has waited, so a slow caller causes no outage.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outages {
    is_caught_up: bool,
    /// Whether the present stream has brought any notice.
    has_served: bool,
    behind_ms: Millis,
    unserved_ms: Millis,
    pause_ms: Millis,
}

impl Outages {
    /// Takes what came after a wait of `waited_ms`, which includes any pause before it.
    pub fn handle(&mut self, sign: Sign, waited_ms: Millis, timeout_ms: Millis) -> Option<Outage> {
        if !self.is_caught_up {
            self.behind_ms = self.behind_ms.saturating_add(waited_ms);
        }
        if !self.has_served {
            self.unserved_ms = self.unserved_ms.saturating_add(waited_ms);
        }
        match sign {
            Sign::CaughtUp => {
                *self = Self { is_caught_up: true, has_served: true, ..Self::default() };
                return None;
            }
            // A long list takes its time. If a shard is away, the node soon beats or ends the stream.
            Sign::News | Sign::Missed => {
                self.is_caught_up &= sign == Sign::News;
                (self.has_served, self.unserved_ms) = (true, 0);
                return None;
            }
            Sign::Beat => {}
            Sign::End => {
                self.is_caught_up = false;
                self.pause_ms =
                    self.pause_ms.saturating_mul(2).clamp(FIRST_PAUSE_MS, LONGEST_PAUSE_MS);
                if !std::mem::take(&mut self.has_served) && self.unserved_ms >= timeout_ms {
                    (self.behind_ms, self.unserved_ms) = (0, 0);
                    return Some(Outage::Unserved);
                }
            }
        }
        let is_due = !self.is_caught_up && self.behind_ms >= timeout_ms.max(1);
        is_due.then(|| {
            self.behind_ms = 0;
            Outage::Behind
        })
    }

    /// The longest to pause after an `End`.
    pub fn pause_ms(&self) -> Millis {
        self.pause_ms
    }
}

#[cfg(test)]
mod tests {
    use super::{Sign::*, *};

    /// Each sign comes after a second, and the timeout is four.
    fn told(signs: &[Sign]) -> Vec<(usize, Outage)> {
        let mut outages = Outages::default();
        let each = signs.iter().map(|it| outages.handle(*it, 1000, 4000));
        each.enumerate().filter_map(|(at, it)| Some((at, it?))).collect()
    }

    #[test]
    fn a_node_that_beats_and_hangs_up_serves_nothing() {
        assert_eq!(told(&[Beat, End].repeat(4)), [(3, Outage::Unserved), (7, Outage::Unserved)]);
    }

    #[test]
    fn a_quiet_day_a_long_list_and_a_failover_are_no_outage() {
        assert_eq!(
            told(&[&[News; 9][..], &[CaughtUp], &[Beat; 9], &[End, End, CaughtUp]].concat()),
            []
        );
    }

    #[test]
    fn a_shard_that_is_away_is_told_though_the_others_serve() {
        assert_eq!(told(&[News, News, News, News, End]), [(4, Outage::Behind)]);
        assert_eq!(told(&[CaughtUp, Missed, Beat, Beat, Beat, Beat]), [(5, Outage::Behind)]);
    }

    #[test]
    fn only_catching_up_ends_the_backing_off() {
        let mut outages = Outages::default();
        let mut pause_after = |signs: &[Sign]| {
            signs.iter().for_each(|it| _ = outages.handle(*it, 1, 4000));
            outages.pause_ms()
        };
        assert_eq!(pause_after(&[Beat, News, End].repeat(8)), LONGEST_PAUSE_MS);
        assert_eq!(pause_after(&[CaughtUp, End]), FIRST_PAUSE_MS);
    }

    #[test]
    fn the_last_of_caught_up_and_missed_speaks_for_its_batch() {
        assert_eq!(Sign::of_batch([CaughtUp, Missed, News]), Missed);
        assert_eq!(Sign::of_batch([News, Missed, CaughtUp, News]), CaughtUp);
    }
}
