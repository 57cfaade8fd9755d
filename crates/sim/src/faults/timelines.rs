//! Abandoned timelines: the plot that makes them, and the operator who chooses between them.

use super::plots::Act::{self, *};
use super::{Fate, Fault, Faults};
use crate::{Lane, World, pick};
use quorate_core::{give_up, timeline};
use quorate_crypto::Hash;
use quorate_protocol::ledger::Head;
use quorate_protocol::{NodeId, ShardId};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::sync::Arc;

/// How long the status must show the same timelines before the operator acts.
const DELIBERATION_MS: u64 = 2000;

#[derive(Default)]
pub(super) struct Timelines {
    /// What a sure witness has known to be witnessed, since the fleet last went back.
    live: BTreeMap<ShardId, Head>,
    /// Each node's timeline in each shard that has forked, and since when.
    shown: BTreeMap<ShardId, (Vec<(NodeId, Hash)>, u64)>,
}

/// Disks are copied at any moment, recoveries included. `hosts` come first in `all`.
pub(super) fn plot(world: &mut World, hosts: &[NodeId], all: &[NodeId]) -> Vec<Act> {
    let rng = &mut world.rng;
    let strike = |fault| Strike(fault, hosts[..1].to_vec());
    let mut acts = vec![strike(Fault::Backup)];
    for round in 0..rng.random_range(2..=4) {
        acts.push(match if round == 0 { rng.random_range(0..2) } else { rng.random_range(0..6) } {
            0 => strike(Fault::PowerCutOfAll),
            1 => LoseShard(hosts.to_vec()),
            _ => GoBack,
        });
        if rng.random_bool(0.3) {
            acts.extend([Start(all.to_vec()), Wait(rng.random_range(500..900))]);
            acts.push(strike(Fault::Backup));
        }
        // The new timeline is then barely stored when the old disks come.
        let is_hasty = rng.random_bool(0.3);
        acts.push(Mend);
        acts.extend(is_hasty.then(|| Lag(all.to_vec(), Lane::Witness, pick(rng, &[200, 700]))));
        acts.push(AwaitRecovery);
        acts.extend((!is_hasty && rng.random_bool(0.6)).then_some(Rotate));
        let rest_ms = if is_hasty { 0 } else { pick(rng, &[0, 100, 2000]) };
        acts.extend([Decide, Wait(rest_ms), strike(Fault::Backup)]);
        if round > 0 {
            let (among, count) = (pick(rng, &[hosts, hosts, all]), rng.random_range(1..=2));
            let old = Vec::from_iter(among.choose_multiple(rng, count).copied());
            acts.push(PutBack(old.clone()));
            acts.extend(rng.random_bool(0.6).then(|| strike(Fault::PowerCutOfAll)));
            acts.extend(rng.random_bool(0.6).then_some(Question(old, 300)));
            acts.extend([AwaitRecovery, AwaitRecovery]);
        }
    }
    acts
}

impl Faults {
    /// Every disk goes back to one moment, in any timeline.
    pub(super) fn go_back(&mut self, world: &mut World) {
        if let Some(images) = self.backups.choose(&mut world.rng) {
            self.roll_back_fleet(world, &Fate::Restored(images.clone()));
        }
    }

    /// As many of these as the bounds allow each go back to a moment of their own.
    pub(super) fn put_back(&mut self, world: &mut World, nodes: &[NodeId]) {
        for &id in nodes {
            let images = self.backups.choose(&mut world.rng).cloned().unwrap_or_default();
            self.lose(world, &[id], &Fate::Restored(images));
        }
    }

    /// Wipes them all, if they are a minority of the fleet.
    pub(super) fn lose_shard(&mut self, world: &mut World, hosts: &[NodeId]) {
        let losses = std::mem::replace(&mut world.scenario.losses, crate::Losses::OfTheFleet);
        self.lose(world, hosts, &Fate::WIPED);
        world.scenario.losses = losses;
    }

    /// Does what the runbook says. That excuses no loss, since the node should hold nothing that is live.
    pub(super) fn give_up_timeline(&mut self, world: &mut World, id: NodeId, shard: ShardId) {
        tracing::debug!(now = world.now(), id, shard, "gives up its timeline");
        self.bounds.count(id, false);
        world.kill(id);
        let disk = Arc::new(world.machine(id).disk.clone());
        // If the disk fails meanwhile, the fork shows again after the next start.
        if world.rng.random_bool(0.7) {
            _ = timeline::give_up(disk, &[shard], world.scenario.shards);
        } else {
            // As a runbook of 0.7.0 has it. The abandoned log stays.
            tracing::debug!(id, shard, "gives up only the ledger");
            _ = give_up::ledger(disk, shard);
        }
    }

    /// The operator keeps the timeline that users saw last, or any if they have seen none.
    pub(super) fn choose_timelines(&mut self, world: &mut World) {
        if !self.bounds.has_gone_back {
            return;
        }
        for shard in 0..world.scenario.shards {
            let cores = || world.ids().filter_map(|id| Some((id, world.core(id)?)));
            let live = self.timelines.live.entry(shard).or_insert(Head::EMPTY);
            for (_, core) in cores().filter(|(_, it)| it.witness().is_sure(shard)) {
                let known = core.witness().witnessed(shard).head();
                *live = std::cmp::max_by_key(known, *live, |it| it.length);
            }
            let branches = Vec::from_iter(cores().filter_map(|(id, core)| {
                Some((id, core.branches().into_iter().find(|it| it.shard == shard)?))
            }));
            let is_held = |rival| branches.iter().any(|(_, it)| it.witnessed == rival);
            if branches.len() < world.machines.len()
                || !branches.iter().any(|(_, it)| it.rival.is_some_and(is_held))
            {
                self.timelines.shown.remove(&shard);
                continue;
            }
            let sides = Vec::from_iter(branches.iter().map(|(id, it)| (*id, it.timeline)));
            let (shown, since) = self.timelines.shown.entry(shard).or_default();
            if *shown != sides {
                (*shown, *since) = (sides.clone(), world.now());
            }
            if world.now() < *since + DELIBERATION_MS {
                continue;
            }
            let is_live = |(id, _): &&(NodeId, Hash)| {
                world
                    .core(*id)
                    .is_some_and(|it| matches!(it.witness().view(shard, *live), Ok(Some(_))))
            };
            let choices = Vec::from_iter(sides.iter().filter(is_live));
            let Some(&&(_, kept)) = choices.choose(&mut world.rng) else { continue };
            tracing::debug!(now = world.now(), shard, ?live, ?kept, ?branches, "chooses");
            self.summary.add("given_up", "forked", 1);
            for (id, _) in sides.iter().filter(|(_, timeline)| *timeline != kept) {
                self.give_up_timeline(world, *id, shard);
            }
        }
    }
}
