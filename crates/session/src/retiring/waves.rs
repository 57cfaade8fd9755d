//! Gathers committees, so that a key which takes a touch for each signature signs once for all of them.
//!
//! A *wave* is the committees that are ready at about the same time. One whose shard is slow or away joins a later
//! wave, and keeps no other waiting. Keys in memory need no waves, and sign for each committee as it comes.

use super::Planner;
use super::plan::Plan;
use crate::signing::Signable;
use futures_util::{Stream, StreamExt, stream};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// A wave ends when no committee has joined it for so long.
const LULL: Duration = Duration::from_secs(2);
/// And at the latest so long after the first, since its proposals must be submitted within a minute.
const LONGEST: Duration = Duration::from_secs(10);

pub fn waves<T>(all: impl Stream<Item = T>) -> impl Stream<Item = Vec<T>> {
    stream::unfold(Box::pin(all.fuse()), async |mut all| {
        let (mut wave, end) = (vec![all.next().await?], Instant::now() + LONGEST);
        while let Ok(Some(next)) = timeout_at(end.min(Instant::now() + LULL), all.next()).await {
            wave.push(next);
        }
        Some((wave, all))
    })
}

impl Planner<'_> {
    /// Fixes the times of the plan's own proposal, so that it can be [signed ahead](Self::sign_ahead).
    pub(crate) async fn fix_terms(&self, plan: &mut Plan) {
        if let Some(last) = plan.votes.last_mut().filter(|_| self.session.signs_in_batches()) {
            // If this fails, it is tried again as the proposal is signed, which reports the failure.
            _ = self.session.shorten_window(last).await;
        }
    }

    /// If a key fails to sign the batch, each item asks it by itself, and reports its own failure.
    pub(crate) fn sign_ahead<'a>(&self, items: impl IntoIterator<Item = &'a Signable>) {
        _ = self.session.presign(items);
    }
}
