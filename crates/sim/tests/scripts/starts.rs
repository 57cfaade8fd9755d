//! Only a node's highest start is heard.

use crate::script::Script;
use quorate_core::Stop;
use quorate_protocol::*;
use quorate_sim::{Scenario, Snapshot};

impl Script {
    /// Rotates behind the backs of `stale`, who are then left alone with `node` as it was in `earlier`.
    /// Returns the epoch that they show.
    fn wake_beside(&mut self, stale: &[NodeId], node: NodeId, earlier: &Snapshot) -> Option<u64> {
        let rest = self.others(&[stale, &[node]].concat());
        self.world.isolate(stale);
        self.world.sleep(2000);
        self.rotate(rest[0]);
        self.cut_power(&rest);
        self.world.restore(node, earlier);
        self.world.drop_frames();
        self.world.cuts.clear();
        self.world.sleep(10_000);
        let Ok(Reply::Committee(view)) = self.world.call(stale[0], self.reading()) else {
            return None;
        };
        Some(view.epoch.number())
    }

    /// Restarts a follower of five, and wakes its earlier start after `meanwhile`.
    fn wake_an_earlier_start(meanwhile: impl FnOnce(&mut Self, NodeId, &[NodeId])) {
        let mut script = Self::new(Scenario::calm(5, 5, 1));
        let shard = script.replicas(0);
        let (node, stale) = (shard[2], &shard[3..]);
        let earlier = script.world.snapshot(node);
        script.world.kill(node);
        meanwhile(&mut script, node, stale);
        script.world.sleep(5000);
        assert_eq!(script.wake_beside(stale, node, &earlier), None);
        assert!(matches!(script.world.machine(node).stopped, Some(Stop::Rewound { .. })));
        script.start(&shard[..2]);
        assert_eq!(script.read(node).0, 2);
    }
}

#[test]
fn an_earlier_start_is_not_believed_by_those_that_heard_a_later_one() {
    Script::wake_an_earlier_start(|script, node, _| script.start(&[node]));
}

#[test]
fn an_earlier_start_is_not_believed_by_peers_that_have_restarted_since() {
    Script::wake_an_earlier_start(|script, node, stale| {
        script.start(&[node]);
        for peer in stale {
            script.world.sleep(5000);
            script.restart(&[*peer]);
        }
    });
}

#[test]
fn an_earlier_start_is_not_believed_by_those_that_the_later_one_never_reached() {
    Script::wake_an_earlier_start(|script, node, stale| {
        script.world.cuts.extend(stale.iter().flat_map(|peer| [(node, *peer), (*peer, node)]));
        script.start(&[node]);
    });
}

#[test]
fn a_start_with_a_slow_clock_and_no_list_of_peers_still_comes_to_outrank_the_last() {
    Script::wake_an_earlier_start(|script, node, _| {
        script.world.forget_admitted(node);
        script.skew(&[node], -3_600_000);
        script.start(&[node]);
        script.world.sleep(5000);
        script.world.machine(node).stopped = None;
    });
}

/// Its shard's quorum is no majority of the fleet.
#[test]
fn an_earlier_start_is_no_witness_for_nodes_that_were_cut_off_before_the_later_one() {
    let mut script = Script::new(Scenario::calm(5, 3, 1));
    let shard = script.replicas(0);
    let (node, stale) = (shard[2], script.others(&shard));
    let earlier = script.world.snapshot(node);
    script.world.isolate(&stale);
    script.restart(&[node]);
    script.world.sleep(5000);
    let (_, consent) = script.prepare_rotation(shard[0]);
    let answer = script.world.call(shard[0], consent.clone());
    assert!(matches!(answer, Err(Failure::Unknown(_))), "{answer:?}");

    script.world.cuts.clear();
    script.execute(shard[0], consent);
    script.world.sleep(5000);
    assert_eq!(script.wake_beside(&stale, node, &earlier), None);
}

/// A node with a slow clock and no list of peers first meets one that missed its last start, which came
/// so long after the one before. Returns, for each time that it stops, whether it blames a copy of itself.
fn stops_at_its_own_past(apart_ms: u64) -> Vec<bool> {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let [.., node, stale] = script.replicas(0)[..] else { panic!("five replicas") };
    script.world.sleep(apart_ms);
    script.world.isolate(&[stale]);
    script.restart(&[node]);
    script.world.sleep(5000);
    script.world.kill(node);
    script.world.forget_admitted(node);
    script.skew(&[node], -3_600_000);
    script.world.cuts.clear();
    script.world.isolate(&[node, stale]);
    script.world.drop_frames();
    script.start(&[node]);
    let stops = [(); 3].map(|()| {
        script.world.sleep(5000);
        script.world.cuts.clear();
        match script.world.machine(node).stopped.take()? {
            Stop::Rewound { by_a_copy, .. } => Some(by_a_copy),
            other => panic!("{other}"),
        }
    });
    script.decide(node);
    stops.into_iter().flatten().collect()
}

#[test]
fn a_start_with_a_slow_clock_and_no_list_of_peers_stops_only_once() {
    assert_eq!(stops_at_its_own_past(0), [false]);
}

/// A real node exits if it blames a copy for its second stop.
#[test]
fn nor_does_it_take_a_much_later_start_of_its_own_for_a_copy() {
    assert_eq!(stops_at_its_own_past(300_000), [false, false]);
}
