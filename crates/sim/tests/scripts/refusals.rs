//! A node that sends a request twice does not report a refusal that the other copy could overtake.

use crate::items::DAY_MS;
use crate::script::Script;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::Scenario;

#[test]
fn a_refusal_of_a_second_copy_is_unknown_until_it_is_final() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let shard = script.replicas(0);
    let freeze = script.propose(shard[0], |config| config.frozen = true);
    assert_eq!(script.send(shard[0], freeze.vote(Choice::Approve)), Ok(Outcome::Executed));
    let frozen = script.sign_open(shard[0], DAY_MS);
    assert_eq!(script.send(shard[1], frozen.request.clone()), Err(Refusal::Frozen { epoch: 2 }));

    let late = script.sign_open(shard[0], 100);
    script.world.machine(shard[0]).paused_until = script.world.now() + 5000;
    script.world.submit(shard[1], 1, frozen.request);
    script.world.submit(shard[1], 2, late.request);
    script.world.sleep(2500);
    let mut answers = script.world.advance(0);
    answers.sort_by_key(|(ticket, _)| *ticket);
    assert!(
        matches!(answers[0].1, Err(Failure::Unknown(Unknown::Unsettled { .. }))),
        "{answers:?}"
    );
    assert!(matches!(answers[1].1, Err(Failure::Refused(Refusal::TooLate { .. }))), "{answers:?}");
}
