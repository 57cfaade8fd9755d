//! A node with too many waiters answers a poll at once. Its caller would ask again at once, and so spin.

use quorate_protocol::reply::Outcome;
use quorate_protocol::{Reply, Request, Response};
use std::time::Duration;
use tokio::time::Instant;

/// As long as a node keeps back such an answer over HTTP.
const LONGEST_MS: u32 = 500;

/// Until when a poll's answer is kept back, if it has no news.
pub(crate) struct Rest(Instant);

impl Rest {
    /// Nothing for a request that never waits, as one does not that only asks for its first place.
    pub fn after(request: &Request) -> Option<Self> {
        let waits = match request {
            Request::Events { after, .. } => after.is_some(),
            Request::Outcomes(query) => query.after.is_some() || !query.from_now,
            _ => true,
        };
        let length = Duration::from_millis(request.wait_ms().min(LONGEST_MS).into());
        (waits && !length.is_zero()).then(|| Self(Instant::now() + length))
    }

    pub fn until(self, response: &Response) -> Option<Instant> {
        let is_empty = match response.answer.as_ref().ok()? {
            Reply::Decision(view) => view.tally.outcome == Outcome::Open,
            Reply::Proposal(view) => view.outcome == Outcome::Open,
            Reply::Events(page) => page.events.is_empty() && page.alarms.is_empty(),
            Reply::Outcomes(page) => !page.is_news(),
            _ => false,
        };
        is_empty.then_some(self.0)
    }
}
