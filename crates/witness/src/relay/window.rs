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
/// A collector that has sent waves for so long, and heard no majority, holds nothing back. It may not reach its tree,
/// and an origin tries its own only once its wave is no longer queued.
const LONGEST_SILENCE_MS: u64 = 1500;

#[derive(Default)]
pub(super) struct Window {
    on_their_way: BTreeMap<WaveId, Flight>,
    /// When the first and the last wave set out, of those since a majority last answered any.
    unanswered: Option<(u64, u64)>,
}

struct Flight {
    size: usize,
    /// When it gives its room up.
    until: u64,
    /// Whether it could have gone without room.
    is_exempt: bool,
}

impl Window {
    /// Whether the wave may set out now, in which case it takes its part of `room`. A lone link always may, so a shard
    /// that has no part in a storm does not queue behind it. So does a new leader's first gate, since its shard serves
    /// nothing until that has passed, and so does a freeze. Such waves can fill the window for good, so one other may
    /// always be on its way beside them.
    pub fn admits(&mut self, now: u64, (id, born): (WaveId, u64), ask: &Ask, room: usize) -> bool {
        let size = link_sizes(ask).sum();
        self.on_their_way.retain(|_, it| now < it.until);
        self.unanswered.take_if(|(_, last)| now >= *last + LONGEST_SILENCE_MS);
        let flights = self.on_their_way.values();
        let has_room = flights.clone().map(|it| it.size).sum::<usize>() < room
            || flights.clone().all(|it| it.is_exempt);
        let is_exempt = link_sizes(ask).count() <= 1
            || matches!(ask, Ask::Accept(it)
                if it.witnessed.ballot < it.accepted.ballot || it.records.iter().any(is_freeze));
        let is_admitted = has_room
            || is_exempt
            || self.unanswered.is_some_and(|(first, _)| now >= first + LONGEST_SILENCE_MS)
            || now >= born + LONGEST_WAIT_MS;
        if is_admitted && size > 0 {
            self.on_their_way.insert(id, Flight { size, until: now + LONGEST_HOLD_MS, is_exempt });
            self.unanswered.get_or_insert((now, now)).1 = now;
        }
        is_admitted
    }

    /// Notes that a majority has answered the wave.
    pub fn release(&mut self, id: WaveId) {
        self.on_their_way.remove(&id);
        self.unanswered = None;
    }
}

/// Whether the record stops a committee's payments, or keeps them stopped.
pub(crate) fn is_freeze(record: &Record) -> bool {
    match record {
        Record::Link(link) => link.epoch().config().frozen,
        _ => matches!(record, Record::Hold(_)),
    }
}

/// The size of each link that the wave carries.
pub(super) fn link_sizes(ask: &Ask) -> impl Iterator<Item = usize> {
    let records = if let Ask::Accept(offer) = ask { &offer.records[..] } else { &[] };
    records.iter().filter_map(|it| if let Record::Link(it) = it { Some(it.size()) } else { None })
}
