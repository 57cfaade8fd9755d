//! What changes a shard rather than one committee: foundings and roster orders.

use super::{Book, Committee, Slot};
use crate::fleet::{Roster, SignedOrder};
use crate::ledger::Record;
use crate::{Epoch, Link, Millis, Name, Refusal};
use std::sync::Arc;

impl Book {
    pub(super) fn check_founding(&self, epoch: &Epoch, now: Millis) -> Result<(), Refusal> {
        if epoch.network() != self.fleet_genesis.network() {
            return Err(Refusal::invalid("the genesis names another network"));
        }
        if let Ok(slot) = self.slot_of(epoch.committee()) {
            return Err(Refusal::NameTaken {
                genesis: self.committee(slot).live().epoch.genesis(),
            });
        }
        if self.state.foundings.count(now) >= self.limits.foundings_per_min {
            return Err(Refusal::limit("foundings_per_min", self.limits.foundings_per_min));
        }
        Ok(())
    }

    pub(super) fn apply_founding(&mut self, link: Arc<Link>) {
        if self.check_founding(link.epoch(), self.state.time_ms).is_ok() {
            self.state.foundings.record(self.state.time_ms);
            let slot = self.slot_for(link.epoch().committee());
            self.extend_chain(slot, link);
        }
    }

    pub(super) fn slot_for(&mut self, name: Name) -> Slot {
        *self.slots.entry(name).or_insert_with(|| {
            self.state.committees.push(Committee::default());
            self.state.committees.len() as Slot - 1
        })
    }

    /// The roster that the order would make.
    pub(super) fn check_order(&self, signed: &SignedOrder, now: Millis) -> Result<Roster, Refusal> {
        let roster = self.state.roster.as_ref().ok_or(Refusal::NoSuchCommittee)?;
        let fleet = &self.committee(self.slot_of(Name::fleet())?).live().epoch;
        signed.check_authority(fleet, now)?;
        roster.apply(&signed.order).map_err(Refusal::order)
    }

    pub(super) fn apply_order(&mut self, signed: Arc<SignedOrder>) {
        if let Ok(roster) = self.check_order(&signed, self.state.time_ms) {
            self.state.roster = Some(roster);
            self.state.ledger.append(Record::Roster(signed));
        }
    }
}
