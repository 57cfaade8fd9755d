//! The hold of a restored fleet, which takes nothing new until its committee closes proving.

use super::Load;
use crate::World;
use quorate_protocol::fleet::Order;
use quorate_protocol::{Answer, Failure, Name, Refusal, Request};

impl Load {
    /// For a fleet that has just been restored.
    pub fn put_on_hold(&mut self, world: &mut World) {
        world.draw_restore_id();
        self.before_hold = Some(self.items.keys().copied().collect());
        self.proofs.is_on_hold = true;
    }

    /// For one that has no hold. A report names no generation, so one that is still on its way may freeze.
    pub fn go_without_hold(&mut self) {
        let reports = self.signed.iter().filter(|it| matches!(it, Request::Report(_)));
        for report in reports.filter(|report| self.client.awaits(|it| it == *report)) {
            self.proofs.note_sent(report);
        }
    }

    /// Does nothing unless the fleet is on hold.
    pub fn close_proving(&mut self, world: &mut World) {
        if self.before_hold.take().is_some() {
            self.proofs.note_closing();
            self.client.summary.note("orders", Order::CloseProving {});
            self.orders.committee.send(world, &mut self.client, 0, &Order::CloseProving {});
        }
    }

    /// # Panics
    /// If a fleet on hold has taken what was signed since its restore.
    pub(super) fn judge_hold(&mut self, request: &Request, answer: &Answer) {
        let Some(before) = &self.before_hold else { return };
        let id = match request {
            // One with a reference may find an earlier decision.
            Request::Open(open) if open.body.reference.is_none() => open.body.id(),
            Request::Propose(it) if request.committee() != Some(Name::fleet()) => it.body.id(),
            _ => return,
        };
        assert!(answer.is_err() || before.contains(&id), "a fleet on hold took {id}");
        if matches!(answer, Err(Failure::Refused(Refusal::OnHold { .. }))) {
            self.client.summary.add("runs", "held_requests", 1);
        }
    }
}
