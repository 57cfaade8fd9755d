//! Lets the loop rest between its turns while it boots, on a machine that is crowded with nodes and short of cores.
//!
//! The kernel runs a loop as soon as it can after each packet. Among thousands of nodes every such turn
//! begins with cold caches, and sends tiny frames that wake others in turn. A loop that rests takes many
//! frames in a turn, and sends one to each peer. Its rest follows its own wait for a core, so the rests
//! end as soon as the machine has room. They also end for good once the node has been ready: one
//! rotation makes every loop wait, and a leader that then rests keeps its clients waiting for seconds.

use crate::load::Account;
use std::cell::RefCell;
use std::time::Duration;

/// A rest helps only if the rivals are nodes, which rest too. So it is as many times the wait as there
/// are of these on a core.
const NODES_PER_CORE_AND_FACTOR: usize = 10;
const MOST_FACTOR: usize = 8;
/// A longer wait counts as this, so that one stall brings no long rest.
const LONGEST_WAIT: Duration = Duration::from_millis(60);
const TOLERATED_WAIT: Duration = Duration::from_millis(2);

struct Rests {
    account: Account,
    /// By its last reading.
    waited: Duration,
    factor: u32,
    /// For a core, in a turn.
    usual_wait: Duration,
}

thread_local! {
    static RESTS: RefCell<Option<Rests>> = const { RefCell::new(None) };
}

impl Rests {
    fn note(&mut self, waited: Duration) {
        self.usual_wait = (3 * self.usual_wait + waited.min(LONGEST_WAIT)) / 4;
    }

    fn length(&self) -> Duration {
        self.usual_wait.saturating_sub(TOLERATED_WAIT) * self.factor
    }
}

/// Lets this thread rest from now on, if its machine is crowded.
pub fn allow(nodes_per_core: usize) {
    let factor = (nodes_per_core / NODES_PER_CORE_AND_FACTOR).min(MOST_FACTOR) as u32;
    let (waited, usual_wait) = Default::default();
    let rests = || Rests { account: Account::of_this_thread(), waited, factor, usual_wait };
    RESTS.set((factor > 0).then(rests));
}

pub fn forbid() {
    RESTS.set(None);
}

/// Call it when the thread has nothing left to do, before it waits for its sockets.
pub fn take() {
    RESTS.with_borrow_mut(|rests| {
        let Some(rests) = rests else { return };
        let Some([_, waited]) = rests.account.totals() else { return };
        let before = std::mem::replace(&mut rests.waited, waited);
        rests.note(waited.saturating_sub(before));
        std::thread::sleep(rests.length());
    });
}

/// How long this thread's last rest was.
pub fn last() -> Duration {
    RESTS.with_borrow(|rests| rests.as_ref().map_or(Duration::ZERO, Rests::length))
}

#[test]
fn only_a_loop_that_waits_among_many_nodes_rests_and_only_while_it_waits() {
    let rest_after = |waited_ms| {
        let waited = Duration::from_millis(waited_ms);
        RESTS.with_borrow_mut(|it| {
            it.iter_mut().for_each(|it| (0..20).for_each(|_| it.note(waited)))
        });
        last().as_millis()
    };
    allow(3);
    assert_eq!(rest_after(1000), 0);
    allow(94);
    assert!((400..=480).contains(&rest_after(1000)));
    assert_eq!(rest_after(1), 0);
    forbid();
    assert_eq!(rest_after(1000), 0);
}
