//! Forged votes get into the log while leaders change and followers lag. A replica that skipped a
//! signature would count a forgery and diverge.

use crate::items::FIVE;
use crate::script::{Script, signer};
use crate::zones::seeds;
use quorate_crypto::{Hash, SecretKey};
use quorate_protocol::*;
use quorate_sim::Scenario;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

#[test]
fn no_replica_counts_a_forged_vote_whoever_leads() {
    seeds("FORGERY_SEEDS", 12).for_each(|seed| forge_under_faults(seed, fleet::LEVEL));
}

/// There a vote counts unchecked, until an audit strikes it.
#[test]
fn nor_does_any_at_level_6() {
    seeds("FORGERY_SEEDS", 12).for_each(|seed| forge_under_faults(seed, 6));
}

fn forge_under_faults(seed: u64, first_level: fleet::Level) {
    println!("seed {seed}");
    let rng = &mut SmallRng::seed_from_u64(seed);
    let retention_ms = rng.random_bool(0.5).then_some(1000);
    let mut scenario = Scenario { retention_ms, first_level, ..Scenario::calm(5, 5, 1) };
    scenario.tuning.checkpoint_ms = *[300, 2000, 30_000].choose(rng).unwrap();
    let mut script = Script::seeded(scenario, seed);
    FIVE.into_iter().for_each(|id| script.world.machine(id).admits_forgeries = true);
    for _ in 0..8 {
        let (_, consent) = script.prepare_rotation(0);
        let Request::Vote(vote) = &consent else { unreachable!() };
        let forged = Request::Vote(Vote { signature: vote.signature.forged(), ..vote.clone() });
        for _ in 0..3 {
            forge_under_a_fault(&mut script, rng, &forged);
            assert_eq!(script.read(0).0, script.epoch.number());
        }
        script.execute(0, consent);
    }
    // Replicas compare their states at a checkpoint.
    for _ in 0..2 {
        script.decide(0);
        script.world.sleep(35_000);
    }
    assert_none_stopped(&mut script);
    let read = Request::Chain { committee: script.name, from: 1, limit: 100, times: false };
    let Ok(Reply::Chain(chain)) = script.insist(0, read) else { panic!("no chain") };
    assert_eq!(chain.verify_any_genesis(&script.world.charter.trust()), Ok(script.epoch));
}

fn forge_under_a_fault(script: &mut Script, rng: &mut SmallRng, forged: &Request) {
    let shard = script.replicas(0);
    // Half the time the leader is among them, and logs the forgery in a tail that is overwritten.
    let away = &shard[rng.random_range(0..2)..][..rng.random_range(0..3)];
    script.send_to_be_logged(shard[0], std::slice::from_ref(forged), 0);
    script.world.isolate(away);
    if rng.random_bool(0.7) {
        assert_eq!(script.insist(shard[4], forged.clone()), Err(Refusal::BadSignature));
        for _ in 0..rng.random_range(0..3) {
            script.world.sleep(*[0, 3000].choose(rng).unwrap());
            script.decide(shard[4]);
        }
    }
    script.world.sleep(rng.random_range(0..20));
    script.world.cuts.clear();
    script.world.sleep(*[0, 5, 50, 1000].choose(rng).unwrap());
    assert_none_stopped(script);
    match rng.random_range(0..5) {
        0 => script.restart(&FIVE),
        1 => script.restart(away),
        2 | 3 => {
            let leader = script.replicas(shard[4])[0];
            script.restart(&[leader]);
        }
        _ => {}
    }
    script.decide(shard[4]);
    script.world.sleep(2000);
    assert_none_stopped(script);
}

fn assert_none_stopped(script: &mut Script) {
    for id in FIVE {
        let stopped = &script.world.machine(id).stopped;
        assert!(stopped.is_none(), "node {id} stopped: {stopped:?}");
    }
}

/// Each follower holds that entry back while it checks the signatures.
#[test]
fn every_replica_applies_a_large_enactment_and_what_follows_it() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let (Request::Propose(small), _) = script.prepare_rotation(0) else { unreachable!() };
    let key = |nth: u32| SecretKey::from_seed(Hash::of(&nth.to_be_bytes()).0);
    let new = Vec::from_iter((0..300).map(key));
    let mut config = script.epoch.config().clone();
    config.members.extend(
        new.iter()
            .enumerate()
            .map(|(nth, key)| Member::voter(format!("n{nth}").parse().unwrap(), key.public_key())),
    );
    let next = script.epoch.successor(Config::new(config.members, 1)).unwrap().into();
    let old = signer(&script.epoch);
    let whole = Approved::by(Proposal { next, ..small.body }.sign(old), new.iter().chain([old]));
    script.execute(0, Request::Enact(whole.into()));
    for _ in 0..2 {
        script.decide(0);
        script.world.sleep(35_000);
        assert_none_stopped(&mut script);
        let leader = script.replicas(0)[0];
        script.restart(&[leader]);
        assert_eq!(script.read(0).0, 2);
    }
}
