//! The requests that a leader has put behind one barrier (a log entry or a ReadIndex round), and how they are
//! answered once it has passed. Sealed rotations are another thing, and are in `activations`.
//!
//! A [sheaf](quorate_protocol::sheaf) gets all its verdicts at once, and never waits for one row. So a row
//! whose answer needs the disk, another entry or the witnesses is sent again by itself, which is safe for any
//! request. A batch of one holds up no other, so it waits for those.

use super::gate::Gate;
use crate::replicated::Barrier;
use crate::state::{Answering, Answers, Clocks, Gated, Prepared, Screened, ShardState};
use crate::{Caller, Output, Pending};
use quorate_planted::planted;
use quorate_protocol::sheaf::{Cargo, Verdict};
use quorate_protocol::{Answer, Prefixes, Reply, Request, Unknown};

pub(super) struct Sealed {
    pub barrier: Barrier,
    /// The replicas' clocks, as read after these requests came.
    pub clocks: Clocks,
    /// The cost of the heavy requests among these, which the queue gets back once the barrier has passed.
    pub cost: usize,
    /// The batches, each with its count of rows, since one that has timed out leaves its place empty.
    batches: Vec<(usize, Option<Pending<Cargo>>)>,
    /// What each request added to the entry, in the order of `batches`.
    prepared: Vec<Prepared>,
    answers: Answers,
}

impl Sealed {
    pub fn new(
        barrier: Barrier,
        clocks: Clocks,
        cost: usize,
        batches: impl Iterator<Item = Pending<Cargo>>,
        prepared: Vec<Prepared>,
    ) -> Self {
        let mut rest = &prepared[..];
        let batches = Vec::from_iter(batches.map(|mut it| {
            let own = rest.split_off(..it.request.requests().len()).expect("each was prepared");
            it.caller.in_doubt |= own.contains(&Prepared::Unproven);
            (own.len(), Some(it))
        }));
        Self { barrier, clocks, cost, batches, prepared, answers: Answers::default() }
    }

    /// Takes the answers to the rows that were logged.
    pub fn handle_applied(&mut self, answers: Answers) {
        let count = |kind| self.prepared.iter().filter(|it| **it == kind).count();
        let counts = [answers.votes.len(), answers.opens.len()];
        assert_eq!([Prepared::Vote, Prepared::Open].map(count), counts, "each effect has its row");
        self.answers = answers;
    }

    /// Gives out the answers, so call it only once the barrier has passed. Returns the single requests that
    /// applying the entry did not answer, which the caller answers from the state.
    pub fn answer(self, state: &ShardState, gate: &mut Gate, out: &mut Output) -> Vec<Pending> {
        let Self { clocks, batches, prepared, answers: Answers { votes, opens }, .. } = self;
        let (mut votes, mut opens) = (votes.into_iter(), opens.into_iter());
        let mut applied = prepared.into_iter().map(|kind| match kind {
            Prepared::Vote => votes.next().flatten().map(|it| it.map(Verdict::Voted)),
            Prepared::Open => opens.next().flatten().map(|it| it.map(Verdict::from)),
            Prepared::Unproven | Prepared::Other => None,
        });
        let mut unanswered = Vec::new();
        for (rows, pending) in batches {
            let mut own = applied.by_ref().take(rows);
            match pending.map(Pending::into_one) {
                None => own.for_each(drop),
                Some(Ok(one)) => match own.next().flatten() {
                    Some(gated) => gate.pass(one, gated.map(into_answer), out),
                    None => unanswered.push(one),
                },
                Some(Err(Pending { caller, request: sheaf, .. })) => {
                    let judge = |(applied, row)| caller.judge(row, applied, (state, clocks), gate);
                    out.verdicts.push((caller, own.zip(sheaf.rows()).map(judge).collect()));
                }
            }
        }
        unanswered
    }

    pub fn expire(&mut self, now: u64, why: &Unknown, out: &mut Output) {
        for (_, pending) in &mut self.batches {
            if let Some(late) = pending.take_if(|it| it.caller.until <= now) {
                out.give_up(late.caller, why.clone());
            }
        }
    }

    pub fn into_batches(self) -> impl Iterator<Item = Pending<Cargo>> {
        self.batches.into_iter().filter_map(|(_, pending)| pending)
    }
}

fn into_answer(applied: Verdict) -> Answer {
    match applied {
        Verdict::Voted(tally) => Ok(Reply::Voted(tally)),
        Verdict::Answered(answer) => *answer,
        Verdict::Again { .. } => unreachable!("an entry sends nothing again"),
    }
}

impl Caller {
    /// The verdict on a row of its sheaf, given what the entry has `applied` of it.
    #[inline]
    fn judge(
        &self,
        row: &Request,
        applied: Option<Gated<Verdict>>,
        (state, clocks): (&ShardState, Clocks),
        gate: &Gate,
    ) -> Verdict {
        // A row that was logged and then skipped has had no effect, and never will.
        let in_doubt = self.in_doubt || applied.is_some();
        let from_memory = || match state.answer_screened(row, &Prefixes::ALL, clocks, Screened::No)
        {
            Answering::Done(gated) => Some(gated.map(|answer| self.settle(row, answer).into())),
            Answering::NotYet | Answering::Lookup(_) => None,
        };
        let passes =
            |it: &Gated<_>| gate.lets_pass(it.reveals) || planted!("batch-passes-the-gate");
        let gated = applied.or_else(from_memory).filter(passes);
        gated.map_or(Verdict::Again { in_doubt }, |it| it.answer)
    }

    /// [`Caller::settle`] for a row. One that comes again takes the doubt along, since on a detour the
    /// node that has sent the sheaf twice is not the one that sends the row.
    pub fn settle_row(&self, row: &Request, verdict: Verdict) -> Verdict {
        match verdict {
            Verdict::Answered(answer) if self.in_doubt => self.settle(row, *answer).into(),
            Verdict::Again { in_doubt } => Verdict::Again { in_doubt: in_doubt || self.in_doubt },
            verdict => verdict,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::lane::Lane;
    use super::super::lane::tests::{pending, vote_in};
    use super::*;

    #[test]
    fn no_verdict_hides_that_a_copy_of_its_sheaf_is_in_flight() {
        let row = vote_in("a");
        let mut caller = pending(0, std::slice::from_ref(&row)).caller;
        let refused = Verdict::from(Err(quorate_protocol::Refusal::NoSuchItem.into()));
        let verdicts = [Verdict::Again { in_doubt: false }, refused];
        assert_eq!(verdicts.clone().map(|it| caller.settle_row(&row, it)), verdicts);
        caller.in_doubt = true;
        let [again, refused] = verdicts.map(|it| caller.settle_row(&row, it));
        assert_eq!(again, Verdict::Again { in_doubt: true });
        let is_unknown = |it: &Answer| matches!(it, Err(quorate_protocol::Failure::Unknown(_)));
        assert!(matches!(refused, Verdict::Answered(it) if is_unknown(&it)));
    }

    #[test]
    fn a_sheaf_that_is_late_gets_one_answer_wherever_it_waits() {
        let (mut lane, mut out) = (Lane::default(), Output::default());
        (0..2).for_each(|place| lane.push_back(pending(place, &vec![vote_in("a"); 3])));
        let (barrier, prepared) = (Barrier::Entry(1), vec![Prepared::Other; 3]);
        let mut sealed = Sealed::new(barrier, Clocks::default(), 0, lane.take(1), prepared);
        for (now, answers) in [(1, 0), (60_000, 2), (61_000, 2)] {
            lane.expire(now, &Unknown::TimedOut, &mut out);
            sealed.expire(now, &Unknown::TimedOut, &mut out);
            assert_eq!(out.replies.len(), answers);
        }
        assert!(lane.is_empty() && sealed.into_batches().count() == 0);
    }
}
