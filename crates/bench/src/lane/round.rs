//! Rounds of rival proposals, and the probes that follow a rotation.

use super::committee::Seating;
use super::item::{Draft, Item, Planned, Role, Slot};
use super::{Lane, Task, translate};
use crate::Micros;
use crate::draw::Rule;
use crate::layout::digest;
use crate::measures::{Ends, Kind};
use crate::schedule::Round;
use quorate_check::record::Fact;
use quorate_rules::{Proposal, Request, Signed};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use std::{rc::Rc, sync::Arc};

impl Lane<'_> {
    pub(super) fn start_round(&mut self, committee: u32, plan: Round, due: Micros) {
        let named = self.committee(committee).known().clone();
        let round = self.measures.rounds.len();
        self.measures.rounds.push(Ends::default());
        for _ in 0..plan.proposals {
            let next = self.draw_successor(&named, plan.rule.unwrap_or(named.rule));
            self.committee(committee).candidates.push(next.clone());
            let role = Role::Proposal { next: next.clone(), round, voted_down: plan.voted_down };
            self.propose(committee, named.clone(), &next, role, due);
        }
    }

    fn draw_successor(&mut self, named: &Seating, rule: Rule) -> Rc<Seating> {
        let (layout, workload) = (&self.plan.layout, &self.plan.layout.workload);
        let mut members = named.members.clone();
        for _ in 0..members.len().min(workload.rotation_swap as usize) {
            members.remove(self.rng.random_range(0..members.len()));
        }
        let size = named.members.len() as u32 + self.rng.random_range(0..3) - 1;
        let size = size.clamp(workload.size.least(), workload.size.most());
        layout.fill(&mut members, size as usize, &named.members, &mut self.rng);
        let epoch =
            named.epoch.successor(layout.config(&members, rule)).expect("a valid committee");
        Rc::new(Seating { epoch: Arc::new(epoch), members, rule })
    }

    fn propose(
        &mut self,
        committee: u32,
        named: Rc<Seating>,
        next: &Seating,
        role: Role,
        due: Micros,
    ) {
        let layout = &self.plan.layout;
        let key = layout.key(*named.members.choose(&mut self.rng).expect("an epoch has members"));
        let terms = self.terms(committee, 1);
        let body = Proposal { next: next.epoch.clone(), proposer: key.public_key(), terms };
        let (id, signature) = (body.id(), key.sign(&body.message()));
        let request = Request::Propose(Box::new(Signed { body, signature }));
        let next = translate::epoch(layout, &next.epoch);
        let draft = Draft { id, request, role, epoch: named, pace: 1 };
        self.submit(committee, draft, due, |item, deadline| Fact::Proposing {
            item,
            next,
            deadline,
        });
    }

    pub(super) fn accept_proposal(&mut self, slot: Slot, next: &Seating, voted_down: bool) {
        let named = self.items[slot].epoch.clone();
        let needed = named.epoch.config().rotation_threshold as usize;
        let mut members = named.members.clone();
        members.shuffle(&mut self.rng);
        let old = (1..).zip(members).map(|(nth, voter)| (voter, !voted_down || nth < needed));
        let added = next.members.iter().filter(|operator| !named.members.contains(operator));
        let planned: Vec<_> = old
            .chain(added.map(|&voter| (voter, true)))
            .map(|(voter, approves)| Planned {
                due: self.after_delay(1),
                voter,
                approves,
                even_if_late: true,
            })
            .collect();
        if !voted_down {
            let shard = named.epoch.committee().shard(self.plan.shards);
            // Nobody listens unless faults are on, and a missed hint costs nothing.
            _ = self.plan.rotations.try_send((shard, deciding_due(&planned, &named, next)));
        }
        self.plan_votes(slot, planned);
    }

    /// `next` was just reported as executed: a read, an open and a stale proposal must all see it.
    pub(super) fn probe(&mut self, slot: Slot, next: &Seating) {
        let Item { committee, epoch: ref replaced, .. } = self.items[slot];
        let replaced = replaced.clone();
        self.committee(committee).learn(next.epoch.number(), digest(&next.epoch.hash()));
        self.send_anywhere(Task::Committee(committee), self.now, Kind::Read);
        self.open(committee, self.now, true);
        let rival = self.draw_successor(&replaced, replaced.rule);
        self.propose(committee, replaced, &rival, Role::StaleProbe, self.now);
    }
}

/// When the vote that completes joint approval is due, if all approve.
fn deciding_due(planned: &[Planned], named: &Seating, next: &Seating) -> Micros {
    let quorum_due = |seating: &Seating| {
        let seated = planned.iter().filter(|vote| seating.members.contains(&vote.voter));
        let mut dues: Vec<_> = seated.map(|vote| vote.due).collect();
        dues.sort_unstable();
        dues[seating.epoch.config().rotation_threshold as usize - 1]
    };
    let consents = planned.iter().filter(|vote| !named.members.contains(&vote.voter));
    consents.map(|vote| vote.due).fold(quorum_due(named).max(quorum_due(next)), Micros::max)
}
