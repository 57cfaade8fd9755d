//! Nothing passes after its deadline, though only a bare majority runs and a minority of clocks is slow.

use crate::items::{DAY_MS, Item, outcome_of};
use crate::script::Script;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::Scenario;
use std::ops::Range;

const HOUR_MS: i64 = 3_600_000;

/// The size of a shard, its slow replicas and those that are down, by their places. The leader is first.
const BARE_MAJORITIES: [(u32, Range<usize>, Range<usize>); 8] = [
    (3, 0..1, 2..3),
    (3, 1..2, 2..3),
    (3, 1..2, 0..1),
    (5, 0..1, 3..5),
    (5, 1..2, 3..5),
    (5, 2..3, 0..2),
    (5, 0..2, 3..5),
    (5, 1..3, 4..5),
];

/// An open decision, an open proposal and an unsent open, each with 20 s to go.
struct Dated {
    script: Script,
    up: Vec<NodeId>,
    slow: Vec<NodeId>,
    items: [Item; 2],
    unsent: Item,
}

impl Dated {
    fn new((nodes, slow, down): (u32, Range<usize>, Range<usize>)) -> Self {
        println!("{nodes} nodes, {slow:?} slow, {down:?} down");
        let mut script = Script::new(Scenario::calm(nodes, nodes, 1));
        let shard = script.replicas(0);
        let items = [script.open(0, 20_000), script.propose_for(0, 20_000, |_| {})];
        let unsent = script.sign_open(0, 20_000);
        script.cut_power(&shard[down.clone()]);
        let up = script.others(&shard[down]);
        Self { script, up, slow: shard[slow].to_vec(), items, unsent }
    }

    /// Requests that are in time still pass.
    fn assert_none_passes(mut self) {
        let (script, node) = (&mut self.script, self.up[0]);
        script.approved(node);
        let [decision, proposal] = self.items.each_ref().map(|it| it.vote(Choice::Approve));
        for request in [decision, proposal, self.unsent.request] {
            let answer = script.world.call(node, request).map(outcome_of);
            assert!(answer.is_err(), "{answer:?}");
        }
        script.world.ids().for_each(|id| script.world.machine(id).clock_error_ms = 0);
        script.world.sleep(3000);
        for item in &self.items {
            let outcome = script.outcome(node, item).unwrap();
            assert!(matches!(outcome, Outcome::Expired | Outcome::Interrupted), "{outcome:?}");
        }
    }
}

#[test]
fn beside_a_clock_that_is_set_back() {
    for (case, after_ms) in BARE_MAJORITIES.iter().flat_map(|it| [(it, 20_300), (it, 90_000)]) {
        let mut it = Dated::new(case.clone());
        it.script.skew(&it.slow, -HOUR_MS);
        it.script.world.sleep(after_ms);
        it.assert_none_passes();
    }
}

#[test]
fn beside_a_clock_that_stands_still() {
    for case in BARE_MAJORITIES {
        let mut it = Dated::new(case);
        for step in 1..=250 {
            it.script.world.sleep(100);
            it.script.skew(&it.slow, -100 * step);
        }
        it.assert_none_passes();
    }
}

/// Both of its clocks stop, so that it sees no time pass, and neither does the uptime.
#[test]
fn beside_a_machine_that_was_suspended() {
    for case in BARE_MAJORITIES {
        let mut it = Dated::new(case);
        it.script.world.sleep(3000);
        it.script.skew(&it.slow[1..], -HOUR_MS);
        let (now, machine) = (it.script.world.now(), it.script.world.machine(it.slow[0]));
        machine.paused_until = now + 60_000;
        (machine.clock_error_ms, machine.monotonic_error_ms) = (-60_000, -60_000);
        it.script.world.sleep(65_000);
        it.assert_none_passes();
    }
}

/// The first frames that it then reads are a minute old, as if its own monotonic clock had leapt.
#[test]
fn under_a_leader_that_was_paused() {
    for case in BARE_MAJORITIES.into_iter().filter(|it| it.2.start > 0) {
        let mut it = Dated::new(case);
        it.script.world.sleep(3000);
        let leader = it.script.replicas(it.up[0])[0];
        it.script.skew(&it.slow, -HOUR_MS);
        it.script.world.machine(leader).paused_until = it.script.world.now() + 60_000;
        it.script.world.sleep(65_000);
        it.assert_none_passes();
    }
}

/// No monotonic clock sees the minute pass. So the time of day that is set right looks like one that leapt.
#[test]
#[should_panic(expected = "open bug M37: ")]
fn after_every_running_machine_was_suspended() {
    let Dated { mut script, up, slow, items, .. } = Dated::new((3, 1..2, 2..3));
    script.world.sleep(3000);
    for &id in &up {
        let (now, machine) = (script.world.now(), script.world.machine(id));
        (machine.paused_until, machine.monotonic_error_ms) = (now + 60_000, -60_000);
    }
    script.skew(&slow, -60_000);
    script.world.sleep(65_000);
    let answer = script.world.call(up[0], items[0].vote(Choice::Approve)).map(outcome_of);
    assert!(answer.is_err(), "open bug M37: a late vote gets {answer:?}");
}

/// No replica then remembers when the clocks last agreed.
#[test]
fn after_a_power_cut_beside_nodes_that_are_written_off() {
    for case in BARE_MAJORITIES {
        let mut it = Dated::new(case);
        it.script.world.sleep(3000);
        let nodes = it.script.others(&it.up);
        it.script.order(it.up[0], fleet::Order::WriteOff { nodes }).unwrap();
        it.script.world.sleep(1000);
        it.script.cut_power(&it.up);
        it.script.world.sleep(60_000);
        it.script.skew(&it.slow, -HOUR_MS);
        it.script.start(&it.up);
        it.assert_none_passes();
    }
}

/// The first quorum that it hears is its own clock, another slow one and a right one.
#[test]
fn under_a_leader_that_restarted_beside_another_slow_clock() {
    let mut it = Dated::new((5, 0..2, 4..5));
    let (script, leader, unheard) = (&mut it.script, it.slow[0], it.up.clone());
    let unheard = unheard.into_iter().find(|id| !it.slow.contains(id)).unwrap();
    script.skew(&it.slow, -HOUR_MS);
    script.world.cuts.extend([(leader, unheard), (unheard, leader)]);
    script.restart(&[leader]);
    script.world.sleep(4000);
    script.world.cuts.clear();
    script.world.sleep(20_000);
    for id in it.up.iter().filter(|id| **id != leader) {
        script.world.hand_over(*id);
    }
    script.world.sleep(5000);
    assert_eq!(script.world.replica(leader, 0).unwrap().leader(), Some(leader));
    it.assert_none_passes();
}

#[test]
fn a_rejection_does_not_wait_for_the_clocks() {
    let mut it = Dated::new((3, 1..2, 2..3));
    it.script.skew(&it.slow, -HOUR_MS);
    it.script.world.sleep(30_000);
    let [approval, rejection] = [Choice::Approve, Choice::Reject].map(|at| it.items[0].vote(at));
    let waits = Unknown::WaitingForReplicas { shard: 0, nodes: it.script.others(&it.up) };
    assert_eq!(it.script.world.call(it.up[0], approval), Err(waits.into()));
    assert_eq!(it.script.send(it.up[0], rejection), Ok(Outcome::Rejected));
}

#[test]
fn items_expire_and_locks_open_while_most_running_clocks_are_right() {
    for case in BARE_MAJORITIES.into_iter().filter(|it| it.0 == 5 && it.1.len() == 1) {
        let Dated { mut script, up, slow, items, .. } = Dated::new(case);
        script.skew(&slow, -HOUR_MS);
        script.world.sleep(19_000);
        assert_eq!(script.outcome(up[0], &items[0]), Ok(Outcome::Open));
        script.world.sleep(6000);
        assert_eq!(script.outcome(up[0], &items[0]), Ok(Outcome::Expired));

        let safeguards = Safeguards { rotation_delay_ms: 5000, veto_threshold: 1, recovery: None };
        let locking = script.propose(up[0], |config| config.safeguards = Some(safeguards));
        script.execute(up[0], locking.vote(Choice::Approve));
        let waiting = script.propose_for(up[0], DAY_MS, |config| config.safeguards = None);
        script.send(up[0], waiting.vote(Choice::Approve)).unwrap();
        script.world.sleep(4900);
        assert_eq!(script.outcome(up[0], &waiting), Ok(Outcome::Open));
        script.world.sleep(3000);
        assert_eq!(script.outcome(up[0], &waiting), Ok(Outcome::Executed));
    }
}
