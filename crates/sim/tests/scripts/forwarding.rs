//! What it costs to forward a request whose answer is slow, though nothing has failed.

use crate::script::Script;
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario};

impl Script {
    /// The messages of a kind that `nodes` have sent.
    fn messages(&self, nodes: &[NodeId], kind: &str) -> u64 {
        let sent = |id: &NodeId| Some(self.world.metrics(*id)?.sent.get(kind)?.messages);
        nodes.iter().filter_map(sent).sum()
    }

    /// Has each node forward an open whose opener has just been removed, by a rotation that stays at the
    /// gate for about a second. Returns their answers, and the fleet's requests and probes meanwhile.
    fn open_behind_a_slow_gate(&mut self, nodes: &[NodeId]) -> (Vec<Answer>, [u64; 2]) {
        let (leader, all) = (self.replicas(0)[0], self.others(&[]));
        let opens = Vec::from_iter(nodes.iter().map(|_| self.decision(leader).0));
        let (_, consent) = self.prepare_rotation(leader);
        self.world.sleep(2000);
        all.iter()
            .for_each(|id| _ = self.world.machine(*id).slow_lanes_ms.insert(Lane::Witness, 400));
        self.world.submit(leader, 0, consent);
        self.world.sleep(50);
        let (began, kinds) = (self.world.now(), ["request", "routing"]);
        let before = kinds.map(|kind| self.messages(&all, kind));
        (1..).zip(nodes).zip(opens).for_each(|((nth, id), open)| self.world.submit(*id, nth, open));
        let mut answers = Vec::new();
        while answers.len() < nodes.len() {
            let answered = self.world.advance(u64::MAX).into_iter().filter(|(nth, _)| *nth > 0);
            answers.extend(answered.map(|(_, answer)| answer));
        }
        println!("{} ms", self.world.now() - began);
        assert!(self.world.now() > began + 800, "the gate was not slow");
        (answers, [0, 1].map(|at| self.messages(&all, kinds[at]) - before[at]))
    }
}

/// A copy would leave the refusal unsettled until the open's time has run out.
#[test]
fn a_request_that_waits_at_its_leader_is_not_sent_again_and_its_refusal_stands() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    script.world.keep_frames_in_order();
    let followers = script.replicas(0).split_off(1);
    let (answers, [requests, _]) = script.open_behind_a_slow_gate(&followers);
    assert_eq!(answers, vec![Err(Refusal::NotAnOpener { epoch: 2 }.into()); 4]);
    assert_eq!(requests, 4);
}

#[test]
fn a_slow_answer_makes_a_distant_node_probe_the_leader_alone() {
    let mut script = Script::new(Scenario::calm(100, 5, 1));
    script.world.keep_frames_in_order();
    let replicas = script.replicas(0);
    let distant = script.others(&replicas);
    let (_, counts) = script.open_behind_a_slow_gate(&distant);
    let [requests, routing] = counts.map(|it| it / distant.len() as u64);
    println!("{requests} {routing}");
    assert!(requests <= 8 && routing <= 50, "each cost {requests} requests and {routing} probes");
}
