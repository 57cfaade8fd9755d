//! A segment that is lost with its twin takes its checksums along, so its lender must be shown to have the same log.

use crate::moves::{Step, await_step};
use crate::script::Script;
use quorate_protocol::NodeId;
use quorate_protocol::fleet::Order;
use quorate_protocol::reply::Outcome;
use quorate_sim::{Lane, Scenario};
use quorate_store::{Disk, Options, SimDisk, Store};
use std::sync::Arc;

fn with_a_segment_for_each_batch() -> Script {
    let mut scenario = Scenario::calm(5, 5, 1);
    scenario.tuning.segment_bytes = 1;
    Script::new(scenario)
}

fn remove(script: &mut Script, node: NodeId, paths: &[String]) {
    let disk = &script.world.machine(node).disk;
    paths.iter().for_each(|path| disk.remove(path).unwrap());
    disk.sync_dir("log").unwrap();
}

fn remove_with_twins(script: &mut Script, node: NodeId, paths: &[String]) {
    let twins = paths.iter().map(|path| path.replace(".log", ".twin"));
    remove(script, node, &Vec::from_iter(twins.chain(paths.to_vec())));
}

fn entries(script: &mut Script, node: NodeId) -> Vec<bytes::Bytes> {
    let copy = SimDisk::new(0);
    copy.restore(&script.world.machine(node).disk.snapshot());
    let (store, _) = Store::open(Arc::new(copy), "log", Options::default()).unwrap();
    (1..=store.last_index(0)).map(|index| store.entry(0, index).unwrap()).collect()
}

fn sealed_segments(script: &mut Script, node: NodeId) -> Vec<String> {
    let paths = script.world.machine(node).disk.files().into_iter().map(|(path, _)| path);
    let mut all = Vec::from_iter(paths.filter(|it| it.starts_with("log/") && it.ends_with(".log")));
    all.pop();
    all
}

/// The holder loses the end of one term, and keeps all of the next. Only the old leader has that end,
/// and it has nothing of the next term. Two more disks are wiped, and one replica was away throughout.
#[test]
fn an_old_leader_lends_the_end_of_its_term() {
    lose_the_end_of_a_term(false);
}

/// It also loses its vote. What is left of its claims is then of a later term, and does not reach the last entry.
#[test]
fn an_old_leader_lends_an_end_that_the_holder_had_only_accepted() {
    lose_the_end_of_a_term(true);
}

fn lose_the_end_of_a_term(is_unclaimed: bool) {
    let mut script = with_a_segment_for_each_batch();
    let nodes = script.replicas(0);
    let (leader, absent, holder) = (nodes[0], nodes[1], nodes[2]);
    script.world.kill(absent);
    script.approved(holder);
    script.world.sleep(1000);
    let kept = sealed_segments(&mut script, holder);
    let early = script.approved(holder);
    script.world.sleep(1000);
    if is_unclaimed {
        let (_, founding) = script.founding("last");
        script.world.cuts.extend(nodes.iter().map(|id| (*id, leader)));
        script.world.submit(leader, 0, founding);
        script.world.sleep(50);
    }
    let mut lost = sealed_segments(&mut script, holder).split_off(kept.len());
    script.world.kill(leader);
    script.world.cuts.clear();
    let last_index = |script: &Script| script.world.replica(holder, 0).unwrap().last_index();
    let end = last_index(&script);
    while is_unclaimed && last_index(&script) == end {
        lost = sealed_segments(&mut script, holder).split_off(kept.len());
        script.world.sleep(1);
    }
    let late = script.approved(holder);

    script.cut_power(&nodes[2..]);
    script.wipe_disks(&nodes[3..]);
    script.world.drop_frames();
    remove_with_twins(&mut script, holder, &lost);
    script.start(&nodes);
    script.world.sleep(20_000);
    assert_eq!(script.world.metrics(holder).unwrap().health.damaged, 0);
    for item in [early, late] {
        assert_eq!(script.outcome(holder, &item), Ok(Outcome::Approved));
    }
}

/// The holder loses segments in which a term both began and ended, so none of its entries names that
/// term. Only the leader of that term has them, and it has nothing of the next.
#[test]
fn an_old_leader_lends_all_of_its_term_by_the_checksums_in_the_twins() {
    lose_a_whole_term(remove);
}

#[test]
fn an_old_leader_lends_all_of_its_term_by_what_the_holder_had_claimed() {
    lose_a_whole_term(remove_with_twins);
}

fn lose_a_whole_term(remove: fn(&mut Script, NodeId, &[String])) {
    let mut script = with_a_segment_for_each_batch();
    let first = script.replicas(0)[0];
    script.approved(first);
    script.world.sleep(1000);
    let kept =
        Vec::from_iter(script.world.ids().map(|node| sealed_segments(&mut script, node).len()));
    script.world.kill(first);
    let asked = script.others(&[first])[0];
    let early = script.approved(asked);
    script.world.sleep(1000);
    let second = script.world.core(asked).unwrap().replicas().next().unwrap().1.leader().unwrap();
    let rest = script.others(&[first, second]);
    let holder = rest[0];
    let lost = sealed_segments(&mut script, holder).split_off(kept[holder as usize]);
    script.world.kill(second);
    let late = script.approved(holder);

    script.cut_power(&rest);
    script.wipe_disks(&rest[1..]);
    script.world.drop_frames();
    remove(&mut script, holder, &lost);
    script.start(&script.others(&[]));
    script.world.sleep(20_000);
    assert_eq!(script.world.metrics(holder).unwrap().health.damaged, 0);
    for item in [early, late] {
        assert_eq!(script.outcome(holder, &item), Ok(Outcome::Approved));
    }
}

/// The holder loses a whole term. The leader before that term has other entries in its place.
#[test]
fn a_deposed_leader_lends_nothing_in_place_of_a_lost_term() {
    let mut script = with_a_segment_for_each_batch();
    let nodes = script.replicas(0);
    let deposed = nodes[0];
    let opens = [(); 20].map(|()| script.decision(deposed).0);
    script.world.sleep(1000);
    let kept =
        Vec::from_iter(script.world.ids().map(|node| sealed_segments(&mut script, node).len()));
    script.send_to_be_logged(deposed, &opens, 10);
    script.world.isolate(&[deposed]);
    script.world.sleep(200);
    script.world.kill(deposed);
    script.read(nodes[1]);
    script.world.sleep(1000);
    let second =
        script.world.core(nodes[1]).unwrap().replicas().next().unwrap().1.leader().unwrap();
    let holder = script.others(&[deposed, second])[0];
    let lost = sealed_segments(&mut script, holder).split_off(kept[holder as usize]);
    assert!(entries(&mut script, deposed).len() >= entries(&mut script, holder).len());
    script.world.kill(second);
    script.approved(holder);

    script.cut_power(&script.others(&[deposed, second]));
    script.world.drop_frames();
    script.world.cuts.clear();
    let written = entries(&mut script, holder);
    remove_with_twins(&mut script, holder, &lost);
    script.start(&[holder, deposed]);
    script.world.sleep(5000);
    assert_ne!(script.world.metrics(holder).unwrap().health.damaged, 0, "it took other entries");
    script.start(&nodes);
    script.world.sleep(20_000);
    assert!(entries(&mut script, holder).starts_with(&written));
}

/// The newcomers are empty and stuck. The only log that could be better cannot be opened.
#[test]
fn a_shard_is_not_called_lost_while_a_survivor_is_closed_for_repair() {
    let mut scenario = Scenario::calm(11, 3, 1);
    scenario.tuning.segment_bytes = 1;
    let mut script = Script::new(scenario);
    let old = script.replicas(0);
    let (asked, dead) = (*script.others(&old).last().unwrap(), old[1..].to_vec());
    let removal = Order::ChangeRoster { from_version: 0, put: Vec::new(), remove: dead.clone() };
    script.order(old[0], removal).unwrap();
    let mut new = await_step(&mut script, &old, Step::Entered);
    new.retain(|id| *id != old[0]);
    for id in script.others(&[asked]) {
        script.world.machine(id).slow_lanes_ms.insert(Lane::Witness, 60_000);
    }
    script.world.sleep(2000);
    script.cut_power(&script.others(&[]));
    script.world.machines.iter_mut().for_each(|it| it.slow_lanes_ms.clear());
    script.wipe_disks(&new);
    let sealed = sealed_segments(&mut script, old[0]);
    remove_with_twins(&mut script, old[0], &sealed[sealed.len() - 4..]);
    script.start(&script.others(&dead));
    script.world.sleep(10_000);
    script.order(asked, Order::WriteOff { nodes: dead }).unwrap();
    script.world.sleep(3000);
    assert_eq!(script.world.metrics(old[0]).unwrap().shards, 0);
    assert!(!script.fleet(asked).network.shards[0].lost);
}
