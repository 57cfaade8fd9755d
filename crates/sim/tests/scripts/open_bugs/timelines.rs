//! What a rollback of the fleet, or a log that nobody asks for, still loses.

use crate::script::Script;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::Scenario;

/// The nodes see only a power cut, and so let what was open go on.
#[test]
#[should_panic(expected = "open bug K22: ")]
fn a_withdrawn_decision_does_not_pass_after_the_whole_fleet_has_gone_back() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let item = script.open(0, 3_600_000);
    script.world.sleep(3000);
    let disks = script.back_up(&script.others(&[]));
    assert_eq!(script.send(0, item.vote(Choice::Withdraw)), Ok(Outcome::Withdrawn));
    script.world.drop_frames();
    script.restore(&disks);
    let outcome = script.send(0, item.vote(Choice::Approve));
    assert_ne!(outcome, Ok(Outcome::Approved), "open bug K22: it has two outcomes");
}

#[test]
#[should_panic(expected = "open bug K4: ")]
fn wiped_voters_take_the_log_of_a_node_that_their_shard_has_left() {
    let mut scenario = Scenario { has_one_zone: true, ..Scenario::calm(9, 3, 1) };
    scenario.tuning.heal_after_ms = 3000;
    let mut script = Script::new(scenario);
    let left = script.replicas(0)[0];
    let asked = script.others(&[left])[0];
    let item = script.approved(asked);
    script.world.sleep(61_000);
    script.cut_power(&[left]);
    script.await_that("it was replaced", |it| !it.replicas(asked).contains(&left));
    script.world.sleep(3000);
    let voters = script.replicas(asked);
    script.cut_power(&voters);
    voters.iter().for_each(|id| script.world.machine(*id).disk.wipe());
    script.start(&voters);
    script.world.sleep(10_000);
    script.start(&[left]);
    script.world.sleep(30_000);
    assert_eq!(
        script.outcome(asked, &item),
        Ok(Outcome::Approved),
        "open bug K4: its log is unused"
    );
}
