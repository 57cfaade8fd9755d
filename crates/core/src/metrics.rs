//! What a node shows its operator.

use crate::fleet::readiness;
use crate::host::Host;
use crate::router::Shards;
use crate::shard::Shard;
use quorate_protocol::NodeId;
use quorate_protocol::reply::NearLimit;
use quorate_store::Health;

/// Gauges. Each counts this node's replicas only.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Metrics {
    /// It carries its whole share, so that the fleet can afford to lose another node.
    pub ready: bool,
    /// Why not, in one word.
    pub unready: Option<&'static str>,
    /// Its own copy of the roster shows that it was voted out.
    pub removed: bool,
    /// Its copy of every shard's ledger has caught up since it started.
    pub witness_sure: bool,
    pub shards: usize,
    pub leading: usize,
    /// Shards placed here that it does not hold as a sure replica.
    pub unsure: usize,
    /// About how many old log entries its replicas have yet to copy from others.
    pub entries_to_copy: u64,
    /// Shards whose older history no replica has any more.
    pub lost_histories: usize,
    pub leaderless: usize,
    /// Shards led here that are short of a replica, and would stop without one more.
    pub at_risk: usize,
    /// Since it started. This one is a counter.
    pub elections_won: u64,
    /// Items that have ended in shards led here, since it started.
    pub outcomes: quorate_shard::state::OutcomeCounts,
    /// Decisions and proposals that are open.
    pub open_items: usize,
    /// Decisions and proposals in memory, open or not.
    pub resident_items: usize,
    pub resident_epochs: usize,
    /// What the replicas' states hold, and may.
    pub state_bytes: u64,
    pub state_budget_bytes: u64,
    pub near_limits: Vec<NearLimit>,
    /// Answers that wait for the fleet to witness an epoch.
    pub held_at_gate: usize,
    /// Requests that wait for another node.
    pub forwarded: usize,
    pub unwritten_bytes: usize,
    pub disk_low: bool,
    /// Damage, repairs and the scrubber's progress.
    pub health: Health,
    pub roster_version: u64,
    pub roster_nodes: usize,
    pub network_shards: u32,
    /// The lowest number that its roster has not given out.
    pub next_node: NodeId,
}

/// In the shards led here, the nearest first.
pub(crate) fn near_limits(shards: &Shards) -> Vec<NearLimit> {
    let led = shards.values().filter(|shard| shard.leads());
    let mut near = Vec::from_iter(led.flat_map(|shard| shard.state().near_limits()));
    near.sort_by_key(|it| std::cmp::Reverse(it.used.saturating_mul(100) / it.limit.max(1)));
    near
}

impl Metrics {
    pub(crate) fn of(host: &Host, shards: &Shards, forwarded: usize) -> Self {
        let sum = |each: fn(&Shard) -> usize| shards.values().map(each).sum();
        let unready = readiness::unready(host, shards);
        let leaderless = readiness::voting(host, shards).filter(|it| it.leader().is_none()).count();
        Self {
            ready: unready.is_none(),
            unready,
            removed: readiness::is_removed(host),
            witness_sure: host.witness_is_sure(),
            shards: shards.len(),
            leading: sum(|shard| shard.leads().into()),
            unsure: readiness::unsure(host, shards).len(),
            entries_to_copy: shards.values().map(|it| host.disk.entries_to_copy(it.group())).sum(),
            lost_histories: host.disk.lost_histories.len(),
            leaderless,
            at_risk: shards.values().filter(|it| readiness::is_at_risk(host, it)).count(),
            elections_won: host.elections_won,
            outcomes: host.outcomes,
            open_items: sum(|shard| shard.state().open_items()),
            resident_items: sum(|shard| shard.state().resident_items()),
            resident_epochs: sum(|shard| shard.state().resident_epochs()),
            state_bytes: host.state_bytes,
            state_budget_bytes: host.settings.tuning.state_bytes,
            near_limits: near_limits(shards),
            held_at_gate: sum(|shard| shard.held()),
            forwarded,
            unwritten_bytes: host.disk.store.unwritten_bytes(),
            disk_low: host.disk.is_low,
            health: host.health(),
            roster_version: host.witness.roster().version(),
            roster_nodes: host.witness.roster().nodes().len(),
            network_shards: host.settings.charter.shards,
            next_node: host.witness.roster().next_id(),
        }
    }
}
