//! A relay hands each link down once.
//!
//! Lateness repeats a wave in many ways: a stand-in takes over from a relay or a collector that is only slow, the origin
//! tries again, a new leader publishes the same records, and a reader writes them back. If each repetition carried the
//! links down a whole subtree, a slow fleet would give itself more to do.
//!
//! A relay that has spread a link knows that its own branches have been handed it, and so have the larger blocks around
//! it, by the relays above. So it passes any repetition on without that link. A node that lacks it all the same
//! [fetches](crate::fetch) it.

use std::collections::BTreeMap;

use quorate_protocol::ShardId;
use quorate_protocol::ledger::{Head, Record};

use crate::ledger::{Ledgers, Stamp};
use crate::message::{Ask, Offer};

/// For each shard, the last roster to which this node has spread it, and the highest prefix.
#[derive(Default)]
pub(super) struct Handed(BTreeMap<ShardId, (u64, Stamp)>);

impl Handed {
    /// Notes that this node relays `ask` to that roster.
    pub fn note(&mut self, roster: u64, ask: &Ask) {
        if let Ask::Accept(Offer { shard, accepted, .. }) = *ask {
            self.0.insert(shard, (roster, accepted.max(self.highest(shard, roster))));
        }
    }

    /// `ask` without the links that were handed down before, if it has any.
    pub fn news(&self, roster: u64, ask: &Ask, ledgers: &Ledgers) -> Option<Ask> {
        let Ask::Accept(offer) = ask else { return None };
        // Whoever lacks a link that is left out will ask this node for it.
        let known = self.highest(offer.shard, roster).min(ledgers.get(offer.shard).accepted);
        let known = Some(known).filter(|it| it.ballot == offer.accepted.ballot)?;
        without_links_up_to(known.head.length, offer).map(Ask::Accept)
    }

    fn highest(&self, shard: ShardId, roster: u64) -> Stamp {
        self.0.get(&shard).filter(|it| it.0 == roster).map_or_else(Stamp::default, |it| it.1)
    }
}

/// The offer from after its last link within `length`, if it has one there.
///
/// The new base is hashed from the offer itself, since two timelines can have the same ballot.
fn without_links_up_to(length: u64, offer: &Offer) -> Option<Offer> {
    let mut end = offer.base.length;
    let known = offer.records.iter().take_while(|it| {
        end = end.saturating_add(it.positions());
        end <= length
    });
    let (last, _) = known.enumerate().filter(|(_, it)| matches!(it, Record::Link(_))).last()?;
    let (cut, rest) = offer.records.split_at(last + 1);
    let base = cut.iter().fold(offer.base, Head::after);
    Some(Offer { base, records: rest.to_vec(), ..*offer })
}
