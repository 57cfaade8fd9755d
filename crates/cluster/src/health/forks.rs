//! Which shards wait for an operator to choose between timelines, and which nodes hold each.

use quorate_protocol::ledger::Head;
use quorate_protocol::reply::{Branch, BranchEpoch, NodeReport};
use quorate_protocol::{NodeId, ShardId};
use serde::Serialize;
use std::collections::BTreeMap;

/// Shards whose witnesses are split between timelines in the same way.
#[derive(Debug, Serialize)]
pub struct Fork {
    /// In order.
    pub shards: Vec<ShardId>,
    /// Two or more, in the order of their first nodes. None, if all but one may be on silent nodes.
    pub timelines: Vec<Timeline>,
    /// Nodes that do not report, and may hold any timeline.
    pub silent: Vec<NodeId>,
    /// Nodes that report, and have yet to say which they hold.
    pub unplaced: Vec<NodeId>,
    /// Nodes that some side calls in vain, and that joined after the newest roster known here.
    pub later: Vec<NodeId>,
}

/// One side of a [`Fork`].
#[derive(Debug, Default, Serialize)]
pub struct Timeline {
    /// The nodes that hold it.
    pub nodes: Vec<NodeId>,
    /// Their ledgers are empty, as after a wipe or `--give-up-timeline`. To keep this side would lose every committee.
    pub is_empty: bool,
    /// The latest epochs of each shard, but for those that every side names.
    pub epochs: Vec<BranchEpoch>,
    /// The shards of which none of its nodes has a replica. To keep it loses their decisions since the fork.
    pub lacks: Vec<ShardId>,
    /// The same, where a node that is silent or unplaced may yet turn out to have one.
    pub may_lack: Vec<ShardId>,
}

impl Fork {
    /// Finds them in the nodes' reports. The `silent` are down, and not written off.
    pub fn all_in(reports: &[NodeReport], silent: &[NodeId]) -> Vec<Self> {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for report in reports {
            for branch in &report.branches {
                by_shard.entry(branch.shard).or_default().push((report.node, branch));
            }
        }
        let mut forks = Vec::<Self>::new();
        for (shard, branches) in by_shard {
            let mut timelines = timelines(&branches).unwrap_or_default();
            if timelines.is_empty() && silent.is_empty() {
                continue;
            }
            let hosts = reports.iter().filter(|it| it.replicas.iter().any(|it| it.shard == shard));
            let is_unplaced = |node: &NodeId| branches.iter().all(|(by, _)| by != node);
            let unplaced = Vec::from_iter(reports.iter().map(|it| it.node).filter(is_unplaced));
            let is_complete = silent.is_empty() && unplaced.is_empty();
            for timeline in &mut timelines {
                if !hosts.clone().any(|it| timeline.nodes.contains(&it.node)) {
                    if is_complete { &mut timeline.lacks } else { &mut timeline.may_lack }
                        .push(shard);
                }
            }
            let sides = |it: &[Timeline]| {
                Vec::from_iter(it.iter().map(|it| (it.nodes.clone(), it.is_empty)))
            };
            if let Some(fork) =
                forks.iter_mut().find(|it| sides(&it.timelines) == sides(&timelines))
            {
                fork.shards.push(shard);
                for (known, more) in fork.timelines.iter_mut().zip(timelines) {
                    known.epochs.extend(more.epochs);
                    known.lacks.extend(more.lacks);
                    known.may_lack.extend(more.may_lack);
                }
                fork.unplaced.extend(unplaced);
                fork.unplaced.sort_unstable();
                fork.unplaced.dedup();
            } else {
                forks.push(Self {
                    shards: vec![shard],
                    timelines,
                    silent: silent.into(),
                    unplaced,
                    later: Vec::new(),
                });
            }
        }
        forks
    }

    /// The nodes that must give up their timeline, for `kept` to go on.
    pub fn rivals_of(&self, kept: &Timeline) -> Vec<NodeId> {
        let all = self.timelines.iter().flat_map(|it| &it.nodes).copied();
        let mut rivals = Vec::from_iter(all.filter(|node| !kept.nodes.contains(node)));
        rivals.sort_unstable();
        rivals
    }
}

/// Those of one shard, unless every copy that a node has found in conflict has since been given up.
fn timelines(branches: &[(NodeId, &Branch)]) -> Option<Vec<Timeline>> {
    // Machines that resume with their memory begin no generation, so then only the ends of the ledgers differ.
    let is_twin_of = |it: &Branch, other: &Branch| {
        it.rival == Some(other.witnessed)
            && it.witnessed != other.witnessed
            && it.timeline == other.timeline
    };
    let has_twins =
        branches.iter().any(|(_, it)| branches.iter().any(|(_, other)| is_twin_of(it, other)));
    let side = |it: &Branch| if has_twins { it.witnessed } else { it.timeline };
    let mut timelines = BTreeMap::new();
    for &(node, branch) in branches {
        let new =
            || Timeline { is_empty: true, epochs: branch.epochs.clone(), ..Timeline::default() };
        let timeline = timelines.entry(side(branch)).or_insert_with(new);
        timeline.nodes.push(node);
        timeline.is_empty &= branch.timeline == Head::EMPTY.digest;
    }
    let held = BTreeMap::from_iter(branches.iter().map(|(_, it)| (it.witnessed, side(it))));
    let has_rival = |it: &Branch| {
        it.rival.and_then(|rival| held.get(&rival)).is_some_and(|other| *other != side(it))
    };
    let mut timelines = Vec::from_iter(timelines.into_values());
    timelines.sort_by_key(|it| it.nodes[0]);
    let mut shared = timelines[0].epochs.clone();
    shared.retain(|epoch| timelines.iter().all(|it| it.epochs.contains(epoch)));
    timelines.iter_mut().for_each(|it| it.epochs.retain(|epoch| !shared.contains(epoch)));
    branches.iter().any(|(_, it)| has_rival(it)).then_some(timelines)
}
