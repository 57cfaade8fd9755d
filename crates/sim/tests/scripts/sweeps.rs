//! A shard that may have lost data waits for the nodes that it has not heard, and never guesses.

use crate::items::{DAY_MS, FIVE};
use crate::script::Script;
use quorate_protocol::fleet::{Order, SignedOrder};
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario, operator};
use std::sync::Arc;

/// Longer than any timer that could end a wait.
const LONG_MS: u64 = 20_000;

impl Script {
    pub fn wipe_disks(&mut self, nodes: &[NodeId]) {
        self.cut_power(nodes);
        nodes.iter().for_each(|id| self.world.machine(*id).disk.wipe());
    }

    fn assert_cannot_know(&mut self, node: NodeId) {
        let answer = self.world.call(node, self.reading());
        assert!(matches!(answer, Err(Failure::Unknown(_))), "{answer:?}");
    }

    /// Reports an ending, by a link or by a mark, and cuts the power while the witnesses on `late`
    /// still sync it. Their logs already say that it is witnessed.
    fn cut_power_ahead_of_witnesses(&mut self, late: &[NodeId], is_link: bool) {
        let (leader, all) = (self.replicas(0)[0], self.others(&[]));
        let withdrawal = self.open(leader, DAY_MS).vote(Choice::Withdraw);
        for id in late {
            self.world.machine(*id).slow_lanes_ms.insert(Lane::Witness, 60);
        }
        if is_link {
            self.rotate(leader);
        } else {
            assert_eq!(self.send(leader, withdrawal), Ok(Outcome::Withdrawn));
        }
        self.world.sleep(20);
        self.cut_power(&all);
        late.iter().for_each(|id| self.world.machine(*id).slow_lanes_ms.clear());
    }
}

/// One witness of five still has the last record, and may be the last to be heard.
#[test]
fn a_power_cut_with_two_of_five_disks_lost_keeps_every_epoch_and_outcome() {
    for seed in 0..24 {
        let mut script = Script::seeded(Scenario { sync_ms: 3, ..Scenario::calm(5, 5, 1) }, seed);
        let (nodes, approved, open) =
            (script.replicas(0), script.approved(0), script.open(0, DAY_MS));
        script.cut_power_ahead_of_witnesses(&nodes[2..4], seed % 2 == 0);
        script.wipe_disks(&nodes[..2]);
        FIVE.iter().for_each(|id| script.world.isolate(&[*id]));
        script.start(&FIVE);
        script.world.sleep(3000);
        script.world.cuts.clear();
        script.world.sleep(5000);
        assert_eq!(script.read(0).0, script.epoch.number(), "seed {seed}");
        assert_eq!(script.outcome(0, &approved), Ok(Outcome::Approved), "seed {seed}");
        assert_eq!(script.outcome(0, &open), Ok(Outcome::Open), "seed {seed}");
    }
}

/// The witnesses of two replicas of three are slow, and every other disk is lost after the answer.
/// The logs may not yet say that the record is witnessed, or a checkpoint may have forgotten it.
#[test]
fn a_shard_that_loses_one_disk_of_three_keeps_its_answers_though_most_of_the_fleet_is_lost() {
    for (is_link, grace_ms) in [(false, 0), (true, 0), (false, 400), (true, 400)] {
        let mut scenario = Scenario { sync_ms: 3, ..Scenario::calm(5, 3, 1) };
        scenario.tuning.checkpoint_ms = 100;
        let mut script = Script::new(scenario);
        let nodes = script.replicas(0);
        let (approved, ended) = (script.approved(0), script.open(0, DAY_MS));
        for id in &nodes[1..] {
            script.world.machine(*id).slow_lanes_ms.insert(Lane::Witness, 1000);
        }
        let (last, outcome) = if is_link {
            script.rotate(nodes[0]);
            (script.approved(nodes[0]), Outcome::Approved)
        } else {
            assert_eq!(script.send(nodes[0], ended.vote(Choice::Withdraw)), Ok(Outcome::Withdrawn));
            (ended, Outcome::Withdrawn)
        };
        script.world.sleep(grace_ms);
        script.cut_power(&FIVE);
        nodes.iter().for_each(|id| script.world.machine(*id).slow_lanes_ms.clear());
        script.wipe_disks(&script.others(&nodes[1..]));
        script.start(&FIVE);
        script.world.sleep(5000);
        let found = (script.read(0).0, script.outcome(0, &approved), script.outcome(0, &last));
        let expected = (script.epoch.number(), Ok(Outcome::Approved), Ok(outcome));
        assert_eq!(found, expected, "{grace_ms} ms after the answer");
    }
}

/// Eight of fifteen hold epoch 2. Five of them get old disks, and the other three are cut off.
#[test]
fn nodes_that_are_only_cut_off_are_waited_for_though_most_of_the_fleet_has_restarted() {
    let mut script = Script::new(Scenario::calm(15, 5, 1));
    let shard = script.replicas(0);
    let others = script.others(&shard);
    let (holders, restarted) = (&others[..3], &others[3..6]);
    let old_disks = script.back_up(&shard);
    script.world.isolate(&[&shard, holders].concat());
    script.rotate(shard[0]);

    script.cut_power(&shard);
    script.world.drop_frames();
    script.world.cuts.clear();
    script.world.isolate(holders);
    script.restart(restarted);
    script.restore(&old_disks);
    script.world.sleep(LONG_MS);
    script.assert_cannot_know(shard[0]);

    script.world.cuts.clear();
    assert_eq!(script.read(shard[0]).0, 2);
    script.rotate(shard[0]);
}

/// Two disks of seven count as lost: one is wiped, and one was written off though it still runs.
#[test]
fn a_replica_that_was_wrongly_written_off_elects_nobody_with_a_wiped_one() {
    let mut script = Script::new(Scenario::calm(7, 3, 1));
    let shard = script.replicas(0);
    let (wiped, stale, once_dead, asked) = (shard[0], shard[1], shard[2], script.others(&shard)[0]);
    script.cut_power(&[once_dead]);
    script.world.sleep(LONG_MS);
    script.world.isolate(&[stale]);
    script.start(&[once_dead]);
    script.world.sleep(5000);
    script.order(asked, Order::WriteOff { nodes: vec![stale] }).unwrap();
    script.rotate(asked);

    script.wipe_disks(&[wiped]);
    script.world.cuts.clear();
    script.world.isolate(&[wiped, stale]);
    script.start(&[wiped]);
    script.world.sleep(LONG_MS);
    script.assert_cannot_know(wiped);
    script.world.cuts.clear();
    assert_eq!(script.read(wiped).0, 2);
}

#[test]
fn an_elector_that_never_restarted_does_not_spare_its_shard_the_sweep() {
    let mut script = Script::new(Scenario::calm(7, 3, 1));
    let shard = script.replicas(0);
    script.world.isolate(&shard[2..]);
    script.rotate(shard[0]);
    script.wipe_disks(&shard[..2]);
    script.world.drop_frames();
    script.world.cuts.clear();
    script.world.isolate(&shard);
    script.start(&shard[..2]);
    script.world.sleep(LONG_MS);
    script.assert_cannot_know(shard[2]);
    script.world.cuts.clear();
    assert_eq!(script.read(shard[2]).0, 2);
}

#[test]
fn a_dead_replica_is_waited_for_however_long_it_has_been_dead() {
    for dead_for_ms in [0, LONG_MS] {
        let mut script = Script::new(Scenario::calm(5, 5, 1));
        let nodes = script.replicas(0);
        let open = script.open(nodes[0], DAY_MS);
        script.cut_power(&nodes[4..]);
        script.world.sleep(dead_for_ms);
        script.wipe_disks(&nodes[2..3]);
        script.restart(&nodes[2..4]);
        script.world.sleep(LONG_MS);
        script.assert_cannot_know(nodes[0]);
        script.order(nodes[0], Order::WriteOff { nodes: vec![nodes[4]] }).unwrap();
        assert_eq!(script.send(nodes[0], open.vote(Choice::Approve)), Ok(Outcome::Approved));
        script.rotate(nodes[3]);
    }
}

#[test]
fn a_dead_replica_that_alone_has_an_epoch_brings_it_back() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let nodes = script.replicas(0);
    script.world.isolate(&nodes[..2]);
    script.rotate(nodes[2]);
    script.cut_power(&nodes[4..]);
    script.wipe_disks(&nodes[2..4]);
    script.world.cuts.clear();
    script.start(&nodes[2..4]);
    script.world.sleep(30_000);
    script.assert_cannot_know(nodes[0]);
    script.start(&nodes[4..]);
    assert_eq!(script.read(nodes[0]).0, 2);
}

#[test]
fn once_a_long_dead_replica_is_ready_any_two_may_go() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let nodes = script.replicas(0);
    script.cut_power(&nodes[4..]);
    script.world.sleep(LONG_MS);
    script.start(&nodes[4..]);
    assert!(script.await_standing(nodes[4], None) < 3000);
    script.cut_power(&nodes[..2]);
    script.rotate(nodes[4]);
}

#[test]
fn a_replica_that_was_long_silent_makes_a_majority_with_any_two() {
    for is_paused in [false, true] {
        let mut script = Script::new(Scenario::calm(5, 5, 1));
        let nodes = script.replicas(0);
        match is_paused {
            true => script.world.machine(nodes[4]).paused_until = script.world.now() + 30_100,
            false => script.world.isolate(&nodes[4..]),
        }
        script.world.sleep(30_000);
        script.cut_power(&nodes[..2]);
        script.world.cuts.clear();
        let start = script.world.now();
        script.rotate(nodes[4]);
        assert!(script.world.now() - start < 3000);
    }
}

/// A gateway in front of a node refuses connections, as if its process had ended.
#[test]
fn a_replica_whose_connections_were_long_refused_makes_a_majority_with_any_two() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let nodes = script.replicas(0);
    let memory = script.world.snapshot(nodes[4]);
    script.world.kill(nodes[4]);
    script.world.sleep(LONG_MS);
    script.cut_power(&nodes[2..4]);
    script.world.restore(nodes[4], &memory);
    script.rotate(nodes[0]);
}

#[test]
fn a_sweep_hears_everyone_though_each_of_its_tries_misses_some() {
    let mut script = Script::new(Scenario { loss: 0.05, sync_ms: 50, ..Scenario::calm(40, 5, 1) });
    let all = script.others(&[]);
    script.restart(&all);
    script.rotate(0);
}

/// The witnesses have not saved the news that its last epoch passed the gate.
#[test]
fn after_a_power_cut_only_the_present_fleet_committee_can_write_off_a_node() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let retired = Arc::new(script.world.charter.fleet_genesis());
    let next = Arc::new(retired.successor(Config::new(vec![operator(2).1], 1)).unwrap());
    let at = script.world.time_of_day() + 60_000;
    let terms = Terms {
        generation: 0,
        generation_id: script.view(0).generation_id,
        nonce: Nonce([0; 16]),
        submit_by_ms: at,
        deadline_ms: at,
    };
    let proposal = Proposal { next: next.clone(), proposer: operator(0).0.public_key(), terms };
    let id = proposal.id();
    script.insist(0, Request::Propose(Box::new(proposal.sign(operator(0).0)))).unwrap();
    for nth in [0, 2] {
        let vote = Vote::sign(Subject::Proposal, &retired, id, Choice::Approve, operator(nth).0);
        script.insist(0, Request::Vote(vote)).unwrap();
    }
    script.world.sleep(5000);
    script.cut_power(&FIVE);
    script.start(&FIVE[..4]);
    script.world.sleep(5000);

    let order = Order::WriteOff { nodes: vec![4] };
    assert!(script.order(0, order.clone()).is_err(), "the retired committee gave an order");
    let mut signed = SignedOrder::unsigned(order, next.hash(), at);
    signed.approvals.push(Endorsement::new(operator(2).0, &signed.message()));
    script.insist(0, Request::Order(Arc::new(signed))).unwrap();
    script.decide(0);
}

/// The nodes remember the newcomer, and their disks lack the news that its roster passed the gate.
#[test]
fn a_sweep_reaches_a_newcomer_whose_roster_the_power_cut_has_put_in_doubt() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let newcomer = script.world.add_machine(FIVE.to_vec());
    script.world.isolate(&[newcomer]);
    for id in FIVE {
        script.world.machine(id).slow_disk_ms = 60;
    }
    let put = vec![quorate_sim::node(newcomer)];
    script.order(0, Order::ChangeRoster { from_version: 0, put, remove: Vec::new() }).unwrap();
    script.world.sleep(20);
    script.cut_power(&FIVE);
    script.start(&FIVE);
    script.world.cuts.clear();
    script.rotate(0);
}
