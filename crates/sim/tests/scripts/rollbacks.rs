//! One id never has two outcomes or two captured epochs, whatever becomes of its shard's disks.

mod leases;
mod orders;

use crate::items::{DAY_MS, FIVE, Item, outcome_of};
use crate::script::Script;
use quorate_core::Stop;
use quorate_protocol::Choice::{Approve, Reject, Withdraw};
use quorate_protocol::reply::{Change, GapCause, Outcome};
use quorate_protocol::*;
use quorate_sim::Scenario;
use quorate_store::SimImage;

/// A shard whose five replicas are a minority of the fleet. Its leader comes first.
fn shard_of_fifteen(seed: u64) -> (Script, Vec<NodeId>) {
    let mut scenario = Scenario::calm(15, 5, 20);
    scenario.tuning.checkpoint_ms = 300;
    let mut script = Script::seeded(scenario, seed);
    let shard = script.replicas(0);
    let shard = script.replicas(shard[0]);
    (script, shard)
}

/// Cuts the leader off, has it log what it can never commit, and backs the shard up. Another replica
/// then leads, and overwrites that tail.
fn back_up_a_doomed_tail(
    script: &mut Script,
    shard: &[NodeId],
    tail: &[Request],
    wait_ms: u64,
) -> Vec<(NodeId, SimImage)> {
    script.world.sleep(20);
    script.send_to_be_logged(shard[0], tail, 10);
    script.world.isolate(&shard[..1]);
    script.world.sleep(10 * tail.len() as u64 + wait_ms);
    let backups = script.back_up(shard);
    script.cut_power(&shard[..1]);
    script.world.cuts.clear();
    backups
}

/// Expiries in quick succession, so that the shard holds a lease for the next second.
fn take_a_lease(script: &mut Script, node: NodeId) {
    let items = [200, 300].map(|life_ms| script.open(node, life_ms));
    script.world.sleep(330);
    assert_eq!(script.outcome(node, &items[1]), Ok(Outcome::Expired));
}

fn is_unknown(outcome: Result<Outcome, Refusal>) -> bool {
    matches!(outcome, Ok(Outcome::Interrupted) | Err(Refusal::Interrupted))
}

#[test]
fn a_restart_ends_no_decision_over_a_second_early_however_many_shards_there_are() {
    let mut script = Script::new(Scenario::calm(3, 3, 200));
    let item = script.open(0, 9000);
    for _ in 0..2 {
        let brief = script.open(0, 200);
        script.world.sleep(500);
        assert_eq!(script.outcome(0, &brief), Ok(Outcome::Expired));
    }
    script.restart(&FIVE[..3]);
    assert_eq!(script.send(0, item.vote(Choice::Approve)), Ok(Outcome::Approved));
}

#[test]
fn a_power_cut_changes_nothing_that_was_acknowledged() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let [to_approve, to_reject, to_withdraw, withdrawn] = [(); 4].map(|()| script.open(0, DAY_MS));
    let (expired, to_expire) = (script.open(0, 100), script.open(0, 20_000));
    let (approved, to_execute) = (script.approved(0), script.propose(0, |_| ()));
    script.world.sleep(200);
    assert_eq!(script.outcome(0, &expired), Ok(Outcome::Expired));
    assert_eq!(script.send(0, withdrawn.vote(Withdraw)), Ok(Outcome::Withdrawn));

    script.restart(&FIVE);
    let mut outcome = |item: &Item| script.outcome(0, item).unwrap();
    assert_eq!(
        [&approved, &expired, &withdrawn, &to_expire].map(&mut outcome),
        [Outcome::Approved, Outcome::Expired, Outcome::Withdrawn, Outcome::Open]
    );
    assert_eq!(script.send(0, to_approve.request.clone()), Ok(Outcome::Open));
    assert_eq!(script.send(0, to_approve.vote(Approve)), Ok(Outcome::Approved));
    assert_eq!(script.send(0, to_reject.vote(Reject)), Ok(Outcome::Rejected));
    assert_eq!(script.send(0, to_withdraw.vote(Withdraw)), Ok(Outcome::Interrupted));

    let fresh = script.open(0, 1000);
    script.world.sleep(21_000);
    assert_eq!(script.outcome(0, &to_expire), Ok(Outcome::Interrupted));
    assert_eq!(script.outcome(0, &fresh), Ok(Outcome::Expired));
    assert_eq!(script.send(0, to_execute.vote(Approve)), Ok(Outcome::Executed));
    assert_eq!(Vec::from_iter(script.gaps(0).iter().map(|gap| gap.cause)), [GapCause::Restart]);
}

#[test]
fn a_lost_approval_never_becomes_an_expiry_or_a_withdrawal() {
    for nodes in [5, 15] {
        let mut script = Script::new(Scenario::calm(nodes, 5, 1));
        let shard = script.replicas(0);
        let items = [5000, 20_000, DAY_MS].map(|life_ms| script.open(0, life_ms));
        script.world.sleep(100);
        let backups = script.back_up(&shard);
        for item in &items {
            assert_eq!(script.send(0, item.vote(Approve)), Ok(Outcome::Approved));
        }
        script.cut_power(&shard);
        script.world.sleep(6000);
        script.restore(&backups);
        assert_eq!(script.send(0, items[2].vote(Withdraw)), Ok(Outcome::Interrupted));
        script.world.sleep(20_000);
        assert!(items.iter().all(|item| is_unknown(script.outcome(0, item))));
    }
}

#[test]
fn what_was_withdrawn_or_rejected_does_not_pass_after_a_rollback() {
    for (is_proposal, choice) in [(false, Withdraw), (true, Withdraw), (true, Reject)] {
        let (mut script, shard) = shard_of_fifteen(1);
        let node = shard[0];
        let item =
            if is_proposal { script.propose(node, |_| ()) } else { script.open(node, DAY_MS) };
        script.world.sleep(100);
        let backups = script.back_up(&shard);
        assert_ne!(script.send(node, item.vote(choice)).unwrap(), Outcome::Open);
        script.restore(&backups);
        assert_eq!(script.send(node, item.vote(Approve)), Err(Refusal::Interrupted));
        assert_eq!(script.gaps(node)[0].cause, GapCause::Loss);
    }
}

/// The witnesses keep only a count of a term's later marks. The disks go back to within such a run, and
/// lack only its last. The witnesses may have to read that count from their disks, or copy it.
#[test]
fn a_rollback_by_one_tick_is_seen() {
    for (earlier, ending, witnesses) in (0..18).map(|it| (1 + it % 2 * 3, it / 2 % 3, it / 6)) {
        println!("{earlier} earlier marks, ending {ending}, witnesses {witnesses}");
        let (mut script, shard) = shard_of_fifteen(1);
        let (node, others) = (shard[0], script.others(&shard));
        for _ in 0..earlier {
            let item = script.open(node, DAY_MS);
            assert_eq!(script.send(node, item.vote(Withdraw)), Ok(Outcome::Withdrawn));
        }
        let (item, outcome) = match ending {
            0 => (script.open(node, 500), Outcome::Expired),
            1 => (script.open(node, DAY_MS), Outcome::Withdrawn),
            _ => (script.propose(node, |_| ()), Outcome::Withdrawn),
        };
        script.world.sleep(100);
        let backups = script.back_up(&shard);
        script.world.sleep(500);
        let ends = if outcome == Outcome::Expired { item.reading() } else { item.vote(Withdraw) };
        assert_eq!(script.send(node, ends), Ok(outcome));
        if witnesses == 2 {
            for pair in others.chunks(2) {
                script.cut_power(pair);
                pair.iter().for_each(|id| script.world.machine(*id).disk.wipe());
                script.start(pair);
                script.world.sleep(3000);
            }
        }
        script.cut_power(&shard);
        if witnesses > 0 {
            script.restart(&others);
        }
        script.skew(&shard, -25_000);
        script.restore(&backups);
        assert_eq!(script.send(node, item.vote(Approve)), Err(Refusal::Interrupted));
        assert!(script.gaps(node).iter().any(|gap| gap.cause == GapCause::Loss));
    }
}

#[test]
fn a_lost_expiry_is_not_approved_though_the_clocks_go_back_too() {
    for has_lease in [false, true] {
        let (mut script, shard) = shard_of_fifteen(1);
        if has_lease {
            take_a_lease(&mut script, shard[0]);
        }
        let item = script.open(shard[0], 500);
        script.world.sleep(100);
        let backups = script.back_up(&shard);
        script.world.sleep(500);
        assert_eq!(script.outcome(shard[0], &item), Ok(Outcome::Expired));
        script.cut_power(&shard);
        script.skew(&shard, -8000);
        script.restore(&backups);
        assert_ne!(script.send(shard[0], item.vote(Approve)), Ok(Outcome::Approved));
        assert!(is_unknown(script.outcome(shard[0], &item)));
    }
}

/// The shard is cut off, so its first lease is never witnessed, and it takes no second.
#[test]
fn nor_is_one_that_no_lease_has_covered() {
    let (mut script, shard) = shard_of_fifteen(1);
    script.world.isolate(&shard);
    let [_, item] = [200, 3000].map(|life_ms| script.open(shard[0], life_ms));
    script.world.sleep(100);
    let backups = script.back_up(&shard);
    script.world.sleep(3000);
    let shown = script.world.call(shard[0], item.reading()).map(outcome_of);
    script.cut_power(&shard);
    script.world.cuts.clear();
    script.world.drop_frames();
    script.skew(&script.others(&[]), -8000);
    script.restore(&backups);
    assert_eq!(script.send(shard[0], item.vote(Approve)), Ok(Outcome::Approved));
    assert_ne!(shown, Ok(Outcome::Expired), "it has two outcomes");
}

/// The copy knows nothing of the generation that the first start began.
#[test]
fn a_copy_of_a_stopped_fleet_can_be_put_back_twice() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    script.cut_power(&FIVE);
    let (backups, mut lost) = (script.back_up(&FIVE), Vec::<Item>::new());
    for _ in 0..3 {
        script.restore(&backups);
        for item in &lost {
            assert_eq!(script.outcome(0, item), Err(Refusal::Interrupted));
            assert_eq!(script.send(0, item.request.clone()), Err(Refusal::Interrupted));
        }
        lost.push(script.open(0, DAY_MS));
    }
}

#[test]
fn a_history_owns_up_to_a_rollback_though_the_clocks_come_back_slow() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    script.approved(0);
    let backups = script.back_up(&FIVE);
    script.world.sleep(5000);
    let opened_ms = script.approved(0).id.submit_by_ms() - 2000;
    script.skew(&FIVE, -60_000);
    script.restore(&backups);
    let reply::Items { gaps, dating, .. } = script.history(0);
    let earliest_ms = dating.unwrap().earliest_date_ms(opened_ms);
    assert!(
        gaps.iter().any(|gap| gap.from_ms <= opened_ms && earliest_ms <= gap.until_ms),
        "{gaps:?}"
    );
}

#[test]
fn a_proposal_that_was_lost_with_its_parent_is_interrupted() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let backups = script.back_up(&FIVE);
    script.rotate(0);
    let proposal = script.propose(0, |_| ());
    script.restore(&backups);
    assert_eq!(script.send(0, proposal.request.clone()), Err(Refusal::Interrupted));
}

#[test]
fn a_withdrawal_that_was_overwritten_does_not_come_back() {
    let (mut script, shard) = shard_of_fifteen(1);
    let item = script.open(shard[0], 30_000);
    let backups = back_up_a_doomed_tail(&mut script, &shard, &[item.vote(Withdraw)], 10);
    assert_eq!(script.send(shard[1], item.vote(Approve)), Ok(Outcome::Approved));
    script.restore(&backups);
    assert_eq!(script.outcome(shard[1], &item), Ok(Outcome::Open));
    assert_eq!(script.send(shard[1], item.vote(Withdraw)), Ok(Outcome::Interrupted));
}

#[test]
fn a_later_backup_does_not_bring_back_an_approval_that_has_read_interrupted() {
    let (mut script, shard) = shard_of_fifteen(1);
    let item = script.open(shard[0], DAY_MS);
    let earlier = script.back_up(&shard);
    assert_eq!(script.send(shard[0], item.vote(Approve)), Ok(Outcome::Approved));
    let later = script.back_up(&shard);
    script.restore(&earlier);
    assert_eq!(script.send(shard[0], item.vote(Withdraw)), Ok(Outcome::Interrupted));
    script.restore(&later);
    assert_eq!(script.outcome(shard[0], &item), Err(Refusal::Interrupted));
}

#[test]
fn an_approval_that_was_overwritten_does_not_undo_a_leased_expiry() {
    let (mut script, shard) = shard_of_fifteen(1);
    take_a_lease(&mut script, shard[0]);
    let item = script.open(shard[0], 600);
    let backups = back_up_a_doomed_tail(&mut script, &shard, &[item.vote(Approve)], 10);
    script.world.sleep(1000);
    assert_eq!(script.outcome(shard[1], &item), Ok(Outcome::Expired));
    script.restore(&backups);
    assert_eq!(script.outcome(shard[1], &item), Err(Refusal::Interrupted));
}

#[test]
fn a_leased_expiry_that_was_overwritten_does_not_undo_an_approval() {
    let (mut script, shard) = shard_of_fifteen(1);
    take_a_lease(&mut script, shard[0]);
    let item = script.open(shard[0], 100);
    script.world.sleep(20);
    script.skew(&shard[1..], -5000);
    let backups = back_up_a_doomed_tail(&mut script, &shard, &[], 150);
    let vote = script.send(shard[1], item.vote(Approve));
    script.restore(&backups);
    assert_eq!(vote, Ok(Outcome::Approved));
    assert_eq!(script.outcome(shard[1], &item), Err(Refusal::Interrupted));
}

#[test]
fn an_open_that_was_overwritten_shows_no_second_epoch() {
    // In the first order the later term writes nothing to the ledger, and in the second the same link.
    for rotates_first in [true, false] {
        let (mut script, shard) = shard_of_fifteen(1);
        let rotate = script.propose(shard[0], |_| ()).vote(Approve);
        let item = script.sign_open(shard[0], DAY_MS);
        let mut tail = [rotate.clone(), item.request.clone()];
        if !rotates_first {
            tail.reverse();
        }
        let backups = back_up_a_doomed_tail(&mut script, &shard, &tail, 10);
        if !rotates_first {
            assert_eq!(script.send(shard[1], rotate), Ok(Outcome::Executed));
        }
        let Ok(Reply::Opened(opened)) = script.insist(shard[1], item.request.clone()) else {
            panic!("it did not open")
        };
        assert_eq!(opened.tally.epoch, if rotates_first { 1 } else { 2 });
        script.restore(&backups);
        assert_eq!(script.outcome(shard[1], &item), Err(Refusal::Interrupted));
    }
}

#[test]
fn an_open_that_was_overwritten_and_then_too_late_does_not_come_back() {
    let (mut script, shard) = shard_of_fifteen(1);
    let item = script.sign_open(shard[0], 500);
    let tail = [item.request.clone()];
    let backups = back_up_a_doomed_tail(&mut script, &shard, &tail, 10);
    script.world.sleep(1000);
    assert!(matches!(script.send(shard[1], item.request.clone()), Err(Refusal::TooLate { .. })));
    script.restore(&backups);
    assert_eq!(script.outcome(shard[1], &item), Err(Refusal::Interrupted));
}

/// No witness is left to tell of the later term.
#[test]
fn an_overwritten_tail_does_not_come_back_with_the_whole_fleet() {
    for replicas in [3, 5] {
        let mut script = Script::new(Scenario::calm(replicas, replicas as _, 1));
        let shard = script.replicas(0);
        let rotate = script.propose(shard[0], |_| ()).vote(Approve);
        let expires = script.open(shard[0], 600);
        let [late, captures] = [500, DAY_MS].map(|life_ms| script.sign_open(shard[0], life_ms));
        let tail = [expires.vote(Approve), late.request.clone(), captures.request.clone()];
        let backups = back_up_a_doomed_tail(&mut script, &shard, &tail, 10);

        script.world.sleep(1000);
        assert_eq!(script.outcome(shard[1], &expires), Ok(Outcome::Expired));
        let refused = script.send(shard[1], late.request.clone());
        assert!(matches!(refused, Err(Refusal::TooLate { .. })));
        assert_eq!(script.send(shard[1], rotate), Ok(Outcome::Executed));
        assert_eq!(script.send(shard[1], captures.request.clone()), Ok(Outcome::Open));

        script.restore(&backups);
        let outcomes = [&expires, &late, &captures].map(|item| script.outcome(shard[1], item));
        assert!(outcomes.iter().cloned().all(is_unknown), "{outcomes:?}");
    }
}

/// Its twin under one round of syncs. The power goes as the answer comes, and takes two disks along.
#[test]
fn an_answer_outlives_a_power_cut_and_any_minority_of_disks() {
    for (absent, lost) in [(0, [0, 1]), (0, [3, 4]), (1, [0, 1]), (2, [0, 1]), (2, [1, 2])] {
        let mut script = Script::new(Scenario::calm(5, 5, 1));
        let shard = script.replicas(0);
        let item = script.open(shard[0], DAY_MS);
        let backups = script.back_up(&lost.map(|at| shard[at]));
        script.cut_power(&shard[5 - absent..]);
        assert_eq!(script.send(shard[0], item.vote(Approve)), Ok(Outcome::Approved));
        script.cut_power(&shard);
        script.restore(&backups);
        script.restart(&shard);
        assert_eq!(script.outcome(shard[0], &item), Ok(Outcome::Approved));
    }
}

#[test]
fn a_failover_needs_no_fleet_but_a_withdrawal_does() {
    let (mut script, shard) = shard_of_fifteen(1);
    let [approved, withdrawn] = [(); 2].map(|()| script.open(shard[0], DAY_MS));
    script.world.isolate(&shard);
    script.world.kill(shard[0]);
    script.approved(shard[1]);
    for request in [withdrawn.vote(Withdraw), withdrawn.reading()] {
        let answer = script.world.call(shard[1], request);
        assert!(matches!(answer, Err(Failure::Unknown(Unknown::WaitingForWitnesses { .. }))));
    }
    assert_eq!(script.send(shard[1], approved.vote(Approve)), Ok(Outcome::Approved));
    script.world.cuts.clear();
    assert_eq!(script.outcome(shard[1], &withdrawn), Ok(Outcome::Withdrawn));
}

/// A rolled-back node may bid the same round again, so a round cannot tell two lives of a log apart.
#[test]
fn a_watch_skips_nothing_when_a_sweep_repeats_its_round() {
    for seed in 0..20 {
        let mut script = Script::seeded(Scenario::calm(15, 5, 3), seed);
        let shard = script.replicas(0);
        let backups = script.back_up(&shard);
        script.restart(&shard);
        script.world.sleep(5000);
        (0..3).for_each(|_| script.decide(shard[0]));
        let topic = Topic::Committee(script.name);
        let watch = |after| Request::Events { topic, after, wait_ms: 0 };
        let Ok(Reply::Events(before)) = script.insist(shard[0], watch(None)) else { panic!() };

        script.world.isolate(&shard);
        script.restore(&backups);
        script.world.sleep(2000);
        script.world.cuts.clear();
        script.world.sleep(5000);
        script.rotate(shard[0]);
        (0..3).for_each(|_| script.decide(shard[0]));
        match script.insist(shard[0], watch(Some(before.cursor))) {
            Ok(Reply::Events(page)) => {
                assert!(page.events.iter().any(|it| it.change == Change::EpochActivated), "{seed}")
            }
            other => assert_eq!(other, Err(Refusal::CursorExpired)),
        }
    }
}

/// Left alone, the two restored nodes and one that lags would be a sure majority without the approval.
#[test]
fn a_node_restored_with_its_memory_starts_anew() {
    for is_cut_off_at_first in [false, true] {
        let mut script = Script::new(Scenario::calm(5, 5, 1));
        let shard = script.replicas(0);
        let item = script.open(shard[0], DAY_MS);
        let snapshots = [shard[0], shard[1]].map(|id| (id, script.world.snapshot(id)));
        assert_eq!(script.send(shard[0], item.vote(Approve)), Ok(Outcome::Approved));
        script.world.sleep(2100);
        if is_cut_off_at_first {
            script.world.isolate(&shard[..2]);
        }
        snapshots.iter().for_each(|(id, snapshot)| script.world.restore(*id, snapshot));
        script.world.sleep(5000);
        script.world.cuts.clear();
        script.world.sleep(2000);
        for id in &shard[..2] {
            assert!(matches!(script.world.machine(*id).stopped, Some(Stop::Rewound { .. })));
        }
        assert_eq!(script.outcome(shard[0], &item), Ok(Outcome::Approved));
    }
}

#[test]
fn a_node_restored_to_before_its_last_restart_starts_anew() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let snapshot = script.world.snapshot(3);
    script.world.sleep(1000);
    script.restart(&[3]);
    script.world.sleep(1000);
    script.world.restore(3, &snapshot);
    script.world.sleep(1000);
    assert!(matches!(script.world.machine(3).stopped, Some(Stop::Rewound { .. })));
}

/// The two that stayed up cannot reach each other, so it takes every replica to elect the third.
#[test]
fn an_election_by_every_replica_doubts_nothing_if_most_never_restarted() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let shard = script.replicas(0);
    let item = script.open(0, DAY_MS);
    script.world.cuts.insert((shard[1], shard[2]));
    script.restart(&shard[..1]);
    assert_eq!(script.send(shard[0], item.vote(Withdraw)), Ok(Outcome::Withdrawn));
    assert_eq!(script.read(shard[0]).1, 0);
}

fn last_index(script: &Script, node: NodeId) -> u64 {
    script.world.replica(node, 0).unwrap().last_index()
}

/// Before it hears a peer, it writes a second entry at an index of its term that the others have filled.
/// An open would first wait for their clocks, but a founding does not.
#[test]
fn what_a_restored_leader_writes_is_not_taken_for_the_real_log() {
    let mut script = Script::new(Scenario { latency_ms: 10, ..Scenario::calm(3, 3, 1) });
    let leader = script.replicas(0)[0];
    let [real, phantom] = [(); 2].map(|()| script.sign_open(leader, DAY_MS));
    let (committee, founding) = script.founding("phantom");
    let (snapshot, shared) = (script.world.snapshot(leader), last_index(&script, leader));
    script.send(leader, real.request.clone()).unwrap();
    script.world.sleep(3000);
    script.world.restore(leader, &snapshot);
    // Its time of day goes back too. After a leap of that, it would log nothing until it had heard a peer.
    let machine = script.world.machine(leader);
    machine.clock_error_ms = machine.monotonic_error_ms;
    script.world.drop_frames();
    let (others, until) = (script.others(&[leader]), script.world.now() + 50);
    script.world.stalls.extend(others.into_iter().map(|id| ((id, leader), until)));
    script.world.submit(leader, 1, founding);
    script.world.submit(leader, 2, phantom.request.clone());
    while script.world.machine(leader).stopped.is_none() {
        script.world.sleep(1);
    }
    assert!(last_index(&script, leader) > shared, "it starts anew with no entry of its own");
    script.skew(&[leader], 0);
    script.world.sleep(10_000);
    assert_eq!(script.replicas(0)[0], leader);
    assert_eq!(script.outcome(leader, &real), Ok(Outcome::Open));
    assert_eq!(script.outcome_in_its_generation(leader, &phantom), Err(Refusal::NoSuchItem));
    let read = script.insist(leader, Request::Committee { committee });
    assert_eq!(read, Err(Refusal::NoSuchCommittee));
}

/// The gap of a known loss has no start. Old disks pass for a restart, whose gap has one.
#[test]
fn a_history_owns_up_to_what_was_lost_while_its_last_leader_slept() {
    for cause in [GapCause::Loss, GapCause::Restart] {
        let mut script = Script::new(Scenario { refusals: false, ..Scenario::calm(7, 3, 1) });
        let shard = script.replicas(0);
        let (stray, (_, founding)) = (script.sign_open(shard[0], 60_000), script.founding("stray"));
        script.world.isolate(&shard[..1]);
        script.world.machine(shard[0]).paused_until = script.world.now() + 10_000;
        let (backups, shared) = (script.back_up(&shard[1..]), last_index(&script, shard[0]));
        script.world.sleep(3000);
        let (opened_ms, lost) = (script.world.time_of_day(), script.approved(shard[1]));
        // It wakes after one of the others has started again, hears the time from it, and logs a founding.
        // It would step down first if both had.
        script.world.cuts.retain(|(from, to)| ![from, to].contains(&&shard[1]));
        script.cut_power(&shard[1..]);
        for (id, backup) in &backups {
            let disk = &script.world.machine(*id).disk;
            if cause == GapCause::Loss { disk.wipe() } else { disk.restore(backup) }
        }
        script.start(&shard[1..2]);
        let asleep_ms = script.world.machines[shard[0] as usize].paused_until - script.world.now();
        script.world.submit_after(asleep_ms + 1, shard[0], 0, founding);
        script.world.submit_after(asleep_ms + 1, shard[0], 1, stray.request);
        script.world.sleep(asleep_ms + 200);
        assert!(last_index(&script, shard[0]) > shared, "it has logged nothing");
        script.world.cuts.clear();
        script.start(&shard[2..]);
        script.world.sleep(4800);
        assert_eq!(script.outcome(shard[0], &lost), Err(Refusal::Interrupted));
        let gaps = script.gaps(shard[0]);
        let mut holding = gaps.iter().filter(|it| (it.from_ms..it.until_ms).contains(&opened_ms));
        assert!(holding.any(|it| it.cause == cause), "{gaps:?}");
    }
}

#[test]
fn one_restart_starts_no_generation_though_the_winner_is_cut_off_at_once() {
    for delay_ms in (0..120).step_by(10) {
        let mut script = Script::new(Scenario { latency_ms: 10, ..Scenario::calm(3, 3, 1) });
        let shard = script.replicas(0);
        script.world.cuts.insert((shard[1], shard[2]));
        script.restart(&shard[..1]);
        let winner = |it: &Script| (0..3).find(|id| it.world.metrics(*id).unwrap().leading > 0);
        script.await_that("one was elected", |it| winner(it).is_some());
        let winner = winner(&script).unwrap();
        script.world.sleep(delay_ms);
        script.world.isolate(&[winner]);
        script.world.sleep(3000);
        script.world.cuts.clear();
        script.approved(shard[0]);
        assert_eq!(script.read(shard[0]).1, 0, "after {delay_ms} ms");
    }
}
