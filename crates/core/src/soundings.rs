//! The soundings and reads by which this node's leaders learn that a majority of the fleet can be reached.

use quorate_protocol::ShardId;
use quorate_protocol::ledger::Head;
use quorate_witness::{Token, Witness};
use std::collections::BTreeMap;

/// Times are by the monotonic clock.
#[derive(Default)]
pub(crate) struct Soundings {
    /// See [`Context::fleet_read_at`](quorate_shard::Context::fleet_read_at).
    pub read_at: BTreeMap<ShardId, u64>,
    /// See [`Context::fleet_heard_at`](quorate_shard::Context::fleet_heard_at).
    pub heard_at: BTreeMap<ShardId, u64>,
    /// See [`Context::live_roster`](quorate_shard::Context::live_roster).
    pub live_roster: u64,
    reads: UnderWay,
    soundings: UnderWay,
}

/// Each with its shard and the time when it began.
#[derive(Default)]
struct UnderWay(BTreeMap<Token, (ShardId, u64)>);

impl UnderWay {
    fn has_one_since(&self, shard: ShardId, since: u64) -> bool {
        self.0.values().any(|(of, began_at)| *of == shard && *began_at >= since)
    }
}

fn raise(times: &mut BTreeMap<ShardId, u64>, (shard, began_at): (ShardId, u64)) {
    let at = times.entry(shard).or_default();
    *at = began_at.max(*at);
}

impl Soundings {
    /// Reads the shard's ledger from the witnesses, unless a read that began at `since` or later is under way.
    pub fn read(&mut self, witness: &mut Witness, now: u64, shard: ShardId, since: u64) {
        if !self.reads.has_one_since(shard, since) {
            self.reads.0.insert(witness.refresh(now, &[shard]), (shard, now));
        }
    }

    /// Does the same with a sounding.
    pub fn sound(
        &mut self,
        witness: &mut Witness,
        now: u64,
        shard: ShardId,
        since: u64,
        detours: u32,
    ) {
        if !self.soundings.has_one_since(shard, since) {
            self.soundings.0.insert(witness.sound(now, shard, detours), (shard, now));
        }
    }

    pub fn handle_sounded(&mut self, token: Token, was_answered: bool) {
        if let Some(sounding) = self.soundings.0.remove(&token).filter(|_| was_answered) {
            raise(&mut self.heard_at, sounding);
        }
    }

    /// Takes the end of any refresh. After one that failed, its leader asks again.
    pub fn handle_refreshed(&mut self, token: Token, heads: &[(ShardId, Option<Head>)]) {
        if let (Some(read), [(_, Some(_))]) = (self.reads.0.remove(&token), heads) {
            raise(&mut self.read_at, read);
            raise(&mut self.heard_at, read);
        }
    }
}
