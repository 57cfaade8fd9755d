//! Proposals, from submission to activation.

use super::{Clocks, Novelty, Serial, ShardState, Slot};
use quorate_crypto::PublicKey;
use quorate_protocol::ledger::Record;
use quorate_protocol::reply::{Cast, Change, Outcome, ProposalView};
use quorate_protocol::{
    Choice, Endorsement, Epoch, Id, JointTally, Link, Millis, Name, Proposal, Refusal, Signed,
    Subject, Succession, Vote,
};
use std::sync::Arc;

/// A proposal and its votes. Unlike a decision it keeps their signatures, which go into its link.
#[derive(Clone)]
pub(super) struct ProposalState {
    pub id: Id,
    pub slot: Slot,
    pub outcome: Outcome,
    pub parent: Arc<Epoch>,
    pub proposal: Signed<Proposal>,
    pub votes: Vec<(Choice, Endorsement)>,
}

impl ProposalState {
    pub fn next(&self) -> &Arc<Epoch> {
        &self.proposal.body.next
    }

    pub fn deadline_ms(&self) -> Millis {
        self.proposal.body.terms.deadline_ms
    }

    fn chose(&self, key: &PublicKey, choice: Choice) -> bool {
        self.votes.iter().any(|(cast, by)| *cast == choice && by.key == *key)
    }

    fn tally(&self) -> JointTally {
        let approvals = self.votes.iter().filter(|(choice, _)| *choice == Choice::Approve);
        self.succession().tally(approvals.map(|(_, by)| &by.key))
    }

    fn succession(&self) -> Succession<'_> {
        Succession::of(&self.parent, &self.proposal.body)
    }

    /// Whether it would pass if everyone who has not rejected it approved.
    fn is_within_reach(&self) -> bool {
        let keys = self.parent.keys().chain(self.next().keys());
        self.succession().tally(keys.filter(|key| !self.chose(key, Choice::Reject))).passes()
    }

    pub fn view(&self) -> ProposalView {
        let cast = |(choice, by): &(Choice, Endorsement)| {
            let member = self.parent.member(&by.key).or_else(|| self.next().member(&by.key))?;
            Some(Cast { voter: member.name, key: by.key, choice: *choice })
        };
        let votes = self.votes.iter().filter_map(cast).collect();
        ProposalView {
            id: self.id,
            proposal: self.proposal.clone(),
            outcome: self.outcome,
            tally: self.tally(),
            votes,
            lock: None,
        }
    }

    pub fn check_vote(&self, vote: &Vote) -> Result<Novelty, Refusal> {
        if vote.epoch_hash != self.parent.hash() {
            return Err(Refusal::WrongEpoch { epoch: self.parent.number() });
        }
        self.check_key(&vote.voter, vote.choice)
    }

    pub fn check_key(&self, key: &PublicKey, choice: Choice) -> Result<Novelty, Refusal> {
        if self.chose(key, choice) {
            return Ok(Novelty::Counted);
        }
        if choice == Choice::Withdraw {
            if *key != self.proposal.body.proposer {
                return Err(Refusal::NotTheAuthor);
            }
        } else if !self.succession().has_a_say(key) {
            return Err(Refusal::NotAVoter { epoch: self.parent.number() });
        } else if let Some(choice) =
            [Choice::Approve, Choice::Reject].into_iter().find(|it| self.chose(key, *it))
        {
            return Err(Refusal::AlreadyVoted { choice });
        }
        match self.outcome {
            Outcome::Open => Ok(Novelty::New),
            outcome => Err(Refusal::ProposalEnded { outcome }),
        }
    }
}

impl ShardState {
    pub(super) fn proposal_of(&self, committee: Name, id: &Id) -> Option<&ProposalState> {
        self.saved
            .proposals
            .get(self.proposal_serials.get(id)?)
            .filter(|rotation| rotation.parent.committee() == committee)
    }

    pub(super) fn check_proposal(&self, proposal: &Proposal, now: Clocks) -> Result<Slot, Refusal> {
        let slot = self.slot_of(proposal.next.committee())?;
        let committee = self.committee(slot);
        let (live, named) = (&committee.live().epoch, proposal.next.number() - 1);
        if proposal.next.genesis() != live.genesis() {
            return Err(Refusal::NameTaken { genesis: live.genesis() });
        }
        if named < live.number() {
            return Err(Refusal::Stale { named, live: live.number() });
        }
        if !proposal.next.follows(live) {
            return Err(Refusal::WrongParent { live: live.number() });
        }
        if self.proposal_serials.contains_key(&proposal.id()) {
            return Err(Refusal::invalid("it has been proposed before"));
        }
        self.check_terms(&proposal.terms, live, now)?;
        if live.weight_of(&proposal.proposer) == 0 {
            return Err(Refusal::NotAVoter { epoch: live.number() });
        }
        // Counted per member, so that nobody can crowd out the proposal that removes them.
        let own = |serial: &&Serial| {
            self.saved.proposals[*serial].proposal.body.proposer == proposal.proposer
        };
        if committee.rivals.iter().filter(own).count() >= self.limits.proposals_per_member as usize
        {
            return Err(Refusal::limit("proposals_per_member", self.limits.proposals_per_member));
        }
        if committee.rotations.count(now.reached_ms) >= self.limits.rotations_per_min {
            return Err(Refusal::limit("rotations_per_min", self.limits.rotations_per_min));
        }
        Ok(slot)
    }

    /// The node where a signature entered has checked it. But if that node was wrong, through bad
    /// memory say, the link would fail its check at activation, on every replica and at every replay.
    pub(super) fn check_signature(&self, by: Endorsement, message: &[u8]) -> Result<(), Refusal> {
        Endorsement::first_forged(&[by], message, &self.verifier)
            .map_or(Ok(()), |_| Err(Refusal::BadSignature))
    }

    pub(super) fn apply_proposal(&mut self, proposal: Signed<Proposal>, clocks: Clocks) {
        let Ok(slot) = self.check_proposal(&proposal.body, self.no_earlier(clocks)) else { return };
        if self.check_signature(proposal.endorsement(), &proposal.body.message()).is_err() {
            return;
        }
        let (id, serial) = (proposal.body.id(), self.saved.next_proposal);
        self.saved.next_proposal.0 += 1;
        let parent = self.committee(slot).live().epoch.clone();
        let rotation =
            ProposalState { id, slot, outcome: Outcome::Open, parent, proposal, votes: Vec::new() };
        self.committee_mut(slot).rivals.push(serial);
        self.proposal_serials.insert(id, serial);
        self.deadlines.insert(rotation.deadline_ms(), serial);
        self.saved.proposals.insert(serial, rotation);
        self.announce_proposal(serial);
    }

    pub(super) fn apply_proposal_vote(&mut self, vote: &Vote) {
        let Some(&serial) = self.proposal_serials.get(&vote.id) else { return };
        let Some(rotation) = self.saved.proposals.get(&serial) else { return };
        if rotation.check_vote(vote) != Ok(Novelty::New)
            || self.check_signature(vote.endorsement(), &vote.message()).is_err()
        {
            return;
        }
        let rotation = self.saved.proposals.get_mut(&serial).expect("it was just found");
        rotation.votes.push((vote.choice, vote.endorsement()));
        match vote.choice {
            Choice::Approve if rotation.tally().passes() => self.execute(serial),
            Choice::Reject if !rotation.is_within_reach() => {
                self.end_proposal(serial, Outcome::Rejected)
            }
            Choice::Withdraw => self.end_proposal(serial, Outcome::Withdrawn),
            Choice::Approve | Choice::Reject | Choice::Veto => {}
        }
    }

    /// One step: the epoch changes and every rival goes stale. Open decisions are left alone, since
    /// each is judged by the epoch that it captured.
    fn execute(&mut self, serial: Serial) {
        let rotation = &self.saved.proposals[&serial];
        let approvals = rotation
            .votes
            .iter()
            .filter(|(choice, _)| *choice == Choice::Approve)
            .map(|(_, by)| *by);
        let link = Link::rotation(rotation.proposal.clone(), approvals.collect());
        let (slot, now) = (rotation.slot, self.saved.time_ms);
        self.extend_chain(slot, Arc::new(link));
        self.committee_mut(slot).rotations.record(now);
        self.end_proposal(serial, Outcome::Executed);
        for rival in std::mem::take(&mut self.committee_mut(slot).rivals) {
            if self.saved.proposals[&rival].outcome == Outcome::Open {
                self.end_proposal(rival, Outcome::Stale);
            }
        }
    }

    /// Every replica checks a rotation's parent and signatures for itself, as an auditor would.
    pub(super) fn extend_chain(&mut self, slot: Slot, link: Arc<Link>) {
        let (committee, epoch) = (self.committee(slot), link.epoch().clone());
        let parent = committee.is_founded().then(|| committee.live().epoch.clone());
        if let Some(parent) = &parent
            && let Err(why) = link.check(Some(parent), &self.verifier)
        {
            panic!(
                "epoch {} of {} reached activation, but {why}",
                epoch.number(),
                epoch.committee()
            );
        }
        let position = self.saved.ledger.append(Record::Link(link));
        self.activate(slot, epoch.clone(), position);
        self.announce(epoch, parent, Change::EpochActivated);
    }

    pub(super) fn end_proposal(&mut self, serial: Serial, outcome: Outcome) {
        self.gate_proposal(serial, outcome);
        let outcome = self.saved.recovery.verdict(serial, outcome);
        let rotation = self.saved.proposals.get_mut(&serial).expect("open proposals are in memory");
        assert_eq!(rotation.outcome, Outcome::Open, "outcomes are final");
        rotation.outcome = outcome;
        self.deadlines.count_ending();
        self.outcome_counts.count(outcome);
        self.announce_proposal(serial);
    }

    fn announce_proposal(&mut self, serial: Serial) {
        let rotation = &self.saved.proposals[&serial];
        let change =
            Change::Item { subject: Subject::Proposal, id: rotation.id, outcome: rotation.outcome };
        self.announce(rotation.parent.clone(), Some(rotation.next().clone()), change);
    }
}
