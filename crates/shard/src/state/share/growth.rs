//! The ceiling on what committees may come to hold, which approvals are judged by too.
//!
//! A thief can make proposals, so those must not count against a revocation. But then many may each be
//! allowed the same room. So room is taken only by an approval, and each approval must find it free.

use crate::state::{LogIndex, ProposalState, Serial, ShardState, Slot};
use foldhash::HashMap;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Choice, Refusal, Vote};

/// The growing proposals that have an approval in flight.
#[derive(Default)]
pub(super) struct Approving {
    drafted: Vec<Serial>,
    /// The proposals with a logged approval, each with the entry of its last.
    logged: HashMap<Serial, LogIndex>,
}

impl ProposalState {
    fn growth(&self) -> u64 {
        self.next.growth(&self.parent)
    }

    pub(super) fn needed(&self) -> u64 {
        *self.needed.get_or_init(|| self.next.needed(&self.parent))
    }

    /// Whether `vote` brings it nearer to taking room.
    fn is_grown_by(&self, vote: &Vote) -> bool {
        vote.choice == Choice::Approve
            && (self.growth() > 0 || self.needed() > 0)
            && !self.is_waiting()
    }
}

impl ShardState {
    pub(super) fn check_share_of_vote(
        &self,
        grown: &ProposalState,
        vote: &Vote,
    ) -> Result<(), Refusal> {
        if !grown.is_grown_by(vote) {
            return Ok(());
        }
        let next = grown.next();
        self.check_set_aside_for_growth(grown.slot, &next)?;
        match grown.growth() {
            0 => Ok(()),
            _ if super::adds_only_spare_marks(&grown.parent, &next, 0) => Ok(()),
            more => self.check_ceiling(grown.slot, more).or_else(|refusal| {
                self.has_spare_marks_for(grown.slot, &next).then_some(()).ok_or(refusal)
            }),
        }
    }

    /// Notes a vote that goes into a draft, if it may make its committee grow.
    pub(in crate::state) fn note_approval(&self, proposal: &ProposalState, vote: &Vote) {
        if proposal.is_grown_by(vote) {
            self.sightings.approving.borrow_mut().drafted.push(self.proposal_serials[&proposal.id]);
        }
    }

    /// Must follow [`Self::prepare`], with the entry that the draft became. It may have become none.
    pub fn note_logged(&mut self, entry: Option<LogIndex>) {
        let Approving { drafted, logged } = self.sightings.approving.get_mut();
        logged.extend(drafted.drain(..).filter_map(|serial| Some((serial, entry?))));
    }

    /// What was logged up to `entry` is applied or lost.
    pub(in crate::state) fn forget_approvals(&mut self, entry: LogIndex) {
        self.sightings.approving.get_mut().logged.retain(|_, last| *last > entry);
    }

    /// By committee, the growth that may come with no further vote. Only one of its rivals can execute.
    pub(super) fn promised(&self, growth: impl Fn(&ProposalState) -> u64) -> HashMap<Slot, u64> {
        let (approving, proposals) = (self.sightings.approving.borrow(), &self.saved.proposals);
        let in_flight = (approving.drafted.iter().chain(approving.logged.keys()))
            .filter_map(|serial| proposals.get(serial).filter(|it| it.outcome == Outcome::Open));
        let may_wait = self.next_step_ms().map(|_| proposals.values()).into_iter().flatten();
        let mut promised = HashMap::<Slot, u64>::default();
        for proposal in in_flight.chain(may_wait.filter(|it| it.is_waiting())) {
            let most = promised.entry(proposal.slot).or_default();
            *most = growth(proposal).max(*most);
        }
        promised
    }

    /// Whether a founding passes `check`, which is given the growth that is promised.
    pub(in crate::state) fn check_beside_promised(
        &self,
        check: impl Fn(u64) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        check(self.most_promised()).or_else(|_| {
            check(0)?;
            check(self.promised(ProposalState::growth).values().sum())
        })
    }

    /// Most requests are far from any limit, and this spares them the search.
    fn most_promised(&self) -> u64 {
        self.totals.all.proposal_bytes / 2
    }

    /// Whether a committee may grow by `more`, on top of what is promised to others.
    pub(super) fn check_ceiling(&self, slot: Slot, more: u64) -> Result<(), Refusal> {
        let at_most = self.most_promised();
        self.check_ceiling_of_founder(slot, more, at_most, at_most).or_else(|_| {
            let (mut own, mut all) = (0, 0);
            for (other, bytes) in
                self.promised(ProposalState::growth).into_iter().filter(|it| it.0 != slot)
            {
                own += if self.founder_of(other) == self.founder_of(slot) { bytes } else { 0 };
                all += bytes;
            }
            self.check_ceiling_of_founder(slot, more, own, all)
        })
    }
}
