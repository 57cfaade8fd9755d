//! The one budget of all the frames that wait in a node, to be sent or to be handled.
//!
//! A queue may grow only while it is shorter than what is left of the budget. So peers that have stopped
//! reading can never take all of it: four of them hold a fifth each, and leave a fifth for the rest.
//! An empty queue always takes a frame, however large.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::sync::Notify;

const BUDGET_BYTES: usize = 64 << 20;
/// A longer queue would only deliver its frames too late.
const LONGEST_QUEUE_BYTES: usize = BUDGET_BYTES / 4;

#[derive(Debug, Default)]
pub struct Budget {
    used: AtomicUsize,
    /// The part of that which waits for the core.
    incoming: AtomicUsize,
    handled: Notify,
}

impl Budget {
    pub fn used_bytes(&self) -> usize {
        self.used.load(Relaxed)
    }

    fn has_room(&self, queued: usize) -> bool {
        queued < BUDGET_BYTES.saturating_sub(self.used_bytes()).clamp(1, LONGEST_QUEUE_BYTES)
    }

    /// Waits until the core's queue has room for frames that have been read.
    pub(super) async fn admit(self: &Arc<Self>, bytes: usize) -> Incoming {
        loop {
            let handled = self.handled.notified();
            if self.has_room(self.incoming.load(Relaxed)) {
                self.incoming.fetch_add(bytes, Relaxed);
                let mut share = Share::of(self);
                share.set(bytes);
                return Incoming(share);
            }
            handled.await;
        }
    }
}

/// What one buffer holds of the budget, until it is dropped.
pub(super) struct Share {
    budget: Arc<Budget>,
    bytes: usize,
}

impl Share {
    pub fn of(budget: &Arc<Budget>) -> Self {
        Self { budget: budget.clone(), bytes: 0 }
    }

    pub fn may_grow(&self) -> bool {
        self.budget.has_room(self.bytes)
    }

    pub fn set(&mut self, bytes: usize) {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        self.budget.used.fetch_add(change, Relaxed);
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// Frames hold this until the core has handled them.
pub struct Incoming(Share);

impl Drop for Incoming {
    fn drop(&mut self) {
        self.0.budget.incoming.fetch_sub(self.0.bytes, Relaxed);
        self.0.budget.handled.notify_waiters();
    }
}

#[tokio::test(start_paused = true)]
async fn input_waits_for_the_core_sooner_while_links_hold_the_budget_but_never_for_the_links() {
    let budget = Arc::new(Budget::default());
    let admit = async || {
        tokio::time::timeout(std::time::Duration::from_secs(1), budget.admit(1 << 20)).await.ok()
    };
    let (mut links, first) = (Share::of(&budget), admit().await);
    assert!(admit().await.is_some());
    links.set(BUDGET_BYTES);
    assert!(admit().await.is_none());
    let (second, ()) = tokio::join!(admit(), async { drop(first) });
    drop((second.unwrap(), links));
    assert_eq!(budget.used_bytes(), 0);
}
