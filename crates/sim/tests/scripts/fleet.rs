//! Faults that take a whole shard, and the witnesses that outlive them.

use crate::script::Script;
use quorate_protocol::fleet::Order;
use quorate_protocol::{Failure, NodeId, Refusal, Reply, Request};
use quorate_sim::Scenario;

/// Fifteen nodes, the replicas of the committee's shard, and the other ten.
fn fifteen() -> (Script, Vec<NodeId>, Vec<NodeId>) {
    let mut script = Script::new(Scenario::calm(15, 5, 3));
    let shard = script.replicas(0);
    let others = script.others(&shard);
    (script, shard, others)
}

#[test]
fn a_reported_epoch_outlives_seven_of_fifteen_and_the_shard_is_rebuilt() {
    let (mut script, shard, others) = fifteen();
    let (open, vote) = script.decision(shard[0]);
    script.insist(shard[0], open.clone()).unwrap();
    let winner = script.rotate(shard[0]);
    let (lost, survivors) = ([&shard, &others[..2]].concat(), &others[2..]);
    script.cut_power(&lost);
    let start = script.world.now();
    assert!(survivors.iter().all(|id| script.read(*id).0 == 2));
    assert!(script.world.now() - start < 10_000);

    // The fleet committee's own shard is among the lost.
    let rebuild = Order::Rebuild {
        shard: script.name.shard(3),
        lineage: 1,
        replicas: survivors[..5].to_vec(),
    };
    assert!(
        script
            .order(survivors[0], rebuild.clone())
            .unwrap_err()
            .to_string()
            .contains("no majority")
    );
    script.order(survivors[0], Order::WriteOff { nodes: lost.clone() }).unwrap();
    script.order(survivors[0], rebuild).unwrap();
    script.execute(survivors[7], winner);
    assert_eq!(script.insist(survivors[7], open), Err(Refusal::Interrupted));
    assert_eq!(script.insist(survivors[7], vote), Err(Refusal::Interrupted));
    script.rotate(survivors[7]);
    script.decide(survivors[7]);
    let chain = script.insist(
        survivors[7],
        Request::Chain { committee: script.name, from: 1, limit: 9, times: false },
    );
    assert!(matches!(chain, Ok(Reply::Chain(chain)) if chain.links.len() == 3));

    script.start(&lost[..1]);
    script.world.sleep(5000);
    assert!(!script.world.is_up(lost[0]), "a node that sees its own write-off stops");
}

#[test]
fn a_node_that_still_answers_is_not_written_off() {
    let (mut script, shard, others) = fifteen();
    let refusal =
        script.order(others[0], Order::WriteOff { nodes: shard[..3].to_vec() }).unwrap_err();
    assert!(refusal.to_string().contains("still answers"), "{refusal}");
}

#[test]
fn a_cut_off_shard_reports_no_rotation_until_it_is_back() {
    let (mut script, shard, others) = fifteen();
    let (open, vote) = script.decision(shard[0]);
    let (later_open, _) = script.decision(shard[0]);
    script.insist(shard[0], open).unwrap();
    let (_, consent) = script.prepare_rotation(shard[0]);
    script.world.isolate(&shard);
    for request in [consent.clone(), script.reading(), later_open] {
        assert!(matches!(script.world.call(shard[0], request), Err(Failure::Unknown(_))));
    }
    assert!(script.world.call(shard[0], vote).is_ok(), "a vote on an older decision does not wait");
    assert_eq!(script.read(others[0]).0, 1);
    script.world.cuts.clear();
    script.execute(others[0], consent);
    assert!(script.world.ids().all(|id| script.read(id).0 == 2));
}

#[test]
fn a_cut_off_node_does_not_answer_from_its_own_old_ledger() {
    let (mut script, shard, others) = fifteen();
    script.world.sleep(1000);
    script.world.isolate(&others[..1]);
    script.rotate(shard[0]);
    let list = Request::Committees { key: None, after: None, limit: 9 };
    for request in [script.reading(), list] {
        let answer = script.world.call(others[0], request);
        assert!(matches!(answer, Err(Failure::Unknown(_))), "{answer:?}");
    }
    script.world.cuts.clear();
    assert_eq!(script.read(others[0]).0, 2);
}

#[test]
fn a_whole_shard_rolled_back_adopts_the_epoch_that_it_lost() {
    let (mut script, shard, _) = fifteen();
    let backups: Vec<_> =
        shard.iter().map(|id| script.world.machine(*id).disk.snapshot()).collect();
    script.rotate(shard[0]);
    script.cut_power(&shard);
    shard
        .iter()
        .zip(&backups)
        .for_each(|(id, backup)| script.world.machine(*id).disk.restore(backup));
    script.start(&shard);
    script.world.sleep(5000);
    assert!(matches!(script.read(shard[0]), (2, generation) if generation != 0));
    script.rotate(shard[0]);
}

#[test]
fn a_decision_whose_end_was_lost_is_interrupted_and_never_expires() {
    let (mut script, shard, _) = fifteen();
    let (open, vote) = script.decision(shard[0]);
    script.insist(shard[0], open.clone()).unwrap();
    script.world.sleep(1000);
    let backups: Vec<_> =
        shard.iter().map(|id| script.world.machine(*id).disk.snapshot()).collect();
    script.insist(shard[0], vote).unwrap();
    let (_, consent) = script.prepare_rotation(shard[0]);
    script.execute(shard[0], consent.clone());
    script.cut_power(&shard);
    shard
        .iter()
        .zip(&backups)
        .for_each(|(id, backup)| script.world.machine(*id).disk.restore(backup));
    script.world.sleep(130_000);
    script.start(&shard);
    assert_eq!(script.insist(shard[0], open), Err(Refusal::Interrupted));
    script.execute(shard[0], consent);
}

/// The shard starts again from nothing, and then one disk from its first life comes back.
#[test]
fn a_disk_from_before_a_loss_is_not_mistaken_for_part_of_the_new_log() {
    let mut scenario = Scenario::calm(7, 3, 1);
    scenario.tuning.checkpoint_bytes = 1;
    let mut script = Script::new(scenario);
    let shard = script.replicas(0);
    (0..5).for_each(|_| script.decide(shard[0]));
    script.world.sleep(1000);
    let first_life = script.world.machine(shard[1]).disk.snapshot();
    script.cut_power(&shard);
    shard.iter().for_each(|id| script.world.machine(*id).disk.wipe());
    script.start(&shard);
    script.rotate(shard[0]);
    script.world.sleep(5000);
    let (_, second_life) = script.read(shard[0]);
    assert_ne!(second_life, 0);

    script.cut_power(&shard[1..2]);
    script.world.machine(shard[1]).disk.restore(&first_life);
    script.start(&shard);
    (0..20).for_each(|_| script.decide(shard[0]));
    script.world.sleep(5000);
    assert!(script.world.metrics(shard[1]).is_some_and(|it| it.ready));
    script.cut_power(&shard[..1]);
    assert_eq!(script.read(shard[1]), (2, second_life));
    script.decide(shard[1]);
}

#[test]
fn retired_replicas_that_are_rolled_back_do_not_revive_their_shard() {
    let mut scenario = Scenario::calm(9, 3, 1);
    scenario.tuning.heal_after_ms = 2000;
    let mut script = Script::new(scenario);
    let old = script.replicas(0);
    let (others, backups) = (
        script.others(&old),
        Vec::from_iter(old.iter().map(|id| script.world.machine(*id).disk.snapshot())),
    );
    for id in &old {
        script.world.kill(*id);
        script.world.sleep(12_000);
    }
    assert!(script.replicas(others[0]).iter().all(|id| !old.contains(id)));
    script.rotate(others[0]);

    old.iter()
        .zip(&backups)
        .for_each(|(id, backup)| script.world.machine(*id).disk.restore(backup));
    script.world.isolate(&old);
    script.start(&old);
    script.world.sleep(5000);
    let read = script.reading();
    assert!(matches!(script.world.call(old[0], read), Err(Failure::Unknown(_))));
    script.world.cuts.clear();
    assert_eq!(script.read(old[0]), (2, 0));
    script.decide(old[0]);
}

#[test]
fn after_a_power_cut_every_shard_waits_for_a_missing_node_until_it_is_written_off() {
    for holds_the_committee in [false, true] {
        let (mut script, shard, others) = fifteen();
        let missing = if holds_the_committee { shard[1] } else { others[1] };
        let (open, _) = script.decision(others[0]);
        script.insist(others[0], open.clone()).unwrap();
        script.cut_power(&script.others(&[]));
        script.start(&script.others(&[missing]));
        script.world.sleep(8000);
        assert!(matches!(script.world.call(others[0], open.clone()), Err(Failure::Unknown(_))));
        script.order(others[0], Order::WriteOff { nodes: vec![missing] }).unwrap();
        script.insist(others[0], open).unwrap();
        script.decide(others[0]);
        script.rotate(others[0]);
    }
}

#[test]
fn a_shard_comes_back_though_only_a_removed_node_holds_the_move_that_stopped_it() {
    let mut script = Script::new(Scenario::calm(9, 3, 1));
    let (old, approved) = (script.replicas(0), script.approved(0));
    let others = script.others(&old);
    let (removed, ahead, behind) = (old[0], old[1], old[2]);
    let removal = Order::ChangeRoster { from_version: 0, put: Vec::new(), remove: vec![removed] };
    script.order(behind, removal).unwrap();
    // The shard goes joint with three newcomers, and nobody else hears of that.
    let hosts = |script: &Script| {
        Vec::from_iter(
            others.iter().copied().filter(|id| script.world.metrics(*id).unwrap().shards > 0),
        )
    };
    while hosts(&script).len() < 3 {
        assert!(script.world.now() < 60_000, "the shard never moved");
        script.world.sleep(1);
    }
    let newcomers = hosts(&script);
    script.world.isolate(&[removed, ahead, newcomers[0], newcomers[1], newcomers[2]]);
    script.world.sleep(3000);
    let gone = vec![ahead, newcomers[0], newcomers[1]];
    script.cut_power(&gone);
    script.world.cuts.clear();
    script.order(behind, Order::WriteOff { nodes: gone }).unwrap();
    script.world.sleep(5000);
    assert!(!script.fleet(behind).network.shards[0].lost);
    assert_eq!(script.certify(behind, &approved), Ok(quorate_protocol::reply::Outcome::Approved));
    script.rotate(behind);
}

#[test]
fn a_replica_that_only_a_lost_move_added_is_dropped() {
    let mut scenario = Scenario::calm(9, 3, 1);
    scenario.tuning.heal_after_ms = 1500;
    let mut script = Script::new(scenario);
    let old = script.replicas(0);
    let others = script.others(&old);
    script.world.kill(old[2]);
    let hosts = |script: &Script, id: NodeId| script.world.metrics(id).unwrap().shards > 0;
    let newcomer = loop {
        assert!(script.world.now() < 60_000, "the shard never moved");
        script.world.sleep(1);
        if let Some(id) = others.iter().find(|id| hosts(&script, **id)) {
            break *id;
        }
    };
    // The shard goes joint, and no majority of the fleet hears of that.
    script.world.isolate(&[old[0], old[1], newcomer]);
    script.world.sleep(3000);
    script.cut_power(&old);
    old.iter().for_each(|id| script.world.machine(*id).disk.wipe());
    script.world.cuts.clear();
    script.world.isolate(&[newcomer]);
    script.start(&old);
    script.world.sleep(10_000);
    script.world.cuts.clear();
    script.world.sleep(60_000);
    assert!(!hosts(&script, newcomer) && script.world.metrics(newcomer).unwrap().ready);
    script.decide(newcomer);
}

#[test]
fn signatures_that_a_submitter_adds_to_an_order_are_not_kept() {
    use quorate_protocol::{Endorsement, MAX_EXACT_NUMBER, fleet::SignedOrder};
    use quorate_sim::operator;
    use quorate_store::Disk;

    let mut script = Script::new(Scenario::calm(3, 3, 1));
    script.world.kill(2);
    script.world.sleep(10_000);
    let retention = Order::SetRetention { from_version: 0, retention_ms: None };
    for order in [retention, Order::WriteOff { nodes: vec![2] }] {
        let epoch_hash = script.world.charter.fleet_genesis().hash();
        let mut signed = SignedOrder::unsigned(order, epoch_hash, MAX_EXACT_NUMBER);
        let [member, stranger] =
            [0, 1].map(|it| Endorsement::new(operator(it).0, &signed.message()));
        let (wanted, unwanted) = (*member.signature.bare(), *stranger.signature.bare());
        signed.approvals = vec![stranger, member.clone(), member];
        let request = Request::Order(signed.clone().into());
        let reply = script.insist(0, request.clone()).unwrap();
        assert_eq!(script.insist(1, request), Ok(reply));
        script.world.sleep(1000);

        let disk = script.world.machine(1).disk.clone();
        let stored = Vec::from_iter(disk.files().into_iter().flat_map(|(path, size)| {
            let mut bytes = vec![0; size as usize];
            disk.open(&path).unwrap().read_at(0, &mut bytes).unwrap();
            bytes
        }));
        let is_stored = |signature: [u8; 64]| stored.windows(64).any(|it| it == signature);
        assert!(is_stored(wanted) && !is_stored(unwanted), "{:?}", signed.order);
    }
    let history = script.world.core(1).unwrap().roster_history().unwrap();
    assert_eq!(history.orders[0].approvals.len(), 1);
}
