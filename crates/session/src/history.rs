//! Reads a committee's decisions and proposals, ended or not. They are the server's word.

use crate::Session;
use anyhow::Result;
use quorate_protocol::reply::{Gap, Items};
use quorate_protocol::{MAX_PAGE, Name};
use std::ops::ControlFlow;

impl Session {
    /// Hands over a page at a time, until `take` has had enough. Returns the history's gaps.
    pub async fn read_history(
        &self,
        committee: Name,
        mut take: impl FnMut(Items) -> ControlFlow<()>,
    ) -> Result<Vec<Gap>> {
        let (client, mut after) = (self.client()?, None);
        loop {
            let page = client.history(committee, after, MAX_PAGE).await?;
            after = page.next;
            // Gaps only grow, so the last page's cover the rest.
            let gaps = page.gaps.clone();
            if take(page).is_break() || after.is_none() {
                return Ok(gaps);
            }
        }
    }
}
