//! Live epochs that are as new as the question, at one read for many decisions.
//!
//! The last epoch that an inbox has told is no such thing. Pause the node that serves the stream, and
//! freeze the committee through another: for seconds the stream is silent, and looks up to date.

use anyhow::Result;
use quorate_client::Permit;
use quorate_protocol::{Epoch, Name};
use quorate_session::Session;
use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;
use tokio::sync::Mutex;

/// When a committee's last read began, and what it found.
type LastRead = Mutex<Option<(Instant, Permit, Arc<Epoch>)>>;

#[derive(Default)]
pub struct FreshEpochs(RefCell<HashMap<Name, Rc<LastRead>>>);

impl FreshEpochs {
    /// Verified, and from a read that began after this call. Those who ask during one read share the next.
    pub async fn live(&self, session: &Session, committee: Name) -> Result<(Arc<Epoch>, Permit)> {
        let (asked, last) =
            (Instant::now(), self.0.borrow_mut().entry(committee).or_default().clone());
        let mut last = last.lock().await;
        if let Some((_, permit, live)) = last.as_ref().filter(|(read, ..)| *read > asked) {
            return Ok((live.clone(), *permit));
        }
        let began = Instant::now();
        let (view, permit) = Box::pin(session.live_now(committee)).await?;
        let live = view.epoch;
        *last = Some((began, permit, live.clone()));
        Ok((live, permit))
    }
}
