//! Which nodes have not yet recovered, and so what more may go wrong and what the checker must allow.

use crate::{Losses, World};
use quorate_observer::Upset;
use quorate_protocol::{NodeId, ShardId};
use std::collections::BTreeSet;

/// How long a node goes by a clock that it no longer hears, and a little more.
const CLOCK_MEMORY_MS: u64 = 1500;

#[derive(Default)]
pub(super) struct Bounds {
    /// Nodes that have yet to catch up after their first start.
    newborn: BTreeSet<NodeId>,
    /// Nodes that are down, about to be, or not yet sure again.
    restarted: BTreeSet<NodeId>,
    /// Nodes whose disk has lost something that they have not yet got back.
    lost: BTreeSet<NodeId>,
    machines_seen: NodeId,
    /// Until when a node may not have heard from another lately.
    split_until: u64,
    /// Upsets that nothing outside a shard can see the end of.
    lasting: Vec<Upset>,
}

impl Bounds {
    /// Counts a node as restarted, and its disk as lost too if it `loses_disk`, unless that would
    /// pass the minority that the scenario allows.
    pub fn admit(&mut self, world: &World, id: NodeId, loses_disk: bool) -> bool {
        let (group, weak) = match world.scenario.losses {
            Losses::OfTheFleet => {
                (world.scenario.nodes, &(&self.lost | &self.restarted) | &self.newborn)
            }
            // Any record may have one rotten copy, which takes the place of a lost disk.
            _ if loses_disk && world.scenario.rots => {
                (world.scenario.replicas - 2, self.lost.clone())
            }
            _ if loses_disk => (world.scenario.replicas, self.lost.clone()),
            _ => (u32::MAX, BTreeSet::new()),
        };
        let fits = weak.iter().filter(|other| **other != id).count() < (group as usize - 1) / 2;
        if fits {
            self.count(id, loses_disk);
        }
        fits
    }

    pub fn count(&mut self, id: NodeId, loses_disk: bool) {
        self.restarted.insert(id);
        self.lost.extend(loses_disk.then_some(id));
    }

    pub fn allow_from_now_on(&mut self, upset: Upset) {
        if !self.allows(upset) {
            self.lasting.push(upset);
        }
    }

    pub fn allows(&self, upset: Upset) -> bool {
        self.lasting.contains(&upset)
    }

    /// Every disk is empty, as at the first start.
    pub fn refound(&mut self) {
        self.lasting.retain(|upset| *upset != Upset::FleetLoss);
        self.newborn.append(&mut self.lost);
        self.restarted.clear();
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
        let is_well =
            |id| !is_ailing(id) && world.metrics(id).is_some_and(|it| it.ready && it.witness_sure);
        for weak in [&mut self.newborn, &mut self.restarted, &mut self.lost] {
            weak.retain(|id| !is_well(*id));
        }
    }

    /// The upsets whose cause holds now. If shards `may_move`, any node may be a replica of any.
    pub fn causes(&self, world: &World, may_move: bool) -> Vec<(ShardId, Upset)> {
        let unsure = &self.restarted | &self.newborn;
        let mut causes = Vec::new();
        for shard in 0..world.scenario.shards {
            let is_host = |id: &&NodeId| may_move || world.first_roster.planned(shard).contains(id);
            let among = |nodes: &BTreeSet<NodeId>| nodes.iter().filter(is_host).count() as u32;
            let is_most = |nodes| 2 * among(nodes) > world.scenario.replicas;
            let restart =
                (among(&self.restarted) > 0 && is_most(&unsure)).then_some(Upset::Restart);
            let loss = is_most(&self.lost).then_some(Upset::Loss);
            // One clock can be half of a quorum only in a shard of three.
            let is_fast = |id| is_host(&&id) && world.machines[id as usize].clock_error_ms > 0;
            let is_split = world.scenario.replicas == 3
                && world.ids().any(is_fast)
                && world.now() < self.split_until;
            let upsets = restart
                .into_iter()
                .chain(loss)
                .chain(is_split.then_some(Upset::SplitClocks))
                .chain(self.lasting.iter().copied());
            causes.extend(upsets.map(|upset| (shard, upset)));
        }
        causes
    }
}
