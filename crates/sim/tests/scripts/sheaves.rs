//! Requests that come together travel as one sheaf, and each must still get the answer that it would get alone.
//! Most nodes bind them and the others do not, so each story is played at several.

use crate::script::Script;
use quorate_protocol::{Answer, Failure, NodeId, Refusal, Reply, Request, Unknown};
use quorate_sim::Scenario;
use std::collections::BTreeMap;

/// Each answer, with the time that it took.
fn together<const N: usize>(
    script: &mut Script,
    node: NodeId,
    requests: [Request; N],
) -> [(Answer, u64); N] {
    let (world, mut answers) = (&mut script.world, BTreeMap::new());
    let began = world.now();
    (0..).zip(requests).for_each(|(ticket, request)| world.submit(node, ticket, request));
    while world.now() < began + 5000 {
        for (ticket, answer) in world.advance(began + 5000) {
            assert!(answers.insert(ticket, (answer, world.now() - began)).is_none(), "one each");
        }
    }
    Vec::from_iter(answers.into_values()).try_into().expect("all are answered")
}

#[test]
fn a_vote_counts_though_its_open_is_in_the_same_sheaf() {
    let mut script = Script::new(Scenario::calm(7, 5, 3));
    for node in script.world.ids() {
        let ((open, vote), (_, stray)) = (script.decision(node), script.decision(node));
        let requests = [open.clone(), vote.clone(), stray, open, vote];
        let [opened, voted, stray, reopened, again] = together(&mut script, node, requests);
        assert!(matches!((opened.0, reopened.0), (Ok(Reply::Opened(_)), Ok(Reply::Opened(_)))));
        assert!(matches!(voted.0, Ok(Reply::Voted(tally)) if tally.approvals == 1), "{voted:?}");
        assert_eq!(again.0, voted.0);
        assert!(matches!(stray.0, Err(Failure::Unknown(Unknown::Unsettled { .. }))), "{stray:?}");
    }
}

#[test]
fn a_row_that_waits_for_the_witnesses_is_not_told_and_holds_up_no_other() {
    let mut script = Script::new(Scenario::calm(15, 5, 3));
    let shard = script.replicas(0);
    let mut sheaves = Vec::new();
    for node in &shard {
        let ((open, vote), (later_open, _)) = (script.decision(*node), script.decision(*node));
        script.insist(*node, open).unwrap();
        sheaves.push((*node, [later_open, vote]));
    }
    let (_, consent) = script.prepare_rotation(shard[0]);
    script.world.isolate(&shard);
    assert!(matches!(script.world.call(shard[0], consent), Err(Failure::Unknown(_))));
    for (node, requests) in sheaves {
        let [(opened, _), (voted, took_ms)] = together(&mut script, node, requests);
        assert!(matches!(opened, Err(Failure::Unknown(_))), "it reveals the new epoch: {opened:?}");
        assert!(voted.is_ok() && took_ms < 500, "{voted:?} after {took_ms} ms");
    }
}

/// The open is logged behind the last vote of a rotation, and skipped. Its refusal reveals the new epoch.
#[test]
fn an_open_that_a_rotation_overtakes_is_refused_with_no_doubt() {
    let mut script = Script::new(Scenario { latency_ms: 5, ..Scenario::calm(7, 5, 3) });
    let mut refusals = 0;
    for (node, later_ms) in script.world.ids().flat_map(|node| [0, 4, 8].map(|ms| (node, ms))) {
        let opens = [(); 2].map(|()| script.decision(node).0);
        let (_, consent) = script.prepare_rotation(node);
        script.world.submit(node, 2, consent.clone());
        script.world.sleep(later_ms);
        (0..).zip(opens).for_each(|(ticket, open)| script.world.submit(node, ticket, open));
        script.world.sleep(3000);
        for (_, answer) in script.world.advance(0) {
            let Err(failure) = answer else { continue };
            assert!(matches!(failure, Failure::Refused(Refusal::NotAnOpener { .. })), "{failure}");
            refusals += 1;
        }
        script.execute(node, consent);
    }
    assert!(refusals > 0);
}
