//! How hard pressed a node is, and what a shard would add to another.

mod trend;

use serde::{Deserialize, Serialize};
pub use trend::Trend;

/// A node that is not pressed can afford to lead whatever it is given.
const PRESSED_DEMAND: u32 = 90;
const PRESSED_WAITING: u8 = 30;
/// A node with more time to spare than this leaves is not starved, whatever it is denied.
const STARVED_DEMAND: u32 = 80;
/// On a crowded machine, a node waits this much more than its peers only for moments.
const LASTING_GAP: u8 = 50;
/// A shard that keeps the loop running for more than this may itself be what crowds the machine.
const LIGHT_RUNNING: u8 = 10;
/// A loop that usually runs for less than this soon works off a stall, so it has time to be sure that it starves.
const HASTY_RUNNING: u8 = 25;
/// What a move must save, since it pauses the shard's writes and starts with cold tables.
const LEAST_GAIN: u32 = 10;

/// How the node's loop has lately spent its time, in percent. The rest it slept.
///
/// Waiting is how a node sees the rest of its machine: other nodes, the kernel and strangers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// On a core.
    pub running: u8,
    /// Ready to run, with no core free. That includes what a host steals, and being stopped.
    pub waiting: u8,
    /// The part of that which the scheduler does not account for, so that no work of the node's can be
    /// its cause. Peers are not told it.
    #[serde(skip)]
    pub stolen: u8,
}

impl Load {
    /// A load of which nothing is known to be stolen.
    pub const fn new(running: u8, waiting: u8) -> Self {
        Self { running, waiting, stolen: 0 }
    }

    fn demand(self) -> u32 {
        u32::from(self.running) + u32::from(self.waiting)
    }

    /// What a node tells its peers while it turns opens away. Its loop may have time, but its fronts have
    /// none, and a shard would bring the votes of decisions that the node never admitted.
    pub fn filled(self) -> Self {
        Self { running: self.running.max(100_u8.saturating_sub(self.waiting)), ..self }
    }

    /// Whether its requests queue for the CPU.
    pub fn is_pressed(self) -> bool {
        self.demand() >= PRESSED_DEMAND || self.waiting >= PRESSED_WAITING
    }

    /// Its waiting, if that is enough to press it.
    pub(crate) fn crowding(self) -> Option<u8> {
        Some(self.waiting).filter(|it| *it >= PRESSED_WAITING)
    }

    /// Whether it is denied time that it needs, while its peers have lately waited for `worst_waiting` at most.
    /// Where all wait, each is now and then far ahead of the rest, so the gap must be wide.
    pub fn is_starved(self, worst_waiting: u8) -> bool {
        self.demand() >= STARVED_DEMAND
            && self.waiting >= worst_waiting.saturating_mul(3).saturating_add(PRESSED_WAITING)
    }

    /// Whether it would soon have a long backlog, if it starved. It usually has much to do, or has since the `lasting`
    /// load was taken.
    pub fn cannot_wait(self, lasting: Self) -> bool {
        lasting.running >= HASTY_RUNNING
            || self.running >= lasting.running.max(LIGHT_RUNNING).saturating_mul(2)
    }

    /// Like `is_starved`, by a narrower gap, which busy peers leave room for. It proves nothing unless it lasts.
    pub fn may_be_starved(self, usual_waiting: u8) -> bool {
        self.demand() >= STARVED_DEMAND && self.waiting >= usual_waiting.saturating_add(LASTING_GAP)
    }

    /// The load of `heir`, once it has taken `share` percent of this node's work.
    ///
    /// It errs high, so that a shard does not wander. A leader asks for a core more often than a follower, and so
    /// waits about twice as long on the same machine. A heavy shard also waits behind its own packets and syncs,
    /// and would anywhere. So the light ones leave a crowded machine, and only theft drives out a heavy one.
    fn passed_to(self, heir: Self, share: u32) -> Self {
        let part = |of: u8| (u32::from(of) * share.min(100)).div_ceil(100) as u8;
        let (running, waiting) =
            (part(self.running), part(self.waiting.saturating_sub(self.stolen)));
        let waiting = if running <= LIGHT_RUNNING { waiting.min(running) } else { waiting };
        Self::new(
            heir.running.saturating_add(running),
            heir.waiting.saturating_mul(2).saturating_add(waiting),
        )
    }

    /// The demand on the busier of the two after such a move, if the move is worth making.
    pub(crate) fn relieved_by(self, heir: Self, share: u32) -> Option<u32> {
        let (there, here) = (self.passed_to(heir, share).demand(), self.demand());
        let left = here * (100 - share.min(100)) / 100;
        (self.is_pressed() && there + LEAST_GAIN <= here && left < here).then_some(there.max(left))
    }

    /// Whether `heir` would be pressed after such a move, and more than this node is.
    pub(crate) fn would_overload(self, heir: Self, share: u32) -> bool {
        let there = self.passed_to(heir, share);
        there.is_pressed() && there.demand() > self.demand()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FOLLOWER: Load = Load::new(5, 2);

    #[test]
    fn a_heavy_shard_stays_and_a_light_one_leaves_a_crowded_machine() {
        assert_eq!(Load::new(25, 70).relieved_by(FOLLOWER, 100), None);
        assert_eq!(Load::new(95, 0).relieved_by(FOLLOWER, 100), None);
        assert_eq!(Load::new(8, 40).relieved_by(FOLLOWER, 100), Some(25));
    }

    #[test]
    fn a_heavy_shard_leaves_a_machine_whose_time_is_stolen_but_not_for_another_such() {
        let robbed = Load { running: 25, waiting: 55, stolen: 45 };
        assert_eq!(robbed.relieved_by(Load::new(8, 12), 100), Some(67));
        assert_eq!(robbed.relieved_by(Load::new(8, 45), 100), None);
    }

    #[test]
    fn a_follower_that_waits_half_as_long_is_on_no_better_machine() {
        for stolen in [0, 52] {
            let leader = Load { running: 3, waiting: 52, stolen };
            assert_eq!(leader.relieved_by(Load::new(1, 24), 100), None);
        }
    }

    #[test]
    fn no_shard_goes_to_a_node_that_turns_opens_away() {
        let crowded = Load::new(8, 40);
        assert_eq!(crowded.relieved_by(FOLLOWER.filled(), 100), None);
        assert!(crowded.would_overload(FOLLOWER.filled(), 10));
        assert_eq!(FOLLOWER.filled().waiting, FOLLOWER.waiting, "it must not seem starved");
    }

    #[test]
    fn a_busy_node_gains_most_by_a_shard_that_evens_the_two_out() {
        let (busy, heir) = (Load::new(100, 0), Load::new(40, 0));
        let peaks = [0, 5, 25, 60].map(|share| busy.relieved_by(heir, share));
        assert_eq!(peaks, [None, Some(95), Some(75), None]);
        assert_eq!(heir.relieved_by(FOLLOWER, 25), None);
    }
}
