//! A move from A, B and C to D, E and F loses one of those sets.

use quorate_consensus::{Membership, NodeId, Role};

use crate::network::Group;
use crate::script::*;

const OLD: [NodeId; 3] = [A, B, C];
const NEW: [NodeId; 3] = [D, E, F];

fn ready_to_move() -> Group {
    let mut group = Group::led_by_a(3, 6);
    group.add_learners(A, &NEW);
    group
}

fn has_no_winner(group: &mut Group) -> bool {
    let has_won = |group: &Group, id| {
        group
            .running(id)
            .is_some_and(|it| matches!(it.raft.role(), Role::Provisional | Role::Leader))
    };
    !group.run_until(LONG, |group| group.ids().any(|id| has_won(group, id)))
}

#[test]
fn new_voters_do_not_go_on_from_a_joint_step_that_was_overwritten() {
    let mut group = ready_to_move();
    group.connect(&[A, D, E, F]);
    group.raft(A).enter_joint(NEW).unwrap();
    group.run(SHORT);
    group.elect(B, &[B, C]);
    group.commit(B, "x");
    OLD.into_iter().for_each(|id| group.write_off(id));
    group.heal();
    assert!(has_no_winner(&mut group));
}

#[test]
fn new_voters_go_on_only_while_the_joint_step_is_on_record() {
    let mut group = ready_to_move();
    let founding = group.witnessed.clone();
    group.enter_joint(A, &NEW);
    group.commit(A, "x");
    let joint = std::mem::replace(&mut group.witnessed, founding.clone());
    OLD.into_iter().for_each(|id| group.write_off(id));
    assert!(has_no_winner(&mut group));

    group.sweep_ms = 1000;
    group.publish(joint.clone());
    assert!(!has_no_winner(&mut group));
    group.publish(founding);
    assert!(has_no_winner(&mut group), "the sweep found no joint step");

    group.publish(joint.clone());
    group.converge();
    let ended = Membership { version: joint.version + 1, ..Membership::founding(NEW) };
    assert_eq!(group.checker.membership(), Some(&ended));
}

/// Its host would take it for a leader of the joint membership, and reveal what it holds back.
#[test]
fn a_leader_stops_once_the_end_of_its_move_is_undone() {
    let mut group = ready_to_move();
    group.enter_joint(A, &NEW);
    group.raft(A).leave_joint().unwrap();
    [D, E].into_iter().for_each(|id| group.write_off(id));
    assert_eq!(group.raft(A).role(), Role::Follower);
    group.converge();
    assert_eq!(group.checker.membership().unwrap().voters, OLD.into());
}
