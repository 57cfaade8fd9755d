//! Opening a decision, and choosing who votes on it.

use super::item::{Draft, Item, Planned, Role, Slot, Vote};
use super::reference::Errand;
use super::{Lane, Task, Timer};
use crate::Micros;
use quorate_crypto::Hash;
use quorate_protocol::{Choice, Open, Payload, Request, Signed};
use rand::Rng;
use rand::seq::IndexedRandom;

impl Lane<'_> {
    pub(super) fn open(&mut self, committee: u32, due: Micros, probe: bool) {
        let mut payload =
            vec![0; self.plan.layout.workload.payload_bytes.draw(&mut self.rng) as usize];
        self.rng.fill(payload.as_mut_slice());
        let (payload, reference) = (Payload(payload.into()), self.draw_reference());
        self.open_for(committee, Errand { payload, reference, is_signed_anew: false }, due, probe);
    }

    pub(super) fn open_for(&mut self, committee: u32, errand: Errand, due: Micros, probe: bool) {
        let Errand { payload, reference, is_signed_anew } = errand;
        let layout = &self.plan.layout;
        let known = self.committee(committee).known().clone();
        let opener = known.draw(&mut self.rng, |member| member.may_open);
        let pace = layout.workload.pace.draw(&mut self.rng);
        let body = Open {
            committee: known.epoch.committee(),
            genesis: known.epoch.genesis(),
            opener: layout.key(opener).public_key(),
            terms: self.terms(committee, pace),
            payload,
            reference,
            rule: None,
        };
        let (id, signature) = (body.id(), layout.key(opener).sign(&body.message()));
        let request = Request::Open(Box::new(Signed { body, signature }));
        let draft = Draft {
            id,
            request,
            author: opener,
            role: Role::Decision { probe },
            epoch: known,
            pace,
        };
        let slot = self.submit(committee, draft, due);
        if is_signed_anew {
            self.items[slot].kept = true;
        } else {
            self.plan_signing_anew(slot);
        }
    }

    /// The open was signed on old news. The wait of the new one runs from the same `due`.
    pub(super) fn open_again(&mut self, slot: Slot, has_caught_up: bool, due: Micros) {
        let item = &mut self.items[slot];
        item.ended = true;
        let (committee, probe) = (item.committee, item.is_probe());
        if has_caught_up {
            self.open(committee, due, probe);
        } else {
            self.send(Task::ReadToOpen { committee, probe }, due, None);
        }
    }

    pub(super) fn accept_decision(&mut self, slot: Slot, (number, hash): (u64, Hash), probe: bool) {
        let workload = &self.plan.layout.workload;
        let Item { committee, pace, .. } = self.items[slot];
        let Some(captured) = self.committee(committee).learn(number, hash) else {
            return self.end(slot, None);
        };
        if let Some(previous) = self.committee(committee).latest.replace(slot) {
            self.retire_if_unused(previous);
        }
        let mut planned = Vec::with_capacity(captured.members.len());
        for &voter in &captured.members {
            if !self.chance(workload.absent_share) {
                planned.push(Planned {
                    due: self.after_delay(pace),
                    voter,
                    choice: if self.chance(workload.reject_share) {
                        Choice::Reject
                    } else {
                        Choice::Approve
                    },
                    even_if_late: self.chance(workload.late_share),
                });
            }
        }
        self.items[slot].epoch = captured;
        self.plan_votes(slot, planned);
        if probe {
            self.cast_outsider_vote(slot, self.now);
        } else if self.chance(workload.removed_share) {
            let due = self.after_delay(pace);
            self.set_timer(due, Timer::Outsider(slot));
        }
    }

    /// Prefers the outsiders most likely to be miscounted: newcomers, then those just removed.
    pub(super) fn cast_outsider_vote(&mut self, slot: Slot, due: Micros) {
        let item = &self.items[slot];
        let (committee, seated) = (&self.committees[&item.committee], &item.epoch.members);
        let place = committee.place_of(item.epoch.epoch.number()).expect("it was learnt");
        let (newer, before) = (place + 1..committee.chain.len(), place.saturating_sub(1)..place);
        let near = [newer, before].into_iter().find_map(|places| {
            let members = committee.chain[places].iter().flat_map(|seating| &seating.members);
            let mut outsiders: Vec<_> = members.filter(|it| !seated.contains(it)).collect();
            outsiders.sort_unstable();
            outsiders.dedup();
            outsiders.choose(&mut self.rng).map(|&&outsider| outsider)
        });
        let operators = self.plan.layout.workload.operators;
        let mut anyone = std::iter::repeat_with(|| self.rng.random_range(0..operators));
        let voter = near.or_else(|| anyone.find(|it| !seated.contains(it))).expect("it is endless");
        self.cast(
            slot,
            Vote { voter, choice: Choice::Approve, forged: false },
            due,
            item.is_probe(),
        );
    }
}
