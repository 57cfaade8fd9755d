//! The model with claims. Some guards need more states than a test can search, so each has its schedule.

use stateright::Model;

use crate::{Guard, Protocol, RULES, Rule, SMALL, Step, sized, violation};

fn claiming(replicas: usize, first_rule: Option<Rule>) -> Protocol {
    let (has_outsider, has_claims) = (false, true);
    Protocol { replicas, first_rule, campaigns: 1, has_outsider, has_claims, ..SMALL }
}

#[test]
fn dropping_an_unproven_tail_is_safe() {
    for rule in RULES {
        assert_eq!(violation(sized(claiming(3, Some(rule)))), None, "{rule:?}");
    }
}

/// Each step concerns the campaign that began last. Replica 0 leads term 1, with one stable entry.
struct Schedule {
    protocol: Protocol,
    steps: Vec<Step>,
    campaign: usize,
}

impl Schedule {
    fn new(replicas: usize, first_rule: Option<Rule>) -> Self {
        let protocol = Protocol { entries: 3, ..claiming(replicas, first_rule) };
        Self { protocol, steps: Vec::new(), campaign: 0 }
    }

    fn then(mut self, step: Step) -> Self {
        self.steps.push(step);
        self
    }

    fn append(self, rule: Rule) -> Self {
        let campaign = self.campaign;
        self.then(Step::Append { campaign, rule })
    }

    fn replicate(self, follower: usize, len: u8, tells_commit: bool) -> Self {
        let campaign = self.campaign;
        self.then(Step::Replicate { campaign, follower, len, tells_commit })
    }

    fn send(self, follower: usize, len: u8) -> Self {
        self.replicate(follower, len, false)
    }

    fn find(self, follower: usize, len: u8) -> Self {
        let campaign = self.campaign;
        self.then(Step::Find { campaign, follower, len })
    }

    fn wipe(self, replica: usize) -> Self {
        self.then(Step::Restart { replica, term: 0, len: 0, keeps_record: false })
    }

    /// `term` and `len` are all that it has.
    fn restart(self, replica: usize, term: u8, len: u8) -> Self {
        self.then(Step::Restart { replica, term, len, keeps_record: true })
    }

    fn campaign(mut self, candidate: usize, voters: &[usize], unanimous: bool) -> Self {
        self.campaign += 1;
        let (campaign, term) = (self.campaign, self.campaign as u8 + 1);
        self.steps.push(Step::Stand { candidate, term, unanimous });
        self.steps.extend(voters.iter().map(|&voter| Step::Vote { campaign, voter }));
        self.then(Step::Win { campaign })
    }

    fn elect(self, candidate: usize, voters: &[usize]) -> Self {
        self.campaign(candidate, voters, false)
    }

    fn elect_by_all(self, candidate: usize) -> Self {
        let others = Vec::from_iter((0..self.protocol.replicas).filter(|id| *id != candidate));
        self.campaign(candidate, &others, true)
    }

    /// Goes back to an earlier leader, which has not heard that it was deposed.
    fn under(self, campaign: usize) -> Self {
        Self { campaign, ..self }
    }

    /// A step that the guards rule out is skipped.
    fn is_safe_without(&self, without: &[Guard]) -> bool {
        let protocol = Protocol { without: without.to_vec(), ..self.protocol.clone() };
        let mut state = protocol.init_states().remove(0);
        self.steps.iter().all(|&step| {
            state = protocol.next_state(&state, step).unwrap_or(state.clone());
            state.is_safe()
        })
    }
}

#[test]
fn each_guard_of_stability_is_needed() {
    use Guard::*;
    use Rule::{Full, Narrow};
    let (three, five) = (|| Schedule::new(3, None), || Schedule::new(5, None));
    let (full, narrow) = (|| Schedule::new(3, Some(Full)), || Schedule::new(3, Some(Narrow)));
    let committed = || three().append(Full).send(1, 2);
    let in_term_two = five().elect(0, &[1, 2]).wipe(4).append(Full).send(1, 3).send(2, 3);
    let unclaimed_winner = three().wipe(1).send(1, 1).restart(2, 1, 1).elect_by_all(1);
    let widening = narrow().append(Narrow).append(Full).send(1, 2).send(2, 2);
    let found_alone = five().append(Full).send(1, 2).find(1, 2);
    let accepted_while_narrow = narrow().append(Narrow).send(1, 2).send(2, 2);

    for (guard, schedule) in [
        (WinnerDropsTail, three().append(Full).elect(1, &[2])),
        (IntactQuorumKeepsTail, committed().wipe(0).elect_by_all(1)),
        (AcceptedByAll, committed().wipe(0).restart(1, 1, 2).elect_by_all(1)),
        (
            RecordedByMajority,
            committed().replicate(1, 2, true).wipe(1).restart(0, 1, 2).elect_by_all(0),
        ),
        (AcceptsOnlyWhileSure, three().elect(2, &[1]).wipe(1).under(0).append(Full).send(1, 2)),
        (AcceptsOnlyFirstHand, three().append(Full).elect(2, &[1]).elect(0, &[1]).send(1, 2)),
        (ClaimsOfOlderTermsStay, three().elect(1, &[0]).wipe(0).restart(1, 2, 2).elect_by_all(1)),
        (
            SureOnlyWithRecord,
            in_term_two.send(4, 3).wipe(0).wipe(1).restart(2, 2, 3).elect_by_all(2),
        ),
        (WinnerRecordsFirst, unclaimed_winner.wipe(0).elect_by_all(1)),
        (JointTakesTwoRounds, accepted_while_narrow.wipe(0).restart(1, 1, 2).elect_by_all(1)),
        (RecordRidesWithRule, full().append(Narrow).restart(0, 1, 2).wipe(1).elect_by_all(0)),
        (AcceptancesCountFromRule, widening.restart(0, 1, 3).restart(1, 1, 2).elect_by_all(0)),
        (FindsOnlyWhatIsChosen, found_alone.elect(2, &[3, 4])),
    ] {
        assert!(schedule.is_safe_without(&[]), "the schedule of {guard:?} needs no missing guard");
        assert!(!schedule.is_safe_without(&[guard]), "{guard:?} is not needed");
    }
}
