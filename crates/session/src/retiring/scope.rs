//! What a search of all committees cannot see.

use crate::Session;
use anyhow::{Result, bail};
use quorate_crypto::PublicKey;
use quorate_protocol::{Reply, Request, ShardId, Topic};

impl Session {
    /// Whether the credential may read only some committees. A list does not say so, but events do.
    pub(crate) async fn is_scoped(&self, key: PublicKey, unreachable: &[ShardId]) -> Result<bool> {
        let client = self.client()?;
        let shards = client.network().await?.shards.len() as ShardId;
        let shard = (0..shards).find(|shard| !unreachable.contains(shard)).unwrap_or_default();
        let request =
            Request::Events { topic: Topic::Inbox { key, shard }, after: None, wait_ms: 0 };
        match client.call(request).await.answer? {
            Reply::Events(page) => Ok(page.scope != 0),
            _ => bail!("the answer is of the wrong kind"),
        }
    }
}
