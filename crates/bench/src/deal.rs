//! Which lane plays what.
//!
//! Each committee has one *home* lane, which rotates it and reads it. One that is too busy for a
//! lane also has *guests*: the other lanes take turns with the home at its decisions.

use crate::{Workload, layout::Layout};
use quorate_protocol::{ShardId, reply::ShardView};
use std::collections::{BTreeMap, BTreeSet};

/// A committee is shared if it alone would be this much of a lane's, or a machine's, fair share.
const TOO_BUSY: f64 = 0.5;
/// The decisions a second that a lane is given by default: about half of what it can play.
pub const LANE_PER_S: f64 = 10_000.0;
/// A machine's lanes also share any committee with this many. Homes are dealt by count, so such
/// committees come on top of a fair share, and several may fall to one lane.
const HOT_PER_S: f64 = LANE_PER_S / 10.0;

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
    shards: &[ShardView],
    part: (u32, u32),
    lanes: usize,
    by_shard: bool,
) -> Vec<Hand> {
    fn share(all: &[u32], index: usize, of: usize) -> &[u32] {
        &all[all.len() * index / of..all.len() * (index + 1) / of]
    }
    let (part, parts) = (part.0 as usize, part.1 as usize);
    let shard = |&committee: &u32| layout.name(committee).shard(shards.len() as u32) as usize;
    let mut committees: Vec<_> = (0..layout.workload.committees).collect();
    // Machines may see different leaders, so only the shard decides between them.
    committees.sort_by_cached_key(shard);
    let mut ours = share(&committees, part, parts).to_vec();
    if by_shard && shards.len() >= parts {
        ours = committees;
        ours.retain(|committee| shard(committee) * parts / shards.len() == part);
    }
    ours.sort_by_cached_key(|committee| shards[shard(committee)].replicas.first());

    let workload = &layout.workload;
    let too_busy = |players: usize| TOO_BUSY / players as f64;
    let mut among_machines = busier_than(workload, too_busy(parts));
    among_machines.retain(|_| parts > 1);
    let hot = HOT_PER_S / workload.highest_rate();
    let mut among_lanes = busier_than(workload, too_busy(parts * lanes).min(hot));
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

/// The committees that, at some time, get more than this share of all decisions.
fn busier_than(workload: &Workload, share: f64) -> BTreeSet<u32> {
    let weights = (1..=workload.committees).map(|rank| f64::from(rank).powf(-workload.zipf));
    let least = weights.clone().sum::<f64>() * share;
    let ranks = weights.take_while(|weight| *weight > least).count();
    let periods = (0..=workload.period_at(workload.duration_s)).take_while(|_| ranks > 0);
    periods.flat_map(|period| workload.ranking(period).into_iter().take(ranks)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schedule::{Schedule, What};

    /// The most signatures that one lane makes under one ranking, as a multiple of its fair share.
    fn worst_share(seed: i64, lanes: usize) -> f64 {
        let mut peak = Workload::parse(include_str!("../../../workloads/peak.toml")).unwrap();
        // Neither changes who plays what, and both save time.
        (peak.seed, peak.operators, peak.duration_s) = (seed, 100, 20.0);
        let layout = Layout::new(peak, "c".into()).unwrap();
        let workload = &layout.workload;
        let shard =
            |number: u32| ShardView { lineage: 0, log: 0, lost: false, replicas: vec![number % 5] };
        let mut hands = deal(&layout, &Vec::from_iter((0..20).map(shard)), (0, 1), lanes, false);
        let sizes = Vec::from_iter((0..workload.committees).map(|it| workload.size_of(it)));
        let mut homes = vec![0; sizes.len()];
        for (lane, hand) in hands.iter().enumerate() {
            hand.homes.iter().for_each(|&committee| homes[committee as usize] = lane);
        }

        let (mut schedule, mut loads) = (Schedule::new(workload), BTreeMap::new());
        let arrivals = std::iter::from_fn(|| schedule.poll(crate::Micros::MAX));
        for arrival in arrivals.filter(|it| it.what == What::Decision) {
            let period = workload.period_at(crate::seconds(arrival.due));
            let (committee, mut players) = (arrival.committee as usize, 0);
            for (lane, hand) in hands.iter_mut().enumerate() {
                let turn = hand.turns.get_mut(&arrival.committee);
                if turn.map_or(homes[committee] == lane, Turn::take) {
                    loads.entry(period).or_insert_with(|| vec![0; lanes])[lane] += sizes[committee];
                    players += 1;
                }
            }
            assert_eq!(players, 1);
        }
        let worst = |loads: &Vec<usize>| {
            (loads.iter().max().unwrap() * lanes) as f64 / loads.iter().sum::<usize>() as f64
        };
        loads.values().map(worst).fold(0.0, f64::max)
    }

    /// A lane was measured to fall behind at about 17,000 decisions a second.
    #[test]
    fn no_lane_gets_more_of_the_peak_than_it_can_play() {
        for (seed, lanes) in [(1, 4), (2, 4), (3, 4), (1, 6), (2, 6), (3, 6)] {
            let per_s = worst_share(seed, lanes) * 50_000.0 / lanes as f64;
            assert!(per_s < 15_000.0, "seed {seed}, {lanes} lanes: one has {per_s:.0} a second");
        }
    }
}
