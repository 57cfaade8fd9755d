//! What changes a shard rather than one committee: foundings and roster orders.

use super::{Command, Committee, ShardState, Slot};
use quorate_planted::planted;
use quorate_protocol::fleet::{Roster, RosterReceipt, SignedOrder};
use quorate_protocol::ledger::Record;
use quorate_protocol::proof::Receipt;
use quorate_protocol::{Epoch, Link, MIN_MAX_LIFE_MS, Millis, Name, Refusal};
use std::sync::Arc;

impl ShardState {
    /// A taken name is told first, so a retry gets its first result in any generation.
    pub(super) fn check_founding(&self, epoch: &Epoch, now: Millis) -> Result<(), Refusal> {
        self.check_founding_but_for_its_stamp(epoch, now)?;
        self.check_stamp(epoch)?;
        // A leader of 0.9.0 would not follow `check_leavers_if_stamped`, and may come until the upgrade is finished.
        if !self.rules().requires_stamps() && epoch.config().stamps().next().is_some() {
            let reason = "this shard has lost data or been restored, so its foundings wait for `quorate fleet finish-upgrade`";
            return Err(Refusal::OnHold { reason: reason.into() });
        }
        Ok(())
    }

    /// A founding that names another generation may be one that a loss has taken, with keys that its
    /// committee had revoked since.
    ///
    /// Older clients name none. They may found until the upgrade is finished, but not on a shard that
    /// has lost data, since a fleet that loses everything begins again at its oldest level.
    fn check_stamp(&self, epoch: &Epoch) -> Result<(), Refusal> {
        match Vec::from_iter(epoch.config().stamps())[..] {
            _ if planted!("any-founding-is-taken") => Ok(()),
            [named] if named == self.generation_id() => Ok(()),
            [_] => Err(Refusal::Interrupted),
            [] if !self.rules().requires_stamps() && self.last_loss_ms() == 0 => Ok(()),
            _ => Err(Refusal::invalid(
                "a founding must name one generation of its shard; make it with a client of 0.10.0 or later, \
                and draft it again if it is from before `finish-upgrade`",
            )),
        }
    }

    /// Older payers take a stamp for a revoked key, and then pay what a key signed that left in a freeze.
    /// The rule `revokes_leavers_in_a_freeze` refuses such a rotation in every committee. Without that rule
    /// only a leader can, since replicas of the last release apply it. Release 0.10.0 founded such committees.
    pub(super) fn check_leavers_if_stamped(live: &Epoch, next: &Epoch) -> Result<(), Refusal> {
        match live.check_leavers(next) {
            _ if planted!("key-leaves-in-a-freeze") => Ok(()),
            Err(why) if live.config().stamps().next().is_some() => Err(Refusal::invalid(why)),
            _ => Ok(()),
        }
    }

    fn check_founding_but_for_its_stamp(&self, epoch: &Epoch, now: Millis) -> Result<(), Refusal> {
        if epoch.network() != self.fleet_genesis.network() {
            return Err(Refusal::invalid("the genesis names another network"));
        }
        if let Ok(slot) = self.slot_of(epoch.committee()) {
            return Err(Refusal::NameTaken {
                genesis: self.committee(slot).live().epoch.genesis(),
            });
        }
        self.check_life(epoch, None)?;
        if self.saved.foundings.count(now) >= self.limits().foundings_per_min {
            return Err(Refusal::limit(
                "foundings_per_min",
                self.limits().foundings_per_min,
                "the founders on its shard",
            ));
        }
        Ok(())
    }

    /// The life also bounds the proposal that would raise it. A committee that has a shorter one may keep
    /// that, or it could not even freeze.
    pub(super) fn check_life(&self, next: &Epoch, live: Option<&Epoch>) -> Result<(), Refusal> {
        let life_ms = next.config().max_life_ms;
        let is_lowered = live.is_none_or(|live| life_ms < live.config().max_life_ms);
        if self.rules().keeps_time_to_rotate() && is_lowered && life_ms < MIN_MAX_LIFE_MS {
            return Err(Refusal::invalid(format!(
                "max_life_ms is under {MIN_MAX_LIFE_MS}, which would leave no time to rotate again"
            )));
        }
        Ok(())
    }

    pub(super) fn apply_founding(&mut self, link: Arc<Link>) {
        // Without this rule only a leader reads the stamp, since replicas of the last release apply any founding.
        let is_bound = !self.rules().requires_stamps() || self.check_stamp(link.epoch()).is_ok();
        if is_bound
            && self.check_founding_but_for_its_stamp(link.epoch(), self.saved.time_ms).is_ok()
        {
            self.saved.foundings.record(self.saved.time_ms);
            let slot = self.slot_for(link.epoch().committee());
            self.extend_chain(slot, link);
        }
    }

    pub(super) fn slot_for(&mut self, name: Name) -> Slot {
        *self.slots.entry(name).or_insert_with(|| {
            self.saved.committees.push(Committee::default());
            Slot(self.saved.committees.len() as u32 - 1)
        })
    }

    /// The roster that the order would make.
    pub(super) fn check_order(&self, signed: &SignedOrder, now: Millis) -> Result<Roster, Refusal> {
        let roster = self.saved.roster.as_ref().ok_or(Refusal::NoSuchCommittee)?;
        let fleet = &self.committee(self.slot_of(Name::fleet())?).live().epoch;
        signed.check_authority(fleet, now)?;
        roster.apply(&signed.order).map_err(Refusal::order)
    }

    /// What a leader logs for an order, unless it is refused.
    pub(super) fn prepare_order(&self, signed: &SignedOrder, now: Millis) -> Option<Command> {
        self.check_order(signed, now).ok()?;
        let fleet = &self.committee(self.slot_of(Name::fleet()).ok()?).live().epoch;
        Some(Command::Order(signed.unpadded(fleet).into()))
    }

    pub(super) fn apply_order(&mut self, signed: Arc<SignedOrder>) {
        if let Ok(roster) = self.check_order(&signed, self.saved.time_ms) {
            self.saved.roster = Some(roster);
            self.saved.ledger.append(Record::Roster(signed));
        }
    }

    /// What a leader logs right after `command`, if that is an order. It shares the order's entry,
    /// so that no roster is made without the receipt of a node that was trusted before it.
    pub(super) fn receipt_for(
        &self,
        command: &Command,
        sign: impl FnOnce(&[u8]) -> Receipt,
    ) -> Option<Command> {
        let Command::Order(signed) = command else { return None };
        let next = self.saved.roster.as_ref()?.apply(&signed.order).ok()?;
        let receipt = sign(&RosterReceipt::message(&next.hash(self.fleet_genesis.network())));
        Some(Command::RosterReceipt(Box::new(RosterReceipt { version: next.version(), receipt })))
    }

    pub(super) fn apply_roster_receipt(&mut self, receipt: RosterReceipt) {
        let network = self.fleet_genesis.network();
        if self.saved.roster.as_ref().is_some_and(|roster| receipt.is_for(&roster.hash(network))) {
            self.saved.ledger.append(Record::RosterReceipt(receipt));
        }
    }
}
