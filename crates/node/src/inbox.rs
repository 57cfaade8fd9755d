//! The one queue into the core thread.
//!
//! It has no bound of its own, because each sender has one: the server limits unanswered requests,
//! frames hold a share of a fixed budget of bytes, and the replica limits its disk jobs.

use quorate_core::{Done, Frame, Ticket};
use quorate_protocol::{NodeId, Verified};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;

pub enum Input {
    Requests(Vec<(Ticket, Verified)>),
    Frames {
        from: NodeId,
        frames: Vec<Frame>,
        _budget: OwnedSemaphorePermit,
    },
    PeerDown(NodeId),
    Done(Done),
    /// A planned stop has begun.
    HandOver,
    /// The last client has been answered.
    Exit,
}

#[derive(Default)]
pub struct Inbox {
    state: Mutex<State>,
    filled: Condvar,
}

#[derive(Default)]
struct State {
    inputs: Vec<Input>,
    /// Waking a thread is a system call even when nobody waits.
    waiting: bool,
}

impl Inbox {
    pub fn push(&self, input: Input) {
        let mut state = self.lock();
        state.inputs.push(input);
        let wake = std::mem::take(&mut state.waiting);
        drop(state);
        if wake {
            self.filled.notify_one();
        }
    }

    /// Moves everything into `inputs`, first waiting up to `patience` for there to be any.
    pub fn take(&self, inputs: &mut Vec<Input>, patience: Duration) {
        let mut state = self.lock();
        if state.inputs.is_empty() && !patience.is_zero() {
            state.waiting = true;
            state = self.filled.wait_timeout(state, patience).expect("no holder panics").0;
            state.waiting = false;
        }
        inputs.append(&mut state.inputs);
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// Forgets the finished jobs of a replica that is gone.
    pub fn drop_finished_jobs(&self) {
        self.lock().inputs.retain(|input| !matches!(input, Input::Done(_)));
    }
}
