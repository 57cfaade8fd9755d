//! Whether a node is getting anywhere with what one stream has asked of it.
//!
//! Time here is counted in ticks, so a client that was itself stalled blames no node for it.

use super::TICK;

/// Ticks after which a stream with nothing to do is closed. A node would close it after 60 s.
const IDLE_TICKS: u32 = (30_000 / TICK.as_millis()) as u32;
/// Patience is multiplied by this until there is a round trip to go by, and before a stream is closed.
const BENEFIT_OF_DOUBT: u32 = 3;
/// Ticks for which a long answer counts as arriving after its last piece. A full link loses packets.
const PIECE_TICKS: u32 = (2000 / TICK.as_millis()) as u32;
const MOST_DOUBLINGS: u32 = 4;
/// How much of a quicker round trip is believed. A slower one is believed at once.
const SMOOTHING: f32 = 0.125;
/// How much of a slow moment is forgotten in each tick in which the node is heard unasked, or owes nothing.
const FADING: f32 = 0.02;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Condition {
    Fine,
    /// Paused, or cut off from this client.
    Silent,
    /// Silent for so long that a new stream has a better chance.
    Gone,
    /// Alive, but perhaps cut off from its peers. Its shards should answer within `limit` ticks.
    Fruitless {
        limit: u32,
    },
    Idle,
}

/// What the node has yet to answer.
#[derive(Clone, Copy)]
pub(super) struct Owed {
    pub any: bool,
    /// Something that needs a shard, and does not ask to wait.
    pub prompt: bool,
}

#[derive(Default)]
pub(super) struct Vigil {
    /// Ticks, with requests unanswered, since the node sent anything.
    silent: u32,
    /// Ticks, with prompt jobs out, since the node got an answer from any shard.
    fruitless: u32,
    idle: u32,
    /// Ticks until a long answer no longer counts as arriving.
    downloading: u32,
    /// Ticks since a sign of life was asked for.
    probed: Option<u32>,
    /// The tag of the one prompt job that is being timed, and its age.
    timed: Option<(usize, u32)>,
    /// The ticks that the node takes to answer, and that its shards do.
    to_node: RoundTrip,
    to_shard: RoundTrip,
    /// The least that `to_node` has been.
    nearest: Option<f32>,
}

#[derive(Default, Clone, Copy)]
struct RoundTrip(Option<f32>);

impl RoundTrip {
    fn add(&mut self, ticks: u32) {
        let ticks = ticks as f32;
        self.0 = Some(self.0.map_or(ticks, |old| ticks.max(old + SMOOTHING * (ticks - old))));
    }

    fn limit(self, patience: u32) -> u32 {
        let unmeasured = patience.saturating_mul(BENEFIT_OF_DOUBT);
        self.0.map_or(unmeasured, |ticks| patience.saturating_add((2.0 * ticks) as u32))
    }
}

impl Vigil {
    pub fn note_sent(&mut self, tag: usize, is_prompt: bool) {
        self.idle = 0;
        if is_prompt {
            self.timed.get_or_insert((tag, 0));
        }
    }

    pub fn note_answered(&mut self, tag: usize) {
        if let Some((_, age)) = self.timed.take_if(|(timed, _)| *timed == tag) {
            self.to_shard.add(age);
            // The node is no farther than its shards.
            if self.to_node.0.is_some_and(|ticks| ticks > age as f32) {
                self.to_node.add(age);
            }
        }
    }

    pub fn note_heard(&mut self) {
        match (self.to_node.0, self.probed.take()) {
            // Connecting takes two round trips at least.
            (None, _) => self.to_node.add(self.silent / 2),
            (_, Some(age)) => self.to_node.add(age),
            // A busy stream is never probed, and one that only waits times nothing either.
            (Some(_), None) if self.silent > 0 => self.fade(),
            _ => {}
        }
        self.nearest = self.nearest.into_iter().chain(self.to_node.0).reduce(f32::min);
        self.silent = 0;
    }

    fn fade(&mut self) {
        if let Some((ticks, nearest)) = self.to_node.0.as_mut().zip(self.nearest) {
            *ticks -= FADING * (*ticks - nearest);
        }
    }

    /// Whether the node has been heard, and has not fallen silent since.
    pub fn is_answering(&self, patience: u32) -> bool {
        self.to_node.0.is_some() && self.silent <= self.to_node.limit(patience)
    }

    /// Part of a batch has come.
    pub fn note_piece(&mut self) {
        if self.is_downloading() {
            self.to_node.add(self.silent);
        }
        (self.silent, self.fruitless, self.downloading) = (0, 0, PIECE_TICKS);
    }

    pub fn is_downloading(&self) -> bool {
        self.downloading > 0
    }

    pub fn note_progress(&mut self) {
        self.fruitless = 0;
    }

    /// Whether to send an empty batch now.
    pub fn wants_probe(&mut self, patience: u32) -> bool {
        let is_due = self.probed.is_none() && self.silent >= (patience / 2).max(1);
        if is_due {
            self.probed = Some(0);
        }
        is_due
    }

    /// `patience` is in ticks. `stalls` gives the fewest times that any job out has stalled.
    pub fn tick(
        &mut self,
        patience: u32,
        owed: Owed,
        stalls: impl Fn() -> Option<u32>,
    ) -> Condition {
        let count = |ticks: u32, running: bool| if running { ticks.saturating_add(1) } else { 0 };
        self.silent = count(self.silent, owed.any || self.to_node.0.is_none());
        self.fruitless = count(self.fruitless, owed.prompt);
        self.idle = count(self.idle, !owed.any);
        self.downloading = self.downloading.saturating_sub(1);
        if !owed.any {
            self.fade();
        }
        let ages = self.probed.iter_mut().chain(self.timed.iter_mut().map(|(_, age)| age));
        ages.for_each(|age| *age = age.saturating_add(1));

        let limit = self.to_node.limit(patience);
        if self.silent > limit {
            // Jobs that stall wherever they go may be large. They get ever longer.
            let doublings = stalls().unwrap_or(0).saturating_sub(1).clamp(1, MOST_DOUBLINGS);
            if self.silent > limit.saturating_mul(BENEFIT_OF_DOUBT << doublings) {
                return Condition::Gone;
            }
            return Condition::Silent;
        }
        let limit = self.to_shard.limit(patience).max(limit);
        if self.fruitless > limit {
            Condition::Fruitless { limit }
        } else if self.idle > IDLE_TICKS {
            Condition::Idle
        } else {
            Condition::Fine
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: u32 = 10;
    const WAITING: Owed = Owed { any: true, prompt: false };

    /// The ticks after which a node that answers each probe in `round_trip` is first doubted.
    fn first_alarm(vigil: &mut Vigil, round_trip: u32) -> Option<u32> {
        let mut answer_at = None;
        (1..1000).find(|&tick| {
            if answer_at == Some(tick) {
                vigil.note_heard();
            }
            let condition = vigil.tick(PATIENCE, WAITING, || Some(0));
            if vigil.wants_probe(PATIENCE) {
                answer_at = Some(tick + 1 + round_trip);
            }
            condition != Condition::Fine
        })
    }

    fn connected(round_trip: u32) -> Vigil {
        let mut vigil = Vigil::default();
        for _ in 0..2 * round_trip {
            assert_eq!(vigil.tick(PATIENCE, WAITING, || None), Condition::Fine);
        }
        vigil.note_heard();
        vigil
    }

    #[test]
    fn a_near_node_that_falls_silent_is_left_within_a_quarter_second() {
        let mut vigil = connected(0);
        assert_eq!(first_alarm(&mut vigil, 0), None);
        vigil.note_heard();
        assert!(first_alarm(&mut vigil, 9999).unwrap() * TICK <= TICK * 12);
    }

    #[test]
    fn a_stream_of_waiting_reads_forgets_a_slow_moment_but_not_its_distance() {
        for (round_trip, expected) in [(0, 11), (15, 41)] {
            let mut vigil = connected(round_trip);
            for _ in 0..25 {
                vigil.tick(PATIENCE, WAITING, || Some(0));
                vigil.wants_probe(PATIENCE);
            }
            for _ in 0..250 {
                vigil.note_heard();
                vigil.tick(PATIENCE, WAITING, || Some(0));
            }
            vigil.note_heard();
            assert_eq!(first_alarm(&mut vigil, 9999), Some(expected));
        }
    }

    #[test]
    fn an_idle_stream_forgets_a_stall_but_not_its_distance() {
        for (round_trip, expected) in [(0, 11), (15, 41)] {
            let mut vigil = connected(round_trip);
            for _ in 0..110 {
                vigil.tick(PATIENCE, WAITING, || Some(0));
                vigil.wants_probe(PATIENCE);
            }
            vigil.note_heard();
            for _ in 0..300 {
                vigil.tick(PATIENCE, Owed { any: false, prompt: false }, || None);
            }
            assert_eq!(first_alarm(&mut vigil, 9999), Some(expected));
        }
    }

    #[test]
    fn a_far_node_raises_no_alarm() {
        assert_eq!(first_alarm(&mut connected(15), 15), None);
    }

    #[test]
    fn a_link_that_turns_slow_raises_one_alarm() {
        let mut vigil = connected(0);
        assert!(first_alarm(&mut vigil, 15).is_some());
        (0..9).for_each(|_| _ = vigil.tick(PATIENCE, WAITING, || None));
        vigil.note_heard();
        assert_eq!(first_alarm(&mut vigil, 15), None);
    }
}
