//! Which nodes the ledgers [excuse](quorate_protocol::ledger::Record::Excused), so that a power cut does not wait
//! for a machine that died long ago.
//!
//! The leader of the fleet committee's shard decides, and records that in its own ledger. Every other shard
//! copies that set. To excuse a living node is safe, so a survey is evidence enough. It only costs time, since that
//! node then does not count until it is taken back.

use super::{Statuses, holdings};
use crate::host::Host;
use crate::shard::Shards;
use quorate_protocol::fleet::{most_excused, since};
use quorate_protocol::{NodeId, ShardId};
use quorate_shard::state::Excuse;
use quorate_witness::{Token, View};
use std::collections::{BTreeMap, BTreeSet};

/// Within the time for which a node must be missing.
const SURVEYS_PER_ABSENCE: u64 = 3;

#[derive(Default)]
pub(crate) struct Excuses {
    /// The next record of each shard that this node leads, if it needs one.
    pub due: BTreeMap<ShardId, Excuse>,
    /// A version of the roster, and how many of its nodes may be excused.
    cap: Option<(u64, usize)>,
    roll: Roll,
}

/// What a node has found while it serves the fleet committee's shard.
#[derive(Default)]
struct Roll {
    survey: Option<Token>,
    next_survey_at: u64,
    /// The nodes without a replica that the last survey missed, and when the first of a run of surveys did.
    missed: BTreeMap<NodeId, u64>,
    /// The missed nodes that have been missing for long enough, the longest first.
    long_gone: Vec<NodeId>,
    /// Excused nodes that have caught up.
    returned: BTreeSet<NodeId>,
}

impl Excuses {
    pub fn is_survey(&self, token: Token) -> bool {
        self.roll.survey == Some(token)
    }

    pub fn handle_return(&mut self, node: NodeId) {
        self.roll.missed.remove(&node);
        self.roll.long_gone.retain(|it| *it != node);
        self.roll.returned.insert(node);
    }
}

/// Once in each tick.
pub(crate) fn update(host: &mut Host, shards: &Shards) {
    host.fleet.excuses.due.clear();
    let served = Vec::from_iter(shards.iter().filter(|(_, it)| it.serves()).map(|(id, _)| *id));
    if !served.contains(&host.fleet_shard) {
        host.fleet.excuses.roll = Roll::default();
    }
    if served.is_empty()
        || host.level < since::EXCUSED_WITNESSES
        || !host.witness.is_sure(host.fleet_shard)
    {
        return;
    }
    let cap = cap(host);
    if served.contains(&host.fleet_shard) {
        survey_if_due(host, cap);
    }
    // The witness of a new leader may still lack the last excuse.
    let is_current = |id: &ShardId| {
        host.witness.accepted(*id).head().length >= shards[id].state().ledger().witnessed().length
    };
    let current = served.into_iter().filter(is_current);
    host.fleet.excuses.due =
        current.filter_map(|it| Some((it, next_record(host, it, cap)?))).collect();
}

/// Forgets a due excuse that the ledger now has. Call it before a leader hears that a record has passed, since that
/// would otherwise log the same again until the next tick.
pub(crate) fn forget_if_recorded(host: &mut Host, shard: ShardId) {
    if host
        .fleet
        .excuses
        .due
        .get(&shard)
        .is_some_and(|it| records(host.witness.accepted(shard), &it.nodes))
    {
        host.fleet.excuses.due.remove(&shard);
    }
}

fn records(ledger: View<'_>, nodes: &BTreeSet<NodeId>) -> bool {
    ledger.excused() == nodes && ledger.absentees() == nodes
}

fn cap(host: &mut Host) -> usize {
    let roster = host.witness.roster();
    let known = host.fleet.excuses.cap.filter(|(version, _)| *version == roster.version());
    let (version, cap) = known.unwrap_or_else(|| {
        let nodes = Vec::from_iter(roster.nodes().iter().map(|it| host.serving(it).clone()));
        (roster.version(), most_excused(&nodes, host.settings.charter.replicas))
    });
    host.fleet.excuses.cap = Some((version, cap));
    cap
}

fn next_record(host: &Host, shard: ShardId, cap: usize) -> Option<Excuse> {
    let (witness, roll) = (&host.witness, &host.fleet.excuses.roll);
    let (roster, ledger) = (witness.roster(), witness.accepted(shard));
    let named = witness.witnessed(host.fleet_shard).absentees().iter();
    let wanted = match shard == host.fleet_shard {
        true => named.filter(|it| !roll.returned.contains(it)).chain(&roll.long_gone).collect(),
        false => Vec::from_iter(named),
    };
    let stands = |it: &NodeId| roster.node(*it).is_some() && !witness.written_off().contains(it);
    let mut nodes = BTreeSet::new();
    for node in wanted.into_iter().copied().filter(stands) {
        nodes.extend((nodes.len() < cap).then_some(node));
    }
    // A gate does without both the old set and the new, so together they must keep to the cap.
    if !ledger.excused().is_subset(&nodes) {
        nodes = &nodes & ledger.excused();
    }
    (!records(ledger, &nodes) && ledger.witnesses() == roster.version())
        .then(|| Excuse { roster_version: roster.version(), nodes })
}

/// The nodes that hold no replica, and are neither excused nor written off.
fn candidates(host: &Host) -> BTreeSet<NodeId> {
    let witness = &host.witness;
    let mut nodes = BTreeSet::from_iter(witness.roster().nodes().iter().map(|it| it.id));
    for shard in 0..host.settings.charter.shards {
        witness.placement(shard).nodes().for_each(|it| _ = nodes.remove(&it));
    }
    &(&nodes - witness.written_off()) - witness.witnessed(host.fleet_shard).absentees()
}

fn survey_if_due(host: &mut Host, cap: usize) {
    let (now, excused) = (host.clock(), host.witness.witnessed(host.fleet_shard).absentees());
    let (has_room, roll) = (excused.len() < cap, &mut host.fleet.excuses.roll);
    roll.returned.retain(|it| excused.contains(it));
    if roll.survey.is_some() || now < roll.next_survey_at {
        return;
    }
    roll.next_survey_at = now + host.settings.tuning.heal_after_ms / SURVEYS_PER_ABSENCE;
    if has_room && !candidates(host).is_empty() {
        host.fleet.excuses.roll.survey = Some(host.witness.survey(now));
    } else {
        host.fleet.excuses.roll.missed.clear();
        host.fleet.excuses.roll.long_gone.clear();
    }
}

pub(super) fn handle_survey(host: &mut Host, reached: &Statuses) {
    host.fleet.excuses.roll.survey = None;
    // A leader that is cut off misses everyone. And no order may rest on a node that sweeps will not hear.
    if !holdings::are_confirmed(host, reached, None) {
        return;
    }
    let heard =
        BTreeSet::from_iter(reached.values().flat_map(|it| &it.hears).chain(reached.keys()));
    let silent = candidates(host).into_iter().filter(|it| !heard.contains(it));
    let (now, patience_ms) = (host.clock(), host.settings.tuning.heal_after_ms);
    let roll = &mut host.fleet.excuses.roll;
    roll.missed = silent.map(|it| (it, roll.missed.get(&it).copied().unwrap_or(now))).collect();
    let long_gone = roll.missed.iter().filter(|(_, since)| now >= *since + patience_ms);
    roll.long_gone = long_gone.map(|(node, _)| *node).collect();
    roll.long_gone.sort_by_key(|node| roll.missed[node]);
}

/// Whether this node has yet to be taken back.
pub(super) fn is_own_node_excused(host: &Host) -> bool {
    host.witness.witnessed(host.fleet_shard).absentees().contains(&host.id())
}

/// The nodes for which no shard's sweep waits.
pub(super) fn of_every_shard(host: &Host) -> BTreeSet<NodeId> {
    let sets = (0..host.settings.charter.shards).map(|it| host.witness.witnessed(it).excused());
    sets.cloned().reduce(|all, next| &all & &next).unwrap_or_default()
}

/// The nodes for which some sweep may not wait.
pub(super) fn of_any_shard(host: &Host) -> BTreeSet<NodeId> {
    let views = |it| [host.witness.witnessed(it), host.witness.accepted(it)];
    (0..host.settings.charter.shards).flat_map(views).flat_map(|it| it.excused()).copied().collect()
}
