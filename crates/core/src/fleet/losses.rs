//! Which shards only a rebuild can bring back. Every status and every rebuild is judged by this.
//!
//! A shard is lost if most of the voters under its [`Ceiling`] are written off. A move can end with
//! its old voters or its new, so it must have lost most of both.
//!
//! The fleet's record may also hide a loss, if no log that is left has the move that it names. Then the
//! survivors' word is taken: all have spoken, none leads, and the best log among them is stuck.

use super::Statuses;
use crate::frame::Message;
use crate::host::Host;
use crate::map::latest_placement;
use crate::rewind::GREET_EVERY_MS;
use crate::shard::{Group, Shard, Shards};
use itertools::Itertools;
use quorate_consensus::Position;
use quorate_protocol::majority::is_majority;
use quorate_protocol::{NodeId, ShardId};
use quorate_witness::Ceiling;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The nodes of the roster that a removed one asks to speak for it.
const SPOKESMEN: usize = 5;

/// What a replica says of its own log. The order puts the best log last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Log {
    pub lineage: u32,
    pub last: Option<Position>,
    /// Whether the log names voters that are mostly written off.
    pub is_stuck: bool,
}

impl Log {
    pub fn of(host: &Host, shard: &Shard) -> Self {
        let last = shard.raft().position(shard.raft().last_index());
        let (group, voters) = (shard.group(), shard.raft().membership());
        let lineage = voters.map_or(group.lineage, |it| group.placement(it).lineage);
        Self { lineage, last, is_stuck: shard.is_stuck(&host.context()) }
    }
}

/// What the last poll from here found.
#[derive(Default)]
pub(crate) struct Losses {
    /// The lost shards, each with its lineage.
    lost: BTreeMap<ShardId, u32>,
    /// The suspect shards for which the poll gave no ceiling.
    pub(super) open: Vec<ShardId>,
}

impl Losses {
    /// The shards that are worth a poll.
    pub(super) fn suspects(host: &Host, statuses: &Statuses) -> Vec<ShardId> {
        let stuck = logs(statuses).filter(|(_, log)| log.is_stuck).map(|((shard, _), _)| shard);
        let (stuck, gone) = (BTreeSet::from_iter(stuck), host.witness.written_off());
        let is_suspect = |shard: &ShardId| {
            let known = [host.witness.placement(*shard), latest_placement(host, *shard)];
            stuck.contains(shard) || known.iter().any(|it| it.is_lost(|it| gone.contains(it)))
        };
        (0..host.settings.charter.shards).filter(is_suspect).collect()
    }

    pub(super) fn of(
        host: &Host,
        statuses: &Statuses,
        suspects: &[(ShardId, Option<Ceiling>)],
    ) -> Self {
        let (roster, gone) = (host.witness.roster(), host.witness.written_off());
        let logs = BTreeMap::from_iter(logs(statuses));
        let replicas = statuses.values().flat_map(|status| &status.report.replicas);
        let led = BTreeSet::from_iter(replicas.filter(|it| it.leads).map(|it| it.shard));
        let is_lost = |&(shard, ceiling): &(ShardId, &Ceiling)| {
            let placement = &ceiling.placement;
            let are_most = |is_out: &dyn Fn(&NodeId) -> bool| {
                is_majority(
                    placement.voters.iter().filter(|it| is_out(it)).count(),
                    placement.voters.len(),
                )
            };
            let log = |node: NodeId| {
                logs.get(&(shard, node)).filter(|it| it.lineage == placement.lineage)
            };
            let is_stuck = |node: NodeId| log(node).is_some_and(|it| it.is_stuck);
            let survivors = || placement.nodes().filter(|node| !gone.contains(node));
            // The silence of a removed node is harmless only if it could not be elected.
            let has_spoken = |node| {
                statuses.get(&node).is_some_and(|it| !it.closed.contains(&shard))
                    || is_stuck(node)
                    || roster.node(node).is_none()
                        && are_most(&|it| gone.contains(it) || is_stuck(*it))
            };
            // A survivor that nobody has addressed has no replica. An empty one would go by what is witnessed.
            let none_would_do = host.witness.placement(shard).is_lost(|it| gone.contains(it));
            placement.is_lost(|node| gone.contains(node))
                || survivors().all(has_spoken)
                    && !led.contains(&shard)
                    && survivors().filter_map(log).max().map_or(none_would_do, |it| it.is_stuck)
        };
        let proven = suspects.iter().filter_map(|(shard, it)| Some((*shard, it.as_ref()?)));
        Self {
            lost: proven.filter(is_lost).map(|(shard, it)| (shard, it.placement.lineage)).collect(),
            open: suspects.iter().filter(|(_, it)| it.is_none()).map(|(shard, _)| *shard).collect(),
        }
    }

    pub fn includes(&self, shard: ShardId, lineage: u32) -> bool {
        self.lost.get(&shard) == Some(&lineage)
    }
}

fn logs(statuses: &Statuses) -> impl Iterator<Item = ((ShardId, NodeId), Log)> {
    statuses.iter().flat_map(|(&node, status)| {
        let own = status.logs.iter().map(move |&(shard, log)| ((shard, node), log));
        own.chain(status.stuck_outsiders.iter().copied())
    })
}

/// A removed node may be the only one to know that a shard is lost, so nodes of the roster speak for it.
/// Otherwise it would have to be written off too, which can leave an old roster without a majority.
pub(crate) fn tell_if_stuck(host: &mut Host, shards: &Shards) {
    let now = host.clock();
    host.fleet.stuck_outsiders.retain(|_, (_, told_at)| now <= *told_at + 2 * GREET_EVERY_MS);
    let roster = host.witness.roster().clone();
    if roster.node(host.id()).is_some() {
        return;
    }
    for shard in shards.values() {
        let Log { lineage, last, is_stuck } = Log::of(host, shard);
        let group = Group { lineage, ..shard.group() };
        let others = roster.nodes().iter().map(|node| &node.id);
        let nodes = roster.planned(group.shard).iter().chain(others);
        let standing = nodes.filter(|node| is_stuck && !host.witness.written_off().contains(node));
        for node in standing.unique().take(SPOKESMEN) {
            host.io.outbox.send(*node, Message::Stuck(group, last));
        }
    }
}
