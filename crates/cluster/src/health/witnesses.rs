//! The one count of the witnesses without whose majority no rotation, freeze or revocation passes.

use quorate_protocol::NodeId;
use quorate_protocol::majority::is_majority;
use quorate_protocol::reply::{FleetView, NodeReport};
use std::collections::BTreeSet;

#[derive(Debug)]
pub(super) struct Witnesses {
    /// The nodes of any roster that are sure, and are not written off.
    counted: BTreeSet<NodeId>,
    /// The nodes of any roster that are about to stop.
    stopping: BTreeSet<NodeId>,
    /// Every roster that has a say.
    rosters: Vec<BTreeSet<NodeId>>,
}

/// A node that was only cut off calls itself sure until it hears that it is excused.
pub(super) fn is_sure(fleet: &FleetView, report: &NodeReport) -> bool {
    report.witness_sure && !fleet.excused.contains(&report.node)
}

impl Witnesses {
    pub fn of(fleet: &FleetView) -> Self {
        let sure = fleet.reports.iter().filter(|it| is_sure(fleet, it)).map(|it| it.node);
        let older = fleet.older_rosters.iter().map(|it| it.nodes.iter().copied().collect());
        Self {
            counted: sure.filter(|it| !fleet.network.written_off.contains(it)).collect(),
            stopping: fleet.reports.iter().filter(|it| it.stopping).map(|it| it.node).collect(),
            rosters: older.chain([fleet.network.nodes.iter().map(|it| it.id).collect()]).collect(),
        }
    }

    pub fn counts(&self, node: NodeId) -> bool {
        self.counted.contains(&node)
    }

    pub fn is_stopping(&self, node: NodeId) -> bool {
        self.stopping.contains(&node)
    }

    /// The rosters that have no majority of witnesses that count, among those that `stay`.
    pub fn short_rosters(
        &self,
        stay: impl Fn(NodeId) -> bool,
    ) -> impl Iterator<Item = &BTreeSet<NodeId>> {
        self.rosters.iter().filter(move |roster| {
            let left = roster.iter().filter(|it| self.counts(**it) && stay(**it));
            !is_majority(left.count(), roster.len())
        })
    }

    /// The silent nodes of each roster that is short, although most of it runs.
    pub fn awaited(&self, up: &BTreeSet<NodeId>, gone: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let (running, mut awaited) = (up - gone, BTreeSet::new());
        for roster in self.short_rosters(|_| true) {
            if is_majority(roster.intersection(&running).count(), roster.len()) {
                awaited.extend(&(roster - up) - gone);
            }
        }
        awaited.into_iter().collect()
    }
}
