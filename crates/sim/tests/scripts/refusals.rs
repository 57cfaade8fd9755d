//! A node reports no refusal of a request that has taken effect, or that another copy could overtake.

use crate::items::DAY_MS;
use crate::script::Script;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::{Scenario, operator};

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

#[test]
fn a_report_that_was_filed_is_not_refused_for_a_rotation_in_the_same_entry() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let leader = script.replicas(0)[0];
    let [(keeps, stays), (reports, leaves)] = [1, 2].map(operator);
    let config = Config::new(vec![Member { weight: 3, ..stays.clone() }, leaves.clone()], 1);
    let first = script.first_epoch(leader, "vault".parse().unwrap(), config);
    let founding = Link::found(first.clone(), [keeps, reports]);
    let Ok(Reply::Committee(view)) = script.insist(leader, Request::Found(founding.into())) else {
        panic!("it is not founded")
    };
    let mut config = Config::new(vec![stays.clone()], 1);
    config.revoke(leaves.key);
    let pardon = Pardon::after(&first, [stays.key.into()], Nonce::ZERO);
    let deadline_ms = script.world.time_of_day() + 50_000;
    let (generation, generation_id, nonce) = (view.generation, view.generation_id, Nonce::ZERO);
    let terms = Terms { generation, generation_id, nonce, submit_by_ms: deadline_ms, deadline_ms };
    let next = first.settling(config, pardon).unwrap().into();
    let rotation = Approved::by(Proposal { next, proposer: stays.key, terms }.sign(keeps), [keeps]);
    let report = Request::Report(Report::sign(&first, stays.key, reports).into());

    // They wait for the leader together, and so share its next entry.
    script.send_to_be_logged(leader, &[Request::Enact(rotation.into())], 0);
    script.world.machine(leader).paused_until = script.world.now() + 20;
    script.world.submit(leader, 1, report.clone());
    script.world.sleep(1000);
    let mut answers = script.world.advance(0);
    answers.sort_by_key(|(ticket, _)| *ticket);
    assert!(answers[1].1.is_ok(), "{answers:?}");
    assert_eq!(answers[0].1, Err(Refusal::Interrupted.into()));
    assert_eq!(script.insist(leader, report), Err(Refusal::Stale { named: 1, live: 2 }));
}
