//! A shard that has lost its disks comes back from the witnesses, however large and however ordered.

use crate::script::Script;
use quorate_crypto::SecretKey;
use quorate_protocol::fleet::{Order, SignedOrder};
use quorate_protocol::*;
use quorate_sim::{Scenario, operator};
use quorate_store::Disk;
use std::sync::Arc;

fn pending(script: &Script) -> Request {
    Request::Pending { topic: Topic::Committee(script.name), after: None, limit: 1 }
}

/// 170 such committees are 16 MiB of epochs, and an entry holds 15.
#[test]
fn a_shard_with_more_epochs_than_an_entry_holds_is_restored() {
    let mut script = Script::new(Scenario::calm(7, 3, 1));
    let shard = script.replicas(0);
    let key =
        |number: u16| SecretKey::from_seed(std::array::from_fn(|at| number.to_le_bytes()[at % 2]));
    let keys: Vec<_> = (0..1000).map(key).collect();
    let member = |(at, key): (usize, &SecretKey)| {
        Member::voter(format!("{at:063}").parse().unwrap(), key.public_key())
    };
    let config = Config::new(keys.iter().enumerate().map(member).collect(), 1);
    let names: Vec<Name> = (0..170).map(|at| format!("large{at}").parse().unwrap()).collect();
    for name in &names {
        let epoch = script.first_epoch(shard[0], *name, config.clone());
        script.insist(shard[0], Request::Found(Arc::new(Link::found(epoch, &keys)))).unwrap();
    }
    script.cut_power(&shard);
    shard.iter().for_each(|id| script.world.machine(*id).disk.wipe());
    script.start(&shard);
    // The first leader is lost with some of the pieces in the log.
    let has_pieces = |script: &mut Script, id| {
        let files = script.world.machine(id).disk.files();
        files.iter().any(|(path, size)| path.starts_with("log/") && *size > 4 << 20)
    };
    while !has_pieces(&mut script, shard[0]) {
        assert!(script.world.now() < 600_000, "nothing is being restored");
        script.world.sleep(1);
    }
    let leads = |id: &NodeId| script.world.metrics(*id).unwrap().leading > 0;
    script.restart(&[shard.iter().copied().find(leads).unwrap()]);

    for name in names {
        let pending = Request::Pending { topic: Topic::Committee(name), after: None, limit: 1 };
        script.insist(shard[0], pending).unwrap();
    }
    script.decide(shard[0]);
}

/// Two operators order the same rebuild, onto sets of nodes that overlap. The second order enters
/// at a node that has not heard of the first, at any stage of the first one's founding.
#[test]
fn two_rebuild_orders_for_one_lineage_leave_a_shard_that_serves() {
    for seed in 0..60 {
        let mut script = Script::seeded(Scenario::calm(15, 5, 3), seed);
        let shard = script.replicas(0);
        let others = script.others(&shard);
        script.cut_power(&shard);
        script.order(others[0], Order::WriteOff { nodes: shard.clone() }).unwrap();
        script.world.sleep(3000);
        let mut orders = [(others[0], &others[..5]), (others[9], &others[2..7])];
        orders.rotate_left(seed as usize % 2);
        for (node, replicas) in orders {
            let (shard, replicas) = (script.name.shard(3), replicas.to_vec());
            let mut signed = SignedOrder::unsigned(
                Order::Rebuild { shard, lineage: 1, replicas },
                script.world.charter.fleet_genesis().hash(),
                MAX_EXACT_NUMBER,
            );
            signed.approvals.push(Endorsement::new(operator(0).0, &signed.message()));
            script.world.submit(node, 0, Request::Order(Arc::new(signed)));
        }
        // An order that is accepted waits with its paused node, while the other takes effect.
        if seed >= 20 {
            let late = orders[1].0;
            script.world.sleep(seed % 4 * 2);
            script.world.machine(late).paused_until = script.world.now() + 500 + (seed - 20) * 5;
        }
        script.world.sleep(10_000);
        let answer = script.world.call(others[4], pending(&script));
        assert!(answer.is_ok(), "seed {seed}: {answer:?}");
        script.rotate(others[4]);
    }
}

/// Each disk comes back from another moment, and no ledger is as new as the best log.
#[test]
fn a_chain_that_the_whole_fleet_has_lost_the_end_of_is_read_and_goes_on() {
    let mut scenario = Scenario::calm(3, 3, 1);
    scenario.tuning.checkpoint_ms = 300;
    let (mut script, all) = (Script::new(scenario), [0, 1, 2]);
    let (first, ledgers) = (script.epoch.clone(), all.map(|id| ledger_files(&mut script, id)));
    script.rotate(0);
    let archived = script.approved(0);
    script.world.sleep(5000);
    restart_with(&mut script, ledgers);

    assert_eq!(script.outcome(0, &archived), Err(Refusal::Interrupted));
    script.epoch = first;
    script.rotate(0);
    let chain = Request::Chain { committee: script.name, from: 1, limit: 10, times: false };
    assert!(matches!(script.insist(0, chain), Ok(Reply::Chain(it)) if it.links.len() == 2));
}

/// The same, but the ledgers are from before its founding. It is gone, and can be founded again.
#[test]
fn a_committee_whose_founding_the_whole_fleet_has_lost_is_not_left_without_a_chain() {
    let mut script = Script::new(Scenario::calm(3, 3, 2));
    let ledgers = [0, 1, 2].map(|id| ledger_files(&mut script, id));
    script.turn_to(1 - Name::fleet().shard(2));
    let name = script.name;
    script.decide(0);
    script.world.sleep(5000);
    restart_with(&mut script, ledgers);
    script.world.sleep(10_000);

    assert_eq!(script.insist(0, script.reading()), Err(Refusal::NoSuchCommittee));
    script.turn_to(1 - Name::fleet().shard(2));
    script.rotate(0);
    let chain = Request::Chain { committee: name, from: 1, limit: 10, times: false };
    assert!(matches!(script.insist(0, chain), Ok(Reply::Chain(it)) if it.links.len() == 2));
}

fn restart_with(script: &mut Script, ledgers: [Vec<(String, Vec<u8>)>; 3]) {
    let all = [0, 1, 2];
    script.cut_power(&all);
    for (id, old) in (0..).zip(ledgers) {
        let disk = script.world.machine(id).disk.clone();
        ledger_files(script, id).iter().for_each(|(path, _)| disk.remove(path).unwrap());
        old.iter().for_each(|(path, bytes)| disk.create(path).unwrap().write_at(0, bytes).unwrap());
    }
    script.start(&all);
}

fn ledger_files(script: &mut Script, id: NodeId) -> Vec<(String, Vec<u8>)> {
    let disk = &script.world.machine(id).disk;
    let read = |(path, size): (String, u64)| {
        let mut bytes = vec![0; size as usize];
        disk.open(&path).unwrap().read_at(0, &mut bytes).unwrap();
        (path, bytes)
    };
    disk.files().into_iter().filter(|(path, _)| path.starts_with("witness/")).map(read).collect()
}
