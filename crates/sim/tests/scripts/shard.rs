//! Faults within one shard.

use crate::script::Script;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Failure, Refusal, Reply, Request, Unknown, Vote};
use quorate_sim::Scenario;

const ALL: [u32; 5] = [0, 1, 2, 3, 4];

fn five() -> Script {
    Script::new(Scenario::calm(5, 5, 1))
}

/// TiKV 964. The leader wakes with requests queued, and still believes that it leads.
#[test]
fn a_paused_leader_neither_reads_nor_captures_its_old_epoch() {
    for reads in [true, false] {
        let mut script = five();
        let (leader, other) = (script.replicas(0)[0], script.replicas(0)[1]);
        let request = if reads { script.reading() } else { script.decision(other).0 };
        script.world.isolate(&[leader]);
        script.world.machine(leader).paused_until = script.world.now() + 20_000;
        script.rotate(other);
        assert!(matches!(script.world.call(leader, request), Err(Failure::Unknown(_))));
        script.world.cuts.clear();
        assert_eq!(script.read(leader).0, 2);
    }
}

/// As on a suspended machine, nothing tells it that time has passed.
#[test]
fn a_paused_leader_whose_clocks_stood_still_does_not_read_its_old_epoch() {
    let mut script = five();
    let (leader, other) = (script.replicas(0)[0], script.replicas(0)[1]);
    script.read(leader);
    script.world.isolate(&[leader]);
    let until = script.world.now() + 20_000;
    let machine = script.world.machine(leader);
    machine.paused_until = until;
    machine.clock_error_ms -= 20_000;
    machine.monotonic_error_ms -= 20_000;
    script.rotate(other);
    let answer = script.world.call(leader, script.reading());
    assert!(matches!(answer, Err(Failure::Unknown(_))), "{answer:?}");
}

/// etcd 18424.
#[test]
fn a_retry_after_a_lost_reply_and_a_new_leader_gives_the_first_result() {
    let mut script = five();
    let (leader, other) = (script.replicas(0)[0], script.replicas(0)[1]);
    let (open, _) = script.decision(leader);
    let opened = script.insist(leader, open.clone());
    let proposal = script.rotate(leader);
    script.world.kill(leader);
    assert_eq!(script.insist(other, open), opened);
    script.execute(other, proposal);
}

#[test]
fn a_power_cut_the_instant_after_a_reply_loses_nothing() {
    let mut script = Script::new(Scenario { sync_ms: 40, ..Scenario::calm(5, 5, 1) });
    for _ in 0..10 {
        let (open, vote) = script.decision(0);
        script.insist(0, open.clone()).unwrap();
        script.insist(0, vote).unwrap();
        script.cut_power(&ALL);
        script.start(&ALL);
        assert!(
            matches!(script.insist(0, open), Ok(Reply::Opened(it)) if it.tally.outcome == Outcome::Approved)
        );
    }
}

#[test]
fn a_shard_with_no_sure_majority_says_whom_it_waits_for() {
    let mut script = five();
    let (open, _) = script.decision(0);
    script.cut_power(&ALL);
    script.start(&ALL[..4]);
    script.world.sleep(3000);
    assert_eq!(
        script.world.call(0, open.clone()),
        Err(Unknown::WaitingForReplicas { shard: 0, nodes: vec![4] }.into())
    );
    script.start(&[4]);
    assert_eq!(script.insist(0, open), Err(Refusal::Interrupted), "it was signed before the cut");
    script.decide(0);
}

/// etcd 12291.
#[test]
fn one_wrong_clock_expires_nothing_and_wedges_nothing() {
    for error_ms in [3_600_000, -3_600_000] {
        let mut script = five();
        let leader = script.replicas(0)[0];
        let (open, vote) = script.decision(leader);
        script.insist(leader, open).unwrap();
        script.world.machine(leader).clock_error_ms = error_ms;
        script.decide(leader);
        assert!(matches!(script.insist(leader, vote), Ok(Reply::Voted(_))));

        let (open, vote) = script.decision(leader);
        script.insist(leader, open).unwrap();
        script.world.sleep(121_000);
        assert!(matches!(script.insist(leader, vote), Err(Refusal::DecisionEnded { .. })));
    }
}

/// TiKV 15755.
#[test]
fn a_filling_disk_refuses_decisions_before_rotations_and_a_full_one_still_restarts() {
    let mut scenario = Scenario::calm(5, 5, 1);
    scenario.tuning.disk_reserve_bytes = 64 << 20;
    let mut script = Script::new(scenario);
    let leave = |script: &mut Script, room: u64| {
        script
            .world
            .machines
            .iter()
            .for_each(|it| it.disk.set_capacity(it.disk.used_bytes().saturating_add(room)));
        script.world.sleep(1000);
    };
    let (open, vote) = script.decision(0);
    leave(&mut script, 32 << 20);
    assert!(matches!(
        script.world.call(0, open.clone()),
        Err(Failure::Unknown(Unknown::DiskFull { .. }))
    ));
    script.rotate(0);
    let Request::Vote(Vote { committee, subject, id, .. }) = vote else { unreachable!() };
    let generation_id = open.generation_id();
    let read = Request::Item { committee, subject, id, wait_ms: 0, generation_id };
    assert_eq!(script.insist(0, read), Err(Refusal::NoSuchItem));

    leave(&mut script, 0);
    script.cut_power(&ALL);
    script.start(&ALL);
    script.world.sleep(3000);
    assert!(ALL.iter().all(|id| script.world.is_up(*id)));
    leave(&mut script, u64::MAX);
    assert_eq!(script.insist(0, vote), Err(Refusal::Interrupted), "it never opened");
    script.decide(0);
}

#[test]
fn a_killed_leader_costs_under_half_a_second_and_a_paused_one_under_a_second() {
    for (kills, limit_ms) in [(true, 500), (false, 1000)] {
        let mut script = five();
        let (leader, other) = (script.replicas(0)[0], script.replicas(0)[1]);
        let ((open, _), start) = (script.decision(other), script.world.now());
        if kills {
            script.world.kill(leader);
        } else {
            script.world.machine(leader).paused_until = u64::MAX / 2;
        }
        script.world.call(other, open).unwrap();
        assert!(
            script.world.now() - start < limit_ms,
            "it took {} simulated ms",
            script.world.now() - start
        );
    }
}

#[test]
fn eighty_milliseconds_between_zones_cause_no_elections() {
    let mut script =
        Script::new(Scenario { latency_ms: 60, sync_ms: 10, ..Scenario::calm(5, 5, 5) });
    let elections = |script: &Script| ALL.map(|id| script.world.metrics(id).unwrap().elections_won);
    let before = elections(&script);
    (0..100).for_each(|_| script.decide(0));
    assert_eq!(elections(&script), before);
}

#[test]
fn a_replica_that_stays_dead_is_replaced() {
    let mut script = Script::new(Scenario::calm(7, 5, 1));
    let dead = script.replicas(0)[4];
    script.world.kill(dead);
    script.world.sleep(50_000);
    assert!(script.replicas(0).contains(&dead), "a short outage moves nothing");
    script.world.sleep(80_000);
    let replicas = script.replicas(0);
    assert!(replicas.len() == 5 && !replicas.contains(&dead), "{replicas:?}");
}

#[test]
fn a_leader_restored_with_its_memory_shows_no_old_epoch() {
    let mut script = five();
    let (leader, other) = (script.replicas(0)[0], script.replicas(0)[1]);
    let snapshot = script.world.snapshot(leader);
    script.rotate(leader);
    script.world.kill(leader);
    script.decide(other);
    script.world.restore(leader, &snapshot);
    assert_eq!(script.world.metrics(leader).map(|it| it.leading), Some(1));
    assert_eq!(script.read(leader).0, 2);
    script.decide(leader);
}
