//! An exhaustive model of the active mark, which keeps a fallback read from showing a sealed epoch.
//!
//! Every record is the next epoch of one committee, so an answer is a length. `model.rs` shows that a witnessed
//! record outlasts ballots and lost disks, and this model takes that as given. So it follows only who holds
//! the record of a change of the roster, which replaces two witnesses. A restart loses that, and the mark.

use stateright::{Checker, Model, Property};

type Length = u8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Guard {
    AnswersWaitForTheMark,
    ReadsStopAtTheMark,
    WriteBackTheMark,
    CatchUpToTheMark,
    OnlySureWitnessesAnswer,
    ElectionActivatesAll,
    RosterRaisesTheMark,
    RosterActivatesAll,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Witness {
    /// Whether it is in the old roster, and in the new one.
    seats: [bool; 2],
    is_unsure: bool,
    holds_change: bool,
    mark: Length,
    // The rest is what others remember of it.
    acknowledged_mark: Length,
    has_testified: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Read {
    floor: Length,
    witnessed: Length,
    mark: Length,
    is_writing_back: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// Sorted, because witnesses are interchangeable.
    witnesses: Vec<Witness>,
    length: Length,
    /// What the committed log has activated, and what its leader has logged an activation for.
    active: Length,
    activating: Length,
    witnessed: Length,
    /// The position of the record that changes the roster.
    change: Option<Length>,
    /// The highest mark that anybody has sent.
    sent: Length,
    shown: Length,
    read: Option<Read>,
    restarts: u8,
    reads: u8,
    is_broken: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Seal,
    /// A record that is active at once, such as a freeze.
    AppendUrgent,
    ChangeRoster,
    Store(usize),
    Witness,
    /// The leader logs the activation, and sends the mark at the same time.
    LogActivation,
    Commit,
    /// An activation that was not committed is lost.
    Failover,
    HearMark(usize, Length),
    ReadShard,
    Restart(usize),
    CatchUp(usize),
    StartRead,
    Testify(usize),
    FinishPhase,
}

#[derive(Clone, Copy, Debug)]
struct Fleet {
    witnesses: usize,
    records: Length,
    restarts: u8,
    reads: u8,
    changes_roster: bool,
    without: Option<Guard>,
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl State {
    fn roster_at(&self, length: Length) -> usize {
        usize::from(self.change.is_some_and(|at| at <= length))
    }

    fn has_majority(&self, roster: usize, counts: impl Fn(&Witness) -> bool) -> bool {
        let seated = self.witnesses.iter().filter(|it| it.seats[roster]);
        2 * seated.clone().filter(|it| counts(it)).count() > seated.count()
    }

    fn holds(&self, witness: &Witness, length: Length) -> bool {
        witness.holds_change || self.roster_at(length) == 0
    }

    fn show(&mut self, length: Length, floor: Length) {
        self.is_broken |= length < floor;
        self.shown = self.shown.max(length);
    }
}

impl Fleet {
    fn has(&self, guard: Guard) -> bool {
        self.without != Some(guard)
    }

    fn act(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Seal | Action::AppendUrgent | Action::ChangeRoster => {
                require(state.length < self.records)?;
                state.length += 1;
                if action == Action::ChangeRoster {
                    require(self.changes_roster && state.change.is_none())?;
                    state.change = Some(state.length);
                }
                if action == Action::AppendUrgent
                    || action == Action::ChangeRoster && self.has(Guard::RosterActivatesAll)
                {
                    (state.active, state.activating) = (state.length, state.length);
                }
            }
            Action::Store(at) => {
                let (change, witness) = (state.change?, &mut state.witnesses[at]);
                witness.holds_change = true;
                if self.has(Guard::RosterRaisesTheMark) {
                    witness.mark = witness.mark.max(change);
                }
            }
            Action::Witness => {
                let next = state.witnessed + 1;
                require(next <= state.length)?;
                let holds = |it: &Witness| !it.is_unsure && state.holds(it, next);
                let rosters = [state.witnessed, next].map(|it| state.roster_at(it));
                require(rosters.iter().all(|roster| state.has_majority(*roster, holds)))?;
                state.witnessed = next;
            }
            Action::LogActivation => state.activating = state.activating.max(state.witnessed),
            Action::Commit => state.active = state.activating,
            Action::Failover => {
                if self.has(Guard::ElectionActivatesAll) {
                    state.active = state.length;
                }
                state.activating = state.active;
            }
            Action::HearMark(at, mark) => {
                require(state.holds(&state.witnesses[at], mark))?;
                let witness = &mut state.witnesses[at];
                require(mark > witness.mark)?;
                witness.mark = mark;
            }
            Action::ReadShard => {
                // It queues behind the activation.
                require(state.active == state.activating && state.active <= state.witnessed)?;
                let roster = state.roster_at(state.witnessed);
                let is_marked = state.active <= state.shown
                    || state.has_majority(roster, |it| it.acknowledged_mark >= state.active);
                require(is_marked || !self.has(Guard::AnswersWaitForTheMark))?;
                state.show(state.active, state.shown);
            }
            Action::Restart(at) => {
                require(state.restarts < self.restarts)?;
                state.restarts += 1;
                let witness = &mut state.witnesses[at];
                *witness = Witness { is_unsure: true, holds_change: false, mark: 0, ..*witness };
            }
            Action::CatchUp(at) => {
                require(std::mem::take(&mut state.witnesses[at].is_unsure))?;
                self.act(state, Action::Store(at));
                if self.has(Guard::CatchUpToTheMark) {
                    state.witnesses[at].mark = state.witnesses[at].mark.max(state.activating);
                }
            }
            Action::StartRead => {
                require(state.read.is_none() && state.reads < self.reads)?;
                state.reads += 1;
                let (floor, witnessed) = (state.shown, state.witnessed);
                state.read = Some(Read { floor, witnessed, mark: 0, is_writing_back: false });
            }
            Action::Testify(at) => {
                require(state.holds(&state.witnesses[at], state.read?.witnessed))?;
                let (read, witness) = (state.read.as_mut()?, &mut state.witnesses[at]);
                require(!witness.is_unsure || !self.has(Guard::OnlySureWitnessesAnswer))?;
                require(!read.is_writing_back)?;
                require(!std::mem::replace(&mut witness.has_testified, true))?;
                read.mark = read.mark.max(witness.mark.min(read.witnessed));
            }
            Action::FinishPhase => self.finish_phase(state)?,
        }
        Some(())
    }

    fn finish_phase(&self, state: &mut State) -> Option<()> {
        let read = state.read?;
        let roster = state.roster_at(read.witnessed);
        if !read.is_writing_back {
            require(state.has_majority(roster, |it| it.has_testified))?;
            state.witnesses.iter_mut().for_each(|it| it.has_testified = false);
            state.sent = state.sent.max(read.mark);
            state.read = Some(Read { is_writing_back: true, ..read });
            return Some(());
        }
        let is_marked = state.has_majority(roster, |it| it.acknowledged_mark >= read.mark);
        require(is_marked || !self.has(Guard::WriteBackTheMark))?;
        let shown = if self.has(Guard::ReadsStopAtTheMark) { read.mark } else { read.witnessed };
        state.show(shown, read.floor);
        state.read = None;
        Some(())
    }

    fn is_safe(self) -> bool {
        let checker = self.checker().spawn_bfs().join();
        println!("{self:?}: {} states", checker.unique_state_count());
        checker.discoveries().is_empty()
    }
}

impl Model for Fleet {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let seats: &[[bool; 2]] = match self.changes_roster {
            true => &[[false, true], [false, true], [true, false], [true, false]],
            false => &[[true; 2]; 2],
        };
        let seats = seats.iter().chain(std::iter::repeat_n(&[true; 2], self.witnesses - 2));
        let witnesses = seats.map(|&seats| Witness { seats, ..Witness::default() }).collect();
        vec![State { witnesses, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Seal, AppendUrgent, ChangeRoster, Witness, LogActivation, Commit]);
        actions.extend([Failover, ReadShard, StartRead, FinishPhase]);
        let is_distinct = |&at: &usize| at == 0 || state.witnesses[at] != state.witnesses[at - 1];
        for at in (0..state.witnesses.len()).filter(is_distinct) {
            actions.extend([Store, Restart, CatchUp, Testify].map(|step| step(at)));
            actions.extend((1..=state.sent).map(|mark| HearMark(at, mark)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.act(&mut next, action)?;
        next.sent = next.sent.max(next.activating.min(next.witnessed));
        for witness in &mut next.witnesses {
            // To count an acknowledgement early only allows more.
            if !witness.is_unsure {
                witness.acknowledged_mark = witness.acknowledged_mark.max(witness.mark);
            }
        }
        next.witnesses.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no answer goes back", |_, state: &State| !state.is_broken)]
    }
}

const FIVE: Fleet =
    Fleet { witnesses: 5, records: 1, restarts: 1, reads: 2, changes_roster: false, without: None };
const CHANGING: Fleet =
    Fleet { witnesses: 3, records: 2, restarts: 0, reads: 1, changes_roster: true, ..FIVE };

/// `MARK_MODEL=witnesses,records,restarts,reads,changes` checks another size.
#[test]
fn no_answer_goes_back_among_five_witnesses() {
    let sizes = std::env::var("MARK_MODEL").map(|size| {
        let size = Vec::from_iter(size.split(',').map(|it| it.parse::<u8>().unwrap()));
        let [nodes, records, restarts, reads, changes] = size[..] else {
            panic!("it takes five numbers")
        };
        vec![Fleet {
            witnesses: nodes.into(),
            records,
            restarts,
            reads,
            changes_roster: changes > 0,
            without: None,
        }]
    });
    let usual = vec![Fleet { restarts: 2, ..FIVE }, Fleet { records: 2, reads: 1, ..FIVE }];
    assert!(sizes.unwrap_or(usual).into_iter().all(Fleet::is_safe));
}

#[test]
fn nor_through_a_change_of_the_roster() {
    assert!(CHANGING.is_safe());
}

#[test]
fn every_guard_is_needed() {
    for (guard, fleet) in [
        (Guard::AnswersWaitForTheMark, FIVE),
        (Guard::ReadsStopAtTheMark, FIVE),
        (Guard::WriteBackTheMark, FIVE),
        (Guard::CatchUpToTheMark, FIVE),
        (Guard::OnlySureWitnessesAnswer, Fleet { restarts: 2, ..FIVE }),
        (Guard::ElectionActivatesAll, FIVE),
        (Guard::RosterRaisesTheMark, CHANGING),
        (Guard::RosterActivatesAll, CHANGING),
    ] {
        assert!(!Fleet { without: Some(guard), ..fleet }.is_safe(), "{guard:?}");
    }
}
