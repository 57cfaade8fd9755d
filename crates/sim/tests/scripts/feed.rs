//! A feed that may lag is served by whoever has it, and only a leader tells of gaps.

use crate::script::Script;
use quorate_protocol::reply::GapCause;
use quorate_protocol::stream::{Bookmark, FeedQuery, Outcomes, Selection};
use quorate_protocol::*;
use quorate_sim::Scenario;

fn archiving(retention_ms: Option<u64>) -> Script {
    let mut scenario = Scenario { retention_ms, ..Scenario::calm(5, 5, 1) };
    scenario.tuning.checkpoint_ms = 1000;
    Script::new(scenario)
}

fn after(bookmark: Bookmark, may_lag: bool) -> Request {
    let selection = Selection { proofs: true, ..Selection::default() };
    let query = FeedQuery { selection, after: Some(bookmark), may_lag, ..FeedQuery::default() };
    Request::Outcomes(query.into())
}

fn page(answer: Answer) -> Outcomes {
    let Ok(Reply::Outcomes(page)) = answer else { panic!("{answer:?}") };
    *page
}

fn now(script: &mut Script, node: NodeId) -> Bookmark {
    let query = FeedQuery { from_now: true, ..FeedQuery::default() };
    page(script.insist(node, Request::Outcomes(query.into())).map_err(Into::into)).bookmark
}

#[test]
fn a_follower_that_is_cut_off_gives_archived_outcomes_and_no_others() {
    let mut script = archiving(None);
    let start = now(&mut script, 0);
    script.decide(0);
    script.rotate(0);
    script.world.sleep(5000);
    script.decide(0);
    let follower = script.replicas(0)[1];
    script.world.sleep(150);
    script.world.isolate(&[follower]);

    let old = page(script.world.call(follower, after(start, true)));
    let signer = old.endings[0].proof.as_ref().unwrap().receipt.key;
    assert_eq!((old.endings.len(), old.gap), (1, None));
    assert_eq!(signer, script.world.charter.nodes[follower as usize].key);
    for request in [after(old.bookmark, true), after(start, false)] {
        assert!(matches!(script.world.call(follower, request), Err(Failure::Unknown(_))));
    }
}

#[test]
fn a_follower_leaves_a_gap_to_its_leader() {
    let mut script = archiving(Some(5000));
    let start = now(&mut script, 0);
    script.decide(0);
    script.world.sleep(200_000);
    let follower = script.replicas(0)[1];
    assert_eq!(
        page(script.world.call(follower, after(start, true))).gap,
        Some(GapCause::Retention)
    );
    script.world.isolate(&[follower]);
    assert!(matches!(script.world.call(follower, after(start, true)), Err(Failure::Unknown(_))));
}

#[test]
fn a_deposed_leader_does_not_take_its_successors_bookmark_for_a_loss() {
    let mut script = archiving(None);
    let [leader, other, ..] = script.replicas(0)[..] else { unreachable!() };
    let asleep_until = script.world.now() + 20_000;
    script.world.isolate(&[leader]);
    script.world.machine(leader).paused_until = asleep_until;
    script.decide(other);
    let newer = now(&mut script, other);

    // It wakes to this request, before any time has passed for it.
    let slept = asleep_until - script.world.now();
    script.world.machine(leader).monotonic_error_ms -= 20_000;
    script.world.sleep(slept - 1);
    assert!(matches!(script.world.call(leader, after(newer, true)), Err(Failure::Unknown(_))));
}
