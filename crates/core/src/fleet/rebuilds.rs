//! Which rebuilds a node takes. None may leave behind a log that a live replica holds.

use super::{Losses, Statuses};
use crate::host::Host;
use quorate_protocol::ledger::Placement;
use quorate_protocol::{NodeId, ShardId};
use std::collections::BTreeSet;

/// Says why `shard` must not start again at `new`.
pub(super) fn check(
    host: &Host,
    shard: ShardId,
    new: &Placement,
    reached: &Statuses,
    losses: &Losses,
) -> Result<(), String> {
    if shard >= host.settings.charter.shards {
        return Err(format!("there is no shard {shard}"));
    }
    let (roster, gone) = (host.witness.roster(), host.witness.written_off());
    // No node can join while the fleet committee's shard is lost, so those that are left must do.
    let left = roster.nodes().iter().filter(|node| !gone.contains(&node.id)).count();
    let wanted = left.min(host.settings.charter.replicas as usize);
    let (old, voters) = (host.witness.placement(shard), BTreeSet::from_iter(&new.voters));
    let holders = reached.iter().filter(|(_, status)| status.report.holds_log_of(shard));
    let survivors =
        BTreeSet::from_iter(holders.map(|(node, _)| node).filter(|it| !gone.contains(it)));
    // A survivor may have been removed. The shard then moves off it once the others have its history.
    let is_fit = |node: &NodeId| {
        survivors.contains(node)
            || roster.node(*node).is_some() && !gone.contains(node) && reached.contains_key(node)
    };
    let log = if survivors.is_empty() { new.lineage } else { old.log() };
    let better_copy = (0..wanted.min(2)).find_map(|measure| {
        let worth = |node: &NodeId| reached[node].report.worth_of(shard)[measure];
        let kept = survivors.intersection(&voters).map(|it| worth(it)).max();
        survivors.iter().find(|it| Some(worth(it)) > kept)
    });
    Err(if new.lineage != old.lineage + 1 {
        format!("the next lineage of shard {shard} is {}", old.lineage + 1)
    } else if !losses.includes(shard, old.lineage) {
        format!("no majority of the replicas of shard {shard} is written off")
    } else if new.voters.len() != wanted || voters.len() != wanted {
        format!("a shard needs {wanted} different replicas")
    } else if let Some(node) = voters.iter().find(|node| !is_fit(node)) {
        format!("node {node} is not a live node of the roster")
    } else if new.log() != log || (&survivors & &voters).len() < survivors.len().min(wanted) {
        format!(
            "the nodes that still hold the log of shard {shard} are {survivors:?}, and this order \
             does not fit that; make it again with `quorate fleet rebuild` of the nodes' release"
        )
    } else if let Some(node) = better_copy {
        format!(
            "of the nodes that still hold the log of shard {shard}, this order leaves out node {node}, \
             which has more of it; make it again with `quorate fleet rebuild` of the nodes' release"
        )
    } else {
        return Ok(());
    })
}

/// Why a rebuild must wait: a voter that is neither heard nor written off may have the only history.
/// That holds for one that was removed too, and surveys ask it for as long as it is placed.
/// It also holds for a blank one, whose disk may only be unmounted.
pub(super) fn hindrance(host: &Host, shard: ShardId, reached: &Statuses) -> Option<String> {
    let gone = host.witness.written_off();
    let is_awaited = |node: &NodeId| {
        !gone.contains(node)
            && reached.get(node).is_none_or(|it| it.report.blank || it.closed.contains(&shard))
    };
    let node = host.witness.placement(shard).nodes().find(is_awaited)?;
    Some(format!(
        "node {node} may hold the history of shard {shard}; start it, mend it or write it off. \
         If its disk is empty, mount it or run `quorate node --accept-empty` there"
    ))
}
