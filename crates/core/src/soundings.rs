//! The reads by which this node's leaders learn that a majority of the fleet can be reached.

use quorate_protocol::ShardId;
use quorate_protocol::ledger::Head;
use quorate_witness::{Token, Witness};
use std::collections::BTreeMap;

/// Times are by the monotonic clock.
#[derive(Default)]
pub(crate) struct Soundings {
    /// See [`Context::fleet_read_at`](quorate_shard::Context::fleet_read_at).
    pub read_at: BTreeMap<ShardId, u64>,
    /// See [`Context::live_roster`](quorate_shard::Context::live_roster).
    pub live_roster: u64,
    /// The reads under way, each with its shard and the time when it began.
    under_way: BTreeMap<Token, (ShardId, u64)>,
}

impl Soundings {
    /// Reads the shard's ledger from the witnesses, unless a read that began at `since` or later is under way.
    pub fn ask(&mut self, witness: &mut Witness, now: u64, shard: ShardId, since: u64) {
        if !self.under_way.values().any(|(read, began_at)| *read == shard && *began_at >= since) {
            self.under_way.insert(witness.refresh(now, &[shard]), (shard, now));
        }
    }

    /// Takes the end of any refresh. After one that failed, its leader asks again.
    pub fn handle_refreshed(&mut self, token: Token, heads: &[(ShardId, Option<Head>)]) {
        if let (Some((shard, began_at)), [(_, Some(_))]) = (self.under_way.remove(&token), heads) {
            let read_at = self.read_at.entry(shard).or_default();
            *read_at = began_at.max(*read_at);
        }
    }
}
