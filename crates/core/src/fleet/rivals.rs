//! Write-offs that enter at different nodes must not add up to half of an older roster.
//!
//! No log puts them in order, since they must work while no shard serves. So a node that has found one
//! sound first *tells* the nodes of that roster whom it names, and they repeat that in their statuses.
//! It takes effect only after a survey in which most of the roster repeat it. Two such majorities share a
//! node, whose later answer names both, so the second order is judged as if the first had been given.

use super::Statuses;
use crate::frame::Message;
use crate::host::Host;
use quorate_protocol::NodeId;
use quorate_protocol::reply::OlderRoster;
use std::collections::{BTreeMap, BTreeSet};

/// An order that was told and never given holds up its rivals for this long.
const REMEMBERED_MS: u64 = 600_000;

/// The nodes that write-offs under way have named, and when this node was last told so.
#[derive(Default)]
pub(crate) struct Named(BTreeMap<NodeId, u64>);

impl Named {
    pub fn note(&mut self, now: u64, nodes: &[NodeId]) {
        self.0.extend(nodes.iter().map(|node| (*node, now)));
    }

    pub(super) fn lately(&mut self, now: u64) -> BTreeSet<NodeId> {
        self.0.retain(|_, told_at| now < *told_at + REMEMBERED_MS);
        self.0.keys().copied().collect()
    }
}

/// Why a write-off of `nodes` must wait, if it must. It has then been told to the `roster` that it thins.
pub(super) fn hindrance(
    host: &mut Host,
    nodes: &[NodeId],
    roster: &OlderRoster,
    reached: &Statuses,
) -> Option<String> {
    let (version, gone) = (roster.version, host.witness.written_off());
    let repeats = |node: &NodeId| {
        reached.get(node).is_some_and(|it| nodes.iter().all(|node| it.named.contains(node)))
    };
    let untold = BTreeSet::from_iter(roster.nodes.iter().copied().filter(|it| !repeats(it)));
    let rivals = reached.values().flat_map(|it| &it.named);
    if roster.would_end(gone, &rivals.chain(nodes).copied().collect()) {
        return Some(format!(
            "with another write-off of the last ten minutes, that would leave no majority of roster \
             version {version}"
        ));
    } else if !roster.would_end(gone, &untold) {
        return None;
    }
    for node in untold.into_iter().filter(|it| reached.contains_key(it)) {
        match node == host.id() {
            true => host.fleet.named.note(host.clock(), nodes),
            false => host.io.outbox.send(node, Message::WritingOff(nodes.into())),
        }
    }
    Some(format!("most nodes of roster version {version} must run, and hear of the order first"))
}
