//! A leader moves its own shard to where the roster plans it, and replaces replicas that stay dead.
//!
//! Each step of a move is read off the present membership, so a new leader carries on where the last
//! one stopped: add learners, wait until they are sure, go joint, have that witnessed, leave joint.

use super::Replicated;
use crate::frame::Message;
use crate::host::Host;
use quorate_consensus::{FollowerStatus, Membership};
use quorate_protocol::NodeId;
use quorate_protocol::ledger::Head;
use rand::Rng;
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Shards that one node copies to new replicas at once.
const MAX_MOVES: usize = 2;
/// A node counts as alive for this long after it was heard.
const ALIVE_MS: u64 = 3000;
const PING_EVERY_MS: u64 = 1000;
/// Nodes outside the plan that are tried in place of a dead one.
const SPARES: usize = 6;
/// How long the preferred leader must have been fit before it is handed the shard.
const SETTLED_MS: u64 = 2000;

pub(super) struct Mover {
    since: u64,
    /// Differs between shards, so that an outage does not set them all moving at once.
    heal_after_ms: u64,
    pinged_at: u64,
    successor: Option<(NodeId, u64)>,
}

/// Whether the shard is anywhere but on its planned nodes, or on stand-ins for the dead among them.
pub(super) fn is_away(host: &Host, core: &Replicated) -> bool {
    let (roster, gone) = (host.witness.roster(), host.witness.written_off());
    let is_wanted = |node: &NodeId| {
        !gone.contains(node) && host.peers.heard_within(host.clock(), *node, ALIVE_MS)
    };
    core.raft.membership().is_some_and(|it| {
        it.is_joint()
            || !it.learners.is_empty()
            || it.voters.iter().any(|node| roster.node(*node).is_none())
            || roster
                .planned(core.group.shard)
                .iter()
                .any(|node| is_wanted(node) && !it.voters.contains(node))
            || host.witness.placement(core.group.shard).nodes().collect::<BTreeSet<_>>()
                != it.voters
    })
}

impl Mover {
    pub fn new(host: &mut Host) -> Self {
        let least = host.settings.tuning.heal_after_ms;
        let heal_after_ms = host.rng.random_range(least..=2 * least);
        Self { since: host.clock(), heal_after_ms, pinged_at: 0, successor: None }
    }

    /// Takes at most one step. A step that consensus refuses is simply tried again next time.
    pub fn advance(
        &mut self,
        host: &mut Host,
        core: &mut Replicated,
        witnessed: Head,
        moves: &mut usize,
    ) {
        let Some(membership) = core.raft.membership().cloned() else { return };
        let followers = core.raft.status().followers;
        let target = self.target(host, core, &membership);
        if self.hand_over(host, core, &membership, &target, &followers) {
            return;
        }
        let (raft, ledger) = (&mut core.raft, core.book.ledger());
        let newcomers = || target.iter().copied().filter(|node| !membership.voters.contains(node));
        let step = if membership.is_joint() {
            if ledger.placement().outgoing.is_empty() || ledger.moves_after(witnessed.length) {
                return;
            }
            raft.leave_joint()
        } else if let Some(unwanted) =
            membership.learners.iter().find(|node| !target.contains(node))
        {
            raft.remove_learner(*unwanted)
        } else if newcomers().next().is_none()
            || membership.learners.is_empty() && *moves >= MAX_MOVES
        {
            return;
        } else if let Some(absent) = newcomers().find(|node| !membership.learners.contains(node)) {
            *moves += usize::from(membership.learners.is_empty());
            raft.add_learner(absent)
        } else {
            raft.enter_joint(target.iter().copied())
        };
        if step.is_ok() {
            tracing::info!(shard = core.group.shard, membership = ?core.raft.membership(), "moving");
        }
    }

    /// The voters that the shard should have, the preferred leader first.
    fn target(
        &mut self,
        host: &mut Host,
        core: &Replicated,
        membership: &Membership,
    ) -> Vec<NodeId> {
        let (now, own, roster) = (host.clock(), host.id(), host.witness.roster().clone());
        let planned = roster.planned(core.group.shard);
        let is_fit = |host: &Host, node: NodeId| {
            let in_service =
                roster.node(node).is_some() && !host.witness.written_off().contains(&node);
            let is_alive = if membership.voters.contains(&node) {
                now < host.peers.heard_at(node).unwrap_or(0).max(self.since) + self.heal_after_ms
            } else {
                // A dead learner would block an election by every replica, so one must answer first.
                host.peers.heard_within(now, node, ALIVE_MS)
            };
            in_service && (is_alive || node == host.id())
        };
        let mut candidates: Vec<_> =
            planned.iter().chain(&membership.voters).chain(&membership.learners).copied().collect();
        let fit = |host: &Host, candidates: &[NodeId]| {
            let mut seen = BTreeSet::new();
            Vec::from_iter(
                candidates.iter().copied().filter(|node| is_fit(host, *node) && seen.insert(*node)),
            )
        };
        // The planned nodes get the first chance to answer, so that no stand-in is copied to in vain.
        if fit(host, &candidates).len() < planned.len() && now >= self.since + ALIVE_MS {
            candidates.extend(spares(host, core, &candidates));
        }
        let mut target = fit(host, &candidates);
        if now >= self.pinged_at + PING_EVERY_MS {
            self.pinged_at = now;
            for node in
                candidates.iter().filter(|node| **node != own && !membership.contains(**node))
            {
                host.outbox.send(*node, Message::Ping);
            }
        }
        // With no fit node to take its place, a replica stays, so that the quorum never shrinks.
        let unfit: Vec<_> =
            membership.voters.iter().filter(|node| !target.contains(node)).collect();
        target.extend(unfit);
        target.truncate(planned.len());
        target
    }

    /// Gives the shard to its preferred leader, or to anyone fit if this node should not lead.
    fn hand_over(
        &mut self,
        host: &Host,
        core: &mut Replicated,
        membership: &Membership,
        target: &[NodeId],
        followers: &[FollowerStatus],
    ) -> bool {
        let (now, must_go) = (host.clock(), host.handing_over || host.disk.is_low);
        let is_ready = |it: &&FollowerStatus| {
            it.sure
                && membership.voters.contains(&it.id)
                && it.heard_at.is_some_and(|at| now <= at + 250)
                && it.match_index + 64 >= core.raft.commit_index()
                && host.peers.would_lead(it.id)
        };
        let ready = |node: &NodeId| followers.iter().filter(is_ready).any(|it| it.id == *node);
        // Leaving nodes pass each shard to a different successor, so that the load stays spread.
        let turn = 1 + core.group.shard as usize / target.len() % target.len();
        let chosen = match must_go {
            true => target
                .iter()
                .cycle()
                .skip(turn)
                .take(target.len())
                .chain(&membership.voters)
                .copied()
                .find(ready),
            false => target.first().copied().filter(ready),
        };
        let Some(chosen) = chosen else {
            self.successor = None;
            return false;
        };
        let fit_since =
            self.successor.filter(|(node, _)| *node == chosen).map_or(now, |(_, since)| since);
        self.successor = Some((chosen, fit_since));
        let is_young = core.book.resident_items() == 0;
        (must_go || is_young || now >= fit_since + SETTLED_MS)
            && core.raft.transfer_leadership(chosen).is_ok()
    }
}

/// A few nodes that every leader of this shard would pick, on other machines where there are any.
fn spares(host: &Host, core: &Replicated, taken: &[NodeId]) -> Vec<NodeId> {
    let roster = host.witness.roster();
    let machines: BTreeSet<_> =
        taken.iter().filter_map(|id| Some(roster.node(*id)?.machine())).collect();
    let free = roster
        .nodes()
        .iter()
        .filter(|it| !taken.contains(&it.id) && !host.witness.written_off().contains(&it.id));
    let rank = |id: NodeId| xxh3_64_with_seed(&id.to_le_bytes(), core.group.shard.into());
    let mut ranked: Vec<_> =
        free.map(|node| (machines.contains(node.machine()), rank(node.id), node.id)).collect();
    ranked.sort_unstable();
    ranked.into_iter().take(SPARES).map(|(.., id)| id).collect()
}
