//! What follows a restore from a backup: everything since is known to be lost.

use super::{ShardState, Slot};
use quorate_protocol::proof::Chain;
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::{Epoch, Failure, Link, Millis, Name, Refusal, Reply};
use std::sync::Arc;

impl ShardState {
    /// Nothing, if there is no such committee.
    pub fn live_epoch(&self, committee: Name) -> Option<&Arc<Epoch>> {
        Some(&self.committee(self.slot_of(committee).ok()?).live().epoch)
    }

    /// Unlike after a power cut, no open item may go on: the lost history may have withdrawn it.
    pub(super) fn apply_restored(&mut self, until_ms: Millis) {
        self.saved.recovery.add_gap(self.saved.time_ms, until_ms, GapCause::Loss);
        self.note_restore();
        self.interrupt(|_| true);
    }

    /// The first link of `chain` that this shard lacks. Admission has checked that they are consecutive.
    pub(super) fn next_proved<'c>(
        &self,
        chain: &'c Chain,
    ) -> Result<Option<&'c Arc<Link>>, Refusal> {
        let live = self.live_epoch(chain.links[0].epoch().committee());
        let number = live.map_or(0, |live| live.number());
        let next = chain.links.iter().find(|link| link.epoch().number() > number);
        let last = chain.links.last().map(|link| link.epoch());
        match next {
            Some(link) => self.check_proved(link).map(|()| next),
            None if last.is_some_and(|last| last.number() == number && Some(last) != live) => {
                Err(Refusal::invalid(format!("the committee has another epoch {number}")))
            }
            None => Ok(None),
        }
    }

    pub(super) fn answer_proof(&self, chain: &Chain) -> Result<Option<Reply>, Failure> {
        if self.next_proved(chain)?.is_some() {
            return Ok(None);
        }
        let live = self.live_epoch(chain.links[0].epoch().committee());
        Ok(Some(self.committee_reply(live.ok_or(Refusal::NoSuchCommittee)?)))
    }

    fn check_proved(&self, link: &Link) -> Result<(), Refusal> {
        let epoch = link.epoch();
        if epoch.network() != self.fleet_genesis.network() {
            return Err(Refusal::invalid("the chain is of another network"));
        }
        let live = self.live_epoch(epoch.committee()).map(|live| &**live);
        let checked = link.check(live, &self.verifier);
        checked.map_err(|why| Refusal::invalid(format!("epoch {}: {why}", epoch.number())))
    }

    /// Whatever is open under the old epoch may rest on a key that had been removed by then.
    pub(super) fn apply_proved(&mut self, link: Arc<Link>) {
        if self.check_proved(&link).is_ok() {
            let slot = self.slot_for(link.epoch().committee());
            self.interrupt(|of| of == slot);
            self.committee_mut(slot).rivals.clear();
            self.append_link(slot, link);
        }
    }

    fn interrupt(&mut self, is_affected: impl Fn(Slot) -> bool) {
        let is_due = |outcome, slot| outcome == Outcome::Open && is_affected(slot);
        for serial in self.decisions.serials_where(|it| is_due(it.outcome, it.slot)) {
            let place = self.decisions.find(serial).expect("it was just found");
            self.end_decision(place, Outcome::Interrupted);
        }
        let proposals = self.saved.proposals.iter().filter(|(_, it)| is_due(it.outcome, it.slot));
        for serial in Vec::from_iter(proposals.map(|(serial, _)| *serial)) {
            self.end_proposal(serial, Outcome::Interrupted);
        }
    }
}
