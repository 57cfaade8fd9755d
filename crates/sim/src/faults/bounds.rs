//! Which nodes have not yet recovered, and so what more may go wrong and what the checker must allow.

use super::Hosts;
use crate::{Losses, Scenario, World};
use quorate_observer::Upset;
use quorate_protocol::{NodeId, ShardId};
use std::collections::{BTreeMap, BTreeSet};

/// How long a node goes by a clock that it no longer hears, and a little more.
const CLOCK_MEMORY_MS: u64 = 1500;
/// The longest that a stall or a pause holds up a reading of a clock, and a little more.
const STALEST_READING_MS: u64 = 6000;

pub(super) struct Bounds {
    pub hosts: Hosts,
    /// Nodes that have yet to catch up after their first start.
    newborn: BTreeSet<NodeId>,
    /// Nodes that are down, about to be, or not yet sure again.
    restarted: BTreeSet<NodeId>,
    /// Nodes whose disk has lost something that they have not yet got back.
    lost: BTreeSet<NodeId>,
    /// The last entry of each replica that had some when it was last seen.
    log_ends: BTreeMap<(NodeId, ShardId), u64>,
    /// By shard, the first entry that no replica with the whole history was ever seen to have trimmed.
    first_kept: BTreeMap<ShardId, u64>,
    /// Any record may have one rotten copy, which takes the place of one lost disk.
    pub has_rot: bool,
    founders: NodeId,
    /// The least that the roster which witnesses every shard can be.
    pub fleet_size: u32,
    machines_seen: NodeId,
    /// Until when a node may not have heard from another lately.
    split_until: u64,
    /// Disks may be from two timelines.
    pub has_gone_back: bool,
    /// Until every node is ready again. The checker then judges new decisions in full, but leaves the
    /// chains to [`Chains`](crate::chains::Chains).
    pub has_lost_fleet: bool,
    /// A proof may bring back what was lost at any later time, so that loss never ends.
    pub is_restored: bool,
    /// Until when most clocks were wrong, if they ever were.
    pub clocks_wrong_until: Option<u64>,
}

impl Bounds {
    pub fn new(world: &World) -> Self {
        Self {
            hosts: Hosts::new(world),
            newborn: BTreeSet::new(),
            restarted: BTreeSet::new(),
            lost: BTreeSet::new(),
            log_ends: BTreeMap::new(),
            first_kept: BTreeMap::new(),
            has_rot: world.scenario.rots,
            fleet_size: world.scenario.nodes,
            founders: world.scenario.nodes,
            machines_seen: 0,
            split_until: 0,
            has_gone_back: false,
            has_lost_fleet: false,
            is_restored: false,
            clocks_wrong_until: None,
        }
    }

    /// Counts a node's disk as lost, unless that would pass the minority that the scenario allows.
    pub fn admit_loss(&mut self, world: &World, id: NodeId) -> bool {
        let fits = self.could_lose(world, id);
        if fits {
            self.count(id, true);
        }
        fits
    }

    pub fn could_lose(&self, world: &World, id: NodeId) -> bool {
        self.lost.iter().filter(|other| **other != id).count() + usize::from(self.has_rot)
            < self.minority(world)
    }

    pub fn admit_rot(&mut self, world: &World) -> bool {
        self.has_rot |= self.lost.len() < self.minority(world);
        self.has_rot
    }

    /// Any number of nodes may restart.
    pub fn count(&mut self, id: NodeId, loses_disk: bool) {
        self.restarted.insert(id);
        self.lost.extend(loses_disk.then_some(id));
    }

    /// Every disk is empty, as at the first start.
    pub fn refound(&mut self) {
        (self.has_gone_back, self.has_lost_fleet) = (false, false);
        self.newborn.append(&mut self.lost);
        self.restarted.clear();
    }

    pub fn has_recovered(&self, destroyed: &BTreeSet<NodeId>) -> bool {
        // A machine that was added may never get into the roster.
        let founders = self.newborn.range(..self.founders);
        self.restarted.iter().chain(founders).all(|id| destroyed.contains(id))
    }

    pub fn is_whole(&self, id: NodeId) -> bool {
        !self.lost.contains(&id) && !self.newborn.contains(&id)
    }

    /// Takes a node's word that it is ready, as an operator would, unless it `is_ailing`.
    pub fn update(&mut self, world: &World, is_ailing: impl Fn(NodeId) -> bool) {
        self.newborn.extend(self.machines_seen..world.ids().end);
        self.machines_seen = world.ids().end;
        if !world.is_whole() {
            self.split_until = world.now() + CLOCK_MEMORY_MS;
        }
        self.count_expired_logs(world);
        let is_well =
            |id| !is_ailing(id) && world.metrics(id).is_some_and(|it| it.ready && it.witness_sure);
        for weak in [&mut self.newborn, &mut self.restarted, &mut self.lost] {
            weak.retain(|id| !is_well(*id));
        }
        self.has_lost_fleet &= self.is_restored || !self.lost.is_empty();
        self.hosts.update(world, is_well);
    }

    /// A replica on a full disk starts anew once the retention has passed its whole log. That loses
    /// nothing that is still owed, so it counts only as a restart.
    fn count_expired_logs(&mut self, world: &World) {
        let cores = || world.ids().filter_map(|id| Some((id, world.core(id)?)));
        for (shard, first) in cores().flat_map(|(_, core)| core.trimmed_logs()) {
            let known = self.first_kept.entry(shard).or_default();
            *known = first.max(*known);
        }
        for (id, core) in cores() {
            for (shard, raft) in core.replicas() {
                if raft.last_index() > 0 {
                    self.log_ends.insert((id, shard), raft.last_index());
                } else if let Some(end) = self.log_ends.remove(&(id, shard))
                    && self.first_kept.get(&shard).is_some_and(|first| end + 1 < *first)
                    && core.metrics().disk_low
                {
                    self.count(id, false);
                }
            }
        }
    }

    /// How many disks may be lost at once.
    fn minority(&self, world: &World) -> usize {
        let Scenario { losses, replicas, .. } = world.scenario;
        let group = if losses == Losses::OfTheFleet { self.fleet_size } else { replicas };
        (group as usize - 1) / 2
    }

    /// The upsets whose cause holds now.
    pub fn causes(&self, world: &World) -> Vec<(ShardId, Upset)> {
        let unsure = &self.restarted | &self.newborn;
        let mut causes = Vec::new();
        for shard in 0..world.scenario.shards {
            let is_host = |id: &&NodeId| self.hosts.of(shard).contains(id);
            let among = |nodes: &BTreeSet<NodeId>| nodes.iter().filter(is_host).count() as u32;
            let is_most = |count| 2 * count > world.scenario.replicas;
            let restart =
                (among(&self.restarted) > 0 && is_most(among(&unsure))).then_some(Upset::Restart);
            let loss = is_most(among(&self.lost) + u32::from(self.has_rot)).then_some(Upset::Loss);
            // One clock can be half of a quorum only in a shard of three.
            let is_fast = |id| is_host(&&id) && world.machines[id as usize].clock_error_ms > 0;
            let is_split = world.scenario.replicas == 3
                && world.ids().any(is_fast)
                && world.now() < self.split_until;
            // Old disks may bring back a time that was ahead.
            let is_mistimed = self
                .clocks_wrong_until
                .is_some_and(|until| world.now() < until + STALEST_READING_MS || loss.is_some());
            let upsets = restart
                .into_iter()
                .chain(loss)
                .chain(is_split.then_some(Upset::SplitClocks))
                .chain(is_mistimed.then_some(Upset::Clocks))
                .chain(self.has_lost_fleet.then_some(Upset::FleetLoss));
            causes.extend(upsets.map(|upset| (shard, upset)));
        }
        causes
    }
}
