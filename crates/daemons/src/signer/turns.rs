//! The queue before each stage of a signer's work, which stays useful when more comes than can be done.
//!
//! Decisions go in the order of their arrival. If that were all, then under a backlog each would reach the key
//! just as it expires, and none would be approved. So one that has waited for a quarter of its time is *late*.
//! It gets a turn only when nothing timely waits, and the latest to become late goes first. That needs no
//! estimate of the key's speed. `journal/clients/slow-keys.md` has the alternatives.

use quorate_client::now_ms;
use quorate_planted::planted;
use quorate_protocol::Millis;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// The part of a decision's time that it may wait before it is late.
const PATIENT_PART: u32 = 4;

/// How long a decision had left when the signer found it.
#[derive(Clone, Copy)]
pub struct Urgency {
    found: Instant,
    left: Duration,
}

impl Urgency {
    pub fn new(deadline_ms: Millis) -> Self {
        Self {
            found: Instant::now(),
            left: Duration::from_millis(deadline_ms.saturating_sub(now_ms())),
        }
    }

    /// For work that has no deadline.
    pub fn never_late() -> Self {
        Self { found: Instant::now(), left: Duration::MAX }
    }

    /// When it expires, if this machine's clock is right.
    pub fn deadline(self) -> Instant {
        self.found + self.left
    }

    fn is_late(self) -> bool {
        self.found.elapsed() > self.left / PATIENT_PART && !planted!("signer-serves-the-oldest")
    }
}

/// Lets so many decisions into a stage at once.
#[derive(Default)]
pub struct Turns {
    free: Cell<usize>,
    timely: RefCell<VecDeque<(Urgency, oneshot::Sender<Turn>)>>,
    late: RefCell<VecDeque<oneshot::Sender<Turn>>>,
}

/// Dropping it lets the next decision in.
pub struct Turn(Option<Rc<Turns>>);

impl Turns {
    pub fn new(count: usize) -> Rc<Self> {
        Rc::new(Self { free: count.into(), ..Self::default() })
    }

    pub fn is_full(&self) -> bool {
        self.free.get() == 0
    }

    pub async fn take(self: &Rc<Self>, urgency: Urgency) -> Turn {
        if !self.is_full() {
            self.free.update(|it| it - 1);
            return Turn(Some(self.clone()));
        }
        let (sender, turn) = oneshot::channel();
        self.timely.borrow_mut().push_back((urgency, sender));
        turn.await.expect("a waiter is dropped only once it has given up")
    }

    /// Lets one more in at once.
    pub fn add(self: &Rc<Self>) {
        while let Some(waiter) = self.next_waiter() {
            match waiter.send(Turn(Some(self.clone()))) {
                Ok(()) => return,
                Err(unwanted) => unwanted.forget(),
            }
        }
        self.free.update(|it| it + 1);
    }

    fn next_waiter(&self) -> Option<oneshot::Sender<Turn>> {
        let (mut timely, mut late) = (self.timely.borrow_mut(), self.late.borrow_mut());
        // Those that gave up would otherwise gather for as long as an overload lasts.
        while late.pop_front_if(|it| it.is_closed()).is_some() {}
        while let Some((urgency, waiter)) = timely.pop_front() {
            if !urgency.is_late() {
                return Some(waiter);
            }
            late.push_back(waiter);
        }
        late.pop_back()
    }
}

impl Turn {
    /// Ends it for good, so that the stage lets one fewer in at once.
    pub fn forget(mut self) {
        self.0 = None;
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.iter().for_each(Turns::add);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::future::join_all;
    use tokio::time::{sleep, timeout_at};

    /// Sends 400 decisions that live 3 s to a key that signs 10 a second. Gives those signed in time, in order.
    async fn signed_in_time(gap: Duration) -> Vec<u32> {
        let (key, signed) = (Turns::new(1), RefCell::new(Vec::new()));
        let decision = async |number| {
            sleep(gap * number).await;
            let urgency = Urgency { found: Instant::now(), left: Duration::from_secs(3) };
            let Ok(turn) = timeout_at(urgency.deadline(), key.take(urgency)).await else { return };
            sleep(Duration::from_millis(100)).await;
            drop(turn);
            signed.borrow_mut().extend((Instant::now() <= urgency.deadline()).then_some(number));
        };
        join_all((0..400).map(decision)).await;
        assert_eq!((key.free.get(), key.late.borrow().len()), (1, 0));
        signed.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn a_key_that_is_offered_twice_its_rate_works_at_its_rate() {
        assert!(signed_in_time(Duration::from_millis(50)).await.len() >= 200);
    }

    #[tokio::test(start_paused = true)]
    async fn a_key_that_nearly_keeps_up_signs_all_in_order() {
        assert_eq!(signed_in_time(Duration::from_millis(99)).await, Vec::from_iter(0..400));
    }
}
