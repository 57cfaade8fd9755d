//! The client as the [`Source`] of the core's watch.

use crate::Client;
use crate::clock::now_ms;
use quorate_client_core::watch::{self, LeftOut, Position, Source};
use quorate_protocol::reply::{Answer, Committees};
use quorate_protocol::{Failure, Reply, Request};
use std::{collections::BTreeSet, time::Duration};

/// Follows events, and recovers from the history when its cursor expires.
pub type Watch = watch::Watch<Client>;

impl Client {
    /// Starts or resumes a watch. It first gives the alarms of open proposals that `position` has not told.
    pub fn watch(&self, position: Position) -> Watch {
        Watch::new(self.outlasting_limits(), position)
    }
}

impl Source for Client {
    async fn read(&self, request: Request) -> Answer {
        Ok(match self.call(request).await.answer? {
            Reply::Items(page) => Reply::Items(page.received_at(now_ms()).into()),
            other => other,
        })
    }

    async fn all_committees(&self) -> Result<(u32, Committees), Failure> {
        Ok((self.network().await?.shards.len() as u32, self.committees(None).await?))
    }

    fn left_out(&self) -> BTreeSet<LeftOut> {
        self.left_out.peek().into_iter().map(|it| (it.committee, it.id, it.reason)).collect()
    }

    async fn pause(&self, length: Duration) {
        tokio::time::sleep(length).await
    }
}
