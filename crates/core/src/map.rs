//! This node's picture of the network, drawn from its own copy of the ledgers. It is only a hint.

use crate::fleet::Losses;
use crate::host::Host;
use crate::shard::Shards;
use quorate_protocol::fleet::Node;
use quorate_protocol::ledger::Placement;
use quorate_protocol::reply::{NetworkView, ShardView};
use quorate_protocol::{NodeId, ShardId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub(crate) fn network(host: &Host, shards: &Shards, losses: &Losses) -> NetworkView {
    let (charter, roster) = (&host.settings.charter, host.witness.roster());
    let shard_view = |shard| {
        let placement = latest_placement(host, shard);
        let known_leader = shards.get(&shard).and_then(|local| local.raft().leader());
        let mut replicas: Vec<_> = placement.nodes().collect::<BTreeSet<_>>().into_iter().collect();
        let succession = roster.succession(shard);
        let place = |node| succession.iter().position(|it| *it == node).unwrap_or(usize::MAX);
        replicas.sort_by_key(|node| (Some(*node) != known_leader, place(*node)));
        let lost = losses.includes(shard, placement.lineage);
        ShardView { lineage: placement.lineage, log: placement.log(), lost, replicas }
    };
    NetworkView {
        network: host.network,
        limits: roster.limits(charter),
        retention_ms: roster.retention_ms(),
        replicas: charter.replicas,
        roster_version: roster.version(),
        next_node: roster.next_id(),
        nodes: roster.nodes().iter().map(|it| host.serving(it).clone()).collect(),
        written_off: host.witness.written_off().iter().copied().collect(),
        shards: (0..charter.shards).map(shard_view).collect(),
    }
}

/// The shard's newest placement that this node holds, witnessed or not. A power cut can take the news that a record
/// passed, and a sweep adopts it either way. So this is the placement by which a loss will be judged.
pub(crate) fn latest_placement(host: &Host, shard: ShardId) -> Placement {
    let (witnessed, held) = (host.witness.placement(shard), host.witness.accepted(shard));
    held.placement().filter(|it| it.rank() > witnessed.rank()).cloned().unwrap_or(witnessed)
}

/// Decides who may connect: the roster, and removed nodes for as long as some shard still needs them.
#[derive(Default)]
pub(crate) struct AllowedPeers {
    /// The newest roster, the oldest one that witnesses a shard, and removed nodes that hold a replica.
    basis: Option<(u64, u64, BTreeSet<NodeId>)>,
    revivals: u32,
    /// The last two parts of `basis`, each time that they changed, with the witness's batch that stores the reason.
    /// Only the first is known to be synced. A node that is shut out stays so, while a power cut may bring back any of
    /// these needs.
    needs: VecDeque<(u64, (u64, BTreeSet<NodeId>))>,
    /// The roster that witnesses each shard, and its placement, as they were last noted.
    shards: BTreeMap<ShardId, (u64, Placement)>,
}

impl AllowedPeers {
    /// Whether a sync of the witness may let a node go.
    pub fn awaits_sync(&self) -> bool {
        self.needs.len() > 1
    }

    /// Says whether the shard's ledger calls for an update. That reads every ledger, and few records matter to it.
    pub fn note(&mut self, host: &Host, shard: ShardId) -> bool {
        let found = (host.witness.witnessed(shard).witnesses(), host.witness.placement(shard));
        let is_news = self.shards.get(&shard) != Some(&found);
        if is_news {
            self.shards.insert(shard, found);
        }
        is_news
    }

    /// Tells the caller who may connect, if that has changed.
    pub fn update(&mut self, host: &mut Host, hosted: &Shards) {
        let (witness, shards) = (&host.witness, 0..host.settings.charter.shards);
        let roster = witness.roster();
        let oldest =
            shards.clone().map(|shard| witness.witnessed(shard).witnesses()).min().unwrap_or(0);
        let placed = shards.flat_map(|shard| Vec::from_iter(witness.placement(shard).nodes()));
        // A learner is in no placement, but an election by every replica waits for it.
        let members = hosted
            .values()
            .filter_map(|local| local.raft().membership())
            .flat_map(|it| it.members());
        let is_removed = |id: &NodeId| *id < roster.next_id() && roster.node(*id).is_none();
        let need = (oldest, placed.chain(members).filter(is_removed).collect());
        if self.needs.back().is_none_or(|(_, last)| *last != need) {
            self.needs.push_back((witness.store().staged(), need));
        }
        while self.needs.get(1).is_some_and(|(batch, _)| *batch <= witness.store().durable()) {
            self.needs.pop_front();
        }
        let needs = || self.needs.iter().map(|(_, need)| need);
        let oldest = needs().fold(oldest, |oldest, need| oldest.min(need.0));
        let lingering = BTreeSet::from_iter(needs().flat_map(|need| &need.1).copied());
        let basis = Some((roster.version(), oldest, lingering.clone()));
        let is_revived =
            std::mem::replace(&mut self.revivals, host.fleet.standing.revivals) != self.revivals;
        if std::mem::replace(&mut self.basis, basis) == self.basis && !is_revived {
            return;
        }
        let mut nodes = BTreeMap::new();
        for version in (0..=roster.version()).rev() {
            if version < oldest.min(roster.version())
                && lingering.iter().all(|id| nodes.contains_key(id))
            {
                break;
            }
            let Some(earlier) = witness.roster_at(version) else { continue };
            let is_needed = |node: &&Node| {
                version >= oldest.min(roster.version()) || lingering.contains(&node.id)
            };
            // The newest entry of a node wins, so a replaced key stops working at once.
            for node in earlier.nodes().iter().filter(is_needed) {
                nodes.entry(node.id).or_insert_with(|| host.serving(node).clone());
            }
        }
        host.io.outbox.output.peers = Some(nodes.into_values().collect());
    }
}
