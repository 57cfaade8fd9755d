//! What it costs to forward a request whose answer is slow, though nothing has failed.

use crate::script::Script;
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario};

impl Script {
    /// Sends the last vote of a rotation that then stays at the gate for about a second, and returns it.
    fn hold_a_rotation_at_the_gate(&mut self) -> Request {
        self.world.keep_frames_in_order();
        let leader = self.replicas(0)[0];
        let (_, consent) = self.prepare_rotation(leader);
        self.world.sleep(2000);
        for machine in &mut self.world.machines {
            machine.slow_lanes_ms.insert(Lane::Witness, 500);
        }
        self.world.submit(leader, 0, consent.clone());
        self.world.sleep(50);
        consent
    }

    /// Each node forwards the request, whose answer must be slow.
    fn forward_from(&mut self, nodes: &[NodeId], request: &Request) -> Vec<Answer> {
        let (began, mut answers) = (self.world.now(), Vec::new());
        (1..).zip(nodes).for_each(|(nth, id)| self.world.submit(*id, nth, request.clone()));
        while answers.len() < nodes.len() {
            let answered = self.world.advance(u64::MAX).into_iter().filter(|(nth, _)| *nth > 0);
            answers.extend(answered.map(|(_, answer)| answer));
        }
        assert!(self.world.now() > began + 800, "the gate took {} ms", self.world.now() - began);
        answers
    }

    fn messages_of_kind(&self, kind: &str) -> u64 {
        let sent = |id| Some(self.world.metrics(id)?.sent.get(kind)?.messages);
        self.world.ids().filter_map(sent).sum()
    }
}

/// A copy would leave the refusal unsettled until the open's time has run out.
#[test]
fn a_request_that_waits_at_its_leader_is_not_sent_again_and_its_refusal_stands() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let (followers, open) = (script.replicas(0).split_off(1), script.decision(0).0);
    script.hold_a_rotation_at_the_gate();
    let answers = script.forward_from(&followers, &open);
    assert_eq!(answers, vec![Err(Refusal::NotAnOpener { epoch: 2 }.into()); 4]);
}

#[test]
fn a_slow_answer_makes_a_distant_node_probe_the_leader_alone() {
    let mut script = Script::new(Scenario::calm(100, 5, 1));
    let replicas = script.replicas(0);
    let (distant, vote) = (script.others(&replicas), script.hold_a_rotation_at_the_gate());
    let counts = |script: &Script| ["request", "routing"].map(|it| script.messages_of_kind(it));
    let before = counts(&script);
    assert!(script.forward_from(&distant, &vote).iter().all(Result::is_ok));
    let [requests, probes] = [0, 1].map(|at| (counts(&script)[at] - before[at]) / 95);
    println!("{requests} {probes}");
    assert!(requests <= 8 && probes <= 50, "each cost {requests} requests and {probes} probes");
}
