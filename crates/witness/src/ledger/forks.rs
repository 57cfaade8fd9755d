//! What a witness does when it meets another timeline of a ledger.
//!
//! The whole fleet goes back to old disks, and goes on. Then one disk from the abandoned time turns up.
//! Each copy lacks a record that the other holds as witnessed. Their ballots do not say which is live,
//! and nor does anything else on the disks: with the two timelines exchanged, the disks could be the same.
//! Only a running process knows, if a leader has confirmed it since it started.
//!
//! | Sure | What happens |
//! |---|---|
//! | One side | The other stops, and keeps its data |
//! | Neither | Both note the fork, and no poll finds a ceiling until an operator has chosen |
//! | Both | The one with the older roster stops, or else the one with the lower stamp |

use quorate_planted::planted;
use quorate_protocol::ShardId;
use quorate_protocol::ledger::Head;
use quorate_store::unless_damaged;

use super::{Ledger, Ledgers, MAX_OFFER_BYTES, Stamp};
use crate::Error;
use crate::message::Offer;

/// What an unsure witness knows of a second timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fork {
    /// A neighbour says that there is one.
    Rumoured,
    /// The witness has met a copy with this witnessed head.
    Met(Head),
}

impl Ledger {
    pub fn fork(&self) -> Option<Fork> {
        self.fork
    }
}

impl Ledgers {
    /// Whether the accepted prefix is known not to have this one. A damaged record is taken on trust.
    pub fn lacks(&self, shard: ShardId, head: Head) -> Result<bool, Error> {
        let is_longer = head.length > self.get(shard).accepted.head.length;
        Ok(is_longer || unless_damaged(self.holds(shard, head))? == Some(false))
    }

    /// Whether the local copy outranks `stamp` without holding it. One of them is an orphan, or abandoned.
    pub fn has_passed_by(&self, shard: ShardId, stamp: Stamp) -> Result<bool, Error> {
        Ok(self.get(shard).accepted >= stamp && self.lacks(shard, stamp.head)?)
    }

    /// As [`Self::offer`], but of a witnessed prefix that is held here, and with no word of what follows it.
    pub fn offer_witnessed(
        &self,
        shard: ShardId,
        stamp: Stamp,
        after: u64,
    ) -> Result<Offer, Error> {
        let piece = self.prefix_at(shard, stamp.head.length).and_then(|end| {
            let (view, base) = (self.view_of(shard, end), after.min(stamp.head.length));
            let base = self.prefix_at(shard, base)?;
            Ok((base.head, view.records_after(base, MAX_OFFER_BYTES)?))
        });
        let (base, records) = unless_damaged(piece)?.unwrap_or((stamp.head, Vec::new()));
        Ok(Offer {
            accepted: stamp,
            witnessed: stamp,
            base,
            records,
            ..self.offer(shard, u64::MAX)?
        })
    }

    /// Decides who yields, when this copy or the offered one lacks a record that is witnessed in the other.
    pub(super) fn meet_timeline(&mut self, offer: &Offer) {
        let (shard, ledger) = (offer.shard, self.get(offer.shard));
        let yields = match (ledger.is_sure(), offer.is_live) {
            (false, false) => return self.note_fork(shard, Fork::Met(offer.witnessed.head)),
            (true, true) => {
                (ledger.rosters_up_to(0)[0], ledger.accepted) < (offer.roster, offer.accepted)
            }
            _ if planted!("higher-ballot-picks-the-timeline") => ledger.accepted < offer.accepted,
            (is_sure, _) => !is_sure,
        };
        *(if yields { &mut self.contradicted } else { &mut self.to_show }) = Some(shard);
    }

    /// Notes a fork in an unsure ledger. This only informs the operator: it is the poll that waits.
    pub fn note_fork(&mut self, shard: ShardId, fork: Fork) {
        let ledger = self.get_mut(shard);
        if ledger.is_sure() || fork == Fork::Rumoured && ledger.fork.is_some() {
            return;
        }
        if !matches!(ledger.fork.replace(fork), Some(Fork::Met(_))) && fork != Fork::Rumoured {
            tracing::error!(shard, "disks from two timelines have met; see `quorate fleet status`");
        }
    }
}

#[cfg(test)]
mod tests;
