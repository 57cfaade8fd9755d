//! What a node shows its operator.

use crate::host::Host;
use crate::router::Shards;
use crate::shard::Shard;

/// Gauges. Each counts this node's replicas only.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Metrics {
    /// Every replica that votes here is sure, and knows its leader.
    pub ready: bool,
    /// Its copy of every shard's ledger has caught up since it started.
    pub witness_sure: bool,
    pub shards: usize,
    pub leading: usize,
    pub unsure: usize,
    pub leaderless: usize,
    /// Since it started. This one is a counter.
    pub elections_won: u64,
    /// Decisions and proposals that are open.
    pub open_items: usize,
    /// Decisions and proposals in memory, open or not.
    pub resident_items: usize,
    pub resident_epochs: usize,
    /// Answers that wait for the fleet to witness an epoch.
    pub held_at_gate: usize,
    /// Requests that wait for another node.
    pub forwarded: usize,
    pub unwritten_bytes: usize,
    pub disk_low: bool,
    pub roster_version: u64,
}

impl Metrics {
    pub(crate) fn of(host: &Host, shards: &Shards, forwarded: usize) -> Self {
        let sum = |each: fn(&Shard) -> usize| shards.values().map(each).sum();
        let voting = || {
            let rafts = shards.values().map(|shard| &shard.core.raft);
            rafts.filter(|raft| raft.membership().is_some_and(|it| it.is_voter(host.id())))
        };
        let unsure = voting().filter(|raft| !raft.is_sure()).count();
        let leaderless = voting().filter(|raft| raft.leader().is_none()).count();
        Self {
            ready: unsure + leaderless == 0 && !host.handing_over,
            witness_sure: host.witness_is_sure(),
            shards: shards.len(),
            leading: sum(|shard| shard.leads().into()),
            unsure,
            leaderless,
            elections_won: host.elections_won,
            open_items: sum(|shard| shard.core.book.open_items()),
            resident_items: sum(|shard| shard.core.book.resident_items()),
            resident_epochs: sum(|shard| shard.core.book.resident_epochs()),
            held_at_gate: sum(Shard::held),
            forwarded,
            unwritten_bytes: host.disk.store.unwritten_bytes(),
            disk_low: host.disk.is_low,
            roster_version: host.witness.roster().version(),
        }
    }
}
