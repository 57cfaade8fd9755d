//! How many of one committee's decisions may be with the policy at once.
//!
//! A long-lived policy may take its lines in turn, and then another committee's decision waits behind
//! all that it has been given. But one that answers many at once, or in microseconds, needs hundreds
//! to keep busy. So beyond its first few places, a committee has one for each answer that it has had
//! lately. A line then waits about that much longer than with no queue, however slow the policy is.
//! A policy that reads on, and is silent for much longer than before its last answer, may be gathering
//! lines. That earns places too.

use super::turns::{Turn, Turns, Urgency};
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;
use tokio::time::Instant;

/// How long an answer counts, beyond the policy's own latency.
pub const LATELY: Duration = Duration::from_secs(3);

pub struct Places {
    free: Rc<Turns>,
    /// How long a place lasts. A corrected latency counts for those that are earned already.
    life: Cell<Duration>,
    /// When each added place was earned, the oldest first.
    earned: RefCell<VecDeque<Instant>>,
    most_earned: usize,
}

impl Places {
    pub fn new(least: usize, most: usize) -> Self {
        let most_earned = most.saturating_sub(least);
        Self {
            free: Turns::new(least),
            life: LATELY.into(),
            earned: RefCell::default(),
            most_earned,
        }
    }

    pub fn is_full(&self) -> bool {
        self.free.is_full()
    }

    pub async fn take(&self, urgency: Urgency) -> Turn {
        loop {
            let place = self.free.take(urgency).await;
            match self.earned.borrow_mut().pop_front_if(|it| it.elapsed() >= self.life.get()) {
                Some(_) => place.forget(),
                None => return place,
            }
        }
    }

    pub fn earn(&self, latency: Duration) {
        let mut earned = self.earned.borrow_mut();
        self.life.set(latency + LATELY);
        earned.push_back(Instant::now());
        if earned.len() > self.most_earned {
            earned.pop_front();
        } else {
            self.free.add();
        }
    }
}
