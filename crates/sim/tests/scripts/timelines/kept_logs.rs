//! The operator keeps a timeline that is on no replica of the shard, so the logs of the other one are all that is left.

use crate::items::Item;
use crate::script::Script;
use quorate_core::timeline;
use quorate_protocol::reply::Outcome;
use quorate_protocol::stream::FeedQuery;
use quorate_protocol::*;
use quorate_sim::{Scenario, Snapshot, pick};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::sync::Arc;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Side {
    Kept,
    Abandoned,
}

#[derive(Debug, Clone, Copy)]
struct Fork {
    /// The timeline that ran on when the disks were copied. The others started from that copy.
    original: Option<Side>,
    checkpoint_ms: u64,
    abandoned_rotations: u32,
    /// The copies have the machines' memory, so neither timeline begins with a restart.
    resumes: bool,
    /// The timeline in which the shard has replaced a replica.
    moved: Option<Side>,
    /// Further approvals, and then restarts: before the fork, in the kept timeline and in the abandoned one.
    more: [(u32, u32); 3],
    /// Approvals in the kept timeline before it first rotates.
    early: u32,
    /// The kept timeline changes its leader first of all.
    changes_leader: bool,
    /// From the last common approval to the fork.
    pause_ms: u64,
    /// The longest that an outcome waits for its record, unless that is the usual minute.
    record_outcomes_ms: Option<u64>,
}

const PLAIN: Fork = Fork {
    original: None,
    checkpoint_ms: 1000,
    abandoned_rotations: 1,
    resumes: false,
    moved: None,
    more: [(0, 0); 3],
    early: 0,
    changes_leader: false,
    pause_ms: 5000,
    record_outcomes_ms: None,
};

impl Script {
    fn fed(&mut self) -> Vec<Id> {
        let (mut query, mut ids) = (FeedQuery::default(), Vec::new());
        loop {
            let reply = self.insist(0, Request::Outcomes(query.clone().into()));
            let Ok(Reply::Outcomes(page)) = reply else { panic!("{reply:?}") };
            ids.extend(page.endings.iter().map(|it| it.id));
            if page.bookmark.number == page.newest {
                return ids;
            }
            query.after = Some(page.bookmark);
        }
    }

    /// Its pages are shorter than what is hidden.
    fn paged_history(&mut self) -> Vec<Id> {
        let mut ids = Vec::new();
        loop {
            let ask =
                Request::History { committee: self.name, after: ids.last().copied(), limit: 1 };
            let Ok(Reply::Items(page)) = self.insist(0, ask) else { panic!("no history") };
            assert_eq!(page.proposals.len(), 0);
            let Some(decision) = page.decisions.first() else { return ids };
            ids.push(decision.id);
        }
    }

    pub(super) fn go_on(&mut self, (approvals, restarts): (u32, u32)) -> Vec<Item> {
        let items = Vec::from_iter((0..approvals).map(|_| self.approved(0)));
        for _ in 0..restarts {
            self.restart(&self.others(&[]));
            self.world.sleep(5000);
        }
        items
    }

    pub(super) fn snapshots(&self) -> Vec<Snapshot> {
        self.world.ids().map(|id| self.world.snapshot(id)).collect()
    }

    pub(super) fn resume_all(&mut self, snapshots: &[Snapshot]) {
        (0..).zip(snapshots).for_each(|(id, it)| self.world.restore(id, it));
        self.world.drop_frames();
    }

    fn live_the_abandoned_time(&mut self, rotations: u32, undecided: &Item) -> Vec<Item> {
        assert_eq!(self.send(0, undecided.vote(Choice::Reject)), Ok(Outcome::Rejected));
        let withdrawn = self.open(0, 60_000);
        assert_eq!(self.send(0, withdrawn.vote(Choice::Withdraw)), Ok(Outcome::Withdrawn));
        let early = self.approved(0);
        (0..rotations).for_each(|_| self.rotate_apart(0, 2));
        let late = self.ended(0, "abandoned", Choice::Approve);
        vec![withdrawn, early, late]
    }
}

impl Fork {
    /// Checks that nothing of the abandoned time stands. Returns the approvals from before the fork.
    fn settle(self) -> (Script, Vec<Item>) {
        let mut scenario = Scenario::calm(5, 3, 1);
        scenario.tuning.checkpoint_ms = self.checkpoint_ms;
        self.record_outcomes_ms.into_iter().for_each(|it| scenario.tuning.record_outcomes_ms = it);
        if self.moved.is_some() {
            (scenario.has_one_zone, scenario.tuning.heal_after_ms) = (true, 3000);
        }
        let mut script = Script::new(scenario);
        let (all, shard) = (script.others(&[]), script.replicas(0));
        let kept = script.others(&shard)[0];
        let others = script.others(&[kept]);
        let mut past = script.go_on(self.more[0]);
        let (common, undecided) =
            (script.ended(0, "common", Choice::Approve), script.open(0, 600_000));
        script.world.sleep(self.pause_ms);
        let memories = self.resumes.then(|| script.snapshots());
        let (first, first_epoch) = (script.back_up(&all), script.epoch.clone());

        let (mut disks, mut abandoned, mut kept_epoch) = (Vec::new(), Vec::new(), None);
        let mut sides = [Side::Kept, Side::Abandoned];
        sides.sort_by_key(|side| Some(*side) != self.original);
        for side in sides {
            if Some(side) != self.original {
                script.world.drop_frames();
                match &memories {
                    Some(memories) => script.resume_all(memories),
                    None => script.restore(&first),
                }
                script.epoch = first_epoch.clone();
            }
            if side == Side::Kept {
                if self.changes_leader {
                    let leader = script.replicas(0)[0];
                    script.world.machine(leader).paused_until = script.world.now() + 1500;
                    script.world.sleep(1500);
                }
                assert_eq!(script.send(0, undecided.vote(Choice::Approve)), Ok(Outcome::Approved));
                script.go_on((self.early, 0));
                script.rotate_apart(0, 1);
                script.go_on(self.more[1]);
                kept_epoch = Some(script.epoch.clone());
            } else {
                abandoned = script.live_the_abandoned_time(self.abandoned_rotations, &undecided);
                abandoned.extend(script.go_on(self.more[2]));
            }
            if self.moved == Some(side) {
                script.cut_power(&[kept, shard[2]]);
                script.world.sleep(20_000);
                assert!(!script.replicas(shard[0]).contains(&shard[2]), "{self:?}");
                script.start(&[kept]);
            }
            script.world.sleep(5000);
            disks.extend(script.back_up(&if side == Side::Kept {
                vec![kept]
            } else {
                others.clone()
            }));
        }

        script.cut_power(&all);
        script.world.drop_frames();
        for (id, image) in &disks {
            let disk = script.world.machine(*id).disk.clone();
            disk.restore(image);
            if *id != kept {
                timeline::give_up(Arc::new(disk), &[0], 1).unwrap();
            }
        }
        script.start(&all);
        script.world.sleep(10_000);
        script.epoch = kept_epoch.unwrap();
        for _and_after_a_restart in 0..2 {
            assert_eq!(script.view(0).epoch, script.epoch, "{self:?}");
            for item in abandoned.iter().chain([&undecided]) {
                assert_eq!(script.outcome(0, item), Err(Refusal::Interrupted), "{self:?}");
            }
            assert_eq!(script.latest(0, "abandoned"), Err(Refusal::Interrupted), "{self:?}");
            let again = script.refer(0, "abandoned", "pay");
            assert!(matches!(script.given(0, &again), Err(Refusal::OnHold { .. })), "{self:?}");
            script.restart(&all);
        }
        past.push(common);
        (script, past)
    }
}

#[test]
fn giving_up_a_timeline_keeps_what_was_approved_before_the_fork() {
    let never_ms = 3_600_000;
    for (original, checkpoint_ms, abandoned_rotations) in [
        (None, 1000, 0),
        (None, 1000, 1),
        (None, 1000, 3),
        (None, never_ms, 0),
        (None, never_ms, 1),
        (Some(Side::Kept), 1000, 0),
        (Some(Side::Kept), 1000, 2),
        (Some(Side::Kept), never_ms, 1),
        (Some(Side::Abandoned), 1000, 0),
        (Some(Side::Abandoned), never_ms, 0),
    ] {
        Fork { original, checkpoint_ms, abandoned_rotations, ..PLAIN }.assert_keeps_the_past();
    }
}

impl Fork {
    fn assert_keeps_the_past(self) {
        let (mut script, mut items) = self.settle();
        for item in &items {
            assert_eq!(script.outcome(0, item), Ok(Outcome::Approved), "{self:?}");
            assert_eq!(script.certify(0, item), Ok(Outcome::Approved), "{self:?}");
        }
        assert_eq!(script.latest(0, "common"), Ok(items.last().unwrap().id), "{self:?}");
        script.world.sleep(60_000);
        items.push(script.approved(0));
        script.world.sleep(5000);
        let ids = Vec::from_iter(items.iter().map(|it| it.id));
        assert_eq!(script.fed(), ids, "{self:?}");
        assert_eq!(script.paged_history(), ids, "{self:?}");
    }
}

#[test]
fn random_forks_keep_their_past_and_nothing_else() {
    super::random::play_each("0..40", |seed| {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let sides = [None, Some(Side::Kept), Some(Side::Abandoned)];
        let fork = Fork {
            original: pick(rng, &sides),
            checkpoint_ms: pick(rng, &[1000, 20_000, 3_600_000]),
            abandoned_rotations: rng.random_range(0..3),
            resumes: rng.random_bool(0.3),
            moved: pick(rng, &sides).filter(|_| rng.random()),
            more: [(); 3].map(|()| (pick(rng, &[0, 3, 11, 40]), pick(rng, &[0, 0, 1, 2]))),
            changes_leader: rng.random_bool(0.3),
            ..PLAIN
        };
        let record_outcomes_ms = pick(rng, &[Some(1000), None, None]);
        let late = Fork { early: pick(rng, &[0, 30, 30]), record_outcomes_ms, ..fork };
        pick(rng, &[fork, late]).assert_keeps_the_past()
    });
}

#[test]
fn a_late_rotation_costs_nothing_that_was_a_minute_old_at_the_fork() {
    for (resumes, early) in [(false, 10), (false, 300), (true, 10), (true, 300)] {
        let (more, pause_ms) = ([(99, 0), (0, 0), (0, 0)], 61_000);
        Fork { original: Some(Side::Kept), resumes, more, early, pause_ms, ..PLAIN }
            .assert_keeps_the_past();
    }
}

/// The kept timeline's first record lies well past the fork, and has a hash for each outcome on the way.
#[test]
fn nor_does_it_cost_the_last_moments_before_the_fork() {
    for (resumes, early) in [(false, 10), (false, 80), (true, 10), (true, 80)] {
        let (more, pause_ms) = ([(40, 0), (0, 0), (0, 0)], 100);
        Fork { original: Some(Side::Kept), resumes, more, early, pause_ms, ..PLAIN }
            .assert_keeps_the_past();
    }
}

/// By the counts, the later term could have overwritten all that the abandoned logs had not archived.
#[test]
fn a_change_of_leader_just_after_the_copy_costs_nothing_from_before_it() {
    Fork {
        original: Some(Side::Kept),
        checkpoint_ms: 3_600_000,
        abandoned_rotations: 2,
        more: [(3, 1), (40, 2), (40, 1)],
        changes_leader: true,
        ..PLAIN
    }
    .assert_keeps_the_past();
}

/// The live timeline has moved a replica to a node on which the abandoned one had rebuilt the shard.
#[test]
fn the_log_of_an_abandoned_rebuild_makes_way() {
    let mut scenario = Scenario { has_one_zone: true, ..Scenario::calm(7, 3, 1) };
    scenario.tuning.heal_after_ms = 3000;
    let mut script = Script::new(scenario);
    let (all, old) = (script.others(&[]), script.replicas(0));
    let spare = script.others(&old);
    let first = script.back_up(&all);
    script.cut_power(&old);
    script.order(spare[0], fleet::Order::WriteOff { nodes: old.clone() }).unwrap();
    let rebuild = script.rebuild(spare[0], &spare[..3]);
    script.order(spare[0], rebuild).unwrap();
    script.approved(spare[0]);
    let disks = script.back_up(&spare[..3]);

    script.world.drop_frames();
    script.restore(&first);
    let item = script.approved(old[0]);
    script.world.sleep(2000);
    script.cut_power(&[old[2], spare[3]]);
    script.world.sleep(20_000);
    script.start(&[old[2], spare[3]]);
    let live = script.replicas(old[0]);
    let (id, image) = disks.iter().find(|(id, _)| live.contains(id)).unwrap();
    script.cut_power(&all);
    let disk = script.world.machine(*id).disk.clone();
    disk.restore(image);
    timeline::give_up(Arc::new(disk), &[0], 1).unwrap();
    for _ in 0..2 {
        script.restart(&all);
        assert_eq!(script.certify(*id, &item), Ok(Outcome::Approved));
        script.world.sleep(10_000);
        assert!(script.world.metrics(*id).unwrap().ready);
    }
}

/// Its log began no generation at the fork, so only the hashes prove which of its epochs are from before.
#[test]
fn so_it_does_for_a_committee_that_rotated_in_an_abandoned_timeline_that_ran_on() {
    Fork { original: Some(Side::Abandoned), ..PLAIN }.assert_keeps_the_past();
}

#[test]
fn so_it_does_if_either_timeline_has_replaced_a_replica() {
    for side in [Side::Kept, Side::Abandoned] {
        Fork { moved: Some(side), ..PLAIN }.assert_keeps_the_past();
    }
}

/// The kept timeline has restarted since, so its ledger has the hashes.
#[test]
fn so_it_does_if_the_machines_resumed_with_their_memory() {
    Fork {
        original: Some(Side::Abandoned),
        resumes: true,
        more: [(0, 0), (0, 1), (0, 0)],
        ..PLAIN
    }
    .assert_keeps_the_past();
}

/// The hashes that came with its rotation say where the abandoned time began.
#[test]
fn so_it_does_if_the_kept_timeline_has_not_restarted_since_they_resumed() {
    let (mut script, past) = Fork { original: Some(Side::Kept), resumes: true, ..PLAIN }.settle();
    assert_eq!(script.outcome(0, &past[0]), Ok(Outcome::Approved));
}

/// Both timelines have used one term, and the abandoned logs are longer or shorter.
#[test]
fn an_abandoned_log_never_passes_for_a_live_one_of_the_same_term() {
    for counts in [[1, 9], [9, 1]] {
        let mut script = Script::new(Scenario::calm(3, 3, 1));
        let all = script.others(&[]);
        script.approved(0);
        script.world.sleep(5000);
        let (memories, first_epoch) = (script.snapshots(), script.epoch.clone());
        let [(abandoned, disks), (kept, _)] = counts.map(|count| {
            script.resume_all(&memories);
            script.epoch = first_epoch.clone();
            script.rotate_apart(0, count);
            let items = Vec::from_iter((0..count).map(|_| script.approved(0)));
            script.world.sleep(2000);
            (items, script.back_up(&all[1..]))
        });
        script.cut_power(&all);
        script.world.drop_frames();
        for (id, image) in &disks {
            let disk = script.world.machine(*id).disk.clone();
            disk.restore(image);
            timeline::give_up(Arc::new(disk), &[0], 1).unwrap();
        }
        script.start(&all);
        for away in all {
            script.world.sleep(40_000);
            script.cut_power(&[away]);
            let asked = (away + 1) % 3;
            kept.iter().for_each(|it| assert_eq!(script.certify(asked, it), Ok(Outcome::Approved)));
            abandoned.iter().for_each(|it| assert!(script.outcome(asked, it).is_err()));
            script.start(&[away]);
        }
    }
}

/// The abandoned time only approves, so it leaves no record before any restart.
fn outcome_of_a_quiet_abandoned_time(resumes: bool) -> Result<Outcome, Refusal> {
    let mut scenario = Scenario::calm(5, 3, 1);
    scenario.tuning.checkpoint_ms = 1000;
    let mut script = Script::new(scenario);
    let (all, shard) = (script.others(&[]), script.replicas(0));
    script.approved(0);
    script.world.sleep(5000);
    let (memories, first) = (script.snapshots(), script.back_up(&all));
    let items = script.go_on((3, resumes.into()));
    script.world.sleep(5000);
    let disks = script.back_up(&shard);
    script.world.drop_frames();
    if resumes {
        script.resume_all(&memories)
    } else {
        script.restore(&first)
    }
    script.rotate_apart(0, 1);
    script.world.sleep(5000);
    script.cut_power(&all);
    script.world.drop_frames();
    for (id, image) in &disks {
        let disk = script.world.machine(*id).disk.clone();
        disk.restore(image);
        timeline::give_up(Arc::new(disk), &[0], 1).unwrap();
    }
    script.start(&all);
    script.outcome(0, &items[0])
}

#[test]
fn no_approval_stands_of_an_abandoned_time_that_had_nothing_witnessed() {
    assert_eq!(outcome_of_a_quiet_abandoned_time(false), Err(Refusal::Interrupted));
}

/// No fork shows, so nobody gives a timeline up. Once machines have resumed, only the hashes tell.
#[test]
fn a_quiet_abandoned_time_is_cut_off_with_no_operator_and_all_before_it_stays() {
    for (resumes, checkpoint_ms, kept_approvals) in
        [(false, 1000, 0), (false, 3_600_000, 5), (true, 1000, 3), (true, 3_600_000, 5)]
    {
        let mut scenario = Scenario::calm(7, 3, 1);
        scenario.tuning.checkpoint_ms = checkpoint_ms;
        let mut script = Script::new(scenario);
        let (all, shard) = (script.others(&[]), script.replicas(0));
        let proposal = script.propose(0, |it| it.max_life_ms -= 1);
        assert_eq!(script.send(0, proposal.vote(Choice::Withdraw)), Ok(Outcome::Withdrawn));
        script.rotate_apart(0, 1);
        let common = script.approved(0);
        script.world.sleep(5000);
        let (memories, first) = (script.snapshots(), script.back_up(&all));
        let abandoned = script.go_on((3, 0));
        script.world.sleep(5000);
        let disks = script.back_up(&shard);
        script.world.drop_frames();
        if resumes {
            script.resume_all(&memories)
        } else {
            script.restore(&first)
        }
        script.go_on((kept_approvals, 1));
        script.cut_power(&shard);
        script.world.drop_frames();
        script.restore(&disks);
        for _and_after_a_restart in 0..2 {
            for item in &abandoned {
                assert_eq!(script.outcome(0, item), Err(Refusal::Interrupted), "{resumes}");
            }
            assert_eq!(script.certify(0, &common), Ok(Outcome::Approved));
            assert_eq!(script.fed(), [common.id]);
            if checkpoint_ms == 1000 {
                assert_eq!(script.outcome(0, &proposal), Ok(Outcome::Withdrawn));
            }
            script.world.sleep(5000);
            script.restart(&all);
        }
    }
}

#[test]
fn nor_does_one_if_that_time_then_restarted_and_the_kept_one_resumed() {
    assert_ne!(outcome_of_a_quiet_abandoned_time(true), Ok(Outcome::Approved));
}

#[test]
fn a_kept_replica_that_has_missed_a_rotation_costs_nothing_from_before_the_fork() {
    let mut scenario = Scenario::calm(5, 3, 1);
    scenario.tuning.checkpoint_ms = 3_600_000;
    let mut script = Script::new(scenario);
    let (all, shard) = (script.others(&[]), script.replicas(0));
    let asked = script.others(&shard)[0];
    let common = script.approved(asked);
    script.world.sleep(5000);
    let (first, first_epoch) = (script.back_up(&all), script.epoch.clone());
    script.rotate_apart(asked, 2);
    let disks = script.back_up(&shard[1..]);
    script.world.drop_frames();
    script.restore(&first);
    script.epoch = first_epoch;
    script.world.sleep(10_000);
    script.cut_power(&shard[..1]);
    script.rotate_apart(asked, 1);
    script.cut_power(&all);
    script.world.drop_frames();
    for (id, image) in &disks {
        let disk = script.world.machine(*id).disk.clone();
        disk.restore(image);
        timeline::give_up(Arc::new(disk), &[0], 1).unwrap();
    }
    script.start(&all);
    assert_eq!(script.outcome(asked, &common), Ok(Outcome::Approved));
}
