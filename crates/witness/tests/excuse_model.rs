//! Every schedule of five witnesses and one ledger that may excuse a node, among write-offs, a change of
//! roster and a second ballot.
//!
//! This checks the protocol, not the code. Any nodes may be silent, and at each moment any minority may have an
//! old disk or be written off. A revived node is one whose disk went back to nothing. A gate and a sweep each take
//! one step here, since `model.rs` checks their catch-up and their timing. The excused node may be
//! dead, or only cut off.
//!
//! `EXCUSE_MODEL=records,ballots,write_offs` checks another size.

use stateright::{Checker, Model, Property};

const NODES: usize = 5;
/// The one node that the ledger may excuse.
const E: Nodes = 1 << 4;
const ALL: Nodes = 0b11111;

type Nodes = u8;

fn members(nodes: Nodes) -> impl Iterator<Item = usize> {
    (0..NODES).filter(move |it| nodes >> it & 1 == 1)
}

fn is_most(nodes: Nodes, roster: Nodes) -> bool {
    2 * (nodes & roster).count_ones() > roster.count_ones()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Record {
    Epoch,
    Excuse,
    Return,
    Roster,
}

/// Each record has the ballot that made it.
type Log = Vec<(Record, u8)>;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Ledger {
    ballot: u8,
    log: Log,
    witnessed: usize,
}

impl Ledger {
    fn rank(&self) -> (u8, usize, usize) {
        (self.ballot, self.log.len(), self.witnessed)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    copy: Ledger,
    promised: u8,
    is_lost: bool,
    is_written_off: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    leader: Ledger,
    disks: Vec<Disk>,
    /// Every copy that a disk has held.
    past: Vec<Ledger>,
    reported: Log,
    is_broken: bool,
}

impl State {
    fn those(&self, test: impl Fn(&Disk) -> bool) -> Nodes {
        (0..NODES).filter(|it| test(&self.disks[*it])).map(|it| 1 << it).sum()
    }

    fn written_off(&self) -> Nodes {
        self.those(|it| it.is_written_off)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Append(Record),
    Store(usize),
    /// The disk goes back to this copy of the past.
    RollBack(usize, usize),
    WriteOff(usize),
    Pass,
    /// A sweep hears just these.
    Sweep(Nodes),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Guard {
    GateDoesWithoutTheExcused,
    ReturnPassesWithoutThem,
    SweepTrustsOnlyAWitnessedExcuse,
    PromisesDoWithoutThem,
    /// Without it, a node that holds the record and is written off counts twice.
    WrittenOffNodesDoNotAnswer,
    /// These two keep the gate passable.
    WriteOffLetsAnExcusedNodeCount,
    RosterEndsExcuses,
}

#[derive(Clone, Copy, Debug)]
struct Fleet {
    /// Before and after the change.
    rosters: [Nodes; 2],
    records: usize,
    ballots: u8,
    write_offs: u32,
    without: Option<Guard>,
}

impl Fleet {
    const fn new(records: usize, ballots: u8, write_offs: u32) -> Self {
        Self { rosters: [ALL; 2], records, ballots, write_offs, without: None }
    }

    const fn changing(rosters: [Nodes; 2], records: usize) -> Self {
        Self { rosters, ..Self::new(records, 1, 1) }
    }

    fn has(&self, guard: Guard) -> bool {
        self.without != Some(guard)
    }

    /// The roster and the excused after these records.
    fn after(&self, log: &[(Record, u8)]) -> (Nodes, Nodes) {
        log.iter().fold((self.rosters[0], 0), |(roster, excused), (record, _)| match record {
            Record::Epoch => (roster, excused),
            Record::Excuse => (roster, E),
            Record::Return => (roster, 0),
            Record::Roster if self.has(Guard::RosterEndsExcuses) => (self.rosters[1], 0),
            Record::Roster => (self.rosters[1], excused),
        })
    }

    fn span(&self, copy: &Ledger) -> impl Iterator<Item = (Nodes, Nodes)> {
        (copy.witnessed..=copy.log.len()).map(|length| self.after(&copy.log[..length]))
    }

    fn passes(&self, state: &State, holders: Nodes) -> bool {
        let gone = state.written_off();
        self.span(&state.leader).all(|(roster, mut excused)| {
            if !self.has(Guard::GateDoesWithoutTheExcused) {
                excused = 0;
            } else if !self.has(Guard::ReturnPassesWithoutThem) {
                excused = self.after(&state.leader.log).1;
            } else if !self.has(Guard::WrittenOffNodesDoNotAnswer) {
                let count = (holders & !excused).count_ones() + gone.count_ones();
                return 2 * count > roster.count_ones();
            }
            let credit = if self.has(Guard::WriteOffLetsAnExcusedNodeCount) { gone } else { 0 };
            is_most(holders & !gone, roster) && is_most(holders & !excused | credit, roster)
        })
    }

    /// What a sweep adopts, if it has heard enough.
    fn ceiling(&self, state: &State, heard: Nodes) -> Option<Ledger> {
        let copies = || members(heard).map(|it| &state.disks[it].copy);
        let mut best = copies().max_by_key(|it| it.rank())?.clone();
        best.witnessed = copies().map(|it| it.witnessed).max()?.min(best.log.len());
        let skipped = match self.has(Guard::SweepTrustsOnlyAWitnessedExcuse) {
            true => self.span(&best).fold(E, |all, (_, excused)| all & excused),
            false => self.after(&best.log).1,
        };
        let sure = heard & state.those(|it| !it.is_lost);
        let has_enough = self.span(&best).all(|(roster, excused)| {
            let awaited = roster & !(heard | skipped | state.written_off());
            let uncounted = if self.has(Guard::PromisesDoWithoutThem) { excused } else { 0 };
            is_most(sure, roster) && is_most(sure & !uncounted | state.written_off(), roster)
                || is_most(heard, roster) && awaited == 0
        });
        has_enough.then_some(best)
    }

    /// `None` if the action is not possible.
    fn act(&self, state: &mut State, action: Action) -> Option<()> {
        let require = |condition: bool| condition.then_some(());
        match action {
            Action::Append(record) => {
                let Ledger { ballot, log, .. } = &mut state.leader;
                let (roster, excused) = self.after(log);
                require(log.len() < self.records)?;
                require(match record {
                    Record::Epoch => true,
                    // The cap of a fleet in one zone.
                    Record::Excuse => excused == 0 && roster & E != 0 && roster.count_ones() >= 5,
                    Record::Return => excused != 0,
                    Record::Roster => roster != self.rosters[1],
                })?;
                log.push((record, *ballot));
            }
            Action::Store(at) => {
                require(!state.disks[at].is_written_off)?;
                (state.disks[at].copy, state.disks[at].is_lost) = (state.leader.clone(), false);
                state.disks[at].promised = state.leader.ballot;
                if let Err(place) = state.past.binary_search(&state.leader) {
                    state.past.insert(place, state.leader.clone());
                }
            }
            Action::RollBack(at, to) => {
                let (disk, old) = (&mut state.disks[at], state.past[to].clone());
                require(old.rank() <= disk.copy.rank())?;
                require(old != disk.copy || old.ballot < disk.promised)?;
                (disk.promised, disk.copy, disk.is_lost) = (old.ballot, old, true);
            }
            Action::WriteOff(at) => {
                require(state.written_off().count_ones() < self.write_offs)?;
                (state.disks[at].is_written_off, state.disks[at].is_lost) = (true, true);
            }
            Action::Pass => {
                let Ledger { ballot, log, .. } = &state.leader;
                let holds = |it: &Disk| (it.copy.ballot, &it.copy.log) == (*ballot, log);
                let holders = state.those(|it| holds(it) && (!it.is_lost || it.is_written_off));
                require(self.passes(state, holders))?;
                (state.reported, state.leader.witnessed) = (log.clone(), log.len());
            }
            Action::Sweep(heard) => {
                require(heard & state.written_off() == 0)?;
                let best = self.ceiling(state, heard)?;
                state.is_broken |= !best.log.starts_with(&state.reported);
                state.is_broken |=
                    members(heard).all(|it| state.disks[it].promised < state.leader.ballot);
                require(state.is_broken || state.leader.ballot + 1 < self.ballots)?;
                state.leader = Ledger { ballot: state.leader.ballot + 1, ..best };
                members(heard).for_each(|it| state.disks[it].promised = state.leader.ballot);
            }
        }
        let lost = state.those(|it| it.is_lost);
        require(self.rosters.iter().all(|roster| is_most(!lost, *roster)))
    }
}

impl Model for Fleet {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let disk =
            Disk { copy: Ledger::default(), promised: 0, is_lost: false, is_written_off: false };
        let (leader, disks, past) = (Ledger::default(), vec![disk; NODES], vec![Ledger::default()]);
        vec![State { leader, disks, past, reported: Vec::new(), is_broken: false }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let records = [Record::Epoch, Record::Excuse, Record::Return, Record::Roster];
        actions.extend(records.map(Action::Append).into_iter().chain([Action::Pass]));
        actions.extend((1..=ALL).map(Action::Sweep));
        for at in 0..NODES {
            actions.extend([Action::Store(at), Action::WriteOff(at)]);
            actions.extend((0..state.past.len()).map(|to| Action::RollBack(at, to)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.act(&mut next, action)?;
        // The first two nodes are interchangeable, and so are the next two.
        let size = if self.rosters == [ALL; 2] { 4 } else { 2 };
        next.disks[..4].chunks_mut(size).for_each(|alike| alike.sort_unstable());
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let can_pass = |fleet: &Self, state: &State| fleet.passes(state, !state.written_off());
        vec![
            Property::always("a sweep finds every report and ballot", |_, it: &State| {
                !it.is_broken
            }),
            Property::always("the nodes that are left can pass the gate", can_pass),
        ]
    }
}

/// The shortest schedule that breaks a property, if there is one.
fn violation(fleet: Fleet) -> Option<Vec<Action>> {
    let checker = fleet.checker().finish_when(stateright::HasDiscoveries::Any).spawn_bfs().join();
    let schedule = checker.discoveries().into_values().next().map(|path| path.into_actions());
    println!("{fleet:?}: {} states, {schedule:?}", checker.unique_state_count());
    schedule
}

const SHRINKS: [Nodes; 2] = [ALL, 0b10011];
const GROWS: [Nodes; 2] = [0b10011, ALL];

#[test]
fn no_schedule_with_an_excuse_loses_a_record_or_shuts_the_gate() {
    let sizes = match std::env::var("EXCUSE_MODEL") {
        Ok(size) => {
            let size: Vec<u8> = size.split(',').map(|number| number.parse().unwrap()).collect();
            vec![Fleet::new(size[0].into(), size[1], size[2].into())]
        }
        Err(_) => vec![
            Fleet::new(2, 1, 2),
            Fleet::new(1, 2, 1),
            Fleet::changing(SHRINKS, 2),
            Fleet { write_offs: 0, ..Fleet::changing(GROWS, 2) },
        ],
    };
    sizes.into_iter().for_each(|fleet| assert_eq!(violation(fleet), None));
}

#[test]
fn every_rule_of_an_excuse_is_needed() {
    for (guard, fleet) in [
        (Guard::GateDoesWithoutTheExcused, Fleet::new(2, 1, 0)),
        (Guard::ReturnPassesWithoutThem, Fleet::new(2, 1, 0)),
        (Guard::SweepTrustsOnlyAWitnessedExcuse, Fleet::new(1, 2, 0)),
        (Guard::PromisesDoWithoutThem, Fleet::new(1, 2, 0)),
        (Guard::WrittenOffNodesDoNotAnswer, Fleet::new(1, 1, 1)),
        (Guard::WriteOffLetsAnExcusedNodeCount, Fleet::new(1, 1, 2)),
        (Guard::RosterEndsExcuses, Fleet { write_offs: 0, ..Fleet::changing([ALL, E], 2) }),
    ] {
        assert!(violation(Fleet { without: Some(guard), ..fleet }).is_some(), "{guard:?}");
    }
}
