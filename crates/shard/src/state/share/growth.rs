//! The ceiling on what committees may come to hold, which approvals are judged by too.
//!
//! A thief can make proposals, so those must not count against a revocation. But then many may each be
//! allowed the same room. So room is taken only by an approval, and each approval must find it free.

use crate::state::usage::epoch_bytes;
use crate::state::{ProposalState, Serial, ShardState, Slot};
use foldhash::{HashMap, HashSet};
use quorate_crypto::PublicKey;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Choice, Refusal, Subject, Vote};

/// Growing proposals, with each voter whose approval this leader has logged.
pub(super) type Approving = HashSet<(Serial, PublicKey)>;

impl ProposalState {
    fn growth(&self) -> u64 {
        epoch_bytes(self.next()).saturating_sub(epoch_bytes(&self.parent))
    }

    fn lacks_vote_of(&self, voter: &PublicKey) -> bool {
        // A key may still approve after its veto.
        let cast = self.votes.choices_of(voter);
        self.outcome == Outcome::Open && cast.iter().all(|choice| *choice == Choice::Veto)
    }
}

impl ShardState {
    /// The proposal that `vote` brings nearer to taking room, if there is one.
    fn grown_by(&self, vote: &Vote) -> Option<&ProposalState> {
        if (vote.subject, vote.choice) != (Subject::Proposal, Choice::Approve) {
            return None;
        }
        self.proposal_of(vote.committee, &vote.id).filter(|it| it.growth() > 0 && !it.is_waiting())
    }

    pub(super) fn check_share_of_vote(&self, vote: &Vote) -> Result<(), Refusal> {
        self.grown_by(vote).map_or(Ok(()), |it| self.check_ceiling(it.slot, it.growth()))
    }

    /// For a vote that is about to be logged.
    pub(in crate::state) fn note_approval(&self, vote: &Vote) {
        if let Some(proposal) = self.grown_by(vote) {
            let serial = self.proposal_serials[&proposal.id];
            self.sightings.approving.borrow_mut().insert((serial, vote.voter));
        }
    }

    pub(super) fn forget_applied_approvals(&mut self) {
        let proposals = &self.saved.proposals;
        self.sightings.approving.get_mut().retain(|(serial, voter)| {
            proposals.get(serial).is_some_and(|it| it.lacks_vote_of(voter))
        });
    }

    /// What an earlier leader logged is by now applied or lost.
    pub(in crate::state) fn forget_approvals(&mut self) {
        self.sightings.approving.get_mut().clear();
    }

    /// By committee, the growth that may come with no further vote. Only one of its rivals can execute.
    fn promised_growth(&self) -> HashMap<Slot, u64> {
        let (approving, proposals) = (self.sightings.approving.borrow(), &self.saved.proposals);
        let in_flight = approving.iter().filter_map(|(serial, voter)| {
            proposals.get(serial).filter(|it| it.lacks_vote_of(voter))
        });
        let may_wait = self.next_step_ms().map(|_| proposals.values()).into_iter().flatten();
        let mut promised = HashMap::<Slot, u64>::default();
        for proposal in in_flight.chain(may_wait.filter(|it| it.is_waiting())) {
            let most = promised.entry(proposal.slot).or_default();
            *most = proposal.growth().max(*most);
        }
        promised
    }

    /// Whether a committee may grow by `more`, on top of what is promised to others.
    pub(super) fn check_ceiling(&self, slot: Slot, more: u64) -> Result<(), Refusal> {
        // Most are far from it, and this spares them the search.
        let at_most = self.totals.all.proposal_bytes / 2;
        self.check_ceiling_of_founder(slot, more, at_most, at_most).or_else(|_| {
            let (mut own, mut all) = (0, 0);
            for (other, bytes) in self.promised_growth().into_iter().filter(|it| it.0 != slot) {
                own += if self.founder_of(other) == self.founder_of(slot) { bytes } else { 0 };
                all += bytes;
            }
            self.check_ceiling_of_founder(slot, more, own, all)
        })
    }
}
