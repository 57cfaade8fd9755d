//! A shard that has what it needs must serve, whatever else is broken.
//!
//! This knows nothing of elections or sweeps. It looks for a group of nodes that have long been
//! sound and in touch with each other, and asks only whether the promises say that they suffice.

use crate::World;
use crate::faults::Hosts;
use quorate_core::Metrics;
use quorate_protocol::{NodeId, ShardId};
use std::collections::{BTreeMap, BTreeSet};

/// How long a shard that has what it needs may leave every request unserved.
const PATIENCE_MS: u64 = 10_000;
/// A shard that has served nothing for this long is asked something.
const IDLE_MS: u64 = 2000;
const PROBE_EVERY_MS: u64 = 1000;

/// Each map says when something was last seen.
#[derive(Default)]
pub(crate) struct Stalls {
    unsound: BTreeMap<NodeId, u64>,
    unsure: BTreeMap<NodeId, u64>,
    cut: BTreeMap<(NodeId, NodeId), u64>,
    /// When a node was first seen to know of a write-off, since it last started.
    knows_of: BTreeMap<(NodeId, NodeId), u64>,
    hosted: BTreeMap<(ShardId, NodeId), u64>,
    probed: BTreeMap<ShardId, u64>,
    /// The nodes that were down at the last look. None is started while the operator waits for an answer.
    down: BTreeSet<NodeId>,
}

impl Stalls {
    pub fn observe(&mut self, world: &World) {
        let now = world.now();
        for id in world.ids() {
            let metrics =
                world.metrics(id).filter(|_| world.is_sound(id) && !self.down.contains(&id));
            // A low disk is no excuse until it takes no more writes.
            let is_full = |it: &Metrics| it.disk_low && it.unready == Some("disk_stalled");
            let metrics =
                metrics.filter(|it| !is_full(it) && it.health.damaged == 0 && !it.removed);
            let [unsound, unsure] =
                [&mut self.unsound, &mut self.unsure].map(|seen| seen.entry(id).or_insert(now));
            if metrics.is_none() {
                *unsound = now;
            }
            if metrics.is_none_or(|it| !it.witness_sure || it.unsure > 0) {
                *unsure = now;
            }
            for gone in world.core(id).into_iter().flat_map(|core| core.written_off()) {
                self.knows_of.entry((id, *gone)).or_insert(now);
            }
        }
        self.down = world.ids().filter(|id| !world.is_up(*id)).collect();
        self.knows_of.retain(|(id, _), _| world.is_up(*id));
        let stalled = world.stalls.iter().filter(|(_, until)| **until > now).map(|(link, _)| link);
        self.cut.extend(world.cuts.iter().chain(stalled).map(|link| (*link, now)));
    }

    /// Returns the nodes at which to probe a shard that last served at `served_at`, if that is due.
    ///
    /// # Panics
    /// If it has had what it needs for too long.
    pub fn judge(
        &mut self,
        world: &World,
        hosts: &Hosts,
        shard: ShardId,
        served_at: u64,
    ) -> Vec<NodeId> {
        let now = world.now();
        self.hosted.extend(hosts.of(shard).iter().map(|id| ((shard, *id), now)));
        let probed_at = self.probed.entry(shard).or_default();
        if now < (served_at + IDLE_MS).max(*probed_at + PROBE_EVERY_MS) {
            return Vec::new();
        }
        *probed_at = now;
        if now > served_at + PATIENCE_MS {
            let since = now - PATIENCE_MS;
            // Until its rebuild, a shard was on the nodes that are gone.
            let has_hosted = |id: &NodeId| self.hosted.get(&(shard, *id)) >= Some(&since);
            let hosts = &world.ids().filter(has_hosted).collect();
            let group = self.steady_group(world, since);
            assert!(
                !self.suffices(world, &group, hosts, since),
                "shard {shard}, on {hosts:?}, has served nothing from {served_at} to {now} ms, \
                 though nodes {group:?} were sound and in touch"
            );
        }
        self.steady_group(world, now - PROBE_EVERY_MS).into_iter().collect()
    }

    /// Leaves out the node with the most cuts, until there are none.
    fn steady_group(&self, world: &World, since: u64) -> BTreeSet<NodeId> {
        let is_sound = |id: &NodeId| self.unsound.get(id).is_some_and(|at| *at < since);
        let mut group = BTreeSet::from_iter(world.ids().filter(is_sound));
        loop {
            let mut cuts = BTreeMap::<NodeId, u32>::new();
            for (&(from, to), &at) in &self.cut {
                if at >= since && from != to && group.contains(&from) && group.contains(&to) {
                    [from, to].into_iter().for_each(|id| *cuts.entry(id).or_default() += 1);
                }
            }
            match cuts.into_iter().max_by_key(|(_, count)| *count) {
                Some((id, _)) => group.remove(&id),
                None => return group,
            };
        }
    }

    /// The shard and the fleet each need a sure majority, or else all who are not written off.
    fn suffices(
        &self,
        world: &World,
        group: &BTreeSet<NodeId>,
        hosts: &BTreeSet<NodeId>,
        since: u64,
    ) -> bool {
        let is_written_off = |id: NodeId| {
            group.iter().any(|node| self.knows_of.get(&(*node, id)).is_some_and(|at| *at < since))
        };
        let is_present = |id: NodeId| group.contains(&id) && !is_written_off(id);
        let is_sure = |id: NodeId| is_present(id) && self.unsure[&id] < since;
        // Whichever `size` of the nodes make up the roster or the voters.
        let has_enough = |nodes: Vec<NodeId>, size: u32| {
            let most = |fits: &dyn Fn(NodeId) -> bool| {
                2 * nodes.iter().filter(|id| !fits(**id)).count() < size as usize
            };
            most(&is_sure)
                || most(&is_present)
                    && nodes.iter().all(|id| is_present(*id) || is_written_off(*id))
        };
        has_enough(hosts.iter().copied().collect(), world.scenario.replicas)
            && has_enough(world.ids().collect(), world.scenario.nodes)
    }
}
