//! A copy of an open that found its reference taken is given its first result.

use crate::items::FIVE;
use crate::references::{ARCHIVED_MS, archiving};
use crate::script::Script;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::Scenario;

#[test]
fn a_copy_of_a_duplicate_meets_the_same_decision_whatever_has_opened_since() {
    for (pause_ms, later_payload) in [(0, "pay"), (0, "steal"), (ARCHIVED_MS, "steal")] {
        let mut script = archiving(Scenario::calm(5, 5, 1));
        let [first, same, other] = ["pay", "pay", "steal"].map(|it| script.refer(0, "17", it));
        script.given(0, &first).unwrap();
        let check = |script: &mut Script, node, outcome| {
            assert_eq!(script.given(node, &same), Ok((first.id, outcome)));
            let taken = Refusal::ReferenceTaken { id: first.id.into() };
            assert_eq!(script.given(node, &other), Err(taken));
        };
        check(&mut script, 0, Outcome::Open);
        script.world.sleep(pause_ms);
        check(&mut script, 0, Outcome::Open);

        script.send(0, first.vote(Choice::Reject)).unwrap();
        let second = script.refer(0, "17", later_payload);
        assert_eq!(script.given(0, &second), Ok((second.id, Outcome::Open)));
        check(&mut script, 0, Outcome::Rejected);
        script.send(0, second.vote(Choice::Approve)).unwrap();
        script.restart(&FIVE);
        check(&mut script, 0, Outcome::Rejected);

        // By now both are too late.
        script.world.sleep(60_000);
        let leader = script.replicas(0)[0];
        script.world.kill(leader);
        let node = (leader + 1) % 5;
        check(&mut script, node, Outcome::Rejected);

        let history = Request::History { committee: script.name, after: None, limit: 2 };
        let Ok(Reply::Items(page)) = script.insist(node, history) else { panic!() };
        assert_eq!((page.decisions.len(), page.next), (2, None));
    }
}

#[test]
fn a_duplicate_that_outlives_its_decision_is_not_given_the_next() {
    let mut script = archiving(Scenario { retention_ms: Some(20_000), ..Scenario::calm(3, 3, 1) });
    let first = script.ended(0, "17", Choice::Approve);
    script.world.sleep(19_000);
    let same = script.refer(0, "17", "pay");
    assert_eq!(script.given(0, &same), Ok((first.id, Outcome::Approved)));
    script.world.sleep(15_000);
    script.ended(0, "17", Choice::Approve);
    assert_eq!(script.given(0, &same), Err(Refusal::PastRetention));
}

/// It is not logged, so nothing could repeat the answer once that decision had been rejected.
#[test]
fn a_duplicate_that_first_comes_late_is_not_given_a_decision_that_may_yet_free_the_reference() {
    let mut script = archiving(Scenario::calm(3, 3, 1));
    let first = script.refer(0, "17", "pay");
    script.given(0, &first).unwrap();
    let late = script.sign_open_with(0, 300, Payload("pay".into()), "17".parse().ok());
    script.world.sleep(2000);
    assert!(matches!(script.given(0, &late), Err(Refusal::TooLate { .. })));
}
