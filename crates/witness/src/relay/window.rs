//! How many links the collector of a large fleet has on their way at once.
//!
//! Every node stores every link. Where many nodes share a machine, a storm can so ask for more than its cores have, and
//! the replicas there would queue behind the witnesses until the storm is over. So the collector sends on only a
//! window's worth, and more once a majority has stored that. The backlog then lies at the collector, where only the
//! rotations wait for it, and a machine has a pause after each short burst. Quick machines turn the window over quickly.

use std::collections::BTreeMap;

use quorate_protocol::ledger::Record;

use super::waves::WaveId;
use crate::message::Ask;

/// A wave that has no majority by then gives its room up, since the collector may be cut off.
const LONGEST_HOLD_MS: u64 = 500;
/// No wave waits longer. Waves that their origins have given up still queue, and a seal lasts only ten seconds.
const LONGEST_WAIT_MS: u64 = 8000;

/// The size of each wave that is on its way, and until when that counts.
#[derive(Default)]
pub(super) struct Window(BTreeMap<WaveId, (usize, u64)>);

impl Window {
    /// Whether the wave may set out now, in which case it takes its part of `room`. A lone link always may, so a shard
    /// that has no part in a storm does not queue behind it. So does a new leader's first gate, since its shard serves
    /// nothing until that has passed.
    pub fn admits(&mut self, now: u64, (id, born): (WaveId, u64), ask: &Ask, room: usize) -> bool {
        let size = link_sizes(ask).sum();
        self.0.retain(|_, (_, until)| now < *until);
        let has_room = self.0.values().map(|(size, _)| size).sum::<usize>() < room;
        let is_first_gate =
            matches!(ask, Ask::Accept(it) if it.witnessed.ballot < it.accepted.ballot);
        let is_admitted = has_room
            || is_first_gate
            || link_sizes(ask).count() <= 1
            || now >= born + LONGEST_WAIT_MS;
        if is_admitted && size > 0 {
            self.0.insert(id, (size, now + LONGEST_HOLD_MS));
        }
        is_admitted
    }

    /// Notes that a majority has answered the wave.
    pub fn release(&mut self, id: WaveId) {
        self.0.remove(&id);
    }
}

/// The size of each link that the wave carries.
pub(super) fn link_sizes(ask: &Ask) -> impl Iterator<Item = usize> {
    let records = if let Ask::Accept(offer) = ask { &offer.records[..] } else { &[] };
    records.iter().filter_map(|it| if let Record::Link(it) = it { Some(it.size()) } else { None })
}
