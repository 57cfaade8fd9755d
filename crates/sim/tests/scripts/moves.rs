//! A power cut at each moment of a move, and what the move then meets.

use crate::items::{DAY_MS, Item};
use crate::refills::with_history;
use crate::script::Script;
use quorate_protocol::fleet::Order;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario};
use quorate_store::SimImage;

#[derive(Clone, Copy)]
enum Loss {
    None,
    Wiped,
    RolledBack,
    WrittenOff,
}

/// The order removes two replicas of three, so the roster and the voters both change.
fn cut_power_during_a_move(after_ms: u64, loss: Loss) {
    let mut scenario = Scenario::calm(7, 3, 1);
    scenario.tuning.checkpoint_ms = 1000;
    let mut script = Script::seeded(scenario, after_ms);
    let (old, all) = (script.replicas(0), script.others(&[]));
    let victim = all[(after_ms / 10) as usize % all.len()];
    let old_disk = script.back_up(&[victim]);
    let (approved, open) = (script.approved(0), script.open(0, DAY_MS));
    script.world.sleep(1500);
    let remove = old[1..].to_vec();
    let asked = script.others(&[old[1], old[2], victim])[0];
    script.order(asked, Order::ChangeRoster { from_version: 0, put: Vec::new(), remove }).unwrap();
    script.world.sleep(after_ms);
    script.rotate(asked);
    script.cut_power(&all);
    match loss {
        Loss::None | Loss::WrittenOff => {}
        Loss::Wiped => script.wipe_disks(&[victim]),
        Loss::RolledBack => script.restore(&old_disk),
    }
    if let Loss::WrittenOff = loss {
        script.start(&script.others(&[victim]));
        script.order(asked, Order::WriteOff { nodes: vec![victim] }).unwrap();
    } else {
        script.start(&all);
    }
    assert_eq!(script.read(asked).0, 2);
    assert_eq!(script.send(asked, open.vote(Choice::Approve)), Ok(Outcome::Approved));
    script.await_that("it moved", |it| !it.replicas(asked).iter().any(|id| old[1..].contains(id)));
    assert_eq!(script.certify(asked, &approved), Ok(Outcome::Approved));
    script.rotate(asked);
}

#[test]
fn a_move_outlives_a_power_cut_and_one_lost_disk() {
    for after_ms in (0..1500).step_by(150) {
        for loss in [Loss::None, Loss::Wiped, Loss::RolledBack, Loss::WrittenOff] {
            cut_power_during_a_move(after_ms, loss);
        }
    }
}

/// A fleet without power, with the first replicas, a withdrawn decision and the other nodes' earlier disks.
pub fn marked_by_removed_voters(
    seed: u64,
    grace_ms: u64,
) -> (Script, Vec<NodeId>, Item, Vec<(NodeId, SimImage)>) {
    let mut scenario = Scenario::calm(7, 3, 1);
    scenario.tuning.checkpoint_ms = 100;
    let mut script = Script::seeded(scenario, seed);
    let (old, open) = (script.replicas(0), script.open(0, DAY_MS));
    let (leader, others, remove) = (old[0], script.others(&old), old[1..].to_vec());
    for id in &others {
        script.world.machine(*id).slow_lanes_ms.insert(Lane::Log, 60_000);
    }
    let removal = Order::ChangeRoster { from_version: 0, put: Vec::new(), remove };
    script.order(leader, removal).unwrap();
    script.world.sleep(5000);
    let old_disks = script.back_up(&others);
    script.world.machine(leader).slow_lanes_ms.insert(Lane::Witness, 60_000);
    assert_eq!(script.send(leader, open.vote(Choice::Withdraw)), Ok(Outcome::Withdrawn));
    script.world.sleep(grace_ms);
    script.cut_power(&script.others(&[]));
    script.world.drop_frames();
    script.world.machines.iter_mut().for_each(|it| it.slow_lanes_ms.clear());
    (script, old, open, old_disks)
}

/// Two voters were removed, and wait for their successors. Only their witnesses keep the last mark.
#[test]
fn a_sweep_hears_voters_that_are_in_no_roster() {
    for (seed, grace_ms) in (0..16).zip([0, 400].into_iter().cycle()) {
        let (mut script, old, open, old_disks) = marked_by_removed_voters(seed, grace_ms);
        script.restore(&old_disks);
        script.start(&old);
        script.world.sleep(10_000);
        assert_eq!(script.outcome(old[0], &open), Ok(Outcome::Withdrawn), "seed {seed}");
        let gaps = script.gaps(old[0]);
        assert!(gaps.iter().all(|it| it.cause != reply::GapCause::Loss), "seed {seed}: {gaps:?}");
    }
}

/// The replicas that stay get empty disks, so the only whole ones are leaving. Then the power fails.
#[test]
fn a_shard_moves_while_two_of_its_five_replicas_are_refilled() {
    for after_ms in [0, 300, 1000] {
        let (mut script, oldest) = with_history(9, 5, 60);
        let old = script.replicas(0);
        let remove = old[..3].to_vec();
        let removal = Order::ChangeRoster { from_version: 0, put: Vec::new(), remove };
        script.order(old[3], removal).unwrap();
        script.world.sleep(after_ms);
        old[3..].iter().for_each(|id| script.replace_disk(*id));
        script.world.sleep(500);
        script.restart(&script.others(&[]));
        script.world.sleep(5000);
        script.await_that("it moved", |it| {
            !it.replicas(old[3]).iter().any(|id| old[..3].contains(id))
        });
        script.cut_power(&old[..3]);
        assert_eq!(script.certify(old[3], &oldest), Ok(Outcome::Approved));
        script.rotate(old[4]);
    }
}

/// One replica is being refilled when the power fails, and another never comes back.
#[test]
fn a_refill_goes_on_from_the_last_whole_replica_after_a_write_off() {
    let (mut script, oldest) = with_history(7, 5, 100);
    let old = script.replicas(0);
    script.replace_disk(old[0]);
    script.await_standing(old[0], Some("copying_history"));
    script.cut_power(&script.others(&[]));
    script.start(&script.others(&old[1..2]));
    script.order(old[0], Order::WriteOff { nodes: vec![old[1]] }).unwrap();
    script.await_standing(old[0], None);
    assert_eq!(script.certify(old[0], &oldest), Ok(Outcome::Approved));
    script.rotate(old[0]);
}

/// The orders may be lost with the power, so the operator gives them again.
#[test]
fn a_rebuild_outlives_a_power_cut() {
    for after_ms in (0..600).step_by(50) {
        let mut script = Script::seeded(Scenario::calm(7, 3, 1), after_ms);
        let old = script.replicas(0);
        let (dead, living) = (old[..2].to_vec(), script.others(&old[..2]));
        script.rotate(old[0]);
        script.cut_power(&dead);
        let orders = [Order::WriteOff { nodes: dead }, script.rebuild(living[3], &living)];
        orders.iter().for_each(|it| drop(script.order(living[3], it.clone()).unwrap()));
        script.world.sleep(after_ms);
        script.restart(&living);
        script.world.sleep(3000);
        orders.iter().for_each(|it| drop(script.order(living[4], it.clone()).unwrap()));
        script.world.sleep(5000);
        assert_eq!(script.read(old[2]).0, 2);
        script.rotate(old[2]);
    }
}

/// Only the stand-ins get the entry that makes them voters. The next leader overwrites it, and needs them
/// no more. If there are two, they keep polling each other.
#[test]
fn a_replica_that_votes_only_by_an_overwritten_entry_is_dropped() {
    for (absent, after_ms) in [1, 2].into_iter().flat_map(|it| [0, 100, 200].map(|ms| (it, ms))) {
        let mut scenario = Scenario::calm(5 + absent as u32, 5, 1);
        scenario.tuning.heal_after_ms = 1500;
        let mut script = Script::new(scenario);
        let old = script.replicas(0);
        let (leader, stand_ins) = (old[0], script.others(&old));
        let copies = |it: &Script| {
            stand_ins.iter().filter(|id| it.world.metrics(**id).unwrap().shards > 0).count()
        };
        script.world.isolate(&old[5 - absent..]);
        while copies(&script) < absent {
            script.world.sleep(10);
        }
        script.world.sleep(after_ms + 20);
        script.world.cuts.clear();
        script.world.isolate(&[&[leader], &stand_ins[..]].concat());
        script.world.sleep(5000);
        script.restart(&stand_ins);
        script.world.cuts.clear();
        script.world.sleep(40_000);
        assert_eq!(copies(&script), 0, "{absent} stand-ins, cut off after {after_ms} ms");
        stand_ins.iter().for_each(|id| _ = script.await_standing(*id, None));
        script.decide(leader);
    }
}

/// The entry that makes the stand-in a voter is committed, but no witness can record that. Then the
/// stand-in loses touch with the leader, and asks the others.
#[test]
fn a_voter_that_the_fleet_has_yet_to_record_is_kept() {
    let mut scenario = Scenario::calm(6, 5, 1);
    scenario.tuning.heal_after_ms = 1500;
    let mut script = Script::new(scenario);
    let old = script.replicas(0);
    let stand_in = script.others(&old)[0];
    for machine in &mut script.world.machines {
        machine.slow_lanes_ms.insert(Lane::Witness, 600_000);
    }
    script.cut_power(&old[4..]);
    script.world.sleep(10_000);
    script.world.cuts.insert((old[0], stand_in));
    script.world.sleep(30_000);
    assert_eq!(script.world.metrics(stand_in).unwrap().shards, 1);
}

/// How far a move has come on its leader when two of the three new voters die.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Entered,
    Recorded,
    /// They die unnoticed, so the leader still logs the end of the move.
    Left,
}

/// Returns the new voters.
pub fn await_step(script: &mut Script, old: &[NodeId], step: Step) -> Vec<NodeId> {
    let joint = |script: &Script| {
        let mut rafts = old.iter().flat_map(|id| script.world.core(*id).unwrap().replicas());
        rafts.find_map(|(_, it)| it.membership().filter(|it| it.is_joint()).cloned())
    };
    let is_recorded = |script: &mut Script| {
        let network = script.world.call(old[0], Request::Network);
        matches!(network, Ok(Reply::Network(it)) if it.shards[0].replicas.len() > 3)
    };
    while joint(script).is_none() || step != Step::Entered && !is_recorded(script) {
        assert!(script.world.now() < 60_000, "the shard never moved");
        script.world.sleep(1);
    }
    Vec::from_iter(joint(script).unwrap().voters)
}

fn lose_the_newcomers(step: Step, leavers: usize, cuts_power: bool, seed: u64) {
    let mut script = Script::seeded(Scenario::calm(11, 3, 1), seed);
    let (old, approved) = (script.replicas(0), script.approved(0));
    let remove = old[3 - leavers..].to_vec();
    script.order(old[0], Order::ChangeRoster { from_version: 0, put: Vec::new(), remove }).unwrap();
    let new = await_step(&mut script, &old, step);
    let dead = Vec::from_iter(new.into_iter().filter(|id| !old.contains(id)).take(2));
    if step == Step::Left {
        script.world.isolate(&dead);
        script.world.sleep(1000);
    }
    script.cut_power(&dead);
    script.world.cuts.clear();
    if cuts_power {
        script.restart(&script.others(&dead));
    }
    script.world.sleep(3000);

    let asked = script.others(&[&old[..], &dead].concat())[0];
    script.order(asked, Order::WriteOff { nodes: dead.clone() }).unwrap();
    let case = format!("{step:?}, {leavers} leavers, power cut: {cuts_power}, seed {seed}");
    for _ in 0..20 {
        assert!(!script.fleet(asked).network.shards[0].lost, "it is called lost: {case}");
        script.world.sleep(250);
    }
    assert_eq!(script.certify(asked, &approved), Ok(Outcome::Approved), "{case}");
    let is_out = |id: &NodeId| dead.contains(id) || old[3 - leavers..].contains(id);
    script.await_that("it moved", |it| !it.replicas(asked).iter().any(is_out));
    assert_eq!(script.certify(asked, &approved), Ok(Outcome::Approved), "{case}");
    script.rotate(asked);
}

#[test]
fn a_shard_goes_back_to_its_old_voters_when_the_new_are_written_off() {
    for step in [Step::Entered, Step::Recorded, Step::Left] {
        for (seed, leavers) in (0..4).zip([2, 3].into_iter().cycle()) {
            lose_the_newcomers(step, leavers, false, seed);
            lose_the_newcomers(step, leavers, true, seed);
        }
    }
}

/// The joint step was committed, so the three new voters have all that was confirmed.
#[test]
fn a_shard_goes_on_with_its_new_voters_when_the_old_are_written_off() {
    let mut script = Script::new(Scenario::calm(11, 3, 1));
    let (old, approved) = (script.replicas(0), script.approved(0));
    let dead = old[1..].to_vec();
    let removal = Order::ChangeRoster { from_version: 0, put: Vec::new(), remove: dead.clone() };
    script.order(old[0], removal).unwrap();
    await_step(&mut script, &old, Step::Recorded);
    script.cut_power(&script.others(&[]));
    script.start(&script.others(&dead));
    script.order(old[0], Order::WriteOff { nodes: dead }).unwrap();
    script.world.sleep(5000);
    let is_lost = script.fleet(old[0]).network.shards[0].lost;
    assert!(!is_lost, "a shard is called lost beside its intact new voters");
    assert_eq!(script.certify(old[0], &approved), Ok(Outcome::Approved));
}

/// Learners come and go, which is on no record. The shard then loses its disks, begins again, and moves
/// off two of its nodes. The voter that has stayed comes back on its old disk, and so do `others` of those two.
#[test]
fn an_old_log_does_not_outrank_a_move_by_the_learners_that_it_has_counted() {
    for others in 0..2 {
        let mut scenario = Scenario { has_one_zone: true, ..Scenario::calm(7, 3, 1) };
        scenario.tuning.heal_after_ms = 1500;
        let mut script = Script::new(scenario);
        let (all, old) = (script.others(&[]), script.replicas(0));
        let spare = script.others(&old);
        let slow = |script: &mut Script, ms| {
            spare
                .iter()
                .for_each(|id| _ = script.world.machine(*id).slow_lanes_ms.insert(Lane::Log, ms))
        };
        slow(&mut script, 600_000);
        for _ in 0..6 {
            script.world.isolate(&old[2..]);
            script.world.sleep(8000);
            script.world.cuts.clear();
            script.world.sleep(8000);
        }
        let version =
            |it: &Script| it.world.replica(old[0], 0).unwrap().membership().unwrap().version;
        let (disks, old_version) = (script.back_up(&old), version(&script));
        slow(&mut script, 0);
        script.cut_power(&all);
        old.iter().for_each(|id| script.world.machine(*id).disk.wipe());
        script.start(&all);
        let item = script.approved(old[0]);
        for leaver in [1, 2] {
            script.world.sleep(10_000);
            script.cut_power(&[old[leaver]]);
        }
        script.world.sleep(10_000);
        let new = script.replicas(old[0]);
        assert!(!new.contains(&old[1]) && !new.contains(&old[2]), "{new:?}");
        assert!(version(&script) < old_version, "{old_version}");

        script.cut_power(&all);
        script.world.drop_frames();
        old.iter().for_each(|id| script.world.machine(*id).disk.wipe());
        disks[..=others]
            .iter()
            .for_each(|(id, image)| script.world.machine(*id).disk.restore(image));
        script.start(&all);
        script.world.sleep(30_000);
        assert_eq!(script.outcome(0, &item), Ok(Outcome::Approved), "{others} others");
    }
}

/// Nobody acts on the receipts of a key that has left, so a freeze would otherwise wait for the move.
#[test]
fn a_member_gives_its_own_receipts_while_a_removed_node_still_leads() {
    let mut script = Script::new(Scenario::calm(5, 1, 1));
    let (open, vote) = script.decision(0);
    let Request::Vote(Vote { id, .. }) = vote else { unreachable!() };
    script.insist(0, open).unwrap();
    let (leader, committee) = (script.replicas(0)[0], script.name);
    let asked = script.others(&[leader])[0];
    let removal = Order::ChangeRoster { from_version: 0, put: Vec::new(), remove: vec![leader] };
    script.order(asked, removal).unwrap();
    let (trust, own) = (script.world.charter.trust(), quorate_sim::node(asked).key);

    let read = Request::Chain { committee, from: 1, limit: 1, times: true };
    let Ok(Reply::Chain(chain)) = script.insist(asked, read) else { panic!() };
    let read = Request::Certificate { committee, id, generation_id: None, times: true };
    let Ok(Reply::Certificate(proof)) = script.insist(asked, read) else { panic!() };
    assert_eq!(script.replicas(asked)[0], leader, "the shard has moved too soon for this test");
    assert_eq!([chain.receipt.key, proof.receipt.key], [own; 2]);
    let epoch = chain.verify_any_genesis(&trust).unwrap();
    assert_eq!(proof.verify(&trust, &epoch, &Default::default()), Ok(Outcome::Open));
}
