//! Which lane plays what.
//!
//! Each committee has one *home* lane, which rotates it and reads it. One that is too busy for a
//! lane also has *guests*: the other lanes take turns with the home at its decisions.

use crate::layout::Layout;
use quorate_protocol::{ShardId, reply::NetworkView};
use std::collections::{BTreeMap, BTreeSet};

/// A committee is shared if it alone would be this much of a lane's, or a machine's, fair share.
const TOO_BUSY: f64 = 0.5;

/// One lane's share of the load.
#[derive(Debug, Default)]
pub struct Hand {
    pub homes: Vec<u32>,
    /// The committees whose decisions it shares with other lanes, as their home or a guest.
    pub turns: BTreeMap<u32, Turn>,
}

/// Every lane sees the same arrivals, so each can count them and take its own.
#[derive(Debug, Clone, Copy)]
pub struct Turn {
    next: u64,
    every: u64,
}

impl Turn {
    /// Whether the next decision of the committee is this lane's.
    pub fn take(&mut self) -> bool {
        let is_ours = self.next == 0;
        self.next = if is_ours { self.every } else { self.next } - 1;
        is_ours
    }
}

/// Neighbours share a leader, so each lane talks to few nodes, in large batches.
///
/// With `by_shard`, machines take whole shards if there are enough, so that no two follow the same.
pub fn deal(
    layout: &Layout,
    map: &NetworkView,
    part: (u32, u32),
    lanes: usize,
    by_shard: bool,
) -> Vec<Hand> {
    fn share(all: &[u32], index: usize, of: usize) -> &[u32] {
        &all[all.len() * index / of..all.len() * (index + 1) / of]
    }
    let (part, parts) = (part.0 as usize, part.1 as usize);
    let shard = |&committee: &u32| layout.name(committee).shard(map.shards.len() as u32) as usize;
    let mut committees: Vec<_> = (0..layout.workload.committees).collect();
    // Machines may see different leaders, so only the shard decides between them.
    committees.sort_by_cached_key(shard);
    let mut ours = share(&committees, part, parts).to_vec();
    if by_shard && map.shards.len() >= parts {
        ours = committees;
        ours.retain(|committee| shard(committee) * parts / map.shards.len() == part);
    }
    ours.sort_by_cached_key(|committee| map.shards[shard(committee)].replicas.first());

    let among_machines = too_busy(layout, parts);
    let mut among_lanes = too_busy(layout, parts * lanes);
    among_lanes.retain(|committee| lanes > 1 && ours.contains(committee));
    let turn = |next: usize, every: usize| Turn { next: next as u64, every: every as u64 };
    let hand = |lane: usize| {
        let local = among_lanes.iter().map(|&it| (it, turn(lane, lanes)));
        let global =
            among_machines.iter().map(|&it| (it, turn(part + parts * lane, parts * lanes)));
        Hand { homes: share(&ours, lane, lanes).to_vec(), turns: local.chain(global).collect() }
    };
    (0..lanes).map(hand).collect()
}

/// The shards on which any of `hands` opens decisions.
pub fn shards_of(hands: &[Hand], layout: &Layout, shards: u32) -> Vec<ShardId> {
    let committees = hands.iter().flat_map(|hand| hand.homes.iter().chain(hand.turns.keys()));
    BTreeSet::from_iter(committees.map(|&it| layout.name(it).shard(shards))).into_iter().collect()
}

/// The committees that are, at some time, too busy for one of so many players.
fn too_busy(layout: &Layout, players: usize) -> BTreeSet<u32> {
    let workload = &layout.workload;
    let weights = (1..=workload.committees).map(|rank| f64::from(rank).powf(-workload.zipf));
    let least = weights.clone().sum::<f64>() * TOO_BUSY / players as f64;
    let ranks = weights.take_while(|weight| players > 1 && *weight > least).count();
    let periods = (0..=workload.period_at(workload.duration_s)).take_while(|_| ranks > 0);
    periods.flat_map(|period| workload.ranking(period).into_iter().take(ranks)).collect()
}
