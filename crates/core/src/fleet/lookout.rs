//! How a node that only witnesses notices that it is cut off.
//!
//! A replica notices by its leader's silence. This node has no such beat, so it watches the replicas of one
//! shard instead. Most nodes of a large fleet do that, and it is most of what they pay when idle. So it
//! asks one replica once a second, whose word that it has a leader stands for a majority. Without that
//! word it asks them all.

use super::readiness::{IN_TOUCH_MS, is_member};
use crate::frame::Message;
use crate::host::Host;
use quorate_protocol::NodeId;
use quorate_protocol::majority::is_majority;

/// On multiples of this, at which a dozing node wakes anyway.
const LOOK_EVERY_MS: u64 = 500;
/// A word that is older is from the look before the last.
const ASK_AFTER_MS: u64 = LOOK_EVERY_MS * 3 / 2;
/// After this long without a word all the replicas are asked, which leaves them one look's time to answer.
const ASK_ALL_AFTER_MS: u64 = IN_TOUCH_MS - LOOK_EVERY_MS * 3 / 2;

#[derive(Default)]
pub(crate) struct Lookout {
    looks_at: u64,
}

impl Lookout {
    pub fn advance(&mut self, host: &mut Host) {
        if host.clock() < self.looks_at {
            return;
        }
        self.looks_at = (host.clock() + 1).next_multiple_of(LOOK_EVERY_MS);
        let own = host.id();
        let is_placed = |shard| host.witness.placement(shard).nodes().any(|node| node == own);
        if !is_member(host) || host.witness.possible_homes().any(is_placed) {
            return;
        }
        let voters = watched(host);
        if informant(host, &voters, ASK_AFTER_MS).is_none() {
            let asked = informant(host, &voters, ASK_ALL_AFTER_MS).map_or(voters, |it| vec![it]);
            asked.into_iter().for_each(|node| host.io.outbox.send(node, Message::Ping));
        }
    }
}

pub(super) fn is_in_touch(host: &Host) -> bool {
    let voters = watched(host);
    let heard = voters.iter().filter(|it| host.peers.heard_within(host.clock(), **it, IN_TOUCH_MS));
    is_majority(heard.count(), voters.len()) || informant(host, &voters, IN_TOUCH_MS).is_some()
}

/// The watchers of one shard begin with different replicas.
fn watched(host: &Host) -> Vec<NodeId> {
    let shards = host.settings.charter.shards;
    let mut voters = host.witness.placement(host.id() % shards).voters;
    let first = (host.id() / shards) as usize % voters.len().max(1);
    voters.rotate_left(first);
    voters
}

fn informant(host: &Host, voters: &[NodeId], within_ms: u64) -> Option<NodeId> {
    let (peers, now) = (&host.peers, host.clock());
    voters.iter().copied().find(|it| peers.is_led(*it) && peers.heard_within(now, *it, within_ms))
}
