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

#[cfg(test)]
mod tests {
    use quorate_crypto::{Hash, SecretKey};
    use quorate_protocol::ledger::Head;
    use quorate_protocol::{Config, Epoch, Link, Member};

    use super::*;
    use crate::ledger::Stamp;
    use crate::message::Offer;

    fn two_links() -> Ask {
        let key = SecretKey::from_seed([1; 32]).public_key();
        let config = Config::new(vec![Member::voter("a".parse().unwrap(), key)], 1);
        let epoch = Epoch::first(Hash::ZERO, "vault".parse().unwrap(), config).unwrap();
        let link = Record::Link(Link::genesis(epoch.into(), Vec::new()).into());
        Ask::Accept(Offer::published(0, Stamp::default(), Head::EMPTY, vec![link; 2]))
    }

    /// Y282. Twenty waves are queued, and the window has room for one.
    #[test]
    fn a_collector_that_hears_no_majority_soon_holds_nothing_back() {
        for is_answered in [false, true] {
            let (mut window, ask, mut queued) =
                (Window::default(), two_links(), Vec::from_iter(0..20));
            for now in (0..=2000).step_by(100) {
                if is_answered && now % 400 == 0 {
                    (0..20).for_each(|id| window.release(id));
                }
                queued.retain(|id| !window.admits(now, (*id, 0), &ask, 1));
            }
            assert_eq!(queued.len(), if is_answered { 14 } else { 0 });
        }
    }
}
