//! Shards lease their expiries ahead, and at the same moments. All times are simulated.

use super::shard_of_fifteen;
use crate::items::{DAY_MS, FIVE, Item, outcome_of};
use crate::script::Script;
use quorate_protocol::Choice::{Approve, Withdraw};
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::Scenario;
use rand::Rng;

const SHARDS: u32 = 12;

/// A fleet of three levels. Some of its nodes have no replica.
fn large_fleet() -> Script {
    Script::new(Scenario::calm(100, 3, SHARDS))
}

/// Has each shard expire a decision in every second, each at its own time. Returns them in order, with those times.
fn open_for_expiry(script: &mut Script, seconds: u64) -> Vec<(u64, Item)> {
    let (first_at, mut items) = (script.world.now() + 20_000, Vec::new());
    for shard in 0..SHARDS {
        script.turn_to(shard);
        for second in 0..seconds {
            let at = first_at + 1000 * second + u64::from(1000 * shard / SHARDS);
            items.push((at, script.open(0, at - script.world.now())));
        }
    }
    items.sort_by_key(|it| it.0);
    script.world.sleep(first_at - script.world.now());
    items
}

/// How often the median node with no replica syncs in that time.
fn syncs_in(script: &mut Script, span_ms: u64) -> u64 {
    syncs_during(script, |it| it.world.sleep(span_ms))
}

fn syncs_during(script: &mut Script, work: impl FnOnce(&mut Script)) -> u64 {
    let is_idle = |id: &NodeId| script.world.metrics(*id).unwrap().shards == 0;
    let idle = Vec::from_iter(script.world.ids().filter(is_idle));
    let synced = |script: &Script, id| script.world.core(id).unwrap().witness().store().durable();
    let before = Vec::from_iter(idle.iter().map(|id| synced(script, *id)));
    work(script);
    let since = |(id, before): (&NodeId, u64)| synced(script, *id) - before;
    let mut syncs = Vec::from_iter(idle.iter().zip(before).map(since));
    syncs.sort_unstable();
    syncs[syncs.len() / 2]
}

/// Z80. A leader's wrong clock must not give its shard moments of its own.
#[test]
fn a_witness_syncs_under_twice_a_second_for_all_expiries_and_never_for_an_idle_shard() {
    let mut script = large_fleet();
    let leader = script.replicas(0)[0];
    script.skew(&[leader], 400);
    open_for_expiry(&mut script, 12);
    let syncs = syncs_in(&mut script, 12_000);
    println!("{syncs} syncs for {} expiries", 12 * SHARDS);
    assert!(syncs <= 20);
    // The hashes of those outcomes are recorded within a minute.
    script.open(0, DAY_MS);
    script.world.sleep(70_000);
    assert_eq!(syncs_in(&mut script, 10_000), 0);
}

/// Each rotation makes every node sync, which is also why a storm of them holds up other writes (Z83).
#[test]
#[should_panic(expected = "open bug Z80: ")]
fn a_witness_does_not_sync_for_every_rotation() {
    const ROTATIONS: u64 = 10;
    let mut script = large_fleet();
    let syncs = syncs_during(&mut script, |it| (0..ROTATIONS).for_each(|_| _ = it.rotate(0)));
    assert!(syncs < ROTATIONS, "open bug Z80: {syncs} syncs for {ROTATIONS} rotations");
}

#[test]
fn an_expiry_waits_for_no_witness() {
    let mut script = large_fleet();
    let items = open_for_expiry(&mut script, 3);
    for (at, item) in items {
        script.world.sleep((at + 10).saturating_sub(script.world.now()));
        let began = script.world.now();
        assert_eq!(script.outcome(0, &item), Ok(Outcome::Expired));
        assert!(script.world.now() < began + 30, "it took {} ms", script.world.now() - began);
    }
}

/// Whenever it comes, since some of these come while a lease is being gathered.
#[test]
fn no_withdrawal_or_rotation_waits_for_a_lease() {
    let mut script = large_fleet();
    let slowest = |script: &mut Script| {
        let waits = (0..30).map(|nth| {
            script.epoch = script.view(0).epoch;
            let request = match nth % 2 {
                0 => script.open(0, DAY_MS).vote(Withdraw),
                _ => script.propose(0, |_| ()).vote(Approve),
            };
            script.world.sleep(70);
            let began = script.world.now();
            script.send(0, request).unwrap();
            script.world.now() - began
        });
        waits.max().unwrap()
    };
    let alone_ms = slowest(&mut script);
    script.epoch = script.view(0).epoch;
    (1..60).for_each(|nth| _ = script.open(0, 200 * nth));
    let beside_ms = slowest(&mut script);
    assert!(beside_ms <= alone_ms + 40, "{beside_ms} ms, and {alone_ms} with no lease");
}

/// The shard is copied at some time, and may be cut off at another. The copy comes back with clocks that are behind.
#[test]
fn no_expiry_that_was_shown_is_approved_after_a_rollback() {
    let mut shown = 0;
    for seed in 0..24 {
        let (mut script, shard) = shard_of_fifteen(seed);
        let items = Vec::from_iter((0..8).map(|nth| script.open(shard[0], 1500 + 300 * nth)));
        let [copy_at, cut_at] = [(); 2].map(|()| script.world.rng.random_range(0..40));
        let mut backups = Vec::new();
        for step in 0..40 {
            if step == copy_at {
                backups = script.back_up(&shard);
            }
            if step == cut_at && seed % 3 > 0 {
                script.world.isolate(&shard);
            }
            script.world.sleep(100);
        }
        let is_shown = |it: &&Item| {
            script.world.call(shard[0], it.reading()).map(outcome_of) == Ok(Outcome::Expired)
        };
        let expired = Vec::from_iter(items.iter().take_while(is_shown));
        script.cut_power(&shard);
        script.world.drop_frames();
        script.world.cuts.clear();
        script.skew(&shard, -25_000);
        script.restore(&backups);
        for item in &expired {
            let outcome = script.send(shard[0], item.vote(Approve));
            assert_ne!(outcome, Ok(Outcome::Approved), "seed {seed}");
        }
        shown += expired.len();
    }
    assert!(shown > 60, "only {shown} expiries were shown");
}

/// E44. A minority of the clocks is ahead, and the others are behind once the power is back.
#[test]
fn a_restart_ends_no_decision_over_a_second_early_whenever_it_comes() {
    for wait_ms in (1000..1750).step_by(50) {
        let mut script = Script::new(Scenario::calm(5, 5, 1));
        let shard = script.replicas(0);
        script.skew(&shard[..2], 5000);
        let cut_at = script.world.now() + wait_ms;
        let lives = [500, wait_ms - 100, wait_ms + 100, wait_ms + 1020];
        let [.., item] = lives.map(|it| script.open(0, cut_at - wait_ms + it - script.world.now()));
        script.world.sleep(cut_at - script.world.now());
        script.cut_power(&FIVE);
        script.skew(&FIVE, -8000);
        script.start(&FIVE);
        assert_eq!(script.send(0, item.vote(Approve)), Ok(Outcome::Approved), "at {wait_ms} ms");
    }
}

/// An approval within a lease waits for the first mark of its term.
#[test]
fn a_new_leader_takes_no_lease_that_would_make_approvals_wait_for_the_fleet() {
    let (mut script, shard) = shard_of_fifteen(1);
    script.world.isolate(&shard);
    script.cut_power(&shard[..1]);
    let item = script.open(shard[1], 600);
    script.world.sleep(300);
    assert_eq!(
        script.world.call(shard[1], item.vote(Approve)).map(outcome_of),
        Ok(Outcome::Approved)
    );
}

/// Y288. That record is what a copy of the fleet from before the expiry lacks.
#[test]
fn a_record_follows_an_expiry_although_its_leader_crashes_at_once() {
    for life_ms in (5000..5750).step_by(150) {
        let mut script = Script::new(Scenario::calm(3, 3, 1));
        let shard = script.replicas(0);
        // A term takes leases only once it has a record.
        let drill = script.propose(shard[0], |_| {});
        script.execute(shard[0], drill.vote(Approve));
        let item = script.open(shard[0], life_ms);
        script.world.sleep(life_ms - 100);
        while script.outcome(shard[0], &item) == Ok(Outcome::Open) {
            script.world.sleep(5);
        }
        // Only a leader knows at once what is witnessed.
        let length = |it: &Script| {
            let cores = it.world.ids().filter_map(|id| it.world.core(id));
            cores.map(|it| it.witness().witnessed(0).head().length).max()
        };
        let before = length(&script);
        script.world.kill(shard[0]);
        script.world.sleep(5000);
        assert!(length(&script) > before, "after a life of {life_ms} ms");
    }
}
