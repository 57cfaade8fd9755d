//! What changes a shard rather than one committee: foundings, roster orders and adoptions.

use super::{Adoption, Book, Committee, Salvage, Slot};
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

    fn slot_for(&mut self, name: Name) -> Slot {
        *self.slots.entry(name).or_insert_with(|| {
            self.state.committees.push(Committee::default());
            self.state.committees.len() as Slot - 1
        })
    }

    /// The roster that the order would make.
    pub(super) fn check_order(&self, signed: &SignedOrder, now: Millis) -> Result<Roster, Refusal> {
        let roster = self.state.roster.as_ref().ok_or(Refusal::NoSuchCommittee)?;
        let fleet = &self.committee(self.slot_of(Name::fleet())?).live().epoch;
        signed.check_authority(fleet, now.max(self.state.time_ms))?;
        roster.apply(&signed.order).map_err(Refusal::order)
    }

    pub(super) fn apply_order(&mut self, signed: Arc<SignedOrder>) {
        if let Ok(roster) = self.check_order(&signed, self.state.time_ms) {
            self.state.roster = Some(roster);
            self.state.ledger.append(Record::Roster(signed));
        }
    }

    pub(super) fn apply_adoption(&mut self, Adoption { ballot, placement, salvage }: Adoption) {
        if let Some(salvage) = salvage {
            self.salvage(salvage);
        }
        // The log may have lost events without losing an epoch. No cursor from before may resume in it.
        self.state.events = self.state.events.max(ballot.round.saturating_mul(1 << 40));
        self.events.clear();
        self.state.ledger.adopt(ballot, placement);
        if self.state.roster.is_some() && self.slot_of(Name::fleet()).is_err() {
            let slot = self.slot_for(Name::fleet());
            self.extend_chain(
                slot,
                Arc::new(Link::Genesis { epoch: self.fleet_genesis.clone(), founders: Vec::new() }),
            );
        }
    }

    /// Takes the witnesses' word for every chain, and starts a new generation.
    ///
    /// Whatever is in memory may have ended otherwise in the part of the log that was lost, even if it
    /// has ended here: this log's last entries need never have been committed before. So all of it is
    /// dropped. Its id names the old generation, so it reads as interrupted and cannot be opened again.
    fn salvage(&mut self, salvage: Salvage) {
        let trusted = self.state.ledger.witnessed().length;
        self.state.committees.iter_mut().for_each(|committee| committee.rewind(trusted));
        self.state.decisions.clear();
        self.state.proposals.clear();

        let position = self.state.ledger.replace(&salvage);
        for epoch in salvage.epochs {
            let slot = self.slot_for(epoch.committee());
            let committee = self.committee_mut(slot);
            if !committee.is_founded() || committee.live().epoch.number() < epoch.number() {
                committee.activate(epoch, position);
            }
        }
        self.state.roster = salvage.roster;
        let generation = self.state.generation.max(salvage.generation).checked_add(1);
        self.state.generation =
            generation.expect("a generation used twice would let old requests run again");
        self.state.ledger.append(Record::Generation(self.state.generation));
        self.events.clear();
        self.reindex();
    }
}
