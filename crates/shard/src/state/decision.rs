//! Decisions. Each is judged only by the epoch that was live at its place in the log.

use super::votes::{Counted, Votes};
use super::{Clocks, Command, LogIndex, Novelty, Serial, Settled, ShardState, Slot};
use quorate_protocol::reply::{Cast, Change, DecisionView, Outcome, Tally};
use quorate_protocol::{
    Choice, Epoch, EpochNumber, Id, Millis, Name, Open, Quorum, Refusal, Seat, Subject, Vote,
    Weight,
};

#[derive(Clone)]
#[repr(C)]
pub(super) struct Decision {
    // What a vote reads and writes comes first, and in order.
    pub serial: Serial,
    pub opened_at: LogIndex,
    pub votes: Votes,
    pub approvals: Weight,
    pub rejections: Weight,
    /// Copied from the captured epoch, so that a follower counts a vote without visiting it.
    pub quorum: Quorum,
    pub outcome: Outcome,
    pub opener: Seat,
    pub slot: Slot,
    /// The captured epoch.
    pub epoch: EpochNumber,
    pub id: Id,
    pub opened_ms: Millis,
    pub deadline_ms: Millis,
}

impl Decision {
    pub fn tally(&self) -> Tally {
        let Self { epoch, outcome, approvals, rejections, .. } = *self;
        Tally { epoch, outcome, approvals, rejections, threshold: self.quorum.threshold }
    }

    /// Whether it had ended by then.
    pub fn ended_by(&self, Settled { index, time_ms }: Settled) -> bool {
        let last_vote = self.votes.iter().next_back().map_or(0, |vote| vote.offset);
        match self.outcome {
            Outcome::Open => false,
            Outcome::Expired => self.deadline_ms <= time_ms && self.opened_at + last_vote <= index,
            _ => self.opened_at + last_vote <= index,
        }
    }

    /// Reads both ends of what a vote needs.
    pub fn touch(&self) -> u64 {
        self.serial ^ self.epoch ^ u64::from(self.approvals)
    }

    pub fn view(&self, captured: &Epoch) -> DecisionView {
        let member = |seat: Seat| &captured.members()[usize::from(seat)];
        let cast = |vote: Counted| Cast {
            voter: member(vote.seat).name,
            key: member(vote.seat).key,
            choice: vote.choice,
        };
        DecisionView {
            committee: captured.committee(),
            id: self.id,
            epoch_hash: captured.hash(),
            tally: self.tally(),
            opener: member(self.opener).name,
            opened_ms: self.opened_ms,
            deadline_ms: self.deadline_ms,
            votes: self.votes.iter().map(cast).collect(),
        }
    }

    /// Finds the seat of the very key whose signature was verified.
    pub fn check_vote(&self, captured: &Epoch, vote: &Vote) -> Result<(Seat, Novelty), Refusal> {
        let seat = captured.seat_of(&vote.voter).ok_or(Refusal::NotAVoter { epoch: self.epoch })?;
        if vote.epoch_hash != captured.hash() {
            return Err(Refusal::WrongEpoch { epoch: self.epoch });
        }
        let weight = captured.members()[usize::from(seat)].weight;
        Ok((seat, self.check_seat(seat, weight, vote.choice)?))
    }

    pub fn check_seat(&self, seat: Seat, weight: u16, choice: Choice) -> Result<Novelty, Refusal> {
        let withdrawing = choice == Choice::Withdraw;
        if withdrawing && seat != self.opener {
            return Err(Refusal::NotTheAuthor);
        }
        if !withdrawing && weight == 0 {
            return Err(Refusal::NotAVoter { epoch: self.epoch });
        }
        match self.votes.choice_of(seat, withdrawing) {
            Some(earlier) if earlier == choice => Ok(Novelty::Counted),
            Some(earlier) => Err(Refusal::AlreadyVoted { choice: earlier }),
            None if self.outcome == Outcome::Open => Ok(Novelty::New),
            None => Err(Refusal::DecisionEnded { tally: self.tally() }),
        }
    }
}

impl ShardState {
    /// Where a decision is if none after it has left memory, as is nearly always so. It is never before.
    pub(super) fn likely_place(&self, serial: Serial) -> Option<usize> {
        let newer = self.saved.next_decision.checked_sub(serial)?;
        Some(self.saved.decisions.len().saturating_sub(newer as usize))
    }

    pub(super) fn find_decision(&self, serial: Serial) -> Option<usize> {
        let (decisions, guess) = (&self.saved.decisions, self.likely_place(serial)?);
        if decisions.get(guess)?.serial == serial {
            return Some(guess);
        }
        decisions[guess..].binary_search_by_key(&serial, |it| it.serial).ok().map(|at| guess + at)
    }

    pub(super) fn decision_of(&self, committee: Name, id: &Id) -> Option<(&Decision, &Epoch)> {
        let decision = &self.saved.decisions[self.find_decision(*self.serials.get(id)?)?];
        let captured = self.captured_by(decision);
        (captured.committee() == committee).then_some((decision, captured))
    }

    pub(super) fn captured_by(&self, decision: &Decision) -> &Epoch {
        &self.committee(decision.slot).pinned(decision.epoch).epoch
    }

    /// The committee and the opener's seat, if this would open a new decision.
    pub(super) fn check_open(
        &self,
        open: &Open,
        id: &Id,
        now: Clocks,
    ) -> Result<(Slot, Seat), Refusal> {
        let slot = self.slot_of(open.committee)?;
        let pinned = self.committee(slot).live();
        let (live, epoch) = (&pinned.epoch, pinned.epoch.number());
        if open.genesis != live.genesis() {
            return Err(Refusal::NameTaken { genesis: live.genesis() });
        }
        if self.serials.contains_key(id) {
            return Err(Refusal::invalid("it has been opened before"));
        }
        self.check_terms(&open.terms, live, now)?;
        let seat =
            live.seat_of(&open.opener).filter(|seat| live.members()[usize::from(*seat)].may_open);
        let seat = seat.ok_or(Refusal::NotAnOpener { epoch })?;
        if live.config().frozen {
            return Err(Refusal::Frozen { epoch });
        }
        if pinned.open[usize::from(seat)] >= self.limits.open_per_member {
            return Err(Refusal::limit("open_per_member", self.limits.open_per_member));
        }
        if self.saved.decisions.len() >= self.limits.decisions_per_shard as usize {
            return Err(Refusal::limit("decisions_per_shard", self.limits.decisions_per_shard));
        }
        Ok((slot, seat))
    }

    pub(super) fn apply_open(&mut self, index: LogIndex, open: &Open, clocks: Clocks) {
        let (id, opened_ms, deadline_ms) = (open.id(), self.saved.time_ms, open.terms.deadline_ms);
        let Ok((slot, opener)) = self.check_open(open, &id, self.no_earlier(clocks)) else {
            return;
        };
        let captured = self.committee(slot).live().epoch.clone();
        let pinned = self.committee_mut(slot).pinned_mut(captured.number());
        pinned.holders += 1;
        pinned.open[usize::from(opener)] += 1;

        let serial = self.saved.next_decision;
        self.saved.next_decision += 1;
        self.saved.decisions.push(Decision {
            serial,
            id,
            slot,
            epoch: captured.number(),
            opener,
            outcome: Outcome::Open,
            approvals: 0,
            rejections: 0,
            opened_ms,
            deadline_ms,
            opened_at: index,
            quorum: captured.quorum(),
            votes: Votes::with_room_for(
                captured.members().len().min(captured.config().threshold as usize + 1),
            ),
        });
        self.serials.insert(id, serial);
        self.deadlines.insert((deadline_ms, serial));
        self.announce(
            captured,
            None,
            Change::Item { subject: Subject::Decision, id, outcome: Outcome::Open },
        );
    }

    pub(super) fn prepare_vote(&self, vote: &Vote) -> Option<Command> {
        let (decision, captured) = self.decision_of(vote.committee, &vote.id)?;
        let Ok((seat, Novelty::New)) = decision.check_vote(captured, vote) else { return None };
        let weight = captured.members()[usize::from(seat)].weight;
        Some(Command::Vote {
            decision: decision.serial,
            seat,
            weight,
            choice: vote.choice,
            signature: vote.signature,
        })
    }

    pub(super) fn apply_vote(
        &mut self,
        index: LogIndex,
        serial: Serial,
        seat: Seat,
        weight: u16,
        choice: Choice,
    ) {
        let Some(at) = self.find_decision(serial) else { return };
        let decision = &mut self.saved.decisions[at];
        if !matches!(decision.check_seat(seat, weight, choice), Ok(Novelty::New)) {
            return;
        }
        decision.votes.push(Counted { seat, choice, offset: index - decision.opened_at });
        match choice {
            Choice::Approve => decision.approvals += Weight::from(weight),
            Choice::Reject => decision.rejections += Weight::from(weight),
            Choice::Withdraw => return self.end_decision(at, Outcome::Withdrawn),
            Choice::Veto => unreachable!("admission refuses a veto on a decision"),
        }
        match decision.quorum.judge(decision.approvals, decision.rejections) {
            Outcome::Open => {}
            outcome => self.end_decision(at, outcome),
        }
    }

    pub(super) fn end_decision(&mut self, at: usize, outcome: Outcome) {
        let Decision { serial, deadline_ms, .. } = self.saved.decisions[at];
        self.gate_decision(serial, deadline_ms, outcome);
        let outcome = self.saved.recovery.verdict(serial, outcome);
        let decision = &mut self.saved.decisions[at];
        assert_eq!(decision.outcome, Outcome::Open, "outcomes are final");
        decision.outcome = outcome;
        self.deadlines.remove(&(deadline_ms, serial));
        let pinned = self.saved.committees[decision.slot as usize].pinned_mut(decision.epoch);
        pinned.open[usize::from(decision.opener)] -= 1;
        let (captured, id) = (pinned.epoch.clone(), decision.id);
        self.announce(captured, None, Change::Item { subject: Subject::Decision, id, outcome });
    }
}
