//! Rotations that are witnessed first, and activated afterwards.

use crate::script::Script;
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;

const SLOW_SYNC_MS: u64 = 200;
const CONSENT: u64 = 1 << 50;

fn sealing(nodes: u32, seed: u64) -> (Script, Vec<NodeId>) {
    let mut scenario = Scenario::calm(nodes, 3, 1);
    scenario.tuning.always_seals = true;
    let mut script = Script::seeded(scenario, seed);
    let shard = script.replicas(0);
    (script, shard)
}

fn slow_witnesses(script: &mut Script, nodes: &[NodeId], sync_ms: u64) {
    for &node in nodes {
        script.world.machine(node).slow_lanes_ms.insert(Lane::Witness, sync_ms);
    }
}

fn epoch_in(answer: &Answer) -> Option<EpochNumber> {
    match answer.as_ref().ok()? {
        Reply::Committee(view) => Some(view.epoch.number()),
        Reply::Committees(page) => page.epochs.iter().map(|it| it.number()).max(),
        Reply::Opened(opened) => Some(opened.tally.epoch),
        Reply::Proposal(view) => Some(view.proposal.body.next.number()),
        _ => None,
    }
}

/// The longest wait of the reads that come every 10 ms across a rotation, and the wait of its last vote.
fn waits_across_a_rotation(reads_before: usize) -> (u64, u64) {
    let mut script = Script::new(Scenario::calm(9, 3, 1));
    let leader = script.replicas(0)[0];
    let (_, consent) = script.prepare_rotation(leader);
    script.world.sleep(5000);
    let all = script.others(&[]);
    slow_witnesses(&mut script, &all, SLOW_SYNC_MS);
    (0..reads_before).for_each(|_| _ = script.read(leader));
    let began = script.world.now();
    script.world.submit(leader, CONSENT, consent);
    for after_ms in (10..1500).step_by(10) {
        script.world.submit_after(after_ms, leader, after_ms, script.reading());
    }
    let mut waits = BTreeMap::new();
    while waits.len() < 150 {
        for (ticket, answer) in script.world.advance(began + 10_000) {
            assert!(ticket != CONSENT || epoch_in(&answer) == Some(2), "{answer:?}");
            waits.insert(ticket, script.world.now() - began - ticket % CONSENT);
        }
    }
    let own = waits.remove(&CONSENT).unwrap();
    (waits.into_values().max().unwrap(), own)
}

#[test]
fn the_bystanders_of_a_busy_shard_wait_for_no_sync_and_an_idle_one_seals_nothing() {
    let ((busy, sealed), (idle, unsealed)) =
        (waits_across_a_rotation(40), waits_across_a_rotation(0));
    println!("reads wait {busy} ms and {idle} ms, and the rotation {sealed} ms and {unsealed} ms");
    assert!(busy < SLOW_SYNC_MS / 10 && idle > 3 * SLOW_SYNC_MS / 2);
    assert!(sealed > 2 * SLOW_SYNC_MS && sealed < unsealed + SLOW_SYNC_MS / 10);
}

/// The followers' witnesses are slow, so the fleet has the link long before the shard may activate it.
#[test]
fn a_fallback_read_does_not_show_a_seal() {
    let (mut script, shard) = sealing(9, 1);
    let (_, consent) = script.prepare_rotation(shard[0]);
    let (open, _) = script.decision(shard[0]);
    slow_witnesses(&mut script, &shard[1..], 8000);
    script.world.submit(shard[0], CONSENT, consent);
    script.world.sleep(200);
    script.world.isolate(&shard);
    let outsider = script.others(&shard)[0];
    assert_eq!(script.read(outsider).0, 1);
    assert_eq!(epoch_in(&script.world.call(shard[0], open)), Some(1));
}

/// Every holder of the mark restarts in turn, and then the shard dies.
#[test]
fn the_mark_outlasts_the_restart_of_all_who_had_it() {
    let (mut script, shard) = sealing(7, 1);
    script.rotate(shard[0]);
    let outsiders = script.others(&shard);
    for &node in &outsiders {
        script.restart(&[node]);
        script.await_that("it was ready", |it| it.world.metrics(node).unwrap().ready);
    }
    script.cut_power(&shard);
    assert_eq!(script.read(outsiders[0]).0, 2);
}

/// The leader is cut off with an open under the old epoch in its log, and the disks are copied. Its successor
/// reports that open under the new epoch, and the copies are put back.
#[test]
fn an_open_in_a_lost_tail_does_not_come_back_under_the_epoch_before_a_seal() {
    let (mut script, shard) = sealing(9, 1);
    let member = quorate_sim::operator(1);
    let next = Config { max_life_ms: 600_000, ..Config::new(vec![member.1], 1) };
    let (open, _) = script.decision(shard[0]);
    let Request::Open(signed) = &open else { unreachable!() };
    let next = script.epoch.successor(next).unwrap().into();
    let proposal = Proposal { next, proposer: member.0.public_key(), terms: signed.body.terms };
    let vote =
        Vote::sign(Subject::Proposal, &script.epoch, proposal.id(), Choice::Approve, member.0);
    script.insist(shard[0], Request::Propose(Box::new(proposal.sign(member.0)))).unwrap();
    slow_witnesses(&mut script, &shard[1..], 1000);
    script.world.submit(shard[0], CONSENT, Request::Vote(vote));
    script.world.sleep(200);
    script.send_to_be_logged(shard[0], std::slice::from_ref(&open), 10);
    script.world.isolate(&shard[..1]);
    script.world.sleep(20);
    let copies = script.back_up(&shard);
    script.cut_power(&shard[..1]);
    script.world.cuts.clear();
    slow_witnesses(&mut script, &shard, 0);
    assert_eq!(epoch_in(&script.insist(shard[1], open.clone()).map_err(Into::into)), Some(2));

    script.world.drop_frames();
    script.restore(&copies);
    assert_eq!(script.insist(shard[0], open), Err(Refusal::Interrupted));
}

/// Each seed strikes at another moment of a rotation, while all nodes are asked for the epoch all the time.
#[test]
fn no_answer_goes_back_whenever_a_fault_meets_a_seal() {
    for seed in 0..150 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (mut script, shard) = sealing(*[5, 7, 9].choose(rng).unwrap(), seed);
        let (all, (_, consent)) = (script.others(&[]), script.prepare_rotation(shard[0]));
        for &node in &all {
            slow_witnesses(&mut script, &[node], *[0, 0, 3, 10].choose(rng).unwrap());
        }
        script.world.submit(shard[0], CONSENT, consent);
        let (mut shown, mut floors) = (1, BTreeMap::from([(CONSENT, 2)]));
        let strikes_at = rng.random_range(0..40);
        for step in 0..160 {
            if step == strikes_at {
                strike(&mut script, &shard, rng);
            } else if step == 110 {
                script.world.cuts.clear();
                all.iter().for_each(|it| {
                    _ = script.world.is_up(*it) || {
                        script.start(&[*it]);
                        true
                    }
                });
            }
            let list = Request::Committees { key: None, after: None, limit: 9 };
            for (nth, request) in (0..).zip([list, script.reading()]) {
                floors.insert(CONSENT + 1 + 2 * step + nth, shown);
                script.world.submit(
                    *all.choose(rng).unwrap(),
                    CONSENT + 1 + 2 * step + nth,
                    request,
                );
            }
            let until = script.world.now() + if step < 60 { 1 } else { 50 };
            while script.world.now() < until {
                for (ticket, answer) in script.world.advance(until) {
                    let Some(epoch) = epoch_in(&answer) else { continue };
                    assert!(
                        epoch >= floors[&ticket],
                        "seed {seed}: an answer went back to {epoch}"
                    );
                    shown = shown.max(epoch);
                }
            }
        }
        assert!(script.read(shard[0]).0 >= shown, "seed {seed}: the shard went back");
    }
}

fn strike(script: &mut Script, shard: &[NodeId], rng: &mut SmallRng) {
    let all = script.others(&[]);
    let most = (all.len() - 1) / 2;
    let some = Vec::from_iter(all.choose_multiple(rng, most).copied());
    match rng.random_range(0..7) {
        0 => script.cut_power(&shard[..1]),
        1 => script.cut_power(&shard[..most.min(3)]),
        2 => script.world.isolate(&shard[..most.min(3)]),
        3 => script.world.isolate(&shard[..1]),
        4 => script.world.isolate(&some),
        5 => script.restart(&some),
        _ => script.restart(&all),
    }
}
