//! A unanimous election needs every replica, so one broken link between two would stop the shard.
//! When one has long failed, its polls and votes also go round by a third replica.
//!
//! The copy bears the numbering of the frame that it was taken from, and the receiver
//! [checks](crate::rewind) that as it would the frame's. So it is only a duplicate that came another way.

use crate::host::Host;
use crate::rewind::GREET_EVERY_MS;
use crate::shard::{Group, Shards};
use quorate_protocol::NodeId;
use std::collections::BTreeMap;

/// Several elections can fail in this time.
const PATIENCE_MS: u64 = 3000;

/// The replicas here that are unsure and have no leader.
#[derive(Default)]
pub(crate) struct Detours {
    since: BTreeMap<Group, u64>,
    /// For those that have run out of patience: the members that are heard, the next to try first.
    relays: BTreeMap<Group, Vec<NodeId>>,
    turn: usize,
}

impl Detours {
    pub fn tick(&mut self, host: &Host, shards: &Shards) {
        let (now, before) = (host.clock(), std::mem::take(&mut self.since));
        self.relays.clear();
        self.turn = self.turn.wrapping_add(1);
        for shard in
            shards.values().filter(|it| !it.raft().is_sure() && it.raft().leader().is_none())
        {
            let since = before.get(&shard.group()).copied().unwrap_or(now);
            self.since.insert(shard.group(), since);
            let members = shard.raft().membership().into_iter().flat_map(|it| it.members());
            let is_heard = |id: &NodeId| {
                *id != host.id() && host.peers.heard_within(now, *id, 2 * GREET_EVERY_MS)
            };
            let mut relays = Vec::from_iter(members.filter(is_heard));
            if now >= since + PATIENCE_MS && !relays.is_empty() {
                let first = self.turn % relays.len();
                relays.rotate_left(first);
                self.relays.insert(shard.group(), relays);
            }
        }
    }

    /// Who should pass on the election messages of `group` for `to`, if anyone.
    pub fn relay(&self, group: Group, to: NodeId) -> Option<NodeId> {
        self.relays.get(&group)?.iter().copied().find(|relay| *relay != to)
    }
}
