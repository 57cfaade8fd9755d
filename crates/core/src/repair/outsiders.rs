//! A replica that cannot start cannot read its membership, and a placement names no learners. So a
//! stand-in that does not vote yet may have the only copy of what it lacks, and be known to no voter.
//!
//! After each round that fails, it asks a few more nodes of the roster. They prove their logs as any
//! lender does, and have no say in a verdict, since most of them never had the shard.

use super::holders;
use crate::host::Host;
use crate::shard::{Group, Shards};
use quorate_protocol::NodeId;

const ASKED_AT_ONCE: usize = 4;

/// The nodes that are not known to hold the group, the likeliest stand-ins first.
pub(super) fn of(host: &mut Host, shards: &Shards, group: Group) -> Vec<NodeId> {
    let holders = holders(host, shards, group);
    let mut nodes = Vec::from_iter(host.witness.roster().nodes().iter().map(|node| node.id));
    let written_off = host.witness.written_off();
    nodes.retain(|it| *it != host.id() && !holders.contains(it) && !written_off.contains(it));
    nodes.sort_by_cached_key(|node| group.rank_as_stand_in(*node));
    nodes
}

/// The nodes to ask once so many rounds have failed. The sweep starts again whenever it has gone twice as far as
/// before. So it reaches every node of a large fleet, and still returns to the likeliest, which may have been down.
pub(super) fn next(nodes: &[NodeId], failures: usize) -> &[NodeId] {
    let page = failures - (1 << failures.ilog2());
    let mut pages = nodes.chunks(ASKED_AT_ONCE);
    pages.nth(page % pages.len().max(1)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn the_sweep_reaches_every_node_and_keeps_returning_to_the_first() {
        for count in [0, 3, 9, 3000] {
            let nodes = Vec::from_iter(0..count);
            let asked = BTreeSet::from_iter((1..2048).flat_map(|it| next(&nodes, it)));
            assert_eq!(asked.len(), nodes.len());
            assert_eq!(next(&nodes, 64).first(), nodes.first());
        }
    }
}
