//! Rounds of rival proposals, and the probes that follow a rotation.

use super::committee::Seating;
use super::item::{Draft, Item, Planned, Role, Slot};
use super::{Lane, Task};
use crate::draw::Rule;
use crate::measures::{Count, Ends, Kind};
use crate::schedule::{Reception, Round};
use crate::{MILLISECOND, Micros};
use quorate_protocol::{Choice, Config, EpochNumber, Proposal, Request, Signed};
use rand::Rng;
use rand::seq::SliceRandom;
use std::{collections::BTreeSet, rc::Rc, sync::Arc};

impl Lane<'_> {
    pub(super) fn start_round(&mut self, committee: u32, plan: Round, due: Micros) {
        let named = self.committee(committee).known().clone();
        let round = self.measures.rounds.len();
        self.measures.rounds.push(Ends::default());
        let freezes =
            !named.epoch.config().frozen && self.chance(self.plan.layout.workload.freeze_share);
        for _ in 0..plan.proposals {
            let next =
                self.draw_successor(committee, &named, plan.rule.unwrap_or(named.rule), freezes);
            self.committee(committee).candidates.push(next.clone());
            let role = Role::Proposal { next: next.clone(), round, reception: plan.reception };
            self.propose(committee, named.clone(), &next, role, due);
        }
    }

    /// An open has met the frozen `epoch`. Its successor is never frozen.
    pub(super) fn thaw(&mut self, committee: u32, epoch: EpochNumber) {
        let (now, until) = (self.now, self.now + self.life(1));
        let is_playing = now < self.start + self.measures.window.end;
        let state = self.committee(committee);
        if is_playing
            && state.guest.is_none()
            && state.known().epoch.number() == epoch
            && state.thawing_until < now
        {
            state.thawing_until = until;
            let round = Round { proposals: 1, rule: None, reception: Reception::Approved };
            self.start_round(committee, round, now);
        }
    }

    fn draw_successor(
        &mut self,
        committee: u32,
        named: &Seating,
        rule: Rule,
        frozen: bool,
    ) -> Rc<Seating> {
        let (layout, workload) = (&self.plan.layout, &self.plan.layout.workload);
        let mut members = named.members.clone();
        if frozen || named.epoch.config().frozen {
            // No member may leave with or during a freeze, unless that key is revoked.
            let config = Config { frozen, ..named.epoch.config().clone() };
            let epoch = named.epoch.settling(config, None).expect("a valid committee");
            return Rc::new(Seating { epoch: Arc::new(epoch), members, rule: named.rule });
        }
        for _ in 0..members.len().min(workload.rotation_swap as usize) {
            members.remove(self.rng.random_range(0..members.len()));
        }
        let size = named.members.len() as u32 + self.rng.random_range(0..3) - 1;
        let size = size.clamp(workload.size.least(), workload.size.most());
        layout.fill(&mut members, size as usize, &named.members, &mut self.rng);
        let config = layout.config(committee, named.epoch.number() + 1, &members, rule);
        let epoch = named.epoch.successor(config).expect("a valid committee");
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
        let author = match self.plan.layout.guardians(&named.epoch).first() {
            Some(&guardian) if self.chance(self.plan.layout.workload.recovery_share) => guardian,
            _ => named.draw(&mut self.rng, |member| member.weight > 0),
        };
        let key = self.plan.layout.key(author);
        let terms = self.terms(committee, 1);
        let body = Proposal { next: next.epoch.clone(), proposer: key.public_key(), terms };
        let (id, signature) = (body.id(), key.sign(&body.message()));
        let request = Request::Propose(Box::new(Signed { body, signature }));
        let draft = Draft { id, request, author, role, epoch: named, pace: 1 };
        self.submit(committee, draft, due);
    }

    pub(super) fn accept_proposal(&mut self, slot: Slot, next: &Seating, reception: Reception) {
        let voted_down = reception == Reception::VotedDown;
        let named = self.items[slot].epoch.clone();
        let needed = named.epoch.config().rotation_threshold;
        let mut members = named.members.clone();
        members.shuffle(&mut self.rng);
        let old = members.into_iter().scan(0, |weight, voter| {
            *weight += named.weight_of(voter);
            Some((
                voter,
                if voted_down && *weight >= needed { Choice::Reject } else { Choice::Approve },
            ))
        });
        // In a recovery the old members still vote, and those whom it removes are refused.
        let mut guardians = self.plan.layout.guardians(&named.epoch);
        let is_recovery = guardians.contains(&self.items[slot].author);
        guardians.retain(|_| is_recovery);
        let mut seen = BTreeSet::from_iter(named.members.iter().copied());
        let others = next
            .members
            .iter()
            .copied()
            .chain(self.plan.layout.guardians(&next.epoch))
            .chain(guardians);
        let mut planned: Vec<_> = old
            .chain(others.filter(|it| seen.insert(*it)).map(|voter| (voter, Choice::Approve)))
            .map(|(voter, choice)| Planned {
                due: self.after_delay(1),
                voter,
                choice,
                even_if_late: true,
            })
            .collect();
        if !voted_down {
            let shard = named.epoch.committee().shard(self.plan.network.shards);
            // Nobody listens unless faults are on, and a missed hint costs nothing.
            _ = self.plan.rotations.try_send((shard, deciding_due(&planned, &named, next)));
        }
        // Vetoes come before the approval, during the wait and after it. The members' freeze has no wait.
        let only_freezes = next.epoch.config().frozen && !is_recovery;
        if let Some(safeguards) = named.epoch.config().safeguards.as_ref().filter(|_| !only_freezes)
        {
            for (voter, _) in named.seats().filter(|(_, member)| member.weight > 0) {
                let later = if reception == Reception::Vetoed {
                    safeguards.rotation_delay_ms / 2
                } else if self.chance(self.plan.layout.workload.veto_share) {
                    self.rng.random_range(0..=safeguards.rotation_delay_ms * 3 / 2)
                } else {
                    continue;
                };
                let due = self.after_delay(1) + later * MILLISECOND;
                planned.push(Planned { due, voter, choice: Choice::Veto, even_if_late: true });
            }
        }
        self.plan_votes(slot, planned);
    }

    /// `next` was just reported as executed: a read, an open and a stale proposal must all see it.
    pub(super) fn probe(&mut self, slot: Slot, next: &Seating) {
        let Item { committee, author, epoch: ref replaced, .. } = self.items[slot];
        let replaced = replaced.clone();
        if self.plan.layout.guardians(&replaced.epoch).contains(&author) {
            self.measures.count(Count::Recovered, 1);
        }
        self.committee(committee).learn(next.epoch.number(), next.epoch.hash());
        self.committee(committee).thawing_until = 0;
        self.send_anywhere(Task::Committee(committee), self.now, Kind::Read);
        self.open(committee, self.now, true);
        let rival = self.draw_successor(committee, &replaced, replaced.rule, false);
        self.propose(committee, replaced, &rival, Role::StaleProbe, self.now);
    }
}

/// When the vote that completes joint approval is due, if all approve.
fn deciding_due(planned: &[Planned], named: &Seating, next: &Seating) -> Micros {
    let quorum_due = |seating: &Seating| {
        let mut votes: Vec<_> =
            planned.iter().map(|it| (it.due, seating.weight_of(it.voter))).collect();
        votes.sort_unstable();
        let mut missing = seating.epoch.config().rotation_threshold;
        let completes = |&(_, weight): &(Micros, u32)| {
            missing = missing.saturating_sub(weight);
            missing == 0
        };
        votes.into_iter().find(completes).expect("every member votes").0
    };
    let consents = planned.iter().filter(|vote| !named.members.contains(&vote.voter));
    consents.map(|vote| vote.due).fold(quorum_due(named).max(quorum_due(next)), Micros::max)
}
