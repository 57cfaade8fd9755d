//! Every interleaving of one shard's log, its witnessed ledger, and rollbacks of all its disks.
//!
//! This checks the protocol for promise F, not the code. Consensus and witnessing have models of
//! their own, so here a shard is one log and the fleet is one ledger. A backup may be taken at any
//! moment, also of a cut-off leader whose last entries are then overwritten, and may be restored any
//! number of times. Consensus drops such a tail, but the rules here do not rely on that while the
//! witnesses last. A reader sees every answer as soon as it may leave the shard.
//!
//! Left out: moves, rebuilds, retention, vote counts, and a deposed leader that still answers.
//!
//! `ROLLBACK_MODEL=items,failovers,backups,restarts,times_set_back` checks another size. Items are
//! letters: `d` for a decision, `w` for a proposal that wins, and `l` for one that loses.

mod book;
mod world;

use book::Outcome::{Approved, Executed, Expired, Rejected, Stale, Withdrawn};
use book::{Epoch, Outcome};
use stateright::{Checker, Model, Path};
use std::collections::HashSet;
use world::{Action, World};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Decision,
    /// A proposal that its voters approve.
    Winner,
    /// One that they reject.
    Loser,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Guard {
    TermMarkBeforeARecord,
    WithdrawalsWait,
    ExpiriesWait,
    ProposalEndingsWait,
    LeasedExpiriesWaitForTheLease,
    LeasedExpiriesWaitForTheTerm,
    LeasedVerdictsWaitForTheTerm,
    AnswersWaitForTheEpoch,
    AnswersWaitForTheGeneration,
    TooLateWaitsForTheTerm,
    /// No witness reports a recovery's ledger without that recovery's generation.
    OffersAreTakenWhole,
    SalvageDropsMemory,
    DropUnreportedEpochs,
    InterruptUnreportedEndings,
    InterruptWithinTheLease,
    DoubtWhatIsOpen,
    RestartsStartAGeneration,
    SettingTimeBackStartsAGeneration,
    GenerationsNeverRepeat,
    ArchiveOnlyTheCommitted,
    ArchiveOnlyTheWitnessed,
    ArchiveOnlyPastSubmitBy,
    ElectionsActivateSeals,
    InheritedSealsWaitForTheTerm,
    /// Not a step of the protocol, but a limit on what it promises.
    NobodySignsBothWays,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Breach {
    TwoOutcomes(Outcome, Outcome),
    TwoEpochs,
    ReadsAsAbsent,
    RunsThoughInterrupted,
    RunsThoughTooLate,
    LostInAPowerCut,
    FailoverWaitsForTheFleet,
}

#[derive(Clone, Debug)]
struct Protocol {
    /// Each with its deadline.
    items: Vec<(Kind, u8)>,
    failovers: u8,
    backups: usize,
    restarts: u8,
    times_set_back: u8,
    has_tails: bool,
    has_wrong_clocks: bool,
    rolls_back_the_fleet: bool,
    /// A simpler rule: no marks, and a restart of all replicas ends whatever is open.
    interrupts_all_that_is_open: bool,
    /// A rotation is sealed, and a later entry activates it.
    seals: bool,
    without: Vec<Guard>,
    excused: Vec<Breach>,
}

impl Protocol {
    /// `size` is as in `ROLLBACK_MODEL`.
    fn new(size: &str) -> Self {
        let size: Vec<_> = size.split(',').collect();
        let kind = |letter| match letter {
            'd' => Kind::Decision,
            'w' => Kind::Winner,
            'l' => Kind::Loser,
            _ => panic!("an item is d, w or l, not {letter}"),
        };
        Self {
            items: size[0].chars().map(kind).zip([1, 2, 2]).collect(),
            failovers: size[1].parse().unwrap(),
            backups: size[2].parse().unwrap(),
            restarts: size[3].parse().unwrap(),
            times_set_back: size[4].parse().unwrap(),
            has_tails: true,
            has_wrong_clocks: true,
            rolls_back_the_fleet: false,
            interrupts_all_that_is_open: false,
            seals: false,
            without: Vec::new(),
            excused: Vec::new(),
        }
    }

    fn has(&self, guard: Guard) -> bool {
        !self.without.contains(&guard)
    }

    fn is_a_deadline(&self, time: u8) -> bool {
        self.items.iter().any(|(_, deadline)| *deadline == time)
    }

    /// Whether the votes for this ending exist. Approval and rejection follow the same rules, so
    /// it is enough that one epoch approves a decision and the other rejects it.
    fn is_signed(&self, id: usize, epoch: Epoch, outcome: Outcome) -> bool {
        let both_ways = !self.has(Guard::NobodySignsBothWays);
        match (self.items[id].0, outcome) {
            (Kind::Decision, Approved) => epoch == Epoch::First || both_ways,
            (Kind::Decision, Rejected) => epoch != Epoch::First || both_ways,
            (Kind::Winner, Executed) | (Kind::Loser, Rejected) => true,
            _ => outcome == Withdrawn,
        }
    }

    /// Prints a short schedule that leads to the breach, if there is one.
    fn first_breach(&self, threads: usize) -> Option<Breach> {
        let checker = self.clone().checker().threads(threads).spawn_bfs().join();
        let path = checker.discoveries().into_values().next();
        let breach = path.as_ref().and_then(|path| path.last_state().breach);
        let (states, schedule) = (checker.unique_state_count(), path.map(Path::into_actions));
        println!("{self:?}: {states} states, {breach:?} by {schedule:?}");
        breach
    }

    fn every_breach(mut self) -> HashSet<Breach> {
        while let Some(breach) = self.first_breach(1) {
            self.excused.push(breach);
        }
        self.excused.into_iter().collect()
    }
}

#[test]
fn no_schedule_changes_an_outcome_while_the_witnesses_last() {
    if let Ok(size) = std::env::var("ROLLBACK_MODEL") {
        let threads = std::thread::available_parallelism().unwrap().get();
        return assert_eq!(Protocol::new(&size).first_breach(threads), None);
    }
    for size in ["d,1,1,1,0", "w,1,1,1,0", "l,1,1,1,0", "d,0,1,2,0", "d,0,1,1,1"] {
        assert_eq!(Protocol::new(size).first_breach(1), None);
    }
}

#[test]
fn every_guard_is_needed() {
    use Guard::*;
    let at_one_rollback = [
        TermMarkBeforeARecord,
        WithdrawalsWait,
        ExpiriesWait,
        LeasedExpiriesWaitForTheLease,
        LeasedExpiriesWaitForTheTerm,
        LeasedVerdictsWaitForTheTerm,
        AnswersWaitForTheEpoch,
        TooLateWaitsForTheTerm,
        SalvageDropsMemory,
        DropUnreportedEpochs,
        InterruptUnreportedEndings,
        InterruptWithinTheLease,
        DoubtWhatIsOpen,
        RestartsStartAGeneration,
        ArchiveOnlyTheCommitted,
        ArchiveOnlyTheWitnessed,
        ArchiveOnlyPastSubmitBy,
        NobodySignsBothWays,
    ];
    let others = [
        (ProposalEndingsWait, "w,0,1,1,0"),
        (AnswersWaitForTheGeneration, "d,1,1,1,1"),
        (SettingTimeBackStartsAGeneration, "d,0,0,1,1"),
        (OffersAreTakenWhole, "d,1,1,2,0"),
    ];
    for (guard, size) in at_one_rollback.map(|guard| (guard, "d,1,1,1,0")).into_iter().chain(others)
    {
        let protocol = Protocol { without: vec![guard], ..Protocol::new(size) };
        assert!(protocol.first_breach(1).is_some(), "{guard:?} is not needed");
    }
}

#[test]
fn a_decision_is_approved_after_a_failover_with_no_word_from_the_fleet() {
    let protocol = Protocol::new("d,2,0,1,0");
    let schedule = [Action::Failover, Action::Open(0), Action::Failover, Action::End(0, Approved)];
    let step = |world: World, action| protocol.next_state(&world, action);
    let world = schedule.into_iter().try_fold(World::default(), step).unwrap();
    assert_eq!(world.seen[0].outcome, Some(Approved));
}

/// It gives up open decisions in a power cut, and still revives what an overwritten tail held.
#[test]
fn interrupting_all_that_is_open_is_not_enough() {
    let simple = |has_tails| {
        let without =
            vec![Guard::TermMarkBeforeARecord, Guard::WithdrawalsWait, Guard::ExpiriesWait];
        Protocol {
            interrupts_all_that_is_open: true,
            has_tails,
            without,
            ..Protocol::new("d,1,1,1,0")
        }
    };
    assert_eq!(simple(false).every_breach(), [Breach::LostInAPowerCut].into());
    assert!(simple(true).every_breach().contains(&Breach::TwoOutcomes(Approved, Expired)));
}

fn whole_fleet(size: &str, has_tails: bool, has_wrong_clocks: bool) -> Protocol {
    Protocol { rolls_back_the_fleet: true, has_tails, has_wrong_clocks, ..Protocol::new(size) }
}

fn changes(from: &[Outcome], to: &[Outcome]) -> HashSet<Breach> {
    let pairs = from.iter().flat_map(|from| to.iter().map(move |to| (*from, *to)));
    pairs.filter(|(from, to)| from != to).map(|(from, to)| Breach::TwoOutcomes(from, to)).collect()
}

/// With the witnesses rolled back too, nothing tells the rollback from a power cut.
#[test]
fn a_rollback_of_the_whole_fleet_undoes_only_what_a_power_cut_must_leave_open() {
    let verdicts = [Approved, Rejected];
    let breaches =
        |size, has_wrong_clocks| whole_fleet(size, false, has_wrong_clocks).every_breach();
    assert_eq!(breaches("d,0,1,1,0", false), changes(&[Withdrawn], &verdicts));
    assert_eq!(breaches("d,0,1,1,0", true), changes(&[Withdrawn, Expired], &verdicts));
    assert_eq!(
        breaches("w,0,1,1,0", false),
        changes(&[Withdrawn, Executed, Stale], &[Executed, Stale])
    );
    assert_eq!(
        breaches("l,0,1,1,0", false),
        changes(&[Withdrawn, Rejected, Stale], &[Rejected, Stale])
    );
}

/// No ledger is left to tell of the later term. That is why consensus drops such a tail.
#[test]
fn a_rollback_of_the_whole_fleet_must_not_revive_an_overwritten_tail() {
    let without_tails = whole_fleet("d,1,1,1,0", false, false).every_breach();
    assert_eq!(without_tails, changes(&[Withdrawn], &[Approved, Rejected]));
    let mut expected = changes(&[Withdrawn, Expired], &[Approved, Rejected]);
    expected.extend([Breach::TwoEpochs, Breach::RunsThoughTooLate]);
    expected.extend(changes(&[Rejected], &[Approved]));
    assert_eq!(whole_fleet("d,1,1,1,0", true, false).every_breach(), expected);
}

/// The second rollback may undo the first, so what read as interrupted is open again.
#[test]
fn a_whole_fleet_that_is_restored_twice_must_not_repeat_a_generation() {
    let twice = whole_fleet("d,0,1,2,0", false, false);
    let mut expected = changes(&[Withdrawn], &[Approved, Rejected]);
    expected.insert(Breach::RunsThoughInterrupted);
    assert_eq!(twice.clone().every_breach(), expected);
    let counting = Protocol { without: vec![Guard::GenerationsNeverRepeat], ..twice };
    assert!(counting.every_breach().contains(&Breach::TwoEpochs));
}

#[test]
fn a_seal_changes_no_outcome_if_a_new_term_activates_it_and_shows_itself_first() {
    let sealing = |size: &str| Protocol { seals: true, ..Protocol::new(size) };
    for size in ["d,1,1,1,0", "w,1,1,1,0", "l,1,1,1,0", "d,0,1,2,0", "d,0,1,1,1"] {
        assert_eq!(sealing(size).first_breach(1), None, "{size}");
    }
    for guard in [Guard::ElectionsActivateSeals, Guard::InheritedSealsWaitForTheTerm] {
        let protocol = Protocol { without: vec![guard], ..sealing("d,1,1,1,0") };
        assert_eq!(protocol.first_breach(1), Some(Breach::TwoEpochs), "{guard:?}");
    }
}
