//! Who votes on one decision, and what their votes come to. The shard, proofs and clearance all ask here.

use crate::proof::Certificate;
use crate::reply::{Cast, DecisionView, Outcome, Tally};
use crate::rules::Seating;
use crate::{
    Choice, Clause, Epoch, MAX_CLAUSES, Member, Name, Open, Quorum, Refusal, Rule, RuleNumber,
    Seat, Weight,
};
use quorate_crypto::PublicKey;
use schemars::JsonSchema;
use serde::Serialize;
use std::collections::BTreeSet;

/// The voters of a decision: the members of its rule, or without one, those who have weight.
#[derive(Debug, Clone, Copy)]
pub struct Jury<'a> {
    captured: &'a Epoch,
    rule: Option<(&'a Rule, &'a Seating)>,
    opener: Seat,
}

/// How far one clause of a decision's rule is met.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, JsonSchema)]
pub struct ClauseCount {
    /// How many must approve.
    pub need: u16,
    /// Its members who have approved.
    pub approved: Vec<Name>,
    /// Those who have rejected.
    pub rejected: Vec<Name>,
    /// Those who have a vote, and have not cast it.
    pub waiting: Vec<Name>,
}

impl Epoch {
    /// Finds the rule that an open names. It must name one exactly if the epoch has any.
    pub fn rule_number(&self, name: Option<&Name>) -> Result<Option<RuleNumber>, Refusal> {
        let rules = &self.config().rules;
        if name.is_none() && rules.is_empty() {
            return Ok(None);
        }
        let found = (1..).zip(rules).find(|(_, rule)| Some(&rule.name) == name);
        found.map(|(number, _)| RuleNumber::new(number)).ok_or_else(|| Refusal::WrongRule {
            epoch: self.number(),
            rules: rules.iter().map(|rule| rule.name).collect(),
        })
    }

    /// That of `open`, unless this epoch would refuse its opener or its rule.
    pub fn jury(&self, open: &Open) -> Result<Jury<'_>, Refusal> {
        let opener = self.seat_of_opener(&open.opener)?;
        Ok(Jury::new(self, self.rule_number(open.rule.as_ref())?, opener))
    }

    /// The seat of `key`, if it may open decisions.
    pub fn seat_of_opener(&self, key: &PublicKey) -> Result<Seat, Refusal> {
        let may_open = |seat: &Seat| self.members()[usize::from(*seat)].may_open;
        self.seat_of(key).filter(may_open).ok_or(Refusal::NotAnOpener { epoch: self.number() })
    }
}

impl Certificate {
    /// One that has been verified has a jury.
    pub fn jury(&self) -> Result<Jury<'_>, Refusal> {
        self.epoch.jury(&self.open.body)
    }
}

impl DecisionView {
    /// Nothing unless it could have captured that epoch.
    pub fn jury<'a>(&self, captured: &'a Epoch) -> Option<Jury<'a>> {
        let opener = captured.members().iter().position(|it| it.name == self.opener)?;
        Some(Jury::new(captured, captured.rule_number(self.rule.as_ref()).ok()?, opener as Seat))
    }
}

impl<'a> Jury<'a> {
    /// Takes what [`Epoch::rule_number`] and [`Epoch::seat_of_opener`] gave.
    ///
    /// # Panics
    ///
    /// If `captured` has no rule of that number.
    #[inline]
    pub fn new(captured: &'a Epoch, rule: Option<RuleNumber>, opener: Seat) -> Self {
        let at = rule.map(|number| usize::from(number.get() - 1));
        let rule = at.map(|at| (&captured.config().rules[at], &captured.seatings()[at]));
        Self { captured, rule, opener }
    }

    /// The epoch that the decision captured.
    pub fn captured(&self) -> &'a Epoch {
        self.captured
    }

    /// Who opened it.
    pub fn opener(&self) -> &'a Member {
        &self.captured.members()[usize::from(self.opener)]
    }

    /// Nothing in an epoch with a threshold.
    pub fn rule(&self) -> Option<&'a Rule> {
        self.rule.map(|(rule, _)| rule)
    }

    /// Under a rule, the threshold is what its clauses need together.
    pub fn quorum(&self) -> Quorum {
        let Some(Rule { clauses, .. }) = self.rule() else { return self.captured.quorum() };
        Quorum {
            threshold: clauses.iter().map(|it| Weight::from(it.need)).sum(),
            total_weight: clauses.iter().enumerate().map(|it| Weight::from(self.size_of(it))).sum(),
        }
    }

    /// The clause in which `seat` has a vote on this decision.
    fn clause_of(&self, seat: Seat) -> Option<usize> {
        let (rule, seating) = self.rule?;
        let is_barred = |nth: &usize| seat == self.opener && rule.clauses[*nth].except_opener;
        seating.clause_of(seat).filter(|nth| !is_barred(nth))
    }

    /// How many have a vote in a clause.
    fn size_of(&self, (nth, clause): (usize, &Clause)) -> u16 {
        let has_opener = self.rule.and_then(|(_, it)| it.clause_of(self.opener)) == Some(nth);
        clause.members.len() as u16 - u16::from(clause.except_opener && has_opener)
    }

    /// Zero for a seat with no vote. Under a rule, every vote weighs 1.
    #[inline]
    pub fn weight_of(&self, seat: Seat) -> u16 {
        match self.rule {
            None => self.captured.members()[usize::from(seat)].weight,
            Some(_) => self.clause_of(seat).is_some().into(),
        }
    }

    /// Whether `key` may approve or reject.
    pub fn has(&self, key: &PublicKey) -> bool {
        self.captured.seat_of(key).is_some_and(|seat| self.weight_of(seat) > 0)
    }

    /// Those who may, in the order of their seats.
    pub fn members(self) -> impl Iterator<Item = &'a Member> {
        let seats = (0..).zip(self.captured.members());
        seats.filter(move |(seat, _)| self.weight_of(*seat) > 0).map(|(_, member)| member)
    }

    /// What these votes come to. No seat makes the same choice twice.
    ///
    /// An approval beyond the need of its clause adds nothing. So under a rule too, `approvals`
    /// reaches `threshold` exactly when the decision is approved.
    pub fn count_seats(&self, votes: impl IntoIterator<Item = (Seat, Choice)>) -> Tally {
        let (mut approving, mut rejecting) = ([0; MAX_CLAUSES], [0; MAX_CLAUSES]);
        for (seat, choice) in votes {
            let (clause, weight) = (self.clause_of(seat).unwrap_or(0), self.weight_of(seat));
            match choice {
                Choice::Approve => approving[clause] += Weight::from(weight),
                Choice::Reject => rejecting[clause] += Weight::from(weight),
                Choice::Withdraw | Choice::Veto => {}
            }
        }
        let (quorum, rejections) = (self.quorum(), rejecting.iter().sum());
        let (approvals, outcome) = match self.rule() {
            None => (approving[0], quorum.judge(approving[0], rejections)),
            Some(Rule { clauses, .. }) => {
                let needed = clauses.iter().zip(approving).map(|(it, got)| got.min(it.need.into()));
                let is_lost = |(nth, clause): (usize, &Clause)| {
                    Weight::from(self.size_of((nth, clause)) - clause.need) < rejecting[nth]
                };
                match needed.sum() {
                    all if all == quorum.threshold => (all, Outcome::Approved),
                    some if clauses.iter().enumerate().any(is_lost) => (some, Outcome::Rejected),
                    some => (some, Outcome::Open),
                }
            }
        };
        let (epoch, threshold) = (self.captured.number(), quorum.threshold);
        Tally { epoch, outcome, approvals, rejections, threshold, clearance: None }
    }

    /// The same for keys. Each counts once however often it appears, and a stranger's counts nothing.
    pub fn count<'k>(
        &self,
        approvers: impl IntoIterator<Item = &'k PublicKey>,
        rejecters: impl IntoIterator<Item = &'k PublicKey>,
    ) -> Tally {
        let seat_of = |key| self.captured.seat_of(key);
        let approvals = BTreeSet::from_iter(approvers.into_iter().filter_map(seat_of));
        let rejections = BTreeSet::from_iter(rejecters.into_iter().filter_map(seat_of));
        let approvals = approvals.into_iter().map(|seat| (seat, Choice::Approve));
        self.count_seats(approvals.chain(rejections.into_iter().map(|it| (it, Choice::Reject))))
    }

    /// How each clause stands after these votes. It is empty without a rule.
    pub fn clauses(&self, votes: &[Cast]) -> Vec<ClauseCount> {
        let empty = |clause: &Clause| ClauseCount {
            need: clause.need,
            approved: Vec::new(),
            rejected: Vec::new(),
            waiting: Vec::new(),
        };
        let mut all = Vec::from_iter(self.rule().iter().flat_map(|it| &it.clauses).map(empty));
        for (seat, member) in (0..).zip(self.captured.members()) {
            let Some(count) = self.clause_of(seat).map(|nth| &mut all[nth]) else { continue };
            let is_own = |it: &&Cast| it.key == member.key && it.choice != Choice::Withdraw;
            match votes.iter().find(is_own).map(|it| it.choice) {
                Some(Choice::Approve) => count.approved.push(member.name),
                Some(_) => count.rejected.push(member.name),
                None => count.waiting.push(member.name),
            }
        }
        all
    }

    /// Its members, but for those of a clause that these votes have met.
    pub fn still_needed(self, votes: &[Cast]) -> impl Iterator<Item = &'a Member> + use<'a> {
        let clauses = self.clauses(votes);
        let is_met = move |nth: usize| clauses[nth].approved.len() >= clauses[nth].need.into();
        let seats = (0..).zip(self.captured.members());
        seats
            .filter(move |(seat, _)| {
                self.weight_of(*seat) > 0 && !self.clause_of(*seat).is_some_and(&is_met)
            })
            .map(|(_, member)| member)
    }
}
