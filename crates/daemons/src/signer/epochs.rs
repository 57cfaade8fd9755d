//! Verified epochs in memory, for a command that meets thousands of decisions a second.

use anyhow::Result;
use quorate_protocol::{Epoch, EpochNumber, Name};
use quorate_session::Session;
use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;
use tokio::sync::{OnceCell, Semaphore};

/// Past this, they are all forgotten and read again as they are needed.
const MOST_KEPT: usize = 100_000;
const READS_AT_ONCE: usize = 64;

type Kept = Rc<OnceCell<Arc<Epoch>>>;

pub struct Epochs<'a> {
    session: &'a Session,
    kept: RefCell<HashMap<(Name, EpochNumber), Kept>>,
    reads: Semaphore,
}

impl<'a> Epochs<'a> {
    pub fn new(session: &'a Session) -> Self {
        Self { session, kept: RefCell::default(), reads: Semaphore::new(READS_AT_ONCE) }
    }

    /// Callers that want the same one share a read.
    pub async fn get(&self, committee: Name, number: EpochNumber) -> Result<Arc<Epoch>> {
        if self.kept.borrow().len() >= MOST_KEPT {
            self.kept.take();
        }
        let cell = self.kept.borrow_mut().entry((committee, number)).or_default().clone();
        let read = async || {
            let _turn = self.reads.acquire().await?;
            Box::pin(self.session.epoch(committee, number)).await
        };
        cell.get_or_try_init(read).await.cloned()
    }

    /// For an epoch whose number a restore has given to another.
    pub fn forget(&self, committee: Name, number: EpochNumber) {
        self.kept.borrow_mut().remove(&(committee, number));
    }
}
